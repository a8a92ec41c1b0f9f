//! The loop that serves a program, and what makes it return to its caller.

use std::os::fd::BorrowedFd;
use std::time::{Duration, Instant};

use image::PAGE;
use kernel::Host as _;
use platform::{Deadline, Woken};
use state::Moment;

use crate::{Error, Sandbox};

/// How long a step waits for the other threads to make a call too.
const LONGEST_STEP: Duration = Duration::from_millis(2);

/// Each trap would otherwise wait behind a packet, so a busy program gets this many times as long as the
/// caller has just taken. Packets gather meanwhile, and cost less together. The share grows while
/// the program can't keep up with its clients, by one for every few shares that weren't enough.
const LEAST_SHARE: u32 = 3;
const GREATEST_SHARE: u32 = 12;
const SHORTFALLS_FOR_ONE_MORE: u32 = 8;
/// Beyond this the caller was probably held up by the machine.
const LONGEST_ABSENCE: Duration = Duration::from_micros(700);

/// While threads trap more often than this, deadlines are looked at then, and need no timer of their own.
const LONG_RUN: Duration = Duration::from_micros(300);
const PUNCTUAL_FOR: Duration = Duration::from_millis(5);

const TIME_TO_DIRTY_A_PAGE: Duration = Duration::from_micros(4);
const SHORTEST_GLANCE: Duration = Duration::from_micros(200);

/// Why [`Sandbox::run`] returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attention {
    /// The caller's descriptor is readable.
    Interrupt,
    Deadline,
    /// Output has begun to wait. Once in an epoch.
    Output,
    /// Output waits, and the last running thread has just blocked: the best moment for a cut.
    Idle,
    /// The epoch has grown past [`Sandbox::set_dirty_mark`]. Once in an epoch.
    Dirty,
}

/// What the caller has been told about the open epoch.
#[derive(Default)]
pub(crate) struct Announced {
    output: bool,
    dirty: bool,
}

impl Sandbox {
    /// Serves the program and its timers, sleeping when there is nothing to do. This is the event loop's
    /// only sleep: pass the `mio::Poll`'s descriptor, and poll that with no timeout on `Interrupt`.
    pub fn run(&mut self, deadline: Option<Instant>, interrupt: BorrowedFd) -> Result<Attention, Error> {
        let deadline = deadline.map(|deadline| self.host.clock.moment_of(deadline));
        self.run_undisturbed()?;
        loop {
            if let Some(attention) = self.take_turn(deadline, interrupt)? {
                self.left_at = self.host.read_clock();
                return Ok(attention);
            }
        }
    }

    /// Serves only the program, until it is idle or has had its share of the time.
    fn run_undisturbed(&mut self) -> Result<(), Error> {
        // Threads that make calls have only been waiting while the caller was at work.
        let returned_at = self.host.read_clock();
        self.host.queue.extend_solo(returned_at, returned_at - self.left_at);
        let mut now = self.catch_up()?;
        let share = GREATEST_SHARE.min(LEAST_SHARE + self.shortfalls / SHORTFALLS_FOR_ONE_MORE);
        let end = now + (now - self.left_at).min(LONGEST_ABSENCE) * share;
        while now < end && self.host.queue.runs_foreground() && self.dirty_bytes() < self.dirty_mark {
            self.wait(now, Some(end), None)?;
            now = self.host.now();
        }
        self.shortfalls = if self.host.queue.is_serving() { self.shortfalls.saturating_add(1) } else { 0 };
        Ok(())
    }

    /// As `run`, but gives nothing once a system call has been made, before its thread has gone on.
    /// Other threads get a moment to make one as well, so that none starves.
    pub fn step(
        &mut self,
        deadline: Option<Instant>,
        interrupt: BorrowedFd,
    ) -> Result<Option<Attention>, Error> {
        let deadline = deadline.map(|deadline| self.host.clock.moment_of(deadline));
        self.is_stepping = true;
        self.catch_up()?;
        while self.host.queue.benched.is_empty() {
            if let Some(attention) = self.take_turn(deadline, interrupt)?
                && self.host.queue.benched.is_empty()
            {
                self.is_stepping = false;
                return Ok(Some(attention));
            }
        }
        let end = self.host.now() + LONGEST_STEP;
        while !self.host.queue.running.is_empty() && self.host.now() < end {
            self.take_turn(Some(end), interrupt)?;
        }
        self.is_stepping = false;
        self.host.queue.benched.clear();
        Ok(None)
    }

    /// Whether no thread runs or is ready to, but for those that work in the background.
    /// After `deliver`, that is known only once `run` has returned.
    pub fn is_idle(&self) -> bool {
        self.host.queue.is_idle()
    }

    /// Whether every thread is waiting for something, those in the background too.
    pub fn is_asleep(&self) -> bool {
        self.host.queue.is_empty()
    }

    /// From the next cut on, has every first write trap, so that the program stops right at its dirty mark.
    /// With drafts it runs faster, but may be megabytes past the mark before the supervisor gets a core.
    pub fn set_strict(&mut self, strict: bool) {
        self.host.paging.should_trap_writes = strict;
    }

    pub fn set_dirty_mark(&mut self, bytes: u64) {
        self.announced.dirty &= bytes <= self.dirty_mark;
        self.dirty_mark = bytes;
        self.host.paging.suit_epochs_of(bytes);
    }

    /// Gives the news, if there is any, and otherwise waits once.
    fn take_turn(
        &mut self,
        deadline: Option<Moment>,
        interrupt: BorrowedFd,
    ) -> Result<Option<Attention>, Error> {
        if let Some(news) = self.news() {
            return Ok(Some(news));
        }
        let woken = self.wait(self.host.now(), deadline, Some(interrupt))?;
        let is_due = deadline.is_some_and(|deadline| deadline <= self.host.now());
        let outside = [(woken.interrupted, Attention::Interrupt), (is_due, Attention::Deadline)];
        Ok(outside.into_iter().find(|(happened, _)| *happened).map(|(_, attention)| attention))
    }

    /// Sleeps at most once, and serves what woke it.
    fn wait(
        &mut self,
        now: Moment,
        deadline: Option<Moment>,
        interrupt: Option<BorrowedFd>,
    ) -> Result<Woken, Error> {
        let deadlines =
            [deadline, self.kernel.deadline(), self.host.queue.deadline(now), self.next_glance(now)];
        let wake_at = deadlines.into_iter().flatten().min();
        let (clock, is_idle) = (self.host.clock, self.host.queue.running.is_empty());
        let wake_at = match wake_at.map(|moment| clock.on_host(moment.max(now))) {
            None => Deadline::Never,
            Some(at) if is_idle || now < self.punctual_until => Deadline::Exact(at),
            Some(at) => Deadline::Loose(at),
        };
        let woken = self.host.platform.wait(clock.on_host(now), wake_at, interrupt)?;
        let later = self.catch_up()?;
        if !is_idle && later - now > LONG_RUN {
            self.punctual_until = later + PUNCTUAL_FOR;
        }
        Ok(woken)
    }

    /// Writes to drafts don't trap, so we look when running threads could first have filled the epoch.
    fn next_glance(&self, now: Moment) -> Option<Moment> {
        let pages = self.dirty_mark.saturating_sub(self.dirty_bytes()) / PAGE;
        let time = (TIME_TO_DIRTY_A_PAGE * pages.min(u32::MAX.into()) as u32).max(SHORTEST_GLANCE);
        (self.host.makes_drafts() && !self.host.queue.running.is_empty()).then(|| now + time)
    }

    /// Serves the threads that have stopped and the timers that are due, and starts the threads that can run.
    fn catch_up(&mut self) -> Result<Moment, Error> {
        self.host.queue.running.iter().for_each(|turn| self.host.platform.glance_at(turn.carrier));
        let now = if self.serve_events()? { self.host.now() } else { self.host.read_clock() };
        if self.kernel.deadline().is_some_and(|deadline| deadline <= now) {
            self.kernel.advance(now);
        }
        self.schedule(now)?;
        Ok(now)
    }

    fn news(&mut self) -> Option<Attention> {
        let has_just_blocked = self.is_idle() && std::mem::take(&mut self.was_busy);
        if (has_just_blocked || !self.announced.output) && self.has_output() {
            self.announced.output = true;
            return Some(if has_just_blocked { Attention::Idle } else { Attention::Output });
        }
        if !self.announced.dirty && self.dirty_bytes() >= self.dirty_mark {
            self.announced.dirty = true;
            return Some(Attention::Dirty);
        }
        None
    }
}
