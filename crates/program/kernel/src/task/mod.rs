//! Threads and processes.

mod capabilities;
mod credentials;
mod exit;
mod futex;
mod heirs;
mod limits;
mod main_process;
mod orphans;
mod personality;
mod segments;
mod spawn;
mod stop;
mod usage;

use std::collections::BTreeSet;
use std::sync::LazyLock;
use std::time::Duration;

use abi::{Errno, GuestAddr, Registers, SigSet, SigStack, Signal};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use state::{Map, Moment, Single, Table, WeighedMap, Weight};

pub(crate) use self::capabilities::{Capabilities, CapabilitySet};
pub(crate) use self::credentials::{Credentials, Ids};
pub(crate) use self::futex::{ANY_WAITER, OWNER_DIED, OWNER_MASK, WAITERS};
pub(crate) use self::limits::{Limit, Limits};
pub use self::main_process::is_ending;
pub(crate) use self::personality::Personality;
pub use self::segments::LOCAL_SEGMENTS;
pub(crate) use self::segments::SegmentTables;
pub(crate) use self::spawn::Spawn;
pub(crate) use self::usage::{Size, Traffic};
use crate::call::Call;
use crate::file::{FileOps, OpenFile, Ready, TableId};
use crate::memory::SpaceId;
use crate::wait::Channel;
use crate::{Kernel, fs};

state::id! {
    /// A process's id, which is that of its first thread.
    pub struct Pid(i32);
    pub struct Tid(i32);
}

impl Pid {
    /// The parent of the program and of orphans. It runs no code, and reaps its children at once.
    pub(crate) const INIT: Pid = Pid(1);
    /// The first of a service's first run, and in state version 2 of every run.
    pub(crate) const FIRST: Pid = Pid(2);

    pub(crate) fn first_thread(self) -> Tid {
        Tid(self.0)
    }
}

/// What changes at every trap is in [`Tasks::registers`] and [`Tasks::run_time`], to keep epochs small.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Thread {
    pub pid: Pid,
    pub space: SpaceId,
    pub files: TableId,
    pub fs: fs::ContextId,
    pub credentials: Credentials,
    pub name: Vec<u8>,
    pub mask: SigSet,
    /// The mask to go back to, while a call like `ppoll` has replaced it.
    pub mask_before_call: Option<SigSet>,
    pub signal_stack: SigStack,
    /// The word to clear and wake when the thread ends.
    pub clear_on_exit: GuestAddr,
    pub robust_list: GuestAddr,
    pub nice: i32,
    /// Its `SCHED_*` policy, and its other wishes about scheduling. They are only reported back.
    pub policy: u32,
    pub priority: u32,
    pub io_priority: u16,
    pub timer_slack_nanos: Option<u64>,
    /// Bits for the CPUs that it asked not to run on. They are only reported back.
    pub shunned_cpus: u64,
}

impl Weight for Thread {
    fn weight(&self) -> usize {
        self.credentials.groups.weight()
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Process {
    pub parent: Pid,
    pub group: Pid,
    pub session: Pid,
    pub life: Life,
    /// A stop or continuation that the parent has not yet collected: its `si_code` and `si_status`.
    pub unreported: Option<(u32, i32)>,
    /// What the parent is sent at the end.
    pub exit_signal: Option<Signal>,
    pub parent_death_signal: Option<Signal>,
    pub is_subreaper: bool,
    pub has_executed: bool,
    pub no_new_privileges: bool,
    pub undumpable: bool,
    /// Whether the programs that it runs get the same addresses every time.
    pub has_fixed_layout: bool,
    pub limits: Limits,
    pub preferences: Preferences,
    pub started: Moment,
    /// Its real user, kept here because a zombie has no threads.
    pub uid: u32,
    /// The run time of its threads that have ended, and that of the children that it has reaped.
    pub past_run_time: Duration,
    pub children_run_time: Duration,
    /// The largest that it was when it shrank, and the most that was resident in a child that it has reaped.
    pub peak: Size,
    pub children_peak: u64,
}

/// What a process has written to its files in `/proc`. It is inherited and read back, and steers nothing.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Preferences {
    pub oom_score_adjustment: i16,
    pub core_dump_filter: Option<u16>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Life {
    #[default]
    Running,
    Stopped,
    Zombie(ExitStatus),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExitStatus {
    Exited(u8),
    Killed(Signal),
    /// It passed the memory limit. To other processes, that looks like `SIGKILL`.
    OutOfMemory,
}

state::saved! {
    #[derive(Default)]
    pub(crate) struct Tasks {
        pub threads: WeighedMap<Tid, Thread, 9>,
        pub registers: Map<Tid, Registers, 10>,
        pub run_time: Map<Tid, Duration, 11>,
        pub processes: Table<Pid, Process, 12>,
        pub traffic: Map<Pid, Traffic, 60>,
        /// Those that have more of a [`Personality`] than a fixed layout.
        personalities: Table<Pid, u32, 88>,
        members: Table<(Pid, Tid), (), 13>,
        children: Table<(Pid, Pid), (), 14>,
        /// The thread of its parent that made a process, while that lives, unless it is the first.
        forkers: Table<Pid, Tid, 193>,
        pub system: Single<System, 15>,
        /// What the program has asked for and can't have, for its operator to read.
        unsupported: Single<BTreeSet<String>, 16>,
        /// Those that are stopped because the sandbox fails whenever they run.
        pub quarantined: Table<Pid, (), 59>,
        /// Those that an operator has started, and their descendants.
        pub outsiders: Table<Pid, (), 123>,
        /// Those of them that come from a health check.
        pub checkers: Table<Pid, (), 210>,
        pub segments: SegmentTables,
        main: main_process::Main,
        stop: stop::Stop,
    }
    derived {
        /// The sum of `run_time` for each process that has threads.
        living_run_time: FxHashMap<Pid, Duration>,
        /// Of all threads, since the kernel was started or restored.
        pub total_run_time: Duration,
        /// Most programs never stop a process, and then no call need look whether its own is.
        pub may_have_stopped: bool,
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct System {
    pub hostname: Vec<u8>,
    pub domain_name: Option<Vec<u8>>,
    pub boot_id: [u8; 16],
    pub last_pid: i32,
    /// How the first process ended.
    pub first_exit: Option<ExitStatus>,
}

/// What programs see of [`Pid::INIT`]. It never changes, and so has no records.
static INIT: LazyLock<(Process, Thread)> = LazyLock::new(|| {
    let (pid, credentials) = (Pid::INIT, Credentials::of(0, 0));
    let process = Process { group: pid, session: pid, ..Process::default() };
    (process, Thread { pid, credentials, name: b"init".into(), ..Thread::default() })
});

impl Tasks {
    /// Any process that a program can ask about, which [`Pid::INIT`] is too.
    pub fn visible_process(&self, pid: Pid) -> Option<&Process> {
        if pid == Pid::INIT { Some(&INIT.0) } else { self.processes.get(&pid) }
    }

    /// As [`Tasks::visible_process`]. Of the thread of [`Pid::INIT`], only the name and the credentials mean anything.
    pub fn visible_thread(&self, tid: Tid) -> Option<&Thread> {
        if tid == Pid::INIT.first_thread() { Some(&INIT.1) } else { self.threads.get(&tid) }
    }

    pub fn threads_of(&self, pid: Pid) -> impl Iterator<Item = Tid> + '_ {
        self.members.range((pid, Tid(0))..=(pid, Tid(i32::MAX))).map(|((_, tid), ())| *tid)
    }

    pub fn thread_in(&self, pid: Pid, tid: Tid) -> Option<&Thread> {
        self.threads.get(&tid).filter(|thread| thread.pid == pid)
    }

    /// A thread's id stands for its process.
    pub fn process_of(&self, id: Tid) -> Pid {
        self.threads.get(&id).map_or(Pid(id.0), |thread| thread.pid)
    }

    pub fn children_of(&self, pid: Pid) -> impl Iterator<Item = Pid> + '_ {
        self.children.range((pid, Pid(0))..=(pid, Pid(i32::MAX))).map(|((_, child), ())| *child)
    }

    /// The thread that speaks for a process: its first, while that lives. A zombie has none.
    pub fn leader(&self, pid: Pid) -> Option<&Thread> {
        self.threads.get(&pid.first_thread()).or_else(|| Some(&self.threads[self.threads_of(pid).next()?]))
    }

    pub fn process_run_time(&self, pid: Pid) -> Duration {
        let past = self.processes.get(&pid).map_or(Duration::ZERO, |process| process.past_run_time);
        past + self.living_run_time.get(&pid).copied().unwrap_or_default()
    }

    pub fn add_run_time(&mut self, tid: Tid, ran: Duration) {
        self.run_time[tid] += ran;
        self.total_run_time += ran;
        *self.living_run_time.entry(self.threads[tid].pid).or_default() += ran;
    }

    /// For a thread that has just been removed.
    fn retire_run_time(&mut self, pid: Pid, tid: Tid) {
        let ran = self.run_time.remove(&tid).unwrap_or_default();
        self.processes[pid].past_run_time += ran;
        self.living_run_time.entry(pid).and_modify(|sum| *sum -= ran);
        if self.threads_of(pid).next().is_none() {
            self.living_run_time.remove(&pid);
        }
    }

    pub fn rebuild_index(&mut self) {
        self.may_have_stopped = self.processes.values().any(|process| process.life == Life::Stopped);
        for (tid, thread) in self.threads.iter() {
            *self.living_run_time.entry(thread.pid).or_default() += self.run_time[*tid];
        }
    }

    /// Logs an unsupported call the first time that it is tried.
    pub fn note_unsupported(&mut self, call: String) {
        const MOST: usize = 64;
        const LONGEST: usize = 80;
        if self.unsupported.len() < MOST && call.len() <= LONGEST && !self.unsupported.contains(&call) {
            tracing::warn!("the program tried {call}, which is not supported");
            self.unsupported.insert(call);
        }
    }
}

pub(crate) fn call_name(number: u32) -> String {
    syscalls::x86_64::Sysno::new(number as usize).map_or(format!("call {number}"), |call| call.name().into())
}

impl Kernel {
    /// How the program ended, once no process is left.
    pub fn exit_status(&self) -> Option<ExitStatus> {
        let first =
            self.tasks.system.first_exit.filter(|_| self.tasks.threads.is_empty() && !self.is_staged())?;
        Some(self.tasks.main.status().unwrap_or(first))
    }

    /// The calls that the program has tried and that are not supported.
    pub fn unsupported_calls(&self) -> &BTreeSet<String> {
        &self.tasks.unsupported
    }
}

impl Call<'_> {
    /// For a request that Linux may know for this kind of file. Gives the error.
    pub fn refuse_ioctl(&mut self, request: u32) -> Errno {
        self.kernel.tasks.note_unsupported(format!("ioctl {request:#x}"));
        Errno::ENOTTY
    }

    /// The thread that a call's argument names; 0 is the caller.
    pub fn named_thread(&self, tid: Tid) -> Result<Tid, Errno> {
        let tid = if tid == Tid(0) { self.tid } else { tid };
        self.kernel.tasks.threads.contains_key(&tid).then_some(tid).ok_or(Errno::ESRCH)
    }

    /// As [`Call::named_thread`], for a call that only looks.
    pub fn inspected_thread(&self, tid: Tid) -> Result<&Thread, Errno> {
        self.kernel.tasks.visible_thread(if tid == Tid(0) { self.tid } else { tid }).ok_or(Errno::ESRCH)
    }

    /// As [`Call::named_process`], for a call that only looks.
    pub fn inspected_process(&self, pid: Pid) -> Result<&Process, Errno> {
        let tasks = &self.kernel.tasks;
        tasks.visible_process(pid).map_or_else(|| Ok(&tasks.processes[self.named_process(pid)?]), Ok)
    }

    /// The process that a call's argument names, by its own id or a thread's; 0 is the caller.
    pub fn named_process(&self, pid: Pid) -> Result<Pid, Errno> {
        if self.kernel.tasks.processes.contains_key(&pid) {
            return Ok(pid);
        }
        Ok(self.kernel.tasks.threads[self.named_thread(pid.first_thread())?].pid)
    }
}

/// A pidfd.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ProcessFile {
    pub pid: Pid,
    /// Tells the process from a later one with its id.
    pub started: Moment,
}

impl ProcessFile {
    pub fn process(self, tasks: &Tasks) -> Option<&Process> {
        tasks.processes.get(&self.pid).filter(|process| process.started == self.started)
    }
}

impl FileOps for ProcessFile {
    fn name(&self, _: &Kernel, _: &OpenFile) -> Vec<u8> {
        b"anon_inode:[pidfd]".to_vec()
    }

    fn readiness(&self, kernel: &Kernel, _: &OpenFile, _: Tid) -> Ready {
        match self.process(&kernel.tasks).map(|process| process.life) {
            None => Ready::READ | Ready::HANG_UP,
            Some(Life::Zombie(_)) => Ready::READ,
            Some(_) => Ready::empty(),
        }
    }

    fn channel(&self, _: &Kernel, _: Tid) -> Option<Channel> {
        Some(Channel::Departure(self.pid))
    }
}
