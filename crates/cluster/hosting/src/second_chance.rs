//! A store that was set aside for failed reads is put back, if it can be read before anything has replaced it.
//!
//! Meanwhile the replica runs on a new store, so that the others need not wait to hear from it. That store has another
//! name, and no seat yet. So the old one has forgotten nothing, and returns like a machine that was off.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use image::store::{self, Options};

use crate::damage::{folders_aside, throw_away};

/// Between reads. The others have this long to hear the empty replica, even if each load fails again.
const PAUSE: Duration = Duration::from_millis(500);

/// Reads the files that were set aside, until it is dropped.
pub struct SecondChance(Arc<AtomicBool>);

impl SecondChance {
    /// `None` if nothing lies beside the `store`.
    pub fn watch(store: &Path, options: Options, wake: impl Fn() + Send + 'static) -> Result<Option<Self>> {
        let folders = folders_aside(store).unwrap_or_default();
        if folders.is_empty() {
            return Ok(None);
        }
        let has_come = Arc::new(AtomicBool::new(false));
        let told = has_come.clone();
        let watch = move || {
            let pause = || {
                thread::sleep(PAUSE);
                Arc::strong_count(&told) > 1
            };
            folders.iter().for_each(|folder| store::await_readable(folder, &options, pause));
            told.store(folders.iter().any(|it| store::is_readable_again(it)), Ordering::Release);
            wake();
        };
        thread::Builder::new().name("second-chance".into()).spawn(watch)?;
        Ok(Some(Self(has_come)))
    }

    pub fn has_come(&self) -> bool {
        self.0.load(Ordering::Acquire)
    }
}

/// For a process that ends, so that the next can [`put_back`] the old store. Its own threads may still use the name.
/// A copy is set aside in its turn, since it may be the newest that a recovery will find.
pub fn make_way(new_store: &Path, has_copy: bool) -> Result<()> {
    let keep = || {
        let place = new_store.with_extension("damaged-unseated");
        if place.try_exists()? {
            throw_away(&place)?;
        }
        fs::rename(new_store, place)
    };
    if has_copy { keep() } else { throw_away(new_store) }
        .context("can't make way for the data that was set aside")
}

/// Before the store is opened.
pub fn put_back(store: &Path) -> Result<()> {
    if !matches!(store.try_exists(), Ok(false)) {
        return Ok(());
    }
    let readable = folders_aside(store).into_iter().flatten().find(|it| store::is_readable_again(it));
    readable.map_or(Ok(()), |it| fs::rename(it, store)).context("can't put back the data that was set aside")
}
