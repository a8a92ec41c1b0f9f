//! Reading drafts out of their process, for the image to compare and ship.

use std::io;

use image::{Image, PAGE};
use kernel::SpaceId;
use platform::Reader;
use sabotage::Bug;

use super::Memory;
use crate::Error;

impl Memory {
    /// Says for each of a space's own pages, whose addresses must rise, whether it has changed.
    pub(super) fn ship_drafts(&mut self, space: SpaceId, pages: &[u64]) -> Result<Vec<bool>, Error> {
        let (process, image) = (self.process_of(space)?, &mut self.image);
        let charged = image.touched_bytes();
        let (missed, pages): (Vec<u64>, Vec<u64>) = pages.iter().partition(|_| is_missed(image));
        let mut verdicts = self.platform.with_reader(process, |reader| {
            let shipped =
                image.ship_pages(space.object(), &pages, |pages, into| read_pages(reader, pages, into));
            shipped.map_or_else(|refusal| Ok(Err(refusal)), |read| read.map(Ok))
        })??;
        missed.iter().rev().for_each(|page| verdicts.insert(pages.partition_point(|it| it < page), false));
        self.blame(space, charged);
        Ok(verdicts)
    }
}

/// A deliberate bug. Any sooner, it would end most programs as they start.
pub(super) fn is_missed(image: &Image) -> bool {
    image.index() > 200 && sabotage::strikes_now_and_then(Bug::MissWrite)
}

pub(super) fn read_pages(reader: &Reader, pages: &[u64], into: &mut [[u8; PAGE as usize]]) -> io::Result<()> {
    let runs = pages.chunk_by(|page, next| page + PAGE == *next);
    let runs = Vec::from_iter(runs.map(|run| run[0]..run[run.len() - 1] + PAGE));
    reader.read(&runs, into.as_flattened_mut())
}
