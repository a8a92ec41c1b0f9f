//! Two clusters, 40 ms apart, of which one keeps standby copies of the other's services.

mod points;
mod returns;
mod rivals;
mod takeovers;

use std::process::{Command, Stdio};
use std::time::Duration;

use control::https::Connection;
use control::time::Time;
use futures::TryStreamExt;
use lab::dev::{Layout, Machine, Site};
use sabotage::stops::Point;
use serde_json::Value;
use wire::Role;

use crate::harness::{TestCluster, await_value, stop_at};
use crate::life::restores::increment;

const ROUND_TRIP: Duration = Duration::from_millis(40);
pub const FOR_GOOD: &str = "--accept-loss --site-is-off";

pub struct Sites {
    pub east: TestCluster,
    pub west: TestCluster,
}

impl Sites {
    /// Each has three nodes, a gateway, an archive and clients of its own. West is a standby of east.
    pub fn joined() -> Self {
        let sites = Self::linked(|layout| layout, |layout| layout);
        join((&sites.west, "west"), (&sites.east, "east"));
        sites
    }

    /// The same with other layouts, and neither knows of the other yet.
    pub fn linked(east: impl FnOnce(Layout) -> Layout, west: impl FnOnce(Layout) -> Layout) -> Self {
        let layout = |site| Layout {
            nodes: 3,
            gateways: 1,
            archive: true,
            impatient: true,
            site: Some(site),
            ..Layout::default()
        };
        let east = TestCluster::with(east(layout(Site::East)));
        let sites = Self { west: TestCluster::with(west(layout(Site::West))), east };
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

/// Each comes with the other's name for it. Returns the token, which is used up.
pub fn join((standby, its_name): (&TestCluster, &str), (origin, name): (&TestCluster, &str)) -> String {
    let token = origin.ok(&format!("site add {its_name}")).trim().to_owned();
    standby.ok(&format!("site add {name} --token {token}"));
    token
}

/// What `takeover --json` says of one, if there is a copy.
pub fn copy_of(standby: &TestCluster, origin: &str, name: &str) -> Value {
    let shown = standby.command(&format!("takeover {name} --from {origin} --json")).output().unwrap();
    serde_json::from_slice::<Value>(&shown.stdout).map_or(Value::Null, |mut all| all[0].take())
}

/// Waits for one with all that clients have been told so far.
#[track_caller]
pub fn await_copy(standby: &TestCluster, origin: &str, name: &str) {
    let began = Time::now();
    let look = || (Time::now().since(began).as_secs_f64(), copy_of(standby, origin, name));
    await_value(look, |(waited, copy)| copy["age_seconds"].as_f64().is_some_and(|age| age < *waited));
}

fn count(cluster: &TestCluster, name: &str) -> usize {
    increment(&cluster.connect(name, 6379)).unwrap()
}

fn interrupt(mut command: Command, point: Point) {
    command.stdout(Stdio::null());
    let mut stopped = stop_at(point, command);
    stopped.kill().and_then(|()| stopped.wait()).unwrap();
}

fn metrics_of(cluster: &TestCluster) -> String {
    let own = cluster.lab.home().credentials(Role::Admin).unwrap();
    cluster.as_operator(async |_| {
        let address = (Machine::Control(1).address(), 7420).into();
        let mut control = Connection::open(&own, address, Role::Control.dns_name()).await?;
        let body = control.send("GET".parse()?, "/metrics", "".into()).await?;
        Ok(String::from_utf8(body.into_data_stream().try_collect::<Vec<_>>().await?.concat())?)
    })
}
