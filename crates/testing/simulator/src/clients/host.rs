//! A client's machine. It runs our real TCP, but repeats segments as Linux does, after waits that double.
//!
//! Our stack's own timers are far brisker than that, and would hide a gateway that fails to replay.

use std::collections::{BTreeMap, VecDeque};
use std::net::Shutdown;
use std::time::Duration;

use bytes::Bytes;
use state::Moment;
use tcp::{Error, Family, Protocol, Ready, SocketId, Stack};
use wire::packet::{Headers, Segment, TcpSeqNumber};

use crate::packets::{self, ANSWER, SERVICE};
use crate::requests::RequestId;

const FIRST_TIMEOUT: Duration = Duration::from_millis(230);
const FIRST_SYN_TIMEOUT: Duration = Duration::from_secs(1);
/// Far more than a run's answers. A segment beyond that is garbled.
const LONGEST_STREAM: usize = 1 << 20;

/// Names a connection.
pub type Port = u16;

struct Connection {
    socket: SocketId,
    /// The end of all that it has sent.
    sent: Option<TcpSeqNumber>,
    /// Each with its end.
    unacknowledged: VecDeque<(TcpSeqNumber, Bytes)>,
    /// When those go again, and the wait before that.
    timeout: Option<(Moment, Duration)>,
    /// Where the service's bytes begin, and each that any segment has brought.
    heard: Option<(TcpSeqNumber, Vec<Option<u8>>)>,
}

impl Connection {
    /// Returns whether the segment agrees with all before it.
    fn hear(&mut self, now: Moment, segment: Segment, payload: &[u8]) -> bool {
        // It may be of an earlier connection from the same port.
        let ack = segment.ack.filter(|ack| self.sent.is_some_and(|sent| *ack <= sent));
        let covers = |(end, _): &mut (TcpSeqNumber, Bytes)| ack.is_some_and(|ack| ack >= *end);
        while self.unacknowledged.pop_front_if(covers).is_some() {
            self.timeout = (!self.unacknowledged.is_empty()).then_some((now + FIRST_TIMEOUT, FIRST_TIMEOUT));
        }
        if segment.syn {
            self.heard.get_or_insert((segment.end, Vec::new()));
        }
        let Some((first, stream)) = self.heard.as_mut().filter(|_| !payload.is_empty()) else { return true };
        let start = segment.start.0.wrapping_sub(first.0) as u32 as usize;
        if start > LONGEST_STREAM {
            return false;
        }
        stream.resize(stream.len().max(start + payload.len()), None);
        stream[start..].iter_mut().zip(payload).all(|(known, byte)| known.get_or_insert(*byte) == byte)
    }
}

pub struct Host {
    stack: Stack,
    connections: BTreeMap<Port, Connection>,
    /// The gateway that each port's packets take while it runs, also after their connection has ended.
    pub routes: BTreeMap<Port, usize>,
    pub output: Vec<(Port, Bytes)>,
}

impl Host {
    pub fn new(client: usize, secret: [u8; 32]) -> Self {
        let stack = packets::new_stack(packets::client_address(client), secret);
        Self { stack, connections: BTreeMap::new(), routes: BTreeMap::new(), output: Vec::new() }
    }

    pub fn connect(&mut self, now: Moment, gateway: usize) -> Port {
        let socket = self.stack.open(Protocol::Tcp, Family::V4);
        assert_eq!(self.stack.connect(now, socket, SERVICE.into()), Err(Error::InProgress));
        let port = self.stack.local_address(socket).port();
        let (sent, unacknowledged, timeout, heard) = Default::default();
        self.connections.insert(port, Connection { socket, sent, unacknowledged, timeout, heard });
        self.routes.insert(port, gateway);
        self.transmit(now, true);
        port
    }

    pub fn is_open(&self, port: Port) -> bool {
        self.stack.readiness(self.connections[&port].socket) & (Ready::WRITE | Ready::HANGUP) == Ready::WRITE
    }

    pub fn send(&mut self, now: Moment, port: Port, request: RequestId) {
        let sent = self.stack.send(now, self.connections[&port].socket, &request.0.to_le_bytes(), None);
        assert_eq!(sent, Ok(packets::REQUEST));
        self.transmit(now, true);
    }

    /// Closes its sending half.
    pub fn end(&mut self, now: Moment, port: Port) {
        assert_eq!(self.stack.shutdown(now, self.connections[&port].socket, Shutdown::Write), Ok(()));
        self.transmit(now, true);
    }

    /// The request that the next answer is for. An error means that the connection has ended.
    pub fn read(&mut self, now: Moment, port: Port) -> Result<Option<RequestId>, Error> {
        let mut answer = [0; ANSWER];
        match self.stack.recv(now, self.connections[&port].socket, &mut answer) {
            Ok(read) if read.copied == ANSWER => Ok(Some(RequestId(u64::from_le_bytes(answer) as u32))),
            Ok(_) => Err(Error::BrokenPipe),
            Err(Error::WouldBlock) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Resets the connection at once, as Linux does at a close with no time to linger.
    pub fn abort(&mut self, now: Moment, port: Port) {
        let socket = self.connections.remove(&port).expect("it is aborted once").socket;
        self.stack.disconnect(now, socket);
        self.stack.close(now, socket);
        self.transmit(now, false);
    }

    /// Returns whether the packet agrees with all that its connection has brought.
    pub fn receive(&mut self, now: Moment, packet: &[u8], headers: Headers) -> bool {
        let connection = self.connections.get_mut(&headers.destination.port()).zip(headers.tcp);
        let agrees = connection.is_none_or(|(it, segment)| it.hear(now, segment, packets::payload(packet)));
        self.stack.receive(now, packet);
        while self.stack.next_event().is_some() {}
        // Linux too fills a gap as soon as it hears of it.
        self.transmit(now, true);
        agrees
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.stack.next_deadline()
    }

    pub fn advance(&mut self, now: Moment) {
        self.transmit(now, true);
        self.stack.advance(now);
        self.transmit(now, false);
    }

    /// Returns whether any segments were due.
    pub fn repeat(&mut self, now: Moment) -> bool {
        let before = self.output.len();
        for (port, connection) in &mut self.connections {
            if let Some((_, wait)) = connection.timeout.filter(|(at, _)| now >= *at) {
                connection.timeout = Some((now + wait * 2, wait * 2));
                self.output.extend(connection.unacknowledged.iter().map(|(_, it)| (*port, it.clone())));
            }
        }
        self.output.len() > before
    }

    pub fn stop_backing_off(&mut self, now: Moment) {
        self.connections.values_mut().for_each(|it| it.timeout = it.timeout.map(|_| (now, FIRST_TIMEOUT)));
    }

    fn transmit(&mut self, now: Moment, may_repeat: bool) {
        if !self.stack.wants_to_transmit() {
            return;
        }
        let mark = self.stack.transmit(now, &mut |packet| {
            let headers = Headers::of(packet).expect("a stack makes sound packets");
            let (port, packet) = (headers.source.port(), Bytes::copy_from_slice(packet));
            if let Some(segment) = headers.tcp.filter(|_| headers.matters()) {
                match self.connections.get_mut(&port).filter(|it| it.sent.is_none_or(|it| segment.end > it)) {
                    Some(connection) => {
                        let wait = if segment.syn { FIRST_SYN_TIMEOUT } else { FIRST_TIMEOUT };
                        connection.sent = Some(segment.end);
                        connection.unacknowledged.push_back((segment.end, packet.clone()));
                        connection.timeout.get_or_insert((now + wait, wait));
                    }
                    None if may_repeat => {}
                    None => return,
                }
            }
            self.output.push((port, packet));
        });
        self.stack.released(mark, now);
    }
}
