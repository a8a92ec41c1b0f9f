//! Segments with no options, and one byte at most.

use std::net::SocketAddrV4;

use bytes::Bytes;
use wire::packet::{Headers, Segment};

pub const SYN: u8 = 0x02;
pub const RESET: u8 = 0x04;
pub const ACK: u8 = 0x10;
/// PSH, which here means that it has its byte.
pub const DATA: u8 = 0x08;

#[derive(Clone)]
pub struct Packet {
    pub bytes: Bytes,
    pub headers: Headers,
}

impl Packet {
    pub fn new(from: SocketAddrV4, to: SocketAddrV4, flags: u8, sequence: u32, ack: u32) -> Self {
        let data: &[u8] = if flags & DATA == 0 { b"" } else { b"x" };
        let ip = [0x45, 0, 0, 40 + data.len() as u8, 0, 0, 0, 0, 64, 6, 0, 0];
        let (hosts, ports) =
            ([from, to].map(|it| it.ip().octets()), [from, to].map(|it| it.port().to_be_bytes()));
        let (numbers, rest) = ([sequence, ack].map(u32::to_be_bytes), [0x50, flags, 0, 0, 0, 0, 0, 0]);
        Self::of(
            [&ip, hosts.as_flattened(), ports.as_flattened(), numbers.as_flattened(), &rest, data]
                .concat()
                .into(),
        )
    }

    pub fn of(bytes: Bytes) -> Self {
        Self { headers: Headers::of(&bytes).unwrap(), bytes }
    }

    pub fn segment(&self) -> Segment {
        self.headers.tcp.unwrap()
    }
}

impl delivery::Packet for Packet {
    fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    fn headers(&self) -> &Headers {
        &self.headers
    }

    fn ping(&self) -> Option<Self> {
        None
    }

    fn probe(&self) -> Option<Self> {
        None
    }
}
