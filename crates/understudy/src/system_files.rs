//! Which tree of system files a command gives a service, and the wait for it.

use std::collections::BTreeSet;
use std::sync::{Mutex, PoisonError};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use control::client::{Cluster, Import};
use control::fleet::{Fleet, Service};
use image::BlobStore;
use indicatif::ProgressBar;
use model::bounds::{MOST_LETTERS, printable};
use model::{ProgramSpec, ServiceName};
use trees::Manifest;

use crate::operator::progress_bar;

const MOST_PATHS_SHOWN: usize = 5;

/// How a saved service goes on where the machines have other system files.
#[derive(Clone, Copy, clap::Args)]
pub struct OtherSystem {
    /// Go on with the system files that this cluster's machines have now, but for those that a program has opened
    // Lets a service go on where its system files are missing. Off because the program may then mix old and
    // new libraries. Turn it on if the command is refused for such a file. See journal/decisions/one-tree.md.
    #[arg(long)]
    pub refresh_system: bool,
    /// Do so though a program would lose files that it has moved or linked, or that are part of its database
    // Brings back what is left of a state that an earlier release has saved. Off because those files are gone for
    // good. Turn it on once you have seen their names. See journal/bugs/losses-with-a-warning.md.
    #[arg(long, requires = "refresh_system")]
    accept_lost_files: bool,
}

/// With no percent, the bar goes away.
pub fn show_progress(percent: Option<u8>) {
    static BAR: Mutex<Option<ProgressBar>> = Mutex::new(None);
    let mut bar = BAR.lock().unwrap_or_else(PoisonError::into_inner);
    let new = || progress_bar("copying system files".to_owned(), 100);
    match percent {
        Some(percent) => bar.get_or_insert_with(new).set_position(percent.into()),
        None => bar.take().iter().for_each(ProgressBar::finish_and_clear),
    }
}

/// Gives an update the tree that the primary's machine has had `since`, unless the service has an image or that tree.
pub async fn refresh(
    cluster: &Cluster,
    fleet: &Fleet,
    service: &Service,
    program: &mut ProgramSpec,
    since: Instant,
) -> Result<()> {
    if program.whole_base {
        return Ok(());
    }
    let advice = || {
        format!(
            "{0} has no primary whose system files it could get: see `understudy status {0}`",
            service.name
        )
    };
    let tree =
        cluster.capture_tree(fleet, fleet.health(service).primary().with_context(advice)?, since).await?;
    if program.tree.is_some() || cluster.details(fleet, service).await?.1.first_tree != Some(tree) {
        program.tree = Some(tree);
    }
    Ok(())
}

/// Passes on what the primary of an import has found out as it took another tree.
pub async fn warn_of_lost_files(cluster: &Cluster, name: ServiceName) {
    let read = async {
        let fleet = cluster.survey_patiently(name).await?;
        let Some(service) = fleet.service_named(name) else { return Ok(Vec::new()) };
        anyhow::Ok(cluster.logs(&fleet, service, 0).await?.bytes)
    };
    let Ok(log) = read.await else {
        return tell!("warning: can't tell whether {name} has all its files: see `understudy logs {name}`");
    };
    let log = String::from_utf8_lossy(&log);
    let is_warning =
        |line: &&str| line.ends_with(sandbox::CONTENTS_LOST) || line.ends_with(sandbox::LINK_KEPT);
    for line in log.lines().filter(is_warning) {
        tell!("warning: in {name}, {}", printable(line.trim_start_matches("understudy: "), MOST_LETTERS));
    }
}

/// An export has the system files that its program has opened or made its own, and only names the rest. Fails unless the cluster has
/// them all, or the service is to go on with a tree that one of its machines has had since the command `began`.
pub async fn settle_import(
    cluster: &Cluster,
    fleet: &Fleet,
    import: &mut Import,
    (system, began): (OtherSystem, Instant),
    blobs: &BlobStore,
) -> Result<()> {
    let refresh = system.refresh_system.then_some(began);
    if import.header.spec.program.whole_base || refresh.is_none() && import.header.tree.is_none() {
        return Ok(());
    }
    if system.refresh_system && !import.has_claimed_files {
        let lost = gather_claimed_files(import, blobs).context("can't tell which files it needs")?;
        ensure!(
            lost.is_empty() || system.accept_lost_files,
            "it was saved without files that its program has made its own, and would lose them: {}. Run this command on a \
             machine that has them at their first paths, or add --accept-lost-files",
            lost.join(", ")
        );
    }
    let header = &mut import.header;
    let mut trouble = anyhow::anyhow!("no node is up");
    for node in fleet.nodes.keys().copied().filter(|node| fleet.is_alive(*node)) {
        let found = match header.tree.filter(|_| refresh.is_none()) {
            Some(tree) => cluster
                .bring_tree(fleet, node, tree, blobs)
                .await
                .map(|lacking| (tree, lacking))
                .map_err(Into::into),
            None => cluster
                .capture_tree(fleet, node, refresh.unwrap_or_else(Instant::now))
                .await
                .map(|tree| (tree, Vec::new())),
        };
        match found {
            Err(error) => trouble = error,
            Ok((tree, lacking)) if lacking.is_empty() => {
                if header.tree.replace(tree) != Some(tree) {
                    header.spec.program.tree = Some(tree);
                }
                return Ok(());
            }
            Ok((tree, lacking)) => {
                let lacking = BTreeSet::from_iter(lacking);
                let paths = Manifest::open(tree, blobs)?.paths_of(|file| lacking.contains(&file))?;
                let shown = paths.iter().take(MOST_PATHS_SHOWN).map(|path| path.escape_ascii().to_string());
                bail!(
                    "no node that is up has {} of the system files that it began with, such as {}. Give \
                     --refresh-system to go on with this cluster's, for those that its program has not opened yet",
                    paths.len(),
                    Vec::from_iter(shown).join(", ")
                );
            }
        }
    }
    Err(trouble).context("can't look for its system files")
}

/// Adds those that this machine has to the import, and names the others.
fn gather_claimed_files(import: &mut Import, blobs: &BlobStore) -> Result<Vec<String>> {
    let mut file = tempfile::NamedTempFile::new()?;
    std::io::copy(&mut (import.snapshot)()?, &mut file)?;
    let claimed = sandbox::claimed_system_files(
        &import.header.spec.program,
        blobs,
        &image::snapshot::load(&[file.path()])?,
    )?;
    for blob in claimed.blobs {
        import.header.blobs.push((blob, blobs.open_blob(blob)?.size()));
    }
    Ok(claimed.lost)
}
