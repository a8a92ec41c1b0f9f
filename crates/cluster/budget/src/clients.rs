//! Whether waiting would bring more requests.
//!
//! Clients that wait for each answer send nothing more until it comes, so holding their epoch open gains
//! nothing, and costs them throughput. They show themselves in that one epoch has requests from most of the
//! clients that have lately been active.

use std::net::SocketAddrV4;

use state::Moment;

use crate::settings::clients::{ACTIVE_FOR, PROMPT_EPOCHS};

/// One bit for each client, by hash. A crowd that fills half of it is worth an epoch whatever it is doing.
#[derive(Clone, Copy, Default)]
struct Set([u64; 4]);

impl Set {
    fn put(&mut self, client: SocketAddrV4, is_member: bool) {
        let key = u64::from(client.ip().to_bits()) << 16 | u64::from(client.port());
        let hash = (key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as usize;
        let (word, bit) = (&mut self.0[hash / 64], 1 << (hash % 64));
        *word = if is_member { *word | bit } else { *word & !bit };
    }

    fn count_with(self, other: Self) -> u32 {
        self.0.iter().zip(other.0).map(|(own, other)| (own | other).count_ones()).sum()
    }
}

pub(crate) struct Clients {
    /// Those with a request in the open epoch.
    waiting: Set,
    /// Those with one in this period, and in the one before.
    active: [Set; 2],
    period_ends: Moment,
    prompt_epochs: u8,
}

impl Clients {
    pub fn new(now: Moment) -> Self {
        let (waiting, active) = Default::default();
        Self { waiting, active, period_ends: now, prompt_epochs: PROMPT_EPOCHS }
    }

    pub fn note_request(&mut self, now: Moment, client: SocketAddrV4) {
        self.age(now);
        self.waiting.put(client, true);
        self.active[0].put(client, true);
    }

    pub fn note_closed(&mut self, client: SocketAddrV4) {
        self.active.iter_mut().for_each(|active| active.put(client, false));
    }

    pub fn note_cut(&mut self, now: Moment) {
        self.age(now);
        self.prompt_epochs =
            if self.are_mostly_waiting() { PROMPT_EPOCHS } else { self.prompt_epochs.saturating_sub(1) };
        self.waiting = Set::default();
    }

    /// Half is enough: the program then serves the one half while the other's epoch commits.
    pub fn are_mostly_waiting(&self) -> bool {
        2 * self.waiting.count_with(Set::default()) >= self.active[0].count_with(self.active[1])
    }

    /// Whether they have lately sent requests regardless of the answers.
    pub fn keep_coming(&self) -> bool {
        self.prompt_epochs == 0
    }

    /// As `keep_coming`, and they have not stopped.
    pub fn are_streaming(&self, now: Moment) -> bool {
        self.keep_coming()
            && now < self.period_ends + ACTIVE_FOR
            && self.active[0].count_with(self.active[1]) > 0
    }

    fn age(&mut self, now: Moment) {
        if now >= self.period_ends {
            let last = if now < self.period_ends + ACTIVE_FOR { self.active[0] } else { Set::default() };
            (self.active, self.period_ends) = ([Set::default(), last], now + ACTIVE_FOR);
        }
    }
}
