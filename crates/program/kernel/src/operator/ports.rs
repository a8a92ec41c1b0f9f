//! The ports at which the program serves. Those of operators' commands and of checks are told apart.

use std::collections::BTreeSet;

use operations::{Event, MAX_LISTED, NamedPorts};
use tcp::{Protocol, SocketId};

use crate::Kernel;
use crate::file::{Body, Descriptors};
use crate::net::Socket;

impl Kernel {
    /// A primary of release 0.2 has kept no list of them.
    pub(crate) fn retell_udp_ports(&mut self) {
        let [.., named] = self.port_events();
        if matches!(&named, Event::Named(ports) if !ports.udp.is_empty()) {
            self.operator.events.push(named);
        }
    }

    pub(super) fn port_events(&self) -> [Event; 3] {
        let (foreign, stack) = (self.outsiders_sockets(), &self.net.stack);
        let list = |outsiders: bool, ports: &mut dyn Iterator<Item = (SocketId, u16)>| {
            let theirs = ports.filter(|(id, _)| foreign.contains(id) == outsiders).map(|(_, port)| port);
            Vec::from_iter(BTreeSet::from_iter(theirs).into_iter().take(MAX_LISTED))
        };
        let [tcp, udp] = [Protocol::Tcp, Protocol::Udp].map(|it| list(false, &mut stack.named_ports(it)));
        [
            Event::OutsidersListening(list(true, &mut stack.listeners())),
            Event::Listening(list(false, &mut stack.listeners())),
            Event::Named(NamedPorts { tcp, udp }),
        ]
    }

    /// Those that no process of the program has too.
    pub(super) fn outsiders_sockets(&self) -> BTreeSet<SocketId> {
        let held_by = |outsiders: bool| {
            let threads = self.tasks.threads.values().filter(|it| self.is_outsider(it.pid) == outsiders);
            let tables = BTreeSet::from_iter(threads.map(|thread| thread.files));
            let descriptors =
                tables.into_iter().flat_map(|it| self.files.descriptors.list(it, Descriptors::ALL));
            BTreeSet::from_iter(descriptors.filter_map(|(_, it)| match self.files.open[it.file].body {
                Body::Socket(Socket::Inet(socket)) => Some(socket.id),
                _ => None,
            }))
        };
        let theirs = held_by(true);
        if theirs.is_empty() { theirs } else { &theirs - &held_by(false) }
    }
}
