//! Giving the image written pages to compare and ship: live ones from our own mapping, and drafts out of their process.

use std::io;

use image::{GRANULE, PAGE};
use kernel::SpaceId;
use platform::{Reader, SharedMemory};
use sabotage::Bug;
use state::ObjectId;

use super::Memory;
use super::live::position;
use crate::Error;

/// Where the bytes of a written page are.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    Draft,
    /// At this place among the live pages.
    Filled(u64),
    /// The same, but it may be a hole, which our mapping would fill.
    Sparse(u64),
}

impl Memory {
    /// Says for each of some pages of an object in memory, whose offsets must rise, whether it has changed.
    /// Those that are not live count only if they are the `writer`'s own.
    pub(super) fn ship_in_memory(
        &mut self,
        object: ObjectId,
        pages: &[u64],
        writer: Option<SpaceId>,
    ) -> Result<Vec<bool>, Error> {
        let owner = writer.filter(|space| space.object() == object);
        let (offsets, sources) = self.find_sources(object, pages, owner.is_some());
        if offsets.is_empty() {
            return Ok(vec![false; pages.len()]);
        }
        let drafts = offsets.iter().zip(&sources).filter(|(_, source)| **source == Source::Draft);
        let drafts = Vec::from_iter(drafts.map(|(offset, _)| *offset));
        let owner = owner.filter(|_| !drafts.is_empty());
        let process = owner.map(|space| self.process_of(space)).transpose()?;

        let (charged, image, live) = (self.image.touched_bytes(), &mut self.image, &*self.live.memory);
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
        let has_room = self.image.touched_bytes() + self.image.unpatched_bytes() <= self.page_limit;
        if !(self.is_collecting && has_room) {
            self.image.patch_shipped();
        }
        let have_changed = shipped??;
        self.blame(writer.unwrap_or(SpaceId::owning(object)), charged);
        owner.into_iter().for_each(|space| self.note_drafts_read(space, &drafts));

        for ((&offset, source), &has_changed) in offsets.iter().zip(sources).zip(&have_changed) {
            if let Source::Sparse(_) = source {
                self.unmeasured += PAGE;
                let granule = self.live.get_mut(object, offset).expect("it was just read");
                granule.filled.set(position(offset), has_changed);
            }
        }
        let mut verdicts = offsets.iter().zip(have_changed).peekable();
        Ok(pages.iter().map(|page| verdicts.next_if(|it| it.0 == page).is_some_and(|it| it.1)).collect())
    }

    fn find_sources(&self, object: ObjectId, pages: &[u64], has_drafts: bool) -> (Vec<u64>, Vec<Source>) {
        let mut found = (Vec::with_capacity(pages.len()), Vec::with_capacity(pages.len()));
        for near in pages.chunk_by(|page, next| page / GRANULE == next / GRANULE) {
            let granule = self.live.get(object, near[0]);
            let source_of = |page: u64| match granule {
                None => has_drafts.then_some(Source::Draft),
                Some(it) if it.absent.get(position(page)) => None,
                Some(it) if it.filled.get(position(page)) => Some(Source::Filled(it.place(page))),
                Some(it) => Some(Source::Sparse(it.place(page))),
            };
            let noticed = near.iter().filter(|_| !is_missed(self));
            found.extend(noticed.filter_map(|&page| Some((page, source_of(page)?))));
        }
        found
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
        both => both == (Source::Draft, Source::Draft),
    };
    for run in sources.chunk_by(is_one_read) {
        let (pages, into) =
            pages.split_off(..run.len()).zip(into.split_off_mut(..run.len())).expect("all are as long");
        match run[0] {
            Source::Draft => read_pages(reader.expect("drafts come with a reader"), pages, into)?,
            Source::Sparse(place) | Source::Filled(place) => {
                live.read_sparse(place, into.as_flattened_mut()).map_err(io::Error::other)?
            }
        }
    }
    Ok(())
}

/// A deliberate bug. Any sooner, it would end most programs as they start.
/// The page is forgotten, so the program loses the write too if its window closes before the scrub has come by.
/// Outside a cut that would mostly follow at once, so it strikes only in one.
pub(super) fn is_missed(memory: &Memory) -> bool {
    memory.is_collecting && memory.image.index() > 200 && sabotage::strikes_now_and_then(Bug::MissWrite)
}

pub(super) fn read_pages(reader: &Reader, pages: &[u64], into: &mut [[u8; PAGE as usize]]) -> io::Result<()> {
    let runs = pages.chunk_by(|page, next| page + PAGE == *next);
    let runs = Vec::from_iter(runs.map(|run| run[0]..run[run.len() - 1] + PAGE));
    reader.read(&runs, into.as_flattened_mut())
}
