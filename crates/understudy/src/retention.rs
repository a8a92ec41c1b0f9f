//! Which backups `backup --keep` deletes.

use std::time::{Duration, SystemTime};

use control::client::Particulars;
use control::home::ClusterId;
use control::time::Time;
use wire::ServiceId;

use crate::lineage::{Listed, is_same_service};

/// Runs that get ever shorter must not fill the folder. The longest ones count.
const MOST_FAILED_RUNS: usize = 8;

/// Of the backups under one name, those that can go now that the one of `saved` is there. Only those that are known to be
/// of `cluster` count, and a namesake's are another service's. The last that has the program running is the only way back to
/// its memory.
///
/// Two sites with one authority pass for one cluster. So the service that a restore has gone on from counts only if it is
/// among those that this site has `removed`.
pub fn superfluous(
    mut all: Vec<Listed>,
    (cluster, removed): (ClusterId, &[ServiceId]),
    saved: SystemTime,
    keep: usize,
) -> Vec<SystemTime> {
    all.retain(|(_, it)| it.cluster == Some(cluster));
    let (mut own, mut others): (Vec<_>, Vec<_>) = all.into_iter().partition(|(time, _)| *time == saved);
    for next in 0.. {
        let Some(known) = own.get(next) else { break };
        let related = Vec::from_iter(others.extract_if(.., |other| is_of_one_service(known, other, removed)));
        own.extend(related);
    }
    own.sort_by_key(|(time, _)| std::cmp::Reverse(*time));
    let last_running = own.iter().position(|(_, it)| !it.is_stopped && it.has_ended == Some(false));
    let may_be_last_running = |place: usize, it: &Particulars| {
        !it.is_stopped && it.has_ended != Some(true) && last_running.is_none_or(|last| place <= last)
    };
    let before_failures = before_failures(&own);
    let (kept, older): (Vec<_>, Vec<_>) = own.iter().enumerate().partition(|(place, (_, it))| {
        *place < keep || before_failures.contains(place) || may_be_last_running(*place, it)
    });
    // Only the one that it was restored from shows that those which followed it are its own.
    let is_link = |(time, it): &Listed| {
        kept.iter().any(|(_, (_, new))| new.restored_from == Some(Time::from(*time)))
            && kept.iter().any(|(_, (_, old))| old.id == it.id)
    };
    older.into_iter().filter(|(_, it)| !is_link(it)).map(|(_, (time, _))| *time).collect()
}

/// The places of the last backups of runs that have failed, among a service's from the latest on.
///
/// A program may fail any time after each start, so no age shows that a run is sound. The last backup of the run that
/// an operator began stays, and so does that of a later run until another has lasted as long.
fn before_failures(own: &[Listed]) -> Vec<usize> {
    let all = own.iter().map(|(_, it)| it).enumerate();
    let (mut places, mut later_restarts, mut longest) = (Vec::new(), 0, Duration::ZERO);
    for (place, it) in all.filter(|(_, it)| !it.is_stopped && it.has_ended != Some(true)) {
        if it.restarts < later_restarts && (it.restarts == 0 || it.age > longest) {
            places.push(place);
        }
        // One whose primary said nothing has no age, and must not stand for its run.
        if it.has_ended.is_some() || it.restarts == 0 {
            (later_restarts, longest) = (it.restarts, longest.max(it.age));
        }
    }
    places.split_off(places.len().saturating_sub(MOST_FAILED_RUNS))
}

/// Within one cluster, a restore continues the service that it replaces.
fn is_of_one_service((_, known): &Listed, (time, other): &Listed, removed: &[ServiceId]) -> bool {
    is_same_service(known, other)
        || known.restored_from == Some(Time::from(*time)) && removed.contains(&other.id)
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;
    use crate::lineage::tests::{EAST, WEST, at, listed};

    /// The backups are of the seconds 1, 2 and so on.
    fn pruned(keep: usize, backups: &[Value]) -> Vec<u64> {
        pruned_after_removal_of(&[1, 2].map(ServiceId), keep, backups)
    }

    fn pruned_after_removal_of(removed: &[ServiceId], keep: usize, backups: &[Value]) -> Vec<u64> {
        let gone =
            superfluous(listed(backups), (EAST.parse().unwrap(), removed), at(backups.len() as u64), keep);
        (1..=backups.len() as u64).filter(|second| gone.contains(&at(*second))).collect()
    }

    #[test]
    fn the_backups_of_the_cluster_that_a_service_was_restored_from_stay() {
        let (original, drill) =
            (json!({ "id": 1, "cluster": WEST }), json!({ "id": 2, "restored_from": 1000 }));
        assert_eq!(pruned(1, &[original.clone(), original, drill.clone(), drill]), [3]);
    }

    #[test]
    fn the_backups_of_another_site_that_has_the_same_authority_stay() {
        let (original, drill) = (json!({ "id": 1 }), json!({ "id": 2, "restored_from": 1000 }));
        assert_eq!(pruned_after_removal_of(&[], 1, &[original.clone(), original, drill.clone(), drill]), [3]);
    }

    #[test]
    fn a_backup_that_names_no_cluster_goes_only_if_it_is_of_the_very_same_service() {
        let old = |id, created| json!({ "id": id, "created": created, "cluster": null });
        let new = json!({ "id": 3, "created": 9, "restored_from": 1000 });
        assert_eq!(pruned(1, &[old(1, 5), old(1, 5), old(2, 8), old(3, 8), old(3, 9), new]), [3, 4, 5]);
    }

    #[test]
    fn backups_that_do_not_say_whether_the_program_ran_stay_until_a_later_one_has_it_running() {
        let [old, running, ended] =
            [None, Some(false), Some(true)].map(|it| json!({ "id": 1, "has_ended": it }));
        assert!(pruned(1, &[old.clone(), old.clone(), ended]).is_empty());
        assert_eq!(pruned(1, &[old.clone(), old, running]), [1, 2]);
    }

    #[test]
    fn the_last_backup_before_a_slow_loop_of_restarts_stays() {
        let backups = [0, 0, 1, 2, 2].map(|restarts| json!({ "id": 1, "restarts": restarts }));
        assert_eq!(pruned(1, &backups[..4]), [1, 3]);
        assert_eq!(pruned(1, &backups), [1, 3, 4]);
    }

    /// Prunes after each backup, and gives the restarts and the age of those that are left.
    fn left_of(runs: impl IntoIterator<Item = (u32, u64)>) -> Vec<(u32, u64)> {
        let mut left = Vec::new();
        for run in runs {
            left.push(run);
            let backup =
                |&(restarts, age)| json!({ "id": 1, "restarts": restarts, "age": Duration::from_secs(age) });
            let gone = pruned(1, &Vec::from_iter(left.iter().map(backup)));
            left = (1..).zip(left).filter(|(second, _)| !gone.contains(second)).map(|(_, it)| it).collect();
        }
        left
    }

    #[test]
    fn the_last_backup_of_a_restarted_run_stays_until_another_has_lasted_as_long() {
        let runs = [(0, 2), (1, 500), (1, 900), (2, 40), (2, 80), (3, 40), (3, 80), (3, 900)];
        assert_eq!(left_of(runs[..7].to_vec()), [(0, 2), (1, 900), (3, 80)]);
        assert_eq!(left_of(runs), [(0, 2), (3, 900)]);
        assert_eq!(left_of(runs.into_iter().chain([(0, 1), (0, 2)])), [(0, 2)]);
        assert_eq!(left_of((0..50).map(|run| (run, 100 - u64::from(run)))).len(), MOST_FAILED_RUNS + 1);
    }

    #[test]
    fn a_namesakes_backups_stay() {
        let (old, new) = (json!({ "id": 1 }), json!({ "id": 2, "created": 9 }));
        assert_eq!(pruned(1, &[old.clone(), old, new.clone(), new]), [3]);
    }

    #[test]
    fn a_service_stays_the_same_through_recoveries_and_restores() {
        let [first, recovered] = [1, 2].map(|id| json!({ "id": id, "created": 5 }));
        let restored = json!({ "id": 3, "created": 9, "restored_from": 1000 });
        assert_eq!(pruned(2, &[first.clone(), first, recovered, restored.clone(), restored]), [1, 2, 3]);
    }

    #[test]
    fn the_one_that_it_was_restored_from_goes_with_the_last_that_followed_it() {
        let (old, new) = (json!({ "id": 1 }), json!({ "id": 2, "restored_from": 1000 }));
        assert_eq!(pruned(2, &[old.clone(), old.clone(), old.clone(), new.clone()]), [2]);
        assert_eq!(pruned(2, &[old.clone(), old, new.clone(), new]), [1, 2]);
    }

    #[test]
    fn the_last_backup_of_the_running_program_stays() {
        for state in ["is_stopped", "has_ended"] {
            let (running, ended) = (json!({ "id": 1 }), json!({ "id": 1, state: true }));
            assert_eq!(pruned(1, &[running.clone(), running.clone(), ended.clone(), ended.clone()]), [1, 3]);
            assert_eq!(pruned(1, &[running.clone(), ended, running]), [1, 2]);
        }
    }
}
