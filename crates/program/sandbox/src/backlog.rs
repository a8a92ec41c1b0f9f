//! The packets that have piled up during a failover, given to the program in slices, oldest first.
//!
//! Given all at once, they would be served connection by connection, while the program is at its slowest.
//! The last connection's oldest request would then wait for the whole backlog.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use state::Moment;

/// After a sandbox starts.
const PACED_FOR: Duration = Duration::from_secs(6);
const FIRST_SLICE: usize = 256;
/// A program that never sleeps gets a slice this often, each larger than the last by this fraction.
const LONGEST_SLICE: Duration = Duration::from_millis(60);
const GROWTH: usize = 16;
/// A connection's first few packets never wait, or a handshake would wait for the backlog at each of its steps.
const FREE_PACKETS: u32 = 8;
const MAX_FLOWS: usize = 1 << 16;
/// Where an IPv4 packet without options has its addresses and ports.
const FLOW: std::ops::Range<usize> = 12..24;
const MAX_BYTES: usize = 32 << 20;

pub(crate) struct Backlog {
    packets: VecDeque<Vec<u8>>,
    bytes: usize,
    /// How many packets each flow has brought.
    flows: HashMap<[u8; 12], u32>,
    /// How many packets a slice has, and how many more the present one may have.
    slice: usize,
    room: usize,
    slice_ends: Moment,
    paced_until: Option<Moment>,
}

impl Backlog {
    pub fn new(now: Moment) -> Self {
        Self {
            packets: VecDeque::new(),
            bytes: 0,
            flows: HashMap::new(),
            slice: FIRST_SLICE,
            room: FIRST_SLICE,
            slice_ends: now + LONGEST_SLICE,
            paced_until: Some(now + PACED_FOR),
        }
    }

    /// Says whether a packet may go to the program now. If not, it is kept, or dropped for want of room.
    pub fn admits(&mut self, packet: &[u8]) -> bool {
        if self.paced_until.is_none()
            || self.is_among_first(packet)
            || self.packets.is_empty() && self.room > 0
        {
            self.room = self.room.saturating_sub(1);
            return true;
        }
        if self.bytes < MAX_BYTES {
            self.bytes += packet.len();
            self.packets.push_back(packet.to_vec());
        }
        false
    }

    fn is_among_first(&mut self, packet: &[u8]) -> bool {
        let flow = packet.get(FLOW).and_then(|bytes| bytes.try_into().ok());
        flow.filter(|_| self.flows.len() < MAX_FLOWS).is_some_and(|flow| {
            let count = self.flows.entry(flow).or_default();
            *count += 1;
            *count <= FREE_PACKETS
        })
    }

    /// The next slice, if the program has finished the last or has had its time.
    pub fn take_due(&mut self, now: Moment, has_finished: bool) -> VecDeque<Vec<u8>> {
        if self.paced_until.take_if(|until| now >= *until).is_some() {
            self.flows = HashMap::new();
            return std::mem::take(&mut self.packets);
        }
        if self.paced_until.is_none() || !has_finished && now < self.slice_ends {
            return VecDeque::new();
        }
        if !has_finished && !self.packets.is_empty() {
            self.slice += self.slice / GROWTH;
        }
        let due = VecDeque::from_iter(self.packets.drain(..self.slice.min(self.packets.len())));
        self.bytes -= due.iter().map(Vec::len).sum::<usize>();
        (self.room, self.slice_ends) = (self.slice - due.len(), now + LONGEST_SLICE);
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packets_come_in_order_by_the_slice_and_at_last_all_at_once() {
        let (start, packet) = (Moment(0), |number: usize| number.to_le_bytes());
        let mut backlog = Backlog::new(start);
        assert_eq!((0..2000).filter(|&number| backlog.admits(&packet(number))).count(), FIRST_SLICE);
        assert!(backlog.take_due(start, false).is_empty());
        assert_eq!((0..FREE_PACKETS).filter(|_| backlog.admits(&[1; 40])).count(), FREE_PACKETS as usize);
        let mut rest = backlog.take_due(start, true);
        assert_eq!(rest.len(), FIRST_SLICE);
        rest.extend(backlog.take_due(start + LONGEST_SLICE, false));
        assert!(rest.len() > 2 * FIRST_SLICE);
        rest.extend(backlog.take_due(start + PACED_FOR, false));
        assert!(rest.into_iter().eq((FIRST_SLICE..2000).map(packet)));
        assert!((0..2000).all(|number| backlog.admits(&packet(number))));
    }
}
