//! Everything that changed after some index, as a stream of chunks.
//!
//! An export reads a copy-on-write view, so it is of one instant and always ends, however fast the
//! program writes. It names every object and record in order, with contents only where they changed,
//! which in memory is by [lines](crate::changes); the receiver deletes what is not named. So nothing needs to remember what was deleted.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use state::{ContentHash, ObjectId, RecordKey};

use crate::arena::Frame;
use crate::contents::{Contents, Role};
use crate::diff::{self, Runs};
use crate::envelope::{self, Envelope};
use crate::files::{FileItem, Files, FilesExport, PageFile};
use crate::granule::Granule;
use crate::lines::{LINE, Lines};
use crate::open::PageName;
use crate::relatives::Relatives;
use crate::resume::{Basis, Reach, ResumePoint};
use crate::table::PIECE_PAGES;
use crate::{ALL_PAGES, Error, GRANULE_PAGES, Image, PAGE, Pages, ZERO_PAGE};

/// The header is `since`, the index reached, the checksum of the chunk before (0 for the first), and flags.
pub const CHUNK: Envelope<4> = Envelope(b'X');
pub const LAST: u64 = 1;
/// The export goes on from a [`ResumePoint`].
pub const RESUMED: u64 = 2;

const CHUNK_SIZE: usize = 256 << 10;
/// How many pages are looked at in a step, and how many steps a chunk may take though it stays small.
const STEP_PAGES: u64 = PIECE_PAGES as u64;
const CHUNK_STEPS: usize = 2048;
/// About what a checkpoint takes to name a record or a file, and a page of a file.
const NAME_SIZE: u64 = 16;
const BLOCK_NAME_SIZE: u64 = 8;

/// Whether a chunk says that it is the last, or is too short to say.
pub fn is_last(chunk: &[u8]) -> bool {
    CHUNK.peek(chunk).is_none_or(|[.., flags]| flags & LAST != 0)
}

/// None unless the chunk says that it is the first. Then, whether its export needs no earlier state.
pub fn begins_whole(chunk: &[u8]) -> Option<bool> {
    let [since, _, previous_checksum, flags] = CHUNK.peek(chunk)?;
    (previous_checksum == 0).then_some(since == 0 && flags & RESUMED == 0)
}

/// If files begin in a chunk that is known to be sound: a last chunk, with only what comes before them.
pub fn without_files(chunk: &[u8]) -> Option<Vec<u8>> {
    let [since, index, previous_checksum, flags] = CHUNK.peek(chunk)?;
    let end = chunk.len().checked_sub(envelope::CHECKSUM)?;
    let mut rest = chunk.get(CHUNK.header_len()..end)?;
    loop {
        match postcard::take_from_bytes(rest).ok()? {
            (Item::OfFile(_), _) => break,
            (_, later) => rest = later,
        }
    }
    Some(CHUNK.seal(chunk[..end - rest.len()].to_vec(), [since, index, previous_checksum, flags | LAST]))
}

/// What any checkpoint takes to name records and files, whether or not they have changed.
pub fn size_of_names(contents: &Contents, files: &Files) -> u64 {
    (contents.records.len() + files.len()) as u64 * NAME_SIZE + files.blocks() * BLOCK_NAME_SIZE
}

/// Stored checkpoints depend on the order of these, and of their fields.
#[derive(Debug, Serialize, Deserialize)]
pub enum Item<'a> {
    /// The pages that follow are this object's.
    Object {
        object: ObjectId,
        family: ObjectId,
    },
    Zero {
        pages: Pages,
    },
    /// These are as in an earlier object.
    Share {
        pages: Pages,
        with: ObjectId,
    },
    Page {
        page: u64,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    Record {
        key: RecordKey,
        #[serde(with = "serde_bytes")]
        value: &'a [u8],
    },
    UnchangedRecord {
        key: RecordKey,
    },
    OfFile(#[serde(borrow)] FileItem<'a>),
    /// The rest of the page is as it was.
    Patch {
        page: u64,
        #[serde(borrow)]
        runs: Runs<'a>,
    },
    /// These are as an earlier object's pages from `from` on. Only since state version 3.
    ShareFrom {
        pages: Pages,
        with: ObjectId,
        from: u64,
    },
    /// The object shares none of the pages that are sent for it. Only since state version 3.
    NoRepeats,
}

/// An iterator of chunks of about 256 KiB, which any thread may drain while the image goes on.
///
/// Until the export has passed a page, a write to that page costs the image a copy of it.
/// If a file can't be read, it ends without a last chunk, and [`Export::finish`] says why.
pub struct Export {
    /// What is left to send.
    view: Contents,
    files: FilesExport,
    failure: Option<Error>,
    basis: Basis,
    /// Whether pages of files are there though they have not changed, as in a checkpoint.
    has_all_files: bool,
    index: u64,
    blobs: Vec<ContentHash>,
    /// The object under way, and its next page.
    position: Option<(ObjectId, u64)>,
    relatives: Relatives,
    previous_checksum: u64,
    finished: bool,
}

impl Export {
    pub(crate) fn new(view: Contents, files: Files, since: u64, index: u64) -> Self {
        Self {
            blobs: view.records.blobs().collect(),
            relatives: Relatives::new(&view),
            view,
            files: FilesExport::new(files),
            failure: None,
            basis: Basis { since, resumed: None },
            has_all_files: false,
            index,
            position: None,
            previous_checksum: 0,
            finished: false,
        }
    }

    /// The index that the receiver will reach.
    pub fn index(&self) -> u64 {
        self.index
    }

    /// Every blob that the receiver will then need.
    pub fn blobs(&self) -> Vec<ContentHash> {
        self.blobs.clone()
    }

    /// Has the receiver need one more. No chunk may have been taken.
    pub fn need_blob(&mut self, blob: ContentHash) {
        let key = crate::records::blob_key(blob);
        if self.view.records.get(key).is_none() {
            self.view.records.put(key, &blob.0, self.index);
            self.blobs.push(blob);
        }
    }

    /// Takes out the records that name blobs, for a receiver who keeps their list apart. No chunk may have been taken.
    pub fn take_blobs(&mut self) -> Vec<ContentHash> {
        self.blobs.iter().for_each(|blob| self.view.records.remove(crate::records::blob_key(*blob)));
        std::mem::take(&mut self.blobs)
    }

    /// As [`into_view`](Self::into_view), and the export can still be sent.
    pub fn view(&self) -> Image {
        let mut image = Image::of(self.view.share(Role::View), Arc::default());
        image.adopt_files(self.files.files.clone());
        image
    }

    /// Leaves out what the receiver has from an import that was cut short, if this export is late enough for that.
    /// The two must be of one history and since the same index. No chunk may have been taken.
    pub fn resume(&mut self, point: ResumePoint) {
        self.basis.resumed = Some(point).filter(|point| point.leads_to(self.index));
    }

    /// Call it after the last chunk.
    pub fn finish(self) -> Result<(), Error> {
        self.failure.map_or(Ok(()), Err)
    }

    /// An image of a whole export's state that shares all its pages, and must only be read.
    pub fn into_view(self) -> Image {
        let mut image = Image::of(self.view, Arc::default());
        image.adopt_files(self.files.files);
        image
    }

    /// A private image of a whole export's state, for reading. Its files are shared, and not copied.
    /// What later epochs change in them stays in memory.
    pub fn into_image(mut self) -> Result<Image, Error> {
        let (mut image, files) =
            (Image::with_page_file(Arc::default())?, std::mem::take(&mut self.files.files));
        self.try_for_each(|chunk| image.import(&chunk).map(drop))?;
        image.adopt_files(files);
        Ok(image)
    }

    /// Makes this a checkpoint's, which names the places of blocks in `here`. Those must all be written before
    /// a chunk is taken. Returns the files, which keep the places theirs.
    pub(crate) fn refer_to(&mut self, here: &Arc<PageFile>) -> Result<Files, Error> {
        self.files.files = self.files.files.moved_to(here)?;
        self.files.stored_in = Some(Arc::clone(here));
        Ok(self.files.files.clone())
    }

    /// `tries_again` is asked whenever a page of a file can't be read just now.
    pub(crate) fn wait_for_reads(&mut self, tries_again: impl Fn() -> bool + Send + Sync + 'static) {
        self.files.tries_again = Box::new(tries_again);
    }

    pub(crate) fn since(&self) -> u64 {
        self.basis.since
    }

    /// Whether this is no increment, or one with over half of the pages. It looks at each page's stamp.
    pub(crate) fn is_mostly_changed(&self) -> bool {
        let (mut pages, mut changed) = (0, 0);
        for granule in self.view.granules.values() {
            pages += granule.table().frame_count();
            changed +=
                granule.table().frames().filter(|(page, _)| granule.changed(*page) > self.since()).count();
        }
        // A checkpoint has 1/256 of a page for each page of a file, and an increment all of each that changed.
        let files = &self.files.files;
        self.since() == 0
            || changed as u64 + files.changed_since(self.since()) > (pages as u64 + files.blocks() / 256) / 2
    }

    /// The same state, with what has not changed too. No chunk may have been taken.
    pub(crate) fn whole(self) -> Self {
        Self { basis: Basis::NONE, ..self }
    }

    /// The same state, as what changed after the horizon that the image had when this was taken, but with all
    /// of its files. No chunk may have been taken.
    pub(crate) fn in_lines(self, horizon: u64) -> Self {
        Self { basis: Basis { since: horizon, resumed: None }, has_all_files: true, ..self }
    }

    /// About what a checkpoint of it takes if it is [`in_lines`](Self::in_lines). It looks at each page's stamp.
    pub(crate) fn size_in_lines(&self, horizon: u64) -> u64 {
        let of_granule = |granule: &Granule| -> u64 {
            granule.table().frames().map(|(page, _)| granule.lines_changed(page, horizon).bytes()).sum()
        };
        self.view.granules.values().map(of_granule).sum::<u64>()
            + self.view.records.bytes_changed_since(horizon)
            + size_of_names(&self.view, &self.files.files)
    }

    /// Adds a little to the chunk, or returns false if nothing is left.
    fn step(&mut self, chunk: &mut Chunk) -> bool {
        if let Some((object, page)) = self.position {
            let next = self.step_in_object(chunk, object, page);
            self.position = (next < ALL_PAGES.end).then_some((object, next));
            if self.position.is_none() {
                self.relatives.leave();
            }
        } else if let Some((object, family)) = self.view.objects.pop_first() {
            chunk.push(Item::Object { object, family });
            if self.relatives.enter(family) {
                chunk.push(Item::NoRepeats);
            }
            self.position = Some((object, 0));
        } else if let Some((key, record)) = self.view.records.pop_first() {
            let changed = record.changed > self.since();
            chunk.push(if changed {
                Item::Record { key, value: record.as_ref() }
            } else {
                Item::UnchangedRecord { key }
            });
        } else {
            let basis = if self.has_all_files { Basis::NONE } else { self.basis };
            let stepped = self.files.step(basis, |item| chunk.push(Item::OfFile(item)));
            return stepped.map_err(|error| self.failure = Some(error)).unwrap_or(false);
        }
        true
    }

    /// Sends an object's pages from `start` on, and returns how far it got.
    fn step_in_object(&mut self, chunk: &mut Chunk, object: ObjectId, start: u64) -> u64 {
        let Some(entry) = self.view.granules.first_entry().filter(|entry| entry.key().0 == object) else {
            chunk.zero(start..ALL_PAGES.end);
            return ALL_PAGES.end;
        };
        let first = entry.key().1;
        if start < first {
            chunk.zero(start..first);
            return first;
        }
        // What relatives share whole is sent whole, so that the receiver shares it too.
        let (granule, at) = (entry.get(), (start - first) as usize);
        let shared = self.relatives.holder_from(start, granule.table());
        let end = start + shared.map_or(STEP_PAGES, |(_, pages)| pages);
        let since = self.basis.through(Reach::Memory(object, end - 1));
        let mut frames = granule.table().frames_in(at..(end - first) as usize);
        match shared {
            Some((holder, _)) if frames.any(|(page, _)| granule.changed(page) > since) => {
                chunk.extend_run(start..end, Some(holder))
            }
            None if frames.next().is_none() => chunk.zero(start..end),
            _ => chunk.pages(granule, start..end, since, &self.relatives),
        }
        drop(frames);
        if end == first + GRANULE_PAGES {
            self.relatives.remember(object, first, entry.remove().table());
        }
        end
    }
}

impl Iterator for Export {
    type Item = Vec<u8>;

    fn next(&mut self) -> Option<Vec<u8>> {
        if self.finished {
            return None;
        }
        let mut chunk =
            Chunk { bytes: CHUNK.begin(CHUNK_SIZE + (STEP_PAGES * 2 * PAGE) as usize), run: None };
        for _ in 0..CHUNK_STEPS {
            self.finished = !self.step(&mut chunk);
            if self.finished || chunk.bytes.len() >= CHUNK_SIZE {
                break;
            }
        }
        chunk.end_run();
        if self.failure.is_some() {
            return None;
        }

        let flags = if self.finished { LAST } else { 0 } | self.basis.resumed.map_or(0, |_| RESUMED);
        let mut bytes = CHUNK.seal(chunk.bytes, [self.since(), self.index, self.previous_checksum, flags]);
        self.previous_checksum = envelope::checksum(&bytes);
        if bytes.len() < CHUNK_SIZE / 2 {
            bytes.shrink_to_fit();
        }
        Some(bytes)
    }
}

struct Chunk {
    bytes: Vec<u8>,
    /// Pages that are shared with those from some page of an object on, or else zeros. The next ones may be too.
    run: Option<(Pages, Option<PageName>)>,
}

impl Chunk {
    /// Adds some pages of a granule, as far as they changed.
    fn pages(&mut self, granule: &Granule, pages: Pages, since: u64, relatives: &Relatives) {
        let (mut wholes, mut parts) = (Vec::new(), Vec::new());
        for page in pages {
            let at = (page % GRANULE_PAGES) as usize;
            let Some(frame) = granule.table().frame(at) else {
                self.zero(page..page + 1);
                continue;
            };
            if granule.changed(at) <= since {
                continue;
            }
            let lines = granule.lines_changed(at, since);
            match relatives.first_holder(page, frame) {
                holder @ Some(_) => self.extend_run(page..page + 1, holder),
                None if lines != Lines::ALL => parts.push((page, &**frame, lines)),
                None => wholes.push((page, frame)),
            }
        }

        self.patches(&parts);

        let mut bytes = ZERO_PAGE;
        wholes.iter().for_each(|(_, frame)| frame.prefetch(0));
        for (at, &(page, frame)) in wholes.iter().enumerate() {
            if let Some((_, next)) = wholes.get(at + 1) {
                (0..bytes.len()).step_by(LINE).for_each(|offset| next.prefetch(offset));
            }
            frame.read_from_afar(Lines::ALL, &mut bytes);
            if bytes == ZERO_PAGE {
                self.zero(page..page + 1);
            } else {
                self.push(Item::Page { page, bytes: &bytes });
            }
        }
    }

    fn patches(&mut self, parts: &[(u64, &Frame, Lines)]) {
        if parts.is_empty() {
            return;
        }
        for (_, frame, lines) in parts {
            lines.ranges().for_each(|range| frame.prefetch(range.start));
        }
        let (mut bytes, mut runs) = (ZERO_PAGE, Vec::new());
        for &(page, frame, lines) in parts {
            frame.read_from_afar(lines, &mut bytes);
            runs.clear();
            lines.ranges().for_each(|range| diff::push_run(&mut runs, &bytes, range));
            self.push(Item::Patch { page, runs: Runs(&runs) });
        }
    }

    fn zero(&mut self, pages: Pages) {
        self.extend_run(pages, None);
    }

    fn extend_run(&mut self, pages: Pages, with: Option<PageName>) {
        let after = |run: &Pages, (object, from): PageName| (object, from + (run.end - run.start));
        match &mut self.run {
            Some((run, source)) if (run.end, source.map(|it| after(run, it))) == (pages.start, with) => {
                run.end = pages.end
            }
            _ => {
                self.end_run();
                self.run = Some((pages, with));
            }
        }
    }

    fn end_run(&mut self) {
        match self.run.take() {
            Some((pages, Some((with, from)))) if from == pages.start => {
                envelope::push(&mut self.bytes, &Item::Share { pages, with })
            }
            Some((pages, Some((with, from)))) => {
                envelope::push(&mut self.bytes, &Item::ShareFrom { pages, with, from })
            }
            Some((pages, None)) => envelope::push(&mut self.bytes, &Item::Zero { pages }),
            None => {}
        }
    }

    fn push(&mut self, item: Item) {
        self.end_run();
        envelope::push(&mut self.bytes, &item);
    }
}
