//! What is known of one file, of any type.

use std::time::Duration;

use abi::{PAGE_SIZE, TimeSpec};
use linux_raw_sys::general::*;
use serde::{Deserialize, Serialize};
use state::{ContentHash, ObjectId};

use super::{BaseEntry, BaseKind};
use crate::Backing;
use crate::file::Stat;

/// Libraries size their buffers by `st_blksize`, and a call costs more here than on Linux.
const BEST_TRANSFER: u64 = 64 << 10;
const NANOS_PER_SECOND: i64 = 1_000_000_000;

state::id! {
    /// Also the inode number that programs see. None is used twice.
    pub(crate) struct InodeId(u64);
}

impl InodeId {
    pub const ROOT: InodeId = InodeId(1);
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Inode {
    pub kind: Kind,
    /// The low twelve bits of the mode.
    pub permissions: u32,
    pub uid: u32,
    pub gid: u32,
    pub links: u32,
    /// Open files and working directories, which keep it alive when it has no links.
    pub holds: u32,
    /// Kept as with `relatime`, so that most reads add nothing to an epoch.
    pub accessed: Timestamp,
    pub modified: Timestamp,
    pub changed: Timestamp,
    /// Where it was last given a name. For a directory this is also `..`.
    pub parent: InodeId,
    #[serde(with = "serde_bytes")]
    pub name: Vec<u8>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Kind {
    /// `origin` is its path in the base, for as long as names may remain there that the tree lacks.
    Directory {
        origin: Option<Vec<u8>>,
    },
    Regular(Regular),
    Symlink(#[serde(with = "serde_bytes")] Vec<u8>),
    /// With the id that its pipe has whenever it is open.
    Fifo(u64),
    Socket,
    CharacterDevice(u64),
    BlockDevice(u64),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Regular {
    pub data: Data,
    pub size: u64,
    /// The bytes of its extents, and the end of the one that starts it.
    pub allocated: u64,
    pub leading_pages: u64,
    /// How much of it a base file lies beneath, once it has an object.
    pub base_bytes: u64,
    /// Whether it counts as memory, and not against the disk limit.
    pub is_in_memory: bool,
    /// The `F_SEAL_*` bits, which only memory files have.
    pub seals: Option<u32>,
    /// It was made by `O_TMPFILE`, and may yet be given its first name.
    pub awaits_name: bool,
    pub was_mapped: bool,
}

impl Regular {
    /// Of a file that is pinned. Without one it is all zeros.
    pub fn backing(&self) -> Option<Backing> {
        match self.data {
            Data::Object(object) => Some(Backing::Object(object)),
            Data::Blob(blob) => Some(Backing::Blob(blob)),
            Data::Zeros | Data::Unpinned(_) => None,
        }
    }

    pub fn shows_blob(&self) -> bool {
        matches!(self.data, Data::Blob(_)) || self.base_bytes > 0
    }

    /// How far it may have data outside its extents: the base's, or what was stored through a mapping.
    pub fn solid_bytes(&self) -> u64 {
        let is_all = self.was_mapped || matches!(self.data, Data::Unpinned(_) | Data::Blob(_));
        if is_all { self.size } else { self.base_bytes }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) enum Data {
    #[default]
    Zeros,
    /// In the base at this path, and never yet opened.
    Unpinned(#[serde(with = "serde_bytes")] Vec<u8>),
    Blob(ContentHash),
    /// The object is zero past the file's size.
    Object(ObjectId),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Timestamp {
    pub seconds: i64,
    #[serde(with = "fixed_length")]
    pub nanos: u32,
}

impl Timestamp {
    pub(super) fn from_nanos(nanos: i64) -> Self {
        Self { seconds: nanos.div_euclid(NANOS_PER_SECOND), nanos: nanos.rem_euclid(NANOS_PER_SECOND) as u32 }
    }
}

/// An inode whose record changed in length would have the rest of its bucket shipped with it.
mod fixed_length {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(number: &u32, to: S) -> Result<S::Ok, S::Error> {
        number.to_le_bytes().serialize(to)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<u32, D::Error> {
        Deserialize::deserialize(from).map(u32::from_le_bytes)
    }
}

impl From<Duration> for Timestamp {
    fn from(since_1970: Duration) -> Self {
        Self { seconds: since_1970.as_secs() as i64, nanos: since_1970.subsec_nanos() }
    }
}

impl From<Timestamp> for TimeSpec {
    fn from(time: Timestamp) -> Self {
        Self { seconds: time.seconds, nanos: time.nanos.into() }
    }
}

impl Kind {
    pub const EMPTY_DIRECTORY: Kind = Kind::Directory { origin: None };

    pub fn empty_file() -> Kind {
        Kind::Regular(Regular::default())
    }

    /// The `S_IF*` bits.
    pub fn file_type(&self) -> u32 {
        match self {
            Kind::Directory { .. } => S_IFDIR,
            Kind::Regular(_) => S_IFREG,
            Kind::Symlink(_) => S_IFLNK,
            Kind::Fifo(_) => S_IFIFO,
            Kind::Socket => S_IFSOCK,
            Kind::CharacterDevice(_) => S_IFCHR,
            Kind::BlockDevice(_) => S_IFBLK,
        }
    }
}

impl Inode {
    /// An inode with no name yet, owned by root.
    pub fn new(kind: Kind, permissions: u32, now: Timestamp) -> Inode {
        Inode {
            kind,
            permissions,
            uid: 0,
            gid: 0,
            links: 0,
            holds: 0,
            accessed: now,
            modified: now,
            changed: now,
            parent: InodeId::ROOT,
            name: Vec::new(),
        }
    }

    pub(super) fn from_base(path: Vec<u8>, entry: BaseEntry) -> Inode {
        let kind = match entry.kind {
            BaseKind::Directory => Kind::Directory { origin: Some(path) },
            BaseKind::Symlink { target } => Kind::Symlink(target),
            BaseKind::File { size } => {
                Kind::Regular(Regular { data: Data::Unpinned(path), size, ..Regular::default() })
            }
        };
        let modified = Timestamp::from_nanos(entry.modified);
        Inode { uid: entry.uid, gid: entry.gid, ..Inode::new(kind, entry.permissions, modified) }
    }

    pub fn is_directory(&self) -> bool {
        matches!(self.kind, Kind::Directory { .. })
    }

    /// Whether it is a regular file that has been written, or opened for that.
    pub fn has_own_bytes(&self) -> bool {
        matches!(self.kind, Kind::Regular(Regular { data: Data::Object(_), .. }))
    }

    #[track_caller]
    pub fn regular(&self) -> &Regular {
        let Kind::Regular(regular) = &self.kind else { panic!("not a regular file") };
        regular
    }

    #[track_caller]
    pub fn regular_mut(&mut self) -> &mut Regular {
        let Kind::Regular(regular) = &mut self.kind else { panic!("not a regular file") };
        regular
    }

    /// Those of its permissions that make a program run as its owner or group.
    pub fn powers(&self) -> u32 {
        self.permissions & (S_ISUID | if self.permissions & S_IXGRP != 0 { S_ISGID } else { 0 })
    }

    pub fn mark_modified(&mut self, now: Timestamp) {
        (self.modified, self.changed) = (now, now);
    }

    pub fn stat(&self, id: InodeId) -> Stat {
        let (size, allocated, special_device) = match &self.kind {
            Kind::Regular(regular) => (regular.size, regular.allocated.max(regular.solid_bytes()), 0),
            Kind::Directory { .. } => (PAGE_SIZE, PAGE_SIZE, 0),
            Kind::Symlink(target) => (target.len() as u64, 0, 0),
            Kind::CharacterDevice(number) | Kind::BlockDevice(number) => (0, 0, *number),
            Kind::Fifo(_) | Kind::Socket => (0, 0, 0),
        };
        // One link is how file systems tell `find` that they haven't counted the subdirectories.
        let uncounted = matches!(self.kind, Kind::Directory { origin: Some(_) });
        Stat {
            device: super::mounts::ROOT.device,
            inode: id.0,
            links: if uncounted { 1 } else { self.links.into() },
            mode: self.kind.file_type() | self.permissions,
            uid: self.uid,
            gid: self.gid,
            special_device,
            size,
            block_size: if matches!(self.kind, Kind::Regular(_)) { BEST_TRANSFER } else { PAGE_SIZE },
            blocks: allocated.next_multiple_of(PAGE_SIZE) / 512,
            accessed: self.accessed.into(),
            modified: self.modified.into(),
            changed: self.changed.into(),
            ..Stat::default()
        }
    }
}
