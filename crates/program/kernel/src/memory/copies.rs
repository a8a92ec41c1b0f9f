//! Keeps the private copies of a mapped file in step with its end.

use std::ops::Range;

use abi::{Errno, PAGE_SIZE};
use state::ObjectId;

use super::{Area, Memory, Sharing, SpaceId, View};
use crate::call::Call;
use crate::file::Contents;

impl Area {
    /// The written file of which it is a private copy.
    pub(super) fn copied_object(&self) -> Option<ObjectId> {
        match self.view? {
            View { sharing: Sharing::Copied, contents: Contents::Object(object), .. } => Some(object),
            _ => None,
        }
    }
}

impl Memory {
    pub fn rebuild_index(&mut self) {
        let copies = self.areas.values().copied().filter(|area| area.copied_object().is_some());
        Vec::from_iter(copies).iter().for_each(|area| self.note_copy(area));
    }

    pub(super) fn note_copy(&mut self, area: &Area) {
        if let Some((object, view)) = area.copied_object().zip(area.view) {
            let reach = self.copied.entry(object).or_default();
            *reach = view.offset.saturating_add(area.len()).max(*reach);
        }
    }
}

impl Call<'_> {
    /// Each part of a private copy that shows some of these bytes, with its offset in the file.
    fn copies_of(&mut self, object: ObjectId, bytes: Range<u64>) -> Vec<(SpaceId, Area, u64)> {
        if self.kernel.memory.copied.get(&object).is_none_or(|reach| *reach <= bytes.start) {
            return Vec::new();
        }
        let mut copies = crate::fs::mappings_of(self.kernel, object);
        copies.retain(|(_, area)| area.copied_object().is_some());
        if copies.is_empty() {
            self.kernel.memory.copied.remove(&object);
        }
        let shown = |(space, area): (SpaceId, Area)| {
            let offset = area.view?.offset;
            let [start, end] =
                [bytes.start, bytes.end].map(|at| area.start + at.saturating_sub(offset).min(area.len()));
            (start < end).then(|| (space, area.part(&(start..end)), offset + (start - area.start)))
        };
        copies.into_iter().filter_map(shown).collect()
    }

    /// A file that ends at `size` is about to get `bytes`, none of which lie before that.
    /// They show in each page that the program has not changed.
    pub fn append_to_copies(
        &mut self,
        object: ObjectId,
        size: u64,
        offset: u64,
        bytes: &[u8],
    ) -> Result<(), Errno> {
        let old_pages_end = size.next_multiple_of(PAGE_SIZE);
        for (space, part, from) in self.copies_of(object, offset..offset + bytes.len() as u64) {
            let mut skipped = 0;
            if from < old_pages_end {
                let [mut own, mut files] = [[0; PAGE_SIZE as usize]; 2];
                self.host.read_object(space.object(), part.start.page_floor().0, &mut own);
                self.host.read_object(object, old_pages_end - PAGE_SIZE, &mut files);
                skipped = if own == files { 0 } else { part.len().min(old_pages_end - from) };
            }
            let shown = &bytes[(from - offset) as usize..][skipped as usize..part.len() as usize];
            if !shown.is_empty() {
                self.host
                    .write_object(space.object(), part.start.0 + skipped, shown)
                    .map_err(|_| Errno::ENOMEM)?;
            }
        }
        Ok(())
    }

    /// A file ends at `size`, and its later pages are gone, even those that the program has changed.
    pub fn cut_copies(&mut self, object: ObjectId, size: u64) {
        for (space, part, _) in self.copies_of(object, size.next_multiple_of(PAGE_SIZE)..u64::MAX) {
            self.host.discard(space, part.start..part.end);
            self.host.zero_object(space.object(), part.start.0..part.end.0);
        }
    }
}
