//! Which backups `backup --keep` deletes.

use std::time::SystemTime;

use control::client::Particulars;
use control::time::Time;

pub type Listed = (SystemTime, Particulars);

/// Of the backups under one name, those that can go now that the one of `saved` is there. A namesake's are another
/// service's. And the last that has the program running is the only way back to its memory.
pub fn superfluous(all: Vec<Listed>, saved: SystemTime, keep: usize) -> Vec<SystemTime> {
    let (mut own, mut others): (Vec<_>, Vec<_>) = all.into_iter().partition(|(time, _)| *time == saved);
    for next in 0.. {
        let Some(known) = own.get(next) else { break };
        let related = Vec::from_iter(others.extract_if(.., |other| is_of_one_service(known, other)));
        own.extend(related);
    }
    own.sort_by_key(|(time, _)| std::cmp::Reverse(*time));
    let last_running = own.iter().position(|(_, it)| !it.is_stopped && it.has_ended == Some(false));
    let may_be_last_running = |place: usize, it: &Particulars| {
        !it.is_stopped && it.has_ended != Some(true) && last_running.is_none_or(|last| place <= last)
    };
    // A program may fail a long time after each start. So one stays too that follows no restart.
    let is_steady = |place: &usize| {
        let (it, before) = (&own[*place].1, own.get(place + 1));
        !it.is_stopped
            && it.has_ended != Some(true)
            && before.is_none_or(|(_, old)| it.restarts <= old.restarts)
    };
    let last_steady = (0..own.len()).find(is_steady);
    let (kept, older): (Vec<_>, Vec<_>) = own.iter().enumerate().partition(|(place, (_, it))| {
        *place < keep || Some(*place) == last_steady || may_be_last_running(*place, it)
    });
    // Only the one that it was restored from shows that those which followed it are its own.
    let is_link = |(time, it): &Listed| {
        kept.iter().any(|(_, (_, new))| new.restored_from == Some(Time::from(*time)))
            && kept.iter().any(|(_, (_, old))| old.id == it.id)
    };
    older.into_iter().filter(|(_, it)| !is_link(it)).map(|(_, (time, _))| *time).collect()
}

/// A recovery gives a service a new id, and a restore a new time of creation as well.
fn is_of_one_service((_, known): &Listed, (time, other): &Listed) -> bool {
    known.id == other.id
        || known.created.is_some() && known.created == other.created
        || known.restored_from == Some(Time::from(*time))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use serde_json::{Value, json};

    use super::*;

    /// The backups are of the seconds 1, 2 and so on.
    fn pruned(keep: usize, backups: &[Value]) -> Vec<u64> {
        let time = |second| SystemTime::UNIX_EPOCH + Duration::from_secs(second);
        let listed = (1..).zip(backups).map(|(second, fields)| {
            let mut all =
                json!({ "address": "10.200.0.1", "reserve": 0, "is_stopped": false, "has_ended": false });
            all.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
            all.as_object_mut().unwrap().retain(|_, it| !it.is_null());
            (time(second), serde_json::from_value(all).unwrap())
        });
        let gone = superfluous(listed.collect(), time(backups.len() as u64), keep);
        (1..=backups.len() as u64).filter(|second| gone.contains(&time(*second))).collect()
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
        assert_eq!(pruned(1, &backups), [1, 2, 3, 4]);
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
