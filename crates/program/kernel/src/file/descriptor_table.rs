//! Descriptor tables, as blocks that a `fork` shares until either side changes one.
//!
//! A block holds one reference to the file of each of its descriptors, however many tables have it. So a server
//! with thousands of connections forks without touching them, and its child exits or executes without doing so.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use state::{Map, WeighedMap, Weight};

use super::{Descriptor, Fd, FileId, OpenFile};

const BLOCK: usize = u32::BITS as usize;

state::id! {
    pub(crate) struct TableId(u64);
    struct BlockId(u64);
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct DescriptorTable {
    /// How many threads use it.
    users: u32,
    /// None of them is empty, and the last is there.
    blocks: Vec<Option<BlockId>>,
}

impl Weight for DescriptorTable {
    fn weight(&self) -> usize {
        self.blocks.weight()
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Block {
    /// How many tables have it.
    users: u32,
    /// A bit for each descriptor.
    open: u32,
    close_on_exec: u32,
    files: [FileId; BLOCK],
}

impl Block {
    fn get(&self, place: usize) -> Option<Descriptor> {
        let has = |bits: u32| bits >> place & 1 == 1;
        has(self.open).then(|| Descriptor { file: self.files[place], close_on_exec: has(self.close_on_exec) })
    }

    fn replace(&mut self, place: usize, new: Option<Descriptor>) -> Option<Descriptor> {
        let (old, set) =
            (self.get(place), |bits: &mut u32, on| *bits = *bits & !(1 << place) | u32::from(on) << place);
        set(&mut self.open, new.is_some());
        set(&mut self.close_on_exec, new.is_some_and(|new| new.close_on_exec));
        self.files[place] = new.map(|new| new.file).unwrap_or_default();
        old
    }
}

/// A descriptor's block, and its place there. A negative one is past every table.
fn locate(fd: Fd) -> (usize, usize) {
    (fd.0 as u32 as usize / BLOCK, fd.0 as u32 as usize % BLOCK)
}

fn descriptor_at(block: usize, place: usize) -> Fd {
    Fd((block * BLOCK + place) as i32)
}

state::saved! {
    #[derive(Default)]
    pub(crate) struct Descriptors {
        tables: WeighedMap<TableId, DescriptorTable, 6>,
        blocks: Map<BlockId, Block, 5>,
        last_block: state::Single<u64, 85>,
    }
    derived {
        /// In one table, all blocks below this one are full.
        full_below: (TableId, usize),
    }
}

impl Descriptors {
    pub const ALL: RangeInclusive<Fd> = Fd(0)..=Fd(i32::MAX);

    #[inline]
    pub fn get(&self, table: TableId, fd: Fd) -> Option<Descriptor> {
        let (index, place) = locate(fd);
        self.block(table, index)?.get(place)
    }

    pub fn list(
        &self,
        table: TableId,
        fds: RangeInclusive<Fd>,
    ) -> impl Iterator<Item = (Fd, Descriptor)> + '_ {
        let blocks =
            self.indexes(table, &fds).filter_map(move |index| Some((index, self.block(table, index)?)));
        let all = blocks.flat_map(|(index, block)| {
            (0..BLOCK).filter_map(move |place| Some((descriptor_at(index, place), block.get(place)?)))
        });
        all.filter(move |(fd, _)| fds.contains(fd))
    }

    pub fn tables(&self) -> impl ExactSizeIterator<Item = TableId> {
        self.tables.keys().copied()
    }

    pub fn highest(&self, table: TableId) -> Option<Fd> {
        let index = self.tables.get(&table)?.blocks.len().checked_sub(1)?;
        Some(descriptor_at(index, self.block(table, index)?.open.ilog2() as usize))
    }

    /// How many descriptors there could be without a table growing.
    pub fn capacity(&self) -> usize {
        self.tables.weight() / size_of::<Option<BlockId>>() * BLOCK
    }

    /// The parts of a range that lie in one block each.
    pub(super) fn parts(
        &self,
        table: TableId,
        fds: RangeInclusive<Fd>,
    ) -> impl Iterator<Item = RangeInclusive<Fd>> + use<> {
        self.indexes(table, &fds).map(move |index| {
            descriptor_at(index, 0).max(*fds.start())..=descriptor_at(index, BLOCK - 1).min(*fds.end())
        })
    }

    pub(super) fn lowest_free(&mut self, table: TableId, least: Fd) -> Fd {
        let full = if self.full_below.0 == table { self.full_below.1 } else { 0 };
        let start = least.max(descriptor_at(full, 0));
        let (mut index, place) = locate(start);
        let open = |index| self.block(table, index).map_or(0, |block| block.open);
        let mut taken = open(index) | ((1 << place) - 1);
        while taken == u32::MAX {
            index += 1;
            taken = open(index);
        }
        if start == descriptor_at(full, 0) {
            self.full_below = (table, index);
        }
        descriptor_at(index, taken.trailing_ones() as usize)
    }

    /// The caller owns the reference of the old descriptor, and gives up one for the new.
    pub(super) fn replace<const KIND: u8>(
        &mut self,
        files: &mut Map<FileId, OpenFile, KIND>,
        table: TableId,
        fd: Fd,
        new: Option<Descriptor>,
    ) -> Option<Descriptor> {
        let (index, place) = locate(fd);
        let id = match self.block_id(table, index) {
            Some(id) if self.blocks[id].users == 1 => id,
            _ => {
                let shared = self.block(table, index).copied().unwrap_or_default();
                (0..BLOCK)
                    .filter_map(|place| shared.get(place))
                    .for_each(|it| files[it.file].references += 1);
                *self.last_block += 1;
                let id = BlockId(*self.last_block);
                self.blocks.insert(id, Block { users: 1, ..shared });
                self.set_block(table, index, Some(id));
                id
            }
        };
        let block = &mut self.blocks[id];
        let old = block.replace(place, new);
        if block.open == 0 {
            self.set_block(table, index, None);
        }
        if new.is_none() {
            self.note_room(table, index);
        }
        old
    }

    /// Takes a [part](Self::parts) from a table at no cost, if it is a whole block that others keep.
    pub(super) fn leave_shared(
        &mut self,
        table: TableId,
        part: &RangeInclusive<Fd>,
        only_on_exec: bool,
    ) -> bool {
        let ((index, first), (_, last)) = (locate(*part.start()), locate(*part.end()));
        let Some(block) = self.block(table, index) else { return true };
        let closed = u32::MAX << first & u32::MAX >> (BLOCK - 1 - last);
        let kept = block.open & !(closed & if only_on_exec { block.close_on_exec } else { u32::MAX });
        let leaves = kept == 0 && block.users > 1;
        if leaves {
            self.set_block(table, index, None);
            self.note_room(table, index);
        }
        leaves
    }

    /// A table with one user, which has what `original` has, or nothing.
    pub(super) fn create(&mut self, table: TableId, original: Option<TableId>) {
        let blocks = original.map_or(Vec::new(), |original| self.tables[original].blocks.clone());
        blocks.iter().flatten().for_each(|&id| self.blocks[id].users += 1);
        self.tables.insert(table, DescriptorTable { users: 1, blocks });
    }

    pub(super) fn users(&self, table: TableId) -> u32 {
        self.tables[table].users
    }

    pub(super) fn join(&mut self, table: TableId) {
        self.tables[table].users += 1;
    }

    /// Its last user has closed everything.
    pub(super) fn leave(&mut self, table: TableId) {
        self.tables[table].users -= 1;
        if self.users(table) == 0 {
            self.tables.remove(&table);
        }
    }

    fn indexes(&self, table: TableId, fds: &RangeInclusive<Fd>) -> std::ops::Range<usize> {
        let count = self.tables.get(&table).map_or(0, |table| table.blocks.len());
        locate(*fds.start()).0..count.min(locate(*fds.end()).0 + 1)
    }

    fn block_id(&self, table: TableId, index: usize) -> Option<BlockId> {
        *self.tables.get(&table)?.blocks.get(index)?
    }

    fn block(&self, table: TableId, index: usize) -> Option<&Block> {
        self.block_id(table, index).map(|id| &self.blocks[id])
    }

    /// The block that was there is empty, or has other users.
    fn set_block(&mut self, table: TableId, index: usize, new: Option<BlockId>) {
        let blocks = &mut self.tables[table].blocks;
        blocks.resize(blocks.len().max(index + 1), None);
        let old = std::mem::replace(&mut blocks[index], new);
        while blocks.pop_if(|last| last.is_none()).is_some() {}
        match old {
            Some(id) if self.blocks[id].users > 1 => self.blocks[id].users -= 1,
            Some(id) => drop(self.blocks.remove(&id)),
            None => {}
        }
    }

    fn note_room(&mut self, table: TableId, index: usize) {
        if self.full_below.0 == table {
            self.full_below.1 = self.full_below.1.min(index);
        }
    }
}
