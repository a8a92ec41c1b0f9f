//! What release 0.1 left in etcd and on gateways' disks.

mod claims;
pub(crate) mod recoveries;
pub(crate) mod routes;

pub use claims::nameless;
pub(crate) use claims::{Stored, Unlisted};
