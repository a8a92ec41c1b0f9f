//! Opening a restored space's windows in one go.
//!
//! Each thread of a restored program would first fault on its stack and on its part of the heap. Each fault stops all
//! the others for a request to the supervisor, and most of that time goes to waking cores, and not to the mapping.

use image::{GRANULE, PAGE};
use kernel::{Mapping, SpaceId};
use runtime::protocol::{MAX_OPENED, PageIn};

use super::{EVERYWHERE, Memory};
use crate::Error;
use crate::base::BaseFiles;

/// The first answer waits for all this, at 20 to 50 µs a window. What is left is opened by its faults.
const MOST_WINDOWS: usize = 1280;
/// Of pages that lie too thinly to be mapped, as a stack's do.
pub(super) const MOST_COPIED: u64 = 16 << 20;

impl Memory {
    /// Opens the parts of some private mappings that have pages, the small mappings first. No thread may be running.
    pub fn open_all(
        &mut self,
        space: SpaceId,
        mut mappings: Vec<Mapping>,
        base: &mut BaseFiles,
    ) -> Result<(), Error> {
        mappings.truncate(MAX_OPENED);
        mappings.sort_by_key(|it| it.range.end.0.saturating_sub(it.range.start.0));
        let (most_uncharged, object) = (self.uncharged + MOST_COPIED, space.object());
        let granules = Vec::from_iter(self.image.granules(object));
        for mapping in mappings {
            let range = mapping.range.start.0..mapping.range.end.0.min(EVERYWHERE.end);
            let from = granules.partition_point(|start| start + GRANULE <= range.start);
            for &start in granules[from..].iter().take_while(|start| **start < range.end) {
                if self.windows.count(space) >= MOST_WINDOWS || self.uncharged >= most_uncharged {
                    return Ok(());
                }
                let mut pages =
                    (range.start.max(start)..range.end.min(start + GRANULE)).step_by(PAGE as usize);
                let held = pages.find(|page| self.image.holds_page(object, *page));
                if let Some(address) = held.filter(|page| self.windows.at(space, *page).is_none()) {
                    let mapping = mapping.clone();
                    self.page_in(
                        &PageIn { space, address, is_write: false, mapping, has_company: false },
                        base,
                    )?;
                }
            }
        }
        Ok(())
    }
}
