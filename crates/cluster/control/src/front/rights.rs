//! Which keys and leases are a node's or a gateway's to use.

use wire::Identity;

use crate::reporting::machine_of;
use crate::store::{LARGEST_REPORTS, keys};

const LARGEST_NODE: usize = 16 << 10;
const LARGEST_ADDRESS: usize = 128;
/// The part of a lease's id that is drawn by lot. The rest stands for its holder.
const LEASE_LOT: i64 = 0xff;

pub struct Rights {
    /// Prefixes.
    readable: Vec<String>,
    /// Keys that others write about it.
    told: Vec<String>,
    /// Keys, each with the size of its largest value.
    own: Vec<(String, usize)>,
    first_lease: i64,
}

impl Rights {
    pub fn of(holder: Identity) -> Self {
        let for_all =
            [keys::SERVICES.0, keys::ROSTER.0, keys::REMOVED.0, keys::REVOKED.0, keys::VERSIONS, keys::ECHO];
        let (mut readable, mut own) = (Vec::new(), Vec::new());
        if let Some(node) = holder.node() {
            readable.extend([keys::GATEWAYS.0.to_owned(), keys::assignments(node)]);
            own.extend([(keys::NODES.key(node), LARGEST_NODE), (keys::REPORTS.key(node), LARGEST_REPORTS)]);
        } else if let Some(gateway) = holder.gateway() {
            readable.extend([keys::OFFERED.0, keys::REMEMBERED.0, keys::VACATED.0].map(String::from));
            own.push((keys::GATEWAYS.key(gateway), LARGEST_ADDRESS));
        }
        if let Some(machine) = machine_of(holder) {
            readable.extend(for_all.map(String::from));
            own.extend(keys::said_by(machine).map(|key| (key, LARGEST_REPORTS)));
        }
        let told = Vec::from_iter(holder.node().into_iter().flat_map(keys::leave_of));
        let hash = blake3::hash(holder.dns_name().as_bytes());
        let hash = i64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash is longer"));
        Self { readable, told, own, first_lease: hash & i64::MAX & !LEASE_LOT }
    }

    /// One key if `end` is empty, and otherwise nothing but a whole folder.
    pub fn may_read(&self, key: &[u8], end: &[u8]) -> bool {
        let is_readable = self.readable.iter().any(|prefix| key.starts_with(prefix.as_bytes()));
        if end.is_empty() {
            return is_readable || self.owns(key) || self.told.iter().any(|told| told.as_bytes() == key);
        }
        // `0` is the byte after `/`.
        is_readable && key.strip_suffix(b"/").is_some_and(|folder| end.strip_suffix(b"0") == Some(folder))
    }

    pub fn owns(&self, key: &[u8]) -> bool {
        self.largest_value(key).is_some()
    }

    /// `None` if the key is not the holder's to write.
    pub fn largest_value(&self, key: &[u8]) -> Option<usize> {
        self.own.iter().find(|(own, _)| own.as_bytes() == key).map(|(_, largest)| *largest)
    }

    /// Its id says whose it is to every member's front, and nobody can hold more than a few.
    pub fn new_lease(&self) -> i64 {
        self.first_lease | rand::random_range(1..=LEASE_LOT)
    }

    pub fn holds_lease(&self, lease: i64) -> bool {
        lease & !LEASE_LOT == self.first_lease
    }
}
