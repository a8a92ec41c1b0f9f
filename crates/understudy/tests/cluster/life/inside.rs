//! `exec`, `kill` and `cp`.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Instant;

use control::health::State;
use lab::dev::{Layout, Machine};
use rustix::process::{Pid, Signal, kill_process};

use super::{three_nodes, through_a_failover, with_a_failover};
use crate::harness::{PATIENCE, TestCluster, await_value, machine};
use crate::moves::{Steady, assert_answers_in_time, prepare};

fn nginx_configuration(answer: &str) -> String {
    let temporary =
        ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(|it| format!("{it}_temp_path /tmp/{it};"));
    format!(
        "daemon off; pid /tmp/nginx.pid; error_log stderr; events {{}} http {{ {} log_format bare $uri; \
         access_log /tmp/access.log bare; server {{ listen 80; return 200 '{answer} $uri'; }} }}",
        temporary.concat()
    )
}

#[test]
fn nginx_is_reconfigured_and_its_log_rotated_through_failovers() {
    let cluster = three_nodes();
    fs::write(cluster.scratch("nginx.conf"), nginx_configuration("old")).unwrap();
    cluster.ok("run web -m 200M --release /etc/nginx --copy nginx.conf:/etc/nginx/nginx.conf -- nginx");
    let (address, clients) =
        (cluster.connect("web", 80).peer_addr().unwrap(), cluster.lab.network(Machine::Clients).unwrap());
    // As on Linux, nginx's old workers close their idle connections, so each request has its own.
    let fetch = move |path: &str| {
        let (mut stream, mut answer) =
            (clients.within(|| Ok(TcpStream::connect(address)?)).unwrap(), String::new());
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        write!(stream, "GET /{path} HTTP/1.0\r\n\r\n")
            .and_then(|()| stream.read_to_string(&mut answer))
            .unwrap();
        answer
            .split_once("\r\n\r\n")
            .expect("there is no answer")
            .1
            .strip_suffix(&format!(" /{path}"))
            .unwrap()
            .to_owned()
    };
    let fetch = std::sync::Arc::new(fetch);
    let client = Steady::start({
        let fetch = fetch.clone();
        move |number| assert!(["old", "new"].contains(&fetch(&number.to_string()).as_str()))
    });

    fs::write(cluster.scratch("nginx.conf"), nginx_configuration("new")).unwrap();
    through_a_failover(&cluster, "web", "cp nginx.conf web:/etc/nginx/");
    assert_eq!(fetch("x"), "old");
    through_a_failover(&cluster, "web", "exec web -- nginx -s reload");
    await_value(|| fetch("x"), |answer| answer == "new");

    // A second `mv` would fail, and so would the command.
    through_a_failover(&cluster, "web", "exec web -- mv /tmp/access.log /tmp/access.log.1");
    through_a_failover(&cluster, "web", "kill -s USR1 web");
    through_a_failover(&cluster, "web", "update web --memory 1G");
    assert_eq!(cluster.ok("exec web -- awk '/MemTotal/ { print $2 }' /proc/meminfo"), "1048576\n");
    client.await_more();
    client.assert_unharmed();

    let logs =
        ["/tmp/access.log.1", "/tmp/access.log"].map(|log| cluster.ok(&format!("exec web -- cat {log}")));
    let mut numbers = Vec::from_iter(
        logs.iter().flat_map(|log| log.lines()).filter_map(|line| line[1..].parse::<usize>().ok()),
    );
    numbers.sort();
    assert!(
        !logs[1].is_empty() && numbers.iter().copied().eq(0..numbers.len()),
        "a request was logged twice, or never"
    );
    assert_eq!(cluster.status("web").restarts, 0);
}

#[test]
fn sessions_go_on_through_failovers_and_commands_happen_once() {
    let cluster = three_nodes();
    cluster.ok("run box -e WHERE=inside -w /tmp -- sleep infinity");
    let spawn =
        |arguments| cluster.command(arguments).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let (mut shell, mut echo) = (spawn("exec -it box -- bash --norc"), spawn("exec -i box -- cat"));
    let mut screen = BufReader::new(shell.stdout.take().unwrap()).lines().map(Result::unwrap);
    let mut type_and_see = |keys: &str, wanted: &str| {
        shell.stdin.as_ref().unwrap().write_all(keys.as_bytes()).unwrap();
        assert!(screen.any(|line| line.ends_with(wanted)), "{wanted} was never shown");
    };
    type_and_see("kept=$((6 * 7)); echo $WHERE $PWD $(tty)\n", "inside /tmp /dev/pts/0");

    let address = cluster.status("box").address;
    let is_over = &AtomicBool::new(false);
    let (mut to_echo, mut from_echo) = (echo.stdin.take().unwrap(), echo.stdout.take().unwrap());
    let line = |number: usize| format!("{number}\n").repeat(1000);
    let (appended, sent, echoed) = thread::scope(|scope| {
        // If a failover fails the test, nothing else ends these threads.
        let deadline = Instant::now() + 3 * PATIENCE;
        let until_over =
            move || (0..).take_while(move |_| !is_over.load(Ordering::Relaxed) && Instant::now() < deadline);
        let cluster = &cluster;
        let append = move |number| cluster.ok(&format!("exec box -- sh -c 'echo {number} >> ledger'"));
        let appended = scope.spawn(move || until_over().map(append).count());
        let sent = scope
            .spawn(move || until_over().map(|it| to_echo.write_all(line(it).as_bytes()).unwrap()).count());
        let echoed = scope.spawn(move || std::io::read_to_string(&mut from_echo).unwrap());
        (0..3).for_each(|_| {
            with_a_failover(cluster, "box", |kill| {
                kill();
                assert_answers_in_time(cluster, address);
            })
        });
        is_over.store(true, Ordering::Relaxed);
        (appended.join().unwrap(), sent.join().unwrap(), echoed.join().unwrap())
    });
    assert!(echoed == String::from_iter((0..sent).map(line)), "the stream came back changed");
    assert!(echo.wait().unwrap().success());
    let ledger = String::from_iter((0..appended).map(|number| format!("{number}\n")));
    assert_eq!(cluster.ok("exec box -- cat ledger"), ledger);

    type_and_see("echo is $kept; sh -c 'echo now $0; exec sleep 600' asleep\n", "now asleep");
    type_and_see("\x03echo still $kept\n", "still 42");
    shell.stdin.as_ref().unwrap().write_all(b"exit 7\n").unwrap();
    assert_eq!(shell.wait().unwrap().code(), Some(7));
}

/// The program takes away each file that it is given, so a second copying would show as a second file.
#[test]
fn a_signal_a_copy_and_an_update_each_happen_once_through_a_failover() {
    const COUNTER: &str = "import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
print('seen start', flush=True)
while True:
    if signal.sigtimedwait([signal.SIGUSR1], 0.01): print('seen signal', flush=True)
    if os.path.exists('/tmp/parcel'): os.remove('/tmp/parcel'); print('seen file', flush=True)";
    let cluster = three_nodes();
    fs::write(cluster.scratch("counter.py"), COUNTER).unwrap();
    fs::write(cluster.scratch("parcel"), "contents").unwrap();
    cluster.ok("run counter --copy counter.py:/counter.py -- /usr/bin/python3 /counter.py");
    let mut expected = Vec::new();
    let mut expect = |effect: &'static str| {
        expected.push(effect);
        let effects = || {
            Vec::from_iter(
                cluster
                    .ok("logs counter")
                    .lines()
                    .filter_map(|it| Some(it.strip_prefix("seen ")?.to_owned())),
            )
        };
        assert_eq!(await_value(effects, |seen| seen.len() >= expected.len()), expected);
    };
    expect("start");
    for (command, effect) in [
        ("update counter --allow-restart -e CHANGED=yes", "start"),
        ("kill -s USR1 counter", "signal"),
        ("cp parcel counter:/tmp/parcel", "file"),
    ] {
        through_a_failover(&cluster, "counter", command);
        expect(effect);
    }
    // Whatever was repeated comes before this.
    cluster.ok("restart counter");
    expect("start");
}

#[test]
fn a_copy_that_is_interrupted_leaves_all_of_its_files_or_none() {
    let cluster = TestCluster::with(Layout { nodes: 3, link_mbit: Some(100), ..Layout::default() });
    let backup = {
        cluster.ok("run box -- sleep infinity");
        machine(cluster.await_state("box", State::Protected).backups[0])
    };
    prepare(&cluster, "mkdir tree; for name in $(seq 20); do head -c 1M /dev/urandom > tree/$name; done");
    let before = cluster.bytes_received(backup);
    let mut copy = cluster.command("cp tree box:/tmp").spawn().unwrap();
    await_value(|| cluster.bytes_received(backup) - before, |bytes| *bytes > 4 << 20);
    copy.kill().and_then(|()| copy.wait()).unwrap();
    let count = || cluster.ok("exec box -- sh -c 'cat /tmp/tree/* | wc -c'").trim().parse::<u64>().unwrap();
    assert!([0, 20 << 20].contains(&count()));
    cluster.ok("cp tree box:/tmp");
    assert_eq!(count(), 20 << 20);
}

#[test]
fn commands_and_copies_do_as_dockers_do() {
    let cluster = three_nodes();
    cluster.ok("run box --user daemon -w /srv -- sleep infinity");
    let output = cluster.command("exec box -- sh -c 'id -un; echo oops >&2; cat; exit 3'").output().unwrap();
    assert_eq!(
        (output.status.code(), &output.stdout[..], &output.stderr[..]),
        (Some(3), &b"daemon\n"[..], &b"oops\n"[..])
    );
    assert_eq!(cluster.ok("exec -u root -w /etc -e A=b box -- sh -c 'echo $(id -u) $PWD $A'"), "0 /etc b\n");
    assert_eq!(cluster.command("exec box -- no-such-command").output().unwrap().status.code(), Some(127));
    cluster.refused("exec -u nobody-at-all box -- true", "nobody-at-all");
    let mut sleeper =
        cluster.command("exec box -- sh -c 'echo; exec sleep 600'").stdout(Stdio::piped()).spawn().unwrap();
    sleeper.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
    kill_process(Pid::from_child(&sleeper), Signal::INT).unwrap();
    assert_eq!(sleeper.wait().unwrap().code(), Some(130));

    prepare(
        &cluster,
        "mkdir -p site/deep clash/deep/file; echo one > site/deep/file; ln -s deep/file site/link; chown -R 1234:56 site; touch clash/a",
    );
    for arguments in ["site box:renamed", "site box:/tmp", "-a site/. box:/var/tmp"] {
        cluster.ok(&format!("cp {arguments}"));
    }
    let owners = cluster.ok("exec box -- stat -L -c %u:%g renamed/link /tmp/site/deep /var/tmp/deep/file");
    assert_eq!(owners, "1:1\n1:1\n1234:56\n");
    cluster.ok("exec box -- sh -c 'echo two >> renamed/link'");
    cluster.refused("cp clash/. box:renamed", "renamed/deep/file: Not a directory");
    cluster.refused("cp site box:/no/such/folder", "No such file");
    assert_eq!(BTreeSet::from_iter(cluster.ok("exec box -- ls renamed").lines()), ["deep", "link"].into());

    // A command doesn't keep a service alive, or outlive it.
    let mut sleeper =
        cluster.command("exec box -- sh -c 'echo; exec sleep 600'").stdout(Stdio::piped()).spawn().unwrap();
    sleeper.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
    cluster.ok("kill box");
    assert_eq!(cluster.await_state("box", State::Exited).exit_status, Some(137));
    assert_eq!(sleeper.wait().unwrap().code(), Some(137));
    cluster.refused("exec box -- true", "not running");
    cluster.ok("cp clash/a box:");
    cluster.ok("start box");
    assert_eq!(cluster.ok("exec box -- cat a renamed/deep/file"), "one\ntwo\n");
}

#[test]
fn what_a_program_cannot_reach_or_see_fails_at_once_or_is_named() {
    let cluster = three_nodes();
    // The resolver would wait for two minutes.
    fs::write(cluster.scratch("resolv.conf"), "nameserver 198.51.100.53\noptions timeout:30 attempts:4\n")
        .unwrap();
    let private = tempfile::NamedTempFile::new_in("/etc").unwrap();
    let script = format!("cat {}; timeout 20 getent hosts db.test; echo lookup $?", private.path().display());
    cluster.ok("run box --copy resolv.conf:/etc/resolv.conf -- sleep infinity");
    let inside = cluster.ok(&format!("exec box -- sh -c '{script}'"));
    let alone = cluster
        .command(&format!("sandbox --copy resolv.conf:/etc/resolv.conf -- sh -c '{script}'"))
        .output()
        .unwrap();
    assert_eq!((inside.as_str(), &alone.stdout[..]), ("lookup 2\n", &b"lookup 2\n"[..]));
    for told in [cluster.ok("logs box"), String::from_utf8(alone.stderr).unwrap()] {
        assert!(
            told.contains(&format!("can't see {}, which is private", private.path().display())),
            "{told}"
        );
    }
    cluster.refused("run small -m 512 -- true", "512 bytes");
}

#[test]
fn what_a_command_has_left_running_does_not_pass_for_the_program() {
    let cluster = three_nodes();
    cluster.ok("run app -- sh -c 'until [ -e /tmp/end ]; do sleep 0.1; done'");
    cluster.ok("exec app -- sh -c 'sleep 600 & setsid sleep 600 &'");
    with_a_failover(&cluster, "app", |kill| kill());
    fs::write(cluster.scratch("end"), "").unwrap();
    cluster.ok("cp end app:/tmp/end");
    assert_eq!(cluster.await_state("app", State::Exited).exit_status, Some(0));
}

#[test]
fn a_link_that_is_copied_out_keeps_every_byte_of_its_target() {
    let cluster = three_nodes();
    cluster.ok("run app -- sleep 600");
    for (number, target) in
        ["/", "http://host/./x/", &"a//".repeat(40), &"b".repeat(100)].into_iter().enumerate()
    {
        cluster.ok(&format!("exec app -- ln -s {target} /tmp/{number}"));
        cluster.ok("cp app:/tmp .");
        assert_eq!(fs::read_link(cluster.scratch(&format!("tmp/{number}"))).unwrap().as_os_str(), target);
    }
}

#[test]
fn a_command_has_not_succeeded_until_its_filters_have_ended_nor_if_its_reader_leaves() {
    let cluster = three_nodes();
    cluster.ok("run box -- sleep infinity");
    let sorted = cluster.ok("exec box -- bash -c 'exec > >(sleep 0.2; sort -n); seq 1000'");
    assert_eq!(sorted.lines().count(), 1000);
    let daemon = cluster.command("exec box -- sh -c 'sleep 600 &'").output().unwrap();
    assert!(
        daemon.status.success() && String::from_utf8_lossy(&daemon.stderr).contains("has left a process")
    );
    let (_, unread) = std::io::pipe().unwrap();
    let cut_short = cluster.command("exec box -- sh -c 'echo begun; sleep 600'").stdout(unread).status();
    assert_eq!(cut_short.unwrap().code(), Some(141));
}

#[test]
fn a_filter_is_waited_for_though_it_sleeps_and_one_that_is_cut_off_fails_the_command() {
    let cluster = three_nodes();
    cluster.ok("run box -- sleep infinity");
    assert_eq!(
        cluster.ok("exec box -- bash -c 'exec > >(all=$(cat); sleep 4; echo $all); seq 3'"),
        "1 2 3\n"
    );
    let steady = "exec box -- sh -c 'for it in 1 2 3 4 5 6; do sleep 0.7; printf $it; done &'";
    assert_eq!(cluster.ok(steady), "123456");
    let held_open = "exec box -- bash -c 'exec > >(sort); seq 3; sleep 600 &'";
    assert_eq!(cluster.command(held_open).output().unwrap().status.code(), Some(141));
}

#[test]
fn a_command_that_starts_a_daemon_succeeds_though_that_reads_a_pipe_or_keeps_writing() {
    let cluster = three_nodes();
    cluster.ok("run box -- sleep infinity");
    cluster.ok("exec box -- sh -c 'sleep 600 | tee /tmp/log &'");
    cluster.ok("exec box -- sh -c 'echo secret | (read it; sleep 600) & echo begun > /dev/stderr'");
    let output = cluster.ok("exec box -- sh -c 'seq 30000; while sleep 0.2; do echo tick; done &'");
    assert!(output.contains("\n30000\ntick\n"));
}

#[test]
fn a_filter_is_waited_for_however_the_command_has_fed_it() {
    let cluster = three_nodes();
    cluster.ok("run box -- sleep infinity");
    assert_eq!(cluster.ok("exec box -- bash -c 'seq 2 > >(sort | (sleep 3; cat)); true'"), "1\n2\n");
    let unnamed = "pipe R, W; if (fork) { syswrite W, 7; exec q(true) } open STDIN, q(<&R); close W; sleep 3; print <STDIN>";
    assert_eq!(cluster.ok(&format!("exec box -- perl -e '$^F = 9; {unnamed}'")), "7");
}
