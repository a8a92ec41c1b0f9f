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
        if latest == saved {
            continue;
        }
        match tokio::task::spawn_blocking(move || file.save(&latest).map(|()| latest)).await? {
            Ok(latest) => (saved, has_failed) = (latest, false),
            Err(_) if std::mem::replace(&mut has_failed, true) => {}
            Err(error) => {
                tracing::warn!("can't save how far services have come, and will try again: {error}")
            }
        }
    }
}
