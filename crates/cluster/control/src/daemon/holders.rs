//! Answering nodes about their replicas, and shutting out those whose certificates are revoked.

use anyhow::Result;
use axum::extract::State;
use axum::routing::post;
use axum::{Extension, Json, Router};
use records::Machine;
use wire::{Credentials, Identity, Revocation, Role, ServiceId, ServiceSpec};

use super::api::Api;
use super::mirror::Mirror;
use crate::fleet::{Service, SpecDigest};
use crate::https::Failure;
use crate::membership;
use crate::reporting::machine_of;
use crate::store::{self, Session, keys};

pub fn for_members(api: Api, own: Credentials) -> Router {
    Router::new()
        .route("/v1/own-spec", post(own_spec))
        .route("/v1/is-spare", post(is_spare))
        .route("/v1/lost-revocations", post(take_back))
        .layer(Extension(own))
        .with_state(api)
}

pub fn for_operators(api: Api, own: Credentials) -> Router {
    Router::new().route("/v1/revocations", post(revoke)).layer(Extension(own)).with_state(api)
}

/// A spec holds its service's secrets, and services share specs. So no node reads them in etcd.
async fn own_spec(
    State(api): State<Api>,
    Extension(member): Extension<Identity>,
    Json((id, digest)): Json<(ServiceId, SpecDigest)>,
) -> Result<Json<ServiceSpec>, Failure> {
    let refusal = || Failure::refused(format!("no service with that spec is placed on {member}"));
    let (view, key) = (api.view_as_it_is()?, keys::assignment(member.node().ok_or_else(refusal)?, id));
    view.session.get::<Service>(&key).await?.filter(|service| service.spec == digest).ok_or_else(refusal)?;
    view.spec(&digest).await?.map(Json).ok_or_else(refusal)
}

/// Whether a service has all its copies on other nodes than the one that asks, or has been removed from all.
async fn is_spare(
    State(api): State<Api>,
    Extension(member): Extension<Identity>,
    Json(id): Json<ServiceId>,
) -> Result<Json<bool>, Failure> {
    let (node, view) =
        (member.node().ok_or(Failure::refused("only a node has replicas"))?, api.view_as_it_is()?);
    let mirror @ Mirror { fleet, .. } = &*view.mirror.borrow();
    let is_protected = |it: &Service| !it.is_held_by(node) && fleet.health(it).has_all_copies();
    let is_known = !mirror.awaits_answers_on(id) && !fleet.is_behind_on(id);
    Ok(Json(is_known && fleet.services.get(&id).map_or_else(|| mirror.is_gone(id), is_protected)))
}

async fn revoke(
    State(api): State<Api>,
    Extension(caller): Extension<Identity>,
    Extension(own): Extension<Credentials>,
    Json((role, name)): Json<(Role, String)>,
) -> Result<Json<()>, Failure> {
    let holder = Identity::new(role, &name).map_err(Failure::refused)?;
    if !role.is_revocable() {
        return Err(Failure::refused(format!("{holder} could undo its own revocation: make a new cluster")));
    } else if holder == caller {
        return Err(Failure::refused(format!(
            "you are {holder}: issue another admin, and do this as that one"
        )));
    }
    Ok(Json(shut_out(&api.view().await?.session, &own, holder).await?))
}

/// A revocation that a node or gateway still knows of, and etcd does not.
async fn take_back(
    State(api): State<Api>,
    Extension(own): Extension<Credentials>,
    Json((name, proof)): Json<(String, Revocation)>,
) -> Result<Json<()>, Failure> {
    let holder = Identity::from_dns_name(&name).filter(|holder| own.can_trace_revocation(*holder, &proof));
    let holder = holder.ok_or(Failure::refused("no control daemon has signed that"))?;
    let session = &api.view_as_it_is()?.session;
    // Every machine shows the same, and every machine would hear of each write.
    if session.revision_of(&keys::REVOKED.key(name)).await? == 0 {
        shut_out(session, &own, holder).await?;
    }
    Ok(Json(()))
}

/// etcd may have been wiped or restored, or a daemon may have died in the middle of a revocation.
pub async fn repeat_revocations(session: &Session, credentials: &Credentials) -> Result<()> {
    for holder in credentials.revoked().holders() {
        shut_out(session, credentials, holder).await?;
    }
    Ok(())
}

async fn shut_out(session: &Session, own: &Credentials, holder: Identity) -> Result<()> {
    let key = keys::REVOKED.key(holder.dns_name());
    // Each new signature has every daemon save its list again.
    let listed = session.get::<Option<Revocation>>(&key).await?.flatten();
    if !listed.is_some_and(|proof| own.is_lasting_revocation(holder, &proof)) {
        let proof = own.sign_revocation(holder)?;
        session.transact(Vec::new(), vec![store::put(&key, &proof)]).await?;
        membership::remember_revoked(own, vec![(holder, Some(proof))])?;
    }
    if matches!(holder.role(), Role::Archive | Role::Site) {
        let folder = if holder.role() == Role::Site { keys::SITES } else { keys::ARCHIVES };
        session.transact(Vec::new(), vec![store::delete(&folder.key(holder.name()))]).await?;
    }
    let Some(machine) = machine_of(holder) else { return Ok(()) };
    let mut writes = Vec::from(keys::said_by(machine).map(|key| store::delete(&key)));
    writes.extend(match machine {
        Machine::Node(node) => vec![store::delete(&keys::REPORTS.key(node))],
        Machine::Gateway(name) => {
            vec![store::delete(&keys::GATEWAYS.key(name)), store::put(&keys::FORGOTTEN.key(name), &())]
        }
    });
    session.transact(Vec::new(), writes).await.map(drop)
}
