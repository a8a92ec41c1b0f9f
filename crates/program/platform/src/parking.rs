//! Keeping idle processes out of the way of busy ones.
//!
//! The host keeps waiting threads in one list, which it walks three times for every trap. A stopped
//! process is not in that list, so all but the few that were used last are stopped.

use rustix::process::{Signal, pidfd_send_signal};

use crate::platform::{Platform, ProcessId};

const MAX_AWAKE: usize = 32;

impl Platform {
    /// Call before waking any thread of the process.
    pub(crate) fn rouse(&mut self, id: ProcessId) {
        if self.awake.back() == Some(&id) {
            return;
        }
        match self.awake.iter().rposition(|&awake| awake == id) {
            Some(position) => _ = self.awake.remove(position),
            None => self.signal(id, Signal::CONT),
        }
        if self.awake.len() >= MAX_AWAKE
            && let Some(position) = self.awake.iter().position(|&other| !self.process(other).is_running())
            && let Some(idlest) = self.awake.remove(position)
        {
            self.signal(idlest, Signal::STOP);
        }
        self.awake.push_back(id);
    }

    /// This fails only if the process is dead, which we hear of anyway.
    pub(crate) fn signal(&self, id: ProcessId, signal: Signal) {
        let _ = pidfd_send_signal(&self.process(id).pidfd, signal);
    }
}
