//! The figures of a run.

use std::time::{Duration, Instant};
use std::{fmt, thread};

use anyhow::Result;
use serde::Serialize;

use super::events::Phase;
use super::observer::Sample;
use crate::bench::fleet::Fleet;
use crate::bench::meter::{Meter, Usage};
use crate::bench::{greatest, mebibytes, median};
use crate::dev::Target;
use crate::load::{Figures, Report};

const STATUS_CALLS: usize = 5;

/// The fleet with its services running and no client.
#[derive(Serialize)]
pub struct Idle {
    /// The mean of all nodes, each with its replicas and programs.
    node: Usage,
    slowest_status_ms: f64,
}

impl Idle {
    pub fn measure(fleet: &Fleet, span: Duration) -> Result<Self> {
        let time_status = |_| {
            let began = Instant::now();
            fleet.order(&["status"]).map(|()| began.elapsed().as_secs_f64() * 1e3)
        };
        let status_ms: Vec<_> = (0..STATUS_CALLS).map(time_status).collect::<Result<_>>()?;

        let nodes = fleet.layout().resolve(Target::Nodes)?;
        let meters: Vec<_> = nodes.iter().map(|node| Meter::start(fleet, *node)).collect::<Result<_>>()?;
        thread::sleep(span);
        let usages: Vec<_> = meters.iter().map(Meter::read).collect::<Result<_>>()?;
        let mean = |figure: fn(&Usage) -> f64| usages.iter().map(figure).sum::<f64>() / usages.len() as f64;
        let node = Usage {
            cores: mean(|usage| usage.cores),
            received_bytes_per_second: mean(|usage| usage.received_bytes_per_second),
            memory_bytes: mean(|usage| usage.memory_bytes as f64) as u64,
        };
        Ok(Self { node, slowest_status_ms: greatest(status_ms.into_iter()) })
    }
}

#[derive(Serialize)]
struct PhaseFigures {
    name: &'static str,
    /// Until every service was protected again.
    seconds: f64,
    /// The services that stalled for 50 ms or more, and the median and greatest of their longest stalls.
    stalled: usize,
    median_stall_ms: f64,
    longest_stall_ms: f64,
    slowest_status_ms: f64,
    most_unprotected: usize,
    new_primaries: u64,
    /// Those of them that were not handed the service.
    failovers: u64,
    moves: u64,
    copied_bytes: u64,
}

impl PhaseFigures {
    /// Counts what happened until the next phase began.
    fn new(phase: &Phase, until: f64, samples: &[Sample], report: &Report) -> Self {
        let span = phase.start..until;
        let mut stalls = Vec::new();
        for service in &report.services {
            let ended_within = service
                .stalls
                .iter()
                .filter(|stall| span.contains(&((stall.start_unix_ms + stall.length_ms) / 1e3)));
            stalls.extend(ended_within.map(|stall| stall.length_ms).reduce(f64::max));
        }
        let at = |moment: f64| {
            let sample = samples.iter().rfind(|sample| sample.unix_seconds < moment).or(samples.first());
            sample.copied().unwrap_or_default()
        };
        let (first, last) = (at(span.start), at(span.end));
        let within = samples.iter().filter(|sample| span.contains(&sample.unix_seconds));
        Self {
            name: phase.name,
            seconds: phase.end - phase.start,
            stalled: stalls.len(),
            median_stall_ms: if stalls.is_empty() { 0.0 } else { median(stalls.iter().copied()) },
            longest_stall_ms: greatest(stalls.into_iter()),
            slowest_status_ms: greatest(within.clone().map(|sample| sample.status_ms)),
            most_unprotected: within
                .map(|sample| sample.unprotected)
                .fold(phase.most_unprotected, usize::max),
            new_primaries: last.new_primaries - first.new_primaries,
            failovers: last.failovers - first.failovers,
            moves: last.moves - first.moves,
            copied_bytes: last.copied_bytes - first.copied_bytes,
        }
    }
}

#[derive(Serialize)]
pub struct Summary {
    nodes: u16,
    services: usize,
    apply_seconds: f64,
    /// From the first start until the load began.
    early_failovers: u64,
    idle: Idle,
    phases: Vec<PhaseFigures>,
    clients: Figures,
}

impl Summary {
    pub fn new(
        nodes: u16,
        apply_seconds: f64,
        idle: Idle,
        phases: &[Phase],
        samples: &[Sample],
        report: &Report,
    ) -> Self {
        let ends = phases.iter().skip(1).map(|next| next.start).chain([f64::INFINITY]);
        let phases =
            phases.iter().zip(ends).map(|(phase, end)| PhaseFigures::new(phase, end, samples, report));
        let (services, clients) = (report.services.len(), report.total.clone());
        let early_failovers = samples.first().map_or(0, |sample| sample.failovers);
        Self { nodes, services, apply_seconds, early_failovers, idle, phases: phases.collect(), clients }
    }

    pub fn title(&self) -> String {
        let rate = self.clients.answers_per_second;
        format!("{} nodes, {} services, {rate:.0} requests a second", self.nodes, self.services)
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let (Idle { node, slowest_status_ms }, clients) = (&self.idle, &self.clients);
        writeln!(out, "{}", self.title())?;
        writeln!(out, "apply      {:.1} s, {} failovers", self.apply_seconds, self.early_failovers)?;
        writeln!(out, "status     {slowest_status_ms:.0} ms, the slowest of {STATUS_CALLS}")?;
        let (percent, received) = (node.cores * 100.0, node.received_bytes_per_second / 1e3);
        let memory = mebibytes(node.memory_bytes);
        writeln!(out, "idle node  {percent:.2}% of a core, {received:.1} kB/s received, {memory} MiB")?;
        writeln!(
            out,
            "PHASE   SECONDS STALLED MEDIAN_MS LONGEST_MS STATUS_MS UNPROTECTED NEW_PRIMARIES FAILOVERS MOVES COPIED_MIB"
        )?;
        for phase in &self.phases {
            let PhaseFigures { name, seconds, stalled, most_unprotected, new_primaries, moves, .. } = phase;
            let (median, longest) = (phase.median_stall_ms, phase.longest_stall_ms);
            write!(
                out,
                "{name:7} {seconds:7.1} {stalled:7} {median:9.0} {longest:10.0} {:9.0} ",
                phase.slowest_status_ms
            )?;
            let (failovers, copied) = (phase.failovers, mebibytes(phase.copied_bytes));
            writeln!(out, "{most_unprotected:11} {new_primaries:13} {failovers:9} {moves:5} {copied:10}")?;
        }
        writeln!(out, "latency    {}", clients.latency)?;
        let Figures { checked, wrong_answers, resets, longest_stall_ms, .. } = clients;
        write!(out, "answers    {checked} checked, {wrong_answers} wrong; {resets} resets; ")?;
        write!(out, "longest stall {longest_stall_ms:.0} ms")
    }
}
