//! What a [`turn`](crate::turn) needs of the process around the primary.

use anyhow::Result;
use budget::Path;
use model::Counters;
use operations::Outcome;
use replica::{Epoch, Replica};
use state::Moment;
use wire::traffic::Inbound;
use wire::{GatewayId, Term};

use crate::{Primary, Revision, Sandbox};

/// The owner of a [`Replica`], and of a [`Primary`] while there is one. An `Err` ends the turn.
pub trait Host {
    type Sandbox: Sandbox;

    /// It costs a primary's process a system call, so a turn asks only where the time may have moved on.
    fn now(&self) -> Moment;
    fn parts(&mut self) -> Parts<'_, Self::Sandbox>;

    /// Carries out the replica's actions until it has none. Any call may promote or demote.
    fn act(&mut self) -> Result<()>;
    /// Sends what it has queued.
    fn flush(&mut self);
    /// Takes a bounded amount of what the gateways have sent.
    fn receive(&mut self) -> Received;
    fn path(&self) -> Path;
    /// How often it has sent [`wire::traffic::OutboundBody::Locate`].
    fn searches(&self) -> u64;

    /// Gives the replica the epoch that was just cut, and sends it on its way.
    fn propose(&mut self, now: Moment, term: Term, index: u64, epoch: Epoch) -> Result<()>;
    /// What the operator wants, if that is later than `revision` and all of its files are here.
    fn revision_after(
        &mut self,
        now: Moment,
        revision: u64,
    ) -> Result<Option<Revision<<Self::Sandbox as Sandbox>::Setup>>>;
    /// For a question of [`Primary::operate`], once the answer's epoch is committed.
    fn answer(&mut self, question: u64, outcome: Outcome) -> Result<()>;
    /// Demotes the primary, and promotes another in the same term, with [`replica::Start::Fresh`].
    fn relaunch(&mut self, term: Term) -> Result<()>;

    /// Its own work of each turn, which no client waits for: copies, checkpoints and the like.
    fn tend(&mut self, now: Moment) -> Result<()>;
}

/// What a host lends.
pub struct Parts<'a, S: Sandbox> {
    /// None on a backup.
    pub primary: Option<&'a mut Primary<S>>,
    pub replica: &'a mut Replica,
    /// They outlast any primary.
    pub holds: &'a mut ingress::Holds,
    pub counters: &'a mut Counters,
}

pub struct Received {
    pub messages: Vec<(GatewayId, Inbound)>,
    /// Whether the bound was reached.
    pub has_more: bool,
}
