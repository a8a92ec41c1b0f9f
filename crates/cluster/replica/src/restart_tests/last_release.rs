//! Disks that state version 1 has left during and after a recovery, which then began a timeline in the old group.

use super::*;
use crate::{Marker, Start, entry};

const RECOVERED: u64 = 9 << 24 | 1;

fn epoch(term: u64, index: u64) -> Entry {
    Entry::new(Position { term: Term(term), index }, Kind::Epoch, vec![7], index - 1)
}

fn old_log(last: u64) -> Vec<Entry> {
    [membership(1, 1, &[0, 1, 2], &[])].into_iter().chain((2..=last).map(|index| epoch(1, index))).collect()
}

/// n0 has gone on from three entries.
fn recovered_log(voters: &[usize], last: u64) -> Vec<Entry> {
    let new = [membership(RECOVERED, 4, voters, &[])]
        .into_iter()
        .chain((5..=last).map(|index| epoch(RECOVERED, index)));
    old_log(3).into_iter().chain(new).collect()
}

/// With its marker, and with word that n1's disk had nine entries of the first timeline if this one has.
fn stored_by(index: usize, entries: Vec<Entry>, term: u64, vote: Option<ReplicaId>) -> Saved {
    let (id, term, stored) = (seat(index).id, Term(term), entries.last().unwrap().position());
    let others =
        Vec::from_iter((stored == Position { term: Term(1), index: 9 }).then_some((seat(1), 0u64, 9u64)));
    let meta = entry::encode(&(term, vote, false, id.store(), others, None::<(Position, String)>));
    Saved { meta: Some(meta), entries, marker: Some(Marker { id, term, vote, stored }), ..Saved::default() }
}

#[test]
fn a_trial_ends_with_the_upgrade_and_the_old_group_goes_on_with_its_connections() {
    for founders_log in [old_log(3), recovered_log(&[0, 1, 2], 4)] {
        for followers_log in [old_log(3), recovered_log(&[0, 1, 2], 4)] {
            let mut group = Group::start(vec![
                stored_by(0, founders_log.clone(), RECOVERED, Some(seat(0).id)),
                stored_by(1, old_log(9), 1, None),
                stored_by(2, followers_log, RECOVERED, Some(ReplicaId::vacant(0))),
            ]);
            group.reboot(&[0, 1, 2]);
            assert!(group.is_serving() && group.starts_of_program.iter().all(|it| *it == Start::Resume));
            assert!(group.disks.iter().all(|disk| disk.entries.starts_with(&old_log(9))));
        }
    }
}

#[test]
fn a_trials_entry_does_not_come_back_under_a_ballot_that_was_saved_after_the_upgrade() {
    let disk = Saved { entries: recovered_log(&[0, 1, 2], 4), ..disk_with(&old_log(3)) };
    let group = Group::start(vec![disk, disk_with(&old_log(9)), disk_with(&old_log(9))]);
    assert!(group.is_serving() && group.disks[0].entries.starts_with(&old_log(9)));
}

#[test]
fn a_recovery_that_has_committed_resets_connections_only_if_it_has_no_epoch_yet() {
    for (last, start) in [(4, Start::Recovered), (5, Start::Resume)] {
        let disk = |index| stored_by(index, recovered_log(&[0, 1, 2], last), RECOVERED + 1, None);
        assert_eq!(Group::start((0..3).map(disk).collect()).starts_of_program, [start]);
    }
}

#[test]
fn a_copy_that_a_recovery_has_left_behind_is_kept_and_makes_no_recovered_disk_look_old() {
    let recovered = |index| stored_by(index, recovered_log(&[0, 1], 6), RECOVERED, None);
    let mut group = Group::start(vec![recovered(0), recovered(1), stored_by(2, old_log(9), 1, None)]);
    group.reboot(&[0, 1]);
    assert!(group.is_serving());
    assert_eq!((group.holding(2), &group.disks[2].entries), (Some(Holding::Forked), &old_log(9)));
}

#[test]
fn a_majority_that_a_recovery_has_left_behind_elects_nobody_once_it_knows_of_that_term() {
    let left_behind = |index, term| stored_by(index, old_log(9), term, None);
    for terms in [[RECOVERED, RECOVERED], [RECOVERED, 1], [1, RECOVERED]] {
        let mut group =
            Group::start(vec![Saved::default(), left_behind(1, terms[0]), left_behind(2, terms[1])]);
        (1..3).for_each(|index| group.restart_process(index));
        group.wait(Duration::from_secs(5));
        assert_eq!(group.starts_of_program, []);
    }
}
