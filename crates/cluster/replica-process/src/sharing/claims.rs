//! A busy primary *claims* a core for each round, so that rounds run one after another and each to its end.
//!
//! Left to Linux, rounds that meet on a core take turns there and all end late, while another core may be idle. A round
//! that waits to begin loses less, since the input that comes meanwhile joins it. See `journal/claims-on-cores.md`.
//!
//! A claim is a lock on the core's folder in `/sys`. So it holds for the whole machine, however many nodes share that,
//! and ends with its process. Nobody waits long for one.
//!
//! The core that a primary has last claimed is its [home](super::home), which it tries first. So with cores enough
//! each keeps its own.

use std::fs::File;

use hosting::topology::{TOPOLOGY, first_sibling, list_of, set_of};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

/// Each try is a system call, and on a large machine a further one would seldom find the only free core.
const MOST_TRIED: usize = 16;

struct Core {
    number: usize,
    folder: File,
}

pub(super) struct Claims {
    /// What they were made [`among`](Self::among).
    sets: [CpuSet; 2],
    /// Those that are preferred, and the rest.
    groups: [Vec<Core>; 2],
    /// Where the last search ended in each group.
    searched: [usize; 2],
    /// A group, and a place in it.
    held: Option<(usize, usize)>,
    pub home: Option<usize>,
}

impl Claims {
    pub fn among(allowed: CpuSet, preferred: CpuSet) -> Self {
        let open =
            |number| Some(Core { number, folder: File::open(format!("{TOPOLOGY}/cpu{number}")).ok()? });
        let mut numbers = list_of(&allowed);
        // Whole physical cores go first.
        numbers.sort_by_cached_key(|&cpu| first_sibling(cpu).is_some_and(|first| first != cpu));
        let cores = numbers.into_iter().filter_map(open);
        let groups = cores.partition(|core| preferred.is_set(core.number)).into();
        Self { sets: [allowed, preferred], groups, searched: [0; 2], held: None, home: None }
    }

    pub fn are_among(&self, allowed: CpuSet, preferred: CpuSet) -> bool {
        self.sets == [allowed, preferred]
    }

    /// Claims its home, or else binds this thread to another core. If others have them all, it has no home, so that
    /// Linux can spread the rounds that go without a claim.
    pub fn claim(&mut self) -> bool {
        // With no folders to lock, there is nothing to wait for.
        if self.held.is_some() || self.groups.iter().all(Vec::is_empty) {
            return true;
        }
        let here = self.home.unwrap_or_else(sched_getcpu);
        self.held = (0..self.groups.len()).find_map(|group| Some((group, self.lock_one(group, here)?)));
        let home = self.held.map(|(group, place)| self.groups[group][place].number);
        if std::mem::replace(&mut self.home, home) != home {
            // If the operator has just taken that core away, the round runs where it is.
            _ = sched_setaffinity(None, &home.map_or(self.sets[0], |core| set_of(&[core])));
        }
        home.is_some()
    }

    fn lock_one(&mut self, group: usize, here: usize) -> Option<usize> {
        let (cores, searched) = (&self.groups[group], &mut self.searched[group]);
        let own = cores.iter().position(|core| core.number == here);
        let next = |_| {
            *searched = (*searched + 1) % cores.len();
            *searched
        };
        let others = (0..cores.len().min(MOST_TRIED)).map(next).filter(|place| Some(*place) != own);
        own.into_iter().chain(others).find(|place| cores[*place].folder.try_lock().is_ok())
    }

    pub fn release(&mut self) {
        if let Some((group, place)) = self.held.take() {
            // That fails only for a file that isn't open.
            _ = self.groups[group][place].folder.unlock();
        }
    }
}

impl Drop for Claims {
    /// A child that has just been forked may have the folder open too.
    fn drop(&mut self) {
        self.release();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The machine's own folders may be claimed by a cluster beside this test.
    fn primaries(count: usize, cores: &[usize], preferred: usize) -> Vec<Claims> {
        let folders = Vec::from_iter(cores.iter().map(|_| tempfile::tempdir().unwrap()));
        let open = |(number, folder): (&usize, &tempfile::TempDir)| Core {
            number: *number,
            folder: File::open(folder.path()).unwrap(),
        };
        let primary = |_| {
            let mut first = Vec::from_iter(cores.iter().zip(&folders).map(open));
            let rest = first.split_off(preferred);
            Claims {
                sets: [set_of(cores); 2],
                groups: [first, rest],
                searched: [0; 2],
                held: None,
                home: None,
            }
        };
        (0..count).map(primary).collect()
    }

    fn claimed(claims: &mut Claims) -> Option<usize> {
        claims.claim();
        claims.held.map(|(group, place)| claims.groups[group][place].number)
    }

    #[test]
    fn a_core_has_one_round_at_a_time_and_the_preferred_go_first() {
        let mut primaries = primaries(4, &[1000, 1001, 1002], 1);
        assert_eq!(
            Vec::from_iter(primaries.iter_mut().map(claimed)),
            [Some(1000), Some(1002), Some(1001), None]
        );
        assert!(primaries[0].claim() && !primaries[3].claim());
        primaries[1].release();
        assert_eq!(claimed(&mut primaries[3]), Some(1002));
        assert!(!primaries[1].claim() && primaries[1].home.is_none());
        primaries.remove(0);
        assert_eq!(claimed(&mut primaries[0]), Some(1000));
    }

    #[test]
    fn each_search_of_a_large_machine_goes_on_from_the_last() {
        let cores = Vec::from_iter(900..900 + 3 * MOST_TRIED);
        let mut primaries = primaries(cores.len() + 1, &cores, cores.len());
        let finds = Vec::from_iter(primaries.iter_mut().map(|it| (0..3).any(|_| it.claim())));
        assert_eq!(finds.iter().position(|finds| !finds), Some(cores.len()));
    }

    #[test]
    fn with_cores_enough_each_keeps_its_home() {
        let mut primaries = primaries(3, &[1000, 1001, 1002], 3);
        let homes = Vec::from_iter(primaries.iter_mut().map(claimed));
        primaries.iter_mut().for_each(Claims::release);
        for (primary, home) in primaries.iter_mut().zip(homes).rev() {
            assert_eq!(claimed(primary), home);
            primary.release();
        }
    }
}
