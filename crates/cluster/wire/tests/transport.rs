//! Who gets through TLS and the tunnel, and who doesn't.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use rand::{Rng, RngCore, SeedableRng};
use wire::tls::{Connection, Error, Route};
use wire::tunnel::{KEY_LIFETIME, MAX_DATAGRAM, MAX_MESSAGE, Tunnel, ticket};
use wire::{Authority, Credentials, CredentialsError, Identity, Role};

const PATIENCE: Duration = Duration::from_secs(30);

fn node(name: &str) -> Identity {
    Identity::new(Role::Node, name).unwrap()
}

fn issue(authority: &Authority, role: Role, name: &str) -> Credentials {
    authority.issue(Identity::new(role, name).unwrap(), &[]).unwrap()
}

#[test]
fn credentials_are_private_and_survive_adding_a_holder() {
    let folder = tempfile::tempdir().unwrap();
    for name in ["n1", "n2"] {
        let issued = Authority::open(folder.path()).unwrap().issue(node(name), &[]).unwrap();
        issued.save(&folder.path().join(format!("node-{name}"))).unwrap();
    }
    let [first, second] =
        ["node-n1", "node-n2"].map(|name| Credentials::load(&folder.path().join(name)).unwrap());
    assert_eq!(second.identity(), node("n2"));
    assert_eq!(first.authority_pem(), second.authority_pem());

    std::fs::set_permissions(folder.path().join("node-n1/key.pem"), PermissionsExt::from_mode(0o644))
        .unwrap();
    assert!(matches!(Credentials::load(&folder.path().join("node-n1")), Err(CredentialsError::Exposed(_))));
}

#[test]
fn a_list_of_the_revoked_that_cannot_be_read_clears_nobody() {
    let folder = tempfile::tempdir().unwrap();
    issue(&Authority::generate().unwrap(), Role::Node, "n1").save(folder.path()).unwrap();
    let (file, load) = (folder.path().join("revoked"), || Credentials::load(folder.path()));
    std::fs::write(&file, [node("n2").dns_name().as_bytes(), b"\n\xff"].concat()).unwrap();
    assert!(matches!(load(), Err(CredentialsError::File { .. })));

    // As release 0.2 wrote it.
    std::fs::write(&file, format!("\n{}", node("n2").dns_name())).unwrap();
    let list = load().unwrap().revoked().clone();
    list.extend([(node("n4"), None)]);
    list.save().unwrap();
    let flipped = std::fs::read_to_string(&file).unwrap().replace("n2.", "n3.");
    std::fs::write(&file, &flipped).unwrap();
    let list = load().unwrap().revoked().clone();
    assert_eq!(["n2", "n3", "n4"].map(|it| list.contains(node(it))), [true, false, true]);
    std::fs::write(file.with_extension("copy"), flipped).unwrap();
    assert!(matches!(load(), Err(CredentialsError::File { .. })));
}

#[test]
fn a_list_of_the_revoked_that_was_emptied_clears_nobody() {
    let folder = tempfile::tempdir().unwrap();
    issue(&Authority::generate().unwrap(), Role::Node, "n1").save(folder.path()).unwrap();
    let (file, load) = (folder.path().join("revoked"), || Credentials::load(folder.path()));
    // As release 0.2 left it.
    std::fs::write(&file, "").unwrap();
    let list = load().unwrap().revoked().clone();
    list.extend([(node("n2"), None)]);
    list.save().unwrap();
    std::fs::write(&file, "").unwrap();
    assert!(load().unwrap().revoked().contains(node("n2")));
    std::fs::write(file.with_extension("copy"), "").unwrap();
    assert!(matches!(load(), Err(CredentialsError::File { .. })));
}

#[test]
fn a_revoked_name_that_the_last_release_appends_to_a_saved_list_counts() {
    let folder = tempfile::tempdir().unwrap();
    issue(&Authority::generate().unwrap(), Role::Node, "n1").save(folder.path()).unwrap();
    let (file, load) = (folder.path().join("revoked"), || Credentials::load(folder.path()).unwrap());
    let list = load().revoked().clone();
    list.extend([(node("n2"), None)]);
    list.save().unwrap();
    let appended = format!("{}\n{}", std::fs::read_to_string(&file).unwrap(), node("n4").dns_name());
    std::fs::write(&file, appended).unwrap();
    assert_eq!(["n2", "n4"].map(|it| load().revoked().contains(node(it))), [true; 2]);
}

#[test]
fn only_a_control_daemon_of_the_cluster_can_sign_a_revocation() {
    let (authority, other) = (Authority::generate().unwrap(), Authority::generate().unwrap());
    let judge = issue(&authority, Role::Control, "c1");
    let counts = |issuer, role, named| {
        judge
            .can_trace_revocation(node("n2"), &issue(issuer, role, "x").sign_revocation(node(named)).unwrap())
    };
    assert!(counts(&authority, Role::Control, "n2") && !counts(&authority, Role::Control, "n3"));
    assert!(!counts(&authority, Role::Node, "n2") && !counts(&other, Role::Control, "n2"));
}

#[test]
fn a_revocation_ends_an_open_connection() {
    let authority = Authority::generate().unwrap();
    let ((address, _server), own) = (echo_server(&authority), issue(&authority, Role::Node, "n2"));
    let mut client = Connection::connect(&own, address, node("n1"), Route::Daemon).unwrap();
    let mut echo = || {
        client.send(Bytes::from_static(b"frame"));
        client.receive_blocking(PATIENCE)
    };
    echo().unwrap();
    own.revoked().extend([(node("n1"), None)]);
    assert!(matches!(echo(), Err(Error::Forbidden(_))));
}

#[test]
fn a_revocation_ends_a_tunnels_sessions() {
    let (authority, now) = (Authority::generate().unwrap(), Instant::now());
    let (own, address) = (issue(&authority, Role::Node, "n1"), SocketAddr::from(([127, 0, 0, 1], 1)));
    let [mut near, mut far] =
        [own.clone(), issue(&authority, Role::Node, "n2")].map(|it| Tunnel::new(it, &[Role::Node]).unwrap());
    let mut is_heard = || {
        let mut is_heard = false;
        far.send(now, address, b"message");
        for _ in 0..4 {
            while let Some((_, datagram)) = far.poll_transmit() {
                near.handle(now, address, &datagram, |_, _| is_heard = true);
            }
            while let Some((_, datagram)) = near.poll_transmit() {
                far.handle(now, address, &datagram, |_, _| {});
            }
        }
        is_heard
    };
    assert!(is_heard());
    own.revoked().extend([(node("n2"), None)]);
    assert!(!is_heard());
}

#[test]
fn an_expired_certificate_says_so() {
    let expiry = SystemTime::now() - Duration::from_secs(60);
    let expired = Authority::generate().unwrap().issue_until(node("n1"), &[], expiry);
    assert!(matches!(expired, Err(CredentialsError::Expired { days: 0 })));
}

/// Serves one connection as `n1`: echoes frames, and ends with the error that closed it.
fn echo_server(authority: &Authority) -> (SocketAddr, thread::JoinHandle<Error>) {
    let (listener, credentials) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), issue(authority, Role::Node, "n1"));
    let address = listener.local_addr().unwrap();
    let serve = move || {
        let (mut socket, mut route) = (listener.accept().unwrap().0, [0; Route::SIZE]);
        socket.read_exact(&mut route).unwrap();
        let route = Route::decode(&route).unwrap();
        let mut connection = Connection::accept(&credentials, socket, route, &[Role::Node]).unwrap();
        loop {
            match connection.receive_blocking(PATIENCE) {
                Ok(frame) => connection.send(frame),
                Err(error) => return error,
            }
            connection.flush().unwrap();
        }
    };
    (address, thread::spawn(serve))
}

#[test]
fn frames_of_every_size_arrive_whole_and_in_order() {
    let authority = Authority::generate().unwrap();
    let (address, _server) = echo_server(&authority);
    let mut client =
        Connection::connect(&issue(&authority, Role::Node, "n2"), address, node("n1"), Route::Daemon)
            .unwrap();
    let frames = [0, 1, 4095, 16384, 65537, 20 << 20, 3].map(|size| {
        let mut frame = vec![0; size];
        rand::rng().fill_bytes(&mut frame);
        Bytes::from(frame)
    });
    for frame in &frames {
        client.send_parts(&[frame.slice(..frame.len() / 3), frame.slice(frame.len() / 3..)]);
    }
    for frame in &frames {
        assert!(client.receive_blocking(PATIENCE).unwrap() == frame);
    }
    assert_eq!(client.peer(), Some(node("n1")));
}

#[test]
fn tls_turns_away_the_wrong_cluster_role_or_name() {
    let (authority, other) = (Authority::generate().unwrap(), Authority::generate().unwrap());
    let attempts =
        [(&other, Role::Node, "n1"), (&authority, Role::Gateway, "n1"), (&authority, Role::Node, "n9")];
    for (issuer, role, expected) in attempts {
        let (address, server) = echo_server(&authority);
        let mut client =
            Connection::connect(&issue(issuer, role, "x"), address, node(expected), Route::Daemon).unwrap();
        client.send(Bytes::from_static(b"let me in"));
        assert!(client.receive_blocking(PATIENCE).is_err());
        assert!(server.join().unwrap().is_rejection());
    }
}

/// Sends raw frames as a genuine node, and returns the server's verdict.
fn verdict_on(plaintext: &[u8]) -> Error {
    let authority = Authority::generate().unwrap();
    let (address, server) = echo_server(&authority);
    let mut socket = TcpStream::connect(address).unwrap();
    socket.write_all(&Route::Daemon.encode()).unwrap();
    let config = issue(&authority, Role::Node, "n2").client_config();
    let mut tls = rustls::ClientConnection::new(config, node("n1").server_name()).unwrap();
    rustls::Stream::new(&mut tls, &mut socket).write_all(plaintext).unwrap();
    server.join().unwrap()
}

#[test]
fn a_handshake_agrees_on_x25519_at_the_first_try() {
    let authority = Authority::generate().unwrap();
    let (address, _server) = echo_server(&authority);
    let mut socket = TcpStream::connect(address).unwrap();
    socket.write_all(&Route::Daemon.encode()).unwrap();
    let config = issue(&authority, Role::Node, "n2").client_config();
    let mut tls = rustls::ClientConnection::new(config, node("n1").server_name()).unwrap();
    tls.complete_io(&mut socket).unwrap();
    assert_eq!(tls.negotiated_key_exchange_group().unwrap().name(), rustls::NamedGroup::X25519);
    assert_eq!(tls.handshake_kind(), Some(rustls::HandshakeKind::Full));
}

fn hello(version: u32) -> Vec<u8> {
    [&20u32.to_le_bytes()[..], &version.to_le_bytes(), &Route::Daemon.encode()].concat()
}

#[test]
fn another_version_is_turned_away_by_name() {
    assert!(verdict_on(&hello(999)).to_string().starts_with("node n2 speaks protocol version 999"));
}

#[test]
fn an_oversized_frame_is_rejected() {
    assert!(matches!(
        verdict_on(&[hello(wire::Protocol::newest().version), vec![0xff; 4]].concat()),
        Error::Oversized(_)
    ));
}

/// Two tunnels on a perfect network that records everything.
struct Pair {
    ends: [Tunnel; 2],
    now: Instant,
    recorded: Vec<(usize, Vec<u8>)>,
    delivered: Vec<(Identity, Vec<u8>)>,
}

fn address(end: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], end as u16 + 1))
}

fn tunnel(authority: &Authority, role: Role, name: &str) -> Tunnel {
    Tunnel::new(issue(authority, role, name), &[Role::Node]).unwrap()
}

impl Pair {
    fn new(authority: &Authority) -> Self {
        let ends = ["n0", "n1"].map(|name| tunnel(authority, Role::Node, name));
        Self { ends, now: Instant::now(), recorded: Vec::new(), delivered: Vec::new() }
    }

    fn send(&mut self, from: usize, message: &[u8]) {
        self.now += Duration::from_millis(100);
        self.ends[from].send(self.now, address(1 - from), message);
    }

    fn inject(&mut self, to: usize, datagram: &[u8]) {
        let deliver = |sender: &wire::tunnel::Sender, message: &[u8]| {
            self.delivered.push((sender.identity, message.to_vec()))
        };
        self.ends[to].handle(self.now, address(1 - to), datagram, deliver);
    }

    /// Carries datagrams until there are none, and returns the messages that came out.
    fn settle(&mut self) -> Vec<(Identity, Vec<u8>)> {
        while let Some((to, datagram)) =
            (0..2).find_map(|end| Some((1 - end, self.ends[end].poll_transmit()?.1)))
        {
            assert!(datagram.len() <= MAX_DATAGRAM);
            self.inject(to, &datagram);
            self.recorded.push((to, datagram));
        }
        std::mem::take(&mut self.delivered)
    }

    fn replay(&mut self) -> Vec<(Identity, Vec<u8>)> {
        for (to, datagram) in self.recorded.clone() {
            self.inject(to, &datagram);
        }
        self.settle()
    }
}

#[test]
fn both_ends_may_open_at_once_and_messages_share_datagrams() {
    let mut pair = Pair::new(&Authority::generate().unwrap());
    pair.send(0, b"ping");
    pair.send(1, &[7; MAX_MESSAGE]);
    let delivered = pair.settle();
    assert!(delivered.contains(&(node("n0"), b"ping".to_vec())));
    assert!(delivered.contains(&(node("n1"), vec![7; MAX_MESSAGE])));

    pair.recorded.clear();
    (0..10).for_each(|_| pair.send(0, &[1; 100]));
    assert_eq!((pair.settle().len(), pair.recorded.len()), (10, 1));
}

#[test]
fn nothing_recorded_is_delivered_again_even_after_a_restart() {
    let authority = Authority::generate().unwrap();
    let mut pair = Pair::new(&authority);
    pair.send(0, b"once");
    assert_eq!(pair.settle().len(), 1);
    assert_eq!(pair.replay(), []);
    for restarted in [1, 0] {
        pair.ends[restarted] = tunnel(&authority, Role::Node, "again");
        assert_eq!(pair.replay(), []);
    }
}

#[test]
fn a_restarted_peer_is_reached_again_after_one_lost_datagram() {
    let authority = Authority::generate().unwrap();
    let mut pair = Pair::new(&authority);
    pair.send(0, b"before");
    pair.settle();
    pair.ends[1] = tunnel(&authority, Role::Node, "n1");
    pair.send(0, b"lost");
    assert_eq!(pair.settle(), []);
    pair.send(0, b"after");
    assert_eq!(pair.settle(), [(node("n0"), b"after".to_vec())]);
}

#[test]
fn the_tunnel_turns_away_the_wrong_cluster_or_role() {
    let (authority, other) = (Authority::generate().unwrap(), Authority::generate().unwrap());
    for stranger in [tunnel(&other, Role::Node, "n0"), tunnel(&authority, Role::Admin, "n0")] {
        let mut pair = Pair::new(&authority);
        pair.ends[0] = stranger;
        pair.send(0, b"let me in");
        assert_eq!((pair.settle(), pair.ends[1].rejected()), (vec![], 1));
    }
}

#[test]
fn replayed_openings_cause_few_handshakes_and_keep_nobody_out() {
    let authority = Authority::generate().unwrap();
    let mut pair = Pair::new(&authority);
    pair.send(0, b"first");
    pair.settle();
    let opening = pair.recorded[0].1.clone();
    let flood = |pair: &mut Pair, opening: &[u8]| {
        (0..5000).for_each(|_| pair.inject(1, opening));
        let answers = std::iter::from_fn(|| pair.ends[1].poll_transmit());
        answers.filter(|(_, answer)| answer.len() > opening.len() / 4).count()
    };
    assert!(flood(&mut pair, &opening) < 100);

    pair.ends[0] = tunnel(&authority, Role::Node, "n0");
    pair.recorded.clear();
    pair.ends[0].send(pair.now, address(1), b"second");
    assert_eq!(pair.settle(), [(node("n0"), b"second".to_vec())]);
    let with_cookie = pair.recorded[2].1.clone();
    assert_eq!(flood(&mut pair, &with_cookie), 0);
}

#[test]
fn keys_are_replaced_with_age_and_old_ones_refused() {
    let mut pair = Pair::new(&Authority::generate().unwrap());
    pair.send(0, b"first");
    pair.settle();
    pair.send(0, b"held back");
    let held_back = pair.ends[0].poll_transmit().unwrap().1;
    for _ in 0..10 {
        pair.now += KEY_LIFETIME / 8;
        pair.send(0, b"steady");
        assert_eq!(pair.settle().len(), 1);
    }
    pair.inject(1, &held_back);
    assert_eq!(pair.settle(), []);
}

#[test]
fn a_ticket_carries_trains_once_and_for_its_holder_only() {
    let authority = Authority::generate().unwrap();
    let mut pair = Pair::new(&authority);
    pair.ends[0] = Tunnel::new(issue(&authority, Role::Node, "n0"), &[Role::Gateway]).unwrap();
    pair.ends[1] = tunnel(&authority, Role::Gateway, "g1");
    pair.ends[0].prepare(pair.now, address(1));
    pair.settle();
    let [at_node, at_gateway] = pair.ends.each_mut().map(|end| end.poll_master().unwrap());
    let holder = ticket::Holder { service: wire::ServiceId(7), lane: 5, number: 1 };
    let mut replica = ticket::Session::new(&at_node.ticket(holder), Role::Node);
    let mut gateway = ticket::Session::new(&at_gateway.ticket(holder), Role::Gateway);

    let messages = Vec::from_iter((1..=ticket::MAX_MESSAGE).map(|length| vec![length as u8; length]));
    messages.iter().for_each(|message| replica.queue(message));
    let (mut train, mut heard) = (Vec::new(), Vec::new());
    replica.seal(|sealed| train = sealed.to_vec());
    for datagram in train.chunks(MAX_DATAGRAM).chain(train.chunks(MAX_DATAGRAM)) {
        assert_eq!(ticket::named_by(datagram), Some((at_gateway.id, holder)));
        gateway.open(&mut datagram.to_vec(), |message| heard.push(message.to_vec()));
        assert_eq!(replica.open(&mut datagram.to_vec(), |_| {}), None, "it was reflected");
    }
    assert_eq!(heard, messages);

    let mut forged = train[..MAX_DATAGRAM].to_vec();
    forged[9] += 1;
    let other = at_gateway.ticket(ticket::named_by(&forged).unwrap().1);
    assert_eq!(ticket::Session::new(&other, Role::Gateway).open(&mut forged, |_| {}), None);
}

#[test]
fn damaged_datagrams_deliver_nothing_and_break_nothing() {
    let mut pair = Pair::new(&Authority::generate().unwrap());
    let mut random = rand::rngs::StdRng::seed_from_u64(2);
    pair.send(0, b"before");
    pair.settle();
    pair.send(0, b"held back");
    let mut samples = pair.recorded.clone();
    samples.push((1, pair.ends[0].poll_transmit().unwrap().1));
    for _ in 0..5000 {
        let (to, mut datagram) = samples[random.random_range(0..samples.len())].clone();
        let place = random.random_range(0..datagram.len());
        if random.random() {
            datagram[place] ^= 1 << random.random_range(0..8);
        } else {
            datagram.truncate(place);
        }
        pair.inject(to, &datagram);
    }
    assert_eq!(pair.settle(), []);
    pair.send(0, b"after");
    assert_eq!(pair.settle(), [(node("n0"), b"after".to_vec())]);
}
