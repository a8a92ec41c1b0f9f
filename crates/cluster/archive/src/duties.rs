//! Reporting to a cluster's control plane, which answers with the services to take points of.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use control::archiving::Report;
use control::fleet::archives::Behind;
use control::time::stretched;

use crate::keeper::Keepers;
use crate::shared::Shared;
use crate::titles::Titles;

const REPORT_EVERY: Duration = Duration::from_millis(500);

/// While no control daemon answers, the last duties stand. It ends if this archive is revoked.
pub async fn follow(shared: &Shared, keepers: &Keepers, address: SocketAddr) -> Result<Infallible> {
    let (cluster, site) = (shared.cluster()?, shared.site.map(tracing::field::display));
    let (mut was_answered, mut did_agree) = (true, true);
    loop {
        let (duties, mut behind, mut open) = (shared.duties(), Behind::new(), BTreeSet::new());
        let mut ages = BTreeMap::new();
        for standing in keepers.standings() {
            standing
                .trouble
                .into_iter()
                .for_each(|(service, why)| _ = behind.entry(why).or_default().insert(service));
            open.extend(standing.open.into_iter().filter(|id| !duties.fleet.services.contains_key(id)));
            ages.extend(standing.age.filter(|_| shared.site.is_some()));
        }
        let titles = shared.titles.as_ref().map(Titles::report).unwrap_or_default();
        let report = Report { address, behind, open: Vec::from_iter(open), ages, titles };
        let outcome = cluster.report_archive(&report).await.and_then(|duties| {
            let hear = |titles: &Titles| tokio::task::block_in_place(|| titles.hear(&duties.titles));
            shared.titles.as_ref().map_or(Ok(()), hear).map(|()| duties)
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
