//! A host process that maps all of some shared memory, and runs nothing.
//!
//! When the host reclaims a shared page, it takes that out of every process's page tables. Where the page was written
//! and not yet protected, that leaves no trace. But the page is then missing from the witness too, until we enter it
//! there again. So a page that the witness still has is in the page tables of all who have touched it since.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use crate::error::Result;
use crate::memory::{Access, LentFile, Mapping, Protected};
use crate::platform::{Platform, ProcessId};
use crate::shared::SharedMemory;
use crate::userfault::Userfault;

/// Where it maps the memory. Its pages are named by their offsets.
const START: u64 = 1 << 32;

#[derive(Clone, Copy)]
pub struct Witness(ProcessId);

/// Puts pages in holes of the memory, and enters them in the witness. Several threads can do so at once.
pub struct Filler(Arc<Userfault>);

impl Filler {
    /// No process can see a page that is half written.
    pub fn fill(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.fill(START + offset, bytes, false)
    }
}

fn addresses(offsets: Range<u64>) -> Range<u64> {
    START + offsets.start..START + offsets.end
}

impl Platform {
    /// A sandbox may have one, besides its [other processes](Self::most_processes).
    pub fn create_witness(&mut self, file: LentFile, length: u64) -> Result<Witness> {
        let (id, range) = (self.create_process()?, addresses(0..length));
        let (access, protected) = (Access { write: false, execute: false }, Protected::OnceTouched);
        let mapping = Mapping { range, file, offset: 0, access, traps_holes: false, protected };
        self.map(id, &mapping, false)?;
        self.track(id, |userfault| userfault.register_for_filling(&mapping.range))?;
        Ok(Witness(id))
    }

    pub fn with_filler<T>(
        &mut self,
        witness: Witness,
        work: impl FnOnce(&Filler) -> io::Result<T>,
    ) -> Result<T> {
        let outcome = work(&Filler(Arc::clone(&self.tracker(witness.0)?.userfault)));
        self.unless_dead(witness.0, "fill shared memory", outcome)
    }

    /// For runs of pages that are no holes. The host may enter others too, from the same 2 MB.
    pub fn enter_in(&mut self, witness: Witness, runs: impl IntoIterator<Item = Range<u64>>) -> Result<()> {
        self.read_ahead(witness.0, runs.into_iter().map(addresses))
    }

    /// The runs of pages in a range of `memory` that are neither holes nor in the witness.
    pub fn missing_from(
        &mut self,
        witness: Witness,
        memory: &SharedMemory,
        range: Range<u64>,
    ) -> Result<Vec<Range<u64>>> {
        memory.await_reclaim()?;
        let unmapped = self.tracker(witness.0)?.unmapped(addresses(range));
        let (mut missing, mut data) = (Vec::new(), 0);
        for run in self.unless_dead(witness.0, "scan for reclaimed pages", unmapped)? {
            let (start, end) = (run.start - START, run.end - START);
            if data < start {
                data = memory.next_data(start)?;
            }
            while data < end {
                let until = memory.end_of_data(data..end)?;
                missing.push(data..until);
                data = if until < end { memory.next_data(until)? } else { end };
            }
        }
        Ok(missing)
    }
}
