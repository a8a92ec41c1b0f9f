//! What etcd holds, how its records reach the hosts, and how it gets them back after a wipe or a restore.

use std::collections::BTreeMap;

use records::{Acknowledgements, Dispute, Outcome, Record, RecordState, Table, Verdict, merge};
use replica::{Desired, Input, Mark, Saved};
use wire::ServiceId;

use crate::disk::Contents;
use crate::machine::{Happening, MACHINES};
use crate::network::HOSTS;
use crate::world::{Event, World};

#[derive(Clone, Default)]
pub struct Etcd {
    pub record: Option<Record>,
    /// While it is pending.
    pub successor: Option<Record>,
    pub tombstones: BTreeMap<ServiceId, Record>,
    pub acknowledgements: Acknowledgements,
}

pub fn desired_by(record: &Record) -> Desired {
    let members = record.placement.members.iter().map(|it| it.node).collect();
    Desired {
        generation: record.generation(),
        members,
        preferred_primary: record.placement.preferred_primary,
    }
}

/// All that a replica is told of its record.
pub fn inputs(record: Option<&Record>) -> Vec<Input> {
    let suspended = Input::Suspended(record.is_none_or(|it| it.state() != RecordState::Live));
    [suspended].into_iter().chain(record.map(desired_by).map(Input::Desired)).collect()
}

impl World {
    /// Call it from outside [`in_group`](Self::in_group) only, since the machines turn to this record's service.
    pub fn write(&mut self, record: Record) {
        self.trace(format_args!("RECORD {:?} {:?}", record.id, record.placement));
        self.turn_to(record.id);
        self.desired = desired_by(&record);
        self.leaving = record.placement.leaving.iter().map(|it| it.node).collect();
        self.etcd.record = Some(record);
        self.spread_placement();
    }

    pub fn spread_placement(&mut self) {
        for host in 0..HOSTS {
            let delay = self.up_to(crate::control::REVIEW_INTERVAL);
            self.after(delay, Event::Placement(host));
        }
    }

    pub fn is_in_touch(&self, host: usize) -> bool {
        let runs = match host.checked_sub(MACHINES) {
            Some(gateway) => self.edges[gateway].stopped_since.is_none(),
            None => self.is_awake(host),
        };
        runs && !self.etcd_is_down && !self.lacks_etcd[host]
    }

    pub fn records_of(&self, host: usize) -> &Table<Record> {
        host.checked_sub(MACHINES).map_or_else(|| &self.machines[host].records, |it| &self.edges[it].records)
    }

    fn records_in_touch(&self) -> impl Iterator<Item = &Record> {
        (0..HOSTS).filter(|host| self.is_in_touch(*host)).flat_map(|host| self.records_of(host).iter())
    }

    /// etcd's record, unless a host has shown that it is not the authority.
    pub fn changeable(&self) -> Option<Record> {
        let record = self.etcd.record.as_ref().filter(|_| !self.etcd_is_down)?;
        let forbids = |other: &Record| {
            Dispute::between(&record.claim(), &other.claim()).is_some_and(|it| it.forbids_change())
        };
        (!self.etcd_has_forgotten || !self.records_in_touch().any(forbids)).then(|| record.clone())
    }

    pub fn learn_placement(&mut self, host: usize) {
        if !self.is_in_touch(host) || self.etcd.record.is_none() {
            return;
        }
        let Etcd { record, successor, tombstones, .. } = &self.etcd;
        let records = Vec::from_iter(tombstones.values().chain(record).chain(successor).cloned());
        if let Some(gateway) = host.checked_sub(MACHINES) {
            return self.route(gateway, records);
        }
        self.machines[host].wish = self.wish.clone();
        let gateways = Vec::from_iter(self.edges.iter().filter(|edge| edge.is_listed).map(|edge| edge.id));
        self.known_gateways.extend(&gateways);
        let forgotten =
            Vec::from_iter(self.known_gateways.iter().copied().filter(|it| !gateways.contains(it)));
        if std::mem::replace(&mut self.machines[host].gateways, gateways.clone()) != gateways {
            self.in_each_group(|it| it.happen(host, Happening::Input(Input::Gateways(gateways.clone()))));
        }
        self.set_forgotten_gateways(host, forgotten);
        for record in records {
            self.in_group(record.id, |it| it.machines[host].records.merge(record));
        }
        self.in_each_group(|it| it.obey_record(host));
    }

    /// Replicas pass their records on to each other.
    pub fn pass_record(&mut self, from: usize, to: usize) {
        let [new, held] = [from, to].map(|it| self.machines[it].records.get(self.service));
        if let Some(new) = new.filter(|it| Some(it.generation()) > held.map(Record::generation)).cloned()
            && new.state() != RecordState::Removed
            && self.machines[to].records.merge(new) == Outcome::Taken
        {
            self.happen(to, Happening::Record);
        }
    }

    fn obey_record(&mut self, host: usize) {
        let machine = &self.machines[host];
        let record =
            machine.records.get(self.service).filter(|it| it.state() != RecordState::Removed).cloned();
        let mut recoveries = machine.records.iter().flat_map(|it| &it.placement.standing.recovery);
        let is_source = recoveries.any(|it| (it.of, it.source) == (self.service, Some(machine.node)));
        drop(recoveries);
        let is_holder = record.iter().flat_map(|it| it.placement.nodes()).any(|it| it.node == machine.node);
        match record {
            _ if machine.is_assigned && (is_holder || is_source) => self.happen(host, Happening::Record),
            _ if machine.is_assigned => self.delete_replica(host, record.is_some()),
            Some(record) if is_holder => {
                self.copy_for_successor(host, &record);
                self.spawn(host);
            }
            _ => {}
        }
    }

    fn copy_for_successor(&mut self, host: usize, record: &Record) -> Option<()> {
        let recovery = record.placement.standing.recovery.as_ref()?;
        (record.state() == RecordState::Pending && recovery.source? == self.machines[host].node)
            .then_some(())?;
        let (copy, image) =
            self.in_group(recovery.of, |it| it.machines[host].process.as_ref()?.surviving())?;
        (copy == recovery.copy).then_some(())?;
        let mark = Mark::of_import(copy.index, copy.term, desired_by(record).members.into_iter());
        self.machines[host].disk.contents = Contents { saved: Saved { mark, ..Saved::default() }, image };
        self.oracle.note_on_disk(image, host);
        self.oracle.note_copy_for(record.id);
        Some(())
    }

    pub fn gather_acknowledgements(&mut self) {
        self.etcd.acknowledgements.gateways =
            self.edges.iter().filter(|it| it.is_listed).map(|it| it.id).collect();
        for host in Vec::from_iter((0..HOSTS).filter(|host| self.is_in_touch(*host))) {
            let machine = match host.checked_sub(MACHINES) {
                Some(gateway) => records::Machine::Gateway(self.edges[gateway].id),
                None => records::Machine::Node(self.machines[host].node),
            };
            let saved = self.records_of(host).claims().map(|claim| claim.digest).collect();
            self.etcd.acknowledgements.saved.insert(machine, saved);
        }
    }

    pub fn replace_etcd(&mut self, by: Etcd) {
        (self.etcd, self.etcd_has_forgotten) = (by, true);
        self.etcd.record.clone().into_iter().for_each(|record| self.write(record));
    }

    /// As `understudy reclaim`, once all hosts are in touch. In a conflict the operator trusts the last that went live.
    pub fn reclaim(&mut self) {
        if !std::mem::take(&mut self.etcd_has_forgotten) {
            return;
        }
        let own = self.etcd.tombstones.values().chain(&self.etcd.record).chain(&self.etcd.successor);
        let all = Vec::from_iter(self.records_in_touch().chain(own).map(|it| (it.claim(), it.clone())));
        let unbeaten =
            all.iter().filter(|(own, _)| all.iter().all(|(it, _)| merge(own, it) != Verdict::Take));
        let in_force = unbeaten.clone().filter(|(claim, _)| claim.is_in_force());
        let Some((claim, mut winner)) =
            in_force.max_by_key(|(_, it)| (it.placement.standing.recovery.is_none(), it.id)).cloned()
        else {
            return self.oracle.fail("no record of the service is left");
        };
        for (rival, record) in all.iter().filter(|(it, _)| merge(&claim, it) == Verdict::Conflict) {
            let placement = &mut winner.placement;
            placement.generation = claim.generation + 1;
            if rival.id == claim.id {
                let others = record.placement.nodes().filter(|it| placement.nodes().all(|own| own != *it));
                let others = Vec::from_iter(others.copied());
                placement.leaving.extend(others);
            } else {
                placement.standing.replaces.insert(rival.id, u64::MAX);
            }
        }
        let losers = unbeaten.filter(|(it, _)| it.id != claim.id);
        self.etcd.tombstones = losers.map(|(_, it)| (it.id, it.tombstone())).collect();
        self.etcd.successor = None;
        self.write(winner);
    }
}
