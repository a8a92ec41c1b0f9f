//! What the last release's nodes expect.

pub(crate) mod protocol6;
