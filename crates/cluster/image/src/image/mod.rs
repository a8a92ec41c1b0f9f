//! The image, and what can be asked of it in any role.

mod assemblies;
mod backup;
mod checkpoints;
mod digest;
mod files;
mod import;
mod layout;
mod outbox;
mod primary;
mod repeats;
mod scrub;
mod shipping;

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use state::{ContentHash, Kind, ObjectId, RecordKey, RecordSource};

use self::assemblies::Assemblies;
use self::checkpoints::Lineage;
pub(crate) use self::checkpoints::{Horizon, Unsaved};
use self::files::FileVersions;
pub(crate) use self::import::Source;
use self::import::{Import, Suspended};
pub use self::layout::{Hold, Layout};
use self::outbox::Outbox;
pub use self::scrub::Region;
use self::scrub::Scrub;
use crate::arena::Arena;
use crate::contents::{Contents, Role};
use crate::files::{Files, PageFile};
use crate::open::OpenPages;
use crate::{ALL_PAGES, Bitmap, Error, Export, GRANULE, OBJECT_LIMIT, PAGE};

/// A service's objects and records. It is a primary's from its first change until [`Image::roll_back`].
pub struct Image {
    contents: Contents,
    files: FileVersions,
    index: u64,
    settled: u64,
    lineage: Lineage,
    /// The index of the last whole import. All pages count as changed then.
    born: u64,
    /// The last two epochs in a row whose indexes had others between them.
    leap: Range<u64>,
    open: OpenPages,
    outbox: Outbox,
    import: Option<Import>,
    suspended: Option<Box<Suspended>>,
    /// How many imported pages may be [repeats](repeats) of others.
    suspects: u64,
    scrub: Scrub,
    assemblies: Assemblies,
    /// While they are [watched](Self::watch_needs).
    needs: Option<BTreeSet<ContentHash>>,
}

impl Image {
    /// An empty image at index 0, which keeps its files in a temporary one.
    pub fn new() -> io::Result<Self> {
        Self::with_page_file(PageFile::scratch())
    }

    pub(crate) fn with_page_file(page_file: Arc<PageFile>) -> io::Result<Self> {
        Ok(Self::of(Contents::new(Arena::new()?, Role::Live), page_file))
    }

    pub(crate) fn of(contents: Contents, page_file: Arc<PageFile>) -> Self {
        Self {
            files: FileVersions::new(page_file),
            contents,
            index: 0,
            settled: 0,
            lineage: Lineage::new(),
            born: 0,
            leap: 0..0,
            open: OpenPages::default(),
            outbox: Outbox::default(),
            import: None,
            suspended: None,
            suspects: 0,
            scrub: Scrub::default(),
            assemblies: Assemblies::default(),
            needs: None,
        }
    }

    /// The index of the last epoch that was cut, applied or imported.
    pub fn index(&self) -> u64 {
        self.index
    }

    /// The index of the last epoch known to be committed.
    pub fn settled_index(&self) -> u64 {
        self.settled
    }

    pub fn contains(&self, object: ObjectId) -> bool {
        self.contents.objects.contains_key(&object) || self.is_file(object)
    }

    /// Those in memory, and then the files.
    pub fn objects(&self) -> impl Iterator<Item = ObjectId> + '_ {
        self.contents.objects.keys().copied().chain(self.files.live.ids(..))
    }

    /// Bytes in pages of memory that were written, counting a page that clones share once.
    pub fn touched_bytes(&self) -> u64 {
        self.contents.arena.charged_frames() * PAGE
    }

    /// What it takes to know where those pages are, for every object that has them.
    pub fn table_bytes(&self) -> u64 {
        self.contents.arena.table_bytes()
    }

    /// What counts against a memory limit: the pages, or their tables if those take more. No page's own tables do,
    /// so that takes many clones which have little of their own.
    pub fn counted_bytes(&self) -> u64 {
        self.touched_bytes().max(self.table_bytes())
    }

    /// The offsets of an object's pages that were written, in order. All others are zeros, or a file's base.
    pub fn touched_pages(&self, object: ObjectId) -> impl Iterator<Item = u64> + '_ {
        let in_file = self.files.live.slots(object, ALL_PAGES).map(|(page, ..)| page);
        self.contents.frames(object, ALL_PAGES).map(|(page, _)| page).chain(in_file).map(|page| page * PAGE)
    }

    /// Which pages of the granule at an offset may be other than zeros.
    pub fn pages_held(&self, object: ObjectId, granule: u64) -> Bitmap {
        let (mut held, first) = (Bitmap::default(), granule / PAGE);
        let pages = first..first + GRANULE / PAGE;
        if self.is_file(object) {
            // Its base may show through any of them.
            (0..pages.count()).for_each(|page| held.set(page, true));
            return held;
        }
        self.contents.frames(object, pages).for_each(|(page, _)| held.set((page - first) as usize, true));
        held
    }

    /// How many pages the granule that starts at this offset has, of an object in memory.
    pub fn count_pages(&self, object: ObjectId, granule: u64) -> u64 {
        self.contents.granules.get(&(object, granule / PAGE)).map_or(0, |it| it.table().frame_count() as u64)
    }

    pub fn holds_page(&self, object: ObjectId, offset: u64) -> bool {
        self.contents.frame(object, offset / PAGE).is_some()
    }

    /// Where a memory object has pages, in order.
    pub fn written_ranges(&self, object: ObjectId) -> Vec<std::ops::Range<u64>> {
        let mut ranges: Vec<std::ops::Range<u64>> = Vec::new();
        for (page, _) in self.contents.frames(object, 0..crate::OBJECT_LIMIT / PAGE) {
            match ranges.last_mut() {
                Some(last) if last.end == page * PAGE => last.end += PAGE,
                _ => ranges.push(page * PAGE..(page + 1) * PAGE),
            }
        }
        ranges
    }

    /// Where the granules of a memory object start that have pages.
    pub fn granules(&self, object: ObjectId) -> impl Iterator<Item = u64> + '_ {
        self.contents.granules.range((object, 0)..=(object, u64::MAX)).map(|(&(_, page), _)| page * PAGE)
    }

    /// About how much memory records and objects take, besides pages.
    pub fn metadata_bytes(&self) -> u64 {
        const ENTRY: usize = 64;
        let Contents { records, objects, .. } = &self.contents;
        records.bytes()
            + self.files.live.len() as u64 * ENTRY as u64
            + (records.len() * crate::records::SLOT_BYTES + objects.len() * ENTRY) as u64
    }

    pub fn record(&self, key: RecordKey) -> Option<&[u8]> {
        self.contents.records.get(key)
    }

    pub fn needs_blob(&self, blob: ContentHash) -> bool {
        self.record(crate::records::blob_key(blob)) == Some(&blob.0)
    }

    /// Bytes in an object's pages that were written, shared or not.
    pub fn object_bytes(&self, object: ObjectId) -> u64 {
        if self.is_file(object) {
            return self.files.live.blocks_in(object) * PAGE;
        }
        let granules = self.contents.granules.range((object, 0)..(object, u64::MAX));
        granules.map(|(_, granule)| granule.table().frame_count() as u64 * PAGE).sum()
    }

    /// How much `touched_bytes` would grow if these bytes were written.
    pub fn growth_from_writing(&self, object: ObjectId, bytes: Range<u64>) -> u64 {
        if self.is_file(object) {
            return 0;
        }
        let is_own = |page: &u64| {
            let first = page - page % (GRANULE / PAGE);
            let granule = self.contents.granules.get(&(object, first));
            granule.is_some_and(|granule| granule.table().is_charged_alone((page - first) as usize))
        };
        (bytes.start / PAGE..bytes.end.div_ceil(PAGE)).filter(|page| !is_own(page)).count() as u64 * PAGE
    }

    /// The base files that a replica must hold in order to run this image.
    pub fn blobs(&self) -> impl Iterator<Item = ContentHash> + '_ {
        self.contents.records.blobs()
    }

    /// The host's memory that pages take, with those kept for undo and exports and those not yet given back.
    pub fn resident_bytes(&self) -> io::Result<u64> {
        self.contents.arena.resident_bytes()
    }

    pub fn read(&self, object: ObjectId, offset: u64, into: &mut [u8]) -> Result<(), Error> {
        let pieces = pieces(offset, into.len())?;
        if self.is_file(object) {
            return self.files.read(object, offset, into);
        }
        self.require(object)?;
        for (page, at, piece) in pieces {
            self.contents.read(object, page, at, &mut into[piece]);
        }
        Ok(())
    }

    /// A copy-on-write view of the *settled* state, as what changed after `since`: 0, or at most the
    /// receiver's index. It can be taken in any role at any moment, and nothing that happens to the
    /// image afterwards affects it. To converge, export again since the last export's index.
    pub fn export(&self, since: u64) -> Export {
        let mut view = self.import.as_ref().map_or(&self.contents, Import::before).share(Role::View);
        view.stamp = self.settled + 1;
        for (&(object, page), twin) in &self.open {
            view.substitute(object, page, twin.as_deref());
        }
        self.outbox.undo.rewind(&mut view);
        Export::new(view, self.settled_files(), since, self.settled)
    }

    /// Otherwise an export since that index has everything.
    pub fn knows_changes_since(&self, index: u64) -> bool {
        self.born <= index
    }

    /// As `export`. Pages keep later changes apart from earlier ones, so that the next has no line too many.
    pub fn export_for_archive(&self, since: u64) -> Export {
        let export = self.export(since);
        self.contents.arena.set_archives_horizon(self.settled);
        export
    }

    pub(crate) fn settled_files(&self) -> Files {
        self.files.settled.clone()
    }

    /// For an image that is only read: shares files that it has not imported.
    pub(crate) fn adopt_files(&mut self, files: Files) {
        self.files.live = files;
        self.files.settle_live();
    }

    /// For an image that is only read: lets go of all records, and of the memory of all other objects.
    pub fn keep_only(&mut self, objects: &BTreeSet<ObjectId>) {
        self.contents.records = Default::default();
        self.contents.objects.retain(|object, _| objects.contains(object));
        self.contents.granules.retain(|(object, _), _| objects.contains(object));
    }

    /// What to export since, for a receiver that has the log up to `entry`, which need not be an epoch.
    /// Changes are stamped from the epoch before them, so it is no later than the receiver's last one.
    pub(crate) fn since_for(&self, entry: u64) -> u64 {
        match entry.min(self.settled) {
            entry if entry >= self.leap.end => entry,
            entry if entry >= self.leap.start => self.leap.start,
            // It may lie in a leap that has been forgotten.
            _ => 0,
        }
    }

    /// Returns to the last settled state, abandoning unsettled epochs, or an import that is unfinished or suspended.
    pub fn roll_back(&mut self) {
        self.abandon_import();
        self.reach(self.settled);
        for ((object, page), twin) in std::mem::take(&mut self.open) {
            match twin {
                Some(twin) => self.contents.own(object, page).write(0, &*twin),
                None => self.contents.clear(object, page..page + 1),
            }
        }
        self.outbox.undo.rewind(&mut self.contents);
        self.files.roll_back();
        self.outbox = Outbox::new(self.outbox.encoding);
    }

    fn reach_by_epoch(&mut self, index: u64) {
        if index > self.index + 1 {
            self.leap = self.index..index;
        }
        self.reach(index);
    }

    fn reach(&mut self, index: u64) {
        (self.index, self.suspended) = (index, None);
        self.contents.stamp = index + 1;
    }

    /// Requires an object in memory.
    fn require(&self, object: ObjectId) -> Result<(), Error> {
        self.contents.objects.contains_key(&object).then_some(()).ok_or(Error::NoObject(object))
    }

    fn require_no_changes(&self) -> Result<(), Error> {
        let has_none = self.open.len() + self.outbox.len() == 0 && self.files.written_bytes() == 0;
        (has_none && self.outbox.undo.is_empty()).then_some(()).ok_or(Error::Unsettled)
    }
}

impl RecordSource for Image {
    fn records(&self, kind: Kind) -> Box<dyn Iterator<Item = (RecordKey, &[u8])> + '_> {
        Box::new(self.contents.records.of_kind(kind))
    }

    fn defer(&self, kind: Kind) -> (Vec<RecordKey>, Box<dyn state::Fetch>) {
        let records = self.contents.records.shares_of_kind(kind);
        (records.iter().map(|(key, _)| *key).collect(), Box::new(records))
    }
}

/// Splits a buffer that belongs at `offset` by pages: the page, the offset in it, the part of the buffer.
fn pieces(offset: u64, len: usize) -> Result<impl Iterator<Item = (u64, usize, Range<usize>)>, Error> {
    offset.checked_add(len as u64).filter(|end| *end <= OBJECT_LIMIT).ok_or(Error::BadRange)?;
    let mut done = 0;
    Ok(std::iter::from_fn(move || {
        let position = offset + done as u64;
        let at = (position % PAGE) as usize;
        let piece = done..len.min(done + PAGE as usize - at);
        done = piece.end;
        (!piece.is_empty()).then_some((position / PAGE, at, piece))
    }))
}
