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
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use wire::{Credentials, GatewayId, NodeId, ServiceId, ServiceName, ServiceSpec};

use super::changes::Changes;
use super::view::{Mirror, View};
use crate::ahead::ADVICE;
use crate::client::POLL;
use crate::events::Time;
use crate::fleet::{Fleet, History, Scope, Service, SpecDigest};
use crate::home::second_port;
use crate::https::{self, Failure};
use crate::placement::Planner;
use crate::store::{self, keys};

/// How long a gateway that is to be forgotten has to show that it still runs.
const SIGN_OF_LIFE: Duration = Duration::from_millis(500);
/// How long a new service waits for the gateways to hear that its address is free, before and after a roll call.
const NEWS_OF_REMOVAL: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(4)];

/// New services. If one of them is refused, none is admitted.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Admission {
    pub specs: BTreeMap<SpecDigest, ServiceSpec>,
    pub services: Vec<Wanted>,
    /// The caller's tries at these. Any that is gone has never served, so no gateway need know of its removal.
    #[serde(default)]
    pub false_starts: BTreeSet<ServiceId>,
    #[serde(default)]
    pub is_import: bool,
    /// Where the caller's machine has seen services. It may be the only one in touch that knows of some.
    #[serde(default)]
    pub seen: Vec<(ServiceId, Ipv4Addr)>,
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
        let mut fleet = view.mirror.borrow().fleet.narrowed_to(scope);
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
        .route("/v1/reclaimed", post(super::reclaiming::reclaim))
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
    let picks = admission.services.iter().any(|wanted| wanted.address.is_none());
    let awaited = |Mirror { fleet, addresses, .. }: &Mirror| {
        addresses.awaited(fleet, view.has_only_fresh_reports()).filter(|_| picks)
    };
    while !view.has_only_fresh_reports() && awaited(&view.mirror.borrow()).is_some() {
        sleep(POLL).await;
    }
    await_vacancies(&view, &admission, api.service_network).await?;
    let admitted = view.change(None, |mirror, changes| {
        place(&admission, mirror, awaited(mirror), api.service_network, &view.credentials, changes)
    });
    admitted.await.map(Json)
}

async fn await_vacancies(view: &View, admission: &Admission, network: Ipv4Net) -> anyhow::Result<()> {
    let is_clear = |Mirror { fleet, vacated, .. }: &Mirror| {
        let routed = vacated.still_routed(fleet, &admission.false_starts);
        let has_others =
            fleet.services.len() + routed.len() + admission.services.len() <= network.hosts().count();
        let mut choices = admission.services.iter().map(|wanted| wanted.address);
        routed.is_empty() || choices.all(|choice| choice.map_or(has_others, |it| !routed.contains_key(&it)))
    };
    let mut mirror = view.mirror.clone();
    if timeout(NEWS_OF_REMOVAL[0], mirror.wait_for(is_clear)).await.is_err() {
        // A gateway of an earlier release says nothing unasked.
        view.session.transact(Vec::new(), vec![store::put(keys::ECHO, &())]).await?;
        let _ = timeout(NEWS_OF_REMOVAL[1], mirror.wait_for(is_clear)).await.is_ok();
    }
    Ok(())
}

fn place(
    admission: &Admission,
    mirror @ Mirror { fleet, .. }: &Mirror,
    awaited: Option<GatewayId>,
    network: Ipv4Net,
    credentials: &Credentials,
    changes: &mut Changes,
) -> Result<Vec<Service>, Failure> {
    let mut planner = Planner::new(fleet);
    let mut names: BTreeSet<_> = fleet.services.values().map(|service| service.name).collect();
    let mut specs: BTreeSet<_> = fleet.services.values().flat_map(Service::specs).collect();
    let mut taken: BTreeMap<_, _> = fleet.services.values().map(|it| (it.address, it.name)).collect();
    let chosen: BTreeSet<_> = admission.services.iter().filter_map(|wanted| wanted.address).collect();
    let claims = mirror.addresses.claims(fleet, &mirror.removed);
    let believed = |address: &Ipv4Addr| claims.get(address).filter(|it| it.are_believed(credentials));
    let last = changes.plan.last_address;
    let free = || {
        free_addresses(fleet, network, last)
            .filter(|it| !chosen.contains(it) && !mirror.addresses.earlier.contains(it))
    };
    // A claim that is not believed may yet be true, so its address goes last.
    let unheard_of = admission.seen.iter().filter(|(id, _)| !mirror.removed.contains_key(id));
    let seen = BTreeSet::from_iter(unheard_of.map(|(_, address)| *address));
    let is_claimed = |it: &Ipv4Addr| claims.contains_key(it) || seen.contains(it);
    let doubtful = free().filter(|it| is_claimed(it) && believed(it).is_none());
    let routed = mirror.vacated.still_routed(fleet, &admission.false_starts);
    let is_spare = |it: &Ipv4Addr| !is_claimed(it) && !routed.contains_key(it);
    // The last are only for the refusal that names their gateway.
    let mut addresses = (free().filter(is_spare).chain(doubtful.filter(|it| !routed.contains_key(it))))
        .chain(free().filter(|it| routed.contains_key(it)));
    let mut admit_one = |Wanted { id, name, spec, reserve, address: choice }: &'_ Wanted| {
        if let Some(earlier) = fleet.services.get(id) {
            return Ok(earlier.clone());
        }
        if fleet.unrecorded().any(|ahead| ahead.values().filter(|held| held.name == *name).count() > 1) {
            return Err(Failure::Refused(format!("{name} already exists, and {ADVICE}")));
        } else if choice.is_none() && mirror.addresses.has_lost(*name, fleet, &mirror.removed, credentials) {
            return Err(Failure::Refused(format!(
                "{name} already exists, on nodes that are out of touch, and {ADVICE} when they are back. If they are \
                 gone for good, give the new one an --address"
            )));
        } else if !names.insert(*name) {
            let advice = format!("choose another name, or remove it with `understudy rm {name}`");
            return Err(Failure::Refused(format!("{name} already exists: {advice}")));
        }
        if let Some(gateway) = awaited.filter(|_| choice.is_none()) {
            return Err(Failure::Refused(format!(
                "{name} gets no address until gateway {gateway} is in touch, since it may route to a service that etcd \
                 has lost. Bring it back, or choose an --address that you know to be free. If it is gone for good: \
                 `understudy forget gateway {gateway} --unlisted`"
            )));
        }
        let (digest, contents) =
            admission.specs.get_key_value(spec).ok_or(Failure::refused("a spec is missing"))?;
        let cpu = fleet.cpu_for(contents.program.cpu_features.as_deref());
        let placement = planner
            .admit(*id, *reserve, &cpu)
            .map_err(|why| Failure::Refused(format!("{name} doesn't fit: {why}")))?;
        let address = choice.or_else(|| addresses.next()).ok_or_else(|| {
            let claimed = match claims.len() {
                0 => String::new(),
                count => format!(". {count} belong to services which etcd lacks: `understudy reclaim` those"),
            };
            Failure::Refused(format!(
                "every address in {network} is taken: remove a service, or widen service_network{claimed}"
            ))
        })?;
        let refuse = |why: String| Err(Failure::Refused(format!("{name} can't have {address}: {why}")));
        if let Some(holder) = taken.insert(address, *name) {
            return refuse(format!("{holder} has it. Choose another address, or remove {holder}"));
        } else if let Some(claims) = believed(&address) {
            return refuse(claims.explain(address));
        } else if let Some(gateway) = routed.get(&address) {
            return refuse(format!(
                "gateway {gateway} has not heard that the last service there was removed, or can't save that, and \
                 may still send clients to it. Bring it back in touch, mend its disk, or stop it for good and run `understudy forget gateway {gateway}`"
            ));
        } else if !network.contains(&address)
            || network.prefix_len() < 31 && [network.network(), network.broadcast()].contains(&address)
        {
            return refuse(format!(
                "choose one of the hosts of {network}, which clients route to the gateways"
            ));
        }
        if specs.insert(digest) {
            changes.put_spec(digest, contents).map_err(Failure::refused)?;
        }
        let (id, name, spec, reserve) = (*id, *name, spec.clone(), *reserve);
        let (intent, mut history) = (
            Default::default(),
            History { created: Time::now(), is_import: admission.is_import, ..History::default() },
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
        // Its founder has it from the operator, and would otherwise save it again for the signature.
        Ok(changes.signed(service))
    };
    admission.services.iter().map(&mut admit_one).collect()
}

/// Goes round the network, so that a removed service's address rests for as long as it can.
fn free_addresses(
    fleet: &Fleet,
    network: Ipv4Net,
    last: Option<Ipv4Addr>,
) -> impl Iterator<Item = Ipv4Addr> + use<> {
    let taken: BTreeSet<_> = fleet.services.values().map(|service| service.address).collect();
    let later = network.hosts().filter(move |address| Some(*address) > last);
    let earlier = network.hosts().take_while(move |address| Some(*address) <= last);
    later.chain(earlier).filter(move |address| !taken.contains(address))
}

/// With `?revision=N`, only a service that no operator has changed since then.
async fn remove(State(api): State<Api>, Path(id): Path<String>, uri: Uri) -> Result<Json<()>, Failure> {
    let id: ServiceId = id.parse().map_err(Failure::refused)?;
    let view = api.view().await?;
    let removed = view.change(None, |mirror, changes| {
        if let Some(service) = mirror.fleet.services.get(&id) {
            mirror.fleet.require_latest(service).map_err(Failure::refused)?;
            if uri.query().is_some_and(|asked| asked != format!("revision={}", service.intent.revision)) {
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
    let forgotten = view.change(None, |Mirror { fleet, .. }, changes| match fleet.replicas_on(node) {
        0 if fleet.is_alive(node) => Err(Failure::Refused(format!("{node} is running: stop it first"))),
        0 => {
            changes.forget_node(node);
            Ok(())
        }
        count => Err(Failure::Refused(format!(
            "{count} services still count on {node}: run `understudy drain {node}` first"
        ))),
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
    let forgotten = view.change(None, |Mirror { fleet, addresses, removed, .. }, changes| {
        if let Some(Service { name, .. }) = fleet.services.values().find(|it| it.address == address) {
            return Err(Failure::Refused(format!("{name} has {address}: `understudy rm {name}` frees it")));
        } else if let Some(claims) =
            addresses.claims(fleet, removed).get(&address).filter(|it| !it.are_only_rosters())
        {
            return Err(Failure::Refused(format!("{address} is in use: {}", claims.explain(address))));
        }
        addresses.lost_at(address, fleet, removed).into_iter().for_each(|id| changes.strike_off(id, address));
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
