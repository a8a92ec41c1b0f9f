//! The read-only tree beneath the file system, as the kernel asks for it.
//!
//! The kernel copies each answer into its own tables and never asks twice, so what a program has
//! seen stays the same on a machine whose files differ.

use std::collections::BTreeSet;
use std::io;

use serde::{Deserialize, Serialize};
use state::ContentHash;

use super::inode::Data;
use super::{Kind, Regular};
use crate::Kernel;

/// Paths are absolute, and hold no `.`, `..` or symbolic link: the kernel resolves those itself.
/// Any error but `NotFound` is a fault of the machine, after which the host must not let the program go on.
pub trait Base {
    fn entry(&mut self, path: &[u8]) -> io::Result<Option<BaseEntry>>;

    /// Everything in a directory, by name. A directory that this machine lacks is empty.
    fn list(&mut self, path: &[u8]) -> io::Result<Vec<(Vec<u8>, BaseEntry)>>;

    /// The paths of each file that has several.
    fn hard_links(&mut self) -> Vec<Vec<Vec<u8>>> {
        Vec::new()
    }

    /// Starts the slow work that pinning a large file takes, and says whether any is left.
    fn is_preparing(&mut self, _path: &[u8]) -> bool {
        false
    }

    /// Fixes a regular file's contents for good, and makes them a part of what a replica must hold.
    fn pin(&mut self, path: &[u8]) -> io::Result<Blob>;
}

/// The contents of a base file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blob {
    pub hash: ContentHash,
    pub size: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BaseEntry {
    pub kind: BaseKind,
    /// The low twelve bits of the mode.
    pub permissions: u32,
    pub uid: u32,
    pub gid: u32,
    /// Nanoseconds since 1970.
    pub modified: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BaseKind {
    Directory,
    File { size: u64 },
    Symlink { target: Vec<u8> },
}

impl Kernel {
    /// Those that a file or a mapping names. One that lies beneath an object is known only to the host.
    ///
    /// It looks at every inode, so it is meant for a copy that was loaded for the purpose.
    pub fn blobs_in_use(&self) -> BTreeSet<ContentHash> {
        let mut blobs = BTreeSet::from_iter(self.memory.mapped_blobs());
        self.fs.tree.inodes.keys_where(|inode| {
            if let Kind::Regular(Regular { data: Data::Blob(blob), .. }) = inode.kind {
                blobs.insert(blob);
            }
            false
        });
        blobs
    }
}
