//! How unix sockets get a peer, and how they part.

use abi::Errno;
use linux_raw_sys::net::AF_UNSPEC;

use super::{Endpoint, Inbox, Peer, Unix, name, paired_with};
use crate::Kernel;
use crate::call::{Call, Outcome, require};
use crate::file::Ready;
use crate::net::transport::{Kind, PeerCredentials, Transport, family_of};
use crate::wait::Wait;

fn callers_credentials(cx: &Call) -> PeerCredentials {
    PeerCredentials {
        pid: cx.pid.0,
        uid: cx.credentials().user.effective,
        gid: cx.credentials().group.effective,
    }
}

impl Unix {
    pub fn create_pair(cx: &mut Call, kind: Kind) -> [Unix; 2] {
        let [left, right] = [(); 2].map(|()| Unix::create(cx.kernel, kind));
        let credentials = Some(callers_credentials(cx));
        left.point_at(cx.kernel, right, credentials);
        right.point_at(cx.kernel, left, credentials);
        [left, right]
    }

    fn point_at(self, kernel: &mut Kernel, peer: Unix, credentials: Option<PeerCredentials>) {
        self.set_peer(kernel, Some(Peer { inbox: peer.inbox, name: peer.local_name(kernel), credentials }));
    }

    pub(super) fn set_peer(self, kernel: &mut Kernel, peer: Option<Peer>) {
        let new = peer.as_ref().map(|peer| peer.inbox);
        if let Some(old) = std::mem::replace(&mut self.endpoint_mut(kernel).peer, peer) {
            kernel.net.unix.senders.remove(&(old.inbox, self.inbox));
        }
        if let Some(new) = new {
            kernel.net.unix.senders.insert((new, self.inbox), ());
        }
    }

    /// `connect` on a datagram socket.
    pub(super) fn choose_peer(self, cx: &mut Call, name: &[u8]) -> Result<(), Errno> {
        let (had_peer, old) = (self.endpoint(cx.kernel).peer.is_some(), self.peer(cx.kernel));
        if family_of(name)? == AF_UNSPEC {
            self.set_peer(cx.kernel, None);
        } else {
            self.bind_for_credentials(cx)?;
            let peer = name::find(cx, self.kind, name)?;
            peer.check_admits(cx.kernel, self)?;
            self.point_at(cx.kernel, peer, None);
        }
        let has_parted = had_peer && (old.is_none() || old != self.peer(cx.kernel));
        if has_parted && !self.inbox.is_empty(cx.kernel) {
            // What the old peer has sent is lost, and it is told so if it counts on this socket.
            if let Some(old) = old.filter(|old| old.peer(cx.kernel) == Some(self)) {
                old.endpoint_mut(cx.kernel).error = Some(Errno::ECONNRESET);
                cx.kernel.notify(old.changes(), Ready::ERROR);
            }
            Inbox::clear_all(cx, [self.inbox]);
            self.announce_room(cx.kernel);
        }
        cx.kernel.notify(self.changes(), Ready::WRITE);
        Ok(())
    }

    pub(super) fn start_listening(self, cx: &mut Call, backlog: u32) -> Result<(), Errno> {
        require(self.kind != Kind::Datagram, Errno::EOPNOTSUPP)?;
        let own = self.endpoint(cx.kernel);
        require(own.binding.is_some() && own.peer.is_none(), Errno::EINVAL)?;
        self.endpoint_mut(cx.kernel).listening = Some((backlog, callers_credentials(cx)));
        self.announce_room(cx.kernel);
        Ok(())
    }

    /// The connection works from here on, before it is accepted.
    pub(super) fn call_listener(self, cx: &mut Call, name: &[u8]) -> Outcome<()> {
        self.bind_for_credentials(cx)?;
        let listener = name::find(cx, self.kind, name)?;
        let model = listener.endpoint(cx.kernel).clone();
        let (backlog, owner) =
            model.listening.filter(|_| !model.stopped_reading).ok_or(Errno::ECONNREFUSED)?;
        require(self.endpoint(cx.kernel).peer.is_none(), Errno::EISCONN)?;
        require(self.endpoint(cx.kernel).listening.is_none(), Errno::EINVAL)?;
        if paired_with(&cx.kernel.net.unix.unaccepted, listener.inbox).count() > backlog as usize {
            return Wait::on(listener.room()).block();
        }
        cx.check_room_for_file(cx.kernel.net.unix.unaccepted.len())?;

        let (server, caller) = (Unix::create(cx.kernel, self.kind), callers_credentials(cx));
        *server.endpoint_mut(cx.kernel) =
            Endpoint { binding: None, listening: None, stopped_writing: false, ..model };
        server.point_at(cx.kernel, self, Some(caller));
        self.point_at(cx.kernel, server, Some(owner));
        cx.kernel.net.unix.unaccepted.insert((listener.inbox, server.inbox), ());
        cx.kernel.notify(listener.changes(), Ready::READ);
        cx.kernel.notify(self.changes(), Ready::WRITE);
        Ok(())
    }

    pub(super) fn take_connection(self, kernel: &mut Kernel) -> Outcome<Unix> {
        require(self.kind != Kind::Datagram, Errno::EOPNOTSUPP)?;
        let Some(inbox) = paired_with(&kernel.net.unix.unaccepted, self.inbox).next() else {
            let own = self.endpoint(kernel);
            require(own.listening.is_some() && !own.stopped_reading, Errno::EINVAL)?;
            return self.wait_for(Ready::READ).block();
        };
        kernel.net.unix.unaccepted.remove(&(self.inbox, inbox));
        self.announce_room(kernel);
        Ok(Unix { inbox, ..self })
    }

    pub(super) fn stop(self, kernel: &mut Kernel, reading: bool, writing: bool, signalled: Ready) {
        let own = self.endpoint_mut(kernel);
        own.stopped_reading |= reading;
        own.stopped_writing |= writing;
        kernel.notify_with_signal(self.changes(), Ready::all(), signalled);
        kernel.notify(self.room(), Ready::WRITE);
    }

    /// Removes all but the inbox. A peer is reset if it was `cut_off`, or if its data goes unread.
    pub(super) fn destroy(self, kernel: &mut Kernel, cut_off: bool) {
        if let Some(peer) = self.peer(kernel).filter(|_| self.kind != Kind::Datagram) {
            if cut_off || !self.inbox.is_empty(kernel) {
                peer.endpoint_mut(kernel).error = Some(Errno::ECONNRESET);
            }
            peer.stop(kernel, true, true, Ready::HANG_UP);
        }
        self.set_peer(kernel, None);
        self.forget_refusals(kernel);
        self.inbox.set_stamping(kernel, false);
        if let Some(binding) = kernel.net.unix.all.remove(&self.inbox).and_then(|own| own.binding) {
            kernel.net.unix.bound.remove(&binding);
        }
        self.announce_room(kernel);
    }
}
