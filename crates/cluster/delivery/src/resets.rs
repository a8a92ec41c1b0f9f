//! Which packets a reset may have followed. Their program has given them up, so they must not turn up later.
//!
//! Flows share a fixed number of slots, since anyone can draw resets. A shared one only leaves a segment to TCP's timer.

use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::Packet;
use crate::tries::Tried;

const SLOTS: u64 = 4096;

/// The order of each slot's last reset.
#[derive(Default)]
pub(crate) struct Resets(FxHashMap<u64, u64>);

impl Resets {
    pub fn note(&mut self, reset: &Tried<impl Packet>) {
        self.0.insert(slot(reset), reset.order);
    }

    pub fn may_have_followed(&self, packet: &Tried<impl Packet>) -> bool {
        self.0.get(&slot(packet)).is_some_and(|order| *order > packet.order)
    }
}

fn slot(packet: &impl Packet) -> u64 {
    FxBuildHasher.hash_one(packet.headers().outbound_flow()) % SLOTS
}
