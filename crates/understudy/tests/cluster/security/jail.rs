//! What one service's replica, or one node, gets of the other services if it falls into hostile hands.

use std::fs;

use control::fleet::Service;
use etcd_client::GetOptions;
use hosting::channel::Notice;
use lab::dev::{Layout, Machine};
use state::ContentHash;
use wire::ServiceSpec;
use wire::tls::Route;

use super::doors::{Door, Kind, credentials_of};
use super::insiders::request_for_the_image;
use super::rights::{control_as, etcd_as};
use super::visitor::{Tunneller, as_replica, frame, visit};
use crate::harness::{TestCluster, assert_unharmed, await_value, light_load, machine};

/// Gives a service a file and a variable that say its name. Returns its options, and the file's hash.
fn secret_of(cluster: &TestCluster, name: &str) -> (String, ContentHash) {
    let text = format!("secret-of-{name}");
    fs::write(cluster.scratch(name), &text).unwrap();
    let blobs = image::BlobStore::open(&cluster.scratch("blobs")).unwrap();
    (format!("--copy {name}:/secret --env WORD={text}"), blobs.ingest(text.as_bytes(), None).unwrap().0)
}

fn service(cluster: &TestCluster, name: &str) -> Service {
    cluster.fleet().services.into_values().find(|it| it.name.as_str() == name).unwrap()
}

fn door(machine: Machine, kind: Kind) -> Door {
    Door { machine, address: (machine.address(), 7400).into(), kind }
}

fn request_for(service: &Service, blob: ContentHash) -> Vec<u8> {
    frame(&postcard::to_stdvec(&(node::FetchRequest::Blobs(service.id, vec![blob]), 0u64)).unwrap())
}

#[test]
fn hostile_code_in_a_replica_stays_in_its_jail() {
    let (cluster, node) = (TestCluster::with(Layout { nodes: 3, ..Layout::default() }), Machine::Node(1));
    let (options, secret) = secret_of(&cluster, "kv");
    let load = cluster.load(&[cluster.run_redis("kv", &options)], light_load());
    cluster.ok("run mole --memory 16M -- sleep 600");
    let (kv, mole, disk) = (service(&cluster, "kv"), service(&cluster, "mole"), cluster.lab.disk(node));

    let outside = [
        cluster.lab.folder(node).join("credentials/key.pem"),
        disk.join(format!("replicas/{}/store/format", kv.id)),
        disk.join(format!("blobs/blobs/{secret}")),
    ];
    assert!(outside.iter().all(|file| file.exists()), "{outside:?}");
    let inside = [format!("/data/replicas/{}/assignment", kv.id), format!("/data/blobs/{secret}")];
    let files = Vec::from_iter(outside.iter().map(|it| it.display().to_string()).chain(inside));
    // The second line of a key in PEM is all secret.
    let key = credentials_of(&cluster, node).key_pem().lines().nth(2).unwrap().to_owned();
    let hex = |notice| {
        String::from_iter(postcard::to_stdvec(&notice).unwrap().iter().map(|it| format!("{it:02x}")))
    };
    let from =
        node::NodeAddress { node: "n2".parse().unwrap(), address: (Machine::Node(2).address(), 7400).into() };
    let forged = node::Report { service: kv.id, holding: Some("forged".into()), ..Default::default() };
    let library = cluster.scratch("mole.so");
    lab::dev::build_library(include_str!("../../../../../tests/programs/mole.c"), &library).unwrap();
    let mut restart = cluster.command(&format!("dev fault restart {node}"));
    restart
        .env("LD_PRELOAD", library)
        .env("MOLE_FOLDER", format!("/data/replicas/{}", mole.id))
        .env("MOLE_FILES", files.join(":"))
        .env("MOLE_KEY", String::from_iter(key.bytes().map(|it| char::from(it + 1))))
        .env("MOLE_LAST_PID", fs::read_to_string("/proc/sys/kernel/pid_max").unwrap())
        .env("MOLE_WANTS_BLOB", hex(Notice::NeedBlobs { from, blobs: vec![secret] }))
        .env("MOLE_REPORTS", hex(Notice::Report(forged)));
    assert!(restart.status().unwrap().success());

    let log = || fs::read_to_string(cluster.lab.log(node)).unwrap();
    let said =
        await_value(log, |log| log.contains("mole: waiting") && log.contains("can't fetch base files"));
    let got = |answer| {
        let lines = said.lines().filter_map(|it| it.strip_prefix("mole: ")?.strip_suffix(" replica=mole"));
        Vec::from_iter(lines.filter_map(|it| it.strip_suffix(answer)))
    };
    assert_eq!(got(": yes"), ["read its own assignment", "find its own key in memory"]);
    assert_eq!(got(": no").len(), files.len() + 12, "{said}");
    assert!(said.contains("the jail forbids the system call ptrace"), "{said}");
    assert!(!disk.join(format!("blobs/portions/{}/{secret}", mole.id)).exists());
    let forged_for = || {
        let reports = cluster.fleet().reports.into_values().flatten();
        Vec::from_iter(
            reports.filter(|(_, it)| it.replica.holding.as_deref() == Some("forged")).map(|it| it.0),
        )
    };
    assert_eq!(await_value(forged_for, |services| !services.is_empty()), [mole.id]);

    fs::write(disk.join(format!("replicas/{}/go-on", mole.id)), "").unwrap();
    let said = await_value(log, |log| log.contains("ran out of memory") || log.contains("mole: outgrew"));
    assert!(!said.contains("mole: outgrew"));

    let (own, peer) = (credentials_of(&cluster, node), Machine::Node(2));
    cluster.among_clients(|| {
        let is_answered = |key, route, request: &[u8]| {
            visit(&cluster, &door(peer, Kind::Node(route)), Some(key), request).answered
        };
        let [moles, kvs] = [&mole, &kv].map(|service| as_replica(&own, service.id));
        assert!(is_answered(&kvs, Route::Replica(kv.id), &request_for_the_image()));
        assert!(!is_answered(&moles, Route::Replica(kv.id), &request_for_the_image()));
        assert!(is_answered(&own, Route::Daemon, &request_for(&kv, secret)));
        assert!(!is_answered(&moles, Route::Daemon, &request_for(&kv, secret)));
        for daemon in [door(peer, Kind::Heartbeats).address, (Machine::Gateway(1).address(), 7410).into()] {
            let knock = Tunneller::knock(daemon, &moles);
            // This is answered after the knock would have been.
            Tunneller::open(daemon, &super::visitor::issue(&cluster, wire::Role::Node));
            assert!(!knock.has_mail(), "{daemon} took a replica for its node");
        }
        for (machine, port, kind) in
            [(Machine::Control(1), 7420, Kind::Control), (Machine::Etcd(1), 2379, Kind::EtcdClients)]
        {
            let door = Door { machine, address: (machine.address(), port).into(), kind };
            let is_answered =
                |key| visit(&cluster, &door, Some(key), b"GET /version HTTP/1.0\r\n\r\n").answered;
            assert!(is_answered(&own) && !is_answered(&moles), "{door:?}");
        }
    });
    assert_unharmed(load);
}

#[test]
fn a_stolen_nodes_key_gets_nothing_of_a_service_that_is_placed_elsewhere() {
    let cluster = TestCluster::with(Layout { nodes: 4, racks: 4, ..Layout::default() });
    let [(far, far_file), (near, near_file)] = ["far", "near"].map(|name| {
        let (options, file) = secret_of(&cluster, name);
        cluster.ok(&format!("run {name} {options} -- sleep 600"));
        (service(&cluster, name), file)
    });
    let outsider = near.holders().find(|node| !far.is_held_by(*node)).unwrap();
    let shared = near.holders().find(|node| far.is_held_by(*node)).unwrap();
    let stolen = credentials_of(&cluster, machine(outsider));

    cluster.among_clients(|| {
        let gets = |key, route, request: &[u8]| {
            visit(&cluster, &door(machine(shared), Kind::Node(route)), Some(key), request).answered
        };
        assert!(gets(&stolen, Route::Daemon, &request_for(&near, near_file)));
        for service in [&far, &near] {
            assert!(!gets(&stolen, Route::Daemon, &request_for(service, far_file)), "as {}", service.name);
        }
        let request_for_spec =
            |of: &Service| frame(&postcard::to_stdvec(&(node::FetchRequest::Spec(of.id), 0u64)).unwrap());
        assert!(gets(&stolen, Route::Daemon, &request_for_spec(&near)));
        assert!(!gets(&stolen, Route::Daemon, &request_for_spec(&far)));
        let self_made = as_replica(&stolen, far.id);
        assert!(![&stolen, &self_made].iter().any(|key| gets(
            key,
            Route::Replica(far.id),
            &request_for_the_image()
        )));
    });
    cluster.as_operator(async |_| {
        let mut control = control_as(&stolen).await;
        let mut spec = async |of: &Service, digest_of: &Service| {
            let request = (of.id, &digest_of.spec);
            control.call::<ServiceSpec>("POST".parse().unwrap(), "/v1/own-spec", &request).await
        };
        assert!(spec(&near, &near).await?.program.env.contains(&"WORD=secret-of-near".to_owned()));
        assert!(spec(&far, &far).await.is_err() && spec(&near, &far).await.is_err());

        let mut etcd = etcd_as(&stolen).await;
        let mut reads =
            async |prefix: &str| etcd.get(prefix, Some(GetOptions::new().with_prefix())).await.is_ok();
        assert!(reads(&format!("understudy/assignments/{outsider}/")).await);
        assert!(!reads(&format!("understudy/assignments/{shared}/")).await);
        assert!(!reads(&format!("understudy/specs/{}", far.spec.0)).await);
        Ok(())
    });
}
