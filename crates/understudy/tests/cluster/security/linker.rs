//! One end of a link between replicas, that can say anything.

use std::net::SocketAddr;
use std::thread;
use std::time::{Duration, Instant};

use replica_process::Header;
use wire::quic::{Introduction, Lane, Link, Socket};
use wire::tls::{Connection, Route};
use wire::{Credentials, Identity, Protocol, Role, ServiceId};

use super::doors::{Door, Kind};

const PATIENCE: Duration = Duration::from_secs(30);

pub struct Linker {
    socket: Socket,
    link: Link,
}

fn bind() -> Socket {
    Socket::bind(([0; 4], 0).into()).unwrap()
}

fn holder(door: &Door) -> Identity {
    Identity::new(Role::Node, &door.machine.to_string()).unwrap()
}

impl Linker {
    /// Opens QUIC's handshake at a replica's own port, with no introduction.
    pub fn knock(door: &Door, credentials: &Credentials) -> Self {
        let (route, protocol) = (Route::Replica(ServiceId(1)), Protocol::newest());
        Self::connect(
            bind(),
            credentials,
            Introduction { address: door.address, peer: holder(door), route, protocol, mtu: 0 },
        )
    }

    /// Greets a replica at its node's port, as a peer would. `greeting` is given the port to name.
    /// Use it from the network of the machine whose credentials these are: the link is answered only there.
    pub fn open(door: &Door, credentials: &Credentials, greeting: impl Fn(u16) -> Vec<u8>) -> Self {
        let (Kind::Node(route), socket) = (door.kind, bind()) else { panic!("{door:?} greets nobody") };
        let mut handshake = Connection::connect(credentials, door.address, holder(door), route).unwrap();
        handshake.send(greeting(socket.port().unwrap()).into());
        let answer = postcard::from_bytes(&handshake.receive_blocking(PATIENCE).unwrap()).unwrap();
        let Header::Link(answer) = answer else { panic!("{answer:?} is no greeting") };
        Self::connect(
            socket,
            credentials,
            handshake.introduce(SocketAddr::new(door.address.ip(), answer.port)).unwrap(),
        )
    }

    fn connect(socket: Socket, credentials: &Credentials, introduction: Introduction) -> Self {
        let mut link = Link::connect(Instant::now(), credentials, introduction).unwrap();
        link.transmit(Instant::now(), &socket, false);
        Self { socket, link }
    }

    /// Returns `false` if the link was ended before they were sent, as when the real peer has dialled again.
    pub fn send(mut self, frames: &[Vec<u8>]) -> bool {
        frames.iter().for_each(|frame| self.link.send(Lane::Urgent, &[frame.clone().into()]));
        let began = Instant::now();
        while self.link.backlog() > 0 || self.link.silent_since().is_some() {
            let now = Instant::now();
            while self.socket.receive(|datagrams| self.link.handle(now, datagrams)) {}
            if self.link.receive(now, drop).is_err() || now > began + PATIENCE {
                return false;
            }
            self.link.hand_over(now, usize::MAX).unwrap();
            self.link.transmit(now, &self.socket, false);
            thread::sleep(Duration::from_micros(100));
        }
        true
    }

    pub fn has_mail(&mut self) -> bool {
        let mut has_mail = false;
        self.socket.receive(|_| has_mail = true);
        has_mail
    }
}
