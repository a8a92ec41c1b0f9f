//! Starting machines: all of them at first, and one at a time after faults.

use std::fs;
use std::net::SocketAddr;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use control::client::{Cluster, POLL};
use control::fleet::Scope;
use control::home::{ClusterConfig, DEFAULT_SERVICE_NETWORK, Home, MachineConfig, default_port, second_port};
use ipnet::Ipv4Net;
use rustix::process::{Pid, setpriority_process};
use wire::{Identity, Role};

use super::cgroup::allow_missing;
use super::namespace::{Namespace, Tool};
use super::switch::Switch;
use super::{Lab, Machine, Target, router};
use crate::parallel::some_at_once;

/// Starting a machine is mostly waiting for the kernel, so this needn't follow the number of cores.
const MACHINES_AT_ONCE: usize = 16;
/// The descriptor on which the clients' router holds its network namespace. A link to `/proc/PID/ns/net`
/// would lead to the real network, once the cluster was gone and another process had that id.
const HELD_NETWORK: u8 = 9;
/// As many as the router's settings merge.
const BGP_PATHS: usize = 64;
const NICENESS: i32 = -15;
/// So many can't crowd etcd and control out. Those would only hold up a new primary, with each report of it.
const FEW_NODES: u16 = 12;
const READY_TIMEOUT: Duration = Duration::from_secs(180);

impl Lab {
    pub(super) fn start(&self) -> Result<()> {
        self.home.found(&ClusterConfig {
            etcd: self.listeners(Target::Etcd)?,
            control: self.listeners(Target::Control)?,
            service_network: DEFAULT_SERVICE_NETWORK,
            mtu: self.layout().mtu,
        })?;
        if self.layout().instrumented {
            self.build_clock_library()?;
        }
        let switch = Switch::create()?;
        let (anchor, log) = (self.cgroup.child("switch"), self.state_folder().join("switch.log"));
        switch.0.within(|| anchor.spawn(Command::new("sleep").arg("infinity"), &log))?;

        let machines = [vec![Machine::Clients], self.layout().machines()].concat();
        for_each_at_once(&machines, |machine| {
            self.issue(machine)?;
            self.boot(&switch, machine)
        })?;
        self.network(Machine::Clients)?.block_on(self.await_ready(&machines))
    }

    /// Starts a machine that is off and unplugged.
    pub(super) fn boot(&self, switch: &Switch, machine: Machine) -> Result<()> {
        self.start_daemon(&switch.plug_in(machine, self.layout())?, machine)
    }

    fn start_daemon(&self, network: &Namespace, machine: Machine) -> Result<()> {
        let mut daemon = Command::new(&self.settings.program);
        daemon.args(role(machine).map(Role::as_str));
        if let Some(oddity) = self.layout().oddities.get(&machine) {
            daemon = oddity.node_command(&self.settings.program);
        }
        daemon.env("UNDERSTUDY_HOME", self.folder(machine));
        match machine {
            Machine::Clients => {
                let router = self.router(network)?;
                daemon = Command::new("sh");
                daemon.arg("-c").arg(format!(r#"exec "$0" "$@" {HELD_NETWORK}</proc/self/ns/net"#));
                daemon.arg(router.get_program()).args(router.get_args());
                daemon.env("UNDERSTUDY_HOME", self.folder(machine));
            }
            Machine::Gateway(_) => {
                // A packet must leave when it is admitted, and not wait for ARP, or captures would mislead.
                let (clients, hardware) = (
                    self.layout().address(Machine::Clients),
                    self.layout().hardware_address(Machine::Clients),
                );
                network.run(Tool::Ip, &format!("neighbour replace {clients} lladdr {hardware} dev eth0"))?;
                daemon.args(["--threads", &self.layout().gateway_threads.to_string()]);
                // Release 0.1 would refuse an option.
                daemon.env("UNDERSTUDY_BLOCKS", self.layout().blocks.to_string());
                // The campaign finds each captured packet in an epoch by its hash.
                daemon.args(self.layout().instrumented.then_some("--no-offloads"));
                // Captures are taken in the switch, where they see what the rings send too.
                daemon.envs(self.layout().instrumented.then_some(("UNDERSTUDY_XDP", "on")));
            }
            Machine::Node(_) if self.layout().volatile_disks => {
                faulty_disk::lose_unsynced_blobs(&node::Folder(self.disk(machine)).blobs())?;
                daemon.arg("--disk-faults").arg(self.disk_fault_file(machine));
            }
            Machine::Control(_) => {
                daemon.args(["--grace=1s", "--settle=2s"].iter().filter(|_| self.layout().impatient));
                daemon.args(&self.layout().control_flags);
            }
            Machine::Node(_) | Machine::Etcd(_) | Machine::Archive(_) => {}
        }
        if matches!(machine, Machine::Node(_)) && (self.layout().instrumented || self.layout().traced) {
            daemon.arg("--commit-traces").arg(self.traces());
        }
        if matches!(machine, Machine::Node(_) | Machine::Control(_)) && self.layout().instrumented {
            self.give_movable_clock(machine, &mut daemon)?;
        }
        if matches!(machine, Machine::Node(_)) {
            // All machines share the host's boot id. Markers last exactly as long as one of their own would.
            if !self.markers(machine).exists() {
                faulty_disk::forget_boot(&node::Folder(self.disk(machine)).blobs())?;
            }
            if self.layout().oddities.get(&machine).is_none_or(|oddity| oddity.system_root.is_none()) {
                daemon.arg("--shared-system-files").arg(super::system_files::shared_store());
            }
            daemon.arg("--markers").arg(self.markers(machine)).args(&self.layout().node_flags);
        }
        if matches!(machine, Machine::Etcd(_)) && self.rejoin_marker(machine).exists() {
            daemon.arg("--rejoin");
        }
        network.within(|| self.cgroup.child(machine).spawn(&daemon, &self.log(machine)))?;
        if matches!(machine, Machine::Gateway(_)) && self.layout().bgp {
            self.announce(machine)?;
        }
        let is_control_plane = matches!(machine, Machine::Etcd(_) | Machine::Control(_));
        if !matches!(machine, Machine::Node(_) | Machine::Archive(_))
            && (!is_control_plane || self.layout().nodes > FEW_NODES)
        {
            self.processes(machine).into_iter().for_each(put_before_nodes);
        }
        if machine == Machine::Clients {
            self.show_operators_the_way()?;
        }
        Ok(())
    }

    /// The cluster can't be reached from outside, so its home names the clients' network.
    fn show_operators_the_way(&self) -> Result<()> {
        let router = *self.processes(Machine::Clients).first().context("the router did not start")?;
        let link = self.home.network_namespace();
        allow_missing(fs::remove_file(&link))?;
        Ok(std::os::unix::fs::symlink(format!("/proc/{router}/fd/{HELD_NETWORK}"), link)?)
    }

    fn issue(&self, machine: Machine) -> Result<()> {
        let Some(role) = role(machine) else { return Ok(fs::create_dir_all(self.folder(machine))?) };
        let mut config = MachineConfig::at(self.listener(machine));
        if role == Role::Node {
            config.rack = self.layout().rack_of(machine).map(|rack| format!("r{rack}"));
            config.link_mbit = self.layout().link_mbit;
            config.memory = self.layout().node_memory;
            let two_fifths =
                self.layout().link_mbit.map(|mbit| control::size::LEAST_RATE.max(u64::from(mbit) * 50_000));
            config.rebuild_rate = self.layout().rebuild_rate.or(two_fifths);
        }
        if role == Role::Gateway {
            config.clients = Some(vec![Ipv4Net::from(self.layout().address(Machine::Clients))]);
            config.unique_clients = Some(true);
        }
        self.home.issue(
            Identity::new(role, &machine.to_string())?,
            Some(&config),
            &Home::new(self.folder(machine))?,
        )
    }

    async fn await_ready(&self, machines: &[Machine]) -> Result<()> {
        let cluster = Cluster::open(&self.home)?;
        let gateways = self.listeners(Target::Gateways)?;
        let deadline = Instant::now() + READY_TIMEOUT;
        loop {
            if let Some(dead) = machines.iter().find(|machine| !self.is_running(**machine)) {
                bail!("{dead} did not start: {}", fs::read_to_string(self.log(*dead))?.trim_end());
            }
            let fleet = tokio::time::timeout(Duration::from_secs(2), cluster.fleet(Scope::All)).await;
            let fleet = fleet.ok().and_then(Result::ok).unwrap_or_default();
            let (nodes, all_nodes) = (fleet.reports.len(), usize::from(self.layout().nodes));
            let healthy = gateways.iter().filter(|gateway| router::is_healthy(second_port(**gateway)));
            let is_routed = || {
                !self.layout().bgp || self.route().is_ok_and(|it| it.len() == gateways.len().min(BGP_PATHS))
            };
            if nodes == all_nodes
                && fleet.controller.is_some()
                && fleet.archives.len() == usize::from(self.layout().archive)
                && healthy.count() == gateways.len()
                && is_routed()
            {
                return Ok(());
            }
            ensure!(
                Instant::now() < deadline,
                "the cluster is not ready after {READY_TIMEOUT:?}, with {nodes} of {all_nodes} nodes up: try fewer"
            );
            tokio::time::sleep(POLL).await;
        }
    }

    pub(super) fn listeners(&self, target: Target) -> Result<Vec<SocketAddr>> {
        Ok(self.layout().resolve(target)?.into_iter().map(|machine| self.listener(machine)).collect())
    }

    fn listener(&self, machine: Machine) -> SocketAddr {
        SocketAddr::new(self.layout().address(machine).into(), role(machine).map_or(0, default_port))
    }
}

/// In production these have machines of their own, and don't queue for a core behind thousands of replicas.
/// A host that refuses only makes a large cluster slower.
fn put_before_nodes(pid: u32) {
    // Linux may share out time by session first.
    let _ = fs::write(format!("/proc/{pid}/autogroup"), NICENESS.to_string());
    for thread in fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten() {
        if let Some(id) = thread.file_name().to_str().and_then(|id| Pid::from_raw(id.parse().ok()?)) {
            let _ = setpriority_process(Some(id), NICENESS);
        }
    }
}

fn role(machine: Machine) -> Option<Role> {
    match machine {
        Machine::Node(_) => Some(Role::Node),
        Machine::Gateway(_) => Some(Role::Gateway),
        Machine::Etcd(_) => Some(Role::Etcd),
        Machine::Control(_) => Some(Role::Control),
        Machine::Archive(_) => Some(Role::Archive),
        Machine::Clients => None,
    }
}

pub(super) fn for_each_at_once(
    machines: &[Machine],
    work: impl Fn(Machine) -> Result<()> + Sync,
) -> Result<()> {
    let work = |machine: &Machine| work(*machine).with_context(|| machine.to_string());
    some_at_once(machines, MACHINES_AT_ONCE, work).map(drop)
}
