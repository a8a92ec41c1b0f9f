//! Control groups, of either version, that bound a jail's memory and processor time.
//!
//! They lie beneath the daemon's own group, so whatever limits, freezes or ends that reaches them too:
//!
//! ```text
//! understudy-daemon/              version 2 only, where a group with limited children can hold no process
//! understudy-jails-RANDOM/NAME/   the parent is locked for as long as its daemon lives
//! ```

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};

use crate::root::new_file_system;

const MOUNT: &str = "/sys/fs/cgroup";
const PREFIX: &str = "understudy-jails-";
const DAEMON: &str = "understudy-daemon";
/// In microseconds. A throttled service waits out the period, so it is short.
const PERIOD: u64 = 10_000;
const LEAST_QUOTA: u64 = 1_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    pub memory: u64,
    /// Thousandths of a core.
    pub millicores: Option<u32>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Version {
    One,
    Two,
}

/// Where one daemon makes its groups.
pub struct Cgroups {
    memory: Parent,
    /// A machine may lack this controller, until a service asks for a limit.
    cpu: Result<Option<Parent>>,
}

struct Parent {
    path: PathBuf,
    version: Version,
    _lock: File,
    _mount: Option<OwnedFd>,
}

/// One jail's groups. They go when this is dropped, by when its processes must have ended.
pub struct Cgroup(Vec<(PathBuf, Version)>);

impl Cgroups {
    /// Under version 2, this moves the calling process to a group beneath its own.
    pub fn new() -> Result<Self> {
        let memory = Parent::create(Own::find("memory")?, "memory")?;
        let cpu = Own::find("cpu").and_then(|own| match (own.version, memory.version) {
            (Version::Two, Version::Two) => {
                [&own.path, &memory.path].into_iter().try_for_each(|it| delegate(it, "cpu")).map(|()| None)
            }
            _ => Parent::create(own, "cpu").map(Some),
        });
        Ok(Self { memory, cpu })
    }

    /// For a command that shares its group with a shell, and so under version 2 can have none beneath it.
    pub fn beside_own() -> Result<Self> {
        let mut own = Own::find("memory")?;
        if own.version == Version::Two && own.path.with_file_name("cgroup.procs").exists() {
            own.path.pop();
        }
        Ok(Self { memory: Parent::create(own, "memory")?, cpu: Err(anyhow::anyhow!("this is only a trial")) })
    }

    pub fn create(&self, name: &str, limits: Limits) -> Result<Cgroup> {
        let mut group = Cgroup(Vec::new());
        group.add(&self.memory, name)?;
        group.limit_memory(limits.memory)?;
        self.limit_cpu(&mut group, name, limits.millicores).map(|()| group)
    }

    /// Changes the limits of a group that is in use. That on memory is only ever raised, since what is in use
    /// may be freed later than the limit falls.
    pub fn change(&self, group: &mut Cgroup, limits: Limits) -> Result<()> {
        let (path, version) = group.0[0].clone();
        let memory = fs::read_to_string(path.join(version.memory_file()))?;
        if memory.trim().parse().is_ok_and(|now: u64| now < limits.memory) {
            // Version 1 keeps the limit with swap above the other at all times.
            let _ = set(&path, "memory.memsw.limit_in_bytes", -1);
            group.limit_memory(limits.memory)?;
        }
        let groups_before = group.0.len();
        self.limit_cpu(group, &path.file_name().context("no name")?.to_string_lossy(), limits.millicores)?;
        for (new, _) in &group.0[groups_before..] {
            // It may have ended.
            fs::read_to_string(path.join("cgroup.procs"))?
                .lines()
                .for_each(|it| _ = set(new, "cgroup.procs", it));
        }
        Ok(())
    }

    /// Only a limited service gets a group of its own for this, which also changes how it is scheduled.
    fn limit_cpu(&self, group: &mut Cgroup, name: &str, millicores: Option<u32>) -> Result<()> {
        match (&self.cpu, millicores) {
            (Err(cause), Some(_)) => bail!("can't limit CPU time: {cause:#}"),
            (Err(_), None) => return Ok(()),
            (Ok(Some(_)), None) if group.0.len() == 1 => return Ok(()),
            (Ok(Some(parent)), Some(_)) if group.0.len() == 1 => group.add(parent, name)?,
            _ => {}
        }
        let millicores = millicores.map(|it| u64::from(it.max(1)));
        let period = millicores.map_or(PERIOD, |it| PERIOD.max(LEAST_QUOTA * 1000 / it));
        let quota = millicores.map(|it| (period * it / 1000).max(LEAST_QUOTA).to_string());
        match &group.0[group.0.len() - 1] {
            (path, Version::One) => {
                set(path, "cpu.cfs_period_us", period)?;
                set(path, "cpu.cfs_quota_us", quota.as_deref().unwrap_or("-1"))
            }
            (path, Version::Two) => {
                set(path, "cpu.max", format!("{} {period}", quota.as_deref().unwrap_or("max")))
            }
        }
    }
}

impl Version {
    fn memory_file(self) -> &'static str {
        if self == Version::One { "memory.limit_in_bytes" } else { "memory.max" }
    }
}

impl Cgroup {
    fn add(&mut self, parent: &Parent, name: &str) -> Result<()> {
        let path = parent.path.join(name);
        create(&path)?;
        self.0.push((path, parent.version));
        Ok(())
    }

    /// Swap would be a way round the limit, where the machine has any.
    fn limit_memory(&self, bytes: u64) -> Result<()> {
        let (path, version) = &self.0[0];
        let (swap, swap_limit) = match version {
            Version::One => ("memory.memsw.limit_in_bytes", bytes),
            Version::Two => ("memory.swap.max", 0),
        };
        set(path, version.memory_file(), bytes)?;
        if path.join(swap).exists() { set(path, swap, swap_limit) } else { Ok(()) }
    }

    /// The files through which a process with one thread joins. Unlike moving a process, moving a thread takes no
    /// lock that the whole machine shares.
    pub fn entrances(&self) -> Vec<PathBuf> {
        let file = |version| if version == Version::One { "tasks" } else { "cgroup.procs" };
        self.0.iter().map(|(path, version)| path.join(file(*version))).collect()
    }

    /// The file that says how long its limit on processor time has stopped it. Ask only once it has one.
    pub fn cpu_statistics(&self) -> io::Result<File> {
        File::open(self.0[self.0.len() - 1].0.join("cpu.stat"))
    }

    /// Whether Linux has killed one of its processes for want of memory.
    pub fn ran_out_of_memory(&self) -> bool {
        self.has_memory_event("oom_kill ")
    }

    /// Whether Linux has its processes wait for memory, since it may kill none of them.
    pub fn awaits_memory(&self) -> bool {
        self.has_memory_event("under_oom ")
    }

    fn has_memory_event(&self, name: &str) -> bool {
        let (path, version) = &self.0[0];
        let file = if *version == Version::One { "memory.oom_control" } else { "memory.events" };
        let events = fs::read_to_string(path.join(file)).unwrap_or_default();
        events.lines().filter_map(|line| line.strip_prefix(name)).any(|count| count != "0")
    }
}

impl Drop for Cgroup {
    fn drop(&mut self) {
        self.0.iter().for_each(|(path, _)| remove(path));
    }
}

impl Parent {
    fn create(Own { path: own, version, mount }: Own, controller: &str) -> Result<Self> {
        // Nobody may take the new group for abandoned before it is locked.
        let _making =
            remove_abandoned_beneath(&own).with_context(|| format!("can't use {}", own.display()))?;
        let path = own.join(format!("{PREFIX}{:016x}", rand::random::<u64>()));
        create(&path)?;
        let parent = Self { _lock: File::open(&path)?, path, version, _mount: mount };
        parent._lock.lock()?;
        if version == Version::Two {
            // Only the root group, which has no such file, may hold processes as well.
            if own.join("cgroup.type").exists() && !fs::read(own.join("cgroup.procs"))?.is_empty() {
                create(&own.join(DAEMON)).and_then(|()| set(&own.join(DAEMON), "cgroup.procs", 0))?;
            }
            delegate(&own, controller).and_then(|()| delegate(&parent.path, controller))?;
        }
        Ok(parent)
    }
}

impl Drop for Parent {
    fn drop(&mut self) {
        remove(&self.path);
    }
}

/// The group that this process was started in.
struct Own {
    path: PathBuf,
    version: Version,
    /// Where the hierarchy is not mounted, as in a bare chroot, this is a mount that is attached nowhere.
    mount: Option<OwnedFd>,
}

impl Own {
    fn find(controller: &str) -> Result<Self> {
        let memberships = fs::read_to_string("/proc/self/cgroup")?;
        let (version, controllers, own) = membership(&memberships, controller)
            .with_context(|| format!("this machine has no {controller} controller"))?;
        let usual = Path::new(MOUNT).join(if version == Version::One { controller } else { "" });
        let flags = Vec::from_iter(controllers.split(',').map(|it| (it, "")));
        let mount = match version {
            _ if usual.join("cgroup.procs").exists() => None,
            Version::One => Some(new_file_system("cgroup", &flags)?),
            Version::Two => Some(new_file_system("cgroup2", &[])?),
        };
        let by_descriptor =
            |it: &OwnedFd| format!("/proc/{}/fd/{}", std::process::id(), it.as_raw_fd()).into();
        let root = mount.as_ref().map_or(usual, by_descriptor);
        // In a container, the mount's root may be the container's own group.
        let path = Some(root.join(own)).filter(|path| path.exists()).unwrap_or(root);
        Ok(Self { path, version, mount })
    }
}

/// The hierarchy that has a controller: its version, all its controllers, and this process's place in it.
fn membership<'a>(memberships: &'a str, controller: &str) -> Option<(Version, &'a str, &'a str)> {
    let find = |wanted: &str, version| {
        let mut hierarchies = memberships.lines().filter_map(|line| line.split_once(':')?.1.split_once(':'));
        let (controllers, path) = hierarchies.find(|(all, _)| all.split(',').any(|it| it == wanted))?;
        Some((version, controllers, path.trim_end_matches(DAEMON).trim_matches('/')))
    };
    find(controller, Version::One).or_else(|| find("", Version::Two))
}

/// Removes the groups of the daemons that were started from this process's group, and have died.
pub fn remove_abandoned_cgroups() {
    for own in ["memory", "cpu"].into_iter().flat_map(Own::find) {
        let _ = remove_abandoned_beneath(&own.path);
    }
}

/// Returns a lock, under which no other process does this.
fn remove_abandoned_beneath(own: &Path) -> io::Result<File> {
    let lock = File::open(own)?;
    lock.lock()?;
    for entry in fs::read_dir(own)?.flatten() {
        let is_ours = entry.file_name().to_string_lossy().starts_with(PREFIX);
        if is_ours && File::open(entry.path()).is_ok_and(|parent| parent.try_lock().is_ok()) {
            fs::read_dir(entry.path()).into_iter().flatten().flatten().for_each(|it| remove(&it.path()));
            remove(&entry.path());
        }
    }
    Ok(lock)
}

fn create(group: &Path) -> Result<()> {
    fs::create_dir_all(group).with_context(|| format!("can't create the control group {}", group.display()))
}

/// Linux refuses while the group has a process, and then a later daemon removes it.
fn remove(group: &Path) {
    let _ = fs::remove_dir(group);
}

fn delegate(group: &Path, controller: &str) -> Result<()> {
    set(group, "cgroup.subtree_control", format_args!("+{controller}"))
}

fn set(group: &Path, file: &str, value: impl ToString) -> Result<()> {
    let (path, value) = (group.join(file), value.to_string());
    fs::write(&path, &value).with_context(|| format!("can't write {value} to {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_controller_is_found_under_either_version() {
        let hybrid = "4:memory:/a/b\n1:cpu,cpuacct:/\n0::/c\n";
        assert!(membership(hybrid, "memory") == Some((Version::One, "memory", "a/b")));
        assert!(membership(hybrid, "cpu") == Some((Version::One, "cpu,cpuacct", "")));
        let moved = "0::/system.slice/understudy-node.service/understudy-daemon\n";
        assert!(
            membership(moved, "memory") == Some((Version::Two, "", "system.slice/understudy-node.service"))
        );
    }
}
