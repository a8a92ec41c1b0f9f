//! What one node carries, and whether it can take more.

use model::bounds::MOST_FIGURE;
use rustc_hash::FxHashMap;
use wire::{NodeId, ServiceId};

use super::{MOST_REPLICAS, Need, Obstacle};
use crate::fleet::{Fleet, Node, Service};
use crate::health::Health;

/// What a replica costs beyond its image: its process, its log, and epochs in flight.
pub const REPLICA_OVERHEAD: u64 = 64 << 20;
/// A sandbox is ended once it holds twice its limit and this much more.
const BEYOND_LIMITS: u64 = 1 << 30;

/// A backup is taken to use this fraction of what its primary does.
const BACKUPS_SHARE: u64 = 8;
/// Beyond this percentage of a node's cores, bursts queue. A primary is moved only to a node that stays below the
/// second, so that it is not moved back.
const HOT_PERCENT: u64 = 75;
const COOL_PERCENT: u64 = 60;

/// What to set aside for one replica, in bytes.
#[derive(Clone, Copy)]
pub struct Demand {
    pub memory: u64,
    /// What the primary takes beyond that, for the copies of pages that it keeps writing or that its processes share.
    pub primarys_memory: u64,
    pub disk: u64,
    /// What a whole copy has to carry.
    pub copied: u64,
    /// What its primary uses, in thousandths of a core.
    pub millicores: u64,
}

impl Demand {
    /// By what its nodes report, as far as its limits let that be true: one node's word counts on three.
    pub fn of(service: &Service, health: &Health) -> Self {
        let (memory, disk) = service.history.highest_limits.unwrap_or((u64::MAX, u64::MAX));
        let most = |limit: u64| limit.saturating_mul(2).saturating_add(BEYOND_LIMITS);
        let (memory, files) = (health.memory().min(most(memory)), health.disk().min(most(disk)));
        let each = Self::for_use(service.reserve, memory, files);
        let as_primary = memory + health.duplicates().min(most(memory)) + REPLICA_OVERHEAD;
        Self {
            millicores: health.millicores(),
            primarys_memory: as_primary.saturating_sub(each.memory),
            ..each
        }
    }

    /// Memory is what it uses and a quarter more, or else its reservation. The disk holds its files, with as much
    /// slack, and two checkpoints of its memory and a log of half that size.
    pub fn for_use(reserve: u64, memory: u64, files: u64) -> Self {
        Self {
            millicores: 0,
            primarys_memory: 0,
            memory: reserve.min(2 * MOST_FIGURE).max(memory + memory / 4 + REPLICA_OVERHEAD),
            disk: files + files / 4 + memory / 2 * 5 + REPLICA_OVERHEAD,
            copied: memory + files,
        }
    }
}

pub struct Load<'a> {
    pub id: NodeId,
    pub node: &'a Node,
    /// A number that stands for its rack.
    pub rack: usize,
    pub alive: bool,
    /// Others stand in for it, and it will soon be either back or down.
    pub is_absent: bool,
    /// A replica on it can't save, or has lately failed to catch up. It gets only what has nowhere else to go.
    pub is_doubted: bool,
    pub draining: bool,
    /// It keeps its replicas, and takes no more.
    pub cordoned: bool,
    pub memory: u64,
    /// The part of that which replicas on their way out will give back.
    pub leaving_memory: u64,
    disk: u64,
    /// The bytes of the copies that are on their way to it.
    pub incoming: u64,
    pub millicores: u64,
    pub replicas: i32,
    pub primaries: i32,
    /// How many services it shares with each other node.
    partners: FxHashMap<NodeId, i32>,
}

impl<'a> Load<'a> {
    pub fn new(fleet: &Fleet, id: NodeId, node: &'a Node, rack: usize) -> Self {
        let (alive, draining) = (fleet.is_alive(id), fleet.draining.contains(&id));
        Self {
            id,
            node,
            rack,
            alive,
            is_absent: false,
            is_doubted: false,
            draining,
            cordoned: fleet.cordoned.contains(&id) || fleet.maintained.contains_key(&id),
            memory: 0,
            leaving_memory: 0,
            disk: 0,
            incoming: 0,
            millicores: 0,
            replicas: 0,
            primaries: 0,
            partners: FxHashMap::default(),
        }
    }

    pub fn is_open(&self) -> bool {
        self.alive && !self.draining && !self.cordoned && !self.node.disk_hangs && !self.node.has_expired
    }

    /// Whether it has an earlier copy of the service, and so would be sent only what has changed.
    pub fn keeps(&self, service: ServiceId) -> bool {
        self.node.kept.contains_key(&service)
    }

    pub fn is_overfull(&self) -> bool {
        self.memory > self.node.memory || self.node.disk.is_some_and(|room| self.disk > room)
    }

    /// In thousandths of a core.
    pub fn capacity(&self) -> u64 {
        u64::from(self.node.cores) * 1000
    }

    pub fn is_hot(&self) -> bool {
        self.millicores * 100 > self.capacity() * HOT_PERCENT
    }

    /// Whether its services' use is known, and leaves it cores to spare.
    pub fn is_at_ease(&self) -> bool {
        self.millicores > 0 && self.millicores * 100 <= self.capacity() * COOL_PERCENT
    }

    /// Whether it could become the primary of a service that uses this much.
    pub fn stays_cool(&self, millicores: u64) -> bool {
        millicores == 0 || (self.millicores + millicores) * 100 <= self.capacity() * COOL_PERCENT
    }

    /// Whether it could at all, if only for a while.
    pub fn has_cores_for(&self, millicores: u64) -> bool {
        millicores == 0 || self.millicores + millicores <= self.capacity()
    }

    /// Makes a backup a primary, or with a `sign` of -1 a primary a backup.
    pub fn count_primary(&mut self, millicores: u64, sign: i32) {
        self.primaries += sign;
        self.count_cpu(millicores, true, sign);
        self.count_cpu(millicores, false, -sign);
    }

    /// `millicores` is what the service's primary uses.
    pub fn count_cpu(&mut self, millicores: u64, is_primary: bool, sign: i32) {
        let own = if is_primary { millicores } else { millicores / BACKUPS_SHARE };
        self.millicores = self.millicores.saturating_add_signed(i64::from(sign) * own as i64);
    }

    pub fn room(&self) -> u64 {
        self.node.memory.saturating_sub(self.memory)
    }

    /// Whether the replica could come here, if this much memory were given back.
    pub fn fits_without(&self, freed: u64, need: Need) -> bool {
        let demand = Demand { memory: need.demand.memory.saturating_sub(freed), ..need.demand };
        self.obstacle(Need { demand, ..need }).is_none()
    }

    /// Whether it saves the AVX-512 registers in this layout, if one is needed.
    pub fn has(&self, layout: Option<&str>) -> bool {
        layout.is_none_or(|it| self.node.has(it))
    }

    pub fn obstacle(&self, need: Need) -> Option<Obstacle> {
        if need.beside.contains(&self.id) || need.instead_of == Some(self.id) {
            Some(Obstacle::Member)
        } else if !self.alive || self.node.is_stopping {
            Some(Obstacle::Down)
        } else if self.draining {
            Some(Obstacle::Draining)
        } else if self.cordoned {
            Some(Obstacle::Cordoned)
        } else if self.node.disk_hangs {
            Some(Obstacle::HungDisk)
        } else if self.node.has_expired {
            Some(Obstacle::Expired)
        } else if self.replicas >= MOST_REPLICAS as i32 {
            Some(Obstacle::Full)
        } else if self.memory.saturating_add(need.demand.memory) > self.node.memory {
            Some(Obstacle::Memory)
        } else if self.node.disk_is_full
            || self.node.disk.is_some_and(|room| self.disk.saturating_add(need.demand.disk) > room)
        {
            Some(Obstacle::Disk)
        } else if !self.node.has_all(need.cpu) || !self.has(need.zmm_layout) {
            Some(Obstacle::LesserCpu)
        } else if !self.node.can_show(need.cpu) {
            Some(Obstacle::RicherCpu)
        } else if !self.node.versions.reads(need.state_version) {
            Some(Obstacle::Version)
        } else {
            None
        }
    }

    pub fn partners(&self) -> impl ExactSizeIterator<Item = &NodeId> {
        self.partners.keys()
    }

    pub fn shared_with(&self, nodes: &[NodeId]) -> i32 {
        nodes.iter().filter_map(|node| self.partners.get(node)).sum()
    }

    /// Breaks ties differently for each service, so that equal nodes don't pair up by name.
    pub fn lot(&self, service: ServiceId) -> u64 {
        xxhash_rust::xxh3::xxh3_64_with_seed(self.id.as_str().as_bytes(), service.0)
    }

    pub fn count_member(&mut self, members: &[NodeId], is_primary: bool, sign: i32) {
        self.replicas += sign;
        self.primaries += sign * i32::from(is_primary);
        for partner in members.iter().filter(|it| **it != self.id) {
            let shared = self.partners.entry(*partner).or_default();
            *shared += sign;
            if *shared == 0 {
                self.partners.remove(partner);
            }
        }
    }

    pub fn count_demand(&mut self, demand: Demand, sign: i32) {
        self.memory = self.memory.saturating_add_signed(i64::from(sign) * demand.memory as i64);
        self.disk = self.disk.saturating_add_signed(i64::from(sign) * demand.disk as i64);
    }
}
