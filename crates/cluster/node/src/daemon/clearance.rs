//! Each replica's [`Clearance`]. The daemon keeps it, so it outlasts the replica's process, and not the machine.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Result, ensure};
use control::titles::{Answer, Asker, Question};
use hosting::channel::Order;
use model::{Assignment, Clearance, ServiceId, SiteName, StandbyHold};
use parking_lot::Mutex;

use super::hosted::Hosted;
use super::{Daemon, Node};

/// Of the last question to each standby.
#[derive(Default)]
pub(super) struct Nonces(Mutex<BTreeMap<SiteName, u64>>);

impl Node {
    /// Obeys a standby's answer, if that is to the last question, and asks anew.
    pub fn hear_standby(&self, site: SiteName, answer: &Answer) -> Question {
        let (mut nonces, nonce) = (self.0.nonces.0.lock(), rand::random());
        let is_fresh = nonces.insert(site, nonce) == Some(answer.nonce);
        let ask = |hosted: &Arc<Hosted>| {
            if let Some(&is_taken) = answer.is_taken.get(&hosted.service).filter(|_| is_fresh) {
                self.0.clear(hosted, |_| Clearance::from_standby(is_taken, answer.generation));
            }
            let status = hosted.status();
            Asker {
                service: hosted.service,
                name: hosted.original.name,
                clearance: status.clearance,
                is_fenced: status.report.standby_hold == Some(StandbyHold::Fenced),
                holders: status.placement.nodes().count(),
            }
        };
        let all = self.0.all_hosted();
        Question { nonce, replicas: all.iter().filter(|it| it.bond() == Some(site)).map(ask).collect() }
    }

    /// On the operator's word that the standby has not taken it over.
    pub fn resume(&self, service: ServiceId) -> Result<()> {
        let hosted = self.0.hosted(service)?;
        self.0.hear_clearance(&hosted, Clearance::ASSUMED);
        ensure!(hosted.status().clearance.is_granted(), "its standby has taken it over");
        Ok(())
    }
}

impl Daemon {
    pub(super) fn hear_clearance(self: &Arc<Self>, hosted: &Arc<Hosted>, heard: Clearance) {
        self.clear(hosted, |own| own.after_hearsay(heard));
    }

    /// A successor goes on from what is known of the service that it replaces.
    pub(super) fn first_clearance(&self, assignment: &Assignment) -> Clearance {
        let old = assignment.placement.standing.recovery.as_ref().and_then(|it| self.hosted(it.of).ok());
        let saved = assignment.taken.map_or(Clearance::Unknown, Clearance::Taken);
        old.map_or(saved, |old| saved.after_hearsay(old.status().clearance))
    }

    fn clear(self: &Arc<Self>, hosted: &Arc<Hosted>, next: impl FnOnce(Clearance) -> Clearance) {
        // The process must hear of changes in their order.
        let _turn = hosted.clearing.lock();
        let mut status = hosted.status();
        let (before, after) = (status.clearance, next(status.clearance));
        status.clearance = after;
        drop(status);
        if before != after {
            hosted.tell(&Order::Clearance(after));
        }
        if before != after && (before.is_taken() || after.is_taken()) {
            tracing::warn!(service = %hosted.original.name, ?after, "a takeover by its standby has begun or ended");
            // No fence waits for a disk. If this fails, the node asks again after a restart.
            let (daemon, hosted) = (self.clone(), hosted.clone());
            let _ = std::thread::Builder::new().spawn(move || {
                let _changing = daemon.changing.lock();
                hosted.save_again(&daemon.folder);
            });
        }
    }
}
