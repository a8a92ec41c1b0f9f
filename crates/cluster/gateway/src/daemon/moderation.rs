//! When a forwarding thread takes turns by the clock, and not for each packet, as a network card moderates interrupts.
//!
//! Waking a thread costs it and the waker several times what forwarding a packet does. So while packets come thick, it
//! sleeps between turns where nobody can wake it, and each turn serves both directions and every service.
//! The packets of just one or two come in bursts anyway, and their clients may be waiting for each answer.

use std::net::Ipv4Addr;
use std::time::Duration;

use state::Moment;
use wire::tunnel::ticket;

/// What this adds to a request at most, in each direction.
pub(super) const TURN: Duration = Duration::from_micros(500);
/// Arrivals are counted for this long.
const WINDOW: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(super) struct Moderation {
    since: Moment,
    arrivals: u32,
    /// A bit for each lane that clients have sent to.
    lanes: u128,
    is_busy: bool,
}

impl Moderation {
    /// Things have come that could each have woken the thread.
    pub fn note_arrivals(&mut self, count: usize) {
        self.arrivals = self.arrivals.saturating_add(count as u32);
    }

    pub fn note_service(&mut self, address: Ipv4Addr) {
        self.lanes |= 1 << ticket::lane(address);
    }

    /// Whether a turn would have clearly more than one arrival, so that the clock would wake the thread less often.
    pub fn is_busy(&mut self, now: Moment) -> bool {
        if now >= self.since + WINDOW {
            self.is_busy = self.lanes.count_ones() > 2 && TURN * self.arrivals > (now - self.since) * 3 / 2;
            (self.since, self.arrivals, self.lanes) = (now, 0, 0);
        }
        self.is_busy
    }
}
