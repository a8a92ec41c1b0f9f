//! The last ACKs of handshakes, on connections where neither side has said anything since.
//!
//! If the service gave a SYN cookie, that ACK is all there is of the connection, and a client that waits to be
//! greeted never sends it again. So after a replay they go in rounds, since a crowd's would overrun the primary's
//! queues and the listener's backlog. Most are never answered, so the rounds become rarer, and end.

use std::collections::BTreeMap;
use std::time::Duration;

use ahash::HashMap;
use state::Moment;
use wire::packet::Flow;

use crate::clients::ClientPacket;

/// One is kept until the primary has had something this much younger. In a crowd its sandbox may be far behind.
const KEPT_FOR: Duration = Duration::from_secs(5);
/// About what one takes in memory.
const COST: usize = 256;
const AT_ONCE: usize = 1000;
const BETWEEN_BATCHES: Duration = Duration::from_millis(20);
/// The time between rounds grows by this.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const ROUNDS: u32 = 12;
/// However many replays there are.
const MAX_COPIES: u32 = 3 * ROUNDS;

struct Ack {
    flow: Flow,
    packet: ClientPacket,
    copies: u32,
}

struct Rounds {
    done: u32,
    /// The number from which this one goes on.
    next: u64,
    due: Moment,
}

#[derive(Default)]
pub(crate) struct Unanswered {
    /// Numbered as they came.
    acks: BTreeMap<u64, Ack>,
    numbers: HashMap<Flow, u64>,
    arrivals: u64,
    rounds: Option<Rounds>,
}

impl Unanswered {
    pub fn bytes(&self) -> usize {
        self.acks.len() * COST
    }

    pub fn keep(&mut self, flow: Flow, packet: &ClientPacket, room: usize) {
        self.forget(flow);
        self.arrivals += 1;
        self.numbers.insert(flow, self.arrivals);
        self.acks.insert(self.arrivals, Ack { flow, packet: packet.clone(), copies: 0 });
        if self.bytes() > room {
            self.forget_oldest_if(|_| true);
        }
    }

    pub fn forget(&mut self, flow: Flow) {
        if let Some(number) = self.numbers.remove(&flow) {
            self.acks.remove(&number);
        }
    }

    fn forget_oldest_if(&mut self, is_unwanted: impl Fn(&Ack) -> bool) -> bool {
        let oldest = self.acks.values().next().filter(|ack| is_unwanted(ack)).map(|ack| ack.flow);
        oldest.map(|flow| self.forget(flow)).is_some()
    }

    /// The primary has had a message that was sent at `sent`.
    pub fn note_delivered(&mut self, sent: Moment) {
        while self.rounds.is_none() && self.forget_oldest_if(|ack| sent >= ack.packet.came + KEPT_FOR) {}
    }

    /// Even with none kept: the SYNs that have gathered meanwhile all get their cookies at once.
    pub fn start_rounds(&mut self, now: Moment) {
        // Or replays in quick succession would never get to the last.
        let next = self.rounds.as_ref().map_or(0, |rounds| rounds.next);
        self.rounds = Some(Rounds { done: 0, next, due: now + BETWEEN_BATCHES });
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.rounds.as_ref().map(|rounds| rounds.due)
    }

    /// No round is spent on a primary that doesn't answer.
    pub fn take_due(&mut self, now: Moment, is_primary_there: bool) -> Vec<ClientPacket> {
        let Some(rounds) = self.rounds.as_mut().filter(|rounds| now >= rounds.due) else { return Vec::new() };
        if !is_primary_there {
            rounds.due = now + FIRST_PAUSE;
            return Vec::new();
        }
        let (mut batch, mut spent) = (Vec::new(), Vec::new());
        for (number, ack) in self.acks.range_mut(rounds.next..).take(AT_ONCE) {
            (rounds.next, ack.copies) = (number + 1, ack.copies + 1);
            batch.push(ack.packet.clone());
            spent.extend((ack.copies == MAX_COPIES).then_some(ack.flow));
        }
        if batch.len() == AT_ONCE {
            rounds.due = now + BETWEEN_BATCHES;
        } else {
            rounds.done += 1;
            (rounds.next, rounds.due) = (0, now + FIRST_PAUSE * rounds.done);
            self.rounds.take_if(|rounds| rounds.done == ROUNDS);
        }
        spent.into_iter().for_each(|flow| self.forget(flow));
        batch
    }
}
