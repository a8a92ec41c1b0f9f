//! Who is told when a unix socket has room again.

use smallvec::SmallVec;

use super::{Unix, paired_with};
use crate::Kernel;
use crate::file::{Body, Ready};
use crate::net::Socket;
use crate::net::transport::{Kind, Transport};
use crate::wait::Channel;

impl Unix {
    pub(super) fn room(self) -> Channel {
        Channel::UnixRoom(self.inbox.0)
    }

    pub(super) fn is_writable(self, kernel: &Kernel) -> bool {
        let load = self.peer(kernel).map_or(0, |peer| peer.inbox.load(kernel));
        load <= self.endpoint(kernel).send_buffer as usize / 4
    }

    /// Tells those who send or connect to this socket that they may get further now.
    pub(super) fn announce_room(self, kernel: &mut Kernel) {
        kernel.notify(self.room(), Ready::WRITE);
        let senders = paired_with(&kernel.net.unix.senders, self.inbox).map(|inbox| Unix { inbox, ..self });
        for sender in senders.filter(|sender| sender.is_writable(kernel)).collect::<SmallVec<[Unix; 1]>>() {
            kernel.notify(sender.changes(), Ready::WRITE);
        }
        for inbox in Vec::from_iter(paired_with(&kernel.net.unix.refused, self.inbox)) {
            let sender = Unix { inbox, ..self };
            let would_answer = kernel.net.unix.all.get(&self.inbox).is_none_or(|own| own.stopped_reading);
            if would_answer || self.inbox.load(kernel) < sender.endpoint(kernel).send_buffer as usize {
                kernel.net.unix.refused.remove(&(self.inbox, inbox));
                kernel.notify(sender.changes(), Ready::WRITE);
            }
        }
    }

    /// This socket has found `receiver` full.
    pub(super) fn note_refusal(self, kernel: &mut Kernel, receiver: Unix) {
        if self.peer(kernel) != Some(receiver) {
            kernel.net.unix.refused.insert((receiver.inbox, self.inbox), ());
        }
    }

    pub(super) fn forget_refusals(self, kernel: &mut Kernel) {
        let refused = &mut kernel.net.unix.refused;
        for pair in Vec::from_iter(refused.keys().copied().filter(|&(_, sender)| sender == self.inbox)) {
            refused.remove(&pair);
        }
    }
}

impl Kernel {
    /// Has each sender that some receiver would refuse try again, and so be noted.
    pub(crate) fn presume_refused_datagrams(&mut self) {
        let receivers = self.net.unix.bound.values().filter(|it| it.kind == Kind::Datagram);
        let Some(fullest @ 1..) = receivers.map(|it| it.inbox.load(self)).max() else { return };
        let senders = self.files.open.values().filter_map(|file| match file.body {
            Body::Socket(Socket::Unix(it)) if it.kind == Kind::Datagram => Some((file.id, it)),
            _ => None,
        });
        let mut senders =
            Vec::from_iter(senders.filter(|(_, it)| it.endpoint(self).send_buffer as usize <= fullest));
        senders.sort_by_key(|(file, _)| *file);
        let noted =
            std::collections::BTreeSet::from_iter(self.net.unix.refused.keys().map(|&(_, sender)| sender));
        for (file, sender) in senders.into_iter().filter(|(_, it)| !noted.contains(&it.inbox)) {
            self.note_short_write(file);
            self.notify(sender.changes(), Ready::WRITE);
        }
    }
}
