//! What peers sent just before they reset their connections, kept a little longer for a new primary.
//!
//! A peer that closes with something unread sends its last bytes and a reset at once, and never sends them again.
//! They outlast its next SYN from that port too. But a reset may also mean that it has given up, and only its haste
//! tells which. So they go only with a replay, and not long after.

use std::collections::VecDeque;
use std::time::Duration;

use state::Moment;

use crate::clients::ClientPacket;
use crate::replay::cost;

/// Longer than a failover takes.
const KEPT_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Aborted {
    /// Each with the time when its reset came.
    packets: VecDeque<(Moment, ClientPacket)>,
    cost: usize,
}

impl Aborted {
    pub fn bytes(&self) -> usize {
        self.cost
    }

    /// Strangers get only half of the room.
    pub fn keep(&mut self, reset_at: Moment, packet: &ClientPacket, room: usize) {
        if self.cost < if packet.is_stranger { room / 2 } else { room } {
            self.cost += cost(packet);
            self.packets.push_back((reset_at, packet.clone()));
        }
    }

    pub fn packets(&self, now: Moment) -> impl Iterator<Item = &ClientPacket> {
        self.packets.iter().filter(move |(since, _)| now < *since + KEPT_FOR).map(|(_, packet)| packet)
    }

    pub fn next_expiry(&self) -> Option<Moment> {
        self.packets.front().map(|(since, _)| *since + KEPT_FOR)
    }

    pub fn expire(&mut self, now: Moment) {
        self.drop_while(|reset_at| now >= reset_at + KEPT_FOR);
    }

    pub fn drop_while(&mut self, is_old: impl Fn(Moment) -> bool) {
        while let Some((_, packet)) = self.packets.pop_front_if(|(reset_at, _)| is_old(*reset_at)) {
            self.cost -= cost(&packet);
        }
    }
}
