//! Requests that wait for a file to become ready. No thread sleeps for one.
//!
//! News of its file makes a poll *due*. It is looked at as the next call ends, or at the kernel's next deadline,
//! which is then at once. So news needs no host, and can come from anywhere.

use std::collections::BTreeSet;

use abi::GuestAddr;
use serde::{Deserialize, Serialize};
use state::Table;

use super::{Context, Receipt};
use crate::call::Call;
use crate::file::{FileId, OpenFile, Ready};
use crate::wait::Channel;
use crate::{Host, Kernel, SpaceId, Tid};

/// Its context's id, and a serial number.
type Key = (u64, u64);

/// It holds a reference to its file, and to its receipt's.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Poll {
    context: (SpaceId, GuestAddr),
    asker: Tid,
    file: FileId,
    channel: Channel,
    wanted: Ready,
    receipt: Receipt,
}

state::saved! {
    #[derive(Default)]
    pub(crate) struct Polls {
        pending: Table<Key, Poll, 152>,
    }
    derived {
        by_channel: BTreeSet<(Channel, Key)>,
        due: BTreeSet<Key>,
    }
}

impl Polls {
    pub fn rebuild_index(&mut self) {
        self.by_channel = self.pending.iter().map(|(&key, poll)| (poll.channel, key)).collect();
        self.due = self.pending.keys().copied().collect();
    }

    fn on(&self, channel: Channel) -> impl Iterator<Item = Key> {
        self.by_channel.range((channel, (0, 0))..=(channel, (u64::MAX, u64::MAX))).map(|&(_, key)| key)
    }

    fn of(&self, context: u64) -> impl Iterator<Item = (&Key, &Poll)> {
        self.pending.range((context, 0)..=(context, u64::MAX))
    }

    #[inline]
    pub fn note(&mut self, channel: Channel) {
        if !self.by_channel.is_empty() {
            self.due.extend(Vec::from_iter(self.on(channel)));
        }
    }

    #[inline]
    pub fn has_due(&self) -> bool {
        !self.due.is_empty()
    }
}

impl Context {
    /// For a file that is not ready, and that has this channel.
    pub fn add_poll(
        self,
        cx: &mut Call,
        (file, channel): (&OpenFile, Channel),
        wanted: Ready,
        receipt: Receipt,
    ) {
        receipt.counter.into_iter().chain([file.id]).for_each(|file| cx.retain_file(file));
        let poll =
            Poll { context: (cx.space, self.name), asker: cx.tid, file: file.id, channel, wanted, receipt };
        let (key, aio) = ((self.id, cx.kernel.fresh_id()), &mut cx.kernel.memory.aio);
        aio.rings[self.id].polls += 1;
        aio.polls.pending.insert(key, poll);
        aio.polls.by_channel.insert((channel, key));
    }

    /// Says whether this request was pending.
    pub fn cancel_poll(self, cx: &mut Call, request: GuestAddr) -> bool {
        let found = cx.kernel.memory.aio.polls.of(self.id).find(|(_, poll)| poll.receipt.request == request);
        found.map(|(&key, _)| key).inspect(|&key| cx.end_poll(key, Some(Ready::empty()))).is_some()
    }

    pub(super) fn cancel_polls(self, cx: &mut Call) {
        cx.end_polls(self.id, Some(Ready::empty()));
    }
}

impl Call<'_> {
    pub(super) fn forget_polls(&mut self, context: u64) {
        self.end_polls(context, None);
    }

    fn end_polls(&mut self, context: u64, result: Option<Ready>) {
        let keys = Vec::from_iter(self.kernel.memory.aio.polls.of(context).map(|(&key, _)| key));
        keys.into_iter().for_each(|key| self.end_poll(key, result));
    }

    /// To report a result, the caller must be in the poll's space.
    fn end_poll(&mut self, key @ (id, _): Key, result: Option<Ready>) {
        let aio = &mut self.kernel.memory.aio;
        let Some(Poll { context: (_, name), file, channel, receipt, .. }) = aio.polls.pending.remove(&key)
        else {
            return;
        };
        aio.polls.by_channel.remove(&(channel, key));
        aio.polls.due.remove(&key);
        aio.rings[id].polls -= 1;
        result.inspect(|ready| Context { name, id }.complete(self, receipt, ready.bits().into()));
        receipt.counter.into_iter().chain([file]).for_each(|file| self.release_file(file));
    }
}

impl Kernel {
    #[inline(never)]
    pub(crate) fn complete_due_polls(&mut self, host: &mut dyn Host) {
        while let Some(key) = self.memory.aio.polls.due.pop_first() {
            let Poll { context: (space, _), asker, file, wanted, .. } = self.memory.aio.polls.pending[key];
            let is_there = self.tasks.threads.get(&asker).is_some_and(|thread| thread.space == space);
            let Some(tid) = is_there.then_some(asker).or_else(|| self.user_of(space)) else { continue };
            let file = &self.files.open[file];
            let ready = file.body.readiness(self, file, tid) & wanted;
            if !ready.is_empty() {
                Call::new(self, host, tid).end_poll(key, Some(ready));
            }
        }
    }

    /// Where it would be announced that these events have ended a poll: by its context, and by its eventfd.
    pub(crate) fn channels_behind_polls(
        &self,
        channel: Channel,
        events: Ready,
    ) -> impl Iterator<Item = Channel> {
        let polls = &self.memory.aio.polls;
        let asking = polls.on(channel).map(|key| (key, polls.pending[key]));
        asking.filter(move |(_, poll)| poll.wanted.intersects(events)).flat_map(|((context, _), poll)| {
            let counter =
                poll.receipt.counter.and_then(|file| self.files.open[file].body.channel(self, poll.asker));
            counter.into_iter().chain([Channel::Object(context)])
        })
    }
}
