//! `run-tests`, which `make test` calls. It runs each test once.

mod builds;
mod calm;
mod host;
mod jobs;
mod order;
mod running;
mod summary;
mod timetable;
mod verdicts;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{ExitCode, ExitStatus};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, bail};
use clap::Parser;
use runner::{Room, Share};

use crate::builds::OtherBuilds;
use crate::calm::Calm;
use crate::host::Times;
use crate::jobs::Job;
use crate::running::{End, Outcome, Running};
use crate::timetable::Timetable;

const GLANCE: Duration = Duration::from_millis(20);
const GLANCES_IN_A_ROW: usize = 50;

/// Runs the tests side by side, each on cores of its own.
#[derive(Parser)]
struct Arguments {
    /// What `cargo build --tests --message-format=json` has printed
    #[arg(long, value_name = "FILE", default_value = "target/tests.json")]
    built: PathBuf,
    /// How long each job takes, and what it is given
    #[arg(long, value_name = "FILE", default_value = "tests/timetable.txt")]
    timetable: PathBuf,
    /// Put this run's times into the timetable
    #[arg(long)]
    record: bool,
    /// Each run leaves a folder here, with its tests' output and its failed clusters' logs
    #[arg(long, value_name = "FOLDER", default_value = "target/test-logs")]
    logs: PathBuf,
    /// Builds are still going on. This has a line with their shell's id, and will get one with their exit status
    #[arg(long, value_name = "FILE")]
    other_builds: Option<PathBuf>,
    /// Run only tests with one of these in their names, or in their executables', such as `drains::` or `tcp/`
    filters: Vec<String>,
}

fn main() -> Result<ExitCode> {
    let arguments = Arguments::parse();
    let mut timetable = Timetable::read(&arguments.timetable)?;
    let mut jobs = jobs::find(&arguments.built, &arguments.filters)?;
    jobs.iter_mut().for_each(|job| timetable.inform(job));
    if arguments.filters.is_empty() {
        timetable.keep_only(&jobs);
    }
    let run = format!("{}-{}", SystemTime::UNIX_EPOCH.elapsed()?.as_secs(), std::process::id());
    let logs = std::path::absolute(arguments.logs.join(run))?;
    fs::create_dir_all(&logs)?;

    let room = Room::of_this_machine();
    let cores = room.free_cores().to_vec();
    let (began, before) = (Instant::now(), Times::of(&cores));
    let builds = OtherBuilds(arguments.other_builds);
    let outcomes = run_all(jobs, room, &builds, &logs)?;
    builds.confine(&cores);
    let (seconds, times) = (began.elapsed().as_secs_f64(), Times::of(&cores).since(before));
    if arguments.record {
        let passed = outcomes.iter().filter(|it| it.verdicts.failures.is_empty() && it.verdicts.passed > 0);
        passed.for_each(|it| timetable.note(&it.job, it.seconds));
        timetable.write(&arguments.timetable)?;
    }
    let went_well = summary::print_end(&outcomes, cores.len(), seconds, times);
    Ok(if went_well { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Untimed jobs share their cores with the builds. The others start once those are confined to cores of their own.
fn run_all(jobs: Vec<Job>, mut room: Room, builds: &OtherBuilds, logs: &Path) -> Result<Vec<Outcome>> {
    let (all, mut running, mut outcomes) = (jobs.len(), Vec::<Running>::new(), Vec::new());
    let (mut after_the_builds, others): (Vec<_>, Vec<_>) =
        jobs.into_iter().partition(Job::follows_the_builds);
    let (mut waiting, mut timed): (Vec<_>, _) = others.into_iter().partition(Job::is_untimed);
    let (mut builds_share, mut calm, cores) = (None, Calm::default(), room.free_cores().to_vec());
    let (began, before) = (Instant::now(), Times::of(&cores));
    while outcomes.len() < all {
        calm.note(began.elapsed(), Times::of(&cores).since(before));
        match builds.have_succeeded() {
            Some(true) => {
                builds_share.take().inspect(|share| room.give_back(share));
                waiting.extend(timed.drain(..).chain(after_the_builds.drain(..)));
            }
            Some(false) if running.is_empty() => bail!("a lint or a build has failed: see above"),
            Some(false) => waiting.clear(),
            None if !waiting.is_empty() || !builds.have_begun() => {}
            None => {
                builds_share = builds_share.or_else(|| room.take(OtherBuilds::NEEDS));
                if let Some(Share { cores, .. }) = &builds_share {
                    let unwanted = if timed.is_empty() { room.free_cores() } else { &[] };
                    builds.confine(&[cores, unwanted].concat());
                    waiting.append(&mut timed);
                }
            }
        }
        order::sort(&mut waiting);
        while let Some(next) =
            order::next(&waiting, &room, running.iter().map(|it| (it.seconds_left(), &it.share)).collect())
            && (waiting[next].is_untimed() || calm.lets_timed_tests_start())
        {
            let job = waiting.remove(next);
            let share = room.take(job.needs).expect("it was chosen because it has room");
            running.push(Running::start(job, share, room.machine(), logs)?);
        }
        let Some((ended, status)) = await_any(&mut running)? else { continue };
        room.give_back(&ended.share);
        match ended.end(status)? {
            End::PutOff(job) => after_the_builds.push(job),
            End::Judged(outcome) => {
                summary::print_progress(&outcome, outcomes.len() + 1, all);
                outcomes.push(outcome);
            }
        }
    }
    if !calm.waited.is_zero() {
        println!("Timed tests waited {:.0?} to start, while the host withheld CPU.", calm.waited);
    }
    Ok(outcomes)
}

/// The next job to end, unless it is time to look at the builds first.
fn await_any(running: &mut Vec<Running>) -> Result<Option<(Running, ExitStatus)>> {
    for _ in 0..GLANCES_IN_A_ROW {
        for index in 0..running.len() {
            if let Some(status) = running[index].status()? {
                return Ok(Some((running.swap_remove(index), status)));
            }
        }
        std::thread::sleep(GLANCE);
    }
    Ok(None)
}
