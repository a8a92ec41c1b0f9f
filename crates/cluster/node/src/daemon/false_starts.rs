//! The first node's part when a command removes a service that can never start.
//!
//! The command calls the start off, looks at all the copies, and then has this node abandon the service. Its removal
//! may be delayed for any time after that, so nothing here may start it again: no late order, and no recovery.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use hosting::folder;
use wire::ServiceId;

use super::Node;

#[derive(Default)]
pub(super) struct FalseStarts {
    /// Each has a number that no other process of this node gives, since that may have taken an order in between.
    called_off: BTreeMap<ServiceId, u64>,
    told_to_recover: BTreeSet<ServiceId>,
}

impl Node {
    /// Refuses any later `create` or `import` of the service. What an earlier one has done is in the reports by now.
    /// Returns the number for [`abandon`](Self::abandon).
    pub fn call_off(&self, service: ServiceId) -> Result<u64> {
        let _changing = self.0.changing.lock();
        Ok(*self.0.false_starts.lock().called_off.entry(service).or_insert_with(rand::random))
    }

    /// Makes that call-off last, and refuses recoveries too. Fails if the service may have started since.
    pub fn abandon(&self, service: ServiceId, call_off: u64) -> Result<()> {
        let known = self.0.false_starts.lock();
        ensure!(known.called_off.get(&service) == Some(&call_off), "{} has restarted", self.name());
        ensure!(!known.told_to_recover.contains(&service), "it has been told to recover");
        folder::save(&self.0.folder.abandoned(service), &())
    }

    pub(super) fn admit_start(&self, service: ServiceId) -> Result<()> {
        let is_called_off = self.0.false_starts.lock().called_off.contains_key(&service);
        ensure!(
            !is_called_off && !self.0.folder.abandoned(service).exists(),
            "its start has been called off"
        );
        Ok(())
    }

    pub(super) fn admit_recovery(&self, service: ServiceId) -> Result<()> {
        let mut known = self.0.false_starts.lock();
        ensure!(
            !self.0.folder.abandoned(service).exists(),
            "it never started, and the command that was to start it has asked for its removal: if that command has \
             ended, `understudy rm` it and give the command again"
        );
        known.told_to_recover.insert(service);
        Ok(())
    }
}
