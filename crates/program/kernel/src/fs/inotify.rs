//! Watches on files, and the queues of their events. See inotify(7).

use abi::{Errno, GuestAddr};
use linux_raw_sys::general::*;
use linux_raw_sys::ioctl::FIONREAD;
use model::Sysctl;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use state::{Queues, Table};
use zerocopy::IntoBytes;

use super::{FileSystem, InodeId, Node, Via};
use crate::Kernel;
use crate::call::{Call, Outcome, Stop, require};
use crate::file::{Body, Buffer, FileOps, OpenFile, OpenFlags, Ready, Transfer};
use crate::task::Tid;
use crate::wait::{Channel, Wait};

/// Beyond these, a queue overflows when memory is short.
const ALWAYS_QUEUED_BYTES: usize = 1 << 10;

state::id! {
    /// An inotify instance.
    pub(crate) struct Inotify(u64);
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Watch {
    number: i32,
    mask: u32,
}

state::saved! {
    #[derive(Default)]
    pub(super) struct Watchers {
        /// The last watch number that each instance gave out.
        instances: Table<Inotify, i32, 40>,
        watches: Table<(InodeId, Inotify), Watch, 41>,
        watched: Table<(Inotify, i32), InodeId, 42>,
        events: Queues<Inotify, 43>,
    }
    derived {
        /// How many events each queue has. One that is not here has yet to be counted.
        counts: FxHashMap<Inotify, usize>,
    }
}

abi::user_struct! {
    /// `struct inotify_event`, which its padded name follows.
    struct Header {
        watch: i32,
        mask: u32,
        cookie: u32,
        name_len: u32,
    }
}

impl FileSystem {
    pub(super) fn is_watched(&self) -> bool {
        !self.inotify.watches.is_empty() || !self.directory_watches.is_empty()
    }
}

/// Tells those who watch a file, or the directory that it is in, what happened to it.
pub(crate) fn report(cx: &mut Call, id: InodeId, via: &Via, event: u32) {
    report_marked(cx, id, via, event, IN_EXCL_UNLINK);
}

/// For a change of its mode, owner, times or length, which no watch excludes.
pub(crate) fn report_attribute(cx: &mut Call, id: InodeId, via: &Via, event: u32) {
    report_marked(cx, id, via, event, 0);
}

fn report_marked(cx: &mut Call, id: InodeId, via: &Via, event: u32, if_name_is_gone: u32) {
    let fs = &cx.kernel.fs;
    if !fs.is_watched() {
        return;
    }
    let place = fs.place_of(id, via);
    let event = if matches!(place, Some((_, true))) { event | if_name_is_gone } else { event };
    if let Some((place, _)) = place {
        report_entry(cx, place.directory, &place.name, id, event, 0);
    }
    report_self(cx, id, event);
}

/// Reports these events of these files, in order, if the call has moved any bytes. One that waits with some moved
/// reports them at once, since a signal may end it there.
#[inline]
pub(crate) fn report_transfer(cx: &mut Call, outcome: &Outcome, events: &[(&OpenFile, u32)]) {
    let has_moved = match outcome {
        Ok(count) => *count > 0,
        Err(stop) => matches!(stop, Stop::Block(_)) && cx.progress.done > 0,
    };
    if has_moved && cx.kernel.fs.is_watched() {
        events.iter().for_each(|&(file, event)| report_use(cx, file, event));
    }
}

/// A read or write through an open file. The directory of a FIFO or a device is not told.
pub(crate) fn report_use(cx: &mut Call, file: &OpenFile, event: u32) {
    match (Node::of(cx.kernel, file), file.body) {
        (Node::Inode(id), Body::Regular(_)) => report(cx, id, &Via::File(file.id), event),
        (Node::Inode(id), _) => report_self(cx, id, event),
        _ => {}
    }
}

pub(super) fn report_self(cx: &mut Call, id: InodeId, event: u32) {
    let has_kind = event & (IN_MOVE_SELF | IN_DELETE_SELF) == 0;
    deliver(cx, id, event | if has_kind { kind_of(cx.kernel, id) } else { 0 }, 0, b"");
}

fn kind_of(kernel: &Kernel, id: InodeId) -> u32 {
    if kernel.fs.tree.inodes[id].is_directory() { IN_ISDIR } else { 0 }
}

/// Tells those who watch a directory what happened to one of its names.
pub(super) fn report_entry(
    cx: &mut Call,
    directory: InodeId,
    name: &[u8],
    id: InodeId,
    event: u32,
    cookie: u32,
) {
    deliver(cx, directory, event | kind_of(cx.kernel, id), cookie, name);
}

pub(super) fn report_close(cx: &mut Call, id: InodeId, file: &OpenFile) {
    if !file.flags.contains(OpenFlags::PATH) {
        report(
            cx,
            id,
            &Via::File(file.id),
            if file.flags.writable() { IN_CLOSE_WRITE } else { IN_CLOSE_NOWRITE },
        );
    }
}

/// The inode is about to be freed.
pub(super) fn report_end(cx: &mut Call, id: InodeId) {
    report_self(cx, id, IN_DELETE_SELF);
    for (instance, watch) in watches_on(cx.kernel, id) {
        instance.remove_watch(cx, watch.number);
    }
}

fn watches_on(kernel: &Kernel, id: InodeId) -> SmallVec<[(Inotify, Watch); 2]> {
    let watches = kernel.fs.inotify.watches.range((id, Inotify(0))..=(id, Inotify(u64::MAX)));
    watches.map(|(&(_, instance), &watch)| (instance, watch)).collect()
}

/// An event with `IN_EXCL_UNLINK` is for no watch that has it.
pub(super) fn deliver(cx: &mut Call, watched: InodeId, event: u32, cookie: u32, name: &[u8]) {
    super::dnotify::deliver(cx, watched, event);
    for (instance, watch) in watches_on(cx.kernel, watched) {
        if watch.mask & event & IN_ALL_EVENTS != 0 && watch.mask & event & IN_EXCL_UNLINK == 0 {
            instance.enqueue(cx, encode(watch.number, event & !IN_EXCL_UNLINK, cookie, name));
            if watch.mask & IN_ONESHOT != 0 {
                instance.remove_watch(cx, watch.number);
            }
        }
    }
}

fn encode(watch: i32, mask: u32, cookie: u32, name: &[u8]) -> Vec<u8> {
    let name_len = if name.is_empty() { 0 } else { (name.len() + 1).next_multiple_of(size_of::<Header>()) };
    let mut event = [Header { watch, mask, cookie, name_len: name_len as u32 }.as_bytes(), name].concat();
    event.resize(size_of::<Header>() + name_len, 0);
    event
}

impl Watchers {
    /// Where each of a queue's events ends.
    fn ends(&self, instance: Inotify) -> impl Iterator<Item = usize> {
        let (queue, mut end, mut header) = (self.events.get(instance), 0, Header::default());
        std::iter::from_fn(move || {
            (queue.peek(end, header.as_mut_bytes()) > 0).then(|| {
                end += size_of::<Header>() + header.name_len as usize;
                end
            })
        })
    }

    fn count(&mut self, instance: Inotify) -> usize {
        if !self.counts.contains_key(&instance) {
            self.counts.insert(instance, self.ends(instance).count());
        }
        self.counts[&instance]
    }
}

impl Inotify {
    pub fn new(cx: &mut Call) -> Result<Inotify, Errno> {
        require(
            cx.kernel.fs.inotify.instances.len() < cx.kernel.sysctl(Sysctl::MostWatchers) as usize,
            Errno::EMFILE,
        )?;
        let instance = Inotify(cx.kernel.fresh_id());
        cx.kernel.fs.inotify.instances.insert(instance, 0);
        Ok(instance)
    }

    pub fn add_watch(self, cx: &mut Call, inode: InodeId, mask: u32) -> Result<i32, Errno> {
        cx.require_memory(Errno::ENOMEM)?;
        let most = cx.kernel.sysctl(Sysctl::MostWatches) as usize;
        let watchers = &mut cx.kernel.fs.inotify;
        if let Some(watch) = watchers.watches.get_mut(&(inode, self)) {
            require(mask & IN_MASK_CREATE == 0, Errno::EEXIST)?;
            watch.mask = if mask & IN_MASK_ADD != 0 { watch.mask | mask } else { mask };
            return Ok(watch.number);
        }
        let number = watchers.instances[self].checked_add(1).filter(|_| watchers.watches.len() < most);
        let number = number.ok_or(Errno::ENOSPC)?;
        watchers.instances[self] = number;
        watchers.watches.insert((inode, self), Watch { number, mask });
        watchers.watched.insert((self, number), inode);
        Ok(number)
    }

    /// Returns whether there was such a watch.
    pub fn remove_watch(self, cx: &mut Call, number: i32) -> bool {
        let watchers = &mut cx.kernel.fs.inotify;
        let Some(inode) = watchers.watched.remove(&(self, number)) else { return false };
        watchers.watches.remove(&(inode, self));
        self.enqueue(cx, encode(number, IN_IGNORED, 0, b""));
        true
    }

    /// An event that repeats the last unread one is dropped.
    fn enqueue(self, cx: &mut Call, event: Vec<u8>) {
        let queued = cx.kernel.fs.inotify.events.get(self).len();
        let count = cx.kernel.fs.inotify.count(self);
        let has_room = queued < ALWAYS_QUEUED_BYTES
            || count < cx.kernel.sysctl(Sysctl::MostQueuedEvents) as usize
                && cx.require_memory(Errno::ENOMEM).is_ok();
        let kernel = &mut *cx.kernel;
        let queue = kernel.fs.inotify.events.get_mut(self);
        let event = if has_room { event } else { encode(-1, IN_Q_OVERFLOW, 0, b"") };
        if queue.slices(queue.len().saturating_sub(event.len()), event.len()).concat() != event {
            queue.push(&event);
            kernel.fs.inotify.counts.insert(self, count + 1);
            kernel.notify(Channel::Object(self.0), Ready::READ);
        }
    }
}

impl FileOps for Inotify {
    fn name(&self, _: &Kernel, _: &OpenFile) -> Vec<u8> {
        b"anon_inode:inotify".to_vec()
    }

    fn read(&self, cx: &mut Call, _: &OpenFile, buffer: &mut Buffer, how: Transfer) -> Outcome {
        let queue = cx.kernel.fs.inotify.events.get(*self);
        if queue.is_empty() {
            require(!how.nonblocking, Errno::EAGAIN)?;
            return Wait::on(Channel::Object(self.0)).block();
        }
        let fitting = cx.kernel.fs.inotify.ends(*self).take_while(|&end| end <= buffer.remaining());
        let (last, whole_events) = fitting.enumerate().last().ok_or(Errno::EINVAL)?;
        let events = queue.slices(0, whole_events).concat();
        let count = buffer.put(&mut cx.guest(), &events)?;
        require(count == whole_events, Errno::EFAULT)?;
        cx.kernel.fs.inotify.events.get_mut(*self).consume(count);
        cx.kernel.fs.inotify.counts.entry(*self).and_modify(|count| *count -= last + 1);
        Ok(buffer.done())
    }

    fn readiness(&self, kernel: &Kernel, _: &OpenFile, _: Tid) -> Ready {
        if kernel.fs.inotify.events.get(*self).is_empty() { Ready::empty() } else { Ready::READ }
    }

    fn channel(&self, _: &Kernel, _: Tid) -> Option<Channel> {
        Some(Channel::Object(self.0))
    }

    fn ioctl(&self, cx: &mut Call, _: &OpenFile, request: u32, argument: GuestAddr) -> Outcome {
        require(request == FIONREAD, Errno::ENOTTY)?;
        cx.write(argument.cast(), &(cx.kernel.fs.inotify.events.get(*self).len() as i32))?;
        Ok(0)
    }

    fn close(&self, cx: &mut Call, _: &OpenFile) {
        let watchers = &mut cx.kernel.fs.inotify;
        for (_, inode) in watchers.watched.remove_range((*self, 0)..=(*self, i32::MAX)) {
            watchers.watches.remove(&(inode, *self));
        }
        watchers.instances.remove(self);
        watchers.events.clear(*self);
        watchers.counts.remove(self);
    }
}

#[cfg(test)]
mod tests {
    use state::{MemoryRecords, Saved};

    use super::*;

    #[test]
    fn a_restored_queue_is_counted_only_once() {
        let (mut watchers, mut records, instance) =
            (Watchers::default(), MemoryRecords::default(), Inotify(1));
        (0..100)
            .for_each(|cookie| watchers.events.get_mut(instance).push(&encode(1, IN_MODIFY, cookie, b"log")));
        watchers.save_changes(&mut records);
        let mut restored = Watchers::load(&records).unwrap();
        assert_eq!(restored.count(instance), 100);
        assert_eq!(restored.counts.get(&instance), Some(&100));
    }
}
