//! Every node's copy of which service has which address, also of those that are placed elsewhere.
//!
//! If etcd is lost, a service's own nodes and the gateways may all be out of touch. But `run` needs some nodes, and
//! each of those has said by then what it remembers.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use control::ahead::Tombstones;
use control::store::{Session, Watch, keys};
use control::unlisted::{self, Unlisted};
use hosting::folder;
use tokio::sync::watch;
use tokio::time::sleep;
use wire::ServiceId;

use super::Agent;

/// Each is of the whole list.
const BETWEEN_SAVES: Duration = Duration::from_secs(2);

pub struct Roster {
    file: PathBuf,
    addresses: watch::Sender<BTreeMap<ServiceId, Ipv4Addr>>,
}

/// For one spell of contact with etcd.
pub struct Following<'a> {
    roster: &'a Roster,
    changes: Watch,
    key: String,
    unlisted: BTreeMap<ServiceId, Unlisted>,
}

impl Roster {
    pub fn load(file: PathBuf) -> Self {
        Self { addresses: watch::Sender::new(folder::load(&file).unwrap_or_default()), file }
    }

    pub async fn keep_saved(&self) -> Infallible {
        let (mut addresses, mut saved) = (self.addresses.subscribe(), self.addresses.borrow().clone());
        loop {
            let latest = addresses.wait_for(|it| *it != saved).await.expect("the roster is here").clone();
            let file = self.file.clone();
            let save = move || folder::save(&file, &latest).map(|()| latest);
            // A disk that takes no writes is reported by others.
            if let Ok(Ok(latest)) = tokio::task::spawn_blocking(save).await {
                saved = latest;
            }
            sleep(BETWEEN_SAVES).await;
        }
    }

    /// Tells etcd what it has lost. This comes before the reports, by which the node counts as alive.
    pub async fn compare(&self, agent: &Agent, session: &Session) -> Result<Following<'_>> {
        let (mut changes, mut listed) = (session.watch(keys::ROSTER.0).await?, BTreeMap::new());
        changes.next().await?.iter().try_for_each(|change| change.apply(keys::ROSTER.0, &mut listed))?;
        let mut unlisted = BTreeMap::new();
        for (&id, &address) in self.addresses.borrow().iter().filter(|(id, _)| !listed.contains_key(*id)) {
            unlisted.insert(id, Unlisted::on_roster(id, address));
        }
        let mut own = agent.ask(|node| Ok(node.kept())).await?;
        own.retain(|id| !listed.contains_key(id));
        let own = agent.ask(|node| Ok(Vec::from_iter(own.into_iter().filter_map(|id| node.assignment(id)))));
        for it in own.await? {
            let own = Unlisted::placed(it.service, (it.name, it.address), it.placement, it.spec.connect_to);
            unlisted.insert(it.service, own);
        }
        if !unlisted.is_empty() {
            let (tombstones, mut removed) =
                (session.watch(keys::REMOVED.0).await?.next().await?, Tombstones::new());
            tombstones.iter().try_for_each(|change| change.apply(keys::REMOVED.0, &mut removed))?;
            unlisted.retain(|id, it| removed.get(id).is_none_or(|tombstone| !tombstone.covers(it.2)));
        }
        listed.extend(unlisted.values().map(|it| (it.0, it.1)));
        self.addresses.send_replace(listed);
        let key = keys::REMEMBERED.key(agent.name);
        unlisted::tell(session, &key, unlisted.values()).await?;
        Ok(Following { roster: self, changes, key, unlisted })
    }
}

impl Following<'_> {
    pub async fn follow(mut self, session: &Session) -> Result<Infallible> {
        loop {
            let (changes, told) = (self.changes.next().await?, self.unlisted.len());
            let mut outcome = Ok(());
            self.roster.addresses.send_modify(|addresses| {
                outcome = changes.iter().try_for_each(|change| change.apply(keys::ROSTER.0, addresses));
                self.unlisted.retain(|id, _| addresses.contains_key(id));
            });
            outcome?;
            if self.unlisted.len() < told {
                unlisted::tell(session, &self.key, self.unlisted.values()).await?;
            }
        }
    }
}
