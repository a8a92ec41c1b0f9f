//! Advisory locks: `flock`, and the record locks of `fcntl`. The two kinds don't see each other.

use std::ops::{Range, RangeInclusive};

use abi::{Errno, GuestAddr};
use linux_raw_sys::general::*;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use state::Table;

use super::{Listing, Node};
use crate::Kernel;
use crate::call::{Call, Outcome, fail, require};
use crate::file::{Descriptors, FileId, OpenFile, OpenFlags, Ready, Stat, TableId};
use crate::task::{Pid, Tid};
use crate::wait::{Channel, Wait, Waits};

/// A file's locks are looked through one by one, as on Linux.
const MAX_LOCKS_PER_FILE: usize = 1 << 14;
const END_OF_ANY_FILE: u64 = 1 << 63;
const EVERYTHING: Range<u64> = 0..END_OF_ANY_FILE;

state::id! {
    /// What is locked: an inode, or what is behind a file that has none.
    pub(crate) struct Lockable(u64);
}

impl Lockable {
    /// Both ends of a pipe have the same.
    fn of(kernel: &Kernel, file: &OpenFile) -> Lockable {
        let Stat { device, inode, .. } = status_of(kernel, file);
        Lockable(device << 56 ^ inode)
    }

    fn rows(self) -> RangeInclusive<(Lockable, u64)> {
        (self, 0)..=(self, u64::MAX)
    }
}

fn status_of(kernel: &Kernel, file: &OpenFile) -> Stat {
    match Node::of(kernel, file) {
        // It may have left the table of open files already.
        Node::Nameless(_) => file.body.stat(kernel, file),
        node => node.stat(kernel),
    }
}

state::saved! {
    #[derive(Default)]
    pub(super) struct Locks {
        /// With a serial number.
        held: Table<(Lockable, u64), Lock, 39>,
        /// What threads have waited for. A row may outlast its wait.
        wanted: Table<Tid, (Lockable, Lock), 44>,
        /// Tables of descriptors that own their record locks, as all do on Linux: a process's further ones, and those
        /// that processes share. Any other is its process's alone, and goes by that name.
        apart: Table<TableId, (), 54>,
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Lock {
    owner: Owner,
    bytes: Range<u64>,
    exclusive: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Owner {
    Process(Pid),
    OpenFile(FileId),
    Flock(FileId),
    Table(TableId),
}

impl Owner {
    /// Of the caller's `F_SETLK`.
    fn of_caller(cx: &Call) -> Owner {
        let table = cx.thread().files;
        if cx.kernel.fs.locks.apart.contains_key(&table) {
            Owner::Table(table)
        } else {
            Owner::Process(cx.pid)
        }
    }

    fn is_a_file(self) -> bool {
        matches!(self, Owner::OpenFile(_) | Owner::Flock(_))
    }

    fn pid(self, kernel: &Kernel) -> Option<Pid> {
        match self {
            Owner::Process(pid) => Some(pid),
            Owner::Table(table) => {
                kernel.tasks.threads.values().find(|it| it.files == table).map(|it| it.pid)
            }
            Owner::OpenFile(_) | Owner::Flock(_) => None,
        }
    }
}

abi::user_struct! {
    /// `struct flock`.
    struct Request {
        kind: u16,
        whence: u16,
        padding: u32,
        start: i64,
        len: i64,
        pid: i32,
        end_padding: u32,
    }
}

abi::on_i386! {
    Request { same(kind, whence), size(start, len), same(pid) };
}

impl Lock {
    fn conflicts_with(&self, other: &Lock) -> bool {
        let is_flock = |lock: &Lock| matches!(lock.owner, Owner::Flock(_));
        self.owner != other.owner
            && is_flock(self) == is_flock(other)
            && (self.exclusive || other.exclusive)
            && self.bytes.start < other.bytes.end
            && other.bytes.start < self.bytes.end
    }
}

/// `flock`. As on Linux, changing a lock gives up the old one first.
pub(crate) fn lock_whole_file(
    cx: &mut Call,
    file: &OpenFile,
    exclusive: Option<bool>,
    wait: bool,
) -> Outcome {
    let (owner, target) = (Owner::Flock(file.id), Lockable::of(cx.kernel, file));
    release(cx, target, owner, EVERYTHING);
    exclusive
        .map_or(Ok(0), |exclusive| acquire(cx, target, Lock { owner, bytes: EVERYTHING, exclusive }, wait))
}

/// The locking commands of `fcntl`.
pub(crate) fn lock_records(cx: &mut Call, file: &OpenFile, command: u32, argument: u64) -> Outcome {
    let owner = match command {
        F_GETLK | F_SETLK | F_SETLKW => Owner::of_caller(cx),
        F_OFD_GETLK | F_OFD_SETLK | F_OFD_SETLKW => Owner::OpenFile(file.id),
        _ => return fail(Errno::EINVAL),
    };
    let pointer = GuestAddr(argument).cast::<Request>();
    let request = cx.once(|cx| cx.read(pointer))?;
    require(request.pid == 0 || !owner.is_a_file(), Errno::EINVAL)?;
    let kind = u32::from(request.kind);
    require(matches!(kind, F_RDLCK | F_WRLCK | F_UNLCK), Errno::EINVAL)?;
    let (target, size) = (Lockable::of(cx.kernel, file), status_of(cx.kernel, file).size);
    // The call's note is one more than the origin that it first found, which may move while it waits.
    let origin = cx.progress.note.checked_sub(1).map_or_else(|| request.origin(file.position, size), Ok)?;
    cx.progress.note = origin.saturating_add(1);
    let lock = Lock { owner, bytes: request.bytes(origin)?, exclusive: kind == F_WRLCK };

    if matches!(command, F_GETLK | F_OFD_GETLK) {
        require(kind != F_UNLCK, Errno::EINVAL)?;
        let answer = first_conflict(cx.kernel, target, &lock)
            .map_or(Request { kind: F_UNLCK as u16, ..request }, |held| Request::of(cx.kernel, held));
        cx.write(pointer, &answer)?;
        return Ok(0);
    }
    if kind == F_UNLCK {
        let is_split = |(_, held): (_, &Lock)| {
            held.owner == owner && held.bytes.start < lock.bytes.start && lock.bytes.end < held.bytes.end
        };
        if held(cx, target).any(is_split) {
            require_room(cx, target)?;
        }
        release(cx, target, owner, lock.bytes);
        return Ok(0);
    }
    require(if lock.exclusive { file.flags.writable() } else { file.flags.readable() }, Errno::EBADF)?;
    acquire(cx, target, lock, matches!(command, F_SETLKW | F_OFD_SETLKW))
}

pub(crate) fn has_locks(kernel: &Kernel) -> bool {
    !kernel.fs.locks.held.is_empty()
}

/// The text of `/proc/locks`.
pub(super) fn list_locks(kernel: &Kernel, out: &mut Listing) {
    if !has_locks(kernel) {
        return;
    }
    let files =
        FxHashMap::from_iter(kernel.files.open.values().map(|file| (Lockable::of(kernel, file), file)));
    // An `flock` is shown as that of the first process that has its file open.
    let mut openers = FxHashMap::default();
    for thread in kernel.tasks.processes.keys().rev().filter_map(|&pid| kernel.tasks.leader(pid)) {
        let descriptors = kernel.files.descriptors.list(thread.files, Descriptors::ALL);
        openers.extend(descriptors.map(|(_, descriptor)| (descriptor.file, thread.pid)));
    }
    let locks = kernel.fs.locks.held.range(out.first::<(Lockable, u64)>()..);
    let locks = locks.filter_map(|(key, lock)| Some((*key, (*files.get(&key.0)?, lock))));
    out.rows(locks, |before, (file, lock)| {
        let row = before + 1;
        let Stat { device, inode, .. } = Node::of(kernel, file).shown_stat(kernel);
        let (kind, pid) = match lock.owner {
            Owner::Flock(file) => ("FLOCK", openers.get(&file).copied()),
            Owner::OpenFile(_) => ("OFDLCK", None),
            owner => ("POSIX", owner.pid(kernel)),
        };
        let (access, pid) = (if lock.exclusive { "WRITE" } else { "READ" }, pid.map_or(-1, |pid| pid.0));
        let (Range { start, end }, major, minor) = (lock.bytes.clone(), device >> 8, device & 0xff);
        let last = if end == END_OF_ANY_FILE { "EOF".to_owned() } else { (end - 1).to_string() };
        format!("{row}: {kind:6} ADVISORY  {access} {pid} {major:02x}:{minor:02x}:{inode} {start} {last}\n")
    });
}

/// The caller has closed a descriptor of the file. One of only its path does not count.
pub(crate) fn drop_process_locks(cx: &mut Call, file: FileId) {
    if has_locks(cx.kernel) && !cx.kernel.files.open[file].flags.contains(OpenFlags::PATH) {
        let target = Lockable::of(cx.kernel, &cx.kernel.files.open[file]);
        release(cx, target, Owner::of_caller(cx), EVERYTHING);
    }
}

/// A thread gets this new table, beside others of its process. It has none of their locks.
pub(crate) fn set_table_apart(kernel: &mut Kernel, table: TableId) {
    kernel.fs.locks.apart.insert(table, ());
}

/// Another process joins the caller's table, and so shares its locks.
pub(crate) fn share_process_locks(cx: &mut Call) {
    let (before, table) = (Owner::of_caller(cx), cx.thread().files);
    set_table_apart(cx.kernel, table);
    let held = &mut cx.kernel.fs.locks.held;
    let own = held.iter().filter(|(_, lock)| lock.owner == before).map(|(key, lock)| (*key, lock.clone()));
    for (key, lock) in Vec::from_iter(own) {
        held.insert(key, Lock { owner: Owner::Table(table), ..lock });
    }
}

/// Its last thread has closed all of its descriptors.
pub(crate) fn forget_table(kernel: &mut Kernel, table: TableId) {
    kernel.fs.locks.apart.remove(&table);
}

/// The file's body is about to be closed.
pub(crate) fn drop_file_locks(cx: &mut Call, file: &OpenFile) {
    if has_locks(cx.kernel) {
        let target = Lockable::of(cx.kernel, file);
        release(cx, target, Owner::OpenFile(file.id), EVERYTHING);
        release(cx, target, Owner::Flock(file.id), EVERYTHING);
    }
}

fn held<'a>(cx: &'a Call, target: Lockable) -> impl Iterator<Item = ((Lockable, u64), &'a Lock)> {
    cx.kernel.fs.locks.held.range(target.rows()).map(|(key, lock)| (*key, lock))
}

fn add(cx: &mut Call, target: Lockable, lock: Lock) {
    let held = &mut cx.kernel.fs.locks.held;
    let serial = held.range(target.rows()).next_back().map_or(0, |((_, last), _)| last + 1);
    held.insert((target, serial), lock);
}

fn take_where(cx: &mut Call, target: Lockable, is_wanted: impl Fn(&Lock) -> bool) -> Vec<Lock> {
    let keys: Vec<_> = held(cx, target).filter(|(_, lock)| is_wanted(lock)).map(|(key, _)| key).collect();
    keys.iter().filter_map(|key| cx.kernel.fs.locks.held.remove(key)).collect()
}

fn require_room(cx: &Call, target: Lockable) -> Result<(), Errno> {
    let are_few = cx.kernel.fs.locks.held.len() < MAX_LOCKS_PER_FILE;
    require(are_few || held(cx, target).count() < MAX_LOCKS_PER_FILE, Errno::ENOLCK)?;
    cx.require_memory(Errno::ENOLCK)
}

fn first_conflict<'a>(kernel: &'a Kernel, target: Lockable, lock: &Lock) -> Option<&'a Lock> {
    let others = kernel.fs.locks.held.range(target.rows()).map(|(_, other)| other);
    others.filter(|other| other.conflicts_with(lock)).min_by_key(|other| other.bytes.start)
}

fn acquire(cx: &mut Call, target: Lockable, mut lock: Lock, wait: bool) -> Outcome {
    if first_conflict(cx.kernel, target, &lock).is_some() {
        require(wait, Errno::EAGAIN)?;
        forget_ended_waits(cx);
        require(!would_deadlock(cx.kernel, &wishes(cx.kernel), target, &lock), Errno::EDEADLK)?;
        cx.kernel.fs.locks.wanted.insert(cx.tid, (target, lock));
        return Wait::on(Channel::Locks(target)).block();
    }
    require_room(cx, target)?;
    release(cx, target, lock.owner, lock.bytes.clone());
    let merges = |other: &Lock| {
        let adjoins = other.bytes.end == lock.bytes.start || other.bytes.start == lock.bytes.end;
        adjoins && other.owner == lock.owner && other.exclusive == lock.exclusive
    };
    for other in take_where(cx, target, merges) {
        lock.bytes = lock.bytes.start.min(other.bytes.start)..lock.bytes.end.max(other.bytes.end);
    }
    add(cx, target, lock);
    Ok(0)
}

/// For a thread that sleeps on [`Channel::Locks`].
pub(crate) fn is_wanted_lock_free(kernel: &Kernel, tid: Tid) -> bool {
    let Locks { held, wanted, .. } = &kernel.fs.locks;
    let is_free =
        |(target, lock): &(Lockable, Lock)| !held.range(target.rows()).any(|(_, it)| it.conflicts_with(lock));
    wanted.get(&tid).is_none_or(is_free)
}

fn still_waits(waits: &Waits, tid: Tid, target: Lockable) -> bool {
    waits.is_asleep(tid) && matches!(waits.channels_of(tid), Some([(it, _)]) if *it == Channel::Locks(target))
}

fn forget_ended_waits(cx: &mut Call) {
    let (wanted, waits) = (&mut cx.kernel.fs.locks.wanted, &cx.kernel.waits);
    let ended: Vec<_> = wanted
        .iter()
        .filter(|&(&tid, &(target, _))| !still_waits(waits, tid, target))
        .map(|(&tid, _)| tid)
        .collect();
    for tid in ended {
        wanted.remove(&tid);
    }
}

/// For each owner that has a sleeping thread, the record lock that the oldest of those wants.
type Wishes<'a> = FxHashMap<Owner, &'a (Lockable, Lock)>;

fn sleepers(kernel: &Kernel) -> impl DoubleEndedIterator<Item = (&Tid, &(Lockable, Lock))> {
    let wanted = kernel.fs.locks.wanted.iter();
    wanted
        .filter(|&(&tid, (target, lock))| !lock.owner.is_a_file() && still_waits(&kernel.waits, tid, *target))
}

fn wishes(kernel: &Kernel) -> Wishes<'_> {
    sleepers(kernel).rev().map(|(_, wish)| (wish.1.owner, wish)).collect()
}

/// When a holder leaves, those behind it wait for another, who may wait for them. They find that out themselves.
pub(crate) fn wake_deadlocked(kernel: &mut Kernel, is_concerned: impl Fn(Lockable) -> bool) {
    let wishes = wishes(kernel);
    let stuck = sleepers(kernel).filter(|(_, (target, lock))| {
        is_concerned(*target) && would_deadlock(kernel, &wishes, *target, lock)
    });
    for tid in Vec::from_iter(stuck.map(|(&tid, _)| tid)) {
        kernel.wake(tid, true);
    }
}

/// Whether the holder of a lock waits, perhaps through others, for the process that wants it.
/// Like Linux, this follows one holder at each step, and not far.
fn would_deadlock(kernel: &Kernel, wishes: &Wishes, target: Lockable, lock: &Lock) -> bool {
    const MAX_STEPS: usize = 10;
    let holders = std::iter::successors(first_conflict(kernel, target, lock), |held| {
        let (target, wanted) = wishes.get(&held.owner)?;
        first_conflict(kernel, *target, wanted)
    });
    !lock.owner.is_a_file() && holders.take(MAX_STEPS).any(|held| held.owner == lock.owner)
}

fn release(cx: &mut Call, target: Lockable, owner: Owner, bytes: Range<u64>) {
    let overlaps = |lock: &Lock| lock.bytes.start < bytes.end && bytes.start < lock.bytes.end;
    let released = take_where(cx, target, |lock| lock.owner == owner && overlaps(lock));
    if released.is_empty() {
        return;
    }
    for lock in released {
        let Range { start, end } = lock.bytes;
        for bytes in [start..bytes.start, bytes.end..end].into_iter().filter(|part| !part.is_empty()) {
            add(cx, target, Lock { bytes, ..lock });
        }
    }
    cx.kernel.notify(Channel::Locks(target), Ready::WRITE);
    wake_deadlocked(cx.kernel, |other| other == target);
}

impl Request {
    fn origin(&self, position: u64, size: u64) -> Result<u64, Errno> {
        match u32::from(self.whence) {
            SEEK_SET => Ok(0),
            SEEK_CUR => Ok(position),
            SEEK_END => Ok(size),
            _ => Err(Errno::EINVAL),
        }
    }

    fn bytes(&self, origin: u64) -> Result<Range<u64>, Errno> {
        let from = i128::from(origin) + i128::from(self.start);
        let to = if self.len == 0 { END_OF_ANY_FILE.into() } else { from + i128::from(self.len) };
        require(from < END_OF_ANY_FILE.into() && to <= END_OF_ANY_FILE.into(), Errno::EOVERFLOW)?;
        require(from.min(to) >= 0, Errno::EINVAL)?;
        Ok(from.min(to) as u64..from.max(to) as u64)
    }

    fn of(kernel: &Kernel, lock: &Lock) -> Request {
        let Range { start, end } = lock.bytes;
        Request {
            kind: if lock.exclusive { F_WRLCK } else { F_RDLCK } as u16,
            start: start as i64,
            len: if end == END_OF_ANY_FILE { 0 } else { (end - start) as i64 },
            pid: lock.owner.pid(kernel).map_or(-1, |pid| pid.0),
            ..Request::default()
        }
    }
}
