//! Bringing a large heap from the image in bulk.
//!
//! After a promotion every page is absent, and one that is brought by its own fault costs tens of times what the
//! copy does. A program that reads all over its heap would be too slow for its clients for many seconds.

use std::num::NonZero;

use image::{GRANULE, PAGE};
use state::ObjectId;

use super::Memory;
use crate::Error;

/// A program whose working set is smaller than this never has more brought.
const FAULTS_BEFORE_FIRST: u64 = 512;
/// It goes on running between one batch and the next.
const FAULTS_BETWEEN: u64 = 32;
const GRANULES_IN_A_BATCH: usize = 16;
const MOST_THREADS: usize = 8;

impl Memory {
    /// Notes a fault on an absent page, and now and then completes some of the object's live granules.
    pub(super) fn warm_up(&mut self, object: ObjectId) -> Result<(), Error> {
        self.cold_faults += 1;
        if self.cold_faults < FAULTS_BEFORE_FIRST || !self.cold_faults.is_multiple_of(FAULTS_BETWEEN) {
            return Ok(());
        }
        let batch = Vec::from_iter(self.live.incomplete(object).take(GRANULES_IN_A_BATCH));
        // No thread may see a page that is half written.
        for &start in &batch {
            self.unmap_granule(object, start)?;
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
        let remaining = std::sync::Mutex::new(Vec::from_iter(granules));
        let copy = || {
            let mut bytes = [0; PAGE as usize];
            while let Some((start, granule)) = remaining.lock().ok().and_then(|mut it| it.pop()) {
                for offset in (start..start + GRANULE).step_by(PAGE as usize) {
                    if granule.absent.get(super::live::position(offset)) {
                        image.read(object, offset, &mut bytes)?;
                        memory.write(granule.place(offset), &bytes);
                    }
                }
            }
            Ok(())
        };
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        std::thread::scope(|scope| {
            let spawn = |_| std::thread::Builder::new().name("warmer".into()).spawn_scoped(scope, copy).ok();
            let others = Vec::from_iter((1..cores.min(MOST_THREADS).min(batch.len())).filter_map(spawn));
            copy()?;
            others.into_iter().try_for_each(|thread| thread.join().expect("copying doesn't panic"))
        })
    }
}
