//! Keeping a node's replicas in line with etcd.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, ensure};
use axum::http::Method;
use control::fleet::{Placement, Service};
use control::https::Connection;
use control::store::{Session, keys};
use control::versions::Versions;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use model::{Assignment, RecordState};
use records::Tombstone;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};
use wire::{NodeId, Role, ServiceId, ServiceSpec};

use super::{Agent, specs};

/// After the node has failed to follow an order, as with a full disk.
pub(super) const RETRY_AFTER: Duration = Duration::from_secs(2);
/// No change tells a node that a replica which it was never assigned may go.
const SWEEP_EVERY: Duration = Duration::from_secs(5);
const LOOK_FOR_DRAIN_EVERY: Duration = Duration::from_secs(1);

/// Each service is looked after by itself, so that none waits for another. One that changes meanwhile is
/// looked at again, as it is by then.
pub async fn follow(agent: &Agent, session: &Session) -> Result<Infallible> {
    let prefix = keys::assignments(agent.name);
    let (mut changes, mut assigned) = (session.watch(&prefix).await?, BTreeMap::<ServiceId, Service>::new());
    changes.next().await?.iter().try_for_each(|change| change.apply(&prefix, &mut assigned))?;
    let (mut due, mut busy) = (BTreeSet::from_iter(assigned.keys().copied()), BTreeSet::new());
    let (mut work, mut sweeps) = (FuturesUnordered::new(), interval(SWEEP_EVERY));
    sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        for id in due.extract_if(.., |id| busy.insert(*id)) {
            work.push(converge(agent, session, id, assigned.get(&id).cloned()));
        }
        tokio::select! {
            batch = changes.next() => for change in batch? {
                change.apply(&prefix, &mut assigned)?;
                due.extend(change.name::<ServiceId>(&prefix));
            },
            Some((id, is_done)) = work.next() => {
                busy.remove(&id);
                due.extend((!is_done).then_some(id));
            }
            _ = sweeps.tick() => {
                let kept = agent.ask(|node| Ok(node.kept())).await?;
                due.extend(kept.into_iter().filter(|id| !assigned.contains_key(id)));
            }
        }
    }
}

/// Says whether the replica is now as it should be.
async fn converge(
    agent: &Agent,
    session: &Session,
    id: ServiceId,
    assigned: Option<Service>,
) -> (ServiceId, bool) {
    let outcome = async {
        let hosted = agent.ask(move |node| Ok(node.assignment(id))).await?;
        match &assigned {
            Some(service) => host(agent, service, hosted).await,
            None => remove_if_unwanted(agent, session, id, hosted).await,
        }
    };
    let outcome = outcome.await;
    if let Err(error) = &outcome {
        tracing::warn!("can't follow an assignment, and will try again: {error:#}");
        sleep(RETRY_AFTER).await;
    }
    (id, outcome.is_ok())
}

async fn host(agent: &Agent, service: &Service, hosted: Option<Assignment>) -> Result<()> {
    let standing = &service.placement.standing;
    let is_new = hosted.is_none() && standing.state == RecordState::Pending;
    let spec = match hosted {
        Some(hosted) if hosted.intent.revision < service.intent.revision => {
            specs::fetch(agent, service).await?
        }
        Some(hosted) if hosted.former_standby != service.former_standby => hosted.spec,
        Some(hosted) if !service.placement.supersedes(&hosted.placement) => return Ok(()),
        Some(hosted) => hosted.spec,
        None => specs::fetch(agent, service).await?,
    };
    let assignment = assignment(service, spec);
    match standing.recovery.clone().filter(|it| is_new && it.source == Some(agent.name)) {
        Some(recovery) => {
            agent.ask(move |node| node.count_for(recovery.of, || node.succeed(assignment, &recovery))).await
        }
        None => agent.ask(|node| node.assign(assignment)).await,
    }
}

/// Deletes a replica if etcd says outright that it is no longer wanted here. One whose own assignment is
/// damaged is not `hosted`.
async fn remove_if_unwanted(
    agent: &Agent,
    session: &Session,
    id: ServiceId,
    hosted: Option<Assignment>,
) -> Result<()> {
    let (mut chosen, service) = (None, session.get::<Service>(&keys::SERVICES.key(id)).await?);
    let lives_on = service.as_ref().is_some_and(|it| it.state() == RecordState::Live);
    let unwanted = match service {
        Some(service) if service.is_held_by(agent.name) => false,
        Some(Service { placement: recorded, .. }) => match hosted.map(|hosted| hosted.placement) {
            Some(own) if own.nodes().any(|it| it.node == agent.name) => recorded.generation > own.generation,
            Some(own) => recorded.generation >= own.generation,
            None => recorded.leaving.is_empty() && is_spare(agent, id).await,
        },
        None => {
            let Some(tombstone) = session.get::<Tombstone>(&keys::REMOVED.key(id)).await? else {
                return Ok(());
            };
            chosen = tombstone.chosen(hosted.as_ref().map(|it| &it.placement));
            match hosted {
                Some(hosted) => tombstone.covers(hosted.placement.generation),
                None => tombstone.covers(u64::MAX) || is_spare(agent, id).await,
            }
        }
    };
    if unwanted && !agent.ask(move |node| Ok(node.is_recovering_from(id))).await? {
        let may_keep = lives_on && is_drained(agent.name, session).await.is_ok_and(|it| !it);
        let remove = move |node: &crate::Node| match chosen {
            Some(chosen) => node.remove_after_recovery(id, chosen),
            None if may_keep => node.give_up(id),
            None => node.remove(id),
        };
        agent.ask(remove).await?;
        agent.reports_changed.notify_one();
    }
    Ok(())
}

async fn is_drained(node: NodeId, session: &Session) -> Result<bool> {
    let versions = session.get::<Versions>(keys::VERSIONS).await?;
    ensure!(versions.is_some_and(|it| it.tells_of_leave()), "the last release's etcd doesn't tell");
    Ok(session.revision_of(&keys::DRAINS.key(node)).await? != 0)
}

/// A node that is drained may be about to leave for good, and keeps nothing.
pub async fn empty_if_drained(agent: &Agent, session: &Session) -> Result<Infallible> {
    loop {
        sleep(LOOK_FOR_DRAIN_EVERY).await;
        if !agent.node.given_up().is_empty() && is_drained(agent.name, session).await.is_ok_and(|it| it) {
            let node = agent.node.clone();
            tokio::task::spawn_blocking(move || node.delete_given_up()).await?;
        }
    }
}

/// With no generation of its own to compare, a node can't tell whether etcd has gone back to before it had
/// this replica. So it must be told that three others are current, or that no others are left.
async fn is_spare(agent: &Agent, id: ServiceId) -> bool {
    for &address in agent.control.iter() {
        let ask = async {
            let mut daemon = Connection::open(&agent.credentials, address, Role::Control.dns_name()).await?;
            anyhow::Ok(daemon.call(Method::POST, "/v1/is-spare", &id).await?)
        };
        if let Ok(Ok(answer)) = timeout(RETRY_AFTER, ask).await {
            return answer;
        }
    }
    false
}

pub fn assignment(service: &Service, mut spec: ServiceSpec) -> Assignment {
    spec.program.cpu_features = Some(service.cpu.names().map(str::to_owned).collect());
    let placement = service.placement.located();
    let Service { id, name, address, intent, former_standby, .. } = *service;
    Assignment { service: id, name, address, spec, placement, intent, former_standby, taken: None }
}

/// As much of a service's record as a node remembers: enough for `status`, and not for placement.
pub fn remembered(assignment: Assignment) -> Option<Service> {
    let placement = Placement::of(assignment.placement)?;
    Some(Service {
        id: assignment.service,
        name: assignment.name,
        address: assignment.address,
        spec: Default::default(),
        reserve: 0,
        connect_to: assignment.spec.connect_to,
        labels: assignment.spec.labels,
        archive: assignment.spec.archive,
        standby: assignment.spec.standby,
        former_standby: assignment.former_standby,
        is_withdrawn: placement.standing.is_staged && !assignment.spec.program.is_staged,
        cpu: Default::default(),
        asked_cpu: None,
        started: placement.generation > 1,
        no_room: None,
        stand_in: None,
        intent: assignment.intent,
        history: Default::default(),
        placement,
    })
}
