//! What open files of `/proc` and `/sys` hold between two reads. A read from the start makes that anew.
//!
//! The text doesn't count against the memory limit, so that reading about a program can't end it. It has a bound
//! instead: only a few files keep theirs, and a long one keeps a [piece](super::listing). The others' is made again.

use abi::Errno;
use serde::{Deserialize, Serialize};
use state::Table;

use super::listing::{Listing, Start};
use crate::call::{Call, Outcome};
use crate::file::{Buffer, FileId};
use crate::turn::TURN;

/// Of each of the two kinds.
const MOST_TEXTS: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Piece {
    start: Start,
    text: Option<Vec<u8>>,
    next: Option<Start>,
}

state::saved! {
    #[derive(Default)]
    pub(in crate::fs) struct Texts {
        /// A file is in at most one of these. This has those whose first piece is their last.
        whole: Table<FileId, Vec<u8>, 38>,
        pieces: Table<FileId, Piece, 138>,
    }
}

impl Texts {
    pub fn forget(&mut self, file: FileId) {
        self.whole.remove(&file);
        self.pieces.remove(&file);
    }

    /// The text from an offset on, as far as it is at hand. It is empty only at the end. Or else the piece to make next.
    fn find(&self, file: FileId, offset: u64) -> Result<&[u8], Start> {
        let (text, skipped) = match (self.whole.get(&file), self.pieces.get(&file)) {
            (Some(text), _) => (text, offset),
            (_, Some(Piece { next: Some(next), .. })) if offset >= next.offset => return Err(*next),
            (_, Some(Piece { start, text, .. })) if offset >= start.offset => {
                (text.as_ref().ok_or(*start)?, offset - start.offset)
            }
            _ => return Err(Start::default()),
        };
        Ok(text.get(skipped as usize..).unwrap_or_default())
    }

    fn keep(&mut self, file: FileId, start: Start, Listing { text, next, .. }: Listing) {
        self.forget(file);
        if start.offset == 0 && next.is_none() {
            if let Some(&oldest) = self.whole.keys().rev().nth(MOST_TEXTS) {
                self.whole.remove(&oldest);
            }
            self.whole.insert(file, text);
        } else {
            let kept = self.pieces.iter().rev().filter(|(_, piece)| piece.text.is_some());
            if let Some(oldest) = kept.map(|(file, _)| *file).nth(MOST_TEXTS) {
                self.pieces[oldest].text = None;
            }
            self.pieces.insert(file, Piece { start, text: Some(text), next });
        }
    }
}

/// Fills a buffer from an offset in the file, with a turn for each piece that has to be made.
pub(super) fn read(
    cx: &mut Call,
    file: FileId,
    offset: u64,
    buffer: &mut Buffer,
    make: impl Fn(&mut Call, &mut Listing) -> Result<(), Errno>,
) -> Outcome {
    buffer.skip(std::mem::take(&mut cx.progress.done) as usize);
    if offset + buffer.done() == 0 {
        cx.kernel.fs.texts.forget(file);
    }
    loop {
        let outcome = match cx.kernel.fs.texts.find(file, offset + buffer.done()) {
            Ok([]) => return Ok(buffer.done()),
            Ok(rest) => {
                let wanted = rest[..rest.len().min(buffer.remaining())].to_vec();
                let outcome = buffer.put(&mut cx.guest(), &wanted);
                if outcome.is_ok_and(|count| count < wanted.len() || buffer.remaining() == 0) {
                    return Ok(buffer.done());
                }
                outcome.map(drop)
            }
            Err(_) if cx.is_turn_over() && !buffer.is_the_kernels() => return cx.pause(buffer.done()),
            Err(start) => {
                let mut listing = Listing::new(start);
                make(cx, &mut listing).map(|()| {
                    cx.spend(if listing.next.is_some() { TURN } else { 0 });
                    cx.kernel.fs.texts.keep(file, start, listing);
                })
            }
        };
        match outcome {
            Ok(()) => {}
            Err(_) if buffer.done() > 0 => return Ok(buffer.done()),
            Err(errno) => return Err(errno.into()),
        }
    }
}
