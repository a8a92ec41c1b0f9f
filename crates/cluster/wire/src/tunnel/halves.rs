//! A datagram that is too long for its network travels as two halves. Unlike IP's fragments, those pass any filter and
//! take their flow's path, and nothing above the socket needs to know the MTU.
//!
//! | bytes | |
//! |---|---|
//! | 1 | the datagram's first byte, by which a gateway chooses its thread |
//! | 8 | [`MARK`], where any other datagram has a random id |
//! | 8 | the end of the datagram's tag, which names it |
//! | 1 | 0 for the first half, and 1 for the second |
//!
//! Anyone can forge a half, which can only make the joined datagram fail its seal.

use std::collections::VecDeque;
use std::net::SocketAddr;

use super::MAX_DATAGRAM;

/// The version of the protocol from which peers join them.
pub(super) const SINCE: u32 = 7;
const MARK: [u8; 8] = *b"\xffhalves\xff";
const HEADER: usize = 18;
/// Halves leave together, so few are ever without their other.
const MOST_WAITING: usize = 64;

type Header = [u8; HEADER];

/// Appends the two halves of a sealed datagram, and returns the length of the first. The second is no longer.
pub(super) fn halve(datagram: &[u8], into: &mut Vec<u8>) -> usize {
    let (first, second) = datagram.split_at(datagram.len().div_ceil(2));
    for (place, half) in [(0, first), (1, second)] {
        for part in [&datagram[..1], &MARK, &datagram[datagram.len() - 8..], &[place], half] {
            into.extend_from_slice(part);
        }
    }
    HEADER + first.len()
}

pub(super) fn is_half(datagram: &[u8]) -> bool {
    datagram.get(1..=MARK.len()) == Some(&MARK)
}

#[derive(Default)]
pub(super) struct Joiner {
    waiting: VecDeque<(SocketAddr, Header, Vec<u8>)>,
}

impl Joiner {
    /// Gives the datagram if the other half has come.
    pub fn join(&mut self, from: SocketAddr, half: &[u8]) -> Option<Vec<u8>> {
        let (header, bytes) = half.split_first_chunk::<HEADER>()?;
        (bytes.len() <= MAX_DATAGRAM.div_ceil(2)).then_some(())?;
        let mut others = *header;
        others[HEADER - 1] ^= 1;
        let Some(place) = self.waiting.iter().rposition(|it| (it.0, it.1) == (from, others)) else {
            if self.waiting.len() == MOST_WAITING {
                self.waiting.pop_front();
            }
            self.waiting.push_back((from, *header, bytes.to_vec()));
            return None;
        };
        let (.., other) = self.waiting.remove(place)?;
        Some(if *header < others { [bytes, &other] } else { [&other, bytes] }.concat())
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::SliceRandom;

    use super::*;

    #[test]
    fn halves_are_joined_in_any_order_and_only_with_their_own_senders() {
        let [sender, stranger] = [1, 2].map(|port| SocketAddr::from(([192, 0, 2, 1], port)));
        let random = |length| Vec::from_iter((0..length).map(|_| rand::random::<u8>()));
        let mut datagrams = Vec::from_iter((MAX_DATAGRAM - 20..=MAX_DATAGRAM).map(random));
        let mut halves = Vec::new();
        for datagram in &datagrams {
            let mut both = Vec::new();
            let size = halve(datagram, &mut both);
            halves.extend(both.chunks(size).map(<[u8]>::to_vec));
        }
        assert!(halves.iter().all(|it| is_half(it)) && !datagrams.iter().any(|it| is_half(it)));
        let mut joiner = Joiner::default();
        assert_eq!(joiner.join(stranger, &halves[0]), None);
        halves.shuffle(&mut rand::rng());
        let mut joined = Vec::from_iter(halves.iter().filter_map(|half| joiner.join(sender, half)));
        [&mut joined, &mut datagrams].into_iter().for_each(|all| all.sort());
        assert_eq!((joined, joiner.waiting.len()), (datagrams, 1));
    }

    #[test]
    fn lone_and_malformed_halves_take_bounded_room() {
        let mut joiner = Joiner::default();
        for length in 0..4000 {
            let half = [&[3][..], &MARK, &vec![length as u8 & !1; length]].concat();
            assert_eq!(joiner.join(([192, 0, 2, 1], 1).into(), &half), None);
        }
        assert_eq!(joiner.waiting.len(), MOST_WAITING);
    }
}
