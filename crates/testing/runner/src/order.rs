//! Which job starts next.

use std::cmp::Reverse;

use runner::{Disk, Needs, Room, Share};

use crate::jobs::Job;

/// Those that are hard to place come first, while the machine is empty, and then the longest.
pub fn sort(waiting: &mut [Job]) {
    waiting.sort_by_key(|Job { needs, seconds, .. }| {
        Reverse((needs.disk == Disk::Whole, needs.cores.max(Needs::CLUSTER.cores), *seconds as u64))
    });
}

/// The first job that has room, and is not expected to delay the first of all. Each share in `running` comes with
/// the seconds for which it is still expected to be held.
pub fn next(waiting: &[Job], room: &Room, mut running: Vec<(f64, &Share)>) -> Option<usize> {
    let first = waiting.first()?.needs;
    if room.has(first) {
        return Some(0);
    }
    running.sort_by(|one, other| one.0.total_cmp(&other.0));
    let mut later = room.clone();
    let (wait, _) = running.into_iter().find(|(_, share)| {
        later.give_back(share);
        later.has(first)
    })?;
    later.take(first);
    waiting.iter().position(|job| room.has(job.needs) && (job.seconds <= wait || later.has(job.needs)))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn job(seconds: f64, cores: usize, memory_gib: u64, disk: Disk) -> Job {
        let (name, executable, arguments, folder) = Default::default();
        Job { name, needs: Needs { cores, memory_gib, disk }, seconds, executable, arguments, folder }
    }

    /// On 8 cores with 20 GiB.
    fn next_beside(running: Job, waiting: &[Job]) -> Option<usize> {
        let mut room = Room::new((0..8).collect(), 20);
        let share = room.take(running.needs).unwrap();
        next(waiting, &room, vec![(running.seconds, &share)])
    }

    #[test]
    fn cores_that_a_wide_job_waits_for_go_only_to_one_that_ends_in_time() {
        let [wide, long, short] = [(5.0, 32), (11.0, 4), (9.0, 4)].map(|it| job(it.0, it.1, 1, Disk::Memory));
        assert_eq!(next_beside(job(10.0, 4, 1, Disk::Memory), &[wide, long, short]), Some(2));
    }

    #[test]
    fn a_job_waits_for_memory_though_cores_are_free() {
        let waiting = [job(50.0, 2, 6, Disk::Memory), job(50.0, 2, 5, Disk::Memory)];
        assert_eq!(next_beside(job(10.0, 2, 15, Disk::Memory), &waiting), Some(1));
    }

    #[test]
    fn a_job_that_has_the_whole_disk_runs_only_beside_those_that_leave_it_alone() {
        let waiting = [Disk::Whole, Disk::Shared, Disk::Memory].map(|disk| job(1.0, 2, 1, disk));
        let beside = |disk| next_beside(job(10.0, 2, 1, disk), &waiting).unwrap();
        assert_eq!([Disk::Whole, Disk::Shared, Disk::Memory].map(beside), [2, 1, 0]);
    }
}
