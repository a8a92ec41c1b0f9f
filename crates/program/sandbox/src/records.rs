//! The supervisor's own part of the saved state: what the program has been told of its processor, and its clock.

use platform::CpuFeatures;
use platform::layout::MAX_CPUS;
use serde::{Deserialize, Serialize};
use state::{RecordSource, Saved, Single};

use crate::clock::{Clock, Reading};
use crate::{Error, Setup};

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
    }
}

/// The only kinds that the kernel may read and write.
pub(crate) const KERNEL_KINDS: std::ops::Range<u8> = 1..128;

impl Records {
    pub fn for_launch(setup: &Setup) -> Self {
        let cpus = std::thread::available_parallelism().map_or(1, |count| count.get().min(USUAL_CPUS)) as u32;
        let all = CpuFeatures::of_machine();
        let features = setup.program.cpu_features.as_ref().map_or(all, |names| all.limited_to(names));
        Self {
            processor: Single::new(Processor { cpus, features: features.as_seen_here() }),
            clock: Single::new(Clock::start().reading()),
        }
    }

    pub fn for_restore(saved: &dyn RecordSource) -> Result<Self, Error> {
        let mut records = Self::load(saved)?;
        let promised = records.processor.features;
        let missing = promised.without(CpuFeatures::of_machine()).names();
        if !missing.is_empty() {
            return Err(Error::MissingFeatures(missing.join(", ")));
        }
        if promised != promised.as_seen_here() {
            records.processor.features = promised.as_seen_here();
        }
        Ok(records)
    }

    pub fn cpus(&self, setup: &Setup) -> u32 {
        setup.program.cpus.unwrap_or(self.processor.cpus).clamp(1, MAX_CPUS as u32)
    }
}
