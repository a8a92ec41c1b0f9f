//! The one authority on which service has a name and an address. There is no I/O here, and no clock.
//!
//! A control daemon signs a [`Record`], and anyone may pass it on. Control, nodes, gateways and commands all judge
//! it by [`merge`], most of them through a [`Table`]. Nothing follows from silence: a step that needs others waits
//! until they have saved the very record, which [`Acknowledgements`] tells. See `docs/internals/records.md`.

#![forbid(unsafe_code)]

mod acknowledgements;
pub mod founding;
mod merge;
mod record;
pub mod recovery;
mod registry;
mod table;
#[cfg(test)]
mod tests;

pub use acknowledgements::{Acknowledgements, Machine};
pub use merge::{Verdict, merge};
pub use model::{Fence, RecordState, Recovery, Standing};
pub use record::{Claim, Digest, Record};
pub use registry::{Dispute, Listing, Registry, Support, Tombstone};
pub use table::{Claims, Outcome, Table};
