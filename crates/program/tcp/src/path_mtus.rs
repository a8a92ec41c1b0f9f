//! The MTUs that routers have named for datagrams' paths. They are not saved: a router names its own again.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::Duration;

use state::Moment;

use crate::Stack;

/// Like `net.ipv4.route.mtu_expires` and `min_pmtu`.
const LIFETIME: Duration = Duration::from_secs(600);
const LEAST: u16 = 552;
const MOST_PATHS: usize = 256;

/// What becomes of a datagram that is longer than its path takes (`IP_MTU_DISCOVER`).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Oversize {
    /// It is split, here or by a router.
    #[default]
    Split,
    /// It is refused if it is too long for the link, and else a router may split it.
    RefusedByLink,
    /// It is refused if it is too long for the link, and no router may split it.
    Probes,
    /// The same, and it is also refused if a router has named a lesser MTU.
    RefusedByPath,
}

/// Oldest first.
#[derive(Default)]
pub(crate) struct PathMtus(VecDeque<(IpAddr, u16, Moment)>);

impl Stack {
    pub(crate) fn path_mtu(&self, now: Moment, to: IpAddr) -> u16 {
        let named = self.path_mtus.0.iter().find(|(peer, _, at)| *peer == to && now - *at < LIFETIME);
        named.map_or(self.mtu(), |(_, mtu, _)| *mtu)
    }

    pub(crate) fn learn_path_mtu(&mut self, now: Moment, to: IpAddr, mtu: u16) {
        let mtu = mtu.max(LEAST);
        if mtu < self.path_mtu(now, to) {
            let paths = &mut self.path_mtus.0;
            paths.retain(|(peer, ..)| *peer != to);
            if paths.len() == MOST_PATHS {
                paths.pop_front();
            }
            paths.push_back((to, mtu, now));
        }
    }
}
