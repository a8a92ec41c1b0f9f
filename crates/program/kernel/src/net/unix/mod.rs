//! Unix sockets. A sender puts its message straight into the receiver's inbox.

mod connection;
mod name;
mod room;
mod system_log;

use std::collections::BTreeMap;
use std::net::Shutdown;

use abi::Errno;
use linux_raw_sys::net::*;
use serde::{Deserialize, Serialize};
use state::{Map, Single, Table};
use zerocopy::IntoBytes;

use self::name::Binding;
pub(crate) use self::system_log::open_system_log;
use super::Socket;
use super::inbox::Inbox;
use super::options::{DEFAULT_BUFFER, buffer_size, integer};
use super::transport::{Envelope, Flags, Kind, Name, OptionName, PeerCredentials, Received, Transport};
use crate::Kernel;
use crate::call::{Call, Outcome, fail, require};
use crate::file::{Buffer, Ready};
use crate::turn::TURN;
use crate::wait::Channel;

/// While there is any room, Linux takes about this much of a stream's write at once, or half the send buffer if that is less.
/// Writers that share a socket rely on it.
const LONGEST_WHOLE_WRITE: usize = 36 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Unix {
    inbox: Inbox,
    kind: Kind,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Endpoint {
    kind: Kind,
    /// Empty until it is bound. An accepted connection has its listener's name, but no binding.
    name: Name,
    binding: Option<Binding>,
    /// The backlog, and who called `listen`.
    listening: Option<(u32, PeerCredentials)>,
    /// It stays after the peer has closed.
    peer: Option<Peer>,
    stopped_reading: bool,
    stopped_writing: bool,
    error: Option<Errno>,
    send_buffer: u32,
    wants_credentials: bool,
    /// What its file will get, less the umask.
    permissions: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Peer {
    inbox: Inbox,
    name: Name,
    credentials: Option<PeerCredentials>,
}

state::saved! {
    #[derive(Default)]
    pub(super) struct Endpoints {
        all: Map<Inbox, Endpoint, 77>,
        /// Each socket with those whose peer it is.
        senders: Table<(Inbox, Inbox), (), 78>,
        /// Each listener with its connections that are not yet accepted, which ids put in order of age.
        unaccepted: Table<(Inbox, Inbox), (), 79>,
        system_log: Single<Option<Unix>, 83>,
        /// Each datagram socket with those that have found it full, and whose peer it is not.
        refused: Table<(Inbox, Inbox), (), 221>,
    }
    derived {
        bound: BTreeMap<Binding, Unix>,
    }
}

impl Endpoints {
    pub fn rebuild_index(&mut self) {
        let bound = |(&inbox, it): (_, &Endpoint)| Some((it.binding.clone()?, Unix { inbox, kind: it.kind }));
        self.bound = self.all.iter().filter_map(bound).collect();
    }
}

/// The second halves of a table's pairs that start with `first`.
fn paired_with(pairs: &BTreeMap<(Inbox, Inbox), ()>, first: Inbox) -> impl Iterator<Item = Inbox> {
    pairs.range((first, Inbox(0))..=(first, Inbox(u64::MAX))).map(|(&(_, second), ())| second)
}

impl Unix {
    pub fn create(kernel: &mut Kernel, kind: Kind) -> Unix {
        let kind = if kind == Kind::Raw { Kind::Datagram } else { kind };
        let inbox = Inbox(kernel.fresh_id());
        let endpoint = Endpoint {
            kind,
            name: Name::new(),
            binding: None,
            listening: None,
            peer: None,
            stopped_reading: false,
            stopped_writing: false,
            error: None,
            send_buffer: DEFAULT_BUFFER,
            wants_credentials: false,
            permissions: 0o777,
        };
        kernel.net.unix.all.insert(inbox, endpoint);
        Unix { inbox, kind }
    }

    /// Its own inbox, and those of the connections that it has yet to accept.
    pub(super) fn inboxes(self, kernel: &Kernel) -> impl Iterator<Item = Inbox> {
        paired_with(&kernel.net.unix.unaccepted, self.inbox).chain([self.inbox])
    }

    pub(super) fn is_listening(self, kernel: &Kernel) -> bool {
        self.endpoint(kernel).listening.is_some()
    }

    /// `SO_TIMESTAMP` has been set.
    pub(super) fn stamp_arrivals(self, kernel: &mut Kernel) {
        if self.kind != Kind::Stream {
            self.inbox.set_stamping(kernel, true);
        }
    }

    pub fn permissions(self, kernel: &Kernel) -> u32 {
        self.endpoint(kernel).permissions
    }

    pub fn set_permissions(self, kernel: &mut Kernel, permissions: u32) {
        self.endpoint_mut(kernel).permissions = permissions;
    }

    fn endpoint(self, kernel: &Kernel) -> &Endpoint {
        &kernel.net.unix.all[self.inbox]
    }

    fn endpoint_mut(self, kernel: &mut Kernel) -> &mut Endpoint {
        &mut kernel.net.unix.all[self.inbox]
    }

    /// The peer, unless it has closed.
    fn peer(self, kernel: &Kernel) -> Option<Unix> {
        let inbox = self.endpoint(kernel).peer.as_ref()?.inbox;
        kernel.net.unix.all.contains_key(&inbox).then_some(Unix { inbox, ..self })
    }

    fn take_error(self, kernel: &mut Kernel) -> Option<Errno> {
        self.endpoint(kernel).error.and_then(|_| self.endpoint_mut(kernel).error.take())
    }

    /// A stream gives its error after its bytes. The other kinds give it before all else.
    fn take_early_error(self, kernel: &mut Kernel) -> Result<(), Errno> {
        if self.kind == Kind::Stream { Ok(()) } else { self.take_error(kernel).map_or(Ok(()), Err) }
    }

    /// Who is to get a message that is sent to `name`.
    fn receiver(self, cx: &mut Call, name: &[u8]) -> Result<Unix, Errno> {
        let own = self.endpoint(cx.kernel);
        let is_connected = own.peer.is_some();
        if self.kind == Kind::Stream && !name.is_empty() {
            return Err(if is_connected { Errno::EISCONN } else { Errno::EOPNOTSUPP });
        }
        let stopped_writing = own.stopped_writing;
        self.take_early_error(cx.kernel)?;
        require(!stopped_writing, Errno::EPIPE)?;
        let receiver = if self.kind == Kind::Datagram && !name.is_empty() {
            name::find(cx, self.kind, name)?
        } else if let Some(peer) = self.peer(cx.kernel) {
            peer
        } else {
            self.set_peer(cx.kernel, None);
            if is_connected {
                Inbox::clear_all(cx, [self.inbox]);
                self.announce_room(cx.kernel);
            }
            return Err(if is_connected { Errno::ECONNREFUSED } else { Errno::ENOTCONN });
        };
        receiver.check_admits(cx.kernel, self)?;
        require(!receiver.endpoint(cx.kernel).stopped_reading, Errno::EPIPE)?;
        Ok(receiver)
    }

    /// unix(7): one with `SO_PASSCRED` gets a name before others hear of it.
    fn bind_for_credentials(self, cx: &mut Call) -> Result<(), Errno> {
        let own = self.endpoint(cx.kernel);
        if own.wants_credentials && own.name.is_empty() { self.bind(cx, &name::unnamed()) } else { Ok(()) }
    }

    /// A socket with a peer hears no one else.
    fn check_admits(self, kernel: &Kernel, sender: Unix) -> Result<(), Errno> {
        require(
            self.endpoint(kernel).peer.as_ref().is_none_or(|peer| peer.inbox == sender.inbox),
            Errno::EPERM,
        )
    }
}

impl Transport for Unix {
    fn kind(&self) -> Kind {
        self.kind
    }

    fn family_and_protocol(&self) -> (u32, u32) {
        (AF_UNIX, 0)
    }

    fn changes(&self) -> Channel {
        Channel::Object(self.inbox.0)
    }

    fn readiness(&self, kernel: &Kernel) -> Ready {
        let own = self.endpoint(kernel);
        let is_unconnected = self.kind != Kind::Datagram && own.peer.is_none() && own.listening.is_none();
        let has_caller = paired_with(&kernel.net.unix.unaccepted, self.inbox).next().is_some();
        let mut ready = Ready::empty();
        ready.set(Ready::READ, own.stopped_reading || has_caller || !self.inbox.is_empty(kernel));
        ready.set(Ready::WRITE, own.listening.is_none() && self.is_writable(kernel));
        ready.set(Ready::READ_HANG_UP, own.stopped_reading);
        ready.set(Ready::HANG_UP, is_unconnected || own.stopped_reading && own.stopped_writing);
        ready.set(Ready::ERROR, own.error.is_some());
        ready
    }

    fn bind(&self, cx: &mut Call, name: &[u8]) -> Result<(), Errno> {
        require(self.endpoint(cx.kernel).name.is_empty(), Errno::EINVAL)?;
        let (binding, name) = name::claim(cx, *self, name)?;
        cx.kernel.net.unix.bound.insert(binding.clone(), *self);
        let own = self.endpoint_mut(cx.kernel);
        (own.binding, own.name) = (Some(binding), name);
        Ok(())
    }

    fn connect(&self, cx: &mut Call, name: &[u8], _: bool) -> Outcome<()> {
        match self.kind {
            Kind::Datagram => Ok(self.choose_peer(cx, name)?),
            _ => self.call_listener(cx, name),
        }
    }

    fn local_name(&self, kernel: &Kernel) -> Name {
        Some(&self.endpoint(kernel).name)
            .filter(|name| !name.is_empty())
            .map_or_else(name::unnamed, Name::clone)
    }

    fn peer_name(&self, kernel: &Kernel) -> Result<Name, Errno> {
        let recorded = self.endpoint(kernel).peer.as_ref().ok_or(Errno::ENOTCONN)?;
        Ok(self.peer(kernel).map_or_else(|| recorded.name.clone(), |peer| peer.local_name(kernel)))
    }

    fn listen(&self, cx: &mut Call, backlog: u32) -> Result<(), Errno> {
        self.start_listening(cx, backlog)
    }

    fn accept(&self, cx: &mut Call) -> Outcome<(Socket, Name)> {
        let accepted = self.take_connection(cx.kernel)?;
        Ok((Socket::Unix(accepted), accepted.peer_name(cx.kernel)?))
    }

    fn shutdown(&self, cx: &mut Call, how: Shutdown) -> Result<(), Errno> {
        let (reading, writing) = (how != Shutdown::Write, how != Shutdown::Read);
        self.stop(cx.kernel, reading, writing, Ready::empty());
        if let Some(peer) = self.peer(cx.kernel).filter(|_| self.kind != Kind::Datagram) {
            let signalled = match how {
                Shutdown::Read => Ready::empty(),
                Shutdown::Write => Ready::READ,
                Shutdown::Both => Ready::HANG_UP,
            };
            peer.stop(cx.kernel, writing, reading, signalled);
        }
        Ok(())
    }

    fn send(&self, cx: &mut Call, buffer: &mut Buffer, envelope: &Envelope) -> Outcome<usize> {
        if self.kind != Kind::Stream {
            self.bind_for_credentials(cx)?;
        }
        let receiver = self.receiver(cx, &envelope.name)?;
        let (is_stream, own) = (self.kind == Kind::Stream, self.endpoint(cx.kernel));
        if is_stream && buffer.remaining() == 0 {
            return Ok(0);
        }
        require(is_stream || buffer.remaining() < own.send_buffer as usize, Errno::EMSGSIZE)?;
        let room = (own.send_buffer as usize).saturating_sub(receiver.inbox.load(cx.kernel));
        if room == 0 {
            self.note_refusal(cx.kernel, receiver);
            return self.wait_for(Ready::WRITE).or(receiver.room(), Ready::WRITE).block();
        }
        let (user, group) = (cx.credentials().user, cx.credentials().group);
        let own_credentials = PeerCredentials { pid: cx.pid.0, uid: user.real, gid: group.real };
        let credentials = envelope.credentials.or(Some(own_credentials));
        let envelope = Envelope { name: own.name.clone(), files: envelope.files.clone(), credentials };

        let never_split = (own.send_buffer as usize / 2).min(LONGEST_WHOLE_WRITE);
        let most = if is_stream { room.clamp(never_split, TURN as usize) } else { usize::MAX };
        let mut bytes = vec![0; buffer.remaining().min(most)];
        let taken = buffer.take(&mut cx.guest(), &mut bytes)?;
        require(is_stream || taken == bytes.len(), Errno::EFAULT)?;
        if *cx.kernel.net.unix.system_log == Some(receiver) {
            system_log::write(cx, &bytes);
        } else {
            receiver.inbox.push(cx, &bytes[..taken], envelope, is_stream)?;
            cx.kernel.notify(receiver.changes(), Ready::READ);
        }
        // As on Linux, a timeout counts from the last progress.
        cx.progress.deadline = None;
        Ok(taken)
    }

    fn receive(&self, cx: &mut Call, buffer: &mut Buffer, flags: Flags) -> Outcome<Received> {
        let &Endpoint { stopped_reading, wants_credentials, ref peer, .. } = self.endpoint(cx.kernel);
        if peer.is_none() && self.kind != Kind::Datagram {
            return fail(if self.kind == Kind::Stream { Errno::EINVAL } else { Errno::ENOTCONN });
        }
        self.take_early_error(cx.kernel)?;
        if self.inbox.is_empty(cx.kernel) {
            // Datagrams have no end. After a shutdown, only a call that would have waited gets nothing.
            let has_end = self.kind != Kind::Datagram || !flags.contains(Flags::DONT_WAIT);
            return match self.take_error(cx.kernel) {
                Some(errno) => fail(errno),
                None if stopped_reading && has_end => Ok(Received::default()),
                None => self.wait_for(Ready::READ).block(),
            };
        }
        let peek = flags.contains(Flags::PEEK);
        let mut received = match self.kind {
            Kind::Stream => self.inbox.read_stream(cx, buffer, peek, wants_credentials)?,
            _ => self.inbox.read_message(cx, buffer, peek)?,
        };
        received.envelope.credentials.take_if(|_| !wants_credentials);
        self.announce_room(cx.kernel);
        Ok(received)
    }

    fn queued(&self, kernel: &Kernel) -> (usize, usize) {
        let unread = if self.kind == Kind::Datagram {
            self.inbox.next_length(kernel)
        } else {
            self.inbox.bytes(kernel)
        };
        (unread, self.peer(kernel).map_or(0, |peer| peer.inbox.bytes(kernel)))
    }

    fn option(&self, cx: &mut Call, (_, name): OptionName) -> Option<Vec<u8>> {
        let kernel = &mut *cx.kernel;
        let own = self.endpoint(kernel);
        let value: u32 = match name {
            SO_PEERCRED => return Some(own.peer.as_ref()?.credentials?.as_bytes().to_vec()),
            SO_PASSCRED => own.wants_credentials.into(),
            SO_SNDBUF => own.send_buffer,
            SO_ACCEPTCONN => own.listening.is_some().into(),
            SO_ERROR => self.take_error(kernel)?.0.into(),
            _ => return None,
        };
        Some(value.as_bytes().to_vec())
    }

    fn set_option(&self, cx: &mut Call, (_, name): OptionName, value: &[u8]) -> Result<(), Errno> {
        match name {
            SO_PASSCRED => self.endpoint_mut(cx.kernel).wants_credentials = integer(value)? != 0,
            SO_SNDBUF | SO_SNDBUFFORCE => {
                self.endpoint_mut(cx.kernel).send_buffer = buffer_size(cx.kernel, name, value)?;
                if self.is_writable(cx.kernel) {
                    cx.kernel.notify(self.changes(), Ready::WRITE);
                }
            }
            _ => return Err(Errno::ENOPROTOOPT),
        }
        Ok(())
    }

    fn close(&self, cx: &mut Call) {
        let inboxes: Vec<_> = self.inboxes(cx.kernel).collect();
        for &inbox in &inboxes {
            let was_cut_off = cx.kernel.net.unix.unaccepted.remove(&(self.inbox, inbox)).is_some();
            Unix { inbox, ..*self }.destroy(cx.kernel, was_cut_off);
        }
        Inbox::clear_all(cx, inboxes);
    }
}
