//! When to look again at what has been set up in this machine's network.
//!
//! Linux drops routes with their link or their address, and a network manager drops those that it doesn't know.

use std::io;
use std::time::{Duration, Instant};

use libc::{RTNLGRP_IPV4_IFADDR, RTNLGRP_IPV4_NETCONF, RTNLGRP_IPV4_ROUTE, RTNLGRP_LINK};

use crate::netlink::Netlink;

/// Some machines have news all the time.
const REST: Duration = Duration::from_millis(200);

pub struct News {
    socket: Netlink,
    not_before: Instant,
}

impl News {
    pub fn follow() -> io::Result<Self> {
        let groups = [RTNLGRP_LINK, RTNLGRP_IPV4_IFADDR, RTNLGRP_IPV4_ROUTE, RTNLGRP_IPV4_NETCONF];
        Ok(Self { socket: Netlink::open(None, &groups)?, not_before: Instant::now() })
    }

    /// Whether anything has changed since this last said so.
    pub fn take(&mut self) -> bool {
        let has_any = Instant::now() >= self.not_before && self.socket.take_news();
        if has_any {
            self.not_before = Instant::now() + REST;
        }
        has_any
    }
}
