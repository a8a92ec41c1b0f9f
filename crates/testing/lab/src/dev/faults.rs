//! What can be done to a local cluster's machines, links and disks.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use control::home::replace_file;
use serde::{Deserialize, Serialize};

use super::boot::for_each_at_once;
use super::cgroup::allow_missing;
use super::switch::Cut;
use super::unevenness::{Severity, Unevenness};
use super::{Lab, Machine, Target};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Action {
    /// Cut the power: no goodbye reaches anyone, and writes that were not synced are lost
    Kill,
    /// Start again, after a power cut if it is running
    Restart,
    /// Restart with an empty disk
    Wipe,
    /// Freeze every process
    Pause,
    /// Wake them
    Resume,
    /// Drop all packets to and from each target. The machines of a rack still reach each other
    Isolate,
    /// Take a share of its time, as a crowded host does
    Slow,
    /// Delay, reorder and repeat the packets that it sends
    Delay,
    /// End every cut, loss, slowness and delay that touches the target
    Heal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskFault {
    /// Each sync takes this many milliseconds longer.
    Slow(u32),
    Full,
    /// Each sync fails, after some of its sectors have landed.
    Failing,
}

impl Lab {
    /// Strikes all targets at the same moment, and returns when the fault is in force.
    pub fn fault(&self, action: Action, targets: &[Target]) -> Result<()> {
        self.fault_of(Severity::default(), action, targets)
    }

    pub fn fault_of(&self, severity: Severity, action: Action, targets: &[Target]) -> Result<()> {
        let machines = Vec::from_iter(self.machines_of(targets)?);
        let _lock = self.lock()?;
        let make_uneven = |how| {
            machines.iter().try_for_each(|machine| self.network(*machine).map(drop))?;
            for_each_at_once(&machines, |machine| self.make_uneven(machine, how, severity))
        };
        match action {
            Action::Kill => self.cut_power(&machines),
            Action::Restart => self.cut_power(&machines).and_then(|()| self.power_on(&machines)),
            Action::Wipe => {
                self.cut_power(&machines)?;
                self.wipe(&machines)?;
                self.power_on(&machines)
            }
            Action::Pause => {
                self.set_frozen(&machines, true)?;
                machines.iter().try_for_each(|machine| self.cgroup.child(machine).wait_until_frozen())
            }
            Action::Resume => self.set_frozen(&machines, false),
            Action::Isolate => self.isolate(targets),
            Action::Slow => make_uneven(Unevenness::Slow),
            Action::Delay => make_uneven(Unevenness::Delay),
            Action::Heal => {
                self.make_even(&machines)?;
                self.change_cuts(|cuts| cuts.iter_mut().for_each(|cut| cut.heal(&machines)))
            }
        }
    }

    /// Drops a share of the packets that go from some machines to others, in that direction only.
    pub fn drop_packets(&self, from: &[Target], to: &[Target], percent: u8) -> Result<()> {
        let cut = Cut::Loss { from: self.machines_of(from)?, to: self.machines_of(to)?, percent };
        let _lock = self.lock()?;
        self.change_cuts(|cuts| cuts.push(cut))
    }

    /// Undoes [`Lab::drop_packets`] between the same targets, and leaves other cuts alone.
    pub fn stop_dropping_packets(&self, from: &[Target], to: &[Target]) -> Result<()> {
        let ends = (self.machines_of(from)?, self.machines_of(to)?);
        let is_meant =
            |cut: &Cut| matches!(cut, Cut::Loss { from, to, .. } if (from, to) == (&ends.0, &ends.1));
        let _lock = self.lock()?;
        self.change_cuts(|cuts| cuts.retain(|cut| !is_meant(cut)))
    }

    /// Cuts two sides off from each other. Both still reach everyone else.
    pub fn partition(&self, one: &[Target], other: &[Target]) -> Result<()> {
        self.drop_packets(one, other, 100).and_then(|()| self.drop_packets(other, one, 100))
    }

    pub fn heal_all(&self) -> Result<()> {
        let _lock = self.lock()?;
        self.make_even(&self.layout().machines())?;
        self.change_cuts(Vec::clear)
    }

    /// Copies a machine's disk as it is at one moment, for [`Lab::restart_from_old_disk`].
    pub fn save_disk(&self, machine: Machine) -> Result<()> {
        let _lock = self.lock()?;
        let cgroup = self.cgroup.child(machine);
        let was_paused = cgroup.is_frozen();
        cgroup.set_frozen(true)?;
        let copied = cgroup
            .wait_until_frozen()
            .and_then(|()| copy_folder(&self.disk(machine), &self.old_disk(machine)));
        cgroup.set_frozen(was_paused).and(copied)
    }

    /// Ends a node's daemon and its replicas, and starts it again, on a machine that keeps its memory.
    /// `meanwhile` may change its disk.
    pub fn restart_daemon(&self, machine: Machine, meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
        let _lock = self.lock()?;
        self.stop_processes(&[machine])?;
        meanwhile()?;
        self.power_on(&[machine])
    }

    pub fn restart_from_old_disk(&self, machine: Machine) -> Result<()> {
        let _lock = self.lock()?;
        self.cut_power(&[machine])?;
        self.roll_back_disk(machine)?;
        self.power_on(&[machine])
    }

    /// Gives a machine that is off the disk that was saved.
    pub fn roll_back_disk(&self, machine: Machine) -> Result<()> {
        copy_folder(&self.old_disk(machine), &self.disk(machine))
    }

    /// Flips a few bits in about half of the files of a machine that is off.
    pub fn damage_disk(&self, machine: Machine) -> Result<()> {
        damage(&self.disk(machine))
    }

    /// Breaks a node's disk, or with `None` mends it.
    pub fn set_disk_fault(&self, machine: Machine, fault: Option<DiskFault>) -> Result<()> {
        let text = match fault {
            None => String::new(),
            Some(DiskFault::Slow(millis)) => format!("slow {millis}"),
            Some(DiskFault::Full) => "full".into(),
            Some(DiskFault::Failing) => "failing".into(),
        };
        Ok(fs::write(self.disk_fault_file(machine), text)?)
    }

    /// The file that switches the faults of a node's disk: see [`faulty_disk`].
    pub fn disk_fault_file(&self, machine: Machine) -> PathBuf {
        self.folder(machine).join("disk-faults")
    }

    /// Marks an etcd member whose disk was wiped while the others kept theirs.
    pub(super) fn rejoin_marker(&self, machine: Machine) -> PathBuf {
        self.folder(machine).join("rejoin")
    }

    fn cut_power(&self, machines: &[Machine]) -> Result<()> {
        self.stop_processes(machines)?;
        Ok(machines
            .iter()
            .try_for_each(|machine| allow_missing(fs::remove_dir_all(self.markers(*machine))))?)
    }

    fn stop_processes(&self, machines: &[Machine]) -> Result<()> {
        // Frozen first, so that all stop at once; unplugged next, so that the resets of their dying
        // sockets go nowhere.
        self.set_frozen(machines, true)?;
        self.switch()?.unplug(machines)?;
        self.make_even(machines)?;
        for_each_at_once(machines, |machine| self.cgroup.child(machine).destroy())
    }

    fn power_on(&self, machines: &[Machine]) -> Result<()> {
        let switch = self.switch()?;
        for_each_at_once(machines, |machine| self.boot(&switch, machine))
    }

    fn wipe(&self, machines: &[Machine]) -> Result<()> {
        let etcd = self.layout().resolve(Target::Etcd)?;
        let etcd_survives = etcd.iter().any(|member| !machines.contains(member));
        for &machine in machines {
            allow_missing(fs::remove_dir_all(self.disk(machine)))?;
            allow_missing(fs::remove_file(self.rejoin_marker(machine)))?;
            if etcd_survives && etcd.contains(&machine) {
                fs::write(self.rejoin_marker(machine), "")?;
            }
        }
        Ok(())
    }

    fn set_frozen(&self, machines: &[Machine], frozen: bool) -> Result<()> {
        machines.iter().try_for_each(|machine| self.cgroup.child(machine).set_frozen(frozen))
    }

    fn isolate(&self, targets: &[Target]) -> Result<()> {
        let mut islands = Vec::new();
        for &target in targets {
            let machines = self.machines_of(&[target])?;
            match target {
                Target::Rack(_) => islands.push(machines),
                _ => islands.extend(machines.into_iter().map(|machine| BTreeSet::from([machine]))),
            }
        }
        self.change_cuts(|cuts| cuts.extend(islands.into_iter().map(Cut::Island)))
    }

    fn change_cuts(&self, change: impl FnOnce(&mut Vec<Cut>)) -> Result<()> {
        let file = self.state_folder().join("cuts.json");
        let mut cuts = fs::read(&file).map_or(Ok(Vec::new()), |bytes| serde_json::from_slice(&bytes))?;
        change(&mut cuts);
        cuts.retain(|cut| !cut.is_empty());
        self.switch()?.enforce(&cuts)?;
        replace_file(&file, &serde_json::to_vec(&cuts)?)
    }

    fn machines_of(&self, targets: &[Target]) -> Result<BTreeSet<Machine>> {
        let machines: Result<Vec<_>> = targets.iter().map(|target| self.layout().resolve(*target)).collect();
        Ok(machines?.into_iter().flatten().collect())
    }

    fn old_disk(&self, machine: Machine) -> PathBuf {
        self.folder(machine).join("old-data")
    }
}

fn damage(path: &Path) -> Result<()> {
    const FLIPS: usize = 8;
    let about = fs::symlink_metadata(path)?;
    if about.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| damage(&entry?.path()));
    }
    if about.is_file() && about.len() > 0 && rand::random() {
        let (file, mut byte) = (fs::File::options().read(true).write(true).open(path)?, [0]);
        for offset in (0..FLIPS).map(|_| rand::random_range(0..about.len())) {
            file.read_exact_at(&mut byte, offset)?;
            file.write_all_at(&[byte[0] ^ 1 << rand::random_range(0..8)], offset)?;
        }
    }
    Ok(())
}

fn copy_folder(from: &Path, to: &Path) -> Result<()> {
    ensure!(from.exists(), "there is no {}", from.display());
    allow_missing(fs::remove_dir_all(to))?;
    ensure!(
        Command::new("cp").arg("-a").args([from, to]).status()?.success(),
        "can't copy {}",
        from.display()
    );
    Ok(())
}
