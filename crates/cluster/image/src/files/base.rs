//! The base file that shows through a file object, wherever that has not been written.

use serde::{Deserialize, Serialize};
use state::ContentHash;

use super::PageFile;
use crate::epoch::is_valid;
use crate::{Error, PAGE, Page, Pages, ZERO_PAGE};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Base {
    blob: ContentHash,
    /// In order. The pages that were cut off or punched out are not among them.
    shown: Vec<Pages>,
}

impl Base {
    pub fn new(blob: ContentHash, size: u64) -> Self {
        Self { blob, shown: Vec::from_iter((size > 0).then(|| 0..size.div_ceil(PAGE))) }
    }

    pub fn is_valid(&self) -> bool {
        self.shown.iter().all(is_valid) && self.shown.windows(2).all(|pair| pair[0].end <= pair[1].start)
    }

    pub(super) fn shown_blob(&self) -> Option<ContentHash> {
        (!self.shown.is_empty()).then_some(self.blob)
    }

    pub(super) fn shows_any(&self, pages: &Pages) -> bool {
        !self.overlapping(pages).is_empty()
    }

    pub(super) fn hide(&mut self, pages: &Pages) {
        let places = self.overlapping(pages);
        if let (Some(first), Some(last)) =
            (self.shown[places.clone()].first(), self.shown[places.clone()].last())
        {
            let rest = [first.start..pages.start, pages.end..last.end];
            self.shown.splice(places, rest.into_iter().filter(|part| !part.is_empty()));
        }
    }

    pub(super) fn read(&self, source: &PageFile, first: u64, into: &mut [Page]) -> Result<(), Error> {
        into.fill(ZERO_PAGE);
        let wanted = first..first + into.len() as u64;
        for shown in &self.shown[self.overlapping(&wanted)] {
            let (start, end) = (shown.start.max(first), shown.end.min(wanted.end));
            let bytes = into[(start - first) as usize..(end - first) as usize].as_flattened_mut();
            // That is no damage to the store: the blob can be fetched again.
            let read = source.blobs().and_then(|blobs| blobs.read(self.blob, start * PAGE, bytes));
            read.map_err(|cause| Error::Disk(cause.to_string()))?;
        }
        Ok(())
    }

    fn overlapping(&self, pages: &Pages) -> std::ops::Range<usize> {
        let start = self.shown.partition_point(|shown| shown.end <= pages.start);
        start..self.shown.partition_point(|shown| shown.start < pages.end).max(start)
    }
}
