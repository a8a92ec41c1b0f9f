//! The check that an operator or an image has named: when to make it, and what its outcomes add up to.

use std::net::Ipv4Addr;
use std::time::Duration;

use model::{Check, Condition, ProgramSpec, Schedule};
use operations::health::{Examination, Failure, Probe, Wanted};
use state::Moment;

use super::TICK;
use crate::commands;

/// The kernel is asked how a check stands after this long, and then whenever its age has doubled. So no system
/// call has to look out for it.
const FIRST_POLL: Duration = Duration::from_millis(4);

pub(super) struct Checks {
    probe: Probe,
    schedule: Schedule,
    phase: Phase,
    has_passed: bool,
    /// The end of the start period.
    counts_from: Moment,
    failures: u32,
    /// Those of them that began after `blamed_from`, which is the end of the last outage.
    blamed: u32,
    blamed_from: Moment,
    /// Why the last one failed, if it did.
    pub failure: Option<Failure>,
}

enum Phase {
    Between { tidy_at: Option<Moment>, next: Moment },
    UnderWay { check: u64, began: Moment, poll_at: Moment },
}

impl Checks {
    pub fn new(now: Moment, probe: Probe, schedule: Schedule) -> Self {
        let phase = Phase::Between { tidy_at: None, next: now + schedule.interval.min(TICK / 4) };
        let counts_from = now + schedule.start_period;
        Self {
            probe,
            schedule,
            phase,
            has_passed: false,
            counts_from,
            failures: 0,
            blamed: 0,
            blamed_from: now,
            failure: None,
        }
    }

    /// A deadlocked server may still accept connections.
    pub fn needs_an_answer(&self) -> bool {
        !matches!(self.probe, Probe::Connect { wanted: Wanted::Acceptance, .. })
    }

    pub fn deadline(&self) -> Moment {
        match self.phase {
            Phase::Between { tidy_at, next } => tidy_at.unwrap_or(next),
            Phase::UnderWay { poll_at, .. } => poll_at,
        }
    }

    pub fn poll(&mut self, now: Moment) -> Option<Examination> {
        if now < self.deadline() {
            return None;
        }
        match &mut self.phase {
            Phase::Between { tidy_at: tidy_at @ Some(_), .. } => tidy_at.take().map(|_| Examination::Tidy),
            // One that the kernel says nothing of was never begun, and counts for nothing.
            Phase::UnderWay { check, began, poll_at } if now - *began < self.schedule.timeout + 5 * TICK => {
                let end = *began + self.schedule.timeout;
                let (from, until) = if now < end { (*began, end) } else { (end, now + TICK) };
                *poll_at = (now + (now - from).clamp(FIRST_POLL, TICK / 4)).min(until);
                Some(Examination::Poll { check: *check, is_time_up: now >= end })
            }
            phase => {
                *phase = Phase::UnderWay { check: now.0, began: now, poll_at: now + FIRST_POLL };
                Some(Examination::Begin(now.0, self.probe.clone()))
            }
        }
    }

    pub fn hear(&mut self, now: Moment, number: u64, outcome: Result<(), Failure>) {
        let Phase::UnderWay { check, began, .. } = self.phase else { return };
        if check != number {
            return;
        }
        self.failure = outcome.err();
        self.has_passed |= self.failure.is_none();
        let counts = self.has_passed || began >= self.counts_from;
        self.failures = if self.failure.is_some() { self.failures.saturating_add(counts.into()) } else { 0 };
        self.blamed = self.blamed.saturating_add((began >= self.blamed_from).into()).min(self.failures);
        let next = began + if counts { self.schedule.interval } else { self.schedule.interval.min(TICK) };
        self.phase = Phase::Between { tidy_at: Some(now + TICK).filter(|at| *at + TICK < next), next };
    }

    /// Forgets the failures so far, and the check that is under way.
    pub fn excuse(&mut self, now: Moment) {
        (self.failures, self.phase) = (0, Phase::Between { tidy_at: None, next: now + TICK / 4 });
    }

    /// What has failed so far stays in the verdict, and is not held against the program.
    pub fn spare(&mut self, now: Moment) {
        (self.blamed, self.blamed_from) = (0, now);
    }

    /// Whether its verdict rests on failures that are not held against it.
    pub fn is_excused(&self) -> bool {
        self.blamed < self.failures.min(self.schedule.retries)
    }

    /// Of the check that is under way.
    pub fn began(&self) -> Option<Moment> {
        if let Phase::UnderWay { began, .. } = self.phase { Some(began) } else { None }
    }

    pub fn condition(&self) -> Condition {
        match &self.failure {
            Some(why) if self.failures >= self.schedule.retries => {
                Condition::Unhealthy(format!("fails its check: {}", why.reason))
            }
            Some(_) if self.has_passed => Condition::Doubtful,
            None if self.has_passed => Condition::Healthy,
            Some(why) => Condition::Unproven(format!("has yet to pass its check ({})", why.reason)),
            None => Condition::Unproven("has yet to pass its check".to_owned()),
        }
    }
}

pub(super) fn probe_for(check: &Check, program: &ProgramSpec, address: Ipv4Addr) -> Option<Probe> {
    Some(match check.clone() {
        Check::Off => return None,
        Check::Tcp { port, send, expect } => Probe::Connect {
            port,
            send,
            wanted: if expect.is_empty() { Wanted::Acceptance } else { Wanted::Text(expect) },
        },
        Check::Http { port, path } => {
            let headers = format!(
                "Host: {address}:{port}\r\nUser-Agent: understudy\r\nAccept: */*\r\nConnection: close"
            );
            let send = format!("GET {path} HTTP/1.1\r\n{headers}\r\n\r\n").into_bytes();
            Probe::Connect { port, send, wanted: Wanted::HttpStatus }
        }
        Check::Command(words) => {
            Probe::Run { command: commands::as_program(program, words), otherwise: None }
        }
        Check::Shell(line) => {
            let (command, otherwise) = commands::of_line(program, &line);
            Probe::Run { command, otherwise }
        }
    })
}
