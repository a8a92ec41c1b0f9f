//! Which of two sites answers: a standby takes a service over, and its own site may return at any moment.
//!
//! The nodes' rules are the product's own. etcd may show any record that it has ever had, so nothing here rests on it.
//! The operator's word that the site is off means that each node which the standby doesn't hear is off.

use model::Clearance;
use stateright::{Model, Property};

use crate::{assert_safe, assert_unsafe};

const NODES: usize = 3;
/// The service's revisions after its first, which has no standby.
const BOUND: u8 = 1;
const GIVEN_UP: u8 = 2;

/// Each takes one rule out.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    GrantOutlastsTheMachine,
    AnyAnswerCounts,
    GrantsWithoutRunning,
    IgnoresTheImage,
    ImageForgetsTheBond,
    MarksOnlyTheId,
    MarkIsNotSaved,
    EmptyArchiveAnswers,
    SkipsTheFence,
    BondEndsAtOnce,
    ReleasesWhatIsTaken,
    TakesReleasedPoint,
}

/// Each happens once, at any time, or never. Nodes go off and on as often as they like.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    /// `--standby none`
    GiveUp,
    /// A recovery or a restore gives it a new id.
    Succeed,
    RollBackNode,
    RestartArchive,
    WipeArchive,
    /// The service is removed at the standby, and the takeover undone.
    GiveBack,
    /// A node that is taken to be off is only cut off.
    FalseWord,
    /// `resume`, though the standby is not off.
    Override,
}

struct Sites {
    events: Vec<Event>,
    /// Whether all nodes have the standby from the start.
    is_bound: bool,
    flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Node {
    is_up: bool,
    revision: u8,
    is_released: bool,
    clearance: Clearance,
    /// On its way, and whether it is to a question since the node's start.
    answer: Option<(Clearance, bool)>,
    is_heard: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Standby {
    point: bool,
    is_marked: bool,
    generation: u64,
    has_released: bool,
    is_mute: bool,
    serves: bool,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    nodes: [Node; NODES],
    /// The latest that etcd has had, and the image's.
    revision: u8,
    image: u8,
    was_image_bound: bool,
    is_successor: bool,
    standby: Standby,
    spent: u8,
    have_both_answered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Happen(Event, usize),
    Switch(usize),
    Assign(usize),
    Ask(usize),
    Hear(usize),
    Tell(usize, usize),
    Serve(usize, usize),
    Point,
    Release,
    Mark,
    GoLive,
}

impl Sites {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn has_bond(&self, node: &Node) -> bool {
        node.revision == BOUND
            || node.revision == GIVEN_UP && !node.is_released && !self.has(Flaw::BondEndsAtOnce)
    }

    /// A takeover that a node has heard of need not have reached its disk.
    fn switch(&self, node: &mut Node) {
        node.is_up = !node.is_up;
        node.answer = node.answer.map(|(answer, _)| (answer, false));
        node.clearance = match node.clearance {
            Clearance::Granted(_) if self.has(Flaw::GrantOutlastsTheMachine) => node.clearance,
            _ if node.is_up && node.revision < BOUND && self.has(Flaw::GrantsWithoutRunning) => {
                Clearance::ASSUMED
            }
            _ => Clearance::Unknown,
        };
        node.is_heard = false;
    }

    fn happen(&self, state: &mut State, event: Event, at: usize) -> Option<()> {
        let (node, standby) = (&mut state.nodes[at], &mut state.standby);
        match event {
            Event::GiveUp => state.revision = GIVEN_UP,
            Event::Succeed => state.is_successor = true,
            Event::RollBackNode => *node = Node::default(),
            Event::RestartArchive => standby.is_marked &= !self.has(Flaw::MarkIsNotSaved),
            Event::WipeArchive => {
                *standby = Standby {
                    serves: standby.serves,
                    is_mute: !self.has(Flaw::EmptyArchiveAnswers),
                    ..Standby::default()
                }
            }
            Event::GiveBack => {
                standby.generation += u64::from(standby.is_marked);
                (standby.serves, standby.is_marked) = (false, false)
            }
            Event::FalseWord => standby.serves = Some(true).filter(|_| standby.is_marked)?,
            Event::Override if node.is_up => {
                node.clearance = node.clearance.after_hearsay(Clearance::ASSUMED)
            }
            Event::Override => return None,
        }
        Some(())
    }

    fn serve(&self, state: &mut State, leader: usize, backup: usize) -> Option<()> {
        let was_bound = state.image == BOUND || state.was_image_bound && !self.has(Flaw::ImageForgetsTheBond);
        state.was_image_bound = was_bound;
        let is_behind = was_bound && state.nodes[leader].revision < BOUND && !self.has(Flaw::IgnoresTheImage);
        let goes_on = |node: &Node, is_behind| {
            node.is_up && node.clearance.hold(self.has_bond(node) || is_behind).is_none()
        };
        (goes_on(&state.nodes[leader], is_behind) && goes_on(&state.nodes[backup], false)).then_some(())?;
        state.nodes[leader].clearance = state.nodes[leader].clearance.after_hearsay(Clearance::ASSUMED);
        state.image = state.image.max(state.nodes[leader].revision);
        state.have_both_answered |= state.standby.serves;
        Some(())
    }

    fn is_fenced(&self, node: &Node, standby: &Standby) -> bool {
        let has_stopped = node.clearance == Clearance::Taken(standby.generation)
            && node.answer.is_none_or(|(answer, is_fresh)| !is_fresh || answer == node.clearance);
        !node.is_up || node.is_heard && (has_stopped || self.has(Flaw::SkipsTheFence))
    }
}

impl Model for Sites {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let revision = if self.is_bound { BOUND } else { 0 };
        let nodes = [Node { revision, ..Node::default() }; NODES];
        vec![State { nodes, revision: BOUND, image: revision, ..State::default() }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend([Step::Point, Step::Release, Step::Mark, Step::GoLive]);
        for node in 0..NODES {
            let left = self.events.iter().filter(|event| state.spent & 1 << **event as u8 == 0);
            steps.extend(left.map(|event| Step::Happen(*event, node)));
            steps.extend([Step::Switch, Step::Assign, Step::Ask, Step::Hear].map(|step| step(node)));
            for other in (0..NODES).filter(|other| *other != node) {
                steps.extend([Step::Tell(node, other), Step::Serve(node, other)]);
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        let State { nodes, standby, .. } = &mut state;
        match step {
            Step::Happen(event, at) => {
                state.spent |= 1 << event as u8;
                self.happen(&mut state, event, at)?
            }
            Step::Switch(at) => self.switch(&mut nodes[at]),
            Step::Assign(at) if nodes[at].is_up => {
                (nodes[at].revision, nodes[at].is_released) = (before.revision, standby.has_released)
            }
            Step::Ask(at) if nodes[at].is_up && self.has_bond(&nodes[at]) && !standby.is_mute => {
                let is_taken = standby.is_marked && !(before.is_successor && self.has(Flaw::MarksOnlyTheId));
                let answer = Clearance::from_standby(is_taken, standby.generation);
                (nodes[at].answer, nodes[at].is_heard) = (Some((answer, true)), true);
            }
            Step::Hear(at) if nodes[at].is_up => {
                let (answer, is_fresh) = nodes[at].answer.take()?;
                if is_fresh || self.has(Flaw::AnyAnswerCounts) {
                    nodes[at].clearance = answer;
                }
            }
            Step::Tell(from, to) if nodes[from].is_up && nodes[to].is_up => {
                nodes[to].clearance = nodes[to].clearance.after_hearsay(nodes[from].clearance)
            }
            Step::Serve(leader, backup) => self.serve(&mut state, leader, backup)?,
            // The primary has the revision, and so has the backup that sends the point.
            Step::Point
                if before.image == BOUND && nodes.iter().filter(|it| it.revision >= BOUND).count() > 1 =>
            {
                standby.point = !standby.is_mute
            }
            Step::Release if before.revision == GIVEN_UP && !standby.is_mute => {
                standby.has_released |= !standby.is_marked || self.has(Flaw::ReleasesWhatIsTaken)
            }
            Step::Mark if standby.point && (!standby.has_released || self.has(Flaw::TakesReleasedPoint)) => {
                standby.generation += u64::from(!standby.is_marked);
                standby.is_marked = true
            }
            Step::GoLive if standby.is_marked && nodes.iter().all(|it| self.is_fenced(it, standby)) => {
                standby.serves = true
            }
            _ => return None,
        }
        state.nodes.sort();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("safe", |_, state: &State| !state.have_both_answered),
            Property::sometimes("the standby takes over", |_, state: &State| state.standby.serves),
            Property::sometimes("the site serves", |_, state: &State| {
                state.nodes.iter().all(|it| it.clearance.is_granted())
            }),
        ]
    }
}

fn bound(events: &[Event]) -> Sites {
    Sites { events: events.to_vec(), is_bound: true, flaw: None }
}

fn being_bound(events: &[Event]) -> Sites {
    Sites { is_bound: false, ..bound(events) }
}

#[test]
fn only_one_site_answers_whenever_the_other_returns() {
    use Event::*;
    assert_safe(bound(&[GiveUp, Succeed, RestartArchive, WipeArchive]));
    assert_safe(bound(&[GiveBack]));
    assert_safe(being_bound(&[GiveUp]));
    assert_safe(being_bound(&[RollBackNode]));
    assert_safe(being_bound(&[RollBackNode, GiveUp]));
}

#[test]
fn each_rule_of_a_takeover_is_needed() {
    use Event::*;
    for (flaw, model) in [
        (Flaw::GrantOutlastsTheMachine, bound(&[])),
        (Flaw::AnyAnswerCounts, bound(&[])),
        (Flaw::SkipsTheFence, bound(&[])),
        (Flaw::GrantsWithoutRunning, being_bound(&[])),
        (Flaw::IgnoresTheImage, being_bound(&[RollBackNode])),
        (Flaw::ImageForgetsTheBond, being_bound(&[RollBackNode, GiveUp])),
        (Flaw::MarksOnlyTheId, bound(&[Succeed])),
        (Flaw::MarkIsNotSaved, bound(&[RestartArchive])),
        (Flaw::EmptyArchiveAnswers, bound(&[WipeArchive])),
        (Flaw::BondEndsAtOnce, bound(&[GiveUp])),
        (Flaw::ReleasesWhatIsTaken, bound(&[GiveUp])),
        (Flaw::TakesReleasedPoint, bound(&[GiveUp])),
    ] {
        println!("{flaw:?}");
        assert_unsafe(Sites { flaw: Some(flaw), ..model });
    }
}

#[test]
fn both_sites_answer_if_the_operator_is_wrong_that_one_is_off() {
    assert_unsafe(bound(&[Event::FalseWord]));
    assert_unsafe(bound(&[Event::Override]));
}
