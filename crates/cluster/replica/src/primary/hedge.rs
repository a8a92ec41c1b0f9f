//! Hedged commits: each epoch goes to the faster backup, and to the other only in a batch or when it is overdue.
//!
//! The primary and one backup are a quorum. Sending each epoch to the other as well would cost both ends
//! a wake-up and a sync, so that one gets its entries in batches. Each batch starts a *race*, in which all
//! are fed at once, and whoever the race was won without is spared next. A commit that is overdue starts a
//! race too, so a backup that stalls delays a few epochs by little, and then is the one that is spared.

use std::collections::VecDeque;
use std::time::Duration;

use budget::settings::batches;
use state::Moment;
use wire::NodeId;

use super::feed::Feed;
use crate::local::Local;
use crate::membership::Member;

#[derive(Clone, Copy)]
enum Phase {
    /// Until the entry `from`, or a later one, commits.
    Race {
        from: u64,
    },
    Spare {
        since: Moment,
    },
}

/// What was committed when a backup began to be spared, and how much of it that backup had stored.
#[derive(Clone, Copy, Default)]
struct SparedSince {
    committed: u64,
    stored: u64,
}

pub(super) struct Hedge {
    phase: Phase,
    loser: Option<NodeId>,
    spared_since: SparedSince,
    /// How long a batch gathers. It grows only while the last is stored before the next is sent.
    gathering: Duration,
    usual_race: Duration,
    /// When uncommitted entries were proposed.
    proposed: VecDeque<(u64, Moment)>,
    last: u64,
}

impl Hedge {
    pub fn new(last: u64) -> Self {
        let (loser, usual_race, proposed) = Default::default();
        Self {
            phase: Phase::Race { from: last + 1 },
            loser,
            spared_since: SparedSince::default(),
            gathering: batches::SHORTEST,
            usual_race,
            proposed,
            last,
        }
    }

    /// The backup that is to be sent no entries just now. In a `hurry` there is none.
    pub fn spared(&mut self, now: Moment, local: &mut Local, feeds: &[Feed], hurry: bool) -> Option<NodeId> {
        let (committed, last) = (local.consensus.committed(), local.log().last().index);
        let next = std::mem::replace(&mut self.last, last) + 1;
        if last >= next {
            self.proposed.push_back((last, now));
        }
        let finished = std::iter::from_fn(|| self.proposed.pop_front_if(|(index, _)| *index <= committed));
        if let (Some((index, proposed)), Phase::Race { from }) = (finished.last(), self.phase)
            && index >= from
        {
            self.usual_race = (self.usual_race * 7
                + (now - proposed).min(batches::LATEST_OVERDUE / batches::OVERDUE_FACTOR))
                / 8;
            let loser = self.choose_loser(local, feeds);
            self.spared_since =
                loser.map_or(self.spared_since, |feed| SparedSince { committed, stored: feed.stored });
            self.loser = loser.map(|feed| feed.node);
            self.phase = Phase::Spare { since: now };
        }

        let Phase::Spare { since } = self.phase else { return None };
        // A near timer is dear. A busy service notices with its next input, and a quiet one a little later.
        let overdue_after = (self.usual_race * batches::OVERDUE_FACTOR).max(batches::SOONEST_OVERDUE);
        let overdue = self.proposed.front().is_some_and(|(_, at)| now >= *at + overdue_after);
        let alone_at = since + self.gathering + batches::GRACE;
        let leaves_at = if last >= next { since + self.gathering } else { alone_at };
        let may_wait = |feed: &&Feed| {
            !(hurry || overdue || now >= leaves_at)
                && local.log().bytes_between(feed.sent(), last) < batches::FULL
        };
        let loser = feeds.iter().find(|feed| Some(feed.node) == self.loser);
        let Some(feed) = loser.filter(may_wait) else {
            let keeps_up = loser.is_some_and(|feed| feed.stored >= feed.sent() && feed.sent() + 1 < last);
            self.gathering =
                if keeps_up { batches::LONGEST.min(2 * self.gathering) } else { batches::SHORTEST };
            self.phase = Phase::Race { from: next };
            return None;
        };
        if feed.sent() < last {
            let late = self.proposed.front().map(|(_, at)| *at + batches::LATEST_OVERDUE);
            local.wake_at(late.into_iter().fold(alone_at, Moment::min));
        }
        Some(feed.node)
    }

    /// A voter without which the latest commit would have happened too. A tie changes nothing.
    fn choose_loser<'a>(&self, local: &Local, feeds: &'a [Feed]) -> Option<&'a Feed> {
        let stored = |member: &Member| match feeds.iter().find(|feed| feed.id == Some(member.id)) {
            Some(feed) => feed.stored,
            None if *member == local.me() => local.disk.stored(local.log().last().index),
            None => 0,
        };
        let is_needless = |feed: &&Feed| {
            let helped =
                |member: &Member| member.node != feed.node && stored(member) >= local.consensus.committed();
            feed.is_voter(local) && !self.is_crawling(local, feed) && local.membership().is_quorum(helped)
        };
        let needless = feeds.iter().filter(is_needless);
        needless.min_by_key(|feed| (feed.stored, Some(feed.node) != self.loser))
    }

    /// Such a backup gets no batches. Its progress would come in lumps, and it would be taken for stopped. Nor does one
    /// whose last batch has yet to leave: it would stay behind, and a failover would wait for it.
    fn is_crawling(&self, local: &Local, feed: &Feed) -> bool {
        let made = local.consensus.committed() - self.spared_since.committed;
        let taken = feed.stored.saturating_sub(self.spared_since.stored);
        let is_slow = feed.stored < self.spared_since.committed && 2 * taken < made;
        feed.reachable && (is_slow || feed.sent() < local.consensus.committed())
    }
}
