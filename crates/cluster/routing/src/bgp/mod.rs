//! Announcing one gateway's networks by BGP, for as long as it forwards.
//!
//! BIRD speaks the protocols. Its BFD shows routers that the machine and its link are there, and says nothing of the
//! gateway's process. So this asks the gateway, and changes what BIRD announces.

mod bird;
mod ports;
mod settings;

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Result;

use self::bird::Bird;
pub use self::settings::{Peer, Settings};
use crate::watch::{USUAL_ROUND, Watch};

/// BFD comes up within this time of its session of BGP.
const BFD_STARTS_WITHIN: Duration = Duration::from_secs(5);

/// Returns once `must_stop` is set, having ended its sessions.
pub fn announce(settings: &Settings, must_stop: &AtomicBool) -> Result<()> {
    settings.check()?;
    let mut watch = Watch::new(&[settings.gateway], USUAL_ROUND)?;
    if let Err(error) = ports::make_lawful() {
        tracing::warn!("some routers drop BFD from ports under 49152, and BIRD may take one: {error:#}");
    }
    let mut bird = Bird::start(&settings.for_bird(&[], None, &Default::default()))?;
    let (mut has_warned, mut bfd_due_at) = (false, None);
    while !must_stop.load(Ordering::Relaxed) {
        if watch.turn() | bird.check()? {
            let gateway = &watch.gateways[0];
            bird.configure(&settings.for_bird(gateway.networks(), gateway.rank, &bird.with_bfd))?;
        }
        let (now, without_bfd) = (Instant::now(), bird.with_bgp.difference(&bird.with_bfd).next());
        bfd_due_at = without_bfd.map(|_| bfd_due_at.unwrap_or(now + BFD_STARTS_WITHIN));
        let overdue = without_bfd.filter(|_| bfd_due_at <= Some(now));
        match (std::mem::replace(&mut watch.is_bfd_down, overdue.is_some()), overdue) {
            (false, Some(peer)) => {
                tracing::warn!(
                    "BFD with {peer} is down, so it is told to prefer other gateways: turn BFD on there, \
                     and let UDP port 3784 pass both ways"
                );
                // A firewall may have dropped the rule. If it can't be made, that has been said.
                let _ = ports::make_lawful();
            }
            (true, None) => tracing::info!("no session is without BFD any more"),
            _ => {}
        }
        if watch.has_waited() && !std::mem::replace(&mut has_warned, true) && watch.gateways[0].rank.is_none()
        {
            tracing::warn!("nothing is announced until a gateway answers at {}", settings.gateway);
        }
    }
    Ok(())
}
