//! Giving a service more replicas, or fewer. Its primary then seats or drops them together.

use bytesize::ByteSize;
use model::Replicas;
use wire::NodeId;

use super::{Need, Planner, Refusal};
use crate::fleet::{Members, Placement, Service};
use crate::health::Health;

impl Planner<'_> {
    /// The placement with so many members, in the same generation.
    pub fn resize(&self, service: &Service, replicas: Replicas) -> Result<Placement, Refusal> {
        let mut members = service.placement.members.to_vec();
        while members.len() < replicas as usize {
            let need = Need { instead_of: None, ..self.need(service, &members, members[0]) };
            let no_room = || Refusal::NoRoom(replicas, ByteSize(need.demand.memory), self.obstacles(need));
            let newcomer = self.choose(need, |_| true).ok_or_else(no_room)?;
            let added = members.len() + 1 - service.placement.members.len();
            self.keep_room_for_a_lost_rack(need.demand.memory, added)?;
            members.push(newcomer);
        }
        while members.len() > replicas as usize {
            let leaver = self.least_needed(service, &members);
            members.retain(|member| Some(*member) != leaver);
        }
        Ok(Placement {
            leaving: service.holders().filter(|node| !members.contains(node)).collect(),
            hand_to: service.placement.hand_to.filter(|heir| members.contains(heir)),
            addresses: service
                .placement
                .addresses
                .clone()
                .into_iter()
                .chain(self.fleet.addresses(members.iter().copied()))
                .collect(),
            members: members.try_into().expect("there are as many as were asked for"),
            ..service.placement.clone()
        })
    }

    /// Until a growth has ended, only the first three members vote. So a `newcomer` among them that shares a rack with
    /// another changes places with a later member that doesn't.
    pub(super) fn keep_first_three_apart(&self, members: &mut [NodeId], newcomer: NodeId) {
        let (first, later) = members.split_at_mut(Replicas::Three as usize);
        let rack = |node: &NodeId| self.loads.get(node).map(|load| load.rack);
        let taken = Vec::from_iter(first.iter().filter(|it| **it != newcomer).map(rack));
        if taken.contains(&rack(&newcomer))
            && let Some(place) = first.iter_mut().find(|it| **it == newcomer)
            && let Some(apart) = later.iter_mut().find(|it| !taken.contains(&rack(it)))
        {
            std::mem::swap(place, apart);
        }
    }

    /// If the newcomer that is to take one of the first three seats is `lost`, and can't be replaced, it changes places
    /// with a later one that has its copy. That may cost the voters a rack, as any other replacement then would.
    pub(super) fn pass_over(&self, mut members: Members, lost: NodeId, health: &Health) -> Option<Members> {
        let votes = |node: &NodeId| health.member(*node).is_some_and(|it| it.voter);
        let has_seat_to_give = members.iter().filter(|it| votes(it)).count() < health.voters();
        let (first, later) = members.split_at_mut(Replicas::Three as usize);
        let others = Vec::from_iter(first.iter().copied().filter(|it| *it != lost));
        let place = first.iter_mut().find(|it| **it == lost && has_seat_to_give && !votes(it))?;
        let ready = later.iter_mut().filter(|it| health.waits_for_seat(**it));
        std::mem::swap(
            place,
            ready.max_by_key(|it| self.fleet.spread_of(others.iter().copied().chain([**it])))?,
        );
        Some(members)
    }

    fn least_needed(&self, service: &Service, members: &[NodeId]) -> Option<NodeId> {
        let health = self.fleet.health(service);
        members.iter().copied().max_by_key(|&member| {
            (
                !health.is_vouched_for(member),
                self.fleet.is_to_lead_nothing(member),
                self.fleet.spread_of(members.iter().copied().filter(|other| *other != member)),
                health.primary() != Some(member),
                self.loads.get(&member).map(|load| load.replicas),
            )
        })
    }
}
