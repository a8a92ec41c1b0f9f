//! Freeing the files that `cp` or an update has brought, once nothing uses them.
//!
//! Such a blob is *loose* from the epoch that brings or replaces it. The primary's [`Census`] finds that one is unused,
//! and takes it from the image, which then has it as *freed*. Each replica [deletes](Deletions) its own copy when neither
//! its disk nor a peer can still ask for it. Both lists are records of the image, so no failover loses a step.

mod census;
mod deletions;

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use image::listing::unstow;
use image::{BlobStore, Image};
use model::ProgramSpec;
use serde::{Deserialize, Serialize};
use state::{ContentHash, Kind, RecordKey, RecordSink, RecordSource};

pub(crate) use self::census::Census;
pub(crate) use self::deletions::Deletions;
use crate::program::Primary;

/// Each value is a hash.
const LOOSE: Kind = Kind(174);
const FREED: Kind = Kind(168);
/// The lists of files on both sides of the last update, one of which an undo goes back to.
const LAST_UPDATE: RecordKey = RecordKey::first(Kind(169));
/// A replica that is away for longer keeps its copies of those files, until it leaves its node.
const FREED_ARE_LISTED_FOR: Duration = Duration::from_secs(6 * 3600);

#[derive(Serialize, Deserialize)]
struct Freed {
    blob: ContentHash,
    /// No image after this index needs it, unless it has been brought again.
    after: u64,
    /// In seconds since 1970.
    time: u64,
}

fn key(kind: Kind, blob: ContentHash) -> RecordKey {
    let (words, _) = blob.0.as_chunks();
    RecordKey { kind, id: u64::from_be_bytes(words[0]), part: u64::from_be_bytes(words[1]) }
}

/// Has the image need the blobs of a `cp`. One that it has for another reason does not become loose.
pub(crate) fn note_copy(image: &mut Image, blobs: impl IntoIterator<Item = ContentHash>) {
    for blob in blobs {
        if !image.needs_blob(blob) {
            image.put(key(LOOSE, blob), &blob.0);
        }
        image.need_blob(blob);
    }
}

/// For an update from `old` to `new`, which may yet be refused. `changes` is the blob that lists those.
pub(crate) fn note_update(image: &mut Image, [old, new]: [&ProgramSpec; 2], changes: ContentHash) {
    let [before, after] = [old, new].map(|it| BTreeSet::from_iter(it.blobs()));
    for &blob in before.symmetric_difference(&after).chain([&changes]) {
        image.put(key(LOOSE, blob), &blob.0);
    }
    image.put(LAST_UPDATE, &Vec::from_iter(old.listing.into_iter().chain(new.listing).flat_map(|it| it.0)));
}

/// The update that was rehearsed may never come, so the files that were sent for it count as freed from the start.
/// If it does come, it brings them again.
pub(crate) fn note_rehearsal(primary: &mut Primary, new: &ProgramSpec) {
    let image = primary.sandbox().image();
    let sent = new.blobs().filter(|blob| !image.needs_blob(*blob)).collect();
    list_as_freed(primary, sent);
}

/// The image must need none of them.
fn list_as_freed(primary: &mut Primary, blobs: BTreeSet<ContentHash>) {
    let running = primary.sandbox_mut().running_mut().filter(|_| !blobs.is_empty());
    let Some(image) = running.map(|it| it.image_mut()) else { return };
    let (after, time) = (image.index(), sandbox::wall_clock().as_secs());
    let outdated = Vec::from_iter(freed(image).filter(|it| it.time + FREED_ARE_LISTED_FOR.as_secs() < time));
    outdated.iter().for_each(|it| image.delete(key(FREED, it.blob)));
    for blob in blobs {
        debug_assert!(!image.needs_blob(blob));
        image.delete(key(LOOSE, blob));
        image.put(
            key(FREED, blob),
            &postcard::to_stdvec(&Freed { blob, after, time }).expect("it is plain data"),
        );
    }
    primary.want_epoch();
}

fn hashes(image: &Image, kind: Kind) -> impl Iterator<Item = ContentHash> {
    image.records(kind).flat_map(|(_, value)| value.as_chunks().0).map(|hash| ContentHash(*hash))
}

fn freed(image: &Image) -> impl Iterator<Item = Freed> {
    image.records(FREED).filter_map(|(_, value)| postcard::from_bytes(value).ok())
}

/// With the list itself.
fn listed_in(listing: ContentHash, blobs: &BlobStore) -> io::Result<Vec<ContentHash>> {
    let program = ProgramSpec { listing: Some(listing), ..ProgramSpec::default() };
    Ok(unstow(&program, blobs).map_err(io::Error::other)?.blobs().collect())
}
