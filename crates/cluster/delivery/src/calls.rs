//! Which gateways have had a service's SYN or its query to a name server, and which have found no way for it.
//!
//! The call fails only once all of them have said so. Through one that says nothing, its peer may only be slow.

use wire::Recent;
use wire::packet::Flow;

use crate::routes::{ROUTES, is_name_query};
use crate::tries::Tried;
use crate::{LinkId, Packet};

#[derive(Default)]
struct Call {
    /// Tells it from an earlier one between the same ports.
    number: u64,
    tried: Vec<LinkId>,
    refused: Vec<LinkId>,
    /// How many of its copies have drawn no refusal. A router's may all come back through one gateway.
    unrefused: u32,
}

#[derive(Default)]
pub(crate) struct Calls(Recent<Flow, Call, ROUTES>);

impl Calls {
    pub fn note_sent(&mut self, packet: &Tried<impl Packet>, link: LinkId) {
        let number = match packet.headers().tcp {
            Some(segment) if segment.opens() => segment.start.0 as u64,
            None if is_name_query(packet.headers()) => packet.order,
            _ => return,
        };
        let call = self.0.entry(packet.headers().outbound_flow(), Call::default);
        if call.number != number {
            *call = Call { number, ..Call::default() };
        }
        add(&mut call.tried, link);
        call.unrefused = call.unrefused.saturating_add(1);
    }

    pub fn note_refusal(&mut self, flow: Flow, link: LinkId) {
        if let Some(call) = self.0.get_mut(&flow) {
            add(&mut call.refused, link);
            call.unrefused = call.unrefused.saturating_sub(1);
        }
    }

    pub fn has_failed(&self, flow: Flow) -> bool {
        self.0
            .get(&flow)
            .is_none_or(|call| call.unrefused == 0 || call.tried.iter().all(|it| call.refused.contains(it)))
    }
}

fn add(links: &mut Vec<LinkId>, link: LinkId) {
    if !links.contains(&link) {
        links.push(link);
    }
}
