//! Puts a link's packets back in order before QUIC sees them.
//!
//! `quinn-proto` drops a packet that more than 128 others have overtaken, and its sender gives up on one that is much
//! later than the quickest. So to QUIC a path that reorders loses most of what a busy link sends. Here a packet waits
//! for those before it, for about as long as packets have lately been late. Nothing waits where few are, or
//! where the link is so quiet that a repair serves it better.
//!
//! The [numbers](super::numbers) are not authenticated. A forged one can delay or lose packets, as the path can.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::BytesMut;

/// More small packets than the largest window has. A number that is farther off than this starts the count anew.
const FARTHEST: u64 = 1 << 14;
const MOST_HELD: usize = 16 << 20;
const LONGEST_WAIT: Duration = Duration::from_millis(500);
/// One packet in this many is not waited for. To repair so few costs less than to hold up all the others.
const STRAGGLERS: u32 = 32;
/// Nor is one that fewer bytes than these have overtaken: the smallest window has room to repair it.
const BUSY: usize = 32 << 10;
/// Lateness is that of at most this many of the latest packets.
const REMEMBERED: u32 = 4096;

const TOO_LATE: usize = LONGEST_WAIT.as_micros().ilog2() as usize + 2;

/// How late packets have been.
#[derive(Default)]
struct Lateness {
    /// By the number of bits in the microseconds. The last are those that no wait would have saved.
    counts: [u32; TOO_LATE + 1],
    total: u32,
}

impl Lateness {
    fn note(&mut self, late: Duration) {
        let bits = (u128::BITS - late.as_micros().leading_zeros()) as usize;
        self.counts[bits.min(TOO_LATE)] += 1;
        self.total += 1;
        if self.total > REMEMBERED {
            self.counts = self.counts.map(|count| count / 2);
            self.total = self.counts.iter().sum();
        }
    }

    /// How long to wait for a packet that has been overtaken: half as long again as all but the stragglers take.
    fn patience(&self) -> Duration {
        let mut later = self.total;
        let bits = self.counts.iter().position(|count| {
            later -= count;
            later <= self.total / STRAGGLERS
        });
        let bits = bits.filter(|bits| *bits < TOO_LATE).unwrap_or(0);
        LONGEST_WAIT.min(Duration::from_micros(((1 << bits) - 1) * 3 / 2))
    }
}

#[derive(Default)]
pub(super) struct Order {
    /// The highest number that has come, and its place. Places don't wrap, and never start anew.
    highest: (u32, u64),
    /// The places of the packets that have yet to come, and when each was first overtaken.
    missing: BTreeMap<u64, Instant>,
    /// Those before this place are no longer waited for.
    awaited_from: u64,
    held: BTreeMap<u64, BytesMut>,
    held_bytes: usize,
    lateness: Lateness,
}

impl Order {
    /// Passes on this packet, unless it is to wait, and any that have waited for it.
    pub fn add(&mut self, now: Instant, number: u32, packet: BytesMut, mut pass: impl FnMut(BytesMut)) {
        let place = self.note_arrival(now, number, packet.len());
        match place.filter(|place| self.awaited().is_some_and(|it| it.0 < *place)) {
            Some(place) => {
                self.held.entry(place).or_insert_with(|| {
                    self.held_bytes += packet.len();
                    // A part would keep its whole run in memory.
                    packet[..].into()
                });
            }
            None => pass(packet),
        }
        self.release(now, pass);
    }

    /// Passes on the packets that have nothing left to wait for.
    pub fn release(&mut self, now: Instant, mut pass: impl FnMut(BytesMut)) {
        while let Some((&first, _)) = self.held.first_key_value() {
            match self.awaited().filter(|(place, _)| *place < first) {
                Some((_, until)) if now < until && self.held_bytes <= MOST_HELD => return,
                Some((place, _)) => self.awaited_from = place + 1,
                None => {
                    let packet = self.held.remove(&first).expect("it was just found");
                    self.held_bytes -= packet.len();
                    pass(packet);
                }
            }
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.awaited().map(|(_, until)| until)
    }

    /// The place of the first packet that is waited for, and until when.
    fn awaited(&self) -> Option<(u64, Instant)> {
        let (place, overtaken) = self.missing.range(self.awaited_from..).next()?;
        Some((*place, *overtaken + self.lateness.patience()))
    }

    /// Returns the packet's place.
    fn note_arrival(&mut self, now: Instant, number: u32, size: usize) -> Option<u64> {
        let (ahead, highest) = (i64::from(number.wrapping_sub(self.highest.0).cast_signed()), self.highest.1);
        if ahead.unsigned_abs() > FARTHEST {
            self.missing.clear();
            self.highest.0 = number;
            return None;
        }
        let place = highest.checked_add_signed(ahead)?;
        if place > highest {
            self.highest = (number, place);
            self.lateness.note(Duration::ZERO);
            self.missing.extend((highest + 1..place).map(|place| (place, now)));
            while let Some(oldest) = self.missing.first_entry().filter(|it| it.key() + FARTHEST < place) {
                oldest.remove();
            }
        } else if let Some(overtaken) = self.missing.remove(&place) {
            // Packets that are read together have the same time.
            let late = now.saturating_duration_since(overtaken).max(Duration::from_micros(1));
            self.lateness.note(if (highest - place) as usize * size < BUSY { Duration::ZERO } else { late });
        }
        Some(place)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    const MS: Duration = Duration::from_millis(1);
    /// The numbers wrap in the middle of each test.
    const FIRST: u32 = u32::MAX - 50;

    fn index(packet: &[u8]) -> u32 {
        u32::from_le_bytes(*packet.first_chunk().unwrap())
    }

    /// Returns which are passed on.
    fn add(order: &mut Order, now: Instant, packets: impl IntoIterator<Item = u32>) -> Vec<u32> {
        let mut passed = Vec::new();
        for it in packets {
            order.add(now, FIRST.wrapping_add(it), it.to_le_bytes().repeat(300)[..].into(), |it| {
                passed.push(index(&it))
            });
        }
        passed
    }

    #[test]
    fn nothing_waits_on_a_path_that_only_loses_and_repeats() {
        let (mut order, mut now) = (Order::default(), Instant::now());
        for it in (3..300).step_by(3) {
            now += MS;
            assert_eq!(add(&mut order, now, [it, it, it - 3]), [it, it, it - 3]);
            assert_eq!(order.deadline(), None);
        }
    }

    #[test]
    fn nothing_waits_on_a_quiet_link_nor_for_packets_that_come_too_late() {
        for (count, late) in [(20, 30 * MS), (100, 2 * LONGEST_WAIT)] {
            let (mut order, now) = (Order::default(), Instant::now());
            add(&mut order, now, (0..=count).step_by(2));
            add(&mut order, now + late, (1..count).step_by(2));
            assert_eq!(add(&mut order, now + late, [count + 2]), [count + 2]);
        }
    }

    #[test]
    fn a_missing_packet_is_waited_for_only_so_long_and_only_while_the_path_reorders() {
        let (mut order, mut now) = (Order::default(), Instant::now());
        add(&mut order, now, (0..=100).step_by(2));
        now += 30 * MS;
        add(&mut order, now, (1..100).step_by(2));
        assert_eq!(add(&mut order, now, [103, 102, 102, 105, 101]), [101, 102, 103]);

        let (due, mut passed) = (order.deadline().unwrap(), Vec::new());
        assert!((30 * MS..90 * MS).contains(&(due - now)));
        order.release(due, |it| passed.push(index(&it)));
        assert_eq!((passed, order.deadline()), (vec![105], None));
        assert_eq!(add(&mut order, now, [104]), [104]);

        add(&mut order, now, 106..5000);
        assert_eq!(add(&mut order, now, [5001]), [5001]);
    }

    #[test]
    fn noise_takes_bounded_memory_and_holds_nothing_for_long() {
        let (mut random, mut order) = (rand::rngs::StdRng::seed_from_u64(1), Order::default());
        let (mut now, mut number) = (Instant::now(), 0u32);
        for _ in 0..100_000 {
            now += MS / 100;
            let reach = if random.random_ratio(1, 2000) { 20_000 } else { 10 };
            number = number.wrapping_add_signed(random.random_range(-reach..2 * reach));
            order.add(now, number, BytesMut::zeroed(16_000), drop);
            assert!(order.held_bytes <= MOST_HELD && order.missing.len() as u64 <= FARTHEST);
            assert_eq!(order.deadline().is_none(), order.held.is_empty());
        }
        order.release(now + LONGEST_WAIT, drop);
        assert_eq!((order.held_bytes, order.deadline()), (0, None));
    }
}
