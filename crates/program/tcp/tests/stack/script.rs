//! A peer that is played by hand, one segment at a time.
//!
//! Segments are written as in packetdrill: flags (`S`, `F`, `R`, and `.` for ACK), `start:end`, `ack N`,
//! and `sack start:end`. Numbers count from each side's SYN.

use std::net::Ipv4Addr;
use std::time::Duration;

use smoltcp::phy::ChecksumCapabilities;
use smoltcp::wire::{IpProtocol, Ipv4Packet, Ipv4Repr, TcpControl, TcpPacket, TcpRepr, TcpSeqNumber};
use state::{MemoryRecords, Moment};
use tcp::{Family, Mark, Options, Protocol, SocketId, Stack};

use crate::{CLIENT, PORT, SERVICE, new_stack, reload};

pub const SEGMENT: usize = 1000;

pub struct Script {
    pub stack: Stack,
    pub now: Moment,
    pub listener: SocketId,
    pub peer_port: u16,
    pub own_port: u16,
    /// Close to wrapping, so that every script crosses it.
    pub peer_isn: u32,
    pub own_isn: u32,
    pub peer_window: u16,
    pub peer_has_sack: bool,
    /// The peer's segments have timestamps while it has a clock.
    pub peer_clock: Option<u32>,
    /// Those of the stack's latest segment: its own, and the echo.
    pub own_timestamps: Option<(u32, u32)>,
    /// The window field of the stack's latest segment.
    pub own_window: u16,
    pub mark: Mark,
    pub records: MemoryRecords,
}

pub fn ip_packet(from: Ipv4Addr, to: Ipv4Addr, protocol: IpProtocol, body: &[u8]) -> Vec<u8> {
    let ip = Ipv4Repr {
        src_addr: from,
        dst_addr: to,
        next_header: protocol,
        payload_len: body.len(),
        hop_limit: 64,
    };
    let mut packet = [&[0; 20], body].concat();
    ip.emit(&mut Ipv4Packet::new_unchecked(&mut packet), &ChecksumCapabilities::default());
    packet
}

fn range(text: &str) -> (u32, u32) {
    let (start, end) = text.split_once(':').unwrap_or((text, text));
    (start.parse().unwrap(), end.parse().unwrap())
}

impl Script {
    pub fn listening() -> Self {
        let mut stack = new_stack(SERVICE, 1400);
        let listener = stack.open(Protocol::Tcp, Family::V4);
        stack.bind(listener, (Ipv4Addr::UNSPECIFIED, PORT).into()).unwrap();
        stack.listen(listener, 2).unwrap();
        Self {
            stack,
            now: Moment(1_000_000_000),
            listener,
            peer_port: 40_000,
            own_port: PORT,
            peer_isn: u32::MAX - 5,
            own_isn: 0,
            peer_window: 60_000,
            peer_has_sack: true,
            peer_clock: None,
            own_timestamps: None,
            own_window: 0,
            mark: Mark(0),
            records: MemoryRecords::default(),
        }
    }

    pub fn connected() -> (Self, SocketId) {
        let mut script = Self::listening();
        let id = script.handshake();
        (script, id)
    }

    /// Takes 1 ms, which becomes the measured round trip.
    pub fn handshake(&mut self) -> SocketId {
        self.inject("S 0");
        self.expect(&["S. 0 ack 1"]);
        self.wait_ms(1);
        self.inject(". 1 ack 1");
        self.stack.accept(self.listener).unwrap().0
    }

    /// The payload's bytes are their own offsets, modulo 256.
    pub fn packet(&self, text: &str) -> Vec<u8> {
        let words: Vec<_> = text.split(' ').collect();
        let (start, end) = range(words[1]);
        let control = match &words[0][..1] {
            "S" => TcpControl::Syn,
            "F" => TcpControl::Fin,
            "R" => TcpControl::Rst,
            _ => TcpControl::None,
        };
        let own = |offset: u32| self.own_isn.wrapping_add(offset);
        let mut sacks =
            words.iter().skip(5).map(|word| range(word)).map(|(start, end)| (own(start), own(end)));
        let syn = control == TcpControl::Syn;
        let tcp = TcpRepr {
            src_port: self.peer_port,
            dst_port: self.own_port,
            control,
            seq_number: TcpSeqNumber(self.peer_isn.wrapping_add(start) as i32),
            ack_number: words.get(3).map(|ack| TcpSeqNumber(own(ack.parse().unwrap()) as i32)),
            window_len: self.peer_window,
            window_scale: syn.then_some(0),
            max_seg_size: syn.then_some(SEGMENT as u16),
            sack_permitted: syn && self.peer_has_sack,
            sack_ranges: std::array::from_fn(|_| sacks.next()),
            timestamp: self.peer_clock.map(|it| smoltcp::wire::TcpTimestampRepr::new(it, 1)),
            payload: &(start..end).map(|offset| offset as u8).collect::<Vec<_>>(),
        };
        let mut body = vec![0; tcp.buffer_len()];
        let checksums = ChecksumCapabilities::default();
        tcp.emit(&mut TcpPacket::new_unchecked(&mut body), &CLIENT.into(), &SERVICE.into(), &checksums);
        ip_packet(CLIENT, SERVICE, IpProtocol::Tcp, &body)
    }

    pub fn inject(&mut self, text: &str) {
        self.stack.receive(self.now, &self.packet(text));
    }

    fn describe(&mut self, packet: &[u8]) -> String {
        let body = Ipv4Packet::new_checked(packet).unwrap().payload();
        let (tcp, checksums) = (TcpPacket::new_checked(body).unwrap(), ChecksumCapabilities::default());
        let tcp = TcpRepr::parse(&tcp, &SERVICE.into(), &CLIENT.into(), &checksums).unwrap();
        if tcp.control == TcpControl::Syn && self.own_isn == 0 {
            (self.own_isn, self.own_port) = (tcp.seq_number.0 as u32, tcp.src_port);
        }
        self.own_window = tcp.window_len;
        self.own_timestamps = tcp.timestamp.map(|it| (it.tsval, it.tsecr));
        let flag = match tcp.control {
            TcpControl::Syn => "S",
            TcpControl::Fin => "F",
            TcpControl::Rst => "R",
            TcpControl::None | TcpControl::Psh => "",
        };
        let start = (tcp.seq_number.0 as u32).wrapping_sub(self.own_isn);
        let mut text = format!("{flag}{} {start}", if tcp.ack_number.is_some() { "." } else { "" });
        if !tcp.payload.is_empty() {
            text += &format!(":{}", start as usize + tcp.payload.len());
        }
        let theirs = |seq: u32| seq.wrapping_sub(self.peer_isn);
        text.extend(tcp.ack_number.map(|ack| format!(" ack {}", theirs(ack.0 as u32))));
        text.extend(tcp.sack_ranges[0].map(|_| " sack"));
        text.extend(
            tcp.sack_ranges
                .iter()
                .flatten()
                .map(|(start, end)| format!(" {}:{}", theirs(*start), theirs(*end))),
        );
        text
    }

    /// Cuts an epoch, and keeps its packets held.
    pub fn cut(&mut self) -> Vec<String> {
        let wanted = self.stack.wants_to_transmit();
        let mut packets = Vec::new();
        self.mark = self.stack.transmit(self.now, &mut |packet| packets.push(packet.to_vec()));
        assert_eq!(wanted, !packets.is_empty(), "a cut is wanted exactly when it has output");
        packets.iter().map(|packet| self.describe(packet)).collect()
    }

    /// As `cut`, but passes over the packets for the peer's other ports.
    pub fn cut_for_port(&mut self) -> Vec<String> {
        let (mut packets, port) = (Vec::new(), self.peer_port.to_be_bytes());
        self.mark = self.stack.transmit(self.now, &mut |packet| {
            packets.extend((packet[22..24] == port).then(|| packet.to_vec()));
        });
        packets.iter().map(|packet| self.describe(packet)).collect()
    }

    pub fn release(&mut self) {
        self.stack.released(self.mark, self.now);
    }

    #[track_caller]
    pub fn expect(&mut self, segments: &[&str]) {
        assert_eq!(self.cut(), segments);
        self.release();
    }

    pub fn wait_ms(&mut self, milliseconds: u64) {
        self.now = self.now + Duration::from_millis(milliseconds);
        self.stack.advance(self.now);
    }

    /// Runs the next timer, and returns how long that took.
    pub fn wait_for_timer(&mut self) -> Duration {
        let waited = self.stack.next_deadline().expect("a timer is running") - self.now;
        self.now = self.now + waited;
        self.stack.advance(self.now);
        waited
    }

    pub fn write(&mut self, id: SocketId, count: usize) {
        assert_eq!(self.stack.send(self.now, id, &vec![7; count], None), Ok(count));
    }

    pub fn read(&mut self, id: SocketId) -> tcp::Result<Vec<u8>> {
        let mut bytes = vec![0; 1 << 20];
        let received = self.stack.recv(self.now, id, &mut bytes)?;
        bytes.truncate(received.copied);
        Ok(bytes)
    }

    pub fn set(&mut self, id: SocketId, change: impl FnOnce(&mut Options)) {
        let mut options = self.stack.options(id).clone();
        change(&mut options);
        self.stack.set_options(self.now, id, options);
    }

    pub fn take_over(&mut self) {
        reload(&mut self.stack, &mut self.records);
        self.stack.resume_after_takeover(self.now);
    }
}
