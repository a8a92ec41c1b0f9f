//! What operators and the agent in each node's daemon say to each other.

use model::ServiceSpec;
use serde::{Deserialize, Serialize};

use crate::fleet::{Reports, Service};

/// What a node holds at this moment.
#[derive(Debug, Serialize, Deserialize)]
pub struct Holdings {
    pub services: Vec<Service>,
    pub reports: Reports,
}

/// The order to start a service's program. It must be given only once.
#[derive(Debug, Serialize, Deserialize)]
pub struct Founding {
    pub service: Service,
    pub spec: ServiceSpec,
}
