//! Each port is attacked with no credentials, another cluster's, the wrong role's, recordings and garbage.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Read;
use std::net::{IpAddr, TcpStream, UdpSocket};
use std::path::Path;
use std::time::Instant;

use control::health::State;
use image::BlobStore;
use lab::dev::Layout;
use rand::rngs::StdRng;
use rand::{Rng, RngCore, SeedableRng};
use socket2::{Domain, Socket, Type};
use wire::tls::Route;
use wire::{Authority, Credentials, Identity, Role};

use super::doors::{Door, Kind, credentials_of};
use super::linker::Linker;
use super::visitor::{self, Tunneller, frame, issue, shout, visit};
use crate::harness::{
    PATIENCE, TestCluster, UNDERSTUDY, assert_unharmed, await_value, light_load, machine, uninterrupted,
};

/// etcd logs only a hundred like events in a second, and its log is its count.
const ROUNDS: u64 = 12;
const MUTATIONS: usize = 30;

#[test]
fn every_port_turns_strangers_away_and_counts_them() {
    let cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    let load = cluster.load(&[cluster.run_dispatch("depot", "", "--heap 4M")], light_load());
    let (before, doors) = (cluster.status("depot"), Door::all(&cluster));
    let processes = || BTreeSet::from_iter(doors.iter().flat_map(|door| cluster.lab.processes(door.machine)));
    let at_first = processes();
    assert_eq!(doors.len(), 3 * 7 + 2 * 3 + 3 * 2 + 3 * 2, "{doors:#?}");

    let mut siege =
        Siege { cluster: &cluster, random: StdRng::seed_from_u64(4), other: Authority::generate().unwrap() };
    cluster.among_clients(|| {
        for door in &doors {
            let counted = door.rejections(&cluster);
            let (attacks, knocks) = match door.kind {
                Kind::ReplicaLinks => (siege.on_links(door), Vec::new()),
                Kind::Heartbeats | Kind::ReplicaTunnel | Kind::GatewayTunnel => siege.on_tunnel(door),
                Kind::GatewayRank => (siege.with_garbage_datagrams(door), Vec::new()),
                Kind::GatewayHealth | Kind::Joining => (siege.with_garbage(door), Vec::new()),
                _ => (siege.with_garbage(door) + siege.on_tls(door), Vec::new()),
            };
            let look = || (door, attacks, door.rejections(&cluster) - counted);
            println!("{:?}", await_value(look, |(_, attacks, rejected)| rejected >= attacks));
            assert!(!knocks.iter().any(Tunneller::has_mail), "{door:?} answered a stranger");
        }
    });

    // Connections that say nothing keep nobody else out.
    let connect = |door: &Door| Vec::from_iter((0..300).flat_map(|_| TcpStream::connect(door.address)));
    let _silent = cluster.among_clients(|| Vec::from_iter(doors.iter().map(connect)));
    cluster.ok("run late -- sleep 600");
    assert_eq!(cluster.await_state("depot", State::Protected).term, before.term);
    assert!(processes().is_superset(&at_first), "a process died");
    assert_unharmed(load);
}

struct Siege<'a> {
    cluster: &'a TestCluster,
    random: StdRng,
    /// Another cluster's.
    other: Authority,
}

/// The first datagram of a handshake with the door's replica.
fn record_opening(door: &Door, credentials: &Credentials) -> Vec<u8> {
    let (recorder, mut opening) = (UdpSocket::bind("127.0.0.1:0").unwrap(), vec![0; 1 << 16]);
    Linker::knock(&Door { address: recorder.local_addr().unwrap(), ..*door }, credentials);
    let length = uninterrupted(|| recorder.recv(&mut opening)).unwrap();
    opening[..length].to_vec()
}

/// Each attack returns how many rejections it must cause.
impl Siege<'_> {
    fn with_garbage(&mut self, door: &Door) -> u64 {
        for _ in 0..ROUNDS {
            // The first byte begins neither TLS nor HTTP, so there is nothing more to wait for.
            shout(door, &[visitor::preamble(door), vec![0], self.garbage(4000)].concat());
        }
        if matches!(door.kind, Kind::GatewayHealth | Kind::Joining) {
            return ROUNDS;
        }
        shout(door, &[&visitor::preamble(door)[..], b"GET /v1/fleet HTTP/1.0\r\n\r\n"].concat());
        ROUNDS + 1
    }

    fn with_garbage_datagrams(&mut self, door: &Door) -> u64 {
        let socket = UdpSocket::bind("0.0.0.0:0").unwrap();
        (0..ROUNDS).for_each(|_| _ = socket.send_to(&self.garbage(1400), door.address).unwrap());
        ROUNDS
    }

    fn on_tls(&mut self, door: &Door) -> u64 {
        let (cluster, request, rightful) = (self.cluster, self.request(door), self.rightful(door));
        let welcome = visit(cluster, door, Some(&rightful), &request);
        assert!(welcome.answered, "{door:?} refused its own");

        let unwelcome = self.unwelcome(door);
        for credentials in unwelcome.iter().map(Some).chain([None]) {
            let who = credentials.map(Credentials::identity);
            assert!(!visit(cluster, door, credentials, &request).answered, "{door:?} answered {who:?}");
        }
        shout(door, &welcome.recording);
        for _ in 0..MUTATIONS {
            shout(door, &self.mutate(&welcome.recording));
        }
        unwelcome.len() as u64 + 2
    }

    /// Also returns the handshakes that must get no reply.
    fn on_tunnel(&mut self, door: &Door) -> (u64, Vec<Tunneller>) {
        let knocks: Vec<_> =
            self.unwelcome(door).iter().map(|it| Tunneller::knock(door.address, it)).collect();
        let (credentials, services) = (self.rightful(door), self.cluster.fleet().services);
        let mut rightful = if matches!(door.kind, Kind::ReplicaTunnel | Kind::GatewayTunnel) {
            let mut rightful =
                Tunneller::with_ticket(door.address, &credentials, services.values().next().unwrap());
            rightful.send(&[0xff]);
            rightful
        } else {
            Tunneller::open(door.address, &credentials)
        };
        let (opening, sealed) = (rightful.sent[0].clone(), rightful.sent.last().unwrap().clone());
        for round in 0..ROUNDS {
            let garbage = [vec![round as u8 % 6], self.garbage(1400)].concat();
            let oversized = [sealed.clone(), vec![0; 8000]].concat();
            for datagram in [&sealed, &garbage, &oversized, &self.mutate(&sealed)] {
                rightful.socket.send(datagram).unwrap();
            }
            rightful.send(&[vec![0xff; 11], self.garbage(1000)].concat());
            // An opening can be replayed. The session that it begins has keys that nobody else holds.
            rightful.socket.send(&opening).unwrap();
            rightful.socket.send(&self.mutate(&opening)).unwrap();
        }
        (knocks.len() as u64 + 5 * ROUNDS, knocks)
    }

    fn service(&self) -> wire::ServiceId {
        *self.cluster.fleet().services.keys().next().unwrap()
    }

    /// Not even a member is heard before it has introduced itself.
    fn on_links(&mut self, door: &Door) -> u64 {
        let (counted, member) =
            (door.rejections(self.cluster), visitor::as_replica(&self.member_beside(door), self.service()));
        let mut knocks =
            Vec::from_iter(self.unwelcome(door).iter().chain([&member]).map(|it| Linker::knock(door, it)));
        let (opening, (peers_port, sealed)) = (record_opening(door, &member), self.overhear(door));
        // A replica tells its links apart by their ports, so what the second sends gets as far as the live one.
        let [stranger, impostor] = [0, peers_port].map(|port| UdpSocket::bind(("0.0.0.0", port)).unwrap());
        let mut attacks = knocks.len() as u64;
        for _ in 0..ROUNDS {
            let (garbage, oversized) = (self.garbage(1400), [sealed.clone(), vec![0; 8000]].concat());
            let mutants = [self.mutate(&sealed), self.mutate(&opening)];
            for datagram in [&sealed, &opening, &garbage, &oversized].into_iter().chain(&mutants) {
                [&stranger, &impostor].iter().for_each(|it| _ = it.send_to(datagram, door.address).unwrap());
                attacks += u64::from(!datagram.is_empty());
            }
        }
        await_value(|| door.rejections(self.cluster), |now| *now >= counted + attacks);
        assert!(!knocks.iter_mut().any(Linker::has_mail), "{door:?} answered a stranger");
        for socket in [stranger, impostor] {
            socket.set_nonblocking(true).unwrap();
            assert!(uninterrupted(|| socket.recv(&mut [0])).is_err(), "{door:?} answered a recording");
        }
        attacks
    }

    /// A datagram of a live link to the door's replica, and the port that it came from.
    fn overhear(&self, door: &Door) -> (u16, Vec<u8>) {
        let ipv4 = i32::from(0x0800_u16.to_be());
        let open = || Ok(Socket::new(Domain::PACKET, Type::DGRAM, Some(ipv4.into()))?);
        let mut tap = self.cluster.lab.network(door.machine).unwrap().within(open).unwrap();
        let members = self.cluster.status("depot").members.map(|node| machine(node).address().octets());
        let mut buffer = vec![0; 1 << 16];
        let began = Instant::now();
        tap.set_read_timeout(Some(PATIENCE)).unwrap();
        loop {
            assert!(began.elapsed() < PATIENCE, "no member sent {door:?} anything");
            let length = uninterrupted(|| tap.read(&mut buffer)).unwrap();
            let Some((headers, payload)) = buffer[..length].split_first_chunk::<28>() else { continue };
            let [from, to] = [20, 22].map(|at| u16::from_be_bytes([headers[at], headers[at + 1]]));
            let is_for_it = door.address.ip() == IpAddr::from(*headers[16..].first_chunk::<4>().unwrap());
            let is_of_a_member = members.iter().any(|member| *member == headers[12..16]);
            if headers[9] == 17 && is_for_it && is_of_a_member && to >= 12_000 && payload.len() < 8000 {
                return (from, payload.to_vec());
            }
        }
    }

    fn member_beside(&self, door: &Door) -> Credentials {
        let members = self.cluster.status("depot").members.map(machine);
        credentials_of(self.cluster, members.into_iter().find(|it| *it != door.machine).unwrap())
    }

    fn rightful(&self, door: &Door) -> Credentials {
        match door.kind {
            Kind::Node(_) => self.member_beside(door),
            _ => issue(self.cluster, door.admits()[0]),
        }
    }

    /// This cluster's for each wrong role, and another's with the right name.
    fn unwelcome(&self, door: &Door) -> Vec<Credentials> {
        let wrong = Role::ALL.into_iter().filter(|role| !door.admits().contains(role));
        let namesake: Identity = self.rightful(door).identity();
        wrong
            .map(|role| issue(self.cluster, role))
            .chain([self.other.issue(namesake, &[]).unwrap()])
            .collect()
    }

    /// Something worth stealing.
    fn request(&self, door: &Door) -> Vec<u8> {
        let get = |path: &str| format!("GET {path} HTTP/1.0\r\n\r\n").into_bytes();
        match door.kind {
            Kind::Node(Route::Replica(_)) => super::insiders::request_for_the_image(),
            Kind::Node(Route::Daemon) => {
                let program = File::open(Path::new(UNDERSTUDY).with_file_name("dispatch")).unwrap();
                let blobs = BlobStore::open(&self.cluster.scratch("blobs")).unwrap();
                let wanted = vec![blobs.ingest_file(&program).unwrap().0];
                frame(
                    &postcard::to_stdvec(&(node::FetchRequest::Blobs(self.service(), wanted), 0u64)).unwrap(),
                )
            }
            Kind::Agent => get("/v1/holdings"),
            Kind::Control => get("/v1/fleet"),
            _ => get("/version"),
        }
    }

    fn garbage(&mut self, most: usize) -> Vec<u8> {
        let mut garbage = vec![0; self.random.random_range(32..most)];
        self.random.fill_bytes(&mut garbage);
        garbage
    }

    /// Never returns the original.
    fn mutate(&mut self, original: &[u8]) -> Vec<u8> {
        let (mut bytes, place) = (original.to_vec(), self.random.random_range(0..original.len()));
        match self.random.random_range(0..3) {
            0 => bytes.truncate(place),
            1 => bytes[place] ^= self.random.random_range(1..=u8::MAX),
            _ => drop(bytes.splice(place..=place, self.garbage(64))),
        }
        bytes
    }
}
