//! Telling host processes that stand still, as when they are stopped or frozen, from those that work or wait for a core.

use std::fs;

use rustix::process::Pid;

use crate::error::{Error, Result};
use crate::layout::MAX_CPUS;
use crate::platform::Platform;

/// In glances. One that finds a thread stopped counts for several, since nothing of ours does that.
const LONGEST: u32 = 20;
const STOPPED: u32 = 7;

#[derive(Default)]
pub(crate) struct Stillness {
    is_watched: bool,
    /// Since a thread was last heard or seen to be runnable.
    pub glances: u32,
}

impl Platform {
    /// For a sandbox that can go on elsewhere: has it fail soon if its processes stand still.
    pub fn fail_if_frozen(&mut self) {
        self.stillness.is_watched = true;
    }

    /// Call it at each [`GLANCE`](crate::GLANCE) while the sandbox keeps us waiting.
    pub fn require_motion(&mut self) -> Result<()> {
        let weight = match self.stillness {
            Stillness { is_watched: false, .. } => None,
            // A wait that ends soon costs no look.
            Stillness { glances: 0, .. } => Some(1),
            _ => self.awaited_threads().map(state_of).try_fold(1, |weight, state| match state {
                Some('R') | None => None,
                Some('T' | 't') => Some(STOPPED),
                _ => Some(weight),
            }),
        };
        self.stillness.glances = weight.map_or(0, |weight| self.stillness.glances + weight);
        if self.stillness.glances >= LONGEST { Err(Error::Frozen) } else { Ok(()) }
    }

    fn awaited_threads(&self) -> impl Iterator<Item = (Pid, Pid)> {
        let in_use = self.awake_carriers(MAX_CPUS).map(|it| it.process()).chain(self.awake.back().copied());
        in_use.flat_map(|id| self.process(id)).flat_map(|process| {
            process.carriers.iter().map(|it| it.id).chain([process.pid]).map(|thread| (process.pid, thread))
        })
    }
}

fn state_of((process, thread): (Pid, Pid)) -> Option<char> {
    fs::read_to_string(format!("/proc/{process}/task/{thread}/stat"))
        .ok()?
        .rsplit_once(") ")?
        .1
        .chars()
        .next()
}
