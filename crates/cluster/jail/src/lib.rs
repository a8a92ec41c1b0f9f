//! The second wall. A replica process reads what programs, clients and peers send, so it is confined as if
//! one of them had already taken it over.
//!
//! The daemon prepares a [`User`] and a [`Cgroup`], starts the process with [`spawn`], and sends it a
//! [`Jail`]. The process [enters](Jail::enter) that before it reads anything from anyone else.

mod calls;
mod cgroup;
mod filter;
mod root;
mod user;

use std::fs::{self, File};
use std::io;
use std::os::fd::AsFd;
use std::path::PathBuf;
use std::process::{Child, Command};

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, Rlimit, Signal};
use rustix::thread::{LinkNameSpaceType, UnshareFlags};
use serde::{Deserialize, Serialize};

pub use crate::cgroup::{Cgroup, Cgroups, Limits, remove_abandoned_cgroups};
pub use crate::root::Share;
pub use crate::user::{User, Users};

/// Processes and threads, the sandbox's among them.
const MOST_TASKS: u64 = 16_384;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Jail {
    pub user: User,
    /// From [`Cgroup::entrances`].
    pub cgroups: Vec<PathBuf>,
    /// All that it sees besides the machine's system folders.
    pub shares: Vec<Share>,
    pub allows_modify_ldt: bool,
}

/// Starts a process as the first of a new PID namespace: it can name no process but those that it starts,
/// and they all end when it does.
pub fn spawn(command: &mut Command) -> Result<Child> {
    let own = File::open("/proc/thread-self/ns/pid").context("can't find this PID namespace")?;
    unshare(UnshareFlags::NEWPID).context("can't make a PID namespace")?;
    let child = command.spawn();
    // Until then this thread could start no other.
    rustix::thread::move_into_link_name_space(own.as_fd(), Some(LinkNameSpaceType::ProcessID))
        .context("can't return to this PID namespace")?;
    Ok(child?)
}

impl Jail {
    /// Confines this process for good. It must have come from [`spawn`], and have one thread. Open
    /// descriptors stay open.
    pub fn enter(&self) -> Result<()> {
        ensure!(rustix::process::getpid().is_init(), "this process shares its PID namespace");
        ensure!(fs::read_dir("/proc/self/task")?.count() == 1, "another thread would stay outside the jail");
        for entrance in &self.cgroups {
            fs::write(entrance, "0").with_context(|| format!("can't join {}", entrance.display()))?;
        }
        unshare(UnshareFlags::NEWNS | UnshareFlags::NEWIPC | UnshareFlags::NEWUTS | UnshareFlags::NEWCGROUP)
            .context("can't make namespaces")?;
        root::replace(&self.shares).context("can't make a root folder")?;
        lower_limit(Resource::Nproc, MOST_TASKS)?;
        // Linux pipes a dump to the machine's collector under any limit but this one.
        lower_limit(Resource::Core, 1)?;
        // The logs of page faults count as locked memory. Where this is refused, a sandbox has fewer processes.
        let _ = rustix::process::setrlimit(Resource::Memlock, Rlimit { current: None, maximum: None });
        self.user.become_for_good().context("can't give up root")?;
        // A change of user cancels this. A daemon that has died already is noticed by its closed channel.
        rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
        end_on_signals();
        filter::install(self.allows_modify_ldt).context("can't install a seccomp filter")
    }
}

/// The first process of a PID namespace would ignore them, and an operator's `kill` should work as on any other.
fn end_on_signals() {
    extern "C" fn end(signal: libc::c_int) {
        // SAFETY: it may be called in a signal handler.
        unsafe { libc::_exit(128 + signal) }
    }
    for signal in [libc::SIGHUP, libc::SIGINT, libc::SIGQUIT, libc::SIGABRT, libc::SIGTERM] {
        // SAFETY: the handler does nothing else.
        unsafe { libc::signal(signal, end as *const () as usize) };
    }
}

fn lower_limit(resource: Resource, to: u64) -> io::Result<()> {
    let limit = Some(rustix::process::getrlimit(resource).maximum.map_or(to, |most| most.min(to)));
    Ok(rustix::process::setrlimit(resource, Rlimit { current: limit, maximum: limit })?)
}

fn unshare(namespaces: UnshareFlags) -> io::Result<()> {
    assert!(!namespaces.contains(UnshareFlags::FILES));
    // SAFETY: only `FILES` can invalidate descriptors that other threads hold.
    Ok(unsafe { rustix::thread::unshare_unsafe(namespaces) }?)
}
