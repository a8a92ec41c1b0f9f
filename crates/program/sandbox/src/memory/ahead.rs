//! Shipping written pages ahead of the cut, while the program runs.
//!
//! A collector writes tens of thousands of pages without a break, and would be stopped for as long as they take to
//! compare. Here each is protected again and then read. It stays a suspect, so the cut scans it as it would have
//! anyway, and compares it only if it has been written once more. Nothing that is done here need be complete.

use image::PAGE;
use kernel::SpaceId;
use platform::Tracking;

use super::Memory;
use crate::Error;

impl Memory {
    /// In pages that have become suspects since they were last shipped ahead.
    pub fn fresh_bytes(&self) -> u64 {
        self.fresh.len() as u64 * PAGE
    }

    /// How much of `unshipped_bytes` has been shipped after all, unless it was written again.
    pub fn bytes_ahead(&self) -> u64 {
        self.pages_ahead.min(self.suspects) * PAGE
    }

    /// Threads may be running.
    pub fn ship_ahead(&mut self) -> Result<(), Error> {
        debug_assert!(self.platform.tracking() == Tracking::Logged, "only a fault log makes pages fresh");
        let mut fresh = std::mem::take(&mut self.fresh);
        self.pages_ahead += fresh.len() as u64;
        fresh.sort_unstable();
        fresh.chunk_by(|page, next| page.0 == next.0).try_for_each(|pages| self.ship_ahead_from(pages))
    }

    fn ship_ahead_from(&mut self, pages: &[(SpaceId, u64)]) -> Result<(), Error> {
        let id = pages[0].0;
        let Some(space) = self.spaces.get_mut(&id) else { return Ok(()) };
        let (process, hot) = (space.process, std::mem::take(&mut space.hot));
        let watched = Vec::from_iter(pages.iter().map(|page| page.1).filter(|&page| !hot.is_open(page)));
        let written = self.scan_around(process, &watched, &hot)?;
        self.ship_written(id, written, &hot)?;
        self.spaces.get_mut(&id).expect("it was just found").hot = hot;
        Ok(())
    }
}
