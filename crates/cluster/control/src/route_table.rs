//! The services that a gateway routes to. They only go forward, also when etcd has gone back.

use std::collections::BTreeMap;

use wire::ServiceId;

use crate::fleet::Service;

pub type Table = BTreeMap<ServiceId, Service>;

/// Records that etcd lists, and whose addresses are those of services that it has forgotten.
#[derive(Default)]
pub struct Waiting(Table);

impl Waiting {
    /// Takes in a record, or with none its service's removal.
    pub fn take_in(&mut self, table: &mut Table, id: ServiceId, record: Option<Service>) {
        let Some(mut service) = record else {
            table.remove(&id);
            let others = std::mem::take(&mut self.0).into_iter().filter(|(other, _)| *other != id);
            return others.for_each(|(other, service)| self.take_in(table, other, Some(service)));
        };
        if let Some(known) = table.get(&id) {
            if known.placement.generation > service.placement.generation {
                service.placement = known.placement.clone();
            }
            if known.intent.revision > service.intent.revision {
                (service.intent, service.connect_to) = (known.intent, known.connect_to.clone());
            }
        } else if let Some(holder) = table.values().find(|other| other.address == service.address) {
            tracing::warn!(
                "{} gets no traffic, since {} has {} and was never removed: run `understudy reclaim`",
                service.name,
                holder.name,
                holder.address
            );
            self.0.insert(id, service);
            return;
        }
        table.insert(id, service);
    }
}
