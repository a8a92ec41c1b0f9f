//! This machine's own addresses. A service can have them asked about as often as it likes, so the answer is kept.

use std::cell::RefCell;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

/// A primary that finds no gateway for a new address asks again.
const KEPT_FOR: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct OwnAddresses(RefCell<Option<(Instant, Vec<Ipv4Addr>)>>);

impl OwnAddresses {
    pub fn contain(&self, address: Ipv4Addr) -> bool {
        let mut known = self.0.borrow_mut();
        known.take_if(|(since, _)| since.elapsed() > KEPT_FOR);
        let (_, addresses) = known.get_or_insert_with(|| {
            let devices = nix::ifaddrs::getifaddrs().into_iter().flatten();
            (Instant::now(), devices.filter_map(|it| Some(it.address?.as_sockaddr_in()?.ip())).collect())
        });
        !address.is_loopback() && addresses.contains(&address)
    }
}
