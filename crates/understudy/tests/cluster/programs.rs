//! Runtimes and servers as Debian ships them. Each keeps its connections through a crash and a drain.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::SocketAddr;
use std::process::{Child, Stdio};

use control::health::State;
use lab::load::{Load, Plan, Protocol, Target};
use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{PROMISED_STALL, TestCluster, assert_unharmed, await_value, light_load};
use crate::moves::{Steady, crash_and_drain, four_nodes, prepare};
use crate::power::{SITE, cut_power_under};

/// `build` leaves a file called `store…`, and `program` runs it as a server of Redis's protocol.
fn store_survives(build: &str, program: &str) {
    store_survives_and_then(build, program, |_, _| {});
}

fn store_survives_and_then(build: &str, program: &str, more: impl FnOnce(&TestCluster, &Load)) {
    let cluster = TestCluster::with(four_nodes());
    prepare(&cluster, &format!("mkdir store; cd store; {build}"));
    cluster.ok(&format!("run store --copy store:/srv --workdir /srv -- {program}"));
    let address: SocketAddr = cluster.connect("store", 6379).peer_addr().unwrap();
    let target = Target { protocol: Protocol::Redis, address, rate: None };
    let load = cluster.load(&[target], Plan { heap: Some(2 << 20), ..light_load() });
    crash_and_drain(&cluster, "store", || load.wait_for_answers(200).unwrap());
    more(&cluster, &load);
    assert_unharmed(load);
}

fn store_of_32_bits_survives(options: &str, model: &str) {
    let build = format!("cc -m32 {options} -O2 -pthread -o store $PROGRAMS/store.c");
    store_survives_and_then(&build, &format!("./store {model} 64"), |cluster, load| {
        cut_power_under(load, cluster, &SITE);
        load.wait_for_answers(200).unwrap();
        assert_eq!(cluster.await_state("store", State::Protected).unsupported_calls, [""; 0]);
    });
}

#[test]
fn a_threaded_32_bit_server_survives_a_crash_a_drain_and_a_power_cut() {
    store_of_32_bits_survives("", "threads");
}

#[test]
fn a_forking_32_bit_server_survives_a_crash_a_drain_and_a_power_cut() {
    store_of_32_bits_survives("-static", "forks");
}

#[test]
fn java_survives_a_crash_and_a_drain() {
    store_survives("javac -d . $PROGRAMS/../../crates/testing/lab/src/bench/Store.java", "java Store");
}

#[test]
fn node_survives_a_crash_and_a_drain() {
    store_survives(
        "cp $PROGRAMS/../../crates/testing/lab/src/campaign/programs/collected.js store.js",
        "node store.js",
    );
}

#[test]
fn go_survives_a_crash_and_a_drain() {
    let cache = env!("CARGO_TARGET_TMPDIR");
    store_survives(&format!("GOCACHE='{cache}/go' go build -o store $PROGRAMS/store.go"), "./store");
}

#[test]
fn nginx_and_its_workers_survive_a_crash_and_a_drain() {
    let cluster = TestCluster::with(four_nodes());
    prepare(&cluster, "mkdir site; seq 30000 > site/page; echo 'keepalive_requests 1000000;' > lasting.conf");
    cluster
        .ok("run web --copy site:/var/www/html --copy lasting.conf:/etc/nginx/conf.d/lasting.conf -- nginx");
    let fetch_for_ever = |_| {
        let mut stream = BufReader::new(cluster.connect("web", 80));
        let page = fs::read(cluster.scratch("site/page")).unwrap();
        Steady::start(move |_| {
            stream.get_mut().write_all(b"GET /page HTTP/1.1\r\nHost: web\r\n\r\n").unwrap();
            let head = stream.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty());
            assert_eq!(head.collect::<Vec<_>>().first().expect("it closed"), "HTTP/1.1 200 OK");
            let mut body = vec![0; page.len()];
            stream.read_exact(&mut body).unwrap();
            assert!(body == page, "the page is wrong");
        })
    };
    let clients: Vec<_> = (0..4).map(fetch_for_ever).collect();
    crash_and_drain(&cluster, "web", || clients.iter().for_each(Steady::await_more));
    clients.into_iter().for_each(Steady::assert_unharmed);
}

/// A command in the clients' network, which is killed when this is dropped.
struct Client(Child);

impl Client {
    fn start(cluster: &TestCluster, command: &str) -> Self {
        let mut command = cluster.command(&format!("dev exec -- {command}"));
        Self(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap())
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn postgresql_keeps_its_balances_through_a_crash_and_a_drain() {
    const START: &str = "cd; PATH=$(echo /usr/lib/postgresql/*/bin):$PATH; initdb --auth trust --no-sync data \
        && echo host all all all trust >> data/pg_hba.conf && exec postgres -D data -h 0.0.0.0";
    let cluster = TestCluster::with(four_nodes());
    cluster.ok(&format!("run bank -- su postgres -c '{START}'"));
    let database = format!("postgres://postgres@{}", cluster.status("bank").address);
    let is_ready = || cluster.command(&format!("dev exec -- pg_isready -d {database}")).output().unwrap();
    await_value(is_ready, |asked| asked.status.success());
    let ask = |query: &str| -> i64 {
        cluster.ok(&format!("dev exec -- psql -XAt -c '{query}' {database}")).trim().parse().unwrap()
    };
    let transfers = || ask("select count(*) from pgbench_history");

    cluster.ok(&format!("dev exec -- pgbench --initialize {database}"));
    let limit = PROMISED_STALL.as_millis();
    let options = format!("--no-vacuum --client 2 --time 600 --latency-limit {limit}");
    let mut pgbench = Client::start(&cluster, &format!("pgbench {options} {database}"));
    crash_and_drain(&cluster, "bank", || {
        let wanted = transfers() + 10;
        await_value(transfers, |count| *count >= wanted);
    });

    // To pgbench, this means that its time is up.
    kill_process(Pid::from_child(&pgbench.0), Signal::ALARM).unwrap();
    let report = std::io::read_to_string(pgbench.0.stdout.take().unwrap()).unwrap();
    println!("{report}");
    assert!(pgbench.0.wait().unwrap().success());
    assert!(report.contains(&format!("actually processed: {}\n", transfers())));
    assert!(report.contains("latency limit: 0/"));
    let moved = ask("select sum(delta) from pgbench_history");
    for (balance, table) in [("abalance", "accounts"), ("tbalance", "tellers"), ("bbalance", "branches")] {
        assert_eq!(ask(&format!("select sum({balance}) from pgbench_{table}")), moved, "{table}");
    }
}

#[test]
fn mosquitto_passes_each_message_once_through_a_crash_and_a_drain() {
    const START: &str =
        "install -d -o mosquitto /run/mosquitto; exec mosquitto -c /etc/mosquitto/mosquitto.conf";
    let cluster = TestCluster::with(four_nodes());
    fs::write(cluster.scratch("open.conf"), "listener 1883\nallow_anonymous true\nlog_dest stderr\n")
        .unwrap();
    cluster.ok(&format!("run broker --copy open.conf:/etc/mosquitto/conf.d/open.conf -- sh -c '{START}'"));
    let topic = format!("-h {} -t news", cluster.connect("broker", 1883).peer_addr().unwrap().ip());

    cluster.ok(&format!("dev exec -- mosquitto_pub {topic} --retain -q 1 -m subscribed"));
    let mut subscriber = Client::start(&cluster, &format!("mosquitto_sub {topic}"));
    let mut heard = BufReader::new(subscriber.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert_eq!(heard.next().unwrap(), "subscribed");
    let mut publisher = Client::start(&cluster, &format!("mosquitto_pub {topic} --stdin-line"));
    let mut said = publisher.0.stdin.take().unwrap();
    let messages = Steady::start(move |number| {
        writeln!(said, "{number}").unwrap();
        assert_eq!(heard.next().unwrap(), number.to_string());
    });
    crash_and_drain(&cluster, "broker", || messages.await_more());
    // These clients would connect again without a word.
    assert_eq!(cluster.ok("logs broker").matches("New client connected").count(), 3);
    messages.assert_unharmed();
}
