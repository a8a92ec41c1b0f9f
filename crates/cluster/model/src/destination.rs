//! Where a service may connect to.

use std::fmt;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::RangeInclusive;
use std::str::FromStr;

use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

const ALL_PORTS: RangeInclusive<u16> = 0..=u16::MAX;

/// Written `ADDRESS[/LENGTH][:PORT[-PORT]]`, where the address may be `any`. `none` has nothing in it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Destination {
    pub network: Ipv4Net,
    pub ports: RangeInclusive<u16>,
}

impl Destination {
    /// For one service. Its record has them twice, and one write to etcd has that record once for each of its nodes.
    pub const MOST: usize = 10_000;
    /// As a string in JSON.
    pub const LONGEST: usize = r#""255.255.255.255/31:65534-65535","#.len();

    pub fn contains(&self, address: SocketAddrV4) -> bool {
        self.network.contains(address.ip()) && self.ports.contains(&address.port())
    }

    /// Whether a service's `--connect-to` takes in an address. One that names nothing takes in all.
    pub fn admit(connect_to: &[Self], address: SocketAddrV4) -> bool {
        connect_to.is_empty() || connect_to.iter().any(|it| it.contains(address))
    }

    pub fn is_one_machine(&self) -> bool {
        self.network.prefix_len() == self.network.max_prefix_len()
    }
}

impl FromStr for Destination {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let read = || {
            let (network, ports) = text.split_once(':').unwrap_or((text, "0-65535"));
            let network = match network {
                "any" => Ipv4Net::default(),
                "none" => Ipv4Addr::UNSPECIFIED.into(),
                _ => network.parse().or_else(|_| network.parse::<Ipv4Addr>().map(Ipv4Net::from)).ok()?,
            };
            let (first, last) = ports.split_once('-').unwrap_or((ports, ports));
            Some(Self { network, ports: first.parse().ok()?..=last.parse().ok()? })
                .filter(|it| !it.ports.is_empty())
        };
        read().ok_or_else(|| {
            format!("{text:?} is not like 192.0.2.7:5432, 10.1.0.0/16, 10.1.0.0/16:8000-8099, any:443, any or none")
        })
    }
}

impl fmt::Display for Destination {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match (self.network.addr().is_unspecified(), self.network.prefix_len()) {
            (true, 0) => write!(out, "any"),
            (true, 32) => write!(out, "none"),
            (_, 32) => write!(out, "{}", self.network.addr()),
            _ => write!(out, "{}", self.network),
        }?;
        match self.ports.clone().into_inner() {
            _ if self.ports == ALL_PORTS => Ok(()),
            (first, last) if first == last => write!(out, ":{first}"),
            (first, last) => write!(out, ":{first}-{last}"),
        }
    }
}

impl TryFrom<String> for Destination {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Destination> for String {
    fn from(destination: Destination) -> Self {
        destination.to_string()
    }
}
