//! The open epoch's operations so far, and the way back from them.

use sabotage::Bug;
use state::{ObjectId, RecordKey};

use crate::contents::Contents;
use crate::diff::{self, Runs};
use crate::envelope;
use crate::epoch::{EPOCH, Encoding, Op};
use crate::open::{PageName, Twin};
use crate::packing::Packer;
use crate::undo::{Undo, UndoLog};
use crate::{Page, Pages, ZERO_PAGE, records};

/// A buffer with more room than this is not kept for the next epoch.
const LARGE: usize = 256 << 10;

pub struct Outbox {
    pub encoding: Encoding,
    pub undo: UndoLog,
    bytes: Vec<u8>,
    /// Such an epoch is not packed, so that backups can see what they need without unpacking any.
    names_blob: bool,
    packer: Packer,
    /// Scratch space for the runs that lead forwards and back.
    new_runs: Vec<u8>,
    old_runs: Vec<u8>,
}

impl Default for Outbox {
    fn default() -> Self {
        Self::new(Encoding::default())
    }
}

impl Outbox {
    pub fn new(encoding: Encoding) -> Self {
        Self {
            encoding,
            undo: UndoLog::default(),
            bytes: EPOCH.begin(0),
            names_blob: false,
            packer: Packer::default(),
            new_runs: vec![],
            old_runs: vec![],
        }
    }

    pub fn len(&self) -> usize {
        self.bytes.len() - EPOCH.header_len()
    }

    pub fn push(&mut self, op: Op) {
        envelope::push(&mut self.bytes, &op);
    }

    /// Keeps what some pages hold now, for undoing a change to all of them.
    pub fn keep(&mut self, contents: &Contents, object: ObjectId, pages: Pages) {
        self.undo.push(Undo::Replace { object, pages: pages.clone(), with: contents.span(object, pages) });
    }

    /// Ships whatever differs between an open page and its twin.
    pub fn ship_page(&mut self, contents: &mut Contents, name: PageName, twin: Twin) {
        let (object, page) = name;
        let now = contents.frame(object, page).expect("an open page has a frame").bytes();
        if self.ship_changes(name, twin.as_deref(), now).is_some() {
            let stamp = contents.stamp;
            let (granule, page, _) = contents.granule(object, page);
            granule.stamp(page, stamp);
        }
    }

    /// Ships what differs between two versions of a page, if anything does. `None` stands for zeros.
    pub fn ship_changes(&mut self, name: PageName, before: Option<&Page>, now: &Page) -> Option<Runs<'_>> {
        let (object, page) = name;
        self.new_runs.clear();
        self.old_runs.clear();
        diff::changes(before.unwrap_or(&ZERO_PAGE), now, |range| {
            diff::push_run(&mut self.new_runs, now, range.clone());
            if let Some(before) = before {
                diff::push_run(&mut self.old_runs, before, range);
            }
        });
        if self.new_runs.is_empty() {
            return None;
        }
        let step = match before {
            Some(_) => Undo::Patch { object, page, runs: self.undo.keep(&self.old_runs) },
            None => Undo::Zero { object, pages: page..page + 1 },
        };
        self.undo.push(step);

        if self.encoding == Encoding::WholePages {
            self.new_runs.clear();
            diff::push_run(&mut self.new_runs, now, 0..now.len());
        }
        if !sabotage::strikes_now_and_then(Bug::SkipDirtyPage) {
            envelope::push(&mut self.bytes, &Op::Patch { object, page, runs: Runs(&self.new_runs) });
        }
        Some(Runs(&self.new_runs))
    }

    /// Ships a page that has not changed here, onto zeros.
    pub fn ship_whole(&mut self, (object, page): PageName, bytes: &Page) {
        self.new_runs.clear();
        diff::push_run(&mut self.new_runs, bytes, 0..bytes.len());
        envelope::push(&mut self.bytes, &Op::Patch { object, page, runs: Runs(&self.new_runs) });
    }

    pub fn ship_record(&mut self, key: RecordKey, before: Option<&[u8]>, value: &[u8]) {
        if sabotage::strikes_now_and_then(Bug::SkipRecord) {
            return;
        }
        self.names_blob |= records::as_blob(key, value).is_some();
        let patchable = self.encoding != Encoding::WholePages && value.len() <= diff::LONGEST;
        if let Some(before) = before.filter(|_| patchable) {
            self.new_runs.clear();
            diff::changes(before, value, |range| diff::push_run(&mut self.new_runs, value, range));
            if self.new_runs.len() < value.len() {
                let op = Op::PatchRecord { key, len: value.len() as u16, runs: Runs(&self.new_runs) };
                return envelope::push(&mut self.bytes, &op);
            }
        }
        self.push(Op::PutRecord { key, value });
    }

    pub fn cut(&mut self, previous: u64, index: u64) -> Vec<u8> {
        self.undo.cut(index);
        if !std::mem::take(&mut self.names_blob)
            && self.encoding == Encoding::PackedDeltas
            && let Some(packed) = self.packer.pack(&self.bytes[EPOCH.header_len()..])
        {
            self.bytes.truncate(EPOCH.header_len());
            envelope::push(&mut self.bytes, &packed);
        }
        let mut sealed = EPOCH.seal(std::mem::take(&mut self.bytes), [previous, index]);
        // The log keeps many epochs, and counts only their lengths.
        if sealed.capacity() > LARGE {
            self.bytes = EPOCH.begin(0);
            sealed.shrink_to_fit();
            return sealed;
        }
        let epoch = sealed.clone();
        self.bytes = EPOCH.begin_in(sealed);
        epoch
    }
}
