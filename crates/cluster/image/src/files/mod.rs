//! File objects: the second kind of object, whose pages live on the replica's disk.
//!
//! [`Files`] says which *block* each page of each file has. A block never changes, and `Files` is a persistent
//! map, so a copy of it costs nothing and stays as it is. That one mechanism serves undo, exports and
//! checkpoints. A block starts in memory, and the [`PageFile`] writes it back when it has grown old.

mod base;
mod doubt;
mod export;
mod page_file;
mod space;
mod write_back;

use std::ops::RangeBounds;
use std::sync::Arc;

use imbl::OrdMap;
use state::ObjectId;

pub use self::base::Base;
pub use self::export::{FileItem, FilesExport, FilesImport};
pub use self::page_file::{Block, Medium, PageFile};
pub use self::write_back::punch;
use crate::{ALL_PAGES, Error, PAGE, Page, Pages, ZERO_PAGE};

/// The first change to a leaf in each epoch copies it, so it is small.
const LEAF_PAGES: u64 = 64;

#[derive(Clone, Default)]
pub struct Slot {
    /// A page without one shows the file's base, or else zeros. No block is all zeros.
    pub block: Option<Arc<Block>>,
    /// An image at a lower index than this may have other bytes in the page.
    pub changed: u64,
}

#[derive(Clone)]
struct File {
    base: Option<Arc<Base>>,
    blocks: u64,
}

#[derive(Clone, Default)]
pub struct Files {
    files: OrdMap<ObjectId, File>,
    /// By their first page. Each is only as long as need be.
    leaves: OrdMap<(ObjectId, u64), Arc<Vec<Slot>>>,
    blocks: u64,
}

/// Every method that names a file expects it to be there.
impl Files {
    pub fn len(&self) -> usize {
        self.files.len()
    }

    pub fn contains(&self, file: ObjectId) -> bool {
        self.files.contains_key(&file)
    }

    pub fn ids(&self, among: impl RangeBounds<ObjectId>) -> impl Iterator<Item = ObjectId> {
        self.files.range(among).map(|(id, _)| *id)
    }

    pub fn shown_blobs(&self) -> impl Iterator<Item = state::ContentHash> {
        self.files.values().filter_map(|file| file.base.as_ref()?.shown_blob())
    }

    pub fn blocks(&self) -> u64 {
        self.blocks
    }

    pub fn blocks_in(&self, file: ObjectId) -> u64 {
        self.files[&file].blocks
    }

    pub fn base(&self, file: ObjectId) -> Option<&Base> {
        self.files[&file].base.as_deref()
    }

    pub fn block(&self, file: ObjectId, page: u64) -> Option<&Arc<Block>> {
        self.leaves.get(&(file, page - page % LEAF_PAGES))?.get((page % LEAF_PAGES) as usize)?.block.as_ref()
    }

    /// The pages in a range that have blocks, in order, and when each changed.
    pub fn slots(&self, file: ObjectId, pages: Pages) -> impl Iterator<Item = (u64, &Arc<Block>, u64)> {
        let leaves = self.leaves.range((file, pages.start - pages.start % LEAF_PAGES)..(file, pages.end));
        let slots = leaves.flat_map(|(&(_, first), leaf)| (first..).zip(leaf.iter()));
        let wanted = slots.filter(move |(page, _)| pages.contains(page));
        wanted.filter_map(|(page, slot)| Some((page, slot.block.as_ref()?, slot.changed)))
    }

    /// Fills `into` from the page `first` on.
    pub fn read(
        &self,
        source: &PageFile,
        file: ObjectId,
        first: u64,
        into: &mut [Page],
    ) -> Result<(), Error> {
        let blocks = Vec::from_iter((first..first + into.len() as u64).map(|page| self.block(file, page)));
        let mut done = 0;
        for run in blocks.chunk_by(|block, next| block.is_some() == next.is_some()) {
            let (start, into) = (first + done as u64, &mut into[done..done + run.len()]);
            match (run[0], self.base(file)) {
                (Some(_), _) => Block::read(&Vec::from_iter(run.iter().flatten().map(|it| &***it)), into)?,
                (None, Some(base)) => base.read(source, start, into)?,
                (None, None) => into.fill(ZERO_PAGE),
            }
            done += run.len();
        }
        Ok(())
    }

    /// Makes the file if there is none.
    pub fn set_base(&mut self, file: ObjectId, base: Option<Base>) {
        let blocks = self.files.get(&file).map_or(0, |it| it.blocks);
        self.files.insert(file, File { base: base.map(Arc::new), blocks });
    }

    pub fn remove(&mut self, file: ObjectId) {
        self.forget(file, ALL_PAGES);
        self.files.remove(&file);
    }

    /// Gives a page new bytes, in a block of `into`.
    pub fn put(&mut self, into: &Arc<PageFile>, file: ObjectId, page: u64, bytes: Arc<Page>, stamp: u64) {
        match *bytes == ZERO_PAGE {
            true => self.zero(file, page..page + 1),
            false => self.set(file, page, into.add(bytes), stamp),
        }
    }

    pub fn set(&mut self, file: ObjectId, page: u64, block: Arc<Block>, stamp: u64) {
        let at = (page % LEAF_PAGES) as usize;
        let leaf = Arc::make_mut(self.leaves.entry((file, page - at as u64)).or_default());
        if at >= leaf.len() {
            leaf.reserve_exact((at + 1).next_power_of_two() - leaf.len());
            leaf.resize(at + 1, Slot::default());
        }
        if std::mem::replace(&mut leaf[at], Slot { block: Some(block), changed: stamp }).block.is_none() {
            self.count(file, 1);
        }
    }

    pub fn zero(&mut self, file: ObjectId, pages: Pages) {
        if self.base(file).is_some_and(|base| base.shows_any(&pages)) {
            let base = self.files.get_mut(&file).and_then(|it| it.base.as_mut()).expect("it has a base");
            Arc::make_mut(base).hide(&pages);
        }
        self.forget(file, pages);
    }

    /// Takes the blocks from some pages, so that they show the base again, if there is one.
    pub fn forget(&mut self, file: ObjectId, pages: Pages) {
        let leaves = self.leaves.range((file, pages.start - pages.start % LEAF_PAGES)..(file, pages.end));
        let held = |slots: &[Slot]| slots.iter().filter(|slot| slot.block.is_some()).count();
        let parts = Vec::from_iter(leaves.map(|(&key @ (_, first), leaf)| {
            let within = |page: u64| page.saturating_sub(first).min(leaf.len() as u64) as usize;
            let part = within(pages.start)..within(pages.end);
            (key, held(&leaf[part.clone()]), held(leaf), part)
        }));
        for (key, lost, all, part) in parts.into_iter().filter(|(_, lost, ..)| *lost > 0) {
            match lost == all {
                true => drop(self.leaves.remove(&key)),
                false => Arc::make_mut(&mut self.leaves[&key])[part].fill(Slot::default()),
            }
            self.count(file, -(lost as i64));
        }
    }

    /// The same files, with a copy in `here` of each block that is in another page file.
    pub fn moved_to(&self, here: &Arc<PageFile>) -> Result<Self, Error> {
        let mut moved = self.clone();
        for (&(file, first), leaf) in &self.leaves {
            for (page, slot) in (first..).zip(leaf.iter()) {
                if let Some(block) = slot.block.as_ref().filter(|block| !block.is_in(here)) {
                    let mut bytes = [[0; PAGE as usize]];
                    Block::read(&[block], &mut bytes)?;
                    here.await_room()?;
                    moved.set(file, page, here.add(Arc::new(bytes[0])), slot.changed);
                }
            }
        }
        Ok(moved)
    }

    /// Reads the first blocks, to see whether they are intact.
    pub fn check_first(&self, count: usize) -> Result<(), Error> {
        let blocks =
            self.leaves.values().flat_map(|leaf| leaf.iter()).filter_map(|slot| slot.block.as_deref());
        let mut pages = vec![ZERO_PAGE; LEAF_PAGES as usize];
        Vec::from_iter(blocks.take(count))
            .chunks(pages.len())
            .try_for_each(|run| Block::read(run, &mut pages))
    }

    /// How many blocks are newer than an image at this index.
    pub fn changed_since(&self, index: u64) -> u64 {
        let slots = self.leaves.values().flat_map(|leaf| leaf.iter());
        slots.filter(|slot| slot.block.is_some() && slot.changed > index).count() as u64
    }

    fn count(&mut self, file: ObjectId, change: i64) {
        for blocks in [&mut self.files[&file].blocks, &mut self.blocks] {
            *blocks = blocks.wrapping_add_signed(change);
        }
    }
}

/// A page without its trailing zeros, as it travels. Most small files are far shorter than a page.
pub fn trimmed(page: &Page) -> &[u8] {
    let words = page.as_chunks::<8>().0.iter().rposition(|word| *word != [0; 8]);
    &page[..words.map_or(0, |last| (last + 1) * 8)]
}

/// The reverse of [`trimmed`], for no more bytes than a page has.
pub fn padded(bytes: &[u8]) -> Arc<Page> {
    let mut page = Arc::new(ZERO_PAGE);
    Arc::make_mut(&mut page)[..bytes.len()].copy_from_slice(bytes);
    page
}
