//! Operators' calls about secrets. Only etcd's copy changes here: a command has brought it to the services that use it.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::State;
use etcd_client::TxnOp;
use model::SecretVersion;

use super::api::Api;
use super::view::View;
use crate::https::Failure;
use crate::keyring::UnknownKey;
use crate::secret::{self, NewSecret, Secret};
use crate::store::{self, keys};

/// One whose key is lost counts as missing, and can be set again.
fn open(view: &View, key: &str, sealed: &[u8]) -> Result<Option<Secret>, Failure> {
    let has_all_keys = view.keys.has_all();
    match view.keys.ring().open(key, sealed) {
        Err(error) if error.is::<UnknownKey>() && has_all_keys => Ok(None),
        opened => Ok(Some(Secret::decode(&opened?)?)),
    }
}

async fn read(view: &View, key: &str) -> Result<Option<Secret>, Failure> {
    view.session.stored(key).await?.map_or(Ok(None), |sealed| open(view, key, &sealed))
}

pub async fn list(State(api): State<Api>) -> Result<Json<BTreeMap<String, SecretVersion>>, Failure> {
    let (view, mut all) = (api.view().await?, BTreeMap::new());
    for entry in view.session.watch(keys::SECRETS.0).await?.next().await? {
        let secret = open(&view, entry.key(), entry.bytes().unwrap_or_default())?;
        all.extend(entry.name(keys::SECRETS.0).zip(secret.map(|it| it.version)));
    }
    Ok(Json(all))
}

pub async fn contents(
    State(api): State<Api>,
    Json(name): Json<String>,
) -> Result<Json<Option<Secret>>, Failure> {
    read(&*api.view().await?, &keys::SECRETS.key(name)).await.map(Json)
}

/// The same contents keep their version, so that a repeat goes on with its rollout.
pub async fn set(State(api): State<Api>, Json(new): Json<NewSecret>) -> Result<Json<SecretVersion>, Failure> {
    let name = keys::SECRETS.key(secret::parse_name(&new.name).map_err(Failure::refused)?);
    if new.contents.len() > secret::LARGEST {
        return Err(Failure::refused("that secret is too large"));
    }
    let view = api.view().await?;
    let key = view.keys.sealing_key(&view.mirror.borrow().fleet).ok_or(Failure::refused(
        "no secret can be sealed yet: upgrade every node and control daemon to release 0.4, and start each control daemon",
    ))?;
    let revision = view.session.revision_of(&name).await?;
    let earlier = read(&view, &name).await?;
    if let Some(same) = earlier.as_ref().filter(|it| it.contents == new.contents) {
        return Ok(Json(same.version));
    }
    let earlier = earlier.map(|it| it.version);
    let version =
        new.version.filter(|it| Some(*it) > earlier).unwrap_or_else(|| secret::version_after(earlier));
    let secret = Secret { version, contents: new.contents };
    let write = TxnOp::put(name.as_str(), key.seal(&name, secret.encode()), None);
    let written = view.session.transact(vec![store::unchanged(&name, revision)], vec![write]).await?;
    written
        .map(|_| Json(secret.version))
        .ok_or(Failure::refused("another command has just set it: try again"))
}

pub async fn remove(State(api): State<Api>, Json(name): Json<String>) -> Result<Json<()>, Failure> {
    api.view().await?.session.transact(Vec::new(), vec![store::delete(&keys::SECRETS.key(name))]).await?;
    Ok(Json(()))
}
