//! What the daemon and a replica process say to each other, over a socket pair. No request waits on it.

use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::time::Duration;

pub use detector::{Incarnation, Verdict};
use jail::Jail;
use model::{Counters, GatewayAddress, Logs, NodeAddress, Placement, Report, Surviving, Trust};
use operations::{Operation, OperationId, Outcome};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::fs::MemfdFlags;
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketFlags, SocketType,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use state::ContentHash;
use wire::tunnel::ticket::{MasterId, Ticket};
use wire::{Delegation, GatewayId, NodeId, ServiceId, Term};

use crate::Config;

/// A longer message goes in a file in memory.
const LONGEST_PLAIN: usize = 64 << 10;
/// So does a longer one whose sender can't wait, since a few of them would fill the queue.
const LONGEST_QUEUED: usize = 8 << 10;
/// What comes with such a file. This byte alone encodes no message.
const ENCLOSED: [u8; 1] = [u8::MAX];
/// The most that a daemon reads for a replica. A placement with all of its destinations is the longest.
const LONGEST_NOTICE: u64 = 1 << 20;
const _: () = assert!(2 * model::Destination::MOST * model::Destination::LONGEST <= LONGEST_NOTICE as usize);
/// The most hashes, and bytes of log, that one message carries.
pub const MAX_BLOBS: usize = 1024;
pub const MAX_LOG: usize = 16 << 10;

/// From the daemon.
#[derive(Debug, Serialize, Deserialize)]
pub enum Order {
    /// The first message, which comes with the machine's shared times. The assignment, which may be large, is on disk.
    Start {
        config: Box<Config>,
        service: ServiceId,
        incarnation: Incarnation,
        jail: Jail,
        credentials: Delegation,
        /// The last process ended before it had loaded. So this one takes no part until it has.
        loads_first: bool,
    },
    /// The second and the third, which come with the files of the replica's [marker](crate::marker::Lent).
    Marker,
    /// Instead of `Start`: enter it, start a sandbox, and end.
    TryJail(Jail),
    Place(Placement),
    /// Comes with the assignment, in a file in memory. It has another spec or intent, or files have come for it.
    Reload,
    /// The command that starts the service has checked the files that its spec names, and they are all here.
    Uploaded,
    /// A launch would not have to wait long for the machine's tree.
    SystemFilesTaken,
    Gateways(Vec<GatewayAddress>),
    /// Keys for the tunnel to those gateways.
    Tickets(Vec<(GatewayAddress, Ticket)>),
    ForgottenGateways(Vec<GatewayId>),
    Peer {
        node: NodeId,
        verdict: Verdict,
        /// By how much that node's pulse may be overdue.
        grace: Duration,
    },
    /// An encoded message from a gateway that doesn't know this replica's own port.
    FromGateway(GatewayId, Vec<u8>),
    /// Comes with an accepted socket, whose route has been read.
    Accept,
    /// Ends a [`Notice::NeedBlobs`], whether or not they came.
    BlobsFetched {
        from: NodeId,
    },
    /// Ends a [`Notice::Stock`], whether or not the blob came.
    Stocked {
        from: NodeId,
        blob: ContentHash,
        has_it: bool,
    },
    /// Whether this replica's copies come first in the node's budget for rebuilds.
    FavourCopies {
        sending: bool,
        receiving: bool,
    },
    /// The machine is about to stop.
    Resign,
    /// It stops once this replica has left.
    Leave,
    Ping,
    Ask {
        id: u64,
        question: Question,
    },
    /// Takes the place of the credentials that came with `Start`.
    Renew(Delegation),
    /// All the machines whose certificates no longer count.
    Revoked {
        nodes: Vec<NodeId>,
        gateways: Vec<GatewayId>,
    },
    /// The last [`Notice::Served`] of an earlier process, perhaps from before a power cut.
    Served(Served),
    /// Ends a [`Notice::NeedFirstFiles`].
    FirstFiles {
        are_on_disk: bool,
    },
    /// Comes with the `cpu.stat` of the control group that holds the service to its `--cpus`.
    CpuLimit,
    /// Its clients would do better on that node.
    HandOver(NodeId),
    /// Whether another machine had better win an election.
    Reluctant(bool),
    /// Comes with the file of its [board](crate::board).
    Board,
    Clearance(model::Clearance),
}

/// From a replica process, which may have been taken over: nothing here may reach beyond its own service.
#[derive(Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "each is encoded and dropped at once")]
pub enum Notice {
    Report(Report),
    Pong(Counters),
    /// A peer knew of a later placement.
    Learned(Placement),
    /// Have this blob on disk, ahead of the epoch that will need it.
    Stock {
        from: NodeAddress,
        blob: ContentHash,
    },
    NeedBlobs {
        from: NodeAddress,
        blobs: Vec<ContentHash>,
    },
    /// The assignment's spec names files that are not here. An [`Order::Reload`] follows, whether or not they came.
    LacksFiles,
    /// Comes with a socket: see [`crate::blob_requests`].
    BlobRequest,
    /// Answers [`Order::TryJail`].
    JailWorks {
        tracks_without_traps: bool,
    },
    Copying(Copying),
    /// A gateway doesn't know the master of a ticket.
    Stale(MasterId),
    /// The process is ending, and this is why.
    Failed(String),
    Answer {
        id: u64,
        answer: Result<Answer, String>,
    },
    Served(Served),
    /// Have the files that the spec names on disk, ahead of the first epoch.
    NeedFirstFiles,
    /// A primary has posted on its board that its clients wait, or that they no longer do.
    Waiting(bool),
    /// As a peer has it. Or the replica has become the primary of a service with no standby.
    Clearance(model::Clearance),
}

/// The primary of that term was still serving at that time, though it had cut no epoch lately.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Served {
    pub term: Term,
    /// By the service's wall clock, in nanoseconds since 1970.
    pub until: u64,
}

/// A replica's part in rebuilds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copying {
    pub sending: bool,
    pub receiving: bool,
    /// How many current copies the service has meanwhile, counted so that a bare majority of any group is two.
    pub copies: u8,
    /// The size of the largest whole copy, or 0.
    pub bytes: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Question {
    Logs {
        from: u64,
    },
    /// Comes with the pipe to write the archive to, in [frames](crate::frames), once it has been answered.
    Files {
        path: String,
        extent: Extent,
    },
    /// Comes with a spec, in a file in memory. The outcome is what speaks against an update to that.
    Rehearse,
    /// Only a primary answers, once the outcome is committed.
    Operate(OperationId, Operation),
    Details,
    /// Only a primary answers, once it has committed one more epoch, and no rally can forget that.
    Commit,
    /// Comes with the pipe to write it to. With no position, it is of all that is [logged](Extent::Logged).
    Export {
        at_least: Option<wire::witness::Position>,
    },
    Surviving,
    /// Comes with the pipe for a snapshot of all that is logged, in frames. The answer says how far that goes.
    Snapshot,
    TrustDisks(Trust),
    /// Comes with the pipe to write it to. Only a backup answers.
    Point(crate::points::Request),
    InForce,
}

/// How much of a replica's history to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Extent {
    /// All that clients have been told so far. Only a primary with a majority can vouch for that.
    Committed,
    /// All of its log. A backup learns only from a later epoch that one is committed.
    Logged,
    /// All that it knows to be committed, unless that is [behind](Answer::Behind) this.
    Settled { at_least: wire::witness::Position },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    Done,
    Logs(Logs),
    Outcome(Outcome),
    Committed(wire::witness::Position),
    Details(model::Details),
    Surviving(Option<Surviving>),
    Behind,
    /// Any [`model::InForce`]. It has a spec in it, and so is JSON.
    InForce(String),
}

#[derive(Debug)]
pub struct Channel(OwnedFd);

impl Channel {
    pub fn pair() -> io::Result<(Self, OwnedFd)> {
        let (ours, theirs) =
            rustix::net::socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        Ok((Self(ours), theirs))
    }

    pub fn from_standard_input() -> io::Result<Self> {
        Ok(Self(io::stdin().as_fd().try_clone_to_owned()?))
    }

    /// Waits while the other end's queue is full.
    pub fn send(&self, message: &impl Serialize) -> io::Result<()> {
        self.send_with(message, None, SendFlags::empty())
    }

    pub fn send_file(&self, message: &impl Serialize, file: BorrowedFd) -> io::Result<()> {
        self.send_with(message, Some(file), SendFlags::empty())
    }

    /// Fails if the other end's queue is full.
    pub fn try_send(&self, message: &impl Serialize, file: Option<BorrowedFd>) -> io::Result<()> {
        self.send_with(message, file, SendFlags::DONTWAIT)
    }

    /// As [`Self::try_receive`], for a replica. It trusts its daemon, whose lists may have any length.
    pub fn next_order(&self) -> io::Result<Option<(Order, Option<OwnedFd>)>> {
        self.receive_up_to(u64::MAX)
    }

    fn send_with(
        &self,
        message: &impl Serialize,
        file: Option<BorrowedFd>,
        flags: SendFlags,
    ) -> io::Result<()> {
        let bytes = postcard::to_stdvec(message).map_err(io::Error::other)?;
        let can_wait = file.is_some() || !flags.contains(SendFlags::DONTWAIT);
        if bytes.len() <= if can_wait { LONGEST_PLAIN } else { LONGEST_QUEUED } {
            return self.send_bytes(&bytes, file, flags);
        } else if file.is_some() {
            return Err(Errno::MSGSIZE.into());
        }
        let file =
            File::from(shortage::outlast(|| rustix::fs::memfd_create("message", MemfdFlags::CLOEXEC))?);
        shortage::outlast(|| file.write_all_at(&bytes, 0))?;
        self.send_bytes(&ENCLOSED, Some(file.as_fd()), flags)
    }

    fn send_bytes(&self, bytes: &[u8], file: Option<BorrowedFd>, flags: SendFlags) -> io::Result<()> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        if file.is_some() {
            control.push(SendAncillaryMessage::ScmRights(file.as_slice()));
        }
        let flags = flags | SendFlags::NOSIGNAL;
        let mut send = || rustix::net::sendmsg(&self.0, &[IoSlice::new(bytes)], &mut control, flags);
        shortage::outlast(|| retry_on_intr(&mut send))?;
        Ok(())
    }

    /// The next message if one is waiting, and the descriptor that came with it.
    pub fn try_receive<T: DeserializeOwned>(&self) -> io::Result<Option<(T, Option<OwnedFd>)>> {
        self.receive_up_to(LONGEST_NOTICE)
    }

    fn receive_up_to<T: DeserializeOwned>(&self, longest: u64) -> io::Result<Option<(T, Option<OwnedFd>)>> {
        let peek = RecvFlags::DONTWAIT | RecvFlags::PEEK | RecvFlags::TRUNC;
        let mut bytes = match rustix::net::recv(&self.0, &mut [0u8; 0], peek) {
            Ok((_, 0)) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok((_, length)) if length > LONGEST_PLAIN => return Err(Errno::MSGSIZE.into()),
            // Zeros may have no memory yet, and the message would be lost if the host had none to give.
            Ok((_, length)) => vec![u8::MAX; length],
            Err(Errno::AGAIN) => return Ok(None),
            Err(error) => return Err(error.into()),
        };
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        rustix::net::recvmsg(
            &self.0,
            &mut [IoSliceMut::new(&mut bytes)],
            &mut control,
            RecvFlags::CMSG_CLOEXEC | RecvFlags::DONTWAIT,
        )?;
        let mut file = control.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut files) => files.next(),
            _ => None,
        });
        if let Some(enclosed) = file.take_if(|_| bytes == ENCLOSED) {
            bytes = read_enclosed(enclosed.into(), longest)?;
        }
        Ok(Some((postcard::from_bytes(&bytes).map_err(io::Error::other)?, file)))
    }

    /// Whether a message arrived, or the other end closed, before the time was up.
    pub fn wait(&self, timeout: Duration) -> bool {
        self.poll(PollFlags::IN, timeout)
    }

    /// Whether the other end's queue is mostly empty.
    pub fn has_room(&self) -> bool {
        self.poll(PollFlags::OUT, Duration::ZERO)
    }

    fn poll(&self, flags: PollFlags, timeout: Duration) -> bool {
        let timeout = Timespec::try_from(timeout).ok();
        retry_on_intr(|| rustix::event::poll(&mut [PollFd::new(&self.0, flags)], timeout.as_ref())) == Ok(1)
    }
}

/// It is read by position, so a pipe or a socket fails at once.
fn read_enclosed(file: File, longest: u64) -> io::Result<Vec<u8>> {
    let length = file.metadata()?.len();
    if length > longest {
        return Err(Errno::MSGSIZE.into());
    }
    let mut bytes = vec![0; length as usize];
    shortage::outlast(|| file.read_exact_at(&mut bytes, 0))?;
    Ok(bytes)
}

impl From<OwnedFd> for Channel {
    fn from(socket: OwnedFd) -> Self {
        Self(socket)
    }
}

impl AsFd for Channel {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pair() -> (Channel, Channel) {
        Channel::pair().map(|(ours, theirs)| (ours, theirs.into())).unwrap()
    }

    #[test]
    fn a_long_message_passes_either_way_and_only_a_replicas_is_bounded() {
        let (daemon, replica) = pair();
        for length in [0, LONGEST_QUEUED, LONGEST_PLAIN, LONGEST_NOTICE as usize - 8] {
            replica.send(&Notice::Failed("x".repeat(length))).unwrap();
            let received = daemon.try_receive().unwrap();
            assert!(matches!(received, Some((Notice::Failed(text), None)) if text.len() == length));
        }
        replica.send(&Notice::Failed("x".repeat(LONGEST_NOTICE as usize))).unwrap();
        assert!(daemon.try_receive::<Notice>().is_err());

        let order = Order::FromGateway("g1".parse().unwrap(), vec![7; 2 * LONGEST_NOTICE as usize]);
        daemon.try_send(&order, None).unwrap();
        let received = replica.next_order().unwrap();
        assert!(matches!(received, Some((Order::FromGateway(_, bytes), None)) if bytes.len() == 2 << 20));
    }

    #[test]
    fn a_pipe_in_the_place_of_the_file_keeps_nobody_waiting() {
        let ((daemon, replica), (reader, _writer)) = (pair(), io::pipe().unwrap());
        replica.send_bytes(&ENCLOSED, Some(reader.as_fd()), SendFlags::empty()).unwrap();
        assert!(daemon.try_receive::<Notice>().is_err());
    }
}
