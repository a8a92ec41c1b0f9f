//! Rallies, with disks that are rolled back, wiped or deleted, and gateways that restart, come and go.
//!
//! Every entry may be seen: by a client once a quorum has it, and by an operator once it is committed. A rally is
//! one step. Markers and what replicas know of each other's disks are left out, since they only rule disks out.

use stateright::{Model, Property};

const NODES: usize = 4;
const GATEWAYS: usize = 2;
/// More than any budget has elections.
const TERMS_SKIPPED: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// One disk of a rally may be an empty one.
    EmptyDiskCounts,
    NoGatewayIsAsked,
    RestartedGatewayVouches,
    ForgottenGatewayVouches,
    /// A majority goes on though all of it has restarted, and the third voter is not heard.
    NobodyNeedRemember,
    AnyGatewayLetsOut,
    GatewayIsAskedDuringALease,
    CommitUnwitnessed,
    /// A gateway's record counts though the primary has lost its majority.
    RecordWithoutARound,
    NoTermsSkipped,
}

/// How much may happen.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Budget {
    entries: usize,
    epochs: u8,
    elections: u8,
    reboots: u8,
    roll_backs: u8,
    wipes: u8,
    moves: u8,
    gateway_restarts: u8,
    gateway_changes: u8,
    replacements: u8,
}

struct Rally(Budget, Option<Flaw>);

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Id {
    store: u8,
    life: u8,
}

type Voters = [Option<Id>; NODES];
/// A term, and the length of a log.
type Position = (u8, usize);

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Membership {
    voters: Voters,
    /// The same, unless the membership is joint.
    outgoing: Voters,
    gateways: [bool; GATEWAYS],
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Entry {
    term: u8,
    /// Tells apart the entries of two primaries in one term.
    author: usize,
    /// What its author knew to be committed.
    committed: usize,
    /// `None` in an epoch.
    membership: Option<Membership>,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct Node {
    id: Id,
    term: u8,
    log: Vec<Entry>,
    lead: Option<Lead>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Lead {
    stored: [usize; NODES],
    /// Both are 0 until they come to the term's first entry.
    reached: usize,
    committed: usize,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Gateway {
    record: Position,
    is_complete: bool,
    /// Only etcd knows that.
    is_forgotten: bool,
    /// The term whose lease is running.
    lease: Option<u8>,
    backs: u8,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    nodes: [Node; NODES],
    gateways: [Gateway; GATEWAYS],
    left: Budget,
    /// The longest log that anyone has seen, and how much of it clients have.
    seen: Vec<Entry>,
    let_out: usize,
    has_rallied_a_majority: bool,
    has_rallied_unseated: bool,
    is_undetectable: bool,
    is_broken: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Epoch(usize),
    Feed {
        primary: usize,
        node: usize,
    },
    /// Through a gateway whose lease runs, or can be granted.
    LetOut {
        primary: usize,
        gateway: usize,
    },
    Record {
        primary: usize,
        gateway: usize,
    },
    LeasesEnd,
    Move {
        primary: usize,
        from: usize,
    },
    LeaveJoint(usize),
    /// Control deletes a replica that has left. If its node is used again, it has an empty one.
    Delete {
        primary: usize,
        node: usize,
    },
    AddOrForget {
        primary: usize,
        gateway: usize,
    },
    /// The only gateway is forgotten, though it may be running, and the other takes its place.
    ReplaceGateway(usize),
    /// Voters are a set of nodes, one bit each.
    Elect {
        candidate: usize,
        voters: u8,
    },
    Rally {
        candidate: usize,
        voters: u8,
    },
    Reboot(usize),
    RollBack {
        node: usize,
        entries: usize,
    },
    Wipe(usize),
    RestartGateway(usize),
}

impl Membership {
    fn seats(&self) -> impl Iterator<Item = (usize, Id)> {
        [self.voters, self.outgoing]
            .into_iter()
            .flat_map(|set| (0..NODES).filter_map(move |it| Some((it, set[it]?))))
    }

    fn has_node(&self, node: usize) -> bool {
        self.seats().any(|(seated, _)| seated == node)
    }

    fn is_quorum(&self, counts: impl Fn(usize, Id) -> bool) -> bool {
        let votes = |set: &Voters| (0..NODES).filter(|it| set[*it].is_some_and(|id| counts(*it, id))).count();
        votes(&self.voters) >= 2 && votes(&self.outgoing) >= 2
    }
}

impl Node {
    fn membership(&self) -> Option<Membership> {
        self.log.iter().rev().find_map(|entry| entry.membership)
    }

    fn committed(&self) -> usize {
        self.log
            .iter()
            .map(|entry| entry.committed)
            .chain(self.lead.map(|it| it.committed))
            .max()
            .unwrap_or(0)
    }

    /// Those that may be in force.
    fn memberships(&self) -> impl Iterator<Item = Membership> + Clone {
        let (committed, later) = self.log.split_at(self.committed());
        let in_force = committed.iter().rev().find_map(|entry| entry.membership);
        later.iter().filter_map(|entry| entry.membership).chain(in_force)
    }

    /// Whether the gateway is in each of them, and whether it is in any.
    fn enrols(&self, gateway: usize) -> (bool, bool) {
        let mut all = self.memberships();
        (all.clone().all(|it| it.gateways[gateway]), all.any(|it| it.gateways[gateway]))
    }

    /// Its membership, if it is a primary and that is committed.
    fn settled(&self) -> Option<Membership> {
        let is_settled = self.log[self.lead?.committed..].iter().all(|entry| entry.membership.is_none());
        self.membership().filter(|_| is_settled)
    }

    fn last(&self) -> Position {
        (self.log.last().map_or(0, |entry| entry.term), self.log.len())
    }

    fn restart(&mut self, entries: usize) {
        self.log.truncate(entries);
        (self.id.life, self.lead) = (self.id.life + 1, None);
    }

    fn empty(&mut self) {
        *self = Self { id: Id { store: self.id.store + 1, life: 0 }, ..Self::default() };
    }
}

fn spend(left: &mut u8) -> Option<()> {
    left.checked_sub(1).map(|rest| *left = rest)
}

impl State {
    fn append(&mut self, author: usize, membership: Option<Membership>) -> Option<()> {
        let node = &mut self.nodes[author];
        let entry = Entry { term: node.term, author, committed: node.committed(), membership };
        (node.log.len() < self.left.entries).then(|| node.log.push(entry))
    }

    fn show(&mut self, primary: usize, length: usize) {
        let log = &self.nodes[primary].log[..length];
        if !self.seen.starts_with(log) {
            self.is_broken |= !log.starts_with(&self.seen);
            self.seen = log.to_vec();
        }
    }

    /// Whether a quorum would repeat a round of this primary's now.
    fn has_majority(&self, primary: usize) -> bool {
        let follows =
            |node: usize, id| self.nodes[node].id == id && self.nodes[node].term <= self.nodes[primary].term;
        self.nodes[primary].membership().is_some_and(|it| it.is_quorum(follows))
    }

    /// A new primary outwaits the leases of earlier terms.
    fn is_fenced_off(&self, term: u8) -> bool {
        self.gateways.iter().any(|it| it.lease.is_some_and(|leased| leased < term))
    }

    fn record(&mut self, primary: usize, gateway: usize) -> Option<usize> {
        let (node, gateway) = (&self.nodes[primary], &mut self.gateways[gateway]);
        let reached = node.lead?.reached;
        (reached > 0 && node.term >= gateway.record.0).then_some(())?;
        gateway.record = gateway.record.max((node.term, reached));
        Some(reached)
    }

    fn commit(&mut self, primary: usize, length: usize) -> Option<()> {
        let lead = self.nodes[primary].lead.as_mut()?;
        lead.committed = lead.committed.max(length);
        self.show(primary, length);
        Some(())
    }

    fn elect(&mut self, candidate: usize, voters: u8, term: u8, membership: Membership) -> Option<()> {
        spend(&mut self.left.elections)?;
        for voter in (0..NODES).filter(|node| voters >> node & 1 == 1) {
            (self.nodes[voter].last() <= self.nodes[candidate].last()).then_some(())?;
            (self.nodes[voter].term, self.nodes[voter].lead) = (term, None);
        }
        self.nodes[candidate].lead = Some(Lead::default());
        self.append(candidate, Some(membership))
    }

    fn latest_term(&self, voters: u8) -> u8 {
        (0..NODES).filter(|node| voters >> node & 1 == 1).map(|node| self.nodes[node].term).fold(0, u8::max)
    }
}

impl Rally {
    fn has(&self, flaw: Flaw) -> bool {
        self.1 == Some(flaw)
    }

    fn feed(&self, state: &mut State, primary: usize, node: usize) -> Option<()> {
        let Node { term, log, lead, .. } = state.nodes[primary].clone();
        let (mut lead, membership, follower) =
            (lead?, state.nodes[primary].membership()?, &mut state.nodes[node]);
        (follower.term < term || (follower.term == term && follower.lead.is_none())).then_some(())?;
        (follower.term, follower.lead, follower.log) = (term, None, log.clone());
        if membership.seats().any(|seat| seat == (node, follower.id)) {
            lead.stored[node] = log.len();
        }
        let has = |length: usize, node: usize| node == primary || lead.stored[node] >= length;
        let of_this_term = (1..=log.len()).rev().filter(|length| log[length - 1].term == term);
        let reached = of_this_term.clone().find(|length| membership.is_quorum(|node, _| has(*length, node)));
        let by_all =
            of_this_term.clone().find(|length| membership.seats().all(|(node, _)| has(*length, node)));
        lead.reached = lead.reached.max(reached.unwrap_or(0));
        state.nodes[primary].lead = Some(lead);
        state.commit(primary, if self.has(Flaw::CommitUnwitnessed) { reached } else { by_all }.unwrap_or(0))
    }

    fn let_out(&self, state: &mut State, primary: usize, gateway: usize) -> Option<()> {
        let node = &state.nodes[primary];
        let (term, is_enrolled) = (node.term, node.enrols(gateway).0 || self.has(Flaw::AnyGatewayLetsOut));
        let is_leased = state.gateways[gateway].lease == Some(term);
        let may_lease = state.has_majority(primary) && !state.is_fenced_off(term);
        (node.lead?.committed > 0 && is_enrolled && (is_leased || may_lease)).then_some(())?;
        let reached = state.record(primary, gateway)?;
        (state.gateways[gateway].lease, state.gateways[gateway].is_complete) = (Some(term), true);
        state.let_out = state.let_out.max(reached);
        state.show(primary, reached);
        Some(())
    }

    fn rally(&self, state: &mut State, candidate: usize, voters: u8) -> Option<()> {
        let (best, is_present) = (&state.nodes[candidate], |node: usize| voters >> node & 1 == 1);
        let (old, last) = (best.membership()?, best.last());
        let counts = |node: usize, id: Id| is_present(node) && state.nodes[node].id.store == id.store;
        let is_stranger = |(node, id): (usize, Id)| is_present(node) && state.nodes[node].id != id;
        (old.is_quorum(counts) && old.seats().any(is_stranger)).then_some(())?;
        let excuses = |node| self.has(Flaw::EmptyDiskCounts) && is_present(node);
        let has_all_disks = old.seats().all(|(node, id)| counts(node, id) || excuses(node));

        let asked = Vec::from_iter((0..GATEWAYS).filter(|gateway| best.enrols(*gateway).1));
        let knows_better = asked.iter().any(|gateway| state.gateways[*gateway].record > last);
        (!knows_better || self.has(Flaw::NoGatewayIsAsked)).then_some(())?;
        let mut term = state.latest_term(voters) + 1;
        let seats = |set: Voters| (0..NODES).filter_map(move |node| Some((node, set[node]?)));
        let are_all_heard = |set: Voters| seats(set).all(|(node, _)| is_present(node));
        let remembers = |set: Voters| seats(set).any(|seat| is_present(seat.0) && !is_stranger(seat));
        let sets = [old.voters, old.outgoing];
        if !has_all_disks {
            let has_what_all_stored = sets.into_iter().all(|set| remembers(set) || are_all_heard(set));
            (has_what_all_stored || self.has(Flaw::NobodyNeedRemember)).then_some(())?;
            let vouches = |it: &Gateway| {
                (it.is_complete || self.has(Flaw::RestartedGatewayVouches))
                    && (!it.is_forgotten || self.has(Flaw::ForgottenGatewayVouches))
                    && (it.lease.is_none() || self.has(Flaw::GatewayIsAskedDuringALease))
            };
            asked.iter().all(|gateway| vouches(&state.gateways[*gateway])).then_some(())?;
            if !self.has(Flaw::NoTermsSkipped) {
                term = asked.iter().map(|gateway| state.gateways[*gateway].backs).fold(term - 1, u8::max)
                    + TERMS_SKIPPED;
            }
        }
        // Two old disks look like sound ones. Gateways that vouch must still know all that clients have seen,
        // and what only an operator has seen must be gone from the third disk too.
        let lacks = |length: usize| !best.log.starts_with(&state.seen[..length]);
        let has_two_old_disks = self.0.roll_backs - state.left.roll_backs > 1;
        state.is_undetectable = has_two_old_disks
            && !knows_better
            && lacks(state.seen.len())
            && (has_all_disks || (!lacks(state.let_out) && sets.into_iter().any(are_all_heard)));

        // A disk that doesn't count may lead those that do, if all are heard and its log is the best.
        let is_fed = |node| node == candidate && old.seats().all(|(node, _)| is_present(node));
        state.has_rallied_unseated |=
            is_fed(candidate) && !old.seats().any(|(node, id)| node == candidate && counts(node, id));
        let heir = |node: usize, id| {
            if counts(node, id) || excuses(node) || is_fed(node) { state.nodes[node].id } else { id }
        };
        let rename = |set: Voters| std::array::from_fn(|node| set[node].map(|id| heir(node, id)));
        let membership = Membership { voters: rename(old.voters), outgoing: rename(old.outgoing), ..old };
        membership.seats().any(|seat| seat == (candidate, best.id)).then_some(())?;
        if !has_all_disks {
            asked.into_iter().for_each(|gateway| state.gateways[gateway].backs = term);
            state.has_rallied_a_majority = true;
        }
        state.elect(candidate, voters, term, membership)
    }
}

impl Model for Rally {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let voters = std::array::from_fn(|node| (node < 3).then(Id::default));
        let membership = Some(Membership { voters, outgoing: voters, gateways: [true, false] });
        let log = vec![Entry { term: 1, author: 0, committed: 0, membership }];
        let mut state = State { seen: log.clone(), left: self.0, ..State::default() };
        state.nodes[..3].fill(Node { term: 1, log, ..Node::default() });
        state.nodes[0].lead = Some(Lead { stored: [0; NODES], reached: 1, committed: 1 });
        state.gateways[0] = Gateway { record: (1, 1), is_complete: true, ..Gateway::default() };
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.is_undetectable {
            return;
        }
        steps.push(Step::LeasesEnd);
        steps.extend((0..GATEWAYS).map(Step::RestartGateway));
        for (one, node) in state.nodes.iter().enumerate() {
            let Some(membership) = node.membership() else { continue };
            steps.extend([Step::Reboot(one), Step::Wipe(one)]);
            steps.extend((1..=node.log.len()).map(|entries| Step::RollBack { node: one, entries }));
            let seated: u8 = (0..NODES).map(|node| u8::from(membership.has_node(node)) << node).sum();
            let is_electorate =
                |voters: &u8| voters >> one & 1 == 1 && voters.count_ones() > 1 && voters & !seated == 0;
            for voters in (0..1u8 << NODES).filter(is_electorate).filter(|_| state.left.elections > 0) {
                steps
                    .extend([Step::Elect { candidate: one, voters }, Step::Rally { candidate: one, voters }]);
            }
            let Some(primary) = node.lead.map(|_| one) else { continue };
            steps.extend([Step::Epoch(primary), Step::LeaveJoint(primary), Step::ReplaceGateway(primary)]);
            for node in (0..NODES).filter(|node| *node != primary) {
                match membership.has_node(node) {
                    true => steps.extend([Step::Feed { primary, node }, Step::Move { primary, from: node }]),
                    false => steps.push(Step::Delete { primary, node }),
                }
            }
            for gateway in 0..GATEWAYS {
                steps.extend([Step::LetOut { primary, gateway }, Step::Record { primary, gateway }]);
                steps.push(Step::AddOrForget { primary, gateway });
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Epoch(primary) => {
                (state.nodes[primary].lead?.committed > 0).then_some(())?;
                spend(&mut next.left.epochs)?;
                next.append(primary, None)?;
            }
            Step::Feed { primary, node } => self.feed(&mut next, primary, node)?,
            Step::LetOut { primary, gateway } => self.let_out(&mut next, primary, gateway)?,
            Step::Record { primary, gateway } => {
                let is_living = |it: &Membership| {
                    (0..GATEWAYS).any(|one| it.gateways[one] && !state.gateways[one].is_forgotten)
                };
                state.nodes[primary]
                    .memberships()
                    .filter(is_living)
                    .all(|it| it.gateways[gateway])
                    .then_some(())?;
                state.nodes[primary].enrols(gateway).1.then_some(())?;
                let recorded = next.record(primary, gateway)?;
                if state.has_majority(primary) || self.has(Flaw::RecordWithoutARound) {
                    next.commit(primary, recorded)?;
                }
            }
            Step::LeasesEnd => next.gateways.iter_mut().for_each(|gateway| gateway.lease = None),
            Step::Move { primary, from } => {
                spend(&mut next.left.moves)?;
                let mut membership = state.nodes[primary].settled().filter(|it| it.voters == it.outgoing)?;
                let to = (0..NODES).find(|node| !membership.has_node(*node))?;
                (membership.voters[from], membership.voters[to]) = (None, Some(state.nodes[to].id));
                next.append(primary, Some(membership))?;
            }
            Step::LeaveJoint(primary) => {
                let joint = state.nodes[primary].settled().filter(|it| it.voters != it.outgoing)?;
                next.append(primary, Some(Membership { outgoing: joint.voters, ..joint }))?;
            }
            // Control waits until every voter has the membership, but safety must not need that.
            Step::Delete { primary, node } => {
                state.nodes[primary].settled().filter(|_| !state.nodes[node].log.is_empty())?;
                (state.nodes[node].id.store == 0).then(|| next.nodes[node].empty())?;
            }
            Step::AddOrForget { primary, gateway } => {
                spend(&mut next.left.gateway_changes)?;
                let mut membership = state.nodes[primary].settled()?;
                membership.gateways[gateway] ^= true;
                membership.gateways.contains(&true).then_some(())?;
                next.append(primary, Some(membership))?;
            }
            Step::ReplaceGateway(primary) => {
                spend(&mut next.left.replacements)?;
                let membership = state.nodes[primary].settled().filter(|it| it.gateways == [true, false])?;
                next.gateways[0].is_forgotten = true;
                next.append(primary, Some(Membership { gateways: [false, true], ..membership }))?;
            }
            Step::Elect { candidate, voters } => {
                let membership = state.nodes[candidate].membership()?;
                let votes = |node: usize, id| voters >> node & 1 == 1 && state.nodes[node].id == id;
                let is_seated = |node| membership.seats().any(|seat| seat == (node, state.nodes[node].id));
                let are_seated = (0..NODES).filter(|node| voters >> node & 1 == 1).all(is_seated);
                (are_seated && membership.is_quorum(votes)).then_some(())?;
                next.elect(candidate, voters, state.latest_term(voters) + 1, membership)?;
            }
            Step::Rally { candidate, voters } => self.rally(&mut next, candidate, voters)?,
            Step::Reboot(node) => {
                spend(&mut next.left.reboots).map(|()| next.nodes[node].restart(usize::MAX))?
            }
            Step::RollBack { node, entries } => {
                spend(&mut next.left.roll_backs)?;
                next.nodes[node].restart(entries);
                next.nodes[node].term = next.nodes[node].last().0;
            }
            Step::Wipe(node) => spend(&mut next.left.wipes).map(|()| next.nodes[node].empty())?,
            Step::RestartGateway(gateway) => {
                let blank =
                    Gateway { is_forgotten: state.gateways[gateway].is_forgotten, ..Gateway::default() };
                (state.gateways[gateway] != blank).then_some(())?;
                spend(&mut next.left.gateway_restarts).map(|()| next.gateways[gateway] = blank)?
            }
        }
        // Fewer states tell the same story.
        for lead in next.nodes.iter_mut().filter_map(|node| node.lead.as_mut()) {
            lead.stored = lead.stored.map(|stored| if stored > lead.committed { stored } else { 0 });
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("safe", |_, state: &State| !state.is_broken),
            Property::sometimes("a majority goes on by the gateways' word", |_, state: &State| {
                state.has_rallied_a_majority
                    && state.seen.last().is_some_and(|entry| entry.term > TERMS_SKIPPED)
            }),
            Property::sometimes("a disk that doesn't count leads", |rally: &Self, state: &State| {
                rally.0.wipes == 0 || state.has_rallied_unseated
            }),
            Property::sometimes("two old disks pass for sound ones", |rally: &Self, state: &State| {
                rally.0.roll_backs < 2 || state.is_undetectable
            }),
        ]
    }
}

const ONE_OLD_DISK: Budget = Budget {
    entries: 3,
    epochs: 1,
    elections: 1,
    reboots: 0,
    roll_backs: 1,
    wipes: 0,
    moves: 0,
    gateway_restarts: 1,
    gateway_changes: 0,
    replacements: 0,
};
const DRAIN: Budget = Budget { entries: 4, epochs: 0, moves: 1, ..ONE_OLD_DISK };
const EMPTY_DISK: Budget = Budget { elections: 2, wipes: 1, ..ONE_OLD_DISK };
const TWO_OLD_DISKS: Budget = Budget { elections: 2, roll_backs: 2, ..ONE_OLD_DISK };
const THREE_BAD_DISKS: Budget = Budget { wipes: 1, roll_backs: 2, ..ONE_OLD_DISK };
const REBOOT: Budget = Budget { elections: 2, reboots: 1, ..ONE_OLD_DISK };
const NEW_GATEWAY: Budget = Budget { entries: 4, gateway_changes: 1, ..ONE_OLD_DISK };
const OTHER_GATEWAY: Budget = Budget { epochs: 0, gateway_changes: 2, ..NEW_GATEWAY };
const FORGOTTEN_GATEWAY: Budget = Budget { entries: 4, gateway_restarts: 0, replacements: 1, ..ONE_OLD_DISK };

#[test]
fn nothing_that_was_seen_is_forgotten_unless_two_old_disks_look_sound() {
    for budget in [
        DRAIN,
        EMPTY_DISK,
        TWO_OLD_DISKS,
        THREE_BAD_DISKS,
        REBOOT,
        NEW_GATEWAY,
        OTHER_GATEWAY,
        FORGOTTEN_GATEWAY,
    ] {
        crate::assert_safe(Rally(budget, None));
    }
}

#[test]
fn each_rule_of_the_rally_is_needed() {
    use Flaw::*;
    for (budget, flaw) in [
        (DRAIN, EmptyDiskCounts),
        (EMPTY_DISK, EmptyDiskCounts),
        (TWO_OLD_DISKS, NoGatewayIsAsked),
        (ONE_OLD_DISK, RestartedGatewayVouches),
        (FORGOTTEN_GATEWAY, ForgottenGatewayVouches),
        (TWO_OLD_DISKS, NobodyNeedRemember),
        (ONE_OLD_DISK, AnyGatewayLetsOut),
        (ONE_OLD_DISK, GatewayIsAskedDuringALease),
        (ONE_OLD_DISK, CommitUnwitnessed),
        (ONE_OLD_DISK, RecordWithoutARound),
        (REBOOT, NoTermsSkipped),
    ] {
        println!("{flaw:?}");
        crate::assert_unsafe(Rally(budget, Some(flaw)));
    }
}
