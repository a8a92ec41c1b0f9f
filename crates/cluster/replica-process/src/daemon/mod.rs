//! The daemon's side: orders come from it, and reports go to it.

mod copy_progress;
mod reporting;
mod waiting;

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use hosting::channel::{Channel, Notice, Order};

use self::reporting::Reported;
use crate::load_turns::Orders;

pub(crate) struct Daemon {
    pub channel: Arc<Channel>,
    pub readable: bool,
    /// These came while the replica was loading, or waiting for its disk.
    early: Orders,
    reported: Reported,
    /// When it last said that it waits for its disk.
    told_of_wait: Option<Instant>,
}

impl Daemon {
    pub fn new(channel: Arc<Channel>, early: Orders) -> Self {
        Self { channel, readable: true, early, reported: Reported::default(), told_of_wait: None }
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
