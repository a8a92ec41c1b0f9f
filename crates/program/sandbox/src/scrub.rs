//! The scrub of live state: a continuous comparison of the program's memory and records with the image.
//!
//! It doesn't ask what was written, so it finds a write that tracking missed. The live state is what clients
//! have seen, so a difference is shipped in the same epoch.

use kernel::SpaceId;
use state::{Kind, MemoryRecords, RecordKey, Sample, Saved};

use crate::{Error, Sandbox};

const KERNEL_RECORDS: RecordKey = RecordKey::first(Kind(1));
const OWN_RECORDS: RecordKey = RecordKey::first(Kind(128));

/// A pass takes the pages, and then the records.
pub(crate) struct Scrub {
    /// For the next cut.
    budget: u64,
    next_page: Option<(SpaceId, u64)>,
    next_record: RecordKey,
}

impl Default for Scrub {
    fn default() -> Self {
        Self { budget: 0, next_page: Some((SpaceId(0), 0)), next_record: KERNEL_RECORDS }
    }
}

impl Sandbox {
    /// Has the next cut compare about this many more bytes with the image, or the rest of the pass. What
    /// differs is repaired, and counted in [`Cut::differences`](crate::Cut::differences).
    pub fn scrub(&mut self, budget: u64) {
        self.scrub.budget = budget;
    }

    /// For a cut, once every change that was noticed is in the image.
    pub(crate) fn compare_with_image(&mut self) -> Result<u64, Error> {
        let mut budget = std::mem::take(&mut self.scrub.budget);
        let mut differences = self.host.scrub_drafts(&mut self.scrub.next_page, &mut budget)?;
        while budget > 0 && self.scrub.next_page.is_none() {
            let from = self.scrub.next_record;
            let sample = match from < OWN_RECORDS {
                true => self.kernel.sample_records(from, budget),
                false => Sample::take(from, budget, |sampler| self.host.records.sample(sampler)),
            };
            let mut live = MemoryRecords::default();
            self.format
                .write(&mut live, |sink| sample.records.iter().for_each(|(key, it)| sink.put(*key, it)));
            differences += self.host.image.reconcile_records(sample.keys.clone(), &live, &sample.unloaded);
            budget = budget.saturating_sub(sample.cost());
            match sample.is_last {
                false => self.scrub.next_record = sample.keys.end,
                true if from < OWN_RECORDS => self.scrub.next_record = OWN_RECORDS,
                true => self.scrub = Scrub::default(),
            }
        }
        Ok(differences)
    }
}
