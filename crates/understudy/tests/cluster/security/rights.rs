//! What each holder may do in etcd and at the API, and that a revoked one may do nothing.

use std::fs;
use std::io::{Read, Write};
use std::process::Stdio;
use std::time::Duration;

use control::health::State;
use control::https::Connection;
use etcd_client::{Certificate, Client, ConnectOptions, GetOptions, Identity, TlsOptions};
use lab::dev::{Layout, Machine, Target};
use wire::tls::Route;
use wire::{Credentials, Role};

use super::doors::{Door, Kind, credentials_of};
use super::visitor::{Tunneller, issue, visit};
use crate::harness::{TestCluster, assert_unharmed, await_value, light_load, machine};
use crate::old_disks::Counter;

const CALLS_OF_OPERATORS: [&str; 12] = [
    "GET /metrics",
    "GET /page/overview",
    "GET /v1/fleet",
    "POST /v1/events",
    "POST /v1/services",
    "DELETE /v1/services/none",
    "POST /v1/drains",
    "DELETE /v1/drains",
    "DELETE /v1/nodes",
    "DELETE /v1/gateways",
    "DELETE /v1/addresses",
    "POST /v1/revocations",
];

pub async fn etcd_as(credentials: &Credentials) -> Client {
    let tls = TlsOptions::new()
        .ca_certificate(Certificate::from_pem(credentials.authority_pem()))
        .identity(Identity::from_pem(credentials.certificate_pem(), credentials.key_pem()));
    let member = format!("https://{}:2379", Machine::Etcd(1).address());
    Client::connect([member], Some(ConnectOptions::new().with_tls(tls))).await.unwrap()
}

pub async fn control_as(credentials: &Credentials) -> Connection {
    let address = (Machine::Control(1).address(), 7420).into();
    Connection::open(credentials, address, Role::Control.dns_name()).await.unwrap()
}

/// Whether a call that lacks its arguments gets as far as an answer, or a complaint about that.
async fn is_heard(credentials: &Credentials, call: &str) -> bool {
    let (method, path) = call.split_once(' ').unwrap();
    let answer = control_as(credentials).await.send(method.parse().unwrap(), path, "".into()).await;
    // A call that is not offered is refused without a word.
    !answer.is_err_and(|failure| failure.to_string().is_empty())
}

/// For each folder of keys, whether a holder may write in it, only read it, or neither.
async fn rights(credentials: &Credentials) -> String {
    let folders = "fleet/services fleet/drains fleet/nodes fleet/reports fleet/gateways assignments specs removed revoked";
    let (mut etcd, mut rights) = (etcd_as(credentials).await, String::new());
    for folder in folders.split(' ') {
        let key = format!("understudy/{folder}/");
        let reads = etcd.get(key.as_str(), Some(GetOptions::new().with_prefix())).await.is_ok();
        let writes = etcd.delete(key + "other", None).await.is_ok();
        rights.push(if writes { 'w' } else { ['-', 'r'][usize::from(reads)] });
    }
    assert!(credentials.identity().role() == Role::Control || etcd.auth_disable().await.is_err());
    rights
}

#[test]
fn etcd_confines_each_holder_to_its_own_keys() {
    let cluster = TestCluster::with(Layout { nodes: 4, ..Layout::default() });
    let [node, gateway] = [Machine::Node(1), Machine::Gateway(1)].map(|it| credentials_of(&cluster, it));
    cluster.as_operator(async |_| {
        assert_eq!(rights(&issue(&cluster, Role::Control)).await, "wwwwwwwww");
        assert_eq!(rights(&node).await, "r---r--rr");
        assert_eq!(rights(&gateway).await, "r------rr");
        assert_eq!(rights(&issue(&cluster, Role::Admin)).await, "---------");
        for member in [&node, &gateway] {
            for key in ["nodes/n2", "nodes/n10", "reports/n2", "gateways/g2"] {
                assert!(
                    etcd_as(member).await.put(format!("understudy/fleet/{key}"), "", None).await.is_err()
                );
            }
        }
        for call in CALLS_OF_OPERATORS {
            assert!(is_heard(&issue(&cluster, Role::Admin), call).await, "{call}");
            assert!(!is_heard(&node, call).await && !is_heard(&gateway, call).await, "{call}");
        }
        etcd_as(&node).await.put("understudy/fleet/nodes/n1", "nonsense", None).await?;
        Ok(())
    });
    // Nonsense in its own record harms only itself.
    await_value(|| cluster.fleet().nodes.len(), |count| *count == 3);
    cluster.ok("run late -- sleep 600");
}

#[test]
fn a_revoked_node_or_gateway_stops_and_its_certificate_opens_nothing() {
    let cluster = TestCluster::with(Layout { nodes: 4, racks: 4, ..Layout::default() });
    let load = cluster.load(&[cluster.run_redis("kv", "")], light_load());
    let status = cluster.status("kv");
    let (victim, peer) = (machine(status.primary.unwrap()), machine(status.backups[0]));
    let (stolen, id) = (credentials_of(&cluster, victim), *cluster.fleet().services.keys().next().unwrap());
    let door = |kind| Door { machine: peer, address: (peer.address(), 7400).into(), kind };
    let gets_the_image = || {
        let (door, request) =
            (door(Kind::Node(Route::Replica(id))), super::insiders::request_for_the_image());
        cluster.among_clients(|| visit(&cluster, &door, Some(&stolen), &request).answered)
    };
    assert!(gets_the_image());

    cluster.refused(&format!("revoke node {victim}"), "understudy drain");
    cluster.ok(&format!("revoke node {victim} --force"));
    await_value(gets_the_image, |gets| !gets);
    cluster.ok("revoke gateway g2");
    for gone in [victim, Machine::Gateway(2)] {
        await_value(|| cluster.lab.is_running(gone), |is_running| !is_running);
        assert!(fs::read_to_string(cluster.lab.log(gone)).unwrap().contains("has been revoked"));
    }
    let is_clear = |it: &control::status::ServiceStatus| {
        it.state == State::Protected && !it.members.map(machine).contains(&victim)
    };
    await_value(|| cluster.status("kv"), is_clear);

    cluster.among_clients(|| {
        let knock = Tunneller::knock(door(Kind::Heartbeats).address, &stolen);
        // This is answered after the knock would have been.
        Tunneller::open(door(Kind::Heartbeats).address, &issue(&cluster, Role::Node));
        assert!(!knock.has_mail());
    });
    assert_eq!(cluster.as_operator(async |_| Ok(rights(&stolen).await)), "---------");
    cluster.refused(&format!("issue node {victim} --address 192.0.2.1 --rack r1"), "another name");
    assert_unharmed(load);

    cluster.ok("dev fault wipe etcd");
    await_value(|| cluster.fleet().reports.len(), |count| *count == 3);
    cluster.ok(&format!("dev fault restart {victim}"));
    await_value(|| cluster.lab.is_running(victim), |is_running| !is_running);
}

#[test]
fn a_revoked_operator_is_cut_off_in_mid_conversation() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.refused("revoke admin admin", "another admin");
    cluster.refused("revoke control c1", "new cluster");
    let thief = issue(&cluster, Role::Admin);
    cluster.as_operator(async |operator| {
        let mut control = control_as(&thief).await;
        control.get::<()>("/v1/ready").await?;
        operator.revoke(thief.identity()).await?;
        let refusal = async {
            while control.get::<()>("/v1/ready").await.is_ok() {}
            control.get::<()>("/v1/ready").await.unwrap_err().to_string()
        };
        assert!(tokio::time::timeout(crate::harness::PATIENCE, refusal).await?.contains("has been revoked"));
        Ok(())
    });
}

/// Returns what the command has warned of.
fn revoke(cluster: &TestCluster, holder: &str) -> String {
    let output = cluster.command(&format!("revoke {holder}")).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

/// At the first control daemon, which is waited for.
fn await_refusal(cluster: &TestCluster, thief: &Credentials) {
    let address = cluster.lab.home().cluster().unwrap().control[0];
    let ask = async |_: control::client::Cluster| {
        let Ok(mut control) = Connection::open(thief, address, Role::Control.dns_name()).await else {
            return Ok(None);
        };
        Ok(control.get::<()>("/v1/alive").await.err().map(|it| it.to_string()))
    };
    await_value(
        || cluster.as_operator(ask),
        |it| it.as_ref().is_some_and(|it| it.contains("has been revoked")),
    );
}

fn list_at(cluster: &TestCluster, machine: Machine) -> std::path::PathBuf {
    cluster.lab.folder(machine).join("credentials/revoked")
}

#[test]
fn a_revocation_holds_at_a_daemon_that_cannot_save_it_which_is_named_and_saves_it_later() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let (thief, list) = (issue(&cluster, Role::Admin), list_at(&cluster, Machine::Control(1)));
    // No file can take the place of a folder.
    fs::create_dir(&list).unwrap();
    cluster.ok("dev fault kill n3");
    let warnings = revoke(&cluster, "admin visitor");
    let control = cluster.lab.home().cluster().unwrap().control[0];
    for daemon in [format!("the control daemon at {control}"), "node n3".to_owned()] {
        assert!(warnings.contains(&format!("{daemon} has not confirmed")), "{warnings}");
    }
    fs::remove_dir(&list).unwrap();
    await_refusal(&cluster, &thief);
    await_value(
        || credentials_of(&cluster, Machine::Control(1)).revoked().holders(),
        |it| *it == [thief.identity()],
    );
    cluster.ok("dev fault restart n3");
    await_value(|| revoke(&cluster, "admin visitor"), String::is_empty);
}

#[test]
fn nodes_give_a_revocation_back_to_a_control_plane_that_is_set_up_anew() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let thief = issue(&cluster, Role::Admin);
    await_value(|| revoke(&cluster, "admin visitor"), String::is_empty);
    cluster.ok("dev fault kill control");
    cluster.ok("dev fault kill etcd");
    for machine in (1..=3).flat_map(|it| [Machine::Control(it), Machine::Etcd(it)]) {
        fs::write(list_at(&cluster, machine), "").unwrap();
    }
    cluster.ok("dev fault wipe etcd");
    cluster.ok("dev fault restart control");
    await_refusal(&cluster, &thief);
}

/// That node hears nothing of it, and so goes on as a thief's would. With three nodes, none can take its place.
#[test]
fn a_revoked_backup_that_goes_on_makes_no_majority_over_the_link_that_it_has() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let (mut counter, [_, thief, other]) = Counter::start(&cluster);
    let mut client = cluster.connect("kv", 6379);
    cluster.lab.partition(&[thief.into()], &[Target::Etcd]).unwrap();
    await_value(|| revoke(&cluster, &format!("node {thief} --force")), String::is_empty);
    counter.count(5);
    cluster.ok(&format!("dev fault pause {other}"));
    client.set_read_timeout(Some(Duration::from_secs(2))).unwrap();
    client.write_all(b"PING\r\n").unwrap();
    assert!(client.read_exact(&mut [0]).is_err(), "the revoked node has stored the answer's epoch");
    cluster.ok(&format!("dev fault resume {other}"));
    counter.count(5);
    assert!(cluster.lab.is_running(thief));
}

#[test]
fn a_request_that_was_begun_before_a_revocation_is_not_carried_out_after_it() {
    let cluster = TestCluster::with(Layout { nodes: 4, ..Layout::default() });
    let thief = issue(&cluster, Role::Admin);
    cluster.as_operator(async |operator| {
        let (mut control, mut other) = (control_as(&thief).await, control_as(&thief).await);
        let (pieces, body) = futures::channel::mpsc::unbounded::<std::io::Result<&str>>();
        pieces.unbounded_send(Ok("[\"n"))?;
        let finish = async {
            other.get::<()>("/v1/ready").await?;
            operator.revoke(thief.identity()).await?;
            while other.get::<()>("/v1/alive").await.is_ok() {}
            // The daemon may have hung up.
            let _ = { pieces }.unbounded_send(Ok("4\"]"));
            anyhow::Ok(())
        };
        let (outcome, finished) =
            tokio::join!(control.upload::<()>("/v1/drains", axum::body::Body::from_stream(body)), finish);
        assert!(outcome.is_err());
        finished
    });
    assert!(cluster.fleet().draining.is_empty());
}

#[test]
fn a_revoked_operator_who_follows_a_log_is_told_so() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.ok("run app -- sh -c 'while sleep 0.1; do echo line; done'");
    let (home, command) = (cluster.scratch("alice").display().to_string(), env!("CARGO_BIN_EXE_understudy"));
    cluster.ok(&format!("issue admin alice --out {home}"));
    let mut command = cluster.command(&format!("dev exec -- {command} --home {home} logs -f app"));
    let mut follower = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    follower.stdout.as_mut().unwrap().read_exact(&mut [0; 4]).unwrap();
    revoke(&cluster, "admin alice");
    await_value(|| follower.try_wait().unwrap(), Option::is_some);
    let complaint = String::from_utf8(follower.wait_with_output().unwrap().stderr).unwrap();
    assert!(complaint.contains("admin alice has been revoked"), "{complaint}");
}

#[test]
fn no_body_keeps_a_change_or_its_subject_out_of_the_log() {
    let cluster = TestCluster::with(Layout { nodes: 4, ..Layout::default() });
    cluster.ok("run kv -- sleep 600");
    let removal = format!("/v1/services/{}", cluster.fleet().services.keys().next().unwrap());
    cluster.as_operator(async |_| {
        let mut control = control_as(&issue(&cluster, Role::Admin)).await;
        control.call::<()>("DELETE".parse()?, &removal, &serde_json::json!([0, {"Session": 0}])).await?;
        let in_pieces = futures::stream::iter(["[\"n", "4\"]"].map(Ok::<_, std::io::Error>));
        Ok(control.upload::<()>("/v1/drains", axum::body::Body::from_stream(in_pieces)).await?)
    });
    let log = fs::read_to_string(cluster.lab.log(Machine::Control(1))).unwrap();
    for words in [[" audit: ", "DELETE", &removal], [" audit: ", "POST /v1/drains", "\"n4\""]] {
        assert!(log.lines().any(|line| words.iter().all(|it| line.contains(it))), "{words:?}: {log}");
    }
}

#[test]
fn each_change_is_logged_with_its_operator_and_without_secrets() {
    let cluster = TestCluster::with(Layout { nodes: 4, ..Layout::default() });
    cluster.ok("run kv --env WORD=sesame -- sleep 600");
    cluster.ok("exec kv -- echo sesame");
    cluster.ok("update kv --allow-restart --env WORD=sesame2");
    cluster.ok("rm kv");
    cluster.as_operator(async |_| {
        let mut control = control_as(&issue(&cluster, Role::Admin)).await;
        Ok(control.call::<()>("POST".parse()?, "/v1/drains", &["n4"]).await?)
    });
    let daemons = (1..=3).map(Machine::Control).chain((1..=4).map(Machine::Node));
    let logs = String::from_iter(daemons.map(|it| fs::read_to_string(cluster.lab.log(it)).unwrap()));
    let audit = Vec::from_iter(logs.lines().filter(|line| line.contains(" audit: ")));
    for words in [
        ["\"admin\"", "POST /v1/services", "\"kv\""],
        ["\"admin\"", "/operations", "Exec"],
        ["\"admin\"", "PATCH /v1/services/", "Update"],
        ["\"admin\"", "DELETE /v1/services/", "asked"],
        ["\"visitor\"", "POST /v1/drains", "\"n4\""],
    ] {
        assert!(audit.iter().any(|line| words.iter().all(|it| line.contains(it))), "{words:?}: {audit:#?}");
    }
    assert!(!audit.concat().contains("sesame"), "{audit:#?}");
}
