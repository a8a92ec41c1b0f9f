//! `understudy stop`, `start` and `restart`

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Context, Result, bail};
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
    /// How long a program has to end, with any --stop-cmd, before SIGKILL; a bare number is in seconds [default: the service's
    /// own or 10s, or as long as a stop that is under way has]
    #[arg(long, short = 't', alias = "time", alias = "timeout", value_name = "DURATION", value_parser = parse_duration)]
    pub grace: Option<Duration>,
}

pub fn main(home: &Home, change: Change, Arguments { mut names, selector, grace }: Arguments) -> Result<()> {
    let (blobs, _folder) = scratch_blobs()?;
    with_cluster(home, async |cluster| {
        if selector.is_given() {
            names.extend(selector.services(&cluster.fleet(Scope::All).await?)?.iter().map(|it| it.name));
        }
        if names.len() > 1 {
            let survey = cluster.survey(Scope::All).await?;
            let is_known = |name: &ServiceName| survey.fleet.require_latest(survey.service(*name)?);
            names.iter().try_for_each(is_known).context("nothing is changed")?;
        }
        // What has cut one program's last save short would do so to the next.
        let was_cut_short = Cell::new(false);
        let change_one = async |&name| {
            let survey = cluster.survey(Scope::Service(name)).await?;
            let (fleet, service) = (&survey.fleet, survey.service(name)?);
            let troubles = match change {
                Change::Stage => cluster.stage(fleet, service, grace.grace, &blobs).await?,
                _ => cluster.change(fleet, service, change.clone(), grace.grace, &blobs).await?,
            };
            let verb = match change {
                Change::Stage => &format!("is staged, and no gateway has {}", service.address),
                Change::Stop => "is stopped",
                Change::Restart if service.is_staged() => "is still staged",
                Change::Restart => "is restarted",
                _ => "is started",
            };
            say!("{name} {verb}");
            troubles.require_none().inspect_err(|_| was_cut_short.set(true))
        };
        let begun = stream::iter(names.iter().take_while(|_| !was_cut_short.get()));
        let outcomes: Vec<_> = begun.map(change_one).buffered(AT_ONCE).collect().await;
        let left = &names[outcomes.len()..];
        let mut failures =
            Vec::from_iter(outcomes.into_iter().filter_map(|it| Some(format!("{:#}", it.err()?))));
        failures.extend(
            left.first().map(|first| format!("So {} are left as they are, from {first} on.", left.len())),
        );
        if failures.is_empty() { Ok(()) } else { bail!(failures.join("\n")) }
    })
}

/// A bare number is in seconds.
pub fn parse_duration(text: &str) -> Result<Duration, &'static str> {
    let length = text.parse().map(Duration::from_secs).or_else(|_| humantime::parse_duration(text));
    length
        .ok()
        .filter(|length| length.as_secs() <= 24 * 3600)
        .ok_or("give a duration of up to a day, such as 30s")
}
