//! A file that follows a value, without holding up whoever changes that.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use anyhow::Result;
use files::Mirrored;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;

use crate::time::stretched;

/// Bounds the work that a stream of changes makes, since each saves the whole value.
const BETWEEN_SAVES: Duration = Duration::from_millis(200);

/// A file that holds one value.
pub trait JsonFile {
    fn load<T: DeserializeOwned>(&self) -> io::Result<Option<T>>;
    fn save(&self, value: &impl Serialize) -> io::Result<()>;
}

impl JsonFile for Mirrored {
    fn load<T: DeserializeOwned>(&self) -> io::Result<Option<T>> {
        self.load_with(|json| Ok(serde_json::from_str(json)?))
    }

    fn save(&self, value: &impl Serialize) -> io::Result<()> {
        self.save_text(&serde_json::to_string(value)?)
    }
}

/// Saves the value now, and whenever it changes. `saved` gets each that is on disk. A save that fails is tried again.
pub async fn keep<T: Clone + Send + 'static>(
    mut value: watch::Receiver<T>,
    count_services: fn(&T) -> usize,
    save: impl Fn(&T) -> Result<()> + Clone + Send + 'static,
    saved: impl Fn(&T),
) -> Result<Infallible> {
    let mut has_failed = false;
    loop {
        let (latest, save) = (value.borrow_and_update().clone(), save.clone());
        let pause = stretched(BETWEEN_SAVES, count_services(&latest));
        let outcome = tokio::task::spawn_blocking(move || save(&latest).map(|()| latest)).await?;
        match &outcome {
            Ok(latest) => saved(latest),
            Err(_) if has_failed => {}
            Err(error) => tracing::warn!("records are not acknowledged until they can be saved: {error:#}"),
        }
        has_failed = outcome.map(drop).is_err();
        tokio::time::sleep(pause).await;
        if !has_failed {
            value.changed().await?;
        }
    }
}
