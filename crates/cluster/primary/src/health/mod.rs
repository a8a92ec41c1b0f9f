//! The program's health: this file keeps the time, examines the sandbox, and restarts a program that is to be.
//! `monitor` gives the verdict, from the `checks` that were asked for and from the `signs` that need no setting.
//! Nothing acts on a verdict until `reach` has shown that no outage is behind it.

mod checks;
mod monitor;
mod reach;
mod signs;
#[cfg(test)]
mod tests;

use std::net::Ipv4Addr;
use std::time::Duration;

use model::{Condition, OnUnhealthy, ServiceSpec};
use operations::health::Examination;
use operations::{NamedPorts, Operation};
use replica::Turnout;
use serde::{Deserialize, Serialize};
use state::{Kind, Moment, RecordKey, RecordSink, RecordSource};
use wire::packet::Headers;

use self::monitor::{Monitor, Past};
use self::reach::{Outage, Reach};
use crate::denial::Owed;
use crate::grace::OUTAGE;
use crate::{Life, Order, Primary, Sandbox, commands, records};

const RECORD: RecordKey = RecordKey::first(Kind(177));
const TICK: Duration = Duration::from_secs(1);
/// Between the stop signal and `SIGKILL`. A program that hangs is unlikely to use it.
const GRACE: Duration = Duration::from_secs(5);

/// Why the program is started.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Cause {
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
    /// For the way to a peer.
    pub searches: u64,
}

/// What the next primary must know. Most programs have no record while all is well.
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
pub fn is_silent(records: &dyn RecordSource) -> bool {
    !records::has_spoken(records) || Record::load(records).is_silent
}

pub(crate) struct Health {
    monitor: Monitor,
    pub condition: Condition,
    /// The program's own time, in which all other moments here are given. It stands still while the program is held.
    time: Moment,
    owed: Owed,
    /// Whether its machine has lately denied it most of the cores that it wanted.
    is_starved: bool,
    /// When that was last brought up to date, by the replica's clock.
    counted_at: Moment,
    next_tick: Moment,
    /// Nothing while no verdict can change. Ticks then go with other work.
    wake_at: Option<Moment>,
    at_last_tick: Surroundings,
    /// The last that the log has named, since the program became unhealthy.
    told_outage: Option<Outage>,
    restart: Option<Restart>,
    is_silent: bool,
    saved: Record,
}

/// The program has been told to stop because it is unhealthy.
struct Restart {
    /// When the signal waits no longer for a stop command.
    signal_at: Option<Moment>,
    kill_at: Option<Moment>,
}

impl Restart {
    fn new(now: Moment, spec: &ServiceSpec) -> Self {
        let grace = spec.grace.unwrap_or(GRACE);
        Self { signal_at: spec.stop_command.is_some().then(|| now + grace / 2), kill_at: Some(now + grace) }
    }
}

impl Health {
    pub fn load(now: Moment, records: &dyn RecordSource, address: Ipv4Addr, spec: &ServiceSpec) -> Self {
        let saved = Record::load(records);
        let mut monitor = Monitor::new(address, spec, records::record(records).ports, saved.past.clone());
        Self {
            condition: monitor.judge(Moment(0)).0,
            monitor,
            time: Moment(0),
            owed: Owed::default(),
            is_starved: false,
            counted_at: now,
            next_tick: Moment(0),
            wake_at: None,
            at_last_tick: Surroundings::default(),
            told_outage: None,
            restart: saved.is_restarting.then(|| Restart::new(Moment(0), spec)),
            is_silent: saved.is_silent,
            saved,
        }
    }

    fn record(&self) -> Record {
        Record { past: self.monitor.past(), is_restarting: self.restart.is_some(), is_silent: self.is_silent }
    }

    pub fn save(&mut self, records: &mut dyn RecordSink) {
        match self.record() {
            record if record == self.saved => return,
            record if record == Record::default() => records.delete(RECORD),
            record => records.put(RECORD, &serde_json::to_vec(&record).expect("plain data serializes")),
        }
        self.saved = self.record();
    }

    /// The verdict must not lag behind a revision that is reported with it.
    fn tell(&mut self, news: impl FnOnce(&mut Monitor, Moment)) {
        news(&mut self.monitor, self.time);
        (self.condition, self.wake_at) = (self.monitor.judge(self.time).0, Some(self.time));
    }

    pub fn configure(&mut self, spec: &ServiceSpec) {
        self.tell(|monitor, now| monitor.configure(now, spec));
    }

    pub fn ports(&mut self) -> &mut signs::Ports {
        &mut self.monitor.ports
    }

    pub fn note_ports(&mut self, ports: &[u16]) {
        self.tell(|monitor, now| monitor.note_ports(now, ports));
    }

    /// Says whether the record has changed.
    pub fn note_named(&mut self, ports: &NamedPorts) -> bool {
        self.tell(|monitor, _| monitor.ports.note_named(ports));
        self.record() != self.saved
    }

    /// Until the service `has_spoken`, that says as much of this run.
    pub fn note_start(&mut self, spec: &ServiceSpec, cause: Cause, has_spoken: bool) {
        (self.restart, self.is_silent) = (None, has_spoken);
        self.tell(|monitor, now| monitor.note_start(now, spec, cause));
    }

    /// Whether it has been restarted, and has sent nothing since.
    pub fn is_silent(&self) -> bool {
        self.is_silent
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

    pub fn deadline(&self) -> Option<Moment> {
        let left =
            |at: Moment| if at > self.time { at - self.time + self.owed.amount() } else { Duration::ZERO };
        self.wake_at.map(|at| self.counted_at + left(at))
    }

    pub fn note_denied(&mut self, time: Duration, is_starved: bool) {
        self.owed.add(time);
        self.is_starved = is_starved;
    }

    /// Moves the program's time on, and gives it if there is anything to do.
    fn advance(&mut self, now: Moment, is_paused: bool, is_out: bool) -> Option<Moment> {
        let has_stood_still = !is_paused && self.deadline().is_some_and(|due| due + OUTAGE < now);
        let passed = now - std::mem::replace(&mut self.counted_at, now);
        if is_out || has_stood_still {
            self.monitor.excuse(self.time);
            (self.next_tick, self.wake_at) = (self.time, Some(self.time + TICK));
            return None;
        } else if is_paused {
            return None;
        }
        self.time = self.time + self.owed.deduct_from(passed);
        Some(self.time).filter(|time| *time >= self.next_tick || self.wake_at.is_some_and(|at| *time >= at))
    }

    fn tick(&mut self, now: Moment, around: Surroundings, turnout: Turnout) -> [Option<Examination>; 2] {
        let (before, monitor) = (std::mem::replace(&mut self.at_last_tick, around), &mut self.monitor);
        let (has_sought, has_asked) = (around.searches > before.searches, monitor.reach.asks_gateways());
        match monitor.is_troubled(now) {
            true => monitor.reach.note_trouble(turnout, has_sought, monitor.action == OnUnhealthy::Restart),
            false => monitor.reach = Reach::default(),
        }
        // While nobody is asked, output that looks for its way is the only sign of an outage.
        if monitor.reach.outage.is_some() || has_sought && !has_asked {
            monitor.spare(now);
        }
        self.next_tick = now + TICK;
        let look = monitor.tick(now, around.packets_in > before.packets_in);
        [look, monitor.reach.asks_peers.then_some(Examination::Peers)]
    }

    fn is_excused(&self) -> bool {
        match self.condition {
            Condition::Healthy | Condition::Unknown => false,
            Condition::Unhealthy(_) if !self.monitor.reach.is_proven() => true,
            Condition::Unproven(_) | Condition::Doubtful if self.is_starved && self.wake_at.is_some() => true,
            _ => self.monitor.is_spared(self.time),
        }
    }

    /// A line for the log, if a restart is newly put off.
    fn tell_of_outage(&mut self) -> Option<String> {
        if self.monitor.action != OnUnhealthy::Restart || !matches!(self.condition, Condition::Unhealthy(_)) {
            self.told_outage = None;
            return None;
        }
        let outage = self.monitor.reach.outage.filter(|it| self.told_outage.replace(*it) != Some(*it))?;
        Some(format!("the program is not restarted while {outage}"))
    }
}

impl<S: Sandbox> Primary<S> {
    pub fn condition(&self) -> Condition {
        self.ledger.health.condition.clone()
    }

    /// Whether an outage may be the cause of what is amiss with it.
    pub fn is_excused(&self) -> bool {
        self.ledger.health.is_excused()
    }

    /// Says whether the gateways are to be called. `turnout` is that of the last call.
    pub(crate) fn review_health(
        &mut self,
        now: Moment,
        around: Surroundings,
        turnout: impl FnOnce() -> Turnout,
    ) -> bool {
        let is_out = around.is_holding || self.is_commit_overdue(now);
        let Self { ledger, sandbox, .. } = self;
        if !sandbox.has_program() {
            return false;
        }
        let health = &mut ledger.health;
        let Some(now) = health.advance(now, self.is_paused, is_out) else { return false };
        if !matches!(ledger.life, Life::Running { .. })
            || health.restart.is_some()
            || ledger.spec.program.is_staged
        {
            health.monitor.note_end(now);
        }
        sandbox.take_findings().for_each(|finding| health.monitor.hear(now, finding));
        let is_tick = now >= health.next_tick;
        if is_tick {
            health
                .tick(now, around, turnout())
                .into_iter()
                .flatten()
                .for_each(|it| sandbox.tell(Order::Examine(it)));
        }
        let calls_gateways = is_tick && health.monitor.reach.asks_gateways();
        health.monitor.poll(now).into_iter().for_each(|it| sandbox.tell(Order::Examine(it)));

        let (condition, is_due) = health.monitor.judge(now);
        let restarts = is_due && health.monitor.reach.is_proven();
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
                health.restart = Some(Restart::new(now, &ledger.spec));
                Some(commands::termination(&ledger.spec))
            }
            // An operator's stop has a grace of its own.
            Some(Restart { signal_at, kill_at }) if ledger.life.stop().is_none() => {
                let signal = signal_at.take_if(|at| *at <= now).map(|_| Operation::WidenStop);
                kill_at.take_if(|at| *at <= now).map(|_| Operation::KillAll).or(signal)
            }
            _ => None,
        };
        let needs_ticks = health.restart.is_some() || health.monitor.needs_ticks(now);
        let (checks, clients) = (health.monitor.deadline(), health.monitor.clients.deadline(now));
        health.wake_at =
            [checks, clients, needs_ticks.then_some(health.next_tick)].into_iter().flatten().min();
        let remarks = remark.into_iter().chain(health.tell_of_outage());
        ledger.changed |= health.record() != health.saved;
        remarks.for_each(|text| ledger.remark(sandbox.records_mut(), &text));
        step.into_iter().for_each(|operation| self.submit_with_new_id(operation));
        calls_gateways
    }
}
