//! `understudy dev`

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use control::home::Home;
use control::size::parse_node_memory;

use super::unevenness::{Severity, Unevenness};
use super::{Action, Lab, Layout, Machine, Site, Target};

/// Run a whole cluster on this machine, and break it
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  understudy dev up --nodes 6 --racks 3
  understudy dev exec -- redis-cli -h 10.200.0.1 ping
  understudy dev fault kill n1
  understudy dev down")]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Start a cluster, and return when it is ready
    Up {
        #[arg(long, default_value_t = Layout::default().nodes)]
        nodes: u16,
        #[arg(long, default_value_t = Layout::default().racks)]
        racks: u16,
        #[arg(long, default_value_t = Layout::default().gateways)]
        gateways: u16,
        /// How many threads of each gateway forward
        #[arg(long, default_value_t = Layout::default().gateway_threads, value_name = "COUNT")]
        gateway_threads: u8,
        /// Route the clients by BGP and BFD, with BIRD, and not with `understudy route`
        // Tries routing as real routers do it; it is no faster. Off because it needs BIRD, and a gateway takes seconds to
        // return. Turn it on to try `announce`. See journal/decisions/routing.md.
        #[arg(long)]
        bgp: bool,
        /// Spread each service's connections over all gateways, and send no block of addresses through just one
        // Every gateway's fault then strikes every service. Off because gateways take more CPU. Turn it on to try routers
        // that have only the one route. See journal/decisions/blocks.md.
        #[arg(long)]
        no_blocks: bool,
        /// Cap the link of each node and gateway
        #[arg(long, value_name = "N")]
        link_mbit: Option<u32>,
        /// As `init --mtu`
        #[arg(long, value_name = "BYTES")]
        mtu: Option<u16>,
        /// The memory that each node offers [default: most of this machine's]
        #[arg(long, value_name = "SIZE", value_parser = parse_node_memory)]
        node_memory: Option<u64>,
        /// Write straight to this machine's disk, so that `kill` loses no unsynced writes
        // Runs the ordinary replica; the gain in speed was not measured. Off because `kill` is then no true
        // power cut. Turn it on to measure, or to try what is shipped. See journal/decisions/second-executable.md.
        #[arg(long)]
        plain_disks: bool,
        /// Make it one of two clusters that `dev link` can join
        #[arg(long)]
        site: Option<Site>,
    },
    /// Let the machines of this cluster and of the other site's reach each other, or cut them off
    Link {
        /// The other cluster's UNDERSTUDY_HOME
        other: PathBuf,
        /// How long a packet takes there and back
        #[arg(long, default_value_t = 40, value_name = "MS", value_parser = clap::value_parser!(u32).range(..=60_000))]
        round_trip: u32,
        /// Drop all packets between them, until they are linked again
        #[arg(long, conflicts_with = "round_trip")]
        cut: bool,
        /// Be the link's process
        #[arg(long, hide = true)]
        keep: bool,
    },
    /// Run a command where it can reach the services. `dev down` ends it
    Exec {
        /// Use the network of a machine, such as g1, in place of the clients'
        #[arg(long, value_name = "MACHINE")]
        on: Option<Machine>,
        #[arg(required = true, trailing_var_arg = true)]
        command: Vec<OsString>,
    },
    /// Kill, pause, slow or cut off machines, or bring them back
    Fault {
        action: Action,
        /// A node n1.., rack r1.., gateway g1.., etcd member e1.., control daemon c1.. or the archive a1; or all of a
        /// kind: nodes, gateways, etcd, control; or all. A rack includes every kind of machine in it
        #[arg(required = true)]
        targets: Vec<Target>,
        #[command(flatten)]
        severity: Severity,
    },
    /// The process behind `fault slow` and `fault delay`
    #[command(hide = true)]
    Keep {
        how: Unevenness,
        machine: Machine,
        #[command(flatten)]
        severity: Severity,
    },
    /// Stop the cluster, and delete all that it kept
    Down,
    /// Copy this machine's system files now, which the first service would otherwise wait for
    #[command(hide = true)]
    Prepare,
}

pub fn command(home: &Home, arguments: Arguments) -> Result<()> {
    match arguments.command {
        Command::Up {
            nodes,
            racks,
            gateways,
            gateway_threads,
            bgp,
            no_blocks,
            link_mbit,
            mtu,
            node_memory,
            plain_disks,
            site,
        } => {
            let layout = Layout {
                nodes,
                racks,
                gateways,
                gateway_threads,
                archive: true,
                site,
                bgp,
                blocks: !no_blocks,
                link_mbit,
                mtu,
                node_memory,
                volatile_disks: !plain_disks,
                ..Layout::default()
            };
            Lab::up(home, layout, &crate::executable("understudy")?)?;
            println!(
                "The cluster in {} is up. Nodes: {nodes}, racks: {racks}, gateways: {gateways}.",
                home.path().display()
            );
            Ok(())
        }
        Command::Link { other, round_trip, cut, keep } => {
            let (lab, other) = (Lab::open(home)?, Lab::open(&Home::new(other)?)?);
            match (cut, keep) {
                (true, _) => lab.cut_link(&other),
                (_, true) => lab.keep_link(&other, round_trip),
                _ => lab.link(&other, Duration::from_millis(round_trip.into())),
            }
        }
        Command::Exec { on, command } => {
            let lab = Lab::open(home)?;
            lab.network(on.unwrap_or(Machine::Clients))?.enter()?;
            lab.adopt(std::process::id())?;
            let error = std::process::Command::new(&command[0]).args(&command[1..]).exec();
            Err(error).with_context(|| format!("can't run {}", command[0].display()))
        }
        Command::Fault { action, targets, severity } => {
            let is_graded = matches!(action, Action::Slow | Action::Delay);
            ensure!(
                is_graded || severity == Severity::default(),
                "only `slow` and `delay` take those options"
            );
            Lab::open(home)?.fault_of(severity, action, &targets)
        }
        Command::Keep { how, machine, severity } => Lab::open(home)?.keep_uneven(machine, how, severity),
        Command::Down => Lab::down(home),
        Command::Prepare => Ok(super::system_files::fill_shared_store()?),
    }
}
