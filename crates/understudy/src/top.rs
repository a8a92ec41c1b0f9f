//! `understudy top`

use std::io;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use control::fleet::NodeState;
use control::health::State;
use control::home::Home;
use control::overview::{Activity, Overview, ServiceOverview};
use control::status::ProgramHealth;
use rustix::termios::tcgetwinsize;

use crate::operator::{cell, print_json, table, with_view};
use crate::selector::Selector;

const REFRESH: Duration = Duration::from_secs(2);
const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";
const HEADING: [&str; 16] = [
    "NAME",
    "STATE",
    "PRIMARY",
    "WAIT P50",
    "WAIT P99",
    "OLDEST",
    "CAUSE",
    "PACKETS/S",
    "EPOCHS/S",
    "SHIPPED/S",
    "HOLD P50",
    "HOLD P99",
    "PAUSED",
    "LAG",
    "CPU",
    "MEMORY",
];

/// Show how hard the services are working, those in trouble first
#[derive(clap::Args)]
#[command(after_help = "\
Columns:
  WAIT        how long its clients have waited for their answers, over the last 10 s
  OLDEST      the age of the oldest request that has no answer yet
  CAUSE       what the slowest have mostly waited for: see `understudy why`
  SHIPPED/S   the size of its epochs, which each backup is sent
  HOLD        how long its output waits to be committed
  PAUSED      the share of the time for which cuts stop its program
  LAG         how many epochs its slowest backup is behind
  CPU         its primary and its program, as a share of one core

Example:
  understudy top --sort wait")]
pub struct Arguments {
    #[arg(long, value_enum, default_value = "shipped")]
    sort: Order,
    /// Print every service once, as when the output is not a terminal
    #[arg(long)]
    once: bool,
    /// Print an array of objects, once. Each is as in `status`, with its `activity`
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    selector: Selector,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Order {
    Shipped,
    Packets,
    Wait,
    Hold,
    Cpu,
    Memory,
}

pub fn main(home: &Home, Arguments { sort, once, json, selector }: Arguments) -> Result<()> {
    with_view(home, async |cluster| {
        loop {
            let mut overview = cluster.overview().await?;
            overview.services.retain(|service| selector.picks(&service.status.labels));
            put_in_order(&mut overview.services, sort);
            if json {
                return print_json(&overview.services);
            }
            let text = render(overview)?;
            let Some(window) = tcgetwinsize(io::stdout()).ok().filter(|window| !once && window.ws_row > 0)
            else {
                return crate::output::show(text);
            };
            let lines = text.lines().take(usize::from(window.ws_row) - 1);
            let fitted = lines.flat_map(|line| line.chars().take(window.ws_col.into()).chain(['\n']));
            crate::output::show(format!("{CLEAR_SCREEN}{}", String::from_iter(fitted)))?;
            tokio::time::sleep(REFRESH).await;
        }
    })
}

fn is_unhealthy(service: &ServiceOverview) -> bool {
    service.status.health == ProgramHealth::Unhealthy
}

fn put_in_order(services: &mut [ServiceOverview], order: Order) {
    let is_troubled = |service: &ServiceOverview| {
        matches!(service.status.state, State::Degraded | State::Holding) || is_unhealthy(service)
    };
    let weight = |service: &ServiceOverview| {
        let activity = service.activity.unwrap_or_default();
        match order {
            Order::Shipped => activity.bytes_per_second,
            Order::Packets => activity.packets_per_second,
            Order::Wait => activity.wait_p99.unwrap_or(0.0).max(activity.oldest.unwrap_or(0.0)),
            Order::Hold => activity.hold_p99.unwrap_or(0.0),
            Order::Cpu => activity.cores,
            Order::Memory => service.status.memory as f64,
        }
    };
    services.sort_by(|one, other| {
        is_troubled(other).cmp(&is_troubled(one)).then(weight(other).total_cmp(&weight(one)))
    });
}

fn render(Overview { nodes, services, troubles, .. }: Overview) -> Result<String> {
    let protected = services.iter().filter(|service| service.status.state == State::Protected).count();
    let up = nodes.iter().filter(|node| node.state != NodeState::Down).count();
    let summary =
        format!("{protected} of {} services protected, {up} of {} nodes up", services.len(), nodes.len());
    let unhealthy = Some(services.iter().filter(|it| is_unhealthy(it)).count()).filter(|count| *count > 0);
    let unhealthy = Vec::from_iter(unhealthy.map(|count| format!("{count} unhealthy")));
    let summary = [vec![summary], unhealthy, troubles].concat().join("; ");
    Ok(format!("{summary}\n\n{}", table(HEADING, services.into_iter().map(row))?))
}

fn row(ServiceOverview { status, activity, .. }: ServiceOverview) -> [String; 16] {
    let show = |format: fn(Activity) -> String| cell(activity.map(format));
    let milliseconds = |seconds: Option<f64>| cell(seconds.map(|seconds| format!("{:.1} ms", seconds * 1e3)));
    [
        status.name.to_string(),
        format!(
            "{}{}{}",
            status.state,
            if status.health == ProgramHealth::Unhealthy { ", unhealthy" } else { "" },
            if status.throttled.is_some() { ", throttled" } else { "" }
        ),
        cell(status.primary),
        milliseconds(activity.and_then(|it| it.wait_p50)),
        milliseconds(activity.and_then(|it| it.wait_p99)),
        milliseconds(activity.and_then(|it| it.oldest)),
        cell(activity.and_then(|it| it.wait_cause).map(model::Cause::name)),
        show(|it| format!("{:.0}", it.packets_per_second)),
        show(|it| format!("{:.0}", it.epochs_per_second)),
        show(|it| ByteSize(it.bytes_per_second as u64).to_string()),
        milliseconds(activity.and_then(|it| it.hold_p50)),
        milliseconds(activity.and_then(|it| it.hold_p99)),
        show(|it| format!("{:.1}%", it.paused * 100.0)),
        show(|it| it.lag.to_string()),
        show(|it| format!("{:.0}%", it.cores * 100.0)),
        ByteSize(activity.map_or(status.memory, |it| it.memory)).to_string(),
    ]
}
