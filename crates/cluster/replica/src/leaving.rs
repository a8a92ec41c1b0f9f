//! The last step before a machine stops in order, with durability `memory`.
//!
//! Only the author of the last epochs can say where they end. So if no successor has taken over, it steps down, has
//! its whole log synced, and saves where that ends. Whichever process next finds that log may rally the others.

use wire::Durability;

use crate::Replica;

impl Replica {
    pub(crate) fn leave(&mut self) {
        if self.local.config.durability == Durability::Disk {
            return;
        }
        self.local.is_leaving = true;
        if self.part.primary().is_some() {
            self.step_aside();
        }
        let last = self.last();
        if self.local.authored == Some(last.term) {
            self.local.end_of_own_term = Some(last);
            self.local.disk.demand_through(last.index);
        }
    }

    /// Whether it has left, and its disk knows all that only it did.
    pub(crate) fn has_left(&self) -> bool {
        let (local, last) = (&self.local, self.last());
        let is_saved = || local.is_vote_saved() && local.disk.stored(last.index) == last.index;
        local.is_leaving && (local.end_of_own_term != Some(last) || is_saved())
    }
}
