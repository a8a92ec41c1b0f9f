//! A whole cluster on one machine: the real daemons, each with its own network namespace, control group
//! and folder, on one bridge with no way out.
//!
//! Nothing supervises it. What is running is read from the control groups, so any process can pick up a
//! cluster from its home, and taking one down is the same after a crash as at any other time.
//!
//! ```text
//! $UNDERSTUDY_HOME/dev/n1/    the home that was issued to n1
//!                      n1/data, n1/log
//! ```

mod alarms;
mod boot;
mod capture;
mod cgroup;
mod clock;
mod command;
mod faults;
mod gateway_faults;
mod lag;
mod layout;
mod link;
mod namespace;
mod oddity;
mod preload;
mod replicas;
mod router;
mod switch;
mod system_files;
mod temporary;
mod unevenness;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

pub use alarms::Alarm;
use anyhow::{Context, Result, ensure};
pub use capture::Capture;
pub use command::{Arguments, command};
use control::home::{Home, replace_file};
pub use faults::{Action, DiskFault};
pub use gateway_faults::GatewayFault;
pub use lag::{Lag, Lagging};
pub use layout::{Layout, Machine, Site, Target};
pub use namespace::{Namespace, Traffic};
pub use oddity::Oddity;
use serde::{Deserialize, Serialize};
pub use system_files::shared_store;
pub use temporary::{TemporaryFolder, TemporaryLab};
pub use unevenness::{SLOWNESS_PERIOD, Severity};

pub(crate) use self::cgroup::Cgroup;
use self::cgroup::allow_missing;
pub(crate) use self::namespace::Tool;
pub use self::preload::build_library;
use self::switch::Switch;
pub(crate) use self::temporary::Undertaker;

const FOLDER: &str = "dev";
const SETTINGS_FILE: &str = "settings.json";
const BROKEN: &str = "the local cluster is not running: `understudy dev down`, and then `understudy dev up`";

#[derive(Serialize, Deserialize)]
struct Settings {
    layout: Layout,
    /// The `understudy` command, which every machine runs.
    program: PathBuf,
}

impl Settings {
    fn save(&self, home: &Home) -> Result<()> {
        replace_file(&settings_file(home), &serde_json::to_vec(self)?)?;
        Ok(())
    }
}

pub struct Lab {
    home: Home,
    settings: Settings,
    cgroup: Cgroup,
}

impl Lab {
    /// Starts a cluster, and returns when it is ready for services. If that fails, nothing is left.
    pub fn up(home: &Home, layout: Layout, program: &Path) -> Result<Self> {
        layout.check()?;
        let folder = home.path().display();
        ensure!(
            rustix::process::geteuid().is_root(),
            "a local cluster needs network namespaces: run this as root, or with sudo"
        );
        ensure!(
            !Self::is_in(home),
            "{folder} already has a local cluster: `understudy dev down` removes it, or set UNDERSTUDY_HOME to another folder"
        );
        ensure!(
            !home.holds_a_cluster() && !home.path().join(FOLDER).exists(),
            "{folder} is in use: set UNDERSTUDY_HOME to another folder"
        );
        Settings { layout, program: program.to_owned() }.save(home)?;
        let started = Self::open(home).and_then(|lab| lab.start().map(|()| lab));
        if started.is_err() {
            Self::down(home)?;
        }
        started
    }

    pub fn is_in(home: &Home) -> bool {
        settings_file(home).exists()
    }

    pub fn open(home: &Home) -> Result<Self> {
        let folder = home.path().display();
        let settings = match fs::read(settings_file(home)) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => {
                anyhow::bail!("no local cluster in {folder}: start one with `understudy dev up`")
            }
            read => read.with_context(|| format!("can't read {folder}: run this as its owner"))?,
        };
        Ok(Self {
            home: home.clone(),
            settings: serde_json::from_slice(&settings)?,
            cgroup: cgroup_of(home)?,
        })
    }

    /// Ends every process of the local cluster in `home`, if there is one, and deletes its files. The
    /// namespaces go with the processes.
    pub fn down(home: &Home) -> Result<()> {
        let cgroup = cgroup_of(home)?;
        cgroup.release_callers()?;
        cgroup.destroy()?;
        allow_missing(fs::remove_dir_all(memory_of(home)))?;
        jail::remove_abandoned_cgroups();
        if Self::is_in(home) {
            home.disband()?;
            allow_missing(fs::remove_file(home.network_namespace()))?;
            // The settings mark the rest as ours to delete, so they go last.
            for entry in fs::read_dir(home.path().join(FOLDER))? {
                let path = entry?.path();
                if path.is_dir() {
                    allow_missing(fs::remove_dir_all(path))?;
                }
            }
            fs::remove_dir_all(home.path().join(FOLDER))?;
        }
        Ok(())
    }

    pub fn home(&self) -> &Home {
        &self.home
    }

    pub fn layout(&self) -> &Layout {
        &self.settings.layout
    }

    /// The network of a machine that is running. From [`Machine::Clients`] the services are in reach.
    pub fn network(&self, machine: Machine) -> Result<Namespace> {
        namespace_of(&self.cgroup.child(machine)).with_context(|| match machine {
            Machine::Clients => BROKEN.to_owned(),
            _ => format!("{machine} is not running: `understudy dev fault restart {machine}`"),
        })
    }

    pub fn etcds_leader(&self) -> Result<Machine> {
        let daemon = Home::new(self.folder(Machine::Control(1)))?;
        let (cluster, credentials) = (self.home.cluster()?, daemon.credentials(wire::Role::Control)?);
        let ask = async { Ok(control::etcd_leader(&cluster, &credentials).await) };
        let leader = self.network(Machine::Clients)?.block_on(ask)?;
        let is_leader =
            |machine: &Machine| leader.is_some_and(|leader| leader.ip() == self.layout().address(*machine));
        self.layout().machines().into_iter().find(is_leader).context("etcd has no leader")
    }

    pub fn is_running(&self, machine: Machine) -> bool {
        self.cgroup.child(machine).is_populated()
    }

    /// The host's ids of all of a machine's processes.
    pub fn processes(&self, machine: Machine) -> Vec<u32> {
        self.cgroup.child(machine).processes()
    }

    /// The processor time that a machine's processes have used since it started.
    pub fn cpu_time(&self, machine: Machine) -> Result<Duration> {
        self.cgroup.child(machine).cpu_time()
    }

    /// Starts a further daemon on a machine. It shares the machine's log and its fate.
    pub fn spawn(&self, machine: Machine, daemon: &Command) -> Result<()> {
        self.network(machine)?.within(|| self.cgroup.child(machine).spawn(daemon, &self.log(machine)))
    }

    /// Has `dev down` end a process too.
    pub fn adopt(&self, pid: u32) -> Result<()> {
        self.cgroup.child("adopted").adopt(pid)
    }

    /// A machine's own home.
    pub fn folder(&self, machine: Machine) -> PathBuf {
        self.state_folder().join(machine.to_string())
    }

    pub fn disk(&self, machine: Machine) -> PathBuf {
        self.folder(machine).join("data")
    }

    /// A node's markers, which a power cut erases.
    fn markers(&self, machine: Machine) -> PathBuf {
        memory_of(&self.home).join(machine.to_string())
    }

    pub fn log(&self, machine: Machine) -> PathBuf {
        self.folder(machine).join("log")
    }

    /// Where the nodes of an instrumented or traced cluster keep their [traces](node::trace).
    pub fn traces(&self) -> PathBuf {
        self.state_folder().join("traces")
    }

    fn state_folder(&self) -> PathBuf {
        self.home.path().join(FOLDER)
    }

    fn switch(&self) -> Result<Switch> {
        namespace_of(&self.cgroup.child("switch")).map(Switch).context(BROKEN)
    }

    /// Keeps faults from different processes apart, until the file is dropped.
    fn lock(&self) -> Result<File> {
        let file = File::open(settings_file(&self.home))?;
        file.lock()?;
        Ok(file)
    }
}

fn settings_file(home: &Home) -> PathBuf {
    home.path().join(FOLDER).join(SETTINGS_FILE)
}

pub(crate) fn cgroup_of(home: &Home) -> Result<Cgroup> {
    Cgroup::top_level(&name_of(home))
}

/// What its machines keep in memory that outlives their processes.
fn memory_of(home: &Home) -> PathBuf {
    Path::new("/dev/shm").join(name_of(home))
}

/// After the home, so that what bears it can be found even if the folder has been deleted.
fn name_of(home: &Home) -> String {
    let path = fs::canonicalize(home.path()).unwrap_or_else(|_| home.path().components().collect());
    format!("understudy-{:016x}", xxhash_rust::xxh3::xxh3_64(path.as_os_str().as_encoded_bytes()))
}

/// That of the group's oldest process, since a daemon may give those that it starts other namespaces.
fn namespace_of(cgroup: &Cgroup) -> Option<Namespace> {
    Namespace::of_process(*cgroup.processes().first()?).ok()
}
