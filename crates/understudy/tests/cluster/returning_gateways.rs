//! A gateway that comes back does no harm, however often it does, and whatever it has kept.

use std::io::{Read, Write};
use std::net::Shutdown;
use std::thread;
use std::time::{Duration, Instant};

use lab::dev::Layout;
use lab::load::Plan;

use crate::harness::{PATIENCE, PROMISED_STALL, TestCluster, assert_unharmed, await_value, light_load};

/// Says how many bytes it has read, and how many of them were not zero.
const COUNTER: &str = "
import socket, time
stream = socket.create_server(('', 7000)).accept()[0]
zeros, total, others = bytes(1 << 18), 0, 0
while some := stream.recv(len(zeros)):
    total += len(some)
    others += 0 if zeros.startswith(some) else len(some) - some.count(0)
stream.sendall(b'%d %d' % (total, others))
stream.close()
time.sleep(600)
";

#[test]
fn what_a_paused_gateway_has_kept_for_4_gib_is_not_taken_for_new() {
    const WRAP: usize = 1 << 32;
    const MARK: [u8; 1000] = [7; 1000];
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    std::fs::write(cluster.scratch("counter.py"), COUNTER).unwrap();
    cluster.ok(
        "run counter --durability memory --copy counter.py:/counter.py -- /usr/bin/python3 -BS /counter.py",
    );
    cluster.ok("dev fault pause g2");
    cluster.await_route_via(&[1]);
    let mut stream = cluster.connect("counter", 7000);
    stream.set_write_timeout(Some(PATIENCE)).unwrap();
    stream.set_nodelay(true).unwrap();

    // The last route stays, so the mark's first copy lies in g1.
    cluster.ok("dev fault pause g1");
    stream.write_all(&MARK).unwrap();
    cluster.ok("dev fault resume g2");
    let zeros = vec![0; 1 << 20];
    stream.write_all(&zeros[MARK.len()..]).unwrap();
    (1..WRAP / zeros.len()).for_each(|_| stream.write_all(&zeros).unwrap());
    let unacknowledged = || cluster.ok("dev exec -- ss --tcp --no-header dport = 7000");
    await_value(unacknowledged, |line| line.split_whitespace().nth(2) == Some("0"));

    cluster.ok("dev fault resume g1");
    cluster.await_route_via(&[1, 2]);
    stream.write_all(&zeros[..MARK.len()]).unwrap();
    stream.shutdown(Shutdown::Write).unwrap();
    let mut counts = String::new();
    stream.read_to_string(&mut counts).unwrap();
    assert_eq!(counts, format!("{} {}", WRAP + MARK.len(), MARK.len()));
}

/// The faults don't wait for the route, and their period is one that a client's tries keep meeting.
#[test]
fn a_gateway_that_flaps_by_the_clock_stalls_no_client() {
    const DOWN: Duration = Duration::from_millis(330);
    const UP: Duration = Duration::from_millis(280);
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let load = cluster.load(&[cluster.run_redis("kv", "")], Plan { connections: 32, ..light_load() });
    let mut next = Instant::now();
    for (fault, cure) in [[("kill", "restart"); 12], [("pause", "resume"); 12]].concat() {
        for (step, length) in [(fault, DOWN), (cure, UP)] {
            cluster.ok(&format!("dev fault {step} g1"));
            next += length;
            thread::sleep(next.saturating_duration_since(Instant::now()));
        }
    }
    cluster.await_route_via(&[1, 2]);
    load.wait_for_answers(200).unwrap();
    assert_unharmed(load);
}

/// Linux sends again after about 6.5 s, and then after 13. A second client has the guide's setting.
#[test]
fn a_client_goes_on_soon_after_seconds_with_no_gateway() {
    const OUTAGE: Duration = Duration::from_millis(7500);
    const SETTING: &str = "/proc/sys/net/ipv4/tcp_rto_max_ms";
    let cluster = TestCluster::with(Layout { nodes: 3, gateways: 1, ..Layout::default() });
    cluster.run_redis("kv", "");
    let usual = cluster.connect("kv", 6379);
    let has_setting = cluster.among_clients(|| std::fs::write(SETTING, "1000").is_ok());
    let capped = cluster.connect("kv", 6379);
    cluster.ok("dev fault kill g1");
    [&usual, &capped].into_iter().for_each(|mut stream| stream.write_all(b"PING\r\n").unwrap());
    thread::sleep(OUTAGE);
    cluster.ok("dev fault restart g1");

    let returned = Instant::now();
    let [capped, usual] = [capped, usual].map(|mut stream| {
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream.read_exact(&mut [0; b"+PONG\r\n".len()]).unwrap();
        returned.elapsed()
    });
    assert!(capped <= PROMISED_STALL || !has_setting, "with its timer capped it waited {capped:.1?} more");
    assert!(usual <= OUTAGE + PROMISED_STALL, "no back-off makes it wait {usual:.1?} more");
    let seen = format!("it waited {usual:.1?} more, and one with the guide's setting {capped:.1?}");
    known_bug::may_show("client-back-off", if usual <= PROMISED_STALL { Ok(()) } else { Err(seen) });
}

#[test]
fn a_gateway_that_reaches_no_node_is_not_taken_for_dead() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let load = cluster.load(&[cluster.run_redis("kv", "")], light_load());
    load.outage_begins();
    cluster.ok("dev fault pause nodes");
    let troubles = || cluster.fleet().parts.troubles().concat();
    await_value(troubles, |troubles| troubles.contains("g1 runs but is out of touch"));
    await_value(|| cluster.ok("gateways"), |table| table.contains("out of touch"));
}
