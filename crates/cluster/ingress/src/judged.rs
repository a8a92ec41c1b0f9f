//! The only form in which a primary can give its program a packet.

use bytes::Bytes;
use state::{Journey, RequestNumber};
use wire::packet::Headers;
use wire::refusal::{self, Reason};

/// A packet that has been dated, and judged by the horizon. Only the [queue](crate::Ingress) makes one of a peer's bytes.
#[derive(Debug)]
pub struct Judged {
    pub(crate) packet: Bytes,
    pub(crate) headers: Option<Headers>,
    pub(crate) journey: Journey,
}

impl Judged {
    /// The primary's own answer to a packet that may not leave. It has no peer's bytes, and so needs no date.
    pub fn refusal(headers: &Headers, packet: &[u8]) -> Self {
        let packet = refusal::of(headers, packet, Reason::CommProhibited);
        Self { headers: Headers::of(&packet), packet, journey: Journey::default() }
    }

    pub fn packet(&self) -> &[u8] {
        &self.packet
    }

    pub fn headers(&self) -> Option<Headers> {
        self.headers
    }

    pub fn journey(&self) -> &Journey {
        &self.journey
    }

    /// See [`Journey::timed`].
    pub fn set_timed(&mut self, number: Option<RequestNumber>) {
        self.journey.timed = number;
    }
}
