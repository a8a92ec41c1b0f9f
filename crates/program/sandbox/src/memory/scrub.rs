//! Comparing live pages with the image, whether or not they are thought to have been written.

use image::{GRANULE, PAGE};
use state::ObjectId;

use super::Memory;
use super::live::{granule_start, position};
use crate::Error;

impl Memory {
    /// Goes on from where the last call stopped. Call it just after `collect`. Gives how many pages differed,
    /// which are shipped, and whether the pass is complete.
    pub fn scrub(&mut self, mut budget: u64) -> Result<(u64, bool), Error> {
        let (mut differences, mut live, mut held) = (0, [0; PAGE as usize], [0; PAGE as usize]);
        while budget > 0 {
            let (object, offset) = self.next_to_scrub;
            let Some(name) = self.live.first_from((object, granule_start(offset))) else {
                return Ok((differences, true));
            };
            let (object, from) = self.next_to_scrub.max(name);
            let slot = self.live.get(object, from).expect("it was just found").slot;
            let (in_image, mut data) = (self.image.pages_held(object, name.1), 0);
            self.next_to_scrub = (object, name.1 + GRANULE);
            for offset in (from..name.1 + GRANULE).step_by(PAGE as usize) {
                if budget == 0 {
                    self.next_to_scrub = (object, offset);
                    break;
                }
                // A hole can differ only from a page that the image holds.
                let place = slot + offset % GRANULE;
                if !in_image.get(position(offset)) {
                    data = if data < place { self.live.memory.next_data(place)? } else { data };
                    if data > place {
                        continue;
                    }
                }
                if self.read_live(object, offset, &mut live)? {
                    self.image.read(object, offset, &mut held)?;
                    differences += u64::from(live != held && self.ship_page(object, offset, &live)?);
                    budget = budget.saturating_sub(PAGE);
                }
            }
            budget = budget.saturating_sub(PAGE);
        }
        Ok((differences, false))
    }

    pub fn restart_scrub(&mut self) {
        self.next_to_scrub = (ObjectId(0), 0);
    }
}
