//! `understudy issue`

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Result, ensure};
use control::home::{Home, MachineConfig, default_port, replace_file};
use wire::{Identity, Role};

/// Make the folder that one daemon or operator needs
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  understudy issue node n1 --address 192.0.2.1 --rack r1
  understudy issue admin alice
  understudy issue viewer bob             # who changes nothing, and reads no program's data
  understudy issue monitor prometheus     # with its settings and alert rules")]
pub struct Arguments {
    #[command(flatten)]
    holder: Holder,
    /// Where to put it [default: issued/ROLE-NAME in the cluster's folder]
    #[arg(long, value_name = "FOLDER")]
    out: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct Holder {
    /// node, gateway, control, etcd, archive, admin, viewer or monitor
    role: Role,
    name: String,
    /// Where the daemon will listen
    #[arg(long, value_name = "IP[:PORT]")]
    address: Option<Address>,
    /// A node's rack
    #[arg(long)]
    rack: Option<String>,
    /// The networks that a gateway delivers to, besides its own machine; with none, only that [default: all]
    // Writes `clients` into the gateway's settings. Output for other networks is then left to other gateways;
    // the gain was not measured. Off because only the operator knows the routes. Set it if this gateway
    // reaches only some clients. See journal/decisions/defaults.md.
    #[arg(long, value_name = "NETWORK,...", value_delimiter = ',', num_args = 0..=1)]
    clients: Option<Vec<ipnet::Ipv4Net>>,
    /// The realm of a gateway's clients, if their addresses mean other machines at some other gateways
    #[arg(long, value_name = "NAME")]
    realm: Option<model::RealmName>,
    /// No two clients' machines have one address, among all gateways that are told so
    // Writes the setting for `gateway --unique-clients`, which says why it is no default.
    #[arg(long, conflicts_with = "realm")]
    unique_clients: bool,
}

impl Holder {
    pub fn describe(self) -> Result<(Identity, Option<MachineConfig>)> {
        let Self { role, name, address, rack, clients, realm, unique_clients } = self;
        ensure!(role != Role::Site, "a standby gets its credentials from `understudy site add {name}`");
        ensure!(address.is_some() || !role.is_daemon(), "say where the {role} will listen, with --address");
        ensure!(rack.is_some() || role != Role::Node, "say which rack the node is in, with --rack");
        let machine = address.map(|address| MachineConfig {
            rack,
            clients,
            realm,
            unique_clients: unique_clients.then_some(true),
            ..MachineConfig::at(address.of(role))
        });
        Ok((Identity::new(role, &name)?, machine))
    }
}

pub fn main(home: &Home, Arguments { holder, out }: Arguments) -> Result<()> {
    let (holder, machine) = holder.describe()?;
    // Whoever starts the daemon by hand may still give the option there.
    if holder.role() == Role::Gateway && machine.as_ref().is_some_and(MachineConfig::lacks_realm) {
        tell!("To serve other machines, this gateway will need {}.", crate::gateway::REALM_OPTIONS);
    }
    say!("{}", issue(home, holder, machine, out)?);
    Ok(())
}

/// Returns what is to be done with the new folder.
pub fn issue(
    home: &Home,
    holder: Identity,
    machine: Option<MachineConfig>,
    out: Option<PathBuf>,
) -> Result<String> {
    let (role, name) = (holder.role(), holder.name());
    let issued = Home::new(out.unwrap_or_else(|| home.issued_folder().join(format!("{role}-{name}"))))?;
    home.issue(holder, machine.as_ref(), &issued)?;
    let folder = issued.path().display();
    Ok(match machine.map(|machine| machine.listen.ip()) {
        Some(ip) => {
            format!("Copy {folder} to {ip}:/etc/understudy/{role}, and enable understudy-{role} there.")
        }
        None if role == Role::Monitor => {
            set_up_prometheus(&issued)?;
            format!("Start Prometheus with: prometheus --config.file {folder}/prometheus.yml")
        }
        None => format!("Give {folder} to {name}, who sets UNDERSTUDY_HOME to it."),
    })
}

fn set_up_prometheus(monitor: &Home) -> Result<()> {
    let control = monitor.cluster()?.control;
    let discovery = |kind: &str| {
        let source =
            |address| format!("{{url: 'https://{address}/v1/targets/{kind}', tls_config: *monitor}}");
        Vec::from_iter(control.iter().map(source)).join(", ")
    };
    let settings = include_str!("../../../deploy/prometheus/prometheus.yml")
        .replace("CONTROL_DAEMONS", &Vec::from_iter(control.iter().map(|it| format!("'{it}'"))).join(", "))
        .replace("NODE_DISCOVERY", &discovery("nodes"))
        .replace("GATEWAY_DISCOVERY", &discovery("gateways"));
    replace_file(&monitor.path().join("prometheus.yml"), settings.as_bytes())?;
    replace_file(
        &monitor.path().join("dashboard.json"),
        include_bytes!("../../../deploy/grafana/dashboard.json"),
    )?;
    replace_file(&monitor.path().join("alerts.yml"), include_bytes!("../../../deploy/prometheus/alerts.yml"))
}

/// An address whose port may be left to the default.
#[derive(Clone, Copy)]
pub struct Address(IpAddr, Option<u16>);

impl Address {
    pub fn of(self, role: Role) -> SocketAddr {
        SocketAddr::new(self.0, self.1.unwrap_or(default_port(role)))
    }
}

impl FromStr for Address {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let with_port = text.parse().map(|address: SocketAddr| Self(address.ip(), Some(address.port())));
        with_port
            .or(text.parse().map(|ip| Self(ip, None)))
            .map_err(|_| "give an IP address, with or without a port")
    }
}
