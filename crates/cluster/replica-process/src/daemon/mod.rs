//! The daemon's side: orders come from it, and reports go to it.

mod reporting;

use std::os::fd::OwnedFd;
use std::sync::Arc;

use anyhow::{Context, Result};
use hosting::channel::{Channel, Notice, Order};

use self::reporting::Reported;
use crate::load_turns::Orders;

pub(crate) struct Daemon {
    pub channel: Arc<Channel>,
    pub readable: bool,
    /// These came while the replica was loading.
    early: Orders,
    reported: Reported,
}

impl Daemon {
    pub fn new(channel: Arc<Channel>, early: Orders) -> Self {
        Self { channel, readable: true, early, reported: Reported::default() }
    }

    pub fn next_order(&mut self) -> Result<Option<(Order, Option<OwnedFd>)>> {
        if !self.readable || !self.early.is_empty() {
            return Ok(self.early.pop_front());
        }
        let order = self.channel.next_order().context("the daemon has gone")?;
        self.readable = order.is_some();
        Ok(order)
    }

    pub fn send(&self, notice: &Notice) -> Result<()> {
        Ok(self.channel.send(notice)?)
    }
}
