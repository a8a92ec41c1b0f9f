//! A machine with too much to do: more requests than it can answer, or neighbours that dirty their memory.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};
use std::{fmt, thread};

use anyhow::{Result, ensure};
use serde::Serialize;

use super::{Machine, Test, p99_ms, seconds_to_recover};
use crate::bench::greatest;
use crate::bench::program::Program;
use crate::bench::rig::{PATIENCE, Usage};
use crate::bench::service::checked;
use crate::load::{Plan, Wait, dirtied_bytes};
use crate::parallel::at_once;

const QUIET_RATE: u32 = 500;
/// Before the overload, and after its backlog.
const CALM: Duration = Duration::from_secs(8);
const GLANCE: Duration = Duration::from_millis(100);

const OFFENDERS: usize = 20;
/// Each goes round 16 MB, which is too much for its pages to stay in a cache.
const OFFENCE: [&str; 3] = ["--dirty-rate=400M", "--dirty-pattern=random", "--dirty-region=16M"];
/// What their replicas may take of a saturated disk. On a full one every service would hold, and etcd too.
const OFFENDERS_ROOM: u64 = 3 * OFFENDERS as u64 * (300 << 20);

#[derive(Serialize)]
struct Overloaded {
    test: Test,
    /// These three are for all services together, in a second.
    most: f64,
    offered: f64,
    answered: f64,
    /// What the busy service that got least got, as a share of what the one that got most got.
    fairness: f64,
    quiet_p99_ms: f64,
    failovers: usize,
    /// What `status` said meanwhile.
    said: BTreeSet<String>,
    backlog_seconds: f64,
    seconds_to_recover: f64,
}

#[derive(Serialize)]
struct Crowded {
    test: Test,
    quiet_p99_ms: f64,
    crowded_p99_ms: f64,
    /// By all offenders together.
    dirtied_bytes_per_second: f64,
    failovers: usize,
    usage: Usage,
}

impl Machine<'_> {
    pub(super) fn overload(&self) -> Result<()> {
        ensure!(self.targets.len() > 1, "an overload needs --services 2 or more");
        let (busy, quiet) = self.targets.split_at(self.targets.len() - 1);
        let (most, services) = (self.most()?, self.rig.await_protection()?);
        let (plan, rate) =
            (|| Plan { keep_waits: true, ..self.plan(QUIET_RATE) }, 2.0 * most / busy.len() as f64);
        let (quiet, load) = (self.load(quiet, &plan())?, self.load(busy, &plan())?);
        thread::sleep(CALM);

        let start = Instant::now();
        load.set_rate(rate as u32);
        thread::sleep(self.arguments.duration / 2);
        let said = thread::scope(|scope| {
            let asking = scope.spawn(|| self.complaints());
            thread::sleep(self.arguments.duration / 2);
            load.set_rate(QUIET_RATE);
            asking.join().expect("asking doesn't panic")
        })?;
        let span = start..start + self.arguments.duration;
        let asked = load.requests();
        let has_backlog = || load.answers().iter().zip(&asked).any(|(answers, asked)| answers < asked);
        while has_backlog() && span.end.elapsed() < PATIENCE && !load.has_ended() {
            thread::sleep(GLANCE);
        }
        thread::sleep(CALM);
        let (quiet, busy) = (checked(quiet)?.services.remove(0), checked(load)?.services);

        let count = |waits: &[Wait], time: fn(&Wait) -> Instant| {
            waits.iter().filter(|wait| span.contains(&time(wait))).count() as f64
                / self.arguments.duration.as_secs_f64()
        };
        let total = |time| busy.iter().chain([&quiet]).map(|service| count(&service.waits, time)).sum();
        let shares = Vec::from_iter(busy.iter().map(|service| count(&service.waits, |wait| wait.answered)));
        let backlog = busy.iter().flat_map(|service| &service.waits).filter(|wait| wait.due < span.end);
        let cleared = backlog.map(|wait| wait.answered).fold(span.end, Instant::max);
        let usual_ms = greatest(busy.iter().map(|service| p99_ms(&service.waits, ..start)));
        self.arguments.rig.print(&Overloaded {
            test: Test::Overload,
            most,
            offered: total(|wait| wait.due),
            answered: total(|wait| wait.answered),
            fairness: shares.iter().copied().fold(f64::INFINITY, f64::min) / greatest(shares.into_iter()),
            quiet_p99_ms: p99_ms(&quiet.waits, start..cleared),
            failovers: self.failovers_since(&services)?,
            said,
            backlog_seconds: (cleared - span.end).as_secs_f64(),
            seconds_to_recover: greatest(
                busy.iter().map(|it| seconds_to_recover(&it.waits, cleared, usual_ms)),
            ),
        })
    }

    /// Each service's state, and whatever else `status` has words for.
    fn complaints(&self) -> Result<BTreeSet<String>> {
        let mut said = BTreeSet::new();
        for service in self.rig.services()? {
            said.insert(service.state);
            said.extend(
                service.rest.iter().filter_map(|(key, value)| Some(format!("{key}: {}", value.as_str()?))),
            );
        }
        Ok(said)
    }

    pub(super) fn neighbours(&self) -> Result<()> {
        ensure!(
            self.rig.disk.free_bytes()? >= OFFENDERS_ROOM,
            "the neighbours need {} GiB of free disk: set TMPDIR to a folder that has it",
            OFFENDERS_ROOM.div_ceil(1 << 30)
        );
        let measure = || self.measure(&self.plan(self.rate()), self.arguments.duration);
        let quiet = measure()?;
        let line =
            Program::Dispatch.command_line(1 << 20, self.rig.scratch())?.and(OFFENCE.map(String::from));
        let names = Vec::from_iter((0..OFFENDERS).map(|number| format!("offender{number}")));
        let offenders =
            at_once(&names, |name| Ok(Program::Dispatch.target(self.rig.start(name, &line, 1 << 30)?)))?;
        let dirtied = || {
            self.rig
                .as_client(|| at_once(&offenders, |it| Ok((dirtied_bytes(*it, PATIENCE)?, Instant::now()))))
        };

        let (services, before) = (self.rig.services()?, dirtied()?);
        let crowded = measure()?;
        let rates = before
            .iter()
            .zip(dirtied()?)
            .map(|(first, last)| (last.0 - first.0) as f64 / (last.1 - first.1).as_secs_f64());
        self.arguments.rig.print(&Crowded {
            test: Test::Neighbours,
            quiet_p99_ms: quiet.worst.p99_ms,
            crowded_p99_ms: crowded.worst.p99_ms,
            dirtied_bytes_per_second: rates.sum(),
            failovers: self.failovers_since(&services)?,
            usage: crowded.usage,
        })?;
        at_once(&names, |name| self.rig.order(&format!("rm {name}"))).map(drop)
    }
}

impl fmt::Display for Overloaded {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { most, offered, answered, fairness, quiet_p99_ms, failovers, said, .. } = self;
        let share = 100.0 * answered / most;
        writeln!(
            out,
            "overload: offered {offered:.0}/s, answered {answered:.0}/s, which is {share:.0}% of the most"
        )?;
        writeln!(out, "  the least served got {:.0}% of what the best served did", 100.0 * fairness)?;
        writeln!(out, "  the quiet service's p99 was {quiet_p99_ms:.2} ms; {failovers} failovers")?;
        write!(out, "  the backlog took {:.1} s more, ", self.backlog_seconds)?;
        write!(out, "and p99 was back {:.1} s later\n  status said {said:?}", self.seconds_to_recover)
    }
}

impl fmt::Display for Crowded {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { quiet_p99_ms, crowded_p99_ms, failovers, .. } = self;
        let (times, dirtied) = (crowded_p99_ms / quiet_p99_ms, self.dirtied_bytes_per_second / 1e6);
        writeln!(
            out,
            "neighbours: worst p99 {crowded_p99_ms:.2} ms, {times:.2} times the quiet {quiet_p99_ms:.2} ms"
        )?;
        write!(
            out,
            "  they dirtied {dirtied:.0} MB/s together, with {:.2} cores busy; {failovers} failovers",
            self.usage.cores
        )
    }
}
