//! A gateway's spell of contact with etcd: it merges what etcd lists and what other machines offer, and says what it
//! holds beyond that.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::net::Ipv4Addr;

use anyhow::Result;
use records::{Claim, Claims, Digest, Listing, Machine, Record, RecordState, Registry};
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval};
use wire::ServiceId;

use super::Routes;
use super::contact::BETWEEN_QUESTIONS;
use crate::compat::v1::nameless;
use crate::fleet::Service;
use crate::reporting;
use crate::store::{Change, Session, keys};

#[derive(Default)]
struct Following {
    /// With the claims of the roster, which has the tombstones' names and addresses.
    roster: Listing,
    /// With those of the services' own records.
    listed: Listing,
    /// The removals that some gateway has yet to acknowledge.
    vacated: BTreeMap<ServiceId, Ipv4Addr>,
    /// Records that are in conflict. One may be taken once its rival is removed.
    waiting: Vec<Record>,
    /// Where a machine has offered another service than the one that this gateway holds.
    contested: BTreeSet<Ipv4Addr>,
    /// The nodes' rosters, for a gateway with a new disk. etcd may have lost the tombstones that it needs.
    remembered: Registry,
    told: Option<(Vec<Claim>, Vec<Record>)>,
}

pub(super) async fn follow(routes: &Routes, session: &Session) -> Result<Infallible> {
    // First, so that whoever has not counted on this gateway has written what it is about to read.
    let listing = keys::GATEWAYS.key(routes.name);
    if session.revision_of(&listing).await? == 0 {
        routes.gateway.update(gateway::Update::Forgotten);
    }
    session.register(&listing, &routes.config.listen).await?;

    let (mut watches, mut first) = (Vec::new(), Vec::new());
    let rosters = routes.table.borrow().is_none().then_some(keys::REMEMBERED);
    for folder in
        [keys::SERVICES, keys::OFFERED, keys::VACATED, keys::ROSTER, keys::REMOVED].into_iter().chain(rosters)
    {
        let mut watch = session.watch(folder.0).await?;
        first.extend(watch.next().await?);
        watches.push(watch);
    }
    let mut following = Following::default();
    following.take_in(routes, first).await?;
    following.tell(routes, session).await?;

    let acknowledged = watch::Sender::new(BTreeSet::new());
    let (mut saved, mut obeyed) = (routes.saved.subscribe(), routes.obeyed.subscribe());
    let mut ticks = interval(BETWEEN_QUESTIONS);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let keep_up = async {
        loop {
            acknowledged.send_replace(following.acknowledged(routes));
            let next = futures::future::select_all(watches.iter_mut().map(|it| Box::pin(it.next())));
            tokio::select! {
                changes = async { next.await.0 } => following.take_in(routes, changes?).await?,
                changed = saved.changed() => changed?,
                changed = obeyed.changed() => changed?,
                // Not at once: replicas often show a record a moment before etcd does.
                _ = ticks.tick() => following.tell(routes, session).await?,
            }
        }
    };
    tokio::select! {
        outcome = keep_up => outcome,
        outcome = reporting::acknowledge(session, Machine::Gateway(routes.name), acknowledged.subscribe()) => outcome,
        never = routes.contact.keep_up(session, &routes.gateway) => Ok(never),
    }
}

impl Following {
    async fn take_in(&mut self, routes: &Routes, changes: Vec<Change>) -> Result<()> {
        let (mut listed, mut offered, mut ended) = (Vec::new(), Vec::<Record>::new(), BTreeSet::new());
        for change in &changes {
            reporting::apply(change, &mut self.roster)?;
            change.apply(keys::REMOVED.0, &mut self.listed.removed)?;
            change.apply(keys::VACATED.0, &mut self.vacated)?;
            let folders = [keys::ROSTER, keys::REMOVED, keys::VACATED];
            ended.extend(folders.iter().find_map(|folder| change.name::<ServiceId>(folder.0)));
            if let Some(id) = change.name(keys::SERVICES.0) {
                let record = change.value()?.as_ref().map(Service::record);
                self.listed.claims.remove(&id);
                self.listed.claims.extend(record.iter().map(|it| (id, it.claim())));
                listed.extend(record);
            } else if let Some((from, claims)) = reporting::remembered_in(change) {
                self.remembered.hear_claims(from, claims);
            } else if change.key().starts_with(keys::OFFERED.0) {
                offered.extend(change.value::<Vec<_>>().ok().flatten().unwrap_or_default());
            }
        }
        let mut news =
            BTreeMap::from_iter(self.waiting.drain(..).chain(listed.clone()).map(|it| (it.claim(), it)));
        for record in offered {
            let claim = record.claim();
            if routes.read(|table| table.at(claim.address).any(|it| it.id != claim.id)) {
                self.contested.insert(claim.address);
            }
            if !news.contains_key(&claim) && routes.is_news(&claim) {
                news.extend(
                    reporting::is_signed(&routes.config.credentials, &record).then_some((claim, record)),
                );
                // The same thread renews the lease, and answers routers.
                tokio::task::yield_now().await;
            }
        }
        news.retain(|claim, _| claim.is_in_force() && !self.listed.has_removed(claim.id, claim.generation));
        let mut removals = BTreeMap::new();
        routes.table.send_if_modified(|table| {
            let (is_first, mut has_changed) = (table.is_none(), table.is_none());
            let table = table.get_or_insert_default();
            // No signature covers these, so they end no route that etcd has given.
            for (id, up_to) in self.remembered.lost_removals() {
                if is_first || !self.listed.claims.contains_key(&id) {
                    has_changed |= table.remove(id, up_to);
                    removals.insert(id, up_to.max(removals.get(&id).copied().unwrap_or(0)));
                }
            }
            let tombstone = |it: &Record| Some(it.removed_at(*removals.get(&it.id)?));
            let tombstones = Vec::from_iter(news.values().filter_map(tombstone));
            for id in ended {
                if let Some(up_to) = self.listed.removed.get(&id).map(|it| it.generation()) {
                    has_changed |= table.remove(id, up_to);
                    let unknown = self.tombstone(id, up_to).filter(|_| table.get(id).is_none());
                    news.extend(unknown.map(|it| (it.clone(), Record::without_nodes(it))));
                }
            }
            has_changed |= table.merge_all(news.into_values().chain(tombstones), &mut self.waiting);
            listed.into_iter().fold(has_changed, |has_changed, record| table.renew(record) | has_changed)
        });
        Ok(())
    }

    /// Of a service that this gateway may never have held. Its nodes could still show it.
    fn tombstone(&self, id: ServiceId, up_to: u64) -> Option<Claim> {
        let vacated = self.vacated.get(&id).map(|address| nameless(id, *address));
        Some(self.roster.claims.get(&id).cloned().or(vacated)?.removed_at(up_to))
    }

    /// A whole record is offered only where another gateway could be misled. The nodes offer the others.
    async fn tell(&mut self, routes: &Routes, session: &Session) -> Result<()> {
        // A replica may have shown a service whose tombstone only etcd still has.
        routes.table.send_if_modified(|table| {
            let Some(table) = table else { return false };
            let is_removed = |it: &&Claim| it.is_in_force() && self.listed.has_removed(it.id, it.generation);
            let removed = Vec::from_iter(table.claims().filter(is_removed).map(|it| it.id));
            removed.into_iter().filter(|id| table.remove(*id, self.listed.removed[id].generation())).count()
                > 0
        });
        let news = routes.read(|table| {
            let lacking = Vec::from_iter(table.claims().filter(|it| self.listed.lacks(it)).cloned());
            let addresses = BTreeSet::from_iter(
                self.listed.claims.values().map(|it| it.address).chain(self.contested.iter().copied()),
            );
            let disputing = lacking.iter().filter(|it| it.is_in_force() && addresses.contains(&it.address));
            let offered = disputing.filter_map(|it| table.get(it.id)).cloned().collect();
            (lacking, offered)
        });
        if self.told.replace(news.clone()).as_ref() != Some(&news) {
            reporting::tell(session, Machine::Gateway(routes.name), news.0, news.1).await?;
        }
        Ok(())
    }

    fn acknowledged(&self, routes: &Routes) -> BTreeSet<Digest> {
        let removals =
            self.vacated.keys().filter_map(|id| Some((*id, self.listed.removed.get(id)?.generation())));
        let withdrawals = routes.read(|table| {
            let held = table.iter().zip(table.claims());
            BTreeSet::from_iter(held.filter(|(record, _)| record.is_withdrawal()).map(|(_, it)| it.digest))
        });
        let [saved, obeyed] = [&routes.saved, &routes.obeyed].map(|table| {
            let table = table.borrow();
            let is_awaited =
                |it: &&Claim| it.state == RecordState::Suspended || withdrawals.contains(&it.digest);
            let suspensions = table.claims().filter(is_awaited).map(|it| it.digest);
            let removals = removals.clone().filter(|(id, up_to)| table.has_removed(*id, *up_to));
            BTreeSet::from_iter(
                suspensions.chain(removals.map(|(id, up_to)| Digest::of_tombstone(id, up_to))),
            )
        });
        &saved & &obeyed
    }
}
