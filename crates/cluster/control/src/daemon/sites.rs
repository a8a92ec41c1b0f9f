//! Operators' calls about other sites: adding a standby, and the [ledgers](Ledger) of takeovers.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::State;
use model::SiteName;
use tokio::time::timeout;

use super::addresses::doubt_of_absence;
use super::api::Api;
use super::elsewhere::Elsewhere;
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

/// Refuses while a standby's removal would free a name. One that is in touch lets go within moments.
pub async fn try_removal(State(api): State<Api>, Json(site): Json<SiteName>) -> Result<Json<()>, Failure> {
    let view = api.view().await?;
    let held = |mirror: &Mirror| Elsewhere::new(mirror, &view.credentials).name_held_by(site);
    let _ = timeout(PATIENCE, view.mirror.clone().wait_for(|it| held(it).is_none())).await.is_ok();
    let name = held(&view.mirror.borrow());
    name.map_or(Ok(Json(())), |name| {
        Err(Failure::Refused(format!(
            "{site} may take over an earlier service named {name}, or may have done so, and that could then start here \
             too. Try again once {site} has heard of its removal. If it is off for good, add --site-is-off"
        )))
    })
}

/// By their [keys](Ledger::key).
pub async fn ledgers(State(api): State<Api>) -> Result<Json<BTreeMap<String, Ledger>>, Failure> {
    let view = api.view().await?;
    Ok(Json(view.mirror.borrow().takeovers.clone()))
}

/// Says that the marks of some names are about to be taken back, or have been.
pub async fn undo(
    State(api): State<Api>,
    Json(Undo { site, names, titles, is_undoing, is_first }): Json<Undo>,
) -> Result<Json<()>, Failure> {
    let view = api.view().await?;
    let doubt = |mirror: &Mirror| doubt_of_absence(mirror, is_first).filter(|_| is_undoing);
    let _ = timeout(PATIENCE, view.mirror.clone().wait_for(|it| doubt(it).is_none())).await.is_ok();
    let noted = view.change(None, |mirror, changes| {
        let lost =
            mirror.registry.believed().filter(|it| mirror.may_be_running(it)).map(|it| (it.name, it.address));
        let held = mirror.fleet.unrecorded().flat_map(|ahead| ahead.values().map(|it| (it.name, it.address)));
        let present = mirror.fleet.services.values().map(|it| it.known_as()).chain(lost).chain(held);
        let returning = titles.iter().filter(|(name, _)| names.contains(name));
        let owners = BTreeMap::from_iter(returning.map(|&(name, address)| (address, name)));
        for (name, address) in present.filter(|_| is_undoing) {
            let clash = match owners.get(&address) {
                _ if names.contains(&name) => "exists".to_owned(),
                Some(owner) => format!("has the address of {owner}"),
                None => continue,
            };
            return Err(Failure::Refused(format!(
                "{name} {clash} here, and both sites would answer: `understudy rm {name}` first"
            )));
        }
        if let Some(why) = doubt(mirror) {
            return Err(Failure::Refused(format!("nothing is undone, since both sites might answer: {why}")));
        }
        for &name in &names {
            let ledger = mirror.ledger(site, name);
            let undos = ledger.undos + u64::from(ledger.is_undoing() != is_undoing);
            let address = titles.iter().find(|it| it.0 == name).map(|it| it.1);
            let returning = address.or(ledger.returning).filter(|_| is_undoing);
            changes.put_ledger(site, name, Ledger { undos, returning, ..ledger });
        }
        Ok(())
    });
    noted.await.map(Json)
}
