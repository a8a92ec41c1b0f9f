//! One member of a service's group: quorum, output commit and resync, with no I/O.
//!
//! A [`Replica`] takes [`Input`]s and the time, and gives [`Action`]s. Its host owns the sockets, the disk,
//! the image and the program. `docs/internals/replication.md` has the protocol, and why it is safe.
//!
//! | to see how | read |
//! |---|---|
//! | an epoch is replicated and committed | `primary`, `primary/feed`, `backup`, `disk` |
//! | output is held and fenced | `output` |
//! | a lost primary is replaced | `election`, `backoff` |
//! | replicas are added, copied and removed | `primary/reconfiguration`, `copy` |
//! | a replica keeps its vote through a restart | `marker` |
//! | a group starts, or survives a power cut | `founding`, `regroup`, `rally` |
//! | a replica votes before its image is loaded | `loading` |
//! | an old disk is noticed | `evidence`, `inquiry`, `primary/witness`, `secret` |

#![forbid(unsafe_code)]

mod backoff;
mod backup;
mod compat;
mod consensus;
mod copy;
mod datagrams;
mod disk;
mod election;
mod entry;
mod evidence;
mod fence;
mod founding;
mod gone;
mod inquiry;
mod interface;
mod leaving;
mod loading;
mod local;
mod log;
mod marker;
mod membership;
mod message;
mod output;
mod part;
mod primary;
mod rally;
mod regroup;
mod replica;
#[cfg(test)]
mod restart_tests;
mod secret;
mod status;
mod unapplied;

pub use entry::{Entry, Mark};
pub use interface::{
    APPLIED_AT_ONCE, Action, Config, Desired, Epoch, Input, Limits, Malformed, ORDER_LASTS, Refusal, Saved,
    Start, SyncId,
};
pub use loading::Precedence;
pub use marker::Marker;
pub use membership::ReplicaId;
pub use message::Message;
pub use primary::Turnout;
pub use replica::Replica;
pub use secret::Secret;
pub use status::{Holding, MemberStatus, Role, Status};
pub use wire::witness::Position;
