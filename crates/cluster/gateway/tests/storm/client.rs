//! A client that sends a request each second. It resets a connection that has kept it waiting as long, and opens another.

use std::net::SocketAddrV4;
use std::time::Duration;

use state::Moment;

use crate::packet::{ACK, DATA, Packet, RESET, SYN};

const SECOND: Duration = Duration::from_secs(1);
const FIRST_REPEAT: Duration = Duration::from_millis(200);

pub struct Client {
    own: SocketAddrV4,
    service: SocketAddrV4,
    /// Both sides have come this far: 0 in the handshake, and one more with each request.
    position: u32,
    /// When it made the try that is under way.
    tried: Option<Moment>,
    pub due: Moment,
    pub waits_since: Option<Moment>,
    pub sent: Vec<Packet>,
}

impl Client {
    pub fn new(own: SocketAddrV4, service: SocketAddrV4, due: Moment) -> Self {
        Self { own, service, position: 0, tried: None, due, waits_since: None, sent: Vec::new() }
    }

    fn send(&mut self, flags: u8) {
        self.sent.push(Packet::new(self.own, self.service, flags, self.position, self.position));
    }

    fn begin_try(&mut self, now: Moment) {
        let (flags, repeat) = if self.position == 0 { (SYN, SECOND) } else { (ACK | DATA, FIRST_REPEAT) };
        self.send(flags);
        (self.tried, self.due) = (Some(now), now + repeat);
        self.waits_since.get_or_insert(now);
    }

    pub fn advance(&mut self, now: Moment) {
        match self.tried {
            _ if now < self.due => {}
            None => self.begin_try(now),
            Some(tried) if now < tried + SECOND => {
                self.send(ACK | DATA);
                self.due = (now + (now - tried) + FIRST_REPEAT).min(tried + SECOND);
            }
            Some(_) => {
                if self.position > 0 {
                    self.send(RESET);
                }
                self.own.set_port(self.own.port() + 1);
                self.position = 0;
                self.begin_try(now);
            }
        }
    }

    /// Returns how long it has waited, if this is an answer.
    pub fn receive(&mut self, now: Moment, packet: &Packet) -> Option<Duration> {
        let (segment, to) = (packet.segment(), packet.headers.destination);
        if to != self.own {
            self.sent.push(Packet::new(to, self.service, RESET, segment.ack?.0 as u32, 0));
            return None;
        }
        let is_new = segment.start.0 as u32 == self.position;
        self.position += u32::from(is_new);
        self.send(ACK);
        if !is_new {
            return None;
        }
        if segment.syn {
            self.begin_try(now);
            return None;
        }
        self.due = self.tried.take()? + SECOND;
        Some(now - self.waits_since.take()?)
    }
}
