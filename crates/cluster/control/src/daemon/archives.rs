//! The control plane's part in the archive: it tells each archive its duties, and records how that is doing.
//!
//! A standby site's archive is one of them, whose duties are the services that name that site.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::extract::State;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use model::bounds::{MOST_LETTERS, printable};
use model::{RecordState, SiteName};
use wire::{Identity, ServiceId, ServiceName};

use super::api::Api;
use super::mirror::Mirror;
use super::networks;
use crate::archiving::{Duties, Report};
use crate::fleet::archives::{Archive, Behind, HEARD_EVERY};
use crate::fleet::sites::Site;
use crate::fleet::{Fleet, Service};
use crate::https::{Failure, revoked};
use crate::sites::{Kept, Size, Titles};
use crate::store::{self, keys};
use crate::time::Time;

/// They keep an archive's record small, though each service have a reason of its own.
const MOST_REASONS: usize = 64;
/// The ages of so many of a standby's copies are written in so long.
const AGES_AT_A_TIME: usize = 250;
const AGES_EVERY: Duration = Duration::from_secs(1);

pub fn routes(api: Api) -> Router {
    Router::new()
        .route("/v1/ready", get(async |State(api): State<Api>| api.view().await.map(|_| Json(()))))
        .route("/v1/archives", post(report))
        .with_state(api)
}

async fn report(
    State(api): State<Api>,
    Extension(caller): Extension<Identity>,
    Json(Report { address, behind, mut open, ages, titles, origins }): Json<Report>,
) -> Result<Json<Duties>, Failure> {
    let (view, Json(networks)) = (api.view().await?, networks::list(State(api.clone())).await?);
    let site = caller.site();
    // A site that is on record as heard has its marks there too.
    let answer = match site {
        Some(site) => {
            super::titles::require_same_marks(&view, site, &titles).await?;
            super::titles::exchange(&view, site, &titles).await?
        }
        None => Default::default(),
    };
    let origins = origins.filter(|_| site.is_none());
    let (writes, fleet, sizes, gone_live) = {
        let mirror @ Mirror { fleet, .. } = &*view.mirror.borrow();
        let duties = to_archive(fleet, site);
        let is_due = |id: &ServiceId| duties.services.contains_key(id) || fleet.ahead.contains_key(id);
        let record = Archive { address, heard: Time::now(), behind: bounded(behind, is_due) };
        let write = match site {
            Some(site) => news_of_site(fleet.sites.get(&site), record, (ages, titles.claims), is_due)
                .map(|news| store::put(&keys::SITES.key(site), &news)),
            None => is_news(fleet.archives.get(caller.name()), &record, HEARD_EVERY)
                .then(|| store::put(&keys::ARCHIVES.key(caller.name()), &record)),
        };
        open.retain(|id| has_ended(mirror, *id, site));
        let size = |service: &Service| {
            let health = fleet.health(service);
            (service.id, Size { memory: health.memory(), files: health.disk() })
        };
        let sizes = duties.services.values().filter(|_| site.is_some()).map(size).collect();
        let gone_live = origins.as_ref().map_or(Vec::new(), |it| gone_live(mirror, it));
        let kept =
            origins.map(|all| BTreeMap::from_iter(all.into_iter().map(|(site, it)| (site, it.titles))));
        let kept =
            kept.filter(|it| mirror.origins.get(caller.name()).map_or(!it.is_empty(), |known| known != it));
        let writes =
            write.into_iter().chain(kept.map(|it| store::put(&keys::ORIGINS.key(caller.name()), &it)));
        (Vec::from_iter(writes), duties, sizes, gone_live)
    };
    if !writes.is_empty() {
        // A report that crosses a revocation must not bring the record back.
        let is_unrevoked = store::unchanged(&keys::REVOKED.key(caller.dns_name()), 0);
        let written = view.session.transact(vec![is_unrevoked], writes).await?;
        written.ok_or_else(|| revoked(caller))?;
    }
    let revoked = view.credentials.revoked().holders().iter().map(Identity::dns_name).collect();
    Ok(Json(Duties {
        fleet,
        networks,
        ended: open,
        sizes,
        revoked,
        time: Time::now(),
        titles: answer,
        gone_live,
    }))
}

/// Nothing but its takeover gets a marked copy's address. So the record shows it too, where etcd has lost the ledger.
fn gone_live(mirror: &Mirror, origins: &BTreeMap<SiteName, Kept>) -> Vec<(SiteName, ServiceName, Time)> {
    let marked = Vec::from_iter(
        origins.iter().flat_map(|(site, kept)| kept.being_taken.iter().map(move |it| (site, it))),
    );
    if marked.is_empty() {
        return Vec::new();
    }
    let listed = mirror.fleet.services.values().filter(|it| !it.is_pending()).map(Service::known_as);
    let held = mirror.fleet.unrecorded().filter(|ahead| ahead.len() > 1).flat_map(|ahead| ahead.values());
    let live =
        Titles::from_iter(listed.chain(held.filter(|it| !it.is_pending).map(|it| (it.name, it.address))));
    let is_live = |(site, (name, address, time)): &(&SiteName, &(_, _, _))| {
        live.contains(&(*name, *address)) || mirror.ledger(**site, *name).has_used(*time)
    };
    marked.into_iter().filter(is_live).map(|(site, (name, _, time))| (*site, *name, *time)).collect()
}

fn is_news(known: Option<&Archive>, record: &Archive, every: Duration) -> bool {
    known.is_none_or(|known| {
        known.address != record.address
            || known.behind.is_empty() != record.behind.is_empty()
            || known.heard.0.abs_diff(record.heard.0) >= every.as_millis() as u64
    })
}

/// Its record grows with the services, so a large one is written less often.
fn news_of_site(
    known: Option<&Site>,
    record: Archive,
    (mut ages, claims): (BTreeMap<ServiceId, Duration>, Titles),
    is_due: impl Fn(&ServiceId) -> bool,
) -> Option<Site> {
    ages.retain(|id, _| is_due(id));
    let every = (AGES_EVERY * (1 + ages.len() / AGES_AT_A_TIME) as u32).min(HEARD_EVERY);
    let time = |age: Duration| Time(record.heard.0.saturating_sub(age.as_millis() as u64));
    let copies = ages.into_iter().map(|(id, age)| (id, time(age))).collect();
    let same = known.filter(|it| it.claims == claims).and_then(|it| it.archive.as_ref());
    is_news(same, &record, every).then_some(Site { archive: Some(record), copies, claims })
}

fn bounded(behind: Behind, is_due: impl Fn(&ServiceId) -> bool) -> Behind {
    let mut bounded = Behind::new();
    for (count, (why, services)) in behind.into_iter().enumerate() {
        let why = if count < MOST_REASONS { printable(&why, MOST_LETTERS) } else { "see its log".to_owned() };
        bounded.entry(why).or_default().extend(services.into_iter().filter(&is_due));
    }
    bounded
}

fn is_given(service: &Service, to: Option<SiteName>) -> bool {
    to.map_or(service.archive.is_some(), |site| service.standby == Some(site))
}

/// A record that is missing shows nothing, and nor does one that the nodes are ahead of: etcd may have gone back.
fn has_ended(mirror @ Mirror { fleet, .. }: &Mirror, id: ServiceId, site: Option<SiteName>) -> bool {
    // The site may be lost before the standby has a point of the successor.
    let is_unready_successor = |it: &Service| {
        site.is_some() && it.state() != RecordState::Live && it.placement.standing.replaces.contains_key(&id)
    };
    match fleet.services.get(&id) {
        Some(service) => !is_given(service, site) && !fleet.is_behind_on(id) && !mirror.awaits_answers_on(id),
        None => {
            mirror.registry.listing.has_removed(id, 1)
                && !fleet.ahead.contains_key(&id)
                && !fleet.services.values().any(is_unready_successor)
        }
    }
}

fn to_archive(fleet: &Fleet, site: Option<SiteName>) -> Fleet {
    let is_due =
        |it: &&Service| is_given(it, site) && it.state() == RecordState::Live && !it.intent.is_removal;
    let mut services: Vec<_> = fleet.services.values().filter(is_due).cloned().collect();
    services.iter_mut().for_each(Service::mask_specs);
    let nodes = services.iter().flat_map(Service::holders).collect::<std::collections::BTreeSet<_>>();
    Fleet {
        nodes: nodes.into_iter().filter_map(|node| Some((node, fleet.nodes.get(&node)?.clone()))).collect(),
        services: services.into_iter().map(|it| (it.id, it)).collect(),
        ..Fleet::default()
    }
}
