//! Names, messages and authenticated transport between machines.

#![forbid(unsafe_code)]

mod authority;
pub mod bundle;
mod credentials;
mod delegation;
mod frame;
mod identity;
pub mod keep_alive;
pub mod packet;
pub mod ping;
mod placement;
mod protocol;
pub mod quic;
mod recent;
pub mod refusal;
mod revoked;
pub mod showing;
pub mod tls;
pub mod traffic;
pub mod tunnel;
pub mod witness;

pub use authority::Authority;
pub use credentials::{Credentials, CredentialsError};
pub use delegation::Delegation;
pub use identity::{Identity, Role};
pub use model::{
    BadName, CopiedContent, CopiedFile, Destination, Durability, GatewayId, NodeId, Placement, ProgramSpec,
    RecordState, RestartPolicy, ServiceId, ServiceName, ServiceSpec, Term, Trust, User,
};
pub use placement::{covers_whole_record, signers_certificate};
pub use protocol::{Protocol, Topic};
pub use recent::Recent;
pub use revoked::{Revocation, Revoked};
