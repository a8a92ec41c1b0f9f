//! `understudy apply`

use std::collections::{BTreeMap, btree_map};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use control::api::Course;
use control::client::{Cluster, Launch};
use control::fleet::{Fleet, Scope, Service, SpecDigest};
use control::home::Home;
use image::BlobStore;
use model::NamedPaths;
use wire::{ServiceName, ServiceSpec};

use crate::differences::differences;
use crate::fleet_file::{self, Line};
use crate::lifecycle::Grace;
use crate::operator::{print_json, progress_bar, with_cluster};
use crate::overrides::OverrideOptions;
use crate::program::{Inputs, scratch_blobs};
use crate::references::{Reference, ReferenceKeys};
use crate::rollout::{Pace, Place, Rollout, Step, require_no_restart};
use crate::run::ServiceOptions;
use crate::secrets::Secrets;
use crate::text_file::read_lines;
use crate::update::{fetch_listings, keep_unchanged_files, keep_unchanged_options, lacks_its_files};
use crate::{files_id, reloads, system_files};

/// Run the services in a file that don't exist yet, and update those whose lines have changed
#[derive(clap::Args)]
#[command(after_help = "\
Each line of the file is what would follow `understudy run`, with the command after --. Words are quoted and
lines are continued as in a shell, but nothing is expanded or redirected:

  # Comments and empty lines are skipped.
  kv    --reserve 1G -- redis-server --protected-mode no
  depot --copy ./dispatch:/bin/dispatch -- dispatch

Nothing is changed unless every line is accepted. Updates then go in the file's order: a canary, and then growing
batches, each of which must stay healthy. They stop at the first failure. A program that has failed gets its old options
back if it has exited, or has had no client.")]
pub struct Arguments {
    /// The file, or - for standard input
    #[arg(long, short)]
    file: PathBuf,
    /// Show each difference and who would restart, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Show the values of the variables that differ, which may be secret
    #[arg(long, requires = "dry_run")]
    show_env: bool,
    /// With --dry-run: print an array, with an object for each line of the file
    #[arg(long, requires = "dry_run")]
    json: bool,
    /// Let it end running programs, which lose their memory and connections
    // Lets a new command, variable or file take effect. Off because one slip in the file could end every
    // program. Turn it on once --dry-run shows what you meant. See journal/decisions/rollouts.md.
    #[arg(long)]
    allow_restart: bool,
    /// Give each service without an image the system files that its primary's machine has now
    // Brings in patches and new packages. Off because it restarts the program on other libraries. Turn it on
    // after the nodes were patched. See journal/decisions/one-tree.md.
    #[arg(long)]
    refresh_system: bool,
    #[command(flatten)]
    overrides: OverrideOptions,
    #[command(flatten)]
    grace: Grace,
    #[command(flatten)]
    pace: Pace,
}

struct Entry {
    /// The file and line, for messages.
    place: String,
    options: ServiceOptions,
    /// Its `--files`, if it has that. The spec is then known only once the cluster has been asked.
    files: Option<String>,
    /// The spec lacks their variables until then too.
    references: Vec<Reference>,
    spec: ServiceSpec,
}

impl Entry {
    fn step<'a>(&'a self, service: &'a Service, old: &'a ServiceSpec) -> Step<'a> {
        Step {
            place: Place(Some(&self.place)),
            service,
            old,
            new: &self.spec,
            reserve: self.options.to_launch(&self.spec).reserve,
        }
    }
}

type Specs = BTreeMap<SpecDigest, ServiceSpec>;
type Services<'a> = BTreeMap<ServiceName, &'a Service>;

#[derive(Default)]
struct Plan<'a> {
    launches: Vec<Launch<'a>>,
    outdated: Vec<Step<'a>>,
    unchanged: Vec<Step<'a>>,
    /// These were placed by a command that may have been cut short.
    abandoned: Vec<(&'a String, &'a Service)>,
}

pub fn main(home: &Home, arguments: Arguments) -> Result<()> {
    let ((blobs, _folder), mut inputs) = (scratch_blobs()?, Inputs::default());
    let mut entries = read(&arguments.file, &mut inputs, &blobs)?;
    let Arguments { dry_run, allow_restart, grace, pace, .. } = arguments;
    with_cluster(home, async |cluster| {
        let fleet = &cluster.fleet(Scope::All).await?;
        let old_specs = compare(cluster, fleet, &mut entries, &arguments, &mut inputs, &blobs).await?;
        let plan @ Plan { launches, outdated, unchanged, abandoned } =
            &sort_out(fleet, &entries, &old_specs)?;
        let rollout = Rollout {
            cluster,
            fleet,
            steps: outdated,
            unchanged,
            pace,
            grace,
            allows_restart: allow_restart,
            course: Course::Forward,
            blobs: &blobs,
        };
        let place_of = |name: &str| {
            entries.iter().find(|it| it.options.name.as_str() == name).map(|it| it.place.clone())
        };
        // A refusal that is about one service begins with its name.
        let with_place =
            |refusal: anyhow::Error| match refusal.to_string().split(' ').next().and_then(place_of) {
                Some(place) => refusal.context(place),
                None => refusal,
            };
        if dry_run {
            show(cluster, fleet, plan, &arguments, &blobs).await?;
        } else {
            if !allow_restart {
                require_no_restart(fleet, outdated, "--dry-run shows why, and ", &blobs)?;
            }
            await_discarding(cluster, abandoned).await?;
        }
        // With no update before it, their admission itself is the first change.
        let is_free = |it: &&Launch| !dry_run || abandoned.iter().all(|(_, service)| service.name != it.name);
        let tried = Vec::from_iter(launches.iter().filter(is_free));
        if !tried.is_empty() && (dry_run || !outdated.is_empty()) {
            cluster.try_launch(&tried).await.map_err(with_place)?;
        }
        rollout.rehearse().await?;
        if dry_run {
            return Ok(());
        }
        rollout.run(", and none started").await?;
        let progress = progress_bar("starting".to_owned(), launches.len() as u64);
        let mut failures = Vec::new();
        let launched = cluster.launch(launches, &blobs, |(name, outcome)| {
            progress.set_message(name.to_string());
            progress.inc(1);
            failures.extend(outcome.err().map(|error| (name, error)));
        });
        launched.await.map_err(with_place)?;
        progress.finish_and_clear();

        let (started, unchanged) = (launches.len() - failures.len(), unchanged.len());
        let updated =
            if outdated.is_empty() { String::new() } else { format!("{} updated, ", outdated.len()) };
        say!("{started} started, {updated}{unchanged} unchanged");
        if let Some((name, error)) = failures.first() {
            let place = place_of(name.as_str()).unwrap_or_default();
            bail!("{} failed. The first was {place}: {error:#}", failures.len())
        } else if pace.healthy_for.is_none() || launches.is_empty() {
            return Ok(());
        }
        let now = cluster.fleet(Scope::All).await?;
        let new = Services::from_iter(
            now.services.values().filter(|it| !fleet.services.contains_key(&it.id)).map(|it| (it.name, it)),
        );
        let steps = entries.iter().filter_map(|entry| {
            Some(entry.step(new.get(&entry.options.name).filter(|it| !it.is_staged())?, &entry.spec))
        });
        rollout.await_health(&Vec::from_iter(steps)).await
    })
}

fn read(file: &Path, inputs: &mut Inputs, blobs: &BlobStore) -> Result<Vec<Entry>> {
    let entry = |(place, Line { files, env_ref: references, service: options }): (String, Line)| {
        let spec = files
            .is_none()
            .then(|| options.to_spec(inputs, blobs))
            .transpose()
            .with_context(|| place.clone())?;
        Ok(Entry { place, options, files, references, spec: spec.unwrap_or_default() })
    };
    fleet_file::parse(&read_lines(file)?, file)?.into_iter().map(entry).collect()
}

/// Finds what each `--files` and `--env-ref` stands for, and keeps a line from counting as changed for what means nothing, such as its
/// files' times. Gives the specs that the lines differed from.
async fn compare(
    cluster: &Cluster,
    fleet: &Fleet,
    entries: &mut [Entry],
    Arguments { overrides, refresh_system, .. }: &Arguments,
    inputs: &mut Inputs,
    blobs: &BlobStore,
) -> Result<Specs> {
    let running =
        Services::from_iter(fleet.services.values().filter(|it| !it.is_pending()).map(|it| (it.name, it)));
    let (mut differing, mut secrets) = (Vec::new(), Secrets::new(cluster, blobs));
    for entry in entries {
        overrides.paths.apply_to(&mut entry.spec.named_paths);
        let (place, name) = (&entry.place, entry.options.name);
        match running.get(&name) {
            Some(service)
                if service.spec != SpecDigest::of(&entry.spec)
                    || !entry.references.is_empty()
                    || !entry.options.secrets(&[]).is_empty()
                    || *refresh_system
                    || !overrides.overwrite.is_empty() =>
            {
                differing.push((*service, entry))
            }
            None if !entry.references.is_empty() => bail!(
                "{place}: there is no {name} to have the value of --env-ref {}: give it with --env or --env-file, as \
                 `understudy spec --show-env` does",
                entry.references[0].variable
            ),
            _ => {
                ensure!(
                    entry.files.is_none(),
                    "{place}: there is no {name} to have those --files: name them with --image or --copy"
                );
                secrets
                    .lay(&entry.options.secrets(&[]), None, &mut entry.spec)
                    .await
                    .with_context(|| place.clone())?
            }
        }
    }
    let old_specs = cluster.specs(differing.iter().map(|(service, _)| *service)).await?;
    let pairs = differing.iter().map(|(service, entry)| (*service, &old_specs[&service.spec], &entry.spec));
    fetch_listings(cluster, fleet, pairs, blobs).await;
    // Many services go from one list of files to the same other.
    let (began, mut listings) = (Instant::now(), BTreeMap::new());
    let keys = ReferenceKeys::of(cluster).await?;
    for (service, Entry { place, options, files, references, spec }) in differing {
        let old = &old_specs[&service.spec];
        let compared = async {
            if let Some(id) = files {
                let holder = spec_with_files(cluster, (fleet, service), old, id, blobs).await?;
                *spec = options.spec_around(options.program.with_files_of(&holder.program, inputs)?)?;
            }
            keys.resolve(cluster, (service, &old.program), references, &mut spec.program).await?;
            // Only `start` and `stop --staged` move an address.
            (spec.program.tree, spec.program.is_staged) = (old.program.tree, old.program.is_staged);
            if *refresh_system {
                system_files::refresh(cluster, fleet, service, &mut spec.program, began).await?;
            }
            if let Some(listing) = spec.program.listing.filter(|_| files.is_some() && !spec.same_program(old))
            {
                cluster.fetch_blob(fleet, service, listing, blobs).await?;
            }
            secrets.lay(&options.secrets(&old.program.secrets), Some((fleet, service, old)), spec).await?;
            match listings.entry((old.program.listing, spec.program.listing)) {
                btree_map::Entry::Occupied(known) => spec.program.listing = *known.get(),
                btree_map::Entry::Vacant(unknown) => {
                    keep_unchanged_files(cluster, fleet, service, old, spec, blobs).await?;
                    unknown.insert(spec.program.listing);
                }
            }
            anyhow::Ok(())
        };
        compared.await.with_context(|| place.clone())?;
        keep_unchanged_options(old, spec);
        // A line that lacks a --keep doesn't give up the data under it, nor one without a --grace the time to save that.
        spec.grace = spec.grace.or(old.grace);
        spec.named_paths = NamedPaths { keep: old.named_paths.keep.clone(), ..NamedPaths::default() };
        [&options.paths, &overrides.paths].into_iter().for_each(|it| it.apply_to(&mut spec.named_paths));
        overrides.apply_to(old, spec, lacks_its_files(fleet, service));
        reloads::spare_restart(old, spec, blobs).with_context(|| place.clone())?;
    }
    Ok(old_specs)
}

/// Its own, or the one before, so that an earlier output of `spec` takes it back.
async fn spec_with_files(
    cluster: &Cluster,
    (fleet, service): (&Fleet, &Service),
    own: &ServiceSpec,
    id: &str,
    blobs: &BlobStore,
) -> Result<ServiceSpec> {
    let has_them = async |ServiceSpec { program, .. }: &ServiceSpec| {
        let is_exact = files_id::exact(program).as_deref() == Some(id);
        anyhow::Ok(
            is_exact
                || files_id::lasting(cluster, (fleet, service), program, blobs).await?.as_deref() == Some(id),
        )
    };
    if has_them(own).await? {
        return Ok(own.clone());
    } else if let Some(previous) = &service.history.previous_spec {
        let previous = cluster.spec(previous).await?;
        if has_them(&previous).await? {
            return Ok(previous);
        }
    }
    bail!("{0} has other --files by now: see `understudy spec {0}`, or use --image or --copy", service.name)
}

async fn show(
    cluster: &Cluster,
    fleet: &Fleet,
    plan: &Plan<'_>,
    &Arguments { show_env, json, .. }: &Arguments,
    blobs: &BlobStore,
) -> Result<()> {
    let mut effects = Vec::new();
    for outdated @ Step { service, old, new: spec, reserve, .. } in &plan.outdated {
        let effect = match () {
            () if outdated.restarts(fleet) => {
                ("restart", "would restart, and lose its memory and connections")
            }
            () if outdated.reloads() => ("reload", "would get new files, with no restart"),
            () if old.same_program(spec) || service.is_idle() => {
                ("update", "would be updated, with no restart")
            }
            () => ("update-and-start", "would be updated, and start again"),
        };
        if let Some(listing) = old.program.listing.filter(|it| Some(*it) != spec.program.listing) {
            cluster.fetch_blob(fleet, service, listing, blobs).await?;
        }
        let lines = differences((old, service.reserve), (spec, *reserve), show_env, blobs)?;
        effects.push((service.name, effect, lines));
    }
    effects.extend(plan.launches.iter().map(|launch| (launch.name, ("start", "would start"), Vec::new())));
    if json {
        effects.extend(plan.unchanged.iter().map(|it| (it.service.name, ("none", ""), Vec::new())));
        let object = |(name, (effect, _), lines)| serde_json::json!({"name": name, "effect": effect, "differences": lines});
        return print_json(&Vec::from_iter(effects.into_iter().map(object)));
    }
    for (name, (_, effect), lines) in effects {
        say!("{name} {effect}");
        lines.iter().for_each(|line| say!("  {line}"));
    }
    let restarts = plan.outdated.iter().filter(|it| it.restarts(fleet)).count();
    let [new, updated, unchanged] = [plan.launches.len(), plan.outdated.len(), plan.unchanged.len()];
    say!("{new} to start, {updated} to update ({restarts} with a restart), {unchanged} unchanged");
    Ok(())
}

fn sort_out<'a>(fleet: &'a Fleet, entries: &'a [Entry], old_specs: &'a Specs) -> Result<Plan<'a>> {
    let existing: Services = fleet.services.values().map(|service| (service.name, service)).collect();
    let mut plan = Plan::default();
    for entry @ Entry { place, options, spec, .. } in entries {
        let launch @ Launch { name, address, .. } = options.to_launch(spec);
        match existing.get(&name) {
            None => plan.launches.push(launch),
            Some(service) if service.is_pending() => {
                ensure!(
                    !service.placement.standing.is_import,
                    "{place}: {name} is being imported: try again later"
                );
                plan.abandoned.push((place, *service));
                plan.launches.push(launch);
            }
            Some(service) => {
                fleet.require_latest(service).with_context(|| place.clone())?;
                ensure!(
                    address.is_none_or(|address| address == service.address),
                    "{place}: {name} is at {}, and can move only by `understudy export` and `import`",
                    service.address
                );
                let step = entry.step(service, old_specs.get(&service.spec).unwrap_or(spec));
                if step.is_done(fleet) { &mut plan.unchanged } else { &mut plan.outdated }.push(step);
            }
        }
    }
    Ok(plan)
}

async fn await_discarding(cluster: &Cluster, abandoned: &[(&String, &Service)]) -> Result<()> {
    for (place, service @ Service { name, .. }) in abandoned {
        ensure!(
            cluster.is_discarded(service).await?,
            "{place}: {name} has been started by another command: see `understudy status {name}`, and try again"
        );
    }
    Ok(())
}
