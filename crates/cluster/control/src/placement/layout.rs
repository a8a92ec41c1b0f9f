//! Keeps a service of release 0.1 on one maker's processors.
//!
//! It has AVX-512 and no layout of those registers among its features, and its members may be of both makers.
//! Its program runs only where the layout is the one that it is used to, so its primary's node tells which that is.

use wire::NodeId;

use super::Planner;
use crate::fleet::Service;
use crate::health::Health;

impl<'a> Planner<'a> {
    fn layout_on(&self, service: &Service, node: NodeId) -> Option<&'a str> {
        self.fleet.nodes.get(&node)?.zmm_layout.as_deref().filter(|_| service.cpu.lacks_layout())
    }

    /// What a node needs to take over. A primary that has yet to serve may be about to find that it can't.
    pub(super) fn layout_in_use(&self, service: &Service, health: &Health) -> Option<&'a str> {
        self.layout_on(service, health.primary()?).filter(|_| health.is_serving())
    }

    /// The same, if there is such a node besides `members`.
    pub(super) fn layout_to_gather_on(
        &self,
        service: &Service,
        health: &Health,
        members: &[NodeId],
    ) -> Option<&'a str> {
        let mut spares = self.loads.values().filter(|load| load.is_open() && !members.contains(&load.id));
        self.layout_in_use(service, health).filter(|&layout| spares.any(|load| load.has(Some(layout))))
    }

    /// Whether the program could go on at `heir`, if it runs at `primary`.
    pub(super) fn can_follow(&self, service: &Service, heir: NodeId, primary: NodeId) -> bool {
        self.loads.get(&heir).is_none_or(|load| load.has(self.layout_on(service, primary)))
    }

    /// A copy on the other maker's processor can't take over, and is still better than none.
    pub(super) fn layout_for_newcomer(
        &self,
        service: &Service,
        health: &Health,
        beside: &[NodeId],
        instead_of: NodeId,
    ) -> Option<&'a str> {
        let layouts = || beside.iter().map(|node| self.layout_on(service, *node));
        let shared = layouts().reduce(|one, other| one.filter(|_| one == other)).flatten();
        // A member that can take over gives way to one that can't only if it must go, and is not the last.
        let kept = self.layout_in_use(service, health).filter(|&layout| {
            self.loads.get(&instead_of).is_some_and(|load| load.is_open() && load.has(Some(layout)))
                || layouts().all(|own| own != Some(layout))
        });
        self.layout_to_gather_on(service, health, &[beside, &[instead_of]].concat()).or(kept).or(shared)
    }
}
