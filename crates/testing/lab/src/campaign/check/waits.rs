//! How long clients waited, and for how much of that the service could have answered.

use std::collections::BTreeMap;
use std::ops::Range;

use super::packets::Sendings;
use super::servable::{Circumstances, longest_part_outside};
use super::{Findings, PROMISED_STALL, Promise};
use crate::campaign::record::{Micros, SECOND, seconds};
use crate::campaign::{Fault, Strike};
use crate::load::{Entry, Request, ServiceReport};

/// Shorter waits are not listed.
const LISTED: Micros = SECOND / 20;
/// A longer echo is part of a bulk transfer. Its time is a matter of bandwidth, so only silence counts.
const LONGEST_PLAIN_ECHO: usize = 1024;

/// Of waits that overlap, the worst.
#[derive(Clone, Debug)]
pub struct Stall {
    pub micros: Range<Micros>,
    /// The longest part of it in which the service could have answered.
    pub servable: Range<Micros>,
    /// The part of that in which the client had sent nothing since its gateways came back.
    pub before_resending: Micros,
    /// The client's, if the wait was a request's and not just a connection's silence.
    port: Option<u16>,
}

impl Stall {
    pub fn while_servable(&self) -> Micros {
        self.servable.end - self.servable.start
    }

    fn after_resending(&self) -> Micros {
        self.while_servable() - self.before_resending
    }
}

pub fn check(
    history: &[Entry],
    load: &ServiceReport,
    sendings: &Sendings,
    circumstances: &Circumstances,
    findings: &mut Findings,
) -> Vec<Stall> {
    let (outages, gatewayless) = (circumstances.outages(), circumstances.times_with_no_gateway());
    let stall = |micros: Range<Micros>, port: Option<u16>| {
        let servable = longest_part_outside(&micros, &outages);
        let back = gatewayless.iter().map(|span| span.end).rfind(|end| *end <= servable.start);
        let resent = back.zip(port).and_then(|(back, port)| sendings.first_since(port, back));
        let before_resending = resent.map_or(0, |at| at.clamp(servable.start, servable.end) - servable.start);
        Stall { micros, servable, before_resending, port }
    };
    let backlogs = backlogs(history, circumstances);
    let is_judged = |entry: &&Entry| {
        entry.answered_us > entry.intended_us + LISTED
            && !matches!(entry.request, Request::Echo { length, .. } if length > LONGEST_PLAIN_ECHO)
            && !backlogs.iter().any(|backlog| backlog.contains(&entry.intended_us))
    };
    let requests =
        history.iter().filter(is_judged).map(|it| stall(it.intended_us..it.answered_us, Some(it.port)));
    let micros = |millis: f64| (millis * 1000.0) as Micros;
    let silences =
        load.stalls.iter().map(|it| micros(it.start_unix_ms)..micros(it.start_unix_ms + it.length_ms));

    let stalls = worst_of_each_overlap(requests.chain(silences.map(|span| stall(span, None))).collect());
    for stall in stalls.iter().filter(|stall| stall.while_servable() > PROMISED_STALL) {
        let what = if stall.port.is_some() { "a request waited" } else { "a connection heard nothing for" };
        let (whole, part) = (seconds(stall.micros.end - stall.micros.start), seconds(stall.while_servable()));
        let mut detail = format!("{what} {whole:.2} s, {part:.2} s of it while servable");
        if stall.before_resending > 0 {
            detail +=
                &format!(", and {:.2} s after the client had sent again", seconds(stall.after_resending()));
        }
        let promise =
            if stall.after_resending() > PROMISED_STALL { Promise::Stall } else { Promise::ClientsTimer };
        findings.add(promise, stall.servable.start, detail);
    }
    stalls
}

/// One that is the service's own fault is worse than any that is not.
fn worst_of_each_overlap(mut all: Vec<Stall>) -> Vec<Stall> {
    // A silence has no port, so its resending is that of the request which ended with it.
    let ends = BTreeMap::from_iter(
        all.iter()
            .filter(|it| it.before_resending > 0)
            .map(|it| (it.micros.end, it.servable.start + it.before_resending)),
    );
    for silence in all.iter_mut().filter(|stall| stall.port.is_none()) {
        let near = ends.range(silence.micros.end.saturating_sub(LISTED)..silence.micros.end + LISTED);
        let resent = near.map(|(_, resent)| *resent).min().unwrap_or(0);
        silence.before_resending =
            resent.clamp(silence.servable.start, silence.servable.end) - silence.servable.start;
    }
    all.sort_by_key(|stall| stall.micros.start);
    let badness = |stall: &Stall| {
        (
            stall.after_resending() > PROMISED_STALL,
            stall.while_servable(),
            stall.micros.end - stall.micros.start,
        )
    };
    let (mut worst, mut end) = (Vec::<Stall>::new(), 0);
    for stall in all {
        let overlaps = stall.micros.start < end;
        end = end.max(stall.micros.end);
        match worst.last_mut().filter(|_| overlaps) {
            Some(last) if badness(&stall) > badness(last) => *last = stall,
            Some(_) => {}
            None => worst.push(stall),
        }
    }
    worst
}

/// From the start of each overload until the last of its requests was answered. It counts as one only if
/// it asked for more than the service gave in its best second.
fn backlogs(history: &[Entry], circumstances: &Circumstances) -> Vec<Range<Micros>> {
    let mut answers = BTreeMap::<Micros, u32>::new();
    history.iter().for_each(|entry| *answers.entry(entry.answered_us / SECOND).or_default() += 1);
    let capacity = answers.into_values().max().unwrap_or(0);
    let backlog = |Strike { fault, micros }: &Strike| {
        let is_too_much = matches!(*fault, Fault::Overload { service, rate } if service == circumstances.service && rate > capacity);
        let asked = history.iter().filter(|entry| micros.contains(&entry.intended_us));
        is_too_much.then(|| micros.start..asked.map(|entry| entry.answered_us).fold(micros.end, Micros::max))
    };
    circumstances.run.strikes.iter().filter_map(backlog).collect()
}
