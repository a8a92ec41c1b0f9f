//! What a replica is told, and what it asks its host to do.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use wire::traffic::{Inbound, Outbound};
use wire::{Durability, GatewayId, NodeId, ServiceId, Term};

use crate::{Entry, Mark, Marker, Message, Position, ReplicaId};

/// An operator's order is good for this long, and its command repeats it. So it ends with the command.
pub const ORDER_LASTS: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub struct Config {
    pub service: ServiceId,
    pub node: NodeId,
    /// Fresh for every start. It is used unless [`Saved::marker`] lets the replica keep its last.
    pub id: ReplicaId,
    /// Random. It becomes the group's, if this replica creates or imports that.
    pub secret: crate::Secret,
    pub durability: Durability,
    pub limits: Limits,
}

/// How many [`Action::Apply`] come before the replica looks again at whether it is [`Input::Backlogged`]. An epoch's
/// size in the log says little about the files that it makes.
pub const APPLIED_AT_ONCE: u64 = 8;

/// Bounds on memory, in bytes. One epoch may always exceed them.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Uncommitted epochs and unreleased output. Beyond this the primary takes no more epochs.
    pub uncommitted: u64,
    /// Sent to one backup and not yet acknowledged.
    pub window: u64,
    /// Committed epochs, kept for a backup that is away.
    pub log: u64,
    /// The same, while a backup is there and catching up.
    pub log_for_catch_up: u64,
    /// Handed to the disk and not yet synced. A small [image](Input::ImageSize) has as little as an eighth of it.
    pub disk_backlog: u64,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            uncommitted: 16 << 20,
            window: 8 << 20,
            log: 16 << 20,
            log_for_catch_up: 256 << 20,
            disk_backlog: 256 << 20,
        }
    }
}

/// What the disk held at start. None of it counts before the first sync. The default is an empty disk. The host's image is that of `mark`.
#[derive(Clone, Debug, Default)]
pub struct Saved {
    /// The last [`Action::SetMeta`].
    pub meta: Option<Vec<u8>>,
    pub mark: Mark,
    /// The entries after the mark.
    pub entries: Vec<Entry>,
    /// The last [`Action::SetMarker`], if the machine's memory still has it. It must come from no disk.
    pub marker: Option<Marker>,
}

impl Saved {
    /// Where its log ends.
    pub fn last(&self) -> Position {
        self.entries.last().map_or(Position { term: self.mark.term, index: self.mark.index }, Entry::position)
    }
}

/// Where the service should be. Replicas pass the latest on to each other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Desired {
    pub generation: u64,
    pub members: Vec<NodeId>,
    pub preferred_primary: Option<NodeId>,
}

/// One epoch, as the primary cut it.
#[derive(Debug)]
pub struct Epoch {
    /// Gets a few bytes appended, so spare capacity saves a copy.
    pub payload: Vec<u8>,
    /// Whether the program asked in this epoch for data to be saved, as with `fsync`.
    pub synced: bool,
    /// Whether an operator may learn of it, as from a command's result or the log. No gateway sees that happen.
    pub is_reported: bool,
    /// IP packets, to be held until the epoch commits.
    pub output: Vec<Bytes>,
}

/// Names an [`Action::Sync`]. Later ones are greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SyncId(pub u64);

/// There is no input for a full or failing disk: the host keeps trying, so it is only a slow one.
#[derive(Debug)]
pub enum Input {
    /// The host must have every blob that [`Message::epochs`] need before it hands a message in.
    Peer {
        from: NodeId,
        message: Message,
    },
    /// Through the replica's own tunnel, or by way of its node's daemon. Backups get these too.
    Gateway {
        from: GatewayId,
        message: Inbound,
    },
    /// For a primary to say, by the way that the gateway has last used.
    Tell {
        gateway: GatewayId,
        body: wire::traffic::OutboundBody,
    },
    /// A link to the node has just been made. What was sent there before may be lost.
    Linked(NodeId),
    /// The machine has fallen silent.
    Suspected(NodeId),
    /// As `Suspected`, of a process that hangs on a machine which is heard. It may only be waiting for its disk.
    Stuck(NodeId),
    /// Its pulse is so much overdue. A primary there is suspected once it is silent for as long, and only until it speaks.
    Late(NodeId, Duration),
    /// As `Suspected`, of one that is still heard. A copy from it goes on, since an election may need that.
    Starved(NodeId),
    /// It is heard again. Machines count as alive until they are suspected.
    Alive(NodeId),
    /// It is alive, and its replica is working or waiting for a core. Until `Alive`, no answer from it is overdue.
    Busy(NodeId),
    /// This service's process on that machine has ended. A false alarm can cost a failover, and no more.
    Gone(NodeId),
    /// Entries from that node were dropped, since it did not give the blobs that they need. The fetch took this long.
    Unfetched {
        from: NodeId,
        took: Duration,
    },
    Desired(Desired),
    /// Whether the service's record is anything but live. The group then keeps its log and its members as usual, and
    /// starts no program, takes no epoch, releases no output and backs no lease.
    Suspended(bool),
    /// This machine is about to stop. From now on a primary hands over as soon as a backup is fit.
    Resign,
    /// This machine is slow, and that one has room. A primary makes one try to hand over to it.
    HandOver(NodeId),
    /// Whether this machine is slow, or is to lead nothing. The other voters then stand first.
    Reluctant(bool),
    /// It stops as soon as its status says that it has left.
    Leave,
    /// Whether this machine's disk keeps the program from running. Meanwhile a primary acts as after `Resign`.
    Hampered(bool),
    /// Whether this machine's disk has long finished no sync. A primary hands over once the others do without that disk.
    DiskHangs(bool),
    /// A write or a read has failed, and is being tried again.
    DiskFails,
    /// Whether too many of the image's files wait for the disk. Meanwhile no epoch is applied or acknowledged.
    Backlogged(bool),
    /// Whether the image is still being read from the disk. If so, that is the first input, and no action needs the image
    /// until it has ended.
    Loading(bool),
    /// About how many bytes the image has. A disk that falls further behind than that had better get the image.
    ImageSize(u64),
    /// About how many bytes the disk's log may grow, and still leave room for the image. It gets that in the place of more.
    DiskRoom(u64),
    /// Whether a blob that the image or the log needs is lost. Until it is back this replica is no copy: it
    /// acknowledges nothing more, and runs no program.
    LacksFiles(bool),
    /// The program's files have yet to come with its first epoch. The replica votes and acknowledges, and doesn't stand.
    CannotLaunch(bool),
    /// The program could not be restored, or its sandbox has failed. A primary steps down, and keeps its vote.
    ProgramFailed,
    /// Follows a promotion: who has sent datagrams to earlier primaries, and from where.
    Writers(Vec<(std::net::SocketAddrV4, state::Realm)>),
    /// Every gateway of the cluster, for all that this node knows.
    Gateways(Vec<GatewayId>),
    /// Those that etcd says were forgotten. One that is listed has come back since.
    ForgottenGateways(Vec<GatewayId>),
    /// A backup's image is about to be read, so no committed epoch should wait for its batch.
    ImageWanted,
    /// This sync, and each before it, is done.
    Synced(SyncId),
    /// The import that [`Action::Copy`] began is whole, and the image is now that of the source's mark.
    Copied(Mark),
    /// It failed, and the image is as it was.
    CopyFailed,
    /// Its source is busy, and has sent nothing. [`Action::Copy`] follows, with the other source if there is one.
    CopyDeclined,
}

/// Each must be carried out, or at least begun, before the next.
#[derive(Debug)]
pub enum Action {
    /// Messages may be lost, repeated or reordered, though loss costs 100 ms.
    Send {
        to: NodeId,
        message: Message,
    },
    /// Through the tunnel. A packet in here was committed, and has passed the fence.
    ToGateway {
        to: GatewayId,
        message: Outbound,
    },
    /// A gateway's message has come, whose packets follow. It may show that it was made after some moment.
    Heard {
        gateway: GatewayId,
        postmark: state::Postmark,
        made_after: Option<state::Moment>,
    },
    /// A client's packet, for the program.
    Deliver(Bytes, state::Journey),
    /// One of the [`Input::Writers`] is now in another realm, which the image is to have.
    Resettled {
        writer: std::net::SocketAddrV4,
        from: state::Realm,
        to: state::Realm,
    },
    /// A gateway's way to this primary has failed, and the newest packet that it keeps is so old.
    Missed(Duration),
    /// A gateway has sent all that the request for a replay with this number has asked for.
    Replayed(GatewayId, state::Postmark, u64),

    /// Apply a committed epoch to a backup's image.
    Apply {
        index: u64,
        epoch: Bytes,
    },
    /// Run the program from the image, which is whole, and holds everything committed.
    Promote {
        term: Term,
        start: Start,
    },
    /// The primary's epochs are committed up to this index.
    Settle(u64),
    /// End the program, and roll the image back to the last `Settle`.
    Demote,

    /// Import the settled state of the replica on `source`, which sends its [`mark`](crate::Replica::mark)
    /// along. With `whole`, the image here is no basis for an increment. No epoch is applied meanwhile.
    Copy {
        source: NodeId,
        whole: bool,
    },
    /// Abandon that import, roll the image back, and report nothing more about it.
    AbortCopy,

    /// Write to the disk's log, replacing any entries from this index on.
    Append(Entry),
    SetMeta(Vec<u8>),
    /// Bring the disk up to the image as it is now, and end its log. The disk's entries up to `basis` are
    /// part of this image's past, so only what changed after that need be written. 0 is no basis.
    Install {
        mark: Mark,
        basis: u64,
    },
    /// Make everything so far durable, and then report [`Input::Synced`].
    Sync(SyncId),
    /// Keep this where it outlives the process, and nothing can bring back an earlier one.
    SetMarker(Option<Marker>),

    /// The service has all its copies elsewhere. This replica and its disk may go.
    Retire,
}

/// What a new primary goes on from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// No epoch was ever committed: launch the program.
    Fresh,
    Resume,
    /// The image is another group's, whose last answers it may lack. No connection in it may go on.
    Recovered,
}

/// Why a replica would not start a group, or take an operator's word for the disks.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("the service already has a group")]
    Exists,
    #[error("a group needs this node and at least one other")]
    TooFewNodes,
    #[error("the service is not holding, so there is nothing to recover")]
    NotHolding,
    #[error("fewer than two copies that have voted answer")]
    NoMajority,
    #[error("the last answers were only in memory that is lost")]
    MemoryLost,
    #[error("{0} knows of later answers than these copies have")]
    AnswersLost(String),
}

/// Bytes from a disk or a peer that make no sense.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed {0}")]
pub struct Malformed(pub(crate) &'static str);
