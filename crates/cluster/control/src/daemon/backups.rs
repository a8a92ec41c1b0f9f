//! The control plane's part in `backup`. What `restore` needs is in `admission` and `recovery`.

use axum::Json;
use axum::extract::State;
use wire::{ServiceId, ServiceName};

use super::api::Api;
use crate::api::LastBackup;
use crate::https::Failure;
use crate::store::{self, keys};

/// A backup by hand leaves the interval at which they are expected.
pub async fn note(
    State(api): State<Api>,
    Json((name, backup)): Json<(ServiceName, LastBackup)>,
) -> Result<Json<()>, Failure> {
    let view = api.view().await?;
    let every = backup.every.or_else(|| view.mirror.borrow().backups.get(&name)?.every);
    let write = store::put(&keys::BACKUPS.key(name), &LastBackup { every, ..backup });
    if view.mirror.borrow().fleet.service_named(name).is_some() {
        view.session.transact(Vec::new(), vec![write]).await?;
    }
    Ok(Json(()))
}

pub async fn removed_among(
    State(api): State<Api>,
    Json(mut services): Json<Vec<ServiceId>>,
) -> Result<Json<Vec<ServiceId>>, Failure> {
    let view = api.view().await?;
    services.retain(|id| view.mirror.borrow().registry.listing.has_removed(*id, 1));
    Ok(Json(services))
}
