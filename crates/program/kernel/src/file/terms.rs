//! Whether a call waits for a file, and for how long, as that stood when the call began.
//!
//! Linux mostly looks at `O_NONBLOCK` and at a socket's timeouts once. They seldom change during a call, so it is
//! whoever changes them that notes the old ones for the calls under way.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Body, FileId, OpenFile, OpenFlags, Ready};
use crate::call::Call;
use crate::{Kernel, Tid};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Terms {
    is_nonblocking: bool,
    /// For receiving and for sending.
    timeouts: [Option<Duration>; 2],
}

impl Kernel {
    /// Linux looks again after a stop, and for each message of a batch.
    pub(crate) fn forget_terms(&mut self, tid: Tid) {
        if !self.files.terms.is_empty() {
            self.files.terms.remove_range((tid, FileId(0))..=(tid, FileId(u64::MAX)));
        }
    }

    /// The file's flags or options are about to change.
    pub(crate) fn keep_terms(&mut self, id: FileId) {
        let file = &self.files.open[id];
        let looks_again = match file.body {
            Body::Pipe(_) => file.flags.writable(),
            body => matches!(body, Body::Terminal(_) | Body::Inotify(_)),
        };
        if file.references == 1 || looks_again {
            return;
        }
        let timeouts = [Ready::READ, Ready::WRITE].map(|way| self.net.timeout(id, way));
        let terms = Terms { is_nonblocking: file.is_nonblocking(), timeouts };
        for tid in Vec::from_iter(self.files.keepers_of(id)) {
            if !self.files.terms.contains_key(&(tid, id)) {
                self.files.terms.insert((tid, id), terms);
            }
        }
    }
}

impl Call<'_> {
    #[inline]
    fn terms(&self, file: FileId) -> Option<&Terms> {
        self.progress.resumed.then(|| self.kernel.files.terms.get(&(self.tid, file)))?
    }

    #[inline]
    pub(super) fn on_its_terms(&self, mut file: OpenFile) -> OpenFile {
        if let Some(terms) = self.terms(file.id) {
            file.flags.set(OpenFlags::NONBLOCK, terms.is_nonblocking);
        }
        file
    }

    /// `SO_RCVTIMEO` or `SO_SNDTIMEO`, if the file is a socket that has it.
    pub fn timeout_of(&self, file: FileId, way: Ready) -> Option<Duration> {
        match self.terms(file) {
            Some(terms) => terms.timeouts[usize::from(way != Ready::READ)],
            None => self.kernel.net.timeout(file, way),
        }
    }
}
