//! Forked workers that use a large table keep up with their clients, before a failover and after it.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::thread;
use std::time::{Duration, Instant};

use control::health::State;
use lab::dev::Layout;

use crate::excuses::in_time;
use crate::harness::{TestCluster, await_value};
use crate::moves::prepare;

const BEFORE_THE_CRASH: Duration = Duration::from_secs(4);
const IN_ALL: Duration = Duration::from_secs(10);
const SLOWEST: Duration = Duration::from_secs(40);

#[test]
#[cfg_attr(feature = "few-cores", ignore = "needs four cores")]
fn workers_keep_up_with_a_sparse_table() {
    assert_eq!(verdict_across_a_crash("sparse 200", 16, 1000), Ok(()));
}

#[test]
#[cfg_attr(feature = "few-cores", ignore = "needs four cores")]
fn workers_keep_up_with_a_table_that_was_rewritten_between_their_forks() {
    known_bug::may_show("workers-outgrow-their-copies", verdict_across_a_crash("diverged 200", 24, 1000));
}

#[test]
#[cfg_attr(feature = "few-cores", ignore = "needs four cores")]
fn a_crowd_that_writes_all_over_a_shared_heap_keeps_up() {
    known_bug::may_show("workers-map-a-shared-heap", verdict_across_a_crash("shared 800", 200, 2000));
}

/// Each worker has one client, and together those ask at this rate.
fn verdict_across_a_crash(table: &str, workers: u32, rate: u32) -> Result<(), String> {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    prepare(&cluster, "cc -O2 -w -o workers $PROGRAMS/table_workers.c");
    cluster.ok(&format!("run table --copy workers:/workers -- /workers {table} {workers}"));
    await_value(|| cluster.ok("logs table"), |logs| logs.contains("ready"));
    let clients = Vec::from_iter((0..workers).map(|_| cluster.connect("table", 7000)));
    let primary = cluster.await_state("table", State::Protected).primary.unwrap();
    let (began, pause) = (Instant::now(), Duration::from_secs(1) / rate);
    let longest = thread::scope(|scope| {
        let ask = |(place, client)| {
            scope.spawn(move || longest_wait(client, began + pause * place, pause * workers))
        };
        let asking = Vec::from_iter((0..).zip(clients).map(ask));
        thread::sleep(BEFORE_THE_CRASH);
        cluster.ok(&format!("dev fault kill {primary}"));
        asking.into_iter().map(|it| it.join().unwrap()).max().unwrap()
    });
    println!("longest wait: {longest:.1?}");
    in_time("a request", longest, SLOWEST)
}

/// A request waits from when it is due. Those that fall due behind it go together, once it is answered.
fn longest_wait(mut client: TcpStream, began: Instant, pause: Duration) -> Duration {
    client.set_read_timeout(Some(SLOWEST)).unwrap();
    let (mut due, mut longest) = (began, Duration::ZERO);
    while due < began + IN_ALL {
        thread::sleep(due.saturating_duration_since(Instant::now()));
        let mut letters = vec![b'?'; 1 + due.elapsed().div_duration_f64(pause) as usize];
        client.write_all(&letters).unwrap();
        client.read_exact(&mut letters).unwrap();
        assert!(letters.iter().all(|letter| *letter == b'+'), "a worker found a wrong page");
        longest = longest.max(due.elapsed());
        due += pause * letters.len() as u32;
    }
    longest
}
