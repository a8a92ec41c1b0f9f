//! What the commands print and refuse.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Stdio;
use std::thread;
use std::time::Duration;

use control::health::State;
use lab::dev::Layout;
use serde_json::{Value, json};

use crate::harness::{TestCluster, await_value};

#[test]
fn a_service_is_run_listed_published_and_removed() {
    let cluster = TestCluster::start();
    let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
    cluster.run_redis("kv", &format!("--publish {port}:6379"));

    let status: Value = serde_json::from_str(&cluster.ok("status kv --json")).unwrap();
    assert_eq!([&status["name"], &status["address"], &status["state"]], ["kv", "10.200.0.1", "protected"]);
    assert!(status["primary"].is_string() && status["term"].is_u64() && status["racks"] == 3, "{status}");
    assert_eq!(status["backups"].as_array().unwrap().len(), 2);
    let node = &serde_json::from_str::<Value>(&cluster.ok("nodes --json")).unwrap()[4];
    assert_eq!(json!([node["name"], node["rack"], node["state"]]), json!(["n5", "r2", "up"]));

    await_value(|| cluster.ok("logs kv"), |logs| logs.contains("Ready to accept connections"));
    assert_eq!(cluster.ok("dev exec -- redis-cli -h 10.200.0.1 incr visits"), "1\n");
    let mut published = TcpStream::connect(("127.0.0.1", port)).unwrap();
    published.write_all(b"INCR visits\r\n").unwrap();
    assert_eq!(BufReader::new(published).lines().next().unwrap().unwrap(), ":2");

    cluster.refused("run kv -- sleep 60", "already exists");
    cluster.refused("recover kv --accept-loss", "needs no recovery");
    cluster.ok("rm kv");
    assert_eq!(cluster.services(), []);
    cluster.refused("status kv", "no service named kv");
    await_value(|| TcpListener::bind(("127.0.0.1", port)).is_ok(), |is_free| *is_free);
    assert_eq!(cluster.run_redis("kv", "").address.ip().to_string(), "10.200.0.2");
}

#[test]
fn options_reach_the_program_and_a_client_keeps_its_surroundings() {
    let cluster = TestCluster::start();
    fs::create_dir(cluster.scratch("site")).unwrap();
    fs::write(cluster.scratch("site/page"), "a page\n").unwrap();
    let options = "--env A=1 --env B=2 --copy site:/srv --workdir /srv --memory 256M --reserve 64M";
    let script = "echo $A $B $PWD $(cat page) $(ls /tmp); exec sleep 600";
    cluster.ok(&format!("run a {options} --epoch 25ms --durability memory -- sh -c '{script}'"));
    await_value(|| cluster.ok("logs a"), |logs| logs == "1 2 /srv a page\n");
    cluster.ok("run b --durability disk -- sleep 600");
    let all: Value = serde_json::from_str(&cluster.ok("status --json")).unwrap();
    assert_eq!(
        json!([all[0]["name"], all[1]["name"], all[1]["state"], all[2]]),
        json!(["a", "b", "protected", null])
    );
    for command in ["status", "logs", "rm"] {
        cluster.refused(&format!("{command} c"), "no service named c");
    }
    cluster.refused("drain n9", "n9");

    let mut client = cluster.command("dev exec -- sh -c 'cat - site/page; echo $MINE >&2; exit 7'");
    let input = fs::File::open(cluster.scratch("site/page")).unwrap();
    let output = client.env("MINE", "kept").stdin(input).output().unwrap();
    assert_eq!((&output.stdout[..], &output.stderr[..]), (&b"a page\na page\n"[..], &b"kept\n"[..]));
    assert_eq!(output.status.code(), Some(7));
}

#[test]
fn a_service_that_cannot_start_says_why_and_leaves_nothing() {
    let cluster = TestCluster::start();
    cluster.refused("run Bad_Name -- true", "not a valid name");
    cluster.refused("run kv -- no-such-program", "no-such-program");
    cluster.refused("run kv -- sh -c 'echo my own words >&2; exit 3'", "my own words");
    cluster.refused("run kv --copy no-such-file -- true", "no-such-file");
    cluster.refused("run kv --reserve 100T -- true", "short of memory: 6");
    assert_eq!(cluster.services(), []);
}

#[test]
fn an_exited_service_keeps_its_logs_and_files() {
    let cluster = TestCluster::start();
    fs::write(cluster.scratch("input"), "copied in\n").unwrap();
    let program = "import socket, sys; open('/tmp/output', 'w').write(open('/input').read().upper()); \
                   door = socket.create_server(('', 9)); print('open', flush=True); door.accept(); print('bye'); sys.exit(3)";
    cluster.ok(&format!("run job --copy input:/input -- /usr/bin/python3 -c \"{program}\""));
    let follower = cluster.command("logs -f job").stdout(Stdio::piped()).spawn().unwrap();
    await_value(|| cluster.ok("logs job"), |logs| logs == "open\n");
    cluster.ok("dev exec -- bash -c ': </dev/tcp/10.200.0.1/9'");

    assert_eq!(cluster.await_state("job", State::Exited).exit_status, Some(3));
    let followed = String::from_utf8(follower.wait_with_output().unwrap().stdout).unwrap();
    assert_eq!(followed, "open\nbye\nunderstudy: the program exited with status 3\n");
    cluster.ok("cp job:/tmp/output renamed");
    cluster.ok("cp job:/tmp .");
    for copy in ["renamed", "tmp/output"] {
        assert_eq!(fs::read_to_string(cluster.scratch(copy)).unwrap(), "COPIED IN\n");
    }
    cluster.refused("cp job:/no-such-file .", "no-such-file");
    cluster.refused("cp job:/tmp/output/. contents", "not a folder");
}

#[test]
fn a_file_of_services_is_applied_whole_and_only_once() {
    let cluster = TestCluster::start();
    let write = |last: &str| {
        fs::write(cluster.scratch("fleet"), format!("# Sleepers\na -- sleep 600\n\nb -- sleep 600\n{last}\n"))
            .unwrap()
    };
    for bad in ["c --durability paper -- sleep 600", "a -- sleep 600", "c --reserve 100T -- sleep 600"] {
        write(bad);
        cluster.refused("apply -f fleet", "line 5");
        assert_eq!(cluster.services(), []);
    }
    write("");
    assert_eq!(cluster.ok("apply -f fleet"), "2 started, 0 unchanged\n");
    write("c -- sleep 600");
    assert_eq!(cluster.ok("apply -f fleet"), "1 started, 2 unchanged\n");
    write("c -- sleep 601");
    assert_eq!(
        cluster.ok("apply -f fleet --allow-restart --healthy-for 0"),
        "0 started, 1 updated, 2 unchanged\n"
    );
    assert_eq!(cluster.services().iter().filter(|service| service.state == State::Protected).count(), 3);
}

#[test]
fn status_outwaits_a_cluster_that_is_silent_for_a_while() {
    // Longer than one try at the control daemons and one at the nodes.
    const SILENCE: Duration = Duration::from_secs(5);
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let for_all = |fault: &str| {
        for machine in ["c1", "c2", "c3", "n1", "n2", "n3"] {
            cluster.ok(&format!("dev fault {fault} {machine}"));
        }
    };
    for_all("pause");
    let status = cluster.command("status").stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    thread::sleep(SILENCE);
    for_all("resume");
    let output = status.wait_with_output().unwrap();
    assert!(output.status.success(), "{output:?}");
}
