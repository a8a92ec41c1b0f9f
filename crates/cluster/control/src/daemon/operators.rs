//! What operators can ask of the control plane. Every call may safely be made twice.

use super::api::Api;
use super::view::View;
use super::{admission, backups, machines, networks, reclaiming, recovery, revisions, secrets, sites};
use crate::fleet::{CommandId, Fleet, Scope, Service};
use crate::https::{self, Failure};
use crate::store::{self, keys};
use axum::extract::State;
use axum::routing::{delete, get, post};
use axum::{Extension, Json, Router};
use model::RecordState;
use wire::{Identity, Role};

pub fn for_viewers(api: Api) -> Router {
    Router::new()
        .route("/v1/ready", get(async |State(api): State<Api>| api.view().await.map(|_| Json(()))))
        .route("/v1/fleet", get(fleet_for).post(fleet_for))
        .route("/v1/networks", get(networks::list))
        .route("/v1/takeovers", get(sites::ledgers))
        .with_state(api)
}

pub fn routes(api: Api) -> Router {
    Router::new()
        .route("/v1/rejected", get(async || Json(https::rejected())))
        .route("/v1/services", post(admission::admit))
        .route("/v1/services/{id}", delete(admission::remove).patch(revisions::revise))
        .route("/v1/trials", post(admission::try_out))
        .route("/v1/trials/updates", post(revisions::try_out))
        .route("/v1/trials/sites", post(sites::try_removal))
        .route("/v1/options", get(revisions::saves_all_options))
        .route("/v1/sites", post(sites::add))
        .route("/v1/takeovers", delete(sites::undo))
        .route("/v1/verdicts", post(super::probations::judge))
        .route("/v1/commands", post(announce))
        .route("/v1/recoveries", post(recovery::order))
        .route("/v1/backups", post(backups::note))
        .route("/v1/removed", post(backups::removed_among))
        .route("/v1/reclaimed", post(reclaiming::reclaim))
        .route("/v1/reclaimed/all", post(reclaiming::finish))
        .route("/v1/reclaimed/specs", get(reclaiming::without_specs).post(reclaiming::take_spec))
        .route("/v1/specs", post(revisions::spec))
        .route("/v1/secrets", get(secrets::list).post(secrets::set).delete(secrets::remove))
        .route("/v1/secrets/contents", post(secrets::contents))
        .route("/v1/drains", post(machines::drain).delete(machines::undrain))
        .route("/v1/networks", post(networks::add).delete(networks::remove))
        .route("/v1/cordons", post(machines::cordon).delete(machines::uncordon))
        .route("/v1/maintenance", post(machines::maintain).delete(machines::end_maintenance))
        .route("/v1/nodes", delete(machines::forget_node))
        .route("/v1/gateways", delete(machines::forget_gateway))
        .route("/v1/addresses", delete(machines::forget_address))
        .with_state(api)
}

async fn fleet_for(
    api: State<Api>,
    Extension(caller): Extension<Identity>,
    scope: Option<Json<Scope>>,
) -> Result<Json<Fleet>, Failure> {
    let Json(mut fleet) = fleet(api, scope).await?;
    if caller.role() != Role::Admin {
        fleet.services.values_mut().chain(fleet.successors.values_mut()).for_each(Service::mask_specs);
    }
    Ok(Json(fleet))
}

async fn fleet(State(api): State<Api>, scope: Option<Json<Scope>>) -> Result<Json<Fleet>, Failure> {
    let view = api.view().await?;
    let scope = scope.map_or(Scope::All, |scope| scope.0);
    let mut fleet = api.fleet(&view, scope);
    if fleet.services.is_empty() {
        // A service that etcd has just lost must not pass for removed.
        view.await_reports().await;
        fleet = api.fleet(&view, scope);
    }
    if scope == Scope::All {
        fleet.lost = super::addresses::lost(&view.mirror.borrow());
    }
    Ok(Json(fleet))
}

async fn announce(State(api): State<Api>, Json(command): Json<CommandId>) -> Result<Json<()>, Failure> {
    api.view_as_it_is()?.session.transact(Vec::new(), vec![store::put(keys::COMMAND, &command)]).await?;
    Ok(Json(()))
}

impl Api {
    pub fn fleet(&self, view: &View, scope: Scope) -> Fleet {
        let mirror = view.mirror.borrow();
        let mut fleet = mirror.fleet.narrowed_to(scope);
        fleet.successors = fleet.services.extract_if(.., |_, it| it.predecessor().is_some()).collect();
        let suspended = fleet.services.values().filter(|it| it.state() == RecordState::Suspended);
        fleet.recoveries = suspended.map(|it| (it.id, recovery::explain(&mirror, it))).collect();
        let announcers = fleet.services.values().filter(|it| it.is_staged()).map(|it| {
            let gateways = mirror.fleet.acknowledgements.may_announce(&it.record());
            (it.id, Vec::from_iter(gateways.iter().map(ToString::to_string)))
        });
        fleet.announcers = announcers.filter(|(_, gateways)| !gateways.is_empty()).collect();
        let revoked = view.credentials.revoked().holders().into_iter().filter_map(|it| it.node());
        fleet.revoked = revoked.filter(|node| fleet.nodes.contains_key(node)).collect();
        fleet.parts = self.parts.borrow().with_gateways(&fleet.gateways);
        fleet
    }
}
