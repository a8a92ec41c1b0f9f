//! Who sleeps on each channel, in the order in which they came.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;

use super::Channel;
use crate::task::Tid;

#[derive(Clone, Copy)]
struct Sleeper {
    ticket: u64,
    tid: Tid,
    events: u32,
}

/// Most have one sleeper, and then need no allocation.
struct Line {
    last: Sleeper,
    earlier: VecDeque<Sleeper>,
    /// All that any has waited for since the line began. Other news need not go through it.
    events: u32,
}

#[derive(Default)]
pub(super) struct Lines(FxHashMap<Channel, Line>);

impl Lines {
    /// No later ticket may be in any line.
    pub fn join(&mut self, tid: Tid, ticket: u64, channels: &[(Channel, u32)]) {
        for &(channel, events) in channels {
            let sleeper = Sleeper { ticket, tid, events };
            let line =
                self.0.entry(channel).or_insert(Line { last: sleeper, earlier: VecDeque::new(), events });
            line.events |= events;
            if line.last.ticket == ticket {
                line.last.events |= events;
            } else {
                line.earlier.push_back(std::mem::replace(&mut line.last, sleeper));
            }
        }
    }

    pub fn leave(&mut self, channel: Channel, ticket: u64) {
        let Entry::Occupied(mut entry) = self.0.entry(channel) else { return };
        let line = entry.get_mut();
        if line.last.ticket == ticket {
            match line.earlier.pop_back() {
                Some(sleeper) => line.last = sleeper,
                None => drop(entry.remove()),
            }
        } else if let Ok(place) = line.earlier.binary_search_by_key(&ticket, |sleeper| sleeper.ticket) {
            line.earlier.remove(place);
        }
    }

    pub fn has_several(&self, channel: Channel) -> bool {
        self.0.get(&channel).is_some_and(|line| !line.earlier.is_empty())
    }

    /// Those that wait for any of these events, with all of theirs.
    pub fn sleepers(&self, channel: Channel, events: u32) -> impl Iterator<Item = (Tid, u32)> + '_ {
        let line = self.0.get(&channel).filter(|line| line.events & events != 0);
        let line = line.into_iter().flat_map(|line| line.earlier.iter().chain([&line.last]));
        line.filter(move |sleeper| sleeper.events & events != 0).map(|sleeper| (sleeper.tid, sleeper.events))
    }
}
