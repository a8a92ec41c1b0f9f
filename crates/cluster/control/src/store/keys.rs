//! Where things are in etcd.
//!
//! Control daemons watch all of `fleet/`. A gateway watches all records, and a node only the gateways, the roster, and
//! its own assignments, drain and maintenance. Both watch the roll call. What they may read and write is in `front/rights.rs`.

use std::fmt::Display;

use records::Machine;
use wire::{NodeId, ServiceId};

use crate::fleet::SpecDigest;

pub const FLEET: &str = "understudy/fleet/";
/// Written with every change to services and drains, each of which is guarded by its revision: so no
/// decision is ever carried out against another plan than the one it was made from.
pub const PLAN: &str = "understudy/fleet/plan";
/// The elected control daemon's name, under its lease.
pub const CONTROLLER: &str = "understudy/fleet/controller";

/// Written by a control daemon that has begun to watch, which is up to date once it sees this come back.
/// It is also a roll call, which gateways answer in [`SAVED`], and nodes by writing their reports again.
/// It is named as a folder, so that they can watch it.
pub const ECHO: &str = "understudy/fleet/echo/";

/// Written again and again with the id of each command that waits for a founding or a recovery.
pub const COMMAND: &str = "understudy/fleet/command";

pub const NODES: Folder = Folder("understudy/fleet/nodes/");
/// Each node's reports, under its lease.
pub const REPORTS: Folder = Folder("understudy/fleet/reports/");
pub const DRAINS: Folder = Folder("understudy/fleet/drains/");
/// The further networks that services' addresses may lie in.
pub const NETWORKS: Folder = Folder("understudy/fleet/networks/");
/// The last backup of each service, by its name.
pub const BACKUPS: Folder = Folder("understudy/fleet/backups/");
/// By name.
pub const ARCHIVES: Folder = Folder("understudy/fleet/archives/");
/// By standby site: the names that it has taken over.
pub const TAKEN: Folder = Folder("understudy/fleet/taken/");
/// The standbys, by name.
pub const SITES: Folder = Folder("understudy/fleet/sites/");
/// The [ledgers](crate::sites::Ledger) of what this cluster has taken over.
pub const TAKEOVERS: Folder = Folder("understudy/fleet/takeovers/");
/// By archive: the names and addresses of the other sites' services that it keeps copies of.
pub const ORIGINS: Folder = Folder("understudy/fleet/origins/");
/// By id: the [removed services](crate::sites::Parting) that a standby could still take over.
pub const PARTINGS: Folder = Folder("understudy/fleet/partings/");
pub const CORDONS: Folder = Folder("understudy/fleet/cordons/");
pub const MAINTENANCE: Folder = Folder("understudy/fleet/maintenance/");
pub const GATEWAYS: Folder = Folder("understudy/fleet/gateways/");
/// The addresses of removed services, by their ids, until every gateway has saved the tombstone.
pub const VACATED: Folder = Folder("understudy/fleet/vacated/");
/// Each service's claim, as of its last change of state, until another replaces it at its address. Every node keeps a copy.
pub const ROSTER: Folder = Folder("understudy/fleet/roster/");
/// The claims that each node holds and etcd lacks.
pub const REMEMBERED: Folder = Folder("understudy/fleet/remembered/");
/// The same of each gateway.
pub const UNLISTED: Folder = Folder("understudy/fleet/unlisted/");
/// By machine: some of those records in whole, with their signatures.
pub const OFFERED: Folder = Folder("understudy/fleet/offered/");
/// By machine, under its lease: the digests of the suspensions and tombstones that it has saved.
pub const SAVED: Folder = Folder("understudy/fleet/saved/");
/// By id.
pub const SERVICES: Folder = Folder("understudy/fleet/services/");
/// The ids of services that were removed. A replica is deleted only on such evidence, and never because
/// a record is missing: etcd may have been wiped, or restored from a backup.
pub const REMOVED: Folder = Folder("understudy/removed/");
/// The same evidence for gateways that were forgotten or revoked. It counts only while one is not listed.
pub const FORGOTTEN: Folder = Folder("understudy/removed/gateways/");

/// The holders whose certificates no longer count, by their DNS names.
pub const REVOKED: Folder = Folder("understudy/revoked/");

/// Batches of events, by the time of the last in each.
pub const EVENTS: Folder = Folder("understudy/events/");

/// By standby site: the id of the file in which it keeps its marks.
pub const MARKS: Folder = Folder("understudy/marks/");

/// By their tokens' ids.
pub const INVITATIONS: Folder = Folder("understudy/invitations/");

/// Those of the control daemon that connected last.
pub const VERSIONS: &str = "understudy/versions";
pub const ASSIGNMENTS: &str = "understudy/assignments/";
/// By digest, and [sealed](crate::keyring).
pub const SPECS: &str = "understudy/specs/";
/// By name. They lie among the specs, and so are sealed anew with those.
pub const SECRETS: Folder = Folder("understudy/specs/secrets/");
/// It is there while some member may still have a revision of a spec from before that was sealed.
pub const PURGE_DUE: &str = "understudy/purge-due";

/// Keys that differ only in a name at the end.
pub struct Folder(pub &'static str);

impl Folder {
    pub fn key(&self, name: impl Display) -> String {
        format!("{}{name}", self.0)
    }
}

pub fn remembered(by: Machine) -> String {
    match by {
        Machine::Gateway(gateway) => UNLISTED.key(gateway),
        Machine::Node(node) => REMEMBERED.key(node),
    }
}

/// All that a machine says about records.
pub fn said_by(machine: Machine) -> [String; 3] {
    [remembered(machine), OFFERED.key(machine), SAVED.key(machine)]
}

/// The prefix of a node's copies of the services that it holds.
pub fn assignments(node: NodeId) -> String {
    format!("{ASSIGNMENTS}{node}/")
}

pub fn assignment(node: NodeId, service: ServiceId) -> String {
    format!("{}{service}", assignments(node))
}

pub fn spec(digest: &SpecDigest) -> String {
    format!("{SPECS}{}", digest.0)
}

/// While either of these exists, the node is to lead nothing.
pub fn leave_of(node: NodeId) -> [String; 2] {
    [DRAINS.key(node), MAINTENANCE.key(node)]
}
