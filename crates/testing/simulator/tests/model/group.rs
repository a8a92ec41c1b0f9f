//! Commit and changes of membership, with replicas that restart, and one disk that is wiped or rolled back.
//!
//! An election is one step, and so is bringing one log level with the primary's. An acknowledgement still counts
//! after its sender has died, as one on the network would. A machine that never returns takes no more steps.
//!
//! A replica votes and acknowledges before it has loaded its image, and the load may find that damaged. So the disk of one
//! that has restarted may turn out empty at any later time. That it can't lead meanwhile only takes steps away.

use stateright::{Model, Property};
use wire::Durability;

const NODES: usize = 4;
const LAST_TERM: u8 = 2;
const MAX_RESTARTS: u8 = 2;
const LONGEST_LOG: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    ReleaseAlone,
    RestartKeepsTheVote,
    NoJointMembership,
    RallyOfAMajority,
    AnyoneRalliesFromMemory,
    /// A process keeps its vote though its disk lacks what its marker names.
    KeepVoteOnOldDisk,
    MarkerAfterAcknowledgement,
    MarkerWithoutTerm,
}

struct Group(Durability, Option<Flaw>);

/// For each node that has a seat, which life of its replica holds it.
type Voters = [Option<u8>; NODES];

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Membership {
    voters: Voters,
    /// The same, unless the membership is joint.
    outgoing: Voters,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Entry {
    term: u8,
    /// `None` in an epoch.
    membership: Option<Membership>,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct Node {
    life: u8,
    term: u8,
    log: Vec<Entry>,
    /// How many entries its marker says are on its disk. The marker has its life and term too.
    marked: usize,
    is_author: bool,
    /// On a primary: how many entries it has committed.
    committed: usize,
    /// On a primary: the life of each node that has acknowledged more than that, and how many entries.
    acks: Option<[(u8, u8); NODES]>,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    nodes: [Node; NODES],
    /// The longest log whose output was released, and the term that did so.
    released: (Vec<Entry>, u8),
    restarts: u8,
    has_ruined_a_disk: bool,
    has_resumed: bool,
    is_broken: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Epoch(usize),
    Feed {
        primary: usize,
        node: usize,
    },
    Seat {
        primary: usize,
        newcomer: usize,
        instead_of: usize,
    },
    LeaveJoint(usize),
    /// Voters are a set of nodes, one bit each.
    Elect {
        candidate: usize,
        voters: u8,
    },
    Rally {
        candidate: usize,
        voters: u8,
    },
    /// With its machine, so that the marker is lost.
    Restart(usize),
    /// Only the process, which finds this many entries on its disk: for lack of a sync, or by a rollback.
    Resume {
        node: usize,
        entries: usize,
    },
    /// Keeps this many entries, and the term of the last.
    RollBack {
        node: usize,
        entries: usize,
    },
}

impl Membership {
    fn is_quorum(&self, counts: impl Fn(usize, u8) -> bool) -> bool {
        let votes = |set: &Voters| {
            (0..NODES).filter(|node| set[*node].is_some_and(|life| counts(*node, life))).count()
        };
        votes(&self.voters) >= 2 && votes(&self.outgoing) >= 2
    }

    fn has_node(&self, node: usize) -> bool {
        self.voters[node].or(self.outgoing[node]).is_some()
    }
}

impl Node {
    fn membership(&self) -> Option<(usize, Membership)> {
        self.log.iter().enumerate().rev().find_map(|(index, entry)| Some((index, entry.membership?)))
    }

    fn last(&self) -> (u8, usize) {
        (self.log.last().map_or(0, |entry| entry.term), self.log.len())
    }

    fn enter(&mut self, term: u8) {
        if term > self.term {
            (self.term, self.acks, self.committed) = (term, None, 0);
        }
    }

    /// On a primary: commits what a quorum has of its own term.
    fn commit(&mut self, me: usize) {
        let (Some(acks), Some((_, membership))) = (self.acks, self.membership()) else { return };
        let has = |length: usize, node: usize, life: u8| {
            if node == me {
                life == self.life
            } else {
                acks[node].0 == life && usize::from(acks[node].1) >= length
            }
        };
        let is_committed = |length: &usize| {
            self.log[length - 1].term == self.term
                && membership.is_quorum(|node, life| has(*length, node, life))
        };
        let before = self.committed;
        self.committed = (1..=self.log.len()).rev().find(is_committed).unwrap_or(before);
        // It counts its own disk only where it must.
        let by_others = |node, life| node != me && has(self.committed, node, life);
        if self.committed > before && !membership.is_quorum(by_others) {
            self.marked = self.marked.max(self.committed);
        }
        self.acks = Some(acks.map(|ack| if usize::from(ack.1) > self.committed { ack } else { (0, 0) }));
    }

    fn append(&mut self, membership: Option<Membership>) -> Option<()> {
        (self.log.len() < LONGEST_LOG).then(|| self.log.push(Entry { term: self.term, membership }))
    }
}

impl State {
    /// Each voter must have no better log. The term is the first that none of them has seen.
    fn elect(&mut self, candidate: usize, voters: u8, membership: Membership) -> Option<()> {
        let voters = (0..NODES).filter(|node| voters >> node & 1 == 1);
        let term = voters.clone().map(|node| self.nodes[node].term).max()? + 1;
        (term <= LAST_TERM
            && voters.clone().all(|node| self.nodes[node].last() <= self.nodes[candidate].last()))
        .then_some(())?;
        for voter in voters {
            let voter = &mut self.nodes[voter];
            voter.enter(term);
            voter.marked = voter.log.len();
        }
        let (released, released_in) = &self.released;
        let winner = &mut self.nodes[candidate];
        self.is_broken |= term >= *released_in && !winner.log.starts_with(released);
        (winner.acks, winner.is_author) = (Some(Default::default()), true);
        winner.append(Some(membership))
    }

    fn release(&mut self, primary: usize, length: usize) {
        let (log, term) = (&self.nodes[primary].log[..length], self.nodes[primary].term);
        if !self.released.0.starts_with(log) {
            self.is_broken |= !log.starts_with(&self.released.0);
            self.released = (log.to_vec(), term);
        }
    }
}

impl Group {
    fn has(&self, flaw: Flaw) -> bool {
        self.1 == Some(flaw)
    }

    fn restart(&self, state: &mut State, index: usize, entries: usize) {
        state.restarts += 1;
        let node = &mut state.nodes[index];
        node.life += u8::from(!self.has(Flaw::RestartKeepsTheVote));
        (node.acks, node.committed, node.is_author) = (None, 0, false);
        node.log.truncate(entries);
        node.marked = node.log.len();
    }

    /// With less than its marker names, it is a stranger: that is [`Step::RollBack`].
    fn resume(&self, state: &mut State, index: usize, entries: usize) -> Option<()> {
        (entries >= state.nodes[index].marked || self.has(Flaw::KeepVoteOnOldDisk)).then_some(())?;
        let life = state.nodes[index].life;
        self.restart(state, index, entries);
        let node = &mut state.nodes[index];
        (node.life, state.has_resumed) = (life, true);
        if self.has(Flaw::MarkerWithoutTerm) {
            node.term = node.last().0;
        }
        Some(())
    }

    /// The primary's membership, if that is committed.
    fn settled_membership(state: &State, primary: usize) -> Option<Membership> {
        let (index, membership) = state.nodes[primary].membership()?;
        (state.nodes[primary].committed > index).then_some(membership)
    }

    fn rally(&self, state: &mut State, candidate: usize, voters: u8) -> Option<()> {
        let (_, old) =
            state.nodes[candidate].membership().filter(|(_, membership)| membership.has_node(candidate))?;
        let is_present = |node: usize| voters >> node & 1 == 1;
        // An operator may vouch for the disks, and is right unless one was ruined.
        let is_enough = if !state.has_ruined_a_disk || self.has(Flaw::RallyOfAMajority) {
            old.is_quorum(|node, _| is_present(node))
        } else {
            (0..NODES).all(|node| old.has_node(node) == is_present(node))
        };
        let is_complete = self.0 == Durability::Disk
            || state.nodes[candidate].is_author
            || self.has(Flaw::AnyoneRalliesFromMemory);
        // With no restart, a rally is only an election that everyone votes in.
        (is_enough && is_complete && state.restarts > 0).then_some(())?;
        let life = |node: usize, old| if is_present(node) { state.nodes[node].life } else { old };
        let rename = |set: Voters| std::array::from_fn(|node| set[node].map(|old| life(node, old)));
        state.elect(
            candidate,
            voters,
            Membership { voters: rename(old.voters), outgoing: rename(old.outgoing) },
        )
    }
}

impl Model for Group {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let voters = [Some(0), Some(0), Some(0), None];
        let log = vec![Entry { term: 1, membership: Some(Membership { voters, outgoing: voters }) }];
        let mut state = State { released: (log.clone(), 1), ..State::default() };
        state.nodes[..3].fill(Node { term: 1, log, marked: 1, ..Node::default() });
        let primary = &mut state.nodes[0];
        (primary.acks, primary.committed, primary.is_author) = (Some(Default::default()), 1, true);
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for (one, node) in state.nodes.iter().enumerate().filter(|(_, node)| !node.log.is_empty()) {
            if state.restarts < MAX_RESTARTS {
                steps.push(Step::Restart(one));
                let roll_backs = (0..node.log.len()).map(|entries| Step::RollBack { node: one, entries });
                steps.extend(roll_backs.filter(|_| !state.has_ruined_a_disk));
                let resumes = (0..=node.log.len()).map(|entries| Step::Resume { node: one, entries });
                steps.extend(resumes.filter(|_| self.0 == Durability::Disk));
            }
            if state.restarts == MAX_RESTARTS && node.life > 0 && !state.has_ruined_a_disk {
                steps.push(Step::RollBack { node: one, entries: 0 });
            }
            let seated = node.membership().map_or(0, |(_, membership)| {
                (0..NODES).map(|node| u8::from(membership.has_node(node)) << node).sum()
            });
            let is_electorate =
                |voters: &u8| voters >> one & 1 == 1 && voters.count_ones() > 1 && voters & !seated == 0;
            let has_room = node.log.len() < LONGEST_LOG && node.term < LAST_TERM;
            for voters in (0..1u8 << NODES).filter(is_electorate).filter(|_| has_room) {
                steps
                    .extend([Step::Elect { candidate: one, voters }, Step::Rally { candidate: one, voters }]);
            }
            if node.acks.is_some() {
                steps.extend([Step::Epoch(one), Step::LeaveJoint(one)]);
                for other in (0..NODES).filter(|other| *other != one) {
                    steps.extend(
                        (seated >> other & 1 == 1).then_some(Step::Feed { primary: one, node: other }),
                    );
                    steps.extend(
                        (0..NODES).filter(|_| node.log.len() < LONGEST_LOG).map(|instead_of| Step::Seat {
                            primary: one,
                            newcomer: other,
                            instead_of,
                        }),
                    );
                }
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Epoch(primary) => {
                next.nodes[primary].append(None)?;
                if self.has(Flaw::ReleaseAlone) {
                    next.release(primary, next.nodes[primary].log.len());
                }
            }
            Step::Feed { primary, node } => {
                let (leader, follower) = (&state.nodes[primary], &mut next.nodes[node]);
                (follower.term <= leader.term).then(|| follower.enter(leader.term))?;
                follower.is_author &= follower.last().0 == leader.last().0;
                let is_late = self.has(Flaw::MarkerAfterAcknowledgement);
                follower.marked = leader.log.len().min(if is_late { follower.log.len() } else { usize::MAX });
                follower.log.clone_from(&leader.log);
                next.nodes[primary].acks.as_mut()?[node] = (state.nodes[node].life, leader.log.len() as u8);
                next.nodes[primary].commit(primary);
                next.release(primary, next.nodes[primary].committed);
            }
            Step::Seat { primary, newcomer, instead_of } => {
                let old = Self::settled_membership(state, primary)
                    .filter(|membership| membership.voters == membership.outgoing)?
                    .voters;
                // The real primary waits until the newcomer is current, but safety must not need that.
                let life = state.nodes[newcomer].life;
                let mut voters = old;
                voters[instead_of].take()?;
                (voters[newcomer].replace(life).is_none() && voters != old).then_some(())?;
                let outgoing = if self.has(Flaw::NoJointMembership) { voters } else { old };
                next.nodes[primary].append(Some(Membership { voters, outgoing }))?;
            }
            Step::LeaveJoint(primary) => {
                let Membership { voters, outgoing } = Self::settled_membership(state, primary)?;
                (voters != outgoing && voters[primary].is_some()).then_some(())?;
                next.nodes[primary].append(Some(Membership { voters, outgoing: voters }))?;
            }
            Step::Elect { candidate, voters } => {
                let (_, membership) = state.nodes[candidate].membership()?;
                let life = Some(state.nodes[candidate].life);
                let is_seated =
                    membership.voters[candidate] == life || membership.outgoing[candidate] == life;
                (is_seated
                    && membership
                        .is_quorum(|node, life| voters >> node & 1 == 1 && state.nodes[node].life == life))
                .then_some(())?;
                next.elect(candidate, voters, membership)?;
            }
            Step::Rally { candidate, voters } => self.rally(&mut next, candidate, voters)?,
            Step::Restart(node) => {
                // Memberships always wait for the disk.
                let on_disk = match self.0 {
                    Durability::Disk => LONGEST_LOG,
                    Durability::Memory => state.nodes[node].membership()?.0 + 1,
                };
                self.restart(&mut next, node, on_disk);
            }
            Step::Resume { node, entries } => self.resume(&mut next, node, entries)?,
            Step::RollBack { node, entries } => {
                next.has_ruined_a_disk = true;
                self.restart(&mut next, node, entries);
                next.nodes[node].term = next.nodes[node].last().0;
            }
        }
        if self.0 == Durability::Memory {
            next.nodes.iter_mut().for_each(|node| node.marked = 0);
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("safe", |_, state: &State| !state.is_broken),
            Property::sometimes("a new node has a seat", |_, state: &State| {
                state
                    .released
                    .0
                    .iter()
                    .any(|entry| entry.membership.is_some_and(|membership| membership.outgoing[3].is_some()))
            }),
            Property::sometimes("two go on alone after a process restarts", |group: &Self, state: &State| {
                let is_gone = state.nodes[2].log.len() == 1 && state.nodes[2].term == 1;
                let has_no_stranger = state.nodes.iter().all(|node| node.life == 0);
                group.0 == Durability::Memory
                    || (is_gone && has_no_stranger && state.has_resumed && state.released.1 == 2)
            }),
            Property::sometimes("it goes on after most have restarted", |_, state: &State| {
                let restarted = |membership: Membership| {
                    membership.outgoing.iter().filter(|life| **life > Some(0)).count()
                };
                state
                    .released
                    .0
                    .iter()
                    .filter_map(|entry| entry.membership)
                    .any(|membership| restarted(membership) >= 2)
            }),
        ]
    }
}

#[test]
fn released_output_is_never_forgotten_in_disk_mode() {
    crate::assert_safe(Group(Durability::Disk, None));
}

#[test]
fn released_output_is_never_forgotten_in_memory_mode() {
    crate::assert_safe(Group(Durability::Memory, None));
}

#[test]
fn each_rule_of_the_group_is_needed() {
    use Flaw::*;
    let of_the_marker = [KeepVoteOnOldDisk, MarkerAfterAcknowledgement, MarkerWithoutTerm];
    for flaw in [ReleaseAlone, RestartKeepsTheVote, NoJointMembership, RallyOfAMajority]
        .into_iter()
        .chain(of_the_marker)
    {
        println!("{flaw:?}");
        crate::assert_unsafe(Group(Durability::Disk, Some(flaw)));
    }
    crate::assert_unsafe(Group(Durability::Memory, Some(AnyoneRalliesFromMemory)));
}
