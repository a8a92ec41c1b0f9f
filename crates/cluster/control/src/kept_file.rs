//! A file that follows a value, without holding up whoever changes that.

use std::convert::Infallible;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;

use crate::home::replace_file;

/// Bounds the work that a stream of changes makes, since each saves the whole value.
const BETWEEN_SAVES: Duration = Duration::from_millis(200);

pub struct KeptFile {
    path: PathBuf,
    /// How many flushes have been asked for, and how many of those are done.
    asked: watch::Sender<u64>,
    done: watch::Sender<u64>,
}

impl KeptFile {
    pub fn at(path: PathBuf) -> Self {
        Self { path, asked: Default::default(), done: Default::default() }
    }

    pub fn load<T: DeserializeOwned>(&self) -> Option<T> {
        serde_json::from_slice(&std::fs::read(&self.path).ok()?).ok()
    }

    /// A save that fails is tried again.
    pub async fn keep(&self, mut value: watch::Receiver<impl Serialize>) -> Result<Infallible> {
        let (mut asked, mut has_failed) = (self.asked.subscribe(), false);
        loop {
            let flushes = *asked.borrow_and_update();
            if !has_failed && !value.has_changed()? {
                self.done.send_replace(flushes);
                tokio::select! {
                    changed = value.changed() => changed.map(|()| value.mark_changed())?,
                    changed = asked.changed() => changed?,
                }
                continue;
            }
            let (contents, path) = (serde_json::to_vec(&*value.borrow_and_update())?, self.path.clone());
            let saved = tokio::task::spawn_blocking(move || replace_file(&path, &contents)).await?;
            match &saved {
                Ok(()) => drop(self.done.send_replace(flushes)),
                Err(_) if has_failed => {}
                Err(error) => tracing::warn!("a restart without etcd would bring back old routes: {error:#}"),
            }
            has_failed = saved.is_err();
            tokio::time::sleep(BETWEEN_SAVES).await;
        }
    }

    /// Returns once the disk has the value as it is now, or a later one.
    pub async fn flush(&self) {
        self.asked.send_modify(|asked| *asked += 1);
        let wanted = *self.asked.borrow();
        let _ = self.done.subscribe().wait_for(|done| *done >= wanted).await;
    }
}
