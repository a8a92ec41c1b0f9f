//! epoll, at a cost that follows the files with news and not the files that are watched.
//!
//! A notification makes the interests on its channel *candidates*, and a wait asks only the candidates
//! whether they are ready. That set is not saved, so a request dirties no record here: after a restore,
//! every level-triggered interest is a candidate once. Only edges that are still untold are saved, and the
//! [order](line) of the candidates that a cut finds waiting.

mod line;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use abi::{Errno, UserPtr};
use linux_raw_sys::general::{EPOLLET, EPOLLEXCLUSIVE, EPOLLONESHOT};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use state::Map;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::Kernel;
use crate::call::{Call, require};
use crate::file::{Body, Fd, FileId, FileOps, OpenFile, Ready};
use crate::task::Tid;
use crate::turn::{TURN, cost};
use crate::wait::Channel;

/// Like `fs.epoll.max_user_watches`.
const MAX_INTERESTS: usize = 1 << 20;
/// The work of a wait that has found events, and so can't pause. It takes a few milliseconds.
const LONGEST_REPORT: u64 = 2 * cost::POLL * 100_000;
/// How long a chain of epolls may be, and how many may watch one. These bound a notification's work.
const DEEPEST_NESTING: usize = 5;
const MAX_PARENTS: usize = 32;
/// So many of an epoll's candidates keep their order through a restore. It bounds the work of a cut.
const LONGEST_SAVED_LINE: usize = 4096;

state::id! {
    pub(crate) struct Epoll(u64);
}

/// `struct epoll_event`.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable)]
#[repr(C, packed)]
pub(crate) struct Event {
    pub events: u32,
    pub data: u64,
}

/// An epoll, and a number that orders its interests by age.
type InterestId = (Epoll, u64);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Interest {
    file: FileId,
    fd: Fd,
    channel: Channel,
    /// `EPOLL*` bits. A one-shot interest that has fired has none.
    events: u32,
    data: u64,
}

impl Interest {
    fn is_edge_triggered(&self) -> bool {
        self.events & EPOLLET != 0
    }

    fn ready_events(&self, kernel: &Kernel, asker: Tid) -> u32 {
        let file = &kernel.files.open[self.file];
        file.body.readiness(kernel, file, asker).bits() & self.events
    }

    fn note_poll(self, kernel: &mut Kernel, ready: u32) {
        kernel.note_poll(self.file, Ready::from_bits_retain(self.events), Ready::from_bits_retain(ready));
    }
}

state::saved! {
    #[derive(Default)]
    pub(crate) struct Epolls {
        interests: Map<InterestId, Interest, 69>,
        /// The candidates that are edge-triggered.
        edges: Map<InterestId, (), 70>,
        /// The first candidate that a wait had to leave out. A restore lines the others up from there, so none starves.
        turns: Map<Epoll, u64, 71>,
        /// The ages of the candidates in line at the last cut, where there were several.
        saved_lines: Map<Epoll, Vec<u64>, 235>,
    }
    derived {
        candidates: line::Line,
        /// The epolls whose line may differ from the saved one.
        unsaved: FxHashSet<Epoll>,
        by_channel: FxHashMap<Channel, SmallVec<[InterestId; 1]>>,
        by_file: FxHashMap<FileId, SmallVec<[(Fd, InterestId); 1]>>,
        in_order: BTreeSet<InterestId>,
    }
}

fn remove_from<K: Eq + std::hash::Hash, V: PartialEq>(
    index: &mut FxHashMap<K, SmallVec<[V; 1]>>,
    key: K,
    value: V,
) {
    if let Some(values) = index.get_mut(&key) {
        values.retain(|other| *other != value);
        if values.is_empty() {
            index.remove(&key);
        }
    }
}

impl Epolls {
    /// Whether the object with this id is an epoll that watches anything.
    pub fn has_interests(&self, id: u64) -> bool {
        self.in_order.range(Epoll(id).interests()).next().is_some()
    }

    pub fn rebuild_index(&mut self) {
        self.in_order = self.interests.keys().copied().collect();
        for &id in &self.in_order {
            let interest = &self.interests[id];
            self.by_channel.entry(interest.channel).or_default().push(id);
            self.by_file.entry(interest.file).or_default().push((interest.fd, id));
        }
        let saved =
            self.saved_lines.iter().flat_map(|(&epoll, ages)| ages.iter().map(move |&age| (epoll, age)));
        let all = self.in_order.iter().copied();
        let from_turn = all.clone().filter(|(epoll, age)| self.turns.get(epoll) <= Some(age));
        for id in saved.chain(from_turn).chain(all) {
            if self
                .interests
                .get(&id)
                .is_some_and(|it| !it.is_edge_triggered() || self.edges.contains_key(&id))
            {
                self.candidates.join(id);
            }
        }
    }

    pub fn save_lines(&mut self) {
        for epoll in self.unsaved.drain() {
            let ages = Vec::from_iter(self.candidates.of(epoll).take(LONGEST_SAVED_LINE).map(|(_, age)| age));
            if ages.len() < 2 {
                self.saved_lines.remove(&epoll);
            } else if self.saved_lines.get(&epoll) != Some(&ages) {
                self.saved_lines.insert(epoll, ages);
            }
        }
    }

    /// Makes candidates of the interests in these events, and returns their epolls.
    pub fn note(&mut self, channel: Channel, events: Ready) -> SmallVec<[Epoll; 4]> {
        let mut roused = SmallVec::new();
        for &id in self.by_channel.get(&channel).into_iter().flatten() {
            let interest = &self.interests[id];
            if interest.events & events.bits() != 0 {
                if self.candidates.note_news(id, events.intersects(Ready::READ))
                    && interest.is_edge_triggered()
                {
                    self.edges.insert(id, ());
                }
                self.unsaved.insert(id.0);
                roused.push(id.0);
            }
        }
        roused
    }

    pub fn watching(&self, channel: Channel, events: Ready) -> impl Iterator<Item = Epoll> {
        let interests = self.by_channel.get(&channel).into_iter().flatten();
        interests.filter(move |&&id| self.interests[id].events & events.bits() != 0).map(|id| id.0)
    }

    /// The file's last reference is gone.
    pub fn forget_file(&mut self, file: FileId) {
        for (_, id) in self.by_file.remove(&file).unwrap_or_default() {
            self.remove(id);
        }
    }

    fn remove(&mut self, id: InterestId) {
        let Some(interest) = self.interests.remove(&id) else { return };
        self.dismiss(id);
        self.in_order.remove(&id);
        remove_from(&mut self.by_file, interest.file, (interest.fd, id));
        remove_from(&mut self.by_channel, interest.channel, id);
    }

    fn dismiss(&mut self, id: InterestId) {
        self.candidates.leave(id);
        self.unsaved.insert(id.0);
        self.edges.remove(&id);
    }

    fn parents(&self, epoll: Epoll) -> impl Iterator<Item = Epoll> + '_ {
        self.by_channel.get(&epoll.changes()).into_iter().flatten().map(|&(parent, _)| parent)
    }

    /// The length of the longest chain from `epoll` outwards, unless one of them meets `inner`.
    fn chain_above(&self, epoll: Epoll, inner: Epoll) -> Result<usize, Errno> {
        require(epoll != inner, Errno::ELOOP)?;
        self.parents(epoll)
            .try_fold(1, |longest, parent| Ok(longest.max(1 + self.chain_above(parent, inner)?)))
    }
}

impl Kernel {
    /// Before any input follows a restore. Whoever asks, a wrong answer would change only an order.
    pub(crate) fn review_restored_candidates(&mut self) {
        let Some(&asker) = self.tasks.threads.keys().next() else { return };
        let has_no_input =
            |id: &InterestId| self.epolls.interests[*id].ready_events(self, asker) & Ready::READ.bits() == 0;
        let provisional = self.epolls.candidates.all().filter(has_no_input).collect();
        self.epolls.candidates.set_provisional(provisional);
    }
}

impl Epoll {
    pub fn changes(self) -> Channel {
        Channel::Object(self.0)
    }

    fn interests(self) -> RangeInclusive<InterestId> {
        (self, 0)..=(self, u64::MAX)
    }

    fn find(self, kernel: &Kernel, file: &OpenFile, fd: Fd) -> Result<InterestId, Errno> {
        let mut interests = kernel.epolls.by_file.get(&file.id).into_iter().flatten();
        interests.find(|(other, id)| (*other, id.0) == (fd, self)).map(|(_, id)| *id).ok_or(Errno::ENOENT)
    }

    fn chain_below(self, kernel: &Kernel) -> usize {
        let interests =
            kernel.epolls.in_order.range(self.interests()).map(|&id| &kernel.epolls.interests[id]);
        let bodies = interests.map(|interest| kernel.files.open[interest.file].body);
        let chains =
            bodies.map(|body| if let Body::Epoll(inner) = body { inner.chain_below(kernel) } else { 0 });
        1 + chains.max().unwrap_or(0)
    }

    pub fn add(
        self,
        cx: &mut Call,
        file: &OpenFile,
        fd: Fd,
        channel: Channel,
        event: Event,
    ) -> Result<(), Errno> {
        let epolls = &cx.kernel.epolls;
        if let Body::Epoll(inner) = file.body {
            let chain = epolls.chain_above(self, inner)? + inner.chain_below(cx.kernel);
            require(chain <= DEEPEST_NESTING, Errno::ELOOP)?;
            require(epolls.parents(inner).count() < MAX_PARENTS, Errno::EINVAL)?;
        }
        require(self.find(cx.kernel, file, fd).is_err(), Errno::EEXIST)?;
        require(epolls.interests.len() < MAX_INTERESTS, Errno::ENOSPC)?;
        cx.require_memory(Errno::ENOMEM)?;
        let newest = epolls.in_order.range(self.interests()).next_back();
        let id = (self, newest.map_or(0, |(_, age)| age + 1));

        let epolls = &mut cx.kernel.epolls;
        epolls.interests.insert(id, Interest { file: file.id, fd, channel, events: 0, data: 0 });
        epolls.by_channel.entry(channel).or_default().push(id);
        epolls.by_file.entry(file.id).or_default().push((fd, id));
        epolls.in_order.insert(id);
        self.modify(cx, file, fd, event)
    }

    pub fn modify(self, cx: &mut Call, file: &OpenFile, fd: Fd, event: Event) -> Result<(), Errno> {
        let id = self.find(cx.kernel, file, fd)?;
        let interest = &mut cx.kernel.epolls.interests[id];
        require(interest.events & EPOLLEXCLUSIVE == 0, Errno::EINVAL)?;
        interest.events = event.events | (Ready::ERROR | Ready::HANG_UP).bits();
        interest.data = event.data;
        let interest = *interest;
        cx.kernel.epolls.dismiss(id);
        let ready = interest.ready_events(cx.kernel, cx.tid);
        interest.note_poll(cx.kernel, ready);
        if ready != 0 {
            cx.kernel.epolls.candidates.join(id);
            if interest.is_edge_triggered() {
                cx.kernel.epolls.edges.insert(id, ());
            }
            cx.kernel.notify(self.changes(), Ready::READ);
        }
        Ok(())
    }

    pub fn delete(self, kernel: &mut Kernel, file: &OpenFile, fd: Fd) -> Result<(), Errno> {
        self.find(kernel, file, fd).map(|id| kernel.epolls.remove(id))
    }

    /// Gives the program up to `most` events, and returns how many. It gives up after a turn if it has found none.
    pub fn report(self, cx: &mut Call, to: UserPtr<Event>, most: usize) -> Result<usize, Errno> {
        let epolls = &cx.kernel.epolls;
        let mut in_turn = epolls.candidates.of(self);

        let mut events = SmallVec::<[Event; 32]>::new();
        let mut kept = SmallVec::<[InterestId; 32]>::new();
        let mut spent = SmallVec::<[InterestId; 32]>::new();
        let mut fired = SmallVec::<[InterestId; 4]>::new();
        let mut full = SmallVec::<[(Interest, u32); 4]>::new();
        let mut work = 0;
        while events.len() < most
            && work < if events.is_empty() { TURN } else { LONGEST_REPORT }
            && let Some(id) = in_turn.next()
        {
            work += 2 * cost::POLL;
            let interest = &epolls.interests[id];
            let ready = interest.ready_events(cx.kernel, cx.tid);
            if ready != 0 {
                events.push(Event { events: ready, data: interest.data });
                fired.extend((interest.events & EPOLLONESHOT != 0).then_some(id));
            }
            if ready == 0 || interest.events & (EPOLLET | EPOLLONESHOT) != 0 {
                spent.push(id);
            } else {
                kept.push(id);
            }
            full.extend((interest.events & !ready & Ready::WRITE.bits() != 0).then_some((*interest, ready)));
        }
        let left_out = in_turn.next();
        drop(in_turn);
        cx.spend(work);

        cx.write_bytes(to.addr, events.as_bytes())?;
        full.into_iter().for_each(|(interest, ready)| interest.note_poll(cx.kernel, ready));
        let epolls = &mut cx.kernel.epolls;
        spent.into_iter().for_each(|id| epolls.dismiss(id));
        fired.into_iter().for_each(|id| epolls.interests[id].events = 0);
        if let Some((_, age)) = left_out {
            epolls.turns.insert(self, age);
            kept.into_iter().for_each(|id| epolls.candidates.send_back(id));
            epolls.unsaved.insert(self);
        }
        Ok(events.len())
    }
}

impl FileOps for Epoll {
    fn name(&self, _: &Kernel, _: &OpenFile) -> Vec<u8> {
        b"anon_inode:[eventpoll]".to_vec()
    }

    fn readiness(&self, kernel: &Kernel, _: &OpenFile, asker: Tid) -> Ready {
        let is_ready = |id| kernel.epolls.interests[id].ready_events(kernel, asker) != 0;
        if kernel.epolls.candidates.of(*self).any(is_ready) { Ready::READ } else { Ready::empty() }
    }

    fn channel(&self, _: &Kernel, _: Tid) -> Option<Channel> {
        Some(self.changes())
    }

    fn close(&self, cx: &mut Call, _: &OpenFile) {
        let epolls = &mut cx.kernel.epolls;
        while let Some(&id) = epolls.in_order.range(self.interests()).next() {
            epolls.remove(id);
        }
        epolls.turns.remove(self);
        epolls.saved_lines.remove(self);
        epolls.unsaved.remove(self);
    }
}
