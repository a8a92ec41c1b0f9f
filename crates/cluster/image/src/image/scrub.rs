//! The scrub of backups: a continuous comparison of their images with the primary's.
//!
//! An epoch may end with checksums of some *regions* of the primary's image as that epoch leaves it. A backup
//! computes its own when it applies the epoch, and reports the regions that differ. The primary then ships
//! those whole. So the repair reaches every backup and every log by the usual way, and nobody loses a vote.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use state::{Kind, MemoryRecords, ObjectId, RecordKey, RecordSink};

use super::Image;
use crate::checksum;
use crate::epoch::{Op, is_valid};
use crate::files::trimmed;
use crate::{ALL_PAGES, PAGE, Pages, ZERO_PAGE};

/// What a region may cost to check, in bytes. That also bounds its repair.
const REGION_COST: u64 = 256 << 10;
/// What visiting a record or an object costs besides its bytes.
const ITEM_COST: u64 = 256;
/// Files are compared by the checksums that their pages were written with. Each pass also reads about this
/// much of them back from the disk.
const READ_BACK: u64 = 1 << 30;
/// More differences than this, between two cuts, wait for the next pass.
const MOST_PENDING: usize = 16;
const FIRST_RECORD: RecordKey = RecordKey::first(Kind(0));
const END_OF_RECORDS: RecordKey = RecordKey { kind: Kind(u8::MAX), id: u64::MAX, part: u64::MAX };
pub(super) const ALL_RECORDS: Range<RecordKey> = FIRST_RECORD..END_OF_RECORDS;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Region {
    Pages { object: ObjectId, pages: Pages },
    Records { keys: Range<RecordKey> },
    File { file: ObjectId, pages: Pages },
}

impl Region {
    pub(super) fn is_valid(&self) -> bool {
        match self {
            Self::Pages { pages, .. } | Self::File { pages, .. } => is_valid(pages),
            Self::Records { keys } => keys.start <= keys.end,
        }
    }
}

/// Where the next region starts. A pass takes the records, each object in memory, and each file.
#[derive(Clone, Copy)]
enum Cursor {
    Record(RecordKey),
    Page(ObjectId, u64),
    FilePage(ObjectId, u64),
}

#[derive(Default)]
pub(super) struct Scrub {
    cursor: Cursor,
    /// What the pass has cost so far, and what the last one did.
    this_pass: u64,
    last_pass: u64,
    /// For the next cut.
    budget: u64,
    to_repair: Vec<Region>,
    /// On a backup.
    differences: Vec<Region>,
}

impl Default for Cursor {
    fn default() -> Self {
        Self::Record(FIRST_RECORD)
    }
}

impl Image {
    /// About what a whole pass costs, in bytes.
    pub fn scrub_cost(&self) -> u64 {
        let items = self.contents.objects.len() + self.contents.records.len();
        let items = items + self.files.live.len() + self.files.live.blocks() as usize;
        // That leaves out long records, and that each clone's share in a page is checked. A pass meets both.
        let at_least = self.touched_bytes() + items as u64 * ITEM_COST;
        at_least.max(self.scrub.last_pass).max(self.scrub.this_pass)
    }

    /// Has the next cut end with checksums of the next `budget` bytes, or of the rest of the pass.
    pub fn scrub(&mut self, budget: u64) {
        self.scrub.budget = budget;
    }

    /// The regions that were found to differ from the primary's, in the epochs applied since the last call.
    pub fn take_differences(&mut self) -> Vec<Region> {
        std::mem::take(&mut self.scrub.differences)
    }

    /// Has the next cut ship a region whole. It is a peer's word, and may be anything.
    pub fn repair(&mut self, region: Region) {
        let pending = &mut self.scrub.to_repair;
        if region.is_valid() && pending.len() < MOST_PENDING && !pending.contains(&region) {
            pending.push(region);
        }
    }

    /// Makes `live` the only records in a range, besides the `kept` ones, which are in order. Returns how
    /// many were otherwise.
    pub fn reconcile_records(
        &mut self,
        keys: Range<RecordKey>,
        live: &MemoryRecords,
        kept: &[RecordKey],
    ) -> u64 {
        let records = &self.contents.records;
        let stale = records
            .range(keys.clone())
            .map(|(key, _)| key)
            .filter(|key| !live.0.contains_key(key) && kept.binary_search(key).is_err());
        let wrong =
            live.0.iter().filter(|(key, value)| keys.contains(key) && records.get(**key) != Some(value));
        let (stale, wrong) = (Vec::from_iter(stale), Vec::from_iter(wrong));
        stale.iter().for_each(|key| self.delete(*key));
        wrong.iter().for_each(|(key, value)| self.put(**key, value));
        (stale.len() + wrong.len()) as u64
    }

    pub(super) fn compare(&mut self, region: Region, checksum: u64) {
        self.read_back(&region);
        if self.checksum(&region) != checksum && self.scrub.differences.len() < MOST_PENDING {
            self.scrub.differences.push(region);
        }
    }

    /// Ends the open epoch with repairs and checksums. Every other change must be in it already.
    pub(super) fn ship_scrub(&mut self) {
        for region in std::mem::take(&mut self.scrub.to_repair) {
            self.ship_region(region);
        }
        let mut budget = std::mem::take(&mut self.scrub.budget);
        while budget > 0
            && let Some((region, cost)) = self.next_region(budget.min(REGION_COST))
        {
            self.read_back(&region);
            self.outbox.push(Op::Check { checksum: self.checksum(&region), region });
            budget = budget.saturating_sub(cost);
            self.scrub.this_pass += cost;
        }
    }

    /// Gives nothing at the end of a pass.
    fn next_region(&mut self, budget: u64) -> Option<(Region, u64)> {
        let (mut cost, contents, cursor) = (ITEM_COST, &self.contents, &mut self.scrub.cursor);
        let mut is_full = |more: u64| {
            let was_full = cost > budget.max(ITEM_COST);
            cost += if was_full { 0 } else { more };
            was_full
        };
        let region = match *cursor {
            Cursor::Record(start) => {
                let mut records = contents.records.range(start..END_OF_RECORDS);
                let end =
                    records.find(|(_, value)| is_full(value.len() as u64 + ITEM_COST)).map(|(key, _)| key);
                *cursor = end.map_or(Cursor::Page(ObjectId(0), 0), Cursor::Record);
                Region::Records { keys: start..end.unwrap_or(END_OF_RECORDS) }
            }
            Cursor::Page(from, page) => {
                let Some((&object, _)) = contents.objects.range(from..).next() else {
                    *cursor = Cursor::FilePage(ObjectId(0), 0);
                    return self.next_region(budget);
                };
                let start = if object == from { page } else { 0 };
                let end =
                    contents.frames(object, start..ALL_PAGES.end).find(|_| is_full(PAGE)).map(|it| it.0);
                *cursor = after(object, end).map_or_else(Cursor::default, |(id, at)| Cursor::Page(id, at));
                Region::Pages { object, pages: start..end.unwrap_or(ALL_PAGES.end) }
            }
            Cursor::FilePage(from, page) => {
                let Some(file) = self.files.live.ids(from..).next() else {
                    *cursor = Cursor::default();
                    self.scrub.last_pass = std::mem::take(&mut self.scrub.this_pass);
                    return None;
                };
                let start = if file == from { page } else { 0 };
                let end = self
                    .files
                    .live
                    .slots(file, start..ALL_PAGES.end)
                    .find(|_| is_full(ITEM_COST))
                    .map(|it| it.0);
                *cursor = after(file, end).map_or_else(Cursor::default, |(id, at)| Cursor::FilePage(id, at));
                Region::File { file, pages: start..end.unwrap_or(ALL_PAGES.end) }
            }
        };
        Some((region, cost))
    }

    fn read_back(&self, region: &Region) {
        if let Region::File { file, pages } = region
            && rand::random_range(0..READ_BACK.max(self.file_bytes())) < READ_BACK
        {
            self.files
                .page_file
                .verify(self.files.live.slots(*file, pages.clone()).map(|(_, block, _)| block));
        }
    }

    /// A page of zeros adds nothing, since one replica may keep it and another not.
    pub(super) fn checksum(&self, region: &Region) -> u64 {
        match region {
            Region::Pages { object, pages } => {
                let pages = self.contents.frames(*object, pages.clone()).map(|(page, it)| (page, it.bytes()));
                let sums = pages.filter(|(_, bytes)| **bytes != ZERO_PAGE);
                sums.map(|(page, bytes)| checksum::of(bytes).wrapping_mul(2 * page + 1))
                    .fold(0, u64::wrapping_add)
            }
            Region::File { file, pages } => {
                let slots = self.files.live.slots(*file, pages.clone());
                slots
                    .map(|(page, block, _)| block.checksum().wrapping_mul(2 * page + 1))
                    .fold(0, u64::wrapping_add)
            }
            Region::Records { keys } => {
                self.contents.records.range(keys.clone()).fold(0, |sum, (key, value)| {
                    let name = [key.kind.0.into(), key.id, key.part].map(u64::to_le_bytes);
                    checksum::seeded(value, checksum::seeded(name.as_flattened(), sum))
                })
            }
        }
    }

    /// Ships no more than twice what a region is checked with, however large it has grown since.
    fn ship_region(&mut self, region: Region) {
        let (contents, outbox) = (&mut self.contents, &mut self.outbox);
        let most = |cost: u64| (2 * REGION_COST / cost) as usize;
        match region {
            Region::Pages { object, pages } if contents.objects.contains_key(&object) => {
                let end = contents.frames(object, pages.clone()).nth(most(PAGE)).map_or(pages.end, |it| it.0);
                outbox.push(Op::Zero { object, pages: pages.start..end });
                for (page, frame) in contents.frames(object, pages.start..end) {
                    outbox.ship_whole((object, page), frame.bytes());
                }
                contents.stamp_pages(object, pages.start..end);
            }
            Region::File { file, pages } if self.files.live.contains(file) => {
                let files = &mut self.files;
                let mut held = Vec::from_iter(
                    files.live.slots(file, pages.clone()).map(|it| it.0).take(most(ITEM_COST) + 1),
                );
                let end = held.get(most(ITEM_COST)).copied().unwrap_or(pages.end);
                held.truncate(most(ITEM_COST));
                // If this disk is what is wrong, the page file has said so, and this replica is about to end.
                let Ok(bytes) =
                    held.iter().map(|page| files.page(file, *page)).collect::<Result<Vec<_>, _>>()
                else {
                    return;
                };
                outbox.push(Op::ForgetFilePages { file, pages: pages.start..end });
                for (page, bytes) in held.into_iter().zip(bytes) {
                    outbox.push(Op::PutFilePage { file, page, trimmed: trimmed(&bytes) });
                    files.put(file, page, bytes, contents.stamp);
                }
            }
            Region::Pages { .. } | Region::File { .. } => {}
            Region::Records { keys } => {
                let end =
                    contents.records.range(keys.clone()).nth(most(ITEM_COST)).map_or(keys.end, |it| it.0);
                outbox.push(Op::DeleteRecords { keys: keys.start..end });
                for (key, value) in contents.records.range(keys.start..end) {
                    outbox.ship_record(key, None, value);
                }
                contents.records.stamp(keys.start..end, contents.stamp);
            }
        }
    }
}

/// Where a pass goes on after a region of an object that stops at `end`, or with the object.
fn after(object: ObjectId, end: Option<u64>) -> Option<(ObjectId, u64)> {
    end.map(|end| (object, end)).or(object.0.checked_add(1).map(|next| (ObjectId(next), 0)))
}
