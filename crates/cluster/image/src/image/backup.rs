//! What a backup does to its image: it applies committed epochs.

use std::collections::BTreeMap;

use state::ObjectId;

use super::Image;
use crate::epoch::{EPOCH, Op, is_valid};
use crate::{ALL_PAGES, Error, PAGE, envelope, packing};

impl Image {
    /// Applies a committed epoch, whole or not at all. It must be the one that follows `self.index()`.
    pub fn apply(&mut self, index: u64, epoch: &[u8]) -> Result<(), Error> {
        let ([from, to], body) = EPOCH.unseal(epoch)?;
        if from != self.index || to != index || !(from < to && to < u64::MAX) {
            return Err(Error::OutOfOrder { from, to, at: self.index });
        }
        if self.is_torn() {
            return Err(Error::Unsettled);
        }
        self.require_no_changes()?;
        let body = packing::unpack(body)?;
        let ops = envelope::items(&body).collect::<Result<Vec<Op>, _>>()?;
        self.check(&ops)?;

        ops.into_iter().for_each(|op| self.perform(op));
        self.reach_by_epoch(index);
        self.settled = index;
        Ok(())
    }

    /// Finds any operation that could not be performed in its turn.
    fn check(&self, ops: &[Op]) -> Result<(), Error> {
        let mut made_or_dropped = BTreeMap::<ObjectId, bool>::new();
        for op in ops {
            let exists =
                |object| made_or_dropped.get(object).copied().unwrap_or_else(|| self.contains(*object));
            let possible = match op {
                Op::Create { object } => !exists(object),
                Op::Clone { parent, child } => exists(parent) && !exists(child),
                Op::Drop { object } => exists(object),
                Op::Zero { object, pages } => exists(object) && is_valid(pages),
                Op::Move { object, from, to } => {
                    exists(object) && is_valid(from) && *to <= ALL_PAGES.end - (from.end - from.start)
                }
                Op::Patch { object, page, runs } => {
                    exists(object) && ALL_PAGES.contains(page) && runs.fit(PAGE as usize)
                }
                Op::PatchRecord { len, runs, .. } => runs.fit(usize::from(*len)),
                Op::PutRecord { .. } | Op::DeleteRecord { .. } => true,
                Op::Check { region, .. } => region.is_valid(),
                Op::DeleteRecords { keys } => keys.start <= keys.end,
                Op::Packed { .. } => false,
            };
            if !possible {
                return Err(Error::Damaged("an operation doesn't fit the image"));
            }
            match *op {
                Op::Create { object } | Op::Clone { child: object, .. } => {
                    made_or_dropped.insert(object, true)
                }
                Op::Drop { object } => made_or_dropped.insert(object, false),
                _ => None,
            };
        }
        Ok(())
    }

    fn perform(&mut self, op: Op) {
        let contents = &mut self.contents;
        match op {
            Op::Create { object } => _ = contents.objects.insert(object, object),
            Op::Clone { parent, child } => contents.clone_object(parent, child),
            Op::Drop { object } => contents.drop_object(object),
            Op::Zero { object, pages } => contents.clear(object, pages),
            Op::Move { object, from, to } => contents.move_pages(object, from, to),
            Op::Patch { object, page, runs } => contents.patch(object, page, runs),
            Op::PutRecord { key, value } => _ = contents.records.set(key, Some(value.into()), contents.stamp),
            Op::PatchRecord { key, len, runs } => {
                let mut value = contents.records.get(key).unwrap_or_default().to_vec();
                value.resize(len.into(), 0);
                runs.apply(&mut value);
                contents.records.set(key, Some(value.into()), contents.stamp);
            }
            Op::DeleteRecord { key } => _ = contents.records.set(key, None, contents.stamp),
            Op::DeleteRecords { keys } => contents.records.delete(keys),
            Op::Check { region, checksum } => self.compare(region, checksum),
            Op::Packed { .. } => unreachable!("`check` refuses it"),
        }
    }
}
