//! `understudy bench control`: the real etcd, control daemons, gateways and command, with a fleet of mock nodes.

mod mock_nodes;

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use control::client::Cluster;
use control::fleet::{self, CpuFeatures, Scope, Service};
use control::placement::Planner;
use control::store::{self, Store, keys};
use control::versions::Versions;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::{from_value, json};
use wire::{Authority, Identity, NodeId, Role, ServiceId};

use self::mock_nodes::MockNodes;
use super::fleet::Fleet;
use crate::dev::{Action, Layout, Machine, Target};

const RACKS: u32 = 8;
const THREADS_FOR_NODES: usize = 3;
/// How long real nodes take to report a silent peer.
const UNTIL_MISSED: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_secs(90);

/// What a large fleet costs the control plane, while etcd restarts and racks are lost. The nodes are mocks
#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(40..=10_000))]
    nodes: u32,
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..=60_000))]
    services: u32,
    /// Start so many more with one `apply`, before the faults
    #[arg(long, default_value_t = 0)]
    apply: u32,
}

pub fn run(&Arguments { nodes, services, apply }: &Arguments) -> Result<()> {
    let most_files = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most_files, maximum: most_files })?;
    let lab = &Fleet::up(Layout { nodes: 3, gateways: 1, impatient: true, ..Layout::default() })?;
    lab.order(&["drain", "n1", "n2", "n3"])?;
    let (authority, operator) =
        (Authority::open(&lab.home().path().join("authority"))?, Cluster::open(lab.home())?);
    let look = |scope| lab.network(Machine::Clients)?.block_on(operator.fleet(scope));

    let names = fill_etcd(lab, &authority, nodes, services)?;
    println!("{:28} seconds  sessions  reports    etcd  control  gateway  slowest pass, if over 200 ms", "");
    let mocks = &Arc::new(MockNodes::default());
    let phase = |name, act: &dyn Fn() -> Result<()>| measure(lab, mocks, name, act).context(name);
    let await_joins = |count| await_that(|| Ok(mocks.seen().joined.len() >= count));
    let rest = |seconds| {
        thread::sleep(Duration::from_secs(seconds));
        Ok(())
    };
    phase("the records are signed", &|| {
        let last = Scope::Service(format!("s{services}").parse()?);
        await_that(|| Ok(look(last)?.services.values().any(|it| it.placement.signature.is_some())))
    })?;
    phase("all nodes start", &|| {
        start(lab, &authority, mocks, &names).and_then(|()| await_joins(names.len()))
    })?;
    phase("they even out", &|| {
        await_that(|| {
            let before = mocks.seen().reports;
            rest(3).map(|()| mocks.seen().reports == before)
        })
    })?;
    if apply > 0 {
        let lines = String::from_iter((0..apply).map(|number| format!("new{number} -- sleep 600\n")));
        std::fs::write(lab.scratch().join("services"), lines)?;
        phase("apply", &|| lab.order(&["apply", "--file", "services"]))?;
    }
    phase("at rest", &|| rest(5))?;
    (0..3).try_for_each(|_| phase("status", &|| lab.order(&["status"])))?;
    phase("status of one", &|| lab.order(&["status", "s1", "--json"]))?;
    phase("etcd restarts", &|| {
        lab.fault(Action::Restart, &[Target::Etcd]).and_then(|()| await_joins(names.len()))
    })?;
    phase("the next seconds", &|| rest(5))?;

    let lose_rack = |rack: usize| {
        let lost = BTreeSet::from_iter(names.iter().copied().skip(rack).step_by(RACKS as usize));
        mocks.stopped.send_replace(lost.clone());
        thread::sleep(UNTIL_MISSED);
        mocks.absent.send_replace(lost.clone());
        await_that(|| {
            Ok(mocks.seen().groups.values().flat_map(|it| &it.members).all(|it| !lost.contains(it)))
        })
    };
    phase("a rack is lost and replaced", &|| lose_rack(0))?;
    phase("it is given up", &|| rest(8))?;
    phase("it returns, and is filled", &|| {
        [&mocks.stopped, &mocks.absent].into_iter().for_each(|nodes| nodes.send_modify(BTreeSet::clear));
        rest(12)
    })?;
    let controller = look(Scope::Node(names[0]))?.controller.context("there is no controller")?;
    let with_it = [controller.parse::<Machine>()?, lab.etcds_leader()?].map(Target::from);
    phase("another, with both leaders", &|| lab.fault(Action::Kill, &with_it).and_then(|()| lose_rack(1)))?;
    println!("The columns etcd, control and gateway are seconds of CPU time, of all daemons of a kind.");
    Ok(())
}

fn measure(lab: &Fleet, mocks: &MockNodes, name: &str, act: &dyn Fn() -> Result<()>) -> Result<()> {
    let cpu_times = || {
        Vec::from_iter(
            lab.layout().machines().into_iter().map(|it| (it, lab.cpu_time(it).unwrap_or_default())),
        )
    };
    let logs =
        || [1, 2, 3].map(|it| std::fs::read_to_string(lab.log(Machine::Control(it))).unwrap_or_default());
    let logged = logs().map(|log| log.lines().count());
    mocks.seen().sessions = 0;
    mocks.seen().reports = 0;
    mocks.seen().joined.clear();
    let (began, before) = (Instant::now(), cpu_times());
    act()?;
    let (seconds, after) = (began.elapsed().as_secs_f64(), cpu_times());
    let used = |kind: fn(u16) -> Machine| {
        let own = before.iter().zip(&after).filter(|((it, _), _)| (1..=3).any(|number| *it == kind(number)));
        // A machine that was restarted counts from zero.
        own.map(|((_, before), (_, after))| after.checked_sub(*before).unwrap_or(*after).as_secs_f64())
            .sum::<f64>()
    };
    let ([etcd, control, gateway], sessions) =
        ([Machine::Etcd, Machine::Control, Machine::Gateway].map(used), mocks.seen().sessions);
    let (reports, logs) = (mocks.seen().reports, logs());
    let lines = logs.iter().zip(logged).flat_map(|(log, logged)| log.lines().skip(logged));
    let passes =
        lines.filter_map(|it| it.split_once("a decision took ")?.1.strip_suffix(" ms")?.parse::<u32>().ok());
    let pass = passes.max().map_or(String::new(), |millis| millis.to_string());
    println!(
        "{name:28} {seconds:7.2} {sessions:9} {reports:8} {etcd:7.2} {control:8.2} {gateway:8.2}  {pass}"
    );
    Ok(())
}

fn await_that(holds: impl Fn() -> Result<bool>) -> Result<()> {
    let began = Instant::now();
    while !holds()? {
        ensure!(began.elapsed() < PATIENCE, "it has not ended after {PATIENCE:?}");
        thread::sleep(Duration::from_millis(50));
    }
    Ok(())
}

/// The controller signs these records, and so writes their assignments and claims.
fn fill_etcd(lab: &Fleet, authority: &Authority, nodes: u32, services: u32) -> Result<Vec<NodeId>> {
    let features = Vec::from_iter((0..60).map(|number| format!("flag_{number}")));
    let cpu = CpuFeatures::from_iter(features.iter().map(String::as_str));
    let (config, mut fleet, mut names) = (lab.home().cluster()?, fleet::Fleet::default(), Vec::new());
    for number in 0..nodes {
        let address =
            SocketAddr::from((Ipv4Addr::from_bits(Ipv4Addr::new(127, 1, 0, 0).to_bits() + number), 9));
        let node = json!({
            "rack": format!("m{}", number % RACKS), "address": address, "agent": address, "memory": 64u64 << 30,
            "cores": 16, "cpu": cpu, "hides_cpu": true, "versions": Versions::of_this_build(),
        });
        names.push(format!("m{number}").parse()?);
        fleet.nodes.insert(names[number as usize], from_value(node)?);
        fleet.reports.insert(names[number as usize], Default::default());
    }
    let mut writes =
        Vec::from_iter(fleet.nodes.iter().map(|(name, node)| store::put(&keys::NODES.key(name), node)));
    // Or etcd would count as lost, and give out no address.
    writes.push(store::put(keys::PLAN, &json!({ "is_whole": true })));
    let mut planner = Planner::new(&fleet);
    for (number, address) in (1..=u64::from(services)).zip(config.service_network.hosts()) {
        let id = ServiceId((1 << 60) + number);
        let placement = fleet::Placement { hand_to: None, ..planner.admit(id, Default::default(), 0, &cpu)? };
        let service: Service = from_value(json!({
            "id": id, "name": format!("s{number}"), "address": address, "spec": "0".repeat(64), "reserve": 0,
            "cpu": cpu, "started": true, "placement": placement,
        }))?;
        writes.push(store::put(&keys::SERVICES.key(id), &service));
    }
    let store = Store::new(&config.etcd, &authority.issue(Identity::new(Role::Control, "bench")?, &[])?);
    let write_all = async |session: store::Session| {
        for some in writes.chunks(128) {
            session.transact(Vec::new(), some.to_vec()).await?;
        }
        Ok(())
    };
    lab.network(Machine::Clients)?.within(|| control::block_on(store.while_connected(&write_all)))?;
    Ok(names)
}

/// They run until this process ends.
fn start(lab: &Fleet, authority: &Authority, mocks: &Arc<MockNodes>, names: &[NodeId]) -> Result<()> {
    for some in names.chunks(names.len().div_ceil(THREADS_FOR_NODES)) {
        let issue =
            |name: &NodeId| Ok((*name, authority.issue(Identity::new(Role::Node, name.as_str())?, &[])?));
        let some = some.iter().map(issue).collect::<Result<Vec<_>>>()?;
        let (network, config, mocks) = (lab.network(Machine::Clients)?, lab.home().cluster()?, mocks.clone());
        thread::spawn(move || {
            network.enter()?;
            let tasks = tokio::task::LocalSet::new();
            for (name, credentials) in some {
                let (config, mocks) = (config.clone(), mocks.clone());
                tasks.spawn_local(async move {
                    let Err(error) = mocks.play(name, &config, &credentials).await;
                    eprintln!("{name}: {error:#}");
                });
            }
            control::block_on(tasks.run_until(std::future::pending::<Result<()>>()))
        });
    }
    Ok(())
}
