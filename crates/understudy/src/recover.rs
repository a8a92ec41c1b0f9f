//! `understudy recover`

use anyhow::{Context, Result, ensure};
use control::client::POLL;
use control::fleet::Scope;
use control::health::State;
use control::home::Home;
use futures::future::join_all;
use tokio::time::{Duration, Instant, sleep};
use wire::ServiceName;

use crate::operator::{print_table, with_cluster};

const PATIENCE: Duration = Duration::from_secs(120);

/// Show what each copy of a holding service has, and go on from the best if told to
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  understudy recover kv                  # changes nothing
  understudy recover kv --accept-loss")]
pub struct Arguments {
    name: ServiceName,
    /// Go on from the best copy. Answers given after it are forgotten, and all connections are reset
    #[arg(long)]
    accept_loss: bool,
}

pub fn main(home: &Home, Arguments { name, accept_loss }: Arguments) -> Result<()> {
    with_cluster(home, async |cluster| {
        let survey = cluster.survey(Scope::Service(name)).await?;
        let (fleet, service) = (&survey.fleet, survey.service(name)?);
        let health = fleet.health(service);
        ensure!(
            !health.is_serving(),
            "{name} has its majority, and needs no recovery: see `understudy status {name}`"
        );

        let ask = async |node| (node, cluster.surviving(fleet, service, node).await);
        let copies = join_all(service.holders().map(ask)).await;
        let rows = copies.iter().map(|(node, copy)| match copy {
            Ok(Some(copy)) => {
                let source = if copy.was_set_aside { ", in files that were set aside" } else { "" };
                [node.to_string(), format!("term {}, epoch {}{source}", copy.term, copy.index)]
            }
            Ok(None) => [node.to_string(), "nothing usable".to_owned()],
            Err(error) => [node.to_string(), format!("unknown, and perhaps the newest: {error:#}")],
        });
        print_table(["NODE", "HOLDS"], rows)?;

        let usable = copies.iter().filter_map(|(node, copy)| Some(((*copy.as_ref().ok()?)?, *node)));
        let (_, best) = usable
            .max()
            .with_context(|| format!("no usable copy of {name} answers: bring its nodes back"))?;
        if !accept_loss {
            println!(
                "\nThe best copy is on {best}. Nothing has been changed. If no better one will come back, run\n\
                 `understudy recover {name} --accept-loss`: later answers are forgotten, and connections are reset."
            );
            return Ok(());
        }

        cluster.recover(fleet, service, best).await?;
        let deadline = Instant::now() + PATIENCE;
        loop {
            let survey = cluster.survey(Scope::Service(name)).await?;
            let state = survey.fleet.health(survey.service(name)?).state(true);
            if state != State::Holding {
                println!("\n{name} goes on from the copy on {best}, and is {state}");
                return Ok(());
            }
            ensure!(
                Instant::now() < deadline,
                "{name} goes on from {best} once it has a backup: see `understudy status {name}`"
            );
            sleep(POLL).await;
        }
    })
}
