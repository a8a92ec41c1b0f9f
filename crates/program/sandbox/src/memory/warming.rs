//! Bringing a large shared object from the image in bulk.
//!
//! After a promotion every live page is absent, and one that is brought by its own fault costs tens of times what the
//! copy does. A program that reads all over such an object would be too slow for its clients for many seconds.

use std::time::{Duration, Instant};

use image::{GRANULE, PAGE, on_cores};
use state::ObjectId;

use super::Memory;
use super::live::Granule;
use super::paging::MAX_GRANULES;
use crate::Error;

/// A program that faults less often than this is not held up by it.
const MANY_FAULTS: u64 = 48;
const WITHIN: Duration = Duration::from_millis(250);
/// For this long from then on, each such fault brings a batch.
const HURRIED_FOR: Duration = Duration::from_secs(5);
const GRANULES_IN_A_BATCH: usize = 128;

/// Recent faults that have each brought a single page.
#[derive(Default)]
pub(super) struct ColdFaults {
    since: Option<Instant>,
    count: u64,
}

impl ColdFaults {
    /// Notes one more, and says whether they are many.
    fn note(&mut self, now: Instant) -> bool {
        let period = if self.count >= MANY_FAULTS { HURRIED_FOR } else { WITHIN };
        if self.since.is_none_or(|since| now > since + period) {
            (self.since, self.count) = (Some(now), 0);
        }
        self.count += 1;
        self.count >= MANY_FAULTS
    }
}

impl Memory {
    /// Notes a fault on an absent page. If they are many, completes some of the object's granules: first those
    /// that the program has touched, which may be all that it needs.
    pub(super) fn warm_up(&mut self, object: ObjectId) -> Result<(), Error> {
        if !self.cold_faults.note(Instant::now()) || self.live.len() + GRANULES_IN_A_BATCH >= MAX_GRANULES {
            return Ok(());
        }
        let untouched = self.image.granules(object).filter(|&start| self.live.get(object, start).is_none());
        let batch = Vec::from_iter(self.live.incomplete(object).chain(untouched).take(GRANULES_IN_A_BATCH));
        // No thread may see a page that is half written.
        for &start in &batch {
            self.unmap_granule(object, start)?;
            self.live.get_or_add(&self.image, object, start)?;
        }
        self.copy_absent_pages(object, &batch)?;
        for start in batch {
            let granule = self.live.get_mut(object, start).expect("it was just found");
            let absent = std::mem::take(&mut granule.absent);
            (0..(GRANULE / PAGE) as usize)
                .filter(|&page| absent.get(page))
                .for_each(|page| granule.filled.set(page, true));
            self.unmeasured += absent.count() as u64 * PAGE;
        }
        Ok(())
    }

    /// Most of the time goes to the host's finding memory, which it can do on several cores at once.
    fn copy_absent_pages(&self, object: ObjectId, batch: &[u64]) -> Result<(), image::Error> {
        let (image, memory) = (&self.image, &self.live.memory);
        let granules = batch.iter().filter_map(|&start| Some((start, self.live.get(object, start)?)));
        let copy = |granules: &mut dyn Iterator<Item = (u64, &Granule)>| {
            let mut bytes = [0; PAGE as usize];
            for (start, granule) in granules {
                for offset in (start..start + GRANULE).step_by(PAGE as usize) {
                    if granule.absent.get(super::live::position(offset)) {
                        image.read(object, offset, &mut bytes)?;
                        memory.write(granule.place(offset), &bytes);
                    }
                }
            }
            Ok(())
        };
        on_cores(batch.len(), Vec::from_iter(granules).into_iter(), copy).into_iter().collect()
    }
}
