//! Two clusters, 40 ms apart, of which one keeps standby copies of the other's services.

use std::time::Duration;

use lab::dev::{Layout, Site};

use crate::harness::TestCluster;

const ROUND_TRIP: Duration = Duration::from_millis(40);

pub struct Sites {
    pub east: TestCluster,
    pub west: TestCluster,
}

impl Sites {
    /// Each has three nodes, a gateway, an archive and clients of its own. Neither knows of the other yet.
    pub fn linked() -> Self {
        let layout = |site| Layout {
            nodes: 3,
            gateways: 1,
            archive: true,
            impatient: true,
            site: Some(site),
            ..Layout::default()
        };
        let east = TestCluster::with(layout(Site::East));
        let sites = Self { west: TestCluster::with(layout(Site::West)), east };
        sites.link();
        sites
    }

    pub fn link(&self) {
        self.east.lab.link(&self.west.lab, ROUND_TRIP).unwrap();
    }

    pub fn cut(&self) {
        self.east.lab.cut_link(&self.west.lab).unwrap();
    }
}
