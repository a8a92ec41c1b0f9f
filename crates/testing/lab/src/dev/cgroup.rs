//! Control groups (version 2), which hold each machine's processes.
//!
//! No process can slip out of one by forking, so freezing and killing are exact, and the groups are
//! the only record of what runs: there are no pid files to go stale.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};

/// Long enough for a process to finish a slow `fsync`, or to give back many gigabytes.
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Clone, Debug)]
pub struct Cgroup(PathBuf);

impl Cgroup {
    pub fn top_level(name: &str) -> Result<Self> {
        Ok(Self(hierarchy().context("this needs root, and a kernel with cgroup2")?.join(name)))
    }

    pub fn child(&self, name: impl ToString) -> Self {
        Self(self.0.join(name.to_string()))
    }

    pub fn is_populated(&self) -> bool {
        self.says("populated 1")
    }

    pub fn is_frozen(&self) -> bool {
        self.says("frozen 1")
    }

    pub fn is_told_to_freeze(&self) -> bool {
        fs::read_to_string(self.0.join("cgroup.freeze")).is_ok_and(|it| it.starts_with('1'))
    }

    pub fn processes(&self) -> Vec<u32> {
        self.members("cgroup.procs")
    }

    /// Where the memory controller is in this hierarchy, a node has groups beneath its machine's.
    fn members(&self, list: &str) -> Vec<u32> {
        let listed = fs::read_to_string(self.0.join(list)).unwrap_or_default();
        let children = fs::read_dir(&self.0).into_iter().flatten().flatten();
        let children = children.filter(|entry| entry.file_type().is_ok_and(|it| it.is_dir()));
        let beneath = children.flat_map(|child| Self(child.path()).members(list));
        listed.lines().filter_map(|line| line.parse().ok()).chain(beneath).collect()
    }

    pub fn cpu_time(&self) -> Result<Duration> {
        let figures = fs::read_to_string(self.0.join("cpu.stat"))?;
        let used = figures.lines().find_map(|line| line.strip_prefix("usage_usec "));
        Ok(Duration::from_micros(used.context("cpu.stat has no usage_usec")?.parse()?))
    }

    pub fn adopt(&self, pid: u32) -> Result<()> {
        fs::create_dir_all(&self.0)?;
        self.write("cgroup.procs", &pid.to_string())
    }

    /// Moves this process and its forebears out to the group above, as a shell under `dev exec` must be.
    pub fn release_callers(&self) -> Result<()> {
        let parent_of = |pid: &u32| {
            let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
            status.lines().find_map(|line| line.strip_prefix("PPid:")?.trim().parse().ok())
        };
        let (members, above) = (self.processes(), Self(self.0.with_file_name("")));
        let callers = std::iter::successors(Some(std::process::id()), parent_of);
        callers.filter(|pid| members.contains(pid)).try_for_each(|pid| above.adopt(pid))
    }

    /// Starts a daemon in this group, detached from the caller, with its output added to `log`.
    pub fn spawn(&self, daemon: &Command, log: &Path) -> Result<()> {
        fs::create_dir_all(&self.0).with_context(|| format!("can't make {}", self.0.display()))?;
        for above in [2, 1].into_iter().filter_map(|levels| self.0.ancestors().nth(levels)) {
            // They may be in hierarchies of version 1.
            _ = ["+memory", "+cpu"]
                .map(|controller| fs::write(above.join("cgroup.subtree_control"), controller));
        }
        let log = File::options().create(true).append(true).open(log)?;
        // The shell joins the group through its standard input, before anything can fork.
        let status = Command::new("sh")
            .args(["-c", r#"echo $$ >&0 && exec setsid --fork "$@" </dev/null"#, "sh"])
            .arg(daemon.get_program())
            .args(daemon.get_args())
            .envs(daemon.get_envs().filter_map(|(key, value)| Some((key, value?))))
            .current_dir("/")
            .stdin(Stdio::from(File::options().write(true).open(self.0.join("cgroup.procs"))?))
            .stdout(log.try_clone()?)
            .stderr(log)
            .status()?;
        ensure!(status.success(), "can't start {:?} in {}", daemon.get_program(), self.0.display());
        Ok(())
    }

    /// Asks for every process to stop, or to go on. A group that is gone is left alone.
    pub fn set_frozen(&self, frozen: bool) -> Result<()> {
        self.write("cgroup.freeze", if frozen { "1" } else { "0" })
    }

    pub fn wait_until_frozen(&self) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        while !self.says("frozen 1") && !self.is_still() {
            ensure!(Instant::now() < deadline, "{} never froze: is a disk stuck?", self.0.display());
            std::thread::sleep(Duration::from_millis(2));
        }
        Ok(())
    }

    /// Linux never counts a sandboxed thread as frozen while it waits for its supervisor. With the
    /// supervisor frozen, it is as good as that.
    fn is_still(&self) -> bool {
        let is_still = |thread: u32| {
            let place = fs::read_to_string(format!("/proc/{thread}/wchan"));
            place.map_or(true, |place| {
                ["freezer", "ptrace_stop", "seccomp"].iter().any(|it| place.contains(it))
            })
        };
        self.members("cgroup.threads").into_iter().all(is_still)
    }

    /// Kills every process in this group and below it, and removes the groups.
    pub fn destroy(&self) -> Result<()> {
        self.write("cgroup.kill", "1")?;
        self.wait_for("populated 0")?;
        allow_missing(remove_tree(&self.0)).with_context(|| format!("can't remove {}", self.0.display()))
    }

    fn says(&self, event: &str) -> bool {
        fs::read_to_string(self.0.join("cgroup.events")).is_ok_and(|events| events.contains(event))
    }

    fn write(&self, file: &str, value: &str) -> Result<()> {
        let path = self.0.join(file);
        allow_missing(fs::write(&path, value)).with_context(|| format!("can't write {}", path.display()))
    }

    fn wait_for(&self, event: &str) -> Result<()> {
        let Ok(events) = File::open(self.0.join("cgroup.events")) else { return Ok(()) };
        let deadline = Instant::now() + PATIENCE;
        let mut text = [0; 128];
        while let Ok(length) = events.read_at(&mut text, 0)
            && !String::from_utf8_lossy(&text[..length]).contains(event)
        {
            let left = deadline.saturating_duration_since(Instant::now());
            ensure!(!left.is_zero(), "{} never became {event:?}: is a disk stuck?", self.0.display());
            match poll(&mut [PollFd::new(&events, PollFlags::PRI)], Some(&Timespec::try_from(left)?)) {
                Ok(_) | Err(rustix::io::Errno::INTR) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }
}

/// The root of the hierarchy. Where it is not mounted, as in a bare chroot, this process gets a mount
/// of its own that is attached nowhere.
fn hierarchy() -> Result<PathBuf> {
    static DETACHED: OnceLock<rustix::io::Result<OwnedFd>> = OnceLock::new();
    let usual = ["/sys/fs/cgroup", "/sys/fs/cgroup/unified"].map(Path::new);
    if let Some(root) = usual.into_iter().find(|root| root.join("cgroup.controllers").exists()) {
        return Ok(root.to_owned());
    }
    let mount = DETACHED.get_or_init(|| {
        let context = fsopen("cgroup2", FsOpenFlags::FSOPEN_CLOEXEC)?;
        fsconfig_create(&context)?;
        fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())
    });
    Ok(format!("/proc/self/fd/{}", mount.as_ref().map_err(|error| *error)?.as_raw_fd()).into())
}

fn remove_tree(group: &Path) -> io::Result<()> {
    for entry in fs::read_dir(group)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            remove_tree(&entry.path())?;
        }
    }
    fs::remove_dir(group)
}

pub fn allow_missing(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
