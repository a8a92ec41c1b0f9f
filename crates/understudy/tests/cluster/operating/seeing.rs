//! Services' logs in the journal, events that last, and viewers.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::net::UnixDatagram;
use std::sync::{Arc, Mutex};

use axum::http::Method;
use control::events::Event;
use control::fleet::Scope;
use control::health::State;
use control::home::Home;
use control::https::{Connection, Failure};
use control::store::{Session, Store, keys};
use lab::dev::{Layout, Machine};
use serde_json::Value;
use wire::{NodeId, Role};

use super::history;
use crate::harness::{TestCluster, await_value, machine};
use crate::security::credentials_of;

type Entry = BTreeMap<String, String>;

/// Stands in for the journals of all nodes.
struct Journal(Arc<Mutex<Vec<Entry>>>);

impl Journal {
    fn at(socket: UnixDatagram) -> Self {
        let entries = Arc::new(Mutex::new(Vec::new()));
        let (kept, mut buffer) = (entries.clone(), vec![0; 64 << 10]);
        std::thread::spawn(move || {
            loop {
                let Ok(length) = socket.recv(&mut buffer) else { continue };
                let text = String::from_utf8_lossy(&buffer[..length]);
                let fields = text.lines().filter_map(|line| line.split_once('='));
                kept.lock().unwrap().push(fields.map(|(name, value)| (name.into(), value.into())).collect());
            }
        });
        Self(entries)
    }

    /// The offset and the text of each line that a node has written for a service.
    fn lines(&self, node: NodeId, service: &str) -> Vec<(u64, String)> {
        let entries = self.0.lock().unwrap();
        let own = entries
            .iter()
            .filter(|it| it["UNDERSTUDY_NODE"] == node.as_str() && it["UNDERSTUDY_SERVICE"] == service);
        own.map(|it| (it["UNDERSTUDY_OFFSET"].parse().unwrap(), it["MESSAGE"].clone())).collect()
    }
}

const COUNTER: &str =
    "sh -c 'trap \"echo goodbye; exit\" TERM; n=0; while :; do echo $n; n=$((n+1)); sleep 0.05; done'";

#[test]
fn logs_reach_the_journal_through_a_failover_whose_event_outlasts_the_control_daemons() {
    let folder = tempfile::tempdir().unwrap();
    let socket = folder.path().join("journal");
    let node_flags = vec![format!("--service-logs=journald:{}", socket.display())];
    let cluster = TestCluster::with(Layout { nodes: 3, node_flags, ..Layout::default() });
    cluster.ok(&format!("run count -- {COUNTER}"));
    // The journal comes late.
    await_value(|| cluster.ok("logs count").lines().count(), |lines| *lines > 20);
    let journal = Journal::at(UnixDatagram::bind(&socket).unwrap());

    for node in cluster.status("count").members {
        await_value(|| journal.lines(node, "count").len(), |lines| *lines > 20);
    }
    await_value(|| stored_events(&cluster), |kinds| kinds.contains("protected"));
    let before = cluster.await_state("count", State::Protected);
    let lost = before.primary.unwrap();
    cluster.ok(&format!("dev fault kill {lost}"));
    let written = journal.lines(lost, "count").len();
    await_value(|| journal.lines(before.backups[0], "count").len(), |lines| *lines > written + 40);
    cluster.ok("stop count");
    let log = cluster.ok("logs count");
    let starts = [0].into_iter().chain(log.match_indices('\n').map(|(at, _)| at as u64 + 1));
    let expected = Vec::from_iter(starts.zip(log.lines().map(String::from)));
    assert!(log.starts_with("0\n1\n") && log.contains("goodbye"), "{log}");
    for survivor in before.backups {
        await_value(|| journal.lines(survivor, "count"), |lines| *lines == expected);
    }
    assert!(expected.starts_with(&journal.lines(lost, "count")));

    let told = ["created", "failover", "exited"].map(String::from);
    await_value(|| stored_events(&cluster), |kinds| told.iter().all(|kind| kinds.contains(kind)));
    cluster.ok("dev fault kill control");
    cluster.ok("dev fault restart control");
    await_value(|| history(&cluster, "count"), |kinds| told.iter().all(|kind| kinds.contains(kind)));
}

fn stored_events(cluster: &TestCluster) -> BTreeSet<String> {
    let etcd = cluster.lab.home().cluster().unwrap().etcd;
    let store = Store::new(&etcd, &credentials_of(cluster, Machine::Control(1)));
    let read = async |session: Session| session.watch(keys::EVENTS.0).await?.next().await;
    let batches = cluster.as_operator(async |_| store.while_connected(read).await);
    let events = batches.iter().flat_map(|it| it.value::<Vec<Event>>().unwrap()).flatten();
    events.map(|event| event.kind.to_string()).collect()
}

#[test]
fn a_viewer_changes_nothing_and_reads_no_programs_data() {
    const SECRET: &str = "hunter2";
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.ok(&format!("run kv --memory 1G -e KEY={SECRET} -- sh -c 'echo {SECRET}; exec sleep 600'"));
    let folder = cluster.scratch("viewer");
    cluster.ok(&format!("issue viewer bob --out {}", folder.display()));
    let as_viewer = |command: &str| {
        format!("dev exec -- {} --home {} {command}", env!("CARGO_BIN_EXE_understudy"), folder.display())
    };
    let shown = [
        ("status kv --json", "1073741824"),
        ("status", "kv"),
        ("top", "kv"),
        ("why kv", "no request"),
        ("events", "kv"),
        ("nodes", "n3"),
        ("gateways", "g2"),
        ("network ls", "10.200.0.0/16"),
    ];
    for (command, wanted) in shown {
        let output = await_value(|| cluster.ok(&as_viewer(command)), |output| output.contains(wanted));
        assert!(!output.contains(SECRET), "{output}");
    }
    cluster.refused(&as_viewer("logs kv"), "belongs to viewer bob");

    // The daemons don't rely on the command.
    let viewer = Home::new(&folder).unwrap().credentials(Role::Viewer).unwrap();
    let replica = format!("/v1/replicas/{}", cluster.fleet().services.keys().next().unwrap());
    let digest = cluster.fleet().services.pop_first().unwrap().1.spec;
    let doors = [
        (
            (machine(cluster.await_state("kv", State::Protected).primary.unwrap()), 7401, Role::Node),
            "/v1/holdings /v1/usage ~/samples ~/details",
            "GET ~/logs/0, GET ~/record, GET ~/export, POST ~/export, POST ~/files, POST ~/surviving/files, \
             POST ~/operations, POST ~/rehearsal, POST ~/trust-disks, POST /v1/blobs, POST /v1/blobs/contents, POST /v1/imports",
        ),
        (
            (Machine::Control(1), 7420, Role::Control),
            "/v1/fleet /v1/networks /page/overview",
            "POST /v1/specs, POST /v1/own-spec, POST /v1/services, DELETE /v1/services/1, PATCH /v1/services/1, \
             POST /v1/drains, POST /v1/networks, POST /v1/recoveries, POST /v1/invitations, POST /v1/revocations, \
             POST /v1/spec-keys, GET /v1/reference-keys, GET /v1/reclaimed/specs",
        ),
    ];
    for ((machine, port, role), allowed, forbidden) in doors {
        let call = |method: Method, path: &str| {
            cluster.as_operator(async |_| {
                let mut daemon =
                    Connection::open(&viewer, (machine.address(), port).into(), role.dns_name()).await?;
                Ok(daemon.call::<Value>(method, &path.replace('~', &replica), &Scope::All).await)
            })
        };
        for path in allowed.split(' ') {
            let answer = await_value(|| call(Method::GET, path), Result::is_ok).unwrap().to_string();
            assert!(!answer.contains(SECRET) && !answer.contains(&digest.0), "{path}: {answer}");
        }
        for (method, path) in forbidden.split(", ").map(|it| it.split_once(' ').unwrap()) {
            let is_answer = |it: &Result<_, _>| !matches!(it, Err(Failure::Unavailable(_)));
            let answer = await_value(|| call(method.parse().unwrap(), path), is_answer);
            assert!(
                matches!(&answer, Err(why) if why.to_string().contains("a viewer may not")),
                "{path}: {answer:?}"
            );
        }
    }

    cluster.ok("revoke viewer bob");
    let complaint =
        || String::from_utf8(cluster.command(&as_viewer("events")).output().unwrap().stderr).unwrap();
    await_value(complaint, |it| it.contains("revoked"));
}
