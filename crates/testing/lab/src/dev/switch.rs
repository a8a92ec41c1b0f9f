//! The network: one bridge, in a namespace of its own, with a port for each machine and no way out.

use std::collections::BTreeSet;

use anyhow::Result;
use control::home::DEFAULT_SERVICE_NETWORK;
use serde::{Deserialize, Serialize};

use super::layout::{Layout, Machine};
use super::namespace::{Namespace, Tool};

/// IPv6 would only have every machine announce itself to every other.
const NO_IPV6: (&str, &str) = ("ipv6/conf/default/disable_ipv6", "1");

pub(super) struct Switch(pub Namespace);

impl Switch {
    pub fn create() -> Result<Self> {
        let namespace = Namespace::create()?;
        namespace.tune(&[
            NO_IPV6,
            ("bridge/bridge-nf-call-iptables", "0"),
            ("bridge/bridge-nf-call-arptables", "0"),
        ])?;
        namespace.run(Tool::Ip, "link add switch up type bridge mcast_snooping 0")?;
        Ok(Self(namespace))
    }

    /// Makes a fresh namespace for `machine`, as a boot would, and cables it to a port of the same name.
    pub fn plug_in(&self, machine: Machine, layout: &Layout) -> Result<Namespace> {
        let namespace = Namespace::create()?;
        namespace.tune(&[NO_IPV6, ("ipv4/conf/all/rp_filter", "0"), ("ipv4/conf/default/rp_filter", "0")])?;
        if matches!(machine, Machine::Gateway(_)) {
            // Until the gateway's own route is there, clients must hear nothing, and not "unreachable".
            // So both come before its link: a packet that meets either change halfway is refused.
            namespace.run(Tool::Ip, &format!("route add blackhole {DEFAULT_SERVICE_NETWORK} metric 1000"))?;
            namespace.tune(&[("ipv4/ip_forward", "1"), ("ipv4/ip_early_demux", "0")])?;
        }
        let (hardware, peer) = (layout.hardware_address(machine), namespace.path());
        // What is sent to a dead machine must not be copied to every port, which in a large cluster would take
        // most of the host. So nobody asks for addresses, and nodes, which always speak first, get no floods.
        let flood = if matches!(machine, Machine::Node(_)) { "off" } else { "on" };
        let know = |it: &Machine| {
            format!(
                "neighbour replace {} lladdr {} dev eth0\n",
                layout.address(*it),
                layout.hardware_address(*it)
            )
        };
        let known: String = layout.machines().iter().filter(|it| **it != machine).map(know).collect();
        self.0.run(
            Tool::Ip,
            &format!(
                "link add {machine} master switch up type veth peer name eth0 address {hardware} netns {peer}\n\
                 link set {machine} type bridge_slave flood {flood}"
            ),
        )?;
        let (address, length) = (layout.address(machine), layout.prefix_length());
        namespace.run(
            Tool::Ip,
            &format!("link set lo up\naddress add {address}/{length} dev eth0\nlink set eth0 up\n{known}"),
        )?;
        let link_mbit =
            layout.link_mbit.filter(|_| matches!(machine, Machine::Node(_) | Machine::Gateway(_)));
        link_mbit.into_iter().try_for_each(|mbit| self.cap(machine, &namespace, mbit))?;
        Ok(namespace)
    }

    /// Both ways.
    pub fn cap(&self, machine: Machine, network: &Namespace, mbit: u32) -> Result<()> {
        self.0.run(Tool::Tc, &rate_limit(&machine.to_string(), mbit))?;
        network.run(Tool::Tc, &rate_limit("eth0", mbit)).map(drop)
    }

    /// Pulls the cables of those of `machines` that have one.
    pub fn unplug(&self, machines: &[Machine]) -> Result<()> {
        let plugged = self.ports_of(machines)?;
        if plugged.is_empty() {
            return Ok(());
        }
        // Deleting a group takes as long as deleting one link.
        let grouping: String = plugged.iter().map(|port| format!("link set {port} group 1\n")).collect();
        match self.0.run(Tool::Ip, &(grouping + "link delete group 1")) {
            // The cable of a machine whose daemon has ended goes by itself, a moment later.
            Err(_) if self.ports_of(machines)? != plugged => self.unplug(machines),
            outcome => outcome,
        }
    }

    fn ports_of(&self, machines: &[Machine]) -> Result<Vec<String>> {
        let ports = self.0.devices()?;
        Ok(machines.iter().map(Machine::to_string).filter(|port| ports.contains_key(port)).collect())
    }

    /// Replaces all earlier cuts, in one step.
    pub fn enforce(&self, cuts: &[Cut]) -> Result<()> {
        let rules: String = cuts.iter().map(Cut::rules).collect();
        let chain = format!("chain cuts {{\ntype filter hook forward priority 0;\n{rules}}}");
        self.0.run(Tool::Nft, &format!("flush ruleset\ntable bridge faults {{\n{chain}\n}}"))
    }
}

/// Packets that vanish in the switch. Nobody sees a link go down.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Cut {
    /// These reach only each other.
    Island(BTreeSet<Machine>),
    Loss {
        from: BTreeSet<Machine>,
        to: BTreeSet<Machine>,
        percent: u8,
    },
}

impl Cut {
    pub fn heal(&mut self, machines: &[Machine]) {
        let heal = |side: &mut BTreeSet<Machine>| side.retain(|machine| !machines.contains(machine));
        match self {
            Self::Island(island) => heal(island),
            Self::Loss { from, to, .. } => [from, to].into_iter().for_each(heal),
        }
    }

    pub fn is_empty(&self) -> bool {
        match self {
            Self::Island(island) => island.is_empty(),
            Self::Loss { from, to, .. } => from.is_empty() || to.is_empty(),
        }
    }

    fn rules(&self) -> String {
        match self {
            Self::Island(island) => {
                let island = port_set(island);
                format!(
                    "iifname {island} oifname != {island} drop\niifname != {island} oifname {island} drop\n"
                )
            }
            Self::Loss { from, to, percent } => {
                // ARP gets through, or a loss in one direction would soon be one in both.
                let (from, to) = (port_set(from), port_set(to));
                let sometimes =
                    if *percent < 100 { format!("numgen random mod 100 < {percent}") } else { String::new() };
                format!("iifname {from} oifname {to} ether type ip {sometimes} drop\n")
            }
        }
    }
}

fn port_set(machines: &BTreeSet<Machine>) -> String {
    let names: Vec<_> = machines.iter().map(|machine| format!("\"{machine}\"")).collect();
    format!("{{ {} }}", names.join(", "))
}

fn rate_limit(device: &str, mbit: u32) -> String {
    // The bucket holds two milliseconds of traffic, and at least one offloaded segment.
    let burst = (u64::from(mbit) * 250).max(96 * 1024);
    format!("qdisc replace dev {device} root tbf rate {mbit}mbit burst {burst} latency 20ms")
}
