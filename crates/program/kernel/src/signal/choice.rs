//! Which thread takes a signal that was sent to a whole process.
//!
//! As on Linux, it is the thread that the signal was addressed to, which is the first unless the sender has named
//! another. If that one blocks it, it is the oldest that doesn't. Programs count on this: Python runs handlers only in
//! its first thread, which would sleep on if another took the signal. The choice follows from saved state alone, so a
//! restore makes the same one.

use abi::{SigSet, Signal};
use syscalls::x86_64::Sysno;

use super::{ANY_THREAD, DEFAULT_HANDLER, HARMLESS, STOPPING};
use crate::dump::crash::DUMPING;
use crate::wait::Channel;
use crate::{Kernel, Pid, Tid};

fn each(signals: SigSet) -> impl Iterator<Item = Signal> {
    let rest = |left: &SigSet| Some(*left & !SigSet::from(left.lowest()?));
    std::iter::successors(Some(signals), rest).filter_map(SigSet::lowest)
}

impl Kernel {
    /// Of a signal that is pending for the process. `waiter` accepts it, whatever its mask.
    fn taker(&self, pid: Pid, signal: Signal, waiter: Option<Tid>) -> Option<Tid> {
        let accepts = |&tid: &Tid| {
            self.tasks.thread_in(pid, tid).is_some_and(|thread| {
                !thread.mask.contains(signal) || waiter == Some(tid) || self.awaited_by(tid).contains(signal)
            })
        };
        let addressee = self.signals.pending.addressee(pid, signal);
        addressee.into_iter().chain([pid.first_thread()]).chain(self.tasks.threads_of(pid)).find(accepts)
    }

    /// A thread in `sigtimedwait` does not block these meanwhile. They are the call's note.
    pub(crate) fn awaited_by(&self, tid: Tid) -> SigSet {
        let is_waiting = self.registers(tid).call_number() as i32 == Sysno::rt_sigtimedwait.id();
        SigSet { bits: self.waits.progress_of(tid).filter(|_| is_waiting).map_or(0, |it| it.note) }
    }

    fn pending_where(&self, pid: Pid, among: SigSet, holds: impl Fn(Signal) -> bool) -> SigSet {
        let signals = each(among & self.signals.pending.signals((pid, ANY_THREAD)));
        signals.filter(|&signal| holds(signal)).fold(SigSet::EMPTY, |all, signal| all | signal.into())
    }

    /// Tells the taker of each of these signals that is pending for the whole process.
    pub(crate) fn offer_signals(&mut self, pid: Pid, signals: SigSet) {
        if self.signals.pending.is_empty() {
            return;
        }
        for signal in each(signals & self.signals.pending.signals((pid, ANY_THREAD))) {
            self.taker(pid, signal, None).into_iter().for_each(|tid| self.nudge(tid));
        }
    }

    fn is_in_vfork(&self, tid: Tid) -> bool {
        let call = || Sysno::new(self.registers(tid).call_number() as usize);
        matches!(self.waits.channels_of(tid), Some([(Channel::Departure(_), _)]))
            && matches!(call(), Some(Sysno::vfork | Sysno::clone | Sysno::clone3))
    }

    /// This signal has just come for the process. As on Linux, a thread in `vfork` is left one to take afterwards.
    /// A second rouses another thread, which takes all that it can.
    pub(super) fn pass_over_forker(&mut self, pid: Pid, signal: Signal) {
        let Some(forker) = self.taker(pid, signal, None).filter(|&tid| self.is_in_vfork(tid)) else { return };
        let is_second = self.signals.pending.of((pid, ANY_THREAD), signal).nth(1).is_some()
            || !(self.deliverable_to(pid, forker) & !SigSet::from(signal)).is_empty();
        let accepted = |tid| !self.tasks.threads[tid].mask | self.awaited_by(tid);
        let is_free = |&tid: &Tid| is_second && !self.is_in_vfork(tid) && accepted(tid).contains(signal);
        let Some(other) = self.tasks.threads_of(pid).find(is_free) else { return };
        let signals = accepted(other);
        self.signals.pending.readdress(pid, signals, other);
        self.offer_signals(pid, signals);
    }

    /// After a restore. An image of state version 2 has lost its addressees, so a taker may be one that nobody has told.
    pub(crate) fn offer_all_signals(&mut self) {
        for pid in Vec::from_iter(self.tasks.processes.keys().copied()) {
            self.offer_signals(pid, !SigSet::EMPTY);
        }
    }

    /// The signals that a thread has to act on. It need not be the taker of one that ends or stops them all alike.
    pub(crate) fn deliverable_to(&self, pid: Pid, tid: Tid) -> SigSet {
        let is_due = |signal| {
            self.taker(pid, signal, None).is_some_and(|taker| taker == tid || self.strikes_all(taker, signal))
        };
        let unblocked = !self.tasks.threads[tid].mask;
        self.signals.pending.signals((pid, tid)) & unblocked | self.pending_where(pid, unblocked, is_due)
    }

    /// A core shows which thread has taken the signal.
    fn strikes_all(&self, taker: Tid, signal: Signal) -> bool {
        let thread = &self.tasks.threads[taker];
        self.signals.action(thread.pid, signal).handler == DEFAULT_HANDLER
            && !(thread.mask | DUMPING | HARMLESS).contains(signal)
    }

    /// The signal that is about to end a thread. One that it blocks counts only if the first thread doesn't, or each
    /// wake-up would search all threads for the taker of one that they all block.
    pub(crate) fn fatal_signal(&self, pid: Pid, tid: Tid) -> Option<Signal> {
        let is_fatal = |&signal: &Signal| self.signals.action(pid, signal).handler == DEFAULT_HANDLER;
        let mut fatal =
            each(self.pending_signals(tid) & !(HARMLESS | STOPPING | self.awaited_by(tid) & DUMPING))
                .filter(is_fatal);
        fatal.find(|&signal| {
            self.deliverable_to(pid, tid).contains(signal)
                || self.signals.pending.signals((pid, ANY_THREAD)).contains(signal)
                    && self.tasks.leader(pid).is_some_and(|first| !first.mask.contains(signal))
                    && self.taker(pid, signal, None).is_some_and(|taker| self.strikes_all(taker, signal))
        })
    }

    /// Those of `wanted` that have come for another thread while this one slept in `sigtimedwait`.
    pub(crate) fn meant_for_others(&self, pid: Pid, waiter: Tid, wanted: SigSet) -> SigSet {
        let shared = wanted & !self.signals.pending.signals((pid, waiter));
        self.pending_where(pid, shared, |signal| self.taker(pid, signal, Some(waiter)) != Some(waiter))
    }
}
