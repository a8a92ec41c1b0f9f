//! Clients that mean harm: each harasses a service for a while, from the clients' network.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::prelude::*;
use serde::{Deserialize, Serialize};
use smoltcp::wire::{IpProtocol, Ipv4Packet, TcpPacket, TcpSeqNumber};
use socket2::{Domain, Protocol, Socket, Type};

use crate::dev::Machine;

/// Forged packets claim these, and no real client has one.
pub const FORGED_PORTS: Range<u16> = 1..1024;
const PACKETS_A_TICK: usize = 40;
const CONNECTIONS_A_TICK: usize = 1;
const TICK: Duration = Duration::from_millis(10);
const HEADER: usize = 20;
const RAW_IP: i32 = 255;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Harassment {
    /// Segments and fragments with right checksums, and random flags, numbers and options.
    Garbage,
    /// SYNs from addresses that never answer.
    Syns,
    /// Real connections that say nothing, and all close at once.
    Connections,
}

impl Harassment {
    pub fn inflict(self, service: SocketAddrV4, lasts: Duration) -> Result<()> {
        let (raw, mut random) =
            (Socket::new(Domain::IPV4, Type::RAW, Some(Protocol::from(RAW_IP)))?, rand::rng());
        let (start, address, mut connections) = (Instant::now(), SocketAddr::from(service), Vec::new());
        // With no gateway there may be no route, and that is not this client's worry.
        while start.elapsed() < lasts {
            if self == Self::Connections {
                connections
                    .extend((0..CONNECTIONS_A_TICK).flat_map(|_| mio::net::TcpStream::connect(address)));
            } else {
                (0..PACKETS_A_TICK)
                    .for_each(|_| _ = raw.send_to(&self.forge(service, &mut random), &address.into()));
            }
            thread::sleep(TICK);
        }
        Ok(())
    }

    fn forge(self, service: SocketAddrV4, random: &mut impl Rng) -> Vec<u8> {
        let is_syn = self == Self::Syns;
        let [a, b, ..] = Machine::Clients.address().octets();
        let source =
            if is_syn { Ipv4Addr::new(a, b, 250, random.random()) } else { Machine::Clients.address() };
        let mut bytes = vec![0; 2 * HEADER + if is_syn { 0 } else { random.random_range(0..200) }];
        if !is_syn {
            random.fill(&mut bytes[HEADER..]);
        }
        let length = bytes.len() as u16;
        let mut ip = Ipv4Packet::new_unchecked(bytes);
        ip.set_version(4);
        ip.set_header_len(HEADER as u8);
        ip.set_total_len(length);
        ip.set_hop_limit(64);
        ip.set_next_header(IpProtocol::Tcp);
        ip.set_src_addr(source);
        ip.set_dst_addr(*service.ip());
        if !is_syn && random.random_ratio(1, 8) {
            ip.set_ident(random.random_range(1..50));
            ip.set_more_frags(random.random());
            ip.set_frag_offset(8 * random.random_range(0..30));
        }
        let mut tcp = TcpPacket::new_unchecked(ip.payload_mut());
        tcp.set_src_port(random.random_range(FORGED_PORTS));
        tcp.set_dst_port(service.port());
        if is_syn {
            tcp.set_header_len(HEADER as u8);
            tcp.set_syn(true);
            tcp.set_seq_number(TcpSeqNumber(random.random()));
            tcp.set_window_len(u16::MAX);
        }
        tcp.fill_checksum(&source.into(), &(*service.ip()).into());
        ip.into_inner()
    }
}
