//! Advisory locks: `flock`, and the record locks of `fcntl`. The two kinds don't see each other.

use std::ops::Range;

use abi::{Errno, GuestAddr};
use linux_raw_sys::general::*;
use serde::{Deserialize, Serialize};
use state::Table;

use super::InodeId;
use crate::call::{Call, Outcome, fail, require};
use crate::file::{FileId, OpenFile, Ready};
use crate::task::{Pid, Tid};
use crate::wait::{Channel, Wait};

/// A file's locks are one record.
const MAX_LOCKS_PER_FILE: usize = 4096;
const MAX_LOCKED_FILES: usize = 16384;
const END_OF_ANY_FILE: u64 = 1 << 63;
const EVERYTHING: Range<u64> = 0..END_OF_ANY_FILE;

state::saved! {
    #[derive(Default)]
    pub(super) struct Locks {
        held: Table<InodeId, Vec<Lock>, 39>,
        /// What threads have waited for on their processes' behalf. A row may outlast its wait.
        wanted: Table<Tid, (InodeId, Lock), 44>,
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Lock {
    owner: Owner,
    bytes: Range<u64>,
    exclusive: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Owner {
    Process(Pid),
    OpenFile(FileId),
    Flock(FileId),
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
    inode: InodeId,
    file: FileId,
    exclusive: Option<bool>,
    wait: bool,
) -> Outcome {
    let owner = Owner::Flock(file);
    release(cx, inode, owner, EVERYTHING);
    exclusive
        .map_or(Ok(0), |exclusive| acquire(cx, inode, Lock { owner, bytes: EVERYTHING, exclusive }, wait))
}

/// The locking commands of `fcntl`.
pub(super) fn control(
    cx: &mut Call,
    inode: InodeId,
    file: &OpenFile,
    command: u32,
    argument: u64,
) -> Outcome {
    let owner = match command {
        F_GETLK | F_SETLK | F_SETLKW => Owner::Process(cx.pid),
        F_OFD_GETLK | F_OFD_SETLK | F_OFD_SETLKW => Owner::OpenFile(file.id),
        _ => return fail(Errno::EINVAL),
    };
    let pointer = GuestAddr(argument).cast::<Request>();
    let request = cx.read(pointer)?;
    require(request.pid == 0 || matches!(owner, Owner::Process(_)), Errno::EINVAL)?;
    let kind = u32::from(request.kind);
    require(matches!(kind, F_RDLCK | F_WRLCK | F_UNLCK), Errno::EINVAL)?;
    let size = cx.kernel.fs.tree.inodes[inode].stat(inode).size;
    let lock = Lock { owner, bytes: request.bytes(file.position, size)?, exclusive: kind == F_WRLCK };

    if matches!(command, F_GETLK | F_OFD_GETLK) {
        require(kind != F_UNLCK, Errno::EINVAL)?;
        let answer = first_conflict(cx, inode, &lock)
            .map_or(Request { kind: F_UNLCK as u16, ..request }, Request::from);
        cx.write(pointer, &answer)?;
        return Ok(0);
    }
    if kind == F_UNLCK {
        require(held(cx, inode).len() <= MAX_LOCKS_PER_FILE || lock.bytes == EVERYTHING, Errno::ENOLCK)?;
        release(cx, inode, owner, lock.bytes);
        return Ok(0);
    }
    require(if lock.exclusive { file.flags.writable() } else { file.flags.readable() }, Errno::EBADF)?;
    acquire(cx, inode, lock, matches!(command, F_SETLKW | F_OFD_SETLKW))
}

pub(super) fn drop_process_locks(cx: &mut Call, inode: InodeId) {
    release(cx, inode, Owner::Process(cx.pid), EVERYTHING);
}

pub(super) fn drop_file_locks(cx: &mut Call, inode: InodeId, file: FileId) {
    release(cx, inode, Owner::OpenFile(file), EVERYTHING);
    release(cx, inode, Owner::Flock(file), EVERYTHING);
}

fn held<'a>(cx: &'a Call, inode: InodeId) -> &'a [Lock] {
    cx.kernel.fs.locks.held.get(&inode).map_or(&[], Vec::as_slice)
}

fn first_conflict<'a>(cx: &'a Call, inode: InodeId, lock: &Lock) -> Option<&'a Lock> {
    held(cx, inode).iter().filter(|other| other.conflicts_with(lock)).min_by_key(|other| other.bytes.start)
}

fn acquire(cx: &mut Call, inode: InodeId, mut lock: Lock, wait: bool) -> Outcome {
    if first_conflict(cx, inode, &lock).is_some() {
        require(wait, Errno::EAGAIN)?;
        if let Owner::Process(_) = lock.owner {
            forget_ended_waits(cx);
            require(!would_deadlock(cx, inode, &lock), Errno::EDEADLK)?;
            cx.kernel.fs.locks.wanted.insert(cx.tid, (inode, lock));
        }
        return Wait::on(Channel::Locks(inode)).block();
    }
    require(cx.kernel.fs.locks.held.len() < MAX_LOCKED_FILES, Errno::ENOLCK)?;
    require(held(cx, inode).len() < MAX_LOCKS_PER_FILE, Errno::ENOLCK)?;
    release(cx, inode, lock.owner, lock.bytes.clone());
    let mut locks = held(cx, inode).to_vec();
    locks.retain(|other| {
        let adjoins = other.bytes.end == lock.bytes.start || other.bytes.start == lock.bytes.end;
        let merges = adjoins && other.owner == lock.owner && other.exclusive == lock.exclusive;
        if merges {
            lock.bytes = lock.bytes.start.min(other.bytes.start)..lock.bytes.end.max(other.bytes.end);
        }
        !merges
    });
    locks.push(lock);
    cx.kernel.fs.locks.held.insert(inode, locks);
    Ok(0)
}

fn forget_ended_waits(cx: &mut Call) {
    let (wanted, waits) = (&mut cx.kernel.fs.locks.wanted, &cx.kernel.waits);
    let still_waits = |tid, inode| waits.waiters(Channel::Locks(inode), u32::MAX).any(|waiter| waiter == tid);
    let ended: Vec<_> =
        wanted.iter().filter(|&(&tid, &(inode, _))| !still_waits(tid, inode)).map(|(&tid, _)| tid).collect();
    for tid in ended {
        wanted.remove(&tid);
    }
}

/// Whether the holder of a lock waits, perhaps through others, for the process that wants it.
/// Like Linux, this follows one holder at each step, and not far.
fn would_deadlock(cx: &Call, inode: InodeId, lock: &Lock) -> bool {
    const MAX_STEPS: usize = 10;
    let holders = std::iter::successors(first_conflict(cx, inode, lock), |held| {
        let (inode, wanted) =
            cx.kernel.fs.locks.wanted.values().find(|(_, wanted)| wanted.owner == held.owner)?;
        first_conflict(cx, *inode, wanted)
    });
    holders.take(MAX_STEPS).any(|held| held.owner == lock.owner)
}

fn release(cx: &mut Call, inode: InodeId, owner: Owner, bytes: Range<u64>) {
    if held(cx, inode).iter().all(|lock| lock.owner != owner) {
        return;
    }
    let mut kept = Vec::new();
    for lock in cx.kernel.fs.locks.held.remove(&inode).unwrap_or_default() {
        if lock.owner != owner {
            kept.push(lock);
            continue;
        }
        let Range { start, end } = lock.bytes;
        let outside = [start..end.min(bytes.start), start.max(bytes.end)..end];
        kept.extend(outside.into_iter().filter(|part| !part.is_empty()).map(|bytes| Lock { bytes, ..lock }));
    }
    if !kept.is_empty() {
        cx.kernel.fs.locks.held.insert(inode, kept);
    }
    cx.kernel.notify(Channel::Locks(inode), Ready::WRITE);
}

impl Request {
    fn bytes(&self, position: u64, size: u64) -> Result<Range<u64>, Errno> {
        let origin = match u32::from(self.whence) {
            SEEK_SET => 0,
            SEEK_CUR => position,
            SEEK_END => size,
            _ => return Err(Errno::EINVAL),
        };
        let from = i128::from(origin) + i128::from(self.start);
        let to = if self.len == 0 { END_OF_ANY_FILE.into() } else { from + i128::from(self.len) };
        require(from < END_OF_ANY_FILE.into() && to <= END_OF_ANY_FILE.into(), Errno::EOVERFLOW)?;
        require(from.min(to) >= 0, Errno::EINVAL)?;
        Ok(from.min(to) as u64..from.max(to) as u64)
    }
}

impl From<&Lock> for Request {
    fn from(lock: &Lock) -> Request {
        let Range { start, end } = lock.bytes;
        Request {
            kind: if lock.exclusive { F_WRLCK } else { F_RDLCK } as u16,
            start: start as i64,
            len: if end == END_OF_ANY_FILE { 0 } else { (end - start) as i64 },
            pid: if let Owner::Process(pid) = lock.owner { pid.0 } else { -1 },
            ..Request::default()
        }
    }
}
