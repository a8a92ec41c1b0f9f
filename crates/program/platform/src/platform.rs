//! The life of host processes, and the host calls that they make for the supervisor.

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, OwnedFd};

use rustc_hash::FxHashMap;
use rustix::process::{
    Pid, PidfdFlags, PidfdGetfdFlags, Resource, Rlimit, Signal, WaitId, WaitIdOptions, getrlimit, setrlimit,
};

use crate::carriers::{Carrier, CarrierId};
use crate::cpu::CpuFeatures;
use crate::drafts::{self, Drafting};
use crate::error::{Doing, Error, Result};
use crate::events::{Event, Watcher};
use crate::fault_log::FaultLog;
use crate::layout::{self, MAX_PROCESSES, PAGE, STACKS, STACKS_SIZE, STUB};
use crate::listener::{HostCall, Listener, Notification, Ticket};
use crate::memory::{LentFile, Tracking};
use crate::shared::SharedMemory;
use crate::template;
use crate::userfault::{self, Userfault};

/// Names a host process, until it is destroyed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ProcessId(pub(crate) usize);

pub(crate) const TEMPLATE: ProcessId = ProcessId(0);

pub(crate) struct Process {
    pub pid: Pid,
    pub pidfd: OwnedFd,
    pub control: Control,
    pub carriers: Vec<Carrier>,
    pub userfault: Option<Userfault>,
    pub drafting: Option<Drafting>,
    /// Whether the owner still holds its id.
    pub is_wanted: bool,
    /// Whether it is dead or has been sent SIGKILL. Whatever is asked of it then does nothing.
    pub is_ended: bool,
    pub is_reaped: bool,
}

impl Process {
    pub fn is_running(&self) -> bool {
        self.carriers.iter().any(Carrier::is_running)
    }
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

/// A thread of a host process, as the host names it in notifications.
#[derive(Clone, Copy)]
pub(crate) enum Thread {
    Control(ProcessId),
    Carrier(CarrierId),
}

pub struct Platform {
    pub(crate) listener: Listener,
    pub(crate) watcher: Watcher,
    pub(crate) stacks: SharedMemory,
    board: SharedMemory,
    lent_stacks: LentFile,
    /// Indexed by [`ProcessId`]. A place, and the signal stacks that go with it, is reused once reaped.
    pub(crate) processes: Vec<Option<Process>>,
    pub(crate) threads: FxHashMap<i32, Thread>,
    /// From a new thread that spoke before `clone` told us its name.
    pub(crate) early: Vec<Notification>,
    pub(crate) events: VecDeque<Event>,
    /// The processes that we have not stopped, least recently used first.
    pub(crate) awake: VecDeque<ProcessId>,
    most_processes: usize,
    /// The template's, if this host has all that drafts need.
    pub(crate) proof_of_logging: Option<FaultLog>,
    /// The processes that have suspects, and how many those have together.
    pub(crate) suspected: Vec<ProcessId>,
    pub(crate) suspects: u64,
}

impl Platform {
    /// `cpuid` faults unless `features` are this machine's own. They must be [`CpuFeatures::as_seen_here`].
    pub fn new(features: CpuFeatures) -> Result<Self> {
        check_release(&rustix::system::uname().release().to_string_lossy())?;
        if !crate::cpu::suits_the_stub() {
            return Err(Error::Lacks("FSGSBASE or XSAVE"));
        }
        let board = SharedMemory::new("board", PAGE as usize)?;
        let stacks = SharedMemory::new("signal stacks", MAX_PROCESSES * STACKS_SIZE)?;
        let watcher = Watcher::new()?;
        let template::Template { pid, pidfd, listener } =
            template::start(&board, features != CpuFeatures::of_machine())?;
        let mut platform = Self {
            listener,
            watcher,
            stacks,
            board,
            lent_stacks: LentFile(-1),
            processes: vec![None],
            threads: FxHashMap::default(),
            early: Vec::new(),
            events: VecDeque::new(),
            awake: VecDeque::new(),
            most_processes: make_room_for_processes(),
            proof_of_logging: drafts::can_reach(pid).then(|| FaultLog::open(pid).ok()).flatten(),
            suspected: Vec::new(),
            suspects: 0,
        };
        platform.adopt(TEMPLATE, pid, pidfd)?;
        platform.take_back(LentFile(template::LISTENER))?;
        platform.demand(TEMPLATE, "unmap the boot code", libc::SYS_munmap, &[0, STUB])?;
        let stacks = platform.stacks.as_fd().try_clone_to_owned().doing("share the signal stacks")?;
        platform.lent_stacks = platform.lend(stacks.as_fd())?;
        Ok(platform)
    }

    /// Sets what the vDSO adds to [`host_clock`](crate::host_clock) for the monotonic clock, and to that for the wall clock.
    /// The sums wrap. No thread may be running.
    pub fn set_clock_offsets(&mut self, monotonic: u64, wall: u64) {
        self.board.write(layout::BOARD_MONOTONIC, &monotonic);
        self.board.write(layout::BOARD_WALL, &wall);
    }

    /// How many processes may exist at once.
    pub fn most_processes(&self) -> usize {
        self.most_processes
    }

    /// Makes a process with no memory and no carriers.
    pub fn create_process(&mut self) -> Result<ProcessId> {
        let id = self.free_place()?;
        // As our own child, so that we learn how it dies. With one table of descriptors for all, so that
        // a file is lent only once.
        let flags = (libc::CLONE_PARENT | libc::CLONE_FILES | libc::SIGCHLD) as u64;
        let pid = self.demand(TEMPLATE, "fork", libc::SYS_clone, &[flags])?;
        let pid = pid.and_then(|pid| Pid::from_raw(pid as i32)).ok_or(Error::Killed)?;
        let pidfd = rustix::process::pidfd_open(pid, PidfdFlags::empty()).doing("watch a process")?;
        self.adopt(id, pid, pidfd)?;

        let with_supervisor = [libc::PR_SET_PDEATHSIG as u64, libc::SIGKILL as u64];
        self.demand(id, "tie a process to its supervisor", libc::SYS_prctl, &with_supervisor)?;
        let access = (libc::PROT_READ | libc::PROT_WRITE) as u64;
        let shared = (libc::MAP_SHARED | libc::MAP_FIXED) as u64;
        let (file, offset) = (self.lent_stacks.0 as u64, (id.0 * STACKS_SIZE) as u64);
        let stacks = [STACKS, STACKS_SIZE as u64, access, shared, file, offset];
        self.demand(id, "map signal stacks", libc::SYS_mmap, &stacks)?;

        self.process_mut(id).userfault = Some(self.make_userfault(id, Tracking::Trapped)?);
        if self.can_draft() {
            let userfault = self.make_userfault(id, Tracking::Drafted)?;
            self.process_mut(id).drafting = Some(Drafting::new(pid, userfault)?);
        }
        Ok(id)
    }

    fn make_userfault(&mut self, id: ProcessId, tracking: Tracking) -> Result<Userfault> {
        let made =
            self.demand(id, "make a userfaultfd", libc::SYS_userfaultfd, &[userfault::USER_MODE_ONLY])?;
        let theirs = LentFile(made.ok_or(Error::Killed)? as i32);
        let ours = rustix::process::pidfd_getfd(&self.process(id).pidfd, theirs.0, PidfdGetfdFlags::empty());
        self.take_back(theirs)?;
        Userfault::new(ours.doing("hand over a userfaultfd")?, tracking)
    }

    /// Once this returns, the process will not touch memory again. Its teardown is not waited for.
    pub fn destroy_process(&mut self, id: ProcessId) -> Result<()> {
        self.halt(id)?;
        self.kill(id);
        self.acquit(id);
        self.events.retain(|event| event.process() != id);
        self.awake.retain(|&awake| awake != id);
        self.process_mut(id).is_wanted = false;
        self.forget_if_done(id)
    }

    fn free_place(&mut self) -> Result<ProcessId> {
        if self.processes.iter().all(Option::is_some) && self.processes.len() < MAX_PROCESSES {
            self.processes.push(None);
        }
        self.wait_until(TEMPLATE, |platform| platform.processes.iter().any(Option::is_none))?;
        self.processes.iter().position(Option::is_none).map(ProcessId).ok_or(Error::Killed)
    }

    fn adopt(&mut self, id: ProcessId, pid: Pid, pidfd: OwnedFd) -> Result<()> {
        let watching = self.watcher.watch(id, pidfd.as_fd());
        self.processes[id.0] = Some(Process {
            pid,
            pidfd,
            control: Control::Due,
            carriers: Vec::new(),
            userfault: None,
            drafting: None,
            is_wanted: true,
            is_ended: false,
            is_reaped: false,
        });
        watching?;
        self.introduce(pid.as_raw_pid(), Thread::Control(id))?;
        self.await_control(id).map(drop)
    }

    pub(crate) fn process(&self, id: ProcessId) -> &Process {
        self.processes[id.0].as_ref().expect("the process was destroyed")
    }

    pub(crate) fn process_mut(&mut self, id: ProcessId) -> &mut Process {
        self.processes[id.0].as_mut().expect("the process was destroyed")
    }

    pub(crate) fn kill(&mut self, id: ProcessId) {
        if !std::mem::replace(&mut self.process_mut(id).is_ended, true) {
            self.signal(id, Signal::KILL);
        }
    }

    pub(crate) fn forget_if_done(&mut self, id: ProcessId) -> Result<()> {
        match self.processes[id.0].take_if(|process| process.is_reaped && !process.is_wanted) {
            Some(_) => self.stacks.erase(id.0 * STACKS_SIZE, STACKS_SIZE),
            None => Ok(()),
        }
    }

    /// Gives the control thread's ticket and last result, or nothing if the process has ended.
    pub(crate) fn await_control(&mut self, id: ProcessId) -> Result<Option<(Ticket, i64)>> {
        self.rouse(id);
        self.wait_until(id, |platform| matches!(platform.process(id).control, Control::Waiting { .. }))?;
        Ok(match self.process(id) {
            &Process { is_ended: false, control: Control::Waiting { ticket, result }, .. } => {
                Some((ticket, result))
            }
            _ => None,
        })
    }

    /// Has a process make a host call. Gives the raw result, or nothing if the process has ended.
    pub(crate) fn host_call(&mut self, id: ProcessId, number: i64, arguments: &[u64]) -> Result<Option<i64>> {
        let Some((ticket, _)) = self.await_control(id)? else { return Ok(None) };
        let mut call = [number as u64, 0, 0, 0, 0, 0, 0];
        call[1..][..arguments.len()].copy_from_slice(arguments);
        self.board.write(layout::BOARD_CALL, &call);
        self.process_mut(id).control = Control::Asked(call);
        self.listener.wake(ticket)?;
        Ok(self.await_control(id)?.map(|(_, result)| result))
    }

    /// A host call that has no good reason to fail.
    pub(crate) fn demand(
        &mut self,
        id: ProcessId,
        action: &'static str,
        number: i64,
        arguments: &[u64],
    ) -> Result<Option<i64>> {
        match self.host_call(id, number, arguments)? {
            Some(errno @ ..0) => Err(io::Error::from_raw_os_error(-errno as i32)).doing(action),
            result => Ok(result),
        }
    }
}

impl Drop for Platform {
    fn drop(&mut self) {
        let mut dying = Vec::new();
        for process in self.processes.drain(..).flatten().filter(|process| !process.is_reaped) {
            let _ = rustix::process::pidfd_send_signal(&process.pidfd, Signal::KILL);
            if process.is_running() {
                reap(process.pidfd);
            } else {
                dying.push(process.pidfd);
            }
        }
        // These can't touch memory again. Freeing gigabytes of page tables must not hold up a handover.
        let _ = std::thread::Builder::new().name("reaper".into()).spawn(|| dying.into_iter().for_each(reap));
    }
}

fn reap(pidfd: OwnedFd) {
    let _ = rustix::io::retry_on_intr(|| {
        rustix::process::waitid(WaitId::PidFd(pidfd.as_fd()), WaitIdOptions::EXITED)
    });
}

/// Raises our limit on descriptors as far as it goes, and says how many processes that allows.
fn make_room_for_processes() -> usize {
    let most = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most });
    // A process takes four descriptors, and half are left for other uses. The template takes one place.
    (most.unwrap_or(u64::MAX) as usize / 8).min(MAX_PROCESSES - 1)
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
