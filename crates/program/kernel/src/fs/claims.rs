//! What a paused transfer keeps others from.
//!
//! On Linux nothing changes a regular file in the middle of a write, and no two calls take turns at one
//! position. Appending to a shared log relies on it. So while a call is paused, the calls that it conflicts with
//! pause too, in a line that no long transfer may pass. A process stops only once its transfers are done.

use linux_raw_sys::general::IN_MODIFY;
use serde::{Deserialize, Serialize};

use super::contents::STEP;
use super::{FileSystem, InodeId, Via};
use crate::call::{Call, Outcome};
use crate::file::{FileId, OpenFile, Transfer};
use crate::{Kernel, Pid, Tid};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Claim {
    written: Option<InodeId>,
    position: Option<FileId>,
}

impl Claim {
    pub fn for_reading(file: &OpenFile, how: Transfer) -> Claim {
        Claim { written: None, position: how.offset.is_none().then_some(file.id) }
    }

    pub fn for_writing(inode: InodeId, file: &OpenFile, how: Transfer) -> Claim {
        Claim { written: Some(inode), ..Claim::for_reading(file, how) }
    }

    /// For a call that has so many bytes to move. One that has the claim goes on, and any other holds none, so two
    /// calls never wait for each other.
    pub fn await_others(self, cx: &mut Call, bytes: usize) -> Outcome<Claim> {
        let (kernel, own) = (&*cx.kernel, cx.tid);
        if !self.conflicts_with(&self) || kernel.fs.claims.get(&own) == Some(&self) {
            return Ok(self);
        }
        let is_claimed =
            kernel.fs.claims.iter().any(|(&tid, other)| tid != own && self.conflicts_with(other));
        let mut ahead = kernel.fs.line.iter().take_while(|(tid, _)| *tid != own);
        let is_owed = |(tid, other): &(Tid, Claim)| self.conflicts_with(other) && !kernel.is_held_back(*tid);
        if !is_claimed && (bytes as u64 <= STEP || !ahead.any(is_owed)) {
            release_claim(cx);
            return Ok(self);
        }
        if !kernel.fs.line.contains(&(own, self)) {
            release_claim(cx);
            cx.kernel.fs.line.push((own, self));
        }
        cx.pause(cx.progress.done)
    }

    pub fn pause(self, cx: &mut Call, done: u64) -> Outcome {
        cx.kernel.fs.claims.insert(cx.tid, self);
        cx.pause(done)
    }

    fn conflicts_with(&self, other: &Claim) -> bool {
        self.written.is_some() && self.written == other.written
            || self.position.is_some() && self.position == other.position
    }
}

/// Call before changing a file other than by a write, and before the call has had any effect.
pub(crate) fn await_writers(cx: &mut Call, inode: InodeId) -> Outcome<()> {
    Claim { written: Some(inode), position: None }.await_others(cx, 0).map(drop)
}

/// Pauses a call that has just written a piece of a file, and keeps others from it as a long write does.
pub(crate) fn pause_writing(cx: &mut Call, inode: InodeId, file: &OpenFile, how: Transfer) -> Outcome {
    let done = cx.progress.done;
    Claim::for_writing(inode, file, how).pause(cx, done)
}

/// As `await_writers`, for an open file's position.
pub(super) fn await_position(cx: &mut Call, file: &OpenFile) -> Outcome<()> {
    Claim { written: None, position: Some(file.id) }.await_others(cx, 0).map(drop)
}

/// For a thread that ends. If it is in the middle of a write, the file has changed all the same.
pub(crate) fn report_unfinished_write(cx: &mut Call) {
    if let Some(&Claim { written: Some(inode), position }) = cx.kernel.fs.claims.get(&cx.tid) {
        super::report(cx, inode, &position.map_or(Via::Home, Via::File), IN_MODIFY);
    }
}

/// Gives up the caller's claim, or its place in the line.
pub(crate) fn release_claim(cx: &mut Call) {
    cx.kernel.fs.line.retain(|(tid, _)| *tid != cx.tid);
    if cx.kernel.fs.claims.remove(&cx.tid).is_some() {
        cx.kernel.finish_stopping(cx.pid);
    }
}

impl FileSystem {
    pub fn has_claim(&self, tid: Tid) -> bool {
        self.claims.contains_key(&tid)
    }
}

impl Kernel {
    pub(crate) fn is_in_mid_transfer(&self, pid: Pid) -> bool {
        self.fs.claims.keys().any(|tid| self.tasks.threads.get(tid).is_some_and(|thread| thread.pid == pid))
    }
}
