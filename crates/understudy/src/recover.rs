//! `understudy recover`

use std::collections::BTreeSet;

use anyhow::{Context, Result, anyhow, bail, ensure};
use control::agent::STILL_READING;
use control::client::{Cluster, POLL};
use control::fleet::{CommandId, Fleet, Scope, Service};
use control::health::State;
use control::home::Home;
use control::status::ServiceStatus;
use futures::future::join_all;
use futures::{StreamExt, stream};
use model::{RecordState, Surviving, Trust};
use serde_json::json;
use tokio::time::{Duration, Instant, sleep};
use wire::{NodeId, ServiceName};

use crate::operator::{print_json, print_table, with_cluster};

const ROLLBACK_WARNING: &str =
    "If either disk was rolled back, as from a snapshot or a backup, answered updates are lost.";
/// How long a recovery may get no further.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
const SERVICES_AT_ONCE: usize = 32;
const REPEAT_EVERY: Duration = Duration::from_millis(250);
/// This often the command says what it waits for, if that has changed.
const SILENT_FOR: Duration = Duration::from_secs(15);
/// How long an order may be refused before the command gives up.
const REFUSED_FOR: Duration = Duration::from_secs(10);

/// Show what each copy of a holding service has, and go on from the best if told to
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  understudy recover kv                  # changes nothing
  understudy recover kv --trust-disks    # keeps connections
  understudy recover kv --accept-loss
  understudy recover --all --trust-disks")]
pub struct Arguments {
    #[arg(required_unless_present = "all")]
    name: Option<ServiceName>,
    /// List every service that holds, or with --trust-disks, have each go on
    // Saves a command for each service after a fault of the whole site; there is nothing to measure. A loss is
    // accepted for one service at a time. See journal/decisions/successors.md.
    #[arg(long, conflicts_with_all = ["name", "accept_loss"])]
    all: bool,
    /// Go on from the best copy. Answers given after it are forgotten, and all connections are reset
    // Ends a hold that nothing else can; how long it takes was not measured. Off because it gives up answers
    // and connections. Turn it on only if the missing copies will not return. See
    // journal/decisions/successors.md.
    #[arg(long)]
    accept_loss: bool,
    /// Go on from two copies without the third, and keep all connections. If either disk was rolled back, as
    /// from a snapshot, answered updates are lost and no client is told
    // Ends a hold for which the gateways can't vouch, with no reset; how long it takes was not measured. Off
    // because an old disk looks like a sound one. Turn it on only if you know that neither was rolled back.
    // See journal/bugs/reboot-beside-a-dead-machine.md.
    #[arg(long, conflicts_with = "accept_loss")]
    trust_disks: bool,
    /// For a service with `--durability memory` that synced after all gateways had stopped, as in an upgrade: go on
    /// from its three disks, and keep all connections. If it did not, answered updates are lost and no client is told
    // Lets such a service survive a planned restart of all its machines, for about a second more of pause. Off because
    // its disks can't show that they have everything. Turn it on only after those steps. See
    // journal/decisions/upgrades.md.
    #[arg(long, conflicts_with_all = ["accept_loss", "trust_disks"])]
    synced: bool,
    /// Print an object with the service's copies, or with --all an array of the services that hold
    #[arg(long, conflicts_with_all = ["accept_loss", "trust_disks", "synced"])]
    json: bool,
}

type Copies = Vec<(NodeId, Result<Option<Surviving>>)>;

pub fn main(
    home: &Home,
    Arguments { name, all: _, accept_loss, trust_disks, synced, json }: Arguments,
) -> Result<()> {
    let trust = trust_disks.then_some(Trust::NotRolledBack).or(synced.then_some(Trust::Synced));
    with_cluster(home, async |cluster| {
        let Some(name) = name else { return recover_all(cluster, trust, json).await };
        let survey = match accept_loss {
            true => cluster.survey_with_record(name).await?,
            false => cluster.survey_to_judge(Scope::Service(name)).await?,
        };
        let (fleet, service) = (&survey.fleet, survey.service(name)?);
        let health = fleet.health(service);
        ensure!(
            !health.is_serving(),
            "{name} has its majority, and needs no recovery: see `understudy status {name}`"
        );

        let copies = ask_for_copies(cluster, fleet, service, trust).await;
        let best = usable(&copies)
            .max_by_key(|(copy, node)| (*copy, !health.has_disk_error(*node), *node))
            .map(|(_, node)| node);
        if json {
            return print_json(&json!({"name": name, "best": best, "copies": copies_as_json(&copies)}));
        }
        print_copies(&copies)?;
        let best = best.with_context(|| format!("no usable copy of {name} answers: bring its nodes back"))?;
        if let Some(trust) = trust {
            say!("\n{}", warning(trust));
            let state = go_on_from_disks(cluster, fleet, service, &copies, trust).await?;
            say!("\n{name} goes on from its disks, and is {state}");
        } else if accept_loss {
            let command = CommandId(rand::random());
            let (now, state) = cluster.attend(command, replace(cluster, service, command)).await?;
            match now.id == service.id {
                true => say!("\n{name} goes on from a better copy than that on {best}, and is {state}"),
                false => {
                    say!("\n{name} goes on from the copy on {}, and is {state}", now.placement.members[0]);
                    say_what_is_kept(service, &copies, now.placement.members[0]);
                    if now.history.given_up != service.history.given_up {
                        say!(
                            "That copy had missed an update, a new secret or a restart, which is given up: see \
                             `understudy spec {name}`, and give it again."
                        );
                    }
                }
            }
        } else {
            say!("\nThe best copy is on {best}. Nothing has been changed.");
            if service.placement.members.is_majority(sound(&copies).count()) {
                say!(
                    "Unless `understudy status {name}` says that later answers were given, or were only in memory,\n\
                     `understudy recover {name} --trust-disks` goes on from the copies that answer, with all connections.\n\
                     {ROLLBACK_WARNING}"
                );
            }
            say!(
                "If no better copy will come back, `understudy recover {name} --accept-loss` goes on from this one:\n\
                 later answers are forgotten, and connections are reset."
            );
        }
        Ok(())
    })
}

fn warning(trust: Trust) -> String {
    let risk = match trust {
        Trust::NotRolledBack => ROLLBACK_WARNING,
        Trust::Synced => "Whatever was answered after the last sync is lost.",
    };
    format!("Warning: going on from the disks that answer. {risk}")
}

/// One service that can't go on keeps no other from it.
async fn recover_all(cluster: &Cluster, trust: Option<Trust>, json: bool) -> Result<()> {
    let survey = cluster.survey_to_judge(Scope::All).await?;
    let mut holding = ServiceStatus::all(&survey.fleet);
    holding.retain(|it| it.state == State::Holding || it.state == State::Exited && it.backups.is_empty());
    if json {
        return print_json(&holding);
    }
    if holding.is_empty() {
        say!("No service is holding.");
        return Ok(());
    }
    let Some(trust) = trust else {
        let rows = holding.into_iter().map(|it| [it.name.to_string(), it.reason.unwrap_or_default()]);
        print_table(["NAME", "WHY IT HOLDS"], rows)?;
        say!(
            "\nNothing has been changed. `understudy recover NAME` shows a service's copies, and\n\
             `understudy recover --all --trust-disks` has each go on from those that answer, with all connections.\n\
             {ROLLBACK_WARNING}"
        );
        return Ok(());
    };
    say!("{}\n", warning(trust));
    let recover = async |name| {
        let service = survey.service(name)?;
        let copies = ask_for_copies(cluster, &survey.fleet, service, Some(trust)).await;
        anyhow::Ok((name, go_on_from_disks(cluster, &survey.fleet, service, &copies, trust).await?))
    };
    let mut outcomes = stream::iter(&holding).map(|it| recover(it.name)).buffer_unordered(SERVICES_AT_ONCE);
    let mut failures = 0;
    while let Some(outcome) = outcomes.next().await {
        match outcome {
            Ok((name, state)) => say!("{name} goes on from its disks, and is {state}"),
            Err(error) => {
                tell!("understudy: {error:#}");
                failures += 1;
            }
        }
    }
    ensure!(
        failures == 0,
        "{failures} of {} services still hold: see `understudy recover --all`",
        holding.len()
    );
    Ok(())
}

/// Files that were set aside are of no use to one who goes on by `trust`, and may take long to read.
async fn ask_for_copies(cluster: &Cluster, fleet: &Fleet, service: &Service, trust: Option<Trust>) -> Copies {
    let ask = async |node| {
        let mut has_said = false;
        loop {
            match cluster.surviving(fleet, service, node).await {
                Err(error) if error.to_string() == STILL_READING => {}
                answer => return answer,
            }
            if !std::mem::replace(&mut has_said, true) {
                tell!("understudy: waiting for {node}: {STILL_READING}. To go on without it, stop it");
            }
            sleep(POLL).await;
        }
    };
    let copy_on = async |node| match trust {
        Some(_) => (node, cluster.copy_in_use(fleet, service, node).await),
        None => (node, ask(node).await),
    };
    let copies = join_all(service.holders().map(copy_on)).await;
    let best = usable(&copies).map(|(copy, _)| copy).max().unwrap_or_default();
    for (_, node) in usable(&copies).filter(|(copy, _)| !best.is_newer_than(*copy)) {
        if cluster.ends_in_broken_write(fleet, service, node).await {
            tell!(
                "understudy: the log of {} on {node} ends in a write that a power cut has torn, or that is damaged. If it \
                 is damaged, going on from this copy forgets that write's answers: bring the other nodes back if you can",
                service.name
            );
        }
    }
    copies
}

fn say_what_is_kept(old: &Service, copies: &Copies, source: NodeId) {
    let chosen = usable(copies).find(|(_, node)| *node == source).map(|(copy, _)| copy).unwrap_or_default();
    let no_newer = usable(copies).filter(|(copy, _)| !copy.was_set_aside && !copy.is_newer_than(chosen));
    let no_newer = BTreeSet::from_iter(no_newer.map(|(_, node)| node));
    let others = Vec::from_iter(old.holders().filter(|it| !no_newer.contains(it)).map(|it| it.to_string()));
    if !others.is_empty() {
        say!(
            "Any files on {} that may be newer stay in {} in the node's data folder, until you remove them.",
            others.join(" or "),
            model::kept_folder(old.id)
        );
    }
}

fn print_copies(copies: &Copies) -> Result<()> {
    let rows = copies.iter().map(|(node, copy)| match copy {
        Ok(Some(copy)) => {
            let source = if copy.was_set_aside { ", in files that were set aside" } else { "" };
            [node.to_string(), format!("term {}, epoch {}{source}", copy.term, copy.index)]
        }
        Ok(None) => [node.to_string(), "nothing usable".to_owned()],
        Err(error) => [node.to_string(), format!("unknown, and perhaps the newest: {error:#}")],
    });
    print_table(["NODE", "HOLDS"], rows)
}

/// A node with neither `copy` nor `error` has answered that it holds nothing.
fn copies_as_json(copies: &Copies) -> Vec<serde_json::Value> {
    let object = |(node, copy): &(NodeId, Result<Option<Surviving>>)| match copy {
        Ok(copy) => json!({"node": node, "copy": copy, "error": null}),
        Err(error) => json!({"node": node, "copy": null, "error": format!("{error:#}")}),
    };
    copies.iter().map(object).collect()
}

fn usable(copies: &Copies) -> impl Iterator<Item = (Surviving, NodeId)> {
    copies.iter().filter_map(|(node, copy)| Some(((*copy.as_ref().ok()?)?, *node)))
}

fn sound(copies: &Copies) -> impl Iterator<Item = NodeId> {
    usable(copies).filter(|(copy, _)| !copy.was_set_aside).map(|(_, node)| node)
}

/// Repeats the order until the service no longer holds. Replicas forget one that is not repeated.
async fn go_on_from_disks(
    cluster: &Cluster,
    fleet: &Fleet,
    service: &Service,
    copies: &Copies,
    trust: Trust,
) -> Result<State> {
    let name = service.name;
    let insist = async {
        let mut last_taken = None;
        loop {
            let answers =
                join_all(sound(copies).map(|node| cluster.trust_disks(fleet, service, node, trust))).await;
            match answers
                .into_iter()
                .reduce(Result::or)
                .unwrap_or_else(|| Err(anyhow!("no sound copy answers")))
            {
                Ok(()) => last_taken = Some(Instant::now()),
                Err(refusal) if last_taken.is_none_or(|at| at.elapsed() > REFUSED_FOR) => return refusal,
                Err(_) => {}
            }
            sleep(REPEAT_EVERY).await;
        }
    };
    let outcome = tokio::select! {
        serving = await_serving(cluster, name, async |_| Ok(())) => serving.map(|(_, state)| state),
        refusal = insist => Err(refusal),
    };
    outcome.with_context(|| format!("{name} can't go on so: see `understudy recover {name}`"))
}

/// Returns the successor, or the old service if that has got its majority back first.
async fn replace(cluster: &Cluster, old: &Service, command: CommandId) -> Result<(Service, State)> {
    cluster.recover(old, command).await?;
    let mut last_taken = Instant::now();
    // The controller gives up if it misses this command, or if a majority is back for a moment.
    let insist = async |now: &Service| {
        if now.id != old.id || now.state() != RecordState::Live {
            last_taken = Instant::now();
        } else if last_taken.elapsed() > REFUSED_FOR {
            cluster.recover(old, command).await?;
            last_taken = Instant::now();
        }
        Ok(())
    };
    let (now, state) = await_serving(cluster, old.name, insist).await?;
    if now.history.created > old.history.created && now.history.command != CommandId::default() {
        bail!("{} was removed meanwhile, and another service has its name", old.name);
    }
    Ok((now, state))
}

async fn await_serving(
    cluster: &Cluster,
    name: ServiceName,
    mut meanwhile: impl AsyncFnMut(&Service) -> Result<()>,
) -> Result<(Service, State)> {
    let (mut seen, mut since, mut said) = (BTreeSet::new(), Instant::now(), (String::new(), Instant::now()));
    loop {
        let survey = cluster.survey(Scope::Service(name)).await?;
        let (fleet, service) = (&survey.fleet, survey.service_to_show(name)?);
        if fleet.health(service).is_serving() {
            return Ok((service.clone(), fleet.health(service).state(true)));
        }
        meanwhile(service).await?;
        if seen.insert(fleet.recoveries.get(&service.id).cloned()) {
            since = Instant::now();
        }
        let reason = ServiceStatus::of(fleet, service).reason.unwrap_or_default();
        ensure!(since.elapsed() < RECOVERY_TIMEOUT, "{name} still holds: {reason}");
        if said.1.elapsed() >= SILENT_FOR && said.0 != reason {
            tell!("understudy: {name} holds so far: {reason}");
            said = (reason, Instant::now());
        }
        sleep(POLL).await;
    }
}
