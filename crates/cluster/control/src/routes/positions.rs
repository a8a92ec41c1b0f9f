//! How far a gateway has heard each service to be committed, saved now and then. No packet waits for that.
//!
//! After a restart it can then still tell that nodes' disks were rolled back to before the last save.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use files::Mirrored;
use wire::ServiceId;
use wire::witness::Record;

use super::Routes;
use crate::kept_file::JsonFile;
use crate::time::stretched;

const BETWEEN_SAVES: Duration = Duration::from_secs(1);

type Positions = BTreeMap<ServiceId, Record>;

fn file(data: &Path) -> Mirrored {
    Mirrored::at(data.join("positions"))
}

/// A gateway that has restarted vouches for nothing, so one that has lost these only knows less.
pub(super) fn load(data: &Path) -> Positions {
    file(data).load().map(Option::unwrap_or_default).unwrap_or_else(|error| {
        tracing::error!("can't read how far services had come, by which old disks are noticed: {error}");
        Positions::new()
    })
}

pub(super) async fn keep_saved(routes: &Routes, mut saved: Positions) -> Result<Infallible> {
    let mut has_failed = false;
    loop {
        tokio::time::sleep(stretched(BETWEEN_SAVES, saved.len())).await;
        let (gateway, file, mut latest) = (routes.gateway.clone(), file(&routes.config.data), saved.clone());
        latest.extend(tokio::task::spawn_blocking(move || gateway.positions()).await?);
        // One that the table merely lacks may come back.
        routes.read(|table| latest.retain(|id, _| !table.has_removed(*id, 0)));
        save_changed(file, "how far services have come", latest, &mut saved, &mut has_failed).await?;
    }
}

/// Only the first of several failures in a row is logged.
pub(super) async fn save_changed<T: PartialEq + serde::Serialize + Send + 'static>(
    file: Mirrored,
    what: &str,
    latest: T,
    saved: &mut T,
    has_failed: &mut bool,
) -> Result<()> {
    if latest != *saved {
        match tokio::task::spawn_blocking(move || file.save(&latest).map(|()| latest)).await? {
            Ok(latest) => (*saved, *has_failed) = (latest, false),
            Err(_) if std::mem::replace(has_failed, true) => {}
            Err(error) => tracing::warn!("can't save {what}, and will try again: {error}"),
        }
    }
    Ok(())
}
