//! The control plane's part in the archive: it tells each archive its duties, and records how that is doing.

use axum::extract::State;
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use model::RecordState;
use model::bounds::{MOST_LETTERS, printable};
use wire::{Identity, ServiceId};

use super::api::Api;
use super::mirror::Mirror;
use super::networks;
use crate::archiving::{Duties, Report};
use crate::fleet::archives::{Archive, Behind, HEARD_EVERY};
use crate::fleet::{Fleet, Service};
use crate::https::Failure;
use crate::store::{self, keys};
use crate::time::Time;

/// They keep an archive's record small, though each service have a reason of its own.
const MOST_REASONS: usize = 64;

pub fn routes(api: Api) -> Router {
    Router::new()
        .route("/v1/ready", get(async |State(api): State<Api>| api.view().await.map(|_| Json(()))))
        .route("/v1/archives", post(report))
        .with_state(api)
}

async fn report(
    State(api): State<Api>,
    Extension(archive): Extension<Identity>,
    Json(Report { address, behind, mut open }): Json<Report>,
) -> Result<Json<Duties>, Failure> {
    let (view, Json(networks)) = (api.view().await?, networks::list(State(api.clone())).await?);
    let (record, is_news, fleet) = {
        let mirror @ Mirror { fleet, .. } = &*view.mirror.borrow();
        let record = Archive { address, heard: Time::now(), behind: bounded(behind, fleet) };
        let is_news = fleet.archives.get(archive.name()).is_none_or(|known| {
            known.address != address
                || known.behind.is_empty() != record.behind.is_empty()
                || known.heard.0.abs_diff(record.heard.0) >= HEARD_EVERY.as_millis() as u64
        });
        open.retain(|id| has_ended(mirror, *id));
        (record, is_news, to_archive(fleet))
    };
    if is_news {
        view.session
            .transact(Vec::new(), vec![store::put(&keys::ARCHIVES.key(archive.name()), &record)])
            .await?;
    }
    let revoked = view.credentials.revoked().holders().iter().map(Identity::dns_name).collect();
    Ok(Json(Duties { fleet, networks, ended: open, revoked, time: Time::now() }))
}

fn bounded(behind: Behind, fleet: &Fleet) -> Behind {
    let mut bounded = Behind::new();
    for (count, (why, services)) in behind.into_iter().enumerate() {
        let why = if count < MOST_REASONS { printable(&why, MOST_LETTERS) } else { "see its log".to_owned() };
        bounded
            .entry(why)
            .or_default()
            .extend(services.into_iter().filter(|id| fleet.services.contains_key(id)));
    }
    bounded
}

/// A record that is missing shows nothing, and nor does one that the nodes are ahead of: etcd may have gone back.
fn has_ended(mirror @ Mirror { fleet, .. }: &Mirror, id: ServiceId) -> bool {
    match fleet.services.get(&id) {
        Some(service) => {
            service.archive.is_none() && !fleet.is_behind_on(id) && !mirror.awaits_answers_on(id)
        }
        None => mirror.registry.listing.has_removed(id, 1) && !fleet.ahead.contains_key(&id),
    }
}

fn to_archive(fleet: &Fleet) -> Fleet {
    let is_due =
        |it: &&Service| it.archive.is_some() && it.state() == RecordState::Live && !it.intent.is_removal;
    let mut services: Vec<_> = fleet.services.values().filter(is_due).cloned().collect();
    services.iter_mut().for_each(Service::mask_specs);
    let nodes = services.iter().flat_map(Service::holders).collect::<std::collections::BTreeSet<_>>();
    Fleet {
        nodes: nodes.into_iter().filter_map(|node| Some((node, fleet.nodes.get(&node)?.clone()))).collect(),
        services: services.into_iter().map(|it| (it.id, it)).collect(),
        ..Fleet::default()
    }
}
