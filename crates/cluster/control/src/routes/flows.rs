//! The connections that a gateway carries, saved now and then. No packet waits for that.
//!
//! After a restart it can then still tell a client that only waits that its service has been replaced.

use std::convert::Infallible;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use files::Mirrored;
use gateway::OpenFlow;

use super::Routes;
use super::positions::save_changed;
use crate::kept_file::JsonFile;
use crate::time::stretched;

const BETWEEN_SAVES: Duration = Duration::from_secs(2);

fn file(data: &Path) -> Mirrored {
    Mirrored::at(data.join("connections"))
}

pub(super) fn load(data: &Path) -> Vec<OpenFlow> {
    file(data).load().map(Option::unwrap_or_default).unwrap_or_else(|error| {
        tracing::warn!("can't read which connections were open: {error}");
        Vec::new()
    })
}

pub(super) async fn keep_saved(routes: &Routes, mut saved: Vec<OpenFlow>) -> Result<Infallible> {
    let mut has_failed = false;
    loop {
        tokio::time::sleep(stretched(BETWEEN_SAVES, saved.len())).await;
        let (gateway, file) = (routes.gateway.clone(), file(&routes.config.data));
        let latest = tokio::task::spawn_blocking(move || gateway.open_flows()).await?;
        save_changed(file, "which connections are open", latest, &mut saved, &mut has_failed).await?;
    }
}
