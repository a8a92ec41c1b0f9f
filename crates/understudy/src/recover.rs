//! `understudy recover`

use anyhow::{Context, Result, anyhow, ensure};
use control::client::{Cluster, POLL};
use control::fleet::Scope;
use control::health::State;
use control::home::Home;
use futures::future::join_all;
use tokio::time::{Duration, Instant, sleep};
use wire::{NodeId, ServiceName};

use crate::operator::{print_table, with_cluster};

const ROLLBACK_WARNING: &str =
    "If either disk was rolled back, as from a snapshot or a backup, answered updates are lost.";
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
const LONGEST_COPY: Duration = Duration::from_secs(3600);
const REPEAT_EVERY: Duration = Duration::from_millis(250);
/// After this long the command says what it waits for.
const SILENT_FOR: Duration = Duration::from_secs(15);
/// How long an order may be refused before the command gives up.
const REFUSED_FOR: Duration = Duration::from_secs(10);

/// Show what each copy of a holding service has, and go on from the best if told to
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  understudy recover kv                  # changes nothing
  understudy recover kv --trust-disks    # keeps connections
  understudy recover kv --accept-loss")]
pub struct Arguments {
    name: ServiceName,
    /// Go on from the best copy. Answers given after it are forgotten, and all connections are reset
    // Ends a hold that nothing else can; how long it takes was not measured. Off because it gives up answers
    // and connections. Turn it on only if the missing copies will not return. See
    // journal/bug-recover-from-one-copy.md.
    #[arg(long)]
    accept_loss: bool,
    /// Go on from two copies without the third, and keep all connections. If either disk was rolled back, as
    /// from a snapshot, answered updates are lost and no client is told
    // Ends a hold for which the gateways can't vouch, with no reset; how long it takes was not measured. Off
    // because an old disk looks like a sound one. Turn it on only if you know that neither was rolled back.
    // See journal/bug-reboot-beside-a-dead-machine.md.
    #[arg(long, conflicts_with = "accept_loss")]
    trust_disks: bool,
}

pub fn main(home: &Home, Arguments { name, accept_loss, trust_disks }: Arguments) -> Result<()> {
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
            .clone()
            .max_by_key(|(copy, node)| (*copy, !health.has_disk_error(*node), *node))
            .with_context(|| format!("no usable copy of {name} answers: bring its nodes back"))?;
        let sound = Vec::from_iter(usable.filter(|(copy, _)| !copy.was_set_aside).map(|(_, node)| node));
        if trust_disks {
            println!("\nWarning: going on from the disks that answer. {ROLLBACK_WARNING}");
            let order = async || {
                let ask = async |node: &NodeId| cluster.trust_disks(fleet, service, *node).await;
                let answers = join_all(sound.iter().map(ask)).await.into_iter();
                answers.reduce(Result::or).unwrap_or_else(|| Err(anyhow!("no sound copy answers")))
            };
            let cannot = || format!("{name} can't go on so: see `understudy recover {name}`");
            order().await.with_context(cannot)?;
            let state = insist(cluster, name, order).await.with_context(cannot)?;
            println!("\n{name} goes on from its disks, and is {state}");
        } else if accept_loss {
            cluster.recover(fleet, service, best).await?;
            let prolong = async |span| cluster.prolong_recovery(fleet, service, best, span).await;
            let outcome = insist(cluster, name, async || Ok(prolong(RECOVERY_TIMEOUT).await?)).await;
            // If this is not heard, the order lapses all the same.
            let _ = prolong(Duration::ZERO).await;
            match outcome.with_context(|| format!("the order to go on from {best} has ended"))? {
                state if prolong(Duration::ZERO).await.is_ok() => {
                    println!("\n{name} goes on from the copy on {best}, and is {state}")
                }
                state => println!("\n{name} goes on from a better copy than that on {best}, and is {state}"),
            }
        } else {
            println!("\nThe best copy is on {best}. Nothing has been changed.");
            if sound.len() > 1 {
                println!(
                    "Unless `understudy status {name}` says that later answers were given, or were only in memory,\n\
                     `understudy recover {name} --trust-disks` goes on from the copies that answer, with all connections.\n\
                     {ROLLBACK_WARNING}"
                );
            }
            println!(
                "If no better copy will come back, `understudy recover {name} --accept-loss` goes on from this one:\n\
                 later answers are forgotten, and connections are reset."
            );
        }
        Ok(())
    })
}

/// Repeats an order until the service no longer holds. Replicas forget one that is not repeated.
async fn insist(cluster: &Cluster, name: ServiceName, repeat: impl AsyncFn() -> Result<()>) -> Result<State> {
    let keep_up = async {
        let mut last_taken = Instant::now();
        loop {
            sleep(REPEAT_EVERY).await;
            match repeat().await {
                Ok(()) => last_taken = Instant::now(),
                Err(error) if last_taken.elapsed() > REFUSED_FOR => return error,
                Err(_) => {}
            }
        }
    };
    let watch = async {
        let (deadline, mut first_timeline, mut has_said) = (Instant::now() + RECOVERY_TIMEOUT, None, false);
        let mut explains_at = Some(Instant::now() + SILENT_FOR);
        loop {
            let survey = cluster.survey(Scope::Service(name)).await?;
            let service = survey.service(name)?;
            let health = survey.fleet.health(service);
            if health.is_serving() {
                return Ok(health.state(true));
            }
            let troubles = health.troubles(&service.placement.members).join("; ");
            if explains_at.take_if(|at| Instant::now() >= *at).is_some() {
                eprintln!("understudy: {name} holds so far: {troubles}");
            }
            // A large copy takes longer, and ends with the order.
            let timeline = health.term().timeline();
            let is_under_way = timeline > *first_timeline.get_or_insert(timeline);
            if Instant::now() >= deadline {
                ensure!(
                    is_under_way && Instant::now() < deadline + LONGEST_COPY,
                    "{name} still holds: {troubles}"
                );
                if !std::mem::replace(&mut has_said, true) {
                    eprintln!(
                        "understudy: {name} is still being recovered ({troubles}). To give that up, end this command"
                    );
                }
            }
            sleep(POLL).await;
        }
    };
    tokio::select! {
        state = watch => state,
        refusal = keep_up => Err(refusal),
    }
}
