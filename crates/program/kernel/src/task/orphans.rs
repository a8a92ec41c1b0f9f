//! Process groups that lose the last parent that could have continued them. See _exit(2).

use std::collections::BTreeSet;

use abi::{SigInfo, Signal};

use super::{Life, Pid, Process};
use crate::Kernel;

impl Kernel {
    /// Whether its parent is in its session, and outside its group.
    fn is_controlled(&self, process: &Process) -> bool {
        let parent = self.tasks.processes.get(&process.parent);
        parent.is_some_and(|parent| parent.session == process.session && parent.group != process.group)
    }

    pub(crate) fn is_orphaned(&self, group: Pid) -> bool {
        let is_member =
            |process: &&Process| process.group == group && !matches!(process.life, Life::Zombie(_));
        !self.tasks.processes.values().filter(is_member).any(|process| self.is_controlled(process))
    }

    /// The groups that the end of this process may leave as orphans.
    pub(super) fn groups_tied_by(&self, pid: Pid) -> BTreeSet<Pid> {
        let family = self.tasks.children_of(pid).chain([pid]).map(|pid| &self.tasks.processes[pid]);
        family.filter(|process| self.is_controlled(process)).map(|process| process.group).collect()
    }

    /// Hangs up on those of them that are orphans now and have a stopped member, which would else wait for ever.
    /// A process in quarantine stays as it is.
    pub(super) fn hang_up_on_orphans(&mut self, groups: BTreeSet<Pid>) {
        if groups.is_empty() {
            return;
        }
        let is_member = |(pid, process): &(&Pid, &Process)| {
            groups.contains(&process.group)
                && !matches!(process.life, Life::Zombie(_))
                && !self.tasks.quarantined.contains_key(pid)
        };
        let members = Vec::from_iter(self.tasks.processes.iter().filter(is_member));
        let stopped = members.iter().filter(|(_, process)| process.life == Life::Stopped);
        let mut orphans = BTreeSet::from_iter(stopped.map(|(_, process)| process.group));
        for (_, process) in members.iter().filter(|(_, process)| self.is_controlled(process)) {
            orphans.remove(&process.group);
        }
        let told = members.iter().filter(|(_, process)| orphans.contains(&process.group));
        for pid in Vec::from_iter(told.map(|&(&pid, _)| pid)) {
            self.signal_process(pid, SigInfo::from_kernel(Signal::SIGHUP));
            self.signal_process(pid, SigInfo::from_kernel(Signal::SIGCONT));
        }
    }
}
