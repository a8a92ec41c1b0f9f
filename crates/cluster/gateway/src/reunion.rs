//! A gateway that has lost etcd looks round before it carries a service again.
//!
//! It may have been cut off with most of a service's nodes, while the operator had the service go on without them.
//! When the network heals, those would answer new clients until word of that came. So after a silence, output waits
//! for a moment, unless every one of the service's nodes has been heard: the one that went on would show its term.

use std::collections::BTreeSet;
use std::time::Duration;

use state::Moment;
use wire::NodeId;

/// For this long after etcd has answered, the table is taken to be up to date.
pub const TABLE_LASTS: Duration = Duration::from_millis(2500);
/// A failover takes less, and a recovery more.
const SILENCE: Duration = Duration::from_secs(3);
const LONGEST_WAIT: Duration = Duration::from_secs(1);
const ASK_EVERY: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Reunion {
    last_input: Option<Moment>,
    last_output: Option<Moment>,
    /// Whether clients were silent since the last output.
    had_no_input: bool,
    wait: Option<Wait>,
}

struct Wait {
    heard: BTreeSet<NodeId>,
    next_ask: Moment,
    until: Moment,
}

/// `followed` is when it last answered, for a gateway that has one.
pub(crate) fn lacks_etcd(followed: Option<Moment>, now: Moment) -> bool {
    followed.is_some_and(|at| now >= at + TABLE_LASTS)
}

fn is_long_ago(time: Option<Moment>, now: Moment) -> bool {
    time.is_none_or(|time| now >= time + SILENCE)
}

impl Reunion {
    pub fn note_input(&mut self, now: Moment) {
        self.had_no_input |= is_long_ago(self.last_input.replace(now), now);
    }

    pub fn note_heard(&mut self, node: NodeId) {
        self.wait.iter_mut().for_each(|wait| _ = wait.heard.insert(node));
    }

    /// For output that has a lease.
    pub fn holds<'a>(
        &mut self,
        now: Moment,
        followed: Option<Moment>,
        mut nodes: impl Iterator<Item = &'a NodeId>,
    ) -> bool {
        let lacks_etcd = lacks_etcd(followed, now);
        if std::mem::take(&mut self.had_no_input) | is_long_ago(self.last_output.replace(now), now) {
            self.wait =
                lacks_etcd.then(|| Wait { heard: BTreeSet::new(), next_ask: now, until: now + LONGEST_WAIT });
        }
        self.wait.take_if(|wait| !lacks_etcd || now >= wait.until || nodes.all(|it| wait.heard.contains(it)));
        self.wait.is_some()
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.wait.as_ref().map(|wait| wait.next_ask.min(wait.until))
    }

    /// Returns whether to ask all of the service's nodes.
    pub fn advance(&mut self, now: Moment) -> bool {
        self.wait.take_if(|wait| now >= wait.until);
        self.wait
            .as_mut()
            .filter(|wait| now >= wait.next_ask)
            .map(|wait| wait.next_ask = now + ASK_EVERY)
            .is_some()
    }
}
