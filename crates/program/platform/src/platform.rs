//! The life of host processes, and the host calls that they make for the supervisor.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};

use rustc_hash::FxHashMap;
use rustix::process::{
    Pid, PidfdFlags, PidfdGetfdFlags, Resource, Rlimit, Signal, WaitId, WaitIdOptions, getrlimit, setrlimit,
};
use serde::{Deserialize, Serialize};

use crate::carriers::{CarrierId, HostThread};
use crate::channel::Channel;
use crate::cpu::CpuFeatures;
use crate::crowds::{DESCRIPTORS_OF_A_PROCESS, reserve_first_descriptors};
use crate::error::{Doing, Error, Result};
use crate::events::Watcher;
use crate::fault_log::{Allowance, FaultLog};
use crate::gathering::Gathering;
use crate::layout::{self, BOARD_SIZE, CHANNEL, HEAP, MAX_CPUS, MAX_PROCESSES};
use crate::listener::{HostCall, Listener, Notification, Ticket};
use crate::loader::{EntryPoints, Executable};
use crate::memory::LentFile;
use crate::shared::SharedMemory;
use crate::stillness::Stillness;
use crate::template::{self, Plan};
use crate::tracking::{Tracker, Tracking};
use crate::userfault::{self, Userfault};

/// Names a host process, until it is destroyed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ProcessId(pub u16);

pub(crate) const TEMPLATE: ProcessId = ProcessId(0);

pub(crate) struct Process {
    pub pid: Pid,
    pub pidfd: OwnedFd,
    pub control: Control,
    pub carriers: Vec<HostThread>,
    /// The template has none.
    pub tracker: Option<Tracker>,
    /// It has been sent SIGKILL, and keeps its place until it is reaped.
    pub is_destroyed: bool,
}

/// Where a control thread is in its loop.
#[derive(Clone, Copy)]
pub(crate) enum Control {
    Waiting {
        ticket: Ticket,
        result: i64,
    },
    /// Woken to make this call, which is the only one that we will approve.
    Asked(HostCall),
    Approved(HostCall),
    /// About to wait.
    Due,
}

pub struct Platform {
    pub(crate) listener: Listener,
    pub(crate) watcher: Watcher,
    pub(crate) executable: &'static Executable,
    /// Where the kernel is in every process.
    pub(crate) base: u64,
    /// All that the kernel keeps.
    pub(crate) memory: SharedMemory,
    pub(crate) board: SharedMemory,
    pub(crate) channel: Channel,
    /// Indexed by [`ProcessId`].
    pub(crate) processes: Vec<Option<Process>>,
    /// By the host's ids for their control threads.
    pub(crate) controls: FxHashMap<i32, ProcessId>,
    /// From a new process that spoke before `clone` told us its name.
    pub(crate) early: Option<Notification>,
    /// The processes whose control threads are not parked, least recently used first.
    pub(crate) awake: VecDeque<ProcessId>,
    pub(crate) gathering: Gathering,
    pub(crate) allowance: Allowance,
    /// How much of the kernel's heap was to be put in huge pages.
    pub(crate) huge_heap: u64,
    pub(crate) tracking: Tracking,
    pub(crate) stillness: Stillness,
    /// What the program is told of its processor.
    pub features: CpuFeatures,
    pub(crate) traps_cpuid: bool,
    pub(crate) guards_stacks: bool,
    /// The process that has exited or crashed by itself.
    pub wrecked: Option<ProcessId>,
    /// While one exists, the host need not set up for the next.
    _proof_of_logging: Option<FaultLog>,
}

impl Platform {
    /// Does what needs the executable's file, for a supervisor that is about to lose sight of it.
    pub fn prepare(kernel: fn() -> EntryPoints) -> Result<()> {
        crate::keys::can_guard_stacks();
        reserve_first_descriptors();
        Executable::of_this_process(kernel).map(drop)
    }

    /// `cpuid` faults unless `features` are this machine's own. They must be [`CpuFeatures::as_seen_here`].
    pub fn new(features: CpuFeatures, kernel: fn() -> EntryPoints) -> Result<Self> {
        check_release(&rustix::system::uname().release().to_string_lossy())?;
        if !crate::cpu::suits_the_kernel() {
            return Err(Error::Lacks("FSGSBASE or XSAVE"));
        }
        let executable = Executable::of_this_process(kernel)?;
        let mut random = [0; 8];
        rustix::rand::getrandom(&mut random, rustix::rand::GetRandomFlags::empty()).doing("draw a number")?;
        let base = layout::base_from(u64::from_le_bytes(random));
        let board = SharedMemory::new("board", BOARD_SIZE)?;
        let memory = SharedMemory::partly_mapped("kernel", HEAP.end, CHANNEL)?;
        let watcher = Watcher::new()?;
        let traps_cpuid = features.needs_trap();
        let plan = Plan { base, signal_handler: base + executable.signal_handler };
        let template::Template { pid, pidfd, listener } = template::start(&board, plan)?;
        let (tracking, _proof_of_logging) = Tracking::best_for(pid);
        let mut platform = Self {
            listener,
            watcher,
            executable,
            base,
            memory,
            board,
            channel: Channel::default(),
            processes: vec![None],
            controls: FxHashMap::default(),
            early: None,
            awake: VecDeque::new(),
            gathering: Gathering::default(),
            allowance: make_room_for_processes(),
            huge_heap: 0,
            tracking,
            features,
            traps_cpuid,
            guards_stacks: false,
            stillness: Stillness::default(),
            wrecked: None,
            _proof_of_logging,
        };
        platform.adopt(TEMPLATE, pid, pidfd)?;
        platform.take_back(LentFile(template::LISTENER))?;
        platform.demand(TEMPLATE, "unmap the boot code", libc::SYS_munmap, &[0, layout::STUB])?;
        platform.map_kernel()?;
        platform.guard_heap()?;
        platform.executable.initialize(&platform.memory, base)?;
        Ok(platform)
    }

    fn map_kernel(&mut self) -> Result<()> {
        let executable = self.executable;
        let code = self.lend(executable.file.as_fd())?;
        for part in &executable.read_only {
            let access = libc::PROT_READ | if part.is_code { libc::PROT_EXEC } else { 0 };
            self.map_in_template(&part.addresses, access, code, part.offset)?;
        }
        self.take_back(code)?;
        let memory = self.memory.as_fd().try_clone_to_owned().doing("share the kernel's memory")?;
        let memory = self.lend(memory.as_fd())?;
        for part in [executable.statics.clone(), executable.thread_local_pages(), CHANNEL, HEAP] {
            self.map_in_template(&part, libc::PROT_READ | libc::PROT_WRITE, memory, part.start)?;
        }
        self.take_back(memory)
    }

    fn map_in_template(&mut self, part: &Range<u64>, access: i32, file: LentFile, offset: u64) -> Result<()> {
        let flags = (libc::MAP_SHARED | libc::MAP_FIXED | libc::MAP_NORESERVE) as u64;
        let arguments =
            [self.base + part.start, part.end - part.start, access as u64, flags, file.0 as u64, offset];
        self.demand(TEMPLATE, "map the kernel", libc::SYS_mmap, &arguments).map(drop)
    }

    /// Destroys every process and the kernel, and leaves the platform as it was made.
    pub fn clear(&mut self) -> Result<()> {
        for place in 1..self.processes.len() {
            if self.process(ProcessId(place as u16)).is_ok() {
                self.destroy_process(ProcessId(place as u16))?;
            }
        }
        self.wait_until(|platform| platform.processes[1..].iter().all(Option::is_none))?;
        (self.channel, self.huge_heap) = Default::default();
        self.memory.erase(0..HEAP.end)?;
        self.executable.initialize(&self.memory, self.base)
    }

    /// Sets what the vDSO adds to [`host_clock`](crate::host_clock) for the monotonic clock, and to that for the wall clock.
    /// The sums wrap. No thread may be running.
    pub fn set_clock_offsets(&mut self, monotonic: u64, wall: u64) {
        self.board.write(layout::BOARD_MONOTONIC as u64, &monotonic);
        self.board.write(layout::BOARD_WALL as u64, &wall);
    }

    /// How many processes may exist at once, besides a witness.
    pub fn most_processes(&self) -> usize {
        self.allowance.processes.saturating_sub(1).max(1)
    }

    /// Makes a process with no memory of the program's, and no carriers.
    pub fn create_process(&mut self) -> Result<ProcessId> {
        let id = self.free_place()?;
        if let Some(work) = self.preparation_for(id.0.into()) {
            _ = std::thread::Builder::new().name("crowd".into()).spawn(work);
        }
        // As our own child, so that we learn how it dies. With one table of descriptors for all, so that
        // a file is lent only once.
        let flags = (libc::CLONE_PARENT | libc::CLONE_FILES | libc::SIGCHLD) as u64;
        let pid = self.demand(TEMPLATE, "fork", libc::SYS_clone, &[flags])?;
        let pid = Pid::from_raw(pid as i32).ok_or(Error::Killed)?;
        let pidfd = rustix::process::pidfd_open(pid, PidfdFlags::empty()).doing("watch a process")?;
        self.adopt(id, pid, pidfd)?;

        let with_supervisor = [libc::PR_SET_PDEATHSIG as u64, libc::SIGKILL as u64];
        self.demand(id, "tie a process to its supervisor", libc::SYS_prctl, &with_supervisor)?;
        let made =
            self.demand(id, "make a userfaultfd", libc::SYS_userfaultfd, &[userfault::USER_MODE_ONLY])?;
        let theirs = LentFile(made as i32);
        let ours = rustix::process::pidfd_getfd(&self.process(id)?.pidfd, theirs.0, PidfdGetfdFlags::empty());
        self.take_back(theirs)?;
        let userfault = Userfault::new(ours.doing("hand over a userfaultfd")?, self.tracking)?;
        self.process_mut(id)?.tracker = Some(Tracker::new(pid, userfault)?);
        Ok(id)
    }

    /// Its teardown is not waited for.
    pub fn destroy_process(&mut self, id: ProcessId) -> Result<()> {
        let process = self.process_mut(id)?;
        if id == TEMPLATE {
            return Err(Error::Corrupt("it named the template"));
        }
        process.is_destroyed = true;
        // This fails only if the process is dead, which we hear of anyway.
        let _ = rustix::process::pidfd_send_signal(&process.pidfd, Signal::KILL);
        self.awake.retain(|&awake| awake != id);
        Ok(())
    }

    /// Ends every process, and leaves the rest of the teardown to whoever drops the platform.
    pub fn kill_all(&self) {
        let processes = self.processes.iter().flatten();
        processes.for_each(|process| _ = rustix::process::pidfd_send_signal(&process.pidfd, Signal::KILL));
    }

    fn free_place(&mut self) -> Result<ProcessId> {
        if self.processes.iter().flatten().filter(|process| !process.is_destroyed).count()
            > self.most_processes() + 1
        {
            return Err(Error::Corrupt("it wants too many processes"));
        }
        if self.processes.iter().all(Option::is_some) && self.processes.len() < MAX_PROCESSES {
            self.processes.push(None);
        }
        self.wait_until(|platform| platform.processes.iter().any(Option::is_none))?;
        self.processes
            .iter()
            .position(Option::is_none)
            .map(|place| ProcessId(place as u16))
            .ok_or(Error::Killed)
    }

    fn adopt(&mut self, id: ProcessId, pid: Pid, pidfd: OwnedFd) -> Result<()> {
        let watching = self.watcher.watch(id, pidfd.as_fd());
        let process = Process {
            pid,
            pidfd,
            control: Control::Due,
            carriers: Vec::new(),
            tracker: None,
            is_destroyed: false,
        };
        self.processes[usize::from(id.0)] = Some(process);
        watching?;
        self.controls.insert(pid.as_raw_pid(), id);
        if let Some(heard) = self.early.take().filter(|heard| heard.thread == pid.as_raw_pid()) {
            self.hear(heard)?;
        }
        self.rouse(id)?;
        self.await_control(id).map(drop)
    }

    /// Frees the place of a process that has been reaped.
    pub(crate) fn forget(&mut self, id: ProcessId) -> Result<()> {
        let Some(process) = self.processes[usize::from(id.0)].take() else { return Ok(()) };
        self.controls.remove(&process.pid.as_raw_pid());
        // Not by a hole, for which the host would visit every process. One more carrier may have been half made.
        for index in 0..MAX_CPUS.min(process.carriers.len() + 1) {
            self.memory.write(CarrierId::new(id, index).place(), &[0u8; layout::CARRIER_SIZE as usize]);
        }
        Ok(())
    }

    /// The id may come from the sandbox.
    pub(crate) fn process(&self, id: ProcessId) -> Result<&Process> {
        let process = self.processes.get(usize::from(id.0)).and_then(Option::as_ref);
        process.filter(|process| !process.is_destroyed).ok_or(NO_SUCH_PROCESS)
    }

    pub(crate) fn process_mut(&mut self, id: ProcessId) -> Result<&mut Process> {
        let process = self.processes.get_mut(usize::from(id.0)).and_then(Option::as_mut);
        process.filter(|process| !process.is_destroyed).ok_or(NO_SUCH_PROCESS)
    }

    pub(crate) fn wait_for_control(
        &mut self,
        id: ProcessId,
        condition: impl Fn(Control) -> bool,
    ) -> Result<()> {
        self.process(id)?;
        self.wait_until(|platform| platform.process(id).is_ok_and(|process| condition(process.control)))
    }

    /// Gives the ticket and last result of a control thread that is not parked.
    pub(crate) fn await_control(&mut self, id: ProcessId) -> Result<(Ticket, i64)> {
        loop {
            if let Control::Waiting { ticket, result } = self.process(id)?.control {
                return Ok((ticket, result));
            }
            self.wait_for_control(id, |control| matches!(control, Control::Waiting { .. }))?;
        }
    }

    pub(crate) fn begin_call(&mut self, id: ProcessId, number: i64, arguments: &[u64]) -> Result<()> {
        let (ticket, _) = self.await_control(id)?;
        let mut call = [number as u64, 0, 0, 0, 0, 0, 0];
        call[1..][..arguments.len()].copy_from_slice(arguments);
        self.board.write(layout::BOARD_CALL as u64, &call);
        self.process_mut(id)?.control = Control::Asked(call);
        self.listener.wake(ticket)
    }

    /// Has a process make a host call that has no good reason to fail.
    pub(crate) fn demand(
        &mut self,
        id: ProcessId,
        action: &'static str,
        number: i64,
        arguments: &[u64],
    ) -> Result<i64> {
        self.process(id)?;
        self.rouse(id)?;
        self.begin_call(id, number, arguments)?;
        match self.await_control(id)? {
            (_, errno @ ..0) => Err(io::Error::from_raw_os_error(-errno as i32)).doing(action),
            (_, result) => Ok(result),
        }
    }
}

const NO_SUCH_PROCESS: Error = Error::Corrupt("it named a process that doesn't exist");

impl Drop for Platform {
    fn drop(&mut self) {
        self.kill_all();
        let dying: Vec<_> = self.processes.drain(..).flatten().map(|process| process.pidfd).collect();
        // They can reach nothing that lasts. Freeing gigabytes of page tables must not hold up a handover.
        let _ = std::thread::Builder::new().name("reaper".into()).spawn(|| dying.into_iter().for_each(reap));
    }
}

fn reap(pidfd: OwnedFd) {
    let _ = rustix::io::retry_on_intr(|| {
        rustix::process::waitid(WaitId::PidFd(pidfd.as_fd()), WaitIdOptions::EXITED)
    });
}

/// Raises our limits on descriptors and locked memory as far as they go, and says how many processes that allows.
fn make_room_for_processes() -> Allowance {
    let most = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most });
    let locked = getrlimit(Resource::Memlock).maximum;
    let _ = setrlimit(Resource::Memlock, Rlimit { current: locked, maximum: locked });
    // Three for each are left for other uses. The template takes one place.
    let processes =
        (most.unwrap_or(u64::MAX) as usize / (DESCRIPTORS_OF_A_PROCESS + 3)).min(MAX_PROCESSES - 1);
    let logs = Allowance::under(locked);
    Allowance { processes: processes.min(logs.processes), ..logs }
}

fn check_release(release: &str) -> Result<()> {
    let mut numbers =
        release.split(|letter: char| !letter.is_ascii_digit()).map(|part| part.parse().unwrap_or(0));
    if (numbers.next(), numbers.next()) < (Some(6u32), Some(1)) {
        return Err(Error::OldKernel(release.into()));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::check_release;

    #[test]
    fn an_old_host_kernel_is_refused_by_name() {
        assert!(check_release("5.15.0-91-generic").unwrap_err().to_string().contains("Linux 5.15.0-91"));
        assert!(check_release("6.1.0-18-amd64").is_ok());
        assert!(check_release("10.0").is_ok());
    }
}
