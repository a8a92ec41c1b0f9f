//! What the kernel itself costs for a call, a cut and a restore, on a host that runs nothing.
//!
//! `cargo bench -p kernel -- WORD` runs the cases whose names have that word.

#[allow(dead_code)]
#[path = "../tests/fuzz/caller.rs"]
mod caller;
#[allow(dead_code)]
#[path = "../tests/fuzz/fake_host.rs"]
mod fake_host;

use std::time::{Duration, Instant};

use kernel::{Kernel, Next, Tid};
use state::{MemoryRecords, RecordKey, RecordSink, Saved};
use syscalls::x86_64::Sysno::*;

use crate::caller::{Caller, SCRATCH};

/// Those of the reference load, among a few thousand that are idle.
const BUSY: usize = 64;
const IDLE: usize = 2000;
const DATA: u64 = SCRATCH + 0x1000;
const EVENTS: u64 = SCRATCH + 0x2000;

#[derive(Default)]
struct Tally {
    records: usize,
    bytes: usize,
}

impl RecordSink for Tally {
    fn put(&mut self, _: RecordKey, value: &[u8]) {
        (self.records, self.bytes) = (self.records + 1, self.bytes + value.len());
    }

    fn delete(&mut self, _: RecordKey) {
        self.records += 1;
    }
}

fn is_wanted(name: &str) -> bool {
    std::env::args().skip(1).filter(|word| !word.starts_with('-')).all(|word| name.contains(&word))
}

/// Prints the median over batches of rounds, each batch followed by a save that is not counted.
fn measure(caller: &mut Caller, name: &str, mut round: impl FnMut(&mut Caller, usize)) {
    const BATCH: usize = 64;
    let (began, mut samples) = (Instant::now(), Vec::new());
    while is_wanted(name) && began.elapsed() < Duration::from_millis(500) {
        let start = Instant::now();
        (0..BATCH).for_each(|index| round(caller, index));
        samples.push(start.elapsed() / BATCH as u32);
        caller.kernel.save_changes(&mut Tally::default());
    }
    samples.sort();
    samples.get(samples.len() / 2).inspect(|median| println!("{name:<56} {:>8} ns", median.as_nanos()));
}

/// A server whose epoll has the far end of each of these connections.
fn server(connections: usize) -> (Caller, u64, Vec<[u64; 2]>) {
    let mut caller = Caller::start();
    caller.host.machine.memory_limit = 4 << 30;
    let epoll = caller.call(epoll_create1, &[0]);
    let connections = Vec::from_iter((0..connections).map(|index| {
        let ends = caller.connect(1024 + index as u16);
        let event = caller.put(SCRATCH, &[1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0]);
        caller.call(epoll_ctl, &[epoll, 1, ends[1], event]);
        ends
    }));
    (caller, epoll, connections)
}

fn next_thread(caller: &mut Caller) -> Tid {
    caller.kernel.poll_runnable(&mut caller.host).expect("a thread can run")
}

fn simple_calls(caller: &mut Caller) {
    measure(caller, "getpid", |caller, _| _ = caller.call(getpid, &[]));
    measure(caller, "clock_gettime", |caller, _| _ = caller.call(clock_gettime, &[1, DATA]));
    measure(caller, "futex wake, of nobody", |caller, _| _ = caller.call(futex, &[DATA, 129, 1]));
    let file = caller.open("/var/log/server.log");
    measure(caller, "pwrite of 256 bytes", |caller, _| _ = caller.call(pwrite64, &[file, DATA, 256]));
    measure(caller, "pread of 256 bytes", |caller, _| _ = caller.call(pread64, &[file, DATA, 256]));
    measure(caller, "fstat", |caller, _| _ = caller.call(fstat, &[file, DATA]));
    measure(caller, "stat of three names", |caller, _| _ = caller.call(stat, &[SCRATCH, DATA]));
    measure(caller, "open and close", |caller, _| {
        let file = caller.call(open, &[SCRATCH, 0]);
        caller.call(close, &[file]);
    });
    measure(caller, "mmap and munmap", |caller, _| {
        let memory = caller.map(1 << 16);
        caller.call(munmap, &[memory, 1 << 16]);
    });
}

fn request(caller: &mut Caller, epoll: u64, [client, server]: [u64; 2]) {
    caller.call(write, &[client, DATA, 256]);
    caller.call(epoll_wait, &[epoll, EVENTS, 64, 0]);
    caller.call(recvfrom, &[server, DATA, 4096]);
    caller.call(sendto, &[server, DATA, 256]);
    caller.call(read, &[client, DATA, 4096]);
}

fn sockets(caller: &mut Caller, epoll: u64, connections: &[[u64; 2]]) {
    let busy = |index: usize| connections[index % BUSY * (connections.len() / BUSY)];
    measure(caller, "request over loopback: 5 calls, both ends", |caller, index| {
        request(caller, epoll, busy(index))
    });
    measure(caller, "recv that would block", |caller, index| {
        caller.trap(caller.tid, recvfrom, &[busy(index)[1], DATA, 4096, 0x40]);
    });
    let event = caller.put(SCRATCH, &[1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0]);
    measure(caller, "epoll_ctl", |caller, index| {
        _ = caller.call(epoll_ctl, &[epoll, 3, busy(index)[1], event])
    });
    measure(caller, "epoll_wait with no news", |caller, _| {
        _ = caller.call(epoll_wait, &[epoll, EVENTS, 64, 0])
    });

    let polled = Vec::from_iter((0..BUSY).flat_map(|index| (busy(index)[1] | 1 << 32).to_le_bytes()));
    let list = caller.put(EVENTS, &polled);
    measure(caller, "poll of 64", |caller, _| _ = caller.call(poll, &[list, BUSY as u64, 0]));
    measure(caller, "poll of 64 that sleeps for 1 ms", |caller, _| {
        caller.trap(caller.tid, poll, &[list, BUSY as u64, 1]);
        caller.host.now = caller.host.now + Duration::from_millis(1);
        caller.kernel.advance(&mut caller.host);
        next_thread(caller);
    });
    let no_time = caller.put(SCRATCH, &[0; 16]);
    measure(caller, "select of 64", |caller, _| {
        let set = caller.put(EVENTS, &[[0; 8], [255; 8]].concat());
        caller.call(select, &[128, set, 0, 0, no_time]);
    });
    measure(caller, "connection: 8 calls, both ends", |caller, index| {
        caller
            .connect(20_000 + index as u16)
            .into_iter()
            .for_each(|end| _ = caller.trap(caller.tid, close, &[end]));
        caller.host.now = caller.host.now + Duration::from_secs(2);
        caller.kernel.advance(&mut caller.host);
    });
    measure(caller, "a low descriptor closed, and two made", |caller, _| {
        caller.call(close, &[0]);
        let [_, high] = [(); 2].map(|()| caller.call(dup, &[1]));
        caller.call(close, &[high]);
    });

    if is_wanted("cut") {
        const CUTS: usize = 20_000;
        let (mut tally, mut took) = (Tally::default(), Duration::ZERO);
        for cut in 0..CUTS {
            (0..4).for_each(|index| request(caller, epoll, busy(4 * cut + index)));
            let start = Instant::now();
            caller.kernel.save_changes(&mut tally);
            took += start.elapsed();
        }
        let (name, took) = ("cut after 4 requests", took.as_nanos() / CUTS as u128);
        println!("{name:<56} {took:>8} ns, {} records, {} bytes", tally.records / CUTS, tally.bytes / CUTS);
    }
}

fn threads(caller: &mut Caller) {
    const THREAD: u64 = 0x1_0f00;
    // Each has a word to sleep on, and the others sleep for good.
    let words = caller.put(EVENTS, &[0; 12]);
    for _ in 0..100 {
        caller.call(clone, &[THREAD, DATA]);
        let thread = next_thread(caller);
        caller.trap(thread, futex, &[words + 8, 128]);
    }
    caller.call(clone, &[THREAD, DATA]);
    let pair = [caller.tid, next_thread(caller)];
    caller.trap(pair[1], futex, &[words + 4, 128]);
    measure(caller, "futex hand-over: wake, wait and resume", |caller, index| {
        let (own, other) = (index % 2, 1 - index % 2);
        caller.trap(pair[own], futex, &[words + 4 * other as u64, 129, 1]);
        assert_eq!(caller.trap(pair[own], futex, &[words + 4 * own as u64, 128]), Next::Leave);
        next_thread(caller);
    });
}

fn processes(caller: &mut Caller, descriptors: &str) {
    let program = caller.put(SCRATCH, b"/program\0");
    for (name, executes) in [("fork, exit and wait", false), ("fork, execve, exit and wait", true)] {
        measure(caller, &format!("{name}, {descriptors}"), |caller, _| {
            let (parent, pid) = (caller.tid, caller.call(fork, &[]));
            let child = next_thread(caller);
            if executes {
                caller.trap(child, execve, &[program]);
                next_thread(caller);
            }
            caller.trap(child, exit_group, &[0]);
            while caller.kernel.deadline().is_some_and(|due| due <= caller.host.now) {
                caller.kernel.advance(&mut caller.host);
                caller.kernel.poll_runnable(&mut caller.host);
            }
            caller.trap(parent, wait4, &[pid]);
        });
    }
}

fn restore(name: &str, make: impl FnOnce() -> Caller) {
    if is_wanted(name) {
        let (mut caller, mut records) = (make(), MemoryRecords::default());
        caller.kernel.save_changes(&mut records);
        let start = Instant::now();
        let mut kernel = Kernel::restore(&records).expect("what was saved loads");
        kernel.resume_after_takeover(caller.host.now);
        let (took, bytes) = (start.elapsed(), records.0.values().map(Vec::len).sum::<usize>());
        let (records, counted) = (records.0.len(), kernel.object_bytes() >> 20);
        println!("{name:<56} {took:>8.1?}, {records} records, {} MB; counts as {counted} MB", bytes >> 20);
    }
}

fn main() {
    let (mut caller, epoll, connections) = server(BUSY + IDLE);
    threads(&mut caller);
    simple_calls(&mut caller);
    sockets(&mut caller, epoll, &connections);
    processes(&mut caller, "4,000 descriptors");
    processes(&mut server(8).0, "20 descriptors");
    restore("restore of 15,000 sockets", || server(7500).0);
    restore("restore of two million files, copying their records", || {
        let mut caller = server(0).0;
        for number in 0..2_000_000 {
            let path = caller.put(SCRATCH, format!("job-{number:09}\0").as_bytes());
            caller.call(mknod, &[path, 0o100644]);
        }
        caller
    });
}
