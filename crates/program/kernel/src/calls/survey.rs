//! One look over the descriptors of a `poll` or `select`, which gathers what to wait for in case none is ready.
//!
//! As on Linux, the call sleeps on the files that it first found, though another thread closes their descriptors. Only
//! once it is woken does it answer for what the numbers name by then. To be made again after a restore is no wake-up.

use std::time::Duration;

use state::Moment;
use syscalls::x86_64::Sysno;

use crate::call::{Call, Outcome};
use crate::file::{Fd, FileId, OpenFlags, Ready, TableId};
use crate::wait::{OnSignal, Wait};

/// Linux also looks anew after a stop.
pub(crate) fn is_survey(call: usize) -> bool {
    matches!(Sysno::new(call), Some(Sysno::poll | Sysno::ppoll | Sysno::select | Sysno::pselect6))
}

pub(super) struct Survey {
    table: TableId,
    pub wait: Wait,
    deadline: Option<Moment>,
    /// Not once time is up, or something is ready.
    pub may_wait: bool,
    is_awake: bool,
}

impl Survey {
    pub fn new(cx: &mut Call, timeout: Option<Duration>) -> Survey {
        let deadline = timeout.map(|timeout| cx.deadline_after(timeout));
        Survey {
            table: cx.thread().files,
            wait: Wait::default(),
            deadline,
            may_wait: deadline.is_none_or(|deadline| cx.now() < deadline),
            is_awake: !cx.progress.resumed || cx.progress.woken || cx.has_signal(),
        }
    }

    /// Gives nothing for a descriptor that is not open.
    pub fn ask(&mut self, cx: &mut Call, fd: Fd, wanted: Ready) -> Option<Ready> {
        let files = &cx.kernel.files;
        let present = files.descriptors.get(self.table, fd).map(|it| &files.open[it.file]);
        let present = present.filter(|file| !file.flags.contains(OpenFlags::PATH));
        let ready = present.map(|file| file.body.readiness(cx.kernel, file, cx.tid));
        if let Some(first) = cx.kept_file(fd) {
            self.watch_closed(cx, first, wanted);
        } else if ready?.intersects(wanted) {
            self.may_wait = false;
        } else if self.may_wait
            && let Some(channel) = present?.body.channel(cx.kernel, cx.tid)
        {
            self.wait.add(channel, wanted);
        }
        cx.kernel.note_poll(present?.id, wanted, ready?);
        ready
    }

    fn watch_closed(&mut self, cx: &Call, file: FileId, wanted: Ready) {
        let file = &cx.kernel.files.open[file];
        self.is_awake |= file.body.readiness(cx.kernel, file, cx.tid).intersects(wanted);
        file.body.channel(cx.kernel, cx.tid).into_iter().for_each(|channel| self.wait.add(channel, wanted));
    }

    /// Returns `count`, unless there is nothing to report and time left to wait, or a signal to take.
    pub fn conclude(self, cx: &Call, count: usize) -> Outcome {
        let has_answer = count > 0 && (self.is_awake || !self.may_wait);
        if has_answer || self.deadline.is_some_and(|deadline| deadline <= cx.now()) && !cx.has_signal() {
            return Ok(count as u64);
        }
        self.wait.until(self.deadline).on_signal(OnSignal::Interrupt).block()
    }
}
