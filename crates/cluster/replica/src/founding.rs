//! Starting a group on request: the service's first, or a new one from the best copy that is left.

use std::time::Duration;

use state::Moment;
use wire::traffic::LONGEST_LEASE;
use wire::witness::Purpose;
use wire::{NodeId, Term};

use crate::entry::Timeline;
use crate::inquiry::Inquiry;
use crate::membership::{Member, Membership};
use crate::message::PeerState;
use crate::{Holding, ORDER_LASTS, Position, Refusal, Replica, ReplicaId};

/// In seconds. A timeline that is further in the future is a lie, and following it might leave no terms.
const WORST_CLOCK: u64 = 10 * 365 * 86_400;

/// A replica that runs has answered a hello by then.
const ANSWER: Duration = Duration::from_secs(1);

/// The founder waits to hear from a majority of the members-to-be.
pub(crate) enum Founding {
    Creation {
        /// Until then it waits for all of them. With a vacant seat it would need both others.
        goes_without_one: Moment,
    },
    /// From an image of another service.
    Import { goes_without_one: Moment },
    Recovery {
        /// The time of day keeps this timeline above any that the founder hasn't heard of.
        at_least: Timeline,
        until: Moment,
        /// Whether the old group lives on out of this replica's reach.
        inquiry: Inquiry,
    },
}

impl Founding {
    fn holding(&self, now: Moment) -> Option<Holding> {
        match self {
            Self::Creation { .. } => None,
            Self::Import { .. } => Some(Holding::Recovering),
            Self::Recovery { inquiry, .. } => {
                Some(inquiry.lookout.finder(now).map_or(Holding::Recovering, Holding::StillServed))
            }
        }
    }
}

impl Replica {
    pub(crate) fn holding_for_founding(&self, now: Moment) -> Option<Holding> {
        self.founding.as_ref().filter(|_| !self.is_founder_on_trial())?.holding(now)
    }

    /// Starts the service's group, on the desired members. Call it once ever, on one of them.
    pub fn create(&mut self, now: Moment) -> Result<(), Refusal> {
        if self.local.term() != Term::default() {
            return Err(Refusal::Exists);
        } else if !self.local.wants(self.local.config.node) {
            return Err(Refusal::TooFewNodes);
        }
        self.found(now, Founding::Creation { goes_without_one: now + ANSWER })
    }

    /// Starts the group of a service whose image was imported here.
    pub fn found_on_import(&mut self, now: Moment) -> Result<(), Refusal> {
        self.check_recovery(now)?;
        self.found(now, Founding::Import { goes_without_one: now + ANSWER })
    }

    /// Forces a new group from this copy, accepting that answers may be forgotten. The order is good for
    /// [`ORDER_LASTS`], and only while no better copy is heard of.
    pub fn recover(&mut self, now: Moment, unix_seconds: u64) -> Result<(), Refusal> {
        self.review_trial(now);
        if self.is_founder_on_trial() {
            return self.prolong_recovery(now, ORDER_LASTS);
        }
        self.check_recovery(now)?;
        // It lacks the group's secret, so no earlier disk would believe a gateway that told of this recovery.
        if self.last().index == 0 {
            return Err(Refusal::Empty);
        }
        let (at_least, until) = (Timeline::of_time(unix_seconds), now + ORDER_LASTS);
        let inquiry = Inquiry::new(now, &mut self.local, Purpose::Recover);
        self.found(now, Founding::Recovery { at_least, until, inquiry })?;
        self.order_ended = None;
        Ok(())
    }

    /// Keeps that order good for `span` from now. Fails, and says why, if it has ended without being carried out.
    pub fn prolong_recovery(&mut self, now: Moment, span: Duration) -> Result<(), Refusal> {
        if let Some(Founding::Recovery { until, .. }) = &mut self.founding {
            (*until, self.stirred) = (now + span.min(ORDER_LASTS), true);
        }
        self.order_ended.clone().map_or(Ok(()), Err)
    }

    pub(crate) fn order_ends(&self) -> Moment {
        if let Some(Founding::Recovery { until, .. }) = self.founding { until } else { Moment::default() }
    }

    /// If the order still stands, it is carried out anew, above the timeline that has been given up.
    pub(crate) fn wait_to_recover_again(&mut self, now: Moment, given_up: Timeline) {
        if let Some(Founding::Recovery { at_least, inquiry, .. }) = &mut self.founding {
            *at_least = Timeline(given_up.0 + 1);
            *inquiry = Inquiry::new(now, &mut self.local, Purpose::Recover);
        }
    }

    /// Those that follow this replica's own recovery, or one that it has just given up, have only what it gave them.
    fn better_copy(&self, now: Moment) -> Option<NodeId> {
        let is_own = |last: Position| {
            self.is_founder_on_trial() && last.term >= self.local.term() || last.term == self.given_up
        };
        let is_better =
            |its: PeerState| its.whole && its.last > self.last_before_trial() && !is_own(its.last);
        self.regroup.nodes().find(|node| self.word_of(now, *node).is_some_and(|(_, its)| is_better(its)))
    }

    /// Until its first entry commits, a recovery goes on looking for the old group, and yields to it.
    fn watch_for_old_group(&mut self, now: Moment) {
        let Some(Founding::Recovery { inquiry, .. }) = &mut self.founding else { return };
        inquiry.advance(now, &mut self.local);
        if let Some(primary) = &mut self.primary {
            primary.note_in_touch(&self.local, inquiry.in_touch(now, &self.local));
        }
        if inquiry.lookout.finder(now).is_some() || self.better_copy(now).is_some() {
            self.give_up_trial(now);
        }
    }

    fn check_recovery(&self, now: Moment) -> Result<(), Refusal> {
        if self.has_primary(now) && self.local.overtaken().is_none() {
            Err(Refusal::NotHolding)
        } else if let Some(node) = self.better_copy(now) {
            Err(Refusal::BetterCopy(node))
        } else if self.local.spoiled {
            Err(Refusal::NotWhole)
        } else {
            Ok(())
        }
    }

    fn found(&mut self, now: Moment, founding: Founding) -> Result<(), Refusal> {
        if self.founders().len() < 2 {
            return Err(Refusal::TooFewNodes);
        }
        (self.founding, self.regroup.next_hello, self.stirred) = (Some(founding), Some(now), true);
        Ok(())
    }

    /// This node, and as many of the wanted ones as make a group of the wanted size.
    fn founders(&self) -> Vec<NodeId> {
        let mut wanted = self.local.other_nodes();
        wanted.retain(|node| self.local.wants(*node));
        let size = wanted.len() + usize::from(self.local.wants(self.local.config.node));
        [self.local.config.node].into_iter().chain(wanted).take(size.min(Membership::MAX_VOTERS)).collect()
    }

    pub(crate) fn advance_founding(&mut self, now: Moment) {
        if self.is_founder_on_trial() {
            return self.watch_for_old_group(now);
        }
        let Some(founding) = &self.founding else { return };
        let nodes = self.founders();
        let present: Vec<_> = nodes.iter().filter_map(|node| self.state_of(now, *node)).collect();
        let latest = present.iter().map(|(_, its)| its.term).max().unwrap_or_default();
        let next = Timeline(Timeline::of(latest).0 + 1);
        let outcome = match founding {
            Founding::Creation { .. } if latest == Term::default() => Ok(Timeline(0)),
            Founding::Creation { .. } => Err(Refusal::Exists),
            Founding::Import { .. } if latest > self.local.log().base().term => Err(Refusal::Exists),
            Founding::Import { .. } => self.check_recovery(now).map(|()| Timeline::of(latest)),
            Founding::Recovery { until, .. } if now >= *until => Err(Refusal::Lapsed),
            Founding::Recovery { at_least, .. } => {
                let heard = Some(Timeline::of(self.local.evidence.latest_term()).0);
                let above_heard = heard.filter(|it| *it < at_least.0 + WORST_CLOCK).map_or(0, |it| it + 1);
                self.check_recovery(now).map(|()| next.max(*at_least).max(Timeline(above_heard)))
            }
        };
        let timeline = match outcome {
            Ok(timeline) => timeline,
            Err(refusal) => return (self.founding, self.order_ended) = (None, Some(refusal)),
        };
        if let Some(Founding::Recovery { inquiry, .. }) = &mut self.founding {
            inquiry.advance(now, &mut self.local);
            if !inquiry.lookout.has_found_nothing(now) || self.local.cannot_save {
                return;
            }
        }
        if let Some(Founding::Creation { goes_without_one } | Founding::Import { goes_without_one }) =
            self.founding
            && present.len() < nodes.len()
            && !self.local.is_due(now, goes_without_one)
        {
            return;
        }
        let membership = self.first_membership(now, &nodes);
        if 2 * present.len() > nodes.len() && membership.is_valid() {
            if !matches!(self.founding, Some(Founding::Creation { .. })) {
                self.local.note_leases(now, LONGEST_LEASE);
            }
            self.founding.take_if(|it| !matches!(it, Founding::Recovery { .. }));
            if self.founding.is_some() {
                self.begin_trial(timeline.first_term(), self.last().index + 1, Some(now + ORDER_LASTS));
            }
            self.abort_copy();
            self.local.consensus.pledge(timeline.first_term().max(Term(latest.0 + 1)), self.local.config.id);
            self.shed_old_roles();
            self.local.timeline = timeline;
            self.local.consensus.seize();
            self.lead(now, &membership, None);
            if let Some(primary) = self.primary.as_mut().filter(|_| self.founding.is_some()) {
                primary.require_fence(&self.local);
            }
        }
    }

    fn first_membership(&self, now: Moment, nodes: &[NodeId]) -> Membership {
        let seat = |(seat, node): (usize, &NodeId)| Member {
            node: *node,
            id: self.state_of(now, *node).map_or(ReplicaId::vacant(seat), |(id, _)| id),
        };
        let local = &self.local;
        Membership {
            voters: nodes.iter().enumerate().map(seat).collect(),
            outgoing: Vec::new(),
            generation: local.placement().map_or(local.membership().generation, |desired| desired.generation),
            gateways: Membership::witnesses(local.gateways.iter().copied()),
            secret: local.membership().secret,
            gaps: Vec::new(),
        }
    }
}
