//! Paying for a kernel's first page faults before it is started.

use std::ops::Range;

use crate::error::Result;
use crate::events::Deadline;
use crate::layout::{ANSWER, HEAP, INBOX, PAGE, REQUEST, STATUS};
use crate::platform::{Platform, ProcessId};

/// What a kernel with a hundred threads and connections touches in its first epochs.
const FIRST_HEAP: Range<u64> = HEAP.start..HEAP.start + (1536 << 10);
const FIRST_BUFFERS: [Range<u64>; 3] = [first_of(INBOX), first_of(REQUEST), first_of(ANSWER)];

const fn first_of(buffer: Range<u64>) -> Range<u64> {
    buffer.start..buffer.start + (128 << 10)
}

impl Platform {
    /// Finds memory for the kernel, which must not have started.
    pub fn warm_kernel(&mut self) -> Result<()> {
        for Range { start, end } in FIRST_BUFFERS.into_iter().chain([FIRST_HEAP]) {
            self.memory.write_unmapped(start, &vec![0; (end - start) as usize])?;
        }
        let pages = FIRST_BUFFERS.into_iter().flat_map(|buffer| buffer.step_by(PAGE as usize));
        pages.for_each(|page| self.memory.touch(page));
        Ok(())
    }

    /// How much of the kernel's heap has memory beforehand.
    pub fn warm_heap(&self) -> u64 {
        self.huge_heap.max(FIRST_HEAP.end - HEAP.start)
    }

    /// Finds more, if they are many.
    pub fn expect_processes(&mut self, count: usize) {
        self.preparation_for(count).into_iter().for_each(|work| work());
    }

    /// Enters that memory, and the kernel's code, in a process's page tables.
    pub fn warm_process(&mut self, id: ProcessId) -> Result<()> {
        let (executable, base) = (self.executable, self.base);
        let fixed = executable.read_only.iter().map(|part| part.addresses.clone());
        let heap = HEAP.start..HEAP.start + self.warm_heap();
        let parts =
            fixed.chain(FIRST_BUFFERS).chain([executable.statics.clone(), STATUS..STATUS + PAGE, heap]);
        self.read_ahead(id, parts.map(|part| base + part.start..base + part.end))
    }

    /// Fails if a process has been killed while nobody was waiting for it.
    pub fn require_all_alive(&mut self) -> Result<()> {
        self.wait(0, Deadline::Exact(0), None).map(drop)
    }
}
