//! `understudy maintain`

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use control::api::{Absence, LONGEST_ABSENCE};
use control::client::{Cluster, POLL};
use control::fleet::{Fleet, Scope, Service};
use control::home::Home;
use control::status::ServiceStatus;
use humantime::format_duration;
use model::RecordState;
use tokio::time::{Instant, sleep};
use wire::NodeId;

use crate::drain::REMIND_EVERY;
use crate::machines::Machines;
use crate::operator::with_cluster;

/// Hand some nodes' primaries over, and keep their replicas while they are away
///
/// Their services have two copies meanwhile, and on their return only what has changed is copied. Their replicas are
/// replaced after all if the time runs out, or another node is lost. `drain` keeps three copies throughout.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  understudy maintain n4 --for 20m     # then reboot it\n  understudy maintain n4 --done"
)]
pub struct Arguments {
    #[command(flatten)]
    machines: Machines,
    /// How long their seats are kept
    #[arg(long = "for", value_name = "DURATION", default_value = "15m", value_parser = parse_length)]
    length: Duration,
    /// Wait until they are back and have caught up, and end their maintenance
    #[arg(long, conflicts_with = "length")]
    done: bool,
}

fn parse_length(text: &str) -> Result<Duration> {
    let length = humantime::parse_duration(text)?;
    ensure!(!length.is_zero(), "give the time that they may be away, such as 15m");
    ensure!(
        length <= LONGEST_ABSENCE,
        "for over {}, use `understudy drain`",
        format_duration(LONGEST_ABSENCE)
    );
    Ok(length)
}

pub fn main(home: &Home, Arguments { machines, length, done }: Arguments) -> Result<()> {
    with_cluster(home, async |cluster| {
        let nodes = BTreeSet::from_iter(machines.nodes(cluster).await?);
        if done {
            for &node in &nodes {
                await_each(cluster, node, |fleet| Ok(lack_of_copy(fleet, node))).await?;
                cluster.end_maintenance(&[node]).await?;
                say!("{node} has caught up, and is out of maintenance");
            }
            return Ok(());
        }
        let until = cluster.begin_maintenance(&Absence { nodes: nodes.clone(), length }).await?;
        for &node in &nodes {
            await_each(cluster, node, |fleet| need_for(fleet, node)).await?;
        }
        nodes.iter().for_each(|node| say!("{node} may be stopped, and keeps its replicas until {until}"));
        say!("Afterwards, run `understudy maintain {} --done`.", machines.names.join(" "));
        Ok(())
    })
}

/// Waits until `holdup` finds nothing more to wait for among a node's services.
async fn await_each(
    cluster: &Cluster,
    node: NodeId,
    holdup: impl Fn(&Fleet) -> Result<Option<String>>,
) -> Result<()> {
    let mut reminded = Instant::now();
    loop {
        let survey = cluster.survey(Scope::Node(node)).await?;
        let holdup = match survey.control_plane_trouble {
            Some(trouble) => Some(format!("the control plane is down ({trouble})")),
            None => holdup(&survey.fleet)?,
        };
        let Some(holdup) = holdup else { return Ok(()) };
        if reminded.elapsed() >= REMIND_EVERY {
            tell!("waiting for {node}: {holdup}");
            reminded = Instant::now();
        }
        sleep(POLL).await;
    }
}

/// Why the node can't be stopped yet.
fn need_for(fleet: &Fleet, node: NodeId) -> Result<Option<String>> {
    ensure!(
        fleet.maintained.contains_key(&node),
        "the maintenance of {node} has ended meanwhile: don't stop it"
    );
    let away = fleet.maintained.keys().copied().collect();
    let needs_it =
        |it: &&Service| fleet.health(it).primary() == Some(node) || !fleet.can_do_without(it, &away);
    Ok(live_services(fleet).find(needs_it).map(|it| explain(fleet, it, "handing over")))
}

/// Why it has yet to catch up.
fn lack_of_copy(fleet: &Fleet, node: NodeId) -> Option<String> {
    if !fleet.is_alive(node) || fleet.lacking_etcd.contains(&node) {
        return Some("it is down".to_owned());
    } else if fleet.nodes.get(&node).is_some_and(|it| it.is_stopping) {
        return Some("it is stopping".to_owned());
    }
    let lacks =
        |it: &&Service| it.placement.members.contains(&node) && !fleet.health(it).copies().contains(&node);
    live_services(fleet).find(lacks).map(|it| explain(fleet, it, "catching up"))
}

fn live_services(fleet: &Fleet) -> impl Iterator<Item = &Service> {
    fleet.services.values().filter(|it| it.state() == RecordState::Live)
}

fn explain(fleet: &Fleet, service: &Service, usual: &str) -> String {
    format!("{}: {}", service.name, ServiceStatus::of(fleet, service).reason.as_deref().unwrap_or(usual))
}
