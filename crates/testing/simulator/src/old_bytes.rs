//! Clients that give requests up and write again, while nodes and gateways stand still or lag.
//!
//! A run is a few episodes, each with a fault of a node, of the gateways, or both, and then a usual storm. The order of
//! input is checked throughout, as [`requests`](crate::requests) says. Stalls and [last requests](crate::last_requests) are
//! checked after each episode.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use detector::ThreadState;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::Failure;
use crate::clients::{MOST_CLIENTS, Manner};
use crate::edge::GATEWAYS;
use crate::faults::{Fault, isolation};
use crate::last_requests::Freezes;
use crate::machine::MACHINES;
use crate::program::Temper;
use crate::requests::APART;
use crate::scenario::{LOOK, STALL_LIMIT};
use crate::world::World;

const EPISODES: usize = 4;
/// Bytes that are kept back have had their first probe and its answer by then.
const AFTERMATH: Duration = Duration::from_millis(700);
/// After a node's standstill, clients time out only for the steps of one replay, and for what they have sent meanwhile.
const SETTLED_WITHIN: Duration = Duration::from_millis(800);
/// These clients take part only beside a program that never sleeps, whose steps last longest.
const CROWD: Range<usize> = 6..MOST_CLIENTS;
const BUSY: &str = "primary busy";
const PAUSED: &str = "primary paused";
pub const BACKUPS_PAUSED: &str = "backups paused";
const FROZEN: &str = "gateway frozen";
const BOTH_FROZEN: &str = "both gateways frozen";
const ISOLATED: &str = "primary isolated";

/// It begins so long after its episode, and lasts so long.
type Planned = (Duration, Fault, Duration);

impl World {
    fn one_of_millis(&mut self, choices: &[u64]) -> Duration {
        Duration::from_millis(*choices.choose(&mut self.random).expect("there are choices"))
    }

    pub fn meet_impatient_clients(&mut self) -> Result<(), Failure> {
        let (far, distance) =
            (self.random.random_range(0..GATEWAYS), self.one_of_millis(&[0, 0, 0, 10, 30, 60, 80, 80]));
        let distance = if self.options.tries_crowds { Duration::ZERO } else { distance };
        let distance = if self.options.tries_probes { Duration::from_millis(80) } else { distance };
        self.network.distances[far] = distance;
        let timeout = self.one_of_millis(&[200, 200, 300, 1000]) + 2 * distance;
        for (manner, think_time) in
            [(Manner::Impatient(timeout), 60), (Manner::Impatient(timeout), 100), (Manner::Parting, 400)]
        {
            self.add_client(manner, Duration::from_millis(think_time));
            let [sends_fragments, half_closes, sprays] = [(); 3].map(|()| self.random.random_bool(0.3));
            let client = self.clients.last_mut().expect("it was just added");
            (client.sends_fragments, client.sprays) = (sends_fragments, sprays);
            client.half_closes = half_closes && manner != Manner::Parting;
        }
        for index in CROWD {
            self.add_client(Manner::Impatient(timeout), LOOK);
            self.clients[index].is_quiet = true;
        }
        self.trace(format_args!("g{far} is {distance:?} away, and clients give up after {timeout:?}"));
        self.run_for(Duration::from_secs(1))?;
        (0..EPISODES).try_for_each(|_| self.episode(timeout))
    }

    /// Each request takes effect once, whatever was replayed.
    pub fn check_no_repeats(&self) -> Result<(), Failure> {
        let mut seen = BTreeSet::new();
        let repeated = self.oracle.carried_out().find(|request| !seen.insert(*request));
        repeated.map_or(Ok(()), |it| Err(self.failure(&format!("request {} was carried out twice", it.0))))
    }

    fn episode(&mut self, timeout: Duration) -> Result<(), Failure> {
        let kind = if self.options.tries_crowds { 1 } else { self.random.random_range(0..3) };
        let kind = if self.options.tries_probes { 0 } else { kind };
        let of_node = (kind != 0).then(|| self.plan_for_node());
        let of_gateways = (kind != 1).then(|| self.plan_for_gateways());
        let name = of_gateways.as_ref().or(of_node.as_ref()).expect("there is one of them").0;
        let is_of_node_only = of_gateways.is_none();
        // Steps keep the order for a program that has one of its own, but only within a replay that is complete.
        let has_replay = is_of_node_only && !matches!(name, BUSY | PAUSED);
        let may_poll = has_replay && self.network.distances.iter().all(Duration::is_zero);
        let tempers = [Temper::Prompt, Temper::Restless, Temper::Polling];
        let tempers = &tempers[usize::from(self.options.tries_crowds)..2 + usize::from(may_poll)];
        self.setup.temper = *tempers.choose(&mut self.random).expect("there are choices");
        self.trace(format_args!("EPISODE {name}, temper: {:?}", self.setup.temper));
        // Other input would make old bytes stale, and so hide a rule that fails to.
        let is_crowded = is_of_node_only && name == BUSY && self.setup.temper == Temper::Restless;
        let is_crowded = is_crowded || self.options.tries_probes;
        let is_quiet = !is_crowded && self.random.random_bool(0.4);
        let only_one = self.clients.iter().position(|it| matches!(it.manner, Manner::Impatient(_)));
        // And it would excuse the loss of a frozen gateway's last requests.
        let is_parting = !is_crowded && !is_quiet && self.random.random_bool(0.3);
        for (index, client) in self.clients.iter_mut().enumerate() {
            let is_left_out =
                (is_quiet || is_parting && client.manner != Manner::Parting) && Some(index) != only_one;
            client.is_quiet = if CROWD.contains(&index) { !is_crowded } else { is_left_out };
        }
        self.run_for(3 * LOOK)?;
        self.last_requests.clear();
        let faults = Vec::from_iter(of_node.into_iter().chain(of_gateways).flat_map(|(_, faults)| faults));
        let freezes: Freezes = std::array::from_fn(|gateway| {
            let freeze =
                faults.iter().find(|it| matches!(it.1, Fault::Pause(host) if host == MACHINES + gateway));
            freeze.map(|&(delay, _, length)| self.now + delay..self.now + delay + length)
        });
        self.play_out(faults)?;

        let (repaired, last_requests) = (self.now, std::mem::take(&mut self.last_requests));
        if self.lost_a_gateway {
            self.clients.iter_mut().for_each(|client| client.stop_backing_off(repaired));
        }
        self.await_answers(repaired, name)?;
        let last_abort = |world: &Self| world.clients.iter().map(|it| it.last_abort).fold(repaired, Ord::max);
        while self.now < last_abort(self).min(repaired + STALL_LIMIT) + AFTERMATH {
            self.run_for(LOOK)?;
        }
        let stall = self.check_stalls(name)?;
        self.summary.stalls.push((name, stall));
        // Beside a far gateway input waits for the answers to probes, which can take longer than these clients do to give up.
        let is_near = self.network.distances.iter().all(|it| 2 * *it < APART / 2);
        if name == BUSY && is_near && last_abort(self) > repaired + SETTLED_WITHIN + timeout {
            return Err(self.failure("clients went on timing out after a replay's steps were over"));
        }
        (0..).zip(&mut self.clients).for_each(|(index, it)| it.is_quiet = CROWD.contains(&index));
        self.setup.temper = Temper::Prompt;
        self.await_protection()?;
        // The other faults of a gateway lose packets, as a link does.
        if is_of_node_only || matches!(name, FROZEN | BOTH_FROZEN) {
            self.check_last_requests(&last_requests, &freezes, name)?;
        }
        Ok(())
    }

    pub fn play_out(&mut self, mut faults: Vec<Planned>) -> Result<(), Failure> {
        let began = self.now;
        faults.sort_by_key(|(delay, ..)| *delay);
        for (delay, fault, length) in faults {
            self.run_for(began + delay - self.now)?;
            self.inflict_for(fault, length);
        }
        self.run_for(self.calm_at - self.now)
    }

    fn draw_span(&mut self) -> (Duration, Duration) {
        let length = self.one_of_millis(&[150, 400, 400, 600, 1000, 1600, 3500]);
        (self.up_to(3 * LOOK), length + self.up_to(2 * LOOK))
    }

    pub fn plan_for_node(&mut self) -> (&'static str, Vec<Planned>) {
        let members = self.members();
        let primary = self.primary().unwrap_or(members[0]);
        let backups = members.iter().filter(|it| **it != primary);
        let choices = [
            (BUSY, vec![Fault::Hang(primary, ThreadState::Runnable)]),
            (BUSY, vec![Fault::Hang(primary, ThreadState::Runnable)]),
            (PAUSED, vec![Fault::Pause(primary)]),
            ("primary loses power", vec![Fault::PowerCut(primary)]),
            ("primary killed", vec![Fault::KillProcess(primary)]),
            (ISOLATED, vec![isolation(primary, true, true)]),
            ("primary drained", vec![Fault::Drain(primary)]),
            (BACKUPS_PAUSED, backups.map(|it| Fault::Pause(*it)).collect()),
        ];
        let choices = if self.options.tries_crowds { &choices[..1] } else { &choices };
        let ((name, faults), (delay, length)) =
            (choices.choose(&mut self.random).expect("there are choices").clone(), self.draw_span());
        // A cut that is too brief for a failover only loses packets, as a link does.
        let length = if name == ISOLATED { length.max(12 * LOOK) } else { length };
        (name, faults.into_iter().map(|fault| (delay, fault, length)).collect())
    }

    fn plan_for_gateways(&mut self) -> (&'static str, Vec<Planned>) {
        let (gateway, (delay, length)) = (self.random.random_range(0..GATEWAYS), self.draw_span());
        let one = |fault| vec![(delay, fault, length)];
        match self.random.random_range(0..if self.options.tries_probes { 4 } else { 7 }) {
            0 | 1 => (FROZEN, one(Fault::Pause(MACHINES + gateway))),
            2 | 3 => {
                let mut freeze =
                    |host| (delay + self.up_to(LOOK / 2), Fault::Pause(host), length + self.up_to(LOOK / 2));
                (BOTH_FROZEN, (MACHINES..MACHINES + GATEWAYS).map(&mut freeze).collect())
            }
            4 => ("gateway cut off", one(isolation(MACHINES + gateway, true, true))),
            5 => ("gateway killed", one(Fault::KillGateway(gateway))),
            _ => {
                let queue = Fault::Queue(gateway, self.one_of_millis(&[150, 300, 900]));
                ("gateway queued", vec![(delay, queue, 2 * length)])
            }
        }
    }
}
