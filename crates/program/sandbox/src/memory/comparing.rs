//! Giving the image written pages to compare and ship: live ones from our own mapping, and private copies out of their process.

use std::io;

use image::{GRANULE, PAGE};
use kernel::SpaceId;
use platform::{Reader, SharedMemory};
use sabotage::Bug;
use state::ObjectId;

use super::Memory;
use super::mappings::PageName;
use crate::Error;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Occasion {
    /// What is shipped need not be patched into the image before the threads go on.
    Cut,
    BetweenCuts,
    /// As that, for pages that are not thought to have been written.
    Check,
}

/// Where the bytes of a written page are.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    PrivateCopy,
    /// At this place among the live pages.
    Filled(u64),
    /// The same, but it may be a hole, which our mapping would fill.
    Sparse(u64),
}

impl Memory {
    /// Brings the image up to date with live pages, and with the `writer`'s private copies.
    pub(super) fn ship(
        &mut self,
        mut pages: Vec<PageName>,
        writer: Option<SpaceId>,
        occasion: Occasion,
    ) -> Result<(), Error> {
        pages.sort_unstable();
        pages.dedup();
        self.compare(&pages, writer, occasion).map(drop)
    }

    /// As `ship`, where the private copies are in order. Says for each page whether it has changed.
    pub(super) fn compare(
        &mut self,
        pages: &[PageName],
        writer: Option<SpaceId>,
        occasion: Occasion,
    ) -> Result<Vec<bool>, Error> {
        let mut verdicts = Vec::with_capacity(pages.len());
        for run in pages.chunk_by(|page, next| page.0 == next.0 && page.1 < next.1) {
            let (object, before) = (run[0].0, self.image.counted_bytes());
            if self.image.is_file(object) {
                let mut bytes = [0; PAGE as usize];
                for &(_, offset) in run {
                    let is_live =
                        !self.misses_a_page(occasion) && self.read_live(object, offset, &mut bytes)?;
                    verdicts.push(is_live && self.ship_page(object, offset, &bytes)?);
                }
            } else {
                let offsets = Vec::from_iter(run.iter().map(|(_, offset)| *offset));
                verdicts.extend(self.ship_in_memory(object, &offsets, writer, occasion)?);
            }
            self.accounting.blame(
                writer.unwrap_or(SpaceId::owning(object)),
                before,
                self.image.counted_bytes(),
            );
        }
        Ok(verdicts)
    }

    /// Says whether the page is live.
    pub(super) fn read_live(
        &self,
        object: ObjectId,
        offset: u64,
        into: &mut [u8; PAGE as usize],
    ) -> Result<bool, Error> {
        let Some(granule) = self.live.get(object, offset).filter(|it| !it.is_absent(offset)) else {
            return Ok(false);
        };
        match granule.is_filled(offset) {
            true => self.live.memory().read_into(granule.place(offset), into),
            false => self.live.memory().read_sparse(granule.place(offset), into)?,
        }
        Ok(true)
    }

    /// Says whether it has changed.
    pub(super) fn ship_page(
        &mut self,
        object: ObjectId,
        offset: u64,
        bytes: &[u8; PAGE as usize],
    ) -> Result<bool, Error> {
        let has_changed = self.image.ship(object, offset, bytes)?;
        if has_changed
            && let Some(granule) = self.live.get_mut(object, offset).filter(|it| !it.is_absent(offset))
        {
            granule.note_filled(offset..offset + PAGE);
        }
        Ok(has_changed)
    }

    /// Says for each of some pages of an object in memory, whose offsets must rise, whether it has changed.
    /// Those that are not live count only if they are the `writer`'s own.
    fn ship_in_memory(
        &mut self,
        object: ObjectId,
        pages: &[u64],
        writer: Option<SpaceId>,
        occasion: Occasion,
    ) -> Result<Vec<bool>, Error> {
        let owner = writer.filter(|space| space.object() == object);
        let (offsets, sources) = self.find_sources(object, pages, owner.is_some(), occasion);
        if offsets.is_empty() {
            return Ok(vec![false; pages.len()]);
        }
        let copies = offsets.iter().zip(&sources).filter(|(_, source)| **source == Source::PrivateCopy);
        let copies = Vec::from_iter(copies.map(|(offset, _)| *offset));
        let owner = owner.filter(|_| !copies.is_empty());
        let process = owner.map(|space| self.mappings.process_of(space)).transpose()?;

        let (image, live) = (&mut self.image, self.live.memory());
        let show = |source: &Source| {
            if let Source::Filled(place) = *source { Some(live.atomics(place)) } else { None }
        };
        let shown = Vec::from_iter(sources.iter().map(show));
        let source_of = |page: &u64| sources[offsets.partition_point(|offset| offset < page)];
        let mut ship = |reader: Option<&Reader>| {
            let shipped = image.ship_in_place(object, &offsets, &shown, |batch, into| {
                read_batch((live, reader), batch, &Vec::from_iter(batch.iter().map(source_of)), into)
            });
            shipped.map_or_else(|refusal| Ok(Err(refusal)), |read| read.map(Ok))
        };
        let shipped: Result<_, Error> = match process {
            Some(process) => {
                self.platform.with_reader(process, |reader| ship(Some(reader))).map_err(Into::into)
            }
            None => ship(None).map_err(|cause| image::Error::from(cause).into()),
        };
        // Only patching shows who has passed the limit.
        let has_room =
            self.image.counted_bytes() + self.image.unpatched_bytes() <= self.accounting.page_limit();
        if !(occasion == Occasion::Cut && has_room) {
            self.image.patch_shipped();
        }
        let have_changed = shipped??;
        if occasion != Occasion::Check {
            self.policy.note_written(object, &offsets);
            if let Some(space) = owner {
                self.ask_policy(|policy, stats| policy.note_copies_read(space, &copies, stats));
            }
        }

        for ((&offset, source), &has_changed) in offsets.iter().zip(sources).zip(&have_changed) {
            if let Source::Sparse(_) = source {
                self.accounting.add_live_bytes(PAGE);
                if has_changed {
                    self.live
                        .get_mut(object, offset)
                        .expect("it was just read")
                        .note_filled(offset..offset + PAGE);
                }
            }
        }
        let mut verdicts = offsets.iter().zip(have_changed).peekable();
        Ok(pages.iter().map(|page| verdicts.next_if(|it| it.0 == page).is_some_and(|it| it.1)).collect())
    }

    fn find_sources(
        &self,
        object: ObjectId,
        pages: &[u64],
        has_copies: bool,
        occasion: Occasion,
    ) -> (Vec<u64>, Vec<Source>) {
        let mut found = (Vec::with_capacity(pages.len()), Vec::with_capacity(pages.len()));
        for near in pages.chunk_by(|page, next| page / GRANULE == next / GRANULE) {
            let granule = self.live.get(object, near[0]);
            let source_of = |page: u64| match granule {
                None => has_copies.then_some(Source::PrivateCopy),
                Some(it) if it.is_absent(page) => None,
                Some(it) if it.is_filled(page) => Some(Source::Filled(it.place(page))),
                Some(it) => Some(Source::Sparse(it.place(page))),
            };
            let noticed = near.iter().filter(|_| !self.misses_a_page(occasion));
            found.extend(noticed.filter_map(|&page| Some((page, source_of(page)?))));
        }
        found
    }

    /// A deliberate bug. Any sooner, it would end most programs as they start.
    /// The page is forgotten, so the program loses the write too if it is unmapped before the scrub has come by.
    /// Outside a cut that would mostly follow at once, so it strikes only in one.
    fn misses_a_page(&self, occasion: Occasion) -> bool {
        occasion == Occasion::Cut
            && self.image.index() > 200
            && sabotage::strikes_now_and_then(Bug::MissWrite)
    }
}

fn read_batch(
    (live, reader): (&SharedMemory, Option<&Reader>),
    mut pages: &[u64],
    sources: &[Source],
    mut into: &mut [[u8; PAGE as usize]],
) -> io::Result<()> {
    let is_one_read = |source: &Source, next: &Source| match (*source, *next) {
        (Source::Sparse(place), Source::Sparse(next)) => place + PAGE == next,
        both => both == (Source::PrivateCopy, Source::PrivateCopy),
    };
    for run in sources.chunk_by(is_one_read) {
        let (pages, into) =
            pages.split_off(..run.len()).zip(into.split_off_mut(..run.len())).expect("all are as long");
        match run[0] {
            Source::PrivateCopy => {
                read_pages(reader.expect("private copies come with a reader"), pages, into)?
            }
            Source::Sparse(place) | Source::Filled(place) => {
                live.read_sparse(place, into.as_flattened_mut()).map_err(io::Error::other)?
            }
        }
    }
    Ok(())
}

pub(super) fn read_pages(reader: &Reader, pages: &[u64], into: &mut [[u8; PAGE as usize]]) -> io::Result<()> {
    let runs = pages.chunk_by(|page, next| page + PAGE == *next);
    let runs = Vec::from_iter(runs.map(|run| run[0]..run[run.len() - 1] + PAGE));
    reader.read(&runs, into.as_flattened_mut())
}
