//! `understudy status`

use anyhow::Result;
use bytesize::ByteSize;
use control::fleet::Scope;
use control::home::Home;
use control::status::ServiceStatus;
use wire::ServiceName;

use crate::operator::{cell, print_json, print_table, warn_if_partial, with_cluster};

/// Show how one service is doing, or all of them
#[derive(clap::Args)]
#[command(after_help = "\
States:
  starting    its program has not served yet
  protected   three current copies
  degraded    two: it serves, and a third is made if the missing one stays away
  holding     no majority: its output is held, and its clients wait
  exited      its program has ended; its logs and files remain

Example:
  understudy status kv --json")]
pub struct Arguments {
    name: Option<ServiceName>,
    /// Print an object, or without NAME an array of them
    #[arg(long)]
    json: bool,
}

pub fn main(home: &Home, Arguments { name, json }: Arguments) -> Result<()> {
    let scope = name.map_or(Scope::All, Scope::Service);
    let survey = with_cluster(home, async |cluster| cluster.survey(scope).await)?;
    let services = match name {
        Some(name) => vec![ServiceStatus::of(&survey.fleet, survey.service(name)?)],
        None => ServiceStatus::all(&survey.fleet),
    };
    match (json, name) {
        (true, Some(_)) => print_json(&services[0]),
        (true, None) => print_json(&services),
        (false, _) => {
            warn_if_partial(&survey);
            let heading =
                ["NAME", "ADDRESS", "STATE", "PRIMARY", "BACKUPS", "TERM", "MEMORY", "DISK", "NOTES"];
            print_table(heading, services.into_iter().map(row))
        }
    }
}

fn row(service: ServiceStatus) -> [String; 9] {
    let restarts = (service.restarts > 0).then(|| format!("restarts: {}", service.restarts));
    let throttled = service.throttled.map(|why| format!("throttled: {why}"));
    let calls = service.unsupported_calls;
    let unsupported = (!calls.is_empty()).then(|| format!("tried unsupported calls: {}", calls.join(", ")));
    let differences: u64 = service.differences.values().sum();
    let repaired = (differences > 0).then(|| format!("differences repaired: {differences}"));
    let notes: Vec<_> =
        [service.reason, throttled, repaired, restarts, unsupported].into_iter().flatten().collect();
    [
        service.name.to_string(),
        service.address.to_string(),
        service.state.to_string(),
        cell(service.primary),
        cell(service.backups),
        service.term.to_string(),
        ByteSize(service.memory).to_string(),
        ByteSize(service.disk).to_string(),
        notes.join("; "),
    ]
}
