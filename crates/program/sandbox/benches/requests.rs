//! What a request costs a sandbox, and what it adds to an epoch: `cargo bench -p sandbox --bench requests -- WORD`.
//!
//! Clients are a TCP stack in this process. They send a batch, and it is cut when every thread sleeps, so nothing
//! depends on the machine's network or disk. `dispatch` must have been built with `--release`.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use dispatch::protocol::{Operation, Request};
use image::{BlobStore, Image};
use model::ProgramSpec;
use rand::prelude::*;
use sandbox::{Sandbox, Setup};
use state::{Kind, Moment, RecordKey, RecordSource};
use tcp::{Config, Family, Protocol, SocketId, Stack};

const SERVER: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);
const BATCH: usize = 8;
const BATCHES: usize = 5000;
const KEYS: u64 = 1000;

struct Bench {
    sandbox: Sandbox,
    clients: Stack,
    connections: Vec<SocketId>,
    began: Instant,
    random: SmallRng,
    is_redis: bool,
}

impl Bench {
    fn now(&self) -> Moment {
        Moment(1 << 40) + self.began.elapsed()
    }

    /// Carries the clients' packets in, and the answers out. Gives the size of the epoch.
    fn exchange(&mut self, longest_silence: Duration) -> usize {
        let (now, (silent, _writer)) = (self.now(), &*SILENT);
        let mark = self.clients.transmit(now, &mut |packet| self.sandbox.deliver(packet));
        self.clients.released(mark, now);
        while {
            self.sandbox.run(Some(Instant::now() + longest_silence), silent.as_fd()).unwrap();
            !self.sandbox.is_asleep()
        } {}
        let index = self.sandbox.image().index() + 1;
        let cut = self.sandbox.cut(index).unwrap();
        self.sandbox.image_mut().settle(index);
        self.sandbox.released(cut.output.mark);
        cut.output.packets.iter().for_each(|packet| self.clients.receive(now, packet));
        while self.clients.next_event().is_some() {}
        cut.epoch.len()
    }

    fn connect(&mut self) {
        loop {
            let socket = self.clients.open(Protocol::Tcp, Family::V4);
            _ = self.clients.connect(self.now(), socket, (SERVER, 7000).into());
            (0..2).for_each(|_| _ = self.exchange(Duration::from_micros(200)));
            if self.clients.peer_address(socket).is_ok() {
                return self.connections.push(socket);
            }
        }
    }

    /// Half of its requests are writes. Gives the size of its epochs.
    fn batch(&mut self) -> usize {
        let mut waiting = Vec::from_iter(self.connections.choose_multiple(&mut self.random, BATCH).copied());
        for (&socket, writes) in waiting.iter().zip([true, false].into_iter().cycle()) {
            let (key, mut value, mut request) = (self.random.random_range(0..KEYS), [0; 256], Vec::new());
            self.random.fill(&mut value);
            match (self.is_redis, writes) {
                (true, true) => {
                    let head = format!("*3\r\n$3\r\nSET\r\n$4\r\n{key:04}\r\n$256\r\n");
                    request = [head.as_bytes(), &value, b"\r\n"].concat()
                }
                (true, false) => request = format!("*2\r\n$3\r\nGET\r\n$4\r\n{key:04}\r\n").into(),
                (false, true) => _ = Request::write(Operation::Set, key, &value, &mut request),
                (false, false) => _ = Request::write(Operation::Get, key, &[], &mut request),
            }
            self.clients.send(self.now(), socket, &request, None).unwrap();
        }
        let mut bytes = 0;
        while !waiting.is_empty() {
            bytes += self.exchange(Duration::from_millis(5));
            let now = self.now();
            waiting.retain(|&socket| self.clients.recv(now, socket, &mut [0; 1024]).is_err());
        }
        bytes
    }

    fn records(&self) -> BTreeMap<RecordKey, Vec<u8>> {
        let all = (0..=u8::MAX).flat_map(|kind| self.sandbox.image().records(Kind(kind)));
        all.map(|(key, value)| (key, value.to_vec())).collect()
    }
}

static SILENT: std::sync::LazyLock<(std::io::PipeReader, std::io::PipeWriter)> =
    std::sync::LazyLock::new(|| std::io::pipe().unwrap());

/// Of this thread, and of the sandbox's processes.
fn cpu_microseconds() -> [f64; 2] {
    let read = |path: String| std::fs::read_to_string(path).unwrap();
    let of =
        |thread: String| read(thread + "/schedstat").split(' ').next().unwrap().parse::<f64>().unwrap() / 1e3;
    let children = read("/proc/thread-self/children".into());
    let threads =
        children.split_whitespace().flat_map(|pid| std::fs::read_dir(format!("/proc/{pid}/task"))).flatten();
    [of("/proc/thread-self".into()), threads.map(|it| of(it.unwrap().path().display().to_string())).sum()]
}

fn measure(name: &str, command: &str, (connections, busy): (usize, usize)) {
    let folder = tempfile::tempdir().unwrap();
    let blobs = BlobStore::open(&folder.path().join("blobs")).unwrap();
    let command = command.split(' ').map(String::from).collect();
    let mut program = ProgramSpec { command, memory: 4 << 30, ..ProgramSpec::default() };
    let copy = concat!(env!("CARGO_TARGET_TMPDIR"), "/../release/dispatch:/dispatch").parse().unwrap();
    sandbox::base::add_copy(&mut program, &copy, &blobs).unwrap();
    let setup =
        Setup { program, blobs, hostname: "bench".into(), address: SERVER, mtu: 1500, known_time: None };
    let mut bench = Bench {
        sandbox: Sandbox::start(setup, Image::new().unwrap()).map_err(|failure| failure.error).unwrap(),
        clients: Stack::new(Config { address: Ipv4Addr::new(10, 0, 0, 2), mtu: 1500, secret: [2; 32] }),
        connections: Vec::new(),
        began: Instant::now(),
        random: SmallRng::seed_from_u64(0),
        is_redis: name == "redis",
    };
    (0..connections).for_each(|_| bench.connect());
    bench.connections.truncate(busy);
    (0..BATCHES / 5).for_each(|_| _ = bench.batch());

    let (before, requests) = (cpu_microseconds(), (BATCH * BATCHES) as f64);
    let bytes = (0..BATCHES).map(|_| bench.batch()).sum::<usize>() as f64 / requests;
    let [supervisor, inside] = [0, 1].map(|it| (cpu_microseconds()[it] - before[it]) / requests);

    const SAMPLED: usize = 50;
    let mut changed = BTreeMap::<u8, usize>::new();
    for _ in 0..SAMPLED {
        let (old, _, new) = (bench.records(), bench.batch(), bench.records());
        for (key, value) in new {
            let old =
                old.get(&key).into_iter().flat_map(|old| old.chunks(8)).chain(std::iter::repeat(&[][..]));
            let differing = value.chunks(8).zip(old).filter(|(new, old)| new != old);
            *changed.entry(key.kind.0).or_default() += differing.map(|(new, _)| new.len()).sum::<usize>();
        }
    }
    let kinds =
        changed.iter().map(|(kind, bytes)| (kind, bytes / (SAMPLED * BATCH))).filter(|(_, bytes)| *bytes > 0);
    let kinds = Vec::from_iter(kinds.map(|(kind, bytes)| format!("{kind}: {bytes}"))).join(", ");
    println!("{name:<10}{connections:>6}{busy:>6}{inside:>12.1}{supervisor:>12.1}{bytes:>8.0}  {kinds}");
}

fn main() {
    println!(
        "server, connections, those in use; for a request: µs inside, µs outside, bytes, bytes by kind of record"
    );
    for (name, command) in [
        ("threaded", "/dispatch --mode workers"),
        ("forks", "/dispatch --mode forks"),
        ("redis", "redis-server --port 7000 --protected-mode no --save 99999 1"),
    ] {
        if std::env::args().skip(1).filter(|word| !word.starts_with('-')).all(|word| name.contains(&word)) {
            [(64, 64), (1000, 64), (1000, 1000)]
                .into_iter()
                .for_each(|connections| measure(name, command, connections));
        }
    }
}
