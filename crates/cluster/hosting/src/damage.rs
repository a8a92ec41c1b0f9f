//! A replica's files after damage: setting them aside, and salvaging them.
//!
//! They are kept until the replica is repaired from the others. If the others are lost too, they may be the
//! best that is left, and an operator who accepts the loss can go on from them.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use image::store::{self, Recovered};
use image::{BlobStore, Image};
use model::Surviving;
use replica::Entry;
use state::ContentHash;
use wire::Term;

const RUBBISH: &str = "rubbish-";

fn aside(store: &Path) -> PathBuf {
    store.with_extension("damaged")
}

/// If some files are kept already, what was written since was never a whole copy.
pub fn set_aside(store: &Path, damage: anyhow::Error) -> anyhow::Error {
    let aside = aside(store);
    let moved = if aside.exists() { throw_away(store) } else { fs::rename(store, &aside) };
    match moved.context("can't set damaged data aside") {
        Ok(()) => damage.context(format!("moved the replica's data to {}", aside.display())),
        Err(error) => error,
    }
}

pub fn discard(store: &Path) {
    let aside = aside(store);
    if aside.exists() {
        let _ = throw_away(&aside).inspect_err(|error| tracing::warn!("can't discard damaged data: {error}"));
    }
}

/// Frees the name at once. A folder that can't be listed can't be deleted, and one that is half deleted is no copy.
fn throw_away(folder: &Path) -> io::Result<()> {
    let rubbish = folder.with_extension(format!("{RUBBISH}{:016x}", rand::random::<u64>()));
    fs::rename(folder, &rubbish)?;
    // With what an earlier process had no time to delete.
    let beside = rubbish.parent().and_then(|it| fs::read_dir(it).ok()).into_iter().flatten().flatten();
    let is_rubbish =
        |path: &PathBuf| path.extension().is_some_and(|it| it.to_string_lossy().starts_with(RUBBISH));
    let all = Vec::from_iter(beside.map(|entry| entry.path()).filter(is_rubbish));
    std::thread::spawn(|| all.into_iter().for_each(|it| drop(fs::remove_dir_all(it))));
    Ok(())
}

pub fn entry(store::Entry { index, term, bytes }: store::Entry) -> Entry {
    Entry { index, term: Term(term), bytes }
}

pub fn epoch_in(stored: store::Entry) -> Option<Bytes> {
    entry(stored).epoch()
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
pub fn lost_blobs(blobs: &BlobStore, needed: &BTreeSet<ContentHash>) -> Result<BTreeSet<ContentHash>> {
    let lost = image::failing_blobs(&Vec::from_iter(needed.iter().copied()), |blob| blobs.verify(blob));
    Ok(BTreeSet::from_iter(lost.context("can't check the base files")?))
}

/// The sound part of the files that were set aside.
pub struct Salvage(Recovered);

impl Salvage {
    /// `fetch` tries to get a base file from another node, and says whether it did.
    pub fn beside(store: &Path, blobs: &BlobStore, fetch: impl FnMut(ContentHash) -> bool) -> Option<Self> {
        let aside = Some(aside(store)).filter(|aside| aside.exists())?;
        let read = || -> Result<Self> {
            let mut salvage = Self(store::salvage(&aside, epoch_in)?);
            salvage.find_base_files(blobs, fetch).map(|()| salvage)
        };
        let salvage = read().inspect_err(|error| tracing::warn!("nothing can be salvaged: {error:#}"));
        salvage.ok().filter(|salvage| salvage.surviving().index > 0)
    }

    /// Leaves out the end of the log, if that was not known to be committed and names one that can't be had.
    fn find_base_files(
        &mut self,
        blobs: &BlobStore,
        mut fetch: impl FnMut(ContentHash) -> bool,
    ) -> Result<()> {
        let Recovered { image, entries, .. } = &mut self.0;
        let needed = Vec::from_iter(image.blobs().map(|blob| (0, blob)).chain(blobs_added(entries)?));
        let mut lost = lost_blobs(blobs, &needed.iter().map(|(_, blob)| *blob).collect())?;
        if let Some((index, blob)) = needed.into_iter().find(|(_, blob)| lost.remove(blob) && !fetch(*blob)) {
            let committed = entries.iter().map(|it| entry(it.clone()).committed_before()).max().unwrap_or(0);
            ensure!(
                index > committed,
                "the base file {blob} is damaged or missing, and no other node gave it"
            );
            entries.retain(|entry| entry.index < index);
        }
        Ok(())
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
