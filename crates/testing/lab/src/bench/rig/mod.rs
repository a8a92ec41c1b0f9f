//! Somewhere to run servers on cores of their own: natively, in the sandbox alone, or protected.
//!
//! A rig knows `understudy` only by its public commands, so it can measure any version's executable.

mod cores;
mod disk;
mod usage;
mod writes;

use std::io::{BufRead, BufReader};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use control::home::Home;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

pub use self::cores::Cores;
use self::disk::Disk;
pub use self::usage::Usage;
pub use self::writes::Writes;
use super::program::{CommandLine, succeed};
use crate::dev::{Cgroup, Lab, Machine, Namespace, Tool, Undertaker, cgroup_of};

/// Enough to copy a large heap on a slow machine.
pub const PATIENCE: Duration = Duration::from_secs(300);
const GLANCE: Duration = Duration::from_millis(100);
const MEASURED_CORES: usize = 8;
/// For a node that is set apart. The clients keep at least as many.
const SPARE_CORES: usize = 4;
/// Where servers that are not protected see their clients.
const CLIENTS: Ipv4Addr = Ipv4Addr::new(10, 200, 0, 254);
/// The control group of servers that are not protected.
const ALONE: &str = "alone";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Setup {
    Native,
    Sandbox,
    Protected,
}

impl std::fmt::Display for Setup {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.serialize(out)
    }
}

#[derive(Clone, Debug, clap::Args)]
#[group(id = "rig")]
pub struct Options {
    /// The executable to measure [default: the one beside this]
    #[arg(long, value_name = "FILE")]
    understudy: Option<PathBuf>,
    /// How many cores the servers, nodes, gateways and etcd share [default: 8, or three quarters of fewer than 11]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub cores: Option<u16>,
    /// The clients' cores, such as 8-11 [default: the rest]
    #[arg(long, value_name = "LIST")]
    client_cores: Option<Cores>,
    /// Make each flush of a node's disk take at least this long
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = humantime::parse_duration)]
    flush_time: Duration,
    /// Cap the link of each node and gateway
    #[arg(long, value_name = "N")]
    link_mbit: Option<u32>,
    /// A further option for `run` or `sandbox`, such as --durability=memory
    #[arg(long = "with", value_name = "OPTION", allow_hyphen_values = true)]
    program_options: Vec<String>,
    /// Print each figure as a line of JSON
    #[arg(long)]
    pub json: bool,
}

impl Options {
    pub fn print(&self, figures: &(impl Serialize + std::fmt::Display)) -> Result<()> {
        println!("{}", if self.json { serde_json::to_string(figures)? } else { figures.to_string() });
        Ok(())
    }

    /// The measured ones, and the clients'.
    fn divide_cores(&self) -> Result<(Cores, Cores)> {
        let mut measured = Cores::allowed()?.0;
        let spare = match &self.client_cores {
            Some(clients) => {
                measured.retain(|core| !clients.0.contains(core));
                0
            }
            None => measured.len().div_ceil(4),
        };
        let count = self.cores.map_or(MEASURED_CORES.min(measured.len() - spare), usize::from);
        ensure!(
            count > 0 && count + spare.min(1) <= measured.len(),
            "no cores are left for the clients: give fewer --cores, or --client-cores"
        );
        let rest = Cores(measured.split_off(count));
        Ok((Cores(measured), self.client_cores.clone().unwrap_or(rest)))
    }
}

/// What every version's `status` says.
#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    pub name: String,
    pub address: Ipv4Addr,
    pub state: String,
    pub primary: Option<String>,
    pub term: u64,
    /// Some versions say more.
    #[serde(flatten)]
    pub rest: serde_json::Map<String, serde_json::Value>,
}

pub struct Rig {
    pub setup: Setup,
    /// The measured ones.
    pub cores: Cores,
    pub client_cores: Cores,
    pub disk: Disk,
    clients: Namespace,
    options: Options,
    understudy: PathBuf,
    home: Home,
    cgroup: Cgroup,
    servers: AtomicU8,
    _undertaker: Undertaker,
    folder: TempDir,
}

/// A node with cores of its own, whose disk can be slowed alone.
pub struct Apart {
    pub machine: Machine,
    pub cores: Cores,
    pub disk: Disk,
}

impl Drop for Rig {
    fn drop(&mut self) {
        // Only a protected one has a cluster.
        self.lab().iter().for_each(Lab::print_first_alarm);
    }
}

impl Rig {
    /// `nodes` counts only for a protected one.
    pub fn up(setup: Setup, options: &Options, nodes: u16) -> Result<Self> {
        Self::up_on(setup, options, nodes, options.divide_cores()?)
    }

    /// A protected one, whose nodes divide the measured cores between them. All else runs on the clients'.
    pub fn up_apart(options: &Options, nodes: u16) -> Result<(Self, Vec<Apart>)> {
        let (cores, client_cores) = options.divide_cores()?;
        let each = cores.0.len() / usize::from(nodes);
        ensure!(each > 0, "{nodes} nodes need a core each, and the clients another");
        let rig = Self::up_on(Setup::Protected, options, nodes, (client_cores.clone(), client_cores))?;
        let set_apart = |(machine, cores): (Machine, &[usize])| {
            let folder = rig.scratch().join(machine.to_string());
            fs::create_dir(&folder)?;
            let (cores, disk) = (Cores(cores.into()), Disk::new(&folder, options.flush_time)?);
            rig.restart_on(&machine.to_string(), &cores, &disk).map(|()| Apart { machine, cores, disk })
        };
        let apart = (1..=nodes).map(Machine::Node).zip(cores.0.chunks(each)).map(set_apart);
        let apart = apart.collect::<Result<_>>()?;
        Ok((rig, apart))
    }

    fn up_on(
        setup: Setup,
        options: &Options,
        nodes: u16,
        (cores, client_cores): (Cores, Cores),
    ) -> Result<Self> {
        let understudy = options.understudy.as_ref().map(std::path::absolute).transpose()?;
        let understudy = understudy.map_or_else(|| crate::executable("understudy"), Ok)?;
        ensure!(understudy.exists(), "there is no {}", understudy.display());
        let folder = tempfile::Builder::new().prefix("understudy-").tempdir()?;
        let home = Home::new(folder.path().canonicalize()?.join("home"))?;
        let mut rig = Self {
            setup,
            cores,
            client_cores,
            disk: Disk::new(folder.path(), options.flush_time)?,
            clients: Namespace::create()?,
            options: options.clone(),
            cgroup: cgroup_of(&home)?,
            _undertaker: Undertaker::hire(&home, &understudy)?,
            understudy,
            home,
            servers: AtomicU8::new(0),
            folder,
        };
        if setup == Setup::Protected {
            let link = options.link_mbit.map_or(String::new(), |mbit| format!("--link-mbit {mbit}"));
            rig.order(&format!("dev up --nodes {nodes} --racks {nodes} --plain-disks {link}"))?;
            rig.clients = rig.clusters_clients()?;
        }
        Ok(rig)
    }

    /// Moves a node to cores that the clients can spare, as if it were another machine. Returns which, if any.
    pub fn set_apart(&mut self, node: &str) -> Result<Option<Cores>> {
        let Some(rest) = self.client_cores.0.len().checked_sub(SPARE_CORES).filter(|it| *it >= SPARE_CORES)
        else {
            return Ok(None);
        };
        let spare = Cores(self.client_cores.0.split_off(rest));
        self.restart_on(node, &spare, &self.disk).map(|()| Some(spare))
    }

    fn restart_on(&self, node: &str, cores: &Cores, disk: &Disk) -> Result<()> {
        let mut command = self.command();
        disk.watch(&mut command);
        cores.within(|| succeed(command.args(["dev", "fault", "restart", node]))).map(drop)
    }

    /// For faults that not every version has a command for.
    pub fn lab(&self) -> Result<Lab> {
        Lab::open(&self.home)
    }

    fn clusters_clients(&self) -> Result<Namespace> {
        let mut visitor = self.command();
        visitor.args(["dev", "exec", "--", "sh", "-c", "echo $$; read -r _"]);
        let mut visitor = visitor.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let said = BufReader::new(visitor.stdout.take().expect("it is piped")).lines().next();
        let network = Namespace::of_process(said.context("`dev exec` failed")??.parse()?);
        visitor.wait()?;
        network
    }

    pub fn scratch(&self) -> &Path {
        self.folder.path()
    }

    fn command(&self) -> Command {
        let mut command = Command::new(&self.understudy);
        command.env("UNDERSTUDY_HOME", self.home.path());
        command
    }

    /// Runs an `understudy` command, and returns what it printed.
    pub fn order(&self, words: &str) -> Result<String> {
        let mut command = self.command();
        command.args(words.split_whitespace());
        if !words.starts_with("dev ") {
            return self.client_cores.within(|| succeed(&mut command));
        }
        // It may start machines.
        self.disk.watch(&mut command);
        self.cores.within(|| succeed(&mut command))
    }

    /// Does `work` on the clients' cores and in their network. What it starts stays there.
    pub fn as_client<T: Send>(&self, work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
        self.clients.within(|| self.client_cores.enter().and_then(|()| work()))
    }

    /// Starts a server that may touch this much memory, and returns where clients find it.
    pub fn start(&self, name: &str, line: &CommandLine, memory: u64) -> Result<Ipv4Addr> {
        let mut options = vec![format!("--memory={memory}")];
        options.extend(line.file.iter().map(|file| format!("--copy={0}:{0}", file.display())));
        options.extend(self.options.program_options.iter().cloned().chain(["--".into()]));
        let number = self.servers.fetch_add(1, Ordering::Relaxed) + 1;
        let (address, device) = (Ipv4Addr::new(10, 200, 0, number), format!("server{number}"));
        let mut command = self.command();
        let spawn = |command: &Command| {
            self.cores.within(|| self.cgroup.child(ALONE).spawn(command, &self.log(name)))
        };
        match self.setup {
            Setup::Protected => {
                command.args(["run", name]).args(options).args(&line.words);
                self.client_cores.within(|| succeed(&mut command))?;
                return Ok(
                    serde_json::from_str::<Status>(&self.order(&format!("status {name} --json"))?)?.address
                );
            }
            Setup::Sandbox => {
                command.args(["sandbox", "--tun", &device]);
                command.args((number > 1).then(|| format!("--address={address}")));
                self.clients.within(|| spawn(command.args(options).args(&line.words)))?;
                self.await_that(name, || {
                    Ok(self.clients.run(Tool::Ip, &format!("route get {address}")).is_ok())
                })?;
            }
            Setup::Native => {
                let network = self.plug_in(&device, address)?;
                // As in the sandbox, its semaphores are its own, and go with it.
                network.within(|| spawn(Command::new("unshare").arg("--ipc").args(&line.words)))?;
            }
        }
        Ok(address)
    }

    /// A network of its own for a native server, with a cable to the clients.
    fn plug_in(&self, device: &str, address: Ipv4Addr) -> Result<Namespace> {
        let network = Namespace::create()?;
        let end =
            |device, near, far| format!("address add {near} peer {far} dev {device}\nlink set {device} up");
        let cable = format!("link add {device} type veth peer name eth0 netns {}", network.path());
        self.clients.run(Tool::Ip, &format!("{cable}\n{}", end(device, CLIENTS, address)))?;
        network.run(Tool::Ip, &format!("link set lo up\n{}", end("eth0", address, CLIENTS)))?;
        Ok(network)
    }

    fn log(&self, name: &str) -> PathBuf {
        self.scratch().join(format!("{name}.log"))
    }

    /// Waits for something that a server should soon bring about.
    pub fn await_that(&self, name: &str, mut has_happened: impl FnMut() -> Result<bool>) -> Result<()> {
        let start = Instant::now();
        while !has_happened()? {
            let is_alive = self.setup == Setup::Protected || self.cgroup.child(ALONE).is_populated();
            ensure!(is_alive && start.elapsed() < PATIENCE, "{name} did not start: {}", self.output_of(name));
            thread::sleep((start.elapsed() / 100).clamp(GLANCE / 20, GLANCE));
        }
        Ok(())
    }

    pub fn output_of(&self, name: &str) -> String {
        let kept = fs::read_to_string(self.log(name));
        kept.or_else(|_| self.order(&format!("logs {name}"))).unwrap_or_default()
    }

    /// None, unless the rig is protected.
    pub fn services(&self) -> Result<Vec<Status>> {
        if self.setup != Setup::Protected {
            return Ok(Vec::new());
        }
        Ok(serde_json::from_str(&self.order("status --json")?)?)
    }

    pub fn await_protection(&self) -> Result<Vec<Status>> {
        let start = Instant::now();
        loop {
            let services = self.services()?;
            let Some(late) = services.iter().find(|it| it.state != "protected") else { return Ok(services) };
            ensure!(
                start.elapsed() < PATIENCE && late.state != "exited",
                "it did not become protected: {late:?}"
            );
            thread::sleep(GLANCE);
        }
    }
}
