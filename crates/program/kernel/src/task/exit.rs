//! Ending threads and processes, and telling their parents.

use abi::{Registers, SigInfo, SigSet, Signal};
use linux_raw_sys::general::*;

use super::{ExitStatus, Life, Pid, Thread, Tid};
use crate::alarm::Alarm;
use crate::call::Call;
use crate::clock::Clock;
use crate::file::Ready;
use crate::signal::IGNORING_HANDLER;
use crate::wait::Channel;
use crate::{Kernel, fs};

impl ExitStatus {
    /// The `si_code` and `si_status` that report it.
    pub(crate) fn report(self) -> (u32, i32) {
        match self {
            ExitStatus::Exited(code) => (CLD_EXITED, code.into()),
            ExitStatus::Killed(signal) => (CLD_KILLED, signal.number()),
            ExitStatus::OutOfMemory => (CLD_KILLED, Signal::SIGKILL.number()),
        }
    }

    /// As a shell would give it.
    pub fn code(self) -> u8 {
        match self.report() {
            (CLD_EXITED, code) => code as u8,
            (_, signal) => 128 + signal as u8,
        }
    }
}

impl Call<'_> {
    /// Ends the calling thread, and its process with `status` if it was the last.
    pub fn end_thread(&mut self, status: ExitStatus) {
        if self.kernel.tasks.threads_of(self.pid).nth(1).is_some() {
            self.dismantle_thread();
            return self.kernel.offer_signals(self.pid, !SigSet::EMPTY);
        }
        self.note_peak_before_freeing(u64::MAX);
        let part = self.kernel.part_of(self.host, self.tid, status);
        self.note_pipes_held_to_the_end();
        self.dismantle_thread();
        self.kernel.bury(self.pid, status);
        self.kernel.note_end(part, status);
        self.kernel.note_end_in_stop(self.host, self.pid, status);
        self.kernel.note_end_for_sessions(self.pid, status);
    }

    pub fn end_process(&mut self, status: ExitStatus) {
        self.end_other_threads();
        self.end_thread(status);
    }

    pub fn end_other_threads(&mut self) {
        self.kernel.update_clock(self.host, Clock::Process(self.pid));
        let others: Vec<Tid> =
            self.kernel.tasks.threads_of(self.pid).filter(|&tid| tid != self.tid).collect();
        // None of them may run on and see what the end of another does.
        others.iter().for_each(|&tid| self.host.drop_thread(tid));
        for tid in others {
            Call::new(self.kernel, self.host, tid).dismantle_thread();
        }
    }

    /// Makes the only thread of a process its first thread, with fresh registers, as `execve` does.
    pub fn start_afresh(&mut self, registers: Registers) {
        self.host.drop_thread(self.tid);
        self.let_go();
        let thread = self.kernel.remove_thread(self.tid);
        self.kernel.signals.pending.rename((self.pid, self.tid), self.pid.first_thread());
        let former = std::mem::replace(&mut self.tid, self.pid.first_thread());
        if former != self.tid {
            self.kernel.seccomp.inherit(former, self.tid);
            self.kernel.seccomp.set_mode(former, None);
        }
        self.kernel.add_thread(self.tid, thread, registers);
    }

    fn dismantle_thread(&mut self) {
        self.kernel.update_clock(self.host, Clock::Thread(self.tid));
        self.host.drop_thread(self.tid);
        self.close_cores();
        self.release_futexes();
        fs::report_unfinished_write(self);
        self.let_go();
        self.leave_table();
        // A first process that fails to start may have none.
        if self.thread().fs != fs::ContextId::default() {
            fs::release_context(self, self.thread().fs);
        }
        self.leave_space(self.space);
        self.kernel.signals.pending.forget((self.pid, self.tid));
        self.kernel.seccomp.set_mode(self.tid, None);
        self.kernel.remove_thread(self.tid);
    }
}

impl Kernel {
    fn remove_thread(&mut self, tid: Tid) -> Thread {
        self.scheduler.forget(tid);
        self.waits.take_unfinished(tid);
        self.arguments.set(tid, &[]);
        self.hand_on_pick(tid);
        self.alarms.set(Alarm::Wake(tid), None);
        let thread = self.tasks.threads.remove(&tid).expect("the thread exists");
        self.tasks.members.remove(&(thread.pid, tid));
        let forked = self.tasks.forkers.iter().filter(|(_, forker)| **forker == tid);
        for child in Vec::from_iter(forked.map(|(&child, _)| child)) {
            self.tasks.forkers.remove(&child);
        }
        self.tasks.registers.remove(&tid);
        self.tasks.segments.forget_thread(tid);
        self.tasks.retire_run_time(thread.pid, tid);
        thread
    }

    /// Turns a process without threads into a zombie.
    fn bury(&mut self, pid: Pid, status: ExitStatus) {
        self.delete_timers(pid, i32::MIN..=i32::MAX);
        self.signals.forget_process(pid);
        self.tasks.personalities.remove(&pid);
        self.undo_semaphores(pid);
        self.tasks.processes[pid].life = Life::Zombie(status);
        self.release_terminal(pid);
        let groups = self.groups_tied_by(pid);
        self.hand_on_children(pid);
        self.hang_up_on_orphans(groups);
        self.notify(Channel::Departure(pid), Ready::READ);
        self.report_end(pid, status);
    }

    fn hand_on_children(&mut self, pid: Pid) {
        let mut heir = self.tasks.processes[pid].parent;
        while let Some(ancestor) = self.tasks.processes.get(&heir).filter(|ancestor| !ancestor.is_subreaper) {
            heir = ancestor.parent;
        }
        for ((_, orphan), ()) in self.tasks.children.remove_range((pid, Pid(0))..=(pid, Pid(i32::MAX))) {
            self.tasks.children.insert((heir, orphan), ());
            let process = &mut self.tasks.processes[orphan];
            (process.parent, process.exit_signal) = (heir, Some(Signal::SIGCHLD));
            match (process.life, process.parent_death_signal) {
                (Life::Zombie(status), _) => self.report_end(orphan, status),
                (_, Some(signal)) => {
                    self.tasks.main.dismiss(orphan);
                    let uid = self.tasks.processes[pid].uid;
                    self.signal_process(orphan, SigInfo::from_process(signal, SI_USER as i32, pid.0, uid, 0));
                }
                (_, None) => {}
            }
        }
    }

    fn report_end(&mut self, pid: Pid, status: ExitStatus) {
        let process = &self.tasks.processes[pid];
        let (parent, signal) = (process.parent, process.exit_signal);
        let action = self.signals.action(parent, Signal::SIGCHLD);
        let refused = signal == Some(Signal::SIGCHLD) && action.handler == IGNORING_HANDLER;
        if let Some(signal) = signal.filter(|_| !refused) {
            let (code, status) = status.report();
            self.signal_parent(pid, self.child_info(pid, signal, code, status));
        }
        self.notify(Channel::Children(parent), Ready::READ);
        if parent == Pid::INIT || refused || action.flags & u64::from(SA_NOCLDWAIT) != 0 {
            self.reap(pid);
        }
    }

    /// Reports that a process stopped or continued.
    pub(crate) fn report_to_parent(&mut self, pid: Pid, code: u32, status: i32) {
        let process = &mut self.tasks.processes[pid];
        process.unreported = Some((code, status));
        let parent = process.parent;
        if self.signals.action(parent, Signal::SIGCHLD).flags & u64::from(SA_NOCLDSTOP) == 0 {
            self.signal_parent(pid, self.child_info(pid, Signal::SIGCHLD, code, status));
        }
        self.notify(Channel::Children(parent), Ready::READ);
    }

    fn signal_parent(&mut self, child: Pid, info: SigInfo) {
        let first = self.tasks.processes[child].parent.first_thread();
        let _ = self.signal_process_of(self.tasks.forkers.get(&child).copied().unwrap_or(first), info);
    }

    pub(crate) fn child_info(&self, pid: Pid, signal: Signal, code: u32, status: i32) -> SigInfo {
        let code =
            if code == CLD_KILLED && self.crashes.dumped.contains_key(&pid) { CLD_DUMPED } else { code };
        let mut info =
            SigInfo::from_process(signal, code as i32, pid.0, self.tasks.processes[pid].uid, status as u64);
        // `si_utime`, in ticks.
        info.fields[2] = self.tasks.process_run_time(pid).as_millis() as u64 / 10;
        info
    }

    /// Forgets a zombie.
    pub(crate) fn reap(&mut self, pid: Pid) {
        let Some(child) = self.tasks.processes.remove(&pid) else { return };
        self.tasks.children.remove(&(child.parent, pid));
        self.tasks.forkers.remove(&pid);
        self.tasks.traffic.remove(&pid);
        self.tasks.outsiders.remove(&pid);
        self.tasks.checkers.remove(&pid);
        self.crashes.dumped.remove(&pid);
        if let Some(parent) = self.tasks.processes.get_mut(&child.parent) {
            parent.children_run_time += child.past_run_time + child.children_run_time;
            parent.children_peak = parent.children_peak.max(child.peak.resident).max(child.children_peak);
        }
    }
}
