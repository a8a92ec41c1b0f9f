//! The options that say which files an update may change. No `--keep` may be dropped unnoticed, and no `--overwrite`
//! that does nothing may pass for done.

use std::collections::BTreeSet;
use std::io::{self, Seek};

use anyhow::{Context, Result, ensure};
use control::client::Cluster;
use control::fleet::{Fleet, Service};
use image::{BlobStore, listing};
use model::{CopiedContent, CopiedFile, NamedPaths, Overrides, ServiceName, ServiceSpec};

use crate::program::parse_path;
use crate::update::lacks_its_files;

const NONE: &str = "none";

#[derive(clap::Args)]
pub struct PathOptions {
    /// Let updates change this file or folder though the program has written files; saved, and repeatable.
    /// `none` forgets the earlier ones
    #[arg(long, value_name = "PATH", value_parser = parse_absolute_or_none)]
    release: Vec<String>,
    /// Have updates leave this file or folder as it is, whatever they bring there; saved, and repeatable.
    /// `none` forgets the earlier ones
    #[arg(long, value_name = "PATH", value_parser = parse_absolute_or_none)]
    keep: Vec<String>,
}

impl PathOptions {
    /// A path that is named leaves the other list. One that both options name is kept.
    pub fn apply_to(&self, NamedPaths { release, keep }: &mut NamedPaths) {
        let name = |given: &[String], own: &mut BTreeSet<String>, other: &mut BTreeSet<String>| {
            add_paths(given, own);
            other.retain(|it| !given.contains(it));
        };
        name(&self.release, release, keep);
        name(&self.keep, keep, release);
    }
}

/// `none` forgets the earlier ones.
pub fn add_paths(given: &[String], saved: &mut BTreeSet<String>) {
    if given.iter().any(|it| it == NONE) {
        saved.clear();
    }
    saved.extend(given.iter().filter(|it| *it != NONE).cloned());
}

/// Those of `update` and `apply`.
#[derive(clap::Args)]
pub struct OverrideOptions {
    #[command(flatten)]
    pub paths: PathOptions,
    /// Change this file, or those in this folder, this once and whatever the program has written; repeatable
    #[arg(long, value_name = "PATH", value_parser = parse_absolute)]
    pub overwrite: Vec<String>,
}

impl OverrideOptions {
    /// For a spec that follows `old`. Files that are not brought again stay under the overrides that they came with.
    pub fn apply_to(&self, old: &ServiceSpec, new: &mut ServiceSpec, lacks_its_files: bool) {
        let are_needed =
            new.program.files() != old.program.files() || !self.overwrite.is_empty() && lacks_its_files;
        // Of two that are typed together the safer counts, and a new --keep goes before an earlier --overwrite.
        let is_newly_kept = |path: &String| {
            self.paths.keep.contains(path)
                || new.named_paths.keep.contains(path) && !old.named_paths.keep.contains(path)
        };
        let overwrite = self.overwrite.iter().filter(|path| !is_newly_kept(path)).cloned().collect();
        new.overrides =
            if are_needed { Overrides::new(overwrite, &new.named_paths) } else { old.overrides.clone() };
        // Leave that was given once must not outlast a refusal, since the program has gone on writing.
        let has_lapsed = lacks_its_files && !are_needed;
        new.overrides.overwrite.retain(|path| !(has_lapsed || is_newly_kept(path)));
    }
}

pub fn parse_absolute_or_none(text: &str) -> Result<String, &'static str> {
    if text == NONE { Ok(text.to_owned()) } else { parse_absolute(text) }
}

fn parse_absolute(text: &str) -> Result<String, &'static str> {
    let names = Vec::from_iter(text.split('/').filter(|name| !matches!(*name, "" | ".")));
    match text.starts_with('/') && !names.contains(&"..") {
        true => parse_path(&format!("/{}", names.join("/"))),
        false => Err("give the path from the root of the service's files, such as /app/data"),
    }
}

/// An update that overtakes another brings that one's files too, but by its own rules.
pub async fn require_pending_keeps(
    cluster: &Cluster,
    fleet: &Fleet,
    service @ &Service { name, .. }: &Service,
    (old, new): (&ServiceSpec, &ServiceSpec),
) -> Result<()> {
    let [before, after] = [old, new].map(ServiceSpec::file_rules);
    let is_dropped = |path: &&String| !after.keeps(path) && !after.overwrites_by_name(path);
    let dropped =
        String::from_iter(before.named.keep.iter().filter(is_dropped).map(|it| format!(" --keep {it}")));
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
    let rules = spec.file_rules();
    let is_news = |path: &String| named.contains(path) && !rules.overwrites_by_name(path);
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
