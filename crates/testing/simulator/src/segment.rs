//! The packets of a small protocol in TCP's clothing: numbered messages, and cumulative acknowledgements.

use std::net::{Ipv4Addr, SocketAddrV4};

use bytes::Bytes;
use smoltcp::wire::{IpProtocol, Ipv4Packet, TcpPacket, TcpSeqNumber};

pub const SERVICE: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(10, 200, 0, 1), 80);
const IP_HEADER: usize = 20;
const TCP_HEADER: u8 = 20;
const MESSAGE: i32 = 8;

#[derive(Clone, Copy, Debug)]
pub struct Segment {
    pub client: usize,
    pub port: u16,
    pub number: u32,
    /// Without one it is a bare acknowledgement.
    pub message: Option<u64>,
    pub received: u32,
    /// For the oracle: the epoch that sent it. It travels in fields that gateways don't read.
    pub epoch: u32,
}

pub fn client_address(client: usize) -> Ipv4Addr {
    Ipv4Addr::new(10, 1, 0, client as u8)
}

impl Segment {
    pub fn client_endpoint(self) -> SocketAddrV4 {
        SocketAddrV4::new(client_address(self.client), self.port)
    }

    pub fn to_service(self) -> Bytes {
        self.encode(self.client_endpoint(), SERVICE)
    }

    pub fn to_client(self) -> Bytes {
        self.encode(SERVICE, self.client_endpoint())
    }

    fn encode(self, from: SocketAddrV4, to: SocketAddrV4) -> Bytes {
        let mut bytes = vec![0; IP_HEADER + usize::from(TCP_HEADER)];
        bytes.extend(self.message.iter().flat_map(|message| message.to_le_bytes()));
        let length = bytes.len() as u16;
        let mut ip = Ipv4Packet::new_unchecked(&mut bytes);
        ip.set_version(4);
        ip.set_header_len(IP_HEADER as u8);
        ip.set_total_len(length);
        ip.set_next_header(IpProtocol::Tcp);
        ip.set_src_addr(*from.ip());
        ip.set_dst_addr(*to.ip());
        let mut tcp = TcpPacket::new_unchecked(ip.payload_mut());
        tcp.set_src_port(from.port());
        tcp.set_dst_port(to.port());
        tcp.set_header_len(TCP_HEADER);
        tcp.set_seq_number(TcpSeqNumber(self.number as i32 * MESSAGE));
        tcp.set_ack_number(TcpSeqNumber(self.received as i32 * MESSAGE));
        tcp.set_ack(true);
        tcp.set_window_len((self.epoch >> 16) as u16);
        tcp.set_urgent_at(self.epoch as u16);
        bytes.into()
    }

    /// A gateway's keep-alive is of no epoch. It is empty, and lies one byte before a message.
    pub fn is_keep_alive(bytes: &[u8]) -> bool {
        bytes.len() == IP_HEADER + usize::from(TCP_HEADER)
            && TcpPacket::new_unchecked(&bytes[IP_HEADER..]).seq_number().0.rem_euclid(MESSAGE) == MESSAGE - 1
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let ip = Ipv4Packet::new_checked(bytes).ok()?;
        let tcp = TcpPacket::new_checked(ip.payload()).ok()?;
        let (client, port) = if ip.src_addr() == *SERVICE.ip() {
            (ip.dst_addr(), tcp.dst_port())
        } else {
            (ip.src_addr(), tcp.src_port())
        };
        Some(Self {
            client: client.octets()[3].into(),
            port,
            number: (tcp.seq_number().0 / MESSAGE) as u32,
            message: tcp.payload().first_chunk().copied().map(u64::from_le_bytes),
            received: (tcp.ack_number().0 / MESSAGE) as u32,
            epoch: u32::from(tcp.window_len()) << 16 | u32::from(tcp.urgent_at()),
        })
        .filter(|segment| segment.client < crate::client::CLIENTS)
    }
}
