//! A local cluster that lasts as long as one value, for tests and benchmarks.

use std::fs;
use std::ops::Deref;
use std::os::unix::process::CommandExt;
use std::panic::{RefUnwindSafe, UnwindSafe};
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};

use anyhow::{Result, ensure};
use control::home::Home;
use control::status::{NodeStatus, ServiceStatus};

use super::{Lab, Layout, Machine};

/// It is deleted when this is dropped.
pub struct TemporaryFolder(pub Box<dyn AsRef<Path> + Send + Sync + UnwindSafe + RefUnwindSafe>);

impl TemporaryFolder {
    pub fn new() -> Result<Self> {
        Ok(Self(Box::new(tempfile::Builder::new().prefix("understudy-").tempdir()?)))
    }

    pub fn path(&self) -> &Path {
        (*self.0).as_ref()
    }
}

pub struct TemporaryLab {
    lab: Lab,
    undertaker: Undertaker,
    folder: TemporaryFolder,
}

impl TemporaryLab {
    /// `program` is the `understudy` command.
    pub fn up(layout: Layout, program: &Path) -> Result<Self> {
        Self::up_in(TemporaryFolder::new()?, layout, program)
    }

    pub fn up_in(folder: TemporaryFolder, layout: Layout, program: &Path) -> Result<Self> {
        super::system_files::fill_shared_store()?;
        let home = Home::new(folder.path().join("home"))?;
        let undertaker = Undertaker::hire(&home, program)?;
        Ok(Self { lab: Lab::up(&home, layout, program)?, undertaker, folder })
    }

    /// Has `program`, which may be another release, make the cluster with these options of `dev up`.
    pub fn made_by(program: &Path, folder: TemporaryFolder, options: &[&str]) -> Result<Self> {
        let home = Home::new(folder.path().join("home"))?;
        let undertaker = Undertaker::hire(&home, program)?;
        let made = Command::new(program)
            .env("UNDERSTUDY_HOME", home.path())
            .args(["dev", "up"])
            .args(options)
            .output()?;
        ensure!(made.status.success(), "`dev up` failed: {}", String::from_utf8_lossy(&made.stderr));
        Ok(Self { lab: Lab::open(&home)?, undertaker, folder })
    }

    /// Commands, and machines that start from now on, run `program`.
    pub fn install(&mut self, program: &Path) -> Result<()> {
        // As the package demands. Release 0.2 gave a local cluster's gateways no realm.
        for gateway in self.layout().machines().into_iter().filter(|it| matches!(it, Machine::Gateway(_))) {
            let home = Home::new(self.folder(gateway))?;
            if home.machine()?.lacks_realm() {
                let file = home.path().join("machine.toml");
                fs::write(&file, format!("unique_clients = true\n{}", fs::read_to_string(&file)?))?;
            }
        }
        program.clone_into(&mut self.lab.settings.program);
        self.lab.settings.save(self.lab.home())
    }

    /// A folder for the caller's own files, in which [`Self::command`] runs.
    pub fn scratch(&self) -> &Path {
        self.folder.path()
    }

    /// `understudy`, aimed at this cluster.
    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.lab.settings.program);
        command.env("UNDERSTUDY_HOME", self.lab.home().path()).current_dir(self.scratch());
        command
    }

    /// Runs an `understudy` command that must succeed, and returns its output.
    pub fn order(&self, arguments: &[impl AsRef<str>]) -> Result<Vec<u8>> {
        let Output { status, stdout, stderr } =
            self.command().args(arguments.iter().map(AsRef::as_ref)).output()?;
        ensure!(
            status.success(),
            "{}: {}",
            arguments[0].as_ref(),
            String::from_utf8_lossy(&stderr).trim_end()
        );
        Ok(stdout)
    }

    pub fn status_of(&self, name: &str) -> Result<ServiceStatus> {
        Ok(serde_json::from_slice(&self.order(&["status", name, "--json"])?)?)
    }

    pub fn services(&self) -> Result<Vec<ServiceStatus>> {
        Ok(serde_json::from_slice(&self.order(&["status", "--json"])?)?)
    }

    pub fn nodes(&self) -> Result<Vec<NodeStatus>> {
        Ok(serde_json::from_slice(&self.order(&["nodes", "--json"])?)?)
    }

    /// Does now what dropping it would do, and says whether that worked.
    pub fn take_down(&mut self) -> Result<()> {
        ensure!(self.undertaker.0.wait()?.success(), "`dev down` failed");
        Ok(())
    }
}

impl Drop for TemporaryLab {
    fn drop(&mut self) {
        self.print_first_alarm();
    }
}

impl Deref for TemporaryLab {
    type Target = Lab;

    fn deref(&self) -> &Lab {
        &self.lab
    }
}

/// Runs `dev down` when its standard input closes, so also if this process is killed.
pub struct Undertaker(Child);

impl Undertaker {
    pub fn hire(home: &Home, program: &Path) -> Result<Self> {
        let mut command = Command::new("sh");
        command.args(["-c", r#"read -r _; exec "$0" dev down"#]).arg(program);
        Ok(Self(command.env("UNDERSTUDY_HOME", home.path()).stdin(Stdio::piped()).process_group(0).spawn()?))
    }
}

impl Drop for Undertaker {
    fn drop(&mut self) {
        // Waiting closes its input first. If it fails, it says why itself.
        let _ = self.0.wait();
    }
}
