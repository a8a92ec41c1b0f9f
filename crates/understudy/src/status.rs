//! `understudy status`

use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use control::client::Survey;
use control::fleet::{Fleet, Scope};
use control::home::Home;
use control::status::{Limits, ServiceDescription, ServiceStatus};
use control::time::Time;
use model::bounds::printable;
use wire::ServiceName;

use crate::operator::{cell, print_json, print_table, warn_if_partial, with_view};
use crate::selector::Selector;

/// For a control daemon that has lost etcd to say what it still knows.
const PARTS_TIMEOUT: Duration = Duration::from_millis(500);

/// Show how one service is doing, or all of them
#[derive(clap::Args)]
#[command(after_help = "\
States:
  starting    its program has not served yet
  protected   all of its copies are current
  degraded    only a majority is: it serves, and a copy that stays away is replaced
  holding     no majority: its output is held, and its clients wait
  exited      its program has ended or is stopped; its logs and files remain
While no gateway is up, the table says `unreachable`, and JSON has \"reachable\": false.

Health, which is the program's:
  healthy     it passes its check, or has none and shows no sign of trouble
  unhealthy   it fails its check, has stopped listening or reading, keeps restarting, or has failed
  unknown     it is starting, holding or stopped, or has `--health none`

Example:
  understudy status kv --json")]
pub struct Arguments {
    #[arg(conflicts_with = "selector")]
    name: Option<ServiceName>,
    #[command(flatten)]
    selector: Selector,
    /// Print an object, or without NAME an array of them
    #[arg(long)]
    json: bool,
}

pub fn main(home: &Home, Arguments { name, selector, json }: Arguments) -> Result<()> {
    let (survey, description) = with_view(home, async |cluster| {
        let survey = cluster.survey_to_judge(name.map_or(Scope::All, Scope::Service)).await?;
        let description = match name {
            Some(name) => Some(cluster.describe(&survey.fleet, survey.service_to_show(name)?).await),
            None => None,
        };
        let parts = match survey.control_plane_trouble {
            Some(_) if !json => {
                tokio::time::timeout(PARTS_TIMEOUT, cluster.parts()).await.ok().and_then(Result::ok)
            }
            _ => Some(survey.fleet.parts.clone()),
        };
        let fleet = Fleet { parts: parts.unwrap_or_default(), ..survey.fleet };
        Ok((Survey { fleet, ..survey }, description))
    })?;
    let mut services = ServiceStatus::all(&survey.fleet);
    services.retain(|service| selector.picks(&service.labels));
    if json {
        return description.map_or_else(|| print_json(&services), |it| print_json(&it));
    }
    warn_if_partial(&survey);
    let heading =
        ["NAME", "ADDRESS", "STATE", "HEALTH", "PRIMARY", "BACKUPS", "TERM", "MEMORY", "DISK", "NOTES"];
    print_table(heading, services.into_iter().map(row))?;
    description.into_iter().for_each(print_details);
    let is_whole = name.is_none() && survey.control_plane_trouble.is_none();
    if let Some(headroom) = is_whole.then(|| control::placement::Headroom::of(&survey.fleet)).flatten() {
        say!("\n{headroom}");
    }
    survey.fleet.parts.troubles().iter().for_each(|trouble| say!("\nwarning: {trouble}"));
    Ok(())
}

fn print_details(service: ServiceDescription) {
    let ago = |time: Time| {
        let age =
            humantime::format_duration(Duration::from_secs(Time::now().0.saturating_sub(time.0) / 1000))
                .to_string();
        format!("{} ago", Vec::from_iter(age.split(' ').take(2)).join(" "))
    };
    let limits = |Limits { memory, disk, cpus, reserve, .. }: &Limits| {
        let reserve = (*reserve > 0).then(|| format!("{} reserved", ByteSize(*reserve)));
        let all = [
            Some(format!("{} of memory, {} of files", ByteSize(*memory), ByteSize(*disk))),
            cpus.map(|cpus| format!("{cpus} cores")),
            reserve,
        ];
        Vec::from_iter(all.into_iter().flatten()).join(", ")
    };
    let foreign = (!service.status.foreign_files.is_empty()).then(|| {
        let files = service.status.foreign_files.join(", ");
        format!(
            "these were first opened after a move, before it had a tree, and may differ between machines: {files}"
        )
    });
    let model::Unmet { missed_paths, ineffective_settings } = &service.status.unmet;
    let listed = |items: &[String]| (!items.is_empty()).then(|| items.join(", "));
    let details = [
        ("Command", service.command.and_then(|words| shlex::try_join(words.iter().map(String::as_str)).ok())),
        ("Image", service.image),
        ("User", service.user.map(|user| format!("{}:{}", user.uid, user.gid))),
        ("Ports", service.ports.map(cell)),
        ("Limits", service.limits.as_ref().map(limits)),
        ("Durability", service.limits.as_ref().map(|it| it.durability.to_string())),
        ("Restart", service.limits.map(|it| it.restart.to_string())),
        ("Health check", service.health_check),
        ("If unhealthy", service.on_unhealthy.map(|it| it.to_string())),
        ("Labels", Some(&service.status.labels).filter(|it| !it.is_empty()).map(|it| cell(it.pairs()))),
        (
            "Archive",
            service
                .status
                .archive_seconds
                .map(|it| humantime::format_duration(Duration::from_secs(it)).to_string()),
        ),
        (
            "Standby",
            service.status.standby.map(|site| match service.status.standby_age_seconds {
                Some(age) => format!(
                    "{site}, with a copy that is at most {} old",
                    humantime::format_duration(Duration::from_secs(age))
                ),
                None => format!("{site}, which is not known to have a copy"),
            }),
        ),
        ("Created", service.created.map(ago)),
        ("Started", service.started.map(ago)),
        (
            "Last stop",
            service.status.last_stop_killed.then(|| "killed with SIGKILL, when its grace ran out".into()),
        ),
        ("Stop command", service.status.stop_command_failure.clone()),
        ("System files", foreign),
        ("Not found", listed(missed_paths)),
        ("No effect", listed(ineffective_settings)),
    ];
    // The command and the image are as a node tells them.
    let line =
        |(name, value): (_, Option<String>)| Some(format!("{name:13}{}\n", printable(&value?, usize::MAX)));
    let lines = details.into_iter().filter_map(line);
    crate::output::print(format!("\n{}", String::from_iter(lines)));
}

fn row(service: ServiceStatus) -> [String; 10] {
    let restarts = (service.restarts > 0).then(|| format!("restarts: {}", service.restarts));
    let throttled = service.throttled.map(|why| format!("throttled: {why}"));
    let moved = service.left.map(|flight| format!("moved: {flight}"));
    let calls = service.unsupported_calls;
    let unsupported = (!calls.is_empty()).then(|| format!("tried unsupported calls: {}", calls.join(", ")));
    let differences: u64 = service.differences.values().sum();
    let repaired = (differences > 0).then(|| format!("differences repaired: {differences}"));
    let ailment = service.health_reason.filter(|_| service.exit_status.is_none());
    let notes: Vec<_> = [
        ailment,
        service.reason,
        service.archive_trouble,
        service.standby_trouble,
        throttled,
        moved,
        repaired,
        restarts,
        unsupported,
    ]
    .into_iter()
    .flatten()
    .collect();
    [
        service.name.to_string(),
        service.address.to_string(),
        if service.reachable { service.state.to_string() } else { "unreachable".to_owned() },
        service.health.to_string(),
        cell(service.primary),
        cell(service.backups),
        service.term.to_string(),
        ByteSize(service.memory).to_string(),
        ByteSize(service.disk).to_string(),
        notes.join("; "),
    ]
}
