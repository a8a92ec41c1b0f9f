//! The writes that one decision comes to.

use std::net::Ipv4Addr;

use anyhow::Result;
use etcd_client::TxnOp;
use wire::{Credentials, GatewayId, NodeId, ServiceId, ServiceSpec};

use super::view::Plan;
use crate::ahead::Tombstone;
use crate::fleet::{Fleet, Service, SpecDigest};
use crate::store::{self, keys};

/// etcd takes 128 operations in a transaction, and one is the plan's.
pub const MAX_WRITES: usize = 127;

/// Steps, each of which is written whole and leaves the fleet consistent. Only some may be written.
pub struct Changes {
    pub plan: Plan,
    signer: Credentials,
    transactions: Vec<Vec<TxnOp>>,
}

impl Changes {
    pub fn new(plan: Plan, signer: Credentials) -> Self {
        Self { plan, signer, transactions: Vec::new() }
    }

    pub fn put_spec(&mut self, digest: &SpecDigest, spec: &ServiceSpec) -> Result<()> {
        // It may be all that a transaction can hold.
        self.transactions.push(vec![store::put_spec(digest, spec)?]);
        Ok(())
    }

    /// Writes a service's record, and the copies of it that its nodes watch, with its placement signed.
    pub fn put_service(&mut self, fleet: &Fleet, service: &Service) {
        let service = &self.signed(service.clone());
        let mut writes = vec![store::put(&keys::SERVICES.key(service.id), service)];
        writes.extend(service.holders().map(|node| store::put(&keys::assignment(node, service.id), service)));
        // A release that signed nothing kept no roster either.
        if fleet.services.get(&service.id).is_none_or(|earlier| earlier.placement.signature.is_none()) {
            writes.push(store::put(&keys::ROSTER.key(service.id), &service.address));
        }
        let earlier = fleet.services.get(&service.id).into_iter().flat_map(Service::holders);
        let former = earlier.filter(|node| !service.is_held_by(*node));
        writes.extend(former.map(|node| store::delete(&keys::assignment(node, service.id))));
        self.step(writes);
    }

    pub fn remove_service(&mut self, fleet: &Fleet, service: &Service) {
        let mut writes = vec![
            store::delete(&keys::SERVICES.key(service.id)),
            store::put(&keys::REMOVED.key(service.id), &Tombstone::of(service)),
            store::delete(&keys::ROSTER.key(service.id)),
            store::put(&keys::VACATED.key(service.id), &service.address),
        ];
        writes.extend(service.holders().map(|node| store::delete(&keys::assignment(node, service.id))));
        self.step(writes);
        service.specs().for_each(|spec| self.release_spec(fleet, service, spec));
    }

    /// Takes a service that etcd has lost off the nodes' rosters. Only a key that was there is seen to go.
    pub fn strike_off(&mut self, id: ServiceId, address: Ipv4Addr) {
        let (key, tombstone) =
            (keys::ROSTER.key(id), store::put(&keys::REMOVED.key(id), &Tombstone::OF_ADDRESS));
        self.transactions.extend([vec![store::put(&key, &address)], vec![store::delete(&key), tombstone]]);
    }

    /// For a service that has outlived the removal of an older record.
    pub fn revoke_tombstone(&mut self, service: &Service) {
        self.step(vec![store::delete(&keys::REMOVED.key(service.id))]);
    }

    /// Deletes a spec that `service` has given up, unless another has it.
    pub fn release_spec(&mut self, fleet: &Fleet, service: &Service, spec: &SpecDigest) {
        let others = fleet.services.values().filter(|other| other.id != service.id);
        if others.flat_map(Service::specs).all(|other| other != spec) {
            self.step(vec![store::delete(&keys::spec(spec))]);
        }
    }

    pub fn set_draining(&mut self, node: NodeId, draining: bool) {
        let key = keys::DRAINS.key(node);
        self.step(vec![if draining { store::put(&key, &()) } else { store::delete(&key) }]);
    }

    pub fn forget_node(&mut self, node: NodeId) {
        self.step(
            [keys::NODES, keys::DRAINS, keys::REMEMBERED].map(|it| store::delete(&it.key(node))).into(),
        );
    }

    pub fn forget_gateway(&mut self, gateway: GatewayId) {
        self.step(vec![
            store::delete(&keys::GATEWAYS.key(gateway)),
            store::delete(&keys::UNLISTED.key(gateway)),
            store::put(&keys::FORGOTTEN.key(gateway), &()),
        ]);
    }

    pub fn into_transactions(self) -> impl Iterator<Item = Vec<TxnOp>> {
        self.transactions.into_iter().map(move |mut writes| {
            writes.push(store::put(keys::PLAN, &self.plan));
            writes
        })
    }

    /// One that can't be signed still reaches all who have etcd, and the controller tries again.
    pub fn signed(&self, mut service: Service) -> Service {
        let signature =
            self.signer.sign_placement(service.id, service.known_as(), &service.placement.located());
        service.placement.signature = signature.inspect_err(|error| tracing::error!("{error}")).ok();
        service
    }

    fn step(&mut self, writes: Vec<TxnOp>) {
        match self.transactions.last_mut() {
            Some(last) if last.len() + writes.len() <= MAX_WRITES => last.extend(writes),
            _ => self.transactions.push(writes),
        }
    }
}
