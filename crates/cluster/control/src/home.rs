//! The folder that `UNDERSTUDY_HOME` names: how to find a cluster, and who its holder is there.
//!
//! Every home has `cluster.toml` and `credentials/`. The one that made the cluster also has `authority/`,
//! and issues the others; those that it issues for daemons also have `machine.toml`.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::{fmt, fs};

use anyhow::{Context, Result, ensure};
use ipnet::Ipv4Net;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use wire::{Authority, Credentials, Identity, Revoked, Role};

use crate::keyring::{ISSUED_FILE, Keyring};
use crate::size;

pub const DEFAULT_SERVICE_NETWORK: Ipv4Net = Ipv4Net::new_assert(std::net::Ipv4Addr::new(10, 200, 0, 0), 16);

const CLUSTER_FILE: &str = "cluster.toml";
const MACHINE_FILE: &str = "machine.toml";
/// It is there from `init` until this home has seen a service.
const NEW_CLUSTER_FILE: &str = "new-cluster";
const CREDENTIALS_FOLDER: &str = "credentials";
const AUTHORITY_FOLDER: &str = "authority";

/// Where a daemon listens unless it is told otherwise.
pub fn default_port(role: Role) -> u16 {
    match role {
        Role::Etcd => 2379,
        Role::Node => 7400,
        Role::Gateway => 7410,
        Role::Archive => 7430,
        Role::Control | Role::Admin | Role::Monitor | Role::Viewer | Role::Site => 7420,
    }
}

/// The port after a daemon's own: a node's agent, a gateway's health check, a control daemon's door for
/// join tokens, or etcd's peers.
pub fn second_port(address: SocketAddr) -> SocketAddr {
    SocketAddr::new(address.ip(), address.port().saturating_add(1))
}

/// Names a cluster by its authority's certificate, which outlasts its etcd, its machines and their certificates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct ClusterId(u64);

impl ClusterId {
    pub fn of(credentials: &Credentials) -> Self {
        // A copy of the file may have other line ends.
        let hash = blake3::hash(String::from_iter(credentials.authority_pem().split_whitespace()).as_bytes());
        Self(u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer")))
    }
}

impl fmt::Display for ClusterId {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:016x}", self.0)
    }
}

impl FromStr for ClusterId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let number = u64::from_str_radix(text, 16).ok().filter(|_| text.len() == 16);
        number.map(Self).ok_or("give a cluster's 16 digits, as `understudy restore --list` shows them")
    }
}

impl From<ClusterId> for String {
    fn from(id: ClusterId) -> Self {
        id.to_string()
    }
}

impl TryFrom<String> for ClusterId {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    pub etcd: Vec<SocketAddr>,
    pub control: Vec<SocketAddr>,
    /// Where services get their addresses from. Clients route it to the gateways.
    pub service_network: Ipv4Net,
    /// The longest IP packet that the machines' network carries, if that is less than their routes say.
    // See `init --mtu`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mtu: Option<u16>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MachineConfig {
    /// Where the daemon listens, which must also be how the others reach it.
    pub listen: SocketAddr,
    /// The daemon's disk folder. A relative one is inside the home.
    pub data: Option<PathBuf>,
    /// A node's: machines that can fail together share one.
    pub rack: Option<String>,
    /// What a node offers to replicas.
    #[serde(default, deserialize_with = "size::node_memory")]
    pub memory: Option<u64>,
    /// The speed of a node's link, in megabits a second.
    #[serde(default, deserialize_with = "size::megabits")]
    pub link_mbit: Option<u32>,
    /// What a node's rebuilds may send in a second, and what they may receive.
    #[serde(default, deserialize_with = "size::rate")]
    pub rebuild_rate: Option<u64>,
    /// Where a node writes its services' logs, as in `--service-logs`.
    pub service_logs: Option<String>,
    /// The networks that a gateway delivers to, besides its own machine. By default, all.
    // Output for other networks is then left to other gateways; the gain was not measured. Off because only
    // the operator knows the routes. Set it if this gateway reaches only some clients. See
    // journal/decisions/defaults.md.
    pub clients: Option<Vec<Ipv4Net>>,
    /// The realm of those clients, in which an address means one machine.
    pub realm: Option<model::RealmName>,
    /// Unless a realm is named, `true` declares the shared one, and `false` one with the gateway's name.
    pub unique_clients: Option<bool>,
    /// Whether a gateway has routers send each block of addresses through one gateway. By default it does.
    pub blocks: Option<bool>,
}

impl MachineConfig {
    pub fn at(listen: SocketAddr) -> Self {
        Self {
            listen,
            data: None,
            rack: None,
            memory: None,
            link_mbit: None,
            rebuild_rate: None,
            service_logs: None,
            clients: None,
            realm: None,
            unique_clients: None,
            blocks: None,
        }
    }

    /// Whether a gateway would serve other machines, and not know which other gateways reach the same ones.
    pub fn lacks_realm(&self) -> bool {
        self.clients.as_ref().is_none_or(|it| !it.is_empty())
            && self.realm.is_none()
            && self.unique_clients.is_none()
    }
}

#[derive(Clone, Debug)]
pub struct Home(PathBuf);

impl Home {
    pub fn new(folder: impl AsRef<Path>) -> Result<Self> {
        let folder = folder.as_ref();
        Ok(Self(
            std::path::absolute(folder).with_context(|| format!("{folder:?} can't be a cluster's folder"))?,
        ))
    }

    /// `folder`, or else the user's own.
    pub fn or_default(folder: Option<PathBuf>) -> Result<Self> {
        let folder = folder.or_else(|| Some(std::env::home_dir()?.join(".understudy")));
        Self::new(folder.context("set UNDERSTUDY_HOME to the cluster's folder")?)
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn holds_a_cluster(&self) -> bool {
        // A folder that can't be looked into is not known to be empty.
        self.0.join(CLUSTER_FILE).try_exists().unwrap_or(true)
    }

    /// Makes a new cluster's authority, with an operator's credentials beside it.
    pub fn found(&self, cluster: &ClusterConfig) -> Result<()> {
        ensure!(
            !self.holds_a_cluster(),
            "{} already holds a cluster: set UNDERSTUDY_HOME to another folder",
            self.0.display()
        );
        create_private_folder(&self.0)?;
        let authority = Authority::open(&self.0.join(AUTHORITY_FOLDER))?;
        authority.issue(Identity::new(Role::Admin, "admin")?, &[])?.save(&self.credentials_folder())?;
        replace_file(&self.new_cluster_token(), b"")?;
        replace_file(&self.always_sealed(), b"")?;
        self.write(CLUSTER_FILE, cluster)
    }

    /// Only this file tells a new cluster's etcd from one that was wiped.
    pub fn new_cluster_token(&self) -> PathBuf {
        self.0.join(NEW_CLUSTER_FILE)
    }

    /// This file says that the cluster has never had a control daemon without the authority's key for specs.
    fn always_sealed(&self) -> PathBuf {
        self.0.join(AUTHORITY_FOLDER).join("always-sealed")
    }

    /// Fills `into` with all that one daemon or operator needs.
    pub fn issue(&self, holder: Identity, machine: Option<&MachineConfig>, into: &Home) -> Result<()> {
        let (cluster, revoked) = (self.cluster()?, Revoked::in_folder(&self.credentials_folder())?);
        ensure!(!revoked.contains(holder), "{holder} has been revoked for good: choose another name");
        let authority = self.authority()?;
        let addresses: Vec<IpAddr> = machine.iter().map(|machine| machine.listen.ip()).collect();
        create_private_folder(&into.0)?;
        authority.issue(holder, &addresses)?.save(&into.credentials_folder())?;
        into.take_spec_key(holder, &authority, self.always_sealed().exists())?;
        let list = Revoked::in_folder(&into.credentials_folder())?;
        list.extend(revoked.holders().into_iter().map(|holder| (holder, None)));
        list.save()?;
        into.write(CLUSTER_FILE, &cluster)?;
        machine.map_or(Ok(()), |machine| into.write(MACHINE_FILE, machine))
    }

    /// Gives `issued` a new key and certificate, and leaves its settings alone.
    pub fn renew(&self, issued: &Home) -> Result<Credentials> {
        let machine = issued.0.join(MACHINE_FILE).exists().then(|| issued.machine()).transpose()?;
        let addresses: Vec<IpAddr> = machine.iter().map(|machine| machine.listen.ip()).collect();
        let authority = self.authority()?;
        let renewed = authority.renew(&issued.credentials_folder(), &addresses);
        let renewed = renewed.with_context(|| format!("can't renew {}", issued.0.display()))?;
        issued.take_spec_key(renewed.identity(), &authority, self.always_sealed().exists()).map(|()| renewed)
    }

    /// Only control daemons read specs in etcd.
    fn take_spec_key(&self, holder: Identity, authority: &Authority, is_shared: bool) -> Result<()> {
        if holder.role() != Role::Control {
            return Ok(());
        }
        let path = self.credentials_folder().join(ISSUED_FILE);
        let mut ring = Keyring::load(&path).unwrap_or_default();
        ring.merge(Keyring::issued_by(authority, is_shared));
        ring.save(&path)
    }

    fn authority(&self) -> Result<Authority> {
        let folder = self.0.join(AUTHORITY_FOLDER);
        ensure!(
            folder.exists(),
            "{} has no authority: run this where `understudy init` was run",
            self.0.display()
        );
        Ok(Authority::open(&folder)?)
    }

    /// Where the folders for daemons and other operators are made by default.
    pub fn issued_folder(&self) -> PathBuf {
        self.0.join("issued")
    }

    /// Deletes the cluster's keys and settings, and nothing else in the folder.
    pub fn disband(&self) -> std::io::Result<()> {
        let folders = [self.0.join(AUTHORITY_FOLDER), self.credentials_folder(), self.cache_folder()];
        folders.iter().filter(|folder| folder.exists()).try_for_each(fs::remove_dir_all)?;
        if self.new_cluster_token().exists() {
            fs::remove_file(self.new_cluster_token())?;
        }
        if self.holds_a_cluster() { fs::remove_file(self.0.join(CLUSTER_FILE)) } else { Ok(()) }
    }

    pub fn cluster(&self) -> Result<ClusterConfig> {
        ensure!(
            self.holds_a_cluster(),
            "there is no cluster in {}: start one with `understudy dev up`, or set UNDERSTUDY_HOME to a cluster's folder",
            self.0.display()
        );
        let cluster: ClusterConfig = self.read(CLUSTER_FILE)?;
        ensure!(!cluster.etcd.is_empty(), "{CLUSTER_FILE} lists no etcd member: add their addresses");
        ensure!(!cluster.control.is_empty(), "{CLUSTER_FILE} lists no control daemon: add their addresses");
        let least = wire::tunnel::LEAST_MTU;
        ensure!(
            cluster.mtu.is_none_or(|it| it >= least),
            "the `mtu` in {CLUSTER_FILE} must be at least {least}"
        );
        Ok(cluster)
    }

    /// What an issued folder with these files would have. Nothing is written to a disk.
    pub fn in_files(files: &BTreeMap<String, String>) -> Result<(ClusterConfig, Credentials)> {
        let file = |name: &str| files.get(name).cloned().with_context(|| format!("{name} is missing"));
        let [authority, certificate, key] =
            [Credentials::AUTHORITY_FILE, Credentials::CERTIFICATE_FILE, Credentials::KEY_FILE]
                .map(|name| file(&format!("{CREDENTIALS_FOLDER}/{name}")));
        Ok((toml::from_str(&file(CLUSTER_FILE)?)?, Credentials::from_pem(authority?, certificate?, key?)?))
    }

    pub fn machine(&self) -> Result<MachineConfig> {
        self.read(MACHINE_FILE)
    }

    /// The holder's credentials, which must be for `role`.
    pub fn credentials(&self, role: Role) -> Result<Credentials> {
        let credentials = Credentials::load(&self.credentials_folder())?;
        ensure!(
            credentials.identity().role() == role,
            "{} belongs to {}: make a folder for this with `understudy issue {role}`, and set UNDERSTUDY_HOME to it",
            self.0.display(),
            credentials.identity()
        );
        Ok(credentials)
    }

    /// The daemon's disk folder, if no flag names another.
    pub fn data_folder(&self, machine: Option<&MachineConfig>) -> PathBuf {
        self.0.join(machine.and_then(|machine| machine.data.as_deref()).unwrap_or("data".as_ref()))
    }

    pub fn credentials_folder(&self) -> PathBuf {
        self.0.join(CREDENTIALS_FOLDER)
    }

    /// If there is a link of this name, the cluster is reached from the network namespace that it leads to.
    pub fn network_namespace(&self) -> PathBuf {
        self.0.join("netns")
    }

    /// For what can be fetched again.
    pub fn cache_folder(&self) -> PathBuf {
        self.0.join("cache")
    }

    fn read<T: DeserializeOwned>(&self, file: &str) -> Result<T> {
        let path = self.0.join(file);
        let text = fs::read_to_string(&path).with_context(|| {
            format!("can't read {}: check UNDERSTUDY_HOME, and run this as its owner", path.display())
        })?;
        toml::from_str(&text).with_context(|| format!("correct {}", path.display()))
    }

    fn write(&self, file: &str, value: &impl Serialize) -> Result<()> {
        replace_file(&self.0.join(file), toml::to_string(value)?.as_bytes())
    }
}

pub fn create_private_folder(folder: &Path) -> Result<()> {
    files::create_private_folder(folder)
        .with_context(|| format!("can't make the folder {}", folder.display()))
}

pub fn replace_file(path: &Path, contents: &[u8]) -> Result<()> {
    files::replace(path, contents).with_context(|| format!("can't write {}", path.display()))
}
