//! A machine's cores, memory and disk, and who may have how much of them.

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Needs {
    pub cores: usize,
    /// With what is on its disk, if that is in memory.
    pub memory_gib: u64,
    pub disk: Disk,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Disk {
    /// It leaves the machine's disk alone.
    Memory,
    /// It uses the machine's disk, and doesn't mind others.
    Shared,
    /// It has the machine's disk to itself.
    Whole,
}

impl Needs {
    /// What most tests with a cluster have.
    pub const CLUSTER: Self = Self { cores: 4, memory_gib: 6, disk: Disk::Memory };
    /// The least for one that judges a wait.
    pub const TIMED: Self = Self { cores: 3, ..Self::CLUSTER };

    /// Enough for either.
    pub fn or(self, other: Self) -> Self {
        let (cores, memory_gib) = (self.cores.max(other.cores), self.memory_gib.max(other.memory_gib));
        Self { cores, memory_gib, disk: self.disk.max(other.disk) }
    }

    /// What needs more than a machine has gets all of it.
    pub fn within(self, machine: Self) -> Self {
        let (cores, memory_gib) = (self.cores.min(machine.cores), self.memory_gib.min(machine.memory_gib));
        Self { cores, memory_gib, disk: self.disk }
    }
}

/// What is free.
#[derive(Clone)]
pub struct Room {
    machine: Needs,
    cores: Vec<usize>,
    memory_gib: u64,
    disk_users: Vec<Disk>,
}

/// What one test holds.
#[derive(Clone)]
pub struct Share {
    pub given: Needs,
    pub cores: Vec<usize>,
}

impl Room {
    /// The cores that the calling thread may use, and most of the memory.
    pub fn of_this_machine() -> Self {
        let (allowed, system) = (sched_getaffinity(None).expect("it exists"), rustix::system::sysinfo());
        let cores = (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core));
        Self::new(cores.collect(), (system.totalram * u64::from(system.mem_unit) / 8 * 7) >> 30)
    }

    pub fn new(cores: Vec<usize>, memory_gib: u64) -> Self {
        let machine = Needs { cores: cores.len(), memory_gib, disk: Disk::Whole };
        Self { machine, cores, memory_gib, disk_users: Vec::new() }
    }

    pub fn machine(&self) -> Needs {
        self.machine
    }

    pub fn free_cores(&self) -> &[usize] {
        &self.cores
    }

    pub fn has(&self, needs: Needs) -> bool {
        let Needs { cores, memory_gib, disk } = needs.within(self.machine);
        let clashes = |other: &Disk| disk.max(*other) == Disk::Whole && disk.min(*other) != Disk::Memory;
        cores <= self.cores.len() && memory_gib <= self.memory_gib && !self.disk_users.iter().any(clashes)
    }

    pub fn take(&mut self, needs: Needs) -> Option<Share> {
        let given = self.has(needs).then(|| needs.within(self.machine))?;
        self.memory_gib -= given.memory_gib;
        self.disk_users.push(given.disk);
        Some(Share { given, cores: self.cores.drain(..given.cores).collect() })
    }

    pub fn give_back(&mut self, share: &Share) {
        self.memory_gib += share.given.memory_gib;
        let user = self.disk_users.iter().position(|it| *it == share.given.disk);
        self.disk_users.swap_remove(user.expect("the share was taken here"));
        self.cores.extend(&share.cores);
        // Neighbours are likelier to share a cache.
        self.cores.sort_unstable();
    }
}

/// Confines the calling thread, with every thread and process that it starts from now on.
pub fn confine(cores: &[usize]) {
    sched_setaffinity(None, &set_of(cores)).expect("these cores were allowed before");
}

pub fn set_of(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|core| set.set(*core));
    set
}
