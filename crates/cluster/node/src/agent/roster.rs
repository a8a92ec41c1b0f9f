//! Every node's copy of each service's claim, also of those that are placed elsewhere, or removed.
//!
//! If etcd is lost, a service's own nodes and the gateways may all be out of touch. But `run` needs some nodes, and
//! each of those has said by then what it remembers.

use std::collections::BTreeSet;
use std::convert::Infallible;

use anyhow::Result;
use control::kept_file::{self, JsonFile};
use control::reporting;
use control::store::{Session, Watch, keys};
use files::Mirrored;
use records::{Claim, Listing, Machine, Record, RecordState, Table};
use tokio::sync::watch;

use super::Agent;

pub struct Roster {
    file: Mirrored,
    /// The suspended records in that file.
    saved: watch::Sender<Vec<Claim>>,
}

/// For one spell of contact with etcd.
pub struct Following<'a> {
    roster: &'a Roster,
    changes: Watch,
    /// etcd's claims that are in conflict with this node's.
    waiting: Vec<Claim>,
}

impl Roster {
    pub fn at(file: Mirrored) -> Self {
        Self { file, saved: watch::Sender::default() }
    }

    pub async fn keep_saved(&self, agent: &Agent) -> Result<Infallible> {
        let (mut roster, file) = (agent.node.roster().subscribe(), self.file.clone());
        roster.wait_for(|roster| roster.claims().next().is_some()).await?;
        let saved = |roster: &Table<Claim>| {
            let suspended = roster.claims().filter(|it| it.state == RecordState::Suspended);
            self.saved.send_replace(suspended.cloned().collect());
        };
        kept_file::keep(roster, Table::count, move |roster| Ok(file.save(roster)?), saved).await
    }

    /// Tells etcd what it has lost. This comes before the reports, by which the node counts as alive.
    pub async fn compare(&self, agent: &Agent, session: &Session) -> Result<Following<'_>> {
        let mut own = agent.ask(|node| Ok(Vec::from_iter(node.assignments().iter().map(Record::of)))).await?;
        let (mut changes, mut listing) = (session.watch(keys::ROSTER.0).await?, Listing::default());
        changes.next().await?.iter().try_for_each(|change| reporting::apply(change, &mut listing))?;
        own.retain(|it| {
            it.claim().is_in_force() && !listing.claims.get(&it.id).is_some_and(Claim::is_in_force)
        });
        let roster = agent.node.roster();
        let lacking = |listing: &Listing| {
            Vec::from_iter(roster.borrow().claims().filter(|it| listing.lacks(it)).cloned())
        };
        if !own.is_empty() || !lacking(&listing).is_empty() {
            let tombstones = session.watch(keys::REMOVED.0).await?.next().await?;
            tombstones.iter().try_for_each(|change| reporting::apply(change, &mut listing))?;
        }
        own.retain(|it| listing.lacks(&it.claim()));
        let mut waiting = Vec::new();
        roster.send_modify(|roster| {
            for (id, tombstone) in listing.removed.iter().filter(|(id, _)| !listing.claims.contains_key(id)) {
                let is_struck_off = !tombstone.covers(1);
                if roster.get(*id).is_some_and(|it| is_struck_off || tombstone.covers(it.generation)) {
                    roster.forget(*id);
                }
            }
            roster.merge_all(listing.claims.values().cloned(), &mut waiting);
        });
        reporting::tell(session, Machine::Node(agent.name), lacking(&listing), own).await?;
        Ok(Following { roster: self, changes, waiting })
    }
}

impl Following<'_> {
    pub async fn follow(mut self, agent: &Agent, session: &Session) -> Result<Infallible> {
        let (mut on_roster, mut saves) = (self.roster.saved.subscribe(), agent.node.saves());
        let acknowledged = watch::Sender::new(BTreeSet::new());
        let review = async {
            loop {
                let saved = on_roster.borrow_and_update().clone();
                acknowledged.send_replace(agent.ask(move |node| Ok(node.acknowledged(&saved))).await?);
                tokio::select! {
                    changed = on_roster.changed() => changed?,
                    changed = saves.changed() => changed?,
                }
            }
        };
        tokio::select! {
            outcome = review => outcome,
            outcome = self.keep_up(agent) => outcome,
            outcome = reporting::acknowledge(session, Machine::Node(agent.name), acknowledged.subscribe()) => outcome,
        }
    }

    async fn keep_up(&mut self, agent: &Agent) -> Result<Infallible> {
        loop {
            let (changes, mut news) = (self.changes.next().await?, Listing::default());
            changes.iter().try_for_each(|change| reporting::apply(change, &mut news))?;
            let changed =
                BTreeSet::from_iter(changes.iter().filter_map(|change| change.name(keys::ROSTER.0)));
            self.waiting.retain(|it| !changed.contains(&it.id));
            agent.node.roster().send_modify(|roster| {
                let claims =
                    std::mem::take(&mut self.waiting).into_iter().chain(news.claims.values().cloned());
                roster.merge_all(claims, &mut self.waiting);
                changed
                    .into_iter()
                    .filter(|id| !news.claims.contains_key(id))
                    .for_each(|id| roster.forget(id));
            });
        }
    }
}
