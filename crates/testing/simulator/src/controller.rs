//! The controller's part in founding and recovery. It gathers the facts, and the crate `records` decides.

use std::collections::BTreeMap;
use std::time::Duration;

use model::{Placement, Standing};
use records::founding::{self, Command, Progress};
use records::recovery::{self, Case, Step};
use records::{Record, RecordState};
use replica::{Holding, Role};
use wire::{NodeId, ServiceId};

use crate::etcd::desired_by;
use crate::machine::MACHINES;
use crate::packets::SERVICE;
use crate::world::World;

const TIME_TO_FORM: Duration = Duration::from_secs(10);

impl World {
    /// On the first of these that are in touch, or else on others.
    pub fn pending(&mut self, wanted: impl IntoIterator<Item = usize>, standing: Standing) -> Record {
        let mut machines = Vec::new();
        for index in wanted.into_iter().chain(0..MACHINES) {
            machines.extend(Some(index).filter(|it| !machines.contains(it)));
        }
        machines.sort_by_key(|index| !self.is_in_touch(*index));
        let members = self.addresses(machines[..self.size()].iter().map(|index| self.machines[*index].node));
        let standing = Standing { state: RecordState::Pending, ..standing };
        (self.last_id.0, self.pending_since) = (self.last_id.0 + 1, self.now);
        Record {
            id: self.last_id,
            name: "service".parse().expect("a valid name"),
            address: *SERVICE.ip(),
            placement: Placement { generation: 1, members, standing, ..Placement::default() },
        }
    }

    pub fn review_record(&mut self) {
        let Some(record) = self.changeable() else { return self.controller.lose_sight(self.now) };
        match record.state() {
            RecordState::Pending => self.review_pending(&record),
            RecordState::Live | RecordState::Removed => self.review_placement(&record),
            RecordState::Suspended => {
                self.gather_acknowledgements();
                if record.placement.standing.recovery.is_none() {
                    self.review_suspended(&record);
                } else if let Ok(live) = recovery::finish(&record, &self.etcd.acknowledgements) {
                    self.summary.recoveries += 1;
                    self.write(live);
                }
            }
        }
    }

    fn review_pending(&mut self, record: &Record) {
        match founding::next(self.progress(record), Command::Running) {
            founding::Step::Wait | founding::Step::Discard => {}
            founding::Step::GoLive => self.write(record.next(RecordState::Live)),
            founding::Step::StartOver => {
                self.remove(record);
                let again = self.pending(self.members(), Standing::default());
                self.write(again);
            }
        }
    }

    fn review_suspended(&mut self, old: &Record) {
        let successor = self.etcd.successor.clone().map(|it| (self.progress(&it), it));
        let holders = old.placement.nodes().filter_map(|it| self.index_of(it.node));
        let in_touch =
            Vec::from_iter(holders.filter(|it| self.is_in_touch(*it)).map(|it| &self.machines[it]));
        let (mut copies, mut could_serve) = (BTreeMap::new(), false);
        for machine in &in_touch {
            let Some(status) = machine.status().filter(|it| it.generation == old.generation()) else {
                continue;
            };
            could_serve |= status.holding == Some(Holding::Suspended);
            let copy = machine.process.as_ref().and_then(|process| process.surviving());
            copies.extend(status.is_quiet.then_some((machine.node, copy.map(|(copy, _)| copy))));
        }
        let step = recovery::next(&Case {
            old,
            successor: successor.as_ref().map(|(progress, record)| (record, *progress)),
            command: self.command,
            could_serve,
            acknowledgements: &self.etcd.acknowledgements,
            failing: Default::default(),
            in_touch: in_touch.iter().map(|machine| machine.node).collect(),
            copies,
        });
        let has_all_copies = in_touch.len() == old.placement.nodes().count();
        match step {
            Step::Wait(_) => {}
            Step::Resume(live) => {
                self.discard_successor();
                self.write(live);
            }
            Step::Found(recovery) => {
                self.oracle.saved_data_may_be_lost |= !has_all_copies;
                let mut replaces = old.placement.standing.replaces.clone();
                replaces.insert(old.id, old.generation());
                let wanted =
                    recovery.source.and_then(|it| self.index_of(it)).into_iter().chain(self.members());
                let standing = Standing { replaces, recovery: Some(recovery.into()), ..Standing::default() };
                self.etcd.successor = Some(self.pending(wanted, standing));
                self.spread_placement();
            }
            Step::DiscardSuccessor => self.discard_successor(),
            Step::Commit(record) => {
                self.etcd.successor = None;
                self.ruin.lacks_a_copy = self.copies(record.id, &desired_by(&record).members) < self.size();
                self.remove(old);
                self.write(record);
            }
        }
    }

    fn discard_successor(&mut self) {
        self.etcd.successor.take().inspect(|successor| self.remove(successor));
    }

    fn remove(&mut self, record: &Record) {
        self.etcd.tombstones.insert(record.id, record.tombstone());
        self.spread_placement();
    }

    fn progress(&mut self, record: &Record) -> Progress {
        let mut fit = desired_by(record).members;
        fit.retain(|node| self.index_of(*node).is_some_and(|index| self.is_in_touch(index)));
        let (copies, is_overdue) =
            (self.copies(record.id, &fit), self.now >= self.pending_since + TIME_TO_FORM);
        let is_successor = record.placement.standing.recovery.is_some();
        let size = record.placement.members.len();
        if copies == size || is_successor && copies > size / 2 && (fit.len() == copies || is_overdue) {
            Progress::HasCopies
        } else if is_overdue
            || fit.len() < (0..MACHINES).filter(|it| self.is_in_touch(*it)).take(size).count()
        {
            Progress::Stuck
        } else {
            Progress::Forming
        }
    }

    /// How many of these have a vote and all of the log, by their own word and their leader's.
    fn copies(&mut self, service: ServiceId, nodes: &[NodeId]) -> usize {
        let reports = self.in_group(service, |world| {
            let asked = world.machines.iter().filter(|machine| nodes.contains(&machine.node));
            BTreeMap::from_iter(asked.filter_map(|machine| Some((machine.node, machine.status()?))))
        });
        let leader = reports.values().find(|it| it.holding == Some(Holding::Suspended) && !it.is_changing);
        let seats = leader.into_iter().flat_map(|it| &it.members).filter(|seat| seat.voter && seat.current);
        seats.filter(|seat| reports.get(&seat.node).is_some_and(|it| it.role == Role::Backup)).count()
    }
}
