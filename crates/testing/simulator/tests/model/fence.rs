//! Leases at two gateways, across elections, handovers and restarts.
//!
//! Every span is a count of ticks that are left. A deposed primary may send a packet at any time, so a gateway
//! that has a lease of an earlier term than one that releases output is already a failure.

use stateright::{Model, Property};

const LAST_TERM: u8 = 3;
/// Of gateways and replicas together.
const MAX_RESTARTS: u8 = 2;
const REPLICAS: usize = 3;
const GATEWAYS: usize = 2;

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    GrantWithoutMajority,
    VotesOmitLeases,
    /// A candidate takes the longest span among its votes, but only the holders that it knows of itself.
    VotesOmitHolders,
    /// A gateway shows the new term while it can still let out packets of the old one.
    TermIsShownTooSoon,
    ResumedVoterForgetsLeases,
    HandoverOmitsLeases,
    RallyForgetsLeases,
    RestartedGatewayTakesOldGrants,
}

/// Both gateways with leases of one tick, or one with longer leases, are what can be searched in seconds.
struct Fencing {
    gateways: usize,
    lease: u8,
    /// Whether replicas that restart keep their votes.
    resumes: bool,
    flaw: Option<Flaw>,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    replicas: [Replica; REPLICAS],
    gateways: [Gateway; GATEWAYS],
    /// The latest term in which output was released.
    releasing: u8,
    restarts: u8,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Replica {
    term: u8,
    leads: bool,
    has_restarted: bool,
    /// Every lease that it has helped to grant.
    backed: Leases,
    /// On a primary: those of earlier terms.
    fence: Leases,
    /// On a primary: the last stamp from each gateway.
    stamps: [u8; GATEWAYS],
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Leases {
    unknown: u8,
    known: [u8; GATEWAYS],
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Gateway {
    term: u8,
    lease: u8,
    /// The term and span of a grant that is on its way.
    coming: Option<(u8, u8)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Tick,
    Stamp {
        gateway: usize,
        primary: usize,
    },
    /// The backup answers a pulse, and so confirms the gateway's stamp.
    Round {
        gateway: usize,
        primary: usize,
        backup: usize,
    },
    GrantArrives(usize),
    /// The gateway hears of the primary's term, and says so.
    Probe {
        gateway: usize,
        primary: usize,
    },
    Elect {
        candidate: usize,
        voter: usize,
    },
    HandOver {
        primary: usize,
        successor: usize,
    },
    Rally(usize),
    Release(usize),
    RestartGateway(usize),
    RestartReplica(usize),
    /// Only its process restarts, so it keeps its vote.
    Resume(usize),
}

impl Fencing {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}

impl Leases {
    fn and(self, other: Self) -> Self {
        let unknown = self.unknown.max(other.unknown);
        let known = std::array::from_fn(|gateway| self.known[gateway].max(other.known[gateway]));
        // Fewer states tell the same story.
        Self { unknown, known: known.map(|span| if span > unknown { span } else { 0 }) }
    }

    fn spans(&mut self) -> impl Iterator<Item = &mut u8> {
        self.known.iter_mut().chain([&mut self.unknown])
    }
}

impl Replica {
    fn enter(&mut self, term: u8) {
        if term > self.term {
            *self = Self {
                term,
                backed: self.backed.and(self.told()),
                has_restarted: self.has_restarted,
                ..Self::default()
            };
        }
    }

    /// What a primary's messages say.
    fn told(&self) -> Leases {
        self.fence.and(Leases { unknown: 0, known: self.stamps })
    }

    fn lead(&mut self, fence: Leases) {
        // The fence has all that still matters of what it has backed.
        (self.leads, self.fence, self.backed) = (true, fence, Leases::default());
    }
}

impl Gateway {
    fn observe(&mut self, term: u8) {
        if term > self.term {
            (self.term, self.lease) = (term, 0);
        }
    }
}

impl State {
    fn tick(&mut self) {
        let of_replicas = self
            .replicas
            .iter_mut()
            .flat_map(|it| it.backed.spans().chain(it.fence.spans()).chain(&mut it.stamps));
        of_replicas.for_each(|span| *span = span.saturating_sub(1));
        for gateway in &mut self.gateways {
            gateway.lease = gateway.lease.saturating_sub(1);
            gateway.coming =
                gateway.coming.filter(|(_, span)| *span > 1).map(|(term, span)| (term, span - 1));
        }
    }

    /// Moves the voters into the term after the first one's, and returns the leases that they know of.
    fn ballot(&mut self, voters: &[usize]) -> Option<Leases> {
        let term = self.replicas[voters[0]].term + 1;
        (term <= LAST_TERM && voters.iter().all(|voter| self.replicas[*voter].term < term)).then_some(())?;
        voters.iter().for_each(|voter| self.replicas[*voter].enter(term));
        voters.iter().map(|voter| self.replicas[*voter].backed).reduce(Leases::and)
    }
}

impl Model for Fencing {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut state =
            State { replicas: [Replica { term: 1, ..Replica::default() }; REPLICAS], ..State::default() };
        state.replicas[0].leads = true;
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.push(Step::Tick);
        steps.extend(
            (0..self.gateways)
                .flat_map(|gateway| [Step::GrantArrives(gateway), Step::RestartGateway(gateway)]),
        );
        let has_vote = |index: &usize| !state.replicas[*index].has_restarted;
        for one in 0..REPLICAS {
            let others = (0..REPLICAS).filter(|other| *other != one).filter(has_vote);
            steps.push(if self.resumes { Step::Resume(one) } else { Step::RestartReplica(one) });
            steps.extend((!has_vote(&one)).then_some(Step::Rally(one)));
            if state.replicas[one].leads {
                let primary = one;
                steps.push(Step::Release(primary));
                steps.extend(others.clone().map(|successor| Step::HandOver { primary, successor }));
                for gateway in 0..self.gateways {
                    steps.extend([Step::Stamp { gateway, primary }, Step::Probe { gateway, primary }]);
                    steps.extend(others.clone().map(|backup| Step::Round { gateway, primary, backup }));
                }
            } else if has_vote(&one) {
                steps.extend(others.map(|voter| Step::Elect { candidate: one, voter }));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        let State { replicas, gateways, releasing, restarts } = &mut next;
        *restarts +=
            u8::from(matches!(step, Step::RestartGateway(_) | Step::RestartReplica(_) | Step::Resume(_)));
        (*restarts <= MAX_RESTARTS).then_some(())?;
        match step {
            Step::Tick => next.tick(),
            Step::Stamp { gateway, primary } => replicas[primary].stamps[gateway] = self.lease,
            Step::Round { gateway, primary, backup } => {
                let Replica { term, stamps, .. } = replicas[primary];
                (stamps[gateway] > 0
                    && (replicas[backup].term <= term || self.has(Flaw::GrantWithoutMajority)))
                .then_some(())?;
                replicas[backup].enter(term);
                replicas[backup].backed = replicas[backup].backed.and(replicas[primary].told());
                gateways[gateway].coming = Some((term, stamps[gateway]));
            }
            Step::GrantArrives(gateway) => {
                let gateway = &mut gateways[gateway];
                let (term, span) = gateway.coming.take().filter(|(term, _)| *term >= gateway.term)?;
                gateway.observe(term);
                gateway.lease = gateway.lease.max(span);
            }
            Step::Probe { gateway, primary } => {
                if !self.has(Flaw::TermIsShownTooSoon) {
                    gateways[gateway].observe(replicas[primary].term);
                }
                replicas[primary].fence.known[gateway] = 0;
            }
            Step::Elect { candidate, voter } => {
                let leases = next.ballot(&[candidate, voter])?;
                let own = next.replicas[candidate].backed;
                let longest = leases.known.into_iter().max()?;
                next.replicas[candidate].lead(match self.flaw {
                    Some(Flaw::VotesOmitLeases) => Leases::default(),
                    Some(Flaw::VotesOmitHolders) if own.known != [0; GATEWAYS] => {
                        Leases { known: own.known.map(|span| if span > 0 { longest } else { 0 }), ..leases }
                    }
                    _ => leases,
                });
            }
            Step::HandOver { primary, successor } => {
                let old = replicas[primary];
                (replicas[successor].term == old.term).then_some(())?;
                next.ballot(&[successor, primary])?;
                next.replicas[successor].lead(if self.has(Flaw::HandoverOmitsLeases) {
                    old.fence
                } else {
                    old.told()
                });
            }
            Step::Rally(leader) => {
                let leases = next.ballot(&[leader, 0, 1, 2])?;
                next.replicas.iter_mut().for_each(|replica| replica.has_restarted = false);
                next.replicas[leader].lead(leases);
            }
            Step::Release(primary) => {
                let Replica { term, fence, .. } = replicas[primary];
                (fence == Leases::default()).then_some(())?;
                *releasing = term.max(*releasing);
            }
            Step::RestartGateway(gateway) => {
                let coming =
                    gateways[gateway].coming.filter(|_| self.has(Flaw::RestartedGatewayTakesOldGrants));
                gateways[gateway] = Gateway { coming, ..Gateway::default() };
                // The stamps that primaries hold are of a session that is over.
                replicas.iter_mut().for_each(|replica| {
                    replica.stamps[gateway] = replica.stamps[gateway].min(coming.map_or(0, |_| self.lease))
                });
            }
            Step::RestartReplica(index) | Step::Resume(index) => {
                let Replica { term, has_restarted, .. } = replicas[index];
                let is_resumed = matches!(step, Step::Resume(_));
                let flaw =
                    if is_resumed { Flaw::ResumedVoterForgetsLeases } else { Flaw::RallyForgetsLeases };
                let backed =
                    Leases { unknown: if self.has(flaw) { 0 } else { self.lease }, ..Leases::default() };
                let has_restarted = has_restarted || !is_resumed;
                replicas[index] = Replica { term, has_restarted, backed, ..Replica::default() };
            }
        }
        // Nobody will ask what a voter of the last term has backed.
        next.replicas
            .iter_mut()
            .filter(|it| it.term == LAST_TERM)
            .for_each(|it| it.backed = Leases::default());
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("safe", |_, state: &State| {
                state.gateways.iter().all(|gateway| gateway.lease == 0 || gateway.term >= state.releasing)
            }),
            Property::sometimes("the last term serves", |_, state: &State| {
                state.releasing == LAST_TERM
                    && state.gateways.iter().any(|gateway| gateway.term == LAST_TERM && gateway.lease > 0)
            }),
        ]
    }
}

#[test]
fn no_gateway_admits_an_old_term_once_a_new_one_releases() {
    crate::assert_safe(Fencing { gateways: 1, lease: 2, resumes: false, flaw: None });
    crate::assert_safe(Fencing { gateways: 1, lease: 1, resumes: true, flaw: None });
    crate::assert_safe(Fencing { gateways: 2, lease: 1, resumes: false, flaw: None });
}

#[test]
fn each_rule_of_the_fence_is_needed() {
    use Flaw::*;
    for flaw in [
        GrantWithoutMajority,
        VotesOmitLeases,
        TermIsShownTooSoon,
        ResumedVoterForgetsLeases,
        HandoverOmitsLeases,
        RallyForgetsLeases,
        RestartedGatewayTakesOldGrants,
    ] {
        crate::assert_unsafe(Fencing {
            gateways: 1,
            lease: 1,
            resumes: flaw == ResumedVoterForgetsLeases,
            flaw: Some(flaw),
        });
    }
    crate::assert_unsafe(Fencing { gateways: 2, lease: 1, resumes: false, flaw: Some(VotesOmitHolders) });
}
