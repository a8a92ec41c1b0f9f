//! What the clients saw: gathered for each service, and then summed up.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant, SystemTime};

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use super::outages::Outages;
use super::{Plan, Target};

/// Shorter stalls count towards the longest, but are not listed.
const LISTED_STALL: Duration = Duration::from_millis(50);
/// Further violations of one kind on one service are only counted.
const LISTED_VIOLATIONS: u64 = 20;
const VIOLATIONS_IN_TEXT: usize = 10;
const BUCKETS_A_DOUBLING: f64 = 8.0;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// Whether there was no violation.
    pub ok: bool,
    #[serde(flatten)]
    pub total: Figures,
    /// How late the generator itself sent its requests. That time is part of the latency.
    pub send_lag: Latency,
    /// In the order of the targets.
    pub services: Vec<ServiceReport>,
    /// When clients of a service waited for longer than the plan's `max_stall`. Waits that overlap make one spell.
    #[serde(skip)]
    pub spells: Vec<Range<Instant>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ServiceReport {
    pub target: Target,
    #[serde(flatten)]
    pub figures: Figures,
    pub stalls: Vec<Stall>,
    pub violations: Vec<Violation>,
    /// The seconds in which answers came.
    pub timeline: Vec<Second>,
    /// In the order of the answers, if the plan asks for them.
    #[serde(skip)]
    pub waits: Vec<Wait>,
}

/// One timed request.
#[derive(Clone, Copy, Debug)]
pub struct Wait {
    pub due: Instant,
    pub answered: Instant,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Figures {
    /// All answers, with those of side connections, the warm-up and the read-back.
    pub checked: u64,
    /// The answers whose latency was measured.
    pub answers: u64,
    pub answers_per_second: f64,
    #[serde(flatten)]
    pub latency: Latency,
    /// The longest that any connection waited for something and got nothing.
    pub longest_stall_ms: f64,
    /// What the plan's `max_stall` limits: the longest such stall or request's wait, outside outages.
    #[serde(default)]
    pub longest_wait_ms: f64,
    /// Connections that were reset, refused, closed early or timed out.
    pub resets: u64,
    pub wrong_answers: u64,
    /// Connections that still waited when patience ran out.
    pub unanswered: u64,
    /// Requests' waits and connections' silences beyond the plan's `max_stall`.
    pub long_stalls: u64,
    /// Requests that impatient clients gave up. Each counts as having waited until its client next got an answer.
    #[serde(default)]
    pub given_up: u64,
    /// Of those, the writes that replaced a newer one. A server that reads in its own order does that on Linux too.
    #[serde(default)]
    pub late_writes: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Latency {
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

/// Of stalls that overlap on a service's connections, the longest.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stall {
    pub start_unix_ms: f64,
    pub length_ms: f64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    pub unix_second: u64,
    pub answers: u64,
    pub mean_ms: f64,
    pub max_ms: f64,
    /// If the plan asks for it. Bucket N counts the latencies from 2^(N/8) µs.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub histogram: BTreeMap<u8, u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    Reset,
    WrongAnswer,
    Unanswered,
    LongStall,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Violation {
    pub kind: ViolationKind,
    pub unix_ms: f64,
    pub detail: String,
}

/// An instant as time since 1970, by one fixed offset, so that order is kept.
pub(super) fn unix_time(instant: Instant) -> Duration {
    static ANCHOR: LazyLock<(Instant, Duration)> =
        LazyLock::new(|| (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()));
    let (anchor, unix) = *ANCHOR;
    unix + instant.saturating_duration_since(anchor) - anchor.saturating_duration_since(instant)
}

fn milliseconds(span: Duration) -> f64 {
    span.as_micros() as f64 / 1000.0
}

/// Microseconds, to three digits.
struct Spread(Histogram<u32>);

impl Spread {
    fn new() -> Self {
        Self(Histogram::new(3).expect("three digits are allowed"))
    }

    fn record(&mut self, span: Duration) {
        self.0.record(span.as_micros() as u64).expect("the histogram grows");
    }

    fn add(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows");
    }

    fn latency(&self) -> Latency {
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|share| self.0.value_at_quantile(share) as f64 / 1000.0);
        Latency { p50_ms, p99_ms, p999_ms, max_ms }
    }
}

/// One service's report while it grows.
pub(super) struct Tally {
    index: usize,
    report: ServiceReport,
    latencies: Spread,
    send_lags: Spread,
    warm_up: Duration,
    keep_waits: bool,
    histograms: bool,
    max_stall: Option<Duration>,
    outages: Arc<Outages>,
    spells: Vec<Range<Instant>>,
    measured_from: Option<Instant>,
    measured_for: Duration,
}

impl Tally {
    pub fn new(index: usize, target: Target, plan: &Plan, outages: Arc<Outages>) -> Self {
        let (stalls, violations, timeline, waits) = Default::default();
        Self {
            index,
            report: ServiceReport {
                target,
                figures: Figures::default(),
                stalls,
                violations,
                timeline,
                waits,
            },
            latencies: Spread::new(),
            send_lags: Spread::new(),
            warm_up: plan.warm_up,
            keep_waits: plan.keep_waits,
            histograms: plan.histograms,
            max_stall: plan.max_stall,
            outages,
            spells: Vec::new(),
            measured_from: None,
            measured_for: Duration::ZERO,
        }
    }

    pub fn start(&mut self) {
        self.measured_from = Some(Instant::now() + self.warm_up);
    }

    pub fn stop(&mut self) {
        self.measured_for = self.measured_from.map_or(Duration::ZERO, |from| from.elapsed());
    }

    fn is_measured(&self, intended: Instant) -> bool {
        self.measured_from.is_some_and(|from| intended >= from)
    }

    pub fn sending(&mut self, intended: Instant) {
        if self.is_measured(intended) {
            self.send_lags.record(intended.elapsed());
        }
    }

    /// `intended` is given for the requests whose latency counts.
    pub fn answered(&mut self, intended: Option<Instant>, now: Instant) {
        self.report.figures.checked += 1;
        if let Some(intended) = intended {
            self.waited(intended, now, true);
        }
    }

    /// The client that gave this request up is served again.
    pub fn given_up(&mut self, intended: Instant, now: Instant) {
        self.report.figures.given_up += 1;
        self.waited(intended, now, false);
    }

    pub fn note_late_writes(&mut self, count: u64) {
        self.report.figures.late_writes = count;
    }

    fn waited(&mut self, intended: Instant, now: Instant, is_answered: bool) {
        self.judge_wait("a request waited", intended, now);
        if !self.is_measured(intended) {
            return;
        }
        let latency = now - intended;
        self.latencies.record(latency);
        self.report.waits.extend(self.keep_waits.then(|| Wait { due: now - latency, answered: now }));
        let (unix_second, latency_ms) = (unix_time(now).as_secs(), milliseconds(latency));
        let timeline = &mut self.report.timeline;
        if timeline.last().is_none_or(|second| second.unix_second != unix_second) {
            timeline.push(Second { unix_second, ..Second::default() });
        }
        let second = timeline.last_mut().expect("it has this second");
        if is_answered {
            self.report.figures.answers += 1;
            second.answers += 1;
            second.mean_ms += (latency_ms - second.mean_ms) / second.answers as f64;
        }
        second.max_ms = second.max_ms.max(latency_ms);
        if self.histograms {
            let bucket = (latency.as_micros() as f64).log2() * BUCKETS_A_DOUBLING;
            *second.histogram.entry(bucket as u8).or_default() += 1;
        }
    }

    /// A connection's wait ends now.
    pub fn stalled(&mut self, since: Option<Instant>) {
        let Some(since) = since else { return };
        let length = since.elapsed();
        let stall = Stall { start_unix_ms: milliseconds(unix_time(since)), length_ms: milliseconds(length) };
        self.report.figures.longest_stall_ms = self.report.figures.longest_stall_ms.max(stall.length_ms);
        self.judge_wait("a connection stalled", since, since + length);
        match self.report.stalls.last_mut() {
            _ if length < LISTED_STALL => {}
            Some(last) if stall.start_unix_ms < last.start_unix_ms + last.length_ms => {
                *last = if stall.length_ms > last.length_ms { stall } else { *last };
            }
            _ => self.report.stalls.push(stall),
        }
    }

    fn judge_wait(&mut self, what: &str, from: Instant, until: Instant) {
        let (whole, longest) = (until - from, &mut self.report.figures.longest_wait_ms);
        if milliseconds(whole) <= *longest && self.max_stall.is_none_or(|most| whole <= most) {
            return;
        }
        let length = self.outages.longest_outside(from, until);
        *longest = longest.max(milliseconds(length));
        if self.max_stall.is_some_and(|most| length > most) {
            self.violation(ViolationKind::LongStall, format!("{what} for {length:.2?}"));
            let mut spell = from..until;
            while let Some(earlier) = self.spells.pop_if(|earlier| earlier.end >= spell.start) {
                spell = earlier.start.min(spell.start)..earlier.end.max(spell.end);
            }
            self.spells.push(spell);
        }
    }

    pub fn violation(&mut self, kind: ViolationKind, detail: String) {
        let figures = &mut self.report.figures;
        let count = match kind {
            ViolationKind::Reset => &mut figures.resets,
            ViolationKind::WrongAnswer => &mut figures.wrong_answers,
            ViolationKind::Unanswered => &mut figures.unanswered,
            ViolationKind::LongStall => &mut figures.long_stalls,
        };
        *count += 1;
        if *count <= LISTED_VIOLATIONS {
            self.report.violations.push(Violation {
                kind,
                unix_ms: milliseconds(unix_time(Instant::now())),
                detail,
            });
        }
    }

    pub fn has_lost_answers(&self) -> bool {
        self.report.figures.resets + self.report.figures.unanswered > 0
    }
}

impl Report {
    pub(super) fn of(mut tallies: Vec<Tally>) -> Self {
        tallies.sort_by_key(|tally| tally.index);
        let (mut latencies, mut send_lags, mut total) = (Spread::new(), Spread::new(), Figures::default());
        for tally in &mut tallies {
            let figures = &mut tally.report.figures;
            figures.latency = tally.latencies.latency();
            if !tally.measured_for.is_zero() {
                figures.answers_per_second = figures.answers as f64 / tally.measured_for.as_secs_f64();
            }
            total.add(figures);
            latencies.add(&tally.latencies);
            send_lags.add(&tally.send_lags);
        }
        total.latency = latencies.latency();
        let spells = tallies.iter().flat_map(|tally| tally.spells.clone()).collect();
        let services: Vec<_> = tallies.into_iter().map(|tally| tally.report).collect();
        let ok = services.iter().all(|service| service.violations.is_empty());
        Self { ok, total, send_lag: send_lags.latency(), services, spells }
    }
}

impl Figures {
    /// Adds all but the latency, which needs the histograms.
    fn add(&mut self, other: &Self) {
        self.checked += other.checked;
        self.answers += other.answers;
        self.answers_per_second += other.answers_per_second;
        self.longest_stall_ms = self.longest_stall_ms.max(other.longest_stall_ms);
        self.longest_wait_ms = self.longest_wait_ms.max(other.longest_wait_ms);
        self.resets += other.resets;
        self.wrong_answers += other.wrong_answers;
        self.unanswered += other.unanswered;
        self.long_stalls += other.long_stalls;
        self.given_up += other.given_up;
        self.late_writes += other.late_writes;
    }
}

impl Latency {
    pub fn of<'a>(waits: impl IntoIterator<Item = &'a Wait>) -> Self {
        let mut spread = Spread::new();
        waits.into_iter().for_each(|wait| spread.record(wait.answered - wait.due));
        spread.latency()
    }
}

impl fmt::Display for Latency {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { p50_ms, p99_ms, p999_ms, max_ms } = self;
        write!(out, "p50 {p50_ms:.3} ms, p99 {p99_ms:.3} ms, p99.9 {p999_ms:.3} ms, max {max_ms:.3} ms")
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let total = &self.total;
        writeln!(
            out,
            "answers        {} timed, {:.0} a second; {} checked",
            total.answers, total.answers_per_second, total.checked
        )?;
        writeln!(out, "latency        {}", total.latency)?;
        let worst =
            self.services.iter().max_by(|a, b| a.figures.latency.p99_ms.total_cmp(&b.figures.latency.p99_ms));
        if let Some(worst) = worst.filter(|_| self.services.len() > 1) {
            writeln!(out, "worst service  {} ({})", worst.figures.latency, worst.target)?;
        }
        if self.send_lag.max_ms > 0.0 {
            writeln!(out, "own send lag   {}", self.send_lag)?;
        }
        writeln!(out, "longest stall  {:.1} ms", total.longest_stall_ms)?;
        if total.given_up > 0 {
            writeln!(out, "given up       {}; {} replaced a newer write", total.given_up, total.late_writes)?;
        }
        writeln!(out, "resets         {}", total.resets)?;
        writeln!(out, "wrong answers  {}", total.wrong_answers)?;
        write!(out, "unanswered     {}", total.unanswered)?;
        let mut violations = Vec::from_iter(
            self.services.iter().flat_map(|service| service.violations.iter().map(|it| (service.target, it))),
        );
        // One stall makes many requests late, and they would crowd out what is worse.
        violations.sort_by_key(|(_, violation)| violation.kind == ViolationKind::LongStall);
        violations
            .into_iter()
            .take(VIOLATIONS_IN_TEXT)
            .try_for_each(|(target, violation)| write!(out, "\n  {target}: {}", violation.detail))
    }
}
