//! Writing the cores of a process that a signal is ending.
//!
//! There are up to two: the program's own `core`, within its limit, and the [last one](super::LAST_CORE) that the service
//! keeps for its operator. Both are ordinary files, and are written in [turns](crate::turn). So they are replicated,
//! and a failover finishes them. As on Linux, the process ends when they are done.

use std::time::Duration;

use abi::{GuestAddr, SigInfo, SigSet, Signal};
use linux_raw_sys::general::{RLIMIT_CORE, RLIMIT_FSIZE};
use serde::{Deserialize, Serialize};
use state::{Moment, ObjectId, Table};

use super::CoreSource;
use crate::call::{Call, Progress};
use crate::fs::{CHUNK, CoreFile};
use crate::{Backing, ExitStatus, Host, Pid, Tid};

/// The most that is kept, since a restart waits for it.
const LARGEST_KEPT: u64 = 256 << 20;
/// A forked worker keeps its locks and its client meanwhile, while the service goes on around it.
const LARGEST_OF_A_FORK: u64 = 16 << 20;
/// Enough for the stacks.
const KEPT_HOWEVER_SLOW: u64 = 32 << 20;
/// Beyond that size, a kept core grows only for so long after the crash. Linux would have written none.
const TIME_TO_KEEP: Duration = Duration::from_secs(1);
/// After a worker's core has been kept, no other's is for this many times as long as that took.
/// Else clients that can make workers crash could fill the service's links with cores.
const REST_AFTER_KEEPING: u32 = 10;

#[rustfmt::skip]
pub(crate) const DUMPING: SigSet = SigSet::of(&[
    Signal::SIGQUIT, Signal::SIGILL, Signal::SIGTRAP, Signal::SIGABRT, Signal::SIGBUS,
    Signal::SIGFPE, Signal::SIGSEGV, Signal::SIGXCPU, Signal::SIGXFSZ, Signal::SIGSYS,
]);

state::saved! {
    #[derive(Default)]
    pub(crate) struct Crashes {
        /// By the one thread that is left of the process.
        writing: Table<Tid, Crash, 111>,
        /// What each has yet to copy, by where that ends in the file.
        pieces: Table<(Tid, u64), Piece, 112>,
        /// The processes, not yet reaped, that have left a `core` of their own.
        pub dumped: Table<Pid, (), 113>,
    }
    derived {
        rests_until: Moment,
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Crash {
    signal: Signal,
    began: Moment,
    /// The process's private memory, as it was before its other threads were ended.
    memory: ObjectId,
    files: Vec<CoreFile>,
    written: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Piece {
    end: GuestAddr,
    is_private: bool,
}

impl Crashes {
    pub fn has_any(&self) -> bool {
        !self.writing.is_empty()
    }

    pub fn has(&self, tid: Tid) -> bool {
        !self.writing.is_empty() && self.writing.contains_key(&tid)
    }
}

impl CoreSource for &mut dyn Host {
    fn floats_of(&mut self, thread: Tid) -> Vec<u8> {
        self.float_state(thread)
    }

    fn written_in(&mut self, object: ObjectId) -> Vec<std::ops::Range<u64>> {
        self.written_ranges(object)
    }
}

impl Call<'_> {
    /// The caller never runs again. Its process ends now, or once its cores are written.
    pub fn die_of(&mut self, info: SigInfo) {
        let (signal, files) = (info.signal(), self.open_cores(info.signal()));
        if files.is_empty() {
            return self.end_process(ExitStatus::Killed(signal));
        }
        for tid in Vec::from_iter(self.kernel.tasks.threads_of(self.pid).filter(|&tid| tid != self.tid)) {
            self.host.halt_thread(tid).inspect(|registers| self.kernel.tasks.registers[tid] = *registers);
        }
        let memory = ObjectId(self.kernel.fresh_id());
        self.host.clone_object(self.space.object(), memory);
        let core = self.kernel.core_of(self.tid, info, &mut self.host);
        self.end_other_threads();
        self.let_go();

        let mut crash = Crash { signal, began: self.now(), memory, files, written: 0 };
        self.append_to_cores(&mut crash, &core.head);
        let mut end = crash.written;
        for piece in core.pieces {
            end += piece.len;
            let is_private = piece.backing == Backing::Object(self.space.object());
            self.kernel
                .crashes
                .pieces
                .insert((self.tid, end), Piece { end: piece.address + piece.len, is_private });
        }
        self.kernel.crashes.writing.insert(self.tid, crash);
        self.go_on_dumping();
    }

    fn open_cores(&mut self, signal: Signal) -> Vec<CoreFile> {
        if !DUMPING.contains(signal) || self.process().undumpable {
            return Vec::new();
        }
        let own = CoreFile::of_program(self, self.limit(RLIMIT_CORE).min(self.limit(RLIMIT_FSIZE)));
        if own.is_some() {
            self.kernel.crashes.dumped.insert(self.pid, ());
        }
        let is_worker = self.process().parent != Pid::INIT;
        let is_due = !is_worker || self.now() >= self.kernel.crashes.rests_until;
        let largest =
            if is_worker && !self.process().has_executed { LARGEST_OF_A_FORK } else { LARGEST_KEPT };
        let keeps = is_due && ExitStatus::Killed(signal).is_crash() && !self.kernel.is_outsider(self.pid);
        own.into_iter().chain(keeps.then(|| CoreFile::of_service(self, largest)).flatten()).collect()
    }

    /// Takes one turn.
    pub fn go_on_dumping(&mut self) {
        let (mut crash, mut chunk) = (self.kernel.crashes.writing[self.tid].clone(), Vec::new());
        let mut is_done = self.kernel.pending_signals(self.tid).contains(Signal::SIGKILL);
        if self.now() - crash.began >= TIME_TO_KEEP {
            crash.files.iter_mut().for_each(|file| file.cut_if_kept(crash.written.max(KEPT_HOWEVER_SLOW)));
        }
        while !is_done && !self.is_turn_over() {
            let mut left =
                self.kernel.crashes.pieces.range((self.tid, crash.written + 1)..=(self.tid, u64::MAX));
            let has_room = crash.files.iter().any(|file| file.has_room_after(crash.written));
            let Some((&(_, end), &piece)) = left.next().filter(|_| has_room) else {
                is_done = true;
                break;
            };
            let from = piece.end - (end - crash.written);
            chunk.clear();
            chunk.resize(CHUNK.min((piece.end - from) as usize), 0);
            if piece.is_private {
                self.host.read_object(crash.memory, from.0, &mut chunk);
            } else {
                // A process that shares the space may have unmapped it.
                let _ = self.guest().read(from, &mut chunk);
            }
            self.append_to_cores(&mut crash, &chunk);
        }
        let signal = crash.signal;
        self.kernel.crashes.writing.insert(self.tid, crash);
        match is_done {
            true => self.end_process(ExitStatus::Killed(signal)),
            false => self.kernel.put_to_sleep(self.tid, self.next_turn(), Progress::default()),
        }
    }

    fn append_to_cores(&mut self, crash: &mut Crash, bytes: &[u8]) {
        crash.files.iter_mut().for_each(|file| file.write(self, crash.written, bytes));
        crash.written += bytes.len() as u64;
        self.spend(bytes.len() as u64);
    }

    /// The thread is ending, and its cores are as long as they will get.
    pub fn close_cores(&mut self) {
        let Some(Crash { memory, files, began, .. }) = self.kernel.crashes.writing.remove(&self.tid) else {
            return;
        };
        self.kernel.crashes.pieces.remove_range((self.tid, 0)..=(self.tid, u64::MAX));
        self.kernel.crashes.rests_until =
            self.now() + (self.now() - began).saturating_mul(REST_AFTER_KEEPING);
        self.host.drop_object(memory);
        files.into_iter().for_each(|file| file.close(self));
    }
}
