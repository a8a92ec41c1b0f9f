//! `understudy campaign`

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};
use std::thread;

use anyhow::{Result, ensure};

use super::round::{Round, Settings};
use super::summary::Summary;
use super::{Record, Verdict, check, timeline};

const CORES_FOR_A_ROUND: usize = 4;

/// Strike services under load with random faults, and check every promise
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  understudy campaign --faults 1000
  understudy campaign --seed 17 --faults 25 --keep     # one round again
  understudy campaign --check campaign/round-17")]
pub struct Arguments {
    /// The first round's. Each further round has the next number
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// At least this many in all
    #[arg(long, default_value_t = 100)]
    faults: usize,
    /// Each round has a fresh cluster
    #[arg(long, default_value_t = 25)]
    faults_per_round: usize,
    /// Rounds at a time [default: one for every four cores]
    #[arg(long)]
    parallel: Option<usize>,
    /// The folder for the rounds' timelines, and the records of those with findings or remarks
    #[arg(long, default_value = "campaign", value_name = "FOLDER")]
    out: PathBuf,
    /// Keep the records of rounds that pass, too
    #[arg(long)]
    keep: bool,
    /// Run nothing, and check this record
    #[arg(long, value_name = "FOLDER")]
    check: Option<PathBuf>,
    #[command(flatten)]
    round: Settings,
}

/// The rounds so far, those under way included.
#[derive(Default)]
struct Progress {
    rounds: u64,
    faults: usize,
    summary: Summary,
}

pub fn command(arguments: Arguments) -> Result<()> {
    let summary = match &arguments.check {
        Some(folder) => {
            let mut summary = Summary::default();
            summary.add(
                &folder.display().to_string(),
                judge(&Record(folder.clone()), &folder.join("timeline.svg")),
            );
            summary
        }
        None => arguments.run()?,
    };
    println!("\n{summary}");
    ensure!(
        summary.has_passed(),
        "the campaign failed: `docs/internals/campaign.md` says how to read a round's record"
    );
    Ok(())
}

impl Arguments {
    fn run(&self) -> Result<Summary> {
        let cores = thread::available_parallelism()?.get();
        let progress = Mutex::new(Progress::default());
        thread::scope(|scope| {
            for _ in 0..self.parallel.unwrap_or(cores.div_ceil(CORES_FOR_A_ROUND)) {
                scope.spawn(|| self.play_rounds(&progress));
            }
        });
        Ok(progress.into_inner().unwrap_or_else(PoisonError::into_inner).summary)
    }

    fn play_rounds(&self, progress: &Mutex<Progress>) {
        let progress = || progress.lock().unwrap_or_else(PoisonError::into_inner);
        let faults = self.faults_per_round.min(self.faults).max(1);
        loop {
            let mut so_far = progress();
            if so_far.faults >= self.faults {
                return;
            }
            let seed = self.seed.wrapping_add(so_far.rounds);
            (so_far.rounds, so_far.faults) = (so_far.rounds + 1, so_far.faults + faults);
            drop(so_far);

            let name = format!("round-{seed}");
            let verdict = self.play_round(&self.out.join(&name), seed, faults);
            let mut so_far = progress();
            // A round ends early when all its services have lost their majorities.
            if let Some(verdict) = verdict.as_ref().ok().filter(|verdict| verdict.findings.is_empty()) {
                so_far.faults -= faults.saturating_sub(verdict.run.strikes.len().max(1));
            }
            so_far.summary.add(&name, verdict);
        }
    }

    fn play_round(&self, folder: &Path, seed: u64, faults: usize) -> Result<Verdict> {
        ensure!(!folder.exists(), "{} is in the way: remove it, or give another --out", folder.display());
        let (record, understudy) = (&Record::create(folder)?, &crate::executable("understudy")?);
        Round { settings: &self.round, seed, faults, record, understudy }.play()?;
        let verdict = judge(record, &folder.with_extension("svg"))?;
        if verdict.findings.is_empty() && verdict.remarks.is_empty() && !self.keep {
            fs::remove_dir_all(folder)?;
        }
        Ok(verdict)
    }
}

fn judge(record: &Record, picture: &Path) -> Result<Verdict> {
    let verdict = check(record)?;
    fs::write(picture, timeline::draw(&verdict))?;
    Ok(verdict)
}
