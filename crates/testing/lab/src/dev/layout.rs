//! Which machines a local cluster has, and their names, racks and addresses.

use std::collections::BTreeMap;
use std::fmt;
use std::net::Ipv4Addr;
use std::str::FromStr;

use anyhow::{Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use wire::NodeId;

use super::Oddity;

/// How many etcd members there are, and as many control daemons.
const QUORUM_SIZE: u16 = 3;
/// A Linux bridge has 1,023 ports.
const MAX_NODES: u16 = 960;
const MAX_GATEWAYS: u16 = 250;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Layout {
    pub nodes: u16,
    pub racks: u16,
    pub gateways: u16,
    /// Whether it has an archive, `a1`, which is in no rack.
    // `dev up` has one. It is off here because most tests would only wait for one more machine. Turn it on for
    // `--archive`. See journal/decisions/archive.md.
    #[serde(default)]
    pub archive: bool,
    /// Which of two it is, if it may be [linked](super::Lab::link) to another cluster.
    #[serde(default)]
    pub site: Option<Site>,
    /// How many threads of each gateway forward.
    pub gateway_threads: u8,
    /// Whether the clients' router is BIRD, which the gateways announce themselves to, and not `understudy route`.
    // Tries routing as real routers do it; it is no faster. Off because it needs BIRD, and a gateway takes seconds to
    // return. Turn it on to test `announce`. See journal/decisions/routing.md.
    #[serde(default)]
    pub bgp: bool,
    /// Whether gateways have the router send each block of addresses through one of them.
    // They take less CPU that way, and `dev up` has it, as real gateways do: see journal/decisions/blocks.md. It is
    // off here because a test of faults is harder with each service's connections on all gateways. Turn it on to
    // measure.
    #[serde(default)]
    pub blocks: bool,
    /// Caps the link of each node and gateway, in each direction.
    pub link_mbit: Option<u32>,
    /// As `init --mtu`. The links stay as they are.
    #[serde(default)]
    pub mtu: Option<u16>,
    /// The memory that each node offers, in bytes. By default each offers the whole machine's.
    pub node_memory: Option<u64>,
    /// Whether `kill` drops what a node wrote but had not synced.
    pub volatile_disks: bool,
    /// More flags for every node's daemon.
    pub node_flags: Vec<String>,
    /// And for every control daemon.
    #[serde(default)]
    pub control_flags: Vec<String>,
    /// Whether nodes keep traces for the checker, and have wall clocks that can be moved.
    // Lets a checker judge each release. Off because traces cost time and disk, and gateways lose their
    // offloads; that was not measured. Turn it on in a test that reads traces or moves clocks. See
    // journal/decisions/campaign.md.
    pub instrumented: bool,
    /// Whether nodes keep those traces, though nothing else is instrumented.
    // Lets a test wait for an event inside a replica. Off because each event costs a write. Turn it on in such a test.
    // See journal/decisions/tests-that-hit-a-moment.md.
    #[serde(default)]
    pub traced: bool,
    /// The nodes that differ from this machine.
    pub oddities: BTreeMap<Machine, Oddity>,
    /// What each node's rebuilds may use, in bytes a second. By default, two fifths of its link.
    pub rebuild_rate: Option<u64>,
    /// Whether the controller waits only a second or two before it replaces replicas or evens out load.
    // Shortens a test by waits of 8 and 30 s; the gain was not measured. Off because a short reboot then
    // costs whole copies. Turn it on where those waits are not what is tested. See journal/decisions/defaults.md.
    pub impatient: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Site {
    /// Its machines are in 10.100.0.0/16, as a lone cluster's are
    East,
    /// They are in 10.101.0.0/16
    West,
}

impl Default for Layout {
    fn default() -> Self {
        Self {
            nodes: 6,
            racks: 3,
            gateways: 2,
            archive: false,
            site: None,
            gateway_threads: 1,
            bgp: false,
            blocks: false,
            link_mbit: None,
            mtu: None,
            node_memory: None,
            volatile_disks: true,
            node_flags: Vec::new(),
            control_flags: Vec::new(),
            instrumented: false,
            traced: false,
            oddities: BTreeMap::new(),
            rebuild_rate: None,
            impatient: false,
        }
    }
}

impl Layout {
    pub(super) fn check(&self) -> Result<()> {
        ensure!((3..=MAX_NODES).contains(&self.nodes), "give --nodes from 3 to {MAX_NODES}");
        ensure!((1..=self.nodes).contains(&self.racks), "give --racks from 1 to the number of nodes");
        ensure!((1..=MAX_GATEWAYS).contains(&self.gateways), "give --gateways from 1 to {MAX_GATEWAYS}");
        let least = wire::tunnel::LEAST_MTU;
        ensure!(self.mtu.is_none_or(|it| it >= least), "give an --mtu of at least {least}");
        ensure!(self.link_mbit != Some(0), "give a --link-mbit of at least 1");
        Ok(())
    }

    /// Every machine that runs a daemon, in the order in which they start.
    pub fn machines(&self) -> Vec<Machine> {
        let numbered = |kind: fn(u16) -> Machine, count| (1..=count).map(kind);
        numbered(Machine::Etcd, QUORUM_SIZE)
            .chain(numbered(Machine::Control, QUORUM_SIZE))
            .chain(numbered(Machine::Gateway, self.gateways))
            .chain(numbered(Machine::Node, self.nodes))
            .chain(numbered(Machine::Archive, self.archive.into()))
            .collect()
    }

    pub fn address(&self, machine: Machine) -> Ipv4Addr {
        Ipv4Addr::from_bits(machine.address().to_bits() + (u32::from(self.site == Some(Site::West)) << 16))
    }

    /// Two sites share one network.
    pub(super) fn prefix_length(&self) -> u8 {
        if self.site.is_some() { 15 } else { 16 }
    }

    /// Fixed, so that what its neighbours remember of a machine is still right after it restarts.
    pub(super) fn hardware_address(&self, machine: Machine) -> String {
        let ([.., high, low], site) = (machine.address().octets(), u8::from(self.site == Some(Site::West)));
        format!("02:00:00:{site:02x}:{high:02x}:{low:02x}")
    }

    /// Machines of each kind are dealt out over the racks: `n1`, `g1`, `e1` and `c1` are in `r1`.
    pub fn rack_of(&self, machine: Machine) -> Option<u16> {
        let (Machine::Node(number)
        | Machine::Gateway(number)
        | Machine::Etcd(number)
        | Machine::Control(number)) = machine
        else {
            return None;
        };
        Some((number - 1) % self.racks + 1)
    }

    /// The machines that a target names; an error if there are none.
    pub fn resolve(&self, target: Target) -> Result<Vec<Machine>> {
        if target == Machine::Clients.into() {
            return Ok(vec![Machine::Clients]);
        }
        let mut machines = self.machines();
        machines.retain(|&machine| match target {
            Target::Machine(named) => machine == named,
            Target::Rack(rack) => self.rack_of(machine) == Some(rack),
            Target::Etcd => matches!(machine, Machine::Etcd(_)),
            Target::Control => matches!(machine, Machine::Control(_)),
            Target::Nodes => matches!(machine, Machine::Node(_)),
            Target::Gateways => matches!(machine, Machine::Gateway(_)),
            Target::All => true,
        });
        ensure!(
            !machines.is_empty(),
            "this cluster has no such target: name one of n1..n{}, r1..r{}, g1..g{}, e1..e3 or c1..c3",
            self.nodes,
            self.racks,
            self.gateways
        );
        Ok(machines)
    }
}

/// One network namespace and the processes in it. Each kind is numbered from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub enum Machine {
    Node(u16),
    Gateway(u16),
    Etcd(u16),
    Control(u16),
    Archive(u16),
    /// Where clients and the operator's commands run.
    Clients,
}

impl Machine {
    pub fn of(node: NodeId) -> Result<Self> {
        node.as_str().parse().map_err(|_| anyhow!("nodes must be named n1, n2 and so on, and not {node}"))
    }

    /// Unless it is at the site [`Site::West`].
    pub fn address(self) -> Ipv4Addr {
        let host = match self {
            Self::Clients => 1,
            Self::Gateway(number) => 0x100 + number,
            Self::Etcd(number) => 0x200 + number,
            Self::Control(number) => 0x300 + number,
            Self::Archive(number) => 0x400 + number,
            Self::Node(number) => 0x1000 + number,
        };
        let [high, low] = host.to_be_bytes();
        Ipv4Addr::new(10, 100, high, low)
    }
}

impl fmt::Display for Machine {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Node(number) => write!(out, "n{number}"),
            Self::Gateway(number) => write!(out, "g{number}"),
            Self::Etcd(number) => write!(out, "e{number}"),
            Self::Control(number) => write!(out, "c{number}"),
            Self::Archive(number) => write!(out, "a{number}"),
            Self::Clients => out.write_str("clients"),
        }
    }
}

impl FromStr for Machine {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        match text.parse()? {
            Target::Machine(machine) => Ok(machine),
            _ => Err(anyhow!("{text} is more than one machine")),
        }
    }
}

impl From<Machine> for String {
    fn from(machine: Machine) -> Self {
        machine.to_string()
    }
}

impl TryFrom<String> for Machine {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

/// What a fault can strike.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    Machine(Machine),
    /// Its nodes, gateways, etcd members and control daemons.
    Rack(u16),
    Etcd,
    Control,
    Nodes,
    Gateways,
    /// Every machine but the clients'.
    All,
}

impl From<Machine> for Target {
    fn from(machine: Machine) -> Self {
        Self::Machine(machine)
    }
}

impl FromStr for Target {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let digits = text.find(|letter: char| letter.is_ascii_digit()).unwrap_or(text.len());
        Ok(match (&text[..digits], text[digits..].parse()) {
            ("n", Ok(number)) => Machine::Node(number).into(),
            ("g", Ok(number)) => Machine::Gateway(number).into(),
            ("e", Ok(number)) => Machine::Etcd(number).into(),
            ("c", Ok(number)) => Machine::Control(number).into(),
            ("a", Ok(number)) => Machine::Archive(number).into(),
            ("r", Ok(number)) => Self::Rack(number),
            _ if text == "clients" => Machine::Clients.into(),
            _ if text == "etcd" => Self::Etcd,
            _ if text == "control" => Self::Control,
            _ if text == "nodes" => Self::Nodes,
            _ if text == "gateways" => Self::Gateways,
            _ if text == "all" => Self::All,
            _ => anyhow::bail!(
                "name a node (n1), rack (r1), gateway (g1), etcd member (e1), control daemon (c1) or the archive (a1), \
                 all of a kind (etcd, control, nodes, gateways), or all"
            ),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rack_holds_machines_of_every_kind() {
        let machines = Layout::default().resolve("r2".parse().unwrap()).unwrap();
        let names: Vec<_> = machines.iter().map(Machine::to_string).collect();
        assert_eq!(names, ["e2", "c2", "g2", "n2", "n5"]);
    }

    #[test]
    fn targets_outside_the_cluster_are_refused() {
        for name in ["n0", "n7", "r4", "g3"] {
            assert!(Layout::default().resolve(name.parse().unwrap()).is_err(), "{name}");
        }
    }
}
