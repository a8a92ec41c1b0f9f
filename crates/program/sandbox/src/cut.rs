//! Ending an epoch.

use image::{Image, PAGE};
use kernel::fs::DiskUse;
use kernel::{ExitStatus, Stream};
use state::{Format, Saved, StateVersion};
use tcp::Mark;

use crate::run::Announced;
use crate::{Error, Sandbox};

/// An epoch, and the output that must be held until it commits.
pub struct Cut {
    pub epoch: Vec<u8>,
    pub packets: Vec<Vec<u8>>,
    /// For [`Sandbox::released`], even if there are no packets.
    pub mark: Mark,
    pub console: Vec<(Stream, Vec<u8>)>,
    /// Answers to [`Sandbox::operate`], and news for operators.
    pub events: Vec<operations::Event>,
    /// Set in the first cut after the program has ended, and again after a restore.
    pub exit: Option<ExitStatus>,
    /// The program was told during this epoch that data is on disk.
    pub follows_fsync: bool,
    /// The pages and records that [`Sandbox::scrub`] found to differ from the image. Each is a bug of ours.
    pub differences: u64,
    /// What the files take of their limit.
    pub disk: DiskUse,
}

impl Sandbox {
    /// Whether packets, events, console output or the exit status wait for a cut.
    pub fn has_output(&self) -> bool {
        self.kernel.wants_to_transmit()
            || self.kernel.has_events()
            || !self.host.console.is_empty()
            || self.exit_to_cut().is_some()
    }

    /// At most how large the next epoch is, so far, with its console output.
    pub fn dirty_bytes(&self) -> u64 {
        let pages = self.host.image.dirty_bytes() + self.host.platform.suspects() * PAGE;
        pages + self.kernel.unsaved_bytes() + self.host.console_bytes
    }

    /// Has the next cut give back memory that only a busy program gains from.
    pub fn tidy(&mut self) {
        self.host.spare_drafts();
    }

    /// Stops the threads and ends the epoch. They go on at the next `run`.
    pub fn cut(&mut self, index: u64) -> Result<Cut, Error> {
        self.cut_with(index, |_, _| {})
    }

    /// As `cut`. `finish` sees the epoch's output, and may put records of it in the same epoch.
    pub fn cut_with(&mut self, index: u64, finish: impl FnOnce(&mut Image, &Cut)) -> Result<Cut, Error> {
        self.stop_threads()?;
        self.host.check()?;
        let events = self.kernel.take_events(&mut self.host);
        self.host.collect_drafts()?;
        self.enforce_memory_limit();
        self.host.check()?;

        let mut packets = Vec::new();
        let mark = self.kernel.transmit(self.host.read_clock(), &mut |packet| packets.push(packet.to_vec()));
        let mut cut = Cut {
            epoch: Vec::new(),
            packets,
            mark,
            console: std::mem::take(&mut self.host.console),
            events,
            exit: self.exit_to_cut(),
            follows_fsync: std::mem::take(&mut self.host.follows_fsync),
            differences: 0,
            disk: self.kernel.disk_use(),
        };
        self.host.console_bytes = 0;
        self.exit_is_cut |= cut.exit.is_some();
        self.announced = Announced::default();

        self.kernel.note_pages(self.host.image.touched_bytes());
        self.format.write(&mut self.host.image, |sink| self.kernel.save_changes(sink));
        self.host.save(self.format);
        cut.differences = self.compare_with_image()?;
        finish(&mut self.host.image, &cut);
        cut.epoch = self.host.image.cut(index);
        self.host.revoke()?;
        self.host.change_tracking_if_wanted()?;
        Ok(cut)
    }

    /// From the open epoch on, saves state in `version`, if that is known and newer. Says whether it is.
    pub fn upgrade_state(&mut self, version: StateVersion) -> bool {
        let Some(newer) = Format::numbered(version).filter(|_| version > self.format.version) else {
            return false;
        };
        std::mem::replace(&mut self.format, newer).convert(&mut self.host.image, newer);
        true
    }

    /// The packets of this cut, and of every earlier one, have left.
    pub fn released(&mut self, mark: Mark) {
        self.kernel.released(mark, self.host.read_clock());
    }

    fn exit_to_cut(&self) -> Option<ExitStatus> {
        self.kernel.exit_status().filter(|_| !self.exit_is_cut)
    }
}
