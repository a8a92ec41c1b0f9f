//! Cutting off a caller who is revoked, and confirming a revocation to whoever has made it.

use axum::body::{Body, HttpBody};
use axum::extract::{Path, Request};
use axum::middleware::Next;
use axum::response::Response;
use axum::routing::get;
use axum::{Json, Router};
use futures::StreamExt;
use serde::{Deserialize, Serialize};
use wire::{Identity, Revoked};

use super::{Failure, revoked};

/// How far a revocation has got at one daemon.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Confirmation {
    Unknown,
    Unsaved,
    Saved,
}

pub fn path_to_confirm(holder: Identity) -> String {
    format!("/v1/revoked/{}", holder.dns_name())
}

pub fn confirmations(list: Revoked) -> Router {
    let confirm = async move |Path(name): Path<String>| {
        Json(match Identity::from_dns_name(&name).is_some_and(|holder| list.contains(holder)) {
            false => Confirmation::Unknown,
            true if list.is_saved() => Confirmation::Saved,
            true => Confirmation::Unsaved,
        })
    };
    Router::new().route("/v1/revoked/{name}", get(confirm))
}

/// A caller can keep a connection, a request or an answer open for as long as it likes.
pub(super) async fn check(
    list: Revoked,
    caller: Identity,
    request: Request,
    next: Next,
) -> Result<Response, Failure> {
    let require = move || if list.contains(caller) { Err(revoked(caller)) } else { Ok(()) };
    let watch = |body: Body| {
        let (require, mut pieces) = (require.clone(), body.into_data_stream());
        Body::from_stream(futures::stream::poll_fn(move |context| match require() {
            Ok(()) => pieces.poll_next_unpin(context),
            Err(refusal) => Some(Err(axum::Error::new(refusal))).into(),
        }))
    };
    require()?;
    let response = next.run(request.map(watch)).await;
    require()?;
    Ok(if response.size_hint().exact().is_some() { response } else { response.map(watch) })
}
