//! How a node is set up.

use std::net::SocketAddr;
use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Config {
    /// The folder with this node's credentials, which also give it its name.
    pub credentials: PathBuf,
    /// The folder for assignments, blobs and replicas.
    pub data: PathBuf,
    /// The folder for [markers](crate::marker), on a tmpfs, if not the usual one.
    pub markers: Option<PathBuf>,
    /// A store of system files that other nodes on this machine use too, in the place of one in `data`.
    pub shared_system_files: Option<PathBuf>,
    /// The folder whose `usr`, `etc` and so on a new service sees.
    pub system_root: PathBuf,
    /// What no new service sees of those.
    pub hidden_paths: Vec<PathBuf>,
    /// The daemon's TCP and UDP port.
    pub listen: SocketAddr,
    /// Each replica takes a UDP port from these, for its tunnel to the gateways.
    pub replica_ports: Range<u16>,
    /// The speed of the machine's link, of which its replicas take turns to use most.
    pub link_mbit: u32,
    /// The longest IP packet that the machines' network carries, if that is less than their routes say.
    pub mtu: Option<u16>,
    /// What rebuilds may send from this node, and what they may receive, in bytes a second.
    pub rebuild_rate: u64,
    /// How long a base file that no replica here uses is kept, at least.
    pub blob_grace: Duration,
    /// The socket of the journal that gets the services' logs, if any does.
    pub journal: Option<PathBuf>,
    /// A folder in which each replica keeps a [`trace`](crate::trace).
    // Lets the campaign check each release against what the backups had. Off because it writes for every
    // epoch and packet; that cost was not measured. Turn it on for a campaign. See journal/decisions/campaign.md.
    pub commit_traces: Option<PathBuf>,
    /// Has the lab's replicas run, on the crate `faulty-disk`, whose faults this file switches.
    // Lets a test lose unsynced writes, and fill, slow or break the disk; its cost was not measured. Off
    // because the disk then loses data on purpose. Only local clusters turn it on. See
    // journal/decisions/second-executable.md.
    pub disk_faults: Option<PathBuf>,
    /// Whether every replica's jail allows `modify_ldt`, and not only those of services that ask for it.
    pub allows_modify_ldt: bool,
}

impl Config {
    pub fn new(credentials: PathBuf, data: PathBuf, listen: SocketAddr) -> Self {
        Self {
            credentials,
            data,
            markers: None,
            shared_system_files: None,
            system_root: "/".into(),
            hidden_paths: Vec::new(),
            listen,
            replica_ports: 12_000..16_000,
            link_mbit: 10_000,
            mtu: None,
            // Two fifths of that.
            rebuild_rate: 500_000_000,
            blob_grace: Duration::from_secs(600),
            journal: None,
            commit_traces: None,
            disk_faults: None,
            allows_modify_ldt: false,
        }
    }
}
