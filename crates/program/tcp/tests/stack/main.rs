//! The stack from outside: socket calls, scripts of segments, hostile networks, and Linux as the peer.

mod attendance;
mod calls;
mod complaints;
mod floods;
mod fuzz;
mod last_words;
mod linux;
mod lossy;
mod marking;
mod patience;
mod provenance;
mod reminders;
mod reports;
mod script;
mod segments;
mod stale;
mod takeover;
mod timestamps;
mod timing;
mod transfer;

use std::net::Ipv4Addr;

use state::{MemoryRecords, Saved};
use tcp::{Config, Stack};

const SERVICE: Ipv4Addr = Ipv4Addr::new(10, 200, 0, 1);
const CLIENT: Ipv4Addr = Ipv4Addr::new(10, 201, 0, 2);
const PORT: u16 = 80;

/// `UNDERSTUDY_FUZZ_SEEDS` asks for a longer run than the usual.
fn seeds(usual: u64) -> std::ops::Range<u64> {
    0..std::env::var("UNDERSTUDY_FUZZ_SEEDS").map_or(usual, |count| count.parse().unwrap())
}

fn new_stack(address: Ipv4Addr, mtu: u16) -> Stack {
    let mut stack = Stack::new(Config { address, mtu, secret: [address.octets()[3]; 32] });
    stack.allow_timestamps();
    stack
}

/// Adds the stack's changes to `records`, and replaces it with what loads from them.
fn reload(stack: &mut Stack, records: &mut MemoryRecords) {
    stack.save_changes(records);
    *stack = Stack::load(records).unwrap();
    stack.allow_timestamps();
}
