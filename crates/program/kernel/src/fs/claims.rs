//! What a paused transfer keeps others from.
//!
//! On Linux no write to a regular file lands in the middle of another, and no two transfers take turns at one
//! position. Appending to a shared log relies on it. So while a call is paused, the calls that it conflicts with
//! pause too. They don't wait for a stopped process, which on Linux would have finished its call first.

use serde::{Deserialize, Serialize};

use super::InodeId;
use crate::call::{Call, Outcome};
use crate::file::{FileId, OpenFile, Transfer};
use crate::task::Life;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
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

    /// The caller gives up its own claim first, so two calls never wait for each other.
    pub fn await_others(self, cx: &mut Call) -> Outcome<Claim> {
        release_claim(cx);
        let tasks = &cx.kernel.tasks;
        let is_running = |tid| tasks.processes[tasks.threads[tid].pid].life == Life::Running;
        if cx.kernel.fs.claims.iter().any(|(&tid, other)| self.conflicts_with(other) && is_running(tid)) {
            return cx.pause(cx.progress.done);
        }
        Ok(self)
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

pub(crate) fn release_claim(cx: &mut Call) {
    cx.kernel.fs.claims.remove(&cx.tid);
}
