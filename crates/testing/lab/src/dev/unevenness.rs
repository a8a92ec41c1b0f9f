//! Faults that last, and leave a machine running: less CPU, and a link that delays, reorders and repeats.
//!
//! Each is a process of its own, so it outlives the command. It ends with `heal`, or with the machine's power.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rustix::time::{ClockId, clock_gettime};

use super::cgroup::{Cgroup, allow_missing};
use super::{Lab, Lag, Machine, Namespace, settings_file};

/// A slow machine stands still for a part of each such span, as when its host runs others.
pub const SLOWNESS_PERIOD: Duration = Duration::from_millis(20);
const START_PATIENCE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Unevenness {
    Slow,
    Delay,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::Parser)]
pub struct Severity {
    /// For `slow`: the percentage of the time that is taken
    #[arg(long, default_value_t = 50, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(1..=95))]
    pub share: u8,
    /// For `delay`: how late each packet leaves
    #[arg(long, default_value_t = 20, value_name = "MS", value_parser = clap::value_parser!(u32).range(..=60_000))]
    pub by: u32,
    /// For `delay`: up to how much later still, so that packets pass each other
    #[arg(long, default_value_t = 10, value_name = "MS", value_parser = clap::value_parser!(u32).range(..=60_000))]
    pub jitter: u32,
    /// For `delay`: the percentage of packets that are sent twice
    #[arg(long, default_value_t = 5, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(..=100))]
    pub repeat: u8,
}

impl Default for Severity {
    fn default() -> Self {
        clap::Parser::parse_from(["fault"])
    }
}

impl Unevenness {
    fn name(self) -> String {
        self.to_possible_value().expect("none is skipped").get_name().to_owned()
    }
}

/// Returns once it has made the file `ready`.
pub(super) fn start_keeper(
    keeper: &Command,
    (network, cgroup): (&Namespace, &Cgroup),
    ready: &Path,
    log: &Path,
) -> Result<()> {
    allow_missing(fs::remove_file(ready))?;
    network.within(|| cgroup.spawn(keeper, log))?;
    let deadline = Instant::now() + START_PATIENCE;
    while !ready.exists() {
        let may_yet = cgroup.is_populated() && Instant::now() < deadline;
        ensure!(may_yet, "its process did not start: see {}", log.display());
        thread::sleep(Duration::from_millis(2));
    }
    Ok(())
}

impl Lab {
    /// Replaces an earlier fault of the same kind. The caller holds the lock.
    pub(super) fn make_uneven(&self, machine: Machine, how: Unevenness, severity: Severity) -> Result<()> {
        let (network, ready) = (self.network(machine)?, self.folder(machine).join(how.name()));
        self.cgroup_of(machine, how).destroy()?;
        let Severity { share, by, jitter, repeat } = severity;
        let mut keeper = Command::new(self.settings.program.with_file_name("understudy-lab"));
        keeper.arg("--home").arg(self.home.path()).args(["dev", "keep", &how.name(), &machine.to_string()]);
        keeper.args(format!("--share={share} --by={by} --jitter={jitter} --repeat={repeat}").split(' '));
        start_keeper(&keeper, (&network, &self.cgroup_of(machine, how)), &ready, &self.log(machine))
            .with_context(|| format!("can't {} {machine}", how.name()))
    }

    /// The caller holds the lock, so no machine is left standing still.
    pub(super) fn make_even(&self, machines: &[Machine]) -> Result<()> {
        let all = machines.iter().flat_map(|it| Unevenness::value_variants().iter().map(|how| (*it, *how)));
        all.into_iter().try_for_each(|(machine, how)| self.cgroup_of(machine, how).destroy())
    }

    fn cgroup_of(&self, machine: Machine, how: Unevenness) -> Cgroup {
        self.cgroup.child(format!("{machine}-{}", how.name()))
    }

    /// Keeps the fault up until this process is killed.
    pub(super) fn keep_uneven(&self, machine: Machine, how: Unevenness, severity: Severity) -> Result<()> {
        let announce = || fs::write(self.folder(machine).join(how.name()), "");
        if how == Unevenness::Slow {
            announce()?;
            return self.withhold_cpu(machine, SLOWNESS_PERIOD * severity.share.into() / 100);
        }
        let everyone = self.layout().machines().into_iter().chain([Machine::Clients]);
        let lag =
            Lag { delay_ms: severity.by, jitter_ms: severity.jitter, duplicate_percent: severity.repeat };
        let _lagging = self.lag(machine, &Vec::from_iter(everyone.filter(|it| *it != machine)), lag)?;
        announce()?;
        loop {
            thread::park();
        }
    }

    /// Until the machine restarts. Its daemon is not told.
    pub fn cap_link(&self, machine: Machine, mbit: u32) -> Result<()> {
        self.switch()?.cap(machine, &self.network(machine)?, mbit)
    }

    pub fn stand_still(&self, machine: Machine, span: Duration) -> Result<()> {
        let group = self.cgroup.child(machine);
        group.set_frozen(true)?;
        thread::sleep(span);
        group.set_frozen(false)
    }

    fn withhold_cpu(&self, machine: Machine, span: Duration) -> Result<()> {
        // A host doesn't wait for its guest's cores. Without the right to this, the share is only less exact.
        _ = rustix::process::setpriority_process(None, -20);
        let (group, lock) = (self.cgroup.child(machine), File::open(settings_file(&self.home))?);
        loop {
            // All slow machines keep one beat, so that there are moments at which none holds the lock.
            let into_period =
                clock_gettime(ClockId::Monotonic).tv_nsec as u64 % SLOWNESS_PERIOD.as_nanos() as u64;
            thread::sleep(SLOWNESS_PERIOD - Duration::from_nanos(into_period));
            lock.lock_shared()?;
            if !group.is_told_to_freeze() {
                self.stand_still(machine, span)?;
            }
            lock.unlock()?;
        }
    }
}
