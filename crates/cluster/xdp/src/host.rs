//! What Linux would do with a packet. The rings may stand in for it only where it would do no more than pass that on.
//!
//! So a firewall, address translation, IPsec, rules for routing and traffic control all keep their packets.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::os::fd::{AsFd, BorrowedFd};
use std::{fs, io};

use ahash::HashMap;
use anyhow::{Context, Result, ensure};
use libc::*;
use routing::netlink::{Message, Netlink};
use rustix::net::netlink::{NETFILTER, XFRM};

pub(crate) type Hardware = [u8; 6];

/// These send at once while the link has room.
const PLAIN_DISCIPLINES: [&str; 6] = ["noqueue", "mq", "pfifo_fast", "pfifo", "fq_codel", "fq"];
const IPV4: u8 = AF_INET as u8;

pub(crate) struct Link {
    pub name: String,
    pub hardware: Hardware,
    pub mtu: u32,
    /// Why its packets must go through Linux.
    pub obstacle: Option<String>,
}

/// A machine on a link: the link's index, and the machine's address.
pub(crate) type Neighbour = (u32, Ipv4Addr);

pub(crate) struct Route {
    pub next: Neighbour,
    pub mtu: Option<u32>,
}

pub(crate) struct Host {
    routing: Netlink,
    /// A kernel that lacks either has no such rules.
    firewall: Option<Netlink>,
    ipsec: Option<Netlink>,
    news: Vec<Netlink>,
    news_of_neighbours: Netlink,
}

fn if_supported(opened: io::Result<Netlink>) -> io::Result<Option<Netlink>> {
    match opened {
        Err(error) if error.raw_os_error() == Some(EPROTONOSUPPORT) => Ok(None),
        other => other.map(Some),
    }
}

impl Host {
    pub fn open() -> io::Result<Self> {
        const POLICIES: u32 = 4;
        let groups = [RTNLGRP_LINK, RTNLGRP_TC, RTNLGRP_IPV4_ROUTE, RTNLGRP_IPV4_RULE, RTNLGRP_IPV4_NETCONF];
        let mut news = vec![Netlink::open(None, &groups)?];
        news.extend(if_supported(Netlink::open(Some(NETFILTER), &[NFNLGRP_NFTABLES as u32]))?);
        news.extend(if_supported(Netlink::open(Some(XFRM), &[POLICIES]))?);
        Ok(Self {
            routing: Netlink::open(None, &[])?,
            firewall: if_supported(Netlink::open(Some(NETFILTER), &[]))?,
            ipsec: if_supported(Netlink::open(Some(XFRM), &[]))?,
            news,
            news_of_neighbours: Netlink::open(None, &[RTNLGRP_NEIGH])?,
        })
    }

    /// These become readable when something changes.
    pub fn news(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.news.iter().chain([&self.news_of_neighbours]).map(AsFd::as_fd)
    }

    /// Of the firewall and of IPsec.
    pub fn news_of_filters(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.news[1..].iter().map(AsFd::as_fd)
    }

    /// Whether anything but neighbours has changed since the last call.
    pub fn take_news(&mut self, of_filters_too: bool) -> bool {
        self.news_of_neighbours.take_news();
        let count = if of_filters_too { self.news.len() } else { 1 };
        self.news[..count].iter_mut().fold(false, |any, source| source.take_news() | any)
    }

    /// Fails if forwarded packets have rules to pass. Otherwise, says whether the machine's own have any.
    pub fn filters_own_packets(&mut self) -> Result<bool> {
        const GET_POLICY: u16 = 0x15;
        const USUAL_RULES: usize = 3;
        let rules = self.routing.list(RTM_GETRULE, &head::<12>(&[IPV4])).unwrap_or_default();
        ensure!(rules.len() <= USUAL_RULES, "this machine has rules for routing");
        let policies = self.ipsec.as_mut().map(|it| it.list(GET_POLICY, &[])).transpose()?;
        ensure!(policies.is_none_or(|it| it.is_empty()), "this machine has IPsec policies");
        ensure!(
            !has_old_firewall().context("can't read the firewall")?,
            "this machine has a firewall of iptables-legacy"
        );
        self.has_output_chain()
    }

    /// Fails if there is a chain for forwarded packets.
    fn has_output_chain(&mut self) -> Result<bool> {
        const GET_CHAIN: u16 = (NFNL_SUBSYS_NFTABLES << 8 | NFT_MSG_GETCHAIN) as u16;
        const TABLE: &[u16] = &[1];
        const HOOK: &[u16] = &[4, 1];
        let chains = match self.firewall.as_mut().map_or(Ok(Vec::new()), |it| it.list(GET_CHAIN, &[0; 4])) {
            // This kernel has no nftables.
            Err(error) if error.raw_os_error() == Some(EINVAL) => Vec::new(),
            other => other.context("can't read the firewall")?,
        };
        let mut has_output_chain = false;
        for chain in chains {
            match (i32::from(chain.head[0]), chain.array(HOOK).map(i32::from_be_bytes)) {
                (_, None) | (NFPROTO_IPV6 | NFPROTO_ARP | NFPROTO_BRIDGE, _) => {}
                (NFPROTO_IPV4 | NFPROTO_INET, Some(NF_INET_LOCAL_IN)) => {}
                // That of `understudy announce` touches only BFD's packets.
                (NFPROTO_IPV4, Some(NF_INET_LOCAL_OUT))
                    if chain.text(TABLE).is_some_and(|it| it == "understudy_bfd") => {}
                (NFPROTO_IPV4 | NFPROTO_INET, Some(NF_INET_LOCAL_OUT)) => has_output_chain = true,
                _ => anyhow::bail!(
                    "the firewall's table {} sees forwarded packets",
                    chain.text(TABLE).unwrap_or_default()
                ),
            }
        }
        Ok(has_output_chain)
    }

    pub fn links(&mut self) -> io::Result<BTreeMap<u32, Link>> {
        let link = |it: Message| {
            let kind = it.text(&[IFLA_LINKINFO, IFLA_INFO_KIND]).filter(|kind| kind != "veth");
            let is_ethernet = it.head[2..4] == ARPHRD_ETHER.to_ne_bytes();
            let link = Link {
                name: it.text(&[IFLA_IFNAME]).unwrap_or_default(),
                hardware: it.array(&[IFLA_ADDRESS]).unwrap_or_default(),
                mtu: it.number(&[IFLA_MTU]).unwrap_or_default(),
                obstacle: (kind.is_some() || !is_ethernet).then(|| "it is no plain Ethernet card".to_owned()),
            };
            (it.number_at(4), link)
        };
        let mut links = BTreeMap::from_iter(self.routing.list(RTM_GETLINK, &[0; 16])?.into_iter().map(link));
        for discipline in self.routing.list(RTM_GETQDISC, &[0; 20])? {
            let kind = discipline.text(&[TCA_KIND]).filter(|it| !PLAIN_DISCIPLINES.contains(&it.as_str()));
            if let Some((kind, link)) = kind.zip(links.get_mut(&discipline.number_at(4))) {
                link.obstacle = Some(format!("it has the queueing discipline {kind}"));
            }
        }
        Ok(links)
    }

    /// Not those that Linux has come to doubt. Their packets then go through Linux, which makes it ask them again.
    pub fn neighbours(&mut self) -> io::Result<HashMap<Neighbour, Hardware>> {
        const USABLE: u16 = NUD_PERMANENT | NUD_NOARP | NUD_REACHABLE | NUD_DELAY | NUD_PROBE;
        let entry = |it: Message| {
            let (address, hardware) = (it.array::<4>(&[NDA_DST])?.into(), it.array(&[NDA_LLADDR])?);
            (it.number_at(8) as u16 & USABLE != 0).then_some(((it.number_at(4), address), hardware))
        };
        Ok(self.routing.list(RTM_GETNEIGH, &head::<12>(&[IPV4]))?.into_iter().filter_map(entry).collect())
    }

    /// Where a packet goes that has `come_by` a link, or else is this machine's own. `None` unless it is simply sent on.
    pub fn route(&mut self, from: Ipv4Addr, to: Ipv4Addr, come_by: Option<u32>) -> Option<Route> {
        const MTU: u16 = 2;
        let mut packet = vec![(RTA_SRC, from.octets()), (RTA_DST, to.octets())];
        packet.extend(come_by.map(|link| (RTA_IIF, link.to_ne_bytes())));
        let route = self.routing.ask(RTM_GETROUTE, &head::<12>(&[IPV4, 32, 32]), &packet).ok()?;
        let is_plain =
            route.head[7] == RTN_UNICAST && route.get(&[RTA_VIA]).or(route.get(&[RTA_ENCAP])).is_none();
        let next = (route.number(&[RTA_OIF])?, route.array::<4>(&[RTA_GATEWAY]).map_or(to, Ipv4Addr::from));
        is_plain.then(|| Route { next, mtu: route.number(&[RTA_METRICS, MTU]) })
    }
}

fn head<const LENGTH: usize>(start: &[u8]) -> [u8; LENGTH] {
    std::array::from_fn(|place| start.get(place).copied().unwrap_or(0))
}

fn has_old_firewall() -> io::Result<bool> {
    let is_loaded = |table: &&str| fs::exists(format!("/sys/module/iptable_{table}")).unwrap_or(true);
    match fs::read("/proc/thread-self/net/ip_tables_names") {
        Ok(tables) => Ok(!tables.is_empty()),
        Err(error) if shortage::is_cause_of(&error) => Err(error),
        // Only root may read that.
        Err(_) => Ok(["filter", "nat", "mangle", "raw", "security"].iter().any(is_loaded)),
    }
}
