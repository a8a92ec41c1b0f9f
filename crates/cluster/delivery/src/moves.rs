//! Which gateways are known to reach the same machine by an address, though they declare no realm.
//!
//! Only a connection's own client knows its numbers. So one that goes on through a second gateway has shown that.

use std::net::Ipv4Addr;

use wire::Recent;

use crate::routes::{ROUTES, Via};

#[derive(Default)]
pub(crate) struct Moves(Recent<(Ipv4Addr, usize, usize), (), ROUTES>);

impl Moves {
    pub fn note(&mut self, address: Ipv4Addr, from: Via, to: Via) {
        if !from.is_surely(to) && from.realm == to.realm {
            self.0.entry(key(address, from, to), || ());
        }
    }

    pub fn is_one_machine(&self, address: Ipv4Addr, one: Via, other: Via) -> bool {
        one.is_surely(other) || self.0.get(&key(address, one, other)).is_some()
    }
}

fn key(address: Ipv4Addr, one: Via, other: Via) -> (Ipv4Addr, usize, usize) {
    (address, one.link.0.min(other.link.0), one.link.0.max(other.link.0))
}
