//! Starts each replica process in a jail, and decides what is in it.

use std::fs::File;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use hosting::channel::{Channel, Notice, Order};
use hosting::folder::Folder;
use hosting::{Config, REPLICA_EXECUTABLE, damage};
use image::Portion;
use jail::{Cgroup, Cgroups, Jail, Limits, Share, User, Users};
use model::{Assignment, Intent, ServiceId, ServiceSpec};

/// The same replica on a faulty disk. It is not installed with the package.
const LAB_REPLICA: &str = "understudy-lab-replica";
/// Besides the program's pages, a replica may hold their committed state, a second copy to compare them with or to
/// undo them from, and a third for `cp`.
const COPIES_OF_MEMORY: u64 = 4;
/// For the log, queues and the program's files.
const OTHER_MEMORY: u64 = 2 << 30;

pub(super) struct Jailer {
    /// Not its path: after an upgrade in place, that would be another version.
    executable: File,
    users: Users,
    cgroups: Cgroups,
}

/// What one process has of the machine. Drop it once the process has ended.
pub(super) struct Cell<'a> {
    pub jail: Jail,
    pub cgroup: Cgroup,
    limits: Limits,
    _user: Lent<'a>,
}

struct Lent<'a>(User, &'a Users);

impl Drop for Lent<'_> {
    fn drop(&mut self) {
        self.1.give_back(self.0);
    }
}

/// Runs a sandbox in a jail, as a node does before it starts. Returns whether writes can be tracked without traps.
pub fn try_jail() -> Result<bool> {
    Jailer::with(REPLICA_EXECUTABLE, Cgroups::beside_own)?.try_out()
}

impl Jailer {
    pub fn new(config: &Config) -> Result<Self> {
        Self::with(config.disk_faults.as_ref().map_or(REPLICA_EXECUTABLE, |_| LAB_REPLICA), Cgroups::new)
    }

    fn with(executable: &str, cgroups: fn() -> Result<Cgroups>) -> Result<Self> {
        let path = std::env::current_exe()?.with_file_name(executable);
        let executable = File::open(&path)
            .with_context(|| format!("can't open {}, which belongs beside `understudy`", path.display()))?;
        Ok(Self { executable, users: Users::new()?, cgroups: cgroups()? })
    }

    pub fn try_out(&self) -> Result<bool> {
        let cell = self.empty_cell("trial", Limits { memory: OTHER_MEMORY, millicores: None })?;
        let (channel, theirs) = Channel::pair()?;
        channel.send(&Order::TryJail(cell.jail.clone()))?;
        let mut child = self.spawn("trial", theirs)?;
        channel.wait(Duration::MAX);
        let (notice, exit) = (channel.try_receive(), child.wait()?);
        match notice {
            Ok(Some((Notice::JailWorks { tracks_without_traps }, _))) => Ok(tracks_without_traps),
            Ok(Some((Notice::Failed(cause), _))) => bail!(cause),
            _ => bail!("a jailed process ended ({exit})"),
        }
    }

    /// The service must have no process here.
    pub fn cell(&self, config: &Config, assignment: &Assignment, blobs: &Portion) -> Result<Cell<'_>> {
        let Assignment { service, name, spec, intent, .. } = assignment;
        let mut cell = self.empty_cell(&format!("{name}-{service}"), limits(intent, spec))?;
        let (outside, inside) = (Folder(config.data.clone()), Folder::in_jail());
        let folder = outside.replica(*service);
        let lent = lend(cell.jail.user, &outside, *service);
        lent.with_context(|| format!("can't lend {} to the replica", folder.display()))?;
        cell.jail.allows_modify_ldt = config.allows_modify_ldt || spec.program.identity.asks_for_modify_ldt();
        cell.jail.shares = vec![
            Share { outside: folder, inside: inside.replica(*service), writable: true },
            Share { outside: blobs.folder().into(), inside: inside.blobs(), writable: false },
        ];
        if let Some(switch) = &config.disk_faults {
            File::options().create(true).append(true).open(switch)?;
            cell.jail.shares.push(Share {
                outside: switch.clone(),
                inside: inside.disk_faults(),
                writable: false,
            });
        }
        Ok(cell)
    }

    pub fn set_limits(&self, cell: &mut Cell, limits: Limits) -> Result<()> {
        if std::mem::replace(&mut cell.limits, limits) == limits {
            return Ok(());
        }
        self.cgroups.change(&mut cell.cgroup, cell.limits).context("can't change the replica's limits")
    }

    fn empty_cell(&self, name: &str, limits: Limits) -> Result<Cell<'_>> {
        let (user, cgroup) = (Lent(self.users.take()?, &self.users), self.cgroups.create(name, limits)?);
        let jail =
            Jail { user: user.0, cgroups: cgroup.entrances(), shares: Vec::new(), allows_modify_ldt: false };
        Ok(Cell { jail, cgroup, limits, _user: user })
    }

    /// The process reads its first order, which names its jail, from `channel`.
    pub fn spawn(&self, name: &str, channel: OwnedFd) -> Result<Child> {
        let mut command = Command::new(format!("/proc/self/fd/{}", self.executable.as_raw_fd()));
        command.arg0(REPLICA_EXECUTABLE).arg(name).env_remove("TMPDIR");
        let log = super::replica_log::open(name)?;
        jail::spawn(command.stdin(channel).stdout(log.try_clone()?).stderr(log))
    }
}

/// The replica could not start on a store that its file system has damaged, so the daemon sets that aside for it.
fn lend(user: User, data: &Folder, service: ServiceId) -> Result<()> {
    let store = data.store(service);
    for (path, error) in user.lend(&data.replica(service), &data.assignment(service))? {
        if !image::is_unreadable(&error) {
            return Err(error.into());
        } else if path == store {
            return Err(damage::set_aside(&store, error.into()));
        }
    }
    Ok(())
}

pub(super) fn limits(intent: &Intent, spec: &ServiceSpec) -> Limits {
    let memory = spec.program.memory.max(intent.earlier_memory);
    let memory = memory.saturating_mul(COPIES_OF_MEMORY).saturating_add(OTHER_MEMORY);
    Limits { memory, millicores: spec.millicores }
}
