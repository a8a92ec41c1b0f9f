//! Operators' calls about other sites: adding a standby, and the [ledgers](Ledger) of takeovers.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::State;
use model::SiteName;
use tokio::time::timeout;

use super::addresses::doubt_of_absence;
use super::api::Api;
use super::mirror::Mirror;
use super::view::PATIENCE;
use crate::fleet::sites::Site;
use crate::https::{Failure, revoked};
use crate::sites::{Ledger, Undo};
use crate::store::{self, keys};

/// One that is there stays as it is.
pub async fn add(State(api): State<Api>, Json(site): Json<SiteName>) -> Result<Json<()>, Failure> {
    let (view, key) = (api.view().await?, keys::SITES.key(site));
    if view.credentials.revoked().contains(site.into()) {
        return Err(revoked(site.into()));
    }
    view.session.transact(vec![store::unchanged(&key, 0)], vec![store::put(&key, &Site::default())]).await?;
    // So that `--standby` may follow at once, through any control daemon.
    let plan = view.change(None, |_, changes| {
        changes.touch();
        Ok(())
    });
    plan.await.map(Json)
}

/// By their [keys](Ledger::key).
pub async fn ledgers(State(api): State<Api>) -> Result<Json<BTreeMap<String, Ledger>>, Failure> {
    let view = api.view().await?;
    Ok(Json(view.mirror.borrow().takeovers.clone()))
}

/// Says that the marks of some names are about to be taken back, or have been.
pub async fn undo(
    State(api): State<Api>,
    Json(Undo { site, names, is_undoing, is_first }): Json<Undo>,
) -> Result<Json<()>, Failure> {
    let view = api.view().await?;
    let doubt = |mirror: &Mirror| doubt_of_absence(mirror, is_first).filter(|_| is_undoing);
    let _ = timeout(PATIENCE, view.mirror.clone().wait_for(|it| doubt(it).is_none())).await.is_ok();
    let noted = view.change(None, |mirror, changes| {
        let lost = mirror.registry.believed().filter(|it| mirror.may_be_running(it)).map(|it| it.name);
        let held = mirror.fleet.unrecorded().flat_map(|ahead| ahead.values().map(|it| it.name));
        let mut present = mirror.fleet.services.values().map(|it| it.name).chain(lost).chain(held);
        if let Some(name) = present.find(|it| is_undoing && names.contains(it)) {
            return Err(Failure::Refused(format!(
                "{name} exists here, and both sites would answer: `understudy rm {name}` first"
            )));
        }
        if let Some(why) = doubt(mirror) {
            return Err(Failure::Refused(format!("nothing is undone, since both sites might answer: {why}")));
        }
        for &name in &names {
            let ledger = mirror.ledger(site, name);
            let undos = ledger.undos + u64::from(ledger.is_undoing() != is_undoing);
            changes.put_ledger(site, name, Ledger { undos, ..ledger });
        }
        Ok(())
    });
    noted.await.map(Json)
}
