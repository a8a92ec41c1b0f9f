//! Receiving an export.
//!
//! The image keeps a view of itself from before the import, so one that is cut short leaves no trace,
//! and can start over from any source. What it had received may be kept aside, for the next to go on from.

use std::ops::Bound::{self, Excluded, Unbounded};
use std::sync::Arc;

use state::{ObjectId, RecordKey};

use super::repeats::Repeats;
use super::{FileVersions, Image, Lineage};
use crate::arena::Writers;
use crate::contents::{Contents, Role};
use crate::epoch::is_valid;
use crate::export::{CHUNK, Item, LAST, RESUMED};
use crate::files::{FileItem, Files, FilesImport};
use crate::resume::{Reach, ResumePoint};
use crate::{ALL_PAGES, Error, GRANULE_PAGES, PAGE, Page, envelope, on_cores};

const MISFIT: Error = Error::Damaged("an item doesn't fit the image");
/// Most of a new page's time goes to the host's finding memory, which more threads than these hardly speed up.
const MOST_WRITERS: usize = 4;
const PAGES_FOR_A_WRITER: usize = 1024;

/// The current object's pages that have come and are not yet written: runs within a granule, by their first pages.
/// No other item of a sound export is about the same pages, so the order doesn't matter.
type Unwritten<'a> = Vec<(u64, Vec<&'a Page>)>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Source {
    Export,
    /// One file of a checkpoint. No view is kept, so after an error the image is of no more use.
    /// Only the last names the files' pages as they lie now.
    Checkpoint {
        is_last: bool,
    },
}

pub struct Import {
    before: Contents,
    previous_checksum: u64,
    last_object: Option<ObjectId>,
    last_record: Option<RecordKey>,
    files: FilesImport,
    since: u64,
    index: u64,
    resumed: Option<ResumePoint>,
    reach: Option<Reach>,
    repeats: Repeats,
}

/// The torn state that an import had reached. It lasts only while the image stays as it was before that.
pub struct Suspended {
    contents: Contents,
    files: Files,
    since: u64,
    point: ResumePoint,
}

impl Image {
    /// Takes an export's chunks in order, and returns the index reached after the last. A first chunk
    /// abandons any unfinished import; so do an error and `roll_back`, leaving the image as it was.
    pub fn import(&mut self, chunk: &[u8]) -> Result<Option<u64>, Error> {
        self.import_from(Source::Export, &[chunk])
    }

    /// As `import`, for chunks in a row. Many are shared among threads.
    pub(crate) fn import_from(
        &mut self,
        source: Source,
        chunks: &[impl AsRef<[u8]>],
    ) -> Result<Option<u64>, Error> {
        let mut unwritten = Unwritten::new();
        let mut import = || {
            let import_next = |_, chunk| self.import_chunk(source, chunk, &mut unwritten);
            let reached = chunks.iter().map(AsRef::as_ref).try_fold(None, import_next)?;
            self.import.iter().try_for_each(|import| import.write(&mut self.contents, &mut unwritten))?;
            Ok(reached)
        };
        import().inspect_err(|_| self.abandon_import())
    }

    /// Whether an import is unfinished. If so, what the image shows is no state that the service ever had.
    pub fn is_torn(&self) -> bool {
        self.import.is_some()
    }

    /// Leaves the image as it was before an unfinished import, and keeps aside what that has brought.
    pub fn suspend_import(&mut self) {
        let Some(Import { before, since, index, resumed, reach, repeats, .. }) = self.import.take() else {
            return;
        };
        self.suspects = self.suspects.max(repeats.suspects());
        let contents = std::mem::replace(&mut self.contents, before.share(Role::Live));
        let files = self.files.live.clone();
        self.files.roll_back();
        self.suspended = ResumePoint::after(resumed, index, reach)
            .map(|point| Box::new(Suspended { contents, files, since, point }));
    }

    /// For [`Export::resume`](crate::Export::resume), if an import since that index was suspended.
    pub fn resume_point(&self, since: u64) -> Option<ResumePoint> {
        self.suspended.as_ref().filter(|it| it.since == since).map(|it| it.point)
    }

    /// Goes on to a later index, when it is known that no epoch came between.
    pub(crate) fn skip_to(&mut self, index: u64) {
        self.reach(index.max(self.index));
        self.settled = self.index;
    }

    pub(crate) fn abandon_import(&mut self) {
        if let Some(import) = self.import.take() {
            self.contents = import.before.share(Role::Live);
            self.files.roll_back();
        }
    }

    fn begin_import(&mut self, source: Source, since: u64, index: u64, resumes: bool) -> Result<(), Error> {
        self.require_no_changes()?;
        self.abandon_import();
        let suspended =
            self.suspended.take().filter(|it| resumes && it.since == since && it.point.leads_to(index));
        if resumes && suspended.is_none() {
            return Err(Error::Damaged("it goes on from an import that is gone"));
        }
        let before = match source {
            Source::Export => self.contents.share(Role::View),
            Source::Checkpoint { .. } => Contents::new(Arc::clone(&self.contents.arena), Role::View),
        };
        let resumed = suspended.as_ref().map(|it| it.point);
        if let Some(suspended) = suspended {
            (self.contents, self.files.live) = (suspended.contents, suspended.files);
        }
        let (previous_checksum, last_object, last_record, files, reach) = Default::default();
        self.import = Some(Import {
            before,
            previous_checksum,
            last_object,
            last_record,
            files,
            since,
            index,
            resumed,
            reach,
            repeats: Repeats::after(if since > 0 || resumes { self.suspects } else { 0 }),
        });
        Ok(())
    }

    fn import_chunk<'a>(
        &mut self,
        source: Source,
        chunk: &'a [u8],
        unwritten: &mut Unwritten<'a>,
    ) -> Result<Option<u64>, Error> {
        let ([since, index, previous_checksum, flags], body) = CHUNK.unseal(chunk)?;
        if index == u64::MAX || since > 0 && !(since..=index).contains(&self.index) {
            return Err(Error::OutOfOrder { from: since, to: index, at: self.index });
        }
        if previous_checksum == 0 {
            unwritten.clear();
            self.begin_import(source, since, index, flags & RESUMED != 0)?;
        }
        let import = self.import.as_mut().filter(|import| import.previous_checksum == previous_checksum);
        let import = import.ok_or(Error::Damaged("a chunk is missing or out of order"))?;
        import.previous_checksum = envelope::checksum(chunk);

        self.contents.stamp = index.max(1);
        let mut items = envelope::items(body).peekable();
        while let Some(item) = items.next() {
            match item? {
                Item::Page { page: first, bytes } if ALL_PAGES.contains(&first) => {
                    let mut pages = vec![bytes];
                    for next in (first + 1..).take_while(|next| next % GRANULE_PAGES != 0) {
                        let follows = |item: &_| matches!(item, Ok(Item::Page { page, .. }) if *page == next);
                        let Some(Ok(Item::Page { bytes, .. })) = items.next_if(follows) else { break };
                        pages.push(bytes);
                    }
                    unwritten.push((first, import.take_pages(first, pages).ok_or(MISFIT)?));
                }
                item @ Item::Object { .. } => {
                    import.end_object(&mut self.contents, unwritten)?;
                    import.take(&mut self.contents, item)?;
                }
                Item::OfFile(_) if source == (Source::Checkpoint { is_last: false }) => {}
                Item::OfFile(item) => {
                    if let (FileItem::Page { page, .. }, Some(file)) = (&item, import.files.file()) {
                        import.reach = Some(Reach::File(file, *page));
                    }
                    let FileVersions { live, page_file, .. } = &mut self.files;
                    import.files.take(live, page_file, item, self.contents.stamp).ok_or(MISFIT)?;
                }
                item => import.take(&mut self.contents, item)?,
            }
        }
        if flags & LAST == 0 {
            return Ok(None);
        }

        import.end_object(&mut self.contents, unwritten)?;
        self.suspects = std::mem::take(&mut import.repeats).suspects();
        import.drop_objects_before(&mut self.contents, Unbounded);
        import.delete_records_before(&mut self.contents, Unbounded);
        import.files.remove_before(&mut self.files.live, Unbounded);
        self.files.settle_live();
        let finished = self.import.take().filter(|import| !import.before.granules.is_empty());
        finished.into_iter().for_each(|import| self.contents.arena.dispose(import));
        self.reach(index);
        (self.settled, self.lineage) = (index, Lineage::new());
        self.born = if since == 0 { index } else { self.born };
        self.contents.arena.set_horizon(index);
        Ok(Some(index))
    }
}

impl Import {
    pub fn before(&self) -> &Contents {
        &self.before
    }

    fn take(&mut self, contents: &mut Contents, item: Item) -> Result<(), Error> {
        match (item, self.last_object) {
            (Item::Object { object, family }, last) if last < Some(object) => {
                self.drop_objects_before(contents, Excluded(object));
                self.last_object = Some(object);
                let was_there = contents.objects.insert(object, family).is_some();
                self.repeats.begin_object(family, was_there && (self.since > 0 || self.resumed.is_some()));
            }
            (Item::Zero { pages }, Some(object)) if is_valid(&pages) => contents.clear(object, pages),
            (Item::Share { pages, with }, _) => {
                self.take(contents, Item::ShareFrom { from: pages.start, pages, with })?
            }
            (Item::ShareFrom { pages, with, from }, Some(object))
                if is_valid(&pages) && from <= ALL_PAGES.end - (pages.end - pages.start) && with < object =>
            {
                let source = contents.span(with, from..from + (pages.end - pages.start));
                contents.replace(object, pages, &source);
                self.repeats.note_share();
            }
            (Item::NoRepeats, Some(_)) => self.repeats.rule_out(),
            (Item::Patch { page, runs }, Some(object))
                if ALL_PAGES.contains(&page) && runs.fit(PAGE as usize) =>
            {
                self.reach = self.reach.max(Some(Reach::Memory(object, page)));
                contents.patch(object, page, runs)
            }
            (Item::Record { key, value }, _) => {
                self.reach_record(contents, key)?;
                contents.records.put(key, value, contents.stamp);
            }
            (Item::UnchangedRecord { key }, _) if contents.records.get(key).is_some() => {
                self.reach_record(contents, key)?;
            }
            _ => return Err(MISFIT),
        }
        Ok(())
    }

    /// They follow each other in one granule.
    fn take_pages<'a>(&mut self, first: u64, pages: Vec<&'a [u8]>) -> Option<Vec<&'a Page>> {
        self.reach = Some(Reach::Memory(self.last_object?, first + pages.len() as u64 - 1));
        self.repeats.note_pages(pages.len() as u64);
        pages.into_iter().map(|bytes| bytes.try_into().ok()).collect()
    }

    fn end_object(&mut self, contents: &mut Contents, unwritten: &mut Unwritten) -> Result<(), Error> {
        self.write(contents, unwritten)?;
        self.last_object.into_iter().for_each(|object| self.repeats.end_object(contents, object));
        Ok(())
    }

    fn write(&self, contents: &mut Contents, unwritten: &mut Unwritten) -> Result<(), Error> {
        let (runs, Some(object)) = (std::mem::take(unwritten), self.last_object) else { return Ok(()) };
        let granule_of = |(first, _): &(u64, _)| first - first % GRANULE_PAGES;
        let by_granule = || runs.chunk_by(|run, next| granule_of(run) == granule_of(next));
        let firsts = Vec::from_iter(by_granule().map(|runs| granule_of(&runs[0])));
        if !firsts.is_sorted() {
            return Err(MISFIT);
        }
        let pages: usize = runs.iter().map(|(_, pages)| pages.len()).sum();
        let threads = (pages / PAGES_FOR_A_WRITER).min(MOST_WRITERS);
        let writers = if threads > 1 { Writers::Several } else { Writers::One };
        let (arena, stamp) = (Arc::clone(&contents.arena), contents.stamp);
        contents.with_granules(object, &firsts, |granules| {
            on_cores(threads, granules.iter_mut().zip(by_granule()), |tasks| {
                for ((start, granule), runs) in tasks {
                    for (first, pages) in runs {
                        granule.write_pages_among(writers, &arena, (first - *start) as usize, pages, stamp);
                    }
                }
            })
        });
        Ok(())
    }

    fn reach_record(&mut self, contents: &mut Contents, key: RecordKey) -> Result<(), Error> {
        if self.last_record >= Some(key) {
            return Err(MISFIT);
        }
        self.delete_records_before(contents, Excluded(key));
        self.last_record = Some(key);
        Ok(())
    }

    /// Drops the objects that the export has passed over.
    fn drop_objects_before(&self, contents: &mut Contents, end: Bound<ObjectId>) {
        let unnamed = (self.last_object.map_or(Unbounded, Excluded), end);
        while let Some((&object, _)) = contents.objects.range(unnamed).next() {
            contents.drop_object(object);
        }
    }

    fn delete_records_before(&self, contents: &mut Contents, end: Bound<RecordKey>) {
        let unnamed = (self.last_record.map_or(Unbounded, Excluded), end);
        contents.records.delete(unnamed);
    }
}
