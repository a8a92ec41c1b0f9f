//! Datagrams that wait while the service answers what has come from their address and port in another realm.
//!
//! The senders are two machines, and nothing in an answer tells which it is for. So they take turns.

use std::collections::{BTreeMap, VecDeque};
use std::net::Ipv4Addr;
use std::time::Duration;

use bytes::Bytes;
use state::{Journey, Moment};
use wire::packet::{Flow, fragment_name};

use crate::routes::Via;
use crate::search::MAX_BYTES;

const REVIEW_EVERY: Duration = Duration::from_millis(5);

/// A client's packet that the router keeps back.
pub(crate) struct Kept {
    pub since: Moment,
    pub via: Via,
    pub packet: Bytes,
    pub journey: Journey,
}

impl Kept {
    /// It takes a copy, which keeps no larger buffer alive.
    pub fn new(since: Moment, via: Via, packet: &[u8], journey: Journey) -> Self {
        Self { since, via, packet: Bytes::copy_from_slice(packet), journey }
    }

    fn cost(&self) -> usize {
        self.packet.len() + 2 * size_of::<Self>()
    }
}

#[derive(Default)]
pub(crate) struct Turns {
    queues: BTreeMap<Flow, VecDeque<Kept>>,
    /// The flows of the first fragments among them, by gateway and name. Later fragments have no ports.
    fragmented: BTreeMap<(usize, (Ipv4Addr, u16)), Flow>,
    bytes: usize,
    last_review: Moment,
}

impl Turns {
    pub fn has_queue(&self, flow: Flow) -> bool {
        self.queues.contains_key(&flow)
    }

    /// The flow in whose queue this fragment's datagram waits.
    pub fn flow_of_fragment(&self, via: Via, packet: &[u8]) -> Option<Flow> {
        self.fragmented.get(&(via.link.0, fragment_name(packet)?)).copied()
    }

    pub fn push(&mut self, flow: Flow, datagram: Kept) {
        if self.bytes < MAX_BYTES {
            self.bytes += datagram.cost();
            self.fragmented
                .extend(fragment_name(&datagram.packet).map(|it| ((datagram.via.link.0, it), flow)));
            self.queues.entry(flow).or_default().push_back(datagram);
        }
    }

    pub fn next_review(&self) -> Option<Moment> {
        (!self.queues.is_empty()).then_some(self.last_review + REVIEW_EVERY)
    }

    /// All that have come the same way as the first of their flow, if it `has_turn`.
    pub fn review(&mut self, now: Moment, has_turn: impl Fn(Flow, Via) -> bool) -> Vec<Kept> {
        let mut due = VecDeque::new();
        if self.next_review().is_some_and(|at| now >= at) {
            self.last_review = now;
            self.queues.retain(|flow, queue| {
                if let Some(via) = queue.front().map(|it| it.via).filter(|via| has_turn(*flow, *via)) {
                    let (mut own, others) = std::mem::take(queue).into_iter().partition(|it| it.via == via);
                    due.append(&mut own);
                    *queue = others;
                }
                !queue.is_empty()
            });
            self.bytes -= due.iter().map(Kept::cost).sum::<usize>();
            for key in due.iter().filter_map(|it| Some((it.via.link.0, fragment_name(&it.packet)?))) {
                self.fragmented.remove(&key);
            }
        }
        due.into()
    }
}
