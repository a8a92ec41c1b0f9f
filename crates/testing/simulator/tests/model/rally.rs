//! Rallies, with disks that are rolled back, wiped or deleted, and gateways that restart, are enrolled and are dropped.
//!
//! Every entry may be seen: by a client once a quorum has it, and by an operator once it is committed. A rally is
//! one step. Markers and what replicas know of each other's disks are left out, since they only rule disks out.

use stateright::{Model, Property};

const NODES: usize = 5;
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
    /// A gateway's record commits the membership that enrols it.
    NewcomerIsItsOwnWitness,
    DroppedGatewayLetsOut,
    /// A dropped gateway's record counts, though some voter that was present at the drop lacks the entry.
    DroppedGatewayRecordsAlone,
    /// A rally does without a dropped gateway by the vote of one that was absent at the drop.
    AbsentVoterWillDo,
    /// A rally goes by its last membership, committed or not.
    DropCountsAtOnce,
    DroppedGatewayHasNoVeto,
    EmptySetVouches,
    /// A rally of all disks goes on without a silent witness, though a voter is on record as away.
    SilenceWillDo,
    /// It does without those that were dropped.
    DroppedGatewayMayBeSilent,
    /// A roll call finds only backups' disks to be behind.
    PrimaryIsNeverAway,
}

/// Why a rally of all disks has lost what was seen, with every machine as it would be after a power cut.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Limit {
    /// The old disks are from before anyone was on record as away, and the gateways that know better are silent.
    NoRecord,
    /// Each witness answers, but one has restarted and lost its last position.
    LostPosition,
}

/// How much may happen.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Budget {
    voters: usize,
    /// How many gateways the group begins with.
    witnesses: usize,
    entries: usize,
    epochs: u8,
    elections: u8,
    reboots: u8,
    roll_backs: u8,
    wipes: u8,
    moves: u8,
    gateway_restarts: u8,
    gateway_changes: u8,
    drops: u8,
    /// How often the record of who is away may change.
    absences: u8,
    /// How many disks may stop taking writes, until their machines restart.
    full_disks: u8,
    /// Whether each election is a rally of all disks, at which as many gateways are silent as may be.
    is_lonely: bool,
    replacements: u8,
    /// Whether a run ends with its last election, whose winner must have all that was seen.
    ends_with_elections: bool,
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
    dropped: [bool; GATEWAYS],
    /// The nodes that are on record as away, one bit each. Any gateways were dropped without them.
    absent: u8,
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
    /// If its disk is full: how much of the log is on it.
    saved: Option<usize>,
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
    committed: usize,
    /// How long the log was after a roll call beside a full disk. No such log may pass for lack of a record.
    called_at: Option<usize>,
    has_rallied_without_a_gateway: bool,
    has_rallied_a_majority: bool,
    has_rallied_unseated: bool,
    is_undetectable: bool,
    limit: Option<Limit>,
    has_rallied_beside_silence: bool,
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
    /// Nothing rests on the gateway's being dead, or on those nodes' being away.
    Drop {
        primary: usize,
        gateway: usize,
        absent: u8,
    },
    /// Puts those nodes on record as away, or strikes all off.
    NoteAway {
        primary: usize,
        absent: u8,
    },
    FillDisk(usize),
    /// Puts on record each voter whose disk is full.
    CallTheRoll(usize),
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
        /// Every gateway that it can do without is silent.
        is_lonely: bool,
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
        [self.voters, self.outgoing].iter().all(|set| 2 * votes(set) > set.iter().flatten().count())
    }

    fn present(&self) -> impl Iterator<Item = (usize, Id)> {
        self.seats().filter(|(node, _)| self.absent >> node & 1 == 0)
    }

    fn has_witnesses(&self) -> bool {
        self.gateways.contains(&true)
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
        self.memberships_from(self.committed())
    }

    fn memberships_from(&self, committed: usize) -> impl Iterator<Item = Membership> + Clone {
        let (committed, later) = self.log.split_at(committed);
        let in_force = committed.iter().rev().find_map(|entry| entry.membership);
        later.iter().filter_map(|entry| entry.membership).chain(in_force)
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
        self.log.truncate(entries.min(self.saved.take().unwrap_or(entries)));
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
        self.committed = self.committed.max(length);
        self.show(primary, length);
        Some(())
    }

    fn elect(&mut self, candidate: usize, voters: u8, term: u8, membership: Membership) -> Option<()> {
        spend(&mut self.left.elections)?;
        for voter in (0..NODES).filter(|node| voters >> node & 1 == 1) {
            let can_save = self.nodes[voter].saved.is_none();
            (can_save && self.nodes[voter].last() <= self.nodes[candidate].last()).then_some(())?;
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
        let Node { term, log, lead, saved, .. } = state.nodes[primary].clone();
        let (mut lead, membership, follower) =
            (lead?, state.nodes[primary].membership()?, &mut state.nodes[node]);
        (follower.term < term || (follower.term == term && follower.lead.is_none())).then_some(())?;
        (follower.term, follower.lead, follower.log) = (term, None, log.clone());
        if membership.seats().any(|seat| seat == (node, follower.id)) {
            lead.stored[node] = follower.saved.unwrap_or(log.len());
        }
        let own = saved.unwrap_or(log.len());
        let has =
            |length: usize, node: usize| length <= if node == primary { own } else { lead.stored[node] };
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
        let enrols = |it: Membership| {
            it.gateways[gateway]
                || !it.has_witnesses()
                || (it.dropped[gateway] && self.has(Flaw::DroppedGatewayLetsOut))
        };
        let (term, is_enrolled) =
            (node.term, node.memberships().all(enrols) || self.has(Flaw::AnyGatewayLetsOut));
        let is_leased = state.gateways[gateway].lease == Some(term);
        let may_lease = state.has_majority(primary) && !state.is_fenced_off(term);
        (node.lead?.committed > 0 && is_enrolled && (is_leased || may_lease)).then_some(())?;
        let reached = state.record(primary, gateway)?;
        (state.gateways[gateway].lease, state.gateways[gateway].is_complete) = (Some(term), true);
        state.let_out = state.let_out.max(reached);
        state.show(primary, reached);
        Some(())
    }

    fn record(&self, state: &mut State, primary: usize, gateway: usize) -> Option<()> {
        let (node, lead) = (&state.nodes[primary], state.nodes[primary].lead?);
        let is_living =
            |it: &Membership| (0..GATEWAYS).any(|one| it.gateways[one] && !state.gateways[one].is_forgotten);
        let has_it = |(voter, _)| {
            voter == primary && node.saved.is_none_or(|saved| saved >= lead.reached)
                || lead.stored[voter] >= lead.reached
                || self.has(Flaw::DroppedGatewayRecordsAlone)
        };
        let counts =
            |it: Membership| it.gateways[gateway] || (it.dropped[gateway] && it.present().all(has_it));
        let is_fit =
            node.memberships().filter(is_living).all(counts) || self.has(Flaw::NewcomerIsItsOwnWitness);
        (is_fit && node.memberships().any(|it| it.gateways[gateway] || it.dropped[gateway])).then_some(())?;
        let recorded = state.record(primary, gateway)?;
        if state.has_majority(primary) || self.has(Flaw::RecordWithoutARound) {
            state.commit(primary, recorded)?;
        }
        Some(())
    }

    /// The gateways that must vouch for a rally of `voters`, if any can.
    fn witnesses(&self, state: &State, best: &Node, voters: u8) -> Option<Vec<usize>> {
        // Any replica may have told it of a commit. To know of more is to ask fewer.
        let told = best.log.iter().zip(&state.seen[..state.committed]).take_while(|(a, b)| a == b).count();
        let committed =
            if self.has(Flaw::DropCountsAtOnce) { best.log.len() } else { told.max(best.committed()) };
        let memberships = best.memberships_from(committed);
        let remembers = |(node, id): (usize, Id)| voters >> node & 1 == 1 && state.nodes[node].id == id;
        let is_needed = |gateway: &usize| {
            memberships.clone().any(|it| {
                let does_without = it.present().any(remembers) || self.has(Flaw::AbsentVoterWillDo);
                it.gateways[*gateway] || (it.dropped[*gateway] && !does_without)
            })
        };
        let can_vouch = memberships.clone().all(|it| it.has_witnesses()) || self.has(Flaw::EmptySetVouches);
        can_vouch.then(|| (0..GATEWAYS).filter(is_needed).collect())
    }

    fn rally(&self, state: &mut State, candidate: usize, voters: u8, is_lonely: bool) -> Option<()> {
        let (best, is_present) = (&state.nodes[candidate], |node: usize| voters >> node & 1 == 1);
        let (old, last) = (best.membership()?, best.last());
        let counts = |node: usize, id: Id| is_present(node) && state.nodes[node].id.store == id.store;
        let is_stranger = |(node, id): (usize, Id)| is_present(node) && state.nodes[node].id != id;
        (old.is_quorum(counts) && old.seats().any(is_stranger)).then_some(())?;
        let excuses = |node| self.has(Flaw::EmptyDiskCounts) && is_present(node);
        let has_all_disks = old.seats().all(|(node, id)| counts(node, id) || excuses(node));

        let is_away = |node: usize| old.absent >> node & 1 == 1;
        let has_left_one_behind = old.seats().any(|(node, _)| is_away(node))
            && old.is_quorum(|node, id| !is_away(node) && state.nodes[node].id != id);
        let must_answer = |gateway: &usize| {
            let heeds_dropped = !self.has(Flaw::DroppedGatewayMayBeSilent);
            let is_witness = |it: Membership| it.gateways[*gateway] || it.dropped[*gateway] && heeds_dropped;
            has_left_one_behind && best.memberships().any(is_witness) && !self.has(Flaw::SilenceWillDo)
        };
        // Any other gateway may be out of reach. But with all disks there, no rally may pass over one that knows better.
        let asked = match has_all_disks {
            true => (0..GATEWAYS).filter(|it| !is_lonely || must_answer(it)).collect(),
            false => self.witnesses(state, best, voters).filter(|_| !is_lonely)?,
        };
        let knows_better = |gateway: &usize| state.gateways[*gateway].record > last;
        let has_veto =
            |gateway: &&usize| !(old.dropped[**gateway] && self.has(Flaw::DroppedGatewayHasNoVeto));
        (!asked.iter().filter(has_veto).any(knows_better) || self.has(Flaw::NoGatewayIsAsked))
            .then_some(())?;
        let knows_better = asked.iter().any(knows_better);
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
        let has_lost_position = state.left.gateway_restarts < self.0.gateway_restarts;
        let limit = if has_left_one_behind {
            has_lost_position.then_some(Limit::LostPosition)
        } else {
            state.called_at.is_none_or(|length| best.log.len() < length).then_some(Limit::NoRecord)
        };
        let limit = limit.filter(|_| has_all_disks);
        state.is_undetectable = has_two_old_disks
            && !knows_better
            && lacks(state.seen.len())
            && (limit.is_some()
                || (!has_all_disks && !lacks(state.let_out) && sets.into_iter().any(are_all_heard)));
        state.limit = limit.filter(|_| state.is_undetectable && self.0.absences > 0);
        state.has_rallied_beside_silence |= is_lonely && asked.is_empty() && !state.is_undetectable;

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
            state.has_rallied_without_a_gateway |=
                (0..GATEWAYS).any(|it| old.dropped[it] && !asked.contains(&it));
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
        let voters = std::array::from_fn(|node| (node < self.0.voters).then(Id::default));
        let gateways = std::array::from_fn(|gateway| gateway < self.0.witnesses);
        let membership =
            Some(Membership { voters, outgoing: voters, gateways, dropped: [false; GATEWAYS], absent: 0 });
        let log = vec![Entry { term: 1, author: 0, committed: 0, membership }];
        let mut state = State { seen: log.clone(), committed: 1, left: self.0, ..State::default() };
        state.nodes[..self.0.voters].fill(Node { term: 1, log, ..Node::default() });
        state.nodes[0].lead = Some(Lead { stored: [0; NODES], reached: 1, committed: 1 });
        state.gateways[..self.0.witnesses].fill(Gateway {
            record: (1, 1),
            is_complete: true,
            ..Gateway::default()
        });
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.is_undetectable || (self.0.ends_with_elections && state.left.elections == 0) {
            return;
        }
        steps.push(Step::LeasesEnd);
        steps.extend((0..GATEWAYS).map(Step::RestartGateway));
        for (one, node) in state.nodes.iter().enumerate() {
            let Some(membership) = node.membership() else { continue };
            steps.extend((state.left.reboots > 0).then_some(Step::Reboot(one)));
            // The backups are alike.
            let may_fill = state.left.full_disks > 0 && [0, self.0.voters - 1].contains(&one);
            steps.extend(may_fill.then_some(Step::FillDisk(one)));
            steps.extend((state.left.wipes > 0).then_some(Step::Wipe(one)));
            let lengths = (1..=node.log.len()).filter(|_| state.left.roll_backs > 0);
            steps.extend(lengths.map(|entries| Step::RollBack { node: one, entries }));
            let seated: u8 = (0..NODES).map(|node| u8::from(membership.has_node(node)) << node).sum();
            let is_electorate = |voters: &u8| {
                voters >> one & 1 == 1
                    && 2 * voters.count_ones() as usize > self.0.voters
                    && voters & !seated == 0
            };
            for voters in (0..1u8 << NODES).filter(is_electorate).filter(|_| state.left.elections > 0) {
                let rally = |is_lonely| Step::Rally { candidate: one, voters, is_lonely };
                match self.0.is_lonely {
                    true => steps.extend((voters == seated).then(|| rally(true))),
                    false => steps.extend([Step::Elect { candidate: one, voters }, rally(false)]),
                }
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
            // The gateways are alike, and so are the backups until one of them has been named.
            let last = self.0.voters - 1;
            for absent in [1 << last, 3 << (last - 1)].into_iter().take(self.0.voters / 2) {
                steps.push(Step::Drop { primary, gateway: 0, absent });
            }
            if self.0.full_disks > 0 {
                steps.extend([Step::CallTheRoll(primary), Step::Drop { primary, gateway: 0, absent: 1 }]);
            }
            steps.extend([0, 1 << last].map(|absent| Step::NoteAway { primary, absent }));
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
            Step::Record { primary, gateway } => self.record(&mut next, primary, gateway)?,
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
                (membership.dropped, membership.absent) = ([false; GATEWAYS], 0);
                membership.has_witnesses().then_some(())?;
                next.append(primary, Some(membership))?;
            }
            Step::Drop { primary, gateway, absent } => {
                spend(&mut next.left.drops)?;
                let mut membership =
                    state.nodes[primary].settled().filter(|it| it.gateways == [true; GATEWAYS])?;
                (membership.gateways[gateway], membership.dropped[gateway]) = (false, true);
                next.append(primary, Some(Membership { absent, ..membership }))?;
            }
            Step::NoteAway { primary, absent } => {
                spend(&mut next.left.absences)?;
                let old = state.nodes[primary].settled().filter(|it| it.absent != absent)?;
                next.append(primary, Some(Membership { absent, dropped: [false; GATEWAYS], ..old }))?;
            }
            Step::FillDisk(node) => {
                spend(&mut next.left.full_disks)?;
                next.nodes[node].saved = Some(state.nodes[node].log.len());
            }
            Step::CallTheRoll(primary) => {
                let old = state.nodes[primary].settled().filter(|_| state.called_at.is_none())?;
                let full = (0..NODES).find(|node| state.nodes[*node].saved.is_some())?;
                if full != primary || !self.has(Flaw::PrimaryIsNeverAway) {
                    next.append(primary, Some(Membership { absent: old.absent | 1 << full, ..old }))?;
                }
                next.called_at = Some(next.nodes[primary].log.len());
            }
            Step::ReplaceGateway(primary) => {
                spend(&mut next.left.replacements)?;
                let old = state.nodes[primary].settled().filter(|it| it.gateways[0] != it.gateways[1])?;
                next.gateways[usize::from(old.gateways[1])].is_forgotten = true;
                let gateways = old.gateways.map(|it| !it);
                next.append(primary, Some(Membership { gateways, dropped: [false; GATEWAYS], ..old }))?;
            }
            Step::Elect { candidate, voters } => {
                let membership = state.nodes[candidate].membership()?;
                let votes = |node: usize, id| voters >> node & 1 == 1 && state.nodes[node].id == id;
                let is_seated = |node| membership.seats().any(|seat| seat == (node, state.nodes[node].id));
                let are_seated = (0..NODES).filter(|node| voters >> node & 1 == 1).all(is_seated);
                (are_seated && membership.is_quorum(votes)).then_some(())?;
                next.elect(candidate, voters, state.latest_term(voters) + 1, membership)?;
            }
            Step::Rally { candidate, voters, is_lonely } => {
                self.rally(&mut next, candidate, voters, is_lonely)?
            }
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
        if let Step::Elect { candidate, .. } | Step::Rally { candidate, .. } = step {
            let is_judged = self.0.ends_with_elections && next.left.elections == 0 && !next.is_undetectable;
            next.is_broken |= is_judged && !next.nodes[candidate].log.starts_with(&next.seen);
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
            Property::sometimes("a majority goes on by the gateways' word", |rally: &Self, state: &State| {
                let has_served = state.seen.last().is_some_and(|entry| entry.term > TERMS_SKIPPED);
                rally.0.is_lonely
                    || state.has_rallied_a_majority && (has_served || rally.0.ends_with_elections)
            }),
            Property::sometimes("it does so without a dropped gateway", |rally: &Self, state: &State| {
                rally.0.drops == 0 || rally.0.is_lonely || state.has_rallied_without_a_gateway
            }),
            Property::sometimes("a disk that doesn't count leads", |rally: &Self, state: &State| {
                rally.0.wipes == 0 || state.has_rallied_unseated
            }),
            Property::sometimes("two old disks pass for sound ones", |rally: &Self, state: &State| {
                rally.0.roll_backs < 2 || state.is_undetectable
            }),
            Property::sometimes(
                "with nobody away, a power cut needs no gateway",
                |rally: &Self, state: &State| rally.0.absences == 0 || state.has_rallied_beside_silence,
            ),
            Property::sometimes("so disks from before an absence pass", |rally: &Self, state: &State| {
                rally.0.absences == 0 || state.limit == Some(Limit::NoRecord)
            }),
            Property::sometimes(
                "and so do those that a restarted witness can't contradict",
                |rally: &Self, state: &State| {
                    rally.0.absences == 0
                        || rally.0.gateway_restarts == 0
                        || state.limit == Some(Limit::LostPosition)
                },
            ),
        ]
    }
}

const ONE_OLD_DISK: Budget = Budget {
    voters: 3,
    witnesses: 1,
    entries: 3,
    epochs: 1,
    elections: 1,
    reboots: 0,
    roll_backs: 1,
    wipes: 0,
    moves: 0,
    gateway_restarts: 1,
    gateway_changes: 0,
    drops: 0,
    absences: 0,
    full_disks: 0,
    is_lonely: false,
    replacements: 0,
    ends_with_elections: false,
};
const DRAIN: Budget = Budget { entries: 4, epochs: 0, moves: 1, ..ONE_OLD_DISK };
const EMPTY_DISK: Budget = Budget { elections: 2, wipes: 1, ..ONE_OLD_DISK };
const TWO_OLD_DISKS: Budget = Budget { elections: 2, roll_backs: 2, ..ONE_OLD_DISK };
const THREE_BAD_DISKS: Budget = Budget { wipes: 1, roll_backs: 2, ..ONE_OLD_DISK };
const REBOOT: Budget = Budget { elections: 2, reboots: 1, ..ONE_OLD_DISK };
const NEW_GATEWAY: Budget = Budget { entries: 4, gateway_changes: 1, ..ONE_OLD_DISK };
const OTHER_GATEWAY: Budget = Budget { epochs: 0, gateway_changes: 2, ..NEW_GATEWAY };
const FORGOTTEN_GATEWAY: Budget = Budget { entries: 4, gateway_restarts: 0, replacements: 1, ..ONE_OLD_DISK };
const FIRST_GATEWAY: Budget =
    Budget { witnesses: 0, gateway_restarts: 0, ends_with_elections: true, ..NEW_GATEWAY };
const DROP: Budget = Budget { witnesses: 2, entries: 4, drops: 1, gateway_restarts: 0, ..ONE_OLD_DISK };
const BRIEF_DROP: Budget = Budget { ends_with_elections: true, ..DROP };
const DROP_AND_RETURN: Budget = Budget { epochs: 0, gateway_changes: 1, gateway_restarts: 1, ..BRIEF_DROP };
const DROP_AND_FAILOVER: Budget = Budget { epochs: 0, elections: 2, ..BRIEF_DROP };
const DROP_AND_FORGET: Budget = Budget { epochs: 0, replacements: 1, ..BRIEF_DROP };
const DROP_AND_TWO_OLD_DISKS: Budget = Budget { roll_backs: 2, gateway_restarts: 1, ..BRIEF_DROP };
const DROP_AMONG_FIVE: Budget = Budget { voters: 5, ..BRIEF_DROP };
const ABSENCE: Budget = Budget {
    entries: 4,
    roll_backs: 2,
    absences: 1,
    is_lonely: true,
    ends_with_elections: true,
    ..ONE_OLD_DISK
};
const ABSENCE_AND_RETURN: Budget = Budget { entries: 5, absences: 2, gateway_restarts: 0, ..ABSENCE };
const ABSENCE_AND_NEW_GATEWAY: Budget =
    Budget { entries: 5, gateway_changes: 1, gateway_restarts: 0, ..ABSENCE };
const ABSENCE_AND_DROP: Budget =
    Budget { witnesses: 2, entries: 5, epochs: 2, drops: 1, absences: 0, gateway_restarts: 0, ..ABSENCE };

const FULL_DISK: Budget = Budget { absences: 0, full_disks: 1, reboots: 1, gateway_restarts: 0, ..ABSENCE };
const FULL_DISK_AND_DROP: Budget = Budget { full_disks: 1, ..BRIEF_DROP };

#[test]
fn a_full_disk_is_away_whether_it_is_the_primarys_or_a_backups() {
    crate::assert_safe(Rally(FULL_DISK, None));
    crate::assert_safe(Rally(FULL_DISK_AND_DROP, None));
    crate::assert_unsafe(Rally(FULL_DISK, Some(Flaw::PrimaryIsNeverAway)));
}

#[test]
fn two_old_disks_that_record_an_absence_pass_only_if_a_witness_has_lost_its_position() {
    for budget in [ABSENCE, ABSENCE_AND_RETURN, ABSENCE_AND_NEW_GATEWAY, ABSENCE_AND_DROP] {
        crate::assert_safe(Rally(budget, None));
    }
}

#[test]
fn each_witness_must_answer_for_that() {
    crate::assert_unsafe(Rally(ABSENCE, Some(Flaw::SilenceWillDo)));
    crate::assert_unsafe(Rally(ABSENCE_AND_DROP, Some(Flaw::DroppedGatewayMayBeSilent)));
}

#[test]
fn a_group_does_without_the_gateways_that_it_has_dropped() {
    for budget in
        [FIRST_GATEWAY, DROP, DROP_AND_RETURN, DROP_AND_FAILOVER, DROP_AND_FORGET, DROP_AND_TWO_OLD_DISKS]
    {
        crate::assert_safe(Rally(budget, None));
    }
}

#[test]
fn a_group_of_five_does_without_the_gateways_that_it_has_dropped() {
    crate::assert_safe(Rally(DROP_AMONG_FIVE, None));
}

#[test]
fn each_rule_for_enrolling_and_dropping_is_needed() {
    use Flaw::*;
    for (budget, flaw) in [
        (FIRST_GATEWAY, EmptySetVouches),
        (NEW_GATEWAY, NewcomerIsItsOwnWitness),
        (BRIEF_DROP, DroppedGatewayLetsOut),
        (BRIEF_DROP, DroppedGatewayRecordsAlone),
        (BRIEF_DROP, AbsentVoterWillDo),
        (DROP_AND_FAILOVER, DropCountsAtOnce),
        (DROP_AND_TWO_OLD_DISKS, DroppedGatewayHasNoVeto),
        (DROP_AMONG_FIVE, DroppedGatewayRecordsAlone),
        (DROP_AMONG_FIVE, AbsentVoterWillDo),
    ] {
        println!("{flaw:?}");
        crate::assert_unsafe(Rally(budget, Some(flaw)));
    }
}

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
