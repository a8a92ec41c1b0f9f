//! What daemons of earlier releases say.

pub(crate) mod protocol6;
