//! Nobody's word for where a service is counts but a control daemon's, with or without etcd.

use std::fs;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use control::fleet::Service;
use control::health::State;
use control::home::Home;
use control::store::{self, keys};
use etcd_client::Txn;
use hosting::channel::Notice;
use hosting::folder::{self, Folder};
use lab::dev::{Layout, Machine, Target};
use lab::load::Load;
use node::{Assignment, NodeAddress, Placement};
use rustix::process::{PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use wire::showing::Shown;
use wire::traffic::OutboundBody;
use wire::{Authority, Credentials, ServiceId, Term, signers_certificate};

use super::doors::{credentials_of, gateway_counters};
use super::insiders::tell_gateway;
use super::rights::etcd_as;
use crate::harness::{PATIENCE, TestCluster, assert_unharmed, await_value, light_load, machine};

const GATEWAY: Machine = Machine::Gateway(1);
/// Too short for a gateway to give etcd up, and so to read its whole table anew.
const BRIEF_PAUSE: Duration = Duration::from_millis(900);

fn record(cluster: &TestCluster, name: &str) -> Service {
    cluster.fleet().service_named(name.parse().unwrap()).unwrap().clone()
}

fn assignment_file(cluster: &TestCluster, node: Machine, service: ServiceId) -> PathBuf {
    Folder(cluster.lab.disk(node)).assignment(service)
}

fn placement_on(cluster: &TestCluster, node: Machine, service: ServiceId) -> Placement {
    folder::load::<Assignment>(&assignment_file(cluster, node, service)).unwrap().placement
}

fn times_logged(cluster: &TestCluster, machine: Machine, words: &str) -> usize {
    fs::read_to_string(cluster.lab.log(machine)).unwrap().matches(words).count()
}

/// It needs no control plane.
#[track_caller]
fn ask_redis(cluster: &TestCluster, address: Ipv4Addr, request: &str, expected: &str) {
    let connect = || cluster.among_clients(|| TcpStream::connect_timeout(&(address, 6379).into(), PATIENCE));
    let (mut client, mut answer) = (await_value(connect, Result::is_ok).unwrap(), vec![0; expected.len()]);
    client.set_read_timeout(Some(PATIENCE)).unwrap();
    client.write_all(request.as_bytes()).and_then(|()| client.read_exact(&mut answer)).unwrap();
    assert_eq!(String::from_utf8_lossy(&answer), expected);
}

fn run_redis_with_a_value(cluster: &TestCluster) -> Ipv4Addr {
    cluster.run_redis("kv", "");
    let address = cluster.status("kv").address;
    ask_redis(cluster, address, "SET k saved\r\n", "+OK\r\n");
    address
}

#[track_caller]
fn assert_has_the_value(cluster: &TestCluster, address: Ipv4Addr) {
    ask_redis(cluster, address, "GET k\r\n", "$5\r\nsaved\r\n");
}

/// A node that has no replica of the one service.
struct Outsider {
    cluster: TestCluster,
    credentials: Credentials,
    service: Service,
    term: Term,
}

impl Outsider {
    fn new() -> (Self, Load) {
        let cluster = TestCluster::with(Layout { nodes: 4, gateways: 1, ..Layout::default() });
        let load = cluster.load(&[cluster.run_redis("kv", "")], light_load());
        let (status, service) = (cluster.status("kv"), record(&cluster, "kv"));
        let node = (1..=4).map(Machine::Node).find(|it| !status.members.map(machine).contains(it)).unwrap();
        (Self { credentials: credentials_of(&cluster, node), cluster, service, term: status.term }, load)
    }

    /// Returns once the gateway has made something of it.
    fn say(&self, term: Term, body: OutboundBody, tally: impl Fn(gateway::Counters) -> u64 + Sync) {
        self.cluster.among_clients(|| {
            let before = tally(gateway_counters(GATEWAY));
            tell_gateway(GATEWAY, &self.credentials, &self.service, term, body);
            await_value(|| tally(gateway_counters(GATEWAY)), |now| *now > before);
        });
    }

    fn forge_a_term(&self) {
        let refused = || self.cluster.among_clients(|| gateway_counters(GATEWAY).wrong_node);
        let before = refused();
        self.say(Term(self.term.0 + 100), OutboundBody::Probe, |it| it.wrong_node + it.new_terms);
        assert!(refused() > before, "the gateway believed it");
    }
}

#[test]
fn a_gateway_without_etcd_takes_neither_a_term_nor_a_placement_from_an_outsider() {
    let (outsider, load) = Outsider::new();
    outsider.cluster.ok("dev fault kill etcd");
    let log = || fs::read_to_string(outsider.cluster.lab.log(GATEWAY)).unwrap();
    await_value(log, |log| log.rfind("lost etcd") > log.rfind("connected to etcd"));
    outsider.forge_a_term();

    let (Outsider { credentials, service, .. }, mut coup) = (&outsider, outsider.service.placement.located());
    let node = credentials.identity().node().unwrap();
    coup.members[0] = NodeAddress { node, address: (machine(node).address(), 7400).into() };
    coup.generation += 100;
    let control = credentials_of(&outsider.cluster, Machine::Control(1));
    let for_another_service =
        control.sign_placement(ServiceId(service.id.0 ^ 1), service.known_as(), &coup).ok();
    let its_own = credentials.sign_placement(service.id, service.known_as(), &coup).ok();
    for signature in [None, coup.signature.clone(), its_own, for_another_service] {
        let (name, address) = service.known_as();
        let [piece] = Shown { name, address, placement: Placement { signature, ..coup.clone() } }
            .pieces()
            .try_into()
            .unwrap();
        let shown = OutboundBody::Placed(piece);
        outsider.say(Term::default(), shown, |it| it.rejected);
        outsider.forge_a_term();
    }
    assert_unharmed(load);
}

#[test]
fn an_outsider_that_told_the_truth_while_etcd_was_late_is_not_believed_afterwards() {
    let (outsider, load) = Outsider::new();
    let Outsider { cluster, credentials, service, term } = &outsider;
    await_value(|| record(cluster, "kv"), |it| it.started && it.placement.hand_to.is_none());
    cluster.ok("dev fault pause etcd");
    std::thread::sleep(BRIEF_PAUSE);
    cluster.among_clients(|| tell_gateway(GATEWAY, credentials, service, *term, OutboundBody::Probe));
    cluster.ok("dev fault resume etcd");
    load.wait_for_answers(400).unwrap();
    outsider.forge_a_term();
    assert_unharmed(load);
}

#[test]
fn a_replicas_forged_placement_is_refused_and_its_neighbours_notice_nothing() {
    let cluster = TestCluster::with(Layout { nodes: 3, gateways: 1, ..Layout::default() });
    let load = cluster.load(&[cluster.run_redis("kv", "")], light_load());
    cluster.ok("run mole -- sleep 600");
    let (before, mole) = (cluster.status("kv"), record(&cluster, "mole"));
    let mut forged = Placement { generation: 1 << 60, ..mole.placement.located() };
    forged.members.iter_mut().for_each(|member| member.address.set_port(9));
    let notice = postcard::to_stdvec(&Notice::Learned(forged.clone())).unwrap();

    for node in mole.placement.members {
        let process = pidfd_open(cluster.supervisor("mole", node), PidfdFlags::empty()).unwrap();
        let channel = pidfd_getfd(process, 0, PidfdGetfdFlags::empty()).unwrap();
        rustix::io::write(channel, &notice).unwrap();
        let is_believed = || placement_on(&cluster, machine(node), mole.id).generation == forged.generation;
        let is_refused = || times_logged(&cluster, machine(node), "no control daemon has signed") > 0;
        await_value(|| is_believed() || is_refused(), |is_judged| *is_judged);
        assert!(!is_believed(), "{node} believed it");
    }
    load.wait_for_answers(200).unwrap();
    assert_eq!(cluster.await_state("kv", State::Protected).term, before.term);
    assert_unharmed(load);
}

#[test]
fn a_gateway_without_etcd_learns_of_an_idle_services_moves_and_remembers_them() {
    let cluster = TestCluster::with(Layout { gateways: 1, ..Layout::default() });
    let address = run_redis_with_a_value(&cluster);
    cluster.lab.partition(&[Target::Gateways], &[Target::Etcd]).unwrap();
    let first = cluster.status("kv").members;
    first.iter().for_each(|node| drop(cluster.ok(&format!("drain {node}"))));
    let moved = cluster.await_state("kv", State::Protected);
    cluster.ok("dev fault kill etcd control");
    cluster.ok(&format!("dev fault kill {}", moved.primary.unwrap()));
    assert_has_the_value(&cluster, address);

    let saved = || crate::lost_etcd::routes_at(&cluster, 1);
    await_value(saved, |saved| moved.members.iter().all(|node| saved.contains(&format!("\"{node}\""))));
    cluster.ok("dev fault restart g1");
    assert_has_the_value(&cluster, address);
}

/// As the releases before signatures left them.
#[test]
fn unsigned_placements_in_etcd_and_on_disks_go_on_and_are_signed_in_place() {
    let cluster = TestCluster::with(Layout { nodes: 3, gateways: 1, ..Layout::default() });
    let address = run_redis_with_a_value(&cluster);
    let (id, control) = (record(&cluster, "kv").id, credentials_of(&cluster, Machine::Control(1)));
    let nodes = [1, 2, 3].map(Machine::Node);
    cluster.ok("dev fault kill control");

    cluster.as_operator(async |_| {
        let (mut etcd, key) = (etcd_as(&control).await, keys::SERVICES.key(id));
        let mut service: Service =
            serde_json::from_slice(etcd.get(key.as_str(), None).await?.kvs()[0].value())?;
        service.placement.signature = None;
        let keys = service.holders().map(|node| keys::assignment(node, id)).chain([key]);
        Ok(etcd.txn(Txn::new().and_then(Vec::from_iter(keys.map(|key| store::put(&key, &service))))).await?)
    });
    cluster.ok("dev fault kill nodes");
    for file in nodes.map(|node| assignment_file(&cluster, node, id)) {
        let mut assignment: serde_json::Value = folder::load(&file).unwrap();
        assignment["placement"].as_object_mut().unwrap().remove("signature");
        folder::save(&file, &assignment).unwrap();
    }
    cluster.ok("dev fault restart nodes gateways");
    assert_has_the_value(&cluster, address);

    cluster.ok("dev fault restart control");
    for node in nodes {
        await_value(|| placement_on(&cluster, node, id), |it| control.can_trace(id, it));
    }
}

/// Those of a daemon, which expire after `life`.
fn old_credentials(cluster: &TestCluster, daemon: Machine, life: Duration) -> Credentials {
    let authority = Authority::open(&cluster.lab.home().path().join("authority")).unwrap();
    let (holder, expiry) = (credentials_of(cluster, daemon).identity(), SystemTime::now() + life);
    authority.issue_until(holder, &[daemon.address().into()], expiry).unwrap()
}

#[test]
fn placements_are_signed_anew_when_their_signer_is_renewed() {
    let cluster = TestCluster::with(Layout { nodes: 3, gateways: 1, ..Layout::default() });
    let daemons = [1, 2, 3].map(Machine::Control);
    let restart_control = || {
        cluster.ok("dev fault restart control");
        await_value(|| cluster.command("undrain n1").status().unwrap(), |status| status.success());
    };
    for daemon in daemons {
        let folder = Home::new(cluster.lab.folder(daemon)).unwrap().credentials_folder();
        old_credentials(&cluster, daemon, Duration::from_secs(3600)).save(&folder).unwrap();
    }
    restart_control();
    cluster.ok("run app -- sleep 600");
    // From then on, nothing else has its record written.
    let Service { id, placement, .. } = await_value(|| record(&cluster, "app"), |it| it.started);
    for node in [1, 2, 3].map(Machine::Node) {
        await_value(|| placement_on(&cluster, node, id).generation, |it| *it >= placement.generation);
    }
    let signers = || {
        let signatures = [1, 2, 3].map(|node| placement_on(&cluster, Machine::Node(node), id).signature);
        let has_signed = |daemon: &Machine| {
            let own = credentials_of(&cluster, *daemon);
            let sample =
                own.sign_placement(id, ("app".parse().unwrap(), Ipv4Addr::LOCALHOST), &Placement::default());
            let own = signers_certificate(sample.as_ref().ok());
            signatures.iter().all(|it| signers_certificate(it.as_ref()) == own)
        };
        daemons.into_iter().find(has_signed)
    };
    await_value(signers, Option::is_some);

    daemons.iter().for_each(|it| drop(cluster.ok(&format!("renew {}", cluster.lab.folder(*it).display()))));
    restart_control();
    await_value(signers, Option::is_some);
}

#[test]
fn a_service_whose_signer_has_expired_is_reclaimed() {
    let cluster = TestCluster::with(Layout { nodes: 3, gateways: 1, ..Layout::default() });
    let address = run_redis_with_a_value(&cluster);
    let (service, judge) = (record(&cluster, "kv"), credentials_of(&cluster, GATEWAY));
    let signer = old_credentials(&cluster, Machine::Control(1), Duration::from_secs(5));
    cluster.ok("dev fault kill nodes");
    for file in [1, 2, 3].map(|node| assignment_file(&cluster, Machine::Node(node), service.id)) {
        let mut assignment: Assignment = folder::load(&file).unwrap();
        let signature = signer.sign_placement(service.id, service.known_as(), &assignment.placement);
        assignment.placement.signature = Some(signature.unwrap());
        folder::save(&file, &assignment).unwrap();
    }
    cluster.ok("dev fault wipe etcd gateways");
    let is_good = || judge.can_trace(service.id, &placement_on(&cluster, Machine::Node(1), service.id));
    await_value(is_good, |is_good| !is_good);
    cluster.ok("dev fault restart nodes");
    await_value(|| cluster.command("undrain n1").status().unwrap(), |status| status.success());
    await_value(|| cluster.fleet().unrecorded().flatten().count(), |nodes| *nodes == 3);
    assert_eq!(cluster.ok("reclaim"), "kv is reclaimed\n");
    assert_has_the_value(&cluster, address);
    await_value(is_good, |is_good| *is_good);
}

#[test]
fn a_service_in_memory_serves_on_while_expired_daemons_are_renewed_one_at_a_time() {
    let cluster = TestCluster::with(Layout { nodes: 3, gateways: 1, ..Layout::default() });
    let daemons = [GATEWAY, Machine::Node(1), Machine::Node(2), Machine::Node(3)];
    let briefs = daemons.map(|daemon| old_credentials(&cluster, daemon, Duration::from_secs(20)));
    for (daemon, brief) in daemons.iter().zip(&briefs) {
        brief.save(&Home::new(cluster.lab.folder(*daemon)).unwrap().credentials_folder()).unwrap();
    }
    cluster.ok("dev fault restart nodes gateways");
    let load = cluster.load(&[cluster.run_redis("kv", "--durability memory")], light_load());
    load.wait_for_answers(100).unwrap();
    await_value(SystemTime::now, |now| *now > briefs[3].expiry() + Duration::from_secs(1));
    let status = cluster.status("kv");
    assert_eq!(status.state, State::Protected);
    assert!(status.reason.unwrap().contains("the certificate of n1 has expired"));

    daemons.iter().for_each(|it| drop(cluster.ok(&format!("renew {}", cluster.lab.folder(*it).display()))));
    for daemon in daemons {
        cluster.ok(&format!("dev fault restart {daemon}"));
        load.wait_for_answers(500).unwrap();
        cluster.await_state("kv", State::Protected);
    }
    assert_unharmed(load);
}

#[test]
fn a_node_and_a_running_backup_go_on_with_credentials_that_were_renewed_after_they_expired() {
    let cluster = TestCluster::with(Layout { nodes: 3, gateways: 1, ..Layout::default() });
    let (node, own) = (cluster.lab.folder(Machine::Node(1)), cluster.scratch("alice"));
    cluster.ok(&format!("issue admin alice --out {}", own.display()));
    let (expiry, authority) = (
        SystemTime::now() + Duration::from_secs(15),
        Authority::open(&cluster.lab.home().path().join("authority")).unwrap(),
    );
    for folder in [&node, &own].map(|it| Home::new(it).unwrap().credentials_folder()) {
        let holder = Credentials::load(&folder).unwrap().identity();
        authority
            .issue_until(holder, &[Machine::Node(1).address().into()], expiry)
            .unwrap()
            .save(&folder)
            .unwrap();
    }
    cluster.ok("dev fault restart n1");
    let words = format!("--home {} backup --all --to vault --every 200ms", own.display());
    let [said, full] =
        [cluster.scratch("said"), "/dev/full".into()].map(|it| std::fs::File::create(it).unwrap());
    let _backup = crate::operating::Companion(
        cluster.among_clients(|| cluster.command(&words).stdout(said).stderr(full).spawn().unwrap()),
    );
    let rounds = || std::fs::read_to_string(cluster.scratch("said")).unwrap().lines().count();
    let is_alive = || cluster.fleet().is_alive("n1".parse().unwrap());
    await_value(SystemTime::now, |now| *now > expiry + Duration::from_secs(1));
    cluster.ok("dev fault restart etcd");
    await_value(is_alive, |is_alive| !is_alive);
    let before = rounds();
    assert!(before > 0);

    [&node, &own].iter().for_each(|folder| drop(cluster.ok(&format!("renew {}", folder.display()))));
    await_value(is_alive, |is_alive| *is_alive);
    await_value(rounds, |rounds| *rounds > before);
}

#[test]
fn a_gateway_reaches_etcd_with_credentials_that_were_renewed_after_they_expired() {
    let cluster = TestCluster::with(Layout { nodes: 3, gateways: 1, ..Layout::default() });
    let (folder, old) =
        (cluster.lab.folder(GATEWAY), old_credentials(&cluster, GATEWAY, Duration::from_secs(15)));
    old.save(&Home::new(&folder).unwrap().credentials_folder()).unwrap();
    cluster.ok("dev fault restart g1");
    await_value(SystemTime::now, |now| *now > old.expiry() + Duration::from_secs(1));
    cluster.ok(&format!("renew {}", folder.display()));
    cluster.ok("dev fault wipe etcd");
    await_value(|| cluster.fleet().gateways.len(), |listed| *listed == 1);
}

#[test]
fn a_backup_can_rejoin_after_its_primarys_certificate_has_expired() {
    let cluster = TestCluster::with(Layout { nodes: 3, gateways: 1, ..Layout::default() });
    let (node, name) = (Machine::Node(1), "n1".parse().unwrap());
    let brief = old_credentials(&cluster, node, Duration::from_secs(30));
    brief.save(&Home::new(cluster.lab.folder(node)).unwrap().credentials_folder()).unwrap();
    cluster.ok("dev fault restart n1");
    await_value(|| cluster.fleet().nodes[&name].expires, |it| *it == Some(brief.expiry().into()));
    let load = cluster.load(&cluster.run_many(3, "--heap 4M"), light_load());
    let led = || cluster.services().into_iter().find(|it| it.primary == Some(name));
    let service = await_value(led, Option::is_some).unwrap().name.to_string();
    await_value(SystemTime::now, |now| *now > brief.expiry());

    let status = await_value(
        || cluster.status(&service),
        |it| it.state == State::Protected && it.primary != Some(name),
    );
    let backup = *status.backups.iter().find(|it| **it != name).unwrap();
    assert_unharmed(load);
    cluster.ok(&format!("dev fault kill {backup}"));
    await_value(|| cluster.status(&service), |it| !it.backups.contains(&backup));
    cluster.ok(&format!("dev fault restart {backup}"));
    await_value(|| cluster.status(&service), |it| it.backups.contains(&backup));
}
