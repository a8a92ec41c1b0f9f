//! A machine's daemon: the real failure detector and watchdog, and heartbeats that share the network's faults.

use std::time::Duration;

use detector::settings::heartbeats::INTERVAL;
use detector::settings::pulses::IN_AN_INTERVAL;
use detector::{
    Activity, Detector, Duty, Health, Heartbeat, Incarnation, Sample, ThreadState, Verdict, Waiting, Watchdog,
};
use rand::Rng;
use replica::Input;
use state::Moment;
use wire::NodeId;

use crate::machine::{Happening, MACHINES};
use crate::world::World;

/// No clock is so slow that it sees less than an interval between ticks.
pub const TICK: Duration = INTERVAL.saturating_add(Duration::from_micros(300));

pub struct Daemon {
    pub detector: Detector,
    watchdog: Watchdog,
    /// With their true times of arrival, and their senders. Without a heartbeat it is a pulse.
    inbox: Vec<(Moment, usize, Option<Heartbeat>)>,
    pub verdicts: [Option<Verdict>; MACHINES],
    /// As the process last reported.
    pub has_primary: bool,
    /// What the process's main thread does while it answers nobody.
    pub hang: Option<ThreadState>,
    /// Whether it gets no core when it is runnable.
    pub is_starved: bool,
    /// How far its primary is behind its clients, and what that has last said of it.
    pub backlog: Duration,
    pub waiting: Option<(Moment, Waiting)>,
    /// A verdict that is to be given again, after a false alarm.
    pub is_misinformed: [bool; MACHINES],
}

impl Default for Daemon {
    fn default() -> Self {
        let (watchdog, inbox, verdicts, has_primary, hang, is_starved, is_misinformed) = Default::default();
        Self {
            detector: Detector::new(1200),
            watchdog,
            inbox,
            verdicts,
            has_primary,
            hang,
            is_starved,
            backlog: Duration::ZERO,
            waiting: None,
            is_misinformed,
        }
    }
}

pub fn input(detector: &Detector, node: NodeId, verdict: Verdict) -> Input {
    match verdict {
        Verdict::Alive(_) => Input::Alive(node),
        Verdict::Busy(_) => Input::Busy(node),
        Verdict::Late(_) => Input::Late(node, detector.grace(node)),
        Verdict::Starved(_) => Input::Starved(node),
        Verdict::Suspected => Input::Suspected(node),
        Verdict::Stuck => Input::Stuck(node),
        Verdict::Gone(_) => Input::Gone(node),
    }
}

impl World {
    /// Whether its daemon runs, though its replica's process may hang.
    pub fn is_awake(&self, index: usize) -> bool {
        let machine = &self.machines[index];
        machine.is_on && (self.backlogs[index].is_none() || machine.daemon.hang.is_some())
    }

    /// Counts a turn of the daemons, and gives the time until their next.
    pub fn count_daemons_turn(&mut self) -> Duration {
        let pulses = if self.setup.activity == Activity::Brisk { 1 } else { IN_AN_INTERVAL };
        self.pulses_since_tick = (self.pulses_since_tick + pulses) % IN_AN_INTERVAL;
        TICK * pulses / IN_AN_INTERVAL
    }

    pub fn tick_daemons(&mut self) {
        for index in (0..MACHINES).filter(|index| self.is_awake(*index)).collect::<Vec<_>>() {
            self.watch_process(index);
            self.hear_heartbeats(index);
            self.pass_handovers(index);
            if self.pulses_since_tick == 0 {
                self.feel_cores(index, TICK);
                self.beat(index, Detector::tick);
            } else {
                let machine = &mut self.machines[index];
                let pulsed = machine.daemon.detector.pulse(machine.clock.read(self.now));
                pulsed.into_iter().for_each(|to| self.send_beat(index, to, None));
            }
            self.pass_verdicts(index);
        }
    }

    /// The process has started or ended, or its role has changed.
    pub fn report(&mut self, index: usize, incarnation: u32, has_primary: Option<bool>) {
        let machine = &mut self.machines[index];
        let (now, daemon) = (machine.clock.read(self.now), &mut machine.daemon);
        match has_primary {
            Some(has_primary) => daemon.watchdog.note_answer(now, Incarnation(incarnation), has_primary),
            None => daemon.watchdog.note_ended(Incarnation(incarnation)),
        }
        daemon.has_primary = has_primary == Some(true);
        daemon.watchdog.note_role(now, daemon.has_primary);
        if self.is_awake(index) {
            self.beat(index, Detector::news);
        }
    }

    /// No hang lasts so long that its process would be killed.
    fn watch_process(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        let (now, daemon) = (machine.clock.read(self.now), &mut machine.daemon);
        let has_run = |state| {
            if state == ThreadState::Runnable && !daemon.is_starved {
                now - Moment(0)
            } else {
                Duration::ZERO
            }
        };
        let duty =
            daemon.watchdog.advance(now, daemon.hang.map(|state| Sample { state, has_run: has_run(state) }));
        if daemon.hang.is_none() && daemon.watchdog.owes_answer() {
            daemon.watchdog.note_answer(now, Incarnation(machine.incarnation), daemon.has_primary);
        }
        self.oracle.require(!matches!(duty, Some(Duty::Kill(_))), "a process was killed for a short hang");
    }

    fn hear_heartbeats(&mut self, index: usize) {
        let nodes = self.machines.each_ref().map(|machine| machine.node);
        let machine = &mut self.machines[index];
        machine.daemon.inbox.sort_by_key(|(arrival, ..)| *arrival);
        for (arrival, from, heartbeat) in machine.daemon.inbox.extract_if(.., |(at, ..)| *at <= self.now) {
            match heartbeat {
                Some(it) => machine.daemon.detector.hear(nodes[from], Some(machine.clock.read(arrival)), it),
                None => machine.daemon.detector.hear_pulse(nodes[from], Some(machine.clock.read(arrival))),
            }
        }
    }

    fn beat(&mut self, index: usize, make: fn(&mut Detector, Moment, bool) -> Vec<(NodeId, Heartbeat)>) {
        let nodes = self.machines.each_ref().map(|machine| machine.node);
        let machine = &mut self.machines[index];
        let (now, daemon) = (machine.clock.read(self.now), &mut machine.daemon);
        let (activity, shortage) = (self.setup.activity, daemon.watchdog.shortage());
        let health = |verdict| Health { verdict, primary: daemon.has_primary, activity, shortage };
        let others = nodes.iter().copied().filter(|node| *node != machine.node);
        daemon.detector.host(self.service, daemon.watchdog.verdict(now).map(health), others);
        daemon.detector.note_waiting(self.service, daemon.waiting.as_ref());
        for (node, heartbeat) in make(&mut daemon.detector, now, false) {
            self.send_beat(index, node, Some(heartbeat));
        }
    }

    fn send_beat(&mut self, from: usize, node: NodeId, heartbeat: Option<Heartbeat>) {
        let (to, weather) = (self.index_of(node).expect("it is a machine"), self.network.weather);
        if self.machines[to].is_on && !self.network.cut[from][to] && !self.random.random_bool(weather.loss) {
            let is_late = self.random.random_bool(weather.lateness);
            let arrival = self.now + self.setup.latency + self.up_to(weather.delay * u32::from(is_late));
            self.machines[to].daemon.inbox.push((arrival, from, heartbeat));
        }
    }

    fn pass_verdicts(&mut self, index: usize) {
        for ((_, node), verdict) in self.machines[index].daemon.detector.changes() {
            self.trace(format_args!("n{index} finds {node} {verdict:?}"));
            let other = self.index_of(node).expect("it is a machine");
            self.machines[index].daemon.verdicts[other] = Some(verdict);
            let input = input(&self.machines[index].daemon.detector, node, verdict);
            self.happen_after(Duration::ZERO, index, Happening::Input(input));
        }
        for other in 0..MACHINES {
            let (node, daemon) = (self.machines[other].node, &mut self.machines[index].daemon);
            if std::mem::take(&mut daemon.is_misinformed[other]) {
                let input =
                    daemon.verdicts[other].map_or(Input::Alive(node), |it| input(&daemon.detector, node, it));
                self.happen_after(Duration::ZERO, index, Happening::Input(input));
            }
        }
    }
}
