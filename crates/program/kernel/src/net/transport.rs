//! What each family of sockets provides.

use std::net::Shutdown;

use abi::Errno;
use linux_raw_sys::net::*;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Socket;
use crate::Kernel;
use crate::call::{Call, Outcome, fail};
use crate::file::{Buffer, FileId, Ready};
use crate::wait::{Channel, Wait};

/// A `sockaddr` of any family, as the program sees it. Empty if there is none.
pub(crate) type Name = SmallVec<[u8; 32]>;

pub(super) fn family_of(name: &[u8]) -> Result<u32, Errno> {
    name.first_chunk().map(|family| u16::from_le_bytes(*family).into()).ok_or(Errno::EINVAL)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Kind {
    Stream = SOCK_STREAM as isize,
    Datagram = SOCK_DGRAM as isize,
    Raw = SOCK_RAW as isize,
    SequencedPacket = SOCK_SEQPACKET as isize,
}

bitflags::bitflags! {
    /// The `MSG_*` bits.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub(crate) struct Flags: u32 {
        const OUT_OF_BAND = MSG_OOB;
        const PEEK = MSG_PEEK;
        const CONTROL_TRUNCATED = MSG_CTRUNC;
        const TRUNCATED = MSG_TRUNC;
        const DONT_WAIT = MSG_DONTWAIT;
        const WAIT_ALL = MSG_WAITALL;
        const ERROR_QUEUE = MSG_ERRQUEUE;
        const NO_SIGNAL = MSG_NOSIGNAL;
        const MORE = MSG_MORE;
        const WAIT_FOR_ONE = 0x1_0000;
        const FAST_OPEN = 0x2000_0000;
        const CLOSE_ON_EXEC = MSG_CMSG_CLOEXEC;
    }
}

abi::user_struct! {
    /// `struct ucred`.
    #[derive(PartialEq, Eq, Serialize, Deserialize)]
    pub(crate) struct PeerCredentials {
        pub pid: i32,
        pub uid: u32,
        pub gid: u32,
    }
}

/// What travels beside a message's bytes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Envelope {
    /// The receiver of a message that is being sent, and the sender of any other.
    pub name: Name,
    pub files: Vec<FileId>,
    pub credentials: Option<PeerCredentials>,
}

#[derive(Debug, Default)]
pub(crate) struct Received {
    pub copied: usize,
    /// More than `copied` if a datagram was cut short.
    pub length: usize,
    /// The receiver owns a reference to each of its files.
    pub envelope: Envelope,
    pub arrival: Option<tcp::Arrival>,
    /// What it is about, if it comes from the queue of errors.
    pub complaint: Option<Box<tcp::Complaint>>,
    /// When a unix socket got it, if that has asked.
    pub queued_at: Option<state::Moment>,
}

impl Received {
    /// As the last piece of a stream, which followed `before` bytes.
    pub(super) fn after(self, before: usize) -> Received {
        Received { copied: before + self.copied, length: before + self.copied, ..self }
    }
}

/// An option's level and name.
pub(super) type OptionName = (u32, u32);

/// A method that can't go on blocks, whatever the program asked for. [`Socket`] decides what comes of that.
pub(crate) trait Transport {
    fn kind(&self) -> Kind;
    /// `SO_DOMAIN` and `SO_PROTOCOL`.
    fn family_and_protocol(&self) -> (u32, u32);
    /// Where changes of readiness are announced.
    fn changes(&self) -> Channel;
    fn readiness(&self, kernel: &Kernel) -> Ready;

    fn bind(&self, cx: &mut Call, name: &[u8]) -> Result<(), Errno>;
    /// `nonblocking` only chooses the error for a connection that is under way.
    fn connect(&self, cx: &mut Call, name: &[u8], nonblocking: bool) -> Outcome<()>;
    fn local_name(&self, kernel: &Kernel) -> Name;
    fn peer_name(&self, kernel: &Kernel) -> Result<Name, Errno>;

    fn listen(&self, _cx: &mut Call, _backlog: u32) -> Result<(), Errno> {
        Err(Errno::EOPNOTSUPP)
    }

    fn accept(&self, _cx: &mut Call) -> Outcome<(Socket, Name)> {
        fail(Errno::EOPNOTSUPP)
    }

    fn shutdown(&self, _cx: &mut Call, _how: Shutdown) -> Result<(), Errno> {
        Err(Errno::EOPNOTSUPP)
    }

    /// Sends a whole datagram, or as much of a stream as fits. It takes its own references to files.
    fn send(&self, cx: &mut Call, buffer: &mut Buffer, envelope: &Envelope) -> Outcome<usize>;
    fn receive(&self, cx: &mut Call, buffer: &mut Buffer, flags: Flags) -> Outcome<Received>;

    /// As `send`, and the buffer's last byte is urgent.
    fn send_urgent(&self, _cx: &mut Call, _buffer: &mut Buffer) -> Outcome<usize> {
        fail(Errno::EOPNOTSUPP)
    }

    fn receive_urgent(&self, _cx: &mut Call, _peek: bool) -> Result<u8, Errno> {
        Err(if self.kind() == Kind::Stream { Errno::EINVAL } else { Errno::EOPNOTSUPP })
    }

    /// The bytes that wait to be read here, and those that the other side has not yet taken.
    fn queued(&self, kernel: &Kernel) -> (usize, usize);

    /// `None` if the option is not one that this family acts on.
    fn option(&self, _cx: &mut Call, _option: OptionName) -> Option<Vec<u8>> {
        None
    }

    fn set_option(&self, _cx: &mut Call, _option: OptionName, _value: &[u8]) -> Result<(), Errno> {
        Err(Errno::ENOPROTOOPT)
    }

    fn close(&self, cx: &mut Call);

    fn wait_for(&self, events: Ready) -> Wait {
        Wait::default().or(self.changes(), events)
    }
}
