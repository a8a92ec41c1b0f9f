//! Network namespaces that have no name and no mount: each lasts as long as the processes in it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::fd::{AsFd, AsRawFd};
use std::thread;

use anyhow::{Context, Result};
pub(crate) use routing::tools::Tool;
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};

#[derive(Debug)]
pub struct Namespace(File);

/// What a network device has carried, as the host's kernel counts.
#[derive(Clone, Copy, Debug)]
pub struct Traffic {
    pub received_bytes: u64,
    pub received_packets: u64,
    pub sent_packets: u64,
}

impl Namespace {
    pub(crate) fn create() -> Result<Self> {
        on_a_new_thread(|| {
            // SAFETY: only `FILES` can invalidate descriptors that other threads hold, and it is not set.
            unsafe { unshare_unsafe(UnshareFlags::NEWNET) }
                .context("can't make a network namespace: run this as root, or with sudo")?;
            Self::current()
        })
    }

    /// The calling thread's.
    pub fn current() -> Result<Self> {
        Ok(Self(File::open("/proc/thread-self/ns/net")?))
    }

    pub(crate) fn of_process(pid: u32) -> Result<Self> {
        Ok(Self(File::open(format!("/proc/{pid}/ns/net"))?))
    }

    /// Moves the calling thread here, and so the threads and processes that it starts afterwards.
    pub fn enter(&self) -> Result<()> {
        move_into_link_name_space(self.0.as_fd(), Some(LinkNameSpaceType::Network))
            .context("can't enter the cluster's network: run this as root, or with sudo")
    }

    /// Does `work` here, and leaves the caller where it is. Sockets and processes that it makes stay here.
    pub fn within<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        on_a_new_thread(|| self.enter().and_then(|()| work()))
    }

    /// As [`within`](Self::within), for work that is asynchronous.
    pub fn block_on<T: Send>(&self, work: impl Future<Output = Result<T>> + Send) -> Result<T> {
        self.within(|| control::block_on(work))
    }

    /// Its network devices, by name.
    pub fn devices(&self) -> Result<BTreeMap<String, Traffic>> {
        let table = self.within(|| Ok(fs::read_to_string("/proc/thread-self/net/dev")?))?;
        let device = |line: &str| {
            let (name, counts) = line.split_once(':')?;
            let counts: Vec<u64> = counts.split_whitespace().flat_map(str::parse).collect();
            let [received_bytes, received_packets, _, _, _, _, _, _, _, sent_packets, ..] = counts[..] else {
                return None;
            };
            Some((name.trim().to_owned(), Traffic { received_bytes, received_packets, sent_packets }))
        };
        Ok(table.lines().filter_map(device).collect())
    }

    /// A path by which another program can open this namespace.
    pub(crate) fn path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }

    /// Sets parameters under `/proc/sys/net`. One that this kernel lacks has nothing to turn off.
    pub(crate) fn tune(&self, settings: &[(&str, &str)]) -> Result<()> {
        self.within(|| {
            settings.iter().try_for_each(|(key, value)| {
                super::cgroup::allow_missing(fs::write(format!("/proc/sys/net/{key}"), value))
                    .with_context(|| format!("can't set {key}"))
            })
        })
    }

    pub fn run(&self, tool: Tool, script: &str) -> Result<()> {
        self.within(|| tool.run(script))
    }
}

fn on_a_new_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| scope.spawn(work).join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
}
