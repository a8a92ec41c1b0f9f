//! Names, messages and authenticated transport between machines.

#![forbid(unsafe_code)]

mod authority;
mod credentials;
mod identity;
mod names;
pub mod packet;
mod protocol;
mod revoked;
mod spec;
pub mod tls;
pub mod traffic;
pub mod tunnel;

pub use authority::Authority;
pub use credentials::{Credentials, CredentialsError};
pub use identity::{Identity, Role};
pub use names::{BadName, GatewayId, NodeId, ServiceId, ServiceName, Term};
pub use protocol::{Protocol, Topic};
pub use revoked::Revoked;
pub use spec::{CopiedContent, CopiedFile, Durability, ProgramSpec, RestartPolicy, ServiceSpec, User};
