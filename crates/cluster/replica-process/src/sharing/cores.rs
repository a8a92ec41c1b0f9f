//! Which of the machine's cores a replica and its program may use.
//!
//! A heavy one keeps to half of them. Priorities would not do. A program and its supervisor wake each other on one
//! core, idle cores or not, so a light service needs cores that heavy ones stay off. And the lowest priority can
//! starve a replica into a failover, while half of the cores only slows it.
//!
//! A [home](super::home) is held by a lock on that core's folder in `/sys`. So it is nobody else's on the whole
//! machine, however many nodes share that, and ends with its process.

use std::fs::File;
use std::io;

use hosting::family;
use hosting::topology::{TOPOLOGY, first_sibling, heavy_half, light_half, list_of, set_of};
use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Place {
    #[default]
    Anywhere,
    Half,
    /// Only for the replica's own thread, and only if a core is free.
    Home,
}

#[derive(Default)]
pub(super) struct Cores {
    pub place: Place,
    /// Whether heavy replicas are keeping to their half. A home is then in the other.
    pub is_beside_heavy: bool,
    /// A thread that we never move. Its cores are those that the operator allows, also after a `taskset -a`.
    bystander: Option<Pid>,
    home: Option<(usize, File)>,
}

impl Cores {
    pub fn has_home(&self) -> bool {
        self.home.is_some()
    }

    pub fn move_to(&mut self, place: Place) -> io::Result<()> {
        let bystander = *self.bystander.insert(self.bystander.map_or_else(start_bystander, Ok)?);
        let usual = sched_getaffinity(Some(bystander))?;
        let moves_program = [self.place, place].contains(&Place::Half);
        self.place = place;
        let homes = if self.is_beside_heavy { light_half(&usual) } else { usual };
        if let Some((_, lock)) = self.home.take_if(|(core, _)| place != Place::Home || !homes.is_set(*core)) {
            // A child that has just been forked may have it open too.
            lock.unlock()?;
        }
        if place == Place::Home && self.home.is_none() {
            self.home = take_free_core(&homes);
        }
        let others = if place == Place::Half { heavy_half(&usual) } else { usual };
        let home = self.home.as_ref().map_or(others, |(core, _)| set_of(&[*core]));
        image::set_spare_cores(others);
        let own = rustix::process::getpid();
        // Threads and processes that start later inherit these.
        for member in family::members(own).take(if moves_program { usize::MAX } else { 1 }) {
            for thread in member.threads.into_iter().filter(|it| *it != bystander) {
                let cores = if thread == own { &home } else { &others };
                // It may have ended.
                let _ = sched_setaffinity(Some(thread), cores);
            }
        }
        Ok(())
    }
}

fn start_bystander() -> io::Result<Pid> {
    let (tell, told) = std::sync::mpsc::channel();
    shortage::spawn("bystander", move || {
        // The receiver is waiting.
        let _ = tell.send(rustix::thread::gettid());
        loop {
            std::thread::park();
        }
    })?;
    told.recv().map_err(io::Error::other)
}

/// Where Linux has put this thread, or else the next one. Whole physical cores go first.
fn take_free_core(usual: &CpuSet) -> Option<(usize, File)> {
    let (mut cpus, here) = (list_of(usual), sched_getcpu());
    cpus.sort_by_cached_key(|&cpu| (first_sibling(cpu).is_some_and(|first| first != cpu), cpu < here));
    cpus.into_iter().find_map(|cpu| {
        let folder = File::open(format!("{TOPOLOGY}/cpu{cpu}")).ok()?;
        folder.try_lock().is_ok().then_some((cpu, folder))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_core_is_the_home_of_one_at_a_time() {
        let cores = sched_getaffinity(None).unwrap();
        let homes = Vec::from_iter(std::iter::from_fn(|| take_free_core(&cores)).take(CpuSet::MAX_CPU));
        let taken = Vec::from_iter(homes.iter().map(|(core, _)| *core));
        assert!(!taken.is_empty() && list_of(&set_of(&taken)).len() == taken.len(), "{taken:?}");
        assert!(taken.iter().all(|core| cores.is_set(*core)));
    }
}
