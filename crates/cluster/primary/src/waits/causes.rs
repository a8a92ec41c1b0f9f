//! Whose doing a wait is. The stages are measured. This division is an estimate, from what the host knows of its machine.

use std::time::Duration;

use budget::{Bottleneck, Path};
use model::{Breakdown, ByCause, ByStage, Cause, Stage};

/// Rounds take no longer by design. Beyond this they wait for something, and that is the cause.
const LONGEST_ROUND: Duration = Duration::from_millis(10);
/// What is left of a window's weight after each later one.
const FADING: f64 = 0.95;

/// What the replica's thread and the program's have had of the cores, in a window.
#[derive(Clone, Copy, Debug, Default)]
pub struct Contention {
    /// It may begin before the window, if there were no requests then.
    pub span: Duration,
    /// Both are sums over threads.
    pub running: Duration,
    pub queued: Duration,
    /// Of any one thread. It may have begun before the span.
    pub longest_queued: Duration,
    /// How long the service's own `--cpus` has stopped it.
    pub throttled: Duration,
    /// Of the time that the machine has lately wanted to run, the share that its host has withheld.
    pub stolen: f64,
    /// The share of the time in which the machine has stood still. The other counters may show that too, or may not.
    pub still: f64,
}

impl Contention {
    /// Each of several threads counts one stop as time in the queue.
    pub fn is_at_own_limit(&self) -> bool {
        !self.throttled.is_zero() && 4 * self.throttled >= self.queued
    }

    /// How long threads have wanted a core, and had none.
    fn lost(&self) -> Duration {
        let [stolen, still] = [self.stolen, self.still]
            .map(|it| it.clamp(0.0, 0.9))
            .map(|it| self.running.mul_f64(it / (1.0 - it)));
        still.max(self.queued.max(self.throttled) + stolen)
    }

    /// For how long the program has been kept from getting on.
    pub(crate) fn denied(&self) -> Duration {
        self.lost().min(self.span.mul_f64(self.lost_share())).max(self.longest_queued)
    }

    pub(super) fn lost_share(&self) -> f64 {
        if self.lost().is_zero() { 0.0 } else { self.lost().div_duration_f64(self.lost() + self.running) }
    }
}

/// The sums of all windows' contention. Two of them tell what happened while a request was under way.
#[derive(Clone, Copy, Default)]
pub(super) struct Totals {
    running: Duration,
    lost_to_machine: Duration,
    lost_to_limit: Duration,
}

#[derive(Default)]
pub(super) struct Conditions {
    pub totals: Totals,
    /// As of the last window.
    path: Path,
    /// How much more has lately been lost to the service's limit than to the machine, in seconds.
    limits_lead: f64,
}

impl Conditions {
    pub fn note_window(&mut self, contention: Contention, path: Path) {
        let (totals, lost) = (&mut self.totals, contention.lost());
        let (total, sign) = match contention.is_at_own_limit() {
            true => (&mut totals.lost_to_limit, 1.0),
            false => (&mut totals.lost_to_machine, -1.0),
        };
        *total += lost;
        totals.running += contention.running;
        (self.path, self.limits_lead) = (path, self.limits_lead * FADING + sign * lost.as_secs_f64());
    }

    pub fn is_at_own_limit(&self) -> bool {
        self.limits_lead > 0.0
    }

    /// For a request that came when the totals were `before`.
    pub fn explain(&self, stages: ByStage<Duration>, before: Totals) -> Breakdown {
        let Self { totals, path, .. } = self;
        let mut causes = ByCause::<Duration>::default();
        let rounds = stages[Stage::Gathering] + stages[Stage::Cut];
        causes[Cause::Rounds] = rounds.min(LONGEST_ROUND);
        causes[Cause::Program] = stages[Stage::Unread] + stages[Stage::Program];
        causes[Cause::Link] = stages[Stage::Arriving];

        let on_link = stages[Stage::Commit].min(path.round_trip + path.repair);
        // An epoch waits for the flush that is under way, and then for its own.
        causes[Cause::Disk] = (stages[Stage::Commit] - on_link).min(2 * path.slow_flush);
        causes[Cause::Link] += on_link;
        let rest = if path.bottleneck == Bottleneck::Link { Cause::Link } else { Cause::Backups };
        let unexplained = stages[Stage::Commit] - on_link - causes[Cause::Disk];
        causes[rest] += unexplained;

        let (overrun, known) = (rounds - causes[Cause::Rounds], causes.values().sum::<Duration>());
        if !overrun.is_zero() {
            causes.values_mut().for_each(|it| *it += overrun.mul_f64(it.div_duration_f64(known)));
        }

        // A program that sleeps loses nothing on a crowded machine, so no more is blamed on that than was really lost.
        let exposed = [
            (Cause::Program, causes[Cause::Program]),
            (Cause::Rounds, causes[Cause::Rounds]),
            (Cause::Link, stages[Stage::Arriving]),
        ];
        let losses = [
            (Cause::Cores, totals.lost_to_machine - before.lost_to_machine),
            (Cause::OwnLimit, totals.lost_to_limit - before.lost_to_limit),
        ];
        let sum = |parts: &[(Cause, Duration)]| parts.iter().map(|(_, time)| *time).sum::<Duration>();
        let whole = (totals.running - before.running + sum(&losses)).max(sum(&exposed));
        for (to, lost) in losses.into_iter().filter(|(_, lost)| !lost.is_zero()) {
            for (from, time) in exposed {
                let moved = time.mul_f64(lost.div_duration_f64(whole)).min(causes[from]);
                causes[from] -= moved;
                causes[to] += moved;
            }
        }
        causes[Cause::Outage] = stages[Stage::Gateway];
        Breakdown { stages, causes }
    }
}
