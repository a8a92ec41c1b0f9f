//! A primary's search for loose blobs that nothing uses. It loads a copy of the kernel, on a thread of its own.
//!
//! That copy is older than the program by the time of the answer. But the program can come by a blob only through
//! [`Image::need_blob`], and the image watches that from before the copy's epoch was cut.

use std::collections::BTreeSet;
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{io, thread};

use image::{BlobStore, Image};
use primary::records;
use state::ContentHash;

use super::{LAST_UPDATE, LOOSE, hashes, list_as_freed, listed_in};
use crate::program::Primary;

const LEAST_PAUSE: Duration = Duration::from_secs(1);
/// A pause is also so many times as long as the last census.
const PAUSE_PER_WORK: u32 = 50;
/// A new primary doesn't know what its predecessor has let go of, and has more pressing work at first.
const AFTER_PROMOTION: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Census {
    due_at: Option<Instant>,
    pauses_until: Option<Instant>,
    /// The questions of each `cp` that the kernel may have yet to carry out, though the image has its blobs.
    copies: BTreeSet<u64>,
    phase: Phase,
}

#[derive(Default)]
enum Phase {
    #[default]
    Idle,
    /// For the commit of an epoch after this one.
    Waiting(u64),
    Counting(mpsc::Receiver<(io::Result<BTreeSet<ContentHash>>, Duration)>, Instant),
}

impl Census {
    pub fn after_promotion(now: Instant) -> Self {
        Self { due_at: Some(now + AFTER_PROMOTION), ..Self::default() }
    }

    pub fn note_copy(&mut self, question: u64) {
        self.copies.insert(question);
    }

    /// The list of a copy's files is of no more use.
    pub fn note_answer(&mut self, question: u64) {
        if self.copies.remove(&question) {
            self.ask(Instant::now());
        }
    }

    fn ask(&mut self, now: Instant) {
        self.due_at = Some(self.pauses_until.map_or(now, |until| until.max(now)));
    }

    /// Whatever else holds it up ends with a commit, and so with a turn.
    pub fn deadline(&self) -> Option<Instant> {
        match self.phase {
            Phase::Idle => self.due_at.filter(|at| *at > Instant::now()),
            Phase::Waiting(_) => None,
            Phase::Counting(_, next_look) => Some(next_look),
        }
    }

    pub fn advance(&mut self, now: Instant, primary: &mut Primary, blobs: &BlobStore) {
        if primary.take_letting_go() {
            self.ask(now);
        }
        match &mut self.phase {
            Phase::Idle
                if self.due_at.is_some_and(|at| at <= now)
                    && self.copies.is_empty()
                    && !primary.is_changing() =>
            {
                self.due_at = None;
                self.begin(primary);
            }
            Phase::Waiting(after) if primary.sandbox().image().settled_index() > *after => {
                let (view, blobs) = (primary.sandbox().image().export(0), blobs.clone());
                let (sender, receiver) = mpsc::channel();
                let count = move || {
                    let (_turn, began) = (crate::service::turn_to_look(), Instant::now());
                    sender.send((find_unused(&view.into_view(), &blobs), began.elapsed()))
                };
                // Without a thread, the channel is closed.
                drop(thread::Builder::new().name("census".into()).spawn(count));
                self.phase = Phase::Counting(receiver, now + LOOK_EVERY);
            }
            Phase::Counting(receiver, next_look) if *next_look <= now => {
                let (unused, took) = match receiver.try_recv() {
                    Ok(answer) => answer,
                    Err(mpsc::TryRecvError::Empty) => return *next_look = now + LOOK_EVERY,
                    Err(cause) => (Err(io::Error::other(cause)), Duration::ZERO),
                };
                let until = now + LEAST_PAUSE.max(took * PAUSE_PER_WORK);
                (self.phase, self.pauses_until, self.due_at) =
                    (Phase::Idle, Some(until), self.due_at.map(|at| at.max(until)));
                let unused =
                    unused.inspect_err(|error| tracing::warn!("can't tell which files are unused: {error}"));
                free(primary, unused.unwrap_or_default());
            }
            _ => {}
        }
    }

    fn begin(&mut self, primary: &mut Primary) {
        let Some(image) = primary.sandbox_mut().running_mut().map(|it| it.image_mut()) else { return };
        if hashes(image, LOOSE).next().is_some() {
            image.watch_needs();
            self.phase = Phase::Waiting(image.index());
            primary.want_epoch();
        }
    }
}

fn find_unused(image: &Image, blobs: &BlobStore) -> io::Result<BTreeSet<ContentHash>> {
    let program = records::spec(image).ok_or(io::ErrorKind::NotFound)?.program;
    let mut unused = BTreeSet::from_iter(hashes(image, LOOSE).filter(|it| program.tree != Some(*it)));
    for listing in BTreeSet::from_iter(hashes(image, LAST_UPDATE.kind).chain(program.listing)) {
        listed_in(listing, blobs)?.iter().for_each(|blob| _ = unused.remove(blob));
    }
    Ok(if unused.is_empty() { unused } else { &unused - &sandbox::blobs_in_use(image, blobs)? })
}

fn free(primary: &mut Primary, unused: BTreeSet<ContentHash>) {
    let Some(image) = primary.sandbox_mut().running_mut().map(|it| it.image_mut()) else { return };
    let dropped = image.drop_blobs(unused);
    list_as_freed(primary, dropped);
}
