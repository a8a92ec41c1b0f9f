//! `understudy why`

use std::fmt::Write as _;
use std::time::Duration;

use anyhow::Result;
use control::home::Home;
use model::{Awaited, Breakdown, Cause, NodeId, Recent, ServiceName, Stage, Waiting, Waits};
use serde_json::{Value, json};

use crate::operator::{print_json, table, with_view};

/// A smaller part of a wait is not named.
const WORTH_NAMING: f64 = 0.1;
/// A request that has waited for less is just on its way.
const UNDER_WAY: Duration = Duration::from_millis(50);
const BAR: f64 = 20.0;

/// Show how long a service's clients wait, and for what
#[derive(clap::Args)]
#[command(after_help = "\
It covers about the last 10 s in which there were requests, from the gateway to the answer's release.

Stages:
  gateway     kept by a gateway, as during a failover
  arriving    on its way to the primary, beyond the path's least delay
  gathering   at the primary, until its round
  unread      in the program's socket
  program     from the program's read to its write
  cut         until the answer's epoch is cut
  commit      until a majority has that epoch

Example:
  understudy why kv")]
pub struct Arguments {
    name: ServiceName,
    #[arg(long)]
    json: bool,
}

pub fn main(home: &Home, Arguments { name, json }: Arguments) -> Result<()> {
    let (status, primary, waits) = with_view(home, async |cluster| cluster.waits(name).await)?;
    if json {
        return print_json(&as_json(name, primary, &waits));
    }
    let mut text = render(name, primary, &waits)?;
    status.reason.iter().try_for_each(|reason| writeln!(text, "\n{name} is {}: {reason}", status.state))?;
    crate::output::show(text)
}

fn render(name: ServiceName, primary: NodeId, waits: &Waits) -> Result<String> {
    let mut text = String::new();
    match &waits.recent {
        Some(Recent { p50, p99, longest, .. }) => {
            let [p50, p99, longest] = [p50, p99, longest].map(|it| show(*it));
            writeln!(text, "{name}: clients wait {p50} (p50), {p99} (p99), and {longest} at most")?
        }
        None => writeln!(text, "{name} has answered no request since {primary} became its primary")?,
    }
    let mut lines = Vec::new();
    if let Some(Recent { typical, slowest, .. }) = &waits.recent {
        lines.extend([("typically", causes(typical, primary)), ("slowest 1%", causes(slowest, primary))]);
    }
    let waiting = waits.waiting.as_ref().filter(|it| it.oldest.whole() >= UNDER_WAY);
    lines.extend(waiting.map(|it| ("right now", describe_waiting(it, primary))));
    let awaited = waits.awaited.iter().filter(|(_, share)| f64::from(*share) >= WORTH_NAMING);
    let awaited = Vec::from_iter(awaited.map(|(it, share)| format!("{:.0}% {}", share * 100.0, doing(*it))));
    let shown =
        waits.recent.iter().flat_map(|it| [&it.typical, &it.slowest]).chain(waiting.map(|it| &it.oldest));
    let matters = shown.into_iter().any(|it| it.main_cause() == Cause::Program);
    lines.extend((matters && !awaited.is_empty()).then(|| ("its threads", awaited.join(", "))));
    lines.iter().try_for_each(|(label, line)| writeln!(text, "  {:13}{line}", format!("{label}:")))?;

    let Some(Recent { typical, slowest, requests, timed, abandoned, span, age, .. }) = &waits.recent else {
        return Ok(text);
    };
    let cell = |wait: &Breakdown, stage| {
        let bar = "#".repeat((BAR * share(wait.stages[stage], wait)).round() as usize);
        format!("{:>9} {bar}", show(wait.stages[stage]))
    };
    let rows =
        typical.stages.iter().map(|(it, _)| [it.name().to_owned(), cell(typical, it), cell(slowest, it)]);
    write!(text, "\n{}\n", table(["STAGE", "  TYPICAL", "SLOWEST 1%"], rows)?)?;
    write!(text, "{timed} of {requests} requests timed on {primary}, in {:.1} s", span.as_secs_f64())?;
    if waits.current().is_none() {
        write!(text, ", {} ago", humantime::format_duration(Duration::from_secs(age.as_secs())))?;
    }
    if *abandoned > 0 {
        write!(text, "; the clients of {abandoned} gave up")?;
    }
    Ok(text + "\n")
}

fn describe_waiting(Waiting { requests, stage, oldest }: &Waiting, primary: NodeId) -> String {
    let place = match stage {
        Stage::Gateway | Stage::Arriving | Stage::Gathering | Stage::Unread => "unread",
        Stage::Program => "read, and not answered",
        Stage::Cut => "answered, and not cut",
        Stage::Commit => "answered, and not committed",
    };
    let age = show(oldest.whole());
    format!("{requests} waiting; the oldest, for {age}, is {place}: {}", causes(oldest, primary))
}

/// The greatest first.
fn causes(wait: &Breakdown, primary: NodeId) -> String {
    let mut shares = Vec::from_iter(wait.causes.iter().map(|(cause, time)| (cause, share(*time, wait))));
    shares.retain(|(cause, share)| *share >= WORTH_NAMING || *cause == wait.main_cause());
    shares.sort_by(|one, other| other.1.total_cmp(&one.1));
    let describe = |(cause, share): (Cause, f64)| {
        let cause = match cause {
            Cause::Program => "the program",
            Cause::OwnLimit => "its own --cpus",
            Cause::Cores => &format!("waiting for a core on {primary}"),
            Cause::Disk => "disks' flushes",
            Cause::Link => "the network",
            Cause::Backups => "its backups",
            Cause::Rounds => "gathering and cuts",
            Cause::Outage => "an outage",
        };
        format!("{:.0}% {cause}", share * 100.0)
    };
    Vec::from_iter(shares.into_iter().map(describe)).join(", ")
}

fn doing(awaited: Awaited) -> String {
    match awaited {
        Awaited::Server(address) => return format!("wait for {address}"),
        Awaited::Computation => "compute",
        Awaited::Client => "wait for a client",
        Awaited::Sleep => "sleep",
        Awaited::Lock => "wait for a lock or another thread",
        Awaited::Process => "wait for another process",
        Awaited::Event => "wait for a timer or another event",
    }
    .to_owned()
}

fn share(part: Duration, wait: &Breakdown) -> f64 {
    if part.is_zero() { 0.0 } else { part.div_duration_f64(wait.whole()).min(1.0) }
}

fn show(time: Duration) -> String {
    match milliseconds(time) {
        few @ ..100.0 => format!("{few:.1} ms"),
        many => format!("{many:.0} ms"),
    }
}

fn milliseconds(time: Duration) -> f64 {
    time.as_micros() as f64 / 1e3
}

fn as_json(name: ServiceName, primary: NodeId, waits: &Waits) -> Value {
    let stages = |wait: &Breakdown| wait.stages.map(|_, time| milliseconds(time));
    let causes = |wait: &Breakdown| wait.causes.map(|_, time| milliseconds(time));
    let awaited = waits.awaited.iter().map(|(awaited, share)| match awaited {
        Awaited::Server(address) => json!({ "for": "server", "address": address, "share": share }),
        other => json!({ "for": other, "share": share }),
    });
    let (recent, nothing) = (waits.recent.as_ref(), Recent::default());
    let Recent { typical, slowest, requests, timed, abandoned, .. } = recent.unwrap_or(&nothing);
    json!({
        "name": name,
        "primary": primary,
        "p50_ms": recent.map(|it| milliseconds(it.p50)),
        "p99_ms": recent.map(|it| milliseconds(it.p99)),
        "max_ms": recent.map(|it| milliseconds(it.longest)),
        "stages": stages(typical),
        "causes": causes(typical),
        "slowest": { "stages": stages(slowest), "causes": causes(slowest) },
        "requests": requests,
        "timed": timed,
        "abandoned": abandoned,
        "span_ms": recent.map(|it| milliseconds(it.span)),
        "age_ms": recent.map(|it| milliseconds(it.age)),
        "waiting": waits.waiting.as_ref().map(|Waiting { requests, stage, oldest }| json!({
            "requests": requests,
            "oldest_ms": milliseconds(oldest.whole()),
            "stage": stage,
            "causes": causes(oldest),
        })),
        "threads": Vec::from_iter(awaited),
    })
}
