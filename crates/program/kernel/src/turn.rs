//! Long calls, done in turns.
//!
//! While the kernel works for one thread it serves no other, and no epoch can be cut. So a call whose work
//! the program can make large does a bounded piece, notes how far it got in its [`Progress`], and *pauses*:
//! it is made again once others have had a turn. Work is counted and not timed, since the kernel has no clock.
//!
//! [`Progress`]: crate::call::Progress

use crate::call::{Call, Outcome, Stop};
use crate::file::Buffer;
use crate::wait::{OnSignal, Wait};

/// The work of one turn, in bytes copied. It takes 20 to 300 µs, as the pages are warm or fresh.
pub(crate) const TURN: u64 = 256 << 10;

/// Other work, as the bytes that could be copied in its time.
pub(crate) mod cost {
    /// A key that passes a terminal's line discipline.
    pub const KEY: u64 = 32;
    /// Asking whether a file is ready.
    pub const POLL: u64 = 64;
    /// Closing a descriptor, which may end a connection.
    pub const CLOSE: u64 = 1 << 10;
    /// One transfer within a call, besides its bytes.
    pub const TRANSFER: u64 = 1 << 10;
}

impl Call<'_> {
    pub fn spend(&mut self, work: u64) {
        self.work = self.work.saturating_add(work);
    }

    pub fn is_turn_over(&self) -> bool {
        self.work >= TURN
    }

    /// Has the call made again, with `done` bytes or items behind it. Handlers wait until the call ends.
    pub fn pause<T>(&mut self, done: u64) -> Outcome<T> {
        self.progress.done = done;
        Err(Stop::Pause)
    }

    /// Pauses a transfer that Linux cuts short for a handler. One with a buffer of the kernel's is cut short
    /// in any case: it is part of another call, which does the pausing.
    pub fn pause_transfer(&mut self, buffer: &Buffer) -> Outcome {
        let done = buffer.done();
        if done > 0 && (buffer.is_the_kernels() || self.is_interrupted()) {
            Ok(done)
        } else {
            self.pause(done)
        }
    }

    /// What a paused call waits for.
    pub fn next_turn(&self) -> Wait {
        Wait::default().until(Some(self.now())).on_signal(OnSignal::Defer)
    }
}
