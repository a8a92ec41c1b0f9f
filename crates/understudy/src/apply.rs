//! `understudy apply`

use std::collections::{BTreeMap, btree_map};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use control::client::{Cluster, Launch, PROBATION};
use control::fleet::{Fleet, Scope, Service, SpecDigest};
use control::home::Home;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use image::BlobStore;
use model::ProgramState;
use wire::{ProgramSpec, ServiceSpec};

use crate::differences::differences;
use crate::images::Images;
use crate::lifecycle::Grace;
use crate::operator::{progress_bar, with_cluster};
use crate::program::{ProgramOptions, scratch_blobs};
use crate::run::ServiceOptions;
use crate::text_file::read_lines;
use crate::update::{
    OverrideOptions, check_options, keep_unchanged_files, keep_unchanged_options, lacks_its_files, update,
};
use crate::{fleet_file, system_files};

const CHECKS_AT_ONCE: usize = 16;
/// A program that was restarted, and has run for this long since, is not failing over and over.
const SETTLED: Duration = Duration::from_secs(60);

/// Run the services in a file that don't exist yet, and update those whose lines have changed
#[derive(clap::Args)]
#[command(after_help = "\
Each line of the file is what would follow `understudy run`, with the command after --. Words are quoted and
lines are continued as in a shell, but nothing is expanded or redirected:

  # Comments and empty lines are skipped.
  kv    --reserve 1G -- redis-server --protected-mode no
  depot --copy ./dispatch:/bin/dispatch -- dispatch

Nothing is changed unless every line is accepted. Updates then go a few at a time, in the file's order,
and stop at the first that fails.")]
pub struct Arguments {
    /// The file, or - for standard input
    #[arg(long, short)]
    file: PathBuf,
    /// Show each difference and who would restart, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Let it end running programs, which lose their memory and connections
    #[arg(long)]
    allow_restart: bool,
    /// Give each service without an image the system files that its primary's machine has now
    #[arg(long)]
    refresh_system: bool,
    #[command(flatten)]
    overrides: OverrideOptions,
    /// How many services to update at once
    #[arg(long, value_name = "COUNT", default_value = "4")]
    parallel: std::num::NonZeroUsize,
    #[command(flatten)]
    grace: Grace,
}

struct Entry {
    /// The file and line, for messages.
    place: String,
    options: ServiceOptions,
    spec: ServiceSpec,
}

type Specs = BTreeMap<SpecDigest, ServiceSpec>;

#[derive(Default)]
struct Plan<'a> {
    launches: Vec<Launch<'a>>,
    outdated: Vec<Outdated<'a>>,
    unchanged: Vec<(&'a Entry, &'a Service)>,
    /// These were placed by a command that may have been cut short.
    abandoned: Vec<(&'a String, &'a Service)>,
}

struct Outdated<'a> {
    entry: &'a Entry,
    service: &'a Service,
    old: &'a ServiceSpec,
}

impl Outdated<'_> {
    fn restarts(&self, fleet: &Fleet) -> bool {
        !self.old.same_program(&self.entry.spec) && fleet.may_be_running(self.service)
    }
}

pub fn main(home: &Home, arguments: Arguments) -> Result<()> {
    let (blobs, _folder) = scratch_blobs()?;
    let mut entries = read(&arguments.file, &blobs)?;
    with_cluster(home, async |cluster| {
        let fleet = cluster.fleet(Scope::All).await?;
        let old_specs = disregard_trifles(cluster, &fleet, &mut entries, &arguments, &blobs).await?;
        let plan = sort_out(&fleet, &entries, &old_specs)?;
        if arguments.dry_run {
            show(cluster, &fleet, &plan, &blobs).await?;
            return check(cluster, &fleet, &plan, &blobs).await;
        } else if !arguments.allow_restart {
            require_no_restart(&fleet, &plan.outdated)?;
        }
        check(cluster, &fleet, &plan, &blobs).await?;
        let Plan { launches, outdated, unchanged, abandoned } = plan;
        remove_abandoned(cluster, &abandoned).await?;
        update_all(cluster, &outdated, &arguments, &blobs).await?;
        let progress = progress_bar("starting".to_owned(), launches.len() as u64);
        let mut failures = Vec::new();
        let launched = cluster.launch(&launches, &blobs, |(name, outcome)| {
            progress.set_message(name.to_string());
            progress.inc(1);
            failures.extend(outcome.err().map(|error| (name, error)));
        });
        let place_of = |name: &str| {
            entries.iter().find(|it| it.options.name.as_str() == name).map(|it| it.place.clone())
        };
        launched.await.map_err(|refusal| {
            // A refusal that is about one service begins with its name.
            match refusal.to_string().split(' ').next().and_then(place_of) {
                Some(place) => refusal.context(place),
                None => refusal,
            }
        })?;
        progress.finish_and_clear();

        let (started, unchanged) = (launches.len() - failures.len(), unchanged.len());
        let updated =
            if outdated.is_empty() { String::new() } else { format!("{} updated, ", outdated.len()) };
        println!("{started} started, {updated}{unchanged} unchanged");
        let Some((name, error)) = failures.first() else { return Ok(()) };
        let place = place_of(name.as_str()).unwrap_or_default();
        bail!("{} failed. The first was {place}: {error:#}", failures.len())
    })
}

fn read(file: &Path, blobs: &BlobStore) -> Result<Vec<Entry>> {
    let (mut entries, mut images) = (Vec::new(), Images::default());
    // Files run the same program many times over, and its copies are slow to list.
    let mut last_program: Option<(ProgramOptions, ProgramSpec)> = None;
    for (place, options) in fleet_file::parse(&read_lines(file)?, file)? {
        let program = match last_program.take() {
            Some((same, program)) if same == options.program => program,
            _ => options.program_spec(&mut images, blobs).with_context(|| place.clone())?,
        };
        last_program = Some((options.program.clone(), program.clone()));
        let spec = options.to_spec(program).with_context(|| place.clone())?;
        entries.push(Entry { place, spec, options });
    }
    Ok(entries)
}

/// Updates that are under way when one fails are seen through.
async fn update_all(
    cluster: &Cluster,
    entries: &[Outdated<'_>],
    &Arguments { parallel, grace, allow_restart, .. }: &Arguments,
    blobs: &BlobStore,
) -> Result<()> {
    let progress = progress_bar("updating".to_owned(), entries.len() as u64);
    let update_one = async |planned @ Outdated { entry: Entry { place, options, spec }, .. }: &Outdated| {
        let Launch { name, reserve, .. } = options.to_launch(spec);
        let survey = cluster.survey_with_record(name).await?;
        let (fleet, service) = (&survey.fleet, survey.service(name)?);
        // Another command may have changed or started it since the plan was made.
        let old = &cluster.spec(&service.spec).await?;
        ensure!(
            allow_restart || !Outdated { service, old, ..*planned }.restarts(fleet),
            "{place}: {name} would restart by now, which takes --allow-restart"
        );
        // A moment ago its update seemed to be under way.
        let is_recorded = (&service.spec, service.reserve) == (&SpecDigest::of(spec), reserve);
        let is_made = is_recorded && fleet.health(service).revision() == service.intent.revision;
        let failure = || format!("{place}: {name} has failed since its update: see `understudy logs {name}`");
        ensure!(!is_made || !has_failed(fleet, service), failure());
        let updated = update(cluster, fleet, service, spec.clone(), reserve, grace, blobs);
        updated.await.with_context(|| place.clone())?;
        // The command that began it was cut short, so nobody has watched its program start.
        if is_recorded {
            tokio::time::sleep(PROBATION).await;
            let survey = cluster.survey_with_record(name).await?;
            ensure!(!has_failed(&survey.fleet, survey.service(name)?), failure());
        }
        progress.inc(1);
        Ok(())
    };
    // The first goes alone: what is wrong with one line is likely to be wrong with all.
    let (first, rest) = entries.split_at(entries.len().min(1));
    for batch in [first].into_iter().chain(rest.chunks(parallel.get())) {
        if let Some(error) = join_all(batch.iter().map(update_one)).await.into_iter().find_map(Result::err) {
            let done = progress.position();
            progress.finish_and_clear();
            bail!("stopped with {done} of {} updated, and none started. {error:#}", entries.len());
        }
    }
    progress.finish_and_clear();
    Ok(())
}

/// Keeps a line from counting as changed for what means nothing, such as its files' times. Gives the specs that
/// the lines differed from.
async fn disregard_trifles(
    cluster: &Cluster,
    fleet: &Fleet,
    entries: &mut [Entry],
    Arguments { overrides, refresh_system, .. }: &Arguments,
    blobs: &BlobStore,
) -> Result<Specs> {
    let running = fleet.services.values().filter(|service| !service.is_pending());
    let running: BTreeMap<_, _> = running.map(|service| (service.name, service)).collect();
    let began = Instant::now();
    // Many services go from one list of files to the same other.
    let (mut listings, mut old_specs) = (BTreeMap::new(), Specs::new());
    for Entry { place, options, spec } in entries {
        let wanted = SpecDigest::of(spec);
        let Some(service) = running.get(&options.name).filter(|it| it.spec != wanted || *refresh_system)
        else {
            continue;
        };
        if !old_specs.contains_key(&service.spec) {
            old_specs.insert(service.spec.clone(), cluster.spec(&service.spec).await?);
        }
        let old = &old_specs[&service.spec];
        spec.program.tree = old.program.tree;
        if *refresh_system {
            let refreshed = system_files::refresh(cluster, fleet, service, &mut spec.program, began).await;
            refreshed.with_context(|| place.clone())?;
        }
        match listings.entry((old.program.listing, spec.program.listing)) {
            btree_map::Entry::Occupied(known) => spec.program.listing = *known.get(),
            btree_map::Entry::Vacant(unknown) => {
                let kept = keep_unchanged_files(cluster, fleet, service, old, spec, blobs).await;
                kept.with_context(|| place.clone())?;
                unknown.insert(spec.program.listing);
            }
        }
        keep_unchanged_options(fleet, service, old, spec, overrides);
    }
    Ok(old_specs)
}

/// Refuses to go on while a service that has been updated to its line has failed. What is wrong with one line is
/// likely to be wrong with the next, so each repeat of a failed `apply` would take down one more.
async fn require_no_casualty(
    cluster: &Cluster,
    Entry { place, .. }: &Entry,
    service: &Service,
) -> Result<()> {
    if service.history.previous_spec.is_none() || service.intent.stopped {
        return Ok(());
    }
    // The last command heard of its failure from the nodes, and etcd may have yet to.
    let (name, fleet) = (service.name, &cluster.survey_patiently(service.name).await?);
    let has_settled = async || {
        let started = async { cluster.details(fleet, service).await.ok()?.1.started };
        let is_long_ago =
            |started| SystemTime::UNIX_EPOCH + Duration::from_secs(started) + SETTLED < SystemTime::now();
        fleet.may_be_running(service) && started.await.is_some_and(is_long_ago)
    };
    ensure!(
        !has_failed(fleet, service) || has_settled().await,
        "{place}: {name} has failed since its update, so no other is restarted: mend its line, or restart or stop it"
    );
    Ok(())
}

/// Refuses all that can be known to be wrong, before anything changes.
async fn check(cluster: &Cluster, fleet: &Fleet, plan: &Plan<'_>, blobs: &BlobStore) -> Result<()> {
    for Outdated { entry, service, old } in &plan.outdated {
        check_options(fleet, service, old, &entry.spec).with_context(|| entry.place.clone())?;
    }
    if plan.outdated.iter().any(|it| it.restarts(fleet)) {
        let looks =
            plan.unchanged.iter().map(|(entry, service)| require_no_casualty(cluster, entry, service));
        stream::iter(looks).buffered(CHECKS_AT_ONCE).try_collect::<()>().await?;
    }
    let replaced = Vec::from_iter(plan.outdated.iter().filter(|it| !it.old.same_program(&it.entry.spec)));
    let progress = progress_bar("checking".to_owned(), replaced.len() as u64);
    let rehearse = async |Outdated { entry: Entry { place, spec, .. }, service, .. }: &Outdated| {
        let objections =
            cluster.rehearse(fleet, service, spec, blobs).await.with_context(|| place.clone())?;
        progress.inc(1);
        let Some(objections) = objections else { return Ok(()) };
        bail!("{place}: nothing is changed, since the update of {} is refused:{objections}", service.name)
    };
    let outcome = stream::iter(replaced).map(rehearse).buffered(CHECKS_AT_ONCE).try_collect().await;
    progress.finish_and_clear();
    outcome
}

async fn show(cluster: &Cluster, fleet: &Fleet, plan: &Plan<'_>, blobs: &BlobStore) -> Result<()> {
    for outdated @ Outdated { entry: Entry { options, spec, .. }, service, old } in &plan.outdated {
        let effect = match () {
            () if outdated.restarts(fleet) => "would restart, and lose its memory and connections",
            () if old.same_program(spec) || service.intent.stopped => "would be updated, with no restart",
            () => "would be updated, and start again",
        };
        println!("{} {effect}", service.name);
        if let Some(listing) = old.program.listing.filter(|it| Some(*it) != spec.program.listing) {
            cluster.fetch_blob(fleet, service, listing, blobs).await?;
        }
        let lines = differences((old, service.reserve), (spec, options.to_launch(spec).reserve), blobs)?;
        lines.iter().for_each(|line| println!("  {line}"));
    }
    plan.launches.iter().for_each(|launch| println!("{} would start", launch.name));
    let restarts = plan.outdated.iter().filter(|it| it.restarts(fleet)).count();
    let [new, updated, unchanged] = [plan.launches.len(), plan.outdated.len(), plan.unchanged.len()];
    println!("{new} to start, {updated} to update ({restarts} with a restart), {unchanged} unchanged");
    Ok(())
}

fn require_no_restart(fleet: &Fleet, outdated: &[Outdated]) -> Result<()> {
    let mut restarted = outdated.iter().filter(|it| it.restarts(fleet));
    let Some(Outdated { entry, service, .. }) = restarted.next() else { return Ok(()) };
    let others = match restarted.count() {
        0 => String::new(),
        count => format!(" and {count} more"),
    };
    bail!(
        "{}: nothing is changed, since {}{others} would restart, and lose all that is in memory. \
         --dry-run shows why, and --allow-restart goes ahead",
        entry.place,
        service.name
    )
}

/// Whether its program has, since an operator last started it.
fn has_failed(fleet: &Fleet, service: &Service) -> bool {
    match fleet.health(service).program() {
        ProgramState::Exited(exit) => exit.status != 0 && !exit.is_not_updated() && !service.intent.stopped,
        program => matches!(program, ProgramState::Running { restarts: 1.. }),
    }
}

fn sort_out<'a>(fleet: &'a Fleet, entries: &'a [Entry], old_specs: &'a Specs) -> Result<Plan<'a>> {
    let existing: BTreeMap<_, _> = fleet.services.values().map(|service| (service.name, service)).collect();
    let mut plan = Plan::default();
    for entry @ Entry { place, options, spec } in entries {
        let launch @ Launch { name, reserve, address, .. } = options.to_launch(spec);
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
                let is_pending = service.intent.revision > fleet.health(service).revision()
                    || lacks_its_files(fleet, service);
                if (&service.spec, service.reserve) != (&SpecDigest::of(spec), reserve) || is_pending {
                    plan.outdated.push(Outdated {
                        entry,
                        service,
                        old: old_specs.get(&service.spec).unwrap_or(spec),
                    });
                } else {
                    plan.unchanged.push((entry, service));
                }
            }
        }
    }
    Ok(plan)
}

async fn remove_abandoned(cluster: &Cluster, abandoned: &[(&String, &Service)]) -> Result<()> {
    for (place, service @ Service { name, .. }) in abandoned {
        ensure!(
            cluster.is_discarded(service).await?,
            "{place}: {name} has been started by another command: see `understudy status {name}`, and try again"
        );
    }
    Ok(())
}
