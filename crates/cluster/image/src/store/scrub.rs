//! Reading the checkpoint and the log back while the replica runs.
//!
//! Otherwise only a restart reads them, and damage could gather on two disks unnoticed until a power cut. A replica
//! that runs has the image in memory, so it repairs its own files by a whole checkpoint.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use super::batch::Salt;
use super::chain::Chain;
use super::disk::Disk;
use super::unread::gives_reads;
use super::{Options, StoreError, scan};

/// Between the beginnings of two passes, and up to as much again. So a machine's replicas don't read together.
const BETWEEN_PASSES: Duration = Duration::from_secs(600);
/// Each read is of a few megabytes.
const BETWEEN_READS: Duration = Duration::from_secs(1);

pub fn time_until_next() -> Duration {
    BETWEEN_PASSES.mul_f64(rand::random_range(1.0..2.0))
}

pub fn slowly(options: &Options) -> Options {
    Options { before_read: Some(Arc::new(|| std::thread::sleep(BETWEEN_READS))), ..options.clone() }
}

/// What a restart would read, as of some moment.
pub struct Pass {
    pub chain: Option<Chain>,
    pub salt: Salt,
    pub segments: Vec<u64>,
    pub batches: Range<u64>,
}

/// Either may be due only to a checkpoint that has replaced those files meanwhile.
pub struct Findings {
    in_chain: Option<(Chain, StoreError)>,
    /// With the log's first batch.
    in_log: Option<(u64, StoreError)>,
}

impl Pass {
    pub fn run(self, disk: &Disk) -> Findings {
        // A disk that is down says nothing of what it holds.
        let is_damage = |error: &StoreError| {
            matches!(error, StoreError::Corrupt(_) | StoreError::Unread(_))
                && gives_reads(&disk.path(""), &disk.options)
        };
        let in_log =
            scan::check(disk, self.salt, &self.segments, self.batches.clone()).err().filter(is_damage);
        let in_chain = self.chain.and_then(|chain| chain.check(disk).err()).filter(is_damage);
        Findings { in_chain: self.chain.zip(in_chain), in_log: Some(self.batches.start).zip(in_log) }
    }
}

impl Findings {
    /// The damage in files that a restart would still read.
    pub fn that_bear_on(self, now: &Pass) -> Option<StoreError> {
        let in_chain =
            self.in_chain.filter(|(then, _)| now.chain.is_some_and(|it| it.is_of_one_series_with(then)));
        let in_log = self.in_log.filter(|(first, _)| *first == now.batches.start);
        in_chain.map(|(_, damage)| damage).or(in_log.map(|(_, damage)| damage))
    }
}
