//! Keeps Linux's connection tracking from calling the services' packets invalid, which firewalls drop.
//!
//! A shared gateway sees only a part of a connection: one direction, or the times in which it was in the route. These rules
//! come just after tracking, and mark as untracked what that could not place. All else keeps its state, so address
//! translation and rules for established connections go on working.

use std::time::Duration;
use std::{fs, io, thread};

use routing::tools::Tool;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const TRACKED: &str = "/proc/sys/net/netfilter/nf_conntrack_count";
/// Tracking is at -200.
const PRIORITY: i32 = -199;

/// It keeps looking: a firewall may start later than the gateway, and may drop others' tables when it loads its own.
/// A machine that tracks nothing gets no rule, which would turn tracking on.
pub(super) fn keep_harmless(device: &str) -> io::Result<()> {
    let table = format!("ip gateway_{}", device.replace(|it: char| !it.is_ascii_alphanumeric(), "_"));
    let rules = format!(
        "table {table} {{\nchain strays {{\ntype filter hook prerouting priority {PRIORITY};\n\
         ct state invalid iifname \"{device}\" notrack\n\
         ct state invalid fib daddr oifname \"{device}\" notrack\n}}\n}}"
    );
    let mut has_warned = false;
    let keep = move || {
        loop {
            let is_tracking = fs::read_to_string(TRACKED).is_ok_and(|count| count.trim() != "0");
            if is_tracking && Tool::Nft.run(&format!("list table {table}")).is_err() {
                match Tool::Nft.run(&rules) {
                    Ok(()) => {
                        tracing::info!("this machine tracks connections, so it now has the table {table}")
                    }
                    Err(_) if std::mem::replace(&mut has_warned, true) => {}
                    Err(error) => tracing::warn!(
                        "a firewall here that drops invalid packets will freeze clients' connections: {error:#}"
                    ),
                }
            }
            thread::sleep(LOOK_EVERY);
        }
    };
    thread::Builder::new().name("tracking".into()).spawn(keep).map(drop)
}
