//! The messages of earlier releases.

pub(crate) mod protocol6;
