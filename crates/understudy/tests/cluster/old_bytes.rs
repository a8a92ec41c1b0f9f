//! What becomes of a client's bytes that nothing has acknowledged, when it gives up or resets during a fault.

mod as_on_linux;
mod mixed_releases;

use std::io::{BufRead, BufReader, Write};
use std::net::{Ipv4Addr, TcpStream, UdpSocket};
use std::thread;
use std::time::Duration;

use control::health::State;
use lab::dev::{Lag, Lagging, Layout, Machine};
use rustix::process::{Signal, kill_process};

use crate::capture::Capture;
use crate::harness::{PROMISED_STALL, TestCluster, await_value, uninterrupted};

/// Greets, and remembers every word and datagram in the order of their reading. `?` asks for them all.
const RECORDER: &str = "
import selectors, socket
listener, sink = socket.create_server(('', 7000), backlog=4096), socket.socket(type=socket.SOCK_DGRAM)
sink.bind(('', 7000))
ready, seen = selectors.DefaultSelector(), []
ready.register(listener, 1), ready.register(sink, 1)
while True:
    for own in [key.fileobj for key, _ in ready.select()]:
        try:
            if own is listener:
                peer = listener.accept()[0]
                ready.register(peer, 1), peer.send(b'hello\\n')
                continue
            words = own.recv(4096).split()
            seen += [word for word in words if word != b'?']
            if b'?' in words: own.sendall(b' '.join(seen) + b'\\n')
        except OSError: words = []
        if not words and own is not listener: ready.unregister(own), own.close()
";
/// The same for words, with a thread for each connection. An old word takes it some work.
const THREADED_RECORDER: &str = "
import socket, threading, zlib
listener, seen = socket.create_server(('', 7000), backlog=4096), []
def serve(peer):
    try:
        peer.send(b'hello\\n')
        while words := peer.recv(4096).split():
            if b'old' in words[0]: zlib.compress(bytes(1 << 19))
            seen.extend(word for word in words if word != b'?')
            if b'?' in words: peer.sendall(b' '.join(seen) + b'\\n')
    except OSError: pass
    peer.close()
while True: threading.Thread(target=serve, args=listener.accept()[:1]).start()
";
const CLIENTS: usize = 24;
/// Bytes that have waited this long are stale, unless the service has held.
const LONG: Duration = PROMISED_STALL.saturating_add(Duration::from_secs(1));
/// For how long the clients that give up wait for an answer.
const TIMEOUT: Duration = Duration::from_millis(100);

fn start(nodes: u16, gateways: u16) -> TestCluster {
    start_recorder(RECORDER, nodes, gateways)
}

fn start_recorder(recorder: &str, nodes: u16, gateways: u16) -> TestCluster {
    let cluster = TestCluster::with(Layout { nodes, gateways, ..Layout::default() });
    run_recorder(&cluster, recorder);
    cluster.await_route_via(&Vec::from_iter(1..=gateways));
    cluster
}

fn run_recorder(cluster: &TestCluster, recorder: &str) {
    std::fs::write(cluster.scratch("recorder.py"), recorder).unwrap();
    cluster.ok("run recorder --copy recorder.py:/recorder.py -- /usr/bin/python3 -BS /recorder.py");
}

/// Delays all that the first gateway's machine sends to the three nodes.
fn delay_first_gateway(cluster: &TestCluster, delay_ms: u32) -> Lagging {
    let lag = Lag { delay_ms, jitter_ms: 0, duplicate_percent: 0 };
    cluster.lab.lag(Machine::Gateway(1), &[1, 2, 3].map(Machine::Node), lag).unwrap()
}

/// Each has its greeting unread, so closing it sends a reset.
fn greeted(cluster: &TestCluster, count: usize) -> Vec<TcpStream> {
    let first = cluster.connect("recorder", 7000);
    let connect = |_| {
        let stream = TcpStream::connect(first.peer_addr().unwrap()).unwrap();
        stream.set_read_timeout(first.read_timeout().unwrap()).unwrap();
        uninterrupted(|| stream.peek(&mut [0])).unwrap();
        stream
    };
    cluster.among_clients(|| (0..count).map(connect).collect())
}

/// These keep to one gateway, whatever becomes of the route.
fn greeted_through(cluster: &TestCluster, gateway: u16) -> Vec<TcpStream> {
    route_through(cluster, cluster.status("recorder").address, gateway, "");
    greeted(cluster, CLIENTS)
}

/// For the connections that are opened from now on. `options` are those of a route.
fn route_through(cluster: &TestCluster, server: Ipv4Addr, gateway: u16, options: &str) {
    let via = Machine::Gateway(gateway).address();
    let (first, last) = (10_000 * gateway, 10_000 * gateway + 9999);
    cluster.ok(&format!("dev exec -- ip route replace {server} via {via} table {gateway} {options}"));
    cluster.ok(&format!("dev exec -- ip rule add sport {first}-{last} table {gateway}"));
    let use_ports = || std::fs::write("/proc/sys/net/ipv4/ip_local_port_range", format!("{first} {last}"));
    cluster.among_clients(use_ports).unwrap();
}

/// Returns what each has said.
fn say(clients: &[TcpStream], word: &str) -> Vec<String> {
    let words = Vec::from_iter((0..clients.len()).map(|number| format!("{word}-{number}")));
    for (mut client, word) in clients.iter().zip(&words) {
        client.write_all(format!("{word}\n").as_bytes()).unwrap();
    }
    words
}

fn say_and_give_up(clients: Vec<TcpStream>, word: &str) -> Vec<String> {
    let words = say(&clients, word);
    thread::sleep(TIMEOUT);
    words
}

fn ask(mut client: &TcpStream) -> Vec<String> {
    client.write_all(b"?\n").unwrap();
    let answer = BufReader::new(client).lines().nth(1).unwrap().unwrap();
    answer.split_whitespace().map(String::from).collect()
}

/// All that the program has read, once requests have passed through every gateway in the route.
fn seen(cluster: &TestCluster) -> Vec<String> {
    Vec::from_iter(greeted(cluster, CLIENTS).iter().map(ask)).pop().unwrap()
}

#[track_caller]
fn assert_seen_once(seen: &[String], words: &[String]) {
    let wrong = Vec::from_iter(words.iter().filter(|word| seen.iter().filter(|it| it == word).count() != 1));
    assert!(wrong.is_empty(), "{} of {} were lost or repeated: {wrong:?}", wrong.len(), words.len());
}

#[test]
fn requests_before_a_reset_reach_the_program_through_a_drain_and_a_crash() {
    let cluster = start(5, 2);
    for (name, fault) in [("drained", "drain"), ("crashed", "dev fault kill")] {
        let primary = cluster.await_state("recorder", State::Protected).primary.unwrap();
        let mut clients = greeted(&cluster, 400);
        let mut patient = clients.split_off(clients.len() - CLIENTS);
        let mut words = Vec::new();
        thread::scope(|scope| {
            let striker = scope.spawn(|| {
                cluster.ok(&format!("{fault} {primary}"));
                say_and_give_up(std::mem::take(&mut patient), name)
            });
            while let Some(client) = clients.pop() {
                words.extend(say(&[client], &format!("{name}-{}", clients.len())));
                thread::sleep(Duration::from_millis(5));
            }
            words.extend(striker.join().unwrap());
        });
        assert_seen_once(&seen(&cluster), &words);
    }
}

#[test]
fn requests_before_a_reset_outlast_a_long_hold_and_go_ahead_of_newer_ones() {
    let cluster = start(3, 2);
    for name in ["no-majority", "standstill", "partition", "power-cut"] {
        let (old, new) = (greeted(&cluster, CLIENTS), greeted(&cluster, CLIENTS));
        let primary = cluster.await_state("recorder", State::Protected).primary.unwrap();
        let backup = if primary.to_string() == "n1" { "n2" } else { "n1" };
        let (faults, cures) = match name {
            "no-majority" => (
                vec![format!("pause {backup}"), format!("kill {primary}")],
                vec![format!("resume {backup}"), format!("restart {primary}")],
            ),
            "standstill" => (vec!["pause nodes".into()], vec!["resume nodes".into()]),
            "partition" => (vec!["isolate n1 n2 n3".into()], vec!["heal n1 n2 n3".into()]),
            _ => (vec!["kill nodes".into()], vec!["restart nodes".into()]),
        };
        faults.iter().for_each(|fault| _ = cluster.ok(&format!("dev fault {fault}")));
        let old_words = say_and_give_up(old, &format!("{name}-old"));
        thread::sleep(LONG);
        let new_words = say(&new, &format!("{name}-new"));
        cures.iter().for_each(|cure| _ = cluster.ok(&format!("dev fault {cure}")));

        new.iter().for_each(|client| _ = ask(client));
        let seen = seen(&cluster);
        let (earlier, later) = seen.split_at(seen.len() - CLIENTS);
        assert_seen_once(earlier, &old_words);
        assert_seen_once(later, &new_words);
    }
}

/// In each pair the abandoned connection has the higher descriptor.
fn assert_replay_keeps_its_order(recorder: &str) {
    let cluster = start_recorder(recorder, 3, 1);
    for (fault, cure) in [("pause", "resume"), ("kill", "restart")] {
        cluster.await_state("recorder", State::Protected);
        let pairs = [(); 2].map(|()| [(); 2].map(|()| greeted(&cluster, 1)));
        cluster.ok(&format!("dev fault {fault} nodes"));
        let (mut words, mut patient) = (Vec::new(), Vec::new());
        for [new, old] in pairs {
            words.extend(say_and_give_up(old, &format!("{fault}-old-{}", patient.len())));
            thread::sleep(2 * TIMEOUT);
            words.extend(say(&new, &format!("{fault}-new-{}", patient.len())));
            patient.extend(new);
        }
        cluster.ok(&format!("dev fault {cure} nodes"));
        patient.iter().for_each(|client| _ = ask(client));
        let seen = ask(&greeted(&cluster, 1)[0]);
        let place = |word| seen.iter().position(|it| it == word);
        assert_seen_once(&seen, &words);
        assert!(words.chunks(2).all(|pair| place(&pair[0]) < place(&pair[1])), "{seen:?}");
    }
}

#[test]
fn a_replay_keeps_its_order_in_a_server_that_uses_select() {
    assert_replay_keeps_its_order(&RECORDER.replace("DefaultSelector", "SelectSelector"));
}

#[test]
fn a_replay_keeps_its_order_in_a_server_with_threads() {
    assert_replay_keeps_its_order(THREADED_RECORDER);
}

#[test]
fn requests_before_a_reset_outlast_a_program_that_stands_still_until_it_is_replaced() {
    let cluster = start(3, 2);
    let primary = cluster.await_state("recorder", State::Protected).primary.unwrap();
    let clients = greeted(&cluster, CLIENTS);
    // The epoch that follows the greetings would find it standing still, before any request has come.
    thread::sleep(PROMISED_STALL / 2);
    for process in cluster.program_processes("recorder", primary) {
        kill_process(process, Signal::STOP).unwrap();
    }
    // A gateway dates a packet by its last look at its queue, and that must be after the last epoch.
    thread::sleep(PROMISED_STALL / 2);
    let words = say_and_give_up(clients, "last");
    assert_seen_once(&seen(&cluster), &words);
}

#[test]
fn requests_before_a_reset_reach_a_primary_that_its_gateways_have_to_go_round_to() {
    let cluster = start(3, 2);
    let primary = cluster.await_state("recorder", State::Protected).primary.unwrap();
    let clients = greeted(&cluster, CLIENTS);
    let ends = ["gateways".to_owned(), primary.to_string()].map(|name| [name.parse().unwrap()]);
    cluster.lab.partition(&ends[0], &ends[1]).unwrap();
    // A gateway dates a packet by its last look at its queue, and that must be after the last input.
    thread::sleep(PROMISED_STALL / 2);
    let words = say(&clients, "last");
    drop(clients);
    thread::sleep(PROMISED_STALL / 3);
    assert_seen_once(&seen(&cluster), &words);
    assert_eq!(cluster.status("recorder").primary, Some(primary));
}

#[test]
fn requests_before_a_reset_pass_an_idle_gateway_after_another_has_gone_round() {
    let cluster = start(3, 2);
    let primary = cluster.await_state("recorder", State::Protected).primary.unwrap();
    let [busy, idle] = [1, 2].map(|gateway| greeted_through(&cluster, gateway));
    // Until the greetings are confirmed, they too would show the second gateway that its way has failed.
    thread::sleep(PROMISED_STALL / 3);
    let ends = ["gateways".to_owned(), primary.to_string()].map(|name| [name.parse().unwrap()]);
    cluster.lab.partition(&ends[0], &ends[1]).unwrap();
    ask(&busy[0]);
    thread::sleep(PROMISED_STALL / 2);
    let words = say(&idle, "last");
    drop(idle);
    ask(&busy[1]);
    assert_seen_once(&seen(&cluster), &words);
}

/// Their first copies go to the primary that dies, and the gateway can't tell when any of them came.
#[test]
fn requests_before_a_reset_outlast_a_frozen_gateway_and_a_crash() {
    let cluster = start(3, 1);
    let primary = cluster.await_state("recorder", State::Protected).primary.unwrap();
    let clients = greeted(&cluster, CLIENTS);
    cluster.ok("dev fault pause nodes");
    cluster.ok("dev fault pause g1");
    let words = say_and_give_up(clients, "last");
    cluster.ok("dev fault resume g1");
    // A shorter standstill is no hold, and would count towards their age.
    thread::sleep(PROMISED_STALL);
    cluster.ok(&format!("dev fault kill {primary}"));
    for backup in ["n1", "n2", "n3"].into_iter().filter(|it| *it != primary.to_string()) {
        cluster.ok(&format!("dev fault resume {backup}"));
    }
    assert_seen_once(&seen(&cluster), &words);
}

#[test]
fn a_frozen_gateway_brings_no_abandoned_request_after_a_newer_one() {
    let cluster = start(3, 2);
    let clients = greeted(&cluster, CLIENTS);
    cluster.ok("dev fault pause g1");
    say_and_give_up(clients, "old");
    cluster.await_route_via(&[2]);
    thread::sleep(LONG);
    let newer = greeted(&cluster, 1);
    let new_words = say(&newer, "new");
    assert!(ask(&newer[0]).ends_with(&new_words));

    cluster.ok("dev fault resume g1");
    cluster.await_route_via(&[1, 2]);
    let seen = seen(&cluster);
    assert!(seen.ends_with(&new_words), "{seen:?}");
}

/// That gateway dates the newer request by the start of its freeze, which is before the older ones came to the other.
#[test]
fn no_abandoned_request_follows_a_newer_one_that_has_lain_in_a_frozen_gateway() {
    let cluster = start(3, 2);
    cluster.await_state("recorder", State::Protected);
    let [new, old] = [1, 2].map(|gateway| greeted_through(&cluster, gateway));
    cluster.ok("dev fault pause nodes");
    cluster.ok("dev fault pause g1");
    thread::sleep(2 * TIMEOUT);
    say_and_give_up(old, "old");
    let new_words = say(&new[..1], "new");
    cluster.ok("dev fault resume g1");
    // A shorter standstill is no hold, and no replay follows it.
    thread::sleep(PROMISED_STALL);
    cluster.ok("dev fault resume nodes");

    assert!(ask(&new[0]).ends_with(&new_words));
    let seen = ask(&greeted_through(&cluster, 2)[0]);
    assert!(seen.ends_with(&new_words), "{seen:?}");
}

/// The newer request follows at once, so the abandoned ones are far too young to be stale by their age.
#[test]
fn no_abandoned_request_follows_a_newer_one_after_a_moments_fault() {
    let cluster = start(5, 2);
    for (name, change) in [("frozen", None), ("drained", Some("drain")), ("crashed", Some("dev fault kill"))]
    {
        let primary = cluster.await_state("recorder", State::Protected).primary.unwrap();
        let [old, new] = [1, 2].map(|gateway| greeted_through(&cluster, gateway));
        if change.is_some() {
            cluster.lab.partition(&["g1".parse().unwrap()], &["nodes".parse().unwrap()]).unwrap();
        } else {
            cluster.ok("dev fault pause g1");
        }
        say_and_give_up(old, &format!("{name}-old"));
        let new_words = say(&new[..1], &format!("{name}-new"));
        assert!(ask(&new[0]).ends_with(&new_words));

        thread::scope(|scope| {
            if let Some(change) = change {
                let cluster = &cluster;
                scope.spawn(move || cluster.ok(&format!("{change} {primary}")));
                let has_moved = |it: &Option<_>| it.is_some_and(|it| it != primary);
                await_value(|| cluster.status("recorder").primary, has_moved);
            }
            cluster.ok(if change.is_some() { "dev fault heal g1" } else { "dev fault resume g1" });
        });
        let seen = ask(&greeted_through(&cluster, 1)[0]);
        assert!(seen.ends_with(&new_words), "{seen:?}");
    }
}

/// Neither gateway knows when its packets came, and the one with the newer request wakes first.
fn assert_two_frozen_gateways_undo_nothing(cluster: &TestCluster) {
    let [old, new] = [1, 2].map(|gateway| greeted_through(cluster, gateway));
    // A command would take so long that the requests could be stale by their age.
    let daemons = [1, 2].map(|gateway| cluster.processes(Machine::Gateway(gateway), "understudy"));
    let signal = |gateway: usize, signal| {
        daemons[gateway - 1].iter().for_each(|it| kill_process(*it, signal).unwrap())
    };
    thread::sleep(5 * TIMEOUT);
    signal(2, Signal::STOP);
    thread::sleep(TIMEOUT / 2);
    signal(1, Signal::STOP);
    thread::sleep(TIMEOUT / 2);
    say_and_give_up(old, "frozen-old");
    thread::sleep(TIMEOUT);
    let new_words = ["frozen-new".to_owned()];
    (&new[0]).write_all(b"frozen-new ?\n").unwrap();
    thread::sleep(TIMEOUT / 10);
    signal(2, Signal::CONT);
    assert!(BufReader::new(&new[0]).lines().nth(1).unwrap().unwrap().ends_with(&new_words[0]));
    thread::sleep(3 * TIMEOUT);
    signal(1, Signal::CONT);
    let seen = ask(&greeted_through(cluster, 1)[0]);
    assert!(seen.ends_with(&new_words), "{seen:?}");
}

#[test]
fn no_abandoned_request_follows_a_newer_one_when_both_have_lain_in_frozen_gateways() {
    assert_two_frozen_gateways_undo_nothing(&start(3, 2));
}

/// The old requests are stale, so their clients are probed. They give up and write by a quicker path while their answers
/// are on their way.
#[test]
fn no_abandoned_request_follows_a_newer_one_that_has_passed_the_answer_to_its_probe() {
    const PATH: Duration = Duration::from_millis(300);
    let cluster = TestCluster::with(Layout { nodes: 3, gateways: 2, ..Layout::default() });
    let _lagging = delay_first_gateway(&cluster, PATH.as_millis() as u32);
    run_recorder(&cluster, RECORDER);
    let service = cluster.await_state("recorder", State::Protected).address;
    // A client's own retransmission could be overtaken on that path, as on Linux.
    cluster.among_clients(|| std::fs::write("/proc/sys/net/ipv4/tcp_early_retrans", "0")).unwrap();
    route_through(&cluster, service, 1, "rto_min 20s");
    let (mut hasty, new) = (greeted(&cluster, 9), greeted_through(&cluster, 2));
    let patient = hasty.split_off(8);

    let ends = ["g1", "nodes"].map(|name| [name.parse().unwrap()]);
    cluster.lab.partition(&ends[0], &ends[1]).unwrap();
    let (old_words, awaited) = (say(&hasty, "old"), say(&patient, "awaited"));
    thread::sleep(2 * PATH);
    ask(&new[1]);
    let capture = Capture::start(&cluster.lab, Machine::Clients);
    let first = hasty[0].local_addr().unwrap();
    let has_answered = |packets: &Vec<_>| packets.contains(&first);
    let senders = || Vec::from_iter(capture.take().iter().map(|it| it.headers.source.into()));
    let new_words = thread::scope(|scope| {
        scope.spawn(|| cluster.lab.heal_all().unwrap());
        await_value(senders, has_answered);
        drop(hasty);
        say(&new[..1], "new")
    });
    ask(&new[0]);
    let seen = await_value(|| ask(&greeted(&cluster, 1)[0]), |seen| seen.contains(&awaited[0]));
    let place = |word| seen.iter().position(|it| it == word);
    assert_seen_once(&seen, &new_words);
    assert!(old_words.iter().all(|old| place(old) < place(&new_words[0])), "{seen:?}");
}

#[test]
fn an_idle_service_gets_from_a_frozen_gateway_only_what_its_clients_still_wait_for() {
    let cluster = start(3, 1);
    let (hasty, patient) = (greeted(&cluster, CLIENTS), greeted(&cluster, CLIENTS));
    let sender = datagram_sender(&cluster);
    cluster.ok("dev fault pause g1");
    sender.send(b"datagram").unwrap();
    say_and_give_up(hasty, "abandoned");
    let words = say(&patient, "awaited");
    thread::sleep(LONG);
    cluster.ok("dev fault resume g1");

    patient.iter().for_each(|client| _ = ask(client));
    let seen = seen(&cluster);
    assert_seen_once(&seen, &words);
    assert_eq!(seen.len(), words.len(), "{seen:?}");
}

fn datagram_sender(cluster: &TestCluster) -> UdpSocket {
    let socket = cluster.among_clients(|| UdpSocket::bind((Machine::Clients.address(), 0)).unwrap());
    socket.connect((cluster.status("recorder").address, 7000)).unwrap();
    socket
}

#[test]
fn datagrams_that_nothing_answers_outlast_a_drain_and_a_crash() {
    let cluster = start(5, 2);
    let (sender, mut sent) = (datagram_sender(&cluster), Vec::new());
    for (word, fault) in [("drained", "drain"), ("crashed", "dev fault kill")] {
        let primary = cluster.await_state("recorder", State::Protected).primary.unwrap();
        let reader = greeted(&cluster, 1);
        // To ask whether it has come would commit it. So the service is left in peace, before and after.
        thread::sleep(PROMISED_STALL / 6);
        sender.send(word.as_bytes()).unwrap();
        sent.push(word);
        thread::sleep(PROMISED_STALL);
        cluster.ok(&format!("{fault} {primary}"));
        assert_eq!(ask(&reader[0]), sent);
    }
}
