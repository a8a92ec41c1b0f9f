//! Clients that can present any credentials or none, and say anything. Use them from the clients' network.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustls::{ClientConfig, ClientConnection, RootCertStore};
use wire::tls::Route;
use wire::tunnel::{Tunnel, ticket};
use wire::{Authority, Credentials, Identity, Revoked, Role, ServiceId};

use super::doors::{Door, Kind};
use crate::harness::{TestCluster, uninterrupted};

const PATIENCE: Duration = Duration::from_secs(30);
/// The length, version and route that a node sends to anyone of its cluster.
const HELLO: usize = 4 + 4 + Route::SIZE;

/// New credentials from the cluster's own authority.
pub fn issue(cluster: &TestCluster, role: Role) -> Credentials {
    let authority = Authority::open(&cluster.lab.home().path().join("authority")).unwrap();
    let address = lab::dev::Machine::Clients.address().into();
    authority.issue(Identity::new(role, "visitor").unwrap(), &[address]).unwrap()
}

/// What a node gives to its replica of a service.
pub fn as_replica(node: &Credentials, service: ServiceId) -> Credentials {
    node.delegate(service).unwrap().into_credentials(Revoked::default()).unwrap()
}

pub fn frame(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes()[..], body].concat()
}

/// What comes before TLS.
pub fn preamble(door: &Door) -> Vec<u8> {
    if let Kind::Node(route) = door.kind { route.encode().to_vec() } else { Vec::new() }
}

fn connect(door: &Door) -> TcpStream {
    let stream = TcpStream::connect(door.address).unwrap();
    stream.set_nodelay(true).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    stream
}

/// Sends bytes as they are, and waits until the other end hangs up.
pub fn shout(door: &Door, bytes: &[u8]) {
    let mut stream = connect(door);
    let _ = stream.write_all(bytes).and_then(|()| stream.shutdown(Shutdown::Write));
    let ending = stream.read_to_end(&mut Vec::new());
    assert!(
        !ending.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock),
        "{door:?} did not hang up"
    );
}

pub struct Visit {
    /// Whether anything came back through TLS, beyond a node's hello.
    pub answered: bool,
    /// All that was sent, as an eavesdropper would have it.
    pub recording: Vec<u8>,
}

struct Recorder(TcpStream, Vec<u8>);

impl Read for Recorder {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.0.read(into)
    }
}

impl Write for Recorder {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes).inspect(|written| self.1.extend(&bytes[..*written]))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Says `request` through TLS, and waits for an answer or the end. It trusts the cluster whoever issued
/// `credentials`, so only the server can refuse.
pub fn visit(cluster: &TestCluster, door: &Door, credentials: Option<&Credentials>, request: &[u8]) -> Visit {
    let judge = match door.kind {
        Kind::Node(Route::Replica(service)) => as_replica(&issue(cluster, Role::Node), service),
        _ => issue(cluster, Role::Admin),
    };
    let mut config = ClientConfig::clone(&judge.client_config());
    let anonymous = ClientConfig::builder_with_provider(config.crypto_provider().clone());
    let anonymous = anonymous.with_safe_default_protocol_versions().unwrap();
    let anonymous = Arc::new(anonymous.with_root_certificates(RootCertStore::empty()).with_no_client_auth());
    config.client_auth_cert_resolver =
        credentials.map_or(anonymous, Credentials::client_config).client_auth_cert_resolver.clone();
    let server = Identity::new(door.role(), &door.machine.to_string()).unwrap();
    let mut tls = ClientConnection::new(Arc::new(config), server.server_name()).unwrap();

    let (mut socket, preamble) = (Recorder(connect(door), Vec::new()), preamble(door));
    socket.write_all(&preamble).unwrap();
    let (hello, mut answer) = match door.kind {
        Kind::Node(_) => (
            frame(&[&wire::Protocol::newest().version.to_le_bytes()[..], &preamble].concat()),
            vec![0; HELLO + 1],
        ),
        _ => (Vec::new(), vec![0]),
    };
    let mut stream = rustls::Stream::new(&mut tls, &mut socket);
    let outcome =
        stream.write_all(&[&hello[..], request].concat()).and_then(|()| stream.read_exact(&mut answer));
    assert!(
        !outcome.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock),
        "{door:?} did not hang up"
    );
    Visit { answered: outcome.is_ok(), recording: socket.1 }
}

/// One end of a tunnel, which keeps what it sends.
pub struct Tunneller {
    pub socket: UdpSocket,
    pub sent: Vec<Vec<u8>>,
    tunnel: Tunnel,
    session: Option<ticket::Session>,
    to: SocketAddr,
}

impl Tunneller {
    /// Sends the opening of a handshake.
    pub fn knock(to: SocketAddr, credentials: &Credentials) -> Self {
        let socket = UdpSocket::bind("0.0.0.0:0").unwrap();
        socket.connect(to).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        let mut tunnel = Tunnel::new(credentials.clone(), &Role::ALL).unwrap();
        tunnel.prepare(Instant::now(), to);
        let mut tunneller = Self { socket, sent: Vec::new(), tunnel, session: None, to };
        tunneller.flush();
        tunneller
    }

    pub fn open(to: SocketAddr, credentials: &Credentials) -> Self {
        let (mut tunneller, mut reply) = (Self::knock(to, credentials), [0; 2000]);
        while !tunneller.tunnel.is_open(to) {
            let length = uninterrupted(|| tunneller.socket.recv(&mut reply)).unwrap();
            tunneller.tunnel.handle(Instant::now(), to, &reply[..length], |_, _| {});
            tunneller.flush();
        }
        tunneller
    }

    /// Speaks to a gateway as a replica of a service, or to a node's first replica as a gateway.
    pub fn with_ticket(to: SocketAddr, credentials: &Credentials, service: &control::fleet::Service) -> Self {
        let role = credentials.identity().role();
        let daemon = if role == Role::Gateway { SocketAddr::new(to.ip(), 7400) } else { to };
        let mut tunneller = Self::open(daemon, credentials);
        let holder = ticket::Holder { service: service.id, lane: ticket::lane(service.address), number: 1 };
        let ticket = tunneller.tunnel.poll_master().unwrap().ticket(holder);
        tunneller.session = Some(ticket::Session::new(&ticket, role));
        tunneller.socket.connect(to).unwrap();
        tunneller
    }

    pub fn send(&mut self, message: &[u8]) {
        match &mut self.session {
            Some(session) => session.queue(message),
            None => self.tunnel.send(Instant::now(), self.to, message),
        }
        self.flush();
    }

    pub fn has_mail(&self) -> bool {
        self.socket.set_nonblocking(true).unwrap();
        uninterrupted(|| self.socket.recv(&mut [0])).is_ok()
    }

    fn flush(&mut self) {
        let mut under_ticket = None;
        self.session.iter_mut().for_each(|it| it.seal(|sealed| under_ticket = Some(sealed.to_vec())));
        for datagram in std::iter::from_fn(|| Some(self.tunnel.poll_transmit()?.1)).chain(under_ticket) {
            self.socket.send(&datagram).unwrap();
            self.sent.push(datagram);
        }
    }
}
