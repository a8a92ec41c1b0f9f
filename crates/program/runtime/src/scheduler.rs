//! Which thread runs on which carrier, and when.
//!
//! A thread can run only in the host process of its address space, so each space has a queue. A carrier runs
//! the threads of its queue one after another, which needs no help from the host. Waking a second carrier
//! costs as much as dozens of calls, so that is done only for threads that would otherwise wait long.
//! At most `cpus` carriers are awake at once.
//!
//! Those queues are for threads that have been woken. One that has run for long without blocking is *computing*.
//! It gives its CPU to woken threads, and takes turns with the others of its kind, in one queue for all spaces.
//! Together they have a [`Share`] that woken threads can't take.
//!
//! Spaces get CPUs in the order in which they came, and so do computing threads. But every other turn goes to the one
//! that slept most briefly, so that a thousand idle processes which wake together hold up no busy one. A thread that others
//! may be waiting for goes before even that.
//!
//! A client that has waited long may give its request up and send a newer one, which the old one must not undo. So
//! nobody has [much of a lead](LONGEST_LEAD) over a thread that may have a request, and a lock goes to its long sleepers.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kernel::{Kernel, Sleep, SpaceId, Tid};
use platform::{CarrierId, ProcessId};
use rustc_hash::FxHashMap;
use state::Moment;

use crate::carrier::Carrier;
use crate::contention::Contention;
use crate::host::Clock;
use crate::line::{AFTER_ALL, AWAITED, BRIEFEST_SLEEP, LONGEST_LEAD, Line, Standing};
use crate::link::status;
use crate::queue::{Place, Queue};
use crate::relay::Relay;
use crate::share::Share;

/// How long a thread keeps its CPU while others of its kind wait for one.
pub(crate) const TIME_SLICE: Duration = Duration::from_millis(2);
/// A wait that is worth another carrier, or another thread's CPU.
const LONG_WAIT: Duration = Duration::from_micros(300);
/// A thread that runs for less spends most of that time under the kernel's lock, and on another core it finds
/// nothing in the cache. So it takes this many times the wait to make another carrier pay.
const BRIEF_BURST: Duration = Duration::from_micros(100);
const BRIEF_DISCOUNT: u32 = 16;
/// A thread that has run this long without blocking is computing, and no output is expected of it soon.
const LONG_BURST: Duration = Duration::from_millis(1);
/// A thread that unlocks goes on with its turn, and may have the lock again before the thread that it woke gets
/// to run. One that has contended for this long is the lock's [heir](Scheduler::heir), and takes the CPU from its waker.
const LONG_CONTENTION: Duration = Duration::from_millis(10);
/// After heirs have had every turn for so long, the next lines up behind all who wait, who may need no lock.
const LONGEST_SUCCESSION: Duration = Duration::from_secs(1);
/// How many spaces may be in line as awaited. More are no lock's heirs, but a crowd that a futex has woken.
const MOST_AWAITED: usize = 8;
/// So many spaces in line are a crowd.
const SMALLEST_CROWD: usize = 8;
/// About how long a process's first faults take, on a busy machine.
const COLD_START: Duration = Duration::from_millis(3);
/// So many heirs may go in a row. Any other process may join their lock's queue, which must get shorter to end.
const HEIRS_IN_A_ROW: u32 = 4;

#[derive(Default)]
struct Thread {
    space: SpaceId,
    /// How long it usually runs before it blocks, and how long it has run since it last did.
    usual_burst: Duration,
    burst: Duration,
    /// Since when it has made no call but to sleep on a lock, with its wait for that turn. Else, behind a long
    /// queue, the briefest sleep would cost it its place to all who have come since.
    contends_since: Option<Moment>,
    /// Whether it has been woken in vain since then. If not, it only waits.
    has_lost: bool,
    /// When it last blocked, and for how long, unless it only yielded.
    blocked_at: Moment,
    last_sleep: Option<Duration>,
    sleeps_on_lock: bool,
    /// When it was last woken, and when it last joined a queue.
    woken_at: Moment,
    queued_at: Moment,
    /// It was woken by the end of its input, or in a crowd at a barrier, and so has no request.
    is_empty_handed: bool,
    /// Its sleep was only a way to let others go first.
    has_yielded: bool,
    /// The socket that it last read had much more waiting than others.
    has_backlog: bool,
}

impl Thread {
    fn expected_run(&self) -> Duration {
        self.usual_burst.max(self.burst)
    }

    fn is_brief(&self) -> bool {
        !self.usual_burst.is_zero() && self.expected_run() < BRIEF_BURST
    }

    /// How much it adds to the case for another carrier.
    fn weight(&self) -> Duration {
        let expected = self.expected_run();
        if expected < BRIEF_BURST { expected / BRIEF_DISCOUNT } else { expected }
    }
}

/// A carrier that is awake.
struct Cpu {
    carrier: CarrierId,
    /// The space of its process.
    space: Option<SpaceId>,
    /// When its first turn began. It is owed one, however long its process took to be made or woken.
    since: Option<Moment>,
    turn: Option<Turn>,
}

#[derive(Clone, Copy)]
struct Turn {
    tid: Tid,
    ends: Moment,
    /// From then on, woken threads may end it.
    is_safe_until: Moment,
    charged_until: Moment,
    /// How much of the time until then has yet to go into its thread's CPU time.
    unmeasured: Duration,
    /// How much more of it is put down to a [cold start](Scheduler::note_cold_turn).
    cold: Duration,
    has_forked: bool,
    is_heir: bool,
    /// Whether it comes out of the computing threads' share.
    is_shared: bool,
    /// As its thread has.
    has_backlog: bool,
    /// How many calls it has made in this turn.
    calls: u64,
    /// If it is expected to be [brief](Scheduler::is_in_brief_turn): when that is given up.
    brief_until: Option<Moment>,
}

pub(crate) struct Scheduler {
    threads: FxHashMap<Tid, Thread>,
    queues: FxHashMap<SpaceId, Queue>,
    line: Line,
    computing: VecDeque<(Tid, SpaceId)>,
    share: Share,
    /// Whether the next space, and the next computing thread, are chosen by how they slept.
    is_space_by_sleep: bool,
    is_computing_by_sleep: bool,
    heirs_in_a_row: u32,
    heir: Option<(Tid, SpaceId)>,
    /// Since when only heirs have begun turns.
    succession_since: Option<Moment>,
    /// The space that was last given a carrier.
    last_served: SpaceId,
    relay: Relay,
    cpus: Vec<Option<Cpu>>,
    /// None from this place on is in use. Mostly that is the second.
    end_of_awake: usize,
    /// How many of those may be in use.
    most: usize,
    /// The carrier that holds the lock, and its place among the CPUs.
    own: (CarrierId, usize),
    /// Whether a turn has begun since it took that, or something has happened that can't wait for the end of one.
    has_news: bool,
    /// To be woken when the lock is free.
    summoned: Option<CarrierId>,
    busy_until: Moment,
    contention: Contention,
    /// While stepping: the threads that have made their call.
    benched: Option<Vec<Tid>>,
    returns_are_free: bool,
}

impl Scheduler {
    pub fn new(cpus: u32, first: CarrierId) -> Self {
        let mut scheduler = Self {
            threads: FxHashMap::default(),
            queues: FxHashMap::default(),
            line: Line::default(),
            computing: VecDeque::new(),
            share: Share::default(),
            is_space_by_sleep: false,
            is_computing_by_sleep: false,
            heirs_in_a_row: 0,
            heir: None,
            succession_since: None,
            last_served: SpaceId::default(),
            relay: Relay::default(),
            cpus: (0..cpus).map(|_| None).collect(),
            end_of_awake: 0,
            most: cpus as usize,
            own: (first, 0),
            has_news: false,
            summoned: None,
            busy_until: Moment(0),
            contention: Contention::default(),
            benched: None,
            returns_are_free: false,
        };
        scheduler.give_cpu(first, None);
        scheduler
    }

    pub fn set_cpus(&mut self, cpus: u32) {
        self.most = cpus as usize;
        self.cpus.resize_with(self.most.max(self.cpus.len()), || None);
    }

    /// Notes which carrier has taken the lock. It is one that is awake.
    pub fn begin(&mut self, carrier: CarrierId) {
        self.has_news = false;
        if self.own.0 != carrier || self.cpus[self.own.1].as_ref().is_none_or(|cpu| cpu.carrier != carrier) {
            self.own =
                (carrier, self.place_of(carrier).expect("a carrier is given a CPU before it is summoned"));
        }
    }

    fn place_of(&self, carrier: CarrierId) -> Option<usize> {
        self.cpus.iter().position(|cpu| cpu.as_ref().is_some_and(|it| it.carrier == carrier))
    }

    pub fn note_entry(&mut self, has_waited: bool) {
        if self.awake().nth(1).is_some() {
            self.contention.note_entry(has_waited);
        }
    }

    fn awake(&self) -> impl Iterator<Item = &Cpu> {
        self.cpus[..self.end_of_awake].iter().flatten()
    }

    fn own_cpu(&mut self) -> &mut Cpu {
        self.cpus[self.own.1].as_mut().expect("the carrier has a CPU")
    }

    pub fn own_carrier(&self) -> CarrierId {
        self.own.0
    }

    pub fn own_space(&self) -> Option<SpaceId> {
        self.cpus[self.own.1].as_ref()?.space
    }

    pub fn own_thread(&self) -> Option<Tid> {
        Some(self.cpus[self.own.1].as_ref()?.turn?.tid)
    }

    /// The other carriers that have threads, with those and their spaces.
    pub fn others(&self) -> impl Iterator<Item = (CarrierId, Tid, SpaceId)> {
        let others = self.awake().filter(|cpu| cpu.carrier != self.own.0);
        others.filter_map(|cpu| Some((cpu.carrier, cpu.turn?.tid, cpu.space?)))
    }

    pub fn is_anyone_awake(&self) -> bool {
        self.awake().next().is_some()
    }

    pub fn is_awake_in(&self, process: ProcessId) -> bool {
        self.awake().any(|cpu| cpu.carrier.process() == process)
    }

    pub fn has_ready_threads(&self) -> bool {
        !self.line.is_empty() || !self.computing.is_empty()
    }

    pub fn busy_until(&self) -> Moment {
        self.busy_until
    }

    pub fn start_stepping(&mut self, returns_are_free: bool) {
        self.returns_are_free = returns_are_free;
        self.benched.get_or_insert_default();
    }

    /// Says whether this call is a step, after which the thread runs no more.
    pub fn note_call(&mut self, tid: Tid, is_return: bool) -> bool {
        self.own_cpu().turn.iter_mut().for_each(|turn| turn.calls += 1);
        let is_free = is_return && self.returns_are_free;
        !is_free && self.benched.as_mut().map(|benched| benched.push(tid)).is_some()
    }

    /// The carrier's thread has read from a socket. One that hands each request to another thread, and waits for the
    /// answer, would otherwise get through one in each round, however many more than others its connection has.
    pub fn note_read(&mut self, has_backlog: bool) {
        if let Some(turn) = self.own_cpu().turn.as_mut().filter(|turn| turn.has_backlog != has_backlog) {
            turn.has_backlog = has_backlog;
            let tid = turn.tid;
            self.threads.entry(tid).and_modify(|thread| thread.has_backlog = has_backlog);
        }
    }

    /// Lines up a thread that has been asleep, or is new.
    pub fn admit(&mut self, tid: Tid, kernel: &Kernel, clock: &Clock) {
        let (space, has_timed_out) = (kernel.space_of(tid), kernel.has_timed_out(tid));
        let is_beside = self.own_space() == Some(space);
        // Between brief threads of one space there is nothing to decide, and so no need for the time.
        let is_next_anyway = self.is_in_brief_turn(clock)
            && is_beside
            && self.threads.get(&tid).is_some_and(|thread| thread.is_brief() && !thread.has_lost);
        self.has_news |= !is_next_anyway;
        let now = if is_next_anyway { clock.latest() } else { clock.now() };
        let is_for_backlog =
            self.cpus[self.own.1].as_ref().and_then(|cpu| cpu.turn.as_ref()).is_some_and(|it| it.has_backlog);
        let (mut woken_at, has_heir) = (now, self.heir().is_some());
        let thread = self.threads.entry(tid).or_insert_with(|| {
            woken_at = AFTER_ALL;
            // It may have slept since before a restore.
            let sleeps_on_lock = kernel.sleep_of(tid, now) == Sleep::OnLock;
            let contends_since = sleeps_on_lock.then_some(Moment(0));
            Thread { blocked_at: now, sleeps_on_lock, contends_since, ..Thread::default() }
        });
        (thread.space, thread.woken_at) = (space, woken_at);
        // A lock's other sleepers are woken only after this one has had the lock.
        let must_queue = self.succession_since.is_some_and(|since| now >= since + LONGEST_SUCCESSION);
        let is_called = std::mem::take(&mut thread.sleeps_on_lock) && !has_timed_out && !must_queue;
        thread.contends_since.take_if(|_| has_timed_out);
        let is_overdue =
            is_called && thread.contends_since.take_if(|it| now >= *it + LONG_CONTENTION).is_some();
        let is_heir = is_overdue && !has_heir;
        let is_awaited = is_heir || is_called && self.line.count_awaited() < MOST_AWAITED;
        let slept = if is_awaited { AWAITED } else { (now - thread.blocked_at).max(BRIEFEST_SLEEP) };
        thread.last_sleep = (!thread.has_yielded).then_some(slept);
        thread.is_empty_handed = match is_called {
            true => !is_awaited && !thread.has_lost,
            false => !is_beside && !self.line.is_empty() && kernel.is_out_of_input(tid),
        };
        if thread.burst < LONG_BURST {
            self.busy_until = now + LONG_BURST;
        }
        let place = match () {
            () if is_heir => Place::First,
            () if is_overdue && thread.has_lost => Place::Soon,
            () if has_timed_out && !thread.has_yielded => Place::AmongTimedOut,
            () if is_called && (thread.has_backlog || is_for_backlog) => Place::Soon,
            () => Place::Last,
        };
        self.enqueue(tid, place, now);
        if is_heir {
            (self.heir, self.has_news) = (Some((tid, space)), true);
            clock.now();
            self.own_cpu().turn.iter_mut().for_each(|turn| turn.ends = Moment(0));
        }
    }

    /// The thread that has been woken after a [long wait](LONG_CONTENTION) for a lock, if it has yet to run.
    /// No other turn begins before its own, since any other thread could take the lock.
    fn heir(&self) -> Option<(Tid, SpaceId)> {
        self.heir.filter(|(tid, space)| self.queues.get(space).and_then(Queue::first) == Some(*tid))
    }

    fn enqueue(&mut self, tid: Tid, place: Place, now: Moment) {
        if self.benched.as_ref().is_some_and(|benched| benched.contains(&tid)) {
            return;
        }
        let thread = self.threads.get_mut(&tid).expect("it was admitted");
        thread.queued_at = now;
        // What a thread yields for may be a computing one.
        if std::mem::take(&mut thread.has_yielded) && !self.computing.is_empty() || thread.burst >= LONG_BURST
        {
            return self.computing.push_back((tid, thread.space));
        }
        let (queue, expected) = (self.queues.entry(thread.space).or_default(), thread.weight());
        let standing = Standing {
            sleep: thread.last_sleep.unwrap_or(Duration::MAX),
            woken_at: thread.woken_at,
            may_have_request: !std::mem::take(&mut thread.is_empty_handed),
        };
        if queue.is_empty() {
            self.line.join(thread.space, standing, now);
            queue.since = now;
        } else {
            self.line.note_thread(thread.space, standing, queue.since);
        }
        queue.push(tid, expected, place);
    }

    fn dequeue(&mut self, space: SpaceId, wanted: impl Fn(Tid) -> bool) -> Option<Tid> {
        let queue = self.queues.get_mut(&space)?;
        let tid = queue.take(wanted)?;
        if queue.is_empty() {
            self.line.leave(space);
        }
        Some(tid)
    }

    /// The first space that has threads ready, and no carrier to run them.
    pub fn unserved(&self) -> Option<SpaceId> {
        let mut spaces = self.line.spaces().chain(self.computing.front().map(|&(_, space)| space));
        spaces.find(|&space| self.awake().all(|cpu| cpu.space != Some(space)))
    }

    /// The first such space that others may be waiting for.
    pub fn unserved_heir(&self) -> Option<SpaceId> {
        let mut heirs = self.heir().map(|(_, space)| space).into_iter().chain(self.line.awaited());
        heirs.find(|&space| self.awake().all(|cpu| cpu.space != Some(space)))
    }

    /// A thread of the space that waits for a CPU.
    pub fn first_ready_in(&self, space: SpaceId) -> Option<Tid> {
        let computing = || self.computing.iter().find(|(_, other)| *other == space).map(|(tid, _)| *tid);
        self.queues.get(&space).and_then(Queue::first).or_else(computing)
    }

    pub fn ready_count(&self) -> usize {
        self.line.len()
    }

    /// In a relay the woken threads of all processes share one CPU.
    fn is_full(&self) -> bool {
        let serves = |cpu: &Cpu| cpu.turn.as_ref().is_none_or(|turn| !turn.is_shared);
        self.awake().count() >= self.most
            || self.relay.is_on && self.computing.is_empty() && self.awake().any(serves)
    }

    /// Gives the carrier its space's next thread, unless it is another space's turn for the CPU.
    pub fn begin_turn(&mut self, clock: &Clock) -> Option<Tid> {
        let space = self.own_space().filter(|_| self.has_ready_threads())?;
        let now = clock.now();
        self.relay.note_turn(now);
        self.has_news = true;
        let heir = self.heir();
        if heir.is_some_and(|(_, other)| other != space) {
            return None;
        }
        let is_due = |_: &_| heir.is_none() && self.is_full() && self.next_computing(space).is_some();
        let due = self.share.due().filter(is_due);
        let is_shared = due.is_some() || self.queues.get(&space).is_none_or(Queue::is_empty);
        let tid = match heir {
            Some((heir, _)) => self.dequeue(space, |tid| tid == heir),
            None if is_shared => self.take_computing(space, now),
            None => self.take_woken(space, now),
        }?;
        self.heir.take_if(|(heir, _)| *heir == tid);
        self.succession_since = heir.map(|_| self.succession_since.unwrap_or(now));
        let thread = self.threads.get_mut(&tid).expect("it was admitted");
        thread.woken_at = thread.woken_at.min(thread.queued_at);
        let safe = due.unwrap_or(LONG_BURST.saturating_sub(thread.burst)).max(LONG_WAIT);
        let (brief_until, has_backlog) = (thread.is_brief().then(|| now + LONG_BURST), thread.has_backlog);
        self.own_cpu().since.get_or_insert(now);
        self.own_cpu().turn = Some(Turn {
            tid,
            ends: now + TIME_SLICE,
            is_safe_until: now + safe,
            charged_until: now,
            unmeasured: Duration::ZERO,
            cold: Duration::ZERO,
            has_forked: false,
            is_heir: heir.is_some(),
            is_shared,
            has_backlog,
            calls: 0,
            brief_until,
        });
        Some(tid)
    }

    /// Whether the carrier is one of a [`Relay`], as those that compute are not.
    pub fn is_in_relay(&self) -> bool {
        let turn = self.cpus[self.own.1].as_ref().and_then(|cpu| cpu.turn.as_ref());
        self.relay.is_on && turn.is_none_or(|turn| !turn.is_shared)
    }

    /// The thread that the carrier is likely to run next.
    pub fn next_in_line(&self) -> Option<Tid> {
        self.queues.get(&self.own_space()?)?.first()
    }

    /// Whether timers, other threads and the supervisor can all wait for the end of the carrier's turn.
    pub fn can_put_off(&self, clock: &Clock) -> bool {
        !self.has_news && self.is_in_brief_turn(clock)
    }

    /// Whether the carrier's thread is expected to block in a moment. Should it run on, the
    /// [deadline](Self::deadline) brings it into the kernel.
    fn is_in_brief_turn(&self, clock: &Clock) -> bool {
        let turn = self.cpus[self.own.1].as_ref().and_then(|cpu| cpu.turn.as_ref());
        turn.is_some_and(|turn| turn.brief_until > Some(clock.latest()))
    }

    /// Whether the carrier must make way for spaces that wait for a CPU.
    pub fn has_had_its_slice(&self, now: Moment) -> bool {
        let since = self.cpus[self.own.1].as_ref().and_then(|cpu| cpu.since);
        self.is_full() && since.is_some_and(|since| now >= since + TIME_SLICE)
    }

    fn take_woken(&mut self, space: SpaceId, now: Moment) -> Option<Tid> {
        self.contention.review(now);
        if self.needs_no_help(space, now) {
            return None;
        }
        if self.has_had_its_slice(now) && self.kept_waiting(now).is_some() {
            self.line.send_back(space, now);
            return None;
        }
        self.queues.entry(space).and_modify(|queue| queue.since = now);
        self.dequeue(space, |_| true)
    }

    /// The place of the computing thread that a carrier in this space must run, or make way for.
    fn next_computing(&self, space: SpaceId) -> Option<usize> {
        let is_full = self.is_full();
        let is_next = |other| other == space || is_full && !self.has_free_carrier(other);
        self.computing.iter().position(|&(_, other)| is_next(other))
    }

    fn take_computing(&mut self, space: SpaceId, now: Moment) -> Option<Tid> {
        let place = self.next_computing(space).filter(|&place| self.computing[place].1 == space)?;
        if self.is_full() && self.share.due().is_none() && self.kept_waiting(now).is_some() {
            return None;
        }
        let (tid, _) = self.computing.remove(place)?;
        self.is_computing_by_sleep ^= true;
        if self.is_computing_by_sleep {
            // One that goes on computing loses its lead, and one that has never blocked has none.
            let first = self.computing.front().and_then(|(tid, _)| self.threads.get(tid));
            let limit = first.map_or(now, |first| first.queued_at + LONGEST_LEAD);
            let may_pass = |it: &&Thread| it.woken_at <= limit && !it.usual_burst.is_zero();
            let sleep = |(place, (tid, _)): (usize, &(Tid, _))| {
                let thread = self.threads.get(tid).filter(may_pass)?;
                Some((thread.last_sleep? + thread.burst, place))
            };
            let briefest = self.computing.iter().enumerate().filter_map(sleep).min();
            if let Some(next) = briefest.and_then(|(_, place)| self.computing.remove(place)) {
                self.computing.push_front(next);
            }
        }
        Some(tid)
    }

    /// Whether to ask, before the carrier's thread goes on, if others should run. That needs the time, which costs as
    /// much as a call, and whatever could change the answer has read it.
    pub fn is_time_to_reconsider(&mut self, clock: &Clock) -> bool {
        const CALLS: u64 = 16;
        clock.last_reading().is_some() && !self.can_put_off(clock)
            || self.own_cpu().turn.is_some_and(|turn| turn.calls.is_multiple_of(CALLS))
    }

    pub fn must_give_way(&mut self, clock: &Clock) -> bool {
        let Some(turn) = self.own_cpu().turn.filter(|_| self.has_ready_threads()) else { return false };
        turn.ends == Moment(0)
            || self.is_full()
                && (clock.now() >= turn.ends
                    || clock.now() >= turn.is_safe_until && self.kept_waiting(clock.now()).is_some())
    }

    /// The carrier's thread has waited for the supervisor, as all do after a restore. That is not computing.
    pub fn excuse(&mut self, waited: Duration) {
        if let Some(turn) = &mut self.own_cpu().turn {
            turn.charged_until = turn.charged_until + waited;
        }
    }

    /// The host has kept the carrier from its core for so much of the turn, as a CPU limit does in each period.
    /// That is not computing, and only computing ends a turn: a thread that loses its CPU is passed by all who wait.
    pub fn note_withheld(&mut self, withheld: Duration, now: Moment) {
        if let Some(turn) = self.cpus[self.own.1].as_mut().and_then(|cpu| cpu.turn.as_mut())
            && let Some(thread) = self.threads.get_mut(&turn.tid)
        {
            if withheld >= LONG_WAIT {
                thread.burst = thread.burst.saturating_sub(withheld);
            }
            if thread.burst < LONG_BURST && turn.ends != Moment(0) && !turn.has_forked {
                let until = now + (LONG_BURST - thread.burst);
                (turn.ends, turn.is_safe_until) = (turn.ends.max(until), turn.is_safe_until.max(until));
            }
        }
    }

    /// The lock has been held for this long over giving a space a process, which is no thread's doing.
    pub fn excuse_all(&mut self, waited: Duration) {
        for turn in self.cpus.iter_mut().flatten().filter_map(|cpu| cpu.turn.as_mut()) {
            turn.charged_until = turn.charged_until + waited;
            if turn.ends != Moment(0) {
                (turn.ends, turn.is_safe_until) = (turn.ends + waited, turn.is_safe_until + waited);
            }
        }
    }

    /// A space's first turn in a process goes mostly to the host's faults. In a crowd, that must not pass for computing:
    /// they would get several cores, and spend their time waking each other.
    pub fn note_cold_turn(&mut self, now: Moment) {
        if self.line.len() >= SMALLEST_CROWD {
            self.own_cpu().turn.iter_mut().for_each(|turn| turn.cold = COLD_START);
            self.relay.note_cold_crowd(now);
        }
    }

    /// Nor must the work of the parent that makes the crowd.
    pub fn note_fork(&mut self, now: Moment) {
        if self.line.len() >= SMALLEST_CROWD
            && let Some(turn) = self.charge(self.own.1, now)
        {
            turn.has_forked = true;
            let tid = turn.tid;
            self.threads.entry(tid).and_modify(|thread| thread.burst = Duration::ZERO);
            self.note_cold_turn(now);
        }
    }

    pub fn prolong_turn(&mut self, until: Moment) {
        if let Some(turn) = &mut self.own_cpu().turn {
            (turn.ends, turn.is_safe_until) = (turn.ends.max(until), turn.is_safe_until.max(until));
        }
    }

    /// Input has come, or a timer is due. A thread that computes doesn't hold up those that this wakes at all,
    /// unless its share is due.
    pub fn hurry(&mut self, now: Moment) {
        self.has_news = true;
        if self.share.due().is_none()
            && self.cpus[self.own.1].as_ref().is_some_and(|cpu| self.computes(cpu, now))
        {
            self.own_cpu().turn.iter_mut().for_each(|turn| turn.is_safe_until = now);
        }
    }

    /// How long a carrier's turn has lasted since this was last asked.
    pub fn take_unmeasured(&mut self, carrier: CarrierId, now: Moment) -> Duration {
        let place = if carrier == self.own.0 { Some(self.own.1) } else { self.place_of(carrier) };
        let turn = place.and_then(|place| self.charge(place, now));
        turn.map_or(Duration::ZERO, |turn| std::mem::take(&mut turn.unmeasured))
    }

    /// The other carriers for which that is at least `span`, with their threads.
    pub fn unmeasured_for(&self, span: Duration, now: Moment) -> impl Iterator<Item = (CarrierId, Tid)> {
        self.awake().filter(|cpu| cpu.carrier != self.own.0).filter_map(move |cpu| {
            let turn = cpu.turn.filter(|turn| turn.unmeasured + (now - turn.charged_until) >= span)?;
            Some((cpu.carrier, turn.tid))
        })
    }

    pub fn charge_all(&mut self, now: Moment) {
        for place in 0..self.cpus.len() {
            self.charge(place, now);
        }
    }

    fn charge(&mut self, place: usize, now: Moment) -> Option<&mut Turn> {
        let turn = self.cpus[place].as_mut()?.turn.as_mut()?;
        let ran = now - std::mem::replace(&mut turn.charged_until, now);
        turn.unmeasured += ran;
        let own = ran.saturating_sub(turn.cold);
        turn.cold = turn.cold.saturating_sub(ran);
        self.relay.note_run(own);
        self.threads.get_mut(&turn.tid)?.burst += own;
        if turn.is_shared {
            self.share.repay(ran);
        } else if !self.computing.is_empty() {
            self.share.borrow(ran);
        }
        Some(turn)
    }

    /// Ends a turn only because all threads are held. The thread may have a lock, and goes on first.
    pub fn suspend_turn(&mut self, now: Moment) {
        if let Some(turn) = self.own_cpu().turn.take() {
            self.threads.entry(turn.tid).and_modify(|thread| thread.last_sleep = Some(AWAITED));
            let has_heir = self.heir().is_some();
            self.enqueue(turn.tid, if has_heir { Place::Soon } else { Place::First }, now);
            // It may have yet to take its lock, or to pass it on.
            if turn.is_heir && !has_heir {
                self.heir = self.own_space().map(|space| (turn.tid, space));
            }
        }
    }

    /// Without a sleep, the thread waits for another turn.
    pub fn end_turn(&mut self, sleep: Option<Sleep>, now: Moment) {
        let Some(Turn { tid, calls, has_forked, .. }) = self.own_cpu().turn.take() else { return };
        let thread = self.threads.get_mut(&tid).expect("it was admitted");
        if calls > u64::from(sleep == Some(Sleep::OnLock)) {
            thread.contends_since = None;
        }
        thread.has_lost = thread.contends_since.is_some();
        match sleep {
            None => {
                // It is in the middle of a request, and may have a lock.
                if thread.burst < LONG_BURST {
                    let is_awaited = !has_forked && self.line.count_awaited() < MOST_AWAITED;
                    thread.last_sleep = Some(if is_awaited { AWAITED } else { BRIEFEST_SLEEP });
                }
                // Each fork is for a newer request.
                if has_forked {
                    thread.woken_at = now;
                }
                let place = if self.heir().is_some() { Place::Soon } else { Place::Last };
                return self.enqueue(tid, place, now);
            }
            Some(Sleep::Yielding) => return thread.has_yielded = true,
            Some(Sleep::OnLock) => _ = thread.contends_since.get_or_insert(thread.queued_at),
            Some(Sleep::Other) => {}
        }
        (thread.blocked_at, thread.sleeps_on_lock) = (now, sleep == Some(Sleep::OnLock));
        // One long burst may have been the host's doing.
        let believed = (thread.usual_burst * 4).clamp(BRIEF_BURST, LONG_BURST * 2);
        thread.usual_burst = (thread.usual_burst * 3 + std::mem::take(&mut thread.burst).min(believed)) / 4;
    }

    /// The thread is not running.
    pub fn forget_thread(&mut self, tid: Tid) {
        self.cpus.iter_mut().flatten().for_each(|cpu| _ = cpu.turn.take_if(|turn| turn.tid == tid));
        if let Some(thread) = self.threads.remove(&tid) {
            self.dequeue(thread.space, |other| other == tid);
            self.computing.retain(|&(other, _)| other != tid);
        }
    }

    pub fn forget_space(&mut self, space: SpaceId) {
        self.queues.remove(&space);
        self.line.leave(space);
        self.computing.retain(|&(_, other)| other != space);
    }

    pub fn note_binding(&mut self, process: ProcessId, space: Option<SpaceId>) {
        self.cpus
            .iter_mut()
            .flatten()
            .filter(|cpu| cpu.carrier.process() == process)
            .for_each(|cpu| cpu.space = space);
    }

    /// A space that should get one more carrier now.
    pub fn wanting(&self, clock: &Clock) -> Option<SpaceId> {
        if !self.has_ready_threads() || self.is_full() {
            return None;
        }
        if let Some((_, space)) = self.heir() {
            return (!self.has_free_carrier(space)).then_some(space);
        }
        let mut computing = self.computing.iter().map(|&(_, space)| space);
        let mut computing = || computing.find(|&space| !self.has_free_carrier(space));
        let woken = || match self.is_space_by_sleep {
            true => self.line.briefest_sleeper(|space| self.is_kept_waiting(space, clock.now())),
            false => self.kept_waiting(clock.now()),
        };
        if self.share.due().is_some() { computing().or_else(woken) } else { woken().or_else(computing) }
    }

    /// Whether one is on its way to the queues.
    fn has_free_carrier(&self, space: SpaceId) -> bool {
        self.awake().any(|cpu| cpu.space == Some(space) && cpu.turn.is_none())
    }

    /// The first space whose woken threads would wait long for the carriers that it has.
    fn kept_waiting(&self, now: Moment) -> Option<SpaceId> {
        self.line.spaces().find(|&space| self.is_kept_waiting(space, now))
    }

    fn is_kept_waiting(&self, space: SpaceId, now: Moment) -> bool {
        self.expected_wait(space, now) >= LONG_WAIT && !self.needs_no_help(space, now)
    }

    /// Whether a carrier is getting through a space's woken threads, and another would only be in its way.
    fn needs_no_help(&self, space: SpaceId, now: Moment) -> bool {
        let is_serving =
            |cpu: &Cpu| cpu.space == Some(space) && cpu.turn.is_some() && !self.computes(cpu, now);
        let is_short_of_cores = status().to_kernel.is_short_of_cores.load(Relaxed) != 0;
        (is_short_of_cores || self.contention.is_high(now)) && self.awake().any(is_serving)
    }

    /// For the last thread in a queue, from when the queue last moved.
    fn expected_wait(&self, space: SpaceId, now: Moment) -> Duration {
        let queue = &self.queues[&space];
        let until_free = |cpu: &Cpu| {
            let usual = self.threads.get(&cpu.turn?.tid)?.usual_burst;
            let so_far = self.burst_on(cpu, now)?.max(now - queue.since);
            // More likely than not, the host has only held it up.
            Some(if usual < BRIEF_BURST && so_far < LONG_BURST { usual } else { usual.max(so_far) })
        };
        match self.awake().filter(|cpu| cpu.space == Some(space)).map(until_free).min() {
            None => Duration::MAX,
            Some(None) => Duration::ZERO,
            Some(Some(first_free)) => first_free + queue.before_last(),
        }
    }

    /// When a carrier must next come into the kernel.
    pub fn deadline(&self, clock: &Clock) -> Option<Moment> {
        let brief = self.awake().filter_map(|cpu| cpu.turn.as_ref()?.brief_until);
        brief.filter(|until| *until > clock.latest()).chain(self.deadline_of_queues()).min()
    }

    fn deadline_of_queues(&self) -> Option<Moment> {
        if !self.has_ready_threads() {
            return None;
        }
        let turns = || self.awake().filter_map(|cpu| cpu.turn);
        let woken =
            self.line.spaces().take(self.cpus.len() + 1).map(|space| self.queues[&space].since + LONG_WAIT);
        match woken.min() {
            Some(due) if self.is_full() => {
                turns().map(|turn| turn.is_safe_until.max(due)).min().or(Some(due))
            }
            Some(due) => self.is_anyone_awake().then_some(due),
            None => turns().map(|turn| turn.ends).min(),
        }
    }

    fn give_cpu(&mut self, carrier: CarrierId, space: Option<SpaceId>) -> usize {
        let place = self.cpus.iter().position(Option::is_none).expect("a CPU is free");
        self.cpus[place] = Some(Cpu { carrier, space, since: None, turn: None });
        self.end_of_awake = self.end_of_awake.max(place + 1);
        status().from_kernel.cpus[place].store(carrier.0 + 1, Relaxed);
        place
    }

    pub fn summon(&mut self, carrier: CarrierId, space: SpaceId, now: Moment) {
        let queue = self.queues.get(&space).filter(|queue| !queue.is_empty());
        let next = queue.and_then(|queue| self.threads.get(&queue.first()?));
        let is_heir = self.heir().is_some()
            || next.is_some_and(|it| it.last_sleep == Some(AWAITED) && it.contends_since.is_some());
        self.heirs_in_a_row = if is_heir { (self.heirs_in_a_row + 1) % HEIRS_IN_A_ROW } else { 0 };
        // A CPU that goes to a computing thread must not use up either kind of turn.
        self.is_space_by_sleep = self.is_space_by_sleep != queue.is_some() || self.heirs_in_a_row > 0;
        if std::mem::replace(&mut self.last_served, space) != space {
            self.relay.note_handover(next.map_or(LONG_BURST, |thread| thread.usual_burst), is_heir, now);
        }
        self.wake(carrier, Some(space));
    }

    /// As `summon`, where no thread need be waiting.
    pub fn wake(&mut self, carrier: CarrierId, space: Option<SpaceId>) {
        self.give_cpu(carrier, space);
        self.summoned.replace(carrier).inspect(|&earlier| Carrier::of(earlier).summon());
    }

    pub fn take_summoned(&mut self) -> Option<&'static Carrier> {
        self.summoned.take().map(Carrier::of)
    }

    pub fn release_cpu(&mut self) {
        self.cpus[self.own.1] = None;
        let last = self.cpus[..self.end_of_awake].iter().rposition(Option::is_some);
        self.end_of_awake = last.map_or(0, |last| last + 1);
        status().from_kernel.cpus[self.own.1].store(0, Relaxed);
    }

    pub fn take_cpu_back(&mut self, space: Option<SpaceId>) {
        self.own.1 = self.give_cpu(self.own.0, space);
    }

    /// How long a CPU's thread has run since it last blocked.
    fn burst_on(&self, cpu: &Cpu, now: Moment) -> Option<Duration> {
        let turn = cpu.turn?;
        Some(self.threads.get(&turn.tid)?.burst + (now - turn.charged_until))
    }

    fn computes(&self, cpu: &Cpu, now: Moment) -> bool {
        self.burst_on(cpu, now).is_some_and(|burst| burst >= LONG_BURST)
    }

    pub fn all_compute(&self, now: Moment) -> bool {
        self.awake().all(|cpu| self.computes(cpu, now))
    }

    /// Says whether the last of the threads that served requests has just blocked, while others compute.
    pub fn note_lull(&mut self, now: Moment) -> bool {
        let is_lull = self.busy_until > Moment(0) && self.line.is_empty() && self.all_compute(now);
        if is_lull {
            self.busy_until = Moment(0);
        }
        is_lull
    }
}
