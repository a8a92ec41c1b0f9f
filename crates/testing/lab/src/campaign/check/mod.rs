//! Checks a record against the promises. It shares no logic with the system: it has the faults, what
//! clients were told, the packets that left the gateways, and what each replica says that it held and when.

mod answers;
mod output;
mod packets;
mod refusals;
mod servable;
mod streams;
mod testimony;
#[cfg(test)]
mod tests;
mod waits;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use control::health::State;
use control::status::ServiceStatus;
use serde::Serialize;
use wire::ServiceName;

use self::packets::Sendings;
use self::servable::Circumstances;
use self::testimony::Testimony;
pub use self::waits::Stall;
use super::record::{Micros, SECOND, seconds};
use super::{Fault, Record, Run};
use crate::dev::Alarm;
use crate::load::{ServiceReport, ViolationKind};

const PROMISED_STALL: Micros = crate::PROMISED_STALL.as_micros() as Micros;
/// Of each promise, for each service. The first breach tends to bring thousands after it.
const FINDINGS_KEPT: usize = 3;

/// Named as in `docs/reference/promises.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Promise {
    NoReset,
    NoGap,
    NoDuplicateEffect,
    NoForgottenAnswer,
    OutputCommit,
    OneReleaser,
    ClocksGoForward,
    /// The scrub found a difference. That it was then repaired is no excuse: a failover could have come first.
    CopiesAreCompared,
    Stall,
    /// A stall that would have been short enough, had the client not been slow to send again.
    ClientsTimer,
    Drain,
    CommandsSucceed,
    ReProtection,
    NoCrash,
    NoNeedlessFailover,
    /// Not the system's promise but the campaign's: what it didn't record, it can't pass.
    WholeRecord,
}

impl fmt::Display for Promise {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(out)
    }
}

#[derive(Clone, Debug)]
pub struct Finding {
    pub promise: Promise,
    /// A service or a machine.
    pub subject: String,
    pub micros: Micros,
    pub detail: String,
}

/// The findings about one subject.
struct Findings {
    subject: String,
    list: Vec<Finding>,
}

impl Findings {
    fn about(subject: impl ToString) -> Self {
        Self { subject: subject.to_string(), list: Vec::new() }
    }

    fn add(&mut self, promise: Promise, micros: Micros, detail: String) {
        if self.list.iter().filter(|finding| finding.promise == promise).count() < FINDINGS_KEPT {
            self.list.push(Finding { promise, subject: self.subject.clone(), micros, detail });
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    pub answers: u64,
    pub given_up: u64,
    pub packets: u64,
    pub missed_packets: u64,
    /// Released by a primary that was replaced within a few seconds, and not let out.
    pub fenced_packets: u64,
    pub failovers: u64,
    pub needless_failovers: u64,
    pub handovers: u64,
    pub protected: u64,
    pub holding: u64,
}

impl Counts {
    pub fn add(&mut self, other: &Self) {
        self.answers += other.answers;
        self.given_up += other.given_up;
        self.packets += other.packets;
        self.missed_packets += other.missed_packets;
        self.fenced_packets += other.fenced_packets;
        self.failovers += other.failovers;
        self.needless_failovers += other.needless_failovers;
        self.handovers += other.handovers;
        self.protected += other.protected;
        self.holding += other.holding;
    }
}

#[derive(Debug, Default)]
pub struct Verdict {
    pub run: Run,
    /// From the first answer to the last.
    pub span: Range<Micros>,
    pub findings: Vec<Finding>,
    /// Worth a look, though no promise was broken.
    pub remarks: Vec<Finding>,
    pub counts: Counts,
    pub stalls: Vec<Stall>,
    /// When each service was not servable.
    pub outages: Vec<(ServiceName, Range<Micros>)>,
    pub loads: BTreeMap<ServiceName, ServiceReport>,
}

/// Fails if the record is incomplete, since then a check could pass for want of evidence.
pub fn check(record: &Record) -> Result<Verdict> {
    let (run, loads) = (record.run()?, record.loads()?);
    ensure!(!run.services.is_empty(), "the record names no services");
    let (mut testimonies, mut histories) = (testimony::read_all(record)?, answers::read_all(record)?);
    let (mut captures, mut sendings) = (packets::read_all(record)?, Sendings::read_all(record)?);
    let seconds = || loads.iter().flat_map(|load| &load.timeline).map(|second| second.unix_second * SECOND);
    let span = seconds().min().zip(seconds().max()).context("no client got an answer")?;
    let mut verdict = Verdict { run: run.clone(), span: span.0..span.1 + SECOND, ..Verdict::default() };
    verdict.counts.missed_packets = run.missed_packets;

    for service in &run.services {
        let (name, address) = (service.name, service.address);
        let lacks = |what: &str| format!("the record has no {what} of {name}");
        let testimony = testimonies.remove(&name).with_context(|| lacks("trace"))?;
        let history = histories.remove(&address.into()).with_context(|| lacks("history"))?;
        let packets = captures.remove(&address).with_context(|| lacks("packets"))?;
        let load =
            loads.iter().find(|load| load.target.address.ip() == address).with_context(|| lacks("load"))?;

        let mut findings = Findings::about(name);
        let is_complete = load.figures.resets + load.figures.unanswered == 0;
        answers::check(&history, is_complete, &mut findings);
        verdict.counts.fenced_packets +=
            output::check(&packets, &testimony, run.clock_error_micros, &mut findings);
        streams::check(&packets, &history, &testimony, &mut findings);
        let circumstances = Circumstances::new(&run, name, &testimony);
        let sendings = sendings.remove(&address).unwrap_or_default();
        verdict.stalls.extend(waits::check(&history, load, &sendings, &circumstances, &mut findings));
        verdict.check_clients(load, &circumstances, &mut findings);
        verdict.check_changes(&testimony, &circumstances, &mut findings);
        verdict.check_end(service, &circumstances, &mut findings);

        let given_up = history.iter().filter(|entry| entry.is_given_up).count();
        verdict.counts.answers += (history.len() - given_up) as u64;
        verdict.counts.given_up += given_up as u64;
        verdict.counts.packets += packets.len() as u64;
        verdict.findings.extend(findings.list);
        verdict.loads.insert(name, load.clone());
    }
    verdict.check_machines(record)?;
    verdict.findings.sort_by_key(|finding| finding.micros);
    Ok(verdict)
}

impl Verdict {
    /// One line, with the faults that were in force or had just ended, and the host's own stalls.
    pub fn describe(&self, Finding { promise, subject, micros, detail }: &Finding) -> String {
        let time = |moment: Micros| seconds(moment.saturating_sub(self.span.start));
        let near = self.run.strikes.iter().filter(|strike| {
            (strike.micros.start.saturating_sub(SECOND / 2)..strike.micros.end + PROMISED_STALL)
                .contains(micros)
        });
        let near =
            near.map(|it| format!(" [{} {:.2}-{:.2}]", it.fault, time(it.micros.start), time(it.micros.end)));
        let hiccups = self
            .run
            .host
            .hiccups
            .iter()
            .filter(|it| it.start < micros + PROMISED_STALL && it.end + SECOND > *micros);
        let near = near.chain(
            hiccups.map(|it| format!(" [the host stalled {:.2}-{:.2}]", time(it.start), time(it.end))),
        );
        format!("{promise}: {subject} at {:.2} s: {detail}{}", time(*micros), near.collect::<String>())
    }

    fn check_clients(
        &mut self,
        load: &ServiceReport,
        circumstances: &Circumstances,
        findings: &mut Findings,
    ) {
        let micros = |millis: f64| (millis * 1000.0) as Micros;
        let outages = circumstances.outages();
        self.outages.extend(outages.into_iter().map(|outage| (circumstances.service, outage)));

        for violation in &load.violations {
            let promise = match violation.kind {
                ViolationKind::Reset => Promise::NoReset,
                ViolationKind::WrongAnswer => Promise::NoForgottenAnswer,
                // Each is among the stalls too.
                ViolationKind::Unanswered | ViolationKind::LongStall => continue,
            };
            findings.add(promise, micros(violation.unix_ms), format!("the load says: {}", violation.detail));
        }
    }

    fn check_changes(
        &mut self,
        testimony: &Testimony,
        circumstances: &Circumstances,
        findings: &mut Findings,
    ) {
        let mut remarks = Findings::about(circumstances.service);
        let reigns: Vec<_> = testimony.reigns.values().collect();
        for [old, new] in reigns.array_windows() {
            if old.abdicated {
                self.counts.handovers += 1;
            } else if circumstances.explains(old.machine, new.began) {
                self.counts.failovers += 1;
            } else {
                self.counts.failovers += 1;
                self.counts.needless_failovers += 1;
                remarks.add(
                    Promise::NoNeedlessFailover,
                    new.began,
                    format!("{} to {}", old.machine, new.machine),
                );
            }
        }
        self.remarks.extend(remarks.list);
        for (machine, micros, error) in circumstances.unexplained_failures() {
            findings.add(Promise::NoCrash, *micros, format!("its replica on {machine} failed: {error}"));
        }
    }

    fn check_end(&mut self, service: &ServiceStatus, circumstances: &Circumstances, findings: &mut Findings) {
        match (service.state, &service.reason) {
            (State::Protected, _) if service.leaving.is_empty() => self.counts.protected += 1,
            (State::Holding, Some(reason)) if circumstances.may_hold() && reason.contains("recover") => {
                self.counts.holding += 1
            }
            (state, reason) => {
                let (leaving, reason) = (&service.leaving, reason.as_deref().unwrap_or("no reason given"));
                let detail = format!("it ended {state}, with {leaving:?} leaving: {reason}");
                findings.add(Promise::ReProtection, self.span.end, detail);
            }
        }
    }

    fn check_machines(&mut self, record: &Record) -> Result<()> {
        let mut findings = Findings::about("the cluster");
        if self.run.missed_packets > 0 {
            let detail = format!("the capture missed {} packets", self.run.missed_packets);
            findings.add(Promise::WholeRecord, self.span.end, detail);
        }
        for machine in &self.run.stuck_drains {
            findings.add(Promise::Drain, self.span.end, format!("the drain of {machine} never ended"));
        }
        let mut remarks = Findings::about("the cluster");
        for refusal in &self.run.refusals {
            let asked = &refusal.strike.fault;
            let promise =
                if matches!(asked, Fault::Drain { .. }) { Promise::Drain } else { Promise::CommandsSucceed };
            let has_cause = refusals::has_cause(refusal, &self.run.strikes, &self.outages);
            let list = if has_cause { &mut remarks } else { &mut findings };
            list.add(promise, refusal.strike.micros.end, format!("{asked} failed: {}", refusal.error));
        }
        self.remarks.extend(remarks.list);
        for log in record.files(Record::LOGS)? {
            let text = String::from_utf8_lossy(&std::fs::read(&log)?).into_owned();
            // A panic's message is on the line after its place.
            for (line, next) in text.lines().zip(text.lines().skip(1).chain([""])) {
                let (promise, more) = match Alarm::in_line(line) {
                    Some(Alarm::Panic) => (Promise::NoCrash, next),
                    Some(Alarm::Difference) => (Promise::CopiesAreCompared, ""),
                    None => continue,
                };
                findings.add(promise, self.span.end, format!("{}: {line} {more}", log.display()));
            }
        }
        self.findings.extend(findings.list);
        Ok(())
    }
}
