//! The service's program, on our real TCP. It answers each request, and pushes messages to the listener.

use std::time::Duration;

use bytes::Bytes;
use rand::Rng;
use state::{Journey, MemoryRecords, Moment, RecordKey, RecordSink, Saved};
use tcp::{Error, Family, Mark, Protocol, SocketId, Stack};

use crate::clients::{LISTENER, MOST_CLIENTS};
use crate::oracle::EpochId;
use crate::packets::{self, ANSWER, PUSH, REQUEST, SERVICE};
use crate::requests::{RequestId, Requests};

/// How often the listener is sent a message that it didn't ask for.
pub const PUSH_INTERVAL: Duration = Duration::from_millis(400);
/// The program looks at its clock this often.
pub const TICK: Duration = Duration::from_millis(100);
const BACKLOG: u32 = 128;

/// The program's own memory.
#[derive(Clone, Default)]
pub struct Heap {
    listener: Option<SocketId>,
    /// Each with its client, in the order in which they were accepted.
    connections: Vec<(SocketId, usize)>,
    subscriber: Option<SocketId>,
    /// For each client, the newest request that has been carried out.
    newest: [Option<RequestId>; MOST_CLIENTS],
    /// The first thing in this history that no client may learn of.
    pub wrong: Option<String>,
}

/// What an epoch saves.
#[derive(Default)]
pub struct Changes {
    /// The epoch that they are changes to.
    pub basis: EpochId,
    pub heap: Heap,
    pub carried_out: Vec<RequestId>,
    records: Vec<(RecordKey, Option<Box<[u8]>>)>,
}

impl Changes {
    pub fn apply_to(&self, image: &mut MemoryRecords) {
        for (key, value) in &self.records {
            match value {
                Some(value) => image.put(*key, value),
                None => image.delete(*key),
            }
        }
    }
}

impl RecordSink for Changes {
    fn put(&mut self, key: RecordKey, value: &[u8]) {
        self.records.push((key, Some(value.into())));
    }

    fn delete(&mut self, key: RecordKey) {
        self.records.push((key, None));
    }
}

/// The whole state as of an epoch.
pub struct Image {
    pub epoch: EpochId,
    pub heap: Heap,
    pub records: MemoryRecords,
}

/// Its clock is the true one, which no failover turns back.
pub struct Program {
    pub stack: Stack,
    /// Those of the open epoch.
    pub changes: Changes,
    is_new: bool,
    next_push: Moment,
}

impl Program {
    pub fn start(now: Moment, image: &Image, resets_connections: bool, random: &mut impl Rng) -> Self {
        let mut heap = image.heap.clone();
        let mut stack = if heap.listener.is_some() {
            let mut stack = Stack::load(&image.records).expect("a stack loads what it has saved");
            stack.resume_after_takeover(now);
            stack
        } else {
            let mut stack = packets::new_stack(*SERVICE.ip(), random.random());
            let listener = *heap.listener.insert(stack.open(Protocol::Tcp, Family::V4));
            stack
                .bind(listener, SERVICE.into())
                .and(stack.listen(listener, BACKLOG))
                .expect("its port is free");
            stack
        };
        if resets_connections {
            stack.abort_all(now);
        }
        let changes = Changes { basis: image.epoch, heap, ..Changes::default() };
        Self { stack, changes, is_new: true, next_push: now }
    }

    pub fn deliver(&mut self, now: Moment, packet: &[u8], journey: Journey) {
        self.stack.receive_after(now, packet, journey);
    }

    /// Runs TCP's timers, and lets the program work until it has nothing left to read.
    pub fn run(&mut self, now: Moment, requests: &Requests, random: &mut impl Rng) {
        if self.stack.next_deadline().is_some_and(|at| at <= now) {
            self.stack.advance(now);
        }
        if self.stack.next_event().is_none() {
            return;
        }
        let heap = &mut self.changes.heap;
        while let Some((socket, peer)) = heap.listener.and_then(|it| self.stack.accept(it).ok()) {
            let std::net::IpAddr::V4(peer) = peer.ip() else { unreachable!("clients have IPv4 addresses") };
            heap.connections.push((socket, packets::client_at(peer).expect("only clients call")));
        }
        let mut connections = std::mem::take(&mut heap.connections);
        // As a server with `poll` may, it takes what has come together in the worst order.
        connections.reverse();
        connections.retain(|(socket, client)| self.serve(now, *socket, *client, requests, random));
        connections.reverse();
        self.changes.heap.connections = connections;
        while self.stack.next_event().is_some() {}
    }

    /// Returns whether the connection stays open.
    fn serve(
        &mut self,
        now: Moment,
        socket: SocketId,
        client: usize,
        requests: &Requests,
        random: &mut impl Rng,
    ) -> bool {
        let mut bytes = [0; REQUEST];
        loop {
            match self.stack.recv(now, socket, &mut bytes) {
                Ok(read) if read.copied == REQUEST => {}
                Err(Error::WouldBlock) => return true,
                _ => {
                    self.changes.heap.subscriber.take_if(|it| *it == socket);
                    self.stack.close(now, socket);
                    return false;
                }
            }
            let (request, heap) = (RequestId(u32::from_le_bytes(bytes)), &mut self.changes.heap);
            let wrong = heap.newest.iter().flatten().find_map(|it| requests.check_order(request, *it).err());
            heap.wrong = heap.wrong.take().or(wrong);
            heap.newest[client] = heap.newest[client].max(Some(request));
            heap.subscriber = (client == LISTENER).then_some(socket).or(heap.subscriber);
            self.changes.carried_out.push(request);
            self.answer(now, socket, request, random);
        }
    }

    fn answer(&mut self, now: Moment, socket: SocketId, request: RequestId, random: &mut impl Rng) {
        let answer: [u8; ANSWER] =
            (u64::from(request.0) | u64::from(random.random::<u32>()) << 32).to_le_bytes();
        // Its client may have reset the connection, which the next read shows.
        let _ = self.stack.send(now, socket, &answer, None);
    }

    pub fn tick(&mut self, now: Moment, random: &mut impl Rng) {
        let has_all = |socket: &SocketId| self.stack.info(*socket).unacknowledged == 0;
        if let Some(socket) = self.changes.heap.subscriber.filter(|it| now >= self.next_push && has_all(it)) {
            self.next_push = now + (PUSH_INTERVAL - TICK);
            self.answer(now, socket, PUSH, random);
        }
    }

    pub fn has_output(&self) -> bool {
        self.is_new || self.stack.wants_cut()
    }

    /// Ends the open epoch, which gets that id. Its packets are to be held.
    pub fn cut(&mut self, now: Moment, id: EpochId) -> (Changes, Vec<Bytes>, Mark) {
        let mut output = Vec::new();
        let mark = self.stack.transmit(now, &mut |packet| output.push(packets::marked(packet, id)));
        self.stack.save_changes(&mut self.changes);
        let next = Changes { basis: id, heap: self.changes.heap.clone(), ..Changes::default() };
        self.is_new = false;
        (std::mem::replace(&mut self.changes, next), output, mark)
    }
}
