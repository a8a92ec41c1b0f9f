//! What waiting would bring.
//!
//! Clients that wait for their answers send nothing more until those come. So a round must not wait for more than a part
//! of the requests that can be outstanding, or it would cost them throughput and gain nothing. Each client that has
//! lately been active counts for the most that it has sent within one epoch.

use std::net::SocketAddrV4;
use std::time::Duration;

use state::Moment;

use crate::settings::clients::{ACTIVE_FOR, AWAITED_SHARE};

/// A number for each client, by hash. A crowd that fills it is worth a round whatever it is doing.
struct Tally([u8; 256]);

impl Default for Tally {
    fn default() -> Self {
        Self([0; _])
    }
}

impl Tally {
    fn of(&mut self, client: SocketAddrV4) -> &mut u8 {
        let key = u64::from(client.ip().to_bits()) << 16 | u64::from(client.port());
        &mut self.0[(key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as usize]
    }
}

#[derive(Default)]
struct Traffic {
    most_at_once: Tally,
    requests: u32,
    packets_out: u32,
}

#[derive(Default)]
pub(crate) struct Clients {
    in_epoch: Tally,
    counted: Traffic,
    counts_until: Moment,
    /// These two are from the last whole count, unless a silence has followed it.
    packets: u32,
    pub can_be_outstanding: u32,
}

impl Clients {
    pub fn note_request(&mut self, now: Moment, client: SocketAddrV4) {
        self.age(now);
        let (in_epoch, most) = (self.in_epoch.of(client), self.counted.most_at_once.of(client));
        *in_epoch = in_epoch.saturating_add(1);
        *most = (*most).max(*in_epoch);
        self.counted.requests = self.counted.requests.saturating_add(1);
    }

    pub fn note_closed(&mut self, client: SocketAddrV4) {
        *self.counted.most_at_once.of(client) = 0;
    }

    pub fn note_cut(&mut self, now: Moment, packets: usize) {
        self.age(now);
        self.in_epoch = Tally::default();
        self.counted.packets_out = self.counted.packets_out.saturating_add(packets as u32);
    }

    /// The mean time between packets, in the busier direction.
    pub fn gap(&self) -> Duration {
        ACTIVE_FOR / self.packets.max(1)
    }

    /// How long a round may wait, should the clients all be waiting for their answers. Two had better not share one.
    pub fn worth_waiting(&self) -> Duration {
        self.gap().mul_f64(AWAITED_SHARE * f64::from(self.can_be_outstanding.saturating_sub(2)))
    }

    /// Whether requests keep coming while others wait.
    pub fn are_streaming(&self, now: Moment) -> bool {
        now < self.counts_until + ACTIVE_FOR && !self.worth_waiting().is_zero()
    }

    fn age(&mut self, now: Moment) {
        if now >= self.counts_until {
            let counted = std::mem::take(&mut self.counted);
            let last = if now < self.counts_until + ACTIVE_FOR { counted } else { Traffic::default() };
            self.packets = last.requests.max(last.packets_out);
            self.can_be_outstanding = last.most_at_once.0.into_iter().map(u32::from).sum();
            self.counts_until = now + ACTIVE_FOR;
        }
    }
}
