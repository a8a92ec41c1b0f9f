//! What a backup does to its image: it applies committed epochs.

use std::collections::BTreeMap;

use state::ObjectId;

use super::Image;
use crate::epoch::{self, Op, is_valid};
use crate::files::Base;
use crate::lines::prefetch_all;
use crate::{ALL_PAGES, Error, PAGE, envelope, packing};

/// As many operations as have their records fetched into the processor's cache at once.
const AHEAD: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Memory,
    File,
}

impl Image {
    /// Applies a committed epoch, whole or not at all. It must be the one that follows `self.index()`.
    /// After an error of the disk, though, the image is of no more use. It takes files whatever its
    /// [backlog](Self::is_backlogged), so the caller must mind that.
    pub fn apply(&mut self, index: u64, epoch: &[u8]) -> Result<(), Error> {
        epoch::check_epoch(epoch).and_then(|()| self.apply_checked(index, epoch, |_| false))
    }

    /// As `apply`, for one whose checksum was found right when it came. An epoch can't be left half applied, so
    /// `tries_again` is told why a page of a file can't be read, and may wait.
    pub fn apply_checked(
        &mut self,
        index: u64,
        epoch: &[u8],
        mut tries_again: impl FnMut(&str) -> bool,
    ) -> Result<(), Error> {
        let ([from, to], body) = epoch::envelope_of(epoch).open(epoch)?;
        if from != self.index || to != index || !(from < to && to < u64::MAX) {
            return Err(Error::OutOfOrder { from, to, at: self.index });
        }
        if self.is_torn() {
            return Err(Error::Unsettled);
        }
        self.require_no_changes()?;
        let body = packing::unpack(body)?;
        let ops = envelope::items(&body).inspect(fetch_runs).collect::<Result<Vec<Op>, _>>()?;
        self.check(&ops)?;

        let mut ops = ops.into_iter();
        while ops.len() > 0 {
            if let patched @ 1.. = self.patch_pages(ops.as_slice()) {
                ops.nth(patched - 1);
                continue;
            }
            let is_other = |op: &&Op| !matches!(op, Op::Patch { .. });
            let others = ops.as_slice().iter().take(AHEAD).take_while(is_other).count().max(1);
            self.contents.records.fetch(ops.as_slice()[..others].iter().filter_map(|op| match op {
                Op::PutRecord { key, .. } | Op::PatchRecord { key, .. } => Some(*key),
                _ => None,
            }));
            ops.by_ref().take(others).try_for_each(|op| self.perform(op, &mut tries_again))?;
        }
        self.files.settle_live();
        self.reach_by_epoch(index);
        self.settled = index;
        Ok(())
    }

    /// Performs the first operations at once, as far as they patch one object in memory. Says how many.
    fn patch_pages(&mut self, ops: &[Op]) -> usize {
        let object = match ops[0] {
            Op::Patch { object, .. } if !self.is_file(object) => object,
            _ => return 0,
        };
        let patches = Vec::from_iter(ops.iter().map_while(|op| match *op {
            Op::Patch { object: other, page, runs } if other == object => Some((page, runs)),
            _ => None,
        }));
        let count = patches.len();
        self.contents.patch_all(object, patches, None);
        count
    }

    /// Finds any operation that could not be performed in its turn.
    fn check(&self, ops: &[Op]) -> Result<(), Error> {
        let mut made_or_dropped = BTreeMap::<ObjectId, Option<Kind>>::new();
        let mut last_patched = None;
        for op in ops {
            let kind = |object: &ObjectId| {
                let before = || match self.contents.objects.contains_key(object) {
                    true => Some(Kind::Memory),
                    false => self.is_file(*object).then_some(Kind::File),
                };
                made_or_dropped.get(object).copied().unwrap_or_else(before)
            };
            let exists = |object| kind(object).is_some();
            let is_memory = |object| kind(object) == Some(Kind::Memory);
            let is_file = |object| kind(object) == Some(Kind::File);
            let possible = match op {
                Op::Create { object } => !exists(object),
                Op::Clone { parent, child } => is_memory(parent) && !exists(child),
                Op::Drop { object } => exists(object),
                Op::Zero { object, pages } => exists(object) && is_valid(pages),
                Op::Move { object, from, to } => {
                    is_memory(object) && is_valid(from) && *to <= ALL_PAGES.end - (from.end - from.start)
                }
                Op::Patch { object, page, runs } => {
                    (last_patched == Some(*object) || exists(object))
                        && ALL_PAGES.contains(page)
                        && runs.fit(PAGE as usize)
                }
                Op::PatchRecord { len, runs, .. } => runs.fit(usize::from(*len)),
                Op::PutRecord { .. } | Op::DeleteRecord { .. } => true,
                Op::Check { region, .. } => region.is_valid(),
                Op::DeleteRecords { keys } => keys.start <= keys.end,
                Op::CreateFile { file, base } => !exists(file) && base.iter().all(Base::is_valid),
                Op::PutFilePage { file, page, trimmed } => {
                    is_file(file) && ALL_PAGES.contains(page) && trimmed.len() <= PAGE as usize
                }
                Op::ForgetFilePages { file, pages } => is_file(file) && is_valid(pages),
                Op::Packed { .. } => false,
            };
            if !possible {
                return Err(Error::Damaged("an operation doesn't fit the image"));
            }
            last_patched = if let Op::Patch { object, .. } = *op { Some(object) } else { None };
            match *op {
                Op::Create { object } | Op::Clone { child: object, .. } => {
                    made_or_dropped.insert(object, Some(Kind::Memory))
                }
                Op::CreateFile { file, .. } => made_or_dropped.insert(file, Some(Kind::File)),
                Op::Drop { object } => made_or_dropped.insert(object, None),
                _ => None,
            };
        }
        Ok(())
    }

    fn perform(&mut self, op: Op, tries_again: impl FnMut(&str) -> bool) -> Result<(), Error> {
        let (contents, files) = (&mut self.contents, &mut self.files.live);
        match op {
            Op::CreateFile { file, base } => files.set_base(file, base),
            Op::Drop { object } if files.contains(object) => files.remove(object),
            Op::Zero { object, pages } if files.contains(object) => files.zero(object, pages),
            Op::ForgetFilePages { file, pages } => files.forget(file, pages),
            Op::Patch { object, page, runs } if files.contains(object) => {
                Error::retrying_reads(tries_again, || self.patch_file(object, page, runs))?
            }
            Op::PutFilePage { file, page, trimmed } => self.put_file_page(file, page, trimmed),

            Op::Create { object } => _ = contents.objects.insert(object, object),
            Op::Clone { parent, child } => contents.clone_object(parent, child),
            Op::Drop { object } => contents.drop_object(object),
            Op::Zero { object, pages } => contents.clear(object, pages),
            Op::Move { object, from, to } => contents.move_pages(object, from, to),
            Op::Patch { object, page, runs } => contents.patch(object, page, runs),
            Op::PutRecord { key, value } => contents.records.put(key, value, contents.stamp),
            Op::PatchRecord { key, len, runs } => {
                runs.apply(contents.records.resize(key, len.into(), contents.stamp))
            }
            Op::DeleteRecord { key } => contents.records.remove(key),
            Op::DeleteRecords { keys } => contents.records.delete(keys),
            Op::Check { region, checksum } => self.compare(region, checksum),
            Op::Packed { .. } => unreachable!("`check` refuses it"),
        }
        Ok(())
    }
}

/// Checking them would wait for one line after another.
fn fetch_runs(op: &Result<Op, Error>) {
    if let Ok(Op::Patch { runs, .. }) = op {
        prefetch_all(runs.0);
    }
}
