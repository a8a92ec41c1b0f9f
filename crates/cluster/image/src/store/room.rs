//! What a store does for itself when its disk is short of room.
//!
//! Only a checkpoint frees the log, so the log must not take the room that the checkpoint needs. And files that are
//! kept only to be written over go as soon as any write finds the disk full.

use std::collections::VecDeque;
use std::fs;
use std::io::{self, ErrorKind};
use std::sync::{Mutex, MutexGuard};

use super::checkpoint::{SPARE, UNFINISHED_INCREMENT};
use super::disk::Disk;
use super::log::{LARGEST_SEGMENT, Segment, segment_name};

/// The log takes its room by the segment, and one may be in preparation.
const MARGIN: u64 = 2 * LARGEST_SEGMENT;
const UNPUBLISHED: [&str; 2] = [SPARE, UNFINISHED_INCREMENT];

#[derive(Default)]
pub struct Spares {
    segments: Mutex<VecDeque<Segment>>,
    /// Those of [`UNPUBLISHED`] that hold nothing. None is known to, before the folder has been synced.
    idle: Mutex<Vec<&'static str>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics with this lock")
}

impl Spares {
    /// Oldest first. Any of them may be gone once the lock is.
    pub fn segments(&self) -> MutexGuard<'_, VecDeque<Segment>> {
        lock(&self.segments)
    }

    /// From now on these files are being written, or are to be published, and the others hold nothing.
    pub fn use_only(&self, names: &[&str]) {
        *lock(&self.idle) = UNPUBLISHED.into_iter().filter(|name| !names.contains(name)).collect();
    }
}

impl Disk {
    /// As [`Retries::until_done`](super::retry::Retries::until_done), for a step that takes room.
    pub fn persist<T>(&self, mut step: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        let is_full = |it: &io::Error| matches!(it.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded);
        self.retries.until_done(|| match step() {
            Err(error) if is_full(&error) && self.delete_spares() => step(),
            outcome => outcome,
        })
    }

    /// Says whether there were any. One that can't be deleted is a spare again after a restart.
    fn delete_spares(&self) -> bool {
        let segments = std::mem::take(&mut *self.spares.segments());
        // No checkpoint may begin on one of these meanwhile.
        let idle = lock(&self.spares.idle);
        let names =
            segments.iter().map(|it| segment_name(it.file)).chain(idle.iter().map(|it| it.to_string()));
        names.filter(|name| fs::remove_file(self.path(name)).is_ok()).count() > 0
    }

    /// How much longer the log may get, and still leave room for a checkpoint of this size.
    pub fn room_for_log(&self, checkpoint: u64) -> u64 {
        self.room().saturating_sub(checkpoint + MARGIN)
    }

    /// What is free, spare, or already part of the next checkpoint.
    pub fn room(&self) -> u64 {
        let segments: u64 = self.spares.segments().iter().map(|segment| segment.size).sum();
        let files = UNPUBLISHED.iter().filter_map(|name| self.path(name).metadata().ok()).map(|it| it.len());
        self.free_bytes().saturating_add(segments + files.sum::<u64>())
    }
}
