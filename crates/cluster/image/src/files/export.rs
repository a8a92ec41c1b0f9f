//! The last part of an export: every file in order, with the pages that changed, and the gaps between pages.
//!
//! A checkpoint names each block's place in the page file instead, and so never rewrites a file's contents.

use std::ops::Bound::{self, Excluded, Unbounded};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use state::ObjectId;

use super::{Base, Block, Files, PageFile, padded, trimmed};
use crate::epoch::is_valid;
use crate::resume::{Basis, Reach};
use crate::{ALL_PAGES, Error, PAGE, Pages, ZERO_PAGE};

/// How many pages are looked at in a step.
const STEP_PAGES: usize = 16;

/// Stored checkpoints depend on the order of these, and of their fields.
#[derive(Debug, Serialize, Deserialize)]
pub enum FileItem<'a> {
    /// The pages that follow are this file's.
    File { file: ObjectId, base: Option<Base> },
    /// These have no blocks.
    Gap { pages: Pages },
    Page {
        page: u64,
        #[serde(with = "serde_bytes")]
        trimmed: &'a [u8],
    },
    /// Only in a checkpoint: these pages lie one after another in its page file.
    Stored { page: u64, place: u64, checksums: Vec<[u8; 8]> },
}

pub struct FilesExport {
    pub files: Files,
    /// Blocks that have places here are named, and not read.
    pub stored_in: Option<Arc<PageFile>>,
    /// Is asked after a read has failed, and may wait.
    pub tries_again: Box<dyn Fn() -> bool + Send + Sync>,
    /// The last file that was begun, and its next page.
    position: Option<(ObjectId, u64)>,
}

impl FilesExport {
    pub fn new(files: Files) -> Self {
        Self { files, stored_in: None, tries_again: Box::new(|| false), position: None }
    }

    /// Gives `push` a few items, or returns false if nothing is left.
    pub fn step(&mut self, basis: Basis, mut push: impl FnMut(FileItem)) -> Result<bool, Error> {
        let Some((file, mut next)) = self.position.filter(|(_, page)| *page < ALL_PAGES.end) else {
            let later = (self.position.map_or(Unbounded, |(file, _)| Excluded(file)), Unbounded);
            let Some(file) = self.files.ids(later).next() else { return Ok(false) };
            push(FileItem::File { file, base: self.files.base(file).cloned() });
            self.position = Some((file, 0));
            return Ok(true);
        };
        let slots = Vec::from_iter(self.files.slots(file, next..ALL_PAGES.end).take(STEP_PAGES));
        let since = basis.through(Reach::File(file, slots.last().map_or(next, |(page, ..)| *page)));
        let place = |block: &Block| self.stored_in.as_ref().and_then(|here| block.place_in(here));
        let runs = slots.chunk_by(|(page, block, changed), (next_page, next, next_changed)| {
            (page + 1, place(block).map(|it| it + 1), *changed > since)
                == (*next_page, place(next), *next_changed > since)
        });
        for run in runs {
            let (page, first, changed) = run[0];
            if next < page {
                push(FileItem::Gap { pages: next..page });
            }
            next = page + run.len() as u64;
            let blocks = Vec::from_iter(run.iter().map(|(_, block, _)| &***block));
            if let Some(place) = place(first) {
                let checksums = blocks.iter().map(|block| block.checksum.to_le_bytes()).collect();
                push(FileItem::Stored { page, place, checksums });
            } else if changed > since {
                let mut pages = vec![ZERO_PAGE; run.len()];
                Error::retrying_reads(|_| (self.tries_again)(), || Block::read(&blocks, &mut pages))?;
                (page..)
                    .zip(&pages)
                    .for_each(|(page, it)| push(FileItem::Page { page, trimmed: trimmed(it) }));
            }
        }
        if slots.len() < STEP_PAGES && next < ALL_PAGES.end {
            push(FileItem::Gap { pages: next..ALL_PAGES.end });
            next = ALL_PAGES.end;
        }
        self.position = Some((file, next));
        Ok(true)
    }
}

#[derive(Default)]
pub struct FilesImport {
    last: Option<ObjectId>,
}

impl FilesImport {
    /// The file whose pages are coming.
    pub fn file(&self) -> Option<ObjectId> {
        self.last
    }

    /// Gives nothing if the item doesn't fit.
    pub fn take(
        &mut self,
        files: &mut Files,
        here: &Arc<PageFile>,
        item: FileItem,
        stamp: u64,
    ) -> Option<()> {
        match (item, self.last) {
            (FileItem::File { file, base }, last) if last < Some(file) && base.iter().all(Base::is_valid) => {
                self.remove_before(files, Excluded(file));
                self.last = Some(file);
                files.set_base(file, base);
            }
            (FileItem::Gap { pages }, Some(file)) if is_valid(&pages) => files.forget(file, pages),
            (FileItem::Page { page, trimmed }, Some(file))
                if ALL_PAGES.contains(&page) && trimmed.len() <= PAGE as usize =>
            {
                files.put(here, file, page, padded(trimmed), stamp);
            }
            (FileItem::Stored { page, place, checksums }, Some(file)) => {
                for (count, checksum) in (0..).zip(checksums) {
                    let page = page.checked_add(count).filter(|page| ALL_PAGES.contains(page))?;
                    files.set(
                        file,
                        page,
                        here.claim(place.checked_add(count)?, u64::from_le_bytes(checksum))?,
                        stamp,
                    );
                }
            }
            _ => return None,
        }
        Some(())
    }

    /// Removes the files that the export has passed over.
    pub fn remove_before(&self, files: &mut Files, end: Bound<ObjectId>) {
        let unnamed = Vec::from_iter(files.ids((self.last.map_or(Unbounded, Excluded), end)));
        unnamed.into_iter().for_each(|file| files.remove(file));
    }
}
