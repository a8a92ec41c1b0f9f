//! The program's health: this file keeps the time, examines the sandbox, and restarts a program that is to be.
//! `monitor` gives the verdict, from the `checks` that were asked for and from the `signs` that need no setting.

mod checks;
mod monitor;
mod signs;
#[cfg(test)]
mod tests;

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use image::Image;
use model::{Condition, ProgramState, ServiceSpec};
use operations::{Operation, OperationId};
use serde::{Deserialize, Serialize};
use state::{Kind, Moment, RecordKey, RecordSink, RecordSource};
use wire::packet::Headers;

use self::monitor::{Monitor, Past};
use super::grace::OUTAGE;
use super::{Program, Run, records};

const RECORD: RecordKey = RecordKey::first(Kind(177));
const TICK: Duration = Duration::from_secs(1);
/// Between the stop signal and `SIGKILL`. A program that hangs is unlikely to use it.
const GRACE: Duration = Duration::from_secs(5);

/// Why the program is started.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Cause {
    /// It is new, or an update has changed it.
    NewProgram,
    Restart,
    /// It has ended by itself, or was unhealthy.
    Exit,
}

/// What the replica knows of the world around the program. The counts only grow.
#[derive(Clone, Copy, Default)]
pub(crate) struct Surroundings {
    pub is_holding: bool,
    pub packets_in: u64,
    pub packets_out: u64,
    pub gateway_messages: u64,
}

/// What the next primary must know. There is no record while all is well.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct Record {
    past: Past,
    is_restarting: bool,
    is_silent: bool,
}

impl Record {
    fn load(records: &dyn RecordSource) -> Self {
        let saved = records.records(RECORD.kind).next();
        saved.and_then(|(_, bytes)| serde_json::from_slice(bytes).ok()).unwrap_or_default()
    }
}

/// Whether nobody outside can have heard from the program since it last started.
pub(crate) fn is_silent(records: &dyn RecordSource) -> bool {
    !records::has_spoken(records) || Record::load(records).is_silent
}

pub(super) struct Health {
    monitor: Monitor,
    pub condition: Condition,
    /// The program's own time, and when it was last brought up to date.
    clock: (Moment, Instant),
    next_tick: Moment,
    /// Nothing while no verdict can change. Ticks then go with other work.
    wake_at: Option<Moment>,
    at_last_tick: Surroundings,
    /// For how many ticks no gateway has confirmed what was released.
    unheard_for: u32,
    restart: Option<Restart>,
    is_silent: bool,
    saved: Record,
}

/// The program has been told to stop because it is unhealthy.
struct Restart {
    kill_at: Option<Moment>,
}

impl Health {
    pub fn load(now: Instant, image: &Image, address: Ipv4Addr, spec: &ServiceSpec) -> Self {
        let saved = Record::load(image);
        let mut monitor = Monitor::new(address, spec, records::record(image).ports, saved.past.clone());
        Self {
            condition: monitor.judge(Moment(0)).0,
            monitor,
            clock: (Moment(0), now),
            next_tick: Moment(0),
            wake_at: None,
            at_last_tick: Surroundings::default(),
            unheard_for: 0,
            restart: saved.is_restarting.then_some(Restart { kill_at: Some(Moment(0) + GRACE) }),
            is_silent: saved.is_silent,
            saved,
        }
    }

    fn record(&self) -> Record {
        Record { past: self.monitor.past(), is_restarting: self.restart.is_some(), is_silent: self.is_silent }
    }

    pub fn save(&mut self, image: &mut Image) {
        match self.record() {
            record if record == self.saved => return,
            record if record == Record::default() => image.delete(RECORD),
            record => image.put(RECORD, &serde_json::to_vec(&record).expect("plain data serializes")),
        }
        self.saved = self.record();
    }

    /// The verdict must not lag behind a revision that is reported with it.
    fn tell(&mut self, news: impl FnOnce(&mut Monitor, Moment)) {
        news(&mut self.monitor, self.clock.0);
        (self.condition, self.wake_at) = (self.monitor.judge(self.clock.0).0, Some(self.clock.0));
    }

    pub fn configure(&mut self, spec: &ServiceSpec) {
        self.tell(|monitor, now| monitor.configure(now, spec));
    }

    pub fn note_ports(&mut self, ports: &[u16]) {
        self.tell(|monitor, now| monitor.note_ports(now, ports));
    }

    /// Until the service `has_spoken`, that says as much of this run.
    pub fn note_start(&mut self, spec: &ServiceSpec, cause: Cause, has_spoken: bool) {
        (self.restart, self.is_silent) = (None, has_spoken);
        self.tell(|monitor, now| monitor.note_start(now, spec, cause));
    }

    /// Whether the program is to start again, whatever its policy says.
    pub fn is_restarting(&self) -> bool {
        self.restart.is_some()
    }

    /// Says whether the record has changed. Once a client has been answered, this looks at no packet until the next tick.
    pub fn note_packets(&mut self, packets: &[impl AsRef<[u8]>]) -> bool {
        let (was_silent, monitor) = (self.is_silent, &mut self.monitor);
        for packet in packets {
            if monitor.clients.has_answered && !self.is_silent {
                break;
            }
            let Some(Headers { source, tcp, .. }) = Headers::of(packet.as_ref()) else { continue };
            // What the last run wrote may still be leaving. This one can say nothing without a new connection.
            self.is_silent &= !tcp.map_or(source.port() != 0, |segment| segment.syn);
            if tcp.is_some_and(|it| it.end - it.start > usize::from(it.syn) + usize::from(it.fin)) {
                monitor.clients.has_answered |= monitor.ports.note_data_from(source.port());
            }
        }
        was_silent != self.is_silent
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.wake_at.map(|at| self.clock.1 + (at - self.clock.0))
    }

    /// Moves the program's time on, and gives it if there is anything to do.
    fn advance(&mut self, now: Instant, is_paused: bool, is_out: bool) -> Option<Moment> {
        let has_stood_still = !is_paused && self.deadline().is_some_and(|due| due + OUTAGE < now);
        let passed = now.saturating_duration_since(std::mem::replace(&mut self.clock.1, now));
        if is_out || has_stood_still {
            self.monitor.excuse(self.clock.0);
            (self.next_tick, self.wake_at) = (self.clock.0, Some(self.clock.0 + TICK));
            return None;
        } else if is_paused {
            return None;
        }
        self.clock.0 = self.clock.0 + passed;
        Some(self.clock.0)
            .filter(|time| *time >= self.next_tick || self.wake_at.is_some_and(|at| *time >= at))
    }

    /// Says whether the program has had input since the last.
    fn tick(&mut self, now: Moment, around: Surroundings) -> bool {
        let before = std::mem::replace(&mut self.at_last_tick, around);
        let has_had_input = around.packets_in > before.packets_in;
        let is_owed = self.unheard_for > 0 || around.packets_out > before.packets_out;
        let has_heard = has_had_input || around.gateway_messages > before.gateway_messages;
        self.unheard_for = if is_owed && !has_heard { self.unheard_for.saturating_add(1) } else { 0 };
        self.next_tick = now + TICK;
        has_had_input
    }
}

impl Program {
    pub fn condition(&self) -> Condition {
        self.ledger.health.condition.clone()
    }

    pub fn review_health(&mut self, now: Instant, around: Surroundings) {
        let is_out = around.is_holding || self.uncommitted.front().is_some_and(|it| it.cut_at + OUTAGE < now);
        let (ledger, Run::Sandbox(sandbox)) = (&mut self.ledger, &mut self.run) else { return };
        let health = &mut ledger.health;
        let Some(now) = health.advance(now, self.is_paused, is_out) else { return };
        let is_ending = ledger.stopping.is_some() || ledger.restart_at.is_some() || health.restart.is_some();
        if is_ending || matches!(ledger.state, ProgramState::Exited(_)) {
            health.monitor.note_end(now);
        }
        sandbox.take_findings().for_each(|finding| health.monitor.hear(now, finding));
        if now >= health.next_tick {
            let has_had_input = health.tick(now, around);
            health.monitor.tick(now, has_had_input).into_iter().for_each(|it| sandbox.examine(it));
        }
        // Its check may call another service.
        if health.unheard_for > 1 {
            health.monitor.spare(now);
        }
        health.monitor.poll(now).into_iter().for_each(|it| sandbox.examine(it));

        let (condition, restarts) = health.monitor.judge(now);
        let quote = health.monitor.quote().map(|quote| format!(" ({quote})")).unwrap_or_default();
        let remark = match (&std::mem::replace(&mut health.condition, condition), &health.condition) {
            (_, Condition::Unhealthy(why)) if restarts => {
                Some(format!("the program {why}{quote}; it is restarted"))
            }
            (Condition::Unhealthy(_), Condition::Unhealthy(_)) => None,
            (_, Condition::Unhealthy(why)) => Some(format!("the program is unhealthy: it {why}{quote}")),
            (Condition::Unhealthy(_), _) => Some("the program is healthy again".to_owned()),
            _ => None,
        };
        let step = match &mut health.restart {
            None if restarts => {
                health.restart = Some(Restart { kill_at: Some(now + GRACE) });
                Some(Operation::Terminate(ledger.spec.program.signal_to_stop()))
            }
            // An operator's stop has a grace of its own.
            Some(Restart { kill_at }) if ledger.stopping.is_none() => {
                kill_at.take_if(|at| *at <= now).map(|_| Operation::KillAll)
            }
            _ => None,
        };
        let needs_ticks = health.restart.is_some() || health.monitor.needs_ticks(now);
        health.wake_at =
            health.monitor.deadline().into_iter().chain(needs_ticks.then_some(health.next_tick)).min();
        ledger.changed |= health.record() != health.saved;
        remark.into_iter().for_each(|text| ledger.remark(sandbox.image_mut(), &text));
        step.into_iter().for_each(|operation| self.submit(None, OperationId(rand::random()), operation));
    }
}
