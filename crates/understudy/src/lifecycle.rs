//! `understudy stop`, `start` and `restart`

use std::time::Duration;

use anyhow::{Result, bail};
use control::api::Change;
use control::fleet::Scope;
use control::home::Home;
use futures::{StreamExt, stream};
use wire::ServiceName;

use crate::operator::with_cluster;
use crate::program::scratch_blobs;
use crate::selector::Selector;

const AT_ONCE: usize = 16;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(required_unless_present = "selector", conflicts_with = "selector", value_name = "NAME")]
    names: Vec<ServiceName>,
    #[command(flatten)]
    selector: Selector,
    #[command(flatten)]
    grace: Grace,
}

#[derive(clap::Args)]
pub struct StopArguments {
    /// Give its address back too, so that another machine can have it. `start` takes it again
    #[arg(long)]
    staged: bool,
    #[command(flatten)]
    services: Arguments,
}

pub fn stop(home: &Home, StopArguments { staged, services }: StopArguments) -> Result<()> {
    main(home, if staged { Change::Stage } else { Change::Stop }, services)
}

#[derive(clap::Args, Clone, Copy)]
pub struct Grace {
    /// How long a program has to end, with any --stop-cmd, before SIGKILL; a bare number is in seconds [default: 10s, or as
    /// long as a stop that is under way has]
    #[arg(long, short = 't', alias = "time", alias = "timeout", value_name = "DURATION", value_parser = parse_duration)]
    pub grace: Option<Duration>,
}

pub fn main(home: &Home, change: Change, Arguments { mut names, selector, grace }: Arguments) -> Result<()> {
    let (blobs, _folder) = scratch_blobs()?;
    with_cluster(home, async |cluster| {
        if selector.is_given() {
            names.extend(selector.services(&cluster.fleet(Scope::All).await?)?.iter().map(|it| it.name));
        }
        let change_one = async |name| {
            let survey = cluster.survey(Scope::Service(name)).await?;
            let (fleet, service) = (&survey.fleet, survey.service(name)?);
            match change {
                Change::Stage => cluster.stage(fleet, service, grace.grace, &blobs).await?,
                _ => cluster.change(fleet, service, change.clone(), grace.grace, &blobs).await?,
            }
            let verb = match change {
                Change::Stage => &format!("is staged, and no gateway has {}", service.address),
                Change::Stop => "is stopped",
                Change::Restart if service.is_staged() => "is still staged",
                Change::Restart => "is restarted",
                _ => "is started",
            };
            say!("{name} {verb}");
            anyhow::Ok(())
        };
        let outcomes: Vec<_> = stream::iter(names).map(change_one).buffered(AT_ONCE).collect().await;
        let failures = Vec::from_iter(outcomes.into_iter().filter_map(|it| Some(format!("{:#}", it.err()?))));
        if failures.is_empty() { Ok(()) } else { bail!(failures.join("\n")) }
    })
}

/// The command still succeeds, since the program has ended as it was asked to.
pub fn show_kill(name: ServiceName) {
    tell!(
        "warning: {name} did not end within its grace, and was killed with SIGKILL, so it may not have saved: if it needs longer, give a longer --grace"
    );
}

pub fn show_failed_stop(name: ServiceName, what: &str) {
    tell!(
        "warning: the --stop-cmd of {name} {what}, so the stop signal followed: see `understudy logs {name}`"
    );
}

/// A bare number is in seconds.
pub fn parse_duration(text: &str) -> Result<Duration, &'static str> {
    let length = text.parse().map(Duration::from_secs).or_else(|_| humantime::parse_duration(text));
    length
        .ok()
        .filter(|length| length.as_secs() <= 24 * 3600)
        .ok_or("give a duration of up to a day, such as 30s")
}
