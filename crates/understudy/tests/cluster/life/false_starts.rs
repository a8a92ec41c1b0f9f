//! A service is pending until it has its copies. The controller finishes it, starts it over, or discards it.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::process::Child;
use std::time::{Duration, Instant};
use std::{fs, thread};

use axum::http::Method;
use control::api::{Admission, Wanted};
use control::fleet::{CommandId, Fleet, Service, SpecDigest};
use control::health::State;
use control::https::{Connection, Failure};
use hosting::folder::Folder;
use lab::dev::{Layout, Machine};
use rustix::net::{Shutdown, getpeername, shutdown};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, Signal, kill_process, pidfd_getfd, pidfd_open};
use wire::{NodeId, Role, ServiceId, ServiceSpec};

use super::three_nodes;
use crate::harness::{TestCluster, await_value, machine};

/// The nodes are cut off from each other, and the first has taken the order.
fn begin(nodes: u16) -> (TestCluster, Child, NodeId) {
    begin_with(nodes, "")
}

fn begin_with(nodes: u16, options: &str) -> (TestCluster, Child, NodeId) {
    let cluster = TestCluster::with(Layout { nodes, ..Layout::default() });
    for (one, other) in (1..=nodes).flat_map(|one| (1..one).map(move |other| (one, other))) {
        cluster.lab.partition(&[Machine::Node(one).into()], &[Machine::Node(other).into()]).unwrap();
    }
    let run = cluster.command(&format!("run app {options} -- sleep 600")).spawn().unwrap();
    let founder = || {
        let fleet = cluster.fleet();
        let service = fleet.services.values().next()?;
        let founder = service.placement.members[0];
        fleet.reports.get(&founder)?.get(&service.id)?.replica.holding.is_some().then_some(founder)
    };
    let founder = await_value(founder, Option::is_some).unwrap();
    (cluster, run, founder)
}

fn assert_succeeds(cluster: &TestCluster, mut run: Child) {
    cluster.lab.heal_all().unwrap();
    assert!(await_value(|| run.try_wait().unwrap(), Option::is_some).unwrap().success());
    cluster.await_state("app", State::Protected);
}

#[test]
fn run_starts_over_when_its_first_replicas_process_fails() {
    let (cluster, run, founder) = begin(3);
    kill_process(cluster.supervisor("app", founder), Signal::KILL).unwrap();
    assert_succeeds(&cluster, run);
}

#[test]
fn run_starts_over_at_its_address_though_a_gateway_is_down() {
    let (cluster, run, founder) = begin_with(3, "--address 10.200.0.9");
    cluster.ok("dev fault kill g1");
    kill_process(cluster.supervisor("app", founder), Signal::KILL).unwrap();
    assert_succeeds(&cluster, run);
}

#[test]
fn run_starts_over_elsewhere_when_its_first_node_is_silent() {
    let (cluster, run, founder) = begin(4);
    let ids = || Vec::from_iter(cluster.fleet().services.into_keys());
    cluster.ok(&format!("dev fault pause {}", machine(founder)));
    assert_succeeds(&cluster, run);
    let started = ids();
    cluster.ok("exec app -- touch /tmp/note");

    // It still has the first id, and is to found that.
    cluster.ok(&format!("dev fault resume {}", machine(founder)));
    await_value(|| cluster.fleet(), |it| it.reports.get(&founder).is_some_and(|its| its.is_empty()));
    assert_eq!(ids(), started);
    cluster.ok("exec app -- test -e /tmp/note");
}

#[test]
fn no_program_runs_before_its_third_copy_and_the_controller_finishes_without_the_command() {
    let cluster = three_nodes();
    super::unasked::cut_off_a_backup(&cluster);
    let mut run = cluster.command("run app -- sh -c 'echo ran; sleep 600'").spawn().unwrap();
    let has_majority = |it: &Fleet| it.services.values().any(|app| it.health(app).waiting_leader().is_some());
    await_value(|| cluster.fleet(), has_majority);
    thread::sleep(Duration::from_secs(1));
    assert_eq!((cluster.status("app").state, cluster.ok("logs app").as_str()), (State::Starting, ""));
    run.kill().and_then(|()| run.wait()).unwrap();
    cluster.lab.heal_all().unwrap();
    cluster.await_state("app", State::Protected);
    await_value(|| cluster.ok("logs app"), |logs| logs == "ran\n");
}

#[test]
fn the_controller_discards_a_service_that_is_stuck_once_its_command_has_ended() {
    let (cluster, mut run, founder) = begin_with(3, "--address 10.200.0.9");
    run.kill().and_then(|()| run.wait()).unwrap();
    cluster.ok(&format!("dev fault restart {}", machine(founder)));
    await_value(
        || cluster.fleet(),
        |it| it.services.is_empty() && it.reports.values().all(|its| its.is_empty()),
    );
    cluster.lab.heal_all().unwrap();
    cluster.ok("run app --address 10.200.0.9 -- sleep 600");
}

fn break_connections(command: &Child) {
    let process = pidfd_open(Pid::from_child(command), PidfdFlags::empty()).unwrap();
    for entry in fs::read_dir(format!("/proc/{}/fd", command.id())).unwrap().flatten() {
        let number = entry.file_name().to_str().unwrap().parse().unwrap();
        if let Ok(socket) = pidfd_getfd(&process, number, PidfdGetfdFlags::empty())
            && let Ok(Some(peer)) = getpeername(&socket)
            && std::net::SocketAddr::try_from(peer).is_ok()
        {
            let _ = shutdown(&socket, Shutdown::Both);
        }
    }
}

#[test]
fn run_keeps_its_service_though_its_calls_fail_and_its_first_node_stands_still() {
    let cluster = three_nodes();
    let (daemon, folder) =
        (cluster.processes(Machine::Node(1), "understudy")[0], Folder(cluster.lab.disk(Machine::Node(1))));
    let (run, began) = (cluster.command("run app -- sleep 600").spawn().unwrap(), Instant::now());
    let first = loop {
        match folder.services().unwrap_or_default()[..] {
            [id] => break id,
            _ => assert!(began.elapsed() < Duration::from_secs(60)),
        }
    };
    kill_process(daemon, Signal::STOP).unwrap();
    break_connections(&run);
    // For longer than the command waits for a node's answer.
    thread::sleep(Duration::from_secs(5));
    kill_process(daemon, Signal::CONT).unwrap();
    assert_succeeds(&cluster, run);
    assert_eq!(Vec::from_iter(cluster.fleet().services.into_keys()), [first]);
}

#[test]
fn a_late_removal_spares_what_has_gone_live_or_was_changed_since() {
    let cluster = three_nodes();
    cluster.ok("run app -- sleep 600");
    let before = cluster.fleet().services.into_values().next().unwrap();
    cluster.ok("restart app");
    cluster.as_operator(async |operator| {
        assert!(operator.remove_unless_changed(&before).await.is_err());
        let path = format!("/v1/services/{}?pending", before.id);
        let refusal =
            control_daemon(&cluster).await?.call::<()>(Method::DELETE, &path, &()).await.unwrap_err();
        assert!(refusal.to_string().contains("is kept"), "{refusal}");
        Ok(())
    });
    cluster.await_state("app", State::Protected);
}

async fn control_daemon(cluster: &TestCluster) -> anyhow::Result<Connection> {
    let (credentials, address) =
        (cluster.lab.home().credentials(Role::Admin)?, Machine::Control(1).address());
    Connection::open(&credentials, (address, 7420).into(), Role::Control.dns_name()).await
}

/// Places a service, as a command does that is interrupted at once.
fn admit(cluster: &TestCluster, spec: &ServiceSpec, name: &str, is_import: bool) -> Service {
    let [service] = admit_all(cluster, spec, [name], is_import);
    service
}

fn admit_all<const N: usize>(
    cluster: &TestCluster,
    spec: &ServiceSpec,
    names: [&str; N],
    is_import: bool,
) -> [Service; N] {
    let services = names.map(|name| wanted(spec, name)).into();
    ask_to_admit(cluster, spec, services, is_import, CommandId(rand::random())).unwrap().try_into().unwrap()
}

fn wanted(spec: &ServiceSpec, name: &str) -> Wanted {
    let (id, name) = (ServiceId(rand::random()), name.parse().unwrap());
    Wanted { id, name, spec: SpecDigest::of(spec), reserve: 0, address: None }
}

fn ask_to_admit(
    cluster: &TestCluster,
    spec: &ServiceSpec,
    services: Vec<Wanted>,
    is_import: bool,
    command: CommandId,
) -> Result<Vec<Service>, Failure> {
    let specs = [(SpecDigest::of(spec), spec.clone())].into();
    let admission = Admission { specs, services, is_import, command, ..Admission::default() };
    let ask = || {
        cluster.as_operator(async |_| {
            Ok(control_daemon(cluster).await?.call(Method::POST, "/v1/services", &admission).await)
        })
    };
    // As the command does, if the daemon has just lost its member of etcd.
    await_value(ask, |answer| !matches!(answer, Err(Failure::Unavailable(_))))
}

#[test]
fn more_services_than_one_decision_takes_are_placed_all_or_not_at_all() {
    let cluster = TestCluster::with(Layout { node_memory: Some(64 << 30), ..Layout::default() });
    cluster.ok("run app -- sleep 600");
    let (spec, app) = (ServiceSpec::default(), cluster.fleet().services.into_values().next().unwrap());
    let mut services = Vec::from_iter((0..105).map(|number| wanted(&spec, &format!("s{number}"))));
    // The first would get this one.
    let chosen = Some(Ipv4Addr::from_bits(app.address.to_bits() + 1));
    services[104].address = chosen;

    let command = CommandId(rand::random());
    let with_a_namesake = [&services[..], &[wanted(&spec, "app")]].concat();
    let refusal = ask_to_admit(&cluster, &spec, with_a_namesake, true, command).unwrap_err();
    assert!(matches!(&refusal, Failure::Refused(why) if why.contains("app already exists")), "{refusal}");
    assert_eq!(cluster.fleet().services.len(), 1);

    let admitted = ask_to_admit(&cluster, &spec, services.clone(), true, command).unwrap();
    assert!(admitted.iter().map(|it| it.id).eq(services.iter().map(|it| it.id)));
    let addresses = BTreeSet::from_iter(admitted.iter().map(|it| it.address));
    assert_eq!((addresses.len(), Some(admitted[104].address)), (105, chosen));

    // As if the call were repeated after the first had started over.
    services[0].id = ServiceId(rand::random());
    let again = ask_to_admit(&cluster, &spec, services, true, command).unwrap();
    assert!(again.iter().zip(&admitted).all(|(one, other)| one.is_same_to_users(other)));
}

#[test]
fn services_that_are_discarded_together_leave_no_spec_behind() {
    let cluster = three_nodes();
    cluster.ok("run app -- sleep 600");
    let spec = ServiceSpec::default();
    let [first, _] = admit_all(&cluster, &spec, ["one", "other"], true);
    let is_kept = || cluster.as_operator(async |it| Ok(it.spec(&first.spec).await.is_ok()));
    await_value(|| (cluster.fleet().services.len(), is_kept()), |left| *left == (1, false));
}

#[test]
fn a_service_whose_program_could_never_start_is_mended_by_an_update() {
    let cluster = three_nodes();
    cluster.ok("run like -- sleep 600");
    let like = cluster.fleet().services.into_values().next().unwrap();
    let mut spec = cluster.as_operator(async |it| it.spec(&like.spec).await);
    spec.program.command = vec!["/no/such/program".into()];
    let app = admit(&cluster, &spec, "app", false);
    // A slow start is discarded if its command has ended.
    thread::scope(|scope| {
        let (_its_command, end) = tokio::sync::oneshot::channel::<()>();
        scope.spawn(|| cluster.as_operator(async |it| Ok(it.attend(app.history.command, end).await)));
        cluster.await_state("app", State::Exited);
    });

    cluster.refused("start app", "/no/such/program");
    cluster.refused("update app --allow-restart -- /nor/this", "/nor/this");
    cluster.ok("stop app");
    fs::write(cluster.scratch("note"), "mended").unwrap();
    cluster.ok("update app --allow-restart --copy note:/note -- sleep 600");
    assert_eq!(cluster.status("app").state, State::Exited);
    cluster.ok("start app");
    cluster.ok("exec app -- cp /note /tmp/own");
    super::with_a_failover(&cluster, "app", |kill| kill());
    assert_eq!(cluster.ok("exec app -- cat /note /tmp/own"), "mendedmended");
}

#[test]
fn apply_replaces_only_a_service_that_can_never_start_and_no_import() {
    let cluster = three_nodes();
    let line = |name| format!("{name} --copy note:/note -- sleep 600\n");
    fs::write(cluster.scratch("note"), "copied").unwrap();
    cluster.ok(&format!("run {}", line("app")));
    cluster.ok("export app app.export");
    let app = cluster.fleet().services.into_values().next().unwrap();
    let spec = cluster.as_operator(async |it| it.spec(&app.spec).await);

    let restored = admit(&cluster, &spec, "restored", true);
    thread::scope(|scope| {
        let (_its_command, end) = tokio::sync::oneshot::channel::<()>();
        scope.spawn(|| cluster.as_operator(async |it| Ok(it.attend(restored.history.command, end).await)));
        fs::write(cluster.scratch("lines"), line("restored")).unwrap();
        cluster.refused("apply -f lines", "is being imported");
        cluster.refused("import restored app.export", "already exists");

        let abandoned = admit(&cluster, &spec, "abandoned", false);
        fs::write(cluster.scratch("lines"), line("abandoned")).unwrap();
        assert_eq!(cluster.ok("apply -f lines"), "1 started, 0 unchanged\n");
        let kept = [&app, &restored, &abandoned].map(|it| cluster.fleet().services.contains_key(&it.id));
        assert_eq!(kept, [true, true, false]);
    });
    await_value(|| cluster.fleet(), |it| !it.services.contains_key(&restored.id));
}

#[test]
fn an_import_does_not_take_a_namesake_for_its_own_service() {
    let (cluster, mut import) = super::exports::import_cut_short();
    kill_process(Pid::from_child(&import), Signal::STOP).unwrap();
    cluster.lab.heal_all().unwrap();
    cluster.ok("rm twin");
    cluster.ok("run twin -- sleep 600");
    kill_process(Pid::from_child(&import), Signal::CONT).unwrap();
    assert!(!await_value(|| import.try_wait().unwrap(), Option::is_some).unwrap().success());
}
