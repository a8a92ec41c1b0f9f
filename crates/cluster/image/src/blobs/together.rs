//! Work on many blobs, each of which waits for the disk. A service may have tens of thousands, and clients wait for all.

use std::{io, thread};

use state::ContentHash;

/// Reads that wait together keep a disk busy, and syncs share a commit of the file system's journal.
const MOST_AT_ONCE: usize = 32;
const BLOBS_FOR_A_THREAD: usize = 4;

/// Does some work on each blob, several at a time, and returns those for which it says no.
pub fn failing_blobs(
    blobs: &[ContentHash],
    work: impl Fn(ContentHash) -> io::Result<bool> + Sync,
) -> io::Result<Vec<ContentHash>> {
    let in_turn = &|share: &[ContentHash]| -> io::Result<Vec<_>> {
        share.iter().filter_map(|&blob| work(blob).map(|yes| (!yes).then_some(blob)).transpose()).collect()
    };
    thread::scope(|scope| {
        let start = |share| {
            (share, thread::Builder::new().name("blobs".into()).spawn_scoped(scope, move || in_turn(share)))
        };
        let shares = blobs.chunks(blobs.len().div_ceil(MOST_AT_ONCE).max(BLOBS_FOR_A_THREAD));
        let mut failing = Vec::new();
        for (share, thread) in Vec::from_iter(shares.map(start)) {
            failing.extend(match thread {
                Ok(thread) => thread.join().expect("work on blobs doesn't panic")?,
                Err(_) => in_turn(share)?,
            });
        }
        Ok(failing)
    })
}
