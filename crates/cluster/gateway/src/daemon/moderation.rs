//! For how long a forwarding thread lets packets gather, as a network card moderates interrupts.
//!
//! Waking a thread, and sending a datagram, each cost several times what forwarding a packet does. So while clients'
//! packets come thick they are read by the clock. That may add only a small share to the time that the thread's quickest
//! service takes to answer. A slow or overloaded machine thus gets larger batches, and a quick one loses nothing.

use std::net::Ipv4Addr;
use std::time::Duration;

use state::Moment;
use wire::tunnel::ticket::{self, FIRST_LANE};

/// Requests gather for at most one part in this many of an answer's time, and answers for half as long.
const SHARE: u32 = 8;
const LONGEST: Duration = Duration::from_millis(2);
/// For three services or more whose answers can't be timed, as with datagrams.
const UNTIMED: Duration = Duration::from_micros(500);
/// With this many packets for each service, more would save nothing, and a transfer would wait for its ACKs.
const ENOUGH: u32 = 32;
/// Arrivals are counted for this long, which spans several epochs' bursts.
const WINDOW: Duration = Duration::from_millis(100);

/// Where it is zero, each arrival wakes the thread.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Gathering {
    pub requests: Duration,
    pub answers: Duration,
}

pub(super) struct Moderation {
    since: Moment,
    requests: u32,
    trains: u32,
    /// A bit for each lane that clients have sent to.
    lanes: u128,
    /// For each lane: how many answers were timed, and their microseconds.
    answers: [(u32, u32); FIRST_LANE as usize],
    gathering: Gathering,
}

impl Default for Moderation {
    fn default() -> Self {
        let (since, requests, trains, lanes, gathering) = Default::default();
        Self { since, requests, trains, lanes, answers: [(0, 0); _], gathering }
    }
}

impl Moderation {
    pub fn note_request(&mut self, service: Ipv4Addr) {
        self.requests = self.requests.saturating_add(1);
        self.lanes |= 1 << ticket::lane(service);
    }

    pub fn note_train(&mut self) {
        self.trains = self.trains.saturating_add(1);
    }

    pub fn note_answer(&mut self, service: Ipv4Addr, took: Duration) {
        let (count, sum) = &mut self.answers[usize::from(ticket::lane(service))];
        (*count, *sum) = (*count + 1, sum.saturating_add(took.min(2 * SHARE * LONGEST).as_micros() as u32));
    }

    pub fn gathering(&mut self, now: Moment) -> Gathering {
        if now >= self.since + WINDOW {
            *self = Self { since: now, gathering: self.judge(now - self.since), ..Self::default() };
        }
        self.gathering
    }

    fn judge(&self, window: Duration) -> Gathering {
        let services = self.lanes.count_ones();
        let quickest = self.answers.iter().filter_map(|(count, sum)| sum.checked_div(*count)).min();
        let allowed = match quickest {
            Some(micros) => LONGEST.min(Duration::from_micros(micros.into()) / SHARE),
            None if services > 2 => UNTIMED,
            None => Duration::ZERO,
        };
        let time = allowed.min(window * ENOUGH * services / self.requests.max(1));
        // Otherwise the clock would wake the thread more often than they do.
        let if_it_gathers =
            |time: Duration, arrivals| if time * arrivals > window { time } else { Duration::ZERO };
        let requests = if_it_gathers(time, self.requests);
        Gathering { requests, answers: if_it_gathers(requests / 2, self.trains) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each service has so many requests in a window, and answers in so many microseconds.
    fn micros_for(services: &[(u32, u64)], trains: u32) -> [u128; 2] {
        let mut moderation = Moderation::default();
        for (address, (requests, took)) in (1..).map(Ipv4Addr::from_bits).zip(services) {
            (0..*requests).for_each(|_| moderation.note_request(address));
            moderation.note_answer(address, Duration::from_micros(*took));
        }
        (0..trains).for_each(|_| moderation.note_train());
        let Gathering { requests, answers } = moderation.gathering(Moment(0) + WINDOW);
        [requests, answers].map(|it| it.as_micros())
    }

    #[test]
    fn packets_gather_for_a_share_of_the_quickest_services_time() {
        assert_eq!(micros_for(&[(500, 4000)], 35), [500, 0]);
        assert_eq!(micros_for(&[(500, 900_000); 8], 250), [2000, 1000]);
        assert_eq!(micros_for(&[(2000, 900_000), (1, 800)], 250), [100, 0]);
    }

    #[test]
    fn nothing_gathers_for_a_client_that_awaits_each_answer_and_little_for_a_transfer() {
        assert_eq!(micros_for(&[(250, 400)], 250), [0, 0]);
        assert_eq!(micros_for(&[(20_000, 20_000)], 50), [160, 0]);
    }
}
