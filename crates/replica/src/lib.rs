//! One member of a service's group: quorum, output commit and resync, with no I/O.
#![allow(dead_code, unused_variables, clippy::todo)]

mod entry;
mod interface;
mod message;
mod roster;
mod status;

pub use entry::{Entry, Mark, Position};
pub use interface::*;
pub use message::Message;
pub use roster::ReplicaId;
use state::Moment;
pub use status::{Holding, MemberStatus, Role, Status};
use wire::NodeId;

/// Hand in any number of inputs, then `poll` until it gives `None`, and again at `deadline`.
/// The methods that speak of the image assume that every action has been carried out.
pub struct Replica;

impl Replica {
    /// A replica with no vote. It gets one from a primary, or by comparing logs with all the others.
    pub fn new(now: Moment, config: Config, saved: Saved) -> Result<Self, Malformed> {
        todo!()
    }
    /// Starts the service's group, on the desired members. Call it once ever, on one of them.
    pub fn create(&mut self, now: Moment) -> Result<(), Refusal> {
        todo!()
    }
    /// Forces a new group from this copy, accepting that answers may be forgotten.
    pub fn recover(&mut self, now: Moment, unix_seconds: u64) -> Result<(), Refusal> {
        todo!()
    }
    pub fn handle(&mut self, now: Moment, input: Input) {
        todo!()
    }
    pub fn poll(&mut self, now: Moment) -> Option<Action> {
        todo!()
    }
    /// `None` while the group is idle and well.
    pub fn deadline(&self) -> Option<Moment> {
        todo!()
    }
    /// The index for the next epoch. `None` on a backup, during a handover, and while too much is uncommitted.
    pub fn next_epoch(&self) -> Option<u64> {
        todo!()
    }
    /// Takes the epoch that was cut as `next_epoch`, with no other call between the two.
    pub fn propose(&mut self, epoch: Epoch) {
        todo!()
    }
    /// What the image's settled state stands for, to go with an export. `None` if it is not fit to copy.
    pub fn mark(&self) -> Option<Mark> {
        todo!()
    }
    /// The same for a checkpoint. Also `None` while the disk's log is behind the image.
    pub fn checkpoint_mark(&self) -> Option<Mark> {
        todo!()
    }
    pub fn status(&self) -> Status {
        todo!()
    }
    /// How far this copy's log goes.
    pub fn last(&self) -> Position {
        todo!()
    }
    pub fn uncommitted_bytes(&self) -> u64 {
        todo!()
    }
    /// How many entries the slowest backup is behind.
    pub fn lag(&self) -> u64 {
        todo!()
    }
    /// The nodes whose failure this replica must hear of.
    pub fn peers(&self) -> Vec<NodeId> {
        todo!()
    }
}
