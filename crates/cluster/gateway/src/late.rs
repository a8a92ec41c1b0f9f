//! Keeps an outage from teaching a client that its round trips take seconds.
//!
//! A client times each segment until its acknowledgement. After an outage these come late and one by one, so
//! its timeout grows to several times the outage, and that is how long it waits when it next loses a segment.
//! But it takes no time from an acknowledgement that covers a segment which it has sent twice (Karn's rule).
//! So the first packets after an outage wait a moment for one that acknowledges everything, and that goes first.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use state::Moment;
use wire::packet::{Flow, TcpSeqNumber};

use crate::forwarder::Held;

/// Less than the time after which a primary follows up its output.
const LONGEST_WAIT: Duration = Duration::from_millis(80);
/// Beyond this nothing more waits.
const MAX_PACKETS: usize = 4096;

#[derive(Default)]
pub(crate) struct LateAcks {
    flows: BTreeMap<Flow, Gathering>,
    /// When each ends, in order. Some have ended sooner.
    ends: VecDeque<(Moment, Flow)>,
    packets: usize,
}

struct Gathering {
    /// The end of the client's segments that are overdue.
    wanted: TcpSeqNumber,
    ends: Moment,
    packets: VecDeque<Held>,
}

impl LateAcks {
    /// Passes a packet on to `output`, now or later. `overdue` is the end of its flow's overdue segments,
    /// if the client has just sent one of them again.
    pub fn pass(&mut self, held: Held, overdue: Option<TcpSeqNumber>, output: &mut VecDeque<Held>) {
        let flow = held.flow();
        if let Some(wanted) = overdue.filter(|_| !self.flows.contains_key(&flow)) {
            let ends = held.since + LONGEST_WAIT;
            self.flows.insert(flow, Gathering { wanted, ends, packets: VecDeque::new() });
            self.ends.push_back((ends, flow));
        }
        let Some(gathering) = self.flows.get_mut(&flow) else { return output.push_back(held) };
        let ack = held.headers.tcp.and_then(|segment| segment.ack);
        if ack.is_some_and(|ack| ack < gathering.wanted) && self.packets < MAX_PACKETS {
            self.packets += 1;
            return gathering.packets.push_back(held);
        }
        output.push_back(held);
        self.packets -= gathering.packets.len();
        output.append(&mut gathering.packets);
        self.flows.remove(&flow);
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.ends.front().map(|(ends, _)| *ends)
    }

    /// Lets go what has waited long enough, the latest packet first.
    pub fn advance(&mut self, now: Moment, output: &mut VecDeque<Held>) {
        while let Some((_, flow)) = self.ends.pop_front_if(|(ends, _)| now >= *ends) {
            for (_, mut gathering) in self.flows.extract_if(flow..=flow, |_, gathering| now >= gathering.ends)
            {
                self.packets -= gathering.packets.len();
                output.extend(gathering.packets.pop_back());
                output.extend(gathering.packets);
            }
        }
    }
}
