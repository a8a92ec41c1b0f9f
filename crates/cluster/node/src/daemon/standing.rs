//! The node's part in a recovery's fence: which suspended records it has saved, and that it keeps to them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use anyhow::{Result, bail};
use control::reporting::nameless;
use hosting::folder::{self, Folder};
use records::{Claim, Digest, Outcome, Record, RecordState, Table, Verdict, merge};
use tokio::sync::watch;
use wire::ServiceId;

use super::hosted::Hosted;
use super::{Daemon, Node};
use crate::Placement;

/// The last release kept only each service's address.
pub(super) fn load_roster(folder: &Folder) -> Table<Claim> {
    folder::load(&folder.roster()).unwrap_or_else(|_| {
        let addresses: BTreeMap<ServiceId, Ipv4Addr> = folder::load(&folder.roster()).unwrap_or_default();
        addresses.into_iter().map(|(id, address)| nameless(id, address)).collect()
    })
}

fn claim_of(hosted: &Hosted, placement: Placement) -> Claim {
    Record { placement, ..Record::of(&hosted.original) }.claim()
}

impl Node {
    pub(crate) fn roster(&self) -> &watch::Sender<Table<Claim>> {
        &self.0.roster
    }

    pub(crate) fn saves(&self) -> watch::Receiver<()> {
        self.0.saves.subscribe()
    }

    /// The suspended records on its disk: its replicas' own, and those `on_roster` that no replica here goes against.
    pub(crate) fn acknowledged(&self, on_roster: &[Claim]) -> BTreeSet<Digest> {
        let _changing = self.0.changing.lock();
        let (mut own, mut unsaved) = (Vec::new(), BTreeSet::new());
        for hosted in self.0.all_hosted() {
            let placement = hosted.status().placement.clone();
            own.push(claim_of(&hosted, placement));
            unsaved.extend(hosted.is_unsaved().then_some(hosted.service));
        }
        let is_obeyed = |asked: &&Claim| {
            let mut concerned =
                own.iter().filter(|it| it.id == asked.id || asked.replaces.contains_key(&it.id));
            !matches!(self.0.roster.borrow().judge(asked), Outcome::Conflict(_))
                && concerned.all(|held| {
                    let agrees = held == *asked || held.id != asked.id && merge(held, asked) == Verdict::Take;
                    agrees && held.state == RecordState::Suspended && !unsaved.contains(&held.id)
                })
        };
        let suspended = own.iter().chain(on_roster).filter(|it| it.state == RecordState::Suspended);
        suspended.filter(is_obeyed).map(|it| it.digest).collect()
    }
}

impl Daemon {
    /// A successor may be live on this node's word that the old service has stopped. A restored etcd doesn't know that.
    pub(super) fn place(&self, hosted: &Hosted, placement: Placement) -> Result<()> {
        let new = claim_of(hosted, placement.clone());
        let stands = |it: &&Claim| it.is_in_force() && merge(it, &new) != Verdict::Take;
        let successor = self.roster.borrow().successors(new.id).find(stands).map(|it| it.id);
        let is_suspended = hosted.status().placement.standing.state == RecordState::Suspended;
        if let Some(successor) = successor.filter(|_| is_suspended) {
            bail!(
                "{} stays suspended, since {successor} has replaced it: run `understudy reclaim`",
                new.name
            );
        }
        hosted.place(&self.folder, placement);
        self.saves.send_replace(());
        Ok(())
    }
}
