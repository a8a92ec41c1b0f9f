//! `understudy apply`

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Parser;
use control::client::{Cluster, Launch};
use control::fleet::{Scope, SpecDigest};
use control::home::Home;
use image::BlobStore;
use wire::{ProgramSpec, ServiceSpec};

use crate::operator::{progress_bar, with_cluster};
use crate::program::{ProgramOptions, scratch_blobs};
use crate::run::ServiceOptions;

/// Run every service in a file that is not running yet
#[derive(clap::Args)]
#[command(after_help = "\
Each line of the file is what would follow `understudy run`, quoted as for a shell:

  # Comments and empty lines are skipped.
  kv    --reserve 1G -- redis-server --protected-mode no
  depot --copy ./dispatch:/bin/dispatch -- dispatch")]
pub struct Arguments {
    /// The file, or - for standard input
    #[arg(long, short)]
    file: PathBuf,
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

pub fn main(home: &Home, Arguments { file }: Arguments) -> Result<()> {
    let (blobs, _folder) = scratch_blobs()?;
    let entries = read(&file, &blobs)?;
    with_cluster(home, async |cluster| {
        let launches = still_to_start(cluster, &entries).await?;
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

        let (started, unchanged) = (launches.len() - failures.len(), entries.len() - launches.len());
        println!("{started} started, {unchanged} unchanged");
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

async fn still_to_start<'a>(cluster: &Cluster, entries: &'a [Entry]) -> Result<Vec<Launch<'a>>> {
    let fleet = cluster.fleet(Scope::All).await?;
    let existing: BTreeMap<_, _> = fleet.services.values().map(|service| (service.name, service)).collect();
    let (mut launches, mut abandoned) = (Vec::new(), Vec::new());
    for Entry { place, options, spec } in entries {
        let (name, reserve) = (options.name, options.reserve.unwrap_or(0));
        if let Some(service) = existing.get(&name) {
            ensure!(
                (&service.spec, service.reserve) == (&SpecDigest::of(spec), reserve),
                "{place}: {name} is running with other options or files: `understudy rm {name}` first"
            );
            if !fleet.awaits_founding(service) {
                continue;
            }
            abandoned.push(service.id);
        }
        launches.push(Launch { name, spec, reserve });
    }
    // These were placed by a command that was cut short, and never ran.
    for service in abandoned {
        cluster.remove(service).await?;
    }
    Ok(launches)
}
