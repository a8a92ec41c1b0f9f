//! Reporting to a cluster's control plane, which answers with the services to take points of.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use control::archiving::{Duties, Report};
use control::fleet::archives::Behind;
use control::fleet::{Fleet, Service};
use control::sites::Titles;
use control::time::stretched;
use tokio::task::block_in_place;

use crate::keeper::Keepers;
use crate::shared::Shared;
use crate::sites::{Site, Sites};

const REPORT_EVERY: Duration = Duration::from_millis(500);

/// To which cluster the archive reports.
#[derive(Clone, Copy)]
pub enum To<'a> {
    Own(&'a Sites),
    Origin(&'a Site),
}

/// While no control daemon answers, the last duties stand. It ends if this archive is revoked.
pub async fn follow(
    shared: &Shared,
    keepers: &Keepers,
    to: To<'_>,
    address: SocketAddr,
) -> Result<Infallible> {
    let (cluster, site) = (shared.cluster()?, shared.site.map(tracing::field::display));
    let (mut was_answered, mut did_agree) = (true, true);
    // The services of the last answer.
    let mut listed = BTreeMap::new();
    loop {
        let (duties, mut behind) = (shared.duties(), Behind::new());
        let (mut open, mut ages) =
            (BTreeSet::from_iter(duties.fleet.services.keys().copied()), BTreeMap::new());
        for standing in keepers.standings() {
            standing
                .trouble
                .into_iter()
                .for_each(|(service, why)| _ = behind.entry(why).or_default().insert(service));
            open.extend(standing.open);
            ages.extend(standing.age.filter(|_| shared.site.is_some()));
        }
        let open = Vec::from_iter(open.into_iter().filter(|id| !listed.contains_key(id)));
        let (titles, origins) = block_in_place(|| match to {
            To::Own(sites) => (Default::default(), Some(sites.kept())),
            To::Origin(site) => {
                let claims = site.claims(&Titles::from_iter(listed.values().copied()));
                (control::titles::Report { claims, ..site.titles.report() }, None)
            }
        });
        let report = Report { address, behind, open, ages, titles, origins };
        let outcome = cluster.report_archive(&report).await.and_then(|mut answer| {
            listed = answer.fleet.services.values().map(|it| (it.id, it.known_as())).collect();
            keep_unended(&mut answer, &duties.fleet);
            block_in_place(|| match to {
                To::Own(sites) => sites.finish(&answer.gone_live),
                To::Origin(site) => {
                    site.titles.hear(&answer.titles, answer.fleet.services.values().map(Service::known_as))
                }
            })?;
            Ok(answer)
        });
        let is_news = std::mem::replace(&mut was_answered, outcome.is_ok());
        shared.note_contact(outcome.as_ref().err());
        match outcome {
            Ok(duties) => {
                let names = Vec::from_iter(duties.fleet.services.values().map(|it| it.name));
                let (agree, time) = (shared.compare_clock(duties.time), duties.time);
                if std::mem::replace(&mut did_agree, agree) && !agree {
                    tracing::warn!(site, "this machine's clock is far from the control daemon's, {time}");
                }
                shared.set_duties(duties);
                names.into_iter().try_for_each(|name| keepers.start(name))?;
            }
            Err(error) if cluster.is_revoked_by(&error) => return Err(error),
            Err(error) if is_news => {
                tracing::warn!(site, "going on with the services that are known: {error:#}")
            }
            Err(_) => {}
        }
        tokio::time::sleep(stretched(REPORT_EVERY, 8 * duties.fleet.services.len()).min(10 * REPORT_EVERY))
            .await;
    }
}

/// A duty ends only by a word. An etcd that has gone back lists too few services, and earlier records of the rest.
fn keep_unended(Duties { fleet, ended, .. }: &mut Duties, known: &Fleet) {
    let by_name = BTreeMap::from_iter(fleet.services.values().map(|it| (it.name, it.id)));
    for own in known.services.values().filter(|it| !ended.contains(&it.id)) {
        let is_later = |listed: &Service| match listed.id == own.id {
            true => {
                own.placement.generation > listed.placement.generation
                    || own.intent.revision > listed.intent.revision
            }
            false => own.placement.standing.replaces.contains_key(&listed.id),
        };
        let listed = by_name.get(&own.name);
        if listed.is_none_or(|id| fleet.services.get(id).is_some_and(is_later)) {
            listed.and_then(|id| fleet.services.remove(id));
            fleet.services.insert(own.id, own.clone());
            for (name, node) in own.holders().filter_map(|name| known.nodes.get_key_value(&name)) {
                fleet.nodes.entry(*name).or_insert_with(|| node.clone());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use model::ServiceId;

    use super::*;

    /// Each is an id and a generation. A service replaces those with lower ids.
    fn fleet(services: &[(u64, u64)]) -> Fleet {
        let service = |&(id, generation): &(u64, u64)| {
            let mut service: Service = serde_json::from_value(serde_json::json!({
                "id": id, "name": "kv", "address": "10.200.0.9", "spec": "", "reserve": 0, "cpu": "", "started": true,
                "placement": {
                    "generation": generation, "members": ["n1", "n2", "n3"], "leaving": [], "state_version": 4, "addresses": {},
                },
            }))
            .unwrap();
            service.placement.standing.replaces.extend((1..id).map(|id| (ServiceId(id), 9)));
            (service.id, service)
        };
        Fleet { services: services.iter().map(service).collect(), ..Fleet::default() }
    }

    #[test]
    fn a_duty_gives_way_only_to_its_end_or_to_a_later_record() {
        let after = |listed: &[(u64, u64)], ended: &[ServiceId]| {
            let mut answer = Duties { fleet: fleet(listed), ended: ended.into(), ..Duties::default() };
            keep_unended(&mut answer, &fleet(&[(2, 5)]));
            Vec::from_iter(answer.fleet.services.values().map(|it| (it.id.0, it.placement.generation)))
        };
        for earlier in [&[][..], &[(2, 4)], &[(1, 7)]] {
            assert_eq!(after(earlier, &[]), [(2, 5)]);
        }
        for later in [(2, 6), (3, 1)] {
            assert_eq!(after(&[later], &[]), [later]);
        }
        assert_eq!(after(&[], &[ServiceId(2)]), []);
    }
}
