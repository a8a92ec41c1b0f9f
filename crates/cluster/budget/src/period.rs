//! The time from the beginning of one round to that of the next.
//!
//! Shorter rounds answer sooner and cost more, so the period halves with each further part of the cores that is idle.
//! Shorter rounds leave less of that, so the rule steadies itself. It has no memory of the period, so all services on
//! the same cores come to the same one.

use std::time::Duration;

use crate::Path;
use crate::clients::Clients;
use crate::settings::rounds::{
    DOUBLES_EVERY, FEW_PACKETS, HALVING_ROOM, LONGEST, LONGEST_FOR_FEW, LONGEST_FOR_MANY, RESERVE, SHORTEST,
    WORTH_A_ROUND,
};
use crate::window::Window;

/// The share of a machine's cores that may be spent on shorter rounds. It falls at once, and rises slowly.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Room(pub f64);

impl Room {
    /// Takes a measurement of the cores' time. What a host withholds comes in long pieces, which only idle time makes up for.
    pub fn after(self, idle_share: f64, withheld_share: f64) -> Self {
        let measured = (idle_share - withheld_share).max(0.0);
        Self(measured.min(self.0 + (measured - self.0) / 4.0))
    }

    /// A new primary brings work, and its clients' backlog, before any measurement shows them.
    pub fn beside_new_primary(self) -> Self {
        Self(self.0 * 0.75)
    }

    fn period(self) -> Duration {
        let halvings = (self.0 - RESERVE).max(0.0) / HALVING_ROOM;
        LONGEST_FOR_MANY.div_f64(halvings.exp2()).max(SHORTEST)
    }
}

pub(crate) fn period(path: Path, clients: &Clients, window: &Window) -> Duration {
    let (for_room, busy_share) = (path.room.period(), 1.0 - path.idle_share);
    let for_cores = match clients.gap().checked_sub(FEW_PACKETS) {
        Some(excess) => {
            for_room.clamp((excess * WORTH_A_ROUND).mul_f64(busy_share).min(LONGEST_FOR_FEW), LONGEST)
        }
        None => for_room,
    };
    // Further epochs would only queue behind those, and give a slow disk or backup more to do.
    let for_slow_commits = LONGEST.min(window.span().saturating_sub(path.round_trip) / 2);
    let period = for_cores.max(for_slow_commits);
    match window.epochs_in_flight() {
        0 | 1 => period.min(clients.worth_waiting()),
        in_flight => period.max(SHORTEST * (1 << (in_flight / DOUBLES_EVERY))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The last periods, in ms, on eight cores whose services each take a third of one, and 0.7 ms for each round.
    fn settle(services: u32) -> Vec<f64> {
        let mut room = Room(1.0);
        let periods = std::iter::repeat_with(|| {
            let period = room.period().as_secs_f64() * 1e3;
            room = room.after((1.0 - f64::from(services) * (0.33 + 0.7 / period) / 8.0).max(0.0), 0.0);
            period
        });
        periods.skip(20).take(4).collect()
    }

    #[test]
    fn the_period_settles_and_is_longer_for_more_services() {
        for (services, expected) in [(2, 0.8..1.0), (8, 3.0..3.5), (16, 9.0..11.0), (30, 11.9..12.1)] {
            let periods = settle(services);
            assert!(periods.iter().all(|it| expected.contains(it)), "{services}: {periods:?}");
        }
    }

    /// A full machine has about a third of its cores idle, and shorter rounds buy it little.
    #[test]
    fn a_full_machine_pays_for_no_more_rounds_than_its_busy_share_would_give() {
        for idle_share in [0.0, 0.2, 0.3, 0.38] {
            assert!(Room(idle_share).period() >= LONGEST.mul_f64(1.0 - idle_share), "{idle_share}");
        }
    }

    #[test]
    fn room_is_lost_at_once_and_regained_slowly() {
        assert_eq!(Room(0.75).after(0.25, 0.0), Room(0.25));
        assert_eq!(Room(0.75).after(0.75, 0.5), Room(0.25));
        assert_eq!(Room(0.25).after(0.75, 0.0), Room(0.375));
    }
}
