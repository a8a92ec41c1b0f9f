//! Which openings are worth a handshake's arithmetic, which takes a hundred times as long as these checks.
//!
//! Anyone can make up or replay an opening, from any address. A few a second are believed. Beyond that the sender
//! must first show, by repeating a cookie, that it receives at its address, and each address has an allowance.

use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use super::handshake::SessionId;
use crate::Recent;

pub(super) type Cookie = [u8; 16];

/// An allowance grows by one opening in this time, up to [`BURST`].
const INTERVAL: Duration = Duration::from_millis(50);
const BURST: u32 = 64;
/// A cookie is good in the period in which it was made, and in the next.
const PERIOD: Duration = Duration::from_secs(10);
const REMEMBERED: usize = 4096;

pub(super) enum Verdict {
    Admit,
    Challenge(Cookie),
    Drop,
}

/// When it will be whole again.
#[derive(Default)]
struct Allowance(Option<Instant>);

impl Allowance {
    fn take(&mut self, now: Instant) -> bool {
        let whole = self.0.map_or(now, |whole| whole.max(now)) + INTERVAL;
        let is_left = whole <= now + INTERVAL * BURST;
        self.0 = if is_left { Some(whole) } else { self.0 };
        is_left
    }
}

pub(super) struct Admission {
    secret: [u8; 32],
    began: Option<Instant>,
    unproved: Allowance,
    proved: Recent<IpAddr, Allowance, REMEMBERED>,
    spent: Recent<Cookie, (), REMEMBERED>,
}

impl Admission {
    pub fn new() -> Self {
        let (unproved, proved, spent) = Default::default();
        Self { secret: rand::random(), began: None, unproved, proved, spent }
    }

    pub fn judge(&mut self, now: Instant, from: SocketAddr, opening: SessionId, shown: &Cookie) -> Verdict {
        let period = (now - *self.began.get_or_insert(now)).as_secs() / PERIOD.as_secs();
        let cookie = self.cookie(period, from, opening);
        let is_shown = |cookie: Cookie| u128::from_ne_bytes(cookie) == u128::from_ne_bytes(*shown);
        if !is_shown(cookie) && !is_shown(self.cookie(period.wrapping_sub(1), from, opening)) {
            return if self.unproved.take(now) { Verdict::Admit } else { Verdict::Challenge(cookie) };
        }
        // Or a recording would use up the allowance of the one who was recorded.
        if self.spent.get(shown).is_some() || !self.proved.entry(from.ip(), Allowance::default).take(now) {
            return Verdict::Drop;
        }
        self.spent.entry(*shown, || ());
        Verdict::Admit
    }

    fn cookie(&self, period: u64, from: SocketAddr, opening: SessionId) -> Cookie {
        let address = match from.ip() {
            IpAddr::V4(address) => address.to_ipv6_mapped(),
            IpAddr::V6(address) => address,
        };
        let numbers = [period, opening, from.port().into()].map(u64::to_le_bytes);
        let hash = blake3::keyed_hash(&self.secret, &[&address.octets(), numbers.as_flattened()].concat());
        *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
    }
}
