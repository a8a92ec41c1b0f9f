//! What operators can ask of the control plane. Every call may safely be made twice.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use anyhow::Context;
use axum::extract::{Path, State};
use axum::http::Uri;
use axum::routing::{delete, get, post};
use axum::{Json, Router};
use ipnet::Ipv4Net;
use model::RecordState;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::time::timeout;
use wire::{GatewayId, NodeId, ServiceId, ServiceName, ServiceSpec};

use super::addresses::{self, Addresses};
use super::changes::Changes;
use super::recovery;
use super::view::{Mirror, PATIENCE, View};
use crate::ahead::ADVICE;
use crate::events::Time;
use crate::fleet::{CommandId, Fleet, History, Scope, Service, SpecDigest};
use crate::home::second_port;
use crate::https::{self, Failure};
use crate::placement::Planner;

/// How long a gateway that is to be forgotten has to show that it still runs.
const SIGN_OF_LIFE: Duration = Duration::from_millis(500);

/// New services. If one of them is refused, none is admitted.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Admission {
    pub specs: BTreeMap<SpecDigest, ServiceSpec>,
    pub services: Vec<Wanted>,
    /// While it runs, a service that is stuck starts over. Once it has ended, such a one is discarded.
    pub command: CommandId,
    #[serde(default)]
    pub is_import: bool,
    /// Where the caller's machine has seen services. It may be the only one in touch that knows of some.
    #[serde(default)]
    pub seen: Vec<(ServiceId, Ipv4Addr)>,
    /// Whether that machine made the cluster, and has never seen a service in it. An empty etcd is then new.
    #[serde(default)]
    pub is_first: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wanted {
    /// Chosen by the caller, so that a repeated call is known for what it is.
    pub id: ServiceId,
    pub name: ServiceName,
    pub spec: SpecDigest,
    pub reserve: u64,
    /// Without one, it gets the next that is free.
    #[serde(default)]
    pub address: Option<Ipv4Addr>,
}

#[derive(Clone)]
pub struct Api {
    pub view: Arc<Mutex<Weak<View>>>,
    pub service_network: Ipv4Net,
    pub parts: tokio::sync::watch::Sender<crate::parts::Parts>,
}

impl Api {
    pub fn fleet(&self, view: &View, scope: Scope) -> Fleet {
        let mirror = view.mirror.borrow();
        let mut fleet = mirror.fleet.narrowed_to(scope);
        fleet.services.retain(|_, service| service.predecessor().is_none());
        let suspended = fleet.services.values().filter(|it| it.state() == RecordState::Suspended);
        fleet.recoveries = suspended.map(|it| (it.id, recovery::explain(&mirror, it))).collect();
        fleet.parts = self.parts.borrow().with_gateways(&fleet.gateways);
        fleet
    }

    pub async fn view(&self) -> Result<Arc<View>, Failure> {
        let view = self.view_as_it_is()?;
        view.catch_up().await?;
        Ok(view)
    }

    pub fn view_as_it_is(&self) -> anyhow::Result<Arc<View>> {
        let view = self.view.lock().expect("nothing panics while holding it").upgrade();
        view.filter(|view| view.mirror.has_changed().is_ok()).context("it can't reach etcd")
    }
}

pub fn routes(api: Api) -> Router {
    Router::new()
        .route("/v1/ready", get(async |State(api): State<Api>| api.view().await.map(|_| Json(()))))
        .route("/v1/rejected", get(async || Json(https::rejected())))
        .route("/v1/fleet", get(fleet).post(fleet))
        .route("/v1/services", post(admit))
        .route("/v1/services/{id}", delete(remove).patch(super::revisions::revise))
        .route("/v1/commands", post(super::commands::announce))
        .route("/v1/recoveries", post(recovery::order))
        .route("/v1/reclaimed", post(super::reclaiming::reclaim))
        .route("/v1/reclaimed/all", post(super::reclaiming::finish))
        .route("/v1/specs", post(super::revisions::spec))
        .route("/v1/drains", post(drain).delete(undrain))
        .route("/v1/nodes", delete(forget_node))
        .route("/v1/gateways", delete(forget_gateway))
        .route("/v1/addresses", delete(forget_address))
        .with_state(api)
}

async fn fleet(State(api): State<Api>, scope: Option<Json<Scope>>) -> Result<Json<Fleet>, Failure> {
    let view = api.view().await?;
    let scope = scope.map_or(Scope::All, |scope| scope.0);
    let fleet = api.fleet(&view, scope);
    if !fleet.services.is_empty() {
        return Ok(Json(fleet));
    }
    // A service that etcd has just lost must not pass for removed.
    view.await_reports().await;
    Ok(Json(api.fleet(&view, scope)))
}

async fn admit(
    State(api): State<Api>,
    Json(admission): Json<Admission>,
) -> Result<Json<Vec<Service>>, Failure> {
    let view = api.view().await?;
    let (mut mirror, network) = (view.mirror.clone(), api.service_network);
    let is_clear = |mirror: &Mirror| addresses::awaited(mirror, &admission, network).is_none();
    let _ = timeout(PATIENCE, mirror.wait_for(is_clear)).await.is_ok();
    view.change(None, |mirror, changes| place(&admission, mirror, network, changes)).await.map(Json)
}

fn place(
    admission: &Admission,
    mirror @ Mirror { fleet, registry, .. }: &Mirror,
    network: Ipv4Net,
    changes: &mut Changes,
) -> Result<Vec<Service>, Failure> {
    changes.plan.is_whole |= admission.is_first;
    changes.note_command(admission.command);
    let mut planner = Planner::new(fleet);
    let mut names: BTreeSet<_> = fleet.services.values().map(|service| service.name).collect();
    let mut specs: BTreeSet<_> = fleet.services.values().flat_map(Service::specs).collect();
    let awaited = addresses::awaited(mirror, admission, network);
    let mut addresses = Addresses::new(mirror, admission, network);
    let lost = registry.believed().filter(|it| mirror.may_be_running(it) && !fleet.was_removed(it.id));
    let lost_names = BTreeSet::from_iter(lost.map(|it| it.name));
    let mut admit_one = |Wanted { id, name, spec, reserve, address: choice }: &'_ Wanted| {
        if let Some(earlier) = fleet.services.get(id) {
            return Ok(earlier.clone());
        }
        if fleet.unrecorded().any(|ahead| ahead.values().filter(|held| held.name == *name).count() > 1) {
            return Err(Failure::Refused(format!("{name} already exists, and {ADVICE}")));
        } else if choice.is_none() && lost_names.contains(name) {
            return Err(Failure::Refused(format!(
                "{name} already exists, on nodes that are out of touch, and {ADVICE} when they are back. If they are \
                 gone for good, give the new one an --address"
            )));
        } else if !names.insert(*name) {
            let advice = format!("choose another name, or remove it with `understudy rm {name}`");
            return Err(Failure::Refused(format!("{name} already exists: {advice}")));
        }
        if let Some(why) = &awaited {
            return Err(Failure::Refused(format!("{name} can't start yet: {why}")));
        }
        let (digest, contents) =
            admission.specs.get_key_value(spec).ok_or(Failure::refused("a spec is missing"))?;
        let cpu = fleet.cpu_for(contents.program.cpu_features.as_deref());
        let mut placement = planner
            .admit(*id, *reserve, &cpu)
            .map_err(|why| Failure::Refused(format!("{name} doesn't fit: {why}")))?;
        (placement.standing.state, placement.standing.is_import) =
            (RecordState::Pending, admission.is_import);
        let address = addresses.take(*name, *choice).map_err(Failure::Refused)?;
        placement.standing.replaces = registry.replaced_by_new(*name, address);
        if specs.insert(digest) {
            changes.put_spec(digest, contents).map_err(Failure::refused)?;
        }
        let (id, name, spec, reserve) = (*id, *name, spec.clone(), *reserve);
        let (intent, mut history) = (
            Default::default(),
            History { created: Time::now(), command: admission.command, ..History::default() },
        );
        history.note_limits(contents);
        let service = Service {
            id,
            name,
            address,
            spec,
            reserve,
            connect_to: contents.connect_to.clone(),
            cpu,
            asked_cpu: contents.program.cpu_features.clone(),
            started: false,
            no_room: None,
            placement,
            intent,
            history,
        };
        changes.plan.last_address = if choice.is_some() { changes.plan.last_address } else { Some(address) };
        changes.put_service(fleet, &service);
        Ok(service)
    };
    admission.services.iter().map(&mut admit_one).collect()
}

/// With `?revision=N`, only a service that no operator has changed since then. With `?pending`, only one that is.
async fn remove(State(api): State<Api>, Path(id): Path<String>, uri: Uri) -> Result<Json<()>, Failure> {
    let id: ServiceId = id.parse().map_err(Failure::refused)?;
    let view = api.view().await?;
    let removed = view.change(None, |mirror, changes| {
        if let Some(service) = mirror.fleet.services.get(&id) {
            mirror.fleet.require_latest(service).map_err(Failure::refused)?;
            let holds = |condition| match condition {
                "pending" => service.is_pending(),
                _ => condition == format!("revision={}", service.intent.revision),
            };
            if !uri.query().is_none_or(holds) {
                return Err(Failure::Refused(format!(
                    "{} has been changed meanwhile, and is kept",
                    service.name
                )));
            }
            changes.remove_service(&mirror.fleet, service);
            return Ok(());
        }
        mirror.fleet.require_gone(id).map_err(Failure::refused)
    });
    removed.await.map(Json)
}

async fn drain(State(api): State<Api>, Json(nodes): Json<BTreeSet<NodeId>>) -> Result<Json<()>, Failure> {
    let view = api.view().await?;
    let begun = view.change(None, |Mirror { fleet, .. }, changes| {
        check_names(fleet, &nodes)?;
        let new: Vec<_> = nodes.iter().copied().filter(|node| !fleet.draining.contains(node)).collect();
        Planner::new(fleet)
            .check_drain(&new)
            .map_err(|why| Failure::Refused(format!("can't drain: {why}")))?;
        new.iter().for_each(|node| changes.set_draining(*node, true));
        Ok(())
    });
    begun.await.map(Json)
}

async fn undrain(State(api): State<Api>, Json(nodes): Json<BTreeSet<NodeId>>) -> Result<Json<()>, Failure> {
    let view = api.view().await?;
    let ended = view.change(None, |mirror, changes| {
        check_names(&mirror.fleet, &nodes)?;
        nodes.iter().for_each(|node| changes.set_draining(*node, false));
        Ok(())
    });
    ended.await.map(Json)
}

async fn forget_node(State(api): State<Api>, Json(node): Json<NodeId>) -> Result<Json<()>, Failure> {
    let view = api.view().await?;
    let forgotten = view.change(None, |Mirror { fleet, .. }, changes| {
        // A service that can't change its members yet could never be drained.
        let was_awaited = !fleet.is_alive(node) && recovery::excuse(fleet, node, changes);
        match fleet.replicas_on(node) {
            0 if fleet.is_alive(node) => Err(Failure::Refused(format!("{node} is running: stop it first"))),
            count @ 1.. if !was_awaited => Err(Failure::Refused(format!(
                "{count} services still count on {node}: run `understudy drain {node}` first"
            ))),
            _ => {
                changes.forget_node(node);
                Ok(())
            }
        }
    });
    forgotten.await.map(Json)
}

async fn forget_gateway(State(api): State<Api>, Json(gateway): Json<GatewayId>) -> Result<Json<()>, Failure> {
    let view = api.view().await?;
    let address = view.mirror.borrow().fleet.gateways.get(&gateway).copied();
    if let Some(address) = address
        && let Ok(Ok(_)) = timeout(SIGN_OF_LIFE, TcpStream::connect(second_port(address))).await
    {
        return Err(Failure::Refused(format!(
            "{gateway} is running: take it out of your routes, and stop it first"
        )));
    }
    let forgotten = view.change(None, |_, changes| {
        changes.forget_gateway(gateway);
        Ok(())
    });
    forgotten.await.map(Json)
}

async fn forget_address(State(api): State<Api>, Json(address): Json<Ipv4Addr>) -> Result<Json<()>, Failure> {
    let view = api.view().await?;
    let forgotten = view.change(None, |mirror @ Mirror { fleet, registry, .. }, changes| {
        if let Some(Service { name, .. }) = fleet.services.values().find(|it| it.address == address) {
            return Err(Failure::Refused(format!("{name} has {address}: `understudy rm {name}` frees it")));
        } else if let Some(claims) =
            addresses::claimed(mirror).get(&address).filter(|it| !it.are_only_rosters())
        {
            return Err(Failure::Refused(format!("{address} is in use: {}", claims.explain(address))));
        }
        let there = registry.lost().map(|(it, _)| it).filter(|it| it.address == address && it.is_in_force());
        BTreeSet::from_iter(there.map(|it| it.id)).into_iter().for_each(|id| changes.strike_off(id, address));
        Ok(())
    });
    forgotten.await.map(Json)
}

fn check_names(fleet: &Fleet, nodes: &BTreeSet<NodeId>) -> Result<(), Failure> {
    match nodes.iter().find(|node| !fleet.nodes.contains_key(node)) {
        Some(node) => {
            Err(Failure::Refused(format!("there is no node named {node}: `understudy nodes` lists them")))
        }
        None => Ok(()),
    }
}
