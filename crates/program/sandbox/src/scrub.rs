//! The scrub of live state: a continuous comparison of the program's memory and records with the image.
//!
//! It doesn't ask what was written, so it finds a write that tracking missed. The live state is what clients
//! have seen, so a difference is shipped in the same epoch.

use runtime::protocol::Mail;
use state::{Kind, MemoryRecords, RecordKey, Sample};

use crate::records::{KERNEL_KINDS, is_the_kernels};
use crate::{Error, Sandbox};

const FIRST_RECORD: RecordKey = RecordKey::first(Kind(KERNEL_KINDS[0].start));

/// A pass takes the pages, and then the records.
#[derive(Default)]
pub(crate) struct Scrub {
    /// For the pages, at the next cut.
    budget: u64,
    /// Nothing while it is the pages' turn.
    next_record: Option<RecordKey>,
    /// Since the last cut.
    differences: u64,
}

impl Sandbox {
    /// Has about this many more bytes compared with the image, at the next cut or the one after. With `u64::MAX`,
    /// the next cut compares everything. What differs is repaired, and counted in
    /// [`Cut::differences`](crate::Cut::differences).
    pub fn scrub(&mut self, budget: u64) {
        match self.scrub.next_record {
            _ if budget == u64::MAX => {
                self.memory.restart_scrub();
                self.scrub.budget = budget;
                self.post(&Mail::Sample { from: FIRST_RECORD, budget });
            }
            Some(from) if budget > 0 => self.post(&Mail::Sample { from, budget }),
            _ => self.scrub.budget = budget,
        }
    }

    /// For a cut, once every change that was noticed is in the image. Gives the differences since the last.
    pub(crate) fn compare_pages(&mut self) -> Result<u64, Error> {
        let budget = std::mem::take(&mut self.scrub.budget);
        let (differences, is_complete) = self.memory.scrub(budget)?;
        if is_complete {
            self.memory.restart_scrub();
            self.scrub.next_record = Some(FIRST_RECORD);
        }
        Ok(differences + std::mem::take(&mut self.scrub.differences))
    }

    /// Takes a step in dropping cold copies, which are compared as they go.
    pub(crate) fn sweep(&mut self) -> Result<(), Error> {
        let (differences, pause) = self.memory.sweep()?;
        self.scrub.differences += differences;
        self.next_sweep = self.clock.now() + pause;
        Ok(())
    }

    /// The kernel has just saved its changes.
    pub(crate) fn compare_records(&mut self, sample: Sample) -> Result<(), Error> {
        let Sample { keys, records, unloaded, is_last } = sample;
        let stretches =
            KERNEL_KINDS.map(|it| RecordKey::first(Kind(it.start))..RecordKey::first(Kind(it.end)));
        if !is_the_kernels(keys.start)
            || keys.end < keys.start
            || !(is_the_kernels(keys.end) || stretches.iter().any(|own| own.end == keys.end))
            || records.iter().any(|it| !keys.contains(&it.0) || !is_the_kernels(it.0))
        {
            return Err(Error::lie("it sampled records that are not its own"));
        }
        self.scrub.next_record = (!is_last).then_some(keys.end);
        // The records between the stretches are the sandbox's and the node's.
        let parts = stretches.map(|own| keys.start.max(own.start)..keys.end.min(own.end));
        for keys in parts.into_iter().filter(|part| !part.is_empty()) {
            let (mut live, within) =
                (MemoryRecords::default(), records.iter().filter(|it| keys.contains(&it.0)));
            self.format.write(&mut live, |sink| within.for_each(|(key, value)| sink.put(*key, value)));
            self.scrub.differences += self.memory.image.reconcile_records(keys, &live, &unloaded);
        }
        Ok(())
    }
}
