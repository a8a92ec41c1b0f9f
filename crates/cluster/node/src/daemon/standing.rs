//! The node's part in a recovery's fence: which suspended records it has saved, and that it keeps to them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use anyhow::{Result, bail, ensure};
use control::compat::v1::nameless;
use control::kept_file::JsonFile;
use hosting::folder::{self, Folder};
use records::{Claim, Digest, Outcome, Record, RecordState, Table, Verdict, merge};
use tokio::sync::watch;
use wire::ServiceId;

use super::hosted::Hosted;
use super::{Daemon, Node};
use crate::{Assignment, GatewayAddress, Placement};

/// A roster that is lost comes back from etcd, but only the roster can tell that etcd has forgotten a successor.
pub(super) fn load_roster(folder: &Folder) -> Result<Table<Claim>> {
    let file = folder.roster();
    // Release 0.1 kept only each service's address.
    let addresses = |_| {
        let addresses = file.load::<BTreeMap<ServiceId, Ipv4Addr>>()?.unwrap_or_default();
        std::io::Result::Ok(addresses.into_iter().map(|(id, address)| nameless(id, address)).collect())
    };
    file.load().map(Option::unwrap_or_default).or_else(addresses).or_else(|error| {
        let cause = format!("can't read {} or its copy ({error})", file.path().display());
        for service in folder.services()? {
            if let Ok(Assignment { name, placement, .. }) = folder::load(&folder.assignment(service)) {
                ensure!(
                    placement.standing.state != RecordState::Suspended,
                    "{cause}, which tells whether a recovery has replaced {name}: put another node's in its place"
                );
            }
        }
        tracing::error!("{cause}: this node remembers only its own services until it has read etcd");
        Ok(Table::default())
    })
}

/// Each replica also knows its service's gateways, from its membership.
pub(super) fn load_gateways(folder: &Folder) -> Vec<GatewayAddress> {
    let file = folder.gateways();
    file.load().map(Option::unwrap_or_default).unwrap_or_else(|error| {
        let path = file.path().display();
        tracing::error!(
            "can't read {path} or its copy ({error}): this node lacks that list until it has read etcd"
        );
        Vec::new()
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_roster_is_not_taken_for_an_empty_one() {
        let scratch = files::temporary_folder().unwrap();
        let (folder, claim) = (Folder(scratch.path().into()), nameless(ServiceId(7), Ipv4Addr::LOCALHOST));
        let mut placement = Placement::default();
        placement.standing.state = RecordState::Suspended;
        let assignment = serde_json::json!({
            "service": claim.id, "name": "kv", "address": claim.address, "placement": placement,
            "spec": model::ServiceSpec::default(),
        });
        folder::save(
            &folder.assignment(claim.id),
            &serde_json::from_value::<Assignment>(assignment).unwrap(),
        )
        .unwrap();
        let roster = Table::from_iter([claim]);
        folder.roster().save(&roster).unwrap();

        std::fs::write(scratch.path().join("roster"), "damage").unwrap();
        assert_eq!(load_roster(&folder).unwrap(), roster);
        std::fs::write(scratch.path().join("roster.copy"), "damage").unwrap();
        assert!(load_roster(&folder).unwrap_err().to_string().contains("has replaced kv"));
    }
}
