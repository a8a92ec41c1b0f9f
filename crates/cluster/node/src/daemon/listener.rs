//! The node's TCP port: reads each connection's route, and passes the socket to whoever it is for.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use mio::net::{TcpListener, TcpStream};
use mio::{Events, Interest, Poll, Token};
use wire::tls::Route;

use super::{Daemon, blobs};

const LISTENER: Token = Token(0);
/// Connections that have not yet said where they go. The oldest gives way, so silent ones block nobody.
const MAX_ARRIVALS: usize = 256;
/// How soon to accept again after running out of descriptors.
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

struct Arrival {
    socket: TcpStream,
    route: [u8; Route::SIZE],
    read: usize,
}

struct Listener {
    daemon: Arc<Daemon>,
    poll: Poll,
    socket: TcpListener,
    arrivals: BTreeMap<Token, Arrival>,
    last_token: Token,
}

pub(super) fn start(daemon: Arc<Daemon>) -> io::Result<()> {
    let (poll, mut socket) = (Poll::new()?, TcpListener::bind(daemon.config.listen)?);
    poll.registry().register(&mut socket, LISTENER, Interest::READABLE)?;
    let listener = Listener { daemon, poll, socket, arrivals: BTreeMap::new(), last_token: LISTENER };
    thread::Builder::new().name("listener".into()).spawn(|| listener.run()).map(drop)
}

impl Listener {
    fn run(mut self) {
        let mut events = Events::with_capacity(64);
        loop {
            let Err(stop) = self.accept_all();
            let timeout = (stop.kind() != io::ErrorKind::WouldBlock).then_some(ACCEPT_RETRY);
            if self.poll.poll(&mut events, timeout).is_ok() {
                events.iter().for_each(|event| self.read_route(event.token()));
            }
        }
    }

    fn accept_all(&mut self) -> io::Result<std::convert::Infallible> {
        loop {
            let (mut socket, _) = self.socket.accept()?;
            self.last_token.0 += 1;
            self.poll.registry().register(&mut socket, self.last_token, Interest::READABLE)?;
            self.arrivals.insert(self.last_token, Arrival { socket, route: [0; Route::SIZE], read: 0 });
            self.read_route(self.last_token);
            if self.arrivals.len() > MAX_ARRIVALS {
                self.arrivals.pop_first();
                self.daemon.count_rejections(1);
            }
        }
    }

    fn read_route(&mut self, token: Token) {
        let Some(mut arrival) = self.arrivals.remove(&token) else { return };
        while arrival.read < Route::SIZE {
            match arrival.socket.read(&mut arrival.route[arrival.read..]) {
                Ok(count @ 1..) => arrival.read += count,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.arrivals.insert(token, arrival);
                    return;
                }
                Ok(0) | Err(_) => return self.daemon.count_rejections(1),
            }
        }
        // Otherwise events would keep coming here for as long as the next owner has the socket open.
        let _ = self.poll.registry().deregister(&mut arrival.socket);
        match Route::decode(&arrival.route) {
            Some(Route::Daemon) => blobs::serve(self.daemon.clone(), arrival.socket.into()),
            Some(Route::Replica(service)) => {
                // A peer often hears of a new service before this node does, and tries again.
                if let Ok(hosted) = self.daemon.hosted(service) {
                    hosted.hand_over(arrival.socket.into());
                }
            }
            None => self.daemon.count_rejections(1),
        }
    }
}
