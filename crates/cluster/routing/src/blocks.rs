//! Which one gateway carries a block of addresses.
//!
//! With equal-cost paths a service's connections are spread over all gateways, and their packets share no datagrams.
//! So for each block the gateways stand in an order, which everyone can work out: of those with the best rank the first
//! is active, and the rest stand by. A gateway that leaves hands each of its blocks to another, and no other block moves.

use std::net::Ipv4Addr;

use ipnet::Ipv4Net;

/// Addresses are given out in a row, so blocks must be small for each gateway to get many.
const PREFIX_LENGTH: u8 = 30;

pub fn block_of(address: Ipv4Addr) -> Ipv4Net {
    Ipv4Net::new_assert(address, PREFIX_LENGTH).trunc()
}

/// Lesser comes first. In a network that is larger than a block, all gateways are equal.
pub(crate) fn place(network: Ipv4Net, gateway: Ipv4Addr) -> u32 {
    let hash = xxhash_rust::xxh3::xxh3_64([network.addr().octets(), gateway.octets()].as_flattened());
    // Some routers take a MED for a signed number.
    if network.prefix_len() < PREFIX_LENGTH { 0 } else { (hash >> 33) as u32 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fleets_blocks_are_shared_among_all_gateways() {
        let mut shares = [0; 32];
        for block in (0..2400).step_by(4).map(|host| block_of(Ipv4Addr::from(0x0ac8_0000 + host))) {
            shares[(0..32).min_by_key(|it| place(block, Ipv4Addr::new(192, 0, 2, *it as u8))).unwrap()] += 1;
        }
        assert!(shares.iter().all(|share| (1..2 * 600 / 32).contains(share)), "{shares:?}");
    }
}
