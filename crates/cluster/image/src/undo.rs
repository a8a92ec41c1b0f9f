//! How to take back the epochs that are not yet committed.

use std::collections::VecDeque;
use std::sync::Arc;

use state::{ObjectId, RecordKey};

use crate::Pages;
use crate::contents::{Contents, Span};
use crate::diff::Runs;

/// A step back. Freed pages are kept by sharing their frames, so none of these copies much.
pub enum Undo {
    Create { object: ObjectId, family: ObjectId },
    Drop { object: ObjectId },
    Zero { object: ObjectId, pages: Pages },
    Replace { object: ObjectId, pages: Pages, with: Span },
    Patch { object: ObjectId, page: u64, runs: Box<[u8]> },
    Record { key: RecordKey, value: Option<Arc<[u8]>> },
}

#[derive(Default)]
pub struct UndoLog {
    steps: VecDeque<Undo>,
    /// The index of each unsettled epoch, and how many steps it has.
    epochs: VecDeque<(u64, usize)>,
    /// How many steps the open epoch has.
    open: usize,
}

impl UndoLog {
    pub fn is_empty(&self) -> bool {
        self.steps.is_empty() && self.epochs.is_empty()
    }

    pub fn push(&mut self, step: Undo) {
        if let (Undo::Zero { object, pages }, Some(Undo::Zero { object: last, pages: before })) =
            (&step, self.steps.back_mut().filter(|_| self.open > 0))
            && (*last, before.end) == (*object, pages.start)
        {
            before.end = pages.end;
            return;
        }
        self.steps.push_back(step);
        self.open += 1;
    }

    pub fn cut(&mut self, index: u64) {
        self.epochs.push_back((index, std::mem::take(&mut self.open)));
    }

    /// Forgets the epochs up to `index`, and returns the last of them.
    pub fn settle(&mut self, index: u64) -> Option<u64> {
        let mut last = None;
        while let Some((epoch, steps)) = self.epochs.pop_front_if(|(epoch, _)| *epoch <= index) {
            self.steps.drain(..steps);
            last = Some(epoch);
        }
        if self.steps.capacity() > 4096.max(self.steps.len() * 8) {
            self.steps.shrink_to_fit();
        }
        last
    }

    /// Takes every step back, in the image or in a view of it.
    pub fn rewind(&self, contents: &mut Contents) {
        for step in self.steps.iter().rev() {
            match step {
                Undo::Create { object, family } => _ = contents.objects.insert(*object, *family),
                Undo::Drop { object } => contents.drop_object(*object),
                Undo::Zero { object, pages } => contents.clear(*object, pages.clone()),
                Undo::Replace { object, pages, with } => contents.replace(*object, pages.clone(), with),
                Undo::Patch { object, page, runs } => contents.patch(*object, *page, Runs(runs)),
                Undo::Record { key, value } => _ = contents.records.set(*key, value.clone(), contents.stamp),
            }
        }
    }
}
