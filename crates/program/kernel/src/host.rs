//! All that the kernel asks of the world. The sandbox supplies it; tests supply a fake.

use std::ops::Range;
use std::time::Duration;

use abi::{Errno, GuestAddr};
use state::{ContentHash, Moment, ObjectId};

use crate::memory::SpaceId;
use crate::task::Tid;

pub trait Host: Objects + Processor {
    /// The service's monotonic clock. It never goes back, restores included.
    fn now(&self) -> Moment;
    /// What `now` last gave, in the caller's turn or later. It costs nothing.
    fn latest_reading(&self) -> Moment {
        self.now()
    }
    /// The time since 1970 at which the monotonic clock read zero. It never shrinks.
    fn boot_time(&self) -> Duration;
    fn fill_random(&mut self, bytes: &mut [u8]);
    fn machine(&self) -> &Machine;
    fn synchronization(&mut self) -> Synchronization {
        Synchronization::default()
    }
    /// That in which the records are stored. It never goes back.
    fn state_version(&self) -> state::StateVersion {
        state::Format::newest().version
    }

    fn base(&mut self) -> &mut dyn crate::fs::Base;
    /// Reads from a base file that has been pinned. Bytes past its end read as zero.
    fn read_blob(&mut self, blob: ContentHash, offset: u64, into: &mut [u8]) -> Result<(), Errno>;
    /// Takes what the program wrote to a standard stream. It is output, and is held like any other.
    fn write_console(&mut self, stream: Stream, bytes: &[u8]);
    /// The program was told that data is saved, so output from now on must wait for the disks.
    fn require_disk(&mut self);
}

/// Sparse arrays of pages, which start as zeros and have no size.
pub trait Objects {
    fn create_object(&mut self, object: ObjectId);
    /// Makes an object that is kept on disk, and is no part of `memory_used`. It starts as `base`, which has been
    /// pinned, or as zeros. It is never cloned, and its pages are never moved.
    fn create_file(&mut self, object: ObjectId, base: Option<crate::fs::Blob>);
    /// Makes `copy` with the contents that `original` has at one instant, even while threads run in it.
    fn clone_object(&mut self, original: ObjectId, copy: ObjectId);
    /// Nothing maps the object any more.
    fn drop_object(&mut self, object: ObjectId);
    fn read_object(&mut self, object: ObjectId, offset: u64, into: &mut [u8]);
    fn write_object(&mut self, object: ObjectId, offset: u64, bytes: &[u8]) -> Result<(), OutOfMemory>;
    /// Zeroes a range of bytes and frees its whole pages. The range may be mapped, and huge.
    /// In a space's private memory it is whole pages.
    fn zero_object(&mut self, object: ObjectId, bytes: Range<u64>);
    /// Moves whole pages to a range of zeros that doesn't overlap them, leaving zeros. Neither is mapped.
    fn move_pages(&mut self, object: ObjectId, from: Range<u64>, to: u64);
    /// Replaces an aligned word if it is `expected`, atomically even against running threads.
    /// Returns what it was.
    fn exchange_word(
        &mut self,
        object: ObjectId,
        offset: u64,
        expected: u32,
        new: u32,
    ) -> Result<u32, OutOfMemory>;
    /// Where an object in memory has pages that were written, in order. Only those up to the last `clone_object`
    /// of the writer's space are sure to be among them.
    fn written_ranges(&mut self, object: ObjectId) -> Vec<Range<u64>>;
    /// The bytes of one object that are in pages that were written.
    fn object_bytes(&self, object: ObjectId) -> u64;
    /// As `object_bytes`, or what that was before pages were last freed. It may be much cheaper.
    fn recent_object_bytes(&self, object: ObjectId) -> u64 {
        self.object_bytes(object)
    }
    /// The bytes that count against [`Machine::memory_limit`].
    fn memory_used(&self) -> u64;
}

/// What runs threads. It makes address spaces and mappings by itself, when a thread first needs them,
/// from [`Kernel::mapping_at`](crate::Kernel::mapping_at).
pub trait Processor {
    /// Copies from a space's memory without a look at its map. Says whether it could, which it never can
    /// where the map forbids it. Some of the bytes may have been copied all the same.
    fn load(&mut self, _space: SpaceId, _from: GuestAddr, _into: &mut [u8]) -> bool {
        false
    }
    /// As `load`, the other way.
    fn store(&mut self, _space: SpaceId, _to: GuestAddr, _bytes: &[u8]) -> bool {
        false
    }
    /// As `store`, for [`Objects::exchange_word`].
    fn compare_exchange(
        &mut self,
        _space: SpaceId,
        _word: GuestAddr,
        _expected: u32,
        _new: u32,
    ) -> Option<u32> {
        None
    }
    /// Something is about to be mapped in a range.
    fn claim(&mut self, _space: SpaceId, _range: Range<GuestAddr>) {}
    /// Forgets the mappings in a range. Once this returns, no thread can reach them.
    fn unmap(&mut self, space: SpaceId, range: Range<GuestAddr>);
    /// As `unmap`, for a range whose private memory is about to be zeroed.
    fn discard(&mut self, space: SpaceId, range: Range<GuestAddr>) {
        self.unmap(space, range);
    }
    /// No thread is left in the space.
    fn drop_space(&mut self, space: SpaceId);
    /// Whether a space can be given segments of its own.
    fn has_local_tables(&self) -> bool {
        true
    }
    /// Changes an entry of [`Kernel::local_segments`](crate::Kernel::local_segments). Once this returns, no thread can load the old one.
    fn set_local_segment(&mut self, _space: SpaceId, _descriptor: abi::i386::SegmentDescriptor) {}
    /// Stops a thread that is about to be dropped. If it was running, this gives its registers.
    fn halt_thread(&mut self, _thread: Tid) -> Option<abi::Registers> {
        None
    }
    /// Stops the thread if it runs, and forgets it. It traps no more.
    fn drop_thread(&mut self, thread: Tid);
    /// The CPU time that these threads have used, if they are running, and that the kernel has not been told of.
    /// For a thread on another CPU, the last few milliseconds may be left for later.
    fn take_run_times(&mut self, _wanted: &dyn Fn(Tid) -> bool) -> Vec<(Tid, Duration)> {
        Vec::new()
    }
    /// Makes every running thread finish its stores, and fetch its next instruction afresh.
    fn fence(&mut self);
    /// The floating-point state of a thread that is not running, as Linux lays it out in a signal frame:
    /// an XSAVE area with its `sw_reserved` words and closing magic, [`Machine::float_state_size`] long.
    fn float_state(&mut self, thread: Tid) -> Vec<u8>;
    /// Sets that state, which may come from the program and be garbage. `None` is the initial state,
    /// which a thread that was never given one also has.
    fn set_float_state(&mut self, thread: Tid, state: Option<&[u8]>);
}

/// The machine that the program sees. It is fixed at launch, and the same wherever the service runs.
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct Machine {
    pub cpus: u32,
    pub memory_limit: u64,
    pub disk_limit: u64,
    /// For `AT_HWCAP` and `AT_HWCAP2`.
    pub capabilities: [u64; 2],
    /// Those beyond what every x86-64 processor has, by name and with spaces between.
    pub cpu_features: String,
    pub float_state_size: usize,
    /// Where the vDSO is in every address space, above [`abi::USER_TOP`]; null if there is none.
    pub vdso: GuestAddr,
    /// What each 32-bit program gets at [`abi::i386::TOP`]. Without it, such programs are refused.
    pub vdso_of_i386: Option<Vec<u8>>,
}

/// How well the wall clock keeps true time, in the terms of adjtimex(2).
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct Synchronization {
    /// One of `TIME_*`, and the `STA_*` bits.
    pub state: u32,
    pub status: u32,
    pub greatest_error: Duration,
    pub likely_error: Duration,
}

/// That of a clock which nothing sets.
impl Default for Synchronization {
    fn default() -> Self {
        const TIME_ERROR: u32 = 5;
        const STA_UNSYNC: u32 = 0x40;
        const UNKNOWN: Duration = Duration::from_secs(16);
        Self { state: TIME_ERROR, status: STA_UNSYNC, greatest_error: UNKNOWN, likely_error: UNKNOWN }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Stream {
    Output,
    Error,
}

/// The write would pass the service's memory limit.
#[derive(Clone, Copy, Debug)]
pub struct OutOfMemory;
