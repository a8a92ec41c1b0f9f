//! Deleting a replica's copies of freed blobs.
//!
//! A blob goes only when this replica's checkpoint is of a later index, so that a restart doesn't miss it, and its log
//! has no earlier entry, for whose sake a peer would fetch it. The wait before that is only for exports and copies of an
//! earlier instant, which would have to begin again.

use std::collections::BTreeSet;
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{io, thread};

use image::{BlobStore, Image};
use replica::Replica;
use state::ContentHash;

use super::{freed, listed_in};
use crate::disk::Disk;

const WHILE_WAITING: Duration = Duration::from_secs(1);

pub(crate) struct Deletions {
    blobs: BlobStore,
    wait: Duration,
    next_look: Instant,
    /// The settled index at the last round. What was freed before it has waited by the next.
    ripe_before: u64,
    /// All that were freed before this index are deleted.
    done_before: u64,
    /// Gives the next `done_before`.
    under_way: Option<mpsc::Receiver<u64>>,
}

impl Deletions {
    /// `grace` is that of the node's unused blobs.
    pub fn new(blobs: BlobStore, grace: Duration) -> Self {
        Self {
            blobs,
            wait: grace / 2,
            next_look: Instant::now(),
            ripe_before: 0,
            done_before: 0,
            under_way: None,
        }
    }

    /// `wanted` is the list of files of the service's latest spec, which the image may have yet to get.
    pub fn advance(
        &mut self,
        now: Instant,
        (image, replica): (&Image, &Replica),
        wanted: Option<ContentHash>,
        disk: &mut Disk,
    ) {
        if now < self.next_look {
            return;
        }
        self.next_look = now + WHILE_WAITING;
        match self.under_way.as_ref().map(mpsc::Receiver::try_recv) {
            Some(Err(mpsc::TryRecvError::Empty)) => return,
            outcome => self.done_before = outcome.and_then(Result::ok).unwrap_or(self.done_before),
        }
        self.under_way = None;
        if replica.mark().is_none() || image.is_torn() {
            return;
        }
        let ripe = self.done_before..self.ripe_before.min(replica.log_base()).min(image.settled_index());
        let due =
            Vec::from_iter(freed(image).filter(|it| ripe.contains(&it.after) && !image.needs_blob(it.blob)));
        if !due.is_empty() && !disk.has_checkpoint_from(self.ripe_before) {
            return;
        }
        (self.next_look, self.ripe_before) = (now + self.wait, image.settled_index());
        if due.is_empty() {
            return;
        }
        let mut due = BTreeSet::from_iter(due.iter().map(|it| it.blob));
        let count = due.len();
        disk.base_files.logged_after(image.settled_index()).for_each(|blob| _ = due.remove(&blob));
        disk.note_blobs_go(due.iter().copied().collect());
        let (blobs, wait, (sender, receiver)) = (self.blobs.clone(), self.wait, mpsc::channel());
        let delete = move || match delete(&blobs, due, wanted, wait) {
            Ok(deleted) => drop((deleted == count).then(|| sender.send(ripe.end))),
            Err(error) => tracing::warn!("can't delete freed files yet: {error}"),
        };
        self.under_way = thread::Builder::new().name("deletions".into()).spawn(delete).ok().map(|_| receiver);
    }
}

/// Says how many are gone.
fn delete(
    blobs: &BlobStore,
    mut due: BTreeSet<ContentHash>,
    wanted: Option<ContentHash>,
    wait: Duration,
) -> io::Result<usize> {
    for blob in wanted.map(|listing| listed_in(listing, blobs)).transpose()?.unwrap_or_default() {
        due.remove(&blob);
    }
    Ok(due.len() - blobs.give_up(&Vec::from_iter(due.iter().copied()), wait)?.len())
}
