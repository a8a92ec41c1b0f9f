//! Keeping a node's replicas, and its list of gateways, in line with etcd.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use control::fleet::{Placement, Service};
use control::store::{Session, keys};
use model::{Assignment, GatewayAddress};
use tokio::time::sleep;
use wire::{ServiceId, ServiceName, ServiceSpec};

use super::{Agent, specs};

/// After the node has failed to follow an order, as with a full disk.
const RETRY_AFTER: Duration = Duration::from_secs(2);

pub async fn follow(agent: &Agent, session: &Session) -> Result<Infallible> {
    let prefix = keys::assignments(agent.name);
    let mut assignment_changes = session.watch(&prefix).await?;
    let mut gateway_changes = session.watch(keys::GATEWAYS.0).await?;
    let (mut assigned, mut gateways) = (BTreeMap::new(), BTreeMap::new());
    let mut changes = gateway_changes.next().await?;
    changes.extend(assignment_changes.next().await?);
    let mut gateways_told = BTreeMap::new();
    loop {
        for change in &changes {
            change.apply(&prefix, &mut assigned)?;
            change.apply_claim(keys::GATEWAYS.0, &mut gateways);
        }
        let mut outcome = Ok(());
        // A wiped etcd lists none, and the gateways that the node remembers are still out there.
        if gateways != gateways_told && !gateways.is_empty() {
            let list =
                gateways.iter().map(|(&gateway, &address)| GatewayAddress { gateway, address }).collect();
            outcome =
                agent.ask(|node| node.set_gateways(list)).await.map(|()| gateways_told = gateways.clone());
        }
        let outcome = outcome.and(converge(agent, session, &assigned).await);
        if let Err(error) = &outcome {
            tracing::warn!("can't follow an assignment, and will try again: {error:#}");
        }
        changes = tokio::select! {
            changes = assignment_changes.next() => changes?,
            changes = gateway_changes.next() => changes?,
            () = agent.founded.notified() => Vec::new(),
            () = sleep(RETRY_AFTER), if outcome.is_err() => Vec::new(),
        };
    }
}

/// One replica's trouble doesn't hold up the others. The first is returned.
async fn converge(agent: &Agent, session: &Session, assigned: &BTreeMap<ServiceId, Service>) -> Result<()> {
    let hosted = agent.ask(|node| Ok(node.assignments())).await?;
    let mut hosted: BTreeMap<_, _> = hosted.into_iter().map(|it| (it.service, it)).collect();
    let mut outcome = Ok(());
    for service in assigned.values() {
        outcome = outcome.and(host(agent, service, hosted.remove(&service.id)).await);
    }
    for unassigned in hosted.into_values() {
        outcome = outcome.and(remove_if_unwanted(agent, session, unassigned).await);
    }
    outcome
}

async fn host(agent: &Agent, service: &Service, hosted: Option<Assignment>) -> Result<()> {
    let spec = match hosted {
        Some(hosted) if hosted.intent.revision < service.intent.revision => {
            specs::fetch(agent, service).await?
        }
        Some(hosted) if !service.placement.supersedes(&hosted.placement) => return Ok(()),
        Some(hosted) => hosted.spec,
        // The operator who asked for the service founds it, once its files are here.
        None if service.founder() == Some(agent.name) => return Ok(()),
        None => specs::fetch(agent, service).await?,
    };
    let assignment = assignment(service, spec);
    agent.ask(|node| node.assign(assignment)).await
}

/// Deletes a replica if etcd says outright that it is no longer wanted here.
async fn remove_if_unwanted(agent: &Agent, session: &Session, hosted: Assignment) -> Result<()> {
    let id = hosted.service;
    let unwanted = match session.get::<Service>(&keys::SERVICES.key(id)).await? {
        Some(service) => {
            service.placement.generation > hosted.placement.generation && !service.is_held_by(agent.name)
        }
        None => session.get::<ServiceName>(&keys::REMOVED.key(id)).await?.is_some(),
    };
    if unwanted {
        agent.ask(move |node| node.remove(id)).await?;
        agent.reports_changed.notify_one();
    }
    Ok(())
}

pub fn assignment(service: &Service, mut spec: ServiceSpec) -> Assignment {
    spec.program.cpu_features = Some(service.cpu.names().map(str::to_owned).collect());
    let placement = service.placement.located();
    let Service { id, name, address, intent, .. } = *service;
    Assignment { service: id, name, address, spec, placement, intent }
}

/// As much of a service's record as a node remembers: enough for `status`, and not for placement.
pub fn remembered(assignment: Assignment) -> Option<Service> {
    let model::Placement { generation, members, leaving, preferred_primary, state_version, signature } =
        assignment.placement;
    let placement = Placement {
        generation,
        members: members.iter().map(|member| member.node).collect::<Vec<_>>().try_into().ok()?,
        leaving: leaving.iter().map(|member| member.node).collect(),
        hand_to: preferred_primary,
        state_version,
        signature,
        addresses: members.iter().chain(&leaving).map(|member| (member.node, member.address)).collect(),
    };
    Some(Service {
        id: assignment.service,
        name: assignment.name,
        address: assignment.address,
        spec: Default::default(),
        reserve: 0,
        connect_to: assignment.spec.connect_to,
        cpu: Default::default(),
        asked_cpu: None,
        started: generation > 1,
        no_room: None,
        intent: assignment.intent,
        history: Default::default(),
        placement,
    })
}
