//! What routers ask a gateway, over UDP at the port of its health check.
//!
//! Anyone may ask, so an answer is never longer than its question. A gateway whose threads don't forward gives none.

use std::net::UdpSocket;

use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

use crate::Rank;

const MARK: [u8; 4] = *b"way1";
/// The lengths of a question that wants only the rank, and of one that wants networks too.
pub(crate) const SHORT: usize = 64;
pub(crate) const LONG: usize = 1200;
/// The last byte of a short question, which is otherwise padding, from an announcer whose BFD is down.
pub(crate) const BFD_IS_DOWN: u8 = 1;
const BYTES_FOR_A_NETWORK: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Question {
    /// Another for each gateway and round, so that only one who has seen this very question can answer it.
    pub asker: u64,
    pub round: u64,
    pub first_network: u32,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Answer {
    pub to: Question,
    pub rank: Rank,
    /// Of all its networks.
    pub digest: u64,
    pub networks: Vec<Ipv4Net>,
}

/// The networks that a gateway takes packets for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Offer {
    pub(crate) networks: Vec<Ipv4Net>,
    pub(crate) digest: u64,
}

impl Offer {
    pub fn new(networks: Vec<Ipv4Net>) -> Self {
        Self { digest: xxhash_rust::xxh3::xxh3_64(&encode(&networks)), networks }
    }
}

pub(crate) fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(&(MARK, message)).expect("it is plain data")
}

pub(crate) fn decode<T: for<'a> Deserialize<'a>>(datagram: &[u8]) -> Option<T> {
    postcard::take_from_bytes(datagram.strip_prefix(&MARK)?).ok().map(|(message, _padding)| message)
}

pub struct Asked {
    question: Question,
    length: usize,
    from: std::net::SocketAddr,
    is_bfd_down: bool,
}

impl Asked {
    /// Waits for a datagram, and returns `None` if it is no question.
    pub fn receive(socket: &UdpSocket) -> std::io::Result<Option<Self>> {
        let mut datagram = [0; LONG];
        let (length, from) = socket.recv_from(&mut datagram)?;
        let question = decode(&datagram[..length]).filter(|_| length >= SHORT);
        Ok(question.map(|question| Self {
            question,
            length,
            from,
            is_bfd_down: datagram[SHORT - 1] == BFD_IS_DOWN,
        }))
    }

    /// Only the gateway's own machine is believed.
    pub fn says_bfd_is_down(&self, socket: &UdpSocket) -> bool {
        self.is_bfd_down && socket.local_addr().is_ok_and(|own| own.ip() == self.from.ip())
    }

    pub fn answer(self, socket: &UdpSocket, rank: Rank, offer: &Offer) {
        let room = (self.length - SHORT) / BYTES_FOR_A_NETWORK;
        let networks = offer.networks.iter().skip(self.question.first_network as usize).take(room);
        let answer =
            Answer { to: self.question, rank, digest: offer.digest, networks: networks.copied().collect() };
        // It will ask again.
        let _ = socket.send_to(&encode(&answer), self.from);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_answer_is_longer_than_its_question() {
        let [gateway, router] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let offer = Offer { digest: u64::MAX, networks: vec!["255.255.255.255/32".parse().unwrap(); 1000] };
        for length in [SHORT, SHORT + 9, LONG] {
            let mut question = encode(&Question { asker: u64::MAX, round: u64::MAX, first_network: 500 });
            question.resize(length, 0);
            router.send_to(&question, gateway.local_addr().unwrap()).unwrap();
            Asked::receive(&gateway).unwrap().unwrap().answer(&gateway, Rank::BEST, &offer);
            assert!(router.recv(&mut [0; 2 * LONG]).unwrap() <= length);
        }
    }
}
