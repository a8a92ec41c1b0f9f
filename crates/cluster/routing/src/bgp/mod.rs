//! Announcing one gateway's networks by BGP, for as long as it forwards.
//!
//! BIRD speaks the protocols. Its BFD shows routers that the machine and its link are there, and says nothing of the
//! gateway's process. So this asks the gateway, and changes what BIRD announces.

mod bird;
mod settings;

use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;

use self::bird::Bird;
pub use self::settings::{Peer, Settings};
use crate::watch::{USUAL_ROUND, Watch};

/// Returns once `must_stop` is set, having ended its sessions.
pub fn announce(settings: &Settings, must_stop: &AtomicBool) -> Result<()> {
    settings.check()?;
    let mut watch = Watch::new(&[settings.gateway], USUAL_ROUND)?;
    let mut bird = Bird::start(&settings.for_bird(&[], None))?;
    let mut has_warned = false;
    while !must_stop.load(Ordering::Relaxed) {
        if watch.turn() {
            bird.configure(&settings.for_bird(watch.gateways[0].networks(), watch.gateways[0].rank))?;
        }
        bird.check()?;
        if watch.has_waited() && !std::mem::replace(&mut has_warned, true) && watch.gateways[0].rank.is_none()
        {
            tracing::warn!("nothing is announced until a gateway answers at {}", settings.gateway);
        }
    }
    Ok(())
}
