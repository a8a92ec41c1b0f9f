//! The rings on a virtual cable, between two network namespaces of the test's own. It needs root.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpStream, UdpSocket};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use routing::tools::Tool;
use rustix::thread::{UnshareFlags, unshare_unsafe};
use state::Moment;
use xdp::{Keeper, Party, Rings, Settings};

const SERVICE: Ipv4Addr = Ipv4Addr::new(10, 200, 0, 1);
const CLIENT: Ipv4Addr = Ipv4Addr::new(10, 9, 0, 2);
const LEASE_ENDS: Moment = Moment(100);
const PATIENCE: Duration = Duration::from_secs(20);

fn enter_new_network() {
    // SAFETY: only `FILES` can invalidate descriptors that other threads hold.
    unsafe { unshare_unsafe(UnshareFlags::NEWNET) }.unwrap();
}

fn within(network: &File, work: impl FnOnce() + Send) {
    thread::scope(|scope| {
        scope.spawn(|| {
            rustix::thread::move_into_link_name_space(std::os::fd::AsFd::as_fd(network), None).unwrap();
            work()
        });
    });
}

struct Bench {
    rings: Rings,
    client: UdpSocket,
    far: File,
}

impl Bench {
    fn new() -> Self {
        let (bench, keeper) = Self::with_idle_keeper();
        thread::spawn(|| keeper.run());
        bench
    }

    fn with_idle_keeper() -> (Self, Keeper) {
        enter_new_network();
        let (far, client) =
            (File::open("/proc/thread-self/ns/net").unwrap(), UdpSocket::bind("0.0.0.0:9").unwrap());
        client.set_read_timeout(Some(Duration::from_millis(20))).unwrap();
        enter_new_network();
        fs::write("/proc/sys/net/ipv4/ip_forward", "1").unwrap();
        let path = format!("/proc/{}/fd/{}", std::process::id(), far.as_raw_fd());
        let near = format!(
            "link add card up type veth peer name far address 2:0:0:0:0:2 netns {path}\n\
             address add 10.9.0.1/24 dev card\n\
             neighbour add {CLIENT} lladdr 2:0:0:0:0:2 dev card\n\
             tuntap add services mode tun\nlink set services up\nroute add {SERVICE} dev services"
        );
        Tool::Ip.run(&near).unwrap();
        let set_up_far = format!(
            "link set far up\naddress add {CLIENT}/8 dev far\nroute add {SERVICE} via 10.9.0.1 dev far"
        );
        within(&far, || Tool::Ip.run(&set_up_far).unwrap());

        let threads = vec![(mio::Poll::new().unwrap().registry().try_clone().unwrap(), mio::Token(0))];
        let (tun, address) = ("services".to_owned(), Ipv4Addr::UNSPECIFIED);
        let (mut keeper, shortcut) =
            Keeper::new(Settings { tun, address, longest: [1500; 2], threads }).unwrap();
        shortcut.set_services(Arc::new([SERVICE].into()));
        let (mut bench, began) =
            (Self { rings: Rings::new(shortcut.clone(), 0), client, far }, Instant::now());
        while !bench.stage(0, LEASE_ENDS) {
            assert!(began.elapsed() < PATIENCE, "{:?}", shortcut.standing());
            keeper.review();
            bench.rings.receive(1, |_| {});
        }
        assert_eq!(bench.arrivals(), []);
        (bench, keeper)
    }

    /// A datagram of one byte.
    fn stage(&mut self, name: u8, until: Moment) -> bool {
        let mut ip =
            [&[0x45, 0, 0, 29, 0, 0, 0, 0, 64, 17, 0, 0][..], &SERVICE.octets(), &CLIENT.octets()].concat();
        smoltcp::wire::Ipv4Packet::new_unchecked(&mut ip).fill_checksum();
        self.rings.send(Party::Client(CLIENT), [&ip, &[0, 9, 0, 9, 0, 9, 0, 0, name]], until, || Moment(0))
    }

    /// All that comes before a zero that is sent now.
    fn arrivals(&mut self) -> Vec<u8> {
        let (mut names, mut name, began) = (Vec::new(), [0], Instant::now());
        while names.last() != Some(&0) {
            assert!(self.stage(0, LEASE_ENDS) && began.elapsed() < PATIENCE);
            self.rings.flush(|| Moment(0));
            names.extend(std::iter::from_fn(|| self.client.recv(&mut name).ok().map(|_| name[0])));
        }
        names.into_iter().filter(|name| *name != 0).collect()
    }
}

#[test]
fn frames_leave_in_order_and_are_used_again() {
    let mut bench = Bench::new();
    for _ in 0..30 {
        assert!((1..=100).all(|name| bench.stage(name, LEASE_ENDS)));
        assert_eq!(bench.arrivals(), Vec::from_iter(1..=100));
    }
}

/// A virtual cable brings all to its first queue, so a second card stands in for another queue.
#[test]
fn a_backlog_comes_out_of_the_rings_in_the_order_in_which_it_came() {
    const PORTS: [u16; 6] = [100, 200, 201, 101, 102, 202];
    let (mut bench, mut keeper) = Bench::with_idle_keeper();
    let (other, far) = (Ipv4Addr::new(10, 8, 0, 2), bench.far.as_raw_fd());
    let near = format!(
        "link add second up type veth peer name other address 2:0:0:0:0:3 netns /proc/{}/fd/{far}\n\
         address add 10.8.0.1/24 dev second\nneighbour add {other} lladdr 2:0:0:0:0:3 dev second",
        std::process::id()
    );
    Tool::Ip.run(&near).unwrap();
    let far = format!(
        "link set other up\naddress add {other}/24 dev other\nroute add {SERVICE} via 10.8.0.1 dev other table 2\n\
         rule add ipproto tcp dport 200-299 table 2"
    );
    within(&bench.far, || Tool::Ip.run(&far).unwrap());
    // Nobody answers, so each sends one SYN.
    let knock =
        |port| TcpStream::connect_timeout(&(SERVICE, port).into(), Duration::from_millis(5)).unwrap_err();
    let read = |rings: &mut Rings| {
        let mut ports = Vec::new();
        while rings.receive(256, |packet| ports.push(u16::from_be_bytes([packet[22], packet[23]]))) {}
        ports
    };
    // Both ways are then known, to Linux too.
    let (began, mut seen) = (Instant::now(), BTreeSet::new());
    while seen.len() < 2 {
        assert!(began.elapsed() < PATIENCE);
        bench.rings.send(Party::Client(other), [&[], &[]], Moment(0), || LEASE_ENDS);
        bench.rings.flush(|| LEASE_ENDS);
        keeper.review();
        within(&bench.far, || _ = [199, 299].map(knock));
        seen.extend(read(&mut bench.rings));
    }

    within(&bench.far, || _ = PORTS.map(knock));
    let mut ports = Vec::new();
    while !PORTS.iter().all(|it| ports.contains(it)) && began.elapsed() < PATIENCE {
        ports.extend(read(&mut bench.rings));
    }
    assert_eq!(Vec::from_iter(ports.into_iter().filter(|it| seen.insert(*it))), PORTS);
}

#[test]
fn a_frame_whose_lease_has_ended_in_the_ring_does_not_leave() {
    let mut bench = Bench::new();
    assert!(bench.stage(1, Moment(101)) && bench.stage(2, LEASE_ENDS) && bench.stage(3, Moment(101)));
    bench.rings.flush(|| LEASE_ENDS);
    assert_eq!((bench.arrivals(), bench.rings.lost.expired), (vec![1, 3], 1));
}

#[test]
fn a_frame_that_the_card_has_refused_does_not_leave_with_later_ones() {
    let mut bench = Bench::new();
    Tool::Ip.run("link set card down").unwrap();
    assert!(bench.stage(1, LEASE_ENDS));
    bench.rings.flush(|| Moment(0));
    Tool::Ip.run("link set card up").unwrap();
    assert_eq!((bench.arrivals(), bench.rings.lost.refused), (vec![], 1));
}

#[test]
fn a_new_firewall_bars_the_rings_before_the_keeper_has_seen_it() {
    let (mut bench, mut keeper) = Bench::with_idle_keeper();
    let mut is_open = || {
        bench.rings.receive(1, |_| {});
        bench.stage(1, LEASE_ENDS)
    };
    for (hook, is_harmless) in [("input", true), ("forward", false)] {
        Tool::Nft
            .run(&format!("table ip wall {{ chain on_{hook} {{ type filter hook {hook} priority 0; }}; }}"))
            .unwrap();
        assert!(!is_open());
        keeper.review();
        assert_eq!(is_open(), is_harmless);
    }
}
