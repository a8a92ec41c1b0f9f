//! What operators and the agent in each node's daemon say to each other.

use model::ServiceSpec;
use model::bounds::{Bounded, Cuts, MOST_REPLICAS};
use serde::{Deserialize, Serialize};

use crate::fleet::{Reports, Service};

/// A node's answer while it is finding out what it could give to a recovery. It is worth asking again.
pub const STILL_READING: &str = "it is still reading the files that were set aside";

/// What a node holds at this moment.
#[derive(Debug, Serialize, Deserialize)]
pub struct Holdings {
    pub services: Vec<Service>,
    pub reports: Reports,
}

impl Bounded for Holdings {
    fn bound(&mut self, cuts: &mut Cuts) {
        let Self { services, reports } = self;
        reports.bound(cuts);
        cuts.list(services, MOST_REPLICAS);
        services.iter_mut().for_each(|service| bound_remembered(service, cuts));
    }
}

fn bound_remembered(service: &mut Service, cuts: &mut Cuts) {
    // A node keeps none of this.
    (service.no_room, service.stand_in, service.history, service.reserve) = Default::default();
    (service.spec, service.cpu, service.asked_cpu) = Default::default();
    service.labels.bound(cuts);
    [&mut service.placement.generation, &mut service.intent.revision, &mut service.intent.run]
        .into_iter()
        .for_each(|figure| cuts.figure(figure));
}

/// A whole record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Founding {
    pub service: Service,
    pub spec: ServiceSpec,
}

impl Bounded for Founding {
    fn bound(&mut self, cuts: &mut Cuts) {
        let Self { service, spec: _ } = self;
        bound_remembered(service, cuts);
    }
}
