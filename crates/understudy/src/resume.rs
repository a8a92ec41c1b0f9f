//! `understudy resume`

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use control::fleet::Scope;
use control::home::Home;
use futures::{StreamExt, stream};
use wire::ServiceName;

use crate::operator::{cell, with_cluster};

const RESUMED_AT_ONCE: usize = 64;

/// Let services go on that wait to hear from their standby site
///
/// A service that has lost all of its running replicas holds until its standby says that it has not taken it over.
/// If the standby has, both sites will answer until they are in touch.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  understudy resume --all --site-is-off")]
pub struct Arguments {
    #[arg(required_unless_present = "all", value_name = "NAME")]
    names: Vec<ServiceName>,
    /// Every service that waits
    #[arg(long, conflicts_with = "names")]
    all: bool,
    /// Your word that the standby site is off, or has taken none of them over
    #[arg(long)]
    site_is_off: bool,
}

pub fn main(home: &Home, Arguments { names, all, site_is_off }: Arguments) -> Result<()> {
    with_cluster(home, async |cluster| {
        let survey =
            cluster.survey(if let [name] = names[..] { Scope::Service(name) } else { Scope::All }).await?;
        let fleet = &survey.fleet;
        let mut services = names.iter().map(|name| survey.service(*name)).collect::<Result<Vec<_>>>()?;
        services.iter().try_for_each(|it| fleet.require_untaken(it)).map_err(anyhow::Error::msg)?;
        for service in services.extract_if(.., |it| !fleet.awaits_standby(it)) {
            say!("{} doesn't wait for a standby", service.name);
        }
        if all {
            services
                .extend(fleet.services.values().filter(|it| fleet.awaits_standby(it) && !fleet.is_taken(it)));
            if services.is_empty() {
                say!("no service waits for its standby");
            }
        }
        let mut by_site = BTreeMap::<_, Vec<_>>::new();
        services.iter().for_each(|it| by_site.entry(cell(it.bond())).or_default().push(it.name));
        let waits = Vec::from_iter(
            by_site.iter().map(|(site, names)| format!("{site} may have taken over {}", cell(names))),
        );
        ensure!(
            waits.len() <= 1,
            "nothing is resumed, since --site-is-off speaks of one site, and {}: name the services of one",
            waits.join(", and ")
        );
        if let Some(wait) = waits.first().filter(|_| !site_is_off) {
            bail!(
                "nothing is resumed, since {wait}, and both sites would then answer: make sure that it has not, and add --site-is-off"
            );
        }
        let resume = async |it| cluster.resume(fleet, it).await.map(|()| say!("{} is resumed", it.name));
        let outcomes: Vec<_> = stream::iter(services).map(resume).buffered(RESUMED_AT_ONCE).collect().await;
        let failures = Vec::from_iter(outcomes.into_iter().filter_map(|it| Some(it.err()?.to_string())));
        ensure!(failures.is_empty(), "{}", failures.join("\n"));
        Ok(())
    })
}
