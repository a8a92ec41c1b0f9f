//! `run`, when its first node fails before the others have joined it.

use std::process::Child;
use std::time::{Duration, Instant};
use std::{fs, thread};

use axum::http::Method;
use control::agent::Founding;
use control::daemon::{Admission, Wanted};
use control::fleet::{Service, SpecDigest};
use control::health::State;
use control::https::Connection;
use hosting::folder::Folder;
use lab::dev::{Layout, Machine};
use rustix::net::{Shutdown, getpeername, shutdown};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, Signal, kill_process, pidfd_getfd, pidfd_open};
use wire::{Durability, Identity, NodeId, Role, ServiceId, ServiceSpec};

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

/// A removal that was asked for meanwhile could arrive after the service has served.
#[test]
fn run_keeps_a_service_whose_first_node_is_silent_and_should_start_over_elsewhere() {
    let (cluster, mut run, founder) = begin(4);
    let ids = || Vec::from_iter(cluster.fleet().services.into_keys());
    let first = ids();
    cluster.ok(&format!("dev fault pause {}", machine(founder)));
    cluster.lab.heal_all().unwrap();
    await_value(|| cluster.fleet().is_alive(founder), |is_alive| !is_alive);
    // For longer than the command takes to give up on a first node that answers.
    thread::sleep(Duration::from_secs(10));
    assert_eq!(ids(), first);
    assert!(cluster.status("app").reason.unwrap().contains("understudy rm app"));
    known_bug::shows("import-cut-short", run.try_wait().unwrap().map(drop).ok_or("`run` still waits".into()));
    cluster.ok(&format!("dev fault resume {}", machine(founder)));
    assert_succeeds(&cluster, run);
    assert_eq!(ids(), first);
}

#[test]
fn status_says_that_the_first_node_has_rebooted_if_the_command_has_ended_too() {
    let (cluster, mut run, founder) = begin(3);
    run.kill().and_then(|()| run.wait()).unwrap();
    cluster.ok(&format!("dev fault restart {}", machine(founder)));
    cluster.lab.heal_all().unwrap();
    await_value(|| cluster.status("app").reason.unwrap_or_default(), |why| why.contains("understudy rm app"));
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

/// A removal that was asked for meanwhile could arrive after the service has served.
#[test]
fn run_keeps_a_service_whose_order_is_carried_out_after_its_call_has_failed() {
    let cluster = three_nodes();
    let (daemon, folder) =
        (cluster.processes(Machine::Node(1), "understudy")[0], Folder(cluster.lab.disk(Machine::Node(1))));
    // The first node makes a folder for it just before it answers.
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
fn an_order_that_was_called_off_starts_nothing_and_a_late_removal_spares_what_was_changed_since() {
    let cluster = three_nodes();
    cluster.ok("run app -- sleep 600");
    let fleet = cluster.fleet();
    let before = fleet.services.values().next().unwrap();
    cluster.ok("restart app");
    cluster.as_operator(async |operator| {
        assert!(operator.remove_unless_changed(before).await.is_err());

        let (founder, late) = (before.placement.members[0], ServiceId(7));
        let (credentials, name) =
            (cluster.lab.home().credentials(Role::Admin)?, Identity::from(founder).dns_name());
        let mut agent = Connection::open(&credentials, fleet.nodes[&founder].agent, name).await?;
        let mut order: Founding = agent.get(&format!("/v1/replicas/{}/record", before.id)).await?;
        (order.service.id, order.service.placement.generation) = (late, 1);
        agent.call::<u64>(Method::POST, &format!("/v1/replicas/{late}/call-off"), &()).await?;
        let refusal = agent.call::<()>(Method::POST, "/v1/replicas", &order).await.unwrap_err();
        assert!(refusal.to_string().contains("called off"), "{refusal}");
        Ok(())
    });
    cluster.await_state("app", State::Protected);
}

#[test]
fn nothing_starts_a_service_whose_removal_may_be_on_its_way_even_after_a_reboot() {
    let (cluster, mut import) = super::exports::import_cut_short();
    import.kill().and_then(|()| import.wait()).unwrap();
    cluster.lab.heal_all().unwrap();
    await_value(|| cluster.status("twin").reason.unwrap_or_default(), |why| why.contains("was cut short"));
    let fleet = cluster.fleet();
    let service = fleet.services.values().next().unwrap();
    let (founder, late) = (service.placement.members[0], ServiceId(7));
    let connect = async || {
        let credentials = cluster.lab.home().credentials(Role::Admin)?;
        let name = Identity::from(founder).dns_name();
        anyhow::Ok(Connection::open(&credentials, fleet.nodes[&founder].agent, name).await?)
    };
    let path = |id: ServiceId, action: &str| format!("/v1/replicas/{id}/{action}");
    let interrupted: u64 = cluster.as_operator(async |_| {
        let mut agent = connect().await?;
        for id in [service.id, late] {
            let call_off: u64 = agent.call(Method::POST, &path(id, "call-off"), &()).await?;
            agent.call::<()>(Method::POST, &path(id, "abandon"), &call_off).await?;
        }
        Ok(agent.call(Method::POST, &path(ServiceId(8), "call-off"), &()).await?)
    });
    cluster.ok(&format!("dev fault restart {}", machine(founder)));
    await_value(|| cluster.command("recover twin").output().unwrap().status.success(), |is_back| *is_back);

    let refusal = cluster.command("recover twin --accept-loss").output().unwrap();
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("asked for its removal"), "{refusal:?}");
    cluster.as_operator(async |_| {
        let mut agent = connect().await?;
        let mut order: Founding = agent.get(&path(service.id, "record")).await?;
        (order.service.id, order.service.placement.generation) = (late, 1);
        let refusal = agent.call::<()>(Method::POST, "/v1/replicas", &order).await.unwrap_err();
        assert!(refusal.to_string().contains("called off"), "{refusal}");

        // Either may have started since it was called off.
        agent.call::<u64>(Method::POST, &path(ServiceId(8), "call-off"), &()).await?;
        assert!(agent.call::<()>(Method::POST, &path(ServiceId(8), "abandon"), &interrupted).await.is_err());
        let call_off: u64 = agent.call(Method::POST, &path(ServiceId(9), "call-off"), &()).await?;
        let _ = agent.call::<()>(Method::POST, &path(ServiceId(9), "recover"), &()).await;
        assert!(agent.call::<()>(Method::POST, &path(ServiceId(9), "abandon"), &call_off).await.is_err());
        Ok(())
    });
}

/// Places a namesake of `like`, as a command does that has yet to give its order.
fn admit(cluster: &TestCluster, like: &Service, name: &str, is_import: bool) -> Service {
    admit_spec(cluster, cluster.as_operator(async |it| it.spec(&like.spec).await), name, is_import)
}

fn admit_spec(cluster: &TestCluster, spec: ServiceSpec, name: &str, is_import: bool) -> Service {
    let (id, name) = (ServiceId(rand::random()), name.parse().unwrap());
    let services = vec![Wanted { id, name, spec: SpecDigest::of(&spec), reserve: 0, address: None }];
    let [service]: [Service; 1] = cluster.as_operator(async |_| {
        let specs = [(SpecDigest::of(&spec), spec)].into();
        let admission = Admission { specs, services, is_import, ..Admission::default() };
        let (credentials, address) =
            (cluster.lab.home().credentials(Role::Admin)?, Machine::Control(1).address());
        let mut control =
            Connection::open(&credentials, (address, 7420).into(), Role::Control.dns_name()).await?;
        Ok(control.call(Method::POST, "/v1/services", &admission).await?)
    });
    let others = &service.placement.members[1..];
    await_value(|| cluster.fleet(), |fleet| others.iter().all(|node| fleet.has_replica(*node, id)));
    service
}

#[test]
fn a_service_whose_program_could_never_start_is_mended_by_an_update() {
    let cluster = three_nodes();
    cluster.ok("run like -- sleep 600");
    let like = cluster.fleet().services.into_values().next().unwrap();
    let mut spec = cluster.as_operator(async |it| it.spec(&like.spec).await);
    spec.program.command = vec!["/no/such/program".into()];
    // As a `run` leaves it that is interrupted once it has given its order.
    let service = admit_spec(&cluster, spec.clone(), "app", false);
    let founder = service.placement.members[0];
    let agent = cluster.fleet().nodes[&founder].agent;
    cluster.as_operator(async |_| {
        let credentials = cluster.lab.home().credentials(Role::Admin)?;
        let mut agent = Connection::open(&credentials, agent, Identity::from(founder).dns_name()).await?;
        Ok(agent.call::<()>(Method::POST, "/v1/replicas", &Founding { service, spec }).await?)
    });
    cluster.await_state("app", State::Exited);

    cluster.refused("start app", "/no/such/program");
    cluster.refused("update app -- /nor/this", "/nor/this");
    cluster.ok("stop app");
    fs::write(cluster.scratch("note"), "mended").unwrap();
    cluster.ok("update app --copy note:/note -- sleep 600");
    assert_eq!(cluster.status("app").state, State::Exited);
    cluster.ok("start app");
    cluster.ok("exec app -- cp /note /tmp/own");
    super::with_a_failover(&cluster, "app", |kill| kill());
    assert_eq!(cluster.ok("exec app -- cat /note /tmp/own"), "mendedmended");
}

#[test]
fn apply_replaces_only_a_service_that_can_never_start_and_no_import() {
    let cluster = three_nodes();
    cluster.ok("run app -- sleep 600");
    cluster.ok("export app app.export");
    let fleet = cluster.fleet();
    let app = fleet.services.values().next().unwrap();
    // As if it had looked before this one started.
    assert!(
        !cluster.as_operator(async |it| it.remove_if_it_can_never_start(&fleet, app, Durability::Disk).await)
    );

    let restored = admit(&cluster, app, "restored", true);
    fs::write(cluster.scratch("lines"), "restored -- sleep 600\n").unwrap();
    cluster.refused("apply -f lines", "is being imported");
    cluster.refused("import restored app.export", "already exists");

    let abandoned = admit(&cluster, app, "abandoned", false);
    fs::write(cluster.scratch("lines"), "abandoned -- sleep 600\n").unwrap();
    assert_eq!(cluster.ok("apply -f lines"), "1 started, 0 unchanged\n");
    let kept = [app, &restored, &abandoned].map(|it| cluster.fleet().services.contains_key(&it.id));
    assert_eq!(kept, [true, true, false]);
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
