//! Scripts for a group of three on a perfect network. Faults at random are the simulator's part.

use std::collections::VecDeque;
use std::time::Duration;

use budget::settings::{applying, batches};
use replica::{
    Action, Config, Desired, Epoch, Holding, Input, Limits, Message, Refusal, Replica, ReplicaId, Role,
    Saved, Status, SyncId,
};
use state::Moment;
use wire::traffic::{Inbound, InboundBody, Stamp};
use wire::witness::{Position, Proof, Record};
use wire::{Durability, NodeId, ServiceId, Term};

struct Group {
    now: Moment,
    replicas: Vec<Replica>,
    /// Neither hears nor is heard.
    cut_off: [bool; 3],
    /// For a disk that is stuck, the last sync that it was asked for.
    stuck_disks: [Option<SyncId>; 3],
    slow_disks: [SlowDisk; 3],
    /// How late all that each sends is, and what is on its way.
    lateness: [Duration; 3],
    late: VecDeque<(Moment, usize, Input)>,
    /// Whether the test, and not the group, says when a copy is done.
    slow_copies: bool,
    /// The source of each copy.
    copied_from: Vec<NodeId>,
    messages: usize,
    /// Of the entries that were sent to each.
    fed_bytes: [usize; 3],
    /// The same for those that each has handed to its disk.
    logged_bytes: [usize; 3],
    settled: u64,
}

#[derive(Default)]
struct SlowDisk {
    per_entry: Duration,
    per_sync: Duration,
    busy_until: Moment,
    syncs: VecDeque<(Moment, SyncId)>,
}

fn node(index: usize) -> NodeId {
    format!("n{index}").parse().unwrap()
}

fn start(now: Moment, index: usize, id: ReplicaId, durability: Durability) -> Replica {
    let limits = Limits { uncommitted: 10_000, ..Limits::default() };
    let secret = replica::Secret([index as u8; 32]);
    let config = Config { service: ServiceId(1), node: node(index), id, secret, durability, limits };
    let mut replica = Replica::new(now, config, Saved::default()).unwrap();
    let members = (0..3).map(node).collect();
    replica.handle(now, Input::Desired(Desired { generation: 1, members, preferred_primary: None }));
    replica
}

impl Group {
    fn new(durability: Durability) -> Self {
        let mut group = Self::unfounded(durability);
        group.replicas[0].create(group.now).unwrap();
        group.wait(Duration::from_secs(1));
        assert_eq!(group.replicas[0].status().current_voters(), 3);
        group
    }

    fn unfounded(durability: Durability) -> Self {
        let now = Moment::default();
        let replicas =
            (0..3).map(|index| start(now, index, ReplicaId::new(index as u64), durability)).collect();
        Self {
            now,
            replicas,
            cut_off: [false; 3],
            stuck_disks: [None; 3],
            slow_disks: Default::default(),
            lateness: Default::default(),
            late: VecDeque::new(),
            slow_copies: false,
            copied_from: Vec::new(),
            messages: 0,
            fed_bytes: [0; 3],
            logged_bytes: [0; 3],
            settled: 0,
        }
    }

    /// Delivers everything that needs no time to pass.
    fn run(&mut self) {
        let mut inputs = VecDeque::new();
        loop {
            let mut copies = Vec::new();
            for (index, replica) in self.replicas.iter_mut().enumerate() {
                let disk = &mut self.slow_disks[index];
                while let Some(action) = replica.poll(self.now) {
                    match (action, &mut self.stuck_disks[index]) {
                        (Action::Send { to, message }, _) => {
                            self.messages += 1;
                            // A newcomer that never comes.
                            if to == node(3) {
                                continue;
                            }
                            let to = (0..3).find(|other| node(*other) == to).unwrap();
                            let message = Message::decode(message.encode().concat().into()).unwrap();
                            self.fed_bytes[to] +=
                                message.entries().iter().map(|it| it.bytes.len()).sum::<usize>();
                            if !self.cut_off[index] && !self.cut_off[to] {
                                let arrival = self.now + self.lateness[index];
                                let place = self.late.partition_point(|(at, ..)| *at <= arrival);
                                self.late
                                    .insert(place, (arrival, to, Input::Peer { from: node(index), message }));
                            }
                        }
                        (Action::Sync(id), Some(last)) => *last = id,
                        (Action::Sync(id), None) => {
                            disk.syncs.push_back((disk.busy_until.max(self.now + disk.per_sync), id))
                        }
                        (Action::Append(entry), _) => {
                            self.logged_bytes[index] += entry.bytes.len();
                            disk.busy_until = disk.busy_until.max(self.now) + disk.per_entry
                        }
                        (Action::Copy { source, .. }, _) => {
                            self.copied_from.push(source);
                            copies.extend((!self.slow_copies).then_some(index));
                        }
                        (Action::Settle(settled), _) => self.settled = settled,
                        _ => {}
                    }
                }
                while let Some((_, id)) = disk.syncs.pop_front_if(|(done, _)| *done <= self.now) {
                    inputs.push_back((index, Input::Synced(id)));
                }
            }
            while let Some((_, to, input)) = self.late.pop_front_if(|(at, ..)| *at <= self.now) {
                inputs.push_back((to, input));
            }
            let copied = |index| (index, Input::Copied(self.replicas[0].mark().unwrap()));
            inputs.extend(copies.into_iter().map(copied));
            let Some((to, input)) = inputs.pop_front() else { return };
            self.replicas[to].handle(self.now, input);
        }
    }

    fn wait(&mut self, span: Duration) {
        let end = self.now + span;
        self.run();
        while let Some(next) = self.deadline().filter(|next| *next <= end) {
            self.now = next;
            self.run();
        }
        self.now = end;
    }

    fn deadline(&self) -> Option<Moment> {
        let syncs = self.slow_disks.iter().filter_map(|disk| Some(disk.syncs.front()?.0));
        self.replicas
            .iter()
            .filter_map(Replica::deadline)
            .chain(syncs)
            .chain(self.late.front().map(|(at, ..)| *at))
            .min()
    }

    /// Proposes an epoch in each millisecond, unless they are to be further apart. Returns the widest gap.
    fn work(&mut self, span: Duration) -> Duration {
        let (end, mut widest) = (self.now + span, Duration::ZERO);
        while self.now < end {
            self.propose(false);
            let spacing = self.replicas[0].epoch_spacing();
            self.wait(spacing.saturating_sub(Duration::from_millis(1)));
            widest = widest.max(spacing);
        }
        widest
    }

    fn propose(&mut self, synced: bool) -> u64 {
        let index = self.replicas[0].next_epoch().unwrap();
        self.replicas[0].propose(Epoch {
            payload: vec![7; 1000],
            synced,
            is_reported: false,
            output: Vec::new(),
        });
        self.wait(Duration::from_millis(1));
        index
    }

    fn stick_disk(&mut self, index: usize) {
        self.stuck_disks[index] = Some(SyncId::default());
    }

    fn free_disk(&mut self, index: usize) {
        self.replicas[index].handle(self.now, Input::Synced(self.stuck_disks[index].take().unwrap()));
        self.run();
    }
}

#[test]
fn an_epoch_takes_one_append_and_one_acknowledgement_and_the_other_backup_gets_batches() {
    for durability in [Durability::Disk, Durability::Memory] {
        let mut group = Group::new(durability);
        group.messages = 0;
        for _ in 0..1000 {
            assert_eq!(group.propose(false), group.settled);
        }
        assert!((2 * 1000..2 * 1200).contains(&group.messages), "{}", group.messages);
        group.wait(batches::LONGEST + batches::GRACE);
        assert_eq!(group.replicas[0].lag(), 0);
    }
}

#[test]
fn a_backup_that_is_far_away_gets_batches_too() {
    let mut group = Group::new(Durability::Disk);
    group.lateness[2] = Duration::from_millis(200);
    (0..1000).for_each(|_| _ = group.propose(false));
    group.messages = 0;
    (0..1000).for_each(|_| _ = group.propose(false));
    assert!(group.messages < 2 * 1300, "{}", group.messages);
}

#[test]
fn a_disk_that_sticks_under_load_delays_one_commit_until_the_next_epoch() {
    for stuck in 0..3 {
        let mut group = Group::new(Durability::Disk);
        (0..100).for_each(|_| _ = group.propose(false));
        group.stick_disk(stuck);
        let delayed: Vec<_> = (0..100).filter(|_| group.propose(false) != group.settled).collect();
        assert!(matches!(delayed[..], [] | [0]), "{stuck}: {delayed:?}");
    }
}

#[test]
fn a_disk_is_handed_no_more_of_a_backlog_than_the_image_that_can_stand_for_it() {
    for (image_mib, logged_mib) in [(1, 32), (40, 40), (100, 60)] {
        let mut group = Group::new(Durability::Disk);
        group.replicas[0].handle(group.now, Input::ImageSize(image_mib << 20));
        group.stick_disk(0);
        for _ in 0..60 {
            let (payload, output) = (vec![7; 1 << 20], Vec::new());
            group.replicas[0].propose(Epoch { payload, synced: false, is_reported: false, output });
            group.wait(Duration::from_millis(20));
        }
        assert_eq!(group.logged_bytes[0] >> 20, logged_mib);

        group.free_disk(0);
        group.stick_disk(1);
        let last = group.propose(false);
        group.wait(Duration::from_millis(100));
        assert_eq!(group.settled, last);
    }
}

#[test]
fn an_idle_group_sets_no_timer() {
    let mut group = Group::new(Durability::Disk);
    group.propose(false);
    group.wait(Duration::from_secs(2));
    assert!(group.replicas.iter().all(|replica| replica.deadline().is_none()));
}

#[test]
fn a_restarted_replica_is_no_backup_until_a_majority_has_let_it_in() {
    let mut group = Group::new(Durability::Disk);
    group.cut_off[1] = true;
    group.replicas[2] = start(group.now, 2, ReplicaId::new(7), Durability::Disk);
    group.wait(Duration::from_millis(500));
    assert_eq!(group.replicas[2].last(), group.replicas[0].last());
    assert_eq!(group.replicas[2].status().role, Role::Learner);
    group.cut_off[1] = false;
    group.wait(Duration::from_secs(1));
    assert_eq!(group.replicas[2].status().role, Role::Backup);
}

#[test]
fn a_stuck_disk_on_any_one_replica_delays_no_commit() {
    for stuck in 0..3 {
        let mut group = Group::new(Durability::Disk);
        group.stick_disk(stuck);
        for _ in 0..3000 {
            assert_eq!(group.propose(false), group.settled);
        }
        assert_eq!(group.replicas[0].status().current_voters(), if stuck == 0 { 3 } else { 2 });
    }
}

#[test]
fn epochs_are_spaced_out_for_as_long_as_a_backup_would_fall_behind() {
    let mut group = Group::new(Durability::Disk);
    group.slow_disks[2].per_entry = Duration::from_millis(3);
    group.work(Duration::from_secs(20));
    for _ in 0..300 {
        assert!(group.work(Duration::from_millis(100)) < Duration::from_millis(20));
        assert_eq!(group.replicas[0].status().current_voters(), 3);
    }
    group.slow_disks[2].per_entry = Duration::ZERO;
    group.work(Duration::from_secs(20));
    assert_eq!(group.replicas[0].epoch_spacing(), Duration::ZERO);
}

#[test]
fn epochs_are_not_spaced_out_for_a_backup_that_is_far_away_or_has_stopped() {
    let mut group = Group::new(Durability::Disk);
    group.slow_disks[2].per_sync = Duration::from_millis(200);
    assert_eq!(group.work(Duration::from_secs(3)), Duration::ZERO);
    group.stick_disk(2);
    assert!(group.work(Duration::from_secs(5)) <= Duration::from_millis(1));
}

#[test]
fn a_backup_that_is_beyond_help_stops_slowing_the_service() {
    let mut group = Group::new(Durability::Disk);
    group.slow_disks[2].per_entry = Duration::from_millis(100);
    assert!(group.work(Duration::from_secs(6)) > Duration::ZERO);
    assert_eq!(group.work(Duration::from_secs(5)), Duration::ZERO);
}

#[test]
fn a_backup_that_copies_again_and_again_stops_being_reported_as_making_progress() {
    let mut group = Group::new(Durability::Disk);
    group.stick_disk(2);
    group.slow_copies = true;
    let reports = [(); 5].map(|()| {
        group.cut_off[2] = true;
        (0..16_000).for_each(|_| _ = group.propose(false));
        group.cut_off[2] = false;
        group.wait(Duration::from_secs(2));
        let copying = group.replicas[0].status().members[2].copying;
        let mark = group.replicas[0].mark().unwrap();
        group.replicas[2].handle(group.now, Input::Copied(mark));
        group.run();
        copying
    });
    assert_eq!(reports, [true, true, true, true, false]);
}

#[test]
fn a_slow_disk_takes_its_copy_while_the_service_works() {
    let mut group = Group::new(Durability::Disk);
    group.slow_disks[2].per_sync = Duration::from_millis(250);
    group.work(Duration::from_secs(1));
    // Its next syncs are still under way when the copy ends.
    group.slow_disks[2].per_sync = Duration::from_secs(21);
    group.work(Duration::from_millis(200));
    group.cut_off[2] = true;
    group.work(Duration::from_secs(20));
    (group.cut_off[2], group.slow_disks[2].per_sync) = (false, Duration::from_millis(250));
    group.work(Duration::from_secs(10));
    assert_eq!(group.copied_from.len(), 1);
    let on_disk = group.replicas[2].checkpoint_mark().map(|mark| mark.index);
    assert!(on_disk > Some(30_000), "{on_disk:?}");
}

#[test]
fn a_copy_that_a_new_primary_waits_for_is_followed_by_its_entries_without_asking() {
    let (mut group, round_trip) = (Group::new(Durability::Disk), Duration::from_millis(200));
    (group.slow_copies, group.cut_off[2]) = (true, true);
    (0..16_000).for_each(|_| _ = group.propose(false));
    (group.lateness[2], group.cut_off[2]) = (round_trip, false);
    group.wait(Duration::from_secs(2));
    assert_eq!(group.copied_from, [node(1)]);
    let mark = group.replicas[1].mark().unwrap();

    group.cut_off[0] = true;
    (1..3).for_each(|index| group.replicas[index].handle(group.now, Input::Suspected(node(0))));
    group.wait(Duration::from_secs(2));
    group.replicas[2].handle(group.now, Input::Copied(mark));
    group.wait(round_trip);
    assert_eq!(group.replicas[1].status().role, Role::Primary);
}

#[test]
fn epochs_are_not_spaced_out_for_the_only_backup() {
    let mut group = Group::new(Durability::Disk);
    (group.cut_off[2], group.slow_disks[1].per_sync) = (true, Duration::from_millis(700));
    group.replicas[0].handle(group.now, Input::Suspected(node(2)));
    for _ in 0..100 {
        let epoch = Epoch { payload: vec![7], synced: false, is_reported: false, output: Vec::new() };
        group.replicas[0].propose(epoch);
        group.wait(Duration::from_millis(50));
        assert_eq!(group.replicas[0].epoch_spacing(), Duration::ZERO);
    }
}

#[test]
fn a_far_backup_that_is_silent_for_two_seconds_needs_no_copy() {
    let mut group = Group::new(Durability::Disk);
    (group.lateness[2], group.cut_off[2]) = (Duration::from_millis(200), true);
    for _ in 0..2000 {
        group.replicas[0].propose(Epoch {
            payload: vec![7; 25_000],
            synced: false,
            is_reported: false,
            output: Vec::new(),
        });
        group.wait(Duration::from_millis(1));
    }
    group.cut_off[2] = false;
    group.wait(Duration::from_secs(4));
    assert_eq!((group.replicas[0].status().current_voters(), group.copied_from), (3, Vec::new()));
}

/// What is sent waits in the primary's memory.
#[test]
fn a_dead_backup_is_sent_no_more_than_a_window_however_far_the_log_moves_on() {
    let mut group = Group::new(Durability::Disk);
    group.cut_off[2] = true;
    group.replicas[0].handle(group.now, Input::Suspected(node(2)));
    for _ in 0..4000 {
        group.replicas[0].propose(Epoch {
            payload: vec![7; 25_000],
            synced: false,
            is_reported: false,
            output: Vec::new(),
        });
        group.wait(Duration::from_millis(1));
    }
    assert!(group.fed_bytes[2] as u64 <= Limits::default().window + 25_000, "{:?}", group.fed_bytes);
}

#[test]
fn a_copy_comes_from_the_other_backup_unless_that_is_far_away() {
    for (lateness, source) in [(0, 1), (200, 0)] {
        let mut group = Group::new(Durability::Disk);
        group.lateness[1] = Duration::from_millis(lateness);
        (0..1000).for_each(|_| _ = group.propose(false));
        group.wait(Duration::from_secs(3));
        group.replicas[2] = start(group.now, 2, ReplicaId::new(7), Durability::Disk);
        group.wait(Duration::from_secs(1));
        assert_eq!(group.copied_from, [node(source)]);
    }
}

#[test]
fn a_busy_primary_that_must_leave_hands_over_though_every_successor_is_slow() {
    let mut group = Group::new(Durability::Disk);
    (1..3).for_each(|backup| group.slow_disks[backup].per_sync = Duration::from_millis(300));
    group.propose(false);
    group.replicas[0].handle(group.now, Input::Resign);
    let give_up = group.now + Duration::from_secs(10);
    while group.replicas[0].status().role == Role::Primary {
        assert!(group.now < give_up);
        if group.replicas[0].next_epoch().is_some() {
            group.propose(false);
        }
        group.wait(Duration::from_millis(40));
    }
    group.wait(Duration::from_secs(2));
    assert!(group.replicas[1..].iter().any(|replica| replica.status().handed_over));
}

/// Its epochs are so few that nothing is in flight when it would hand over.
#[test]
fn a_primary_does_not_hand_over_to_the_one_backup_that_is_late() {
    for (resigns, primary) in [(false, 0), (true, 2)] {
        let mut group = Group::new(Durability::Disk);
        group.lateness[1] = Duration::from_millis(200);
        for second in 0..10 {
            if group.replicas[0].next_epoch().is_some() {
                group.propose(false);
            }
            group.wait(Duration::from_millis(700));
            if second == 3 {
                let (members, preferred_primary) = ((0..3).map(node).collect(), Some(node(1)));
                let desired = Desired { generation: 2, members, preferred_primary };
                group.replicas[0].handle(group.now, Input::Desired(desired));
                if resigns {
                    group.replicas[0].handle(group.now, Input::Resign);
                    group.wait(Duration::from_millis(500));
                    break;
                }
            }
        }
        assert_eq!(group.replicas[primary].status().role, Role::Primary);
        group.lateness[1] = Duration::ZERO;
        group.wait(Duration::from_secs(3));
        assert_eq!(group.replicas[1].status().role, Role::Primary);
    }
}

#[test]
fn in_memory_mode_only_an_fsync_and_what_follows_it_wait_for_two_disks() {
    let mut group = Group::new(Durability::Memory);
    (0..3).for_each(|index| group.stick_disk(index));
    let before = group.propose(false);
    group.propose(true);
    let after = group.propose(false);
    group.free_disk(1);
    assert_eq!(group.settled, before);
    group.free_disk(2);
    assert_eq!(group.settled, after);
}

#[test]
fn a_primary_without_a_majority_holds_within_its_bound_and_then_carries_on() {
    let mut group = Group::new(Durability::Disk);
    let (term, settled) = (group.replicas[0].status().term, group.propose(false));
    group.cut_off = [false, true, true];
    let taken = (0..100).map_while(|_| group.replicas[0].next_epoch().map(|_| group.propose(false))).count();
    group.wait(Duration::from_secs(10));
    assert!((5..=10).contains(&taken));
    assert_eq!(group.settled, settled);
    assert_eq!(group.replicas[0].status().holding, Some(Holding::Unreachable(vec![node(1), node(2)])));

    group.cut_off[1] = false;
    group.wait(Duration::from_secs(1));
    let status = group.replicas[0].status();
    assert_eq!((status.role, status.term, status.holding), (Role::Primary, term, None));
    assert_eq!(group.settled, settled + taken as u64);
}

#[test]
fn the_last_messages_of_a_dead_primary_do_not_delay_the_election() {
    let mut group = Group::new(Durability::Disk);
    (1..3).for_each(|backup| group.replicas[backup].handle(group.now, Input::Gone(node(0))));
    group.replicas[0].propose(Epoch {
        payload: Vec::new(),
        synced: false,
        is_reported: false,
        output: Vec::new(),
    });
    while let Some(action) = group.replicas[0].poll(group.now) {
        if let Action::Send { to, message } = action {
            group.replicas[if to == node(1) { 1 } else { 2 }]
                .handle(group.now, Input::Peer { from: node(0), message });
        }
    }
    group.cut_off[0] = true;
    group.wait(Duration::from_millis(100));
    assert!(group.replicas[1..].iter().any(|replica| replica.status().role == Role::Primary));
}

#[test]
fn backups_that_are_far_apart_do_not_split_the_vote() {
    for lateness in [[0, 0, 200], [0, 200, 0], [0, 100, 100], [0, 150, 150]] {
        let mut group = Group::new(Durability::Disk);
        let term = group.replicas[0].status().term;
        (group.cut_off[0], group.lateness) = (true, lateness.map(Duration::from_millis));
        (1..3).for_each(|backup| group.replicas[backup].handle(group.now, Input::Suspected(node(0))));
        group.wait(Duration::from_millis(1300));
        let winner = group.replicas[1..].iter().map(Replica::status).find(|it| it.role == Role::Primary);
        assert_eq!(winner.map(|status| status.term.0), Some(term.0 + 1), "{lateness:?}");
    }
}

#[test]
fn a_reluctant_backup_wins_an_election_only_if_the_other_is_reluctant_too() {
    for (reluctant, winners) in [(&[1][..], &[2][..]), (&[2], &[1]), (&[1, 2], &[1, 2])] {
        let mut group = Group::new(Durability::Disk);
        group.wait(Duration::from_secs(1));
        let term = group.replicas[0].status().term;
        group.cut_off[0] = true;
        reluctant.iter().for_each(|backup| group.replicas[*backup].handle(group.now, Input::Reluctant(true)));
        (1..3).for_each(|backup| group.replicas[backup].handle(group.now, Input::Suspected(node(0))));
        group.wait(Duration::from_millis(120));
        let mut statuses = winners.iter().map(|it| group.replicas[*it].status());
        assert!(statuses.any(|it| it.role == Role::Primary && it.term.0 == term.0 + 1), "{reluctant:?}");
    }
}

#[test]
fn reluctant_backups_whose_requests_cross_do_not_both_stand_aside() {
    let mut failures = Vec::new();
    for reluctant in [&[1][..], &[2], &[1, 2]] {
        let spans = [0, 10, 25, 45, 70, 100];
        for lateness in spans.into_iter().flat_map(|first| spans.map(|second| [0, first, second])) {
            let mut group = Group::new(Durability::Disk);
            let (term, began) = (group.replicas[0].status().term, group.now);
            (group.cut_off[0], group.lateness) = (true, lateness.map(Duration::from_millis));
            reluctant.iter().for_each(|it| group.replicas[*it].handle(group.now, Input::Reluctant(true)));
            (1..3).for_each(|backup| group.replicas[backup].handle(group.now, Input::Suspected(node(0))));
            let winner = |group: &Group| {
                group.replicas[1..].iter().map(Replica::status).find(|it| it.role == Role::Primary)
            };
            while winner(&group).is_none() && group.now < began + Duration::from_secs(60) {
                group.wait(Duration::from_millis(10));
            }
            let (took, terms) = (group.now - began, group.replicas[1].status().term.0 - term.0);
            if took >= Duration::from_millis(700) || terms != 1 {
                failures.push(format!("{reluctant:?} {lateness:?}: {terms} terms in {took:?}"));
            }
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn one_backup_with_doubts_deposes_nobody() {
    let mut group = Group::new(Durability::Disk);
    let term = group.replicas[0].status().term;
    group.replicas[1].handle(group.now, Input::Suspected(node(0)));
    group.wait(Duration::from_secs(10));
    assert!(group.replicas.iter().all(|replica| replica.status().term == term));
}

#[test]
fn a_group_that_serves_is_neither_created_again_nor_recovered() {
    let mut group = Group::new(Durability::Disk);
    for replica in &mut group.replicas {
        assert_eq!(replica.create(group.now), Err(Refusal::Exists));
    }
}

#[test]
fn backups_whose_files_wait_for_their_disks_hold_the_primary_back_in_both_modes() {
    for durability in [Durability::Disk, Durability::Memory] {
        let mut group = Group::new(durability);
        let before = group.propose(false);
        (1..3).for_each(|backup| group.replicas[backup].handle(group.now, Input::Backlogged(true)));
        let held = group.propose(false);
        group.wait(Duration::from_secs(3));
        assert_eq!(group.settled, before);
        group.replicas[1].handle(group.now, Input::Backlogged(false));
        group.wait(Duration::from_secs(1));
        assert_eq!(group.settled, held);
    }
}

#[test]
fn a_backlogged_backup_applies_nothing_and_keeps_only_so_many_entries() {
    let mut group = Group::new(Durability::Memory);
    group.replicas[2].handle(group.now, Input::Backlogged(true));
    let applied = group.replicas[2].mark().unwrap().index;
    let last = (0..40_000).map(|_| group.propose(false)).max().unwrap();
    assert_eq!((group.settled, group.replicas[2].mark().unwrap().index), (last, applied));
    assert!(group.replicas[2].last().index < 20_000);

    group.replicas[2].handle(group.now, Input::Backlogged(false));
    group.wait(Duration::from_secs(3));
    assert_eq!(group.replicas[2].mark().unwrap().index, last);
}

#[test]
fn a_replica_that_lacks_a_base_file_is_no_copy_and_no_primary() {
    let mut group = Group::new(Durability::Disk);
    group.replicas[1].handle(group.now, Input::LacksFiles(true));
    group.propose(false);
    group.wait(Duration::from_secs(3));
    assert_eq!(group.replicas[0].status().current_voters(), 2);

    group.replicas[1].handle(group.now, Input::LacksFiles(false));
    group.replicas[0].handle(group.now, Input::LacksFiles(true));
    group.wait(Duration::from_secs(3));
    assert!(group.replicas[0].status().primary.is_some_and(|primary| primary != node(0)));
}

/// The last backup's disk may have stuck unnoticed, since nothing has asked it to sync.
#[test]
fn a_primary_whose_disk_hangs_stays_unless_the_others_have_shown_that_they_can_save() {
    for (synced, is_cut_off, is_stuck) in [
        (false, false, true),
        (false, true, false),
        (true, true, false),
        (true, false, true),
        (true, false, false),
    ] {
        let mut group = Group::new(Durability::Memory);
        group.stick_disk(0);
        group.propose(synced);
        group.wait(Duration::from_secs(1));
        if is_stuck {
            group.stick_disk(2);
        } else if is_cut_off {
            group.cut_off[2] = true;
            group.replicas[0].handle(group.now, Input::Suspected(node(2)));
        }
        group.replicas[0].handle(group.now, Input::DiskHangs(true));
        group.wait(Duration::from_secs(5));
        let primary = group.replicas.iter().position(|replica| replica.status().role == Role::Primary);
        assert_eq!(primary.map(|index| index == 0), Some(is_cut_off || is_stuck));
    }
}

/// Whether a backup has taken over within a minute, if their syncs take that long.
fn is_relieved(millis: [u64; 2], is_killed: bool) -> bool {
    let mut group = Group::new(Durability::Disk);
    (0..2).for_each(|it| group.slow_disks[it + 1].per_sync = Duration::from_millis(millis[it]));
    if is_killed {
        group.cut_off[0] = true;
        (1..3).for_each(|backup| group.replicas[backup].handle(group.now, Input::Suspected(node(0))));
    } else {
        group.replicas[0].handle(group.now, Input::Resign);
    }
    group.wait(Duration::from_secs(60));
    group.replicas[1..].iter().any(|replica| replica.status().role == Role::Primary)
}

#[test]
fn an_election_ends_though_syncs_take_seconds() {
    for millis in [[700, 700], [0, 2000], [2000, 0], [1400, 1400], [900, 5000]] {
        assert!(is_relieved(millis, true) && is_relieved(millis, false), "{millis:?}");
    }
    assert!(is_relieved([2500, 2500], true));
}

#[test]
fn a_handover_for_balance_to_a_slow_disk_costs_no_more_with_each_try() {
    let mut group = Group::new(Durability::Memory);
    group.slow_disks[1].per_sync = Duration::from_secs(8);
    let (members, preferred_primary) = ((0..3).map(node).collect(), Some(node(1)));
    group.replicas[0]
        .handle(group.now, Input::Desired(Desired { generation: 2, members, preferred_primary }));
    let mut last_served = group.now;
    for _ in 0..1200 {
        group.wait(Duration::from_millis(100));
        if group.replicas.iter().any(|replica| replica.status().role == Role::Primary) {
            last_served = group.now;
        }
        assert!(group.now - last_served < Duration::from_secs(3));
    }
}

#[test]
fn a_handover_ends_though_both_backups_syncs_take_over_two_seconds() {
    assert!(is_relieved([2500, 2500], false));
}

#[test]
fn a_primary_with_a_slow_disk_is_relieved_beside_another_slow_disk() {
    for millis in [[1300, 0, 1300], [2500, 0, 2500], [3260, 7, 2198], [2500, 2000, 2500], [5000, 500, 5000]] {
        let mut group = Group::new(Durability::Disk);
        (0..3).for_each(|it| group.slow_disks[it].per_sync = Duration::from_millis(millis[it]));
        group.replicas[0].handle(group.now, Input::Resign);
        group.wait(Duration::from_secs(60));
        assert!(group.replicas[1..].iter().any(|it| it.status().role == Role::Primary), "{millis:?}");
    }
}

#[test]
fn an_heir_that_has_been_deposed_gets_the_role_back_only_after_a_rest() {
    let mut group = Group::new(Durability::Disk);
    let (members, preferred_primary) = ((0..3).map(node).collect(), Some(node(1)));
    let desired = Desired { generation: 2, members, preferred_primary };
    group.replicas.iter_mut().for_each(|it| it.handle(group.now, Input::Desired(desired.clone())));
    let leads_after = |group: &mut Group, seconds| {
        group.wait(Duration::from_secs(seconds));
        group.replicas[1].status().role == Role::Primary
    };
    assert!(leads_after(&mut group, 3));
    [0, 2].into_iter().for_each(|backup| group.replicas[backup].handle(group.now, Input::Suspected(node(1))));
    group.wait(Duration::from_millis(300));
    [0, 2].into_iter().for_each(|backup| group.replicas[backup].handle(group.now, Input::Alive(node(1))));
    assert_eq!([0, 8, 8].map(|seconds| leads_after(&mut group, seconds)), [false, false, true]);
}

#[test]
fn a_backup_that_has_resigned_is_not_handed_the_role() {
    let mut group = Group::new(Durability::Memory);
    group.wait(Duration::from_secs(5));
    let term = group.replicas[0].status().term;
    group.replicas[1].handle(group.now, Input::Resign);
    group.wait(Duration::from_millis(10));
    let (members, preferred_primary) = ((0..3).map(node).collect(), Some(node(1)));
    group.replicas[0]
        .handle(group.now, Input::Desired(Desired { generation: 2, members, preferred_primary }));
    group.wait(Duration::from_secs(10));
    assert_eq!(group.replicas[0].status().term, term);
}

#[test]
fn a_primary_that_has_resigned_does_not_wait_for_its_own_disk() {
    let mut group = Group::new(Durability::Memory);
    group.stick_disk(0);
    group.replicas[0].handle(group.now, Input::Resign);
    group.wait(Duration::from_secs(2));
    let status = group.replicas[0].status();
    assert!(status.primary.is_some_and(|primary| primary != node(0)) && !status.is_changing);
}

#[test]
fn a_primary_that_has_resigned_is_needed_until_the_others_have_saved_the_new_term() {
    for (slow, millis) in [(1, 0), (1, 4000), (2, 4000)] {
        let (mut group, per_sync) = (Group::new(Durability::Memory), Duration::from_millis(millis));
        group.slow_disks[slow].per_sync = per_sync;
        group.replicas[0].handle(group.now, Input::Resign);
        let give_up = group.now + per_sync + Duration::from_secs(2);
        let is_needed = |it: Status| it.is_changing || it.primary.is_none_or(|primary| primary == node(0));
        while is_needed(group.replicas[0].status()) {
            assert!(group.now < give_up);
            group.wait(Duration::from_millis(20));
        }
        group.cut_off[0] = true;
        let successor = group.replicas.iter_mut().find(|it| it.next_epoch().is_some()).unwrap();
        let index = successor.next_epoch().unwrap();
        successor.propose(Epoch { payload: vec![7], synced: false, is_reported: false, output: Vec::new() });
        group.wait(Duration::from_millis(500));
        assert_eq!(group.settled, index, "n{slow} takes {millis} ms");
    }
}

#[test]
fn a_primary_that_has_resigned_does_not_stay_for_a_newcomer() {
    let mut group = Group::new(Durability::Memory);
    let desired = Desired { generation: 2, members: [0, 1, 3].map(node).into(), preferred_primary: None };
    group.replicas[0].handle(group.now, Input::Desired(desired));
    group.replicas[0].handle(group.now, Input::Resign);
    group.wait(Duration::from_secs(10));
    let status = group.replicas[0].status();
    assert!(status.primary.is_some_and(|primary| primary != node(0)) && !status.is_changing);
}

#[test]
fn a_primary_that_has_resigned_stays_for_a_voter_that_lives_and_says_nothing() {
    let mut group = Group::new(Durability::Disk);
    group.cut_off[2] = true;
    group.work(Duration::from_secs(2));
    group.replicas[0].handle(group.now, Input::Resign);
    group.wait(Duration::from_secs(20));
    let status = group.replicas[0].status();
    assert!(status.primary == Some(node(1)) && status.is_changing, "{status:?}");
}

#[test]
fn a_primary_that_has_resigned_stays_for_a_voter_that_its_disk_has_put_to_sleep() {
    let mut group = Group::new(Durability::Disk);
    group.cut_off[2] = true;
    group.work(Duration::from_secs(2));
    group.replicas[0].handle(group.now, Input::Stuck(node(2)));
    group.replicas[0].handle(group.now, Input::Resign);
    group.wait(Duration::from_secs(20));
    let status = group.replicas[0].status();
    assert!(status.primary == Some(node(1)) && status.is_changing, "{status:?}");
    group.replicas[0].handle(group.now, Input::Suspected(node(2)));
    assert!(!group.replicas[0].status().is_changing, "it stays for a dead machine");
}

#[test]
fn both_ends_of_a_handover_are_needed_if_they_resign_in_the_midst_of_it() {
    let mut group = Group::new(Durability::Memory);
    group.slow_disks.iter_mut().for_each(|disk| disk.per_sync = Duration::from_millis(200));
    group.replicas[0].handle(group.now, Input::Hampered(true));
    group.wait(Duration::from_millis(100));
    let successor = (1..3).max_by_key(|it| group.replicas[*it].status().term).unwrap();
    [0, successor].into_iter().for_each(|end| group.replicas[end].handle(group.now, Input::Resign));
    for _ in 0..8 {
        for status in [0, successor].map(|end| group.replicas[end].status()) {
            assert!(status.is_changing || status.role == Role::Primary, "{status:?}");
        }
        group.wait(Duration::from_millis(50));
    }
}

/// The first primary is gone. Replica 1 has the longer log, and its image is behind that.
fn group_whose_best_copy_is_backlogged() -> Group {
    let mut group = Group::new(Durability::Disk);
    group.cut_off[2] = true;
    group.work(Duration::from_secs(3));
    group.replicas[1].handle(group.now, Input::Backlogged(true));
    group.wait(Duration::from_secs(2));
    assert!(group.replicas[1].last() > group.replicas[2].last());
    group.cut_off = [true, false, false];
    (1..3).for_each(|backup| group.replicas[backup].handle(group.now, Input::Suspected(node(0))));
    group
}

#[test]
fn a_leader_that_waits_for_its_disk_passes_its_log_on_before_it_makes_way() {
    let mut group = group_whose_best_copy_is_backlogged();
    group.replicas[1].handle(group.now, Input::Hampered(true));
    group.wait(Duration::from_secs(20));
    assert_eq!(group.replicas[1].status().primary, Some(node(2)));

    group.replicas[1].handle(group.now, Input::Backlogged(false));
    group.replicas[1].handle(group.now, Input::Hampered(false));
    group.wait(Duration::from_millis(500));
    assert_eq!(group.replicas[2].status().role, Role::Primary);
}

#[test]
fn a_leader_that_is_overtaken_before_its_image_has_caught_up_does_not_spin() {
    let mut group = group_whose_best_copy_is_backlogged();
    group.wait(Duration::from_secs(2));
    let (now, leader, gateway) = (group.now, &mut group.replicas[1], "g1".parse().unwrap());
    let committed = Position { term: Term(100), index: 1 };
    let proof = Proof { follows: None, seal: replica::Secret([0; 32]).seal(ServiceId(1), committed, None) };
    let record = Record { committed, proof, ..Record::default() };
    let message = Inbound {
        service: ServiceId(1),
        term: committed.term,
        stamp: Stamp { session: 1, nanos: 1, lease_millis: 300 },
        admitted: Default::default(),
        source: Default::default(),
        body: InboundBody::Witness { question: None, record: record.into() },
    };
    leader.handle(now, Input::Gateways(vec![gateway]));
    leader.handle(now, Input::Gateway { from: gateway, message });
    leader.handle(now, Input::Backlogged(false));
    while leader.poll(now).is_some() {}
    assert_eq!(leader.status().holding, Some(Holding::AnswersLost("g1".into())));
    assert!(leader.deadline().is_none_or(|deadline| deadline > now));
}

#[test]
fn a_new_service_can_do_without_the_first_backup_that_answers() {
    let mut group = Group::unfounded(Durability::Disk);
    group.cut_off[2] = true;
    group.slow_disks[1].per_sync = Duration::from_secs(1000);
    group.replicas[0].create(group.now).unwrap();
    group.wait(Duration::from_millis(50));
    group.cut_off = [false, true, false];
    group.wait(Duration::from_secs(30));
    assert!(group.replicas[0].next_epoch().is_some());
}

impl Group {
    fn set_suspended(&mut self, suspended: [bool; 3]) {
        for (replica, suspended) in self.replicas.iter_mut().zip(suspended) {
            replica.handle(self.now, Input::Suspended(suspended));
        }
        self.wait(Duration::from_secs(2));
    }
}

#[test]
fn a_suspended_group_gets_its_copies_and_starts_its_program_only_once_a_majority_is_live() {
    let mut group = Group::unfounded(Durability::Disk);
    group.cut_off[2] = true;
    group.set_suspended([true; 3]);
    group.replicas[0].create(group.now).unwrap();
    group.wait(Duration::from_secs(2));
    group.cut_off[2] = false;
    for suspended in [[true; 3], [true, false, false], [false, true, true]] {
        // Backups first, so that no step has a live majority.
        group.set_suspended([true, suspended[1], suspended[2]]);
        group.set_suspended(suspended);
        let status = group.replicas[0].status();
        assert_eq!((status.role, status.current_voters(), status.is_changing), (Role::Backup, 3, false));
        assert_eq!((status.holding, status.is_quiet), (Some(Holding::Suspended), suspended[0]));
    }
    group.set_suspended([false, false, true]);
    assert_eq!(group.propose(false), group.settled);
}

#[test]
fn a_primary_keeps_its_program_through_a_suspension() {
    let mut group = Group::new(Durability::Memory);
    let before = group.replicas[0].status();
    group.set_suspended([true; 3]);
    assert_eq!((group.replicas[0].status().role, group.replicas[0].next_epoch()), (Role::Primary, None));
    assert_eq!(group.deadline(), None);
    group.set_suspended([false; 3]);
    assert_eq!(group.replicas[0].status(), before);
}

/// How many entries a backup's image lacks of what the primary has committed.
fn unapplied(group: &Group, backup: usize) -> u64 {
    group.settled - group.replicas[backup].mark().unwrap().index
}

#[test]
fn backups_apply_in_batches_that_are_bounded_in_time_and_size() {
    // One epoch is proposed in each millisecond, and the spared backup hears of it a batch later.
    let by_time = (applying::LATEST + batches::LONGEST).as_millis() as u64;
    for (size, most) in [(1000, by_time), (100_000, (applying::OVERFULL + batches::FULL) / 100_000)] {
        let mut group = Group::new(Durability::Disk);
        let lags = Vec::from_iter((0..1000).map(|_| {
            let payload = vec![7; size];
            group.replicas[0].propose(Epoch { payload, synced: false, is_reported: false, output: vec![] });
            group.wait(Duration::from_millis(1));
            [1, 2].map(|backup| unapplied(&group, backup))
        }));
        for backup in 0..2 {
            let longest = lags.iter().map(|lags| lags[backup]).max().unwrap();
            assert!((most / 3..=most).contains(&longest), "{longest} epochs of {size} bytes");
        }
        group.wait(applying::LATEST);
        assert!(unapplied(&group, 1) <= 1 && unapplied(&group, 2) <= 1);
    }
}

#[test]
fn a_busy_backup_applies_a_slice_at_a_time_though_its_primary_checks_on_it_or_it_always_owes_an_answer() {
    const SIZE: u64 = 4000;
    for per_sync in [Duration::ZERO, Duration::from_millis(3)] {
        let mut group = Group::new(Durability::Disk);
        group.lateness = [Duration::from_micros(300); 3];
        group.slow_disks.iter_mut().for_each(|disk| disk.per_sync = per_sync);
        let applied = |group: &Group| [1, 2].map(|backup| group.replicas[backup].mark().unwrap().index);
        let mut most = 0;
        for step in 0..4000 {
            if step % 2 == 0 && group.replicas[0].next_epoch().is_some() {
                let payload = vec![7; SIZE as usize];
                group.replicas[0].propose(Epoch {
                    payload,
                    synced: false,
                    is_reported: false,
                    output: vec![],
                });
            }
            if step % 700 == 699 {
                // That makes the primary check on them.
                (1..3).for_each(|backup| group.replicas[0].handle(group.now, Input::Alive(node(backup))));
            }
            let before = applied(&group);
            group.wait(applying::BETWEEN_SLICES);
            most =
                std::iter::zip(applied(&group), before).fold(most, |most, (now, then)| most.max(now - then));
        }
        assert!(applied(&group).iter().all(|index| *index > 500));
        // The answer to a check may add a second.
        assert!(most * SIZE <= 2 * (applying::SLICE + SIZE), "{most} epochs at once");
    }
}

#[test]
fn a_backup_applies_at_once_when_its_image_is_wanted_or_its_primary_is_suspected() {
    for input in [Input::ImageWanted, Input::Suspected(node(0))] {
        let mut group = Group::new(Durability::Disk);
        (0..100).for_each(|_| _ = group.propose(false));
        group.wait(batches::LONGEST + batches::GRACE);
        assert!(unapplied(&group, 1) > 50);
        group.cut_off[1] = true;
        group.replicas[1].handle(group.now, input);
        group.run();
        assert!(unapplied(&group, 1) <= 1);
    }
}

#[test]
fn a_suspected_primary_that_keeps_talking_is_deposed_by_backups_that_are_far_apart() {
    let mut group = Group::new(Durability::Disk);
    for backup in [1, 2] {
        group.lateness[backup] = Duration::from_millis(40);
        group.replicas[backup].handle(group.now, Input::Suspected(node(0)));
    }
    let deadline = group.now + Duration::from_secs(1);
    while group.replicas[0].status().role == Role::Primary && group.now < deadline {
        if group.replicas[0].next_epoch().is_some() {
            group.replicas[0].propose(Epoch {
                payload: vec![7],
                synced: false,
                is_reported: false,
                output: vec![],
            });
        }
        group.wait(Duration::from_millis(5));
    }
    assert_ne!(group.replicas[0].status().role, Role::Primary);
    group.wait(Duration::from_millis(500));
    assert!(group.replicas[1..].iter().any(|it| it.status().role == Role::Primary));
}

/// A backup's copy takes 20 s, while the program makes an epoch of `size` bytes every 10 ms if it may.
/// Returns how many copies it took, and the widest gap between epochs.
fn copy_beside_a_writer(size: usize) -> (usize, Duration) {
    let (mut group, mut widest) = (Group::new(Durability::Disk), Duration::ZERO);
    let mut write = |group: &mut Group, span: Duration| {
        let end = group.now + span;
        while group.now < end {
            let payload = vec![7; size];
            group.replicas[0].propose(Epoch { payload, synced: false, is_reported: false, output: vec![] });
            group.run();
            let spacing = group.replicas[0].epoch_spacing();
            group.wait(spacing.max(Duration::from_millis(10)));
            widest = widest.max(spacing);
        }
    };
    (group.slow_copies, group.cut_off[2]) = (true, true);
    write(&mut group, Duration::from_secs(6));
    group.cut_off[2] = false;
    while group.replicas[0].status().current_voters() < 3 && group.copied_from.len() < 5 {
        group.wait(Duration::from_millis(500));
        let mark = group.replicas[0].mark().unwrap();
        write(&mut group, Duration::from_secs(20));
        group.replicas[2].handle(group.now, Input::Copied(mark));
        group.wait(Duration::from_millis(500));
    }
    assert_eq!(group.replicas[0].epoch_spacing(), Duration::ZERO);
    (group.copied_from.len(), widest)
}

#[test]
fn a_program_that_would_outrun_a_copy_is_slowed_until_that_ends_and_no_other_is() {
    assert_eq!(copy_beside_a_writer(40_000), (1, Duration::ZERO));
    let (copies, widest) = copy_beside_a_writer(1 << 20);
    assert!(copies == 2 && widest < Duration::from_millis(300), "{copies} copies, {widest:?}");
}

/// A program fills its heap for 10 s, twice as fast as one backup's disk. Returns the fewest current copies meanwhile.
fn fill_beside_a_slow_disk(output: Vec<bytes::Bytes>) -> usize {
    let (mut group, mut fewest) = (Group::new(Durability::Disk), 3);
    group.slow_disks[2].per_entry = Duration::from_millis(80);
    let (end, mut last_cut) = (group.now + Duration::from_secs(10), group.now);
    while group.now < end {
        if group.now >= last_cut + group.replicas[0].epoch_spacing().max(Duration::from_millis(40)) {
            let (payload, output) = (vec![7; 1 << 20], output.clone());
            group.replicas[0].propose(Epoch { payload, synced: false, is_reported: false, output });
            last_cut = group.now;
        }
        group.wait(Duration::from_millis(5));
        fewest = fewest.min(group.replicas[0].status().current_voters());
    }
    fewest
}

#[test]
fn a_program_waits_for_its_slower_backup_only_until_it_has_clients() {
    assert_eq!([vec![], vec![vec![0; 40].into()]].map(fill_beside_a_slow_disk), [3, 2]);
}

#[test]
fn a_backup_of_a_service_that_only_computes_knows_that_no_client_waits() {
    let mut group = Group::new(Durability::Disk);
    group.work(Duration::from_secs(3));
    assert!(!group.replicas[1].has_clients(group.now));
}
