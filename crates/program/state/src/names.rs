//! The names by which records refer to bulk data.

use std::fmt;

use serde::{Deserialize, Serialize};

crate::id! {
    /// A sparse array of pages in the image: a process's private memory, a shared mapping or a written
    /// file. The kernel chooses these, and never uses one twice.
    pub struct ObjectId(u64);
}

/// The BLAKE3 hash of a base file's contents.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ContentHash(pub [u8; 32]);

impl fmt::Display for ContentHash {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(out, "{byte:02x}"))
    }
}

impl fmt::Debug for ContentHash {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, out)
    }
}
