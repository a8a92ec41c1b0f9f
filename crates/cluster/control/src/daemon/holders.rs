//! Letting nodes and gateways into etcd, giving nodes their specs, and shutting out those whose certificates are revoked.

use anyhow::Result;
use axum::extract::State;
use axum::routing::post;
use axum::{Extension, Json, Router};
use wire::{Credentials, Identity, Role, ServiceId, ServiceSpec};

use super::api::Api;
use crate::fleet::{Service, SpecDigest};
use crate::https::{self, Failure};
use crate::store::{self, Session, keys};

pub fn for_members(api: Api) -> Router {
    Router::new().route("/v1/enrolment", post(enrol)).route("/v1/own-spec", post(own_spec)).with_state(api)
}

pub fn for_operators(api: Api) -> Router {
    Router::new().route("/v1/revocations", post(revoke)).with_state(api)
}

async fn enrol(State(api): State<Api>, Extension(member): Extension<Identity>) -> Result<Json<()>, Failure> {
    let session = &api.view().await?.session;
    let is_revoked =
        async || session.revision_of(&keys::REVOKED.key(member.dns_name())).await.map(|it| it != 0);
    if !is_revoked().await? {
        session.enrol(member).await?;
    }
    // It may have been revoked meanwhile.
    if is_revoked().await? {
        session.expel(member).await?;
        return Err(https::revoked(member));
    }
    Ok(Json(()))
}

/// etcd's rights can't follow placements, since each change of them fails everyone's calls. So no node reads specs there.
async fn own_spec(
    State(api): State<Api>,
    Extension(member): Extension<Identity>,
    Json((id, digest)): Json<(ServiceId, SpecDigest)>,
) -> Result<Json<ServiceSpec>, Failure> {
    let refusal = || Failure::refused(format!("no service with that spec is placed on {member}"));
    let (session, key) =
        (&api.view_as_it_is()?.session, keys::assignment(member.node().ok_or_else(refusal)?, id));
    session.get::<Service>(&key).await?.filter(|service| service.spec == digest).ok_or_else(refusal)?;
    session.spec(&digest).await?.map(Json).ok_or_else(refusal)
}

async fn revoke(
    State(api): State<Api>,
    Extension(caller): Extension<Identity>,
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
    Ok(Json(shut_out(&api.view().await?.session, holder).await?))
}

/// etcd may have been wiped or restored, or a daemon may have died in the middle of a revocation.
pub async fn repeat_revocations(session: &Session, credentials: &Credentials) -> Result<()> {
    for holder in credentials.revoked().holders()? {
        shut_out(session, holder).await?;
    }
    Ok(())
}

async fn shut_out(session: &Session, holder: Identity) -> Result<()> {
    session.transact(Vec::new(), vec![store::put(&keys::REVOKED.key(holder.dns_name()), &())]).await?;
    let sign_of_life = match holder.role() {
        Role::Node => keys::REPORTS.key(holder.name()),
        Role::Gateway => keys::GATEWAYS.key(holder.name()),
        _ => return Ok(()),
    };
    session.expel(holder).await?;
    session.transact(Vec::new(), vec![store::delete(&sign_of_life)]).await.map(drop)
}
