//! Address spaces, and what is mapped in them.
//!
//! All of a space's private memory is one object, in which a page's offset is its address; where
//! nothing private is mapped, that object is zero. Any other area shows a file's contents directly.
//! A private mapping of a file is copied into private memory when it becomes writable, as far as the file then reaches.

pub(crate) mod aio;
mod copies;
mod edit;
mod gaps;
mod growth;
mod guest;
mod loose;
mod marks;
mod overcommit;
mod remap;
mod replacing;
mod space;
mod steps;

use std::ops::Range;

use abi::{Errno, GuestAddr, PAGE_SIZE, Protection};
use linux_raw_sys::general::S_IFREG;
use serde::{Deserialize, Serialize};
use state::{ContentHash, Moment, ObjectId, Table};

pub(crate) use self::edit::{Placement, page_range};
pub(crate) use self::guest::Guest;
pub(crate) use self::marks::Mark;
use crate::call::Call;
use crate::file::{Contents, FileId, FileOps, OpenFile, Stat};
use crate::{Host, Kernel};

state::id! {
    pub struct SpaceId(u64);
}

impl SpaceId {
    /// The object that holds the space's private memory.
    pub fn object(self) -> ObjectId {
        ObjectId(self.0)
    }

    /// The space whose private memory the object is. For any other object, there is no such space.
    pub fn owning(object: ObjectId) -> Self {
        Self(object.0)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Space {
    /// How many threads use it.
    pub users: u32,
    pub areas: u32,
    pub mapped_bytes: u64,
    pub heap: Range<GuestAddr>,
    pub stack: Range<GuestAddr>,
    pub arguments: Range<GuestAddr>,
    pub environment: Range<GuestAddr>,
    pub auxiliary_vector: Vec<[u64; 2]>,
    /// The space holds a reference to it.
    pub executable: Option<FileId>,
}

/// A run of pages that are mapped alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Area {
    pub start: GuestAddr,
    pub end: GuestAddr,
    pub protection: Protection,
    /// `None` for anonymous private memory.
    pub view: Option<View>,
    pub on_fork: OnFork,
    /// A touch below it makes it longer.
    pub grows_down: bool,
}

/// The part of a file that an area was mapped from. The area holds a reference to the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct View {
    pub file: FileId,
    pub contents: Contents,
    pub offset: u64,
    pub sharing: Sharing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Sharing {
    Shared {
        may_write: bool,
    },
    /// Private, and never yet writable.
    Private,
    /// Private, and now in the space's own object, but for pages that are [`Mark::Uncopied`].
    Copied,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum OnFork {
    Keep,
    Omit,
    Wipe,
}

/// A range of addresses, and what the host is to map there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mapping {
    pub range: Range<GuestAddr>,
    pub protection: Protection,
    pub backing: Backing,
    /// Where `range.start` is in the backing.
    pub offset: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Backing {
    Object(ObjectId),
    /// Never writable.
    Blob(ContentHash),
}

impl Backing {
    pub(crate) fn read(self, host: &mut dyn Host, offset: u64, into: &mut [u8]) -> Result<(), Errno> {
        match self {
            Backing::Object(object) => host.read_object(object, offset, into),
            Backing::Blob(blob) => host.read_blob(blob, offset, into)?,
        }
        Ok(())
    }
}

impl Area {
    pub fn anonymous(range: Range<GuestAddr>, protection: Protection) -> Area {
        Area {
            start: range.start,
            end: range.end,
            protection,
            view: None,
            on_fork: OnFork::Keep,
            grows_down: false,
        }
    }

    pub fn len(&self) -> u64 {
        self.end - self.start
    }

    /// Where the byte at `addr` is kept.
    pub fn locate(&self, space: SpaceId, addr: GuestAddr) -> (Backing, u64) {
        match self.view.filter(|view| view.sharing != Sharing::Copied) {
            Some(View { contents: Contents::Blob(hash), offset, .. }) => {
                (Backing::Blob(hash), offset + (addr - self.start))
            }
            Some(View { contents: Contents::Object(id), offset, .. }) => {
                (Backing::Object(id), offset + (addr - self.start))
            }
            _ => (Backing::Object(space.object()), addr.0),
        }
    }

    pub fn is_shared(&self) -> bool {
        matches!(self.view, Some(View { sharing: Sharing::Shared { .. }, .. }))
    }
}

state::saved! {
    #[derive(Default)]
    pub(crate) struct Memory {
        pub spaces: Table<SpaceId, Space, 17>,
        /// By where they end, so that the first key above an address finds its area.
        areas: Table<(SpaceId, u64), Area, 18>,
        pub aio: aio::Contexts,
        pub marks: marks::Marks,
        replacers: Table<crate::Tid, SpaceId, 51>,
        loose: Table<SpaceId, loose::Loose, 139>,
    }
    derived {
        gaps: gaps::Gaps,
        /// Of loose areas.
        next_drop: Moment,
    }
}

impl Memory {
    pub fn mapped_blobs(&self) -> impl Iterator<Item = ContentHash> {
        self.areas.values().filter_map(|area| match area.view?.contents {
            Contents::Blob(blob) => Some(blob),
            _ => None,
        })
    }

    /// The areas that end above `addr`, in order.
    pub fn areas_from(&self, space: SpaceId, addr: GuestAddr) -> impl DoubleEndedIterator<Item = &Area> {
        self.areas.range((space, addr.0.saturating_add(1))..=(space, u64::MAX)).map(|(_, area)| area)
    }

    pub fn area_at(&self, space: SpaceId, addr: GuestAddr) -> Option<&Area> {
        self.areas_from(space, addr).next().filter(|area| area.start <= addr)
    }

    /// The bytes of a whole area's file have moved.
    pub fn set_contents(&mut self, space: SpaceId, area: &Area, contents: Contents) {
        self.areas[(space, area.end.0)].view = area.view.map(|view| View { contents, ..view });
    }
}

impl Kernel {
    /// The parts of a space's own object that it may write.
    pub fn private_mappings(&self, space: SpaceId) -> impl Iterator<Item = Mapping> {
        let all = self
            .memory
            .areas_from(space, GuestAddr(0))
            .filter_map(move |it| self.mapping_at(space, it.start));
        all.filter(move |it| {
            it.backing == Backing::Object(space.object()) && it.protection.contains(Protection::WRITE)
        })
    }

    pub fn has_space(&self, space: SpaceId) -> bool {
        self.memory.spaces.get(&space).is_some()
    }

    /// What the host may map around an address. It stops at the end of a mapped file.
    pub fn mapping_at(&self, space: SpaceId, addr: GuestAddr) -> Option<Mapping> {
        let area = self.memory.run_at(space, addr)?;
        let (backing, offset) = area.locate(space, area.start);
        let len = match area.view {
            Some(view) => area
                .len()
                .min(self.file_size(view.file).next_multiple_of(PAGE_SIZE).saturating_sub(view.offset)),
            None => area.len(),
        };
        let range = area.start..area.start + len;
        let protection = match area.needs_copy_for(area.protection) {
            true => area.protection.difference(Protection::WRITE) | Protection::READ,
            false => area.protection,
        };
        range.contains(&addr).then_some(Mapping { range, protection, backing, offset })
    }

    /// Copies from a space's memory, whether or not the host has it mapped.
    pub fn read_memory(
        &mut self,
        host: &mut dyn Host,
        space: SpaceId,
        from: GuestAddr,
        into: &mut [u8],
    ) -> Result<(), Errno> {
        self.guest(host, space).read(from, into)
    }

    fn guest<'a>(&'a mut self, host: &'a mut dyn Host, space: SpaceId) -> Guest<'a> {
        Guest { memory: &mut self.memory, files: &self.files, fs: &mut self.fs, host, space }
    }

    pub fn is_mapped(&self, space: SpaceId, addr: GuestAddr) -> bool {
        self.memory.area_at(space, addr).is_some()
    }

    pub(crate) fn file_size(&self, file: FileId) -> u64 {
        let file = &self.files.open[file];
        file.body.stat(self, file).size
    }
}

/// The nameless file behind a shared anonymous mapping.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SharedMemory {
    pub object: ObjectId,
    pub size: u64,
}

impl FileOps for SharedMemory {
    fn name(&self, _: &Kernel, _: &OpenFile) -> Vec<u8> {
        b"/dev/zero (deleted)".to_vec()
    }

    fn stat(&self, _: &Kernel, _: &OpenFile) -> Stat {
        Stat { size: self.size, ..Stat::anonymous(self.object.0, S_IFREG | 0o777) }
    }

    fn map(&self, _: &mut Call, _: &OpenFile, _: bool) -> Result<Contents, Errno> {
        Ok(Contents::Object(self.object))
    }

    fn close(&self, cx: &mut Call, _: &OpenFile) {
        cx.host.drop_object(self.object);
    }
}

impl Call<'_> {
    /// Makes an empty object in the image.
    pub fn create_object(&mut self) -> ObjectId {
        let object = ObjectId(self.kernel.fresh_id());
        self.host.create_object(object);
        object
    }
}
