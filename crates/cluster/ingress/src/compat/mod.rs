//! What earlier releases have saved.

pub(crate) mod v3;
