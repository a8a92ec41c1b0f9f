//! A replica's files after damage: setting them aside, and salvaging them.
//!
//! They are kept until the replica is repaired from the others. If the others are lost too, they may be the
//! best that is left, and an operator who accepts the loss can go on from them. Files that only a passing read error
//! put there [are put back](crate::second_chance) without that.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result};
use bytes::Bytes;
use image::store::{self, Recovered, StoreError};
use image::{BlobStore, Image};
use model::Surviving;
use replica::{Entry, Mark};
use state::ContentHash;
use wire::Term;

const RUBBISH: &str = "rubbish-";

fn aside(store: &Path) -> PathBuf {
    store.with_extension("damaged")
}

/// Each folder of files that were set aside. Mending adds a store that it finds in another's place.
pub fn folders_aside(store: &Path) -> io::Result<Vec<PathBuf>> {
    let mut folders = image::damaged_beside(store)?;
    match aside(store).try_exists() {
        Ok(false) => {}
        Err(error) if !image::is_unreadable(&error) => return Err(error),
        _ => folders.push(aside(store)),
    }
    Ok(folders)
}

/// The first files are kept until the replica is repaired, and so is the last whole copy that it has got since.
pub fn set_aside(store: &Path, damage: anyhow::Error) -> anyhow::Error {
    let put_away = || {
        let (first, later) = (aside(store), store.with_extension("damaged-later"));
        if !folders_aside(store)?.contains(&first) {
            return fs::rename(store, &first).map(|()| first);
        } else if !store::may_have_checkpoint(store) {
            return throw_away(store).map(|()| first);
        } else if folders_aside(store)?.contains(&later) {
            throw_away(&later)?;
        }
        fs::rename(store, &later).map(|()| later)
    };
    match put_away().context("can't set damaged data aside") {
        Ok(place) => damage.context(format!("moved the replica's data to {}", place.display())),
        Err(error) => error,
    }
}

pub fn discard(store: &Path) {
    if let Err(error) = folders_aside(store).and_then(|all| all.iter().try_for_each(|it| throw_away(it))) {
        tracing::warn!("can't discard damaged data: {error}");
    }
}

/// Frees the name at once. A folder that can't be listed can't be deleted, and one that is half deleted is no copy.
pub(crate) fn throw_away(folder: &Path) -> io::Result<()> {
    let rubbish = folder.with_extension(format!("{RUBBISH}{:016x}", rand::random::<u64>()));
    fs::rename(folder, &rubbish)?;
    // With what an earlier process had no time to delete.
    let beside = rubbish.parent().and_then(|it| fs::read_dir(it).ok()).into_iter().flatten().flatten();
    let is_rubbish =
        |path: &PathBuf| path.extension().is_some_and(|it| it.to_string_lossy().starts_with(RUBBISH));
    let all = Vec::from_iter(beside.map(|entry| entry.path()).filter(is_rubbish));
    std::thread::spawn(|| all.into_iter().for_each(|it| delete_what_can_be(&it)));
    Ok(())
}

/// One damaged entry must not shield those after it.
fn delete_what_can_be(folder: &Path) {
    if fs::remove_dir_all(folder).is_err() && fs::symlink_metadata(folder).is_ok_and(|it| it.is_dir()) {
        for entry in fs::read_dir(folder).into_iter().flatten().map_while(Result::ok) {
            let _ = fs::remove_file(entry.path()).or_else(|_| fs::remove_dir_all(entry.path()));
        }
    }
}

pub fn entry(store::Entry { index, term, bytes }: store::Entry) -> Entry {
    Entry { index, term: Term(term), bytes }
}

pub fn epoch_in(stored: store::Entry) -> Option<Bytes> {
    entry(stored).epoch()
}

pub const SETTLING: store::Settling = store::Settling { outline: |it| entry(it.clone()).outline(), settle };

fn settle(mark: &store::Mark, outlines: Vec<store::Entry>, most: usize) -> Option<store::Mark> {
    let (mark, mut log) = (mark_of(mark.clone()), Vec::from_iter(outlines.into_iter().map(entry)));
    // In state version 1 the last entry may be void.
    log.pop();
    let (committed, _) = mark.committed_part(&log);
    let settled = Some(&committed[..most.min(committed.len())]).filter(|it| !it.is_empty())?;
    mark.after(settled).ok().map(stored_mark)
}

pub fn mark_of(store::Mark { index, term, note }: store::Mark) -> Mark {
    Mark { index, term: Term(term), note }
}

pub fn stored_mark(Mark { index, term, note }: Mark) -> store::Mark {
    store::Mark { index, term: term.0, note }
}

/// The blobs that these entries add to an image, each with its entry's index.
pub fn blobs_added(entries: &[store::Entry]) -> Result<Vec<(u64, ContentHash)>> {
    let mut added = Vec::new();
    for (index, epoch) in entries.iter().filter_map(|entry| Some((entry.index, epoch_in(entry.clone())?))) {
        added.extend(image::blobs_needed(&epoch)?.into_iter().map(|blob| (index, blob)));
    }
    Ok(added)
}

/// Hashes each, which removes the damaged ones. Returns those, and the ones that were missing.
pub fn lost_blobs(
    blobs: &BlobStore,
    needed: &BTreeSet<ContentHash>,
    after_each: impl Fn() + Sync,
) -> Result<BTreeSet<ContentHash>> {
    let verify = |blob| blobs.verify(blob).inspect(|_| after_each());
    let lost = image::failing_blobs(&Vec::from_iter(needed.iter().copied()), verify);
    Ok(BTreeSet::from_iter(lost.context("can't check the base files")?))
}

/// The sound part of the files that were set aside.
pub struct Salvage(Recovered);

/// What the files that were set aside have come to.
#[derive(Default)]
pub struct Findings {
    pub best: Option<Salvage>,
    /// Base files that could not be had, and with which they might go further.
    pub lacking: Vec<ContentHash>,
}

impl Salvage {
    /// `fetch` tries to get a base file from another node, and says whether it did. An error says nothing of what
    /// the files hold.
    pub fn beside(
        store: &Path,
        blobs: &BlobStore,
        mut fetch: impl FnMut(ContentHash) -> bool,
    ) -> Result<Findings> {
        let mut findings = Findings::default();
        for folder in folders_aside(store)? {
            let mut salvage = match store::salvage(&folder, epoch_in) {
                Err(StoreError::Corrupt(damage)) => {
                    tracing::warn!("nothing can be salvaged: {damage}");
                    continue;
                }
                found => Self(found.with_context(|| format!("can't read {}", folder.display()))?),
            };
            let lack = salvage.first_lack(blobs, &mut fetch)?;
            findings.lacking.extend(lack.map(|(_, blob)| blob));
            let is_usable = lack.is_none_or(|(index, _)| salvage.end_before(index));
            let copy = salvage.surviving();
            if is_usable && copy.index > 0 && findings.best.as_ref().map(Self::surviving) < Some(copy) {
                findings.best = Some(salvage);
            }
        }
        Ok(findings)
    }

    /// The first base file that can't be had, and the index of the entry that names it.
    fn first_lack(
        &self,
        blobs: &BlobStore,
        mut fetch: impl FnMut(ContentHash) -> bool,
    ) -> Result<Option<(u64, ContentHash)>> {
        let Recovered { image, entries, .. } = &self.0;
        let needed = Vec::from_iter(image.blobs().map(|blob| (0, blob)).chain(blobs_added(entries)?));
        let mut lost = lost_blobs(blobs, &needed.iter().map(|(_, blob)| *blob).collect(), || {})?;
        Ok(needed.into_iter().find(|(_, blob)| lost.remove(blob) && !fetch(*blob)))
    }

    /// Leaves out the end of the log. Says whether that will do, since it was not known to be committed.
    fn end_before(&mut self, index: u64) -> bool {
        let entries = &mut self.0.entries;
        let committed = entries.iter().map(|it| entry(it.clone()).committed_before()).max().unwrap_or(0);
        entries.retain(|entry| entry.index < index);
        index > committed
    }

    pub fn surviving(&self) -> Surviving {
        let Recovered { mark, entries, .. } = &self.0;
        let (term, index) = entries.last().map_or((mark.term, mark.index), |last| (last.term, last.index));
        Surviving { term: Term(term), index, was_set_aside: true, keeps_failing: false }
    }

    /// With all of its log applied.
    pub fn into_image(self, blobs: BlobStore) -> Result<Image> {
        let Recovered { mut image, entries, .. } = self.0;
        image.use_blobs(blobs);
        for (index, epoch) in entries.into_iter().filter_map(|entry| Some((entry.index, epoch_in(entry)?))) {
            image.apply(index, &epoch)?;
        }
        Ok(image)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A file in a folder's place can't be listed or deleted as one, not even by root.
    #[test]
    fn a_folder_that_cannot_be_deleted_is_in_the_way_of_no_later_store() {
        let folder = tempfile::tempdir().unwrap();
        let store = folder.path().join("store");
        for _ in 0..2 {
            fs::write(&store, "").unwrap();
            set_aside(&store, anyhow::anyhow!("it can't be listed"));
            assert!(!store.exists(), "the next process would fail too");
        }
        discard(&store);

        fs::create_dir_all(store.join("log")).unwrap();
        set_aside(&store, anyhow::anyhow!("its log has a hole"));
        assert!(aside(&store).join("log").exists(), "what `recover` could use is gone");
    }
}
