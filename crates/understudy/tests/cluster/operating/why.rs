//! What clients feel, as operators are shown it.

use std::io::{Read, Write};
use std::time::{Duration, Instant};

use lab::dev::Layout;
use lab::load::Plan;
use serde_json::Value;

use crate::harness::{TestCluster, await_value};

/// It asks a slow server of its own about each line, which never answers `hang`.
const SERVER: &str = "import os, socket, time
backend = socket.create_server(('127.0.0.1', 5432))
if os.fork() == 0:
    caller = backend.accept()[0]
    while line := caller.recv(9):
        time.sleep(600 if b'hang' in line else 0.1)
        caller.send(b'k')
call = socket.create_connection(('127.0.0.1', 5432))
client = socket.create_server(('', 7000)).accept()[0]
for line in client.makefile('rb'):
    call.send(line)
    client.send(call.recv(1))
";

fn why(cluster: &TestCluster, name: &str) -> Value {
    serde_json::from_str(&cluster.ok(&format!("why {name} --json"))).unwrap()
}

fn number(value: &Value) -> f64 {
    value.as_f64().unwrap_or(0.0)
}

#[test]
fn why_shows_a_slow_programs_waits_what_it_waits_for_and_a_wait_that_lasts() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let script = cluster.scratch("server.py");
    std::fs::write(&script, SERVER).unwrap();
    cluster.ok(&format!("run slow --copy {}:/server.py -- python3 -S /server.py", script.display()));
    assert_eq!(why(&cluster, "slow")["p50_ms"], Value::Null);

    let mut client = cluster.connect("slow", 7000);
    let ask = |_| {
        let began = Instant::now();
        client.write_all(b"ask\n").unwrap();
        client.read_exact(&mut [0]).unwrap();
        began.elapsed()
    };
    let longest = (0..10).map(ask).max().unwrap() + Duration::from_millis(100);
    let told = await_value(|| why(&cluster, "slow"), |it| it["requests"] == 10);
    assert!(number(&told["stages"]["program"]) >= 100.0, "{told}");
    assert!((100.0..longest.as_secs_f64() * 1e3).contains(&number(&told["p50_ms"])), "{told}");

    client.write_all(b"hang\n").unwrap();
    let told = await_value(|| why(&cluster, "slow"), |it| number(&it["waiting"]["oldest_ms"]) > 1000.0);
    assert_eq!(told["waiting"]["stage"], "program");
    assert_eq!(told["threads"][0]["address"], "127.0.0.1:5432", "{told}");
    let text = cluster.ok("why slow");
    assert!(text.contains("read, and not answered") && text.contains("wait for 127.0.0.1:5432"), "{text}");
    await_value(|| cluster.ok("top"), |table| table.contains(" ms   program"));
}

#[test]
fn a_services_own_limit_is_not_blamed_on_its_machine() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let target = cluster.run_dispatch("small", "--cpus 0.1", "--mode workers");
    let _load = cluster.load(&[target], Plan { rate: 3000, ..Plan::default() });
    let is_held_back = |it: &Value| number(&it["causes"]["own_limit"]) > number(&it["p50_ms"]) / 2.0;
    await_value(|| why(&cluster, "small"), is_held_back);
    await_value(
        || cluster.status("small").throttled,
        |why| why.as_ref().is_some_and(|it| it.contains("--cpus")),
    );
}
