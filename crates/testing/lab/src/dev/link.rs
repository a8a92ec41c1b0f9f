//! The long link between two local clusters, which stand for two sites.
//!
//! It is a process with a port in each one's switch, which holds every frame back for half a round trip. The ports go
//! when it does, and that is a cut.

use std::process::Command;
use std::sync::mpsc;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Result, ensure};
use tun_rs::{DeviceBuilder, Layer, SyncDevice};

use super::lag::{MTU, relay};
use super::namespace::Tool;
use super::{Lab, Lag};

const NAME: &str = "far";

impl Lab {
    /// Lets the machines of two sites reach each other, in the place of any earlier link.
    pub fn link(&self, other: &Lab, round_trip: Duration) -> Result<()> {
        self.cut_link(other)?;
        let mut keeper = Command::new(self.settings.program.with_file_name("understudy-lab"));
        keeper.arg("--home").arg(self.home.path()).args(["dev", "link", "--keep"]).arg(other.home.path());
        keeper.arg(format!("--round-trip={}", round_trip.as_millis()));
        let (ready, log) = (self.state_folder().join(NAME), self.state_folder().join("switch.log"));
        super::unevenness::start_keeper(&keeper, (&self.switch()?.0, &self.cgroup.child(NAME)), &ready, &log)
    }

    /// Packets between the two vanish. Each site's own clients still reach it.
    pub fn cut_link(&self, other: &Lab) -> Result<()> {
        let sites = (self.layout().site, other.layout().site);
        ensure!(
            matches!(sites, (Some(one), Some(other)) if one != other),
            "start one cluster with `dev up --site east`, and the other with `dev up --site west`"
        );
        [self, other].into_iter().try_for_each(|lab| lab.cgroup.child(NAME).destroy())
    }

    /// Until this process is killed.
    pub(super) fn keep_link(&self, other: &Lab, round_trip_ms: u32) -> Result<()> {
        let (near, far) = (self.port_for_link()?, other.port_for_link()?);
        fs::write(self.state_folder().join(NAME), "")?;
        let lag = Lag { delay_ms: round_trip_ms / 2, jitter_ms: 0, duplicate_percent: 0 };
        thread::scope(|scope| {
            for (from, to) in [(&near, &far), (&far, &near)] {
                scope.spawn(move || {
                    let (_alive, watched) = mpsc::channel();
                    relay(lag, from, |frame| drop(to.send(frame)), &watched);
                });
            }
        });
        Ok(())
    }

    fn port_for_link(&self) -> Result<SyncDevice> {
        self.switch()?.0.within(|| {
            let port = DeviceBuilder::new().name(NAME).layer(Layer::L2).mtu(MTU);
            let port = port.tx_queue_len(10_000).build_sync()?;
            port.set_nonblocking(true)?;
            Tool::Ip.run(&format!("link set {NAME} master switch up")).map(|()| port)
        })
    }
}
