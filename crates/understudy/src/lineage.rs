//! Which cluster made each backup of a name, and whether they are one history or a fork.

use std::collections::BTreeMap;
use std::time::SystemTime;

use anyhow::Result;
use control::client::Particulars;
use control::home::ClusterId;
use control::time::Time;
use vault::Vault;
use wire::ServiceName;

pub type Listed = (SystemTime, Particulars);

/// Those that can be read, the oldest first.
pub fn readable(vault: &Vault, name: ServiceName) -> Result<Vec<Listed>> {
    let read = |time| Some((time, vault.about(name, time).ok()?));
    let mut all = Vec::from_iter(vault.times(name)?.into_iter().filter_map(read));
    infer_clusters(&mut all);
    Ok(all)
}

/// A recovery gives a service a new id, and `reclaim` a new time of creation. Neither passes to another cluster, since
/// a restore replaces both.
pub fn is_same_service(one: &Particulars, other: &Particulars) -> bool {
    one.id == other.id || one.created.is_some() && one.created == other.created
}

/// Backups before 0.4 name no cluster. Each gets that of any other backup of the [same service](is_same_service).
pub fn infer_clusters(all: &mut [Listed]) {
    loop {
        let by_id = BTreeMap::from_iter(all.iter().filter_map(|(_, it)| Some((it.id, it.cluster?))));
        let by_creation = BTreeMap::from_iter(all.iter().filter_map(|(_, it)| it.created.zip(it.cluster)));
        let mut has_found = false;
        for (_, it) in all.iter_mut().filter(|(_, it)| it.cluster.is_none()) {
            it.cluster = by_id.get(&it.id).or_else(|| by_creation.get(&it.created?)).copied();
            has_found |= it.cluster.is_some();
        }
        if !has_found {
            return;
        }
    }
}

/// The last of `all` that may be wanted in the place of `latest`, by an operator of the cluster `own`.
///
/// Nothing in a folder tells a drill from a takeover. So every other cluster's backup is a rival, unless the operator has
/// restored this cluster's service from that backup or a later one, and now only takes it back `in_place`.
pub fn rival<'a>(
    all: &[&'a Listed],
    (time, latest): &Listed,
    own: ClusterId,
    in_place: bool,
) -> Option<&'a Listed> {
    let is_own = latest.cluster == Some(own);
    let kin = all
        .iter()
        .filter(|(_, it)| if is_own { it.cluster == Some(own) } else { is_same_service(it, latest) });
    let chosen = kin.filter_map(|(_, it)| it.restored_from).max();
    let is_given_up = |time: &SystemTime| is_own && in_place && Some(Time::from(*time)) <= chosen;
    let first = all.iter().find(|(_, it)| is_same_service(it, latest)).map_or(*time, |(first, _)| *first);
    let began = latest.created.unwrap_or(first.into());
    all.iter().copied().rfind(|(time, other)| match other.cluster {
        // One cluster never has two services of one name at once. And a restore may have been from anywhere.
        None if is_own || latest.cluster.is_none() => {
            !is_same_service(other, latest)
                && (Time::from(*time) > began || chosen.is_some() && !is_given_up(time))
        }
        cluster => cluster != latest.cluster && !is_given_up(time),
    })
}

#[cfg(test)]
pub mod tests {
    use std::time::Duration;

    use serde_json::{Value, json};

    use super::*;

    pub const EAST: &str = "00000000000000ea";
    pub const WEST: &str = "00000000000000e3";

    pub fn at(second: u64) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_secs(second)
    }

    /// The backups are of the seconds 1, 2 and so on, and east's unless they say otherwise.
    pub fn listed(backups: &[Value]) -> Vec<Listed> {
        let mut all = Vec::from_iter((1..).zip(backups).map(|(second, fields)| {
            let mut all = json!({
                "address": "10.200.0.1", "reserve": 0, "is_stopped": false, "has_ended": false, "cluster": EAST,
            });
            all.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
            all.as_object_mut().unwrap().retain(|_, it| !it.is_null());
            (at(second), serde_json::from_value(all).unwrap())
        }));
        infer_clusters(&mut all);
        all
    }

    fn forks_at(own: &str, backups: &[&Value]) -> bool {
        forks(own, true, backups)
    }

    fn forks(own: &str, in_place: bool, backups: &[&Value]) -> bool {
        let all = listed(&Vec::from_iter(backups.iter().copied().cloned()));
        rival(&Vec::from_iter(&all), all.last().unwrap(), own.parse().unwrap(), in_place).is_some()
    }

    #[test]
    fn a_drill_does_not_stand_for_the_service_that_it_was_restored_from() {
        for cluster in [Some(EAST), None] {
            let east = &json!({ "id": 1, "cluster": cluster });
            let drill =
                |cluster| json!({ "id": 2, "cluster": cluster, "created": 2500, "restored_from": 1000 });
            assert!(forks(WEST, false, &[east, &drill(Some(WEST))]));
            assert!(!forks(WEST, true, &[east, &drill(Some(WEST))]));
            assert!(forks(WEST, true, &[east, east, &drill(Some(WEST))]));
            assert!(forks("0000000000000003", false, &[east, east, &drill(None)]));
        }
    }

    #[test]
    fn a_service_that_another_cluster_has_restored_is_a_fork_whichever_was_saved_last() {
        let (east, west) = (&json!({ "id": 1 }), &json!({ "id": 2, "cluster": WEST, "restored_from": 1000 }));
        for own in [EAST, WEST, "0000000000000003"] {
            assert!(!forks_at(own, &[east, east]));
            assert!(forks_at(own, &[east, east, west]) && forks_at(own, &[east, west, east]));
            assert_eq!(forks_at(own, &[east, west, west]), own != WEST);
        }
    }

    #[test]
    fn a_fork_ends_for_the_cluster_that_has_gone_back_to_a_later_backup() {
        let (east, west) = (&json!({ "id": 1 }), &json!({ "id": 2, "cluster": WEST, "restored_from": 1000 }));
        let (restored, reclaimed) = (&json!({ "id": 3, "restored_from": 3000 }), &json!({ "id": 3 }));
        assert!(!forks_at(EAST, &[east, west, east, restored, reclaimed]));
        assert!(forks_at(EAST, &[east, west, east, west, restored]));
    }

    #[test]
    fn backups_that_name_no_cluster_fork_if_two_services_ran_at_once() {
        let old = |id, created| json!({ "id": id, "created": created, "cluster": null });
        let (first, recovered, second) = (&old(1, 500), &old(2, 500), &old(3, 2500));
        assert!(!forks_at(EAST, &[first, recovered, second, second]));
        assert!(forks_at(EAST, &[first, first, first, second]));
        assert!(forks_at(EAST, &[first, first, second, recovered]));
        assert!(forks_at(EAST, &[first, first, &json!({ "id": 3, "created": 2500, "cluster": WEST })]));
    }
}
