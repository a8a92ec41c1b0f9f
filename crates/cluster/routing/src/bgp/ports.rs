//! Keeps BFD's source ports in the range that RFC 5881 demands. Some routers drop all else.
//!
//! BIRD takes any port of Linux's range, and has no setting for that. Nothing is ever sent back to that port, so a rule
//! can simply rewrite it on the way out.

use anyhow::Result;

use crate::tools::Tool;

/// A gateway's AF_XDP knows by this name that the table leaves its packets alone.
const TABLE: &str = "ip understudy_bfd";
const LEAST_PORT: u16 = 0xc000;
const RANGE: &str = "/proc/sys/net/ipv4/ip_local_port_range";

/// It may be called again, in case a firewall has dropped the rule. That stays when this process ends: its successor
/// may have begun by then.
pub(super) fn make_lawful() -> Result<()> {
    let range = std::fs::read_to_string(RANGE).unwrap_or_default();
    if range.split_whitespace().next().and_then(|it| it.parse().ok()) >= Some(LEAST_PORT) {
        return Ok(());
    }
    Tool::Nft.run(&format!(
        "table {TABLE}\nflush table {TABLE}\ntable {TABLE} {{\nchain ports {{\ntype filter hook output priority raw;\n\
         udp dport 3784 udp sport < {LEAST_PORT} udp sport set udp sport | {LEAST_PORT}\n}}\n}}"
    ))
}
