//! Disks that forget: the storms that dwell on them, and the one loss that nothing can notice.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use replica::{Action, Entry};
use state::Moment;
use wire::Durability;

use crate::edge::{Edge, GATEWAYS};
use crate::faults::{Damage, Fault, isolation};
use crate::machine::{MACHINES, Machine, Process};
use crate::oracle::Reign;
use crate::world::{Event, World};

/// A rally of all disks must wait so long for a gateway.
const PATIENCE: Duration = Duration::from_secs(1);

/// A question that a process has put to a gateway.
#[derive(Default)]
pub struct Asked {
    number: u64,
    /// By the process's own clock.
    unanswered_since: Option<Moment>,
}

impl Asked {
    pub fn note_question(&mut self, now: Moment, number: u64) {
        if number != self.number {
            *self = Self { number, unanswered_since: Some(now) };
        }
    }

    pub fn note_answer(&mut self, number: u64) {
        self.unanswered_since.take_if(|_| number == self.number);
    }

    fn is_in_vain(&self, now: Moment) -> bool {
        self.unanswered_since.is_some_and(|since| now >= since + PATIENCE)
    }
}

/// How many disks may be ruined before the service is protected again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Mix {
    /// Every kind of fault. One disk is rolled back, or any number are wiped.
    #[default]
    Usual,
    /// One is rolled back or wiped, among drains that return and backups that lag.
    OneDisk,
    /// The same, with one rolled back and any number wiped.
    OldAndEmpty,
    /// The same, with any number of either.
    OldDisks,
    /// None. Machines and processes restart, and every sync takes 100 to 400 ms.
    SlowSyncs,
    /// One, among the usual faults, gateways that are wiped or replaced, and recoveries beside a living majority.
    Recoveries,
    /// None, and etcd is wiped or restored among such recoveries.
    LostEtcd,
    /// One, among the usual faults and long outages. The controller replaces lost machines and carries out drains.
    Repairs,
    /// None. Clients give requests up and write again, while nodes and gateways stand still or lag.
    OldBytes,
    /// None. The service is stopped, started, updated and removed, and its primary fails at some step of each.
    Lives,
}

/// What has been done to disks since the service was last protected.
#[derive(Default)]
pub struct Ruin {
    pub count: usize,
    /// Whether a successor has gone live with two copies.
    pub lacks_a_copy: bool,
    roll_backs: usize,
    /// Machines with an old disk that nothing on them shows to be old.
    pub unmarked: BTreeSet<usize>,
    /// Those whose marker shows it, for as long as they have power.
    marked: BTreeSet<usize>,
}

impl Ruin {
    pub fn note_power_cut(&mut self, index: usize) {
        self.unmarked.extend(self.marked.take(&index));
    }

    fn allows(&self, mix: Mix, wipe: bool) -> bool {
        match mix {
            Mix::Usual => self.count == 0 || (wipe && self.roll_backs == 0),
            Mix::OneDisk | Mix::Recoveries | Mix::Repairs => self.count == 0,
            Mix::OldAndEmpty => wipe || self.roll_backs == 0,
            Mix::OldDisks => true,
            Mix::SlowSyncs | Mix::LostEtcd | Mix::OldBytes | Mix::Lives => false,
        }
    }
}

impl World {
    pub fn back_up_disks(&mut self) {
        self.etcd_backup = self.etcd.clone();
        self.in_each_group(|world| {
            world.machines.iter_mut().for_each(|it| it.disk.backup = it.disk.contents.clone())
        });
        for machine in &mut self.machines {
            machine.backed_up_orders = (machine.records.clone(), machine.gateways.clone());
        }
    }

    pub fn ruin_disk(
        &mut self,
        index: usize,
        wipe: bool,
        stop: fn(&mut Self, usize) -> Damage,
    ) -> Option<Damage> {
        if !self.ruin.allows(self.options.mix, wipe) {
            return None;
        }
        let damage = stop(self, index);
        let (machine, ruin) = (&mut self.machines[index], &mut self.ruin);
        (ruin.count, ruin.roll_backs) = (ruin.count + 1, ruin.roll_backs + usize::from(!wipe));
        self.oracle.saved_data_may_be_lost |= ruin.count > 1;
        machine.was_wiped = wipe;
        if wipe {
            (machine.records, machine.gateways) = Default::default();
        } else {
            (machine.records, machine.gateways) = machine.backed_up_orders.clone();
            let is_marked = machine.marker.is_some() && self.setup.durability == Durability::Disk;
            if is_marked { &mut ruin.marked } else { &mut ruin.unmarked }.insert(index);
        }
        self.in_each_group(|world| {
            let Machine { disk, is_assigned, .. } = &mut world.machines[index];
            disk.contents = if wipe { Default::default() } else { disk.backup.clone() };
            *is_assigned = !wipe && (*is_assigned || disk.contents.saved.meta.is_some());
        });
        Some(damage)
    }

    /// A term begins on this machine. It may lack what was seen only if two old disks pass for sound ones, no
    /// voter's sound disk has it, and each gateway that knows of it was asked in vain. If the old disks have a record
    /// that the others were away, no witness's silence will do.
    pub fn note_opening(&mut self, index: usize, process: &Process, opening: &Entry) {
        let machine = &self.machines[index];
        let (tip, now) = (machine.disk.last_epoch(), machine.clock.read(self.now));
        let follows = machine.disk.position(opening.index - 1);
        let is_old = |node| self.index_of(node).is_some_and(|it| self.ruin.unmarked.contains(&it));
        let absence = opening.absence().filter(|(away, _)| {
            opening.voters().into_iter().flatten().all(|node| away.contains(&node) || is_old(node))
        });
        let is_no_use = |edge: &Edge| {
            let knew = edge.knew[index];
            let agrees = self.oracle.descends(tip, edge.let_out) && knew <= follows;
            let asked = process.questions.get(&edge.ran_as);
            // No wait would bring an answer from one that is dead. One that it gave before still counts.
            let has_died_unheard =
                edge.gateway.is_none() && asked.is_none_or(|it| it.unanswered_since.is_some());
            let must_answer =
                edge.is_listed && absence.as_ref().is_some_and(|(_, all)| all.contains(&edge.id));
            let is_silent = has_died_unheard || asked.is_some_and(|it| it.is_in_vain(now));
            agrees || is_silent && !must_answer
        };
        let has_lost_it = |voter: usize| {
            self.ruin.unmarked.contains(&voter)
                || self.ruin.marked.contains(&voter)
                || !self.oracle.has_all_that_was_seen(self.machines[voter].disk.last_epoch())
        };
        let mut voters = opening.voters().into_iter().flatten().filter_map(|node| self.index_of(node));
        let is_undetectable =
            self.ruin.unmarked.len() > 1 && voters.all(has_lost_it) && self.edges.iter().all(is_no_use);
        self.oracle.note_opening(Reign(self.service.0, opening.term), tip, is_undetectable);
    }

    /// A term may have a second primary only if no gateway remembers the first.
    pub fn note_promotion(&mut self, term: Reign) {
        if self.ruin.unmarked.len() > 1 && self.edges.iter().all(|it| self.oracle.term_of(it.let_out) < term)
        {
            self.oracle.excuse_repeated_term(term);
        }
    }

    pub fn draw_ruinous_fault(&mut self) -> Vec<Fault> {
        let members = self.members();
        let member = *members.choose(&mut self.random).expect("there are members");
        let primary = self.primary().unwrap_or(member);
        let backups = Vec::from_iter(members.into_iter().filter(|it| *it != primary));
        let backup = *backups.choose(&mut self.random).expect("there are backups");
        let (any, gateway) = (self.random.random_range(0..MACHINES), self.random.random_range(0..GATEWAYS));
        let victim = *[primary, primary, member, any].choose(&mut self.random).expect("four choices");
        let most_machines = Vec::from_iter((0..MACHINES).filter(|_| self.random.random_bool(0.8)));
        match self.random.random_range(0..30) {
            0..3 => vec![Fault::Drain(member)],
            3..6 => vec![Fault::Drain(backup)],
            6 | 7 => vec![Fault::Pause(backup)],
            8 => vec![isolation(backup, true, true)],
            9 => vec![isolation(victim, true, true)],
            10 => vec![Fault::SlowDisk(backup, self.up_to(Duration::from_millis(900)))],
            11 => vec![Fault::Cut(self.draw_links(0.2))],
            12 => vec![Fault::KillProgram(primary)],
            13 => vec![Fault::Prefer(member)],
            14 => vec![Fault::KillProcess(victim)],
            15 | 16 => vec![Fault::PowerCut(victim)],
            17 => most_machines.into_iter().map(Fault::PowerCut).collect(),
            18 | 19 => vec![Fault::RollBack(victim)],
            20 => vec![Fault::RollBackUnderProcess(victim)],
            21 => vec![Fault::Wipe(victim)],
            22 => vec![Fault::Drain(member), Fault::RollBack(primary)],
            23 => vec![Fault::RollBack(primary), Fault::Wipe(backup)],
            24 => vec![Fault::RollBack(primary), Fault::RollBack(backup)],
            // The primary lives on, out of its backups' reach and within the gateways'.
            25 | 26 => {
                let links = (0..MACHINES).flat_map(|other| [(primary, other), (other, primary)]);
                vec![Fault::RollBack(backup), Fault::Cut(links.collect())]
            }
            27 => vec![Fault::KillGateway(gateway)],
            28 => vec![Fault::ReplaceGateway(gateway)],
            // No answer gets out, and the operator still sees what the program does.
            _ => (MACHINES..MACHINES + GATEWAYS).map(Fault::Pause).collect(),
        }
    }

    /// Strikes soon after a step that is over in milliseconds, which faults at random times would seldom meet.
    pub fn lie_in_wait(&mut self, index: usize, action: &Action) {
        let is_delicate = match action {
            Action::Append(entry) => entry.epoch().is_none(),
            Action::Install { .. } | Action::Copy { .. } | Action::Promote { .. } => true,
            _ => false,
        };
        if is_delicate && self.ambushes > 0 && self.random.random_bool(0.2) {
            let delay = self.up_to(2 * (self.setup.sync_time + self.setup.latency));
            self.after(delay, Event::Ambush(index));
        }
    }

    pub fn ambush(&mut self, index: usize) {
        let Some(left) = self.ambushes.checked_sub(1) else { return };
        self.ambushes = left;
        let faults = match self.random.random_range(0..9) {
            0 => vec![Fault::KillProgram(index)],
            1 => vec![isolation(index, false, true)],
            2 => vec![Fault::Pause(index)],
            3 => vec![Fault::PowerCut(index)],
            4 => vec![Fault::KillProcess(index)],
            5 => vec![Fault::RollBack(index)],
            6 => (0..MACHINES).map(Fault::PowerCut).collect(),
            _ => self.draw_ruinous_fault(),
        };
        faults.into_iter().for_each(|fault| self.inflict_for_a_while(fault));
    }
}
