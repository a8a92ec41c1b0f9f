//! On a primary: how far each copy has come. Control replaces a replica that is neither current nor said to be copying.

use std::collections::BTreeMap;

use replica::MemberStatus;
use wire::NodeId;

/// Copies alternate between two sources, so after this many the fault is the receiver's.
const TRIES: u32 = 2;

#[derive(Default)]
pub(super) struct CopyProgress(BTreeMap<NodeId, Copies>);

/// Those to one replica, since it was last current.
#[derive(Default)]
struct Copies {
    /// Of the one that is under way.
    percent: Option<u8>,
    furthest: u8,
    ended_since_then: u32,
}

impl CopyProgress {
    pub fn note(&mut self, node: NodeId, percent: u8) {
        let copies = self.0.entry(node).or_default();
        copies.percent = Some(percent);
        if percent > copies.furthest {
            (copies.furthest, copies.ended_since_then) = (percent, 0);
        }
    }

    pub fn follow(&mut self, members: &[MemberStatus]) {
        self.0.retain(|node, _| members.iter().any(|it| it.node == *node && !it.current));
        for member in members.iter().filter(|it| !it.current) {
            let copies = self.0.entry(member.node).or_default();
            let has_ended = !member.copying && copies.percent.is_some();
            copies.ended_since_then = copies.ended_since_then.saturating_add(has_ended.into());
            copies.percent = member.copying.then(|| copies.percent.unwrap_or(0));
        }
    }

    /// `None` too while its copies keep ending without getting any further.
    pub fn percent(&self, node: NodeId) -> Option<u8> {
        self.0.get(&node).filter(|it| it.ended_since_then < TRIES)?.percent
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_that_keep_failing_count_only_while_they_get_further() {
        let (node, mut progress) = ("n1".parse().unwrap(), CopyProgress::default());
        let shown = [0, 0, 0, 20, 20, 10, 40].map(|percent| {
            let member = |copying| [MemberStatus { node, voter: true, current: false, copying }];
            progress.follow(&member(true));
            progress.note(node, percent);
            let shown = progress.percent(node);
            progress.follow(&member(false));
            shown
        });
        assert_eq!(shown, [Some(0), Some(0), None, Some(20), Some(20), None, Some(40)]);
    }
}
