//! `understudy rm`

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use control::client::{Cluster, POLL};
use control::fleet::{Fleet, Scope, Service};
use control::home::Home;
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep};
use wire::ServiceName;

use crate::operator::with_cluster;

const MARKED_AT_ONCE: usize = 64;
/// A node that takes longer deletes its replica when it can.
const DELETION_TIMEOUT: Duration = Duration::from_secs(10);
/// An empty replica can say that it is empty only once it runs.
const REPLICAS_START: Duration = Duration::from_secs(5);

/// End services as `stop` does, and delete all that they kept
#[derive(clap::Args)]
#[command(after_help = "Example:\n  understudy rm kv jobs")]
pub struct Arguments {
    #[arg(required = true, value_name = "NAME")]
    names: Vec<ServiceName>,
    /// Kill their programs at once
    // Saves the grace, 10 s at most by default; it was not measured. Off because the program can't take leave
    // of its clients. Turn it on if nobody uses the service. See journal/decisions/defaults.md.
    #[arg(long, short, conflicts_with = "grace")]
    force: bool,
    #[command(flatten)]
    grace: crate::lifecycle::Grace,
}

pub fn main(home: &Home, Arguments { names, force, grace }: Arguments) -> Result<()> {
    with_cluster(home, async |cluster| {
        let fleet =
            cluster.fleet(if let [name] = names[..] { Scope::Service(name) } else { Scope::All }).await?;
        let services = names.iter().map(|name| {
            let service = fleet.service_named(*name);
            service.with_context(|| match fleet.unrecorded().flatten().any(|(_, held)| held.name == *name) {
                true => format!("{name}: {}", control::fleet::ahead::ADVICE),
                false => format!("there is no service named {name}: `understudy status` lists them"),
            })
        });
        let services = services.collect::<Result<Vec<_>>>()?;
        for service in &services {
            refuse_a_namesake(cluster, &fleet, service).await?;
        }
        stream::iter(&services)
            .for_each_concurrent(MARKED_AT_ONCE, async |it| _ = cluster.mark_present(&fleet, it).await)
            .await;
        let (left, troubles) =
            cluster.retire(&fleet, &services, if force { Some(Duration::ZERO) } else { grace.grace }).await?;
        let deadline = Instant::now() + DELETION_TIMEOUT;
        for service @ Service { name, .. } in services {
            if left.contains(&service.id) {
                say!(
                    "{name} has stopped, and will be removed once a gateway can tell its clients. To do without \
                     that: `understudy rm --force {name}`"
                );
                continue;
            }
            while Instant::now() < deadline && cluster.is_hosted(&fleet, service).await == Some(true) {
                sleep(POLL).await;
            }
            say!("{name} is removed");
        }
        troubles.require_none()
    })
}

/// The service that etcd lacks may be the one that is meant.
async fn refuse_a_namesake(cluster: &Cluster, fleet: &Fleet, service: &Service) -> Result<()> {
    let name = service.name;
    let began = Instant::now();
    while fleet.unrecorded().flatten().any(|(_, held)| held.name == name || held.address == service.address) {
        let now = cluster.survey(Scope::Service(name)).await?.fleet;
        if fleet.was_removed(service.id)
            || service.holders().all(|node| !now.is_alive(node) || now.lacks_copy(node, service.id))
        {
            break;
        }
        ensure!(
            began.elapsed() < REPLICAS_START,
            "a service that etcd lacks has the name or the address of {name}, and both may have copies, so none is removed: run `understudy reclaim`"
        );
        sleep(POLL).await;
    }
    Ok(())
}
