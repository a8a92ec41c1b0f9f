//! The kernel's [`Host`](kernel::Host): its objects are the image's, and its processor is the platform.

mod drafts;
mod heat;
mod objects;
mod paging;
mod threads;

use std::time::Duration;

use abi::{Errno, GuestAddr};
use image::Image;
use kernel::{Machine, SpaceId, Stream, Tid};
use platform::{CpuFeatures, Fpu, Platform, ProcessId};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use state::{ContentHash, Format, Moment, RecordSource, Saved, Single};

use self::paging::Paging;
pub(crate) use self::paging::Resolution;
use self::threads::{Space, Thread};
use crate::base::BaseFiles;
use crate::clock::{Clock, Reading};
use crate::floats::Floats;
use crate::run_queue::RunQueue;
use crate::{Error, Setup};

/// How many of a program's threads run at once, at most.
const MAX_CPUS: usize = 4;
const _: () = assert!(MAX_CPUS <= platform::MAX_CARRIERS);

/// What the program has been told about its processor.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Processor {
    cpus: u32,
    pub features: CpuFeatures,
}

state::saved! {
    /// The sandbox's own part of the state.
    pub(crate) struct Records {
        pub processor: Single<Processor, 128>,
        clock: Single<Reading, 129>,
        floats: Floats,
    }
}

impl Records {
    pub fn for_launch(setup: &Setup) -> Self {
        let cpus = std::thread::available_parallelism().map_or(1, |count| count.get().min(MAX_CPUS)) as u32;
        let all = CpuFeatures::of_machine();
        let features = setup.program.cpu_features.as_ref().map_or(all, |names| all.limited_to(names));
        Self {
            processor: Single::new(Processor { cpus, features: features.as_seen_here() }),
            clock: Single::new(Clock::start().reading()),
            floats: Floats::default(),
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
}

pub(crate) struct Host {
    // Before the image, so that the processes that map it are killed first.
    pub platform: Platform,
    pub image: Image,
    pub clock: Clock,
    /// The last reading. Each is a system call, so one serves a whole trap or batch of packets.
    now: Moment,
    pub records: Records,
    pub machine: Machine,
    /// What the kernel last said that the image's pages may take.
    pub page_limit: u64,
    pub base: BaseFiles,
    pub paging: Paging,
    spaces: FxHashMap<SpaceId, Space>,
    spaces_by_process: FxHashMap<ProcessId, SpaceId>,
    threads: FxHashMap<Tid, Thread>,
    /// The threads whose carriers hold newer vector registers than the records do.
    ran_since_collected: FxHashSet<Tid>,
    /// The spaces whose drafts were charged while the service was past its memory limit, and for how much.
    over_limit: FxHashMap<SpaceId, u64>,
    pub queue: RunQueue,
    pub console: Vec<(Stream, Vec<u8>)>,
    pub console_bytes: u64,
    pub follows_fsync: bool,
    /// The kernel's requests can't fail, so a failure waits here. Nothing is cut after one.
    failure: Option<Error>,
}

impl Host {
    pub fn new(setup: &Setup, image: Image, records: Records, mut platform: Platform) -> Self {
        const HWCAP2_FSGSBASE: u64 = 2;
        image.use_blobs(setup.blobs.clone());
        let clock = Clock::resume(*records.clock);
        platform.set_clock_offsets(clock.offset, clock.boot_time.as_nanos() as u64);
        let Processor { cpus, features } = *records.processor;
        let machine = Machine {
            cpus,
            memory_limit: setup.program.memory,
            disk_limit: setup.program.disk_limit(),
            capabilities: [features.cpuid(1, 0)[3].into(), HWCAP2_FSGSBASE],
            float_state_size: Fpu::SIZE_IN_SIGNAL_FRAME,
            vdso: GuestAddr(platform::VDSO),
        };
        Self {
            platform,
            image,
            clock,
            now: clock.now(),
            records,
            page_limit: machine.memory_limit,
            machine,
            base: BaseFiles::new(&setup.program, setup.blobs.clone()),
            paging: Paging::default(),
            spaces: FxHashMap::default(),
            spaces_by_process: FxHashMap::default(),
            threads: FxHashMap::default(),
            ran_since_collected: FxHashSet::default(),
            over_limit: FxHashMap::default(),
            queue: RunQueue::new(cpus as usize),
            console: Vec::new(),
            console_bytes: 0,
            follows_fsync: false,
            failure: None,
        }
    }

    /// Call after a thread stops, since it may have read the clock itself, and after any wait.
    pub fn read_clock(&mut self) -> Moment {
        self.now = self.clock.now();
        self.now
    }

    /// Destroys the program's processes, and leaves the platform as it was made.
    pub fn clear_platform(&mut self) -> Result<(), Error> {
        for space in self.spaces.keys().copied().collect::<Vec<_>>() {
            self.destroy_space(space)?;
        }
        self.take_back_files()
    }

    /// Puts the sandbox's own state in the image. No thread may be running.
    pub fn save(&mut self, format: Format) {
        self.collect_floats();
        *self.records.clock = self.clock.reading();
        format.write(&mut self.image, |sink| self.records.save_changes(sink));
        for blob in self.base.take_pinned() {
            self.image.need_blob(blob);
        }
    }

    pub fn check(&mut self) -> Result<(), Error> {
        self.failure.take().or_else(|| self.base.take_failure().map(Error::SystemFile)).map_or(Ok(()), Err)
    }

    /// Serves a request of the kernel, unless an earlier one has failed.
    fn attempt<T: Default>(&mut self, request: impl FnOnce(&mut Self) -> Result<T, Error>) -> T {
        if self.failure.is_some() {
            return T::default();
        }
        request(self).unwrap_or_else(|error| {
            self.failure = Some(error);
            T::default()
        })
    }
}

impl kernel::Host for Host {
    fn now(&self) -> Moment {
        self.now
    }

    fn boot_time(&self) -> Duration {
        self.clock.boot_time
    }

    fn fill_random(&mut self, mut bytes: &mut [u8]) {
        while !bytes.is_empty() {
            let fill = || rustix::rand::getrandom(&mut *bytes, rustix::rand::GetRandomFlags::empty());
            let count = rustix::io::retry_on_intr(fill).expect("getrandom has no other way to fail");
            bytes = &mut bytes[count..];
        }
    }

    fn machine(&self) -> &Machine {
        &self.machine
    }

    fn base(&mut self) -> &mut dyn kernel::fs::Base {
        &mut self.base
    }

    fn read_blob(&mut self, blob: ContentHash, offset: u64, into: &mut [u8]) -> Result<(), Errno> {
        // Another machine's copy may be readable, so the program must never learn of a failure.
        self.attempt(|host| host.base.read(blob, offset, into).map_err(|cause| Error::Blob(blob, cause)));
        Ok(())
    }

    fn write_console(&mut self, stream: Stream, bytes: &[u8]) {
        self.console_bytes += bytes.len() as u64;
        match self.console.last_mut() {
            Some((last, text)) if *last == stream => text.extend_from_slice(bytes),
            _ => self.console.push((stream, bytes.to_vec())),
        }
    }

    fn require_disk(&mut self) {
        self.follows_fsync = true;
    }
}
