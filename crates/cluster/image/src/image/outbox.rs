//! The open epoch's operations so far, and the way back from them.

use std::collections::BTreeSet;
use std::ops::Range;

use sabotage::Bug;
use state::{ObjectId, RecordKey};

use crate::contents::Contents;
use crate::diff::{self, Runs};
use crate::envelope;
use crate::epoch::{EPOCH, Encoding, Op, WITHOUT_BLOBS};
use crate::open::{PageName, Twin};
use crate::packing::Packer;
use crate::page_diff::Version;
use crate::patching::Patch;
use crate::undo::{Undo, UndoLog};
use crate::{Bitmap, Page, Pages, ZERO_PAGE, records};

/// A buffer with more room than this is not kept for the next epoch.
const LARGE: usize = 256 << 10;
/// The checksum, and what the log adds.
const ROOM_FOR_TRAILERS: usize = 32;

/// Operations that patch some pages of one object.
pub struct Piece {
    pub object: ObjectId,
    pub ops: Vec<u8>,
    /// Each with the place of its runs.
    pub pages: Vec<(u64, Range<usize>)>,
    /// A deliberate bug leaves it out of the epoch.
    pub is_skipped: bool,
}

impl Piece {
    pub fn new(object: ObjectId, room: Vec<u8>) -> Self {
        Self { object, ops: room, pages: Vec::new(), is_skipped: false }
    }

    pub fn push(&mut self, page: u64, new: Version, words: &Bitmap) {
        self.pages.push((page, new.push_patch(&mut self.ops, (self.object, page), words)));
    }

    fn patches(&self) -> impl Iterator<Item = Patch<'_>> {
        self.pages.iter().map(|(page, runs)| (*page, Runs(&self.ops[runs.clone()])))
    }
}

pub struct Outbox {
    pub encoding: Encoding,
    pub undo: UndoLog,
    bytes: Vec<u8>,
    /// Each with its place among those bytes. They are joined only at the cut, when the size is known.
    pieces: Vec<(usize, Piece)>,
    bytes_in_pieces: usize,
    /// How many of them the image has, and what the others are about.
    patched: usize,
    unpatched_objects: BTreeSet<ObjectId>,
    pub unpatched_pages: u64,
    pub last_size: usize,
    /// Such an epoch is not packed, so that backups can see what they need without unpacking any.
    names_blob: bool,
    packer: Packer,
    /// Scratch space.
    runs: Vec<u8>,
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
            pieces: Vec::new(),
            bytes_in_pieces: 0,
            patched: 0,
            unpatched_objects: BTreeSet::new(),
            unpatched_pages: 0,
            last_size: 0,
            names_blob: false,
            packer: Packer::default(),
            runs: Vec::new(),
        }
    }

    pub fn len(&self) -> usize {
        self.bytes.len() - EPOCH.header_len() + self.bytes_in_pieces
    }

    pub fn push(&mut self, op: Op) {
        envelope::push(&mut self.bytes, &op);
    }

    pub fn add_piece(&mut self, piece: Piece) {
        self.bytes_in_pieces += piece.ops.len();
        self.unpatched_pages += piece.pages.len() as u64;
        self.unpatched_objects.insert(piece.object);
        self.pieces.push((self.bytes.len(), piece));
    }

    pub fn has_patches_for(&self, object: ObjectId) -> bool {
        self.unpatched_objects.contains(&object)
    }

    /// Applies the pieces that the contents lack. No two of them are about the same page.
    pub fn patch(&mut self, contents: &mut Contents) {
        let lacking = &self.pieces[std::mem::replace(&mut self.patched, self.pieces.len())..];
        for pieces in lacking.chunk_by(|(_, piece), (_, next)| piece.object == next.object) {
            let patches = pieces.iter().flat_map(|(_, piece)| piece.patches());
            contents.patch_all(pieces[0].1.object, patches.collect(), Some(&mut self.undo));
        }
        self.unpatched_objects.clear();
        self.unpatched_pages = 0;
    }

    fn join_pieces(&mut self) {
        let Some(&(first, _)) = self.pieces.first() else { return };
        let (rest, mut from) = (self.bytes.split_off(first), 0);
        self.bytes.reserve_exact(rest.len() + std::mem::take(&mut self.bytes_in_pieces) + ROOM_FOR_TRAILERS);
        for (place, piece) in self.pieces.drain(..).filter(|(_, piece)| !piece.is_skipped) {
            self.bytes.extend_from_slice(&rest[std::mem::replace(&mut from, place - first)..place - first]);
            self.bytes.extend_from_slice(&piece.ops);
        }
        self.bytes.extend_from_slice(&rest[from..]);
        self.patched = 0;
    }

    /// Keeps what some pages hold now, for undoing a change to all of them.
    pub fn keep(&mut self, contents: &Contents, object: ObjectId, pages: Pages) {
        self.undo.push(Undo::Replace { object, pages: pages.clone(), with: contents.span(object, pages) });
    }

    /// Ships whatever differs between an open page and its twin.
    pub fn ship_page(&mut self, contents: &mut Contents, name: PageName, twin: Twin) {
        let (object, page) = name;
        let now = contents.frame(object, page).expect("an open page has a frame").bytes();
        let mut runs = Vec::new();
        diff::changes(twin.as_deref().unwrap_or(&ZERO_PAGE), now, |range| {
            diff::push_run(&mut runs, now, range)
        });
        if !runs.is_empty() {
            self.keep_runs(name, twin.as_deref(), Runs(&runs));
            self.ship_runs(name, Runs(&runs));
            let stamp = contents.stamp;
            let (granule, page, _) = contents.granule(object, page);
            granule.stamp(page, stamp);
        }
    }

    /// Keeps what a page held where these runs go, for undoing them. `None` stands for zeros.
    fn keep_runs(&mut self, (object, page): PageName, before: Option<&Page>, runs: Runs) {
        let Some(before) = before else {
            return self.undo.push(Undo::Zero { object, pages: page..page + 1 });
        };
        self.runs.clear();
        runs.iter().for_each(|(at, bytes)| diff::push_run(&mut self.runs, before, at..at + bytes.len()));
        let runs = self.undo.keep(&self.runs);
        self.undo.push(Undo::Patch { object, page, runs });
    }

    fn ship_runs(&mut self, (object, page): PageName, runs: Runs) {
        if sabotage::strikes_now_and_then(Bug::SkipDirtyPage) {
            return;
        }
        self.push(Op::Patch { object, page, runs });
    }

    /// Ships a page that has not changed here, onto zeros.
    pub fn ship_whole(&mut self, (object, page): PageName, bytes: &Page) {
        self.runs.clear();
        diff::push_run(&mut self.runs, bytes, 0..bytes.len());
        envelope::push(&mut self.bytes, &Op::Patch { object, page, runs: Runs(&self.runs) });
    }

    pub fn ship_record(&mut self, key: RecordKey, before: Option<&[u8]>, value: &[u8]) {
        if sabotage::strikes_now_and_then(Bug::SkipRecord) {
            return;
        }
        self.names_blob |= records::as_blob(key, value).is_some();
        if let Some(before) = before.filter(|_| value.len() <= diff::LONGEST) {
            self.runs.clear();
            diff::changes(before, value, |range| diff::push_run(&mut self.runs, value, range));
            if self.runs.len() < value.len() {
                let op = Op::PatchRecord { key, len: value.len() as u16, runs: Runs(&self.runs) };
                return envelope::push(&mut self.bytes, &op);
            }
        }
        self.push(Op::PutRecord { key, value });
    }

    pub fn cut(&mut self, previous: u64, index: u64) -> Vec<u8> {
        self.undo.cut(index);
        self.join_pieces();
        self.last_size = self.bytes.len();
        let names_blob = std::mem::take(&mut self.names_blob);
        if !names_blob
            && self.encoding == Encoding::PackedDeltas
            && let Some(packed) = self.packer.pack(&self.bytes[EPOCH.header_len()..])
        {
            self.bytes.truncate(EPOCH.header_len());
            envelope::push(&mut self.bytes, &packed);
        }
        let kind = if names_blob { EPOCH } else { WITHOUT_BLOBS };
        let mut sealed = kind.seal(std::mem::take(&mut self.bytes), [previous, index]);
        // The log keeps many epochs, and counts only their lengths.
        if sealed.capacity() > LARGE {
            self.bytes = EPOCH.begin(0);
            sealed.shrink_to(sealed.len() + ROOM_FOR_TRAILERS);
            return sealed;
        }
        let epoch = sealed.clone();
        self.bytes = EPOCH.begin_in(sealed);
        epoch
    }
}
