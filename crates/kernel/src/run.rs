//! Which threads run, and what happens when one traps.

use std::collections::VecDeque;
use std::time::Duration;

use abi::{GuestAddr, Registers, Signal};

use crate::{Host, Kernel, SpaceId, Tid};

/// Why a thread stopped running.
#[derive(Clone, Copy, Debug)]
pub enum Trap {
    /// A 64-bit system call: its number is in `rax`, and `rip` is past the instruction.
    Call,
    /// A fault that is the program's own, as the host's `siginfo` and `sigcontext` gave it. For
    /// `SIGSEGV` at an address, the kernel works out the signal and code again from its memory map.
    Fault { signal: Signal, code: i32, address: GuestAddr, trap_number: u64, error: u64 },
    /// It touched a page that would pass the memory limit.
    OutOfMemory,
    /// The host stopped it: for a cut, a time slice, or [`Kernel::poll_interrupt`].
    Interrupted,
}

/// What becomes of a thread that trapped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next {
    /// It stays the host's to run, in the same space, from [`Kernel::registers`].
    Resume,
    /// It blocked, stopped or ended. If it is to run again, [`Kernel::poll_runnable`] will say so.
    Leave,
}

#[derive(Default)]
pub(crate) struct Scheduler {
    ready: VecDeque<Tid>,
}

impl Scheduler {
    pub fn make_ready(&mut self, tid: Tid) {
        self.ready.push_back(tid);
    }
}

impl Kernel {
    /// Hands the host a thread to run. It is the host's, whether or not a CPU is free for it, until a
    /// trap ends in [`Next::Leave`] or the kernel drops it. Call this until `None` after every other entry.
    pub fn poll_runnable(&mut self, _host: &mut dyn Host) -> Option<Tid> {
        todo!()
    }

    /// A thread of the host's that has a signal to take. The host stops it and reports a trap.
    pub fn poll_interrupt(&mut self) -> Option<Tid> {
        todo!()
    }

    /// Reports that a thread stopped with these registers, after running for `ran`. Before the
    /// kernel is saved, every thread that has run since its last trap must be reported.
    pub fn trap(
        &mut self,
        _host: &mut dyn Host,
        _tid: Tid,
        _registers: &Registers,
        _ran: Duration,
        _trap: Trap,
    ) -> Next {
        todo!()
    }

    pub fn registers(&self, tid: Tid) -> &Registers {
        &self.tasks.registers[tid]
    }

    pub fn space_of(&self, tid: Tid) -> SpaceId {
        self.tasks.threads[tid].space
    }

    pub(crate) fn rebuild_schedule(&mut self) {}
}
