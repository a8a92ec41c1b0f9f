//! A limit on a service's CPU time, by a control group of either version.
//!
//! The whole replica process is in the group, since it does the work of the program's system calls.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};

const MOUNT: &str = "/sys/fs/cgroup";
const PREFIX: &str = "understudy-cpu-";
/// A group is empty only for a moment after it is made, and once its daemon has died.
const ABANDONED_AFTER: Duration = Duration::from_secs(60);
/// In microseconds. A throttled service waits out the period, so it is short.
const PERIOD: u64 = 10_000;
const LEAST_QUOTA: u64 = 1_000;

/// The group goes when this is dropped.
pub(super) struct CpuLimit(PathBuf);

impl CpuLimit {
    /// Limits a process, and those that it will start.
    pub fn impose(pid: u32, millicores: u32) -> Result<Self> {
        let millicores = u64::from(millicores.max(1));
        let period = PERIOD.max(LEAST_QUOTA * 1000 / millicores);
        let quota = (period * millicores / 1000).max(LEAST_QUOTA);
        let memberships = fs::read_to_string("/proc/self/cgroup")?;
        // Pids repeat across namespaces.
        let name = format!("{PREFIX}{:016x}", rand::random::<u64>());
        if let Some(own) = own_group(&memberships, "cpu") {
            let root = Path::new(MOUNT).join("cpu");
            // In a container, the mount's root is the container's own group.
            let parent = Some(root.join(own)).filter(|parent| parent.exists()).unwrap_or(root);
            let group = Self::create(parent.join(name))?;
            group.set("cpu.cfs_period_us", period)?;
            group.set("cpu.cfs_quota_us", quota)?;
            group.set("cgroup.procs", pid).map(|()| group)
        } else {
            // A version 2 group can't have both processes and limited children, so this one is a sibling.
            let own = own_group(&memberships, "").context("this machine has no CPU controller")?;
            let parent = Path::new(MOUNT).join(Path::new(own).parent().unwrap_or(Path::new("")));
            fs::write(parent.join("cgroup.subtree_control"), "+cpu")
                .context("can't enable the CPU controller")?;
            let group = Self::create(parent.join(name))?;
            group.set("cpu.max", format_args!("{quota} {period}"))?;
            group.set("cgroup.procs", pid).map(|()| group)
        }
    }

    fn create(path: PathBuf) -> Result<Self> {
        path.parent().into_iter().for_each(remove_abandoned_groups);
        fs::create_dir(&path).with_context(|| format!("can't create {}", path.display()))?;
        Ok(Self(path))
    }

    fn set(&self, file: &str, value: impl ToString) -> Result<()> {
        fs::write(self.0.join(file), value.to_string()).with_context(|| format!("can't set {file}"))
    }
}

impl Drop for CpuLimit {
    fn drop(&mut self) {
        // The program's processes die a moment after the replica's, and until then the group is busy.
        for _ in 0..50 {
            if fs::remove_dir(&self.0).is_ok() {
                return;
            }
            std::thread::sleep(Duration::from_millis(10));
        }
    }
}

fn remove_abandoned_groups(parent: &Path) {
    for group in fs::read_dir(parent).into_iter().flatten().flatten() {
        let age = || group.metadata().ok()?.modified().ok()?.elapsed().ok();
        if group.file_name().to_string_lossy().starts_with(PREFIX) && age() > Some(ABANDONED_AFTER) {
            // Linux refuses if it has a process.
            let _ = fs::remove_dir(group.path());
        }
    }
}

/// This process's group under a controller. Version 2 lists no controllers.
fn own_group<'a>(memberships: &'a str, controller: &str) -> Option<&'a str> {
    memberships.lines().find_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
        controllers.split(',').any(|it| it == controller).then(|| path.trim_start_matches('/'))
    })
}
