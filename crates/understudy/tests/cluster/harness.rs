//! A local cluster for one test, driven through the `understudy` command.
//!
//! A panic in any machine's log fails the test, and so does a difference between copies.
//!
//! A test that fails prints the end of each machine's log. With `UNDERSTUDY_KEEP_LOGS=FOLDER` it also
//! leaves the whole of them there.

use std::cell::{Cell, RefCell};
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use control::client::Cluster;
use control::fleet::{Fleet, NodeState, Scope};
use control::health::State;
use control::status::{NodeStatus, ServiceStatus};
pub use lab::PROMISED_STALL;
use lab::dev::{Alarm, Layout, Machine, TemporaryLab};
use lab::load::{Figures, Load, Plan, Protocol, Report, Target};
use rand::SeedableRng;
use rand::rngs::StdRng;
use routing::Reach;
use runner::{LONGEST_WAIT, Needs};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use sabotage::Bug;
use sabotage::stops::{self, Point};
use wire::NodeId;

pub use crate::turns::Turn;
use crate::turns::insist_on;

pub const UNDERSTUDY: &str = env!("CARGO_BIN_EXE_understudy");

/// How long a condition may take to come about before it is taken never to.
pub const PATIENCE: Duration = Duration::from_secs(90);
const GLANCE: Duration = Duration::from_millis(50);
const LOG_LINES_SHOWN: usize = 25;

thread_local! {
    /// That of the [`await_value`] whose look is under way.
    static DEADLINE_OF_POLL: Cell<Option<Instant>> = const { Cell::new(None) };
}

pub struct TestCluster {
    pub lab: TemporaryLab,
    /// Whether a difference between copies is the test's own doing.
    pub is_sabotaged: bool,
    _turn: Turn,
}

impl TestCluster {
    /// Six nodes in three racks, and two gateways.
    pub fn start() -> Self {
        Self::with(Layout::default())
    }

    pub fn with(layout: Layout) -> Self {
        Self::in_turn(Turn::wait(), layout)
    }

    /// For a test that needs more than the usual share of the machine.
    pub fn in_turn(turn: Turn, layout: Layout) -> Self {
        Self::of_program(UNDERSTUDY.as_ref(), turn, layout)
    }

    /// `program` is the `understudy` command of some build.
    pub fn of_program(program: &Path, turn: Turn, layout: Layout) -> Self {
        let lab = TemporaryLab::up_in(turn.folder(), layout, program).unwrap();
        Self { lab, is_sabotaged: false, _turn: turn }
    }

    /// One that another build's `dev up` makes, so that all of its files are that build's.
    pub fn made_by(program: &Path, turn: Turn, options: &[&str]) -> Self {
        let lab = TemporaryLab::made_by(program, turn.folder(), options).unwrap();
        Self { lab, is_sabotaged: false, _turn: turn }
    }

    /// Three nodes that have a deliberate bug.
    pub fn sabotaged(bug: Bug) -> Self {
        let mut cluster = Self::with(Layout { nodes: 3, ..Layout::default() });
        cluster.is_sabotaged = true;
        cluster.ok("dev fault kill n1 n2 n3");
        let mut restart = cluster.command("dev fault restart n1 n2 n3");
        assert!(restart.env(sabotage::VARIABLE, format!("{bug:?}")).status().unwrap().success());
        await_value(
            || cluster.lab.nodes().unwrap(),
            |nodes| nodes.iter().all(|it| it.state == NodeState::Up),
        );
        cluster
    }

    /// A path for the test's own files.
    pub fn scratch(&self, name: &str) -> PathBuf {
        self.lab.scratch().join(name)
    }

    /// `understudy`, with arguments that are quoted as for a shell.
    pub fn command(&self, arguments: &str) -> Command {
        let mut command = self.lab.command();
        command.args(shlex::split(arguments).unwrap());
        command
    }

    /// Runs a command that must succeed, and returns its standard output.
    #[track_caller]
    pub fn ok(&self, arguments: &str) -> String {
        let Output { status, stdout, stderr } = self.command(arguments).output().unwrap();
        assert!(status.success(), "`{arguments}` failed: {}", String::from_utf8_lossy(&stderr));
        String::from_utf8(stdout).unwrap()
    }

    /// Runs a command that must fail with a message that includes `expected`.
    #[track_caller]
    pub fn refused(&self, arguments: &str, expected: &str) {
        let output = self.command(arguments).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && message.contains(expected) && !message.contains("panicked at"),
            "`{arguments}`: {}: {message}",
            output.status
        );
    }

    /// `options` are those of `run`.
    pub fn run_redis(&self, name: &str, options: &str) -> Target {
        self.ok(&format!("run {name} {options} -- redis-server --protected-mode no --save ''"));
        self.target(name, Protocol::Redis, 6379)
    }

    /// `options` are those of `run`, and `flags` are the program's.
    pub fn run_dispatch(&self, name: &str, options: &str, flags: &str) -> Target {
        self.ok(&format!("run {name} {options} {} {flags}", dispatch_words()));
        self.target(name, Protocol::Dispatch, 7000)
    }

    /// Starts dispatch as `s0`, `s1` and so on, all at once.
    pub fn run_many(&self, count: usize, flags: &str) -> Vec<Target> {
        let lines = (0..count).map(|number| format!("s{number} {} {flags}\n", dispatch_words()));
        fs::write(self.scratch("many"), String::from_iter(lines)).unwrap();
        self.ok("apply -f many");
        self.services().iter().map(|service| Protocol::Dispatch.at(service.address)).collect()
    }

    /// Does `work` in the clients' network.
    pub fn among_clients<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        self.lab.network(Machine::Clients).unwrap().within(|| Ok(work())).unwrap()
    }

    pub fn as_operator<T: Send>(&self, work: impl AsyncFnOnce(Cluster) -> anyhow::Result<T> + Send) -> T {
        self.among_clients(|| control::block_on(work(Cluster::open(self.lab.home())?))).unwrap()
    }

    /// What etcd holds. To a poll, an error only means "not yet". Anywhere else it fails the test.
    pub fn fleet(&self) -> Fleet {
        let is_polled = || DEADLINE_OF_POLL.get().is_some_and(|deadline| Instant::now() < deadline);
        loop {
            match self.as_operator(async |cluster| Ok(cluster.fleet(Scope::All).await)) {
                Err(error) if is_polled() => println!("a poll goes on after: {error:#}"),
                outcome => return outcome.unwrap(),
            }
            thread::sleep(GLANCE);
        }
    }

    /// The same, with what the nodes say at this moment.
    pub fn survey(&self) -> Fleet {
        let look =
            || self.as_operator(async |cluster| Ok(cluster.survey(Scope::All).await.map(|it| it.fleet)));
        await_value(look, Result::is_ok).unwrap()
    }

    #[track_caller]
    pub fn status(&self, name: &str) -> ServiceStatus {
        self.lab.status_of(name).unwrap()
    }

    pub fn services(&self) -> Vec<ServiceStatus> {
        self.lab.services().unwrap()
    }

    pub fn node(&self, name: NodeId) -> NodeStatus {
        self.lab.nodes().unwrap().into_iter().find(|node| node.name == name).unwrap()
    }

    #[track_caller]
    pub fn await_state(&self, name: &str, state: State) -> ServiceStatus {
        await_value(|| self.status(name), |status| status.state == state)
    }

    /// Starts a checked load from the clients' network, and returns once it flows.
    pub fn load(&self, targets: &[Target], plan: Plan) -> Load {
        let start = || self.among_clients(|| Load::start(targets, &plan)).unwrap();
        if plan.max_stall.is_none() {
            return start();
        }
        insist_on(Needs::TIMED);
        start().witnessed_by(|report| println!("{LONGEST_WAIT}{:.0} ms", report.total.longest_wait_ms))
    }

    /// A connection from the clients' network, once the service listens.
    #[track_caller]
    pub fn connect(&self, name: &str, port: u16) -> TcpStream {
        let address = SocketAddr::new(self.status(name).address.into(), port);
        let clients = self.lab.network(Machine::Clients).unwrap();
        let connect = || clients.within(|| Ok(TcpStream::connect_timeout(&address, PATIENCE)?));
        let is_refused = |error: &anyhow::Error| {
            error.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == io::ErrorKind::ConnectionRefused)
        };
        let stream = await_value(connect, |tried| !tried.as_ref().is_err_and(is_refused)).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream
    }

    /// Waits until the clients' route goes through these gateways and no other, and none that answers is still starting.
    #[track_caller]
    pub fn await_route_via(&self, gateways: &[u16]) {
        let wanted = Vec::from_iter(gateways.iter().map(|number| Machine::Gateway(*number)));
        let is_starting = |gateway: &Machine| {
            self.lab.rank_of(*gateway).unwrap().is_some_and(|it| it.is_held_down || it.reach == Reach::NoNode)
        };
        let look = || (wanted.iter().any(is_starting), self.lab.route().unwrap());
        await_value(look, |(any_is_starting, route)| !any_is_starting && *route == wanted);
    }

    /// What a machine has received from the network since it was switched on.
    pub fn bytes_received(&self, machine: Machine) -> u64 {
        let devices = self.lab.network(machine).unwrap().devices().unwrap();
        devices.values().map(|device| device.received_bytes).sum()
    }

    /// The processes of a machine whose name starts so.
    pub fn processes(&self, machine: Machine, name: &str) -> Vec<Pid> {
        let is_named =
            |pid: &u32| fs::read_to_string(format!("/proc/{pid}/comm")).is_ok_and(|it| it.starts_with(name));
        let named = self.lab.processes(machine).into_iter().filter(is_named);
        named.filter_map(|pid| Pid::from_raw(pid as i32)).collect()
    }

    /// The process of a service's replica on a node.
    pub fn supervisor(&self, name: &str, node: NodeId) -> Pid {
        self.lab.supervisor(machine(node), name.parse().unwrap()).unwrap()
    }

    /// The processes of a service's program, oldest first.
    pub fn program_processes(&self, name: &str, primary: NodeId) -> Vec<Pid> {
        self.lab.program_processes(machine(primary), name.parse().unwrap())
    }

    pub fn target(&self, name: &str, protocol: Protocol, port: u16) -> Target {
        Target { protocol, address: SocketAddr::new(self.status(name).address.into(), port), rate: None }
    }

    fn show_logs(&self) {
        let site = self.lab.layout().site.map_or(String::new(), |site| format!("{site:?}"));
        let keep = folder_for_logs().map(|folder| folder.join(&site));
        for machine in self.lab.layout().machines() {
            let log = fs::read_to_string(self.lab.log(machine)).unwrap_or_default();
            if let Some(folder) = &keep {
                let _ = fs::create_dir_all(folder)
                    .and_then(|()| fs::write(folder.join(machine.to_string()), &log));
            }
            if !matches!(machine, Machine::Etcd(_)) {
                let lines: Vec<_> = log.lines().collect();
                eprintln!(
                    "--- {machine} {site}\n{}",
                    lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..].join("\n")
                );
            }
        }
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        let is_planted = |alarm| self.is_sabotaged && alarm == Alarm::Difference;
        let alarm = self.lab.alarms().into_iter().find(|(alarm, _)| !is_planted(*alarm));
        if thread::panicking() || alarm.is_some() {
            self.show_logs();
        }
        let went_down = self.lab.take_down().is_ok();
        assert!(went_down || thread::panicking(), "`dev down` failed");
        match alarm {
            Some((_, line)) if thread::panicking() => eprintln!("and besides, {line}"),
            Some((_, line)) => panic!("{line}"),
            None => {}
        }
    }
}

fn dispatch_words() -> String {
    let program = Path::new(UNDERSTUDY).with_file_name("dispatch");
    assert!(program.exists(), "build it first: cargo build --workspace");
    format!("--copy '{}:/dispatch' -- /dispatch --port 7000", program.display())
}

/// For a command that has had a cluster of its own. Returns its standard output.
#[track_caller]
pub fn assert_went_well(Output { status, stdout, stderr }: Output) -> String {
    let said = String::from_utf8_lossy(&stderr);
    assert!(status.success() && said.lines().all(|line| Alarm::in_line(line).is_none()), "{said}");
    String::from_utf8(stdout).unwrap()
}

/// A load for tests in which it matters what clients see, and not how many there are.
pub fn light_load() -> Plan {
    Plan { rate: 200, connections: 8, max_stall: Some(PROMISED_STALL), ..Plan::default() }
}

/// The reference load, and beside it connections that are idle, opening, half-closed and in mid-transfer.
pub fn reference_load() -> Plan {
    let max_stall = Some(PROMISED_STALL);
    Plan { idle: 8, opening: 4, half_closed: 2, transfers: 1, max_stall, ..Plan::default() }
}

/// Waits for as many answers as the reference load gets in this many seconds.
#[track_caller]
pub fn await_flow(load: &Load, seconds: u64) {
    load.wait_for_answers(seconds * u64::from(Plan::default().rate)).unwrap();
}

/// Starts `command`, and calls `strike` while that stands still at `point`.
#[track_caller]
pub fn strike_at(point: Point, command: Command, strike: impl FnOnce()) -> Child {
    let child = stop_at(point, command);
    strike();
    kill_process(Pid::from_child(&child), Signal::CONT).unwrap();
    child
}

/// Starts `command`, and returns once that stands still at `point`.
#[track_caller]
pub fn stop_at(point: Point, mut command: Command) -> Child {
    let child = command.env(stops::VARIABLE, format!("{point:?}")).spawn().unwrap();
    let pid = Pid::from_child(&child);
    let options =
        WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    let look = || waitid(WaitId::Pid(pid), options).unwrap().map(|status| status.stopped());
    assert_eq!(await_value(look, Option::is_some), Some(true), "it has ended before {point:?}");
    child
}

pub fn machine(node: NodeId) -> Machine {
    Machine::of(node).unwrap()
}

/// Checks that a load still flows, and that it never saw a reset, a wrong answer or too long a stall.
#[track_caller]
pub fn assert_unharmed(load: Load) -> Report {
    let report = assert_rightly_answered(load);
    assert!(report.ok, "{report}");
    report
}

/// The same, but stalls are left to the caller.
#[track_caller]
pub fn assert_rightly_answered(load: Load) -> Report {
    let flows = load.wait_for_answers(50);
    let report = load.finish().unwrap();
    let Figures { resets, wrong_answers, unanswered, .. } = report.total;
    assert!(resets + wrong_answers + unanswered == 0 && flows.is_ok(), "{flows:?}\n{report}");
    let stalls =
        report.services.iter().flat_map(|service| &service.stalls).map(|stall| stall.length_ms as u64);
    println!("{report}\nstalls over 200 ms: {:?}", stalls.filter(|length| *length > 200).collect::<Vec<_>>());
    report
}

/// Looks until it sees what is wanted, and returns that.
#[track_caller]
pub fn await_value<T: std::fmt::Debug>(mut look: impl FnMut() -> T, is_wanted: impl Fn(&T) -> bool) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let outer = DEADLINE_OF_POLL.replace(Some(deadline));
        let seen = look();
        DEADLINE_OF_POLL.set(outer);
        if is_wanted(&seen) {
            return seen;
        }
        assert!(Instant::now() < deadline, "gave up waiting, at {seen:#?}");
        thread::sleep(GLANCE);
    }
}

/// Random choices whose seed a failing test prints. `UNDERSTUDY_SEED=N` makes the same ones again.
pub fn seeded_random() -> StdRng {
    thread_local! {
        static SOURCE: RefCell<StdRng> = {
            let seed = std::env::var("UNDERSTUDY_SEED").map_or_else(|_| rand::random(), |it| it.parse().unwrap());
            println!("UNDERSTUDY_SEED={seed}");
            StdRng::seed_from_u64(seed).into()
        };
    }
    SOURCE.with_borrow_mut(StdRng::from_rng)
}

/// A signal to this process, as when another test's child ends, cuts short any read that has a timeout.
pub fn uninterrupted<T>(mut read: impl FnMut() -> std::io::Result<T>) -> std::io::Result<T> {
    loop {
        match read() {
            Err(error) if error.kind() == std::io::ErrorKind::Interrupted => {}
            outcome => return outcome,
        }
    }
}

/// Where this test is to leave its evidence if it fails.
pub fn folder_for_logs() -> Option<PathBuf> {
    let test = thread::current().name().unwrap_or_default().replace("::", "-");
    // Keeps what the last lines don't show; there is nothing to measure. Off because nobody would delete
    // them. `make test` sets it. See journal/decisions/running-the-tests.md.
    std::env::var_os("UNDERSTUDY_KEEP_LOGS").map(|folder| Path::new(&folder).join(test))
}
