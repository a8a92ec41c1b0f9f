//! What a process has used, besides time.

use serde::{Deserialize, Serialize};
use state::ObjectId;

use super::Pid;
use crate::call::Call;
use crate::{Host, Kernel};

/// Asking the host how large a process is costs more than freeing less than this does.
const LEAST_NOTED_FREE: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Size {
    pub mapped: u64,
    /// The private pages that have been written.
    pub resident: u64,
}

/// The calls of the `read` family, or of the `write` family, that have succeeded.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Transfers {
    pub calls: u64,
    pub bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Traffic {
    pub read: Transfers,
    pub written: Transfers,
}

impl Transfers {
    pub fn count(&mut self, bytes: u64) {
        (self.calls, self.bytes) = (self.calls + 1, self.bytes.wrapping_add(bytes));
    }
}

impl Kernel {
    pub(crate) fn size_of(&self, host: &dyn Host, pid: Pid) -> Size {
        self.size_by(pid, |object| host.object_bytes(object))
    }

    fn size_by(&self, pid: Pid, resident: impl Fn(ObjectId) -> u64) -> Size {
        let space = self.tasks.leader(pid).map(|thread| thread.space);
        space.map_or(Size::default(), |space| Size {
            mapped: self.memory.spaces[space].mapped_bytes,
            resident: resident(space.object()),
        })
    }

    pub(crate) fn peak_of(&self, host: &dyn Host, pid: Pid) -> Size {
        let now = self.size_by(pid, |object| host.recent_object_bytes(object));
        let noted = self.tasks.processes.get(&pid).map(|process| process.peak).unwrap_or_default();
        Size { mapped: now.mapped.max(noted.mapped), resident: now.resident.max(noted.resident) }
    }
}

impl Call<'_> {
    pub fn note_peak_before_freeing(&mut self, bytes: u64) {
        if bytes >= LEAST_NOTED_FREE && !self.progress.resumed {
            let peak = self.kernel.peak_of(self.host, self.pid);
            if peak != self.process().peak {
                self.process_mut().peak = peak;
            }
        }
    }
}
