//! `understudy apply`

use std::collections::{BTreeMap, BTreeSet, btree_map};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Parser;
use control::client::{Cluster, Launch, PROBATION};
use control::fleet::{Fleet, Scope, Service, SpecDigest};
use control::home::Home;
use futures::future::join_all;
use image::BlobStore;
use model::{ProgramState, ServiceName};
use wire::{Durability, ProgramSpec, ServiceSpec};

use crate::lifecycle::Grace;
use crate::operator::{progress_bar, with_cluster};
use crate::program::{ProgramOptions, scratch_blobs};
use crate::run::ServiceOptions;
use crate::update::{keep_unchanged_files, update};

/// Run the services in a file that don't exist yet, and update those whose lines have changed
#[derive(clap::Args)]
#[command(after_help = "\
Each line of the file is what would follow `understudy run`, quoted as for a shell:

  # Comments and empty lines are skipped.
  kv    --reserve 1G -- redis-server --protected-mode no
  depot --copy ./dispatch:/bin/dispatch -- dispatch

Updates go a few at a time, in the file's order, and stop at the first that fails.")]
pub struct Arguments {
    /// The file, or - for standard input
    #[arg(long, short)]
    file: PathBuf,
    /// How many services to update at once
    #[arg(long, value_name = "COUNT", default_value = "4")]
    parallel: std::num::NonZeroUsize,
    #[command(flatten)]
    grace: Grace,
}

#[derive(Parser)]
#[command(no_binary_name = true, disable_help_flag = true)]
struct Line {
    #[command(flatten)]
    service: ServiceOptions,
}

struct Entry {
    /// The file and line, for messages.
    place: String,
    options: ServiceOptions,
    spec: ServiceSpec,
}

pub fn main(home: &Home, Arguments { file, parallel, grace }: Arguments) -> Result<()> {
    let (blobs, _folder) = scratch_blobs()?;
    let mut entries = read(&file, &blobs)?;
    with_cluster(home, async |cluster| {
        let fleet = cluster.fleet(Scope::All).await?;
        disregard_times(cluster, &fleet, &mut entries, &blobs).await?;
        let (launches, outdated) = sort_out(cluster, &fleet, &entries).await?;
        update_all(cluster, &outdated, parallel.get(), grace, &blobs).await?;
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

        let (started, unchanged) =
            (launches.len() - failures.len(), entries.len() - launches.len() - outdated.len());
        let updated =
            if outdated.is_empty() { String::new() } else { format!("{} updated, ", outdated.len()) };
        println!("{started} started, {updated}{unchanged} unchanged");
        let Some((name, error)) = failures.first() else { return Ok(()) };
        let place = place_of(name.as_str()).unwrap_or_default();
        bail!("{} failed. The first was {place}: {error:#}", failures.len())
    })
}

fn read(file: &Path, blobs: &BlobStore) -> Result<Vec<Entry>> {
    let text = std::fs::read_to_string(if file == "-" { Path::new("/dev/stdin") } else { file });
    let text = text.with_context(|| format!("can't read {}", file.display()))?;
    let (mut entries, mut lines_by_name) = (Vec::new(), BTreeMap::new());
    // Files run the same program many times over, and an image is slow to read.
    let mut last_program: Option<(ProgramOptions, ProgramSpec)> = None;
    for (number, line) in (1..).zip(text.lines()) {
        let place = format!("{}, line {number}", file.display());
        let Some(options) = parse(line).with_context(|| place.clone())? else { continue };
        if let Some(earlier) = lines_by_name.insert(options.name, number) {
            bail!("{place}: {} is on line {earlier} too: give one of them another name", options.name);
        }
        let program = match last_program.take() {
            Some((same, program)) if same == options.program => program,
            _ => options.program_spec(blobs).with_context(|| place.clone())?,
        };
        last_program = Some((options.program.clone(), program.clone()));
        entries.push(Entry { place, spec: options.to_spec(program), options });
    }
    Ok(entries)
}

fn parse(line: &str) -> Result<Option<ServiceOptions>> {
    let words = shlex::split(line).context("a quotation is not closed")?;
    if words.is_empty() {
        return Ok(None);
    }
    Line::try_parse_from(words).map(|line| Some(line.service)).map_err(|error| {
        let message = error.to_string();
        let gist = message.trim_start_matches("error: ").split("\n\n").next().unwrap_or_default();
        anyhow!("{} (see `understudy apply --help`)", gist.split_whitespace().collect::<Vec<_>>().join(" "))
    })
}

/// Updates that are under way when one fails are seen through.
async fn update_all(
    cluster: &Cluster,
    entries: &[&Entry],
    at_once: usize,
    grace: Grace,
    blobs: &BlobStore,
) -> Result<()> {
    let progress = progress_bar("updating".to_owned(), entries.len() as u64);
    let update_one = async |Entry { place, options, spec }: &&Entry| {
        let Launch { name, reserve, .. } = options.to_launch(spec);
        let survey = cluster.survey_with_record(name).await?;
        let (fleet, service) = (&survey.fleet, survey.service(name)?);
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
    for batch in [first].into_iter().chain(rest.chunks(at_once)) {
        if let Some(error) = join_all(batch.iter().map(update_one)).await.into_iter().find_map(Result::err) {
            let done = progress.position();
            progress.finish_and_clear();
            bail!("stopped with {done} of {} updated, and none started. {error:#}", entries.len());
        }
    }
    progress.finish_and_clear();
    Ok(())
}

/// Keeps a line from counting as changed because its files have new times.
async fn disregard_times(
    cluster: &Cluster,
    fleet: &Fleet,
    entries: &mut [Entry],
    blobs: &BlobStore,
) -> Result<()> {
    let running = fleet.services.values().filter(|service| !fleet.awaits_founding(service));
    let running: BTreeMap<_, _> = running.map(|service| (service.name, service)).collect();
    // Many services go from one spec to the same other.
    let mut listings = BTreeMap::new();
    for Entry { place, options, spec } in entries {
        let wanted = SpecDigest::of(spec);
        let Some(service) = running.get(&options.name).filter(|it| it.spec != wanted) else { continue };
        match listings.entry((&service.spec, wanted)) {
            btree_map::Entry::Occupied(known) => spec.program.listing = *known.get(),
            btree_map::Entry::Vacant(unknown) => {
                let old = cluster.spec(&service.spec).await?;
                let kept = keep_unchanged_files(cluster, fleet, service, &old, spec, blobs).await;
                kept.with_context(|| place.clone())?;
                unknown.insert(spec.program.listing);
            }
        }
    }
    Ok(())
}

/// A service that has failed since an update from one spec to another, if all that have had that update have.
async fn casualty(
    cluster: &Cluster,
    fleet: &Fleet,
    (from, to): (&SpecDigest, &SpecDigest),
) -> Result<Option<ServiceName>> {
    let has_had_it = |it: &&Service| it.history.previous_spec.as_ref() == Some(from) && it.spec == *to;
    let mut first = None;
    for service in fleet.services.values().filter(has_had_it).filter(|it| !it.intent.stopped) {
        // The last command heard of its failure from the nodes, and etcd may have yet to.
        let latest = cluster.survey_patiently(service.name).await?;
        let is_heard = *latest.health(service).program() != ProgramState::Starting;
        if !has_failed(if is_heard { &latest } else { fleet }, service) {
            return Ok(None);
        }
        first.get_or_insert(service.name);
    }
    Ok(first)
}

/// Whether its program has, since an operator last started it.
fn has_failed(fleet: &Fleet, service: &Service) -> bool {
    match fleet.health(service).program() {
        ProgramState::Exited(exit) => exit.status != 0 && !exit.is_not_updated() && !service.intent.stopped,
        program => matches!(program, ProgramState::Running { restarts: 1.. }),
    }
}

/// What is to be started, and what updated.
async fn sort_out<'a>(
    cluster: &Cluster,
    fleet: &Fleet,
    entries: &'a [Entry],
) -> Result<(Vec<Launch<'a>>, Vec<&'a Entry>)> {
    let existing: BTreeMap<_, _> = fleet.services.values().map(|service| (service.name, service)).collect();
    let (mut launches, mut outdated, mut abandoned) = (Vec::new(), Vec::new(), Vec::new());
    let mut checked = BTreeSet::new();
    for entry @ Entry { place, options, spec } in entries {
        let launch @ Launch { name, reserve, address, .. } = options.to_launch(spec);
        match existing.get(&name) {
            None => launches.push(launch),
            Some(service) if fleet.awaits_founding(service) => {
                ensure!(
                    !service.history.is_import,
                    "{place}: {name} is being imported: try again later, or if that was cut short, `understudy rm {name}`"
                );
                abandoned.push((place, *service));
                launches.push(launch);
            }
            Some(service) => {
                fleet.require_latest(service).with_context(|| place.clone())?;
                ensure!(
                    address.is_none_or(|address| address == service.address),
                    "{place}: {name} is at {}, and can move only by `understudy export` and `import`",
                    service.address
                );
                let is_pending = service.intent.revision > fleet.health(service).revision()
                    || matches!(fleet.health(service).program(), ProgramState::Exited(exit) if exit.is_not_updated());
                let wanted = SpecDigest::of(spec);
                if service.spec != wanted
                    && checked.insert((&service.spec, wanted.clone()))
                    && let Some(other) = casualty(cluster, fleet, (&service.spec, &wanted)).await?
                {
                    bail!(
                        "{place}: {other} has failed since the very update that {name} would get: mend their lines, \
                         or restart or stop {other}"
                    );
                }
                if (&service.spec, service.reserve) != (&wanted, reserve) || is_pending {
                    outdated.push(entry);
                }
            }
        }
    }
    // These were placed by a command that may have been cut short.
    for (place, service @ Service { name, .. }) in abandoned {
        ensure!(
            cluster.remove_if_it_can_never_start(fleet, service, Durability::Disk).await?,
            "{place}: {name} may have been started meanwhile, and is kept: see `understudy status {name}`, and try again"
        );
    }
    Ok((launches, outdated))
}
