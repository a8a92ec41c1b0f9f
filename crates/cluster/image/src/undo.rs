//! How to take back the epochs that are not yet committed.

use std::collections::VecDeque;
use std::ops::Range;

use state::{ObjectId, RecordKey};

use crate::contents::{Contents, Span};
use crate::diff::Runs;
use crate::epoch::Op;
use crate::records::Record;
use crate::{Pages, envelope};

/// An epoch that had room for more than this is not kept for the next.
const LARGE: usize = 256 << 10;

/// A step back. Freed pages are kept by sharing their frames, so none of these copies much.
pub enum Undo {
    Create { object: ObjectId, family: ObjectId },
    Drop { object: ObjectId },
    Zero { object: ObjectId, pages: Pages },
    Replace { object: ObjectId, pages: Pages, with: Span },
    Patch { object: ObjectId, page: u64, runs: Kept },
    Record { key: RecordKey, value: Option<Kept> },
    Restore { key: RecordKey, record: Box<Record> },
    Patches { ops: Vec<u8> },
}

/// Some of an epoch's bytes. See [`UndoLog::keep`].
pub struct Kept(Range<usize>);

#[derive(Default)]
struct Epoch {
    steps: Vec<Undo>,
    bytes: Vec<u8>,
}

#[derive(Default)]
pub struct UndoLog {
    /// With their indexes.
    unsettled: VecDeque<(u64, Epoch)>,
    open: Epoch,
    spare: Epoch,
}

impl UndoLog {
    pub fn is_empty(&self) -> bool {
        self.open.steps.is_empty() && self.unsettled.is_empty()
    }

    /// For a step of the open epoch.
    pub fn keep(&mut self, bytes: &[u8]) -> Kept {
        self.open.bytes.extend_from_slice(bytes);
        Kept(self.open.bytes.len() - bytes.len()..self.open.bytes.len())
    }

    pub fn push(&mut self, step: Undo) {
        if let (Undo::Zero { object, pages }, Some(Undo::Zero { object: last, pages: before })) =
            (&step, self.open.steps.last_mut())
            && (*last, before.end) == (*object, pages.start)
        {
            before.end = pages.end;
            return;
        }
        self.open.steps.push(step);
    }

    /// They are encoded as in an epoch, each for another page.
    pub fn push_patches(&mut self, ops: Vec<u8>) {
        self.open.steps.extend((!ops.is_empty()).then_some(Undo::Patches { ops }));
    }

    pub fn cut(&mut self, index: u64) {
        let next = std::mem::take(&mut self.spare);
        self.unsettled.push_back((index, std::mem::replace(&mut self.open, next)));
    }

    /// Forgets the epochs up to `index`, and returns the last of them.
    pub fn settle(&mut self, index: u64) -> Option<u64> {
        let mut last = None;
        while let Some((settled, mut epoch)) = self.unsettled.pop_front_if(|(epoch, _)| *epoch <= index) {
            if epoch.steps.capacity() * size_of::<Undo>() + epoch.bytes.capacity() <= LARGE {
                epoch.steps.clear();
                epoch.bytes.clear();
                self.spare = epoch;
            }
            last = Some(settled);
        }
        last
    }

    /// Takes every step back, in the image or in a view of it.
    pub fn rewind(&self, contents: &mut Contents) {
        for Epoch { steps, bytes } in self.unsettled.iter().map(|(_, epoch)| epoch).chain([&self.open]).rev()
        {
            let kept = |Kept(range): &Kept| &bytes[range.clone()];
            for step in steps.iter().rev() {
                match step {
                    Undo::Create { object, family } => _ = contents.objects.insert(*object, *family),
                    Undo::Drop { object } => contents.drop_object(*object),
                    Undo::Zero { object, pages } => contents.clear(*object, pages.clone()),
                    Undo::Replace { object, pages, with } => contents.replace(*object, pages.clone(), with),
                    Undo::Patch { object, page, runs } => contents.patch(*object, *page, Runs(kept(runs))),
                    Undo::Patches { ops } => envelope::items(ops).for_each(|op| match op {
                        Ok(Op::Patch { object, page, runs }) => contents.patch(object, page, runs),
                        _ => unreachable!("they are our own patches"),
                    }),
                    Undo::Record { key, value: Some(value) } => {
                        contents.records.put(*key, kept(value), contents.stamp)
                    }
                    Undo::Restore { key, record } => {
                        contents.records.put(*key, (**record).as_ref(), contents.stamp)
                    }
                    Undo::Record { key, value: None } => contents.records.remove(*key),
                }
            }
        }
    }
}
