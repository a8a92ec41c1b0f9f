//! Which changes of its files a running program takes with no restart: those of its secrets, and of the paths that the
//! operator has named. Nothing tells settings, which it reads again, from code or tables, which it doesn't.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::Result;
use control::client::Cluster;
use control::fleet::{Fleet, Service};
use image::{BlobStore, listing};
use model::{CopiedFile, ProgramState, ServiceSpec};
use state::ContentHash;

/// More changed files than this are a release.
const MOST_PROPOSED: usize = 8;

/// For a spec that is otherwise ready to follow `old`. If their lists of files differ, both must be in `blobs`.
pub fn spare_restart(old: &ServiceSpec, new: &mut ServiceSpec, blobs: &BlobStore) -> Result<()> {
    let (before, rules) = (&old.program, new.file_rules());
    let is_new = |it: &&model::SecretFile| {
        !before.secrets.iter().any(|own| (&own.path, own.version) == (&it.path, it.version))
    };
    if let Some(kept) = new.program.secrets.iter().filter(is_new).find(|it| rules.keeps(&it.path)) {
        anyhow::bail!(
            "{} is under --keep, and so would not get the secret {}: name it with --release",
            kept.path,
            kept.name
        );
    }
    new.program.files_at_start = before.files_at_start;
    if new.program.listing == before.listing {
        return Ok(());
    }
    let (earlier, later) = (secrets_of(old), secrets_of(new));
    new.overrides.release = earlier.difference(&later).cloned().collect();
    let names_any = !(earlier.is_empty() && later.is_empty() && new.reload_paths.is_empty());
    if names_any && unnamed_changes(old, new, blobs)?.is_some_and(|paths| paths.is_empty()) {
        new.program.files_at_start = Some(before.files_for_restarts().0);
    } else if before.files_at_start.is_some() {
        // The new list itself may be the one that the program has started with.
        force_restart(old, new);
    }
    Ok(())
}

/// Has the step from `old` to `new` start the program anew, whatever their files are.
pub fn force_restart(old: &ServiceSpec, new: &mut ServiceSpec) {
    new.program.files_at_start =
        Some(ContentHash(blake3::hash(&old.program.files_for_restarts().0.0).into()));
}

/// Whether the undo of a reload must start the program, and needs no further word for that. One that has ended would
/// stay so, and one that keeps ending may never get as far as to handle the signal.
pub async fn undo_takes_a_start(
    cluster: &Cluster,
    (fleet, service): (&Fleet, &Service),
    spec: &ServiceSpec,
    allows_restart: bool,
) -> bool {
    match fleet.health(service).program() {
        _ if service.is_idle() => false,
        ProgramState::Exited(exit) => !(fleet.may_be_running(service) || spec.is_job && exit.status == 0),
        ProgramState::Running { restarts } => {
            cluster.primarys_details(fleet, service).await.is_some_and(|it| match allows_restart {
                true => it.has_just_ended || it.is_silent && *restarts > 0,
                false => it.has_just_ended && it.is_silent,
            })
        }
        _ => false,
    }
}

/// The options that would spare this update its restart, if only a few copies cause that.
pub fn options_to_add(old: &ServiceSpec, new: &ServiceSpec, blobs: &BlobStore) -> Option<String> {
    let mut spared = new.clone();
    spared.program.files_at_start = Some(old.program.files_for_restarts().0);
    let paths = old.same_program(&spared).then(|| unnamed_changes(old, new, blobs).ok()?)??;
    let is_outermost = |path: &&String| {
        !Path::new(path).ancestors().skip(1).any(|it| paths.contains(&*it.to_string_lossy()))
    };
    let option = |path: &String| Some(format!(" --reload-path {}", shlex::try_quote(path).ok()?));
    let options = Option::<Vec<_>>::from_iter(paths.iter().filter(is_outermost).map(option))?;
    (1..=MOST_PROPOSED).contains(&options.len()).then(|| options.concat())
}

fn secrets_of(spec: &ServiceSpec) -> BTreeSet<String> {
    spec.program.secrets.iter().map(|it| it.path.clone()).collect()
}

/// The paths that differ, and are neither a secret's nor under `--reload-path`. None if the image has changed.
fn unnamed_changes(
    old: &ServiceSpec,
    new: &ServiceSpec,
    blobs: &BlobStore,
) -> Result<Option<BTreeSet<String>>> {
    let [old_image, new_image] = [old, new].map(|it| it.program.image.as_ref().map(|image| &image.id));
    // A recovery may have gone on from a copy that never got the old list.
    if old_image != new_image || old.program.listing.is_some_and(|it| !blobs.contains(it)) {
        return Ok(None);
    }
    let mut sides = BTreeMap::<String, [Option<CopiedFile>; 2]>::new();
    for (side, spec) in [old, new].into_iter().enumerate() {
        for file in listing::unstow(&spec.program, blobs)?.copies {
            let files = sides.entry(file.path.clone()).or_default();
            files[side] = Some(CopiedFile { modified: 0, ..file });
        }
    }
    let secrets = &secrets_of(old) | &secrets_of(new);
    let is_named = |path: &String| {
        secrets.contains(path) || new.reload_paths.iter().any(|it| Path::new(path).starts_with(it))
    };
    Ok(Some(
        sides
            .into_iter()
            .filter(|(path, [before, after])| before != after && !is_named(path))
            .map(|it| it.0)
            .collect(),
    ))
}
