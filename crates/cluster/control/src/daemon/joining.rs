//! Keeping invitations until new machines claim them. See [`crate::tokens`].

use std::time::Duration;

use anyhow::Context;
use axum::extract::{DefaultBodyLimit, State};
use axum::routing::post;
use axum::{Json, Router};

use super::api::Api;
use crate::https::Failure;
use crate::store::{self, keys};
use crate::time::Time;
use crate::tokens::{Claim, HAS_EXPIRED, Invitation};

/// For this long after its end, a token is refused for what it is, and not as unknown.
const REMEMBERED_FOR: Duration = Duration::from_secs(7 * 24 * 3600);

pub fn for_operators(api: Api) -> Router {
    Router::new().route("/v1/invitations", post(invite)).with_state(api)
}

pub fn for_strangers(api: Api) -> Router {
    Router::new().route("/v1/join", post(claim)).layer(DefaultBodyLimit::max(1024)).with_state(api)
}

async fn invite(
    State(api): State<Api>,
    Json((token, mut invitation)): Json<(String, Invitation)>,
) -> Result<Json<()>, Failure> {
    let (view, key) = (api.view().await?, keys::INVITATIONS.key(token));
    let now = Time::now().0;
    if let Some(life) = invitation.life {
        invitation.expires = Time(now.saturating_add(life.as_millis() as u64));
    }
    let life = Duration::from_millis(invitation.expires.0.saturating_sub(now)) + REMEMBERED_FOR;
    let write = view.session.put_for(life, &key, &invitation).await?;
    view.session.transact(vec![store::unchanged(&key, 0)], vec![write]).await?;
    Ok(Json(()))
}

async fn claim(
    State(api): State<Api>,
    Json(Claim { token, claimant }): Json<Claim>,
) -> Result<Json<Vec<u8>>, Failure> {
    let (view, key) = (api.view().await?, keys::INVITATIONS.key(token));
    let revision = view.session.revision_of(&key).await?;
    let invitation: Option<Invitation> = view.session.get(&key).await?;
    let invitation = invitation.ok_or(Failure::refused("its token is not one of this cluster's"))?;
    // A clock may be behind, and etcd's count may have begun again, so either ends it.
    let has_expired = invitation.expires < Time::now()
        || invitation.used_by.is_none() && view.session.life_of(&key).await? < REMEMBERED_FOR;
    match invitation.used_by {
        Some(user) if user != claimant => return Err(Failure::refused("its token has been used")),
        _ if has_expired => return Err(Failure::refused(HAS_EXPIRED)),
        _ => {}
    }
    let used = Invitation { used_by: Some(claimant), ..invitation };
    let write = view.session.put_for(REMEMBERED_FOR, &key, &used).await?;
    let written = view.session.transact(vec![store::unchanged(&key, revision)], vec![write]).await?;
    written.context("its token is being claimed")?;
    Ok(Json(used.sealed))
}
