//! Keeping idle processes out of the way of busy ones.
//!
//! The host keeps the threads that wait for the supervisor in one list, which it walks three times for every
//! request. So all but the few control threads that were used last sleep on a futex.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use rustix::thread::futex;

use crate::error::Result;
use crate::layout::{BOARD, BOARD_FUTEXES};
use crate::platform::{Control, Platform, ProcessId};

const MAX_AWAKE: usize = 16;

impl Platform {
    /// Call before using the process's control thread.
    pub(crate) fn rouse(&mut self, id: ProcessId) -> Result<()> {
        if self.awake.back() == Some(&id) {
            return Ok(());
        }
        match self.awake.iter().rposition(|&awake| awake == id) {
            Some(position) => _ = self.awake.remove(position),
            None => {
                let word = self.futex_of(id);
                word.fetch_add(1, SeqCst);
                let _ = futex::wake(word, futex::Flags::empty(), i32::MAX as u32);
            }
        }
        self.awake.push_back(id);
        if self.awake.len() > MAX_AWAKE
            && let Some(idlest) = self.awake.pop_front()
        {
            let value = self.futex_of(idlest).load(SeqCst);
            let wait = [BOARD + futex_offset(idlest), libc::FUTEX_WAIT as u64, value.into()];
            self.begin_call(idlest, libc::SYS_futex, &wait)?;
            self.wait_for_control(idlest, |control| !matches!(control, Control::Asked(_)))?;
        }
        Ok(())
    }

    fn futex_of(&self, id: ProcessId) -> &AtomicU32 {
        self.board.atomics(futex_offset(id))
    }
}

fn futex_offset(id: ProcessId) -> u64 {
    (BOARD_FUTEXES + usize::from(id.0) * size_of::<u32>()) as u64
}
