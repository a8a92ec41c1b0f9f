//! The writes that one decision comes to.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use anyhow::Result;
use etcd_client::TxnOp;
use model::{ServiceName, SiteName, Surviving};
use records::{Claim, Machine, RecordState, Tombstone};
use serde::{Deserialize, Serialize};
use wire::{Credentials, GatewayId, NodeId, ServiceId, ServiceSpec};

use super::transactions::{Transactions, Write, delete, put, put_each};
use crate::fleet::{CommandId, Fleet, Maintenance, Service, SpecDigest};
use crate::keyring::Key;
use crate::sites::Ledger;
use crate::store::{self, keys};

/// The value at [`keys::PLAN`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Plan {
    /// The service address that was given out last.
    pub last_address: Option<Ipv4Addr>,
    /// Whether an operator has said that etcd has all services: by the first `run` after `init`, or by `reclaim`.
    /// An empty etcd is otherwise taken to be lost.
    #[serde(default = "is_whole_since_last_release")]
    pub is_whole: bool,
}

fn is_whole_since_last_release() -> bool {
    true
}

/// Steps, each of which is written whole and leaves the fleet consistent. Only some may be written.
pub struct Changes {
    pub plan: Plan,
    signer: Credentials,
    sealing_key: Option<Key>,
    transactions: Transactions,
    /// The fleet still shows them, and they need their specs no more.
    removed: BTreeSet<ServiceId>,
}

impl Changes {
    pub fn new(plan: Plan, signer: Credentials, sealing_key: Option<Key>) -> Self {
        Self { plan, signer, sealing_key, transactions: Transactions::default(), removed: BTreeSet::new() }
    }

    pub fn put_spec(&mut self, digest: &SpecDigest, spec: &ServiceSpec) -> Result<()> {
        let key = keys::spec(digest);
        self.step(vec![Write::of_bytes(&key, store::pack_spec(&key, spec, self.sealing_key.as_ref())?)]);
        Ok(())
    }

    /// Writes a service's record, and the copies of it that its nodes watch, with its placement signed.
    pub fn put_service(&mut self, fleet: &Fleet, service: &Service) {
        self.step(self.writes_of(fleet, service));
    }

    /// Gives a service a new id, with the same specs.
    pub fn replace_service(&mut self, fleet: &Fleet, old: &Service, new: &Service) {
        let chosen =
            new.placement.standing.recovery_from_copy().filter(|it| it.of == old.id).map(|it| it.copy);
        self.step([self.writes_of(fleet, new), Self::removal_of(old, chosen)].concat());
    }

    /// A service that was taken over goes live with the entry in its ledger, or not at all.
    pub fn put_taken_over(&mut self, fleet: &Fleet, service: &Service, site: SiteName, ledger: Ledger) {
        let entry = put(&keys::TAKEOVERS.key(Ledger::key(site, service.name)), &ledger);
        self.step([self.writes_of(fleet, service), vec![entry]].concat());
    }

    pub fn put_ledger(&mut self, site: SiteName, name: ServiceName, ledger: Ledger) {
        self.step(vec![put(&keys::TAKEOVERS.key(Ledger::key(site, name)), &ledger)]);
    }

    /// Writes only the plan. No later decision is then made from a view that lacks what was written before.
    pub fn touch(&mut self) {
        self.step(Vec::new());
    }

    pub fn note_command(&mut self, command: CommandId) {
        self.step(vec![put(keys::COMMAND, &command)]);
    }

    fn writes_of(&self, fleet: &Fleet, service: &Service) -> Vec<Write> {
        let mut service = self.signed(service.clone());
        // Whichever way it has come to be live, as by `reclaim`, no restore is under way any more.
        service.history.restore.take_if(|_| service.placement.standing.state == RecordState::Live);
        let service = &service;
        let copies = service.holders().map(|node| keys::assignment(node, service.id));
        let mut writes = put_each([keys::SERVICES.key(service.id)].into_iter().chain(copies), service);
        // Every node watches the roster, so a mere move is left out. Release 0.1 kept only addresses there.
        let is_only_moved =
            fleet.services.get(&service.id).is_some_and(|Service { placement: earlier, .. }| {
                service.state() == RecordState::Live
                    && earlier.standing == service.placement.standing
                    && wire::covers_whole_record(earlier.signature.as_ref())
            });
        if !service.is_pending() && (!is_only_moved || fleet.disputes.contains_key(&service.id)) {
            writes.push(put(&keys::ROSTER.key(service.id), &service.record().claim()));
        }
        let earlier = fleet.services.get(&service.id).into_iter().flat_map(Service::holders);
        let former = earlier.filter(|node| !service.is_held_by(*node));
        writes.extend(former.map(|node| delete(&keys::assignment(node, service.id))));
        writes
    }

    pub fn remove_service(&mut self, fleet: &Fleet, service: &Service) {
        let parting = fleet.parting_of(service).map(|it| put(&keys::PARTINGS.key(service.id), &it));
        self.step(Self::removal_of(service, None).into_iter().chain(parting).collect());
        if !service.is_pending() {
            self.delete(&keys::BACKUPS.key(service.name));
        }
        self.removed.insert(service.id);
        service.specs().for_each(|spec| self.release_spec(fleet, service, spec));
    }

    /// Leaves its specs, which the service that takes its place may share. Unless an operator has given it up, a
    /// recovery has gone on from a copy that etcd has forgotten, so any may be newer.
    pub fn remove_record(&mut self, service: &Service, is_given_up: bool) {
        self.step(Self::removal_of(service, (!is_given_up).then(Surviving::default)));
    }

    /// For a removal that etcd has lost. Only machines' word bears that out, so nodes keep the service's files, as they do
    /// with a copy that is newer than a recovery's.
    pub fn restore_tombstone(&mut self, tombstone: &Claim) {
        let left = Tombstone::Recovered { generation: tombstone.generation, chosen: Surviving::default() };
        self.step(Self::withdrawal(tombstone, left).into());
    }

    pub fn declare_whole(&mut self, last_address: Option<Ipv4Addr>) {
        self.plan = Plan { last_address, is_whole: true };
        self.step(Vec::new());
    }

    fn withdrawal(tombstone @ &Claim { id, address, .. }: &Claim, left: Tombstone) -> [Write; 3] {
        [
            put(&keys::REMOVED.key(id), &left),
            put(&keys::ROSTER.key(id), tombstone),
            put(&keys::VACATED.key(id), &address),
        ]
    }

    /// `chosen` is the copy from which a recovery goes on.
    fn removal_of(service: &Service, chosen: Option<Surviving>) -> Vec<Write> {
        let generation = service.placement.generation;
        let left = match chosen {
            Some(chosen) => Tombstone::Recovered { generation, chosen },
            None => Tombstone::GivenUp { generation, is_given_up: true },
        };
        let [tombstone, claim, address] = Self::withdrawal(&service.record().tombstone().claim(), left);
        let mut writes = vec![delete(&keys::SERVICES.key(service.id)), tombstone];
        if !service.is_pending() {
            writes.extend([claim, address]);
        }
        writes.extend(service.holders().map(|node| delete(&keys::assignment(node, service.id))));
        writes
    }

    /// Takes a service that etcd has lost off the nodes' rosters. Only a key that was there is seen to go.
    pub fn strike_off(&mut self, id: ServiceId, address: Ipv4Addr) {
        let (key, tombstone) = (keys::ROSTER.key(id), put(&keys::REMOVED.key(id), &Tombstone::OF_ADDRESS));
        self.transactions.begin_with(vec![put(&key, &address)]);
        self.transactions.begin_with(vec![delete(&key), tombstone]);
    }

    /// For a service that etcd has lost, and that another record replaces.
    pub fn put_tombstone(&mut self, id: ServiceId, generation: u64) {
        self.step(vec![put(&keys::REMOVED.key(id), &Tombstone::UpTo { generation })]);
    }

    /// For an entry that has done its work.
    pub fn delete(&mut self, key: &str) {
        self.step(vec![delete(key)]);
    }

    /// For a service that has outlived the removal of an older record.
    pub fn revoke_tombstone(&mut self, service: &Service) {
        self.step([keys::REMOVED, keys::VACATED].map(|it| delete(&it.key(service.id))).into());
    }

    pub fn release_specs_given_up(&mut self, fleet: &Fleet, before: &Service, after: &Service) {
        let given_up = before.specs().filter(|old| after.specs().all(|kept| kept != *old));
        given_up.for_each(|old| self.release_spec_of(fleet, &[before.id, after.id], old));
    }

    /// Deletes a spec that `service` has given up, unless another has it.
    pub fn release_spec(&mut self, fleet: &Fleet, service: &Service, spec: &SpecDigest) {
        self.release_spec_of(fleet, &[service.id], spec);
    }

    fn release_spec_of(&mut self, fleet: &Fleet, users: &[ServiceId], spec: &SpecDigest) {
        let others =
            fleet.services.values().filter(|it| !users.contains(&it.id) && !self.removed.contains(&it.id));
        if others.flat_map(Service::specs).all(|other| other != spec) {
            self.step(vec![delete(&keys::spec(spec))]);
        }
    }

    /// For [`keys::DRAINS`] and [`keys::CORDONS`].
    pub fn set_mark(&mut self, folder: &keys::Folder, node: NodeId, is_marked: bool) {
        let key = folder.key(node);
        self.step(vec![if is_marked { put(&key, &()) } else { delete(&key) }]);
    }

    pub fn set_maintenance(&mut self, node: NodeId, maintenance: Option<Maintenance>) {
        let key = keys::MAINTENANCE.key(node);
        self.step(vec![maintenance.map_or_else(|| delete(&key), |it| put(&key, &it))]);
    }

    pub fn put_taken(&mut self, site: model::SiteName, names: &BTreeSet<wire::ServiceName>) {
        self.step(vec![put(&keys::TAKEN.key(site), names)]);
    }

    pub fn set_network(&mut self, network: ipnet::Ipv4Net, is_there: bool) {
        let key = keys::NETWORKS.key(network);
        self.step(vec![if is_there { put(&key, &()) } else { delete(&key) }]);
    }

    pub fn forget_node(&mut self, node: NodeId) {
        let folders = [keys::NODES, keys::DRAINS, keys::CORDONS, keys::MAINTENANCE];
        self.forget(Machine::Node(node), folders.map(|it| delete(&it.key(node))));
    }

    pub fn forget_gateway(&mut self, gateway: GatewayId) {
        let writes = [delete(&keys::GATEWAYS.key(gateway)), put(&keys::FORGOTTEN.key(gateway), &())];
        self.forget(Machine::Gateway(gateway), writes);
    }

    fn forget(&mut self, machine: Machine, writes: impl IntoIterator<Item = Write>) {
        self.step(keys::said_by(machine).iter().map(|key| delete(key)).chain(writes).collect());
    }

    pub fn into_transactions(self) -> impl Iterator<Item = Vec<TxnOp>> {
        self.transactions.into_operations().map(move |mut writes| {
            writes.push(store::put(keys::PLAN, &self.plan));
            writes
        })
    }

    /// One that can't be signed still reaches all who have etcd, and the controller tries again.
    fn signed(&self, mut service: Service) -> Service {
        service.placement.standing.connect_to.clone_from(&service.connect_to);
        let signature =
            self.signer.sign_placement(service.id, service.known_as(), &service.placement.located());
        service.placement.signature = signature.inspect_err(|error| tracing::error!("{error}")).ok();
        service
    }

    fn step(&mut self, writes: Vec<Write>) {
        self.transactions.add(writes);
    }
}
