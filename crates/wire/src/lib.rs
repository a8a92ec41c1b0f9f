//! Names, messages and authenticated transport between machines.

#![forbid(unsafe_code)]

mod names;
mod spec;

pub use names::{BadName, GatewayId, NodeId, ServiceId, ServiceName, Term};
pub use spec::{CopiedContent, CopiedFile, Durability, ProgramSpec, RestartPolicy, ServiceSpec};
