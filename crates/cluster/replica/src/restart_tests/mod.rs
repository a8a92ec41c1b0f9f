//! Groups that start from disks which the test has written, on a perfect network.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use state::Moment;
use wire::traffic::{Inbound, InboundBody, Outbound, OutboundBody, Stamp};
use wire::witness::{Candidacy, Purpose, Record, TERMS_SKIPPED};
use wire::{Durability, GatewayId, NodeId, ServiceId, Term};

use crate::disk::HardState;
use crate::entry::Kind;
use crate::membership::{Member, Membership, StoreIdentity};
use crate::message::{Ack, Body, LeaderState};
use crate::{
    Action, Config, Desired, Entry, Epoch, Holding, Input, Limits, Message, Position, Replica, ReplicaId,
    Role, Saved,
};

mod absences;
mod fleet;
mod last_release;
mod leaving;
mod resizing;
mod slow_disks;

const MOST_STEPS: usize = 100_000;

#[derive(Default)]
struct Group {
    now: Moment,
    disks: Vec<Saved>,
    replicas: Vec<Option<Replica>>,
    starts: u64,
    is_in_memory: bool,
    starts_of_program: Vec<crate::Start>,
    /// The last commit that a message to a gateway has named.
    told: u64,
    /// The only one that answers. It vouches for any log.
    gateway: Option<GatewayId>,
    /// More that are listed, and answer in the same way unless they are dead.
    fleet: Vec<GatewayId>,
    dead_gateways: Vec<GatewayId>,
    welcomes_calls: bool,
    spoken_to: BTreeSet<GatewayId>,
    messages_to_gateways: usize,
    /// What it answers questions with instead.
    lie: Option<Record>,
    /// The disk that ends no sync.
    full: Option<usize>,
    /// Until it rallies, the hellos of this one lack its last entry, like those of a primary that is still at work.
    outgrows_its_word: Option<usize>,
    /// Whether it then says hello at once.
    corrects_its_word: bool,
    /// The machines that can't start the program.
    unfit: Vec<usize>,
    /// Whether messages between replicas are lost.
    lacks_links: bool,
    /// Whether a copy is of n0's image as it is, and not as it was imported.
    copies_live_image: bool,
    /// How many nodes its first placement has, if the number of disks doesn't tell.
    seats: Option<usize>,
    /// How long each disk's syncs take, and those that are under way.
    sync_times: [Duration; 4],
    syncs: VecDeque<(Moment, NodeId, Input)>,
}

fn node(index: usize) -> NodeId {
    format!("n{index}").parse().unwrap()
}

fn seat(index: usize) -> Member {
    Member { node: node(index), id: ReplicaId::new(1 << 40 | index as u64) }
}

fn membership(term: u64, index: u64, voters: &[usize], outgoing: &[usize]) -> Entry {
    let [voters, outgoing] = [voters, outgoing].map(|set| set.iter().copied().map(seat).collect());
    let content = Membership { voters, outgoing, ..Membership::default() }.encode();
    Entry::new(Position { term: Term(term), index }, Kind::Membership, content, index - 1)
}

/// It has held its node's [`seat`].
fn disk_with(entries: &[Entry]) -> Saved {
    let (term, store) =
        (entries.last().unwrap().term, StoreIdentity { name: seat(0).id.store(), has_gone_back: false });
    let meta = HardState { term, store, ..HardState::default() }.encode(&Default::default());
    Saved { meta: Some(meta), entries: entries.to_vec(), ..Saved::default() }
}

fn witness(from: GatewayId, term: Term, question: Option<u64>, record: Record) -> Input {
    let body = InboundBody::Witness { question, record: record.into() };
    let (stamp, (admitted, source)) = (Stamp { session: 0, nanos: 0, lease_millis: 0 }, Default::default());
    Input::Gateway { from, message: Inbound { service: ServiceId(1), term, stamp, admitted, source, body } }
}

fn vouch(gateway: GatewayId, message: &Outbound, lie: Option<Record>) -> Option<Input> {
    let mut record =
        Record { committed: message.statement().0, is_complete: true, is_listed: true, ..Record::default() };
    let question = match message.body {
        OutboundBody::Record { .. } => None,
        OutboundBody::Question(question) => Some(question),
        _ => return None,
    };
    if let Some(Purpose::Rally { candidacy, .. }) = question.map(|it| it.purpose) {
        record.backs = candidacy;
    }
    Some(witness(gateway, message.term, question.map(|it| it.number), question.and(lie).unwrap_or(record)))
}

impl Group {
    fn start(disks: Vec<Saved>) -> Self {
        Self::default().start_from(disks)
    }

    fn start_from(self, disks: Vec<Saved>) -> Self {
        let replicas = disks.iter().map(|_| None).collect();
        let mut group = Self { disks, replicas, ..self };
        (0..group.disks.len()).for_each(|index| group.restart_process(index));
        group.wait(Duration::from_secs(1));
        group
    }

    /// Led by n0, with a hundred epochs on each disk.
    fn of_three() -> Self {
        let mut group = Self::start(vec![disk_with(&[membership(1, 1, &[0, 1, 2], &[])]); 3]);
        group.work(100);
        group
    }

    fn with_gateway() -> Self {
        let mut group = Self { gateway: "g1".parse().ok(), ..Self::of_three() };
        group.reboot(&[0, 1, 2]);
        group.work(10);
        group
    }

    fn restart_process(&mut self, index: usize) {
        self.starts += 1;
        let id = ReplicaId::new(self.starts << 32 | self.starts);
        let durability = if self.is_in_memory { Durability::Memory } else { Durability::Disk };
        let config = Config {
            service: ServiceId(1),
            node: node(index),
            id,
            secret: crate::Secret([index as u8; 32]),
            durability,
            limits: Limits::default(),
        };
        let mut replica = Replica::new(self.now, config, self.disks[index].clone()).unwrap();
        let members =
            (0..self.seats.unwrap_or(if self.disks.len() == 5 { 5 } else { 3 })).map(node).collect();
        let desired = Desired { generation: 1, members, preferred_primary: None };
        replica.handle(self.now, Input::Desired(desired));
        replica.handle(self.now, Input::Gateways(self.gateway.iter().chain(&self.fleet).copied().collect()));
        self.replicas[index] = Some(replica);
    }

    fn cut_power(&mut self, index: usize) {
        (self.replicas[index], self.disks[index].marker) = (None, None);
    }

    fn reboot(&mut self, machines: &[usize]) {
        for index in machines {
            self.cut_power(*index);
            self.restart_process(*index);
        }
        self.wait(Duration::from_secs(3));
    }

    fn work(&mut self, epochs: usize) {
        for _ in 0..epochs {
            let primary = self.replicas.iter_mut().flatten().find(|it| it.next_epoch().is_some()).unwrap();
            primary.propose(Epoch {
                payload: vec![7],
                synced: false,
                is_reported: false,
                output: Vec::new(),
            });
            self.wait(Duration::from_millis(50));
        }
    }

    /// All that is sent in one step arrives together in the next.
    fn wait(&mut self, span: Duration) {
        let (end, mut inputs) = (self.now + span, VecDeque::new());
        let live = self.replicas[0].as_ref().filter(|_| self.copies_live_image).and_then(Replica::mark);
        let image = live.unwrap_or_else(|| self.disks[0].mark.clone());
        for _ in 0..MOST_STEPS {
            for (index, (replica, disk)) in self.replicas.iter_mut().zip(&mut self.disks).enumerate() {
                while let Some(action) = replica.as_mut().and_then(|it| it.poll(self.now)) {
                    match action {
                        Action::Send { .. } if self.lacks_links => {}
                        Action::Send { to, message } => {
                            let mut message = Message::decode(message.encode().concat().into()).unwrap();
                            match &mut message.body {
                                _ if self.outgrows_its_word != Some(index) => {}
                                Body::Hello(hello) => hello.peer_state.last.index -= 1,
                                Body::Rally { .. } => {
                                    self.outgrows_its_word = None;
                                    let honest = replica.iter_mut().filter(|_| self.corrects_its_word);
                                    honest.for_each(|it| it.local.greet(node(0), false));
                                }
                                _ => {}
                            }
                            inputs.push_back((to, Input::Peer { from: node(index), message }));
                        }
                        Action::Promote { .. } if self.unfit.contains(&index) => {
                            replica.as_mut().unwrap().handle(self.now, Input::ProgramFailed);
                        }
                        Action::Promote { start, .. } => self.starts_of_program.push(start),
                        Action::ToGateway { to, message } => {
                            self.spoken_to.insert(to);
                            self.messages_to_gateways += 1;
                            let living = Some(to)
                                .filter(|it| self.fleet.contains(it) && !self.dead_gateways.contains(it));
                            self.told = self.told.max(message.committed);
                            let answer = self
                                .gateway
                                .or(living)
                                .and_then(|gateway| vouch(gateway, &message, self.lie));
                            inputs.extend(answer.map(|mut answer| {
                                if let Input::Gateway { message, .. } = &mut answer {
                                    message.source.welcomes_calls = self.welcomes_calls;
                                }
                                (node(index), answer)
                            }));
                        }
                        Action::Append(entry) => {
                            disk.entries.retain(|kept| kept.index < entry.index);
                            disk.entries.push(entry);
                        }
                        Action::Copy { .. } => inputs.push_back((node(index), Input::Copied(image.clone()))),
                        Action::SetMeta(meta) => disk.meta = Some(meta),
                        Action::SetMarker(marker) => disk.marker = marker,
                        Action::Sync(_) if self.full == Some(index) => {}
                        Action::Sync(id) if self.sync_times.get(index).is_some_and(|it| !it.is_zero()) => {
                            // It follows the one that is under way, along with any others that wait for that.
                            let mut own = self.syncs.iter().filter(|(_, on, _)| *on == node(index));
                            let begins = own.next().map_or(self.now, |it| it.0);
                            let ends = begins + self.sync_times[index];
                            let place = self.syncs.partition_point(|(at, ..)| *at <= ends);
                            self.syncs.insert(place, (ends, node(index), Input::Synced(id)))
                        }
                        Action::Sync(id) => inputs.push_back((node(index), Input::Synced(id))),
                        _ => {}
                    }
                }
            }
            while let Some((_, node, synced)) = self.syncs.pop_front_if(|(at, ..)| *at <= self.now) {
                inputs.push_back((node, synced));
            }
            if inputs.is_empty() {
                let deadlines = self.replicas.iter().flatten().filter_map(Replica::deadline);
                let next = deadlines.chain(self.syncs.front().map(|(at, ..)| *at)).min();
                let Some(next) = next.filter(|next| *next <= end) else { return self.now = end };
                self.now = next;
            }
            for (to, input) in inputs.drain(..) {
                let index = (0..self.disks.len()).find(|index| node(*index) == to).unwrap();
                if let Some(replica) = &mut self.replicas[index] {
                    replica.handle(self.now, input);
                }
            }
        }
        panic!("messages go back and forth without end");
    }

    fn has_primary(&self) -> bool {
        self.replicas.iter().flatten().any(|replica| replica.status().role == Role::Primary)
    }

    fn is_serving(&self) -> bool {
        let mut states = self.replicas.iter().flatten().map(Replica::status);
        states.any(|status| status.role == Role::Primary && status.holding.is_none())
    }

    fn holding(&self, index: usize) -> Option<Holding> {
        self.replicas[index].as_ref().unwrap().status().holding
    }

    fn trust_disks(&mut self) {
        self.replicas
            .iter_mut()
            .flatten()
            .for_each(|replica| _ = replica.trust_disks(self.now, wire::Trust::NotRolledBack));
        self.wait(Duration::from_secs(3));
    }
}

#[test]
fn disks_hold_their_seats_and_an_empty_one_holds_none() {
    let disk = disk_with(&[membership(1, 1, &[0, 1, 2], &[])]);
    assert!(Group::start(vec![disk.clone(); 3]).has_primary());
    let group = Group::start(vec![disk.clone(), Saved::default(), disk]);
    assert_eq!(group.holding(0), Some(Holding::DisksLost(vec![node(1)])));
}

#[test]
fn two_that_are_each_the_best_of_their_own_membership_do_not_rally_against_each_other() {
    // The newcomer is heard first, and so takes the pledges that the other needs.
    let entries = [membership(1, 1, &[1, 2, 3], &[]), membership(1, 2, &[1, 2, 0], &[1, 2, 3])];
    let mut disks = vec![disk_with(&entries[..1]); 4];
    disks[0] = disk_with(&entries);
    assert!(Group::start(disks).has_primary());
}

#[test]
fn a_rally_does_not_wait_for_a_voter_that_has_spent_its_pledge_on_a_rally_of_its_own() {
    let entries = [membership(1, 1, &[0, 1, 2], &[]), membership(1, 2, &[0, 1, 2], &[])];
    let mut disks = vec![disk_with(&entries[..1]); 3];
    disks[1] = disk_with(&entries);
    let goes_on = |corrects_its_word| {
        let group = Group { outgrows_its_word: Some(1), corrects_its_word, ..Group::default() };
        group.start_from(disks.clone()).has_primary()
    };
    assert_eq!([false, true].map(goes_on), [true; 2]);
}

#[test]
fn a_former_primary_takes_back_only_what_no_quorum_has_and_lets_a_shorter_log_lead() {
    let mut group = Group::of_three();
    let (committed, away) = (group.disks[0].entries.clone(), group.replicas[1].take());
    group.cut_power(2);
    group.work(2);
    let take_back = |group: &mut Group| group.replicas[0].as_mut().unwrap().take_back_uncommitted(group.now);
    assert_eq!(take_back(&mut group), None);
    group.replicas[0].as_mut().unwrap().handle(group.now, Input::LacksFiles(true));
    group.wait(Duration::from_secs(2));
    assert_eq!(take_back(&mut group), None);

    group.replicas[1] = away;
    group.wait(Duration::from_secs(2));
    assert!(!group.has_primary());
    assert_eq!(take_back(&mut group), Some(committed.len() as u64));
    group.replicas[0].as_mut().unwrap().handle(group.now, Input::LacksFiles(false));
    group.wait(Duration::from_secs(2));
    assert!(group.is_serving() && group.disks[0].entries.starts_with(&committed));
    assert_eq!(group.disks[0].entries, group.disks[1].entries);
}

#[test]
fn a_disk_that_its_marker_disproves_counts_for_nothing_even_after_a_reboot() {
    let mut group = Group::of_three();
    group.cut_power(2);
    let old = group.disks[1].clone();
    group.work(1);
    group.cut_power(0);
    group.disks[1] = Saved { marker: group.disks[1].marker, ..old };
    group.restart_process(1);
    group.wait(Duration::from_secs(1));
    group.reboot(&[1, 2]);
    group.trust_disks();
    assert!(!group.has_primary());
    group.reboot(&[0]);
    assert_eq!(group.holding(0), Some(Holding::DisksLost(vec![node(1)])));
}

#[test]
fn disks_that_come_late_after_a_power_cut_count_though_their_machines_began_without_them() {
    let mut group = Group::of_three();
    let disks = std::mem::replace(&mut group.disks, vec![Saved::default(); 3]);
    group.reboot(&[0, 1, 2]);
    for (index, disk) in disks.into_iter().enumerate() {
        group.disks[index] = Saved { marker: group.disks[index].marker, ..disk };
        group.restart_process(index);
    }
    group.wait(Duration::from_secs(3));
    assert!(group.is_serving());
}

#[test]
fn a_disk_with_less_than_another_knows_it_to_have_stored_counts_for_nothing() {
    let mut group = Group::of_three();
    let old = group.disks.clone();
    group.work(10);
    group.cut_power(2);
    group.work(10);
    group.disks[..2].clone_from_slice(&old[..2]);
    group.reboot(&[0, 1, 2]);
    assert_eq!(group.holding(2), Some(Holding::DisksLost(vec![node(0), node(1)])));
}

#[test]
fn a_backup_that_has_committed_what_its_primary_lacks_stops_and_keeps_its_log() {
    let mut group = Group::of_three();
    group.cut_power(2);
    let old = group.disks[1].clone();
    group.work(10);
    group.cut_power(0);
    group.disks[1] = old;
    group.reboot(&[1, 2]);
    group.trust_disks();
    group.work(20);
    let kept = group.disks[0].entries.clone();
    group.reboot(&[0]);
    assert_eq!((group.holding(0), &group.disks[0].entries), (Some(Holding::Forked), &kept));
}

#[test]
fn an_operators_word_for_the_disks_does_not_outlast_its_command() {
    let mut group = Group::of_three();
    group.cut_power(2);
    group.reboot(&[0, 1]);
    // Only the one that would not lead is told.
    group.replicas[1].as_mut().unwrap().trust_disks(group.now, wire::Trust::NotRolledBack).unwrap();
    group.wait(crate::ORDER_LASTS);
    assert_eq!(group.holding(1), Some(Holding::AwaitingReturn(vec![node(2)])));
}

/// The third voter has not restarted, and hopes in vain for the full one's vote.
#[test]
fn a_full_disk_does_not_hold_a_group_whose_primary_has_rebooted() {
    for (full, rebooted) in [(1, &[0][..]), (2, &[0]), (1, &[0, 1]), (0, &[0, 1]), (1, &[0, 1, 2])] {
        let mut group = Group::with_gateway();
        group.full = Some(full);
        group.work(10);
        group.reboot(rebooted);
        group.wait(Duration::from_secs(3));
        assert!(group.is_serving(), "n{full} is full, {rebooted:?} rebooted: {:?}", group.holding(2));

        group.full = None;
        group.reboot(&[full]);
        group.work(10);
        assert!(group.disks.iter().all(|disk| disk.entries == group.disks[0].entries));
    }
}

#[test]
fn a_full_disk_does_not_hold_a_group_whose_other_backup_has_rebooted() {
    let mut group = Group::with_gateway();
    group.full = Some(1);
    group.work(10);
    group.reboot(&[2]);
    group.wait(Duration::from_secs(10));
    assert!(group.is_serving(), "{:?}", group.holding(0));
    group.work(10);
    assert_eq!(group.disks[2].entries, group.disks[0].entries);
}

#[test]
fn a_full_disk_does_not_hold_a_primary_whose_backup_has_rebooted() {
    let mut group = Group::with_gateway();
    group.full = Some(0);
    group.work(10);
    group.reboot(&[2]);
    group.wait(Duration::from_secs(10));
    assert!(group.is_serving(), "{:?}", group.holding(0));
}

/// The gateway has heard nothing of the last epoch. If only clients could have seen that, then nobody has.
#[test]
fn two_old_disks_do_not_go_on_without_a_result_that_a_full_one_has() {
    for is_reported in [true, false] {
        let mut group = Group::with_gateway();
        let old = group.disks.clone();
        let primary = group.replicas[0].as_mut().unwrap();
        primary.propose(Epoch { payload: vec![8], synced: false, is_reported, output: Vec::new() });
        group.wait(Duration::from_secs(1));
        let last = group.disks[2].entries.last().unwrap().clone();
        group.disks[..2].clone_from_slice(&old[..2]);
        group.full = Some(2);
        group.reboot(&[0, 1, 2]);
        group.wait(Duration::from_secs(10));
        assert_eq!(group.has_primary(), !is_reported);

        group.full = None;
        group.reboot(&[2]);
        assert!(group.is_serving());
        assert!(group.disks.iter().all(|disk| disk.entries.contains(&last) == is_reported));
    }
}

#[test]
fn a_primary_that_a_candidates_term_has_deposed_still_pledges_to_its_rally() {
    let mut group = Group::of_three();
    let (candidate, primary) = (ReplicaId::new(99), group.replicas[0].as_mut().unwrap());
    let (term, last) = (Term(primary.status().term.0 + 1), primary.last());
    for body in [Body::Ack(Ack { term, ..Ack::default() }), Body::Rally { term, last }] {
        primary.handle(
            group.now,
            Input::Peer {
                from: node(1),
                message: Message { from: candidate, to: None, committed: Position::default(), body },
            },
        );
    }
    assert_eq!(primary.local.consensus.vote(), Some(candidate));
}

#[test]
fn gateways_are_told_of_what_an_operator_sees_though_every_voter_has_stored_it_at_once() {
    let mut group = Group::of_three();
    let gateways = vec!["g1".parse().unwrap()];
    group.replicas[0].as_mut().unwrap().handle(group.now, Input::Gateways(gateways));
    group.wait(Duration::from_secs(20));
    // This one takes the announcement that is due.
    group.work(1);
    let primary = group.replicas[0].as_mut().unwrap();
    primary.propose(Epoch { payload: vec![7], synced: false, is_reported: true, output: Vec::new() });
    let index = primary.last().index;
    group.wait(Duration::from_secs(1));
    assert_eq!(group.told, index);
}

/// The old disk in that rally had forgotten the last two terms, so it skipped from before them.
#[test]
fn a_copy_that_a_rally_did_without_takes_no_increment() {
    let mut group = Group::of_three();
    let backup = group.replicas[1].as_mut().unwrap();
    let base = Position { term: Term(backup.last().term.0 - 2 + TERMS_SKIPPED), index: 1000 };
    let leader_state = LeaderState {
        term: base.term,
        opening: 500,
        committed: base.index,
        floor: base.index,
        round: 0,
        leases: Default::default(),
        isolated: false,
    };
    let body = Body::Copy { leader_state, base, source: node(2) };
    let message = Message { from: ReplicaId::new(99), to: None, committed: Position::default(), body };
    backup.handle(group.now, Input::Peer { from: node(2), message });
    let mut actions = std::iter::from_fn(|| backup.poll(group.now));
    assert!(actions.any(|action| matches!(action, Action::Copy { whole: true, .. })));
}

#[test]
fn a_rally_ends_though_syncs_take_seconds() {
    let times = [0, 500, 1300, 2000, 5000];
    for millis in times.into_iter().flat_map(|leader| times.map(|one| [leader, one, 2000, 0])) {
        for (start, rebooted) in [
            (Group::with_gateway as fn() -> Group, &[0, 1, 2][..]),
            (Group::with_gateway, &[1, 2]),
            (Group::of_three, &[0, 1, 2]),
        ] {
            let mut group = Group { sync_times: millis.map(Duration::from_millis), ..start() };
            group.reboot(rebooted);
            (0..60).for_each(|_| group.wait(Duration::from_secs(1)));
            assert!(group.is_serving(), "{millis:?}, {rebooted:?} rebooted");
        }
    }
}

#[test]
fn two_disks_whose_syncs_take_three_seconds_seat_a_backup_that_has_rebooted() {
    for millis in [[3141, 19, 2839, 0], [3972, 79, 2931, 0], [3927, 40, 2913, 0], [3676, 18, 3102, 0]] {
        let mut group = Group { sync_times: millis.map(Duration::from_millis), ..Group::with_gateway() };
        group.reboot(&[1]);
        let serves = (0..120).any(|_| {
            group.wait(Duration::from_secs(1));
            group.is_serving()
        });
        assert!(serves, "{millis:?}");
    }
}

#[test]
fn after_a_power_cut_the_group_forms_as_soon_as_it_has_links() {
    let mut group = Group::with_gateway();
    group.lacks_links = true;
    group.reboot(&[0, 1, 2]);
    group.lacks_links = false;
    for (index, replica) in group.replicas.iter_mut().flatten().enumerate() {
        (0..3)
            .filter(|other| *other != index)
            .for_each(|it| replica.handle(group.now, Input::Linked(node(it))));
    }
    group.wait(Duration::from_millis(1));
    assert!(group.has_primary());
}

#[test]
fn a_long_run_of_memberships_leaves_no_deadline_in_the_past() {
    let count = 3 * crate::APPLIED_AT_ONCE;
    let entries = Vec::from_iter((1..=count).map(|index| membership(1, index, &[0, 1, 2], &[])));
    let (disks, now) = (vec![disk_with(&entries)], Moment::default());
    let mut group = Group { now, disks, replicas: vec![None], ..Group::default() };
    group.restart_process(0);
    let replica = group.replicas[0].as_mut().unwrap();
    while replica.poll(now).is_some() {}
    assert!(replica.deadline().is_none_or(|deadline| deadline > now));
}

#[test]
fn a_group_that_began_without_a_secret_is_not_held_by_a_gateways_bare_word() {
    let Group { now, replicas, .. } = Group::of_three();
    let mut primary = replicas.into_iter().flatten().find(|it| it.status().role == Role::Primary).unwrap();
    assert_eq!(primary.status().holding, None);
    let (from, term) = ("g1".parse().unwrap(), primary.status().term);
    let record = Record { committed: Position { term: Term(term.0 + 1), index: 1 }, ..Record::default() };
    primary.handle(now, Input::Gateways(vec![from]));
    primary.handle(now, witness(from, term, None, record));
    while primary.poll(now).is_some() {}
    assert_eq!(primary.status().holding, None);
}

#[test]
fn a_primary_is_replaced_only_while_neither_backup_can_fetch_from_it() {
    let fail = |group: &mut Group, backup: usize, millis| {
        let input = Input::Unfetched { from: node(0), took: Duration::from_millis(millis) };
        group.replicas[backup].as_mut().unwrap().handle(group.now, input);
        group.wait(Duration::from_secs(1));
        group.replicas[0].as_ref().unwrap().status().role != Role::Primary
    };
    let mut group = Group::of_three();
    // One brief failure is not enough, nor is one backup.
    assert!(!fail(&mut group, 1, 1) && !fail(&mut group, 2, 1) && !fail(&mut group, 1, 1));
    group.work(1);
    assert!(!fail(&mut group, 2, 3000));
    assert!(fail(&mut group, 1, 3000) && group.is_serving());
}

#[test]
fn a_gateway_that_claims_to_have_backed_the_last_term_does_not_put_off_an_operators_rally() {
    let mut group = Group::with_gateway();
    let backs = Candidacy { term: Term((u64::MAX << 40) - 1), ..Candidacy::default() };
    group.lie = Some(Record { backs, ..Record::default() });
    group.cut_power(2);
    group.reboot(&[0, 1]);
    group.trust_disks();
    assert!(group.has_primary());
}

#[test]
fn the_time_that_a_vote_waits_for_its_disk_counts_against_the_leases_that_it_names() {
    let mut group = Group::of_three();
    let (asked, voter) = (group.now, group.replicas[1].as_mut().unwrap());
    voter.local.backed.note_unknown(asked, Duration::from_millis(1000));
    let body =
        Body::RequestVote { pre_vote: false, term: Term(voter.status().term.0 + 1), last: voter.last() };
    let message = Message { from: ReplicaId::new(99), to: None, committed: Position::default(), body };
    voter.handle(asked, Input::Peer { from: node(2), message });
    let sync = std::iter::from_fn(|| voter.poll(asked))
        .filter_map(|action| if let Action::Sync(id) = action { Some(id) } else { None })
        .last();

    let saved = asked + Duration::from_millis(700);
    voter.handle(saved, Input::Synced(sync.unwrap()));
    let leases = std::iter::from_fn(|| voter.poll(saved)).find_map(|action| match action {
        Action::Send { message: Message { body: Body::Vote { granted: true, leases, .. }, .. }, .. } => {
            Some(leases)
        }
        _ => None,
    });
    assert_eq!(leases.map(|it| it.unknown), Some(Duration::from_millis(300)));
}

#[test]
fn a_voter_stands_at_once_if_the_candidate_that_it_stood_aside_for_has_fallen_behind() {
    let mut group = Group::of_three();
    let (now, from) = (group.now, group.replicas[1].as_ref().unwrap().local.config.id);
    let voter = group.replicas[2].as_mut().unwrap();
    let (term, own) = (Term(voter.status().term.0 + 1), voter.last());
    voter.handle(now, Input::Suspected(node(0)));
    // As if the old primary's last entries had come between the two requests.
    for (pre_vote, index) in [(true, own.index + 1), (false, own.index - 1)] {
        let body = Body::RequestVote { pre_vote, term, last: Position { index, ..own } };
        voter.handle(
            now,
            Input::Peer {
                from: node(1),
                message: Message { from, to: None, committed: Position::default(), body },
            },
        );
    }
    let mut has_stood = false;
    while let Some(action) = voter.poll(now) {
        match action {
            Action::Sync(id) => voter.handle(now, Input::Synced(id)),
            Action::Send { message, .. } => {
                has_stood |= matches!(message.body, Body::RequestVote { term: asked, .. } if asked > term);
            }
            _ => {}
        }
    }
    assert!(has_stood);
}

#[test]
fn the_only_machine_that_can_run_the_program_takes_over_again_after_its_reboot() {
    let mut group = Group { unfit: vec![1, 2], ..Group::with_gateway() };
    let is_primary =
        |group: &Group, index: usize| group.replicas[index].as_ref().unwrap().next_epoch().is_some();
    for away in [0, 1, 100].map(Duration::from_secs) {
        group.cut_power(0);
        for replica in group.replicas.iter_mut().flatten() {
            replica.handle(group.now, Input::Suspected(node(0)));
            replica.handle(group.now, Input::ProgramFailed);
        }
        group.wait(away);
        group.restart_process(0);
        group.replicas.iter_mut().flatten().for_each(|it| it.handle(group.now, Input::Alive(node(0))));
        group.wait(Duration::from_secs(33));
        assert!(is_primary(&group, 0), "after {away:?}");
        group.work(10);
    }
}

#[test]
fn a_service_goes_on_soon_after_its_program_has_stopped_failing_everywhere() {
    let mut group = Group { unfit: vec![0, 1, 2], ..Group::with_gateway() };
    group.replicas.iter_mut().flatten().for_each(|it| it.handle(group.now, Input::ProgramFailed));
    group.wait(Duration::from_secs(20));
    group.unfit.clear();
    let runs_after_another_second = |_: &u32| {
        group.wait(Duration::from_secs(1));
        group.replicas.iter().flatten().any(|it| it.next_epoch().is_some())
    };
    let seconds = (1..=33).find(runs_after_another_second).unwrap();
    known_bug::shows("long-back-off", (seconds <= 3).then_some(()).ok_or(format!("it took {seconds} s")));
}

#[test]
fn an_import_can_do_without_the_first_backup_that_answers() {
    let image = Saved { mark: crate::Mark::of_import(1, Term(1), (0..3).map(node)), ..Saved::default() };
    let mut group = Group::start(vec![image, Saved::default(), Saved::default()]);
    group.cut_power(2);
    group.restart_process(0);
    group.full = Some(1);
    group.replicas[0].as_mut().unwrap().create(group.now).unwrap();
    group.wait(Duration::from_millis(100));
    group.restart_process(2);
    group.wait(Duration::from_secs(1));
    assert!(group.replicas[0].as_ref().unwrap().next_epoch().is_some());
}
