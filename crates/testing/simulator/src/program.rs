//! The service's program, and its kernel around our real TCP. It answers each request, and pushes messages to the listener.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

use operations::{Event, Operation, OperationId, Outcome, Request};
use rand::Rng;
use rand::rngs::SmallRng;
use state::{Moment, RecordSource, Saved};
use tcp::{Error, Family, Options, Protocol, SocketId, Stack};

use crate::clients::LISTENER;
use crate::packets::{self, ANSWER, PUSH, REQUEST, SERVICE, UNTIL_END};
use crate::requests::RequestId;

/// The listener is sent a message that it didn't ask for at least this often.
pub const PUSH_INTERVAL: Duration = Duration::from_millis(400);
/// The longest that the program takes to end at its stop signal, unless it ignores that.
const TIME_TO_END: Duration = Duration::from_millis(60);
const BACKLOG: u32 = 128;

/// How the program takes its input.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Temper {
    /// It carries out each request as soon as TCP has it.
    Prompt,
    /// It takes all that has come together in an order of its own, as a server with `poll` or threads does.
    Polling,
    /// It is prompt, and has a thread that never sleeps.
    Restless,
}

/// One version of the program, with its files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Release {
    pub number: u8,
    pub ignores_signals: bool,
}

impl Release {
    pub fn has_stop_script(self) -> bool {
        !self.number.is_multiple_of(2)
    }
}

/// What may happen to the program.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Started(u8),
    RanScript,
    Signalled,
    Killed,
    Ended,
    Rebased(u8),
}

/// All that an epoch saves besides records.
#[derive(Clone, Default)]
pub struct Heap {
    /// Counts the program's starts and its ends, so it is odd while the program runs.
    pub phase: u32,
    release: Release,
    /// The number of the release whose files it has.
    files: u8,
    ends_at: Option<Moment>,
    pub status: i32,
    /// The kernel carries out each operation once.
    done: BTreeSet<OperationId>,
    listener: Option<SocketId>,
    /// Each with its client, in the order in which they were accepted.
    connections: Vec<(SocketId, usize)>,
    /// Requests that await the end of their streams.
    incomplete: BTreeMap<SocketId, RequestId>,
    subscriber: Option<SocketId>,
    pub cut_at: Moment,
}

impl Heap {
    pub fn is_running(&self) -> bool {
        !self.phase.is_multiple_of(2)
    }
}

/// What the program has done in one epoch.
#[derive(Default)]
pub struct Deeds {
    /// Each with its client.
    pub carried_out: Vec<(RequestId, usize)>,
    pub steps: Vec<Step>,
    /// Whether TCP was given one, be it only a repeat.
    pub has_request: bool,
}

/// Its clock is the true one, which no failover turns back.
pub struct Program {
    pub stack: Stack,
    pub heap: Heap,
    pub deeds: Deeds,
    pub events: Vec<Event>,
    /// Whether the next cut is to tell of the program's end.
    pub owes_exit: bool,
    /// Whether it has yet to look at its sockets since they had news.
    is_woken: bool,
    next_push: Moment,
    random: SmallRng,
}

impl Program {
    pub fn new(mut random: SmallRng) -> Self {
        Self::around(packets::new_stack(*SERVICE.ip(), random.random()), Heap::default(), random)
    }

    pub fn restore(now: Moment, heap: Heap, records: &dyn RecordSource, random: SmallRng) -> Self {
        let mut stack = Stack::load(records).expect("a stack loads what it has saved");
        stack.allow_timestamps();
        stack.resume_after_takeover(now);
        Self { owes_exit: !heap.is_running(), is_woken: true, ..Self::around(stack, heap, random) }
    }

    fn around(stack: Stack, heap: Heap, random: SmallRng) -> Self {
        let (deeds, events, owes_exit, is_woken, next_push) = Default::default();
        Self { stack, heap, deeds, events, owes_exit, is_woken, next_push, random }
    }

    pub fn start(&mut self, release: Release) {
        let heap = &mut self.heap;
        assert!(!heap.is_running(), "two programs run at once");
        assert!(heap.phase == 0 || heap.files == release.number, "a program is started on another's files");
        (heap.phase, heap.release, heap.files, self.owes_exit) =
            (heap.phase + 1, release, release.number, false);
        let options = Options { reuse_address: true, ..Options::default() };
        let listener = *heap.listener.insert(self.stack.open_with(Protocol::Tcp, Family::V4, options));
        self.stack
            .bind(listener, SERVICE.into())
            .and(self.stack.listen(listener, BACKLOG))
            .expect("its port is free");
        self.deeds.steps.push(Step::Started(release.number));
    }

    pub fn end(&mut self, now: Moment, status: i32) {
        let heap = &mut self.heap;
        if heap.is_running() {
            (heap.phase, heap.status, heap.ends_at, heap.subscriber) = (heap.phase + 1, status, None, None);
            let sockets = heap.connections.drain(..).map(|(socket, _)| socket).chain(heap.listener.take());
            sockets.for_each(|socket| self.stack.close(now, socket));
            heap.incomplete.clear();
            self.deeds.steps.push(Step::Ended);
            self.owes_exit = true;
        }
    }

    pub fn operate(&mut self, now: Moment, Request { ticket, id, operation }: Request) {
        let is_rebase = matches!(operation, Operation::Rebase { .. });
        self.events
            .push(Event::Answer(ticket, if is_rebase { Outcome::Kept(Vec::new()) } else { Outcome::Done }));
        if !self.heap.done.insert(id) {
            return;
        }
        match operation {
            Operation::Terminate(_) | Operation::TerminateAfter { .. } => {
                self.deeds
                    .steps
                    .extend(matches!(operation, Operation::TerminateAfter { .. }).then_some(Step::RanScript));
                let ends = self.heap.is_running() && !self.heap.release.ignores_signals;
                self.heap.ends_at = ends.then(|| now + self.random.random_range(Duration::ZERO..TIME_TO_END));
                self.deeds.steps.push(Step::Signalled);
            }
            Operation::KillAll => {
                self.deeds.steps.push(Step::Killed);
                self.end(now, 137);
            }
            Operation::Rebase { listing } => {
                assert!(!self.heap.is_running(), "files change under a program that runs");
                self.heap.files = listing.hash.0[0];
                self.deeds.steps.push(Step::Rebased(self.heap.files));
            }
            _ => {}
        }
    }

    /// When the listener is due its next message, once it has all earlier ones.
    fn push_at(&self) -> Option<Moment> {
        self.heap.subscriber.filter(|it| self.stack.info(*it).unacknowledged == 0).and(Some(self.next_push))
    }

    pub fn deadline(&self, pushes: bool) -> Option<Moment> {
        [self.stack.next_deadline(), self.heap.ends_at, self.push_at().filter(|_| pushes)]
            .into_iter()
            .flatten()
            .min()
    }

    /// Does what is due by its timers and by TCP's.
    pub fn advance(&mut self, now: Moment, pushes: bool) {
        self.stack.advance(now);
        if self.heap.ends_at.is_some_and(|at| at <= now) {
            self.end(now, 0);
        }
        if let Some(socket) =
            self.heap.subscriber.filter(|_| pushes && self.push_at().is_some_and(|at| at <= now))
        {
            self.next_push = now + self.random.random_range(PUSH_INTERVAL * 3 / 4..PUSH_INTERVAL);
            self.answer(now, socket, PUSH);
        }
    }

    pub fn has_work(&mut self) -> bool {
        self.is_woken = self.is_woken || self.stack.next_event().is_some();
        self.is_woken
    }

    /// Works until it has nothing left to read. Of what has come together, it takes the newest connection's first.
    pub fn serve(&mut self, now: Moment) {
        if !self.has_work() {
            return;
        }
        self.is_woken = false;
        while let Some((socket, peer)) = self.heap.listener.and_then(|it| self.stack.accept(it).ok()) {
            let IpAddr::V4(peer) = peer.ip() else { unreachable!("clients have IPv4 addresses") };
            self.heap.connections.push((socket, packets::client_at(peer).expect("only clients call")));
        }
        for index in (0..self.heap.connections.len()).rev() {
            let (socket, client) = self.heap.connections[index];
            if !self.read(now, socket, client) {
                self.heap.connections.remove(index);
                self.heap.incomplete.remove(&socket);
                self.heap.subscriber.take_if(|it| *it == socket);
                self.stack.close(now, socket);
            }
        }
        while self.stack.next_event().is_some() {}
    }

    /// Returns whether the connection stays open.
    fn read(&mut self, now: Moment, socket: SocketId, client: usize) -> bool {
        let mut bytes = [0; REQUEST];
        loop {
            let request = match self.stack.recv(now, socket, &mut bytes).map(|it| it.copied) {
                Ok(REQUEST) => RequestId(u32::from_le_bytes(bytes)),
                Ok(0) if let Some(request) = self.heap.incomplete.remove(&socket) => request,
                outcome => return outcome == Err(Error::WouldBlock),
            };
            if request.0 & UNTIL_END != 0 {
                self.heap.incomplete.insert(socket, RequestId(request.0 - UNTIL_END));
                continue;
            }
            self.heap.subscriber = (client == LISTENER).then_some(socket).or(self.heap.subscriber);
            self.deeds.carried_out.push((request, client));
            self.answer(now, socket, request);
        }
    }

    fn answer(&mut self, now: Moment, socket: SocketId, request: RequestId) {
        let answer: [u8; ANSWER] =
            (u64::from(request.0) | u64::from(self.random.random::<u32>()) << 32).to_le_bytes();
        // Its client may have reset the connection, which the next read shows.
        let _ = self.stack.send(now, socket, &answer, None);
    }
}
