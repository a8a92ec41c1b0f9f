//! Who is at the other end: a role and a name, as a certificate states them.

use std::fmt;
use std::str::FromStr;

use model::{BadName, GatewayId, Label, NodeId, SiteName};
use rustls::pki_types::{CertificateDer, ServerName};
use serde::{Deserialize, Serialize};

/// Certificates name their holder `NAME.ROLE.understudy`.
const DOMAIN: &str = "understudy";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Role {
    Node,
    Gateway,
    Control,
    Admin,
    Etcd,
    /// May read metrics, and nothing else.
    Monitor,
    /// May see how everything is doing, but nothing that a program was given or holds.
    Viewer,
    /// May read the state of each service that has `--archive`, and change nothing.
    Archive,
    /// Another cluster's archive. It may read the state of each service whose `--standby` names it, and tell of takeovers.
    Site,
}

impl Role {
    pub const ALL: [Role; 9] = [
        Role::Node,
        Role::Gateway,
        Role::Control,
        Role::Admin,
        Role::Etcd,
        Role::Monitor,
        Role::Viewer,
        Role::Archive,
        Role::Site,
    ];

    pub fn as_str(self) -> &'static str {
        match self {
            Role::Node => "node",
            Role::Gateway => "gateway",
            Role::Control => "control",
            Role::Admin => "admin",
            Role::Etcd => "etcd",
            Role::Monitor => "monitor",
            Role::Viewer => "viewer",
            Role::Archive => "archive",
            Role::Site => "site",
        }
    }

    pub fn is_daemon(self) -> bool {
        !matches!(self, Role::Admin | Role::Monitor | Role::Viewer | Role::Site)
    }

    /// Control daemons and etcd members can rewrite the list of the revoked, so it can't hold them back.
    pub fn is_revocable(self) -> bool {
        !matches!(self, Role::Control | Role::Etcd)
    }

    /// The name that all holders of this role answer to, for a client that will talk to any of them.
    pub fn dns_name(self) -> String {
        format!("{self}.{DOMAIN}")
    }
}

impl fmt::Display for Role {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.pad(self.as_str())
    }
}

impl FromStr for Role {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let known = Role::ALL.into_iter().find(|role| role.as_str() == text);
        known.ok_or_else(|| format!("{text:?} is not one of: {}", Role::ALL.map(Role::as_str).join(", ")))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Identity {
    role: Role,
    name: Label,
}

impl Identity {
    pub fn new(role: Role, name: &str) -> Result<Self, BadName> {
        Ok(Self { role, name: Label::new(name)? })
    }

    /// Reads the identity of a certificate that has already been verified.
    pub fn of(certificate: &CertificateDer) -> Option<Self> {
        webpki::EndEntityCert::try_from(certificate).ok()?.valid_dns_names().find_map(Self::from_dns_name)
    }

    pub fn from_dns_name(dns_name: &str) -> Option<Self> {
        let (name, role) = dns_name.strip_suffix(DOMAIN)?.strip_suffix('.')?.split_once('.')?;
        Self::new(role.parse().ok()?, name).ok()
    }

    pub fn role(&self) -> Role {
        self.role
    }

    pub fn name(&self) -> &str {
        self.name.as_str()
    }

    pub fn node(&self) -> Option<NodeId> {
        (self.role == Role::Node).then_some(NodeId(self.name))
    }

    pub fn gateway(&self) -> Option<GatewayId> {
        (self.role == Role::Gateway).then_some(GatewayId(self.name))
    }

    pub fn site(&self) -> Option<SiteName> {
        (self.role == Role::Site).then_some(SiteName(self.name))
    }

    pub fn dns_name(&self) -> String {
        format!("{}.{}", self.name(), self.role.dns_name())
    }

    /// What etcd knows this holder as. One whose own rights are turned on gives them all to `etcd.understudy`.
    pub fn common_name(&self) -> String {
        if matches!(self.role, Role::Node | Role::Gateway) { self.dns_name() } else { self.role.dns_name() }
    }

    pub fn server_name(&self) -> ServerName<'static> {
        ServerName::try_from(self.dns_name()).expect("labels make a valid DNS name")
    }
}

impl From<NodeId> for Identity {
    fn from(node: NodeId) -> Self {
        Self { role: Role::Node, name: node.0 }
    }
}

impl From<GatewayId> for Identity {
    fn from(gateway: GatewayId) -> Self {
        Self { role: Role::Gateway, name: gateway.0 }
    }
}

impl From<SiteName> for Identity {
    fn from(site: SiteName) -> Self {
        Self { role: Role::Site, name: site.0 }
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{} {}", self.role, self.name())
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, out)
    }
}
