//! Signals: sending them, keeping them pending, and their default actions.

mod choice;
mod frame;
mod i386_frame;
mod pending;
mod timers;
mod x87;

use abi::{Errno, GuestAddr, Protection, SigAction, SigInfo, SigSet, Signal, UserPtr};
use linux_raw_sys::general::*;
use smallvec::SmallVec;
use state::Table;

pub(crate) use self::frame::WholeInfo;
pub(crate) use self::timers::{Expiry, Setting, Timer};
use crate::call::{Call, require};
use crate::file::Ready;
use crate::task::Life;
use crate::wait::Channel;
use crate::{Kernel, Pid, Tid};

pub(crate) const DEFAULT_HANDLER: u64 = 0;
pub(crate) const IGNORING_HANDLER: u64 = 1;

/// The most signals that may be queued in all, however far `RLIMIT_SIGPENDING` is raised.
const MOST_QUEUED: u64 = 1 << 16;

const STOPPING: SigSet = SigSet::of(&[Signal::SIGSTOP, Signal::SIGTSTP, Signal::SIGTTIN, Signal::SIGTTOU]);
const HARMLESS: SigSet = SigSet::of(&[Signal::SIGCHLD, Signal::SIGCONT, Signal::SIGURG, Signal::SIGWINCH]);
/// These are taken before others, so that a handler sees the registers of the fault.
const URGENT: SigSet = SigSet::of(&[
    Signal::SIGKILL,
    Signal::SIGSEGV,
    Signal::SIGBUS,
    Signal::SIGILL,
    Signal::SIGTRAP,
    Signal::SIGFPE,
    Signal::SIGSYS,
]);

/// A thread of a process, or [`ANY_THREAD`] of it.
pub(crate) type Recipient = (Pid, Tid);
pub(crate) const ANY_THREAD: Tid = Tid(0);

state::saved! {
    #[derive(Default)]
    pub(crate) struct Signals {
        /// Only those that differ from the default.
        actions: Table<(Pid, i32), SigAction, 19>,
        /// Processes that share their actions form a ring, in which each names the next. Each has a copy of them.
        sharers: Table<Pid, Pid, 89>,
        pub pending: pending::Pending,
        pub timers: Table<(Pid, i32), Timer, 21>,
        /// The timers that were last set for a time of day.
        pub times_of_day: Table<(Pid, i32), (), 86>,
        /// Where each process's search for a timer's id begins.
        next_timer: Table<Pid, i32, 224>,
    }
}

/// What a thread's signals mean for it.
pub(crate) enum Fate {
    Undisturbed,
    /// This signal is next, and is still pending.
    Handle(Signal, SigAction),
    Stopped,
    /// Or it will, once its core is written.
    Ended,
}

impl Signals {
    pub fn action(&self, pid: Pid, signal: Signal) -> SigAction {
        self.actions.get(&(pid, signal.number())).copied().unwrap_or_default()
    }

    pub fn actions_of(&self, pid: Pid) -> Vec<(Signal, SigAction)> {
        let actions = self.actions.range((pid, 0)..=(pid, i32::MAX));
        actions.filter_map(|(&(_, number), &action)| Some((Signal::new(number).ok()?, action))).collect()
    }

    pub fn set_action(&mut self, pid: Pid, signal: Signal, action: SigAction) {
        for pid in self.ring_of(pid) {
            if action == SigAction::default() {
                self.actions.remove(&(pid, signal.number()));
            } else {
                self.actions.insert((pid, signal.number()), action);
            }
        }
    }

    fn ring_of(&self, first: Pid) -> SmallVec<[Pid; 1]> {
        std::iter::successors(Some(first), |pid| self.sharers.get(pid).copied().filter(|&next| next != first))
            .collect()
    }

    /// For a new process, which has a copy of the actions already.
    pub fn share_actions(&mut self, parent: Pid, child: Pid) {
        let next = self.sharers.insert(parent, child).unwrap_or(parent);
        self.sharers.insert(child, next);
    }

    fn stop_sharing(&mut self, pid: Pid) {
        match self.ring_of(pid)[..] {
            [_, other] => self.sharers.remove(&other),
            [_, next, .., previous] => self.sharers.insert(previous, next),
            _ => return,
        };
        self.sharers.remove(&pid);
    }

    /// Returns every signal that has a handler to its default, as `execve` does, for this process alone.
    /// Its timers are gone, and so are their signals.
    pub fn reset_handlers(&mut self, pid: Pid) {
        self.stop_sharing(pid);
        self.pending.discard_where(pid, |info| info.code == SI_TIMER);
        for (signal, action) in self.actions_of(pid) {
            let handler = if action.handler == IGNORING_HANDLER { IGNORING_HANDLER } else { DEFAULT_HANDLER };
            self.set_action(pid, signal, SigAction { handler, ..SigAction::default() });
        }
    }

    pub fn is_ignored(&self, pid: Pid, signal: Signal) -> bool {
        let handler = self.action(pid, signal).handler;
        handler == IGNORING_HANDLER || handler == DEFAULT_HANDLER && HARMLESS.contains(signal)
    }

    pub fn forget_process(&mut self, pid: Pid) {
        self.stop_sharing(pid);
        self.actions.remove_range((pid, 0)..=(pid, i32::MAX));
        self.pending.discard(pid, !SigSet::EMPTY);
        self.next_timer.remove(&pid);
    }
}

fn first_of(signals: SigSet) -> Option<Signal> {
    (signals & URGENT).lowest().or(signals.lowest())
}

impl Kernel {
    /// Sends a signal that may be lost if too many wait.
    pub(crate) fn post_signal(&mut self, recipient: Recipient, info: SigInfo) {
        let _ = self.send_signal(recipient, info);
    }

    /// Sending to a process that has ended does nothing.
    pub(crate) fn send_signal(&mut self, recipient: Recipient, info: SigInfo) -> Result<(), Errno> {
        self.address_signal(recipient, recipient.1, info)
    }

    /// Sends a signal to the process that has this id, or that has a thread with it.
    pub(crate) fn signal_process_of(&mut self, id: Tid, info: SigInfo) -> Result<(), Errno> {
        self.address_signal((self.tasks.process_of(id), ANY_THREAD), id, info)
    }

    /// The mask of `addressee` says whether an ignored signal is kept, and it is the [first choice](choice) to take it.
    fn address_signal(&mut self, (pid, tid): Recipient, addressee: Tid, info: SigInfo) -> Result<(), Errno> {
        let (signal, named) = (info.signal(), self.tasks.thread_in(pid, addressee));
        let is_unusual = named.is_some() && tid == ANY_THREAD && addressee != pid.first_thread();
        let thread = named.or_else(|| self.tasks.leader(pid).filter(|_| tid == ANY_THREAD));
        let Some(mask) = thread.map(|thread| thread.mask) else { return Ok(()) };

        if !STOPPING.contains(signal) {
            self.note_signal(pid, &info);
        }
        if STOPPING.contains(signal) {
            self.signals.pending.discard(pid, Signal::SIGCONT.into());
        } else if signal == Signal::SIGCONT || signal == Signal::SIGKILL {
            self.signals.pending.discard(pid, STOPPING);
            self.continue_process(pid, signal == Signal::SIGCONT);
        }

        // Each timer has room of its own for its signal.
        let is_queued = signal.is_real_time() || info.code == SI_TIMER;
        let is_pending = self.signals.pending.of((pid, tid), signal).next().is_some();
        if is_pending && !is_queued || self.signals.is_ignored(pid, signal) && !mask.contains(signal) {
            return Ok(());
        }
        let limit = self.tasks.processes[pid].limits.0[RLIMIT_SIGPENDING as usize].soft.min(MOST_QUEUED);
        if is_queued && self.signals.pending.len() as u64 >= limit {
            // `kill` never fails for this, and a timer's signal is not lost.
            require(info.code == SI_USER as i32 || info.code == SI_TIMER, Errno::EAGAIN)?;
            if is_pending {
                return Ok(());
            }
        }
        self.signals.pending.push((pid, tid), is_unusual.then_some(addressee), info);
        self.notify(Channel::Signals(pid), Ready::READ);
        if tid == ANY_THREAD {
            self.pass_over_forker(pid, signal);
            self.offer_signals(pid, signal.into());
        } else if !mask.contains(signal) {
            self.nudge(tid);
        }
        Ok(())
    }

    pub(crate) fn signal_process(&mut self, pid: Pid, info: SigInfo) {
        self.post_signal((pid, ANY_THREAD), info);
    }

    pub(crate) fn signal_group(&mut self, group: Pid, info: SigInfo) {
        let members = self.tasks.processes.iter().filter(|(_, process)| process.group == group);
        for pid in members.map(|(pid, _)| *pid).collect::<Vec<_>>() {
            self.signal_process(pid, info);
        }
    }

    /// The signals pending for a thread or its process.
    pub(crate) fn pending_signals(&self, tid: Tid) -> SigSet {
        let Some(&crate::task::Thread { pid, .. }) = self.tasks.threads.get(&tid) else {
            return SigSet::EMPTY;
        };
        self.signals.pending.signals((pid, tid)) | self.signals.pending.signals((pid, ANY_THREAD))
    }

    /// As on Linux, a thread's own signals come before its process's.
    fn next_signal(&self, (pid, tid): Recipient, pending: SigSet) -> Option<Signal> {
        let first = first_of(pending)?;
        let own = self.signals.pending.signals((pid, tid)) | Signal::SIGKILL.into();
        first_of(pending & own).or(Some(first))
    }

    /// Dequeues the first of `wanted` that is pending for a thread.
    pub(crate) fn take_signal(&mut self, tid: Tid, wanted: SigSet) -> Option<SigInfo> {
        let pid = self.tasks.threads.get(&tid)?.pid;
        let signal = self.next_signal((pid, tid), self.pending_signals(tid) & wanted)?;
        let mut info = self
            .signals
            .pending
            .take((pid, tid), signal)
            .or_else(|| self.signals.pending.take((pid, ANY_THREAD), signal))?;
        // The next of its kind may be for another thread.
        self.offer_signals(pid, signal.into());
        self.collect_overrun(pid, &mut info);
        Some(info)
    }

    pub(crate) fn stop_process(&mut self, pid: Pid, signal: Signal) {
        self.tasks.processes[pid].life = Life::Stopped;
        self.tasks.may_have_stopped = true;
        self.end_terminal_writes_of(pid);
        self.tasks.threads_of(pid).for_each(|tid| self.scheduler.interrupt(tid));
        self.tasks.processes[pid].unreported = Some((CLD_STOPPED, signal.number()));
        self.finish_stopping(pid);
    }

    /// Tells the parent of a process that is stopping, once none of its threads is in the middle of a transfer.
    pub(crate) fn finish_stopping(&mut self, pid: Pid) {
        let process = &self.tasks.processes[pid];
        if let (Life::Stopped, Some((CLD_STOPPED, signal))) = (process.life, process.unreported)
            && !self.is_in_mid_transfer(pid)
        {
            self.report_to_parent(pid, CLD_STOPPED, signal);
        }
    }

    fn continue_process(&mut self, pid: Pid, report: bool) {
        if self.tasks.processes[pid].life != Life::Stopped {
            return;
        }
        self.tasks.processes[pid].life = Life::Running;
        self.tasks.quarantined.remove(&pid);
        for tid in self.tasks.threads_of(pid).collect::<Vec<_>>() {
            self.waits.note_stop(tid);
            self.forget_terms(tid);
            if crate::calls::is_survey(self.registers(tid).call_number() as usize) {
                self.wake(tid, true);
            }
            self.nudge(tid);
        }
        if report {
            self.report_to_parent(pid, CLD_CONTINUED, Signal::SIGCONT.number());
        }
    }
}

impl Call<'_> {
    /// Sends the calling thread a signal, such as `SIGPIPE`.
    pub fn raise(&mut self, signal: Signal) {
        let info = self.signal_from_caller(signal, SI_USER as i32);
        self.kernel.post_signal((self.pid, self.tid), info);
    }

    pub fn signal_from_caller(&self, signal: Signal, code: i32) -> SigInfo {
        SigInfo::from_process(signal, code, self.pid.0, self.credentials().user.real, 0)
    }

    /// `detail` is the trap number and error code, which travel in the spare words of the `SigInfo`.
    pub fn raise_fault(&mut self, signal: Signal, code: i32, address: GuestAddr, detail: [u64; 2]) {
        let (signal, code) = match (signal, code as u32) {
            (Signal::SIGSEGV, SEGV_MAPERR | SEGV_ACCERR) if self.grow_stack_to(address) => return,
            (Signal::SIGSEGV, SEGV_MAPERR | SEGV_ACCERR) => {
                match self.kernel.memory.area_at(self.space, address) {
                    None => (signal, SEGV_MAPERR as i32),
                    Some(area) if !area.protection.intersects(Protection::needed_after(detail[1])) => {
                        (signal, SEGV_ACCERR as i32)
                    }
                    Some(_) if self.kernel.mapping_at(self.space, address).is_none() => {
                        (Signal::SIGBUS, BUS_ADRERR as i32)
                    }
                    Some(_) => (signal, SEGV_ACCERR as i32),
                }
            }
            _ => (signal, code),
        };
        self.force(SigInfo {
            fields: [address.0, 0, detail[0], detail[1]],
            ..SigInfo::new(signal, code, 0, 0)
        });
    }

    /// Sends a signal that the thread can't run on without taking: if blocked or ignored, it is fatal.
    pub fn force(&mut self, info: SigInfo) {
        let signal = info.signal();
        if self.thread().mask.contains(signal) || self.kernel.signals.is_ignored(self.pid, signal) {
            self.kernel.signals.set_action(self.pid, signal, SigAction::default());
            self.set_mask(self.thread().mask & !SigSet::from(signal));
        }
        self.kernel.post_signal((self.pid, self.tid), info);
    }

    pub fn set_mask(&mut self, mask: SigSet) {
        let old = self.thread().mask;
        if mask.blockable() != old {
            self.thread_mut().mask = mask.blockable();
            // This thread may have been the one chosen to take them.
            self.kernel.offer_signals(self.pid, mask.blockable() & !old);
        }
    }

    /// Replaces the signal mask until the call ends, as `ppoll` does. A null pointer leaves it alone.
    pub fn mask_signals_for_call(&mut self, mask: UserPtr<SigSet>, size: u64) -> Result<(), Errno> {
        if mask.is_null() || self.progress.resumed {
            return Ok(());
        }
        require(size == size_of::<SigSet>() as u64, Errno::EINVAL)?;
        let mask = self.read(mask)?;
        self.replace_mask_for_call(mask);
        Ok(())
    }

    pub fn replace_mask_for_call(&mut self, mask: SigSet) {
        if !self.progress.resumed {
            self.thread_mut().mask_before_call = Some(self.thread().mask);
            self.set_mask(mask);
        }
    }

    /// Returns whether a call had replaced the mask.
    pub fn restore_mask_after_call(&mut self) -> bool {
        let Some(mask) = self.thread().mask_before_call else { return false };
        self.thread_mut().mask_before_call = None;
        self.set_mask(mask);
        true
    }

    fn deliverable(&self) -> SigSet {
        if self.kernel.signals.pending.is_empty() {
            return SigSet::EMPTY;
        }
        self.kernel.deliverable_to(self.pid, self.tid)
    }

    /// Whether one is pending and not blocked, with a handler or without.
    pub fn has_signal(&self) -> bool {
        !self.deliverable().is_empty()
    }

    /// Whether a handler would interrupt this call if it blocked now.
    pub fn is_interrupted(&self) -> bool {
        self.is_interrupted_by(|_| true)
    }

    pub fn is_interrupted_by(&self, counts: impl Fn(Signal) -> bool) -> bool {
        let deliverable = self.deliverable();
        let handled = |&(signal, action): &(Signal, SigAction)| {
            action.handler > IGNORING_HANDLER && deliverable.contains(signal) && counts(signal)
        };
        !deliverable.is_empty() && self.kernel.signals.actions_of(self.pid).iter().any(handled)
    }

    /// Acts on pending signals up to the first that has a handler.
    pub fn take_default_actions(&mut self) -> Fate {
        while !self.kernel.is_stopped(self.tid) {
            let Some(signal) = self.kernel.next_signal((self.pid, self.tid), self.deliverable()) else {
                return Fate::Undisturbed;
            };
            let action = self.kernel.signals.action(self.pid, signal);
            if action.handler > IGNORING_HANDLER {
                return Fate::Handle(signal, action);
            }
            let info = self.kernel.take_signal(self.tid, signal.into());
            if self.kernel.signals.is_ignored(self.pid, signal) {
                continue;
            }
            if !STOPPING.contains(signal) {
                self.die_of(info.unwrap_or(SigInfo::from_kernel(signal)));
                return Fate::Ended;
            }
            // No shell would continue an orphaned group.
            if signal == Signal::SIGSTOP || !self.kernel.is_orphaned(self.process().group) {
                self.kernel.stop_process(self.pid, signal);
            }
        }
        Fate::Stopped
    }

    pub fn write_signal_info(&mut self, to: GuestAddr, info: &SigInfo) -> Result<(), Errno> {
        self.write(to.cast(), &WholeInfo::from(*info))
    }
}
