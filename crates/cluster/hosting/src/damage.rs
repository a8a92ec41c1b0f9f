//! A replica's files after damage: setting them aside, and salvaging them.
//!
//! They are kept until the replica is repaired from the others. If the others are lost too, they may be the
//! best that is left, and an operator who accepts the loss can go on from them.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use image::store::{self, Recovered, Store};
use image::{BlobStore, Image};
use model::Surviving;
use replica::Entry;
use wire::Term;

fn aside(store: &Path) -> PathBuf {
    store.with_extension("damaged")
}

/// If some files are kept already, what was written since was never a whole copy.
pub fn set_aside(store: &Path, damage: anyhow::Error) -> anyhow::Error {
    let aside = aside(store);
    let moved = if aside.exists() { fs::remove_dir_all(store) } else { fs::rename(store, &aside) };
    match moved.context("can't set damaged data aside") {
        Ok(()) => damage.context(format!("moved the replica's data to {}", aside.display())),
        Err(error) => error,
    }
}

pub fn discard(store: &Path) {
    let aside = aside(store);
    if aside.exists() {
        std::thread::spawn(|| fs::remove_dir_all(aside));
    }
}

pub fn epoch_in(store::Entry { index, term, bytes }: store::Entry) -> Option<Bytes> {
    Entry { index, term: Term(term), bytes }.epoch()
}

pub fn check_blobs(blobs: &BlobStore, image: &Image, entries: &[store::Entry]) -> Result<()> {
    let mut needed: BTreeSet<_> = image.blobs().collect();
    for epoch in entries.iter().cloned().filter_map(epoch_in) {
        needed.extend(image::blobs_needed(&epoch)?);
    }
    // Each is checked, since that is what removes the damaged ones.
    let lost = needed.into_iter().filter(|blob| !blobs.verify(*blob).unwrap_or(false)).count();
    ensure!(lost == 0, "{lost} base files are damaged or missing");
    Ok(())
}

/// The sound part of the files that were set aside.
pub struct Salvage(Recovered);

impl Salvage {
    pub fn beside(store: &Path, blobs: &BlobStore) -> Option<Self> {
        let aside = Some(aside(store)).filter(|aside| aside.exists())?;
        let read = || -> Result<Self> {
            let found = store::salvage(&aside, epoch_in)?;
            check_blobs(blobs, &found.image, &found.entries).map(|()| Self(found))
        };
        let salvage = read().inspect_err(|error| tracing::warn!("nothing can be salvaged: {error:#}"));
        salvage.ok().filter(|salvage| salvage.surviving().index > 0)
    }

    pub fn surviving(&self) -> Surviving {
        let Recovered { mark, entries, .. } = &self.0;
        let (term, index) = entries.last().map_or((mark.term, mark.index), |last| (last.term, last.index));
        Surviving { term: Term(term), index, was_set_aside: true }
    }

    /// Replaces `store`, which no process may be using. The ballot is left out, so that this copy, which may
    /// lack what it once acknowledged, is not taken for a witness.
    pub fn put_in(self, store: &Path) -> Result<()> {
        if store.exists() {
            fs::remove_dir_all(store)?;
        }
        let (wake, woken) = mpsc::channel();
        let (mut store, _) =
            Store::open(store, store::Options::default(), epoch_in, move || wake.send(()).unwrap_or(()))?;
        let Recovered { image, mark, entries, .. } = self.0;
        if mark.index > 0 {
            store.install(mark, 0, &image);
        }
        entries.into_iter().for_each(|entry| store.append(entry));
        let ticket = store.sync();
        while store.durable()? < ticket {
            woken.recv()?;
        }
        Ok(())
    }
}
