//! The supervisor's own part of the saved state: what the program has been told of its processor, its clock, its
//! limits and its system files.

use platform::layout::MAX_CPUS;
use platform::{CpuFeatures, FrameLayouts, XsaveLayout};
use serde::{Deserialize, Serialize};
use state::{ContentHash, RecordSource, Saved, Single, Table};

use crate::base::FirstFiles;
use crate::clock::{Clock, Reading};
use crate::{Error, Purpose, Setup};

/// How many of a program's threads run at once, unless its spec says, or the machine has fewer cores.
const USUAL_CPUS: usize = 4;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Processor {
    cpus: u32,
    pub features: CpuFeatures,
}

state::saved! {
    pub(crate) struct Records {
        pub processor: Single<Processor, 128>,
        pub clock: Single<Reading, 129>,
        /// Row 0 is from the program's start. An image that had none has adopted row 1.
        signal_frames: Table<u8, XsaveLayout, 130>,
        /// Each of these has at most one row, since an image may lack it.
        highest_disk_limit: Table<u8, u64, 131>,
        /// The bytes of pages that counted against the memory limit at the last cut.
        counted_pages: Table<u8, u64, 132>,
        /// The blob with the first machine's `/etc`, if the service began with no tree.
        settings: Table<u8, ContentHash, 133>,
        /// The manifest of the system files that the service began with.
        pub tree: Table<u8, ContentHash, 134>,
    }
}

/// The only kinds that the kernel may read and write.
pub(crate) const KERNEL_KINDS: [std::ops::Range<u8>; 3] = [1..128, 138..160, 192..255];

pub(crate) fn is_the_kernels(key: state::RecordKey) -> bool {
    KERNEL_KINDS.iter().any(|kinds| kinds.contains(&key.kind.0))
}

impl Records {
    pub fn for_launch(setup: &Setup) -> Self {
        let cpus = std::thread::available_parallelism().map_or(1, |count| count.get().min(USUAL_CPUS)) as u32;
        let all = CpuFeatures::of_machine();
        let features = setup.program.cpu_features.as_ref().map_or(all, |names| all.limited_to(names));
        let mut records = Self {
            signal_frames: Table::default(),
            highest_disk_limit: Table::default(),
            counted_pages: Table::default(),
            tree: Table::default(),
            settings: Table::default(),
            processor: Single::new(Processor { cpus, features: features.as_seen_here() }),
            clock: Single::new(Clock::start(setup.time_of_day()).reading()),
        };
        records.take_machines_layout();
        records
    }

    pub fn first_files(&self) -> FirstFiles {
        FirstFiles { tree: self.tree.get(&0).copied(), settings: self.settings.get(&0).copied() }
    }

    /// For a program that is about to start, and so has learned nothing yet.
    pub fn take_machines_layout(&mut self) {
        self.signal_frames.insert(0, XsaveLayout::of_machine().for_signal_frames());
        self.signal_frames.remove(&1);
    }

    pub fn for_restore(saved: &dyn RecordSource, purpose: Purpose) -> Result<Self, Error> {
        let mut records = Self::load(saved)?;
        let promised = records.processor.features;
        let missing = promised.without(CpuFeatures::of_machine()).names();
        if !missing.is_empty() {
            return Err(Error::MissingFeatures(missing.join(", ")));
        }
        if promised != promised.as_seen_here() {
            records.processor.features = promised.as_seen_here();
        }
        let own = XsaveLayout::of_machine().for_signal_frames();
        let gains_avx512 = !promised.has_avx512() && records.processor.features.has_avx512();
        let differs = records.signal_frames().current().place_of_zmm16() != own.place_of_zmm16();
        let is_foreign = differs && promised.has_avx512();
        if records.signal_frames.is_empty()
            || differs && gains_avx512
            || is_foreign && purpose == Purpose::Recover
        {
            records.signal_frames.insert(1, own);
        } else if is_foreign && purpose == Purpose::GoOn {
            // What the program has learned from `cpuid` is in its own memory, and would be wrong here.
            return Err(Error::OtherLayout);
        }
        Ok(records)
    }

    /// They are the same for a program's life, since a frame may be on a stack when the program moves.
    pub fn signal_frames(&self) -> FrameLayouts {
        let [first, adopted] =
            [0, 1].map(|row| self.signal_frames.get(&row).map(|it| it.for_signal_frames()));
        FrameLayouts { first: first.unwrap_or_else(XsaveLayout::standard), adopted }
    }

    /// Notes a disk limit, and gives the highest that the program has had. What its files take says nothing of
    /// that, unless the image has no record: they may have outgrown it.
    pub fn note_disk_limit(&mut self, limit: u64, file_bytes: u64) -> u64 {
        let known = self.highest_disk_limit.get(&0).copied();
        let highest = limit.max(known.unwrap_or(file_bytes));
        if known != Some(highest) {
            self.highest_disk_limit.insert(0, highest);
        }
        highest
    }

    /// How much of a restored image's pages doesn't count, since a copy can have pages twice that the original shared.
    /// An image with no record has all of them forgiven, as far as we are concerned.
    pub fn forgiven_pages(&self, bytes: u64) -> u64 {
        bytes.saturating_sub(self.counted_pages.get(&0).copied().unwrap_or(0))
    }

    pub fn note_counted_pages(&mut self, bytes: u64) {
        if self.counted_pages.get(&0) != Some(&bytes) {
            self.counted_pages.insert(0, bytes);
        }
    }

    pub fn cpus(&self, setup: &Setup) -> u32 {
        setup.program.cpus.unwrap_or(self.processor.cpus).clamp(1, MAX_CPUS as u32)
    }
}

#[cfg(test)]
mod tests {
    use state::MemoryRecords;

    use super::*;

    fn restored(mut records: Records) -> Records {
        let mut saved = MemoryRecords::default();
        records.save_changes(&mut saved);
        Records::load(&saved).unwrap()
    }

    fn without_rows() -> Records {
        Records {
            processor: Single::new(Processor::default()),
            clock: Single::new(Clock::start(crate::wall_clock()).reading()),
            signal_frames: Table::default(),
            highest_disk_limit: Table::default(),
            counted_pages: Table::default(),
            tree: Table::default(),
            settings: Table::default(),
        }
    }

    #[test]
    fn files_that_outgrow_the_disk_limit_do_not_raise_it_at_a_restore() {
        let mut records = without_rows();
        assert_eq!(records.note_disk_limit(100, 0), 100);
        assert_eq!(records.note_disk_limit(10, 0), 100);
        assert_eq!(restored(records).note_disk_limit(10, 290), 100);
    }

    #[test]
    fn a_restore_forgives_only_the_pages_that_the_copy_has_added() {
        let mut records = without_rows();
        assert_eq!(records.forgiven_pages(70), 70);
        records.note_counted_pages(50);
        assert_eq!([40, 70].map(|bytes| records.forgiven_pages(bytes)), [0, 20]);
        assert_eq!(restored(records).forgiven_pages(70), 20);
    }

    #[test]
    fn an_image_with_no_record_of_its_disk_limit_may_keep_its_files() {
        assert_eq!(restored(without_rows()).note_disk_limit(10, 290), 290);
    }
}
