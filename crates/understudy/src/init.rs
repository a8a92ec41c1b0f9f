//! `understudy init`

use anyhow::Result;
use control::home::{ClusterConfig, DEFAULT_SERVICE_NETWORK, Home, MachineConfig, default_port};
use ipnet::Ipv4Net;
use wire::tunnel::LEAST_MTU;
use wire::{Identity, Role};

use crate::issue::{self, Address};

/// Make a cluster for real machines: its authority, your credentials, and its control plane's
#[derive(clap::Args)]
#[command(after_help = "\
Example:
  understudy init --etcd 192.0.2.1,192.0.2.2,192.0.2.3
  understudy token node n1 --address 192.0.2.1 --rack r1
  understudy token gateway g1 --address 192.0.2.9 --unique-clients")]
pub struct Arguments {
    /// The addresses of the etcd members: three, in different racks
    #[arg(long, required = true, value_name = "IP[:PORT]", value_delimiter = ',')]
    etcd: Vec<Address>,
    /// The addresses of the control daemons [default: one beside each etcd member]
    #[arg(long, value_name = "IP[:PORT]", value_delimiter = ',')]
    control: Vec<Address>,
    /// Where services get their addresses from
    #[arg(long, value_name = "NETWORK", default_value_t = DEFAULT_SERVICE_NETWORK)]
    service_network: Ipv4Net,
    /// The longest IP packet that the machines' network carries [default: what their routes say]
    // Keeps a network usable that drops longer packets without a word. Off because full packets then travel as two, and
    // routes usually know. Set it if `doctor` or `gateways` says so. See journal/decisions/small-mtu.md.
    #[arg(long, value_name = "BYTES", value_parser = clap::value_parser!(u16).range(i64::from(LEAST_MTU)..))]
    mtu: Option<u16>,
}

pub fn main(home: &Home, arguments: Arguments) -> Result<()> {
    let etcd: Vec<_> = arguments.etcd.iter().map(|address| address.of(Role::Etcd)).collect();
    let mut control: Vec<_> = arguments.control.iter().map(|address| address.of(Role::Control)).collect();
    if control.is_empty() {
        control = etcd.iter().map(|member| (member.ip(), default_port(Role::Control)).into()).collect();
    }
    let cluster = ClusterConfig {
        etcd,
        control,
        service_network: arguments.service_network.trunc(),
        mtu: arguments.mtu,
    };
    home.found(&cluster)?;

    // Nothing is printed until all is made: a reader that leaves early ends the command.
    let mut steps =
        vec![format!("Made a cluster in {}. Keep its `authority` folder private.", home.path().display())];
    for (role, initial, addresses) in [(Role::Etcd, 'e', cluster.etcd), (Role::Control, 'c', cluster.control)]
    {
        for (number, address) in (1..).zip(addresses) {
            let holder = Identity::new(role, &format!("{initial}{number}"))?;
            steps.push(issue::issue(home, holder, Some(MachineConfig::at(address)), None)?);
        }
    }
    steps.push("Once those run, add three nodes or more, and gateways, with `understudy token`.".into());
    say!("{}", steps.join("\n"));
    Ok(())
}
