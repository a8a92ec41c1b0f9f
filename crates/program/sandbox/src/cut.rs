//! Ending an epoch.

use std::sync::atomic::Ordering::Relaxed;

use image::Image;
use platform::Core;
use runtime::protocol::Mail;
use state::{Format, Saved, StateVersion};
use tcp::Mark;

use crate::run::Announced;
use crate::{Error, Output, Sandbox};

/// An epoch, and the output that must be held until it commits.
pub struct Cut {
    pub epoch: Vec<u8>,
    pub output: Output,
    /// The pages and records that [`Sandbox::scrub`] found to differ from the image. Each is a bug of ours.
    pub differences: u64,
}

impl Sandbox {
    /// Whether packets, events, console output or the exit status wait for a cut.
    pub fn has_output(&self) -> bool {
        !self.output.is_empty() || self.memory.platform.status().from_kernel.has_output.load(Relaxed) != 0
    }

    /// How long ago the last epoch was cut, here or on the machine that ran the program before.
    pub fn since_last_cut(&self) -> std::time::Duration {
        self.clock.since(*self.records.clock)
    }

    /// At most how large the next epoch is, so far, with its console output.
    pub fn dirty_bytes(&self) -> u64 {
        let records =
            self.memory.platform.status().from_kernel.unsaved_bytes.load(Relaxed).min(self.most_memory);
        let shipped = if self.is_ending_epoch { 0 } else { self.memory.image.dirty_bytes() };
        shipped + self.memory.unshipped_bytes() + records + self.output.console_bytes
    }

    /// Has the threads stop, and says whether they have. If not, `run` returns when they have. A caller that
    /// cuts only then never waits for the sandbox.
    pub fn prepare_cut(&mut self) -> bool {
        self.is_stopping = !self.is_ready_for_cut();
        !self.is_stopping
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping && !self.is_ready_for_cut()
    }

    pub(crate) fn is_ready_for_cut(&self) -> bool {
        self.parked.is_some() && self.is_saved && !self.mailbox.holds_up_cut(&self.memory.platform)
    }

    /// Waits until the threads have stopped, and the kernel has saved its state.
    fn stop(&mut self) -> Result<(), Error> {
        self.is_stopping = true;
        self.wait_until(Self::is_ready_for_cut)?;
        self.is_stopping = false;
        self.watch.note_progress();
        Ok(())
    }

    /// Stops the threads, ends the epoch, and lets them go on.
    pub fn cut(&mut self, index: u64) -> Result<Cut, Error> {
        self.cut_with(index, |_, _| {})
    }

    /// As `cut`. `finish` sees the epoch's output, and may put records of it in the same epoch.
    pub fn cut_with(&mut self, index: u64, finish: impl FnOnce(&mut Image, &Output)) -> Result<Cut, Error> {
        self.stop()?;
        self.is_ending_epoch = true;
        let collected = self.collect_and_go_on();
        self.is_ending_epoch = false;
        self.memory.image.patch_shipped();
        let mut cut = collected?;
        self.show_memory_used();
        self.records
            .note_counted_pages(self.memory.image.counted_bytes().saturating_sub(self.forgiven_pages));
        self.format.write(&mut self.memory.image, |sink| self.records.save_changes(sink));
        self.memory.survey(index);
        finish(&mut self.memory.image, &cut.output);
        cut.epoch = self.memory.image.cut(index);
        // What this ships was written since the threads went on, so it must be in the next epoch.
        self.memory.make_room().map(|()| cut)
    }

    /// All that the threads must stand still for.
    fn collect_and_go_on(&mut self) -> Result<Cut, Error> {
        self.read_figures();
        self.memory.collect()?;
        if let Some(space) = self.memory.take_greediest() {
            self.post(&Mail::OutOfMemory(space));
        }
        *self.records.clock = self.clock.reading();
        let cut = Cut { epoch: Vec::new(), output: self.output.take(), differences: self.compare_pages()? };
        self.memory.move_if_due()?;
        self.announced = Announced::default();
        self.go_on().map(|()| cut)
    }

    /// Gives the output so far without ending the epoch, for a caller that keeps no copy of the program.
    pub fn take_output(&mut self) -> Result<Output, Error> {
        self.stop()?;
        self.forget_announced_output();
        let output = self.output.take();
        self.go_on()?;
        Ok(output)
    }

    /// Threads that were stopped go on beside us. For anything else, the kernel is woken when we next sleep.
    fn go_on(&mut self) -> Result<(), Error> {
        if self.is_asleep() { Ok(()) } else { self.prod(self.clock.now(), Core::Any) }
    }

    /// From the open epoch on, saves state in `version`, if that is known and newer. Says whether it is.
    pub fn upgrade_state(&mut self, version: StateVersion) -> bool {
        let Some(newer) = Format::numbered(version).filter(|_| version > self.format.version) else {
            return false;
        };
        std::mem::replace(&mut self.format, newer).convert(&mut self.memory.image, newer);
        self.post(&Mail::Upgraded(version));
        true
    }

    /// The packets of this cut, and of every earlier one, have left.
    pub fn released(&mut self, mark: Mark) {
        if mark > std::mem::replace(&mut self.last_released, mark) {
            self.post(&Mail::Released { mark: mark.0, at: self.clock.now() });
        }
    }
}
