//! Keeping a `--keep` from being dropped, and an `--overwrite` that does nothing from passing for done.

use std::io::{self, Seek};

use anyhow::{Context, Result, ensure};
use control::client::Cluster;
use control::fleet::{Fleet, Service};
use image::{BlobStore, listing};
use model::{CopiedContent, CopiedFile, Override, ServiceName, ServiceSpec};

use crate::update::lacks_its_files;

/// An update that overtakes another brings that one's files too, but with only its own overrides.
pub async fn require_pending_keeps(
    cluster: &Cluster,
    fleet: &Fleet,
    service @ &Service { name, .. }: &Service,
    (old, new): (&ServiceSpec, &ServiceSpec),
) -> Result<()> {
    let is_dropped = |path: &&String| {
        new.overrides.of(path) != Some(Override::Keep) && !new.overrides.overwrites_by_name(path)
    };
    let dropped =
        String::from_iter(old.overrides.keep.iter().filter(is_dropped).map(|it| format!(" --keep {it}")));
    if dropped.is_empty() {
        return Ok(());
    }
    let is_finished = |fleet: &Fleet| fleet.health(service).revision() >= service.intent.revision;
    let is_over = match &service.history.previous_spec {
        // Its files were refused after the stop, and would come with any update but an undo.
        Some(previous) if lacks_its_files(fleet, service) => {
            cluster.spec(previous).await?.program.files() == new.program.files()
        }
        // Reports are late, so its nodes have the last word.
        _ => is_finished(fleet) || is_finished(&cluster.survey_patiently(name).await?),
    };
    ensure!(
        is_over,
        "{name} is left as it is, since its last change is unfinished, and was to keep some files: wait for that, or \
         add{dropped}"
    );
    Ok(())
}

/// For an update that brings no other files, and so overwrites none. Fails if a file that is named differs from the
/// one that was brought. To put it back would have each repeat of a command delete what was written since.
pub async fn require_as_brought(
    cluster: &Cluster,
    name: ServiceName,
    spec: &ServiceSpec,
    named: &[String],
    blobs: &BlobStore,
) -> Result<()> {
    // The last update has overwritten its own.
    let is_news = |path: &String| named.contains(path) && !spec.overrides.overwrites_by_name(path);
    for file in listing::unstow(&spec.program, blobs)?.copies.iter().filter(|it| is_news(&it.path)) {
        let path = &file.path;
        ensure!(
            is_as_brought(cluster, name, file, blobs)
                .await
                .with_context(|| format!("{path} is not overwritten"))?,
            "{path} has changed inside {name}, and is not overwritten, since this brings no other version than the \
             last update did. To put that back, use `understudy cp`"
        );
    }
    Ok(())
}

async fn is_as_brought(
    cluster: &Cluster,
    name: ServiceName,
    file: &CopiedFile,
    blobs: &BlobStore,
) -> Result<bool> {
    let CopiedContent::File { hash, .. } = file.content else { return Ok(true) };
    let mut archive = tempfile::tempfile()?;
    cluster.read_files(name, &file.path, &mut archive).await?;
    archive.rewind()?;
    let mut archive = tar::Archive::new(io::BufReader::new(archive));
    let found = archive.entries()?.next().context("the copy broke off")??;
    Ok(blobs.ingest(found, None)?.0 == hash)
}
