//! Taking turns: which of the runnable threads have one of the program's few CPUs.

use std::collections::VecDeque;
use std::time::Duration;

use kernel::Tid;
use platform::CarrierId;
use state::Moment;

use crate::contenders::Contenders;
use crate::priority::{Allowance, Rank, Ranks};

/// How long a thread keeps its CPU while others wait for one.
pub(crate) const TIME_SLICE: Duration = Duration::from_millis(2);
/// In a new host process a thread first has to fault its memory in, and must get further than that.
pub(crate) const FIRST_TIME_SLICE: Duration = Duration::from_millis(20);

/// Threads that make calls all the time gain nothing from running side by side, since one supervisor serves
/// them all, and lose much to waking other cores. So another CPU is used only when one has computed this long.
const SOLO: Duration = Duration::from_micros(200);
/// What a serving thread's trap and the little work after it take, on a slow machine. That is not computing.
const TRAP: Duration = Duration::from_micros(80);

/// A thread's hold on a CPU. It lasts through the calls and faults that don't block it.
#[derive(Clone, Copy)]
pub(crate) struct Turn {
    pub tid: Tid,
    pub carrier: CarrierId,
    /// If others are waiting by then.
    pub ends: Moment,
    /// Since when it has run without the kernel being told.
    pub unreported_since: Moment,
    /// Whether it has been asked to stop, so that the kernel must hear of its next stop.
    pub is_kicked: bool,
}

pub(crate) struct RunQueue {
    cpus: usize,
    /// When another CPU may be used, beside those that are.
    solo_ends: Moment,
    pub ranks: Ranks,
    pub allowance: Allowance,
    pub contenders: Contenders,
    pub waiting: VecDeque<Tid>,
    pub running: Vec<Turn>,
    /// Threads that may not run, even if they are waiting: see [`Sandbox::step`](crate::Sandbox::step).
    pub benched: Vec<Tid>,
}

impl RunQueue {
    pub fn new(cpus: usize) -> Self {
        Self {
            cpus,
            solo_ends: Moment(0),
            ranks: Ranks::default(),
            allowance: Allowance::default(),
            contenders: Contenders::default(),
            waiting: VecDeque::new(),
            running: Vec::new(),
            benched: Vec::new(),
        }
    }

    fn runnable(&self) -> impl Iterator<Item = Rank> {
        self.running.iter().map(|turn| &turn.tid).chain(&self.waiting).map(|&tid| self.ranks.of(tid))
    }

    /// Whether no thread runs or is ready to, but for those in the background.
    pub fn is_idle(&self) -> bool {
        self.runnable().all(|rank| rank == Rank::Background)
    }

    pub fn is_empty(&self) -> bool {
        self.runnable().next().is_none()
    }

    pub fn is_serving(&self) -> bool {
        self.runnable().any(|rank| rank == Rank::Serving)
    }

    pub fn runs_foreground(&self) -> bool {
        self.running.iter().any(|turn| self.ranks.of(turn.tid) != Rank::Background)
    }

    /// Whether a thread works in the background of a program that has clients.
    pub fn is_beside_clients(&self, tid: Tid) -> bool {
        self.ranks.of(tid) == Rank::Background && self.ranks.any_serves()
    }

    /// When a thread may next have the supervisor's attention.
    pub fn permits(&self, tid: Tid, now: Moment) -> Moment {
        let gives_way = self.ranks.of(tid) == Rank::Background && self.is_serving();
        if gives_way { now.max(self.allowance.resumes) } else { now }
    }

    pub fn note_trap(&mut self, tid: Tid, now: Moment) {
        self.ranks.note_trap(tid);
        if self.ranks.of(tid) == Rank::Serving {
            self.extend_solo(now, TRAP);
        }
    }

    /// That much time has gone by without a thread's computing.
    pub fn extend_solo(&mut self, now: Moment, by: Duration) {
        let long_ago = Moment(now.0.saturating_sub(SOLO.max(by).as_nanos() as u64));
        self.solo_ends = (self.solo_ends.max(long_ago) + by).min(now + SOLO);
    }

    /// Lines up a thread that has been asleep.
    pub fn admit(&mut self, tid: Tid, now: Moment) {
        if self.contenders.is_overdue(tid, now) {
            self.contenders.forget(tid);
            self.waiting.push_front(tid);
        } else {
            self.waiting.push_back(tid);
        }
    }

    /// The next thread to run, if a CPU is free.
    pub fn next(&mut self, now: Moment) -> Option<Tid> {
        let (position, _) = self.next_start(now).filter(|(_, at)| *at <= now)?;
        self.solo_ends = now + SOLO;
        self.waiting.remove(position)
    }

    /// Where in line the thread is that will get a free CPU, and when.
    fn next_start(&self, now: Moment) -> Option<(usize, Moment)> {
        let line = self.waiting.iter().enumerate().filter(|(_, tid)| !self.benched.contains(tid));
        let mut line = line.map(|(position, &tid)| (position, self.permits(tid, now)));
        let (position, permitted) = line.clone().find(|(_, at)| *at <= now).or_else(|| line.next())?;
        let at = if self.runs_foreground() { permitted.max(self.solo_ends) } else { permitted };
        (self.running.len() < self.cpus).then_some((position, at))
    }

    pub fn end_turn(&mut self, tid: Tid) -> Option<Turn> {
        let index = self.running.iter().position(|turn| turn.tid == tid)?;
        Some(self.running.swap_remove(index))
    }

    pub fn forget(&mut self, tid: Tid) {
        if self.end_turn(tid).is_none() {
            self.waiting.retain(|&waiting| waiting != tid);
        }
    }

    /// When a turn must end, if anyone is waiting for it to.
    pub fn end_of(&self, turn: &Turn) -> Option<Moment> {
        (!self.waiting.is_empty()).then_some(turn.ends)
    }

    /// When the next running thread is due for a kick, or a waiting one for a CPU beside it.
    pub fn deadline(&self, now: Moment) -> Option<Moment> {
        let unkicked = self.running.iter().filter(|turn| !turn.is_kicked);
        let start = self.next_start(now).map(|(_, at)| at);
        unkicked.filter_map(|turn| start.or(self.end_of(turn))).min()
    }

    /// Gives the carriers whose time is up, each once.
    pub fn take_overdue(&mut self, now: Moment) -> Option<CarrierId> {
        self.next_start(now).is_none().then_some(())?;
        let is_overdue = |turn: &Turn| !turn.is_kicked && self.end_of(turn).is_some_and(|end| end <= now);
        let index = self.running.iter().position(is_overdue)?;
        self.running[index].is_kicked = true;
        Some(self.running[index].carrier)
    }
}
