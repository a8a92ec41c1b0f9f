//! The load on one service: its clients, what they ask and when.

use std::io;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use mio::{Registry, Token};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use xxhash_rust::xxh3::xxh3_64;

use super::arrivals::Bursts;
use super::checker::Checker;
use super::codec::Request;
use super::connection::{Asked, Connection, Reading};
use super::history::{Entry, Recorder};
use super::prepare::Prepared;
use super::report::{Tally, ViolationKind};
use super::{Counts, Plan, Progress, Protocol, Target};

/// How often a phase that waits for answers looks whether they have all come.
const PHASE_TICK: Duration = Duration::from_millis(10);
const READ_BACK_DEPTH: usize = 128;
/// The rest between one short connection and the next.
const REOPEN_PAUSE: Duration = Duration::from_millis(20);
/// The lengths of the echoes that a side connection asks for.
const GREETING: [usize; 1] = [64];

/// A transfer is many echoes at once. As a single one, its upload would count as a stall.
const TRANSFER: [usize; 32] = [16 << 10; _];
/// A slow reader takes one sip at a time from a small buffer, so that most of a transfer is still
/// with the server.
const SLOW_BUFFER: usize = 96 << 10;
pub(super) const SIP: usize = 32 << 10;
const SIP_PAUSE: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Kind {
    Main,
    Opening,
    HalfClosed,
    Transfer,
    Idle,
}

impl Kind {
    fn is_long_lived(self) -> bool {
        !matches!(self, Kind::Opening | Kind::HalfClosed)
    }

    fn reads_slowly(self) -> bool {
        matches!(self, Kind::HalfClosed | Kind::Transfer)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Connecting,
    Running,
    Draining,
    ReadingBack,
    Done,
}

struct Client {
    kind: Kind,
    connection: Option<Connection>,
    /// When it takes its next sip, or opens its next connection.
    resting_until: Option<Instant>,
    to_read_back: Vec<u64>,
    /// What it has given up since its last answer.
    given_up: Vec<Asked>,
}

/// What a service needs of its worker.
pub(super) struct Io<'a> {
    pub registry: &'a Registry,
    pub buffer: &'a mut [u8],
    /// The token of the service's first client.
    pub first_token: usize,
}

pub(super) struct Service {
    target: Target,
    plan: Arc<Plan>,
    progress: Arc<Progress>,
    phase: Phase,
    /// The main ones first, and the idle ones last.
    clients: Vec<Client>,
    /// When the next request is due, or in other phases the next look at the clients.
    next_tick: Option<Instant>,
    /// When impatient clients next look at their watches.
    next_timeouts: Option<Instant>,
    last_heard: Instant,

    keys: u64,
    ranks: Zipf<f64>,
    random: StdRng,
    bursts: Option<Bursts>,
    checker: Checker,
    tally: Tally,
    recorder: Recorder,
    counts: Arc<Counts>,
}

impl Service {
    pub fn new(
        index: usize,
        target: Target,
        prepared: Prepared,
        plan: Arc<Plan>,
        progress: Arc<Progress>,
        history: Option<mpsc::Sender<Vec<Entry>>>,
    ) -> Result<Self> {
        ensure!(prepared.keys >= plan.connections as u64, "{target} needs a key for each connection");
        let kinds = [
            (Kind::Main, plan.connections),
            (Kind::Opening, plan.opening),
            (Kind::HalfClosed, plan.half_closed),
            (Kind::Transfer, plan.transfers),
            (Kind::Idle, plan.idle),
        ];
        let kinds = kinds.into_iter().flat_map(|(kind, count)| std::iter::repeat_n(kind, count));
        let seed = plan.seed ^ xxh3_64(&index.to_le_bytes());
        Ok(Self {
            target,
            phase: Phase::Connecting,
            clients: kinds
                .map(|kind| Client {
                    kind,
                    connection: None,
                    resting_until: None,
                    to_read_back: Vec::new(),
                    given_up: Vec::new(),
                })
                .collect(),
            next_tick: None,
            next_timeouts: None,
            last_heard: Instant::now(),
            keys: prepared.keys,
            ranks: Zipf::new(prepared.keys as f64, plan.zipf)?,
            random: StdRng::seed_from_u64(seed),
            bursts: plan.bursty.then(|| Bursts::new(!seed, Instant::now())),
            checker: Checker::new(prepared.last_answer),
            tally: Tally::new(index, target, &plan, progress.outages.clone()),
            recorder: Recorder::new(target, history),
            counts: Arc::default(),
            plan,
            progress,
        })
    }

    pub fn counts(&self) -> Arc<Counts> {
        self.counts.clone()
    }

    pub fn is_done(&self) -> bool {
        self.phase == Phase::Done
    }

    pub fn into_tally(self) -> Tally {
        self.tally
    }

    /// The clients that have timers.
    fn side_clients(&self) -> std::ops::Range<usize> {
        self.plan.connections..self.clients.len() - self.plan.idle
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        let rests = self.clients[self.side_clients()].iter().filter_map(|client| client.resting_until);
        rests.chain(self.next_tick).chain(self.next_timeouts).min()
    }

    pub fn start(&mut self, io: &mut Io) {
        for index in 0..self.clients.len() {
            if self.clients[index].kind.is_long_lived() {
                self.open(index, &GREETING, io);
            }
        }
        self.enter(Phase::Connecting, io);
    }

    pub fn stop(&mut self, io: &mut Io) {
        if matches!(self.phase, Phase::Connecting | Phase::Running) {
            self.tally.stop();
            self.enter(Phase::Draining, io);
        }
    }

    fn enter(&mut self, phase: Phase, io: &mut Io) {
        let now = Instant::now();
        if self.phase == Phase::Connecting && phase != Phase::Connecting {
            self.progress.started.fetch_add(1, Ordering::Relaxed);
        }
        (self.phase, self.last_heard, self.next_tick) = (phase, now, Some(now + PHASE_TICK));
        self.next_timeouts =
            self.plan.impatience.timeout.filter(|_| phase == Phase::Running).map(|it| now + it);
        match phase {
            Phase::Connecting => {}
            Phase::Running => {
                self.tally.start();
                // A random start, so that many services don't all ask in the same instant.
                let first = now + self.interval().mul_f64(self.random.random());
                self.next_tick = self.plan.closed_loop.is_none().then_some(first);
            }
            Phase::Draining => {
                for index in self.side_clients().end..self.clients.len() {
                    self.echo(index, &GREETING);
                }
            }
            Phase::ReadingBack => {
                for key in self.checker.written_keys() {
                    self.clients[key as usize % self.plan.connections].to_read_back.push(key);
                }
            }
            Phase::Done => return self.finish(),
        }
        (0..self.clients.len()).for_each(|index| self.go_on(index, io));
    }

    fn finish(&mut self) {
        self.next_tick = None;
        for (index, client) in std::mem::take(&mut self.clients).into_iter().enumerate() {
            if let Some(connection) = client.connection.filter(Connection::is_waiting) {
                let count = connection.unanswered.len();
                self.tally.stalled(connection.waiting_since);
                let detail = format!(
                    "{:?} connection {index} still waits, with {count} requests unanswered",
                    client.kind
                );
                self.tally.violation(ViolationKind::Unanswered, detail);
            }
        }
        // Answers that a failed connection never got would leave gaps of their own.
        if let (false, Err(detail)) = (self.tally.has_lost_answers(), self.checker.finish()) {
            self.tally.violation(ViolationKind::WrongAnswer, detail);
        }
        self.tally.note_late_writes(self.checker.late_writes);
        self.recorder.flush();
    }

    pub fn tick(&mut self, now: Instant, io: &mut Io) {
        for index in self.side_clients() {
            if self.clients[index].resting_until.take_if(|until| *until <= now).is_some() {
                self.serve(index, io);
            }
        }
        if self.next_timeouts.is_some_and(|due| due <= now) {
            self.next_timeouts = Some(now + PHASE_TICK);
            (0..self.plan.connections).for_each(|index| self.reconnect_if_overdue(index, now, io));
        }
        while let Some(due) = self.next_tick.filter(|due| *due <= now) {
            if self.phase == Phase::Running {
                let (rate, evenly) = (self.rate(), due + self.interval());
                self.next_tick = Some(self.bursts.as_mut().map_or(evenly, |bursts| bursts.after(due, rate)));
                self.ask_on_schedule(due, io);
            } else {
                self.next_tick = Some(now + PHASE_TICK);
                self.end_phase_if_answered(now, io);
            }
        }
    }

    fn reconnect_if_overdue(&mut self, index: usize, now: Instant, io: &mut Io) {
        let is_overdue = |connection: &mut Connection| {
            let oldest = connection.unanswered.front().zip(self.plan.impatience.timeout);
            oldest.is_some_and(|(asked, timeout)| asked.intended + timeout <= now)
        };
        let Some(connection) = self.clients[index].connection.take_if(is_overdue) else { return };
        let silent_since = connection.waiting_since;
        for asked in connection.abort() {
            self.checker.give_up(asked.request);
            self.clients[index].given_up.push(asked);
        }
        self.open(index, &GREETING, io);
        if let Some(connection) = &mut self.clients[index].connection {
            connection.waiting_since = silent_since;
        }
        self.go_on(index, io);
    }

    fn end_phase_if_answered(&mut self, now: Instant, io: &mut Io) {
        let waiting = self.clients.iter().flat_map(|client| &client.connection).any(Connection::is_waiting);
        match self.phase {
            _ if waiting && now.saturating_duration_since(self.last_heard) < self.plan.patience => {}
            Phase::Connecting if !waiting && self.has_main_connection() => self.enter(Phase::Running, io),
            Phase::Draining if !waiting => self.enter(Phase::ReadingBack, io),
            _ => self.enter(Phase::Done, io),
        }
    }

    fn has_main_connection(&self) -> bool {
        self.clients[..self.plan.connections].iter().any(|client| client.connection.is_some())
    }

    fn interval(&self) -> Duration {
        Duration::from_secs(1) / self.rate()
    }

    fn rate(&self) -> u32 {
        match self.progress.rate.load(Ordering::Relaxed) {
            0 => self.target.rate.unwrap_or(self.plan.rate),
            overriding => overriding,
        }
    }

    /// Popular keys are scattered over the whole heap.
    fn draw_key(&mut self) -> u64 {
        let rank = self.random.sample(self.ranks) as u64;
        xxh3_64(&rank.to_le_bytes()) % self.keys
    }

    fn draw_request(&mut self, key: u64) -> Request {
        let draw: f64 = self.random.random();
        if draw < self.plan.writes {
            Request::Set { key, stamp: self.checker.fresh_stamp() }
        } else if draw < self.plan.writes + self.plan.saves && self.target.protocol == Protocol::Dispatch {
            Request::Save { stamp: self.checker.fresh_stamp() }
        } else {
            Request::Get { key }
        }
    }

    fn ask_on_schedule(&mut self, due: Instant, io: &mut Io) {
        let key = self.draw_key();
        let (index, request) = (key as usize % self.plan.connections, self.draw_request(key));
        self.tally.sending(due);
        self.counts.requests.fetch_add(1, Ordering::Relaxed);
        self.ask(index, request, due);
        self.go_on(index, io);
    }

    fn ask(&mut self, index: usize, request: Request, intended: Instant) {
        if let Some(connection) = &mut self.clients[index].connection {
            connection.ask(request, intended);
        }
    }

    fn echo(&mut self, index: usize, lengths: &[usize]) {
        for &length in lengths {
            let stamp = self.checker.fresh_stamp();
            self.ask(index, Request::Echo { stamp, length }, Instant::now());
        }
    }

    fn open(&mut self, index: usize, echoes: &[usize], io: &mut Io) {
        let buffer = self.clients[index].kind.reads_slowly().then_some(SLOW_BUFFER);
        match Connection::open(
            self.target,
            self.plan.redis_wait,
            buffer,
            io.registry,
            Token(io.first_token + index),
        ) {
            Ok(connection) => self.clients[index].connection = Some(connection),
            Err(error) => self.fail(index, &error, io),
        }
        self.echo(index, echoes);
    }

    /// Reads and checks what has come for a client, and lets it go on.
    pub fn serve(&mut self, index: usize, io: &mut Io) {
        let Some(client) = self.clients.get_mut(index) else { return };
        if let Some(connection) = client.connection.as_mut().filter(|_| client.resting_until.is_none()) {
            let measured =
                client.kind == Kind::Main && matches!(self.phase, Phase::Running | Phase::Draining);
            let limit = if client.kind.reads_slowly() { SIP } else { usize::MAX };
            let result = connection.read(limit, io.buffer, |asked, reply, now| {
                for earlier in client.given_up.drain(..) {
                    self.recorder.add(index, &earlier, None, now);
                    self.tally.given_up(earlier.intended, now);
                }
                if let Err(detail) = self.checker.check(asked.request, asked.digest, reply) {
                    self.tally.violation(ViolationKind::WrongAnswer, detail);
                }
                self.recorder.add(index, &asked, Some(reply), now);
                self.tally.answered(measured.then_some(asked.intended), now);
                self.counts.answers.fetch_add(measured.into(), Ordering::Relaxed);
            });
            match result {
                Ok((_, false)) => {}
                Ok((reading, true)) => self.heard(index, reading),
                Err(error) => return self.fail(index, &error, io),
            }
        }
        self.go_on(index, io);
    }

    fn heard(&mut self, index: usize, reading: Reading) {
        let (client, now) = (&mut self.clients[index], Instant::now());
        self.last_heard = now;
        let Some(connection) = &mut client.connection else { return };
        // The waits in the other phases come from the generator's own bursts.
        if matches!(self.phase, Phase::Running | Phase::Draining) {
            self.tally.stalled(connection.waiting_since);
        }
        client.resting_until = match reading {
            Reading::Drained => None,
            Reading::LimitReached => Some(now + SIP_PAUSE),
            Reading::Ended => Some(now + REOPEN_PAUSE),
        };
        // A reader's own rest is no stall.
        connection.waiting_since = connection.is_waiting().then(|| client.resting_until.unwrap_or(now));
        if reading == Reading::Ended {
            client.connection = None;
        }
    }

    /// Queues whatever a client does next, and writes.
    fn go_on(&mut self, index: usize, io: &mut Io) {
        let Some(client) = self.clients.get_mut(index) else { return };
        let running = self.phase == Phase::Running && client.resting_until.is_none();
        match (client.kind, &mut client.connection) {
            (Kind::Main, Some(_)) => self.fill_pipeline(index),
            (Kind::Transfer, Some(connection)) if running && !connection.is_waiting() => {
                self.echo(index, &TRANSFER)
            }
            (Kind::Opening, Some(connection)) if !connection.is_waiting() => connection.close(Instant::now()),
            (Kind::Opening, None) if running => self.open(index, &GREETING, io),
            (Kind::HalfClosed, None) if running => {
                // Redis drops what it has not yet written when a client shuts its side.
                let echoes = if self.target.protocol == Protocol::Redis { &GREETING[..] } else { &TRANSFER };
                self.open(index, echoes, io);
                if let Some(connection) = &mut self.clients[index].connection {
                    connection.close(Instant::now());
                }
            }
            _ => {}
        }
        if let Some(Err(error)) = self.clients[index].connection.as_mut().map(Connection::flush) {
            self.fail(index, &error, io);
        }
    }

    fn fill_pipeline(&mut self, index: usize) {
        let in_flight =
            self.clients[index].connection.as_ref().map_or(0, |connection| connection.unanswered.len());
        match (self.phase, self.plan.closed_loop) {
            (Phase::Running, Some(depth)) => {
                for _ in in_flight..depth {
                    // The nearest key that belongs to this connection.
                    let connections = self.plan.connections as u64;
                    let key = self.draw_key() / connections * connections + index as u64;
                    let request = self.draw_request(if key < self.keys { key } else { index as u64 });
                    self.ask(index, request, Instant::now());
                }
            }
            (Phase::ReadingBack, _) => {
                for _ in in_flight..READ_BACK_DEPTH {
                    let Some(key) = self.clients[index].to_read_back.pop() else { break };
                    self.ask(index, Request::Get { key }, Instant::now());
                }
            }
            _ => {}
        }
    }

    fn fail(&mut self, index: usize, error: &io::Error, io: &mut Io) {
        let client = &mut self.clients[index];
        let unasked_bytes = error.kind() == io::ErrorKind::InvalidData;
        let kind = if unasked_bytes { ViolationKind::WrongAnswer } else { ViolationKind::Reset };
        self.tally.violation(kind, format!("{:?} connection {index}: {error}", client.kind));
        self.tally.stalled(client.connection.take().and_then(|connection| connection.waiting_since));
        client.resting_until = (!client.kind.is_long_lived()).then(|| Instant::now() + REOPEN_PAUSE);
        if self.phase == Phase::Running && !self.has_main_connection() {
            self.stop(io);
        }
    }
}
