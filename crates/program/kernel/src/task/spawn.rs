//! Making threads and processes.

use std::time::Duration;

use abi::{Errno, GuestAddr, Registers, SigStack, Signal};
use linux_raw_sys::general::*;
use model::Sysctl;

use super::{Credentials, Pid, Process, Thread, Tid};
use crate::call::{Call, require};
use crate::file::MAX_DESCRIPTORS;
use crate::task::CapabilitySet;
use crate::{Host, Kernel, fs};

/// Where ids start again after `kernel.pid_max`.
const FIRST_REUSED_PID: i32 = 300;
/// Each process is a host process with page tables, which the memory limit has to cover too.
const MEMORY_FOR_EACH_PROCESS: u64 = 256 << 10;

/// What `clone` was asked for.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Spawn {
    pub flags: u64,
    pub exit_signal: Option<Signal>,
    pub stack_pointer: GuestAddr,
    pub thread_pointer: u64,
    /// What a 32-bit thread gets in place of that.
    pub segment: Option<abi::i386::SegmentDescriptor>,
    pub child_tid: GuestAddr,
}

impl Spawn {
    pub fn has(&self, flag: impl Into<u64>) -> bool {
        self.flags & flag.into() != 0
    }
}

impl Kernel {
    pub(crate) fn create_first_process<'a>(
        &'a mut self,
        host: &'a mut dyn Host,
        credentials: Credentials,
        takes_new_ids: bool,
    ) -> Call<'a> {
        if !takes_new_ids || self.tasks.system.last_pid == 0 {
            self.tasks.system.last_pid = Pid::FIRST.0 - 1;
        }
        let pid = Pid(self.fresh_tid().0);
        self.tasks.system.first_exit = None;
        self.forget_stop();
        self.tasks.main.begin(pid);
        self.create_process(host, pid, Pid::INIT, credentials)
    }

    /// Makes a process for an operator, in the root directory and a session of its own.
    pub(crate) fn create_outsider<'a>(
        &'a mut self,
        host: &'a mut dyn Host,
        credentials: Credentials,
    ) -> Call<'a> {
        let pid = Pid(self.fresh_tid().0);
        self.tasks.outsiders.insert(pid, ());
        let mut cx = self.create_process(host, pid, pid, credentials);
        cx.thread_mut().fs = fs::first_context(&mut cx);
        cx
    }

    fn create_process<'a>(
        &'a mut self,
        host: &'a mut dyn Host,
        pid: Pid,
        session: Pid,
        credentials: Credentials,
    ) -> Call<'a> {
        let (tid, uid, started) = (pid.first_thread(), credentials.user.real, host.now());
        self.add_process(
            pid,
            Process { parent: Pid::INIT, group: pid, session, uid, started, ..Process::default() },
        );
        self.add_thread(tid, Thread { pid, credentials, ..Thread::default() }, Registers::default());

        let mut cx = Call::new(self, host, tid);
        cx.space = cx.create_space();
        cx.thread_mut().space = cx.space;
        cx.thread_mut().files = cx.create_table();
        cx
    }

    fn add_process(&mut self, pid: Pid, process: Process) {
        self.tasks.children.insert((process.parent, pid), ());
        self.tasks.processes.insert(pid, process);
        self.tasks.traffic.insert(pid, super::Traffic::default());
    }

    pub(super) fn add_thread(&mut self, tid: Tid, thread: Thread, registers: Registers) {
        self.tasks.members.insert((thread.pid, tid), ());
        self.tasks.threads.insert(tid, thread);
        self.tasks.registers.insert(tid, registers);
        self.tasks.run_time.insert(tid, Duration::ZERO);
        self.scheduler.make_ready(tid);
    }

    /// It passes `kernel.pid_max` only if all below are taken, since an operator's command must still get one.
    fn fresh_tid(&mut self) -> Tid {
        let (limit, mut has_wrapped) = (self.sysctl(Sysctl::PidLimit) as i32, false);
        loop {
            let last = &mut self.tasks.system.last_pid;
            let wraps = *last + 1 >= limit && !std::mem::replace(&mut has_wrapped, true);
            *last = if wraps { FIRST_REUSED_PID } else { *last + 1 };
            let id = *last;
            let names_others = |process: &Process| process.group.0 == id || process.session.0 == id;
            let is_taken = self.tasks.threads.contains_key(&Tid(id))
                || self.tasks.processes.contains_key(&Pid(id))
                || self.tasks.processes.values().any(names_others);
            if !is_taken {
                return Tid(id);
            }
        }
    }
}

impl Call<'_> {
    /// Makes a thread, in this process or a new one, that returns 0 from the caller's call.
    pub fn spawn(&mut self, how: &Spawn) -> Result<Tid, Errno> {
        self.check_room_for(how)?;
        let tid = self.kernel.fresh_tid();
        let pid = if how.has(CLONE_THREAD) { self.pid } else { self.copy_process(Pid(tid.0), how) };

        let parent = self.thread().clone();
        let shares_stack = how.has(CLONE_VM) && !how.has(CLONE_VFORK);
        let thread = Thread {
            pid,
            space: self.inherit_space(how.has(CLONE_VM)),
            files: self.inherit_table(how.has(CLONE_FILES)),
            fs: fs::inherit_context(self, parent.fs, how.has(CLONE_FS)),
            signal_stack: if shares_stack { SigStack::default() } else { parent.signal_stack },
            clear_on_exit: if how.has(CLONE_CHILD_CLEARTID) { how.child_tid } else { GuestAddr(0) },
            robust_list: GuestAddr(0),
            ..parent
        };
        match (how.has(CLONE_THREAD), how.has(CLONE_FILES)) {
            (true, false) => fs::set_table_apart(self.kernel, thread.files),
            (false, true) => fs::share_process_locks(self),
            _ => {}
        }
        let mut registers = *self.kernel.registers(self.tid);
        registers.set_result(0);
        if !how.stack_pointer.is_null() {
            registers.rsp = how.stack_pointer.0;
        }
        if registers.is_i386() {
            self.kernel.tasks.segments.inherit(
                (self.tid, self.space),
                (tid, thread.space),
                registers.segments,
            );
        } else if how.has(CLONE_SETTLS) {
            registers.fs_base = how.thread_pointer;
        }
        self.kernel.add_thread(tid, thread, registers);
        self.kernel.seccomp.inherit(self.tid, tid);
        how.segment.inspect(|&segment| self.kernel.set_thread_segment(tid, segment));
        let floats = self.host.float_state(self.tid);
        self.host.set_float_state(tid, Some(&floats));

        if how.has(CLONE_CHILD_SETTID) {
            // clone(2) reports no error from this.
            let _ = Call::new(self.kernel, self.host, tid).write(how.child_tid.cast(), &tid.0);
        }
        Ok(tid)
    }

    pub fn check_room_for(&self, how: &Spawn) -> Result<(), Errno> {
        let tasks = &self.kernel.tasks;
        require((tasks.threads.len() as u64) < self.kernel.sysctl(Sysctl::MostThreads), Errno::EAGAIN)?;
        self.require_memory(Errno::ENOMEM)?;
        if !self.credentials().has(CapabilitySet::SYS_RESOURCE)
            && tasks.threads.len() as u64 >= self.limit(RLIMIT_NPROC)
        {
            let uid = self.credentials().user.real;
            let own = tasks.threads.values().filter(|thread| thread.credentials.user.real == uid).count();
            require((own as u64) < self.limit(RLIMIT_NPROC), Errno::EAGAIN)?;
        }
        if !how.has(CLONE_THREAD) {
            let most = (self.host.machine().memory_limit / MEMORY_FOR_EACH_PROCESS).clamp(32, 16384);
            require((tasks.processes.len() as u64) < most, Errno::EAGAIN)?;
        }
        require(
            how.has(CLONE_FILES) || self.kernel.files.descriptors.capacity() < MAX_DESCRIPTORS / 2,
            Errno::ENOMEM,
        )?;
        require(how.has(CLONE_VM) || self.kernel.memory.has_room_to_fork(self.tid), Errno::ENOMEM)
    }

    fn copy_process(&mut self, pid: Pid, how: &Spawn) -> Pid {
        let own = self.process();
        let process = Process {
            parent: if how.has(CLONE_PARENT) { own.parent } else { self.pid },
            group: own.group,
            session: own.session,
            exit_signal: if how.has(CLONE_PARENT) { own.exit_signal } else { how.exit_signal },
            no_new_privileges: own.no_new_privileges,
            undumpable: own.undumpable,
            has_fixed_layout: own.has_fixed_layout,
            limits: own.limits.clone(),
            preferences: own.preferences,
            started: self.now(),
            uid: self.credentials().user.real,
            ..Process::default()
        };
        self.kernel.add_process(pid, process);
        let forkers = &mut self.kernel.tasks.forkers;
        let forker = if how.has(CLONE_PARENT) { forkers.get(&self.pid).copied() } else { Some(self.tid) };
        if let Some(forker) = forker.filter(|&tid| tid != self.pid.first_thread()) {
            forkers.insert(pid, forker);
        }
        if self.kernel.tasks.outsiders.contains_key(&self.pid) {
            self.kernel.tasks.outsiders.insert(pid, ());
        }
        if self.kernel.tasks.checkers.contains_key(&self.pid) {
            self.kernel.tasks.checkers.insert(pid, ());
        }
        self.kernel.note_child_in_stop(self.pid, pid);
        self.kernel.enforce_cpu_limit(pid, self.host.now());
        for (signal, action) in self.kernel.signals.actions_of(self.pid) {
            self.kernel.signals.set_action(pid, signal, action);
        }
        if let Some(&personality) = self.kernel.tasks.personalities.get(&self.pid) {
            self.kernel.tasks.personalities.insert(pid, personality);
        }
        if how.has(CLONE_SIGHAND) {
            self.kernel.signals.share_actions(self.pid, pid);
        } else if how.has(CLONE_CLEAR_SIGHAND) {
            self.kernel.signals.reset_handlers(pid);
        }
        pid
    }
}
