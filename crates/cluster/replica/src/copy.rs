//! Catching up by copying an image, for a replica that the primary's log no longer reaches.

use sabotage::Bug;
use state::Moment;
use wire::NodeId;

use crate::consensus::Consensus;
use crate::entry::{Summary, may_have_parted};
use crate::log::Log;
use crate::membership::Member;
use crate::message::{ImageState, LeaderState};
use crate::{Action, Mark, Position, Replica};

#[derive(Clone, Copy)]
pub(crate) struct Copying {
    source: NodeId,
    /// The primary while the source is a backup, and the other way round. It is the source if there is no choice.
    other: NodeId,
    whole: bool,
}

impl Replica {
    pub(crate) fn on_copy_order(
        &mut self,
        now: Moment,
        from: Member,
        leader_state: LeaderState,
        base: Position,
        source: NodeId,
    ) {
        let Some(following) = self.on_leader_state(now, from, &leader_state) else { return };
        following.ack_due = true;
        let local = &mut self.local;
        let has_base = local.log().contains(base) || local.consensus.committed() > base.index;
        let own_term = local.consensus.committed_position().term;
        let whole = match local.image_state() {
            ImageState::Copying => return,
            ImageState::Whole if has_base => return self.note_matched(base.index),
            ImageState::Whole if local.lacks_image() => return local.put_off_copy(&leader_state),
            ImageState::Whole => base.term < own_term || may_have_parted(own_term, base.term),
            ImageState::Spoiled => true,
        };
        let avoid = self.failed_copies % 2 == 1 || local.suspects(source) || source == local.config.node;
        let source = if avoid { from.node } else { source };
        local.settle(false);
        local.copying = Some(Copying { source, other: from.node, whole });
        local.actions.push_back(Action::Copy { source, whole });
        if sabotage::is(Bug::PromoteHalfCopied) {
            let pretence = Summary { position: base, ..local.settled.clone() };
            self.on_copied(&pretence.to_mark());
        }
    }

    /// Whether the copy that is under way could come from another replica.
    pub fn has_other_source(&self) -> bool {
        self.local.copying.is_some_and(|it| it.other != it.source && !self.local.suspects(it.other))
    }

    pub(crate) fn on_copy_declined(&mut self) {
        let has_other_source = self.has_other_source();
        let Some(Copying { source, other, whole }) = &mut self.local.copying else { return };
        if has_other_source {
            std::mem::swap(source, other);
        }
        self.local.actions.push_back(Action::Copy { source: *source, whole: *whole });
    }

    /// Whether the copy that is under way is of any use if it stands for `mark`. Its source may have lost or rolled
    /// back its disk since it was chosen, and the image that the copy would replace may then be the last good one.
    pub fn takes_copy(&self, mark: &Mark) -> bool {
        let (local, position) = (&self.local, Position { term: mark.term, index: mark.index });
        let is_behind = !local.log().contains(position) && position.index <= local.consensus.committed();
        local.copying.is_some() && !is_behind
    }

    pub(crate) fn on_copied(&mut self, mark: &Mark) {
        let is_of_use = self.takes_copy(mark);
        let (order, summary) = (self.local.copying.take(), Summary::read(mark));
        // Until it is shown otherwise, nothing is known about the image.
        self.local.spoiled = true;
        self.note_matched(0);
        let (Some(order), Ok(summary)) = (order, summary) else { return };
        let position = summary.position;
        if !is_of_use {
            return self.on_copy_failed();
        }
        self.observe_term(position.term);

        let local = &mut self.local;
        if local.log().contains(position) {
            // The entries after it may have been acknowledged, so they stay.
            local.consensus.commit_to(position.index);
        } else {
            let (term, vote) = (local.term(), local.consensus.vote());
            let kept = if order.whole { 0 } else { local.settled.position.index };
            local.consensus = Consensus::new(local.config.id, Log::after(&summary), term, vote);
            local.disk.note_replaced(position, kept);
        }
        (local.settled, local.spoiled) = (summary, false);
        self.failed_copies = 0;
        self.note_matched(position.index);
        self.take_early_entries();
    }

    pub(crate) fn on_copy_failed(&mut self) {
        self.local.copying = None;
        self.failed_copies += 1;
        self.note_matched(0);
    }

    pub(crate) fn abort_copy_from(&mut self, node: NodeId) {
        if self.local.copying.is_some_and(|copying| copying.source == node) {
            self.abort_copy();
        }
    }

    pub(crate) fn abort_copy(&mut self) {
        if self.local.copying.is_some() {
            self.local.actions.push_back(Action::AbortCopy);
            self.on_copy_failed();
        }
    }

    /// Tells the primary how things stand, and that the log matches at least up to `index`.
    fn note_matched(&mut self, index: u64) {
        if let Some(following) = self.part.following_mut() {
            following.matched = following.matched.max(index);
            following.ack_due = true;
        }
    }
}
