//! What operators and the agent in each node's daemon say to each other.

use model::ServiceSpec;
use model::bounds::{Bounded, Cuts, MOST_REPLICAS};
use serde::{Deserialize, Serialize};

use crate::fleet::{Reports, Service};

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
        for service in services {
            // A node keeps none of this.
            (service.no_room, service.history) = Default::default();
        }
    }
}

/// The order to start a service's program. It must be given only once.
#[derive(Debug, Serialize, Deserialize)]
pub struct Founding {
    pub service: Service,
    pub spec: ServiceSpec,
}
