//! Which changes of its files a running program takes with no restart.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use control::client::Cluster;
use control::fleet::{Fleet, Service};
use image::{BlobStore, listing};
use model::{CopiedContent, CopiedFile, ServiceSpec};
use state::ContentHash;

use crate::overrides::is_as_brought;

/// Each has to be read from the service.
const MOST_COMPARED: usize = 16;

/// What the old and the new spec have at each path where they differ.
type Changes = BTreeMap<String, [Option<CopiedFile>; 2]>;

/// For a spec that is otherwise ready to follow `old`. If their lists of files differ, both must be in `blobs`.
///
/// Secrets need no restart. With `--reload`, nor do other copies, unless they are code.
pub fn spare_restart(old: &ServiceSpec, new: &mut ServiceSpec, blobs: &BlobStore) -> Result<()> {
    let (before, rules) = (&old.program, new.file_rules());
    if let Some(kept) =
        new.program.secrets.iter().find(|it| rules.keeps(&it.path) && !before.secrets.contains(it))
    {
        anyhow::bail!(
            "{} is under --keep, and so would not get the secret {}: name it with --release",
            kept.path,
            kept.name
        );
    }
    if new.program.listing == before.listing {
        new.program.files_at_start = before.files_at_start;
        return Ok(());
    }
    let paths_of =
        |spec: &ServiceSpec| BTreeSet::from_iter(spec.program.secrets.iter().map(|it| it.path.clone()));
    let (earlier, later) = (paths_of(old), paths_of(new));
    new.overrides.release = earlier.difference(&later).cloned().collect();
    let (secrets, (at_start, _)) = (&earlier | &later, before.files_for_restarts());
    let is_live = (new.reload.is_some() || !secrets.is_empty())
        && changes(old, new, blobs)?.is_some_and(|changes| {
            changes
                .iter()
                .all(|(path, files)| secrets.contains(path) || new.reload.is_some() && !is_code(files))
        });
    new.program.files_at_start = match is_live {
        true => Some(at_start),
        // The new list itself may be the one that the program has started with.
        false => before.files_at_start.map(|it| ContentHash(blake3::hash(&it.0).into())),
    };
    Ok(())
}

/// After [`spare_restart`]: nor is one needed for files that the service has already, as after a `cp`.
/// Says whether the program then goes on.
pub async fn spare_needless_restart(
    cluster: &Cluster,
    (fleet, service): (&Fleet, &Service),
    old: &ServiceSpec,
    new: &mut ServiceSpec,
    blobs: &BlobStore,
) -> bool {
    if old.same_program(new) || !fleet.may_be_running(service) {
        return true;
    }
    let mut spared = new.clone();
    spared.program.files_at_start = Some(old.program.files_for_restarts().0);
    let compare = async {
        ensure!(old.same_program(&spared) && fleet.require_known_options(service.name, &spared).is_ok());
        let changes = changes(old, new, blobs)?.filter(|it| it.len() <= MOST_COMPARED);
        for files in changes.ok_or(anyhow::anyhow!("too much has changed"))?.values() {
            let [Some(before), Some(after @ CopiedFile { content: CopiedContent::File { .. }, .. })] = files
            else {
                anyhow::bail!("more than contents have changed");
            };
            ensure!(
                !is_code(files)
                    && (before.mode, before.uid, before.gid) == (after.mode, after.uid, after.gid)
            );
            ensure!(is_as_brought(cluster, service.name, after, blobs).await?);
        }
        Ok(())
    };
    compare.await.map(|()| *new = spared).is_ok()
}

/// None if the image has changed.
fn changes(old: &ServiceSpec, new: &ServiceSpec, blobs: &BlobStore) -> Result<Option<Changes>> {
    let [old_image, new_image] = [old, new].map(|it| it.program.image.as_ref().map(|image| &image.id));
    // A recovery may have gone on from a copy that never got the old list.
    if old_image != new_image || old.program.listing.is_some_and(|it| !blobs.contains(it)) {
        return Ok(None);
    }
    let mut changes = Changes::new();
    for (side, spec) in [old, new].into_iter().enumerate() {
        for file in listing::unstow(&spec.program, blobs)?.copies {
            let files = changes.entry(file.path.clone()).or_default();
            files[side] = Some(CopiedFile { modified: 0, ..file });
        }
    }
    changes.retain(|_, [before, after]| before != after);
    Ok(Some(changes))
}

/// A program that has it loaded would go on with the old one.
fn is_code(files: &[Option<CopiedFile>; 2]) -> bool {
    files.iter().flatten().any(|CopiedFile { path, mode, content, .. }| {
        let is_library =
            path.ends_with(".so") || path.contains(".so.") || operations::is_jar(path.as_bytes());
        matches!(content, CopiedContent::File { .. }) && mode & 0o111 != 0 || is_library
    })
}
