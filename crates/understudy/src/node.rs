//! `understudy node`

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use control::home::Home;
use control::size::{parse_megabits, parse_node_memory, parse_rate};
use node::agent;
use wire::Role;

use crate::daemon::{DaemonOptions, Setup};

/// Run the daemon that hosts replicas on this machine
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  understudy node --home /etc/understudy/node --data /var/lib/understudy/node"
)]
pub struct Arguments {
    #[command(flatten)]
    daemon: DaemonOptions,
    /// Machines that can fail together share a rack
    #[arg(long)]
    rack: Option<String>,
    /// A folder on a tmpfs, for what lets a restarted replica keep its vote [default: in /run]
    #[arg(long, value_name = "FOLDER")]
    markers: Option<PathBuf>,
    /// The memory to offer to replicas [default: seven eighths of the machine's]
    #[arg(long, value_name = "SIZE", value_parser = parse_node_memory)]
    memory: Option<u64>,
    /// The speed of this machine's link, which its replicas share fairly [default: 10000]
    #[arg(long, value_name = "N", value_parser = parse_megabits)]
    link_mbit: Option<u32>,
    /// What rebuilds may send from this node, and what they may receive, such as 150MB/s
    #[arg(long, value_name = "RATE", value_parser = parse_rate)]
    rebuild_rate: Option<u64>,
    /// Write the logs of the services here to this machine's journal, or to the one at that socket
    // Keeps more than a service's last 8 MiB, where shippers find it. Off because each line is then stored once for
    // each replica, and shown to whoever may read the journal. Turn it on if logs are collected. See
    // journal/decisions/seeing.md.
    #[arg(long, value_name = "journald[:SOCKET]")]
    service_logs: Option<String>,
    /// How long to keep a base file that no replica here uses [default: 10m]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    blob_grace: Option<Duration>,
    /// Leave a file or folder out of the system files that new services see, and that the node copies; repeatable
    // Saves the room and the time of copying it, as for 500 GB of data under /opt. Off because only the operator
    // knows what no program needs. See journal/decisions/one-tree.md.
    #[arg(long, value_name = "PATH", value_parser = parse_hidden)]
    hide_path: Vec<PathBuf>,
    /// Keep the copies of system files in this folder, with the other nodes of this machine
    // Many nodes then copy a machine's files once. Off because unused files are kept for a day, and a wiped node
    // keeps them. Only local clusters turn it on. See journal/decisions/one-tree.md.
    #[arg(long, hide = true)]
    shared_system_files: Option<PathBuf>,
    /// For tests: take the system files from this folder, and not from /
    #[arg(long, hide = true, default_value = "/")]
    system_root: PathBuf,
    /// Offer no service these CPU features, as when machines that lack them are to join
    // Lets services move to older machines later. Off because programs lose those instructions for life; what
    // that costs was not measured. Set it before such machines join. See journal/decisions/ordinary-programs.md.
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    hide_cpu_features: Vec<String>,
    /// Let every replica call modify_ldt, for a program that uses it without --sysctl kernel.modify_ldt=1
    // Such a program then goes on with no restart. Off because it widens the jail of every service. Turn it on for
    // one that release 0.2 began, or whose root has set the sysctl. See journal/bugs/reloaded-selector.md.
    #[arg(long)]
    allow_modify_ldt: bool,
    /// For tests: run `understudy-lab-replica`, whose disk takes its faults from this file
    // Lets a test lose unsynced writes, and fill, slow or break the disk; its cost was not measured. Off
    // because the disk then loses data on purpose. Only local clusters turn it on. See
    // journal/decisions/second-executable.md.
    #[arg(long, hide = true)]
    disk_faults: Option<PathBuf>,
    /// For tests: record what each replica receives, saves and releases, in this folder of the node's home
    // Lets the campaign check each release against what the backups had. Off because it writes for every
    // epoch and packet; that cost was not measured. Turn it on for a campaign. See journal/decisions/campaign.md.
    #[arg(long, hide = true)]
    commit_traces: Option<PathBuf>,
}

/// Its folder is resolved, since `/lib/firmware` is met as `/usr/lib/firmware`.
fn parse_hidden(text: &str) -> Result<PathBuf, &'static str> {
    let path = std::path::Path::new(text);
    let (true, Some(folder), Some(name)) = (path.is_absolute(), path.parent(), path.file_name()) else {
        return Err("give an absolute path, such as /opt/data");
    };
    Ok(folder.canonicalize().as_deref().unwrap_or(folder).join(name))
}

fn journal_socket(setting: &str) -> Result<PathBuf> {
    let named = setting.strip_prefix("journald:").filter(|path| path.starts_with('/'));
    let usual = (setting == "journald").then_some("/run/systemd/journal/socket");
    let path = named.or(usual).with_context(|| {
        format!("can't write services' logs to {setting:?}: give journald, or journald:/PATH/OF/ITS/SOCKET")
    })?;
    std::os::unix::net::SocketAddr::from_pathname(path)
        .with_context(|| format!("{path} can't be a socket"))?;
    Ok(path.into())
}

pub fn main(home: &Home, arguments: Arguments) -> Result<()> {
    let Setup { cluster, machine, data, .. } = arguments.daemon.set_up(home, Role::Node)?;
    let rack = arguments.rack.or(machine.rack).filter(|rack| !rack.trim().is_empty());
    let rack = rack.context("say which rack this node is in, with --rack")?;
    let mut node = node::Config::new(home.credentials_folder(), data, machine.listen);
    node.mtu = cluster.mtu;
    node.link_mbit = arguments.link_mbit.or(machine.link_mbit).unwrap_or(node.link_mbit);
    node.rebuild_rate = arguments.rebuild_rate.or(machine.rebuild_rate).unwrap_or(node.rebuild_rate);
    node.blob_grace = arguments.blob_grace.unwrap_or(node.blob_grace);
    node.journal =
        arguments.service_logs.or(machine.service_logs).as_deref().map(journal_socket).transpose()?;
    node.allows_modify_ldt = arguments.allow_modify_ldt;
    node.markers = arguments.markers;
    node.hidden_paths = arguments.hide_path;
    node.shared_system_files = arguments.shared_system_files;
    node.system_root = arguments.system_root;
    node.disk_faults = arguments.disk_faults;
    node.commit_traces = arguments.commit_traces.map(|folder| home.path().join(folder));
    let memory = arguments.memory.or(machine.memory);
    let hidden_cpu_features = arguments.hide_cpu_features;
    ensure!(
        hidden_cpu_features.iter().all(|name| control::fleet::HOST_FEATURES.contains(&name.as_str()))
            || node::can_hide_cpu_features(),
        "this processor can't trap cpuid, so it can hide no feature: leave out --hide-cpu-features"
    );
    control::block_on(agent::run(agent::Config { cluster, node, rack, memory, hidden_cpu_features }))
}
