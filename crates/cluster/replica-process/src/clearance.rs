//! What keeps a replica suspended: its record, or its standby.

use anyhow::Result;
use hosting::channel::Notice;
use model::{Clearance, StandbyHold};
use primary::records;
use replica::Input;
use state::StateVersion;

use crate::Process;
use crate::service::Service;

impl Service {
    pub fn standby_hold(&self) -> Option<StandbyHold> {
        let is_behind = self.bound_in_image > Some(self.assignment.intent.revision);
        self.clearance.hold(self.assignment.bond().is_some() || is_behind)
    }

    /// Release 0.3 would take it for nonsense.
    pub fn clearance_for_peers(&self) -> Clearance {
        if self.assignment.placement.state_version >= StateVersion(4) {
            self.clearance
        } else {
            Clearance::Unknown
        }
    }
}

impl Process {
    pub(super) fn review_suspension(&mut self) {
        self.replica.tell(Input::Suspended(!self.service.is_live || self.service.standby_hold().is_some()));
    }

    /// A service that runs with no standby has been taken by none, and goes on without a pause when it gets one. But
    /// this node may have missed that, which the image then shows.
    pub(super) fn review_clearance_of_primary(&mut self) -> Result<()> {
        if self.service.clearance.is_granted() || self.service.primary().is_none() {
            return Ok(());
        }
        self.service.bound_in_image =
            records::last_bound(self.service.image(), self.service.assignment.service);
        self.review_suspension();
        if self.service.standby_hold().is_none() {
            self.service.clearance = self.service.clearance.after_hearsay(Clearance::ASSUMED);
            self.daemon.send(&Notice::Clearance(Clearance::ASSUMED))?;
        }
        Ok(())
    }
}
