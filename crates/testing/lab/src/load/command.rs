//! `understudy load`.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use signal_hook::consts::{SIGINT, SIGTERM};

use super::{GLANCE, Load, Plan, Target, check_saved};

/// Load services that have no other client, and check every answer. Fails on any violation
#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// dispatch://ADDRESS:PORT or redis://ADDRESS:PORT, with ?rate=N for a rate of its own
    targets: Vec<Target>,
    /// More targets, one on each line
    #[arg(long, value_name = "FILE")]
    targets_from: Option<PathBuf>,
    /// How long to run after the warm-up [default: until SIGINT or SIGTERM]
    #[arg(long, value_parser = humantime::parse_duration)]
    duration: Option<Duration>,
    /// Print the report as JSON, with each service's stalls and timeline
    #[arg(long)]
    json: bool,
    /// Create this file once preloading is over and requests flow
    #[arg(long, value_name = "FILE")]
    ready_file: Option<PathBuf>,
    /// Instead of a load: check that all which an earlier --history shows as saved is still there
    #[arg(long, value_name = "HISTORY", conflicts_with_all = ["targets", "targets_from"])]
    check_saved: Option<PathBuf>,
    #[command(flatten)]
    plan: Plan,
}

pub fn command(arguments: Arguments) -> Result<()> {
    let Arguments { mut targets, plan, .. } = arguments;
    if let Some(history) = &arguments.check_saved {
        println!("all {} confirmed records are there", check_saved(history, plan.patience)?);
        return Ok(());
    }
    if let Some(path) = &arguments.targets_from {
        targets.extend(read_targets(path)?);
    }
    let load = Load::start(&targets, &plan)?;
    let signalled = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        // The first signal ends the run in order, and a second one at once.
        signal_hook::flag::register_conditional_default(signal, signalled.clone())?;
        signal_hook::flag::register(signal, signalled.clone())?;
    }
    if let Some(path) = &arguments.ready_file {
        fs::write(path, "").with_context(|| format!("can't create {}", path.display()))?;
    }
    eprintln!("load: running");

    let end = arguments.duration.map(|duration| Instant::now() + plan.warm_up + duration);
    while !signalled.load(Ordering::Relaxed)
        && !load.has_ended()
        && end.is_none_or(|end| Instant::now() < end)
    {
        thread::sleep(GLANCE);
    }
    let report = load.finish()?;
    println!("{}", if arguments.json { serde_json::to_string(&report)? } else { report.to_string() });
    ensure!(report.ok, "clients saw violations: the report lists them");
    Ok(())
}

fn read_targets(path: &Path) -> Result<Vec<Target>> {
    let text = fs::read_to_string(path).with_context(|| format!("can't read {}", path.display()))?;
    text.split_whitespace().map(str::parse).collect()
}
