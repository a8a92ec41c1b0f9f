//! Where things are in etcd. Values are JSON.
//!
//! Control daemons watch all of `fleet/`. A gateway watches `fleet/services/`, and a node only
//! `fleet/gateways/`, `fleet/roster/` and its own assignments. Both watch the roll call. What they may read and write is in `front/rights.rs`.

use std::fmt::Display;

use wire::{NodeId, ServiceId};

use crate::fleet::SpecDigest;

pub const FLEET: &str = "understudy/fleet/";
/// Written with every change to services and drains, each of which is guarded by its revision: so no
/// decision is ever carried out against another plan than the one it was made from.
pub const PLAN: &str = "understudy/fleet/plan";
/// The elected control daemon's name, under its lease.
pub const CONTROLLER: &str = "understudy/fleet/controller";

/// Written by a control daemon that has begun to watch, which is up to date once it sees this come back.
/// It is also a roll call, which gateways answer in [`PRESENT`], and nodes by writing their reports again.
/// It is named as a folder, so that they can watch it.
pub const ECHO: &str = "understudy/fleet/echo/";

pub const NODES: Folder = Folder("understudy/fleet/nodes/");
/// Each node's reports, under its lease.
pub const REPORTS: Folder = Folder("understudy/fleet/reports/");
pub const DRAINS: Folder = Folder("understudy/fleet/drains/");
pub const GATEWAYS: Folder = Folder("understudy/fleet/gateways/");
/// The services that each gateway routes to, and that etcd has lacked since it last connected.
pub const UNLISTED: Folder = Folder("understudy/fleet/unlisted/");
/// Under its lease, each gateway's word that this list is up to date, with the revision up to which its table is.
pub const PRESENT: Folder = Folder("understudy/fleet/present/");
/// The addresses of removed services, by their ids, until every gateway has heard of the removal.
pub const VACATED: Folder = Folder("understudy/fleet/vacated/");
/// The address of each service, by its id. Every node keeps a copy.
pub const ROSTER: Folder = Folder("understudy/fleet/roster/");
/// What each node's copy had, when it last connected, that etcd lacked.
pub const REMEMBERED: Folder = Folder("understudy/fleet/remembered/");
/// By id.
pub const SERVICES: Folder = Folder("understudy/fleet/services/");
/// By address: routes to services that etcd has lost. They come in the same watch as the records, and in order.
pub const PROVISIONAL: Folder = Folder("understudy/fleet/services/provisional/");
/// The ids of services that were removed. A replica is deleted only on such evidence, and never because
/// a record is missing: etcd may have been wiped, or restored from a backup.
pub const REMOVED: Folder = Folder("understudy/removed/");
/// The same evidence for gateways that were forgotten or revoked. It counts only while one is not listed.
pub const FORGOTTEN: Folder = Folder("understudy/removed/gateways/");

/// The holders whose certificates no longer count, by their DNS names.
pub const REVOKED: Folder = Folder("understudy/revoked/");

/// By their tokens' ids.
pub const INVITATIONS: Folder = Folder("understudy/invitations/");

/// Those of the control daemon that connected last.
pub const VERSIONS: &str = "understudy/versions";
pub const ASSIGNMENTS: &str = "understudy/assignments/";
pub const SPECS: &str = "understudy/specs/";

/// Keys that differ only in a name at the end.
pub struct Folder(pub &'static str);

impl Folder {
    pub fn key(&self, name: impl Display) -> String {
        format!("{}{name}", self.0)
    }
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
