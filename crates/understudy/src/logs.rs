//! `understudy logs`

use std::io::{self, Write};
use std::time::Duration;

use anyhow::Result;
use control::client::{Cluster, POLL};
use control::fleet::{Fleet, Scope, Service};
use control::home::Home;
use node::ProgramState;
use tokio::time::{Instant, sleep};
use wire::ServiceName;

use crate::operator::with_cluster;

/// How long a follower reads from one replica before it looks at the service again.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Print what a service's program has written, once it is on two machines
#[derive(clap::Args)]
#[command(after_help = "Example:\n  understudy logs kv -f")]
pub struct Arguments {
    name: ServiceName,
    /// Go on printing, through failovers, until the program ends
    #[arg(long, short)]
    follow: bool,
}

pub fn main(home: &Home, Arguments { name, follow }: Arguments) -> Result<()> {
    with_cluster(home, async |cluster| {
        let (mut followed, mut offset) = (None, 0);
        loop {
            let survey = cluster.survey(Scope::Service(name)).await?;
            let (fleet, service) = match (survey.service(name), followed) {
                (Ok(service), _) if followed.is_none_or(|id| id == service.id) => (&survey.fleet, service),
                (Err(unknown), None) => return Err(unknown),
                _ => return Ok(()),
            };
            followed = Some(service.id);
            if !follow || matches!(fleet.health(service).program(), ProgramState::Exited(_)) {
                return print_new(cluster, fleet, service, &mut offset).await?;
            }
            let next_look = Instant::now() + LOOK_EVERY;
            while Instant::now() < next_look {
                // A replica that has stopped answering is left behind at the next look.
                let _ = print_new(cluster, fleet, service, &mut offset).await?;
                sleep(POLL).await;
            }
        }
    })
}

/// The outer error is standard output's, and the inner one the cluster's.
async fn print_new(
    cluster: &Cluster,
    fleet: &Fleet,
    service: &Service,
    offset: &mut u64,
) -> io::Result<Result<()>> {
    let logs = match cluster.logs(fleet, service, *offset).await {
        Ok(logs) => logs,
        Err(error) => return Ok(Err(error)),
    };
    io::stdout().write_all(&logs.bytes)?;
    *offset = logs.next.max(*offset);
    io::stdout().flush().map(Ok)
}
