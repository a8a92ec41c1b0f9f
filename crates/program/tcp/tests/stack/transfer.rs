//! One end of a checked two-way transfer, on a stack with epochs, held output and takeovers; and a bad link.

use std::collections::{BTreeMap, VecDeque};
use std::net::{Ipv4Addr, Shutdown};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use state::{MemoryRecords, Moment, RecordKey, RecordSink, Saved};
use tcp::{Error, Family, Mark, Options, Protocol, SocketId, Stack};

use crate::{CLIENT, PORT, SERVICE, new_stack};

pub const CHUNK: usize = 64 << 10;
/// How many of the latest packets a gateway replays.
const REPLAY: usize = 200;

/// The bytes of a stream from an offset on. No shift or repetition of a part gives the same bytes.
pub fn stream_bytes(from: usize, count: usize) -> Vec<u8> {
    (from..from + count)
        .map(|offset| ((offset as u64).pow(2).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8)
        .collect()
}

/// The program, whose state rolls back with the stack's.
#[derive(Clone, Copy, Debug, Default)]
pub struct Program {
    listener: Option<SocketId>,
    socket: Option<SocketId>,
    length: usize,
    written: usize,
    read: usize,
    pub done: bool,
}

impl Program {
    fn run(&mut self, stack: &mut Stack, now: Moment) {
        if let Some((socket, _)) = self.listener.and_then(|listener| stack.accept(listener).ok()) {
            assert_eq!(self.socket.replace(socket), None, "one connection was accepted twice");
        }
        let Some(socket) = self.socket.filter(|_| !self.done) else { return };
        while self.written < self.length && stack.send_room(socket) > 0 {
            let count = CHUNK.min(self.length - self.written).min(stack.send_room(socket));
            match stack.send(now, socket, &stream_bytes(self.written, count), None) {
                Err(Error::WouldBlock) => break,
                sent => self.written += sent.unwrap(),
            }
            if self.written == self.length {
                stack.shutdown(now, socket, Shutdown::Write).unwrap();
            }
        }
        loop {
            let mut bytes = vec![0; stack.info(socket).unread.max(1)];
            match stack.recv(now, socket, &mut bytes) {
                Err(Error::WouldBlock) => return,
                received if received.unwrap().copied == 0 => break,
                _ => {
                    assert!(bytes == stream_bytes(self.read, bytes.len()), "wrong bytes after {}", self.read)
                }
            }
            self.read += bytes.len();
        }
        assert_eq!(self.read, self.length);
        if self.written == self.length {
            stack.close(now, socket);
            self.done = true;
        }
    }
}

#[derive(Default)]
struct Changes(Vec<(RecordKey, Option<Vec<u8>>)>);

impl RecordSink for Changes {
    fn put(&mut self, key: RecordKey, value: &[u8]) {
        self.0.push((key, Some(value.to_vec())));
    }

    fn delete(&mut self, key: RecordKey) {
        self.0.push((key, None));
    }
}

struct Epoch {
    commits_at: Moment,
    mark: Mark,
    changes: Changes,
    program: Program,
    packets: Vec<Vec<u8>>,
}

pub struct Endpoint {
    pub stack: Stack,
    program: Program,
    held: VecDeque<Epoch>,
    committed: (MemoryRecords, Program),
    recent: VecDeque<Vec<u8>>,
}

impl Endpoint {
    pub fn server(mtu: u16, length: usize, options: Options) -> Self {
        let mut stack = new_stack(SERVICE, mtu);
        let listener = stack.open(Protocol::Tcp, Family::V4);
        stack.set_options(Moment(0), listener, options);
        stack.bind(listener, (Ipv4Addr::UNSPECIFIED, PORT).into()).unwrap();
        stack.listen(listener, 8).unwrap();
        Self::new(stack, Program { listener: Some(listener), length, ..Program::default() })
    }

    pub fn client(mtu: u16, length: usize) -> Self {
        let mut stack = new_stack(CLIENT, mtu);
        let socket = stack.open(Protocol::Tcp, Family::V4);
        stack.connect(Moment(0), socket, (SERVICE, PORT).into()).unwrap_err();
        Self::new(stack, Program { socket: Some(socket), length, ..Program::default() })
    }

    fn new(mut stack: Stack, program: Program) -> Self {
        let mut records = MemoryRecords::default();
        stack.save_changes(&mut records);
        Self { stack, program, held: VecDeque::new(), committed: (records, program), recent: VecDeque::new() }
    }

    /// Whether the transfer is whole, and the connection has ended.
    pub fn is_done(&self) -> bool {
        self.program.done && self.held.is_empty() && self.stack.sockets().all(|(_, info)| info.peer.is_none())
    }

    pub fn receive(&mut self, now: Moment, packet: Vec<u8>) {
        self.stack.receive(now, &packet);
        self.recent.push_back(packet);
        if self.recent.len() > REPLAY {
            self.recent.pop_front();
        }
    }

    /// Runs timers and the program, and cuts an epoch if output waits.
    pub fn step(&mut self, now: Moment, hold: Duration) {
        self.stack.advance(now);
        self.program.run(&mut self.stack, now);
        if self.stack.wants_to_transmit() {
            let (mut packets, mut changes) = (Vec::new(), Changes::default());
            let mark = self.stack.transmit(now, &mut |packet| packets.push(packet.to_vec()));
            self.stack.save_changes(&mut changes);
            self.held.push_back(Epoch {
                commits_at: now + hold,
                mark,
                changes,
                program: self.program,
                packets,
            });
        }
    }

    /// Commits the epochs whose time has come, and returns their packets.
    pub fn release(&mut self, now: Moment) -> Vec<Vec<u8>> {
        let mut packets = Vec::new();
        while let Some(epoch) = self.held.pop_front_if(|epoch| epoch.commits_at <= now) {
            for (key, value) in epoch.changes.0 {
                match value {
                    Some(value) => self.committed.0.put(key, &value),
                    None => self.committed.0.delete(key),
                }
            }
            self.committed.1 = epoch.program;
            self.stack.released(epoch.mark, now);
            packets.extend(epoch.packets);
        }
        packets
    }

    /// Forgets all that is not committed.
    pub fn take_over(&mut self, now: Moment) {
        assert_eq!(self.stack.counters().resets_sent, 0);
        self.held.clear();
        (self.stack, self.program) = (Stack::load(&self.committed.0).unwrap(), self.committed.1);
        self.stack.allow_timestamps();
        self.stack.resume_after_takeover(now);
        self.recent.iter().for_each(|packet| self.stack.receive(now, packet));
    }
}

/// One direction of a network that loses, reorders and duplicates a share of the packets each.
pub struct Link {
    random: StdRng,
    share: f64,
    delay: Duration,
    packets: BTreeMap<(Moment, usize), Vec<u8>>,
    count: usize,
}

impl Link {
    pub fn new(seed: u64, share: f64, delay: Duration) -> Self {
        Self { random: StdRng::seed_from_u64(seed), share, delay, packets: BTreeMap::new(), count: 0 }
    }

    pub fn send(&mut self, now: Moment, packet: Vec<u8>) {
        if self.random.random_bool(self.share) {
            return;
        }
        for _ in 0..=u8::from(self.random.random_bool(self.share)) {
            let delay = if self.random.random_bool(self.share) { self.delay * 3 } else { self.delay };
            self.count += 1;
            self.packets.insert((now + delay, self.count), packet.clone());
        }
    }

    pub fn arrival(&mut self, now: Moment) -> Option<Vec<u8>> {
        self.packets.first_entry().filter(|first| first.key().0 <= now).map(|first| first.remove())
    }
}
