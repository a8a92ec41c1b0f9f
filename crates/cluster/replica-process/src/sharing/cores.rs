//! Keeps a heavy replica, with all of its threads and its program, to half of the machine's cores.
//!
//! Priorities would not do. A program and its supervisor wake each other on one core, idle cores or not,
//! so a light service needs cores that heavy ones stay off. And the lowest priority can starve a replica
//! into a failover, while half of the cores only slows it.

use std::{fs, io};

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

#[derive(Default)]
pub(super) struct Cores {
    /// While it is confined: the cores that it had before.
    usual: Option<CpuSet>,
}

impl Cores {
    pub fn is_confined(&self) -> bool {
        self.usual.is_some()
    }

    pub fn set_confined(&mut self, confined: bool) -> io::Result<()> {
        if confined && self.usual.is_none() {
            let usual = self.usual.insert(sched_getaffinity(None)?);
            move_with_children(rustix::process::getpid(), &last_half(usual, first_sibling));
        } else if let Some(usual) = self.usual.take_if(|_| !confined) {
            move_with_children(rustix::process::getpid(), &usual);
        }
        Ok(())
    }
}

/// Threads of one physical core stay together, or heavy replicas would have a part of every core.
fn last_half(usual: &CpuSet, first_sibling: impl Fn(usize) -> Option<usize>) -> CpuSet {
    let mut cpus: Vec<_> = (0..CpuSet::MAX_CPU).filter(|cpu| usual.is_set(*cpu)).collect();
    cpus.sort_by_cached_key(|&cpu| first_sibling(cpu).unwrap_or(cpu));
    let mut half = CpuSet::new();
    cpus[cpus.len() / 2..].iter().for_each(|cpu| half.set(*cpu));
    half
}

fn first_sibling(cpu: usize) -> Option<usize> {
    let list = fs::read_to_string(format!("/sys/devices/system/cpu/cpu{cpu}/topology/thread_siblings_list"));
    list.ok()?.trim().split([',', '-']).next()?.parse().ok()
}

/// Threads and processes that start later inherit it.
fn move_with_children(process: Pid, cpus: &CpuSet) {
    let pid = |text: &str| Pid::from_raw(text.parse().ok()?);
    for thread in fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten() {
        if let Some(id) = pid(&thread.file_name().to_string_lossy()) {
            // It may have ended.
            let _ = sched_setaffinity(Some(id), cpus);
        }
        let children = fs::read_to_string(thread.path().join("children")).unwrap_or_default();
        children.split_whitespace().filter_map(pid).for_each(|child| move_with_children(child, cpus));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set_of(cpus: &[usize]) -> CpuSet {
        let mut set = CpuSet::new();
        cpus.iter().for_each(|cpu| set.set(*cpu));
        set
    }

    #[test]
    fn the_half_is_of_whole_physical_cores_and_never_empty() {
        let with_siblings = last_half(&set_of(&[0, 1, 2, 3, 4, 5, 6, 7]), |cpu| Some(cpu % 4));
        assert_eq!(with_siblings, set_of(&[2, 3, 6, 7]));
        assert_eq!(last_half(&set_of(&[5]), |_| None), set_of(&[5]));
    }
}
