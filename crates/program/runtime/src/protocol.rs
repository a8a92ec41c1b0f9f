//! What the kernel and its supervisor say to each other. Both are of one build, so none of it has a version.

use std::ops::Range;
use std::time::Duration;

use abi::i386::SegmentDescriptor;
use abi::{GuestAddr, Signal};
use kernel::fs::{Blob, DiskUse};
use kernel::{Backing, ExitStatus, Launch, LaunchError, Machine, Mapping, SpaceId, Stream};
use platform::{CarrierId, FrameLayouts, ProcessId, XsaveLayout};
use serde::{Deserialize, Serialize};
use state::{Moment, ObjectId, RecordKey, StateVersion};

/// The most bytes of an object, or of randomness, in one message.
pub const MAX_TRANSFER: usize = 256 << 10;
/// A request that has grown to this is sent, though nothing waits for it. So no message begins later in one.
pub const FULL_REQUEST: usize = 1 << 20;
/// A process whose space has ended keeps its mappings for the next, if they are no more than this.
pub const MAX_LEFTOVERS: usize = 128;
/// The most mappings in [`Message::OpenAll`].
pub const MAX_OPENED: usize = 2048;

/// In `attention`: there is mail, or a deadline has come. The kernel clears it.
pub const LOOK: u32 = 1;
/// In `attention`: no thread may run.
pub const HOLD: u32 = 2;

/// The values of `saving`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Saving {
    Never,
    IfOutput,
    Always,
}

/// From the kernel. A request is a run of these, which the supervisor carries out in order. Those that
/// have an answer come last.
#[derive(Debug, Serialize, Deserialize)]
pub enum Message<'a> {
    // Objects, as in `kernel::Objects`.
    Create(ObjectId),
    CreateFile(ObjectId, Option<Blob>),
    Clone {
        original: ObjectId,
        copy: ObjectId,
    },
    Drop(ObjectId),
    Zero(ObjectId, Range<u64>),
    Move {
        object: ObjectId,
        from: Range<u64>,
        to: u64,
    },
    Write(ObjectId, u64, #[serde(with = "serde_bytes")] &'a [u8]),
    /// Answered with the bytes, less any zeros at their end.
    Read {
        from: Backing,
        offset: u64,
        length: usize,
    },
    /// Answered with whether writing these bytes stays within the memory limit.
    Fits(ObjectId, Range<u64>),
    /// Answered with a `u64`.
    Measure(ObjectId),
    /// Answered with a `Vec` of ranges.
    Written(ObjectId),

    // Host processes.
    /// Answered with the [`CarrierId`] of its first carrier.
    AddProcess,
    /// Answered with a [`CarrierId`].
    AddCarrier(ProcessId),
    RemoveProcess(ProcessId),
    /// With the space's mappings at the places where the process's last space had windows.
    Bind(ProcessId, SpaceId, Vec<Mapping>),
    /// Another space may then have the process, unless that is spent.
    Unbind {
        space: SpaceId,
        is_spent: bool,
        writes: Writes,
    },
    /// Sets or clears an entry of a process's local table of segments, which starts empty.
    LocalSegment(ProcessId, SegmentDescriptor),
    /// The carrier is about to run the program, for the first time since the last save.
    Runs(CarrierId),
    Kick(CarrierId),
    /// The carrier is to keep to the supervisor's core, until it is released.
    Gather(CarrierId),
    Release(CarrierId),

    // Their mappings.
    /// Answered with `false` if the page would pass the memory limit.
    PageIn(PageIn),
    /// The space is likely to touch these private mappings soon. None of its threads is running.
    OpenAll(SpaceId, Vec<Mapping>),
    Unmap(SpaceId, Range<u64>, Writes),
    /// Shows a page of code at an address, to this space alone. It is no part of any object.
    Overlay(SpaceId, u64, #[serde(with = "serde_bytes")] &'a [u8]),
    MemoryError(u64),

    // The machine.
    /// Answered with so many bytes.
    Random(usize),
    /// Answered with a `[u32; 4]`.
    Cpuid(u32, u32),
    /// Answered with a [`kernel::Synchronization`].
    Synchronization,
    /// Answered with the text.
    DescribeError(i32),
    /// These five are answered as in `kernel::fs::Base`, with an `Option` for a `Result`.
    BaseEntry(&'a [u8]),
    BaseList(&'a [u8]),
    BaseIsPreparing(&'a [u8]),
    BasePin(&'a [u8]),
    BaseHardLinks,

    // Starting.
    /// Answered with a [`Boot`].
    Boot,
    /// Answered with the next run of saved records, each a [`Record`], and at last with nothing.
    /// Those of deferred kinds have no values.
    Records,
    /// Answered with the value of one of those.
    Fetch(RecordKey),
    Launched(Result<(), LaunchError>),

    // The open epoch.
    Record(#[serde(borrow)] Record<'a>),
    Sample(state::Sample),
    Packet(#[serde(with = "serde_bytes")] &'a [u8]),
    Console(Stream, #[serde(with = "serde_bytes")] &'a [u8]),
    Event(operations::Event),
    Fsync,
    /// The records so far are a whole state, and the output so far belongs to it.
    Saved {
        mark: u64,
        exit: Option<ExitStatus>,
        disk: DiskUse,
    },
    /// The threads that still run are only computing.
    Lull,
    /// No thread runs, and none will before the answer.
    Parked {
        has_ready_threads: bool,
    },

    // For people.
    Unsupported(Vec<String>),
    Unmet(kernel::Unmet),
    Quarantined(Option<i32>),
    Finding(operations::health::Finding),
    /// Of a timed request, and when that was.
    Progress(state::RequestNumber, state::Progress, Moment),
    Awaited(kernel::Awaited),
    Log {
        is_trace: bool,
        text: &'a str,
    },
    /// The kernel can't go on.
    Failed(&'a str),
}

/// What becomes of the latest writes to private memory that is unmapped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Writes {
    Kept,
    /// The memory is zeroed or dropped next.
    Lost,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Record<'a> {
    pub key: RecordKey,
    /// Nothing if it has been deleted.
    #[serde(borrow, with = "serde_bytes")]
    pub value: Option<&'a [u8]>,
}

/// An access that the program's memory map allows has faulted.
#[derive(Debug, Serialize, Deserialize)]
pub struct PageIn {
    pub space: SpaceId,
    pub address: u64,
    pub is_write: bool,
    pub mapping: Mapping,
    /// Whether other threads may be running in the space.
    pub has_company: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Boot {
    /// Without one, the kernel goes on from the saved records.
    pub launch: Option<Launch>,
    pub machine: Machine,
    pub boot_time: Duration,
    /// How much later that is than when the records were saved.
    pub clock_step: Duration,
    /// The most that the supervisor lets the pages take beyond the memory limit.
    pub forgiven_pages: u64,
    pub xsave: XsaveLayout,
    pub signal_frames: FrameLayouts,
    pub has_local_tables: bool,
    /// That in which the records are stored.
    pub state_version: StateVersion,
    pub most_processes: usize,
    pub warm: Vec<WarmProcess>,
    pub patches_calls: bool,
    /// A deliberate bug, in test builds.
    pub patches_lose_register: bool,
    pub traces_calls: bool,
}

/// A host process that was made for a space before the kernel started.
#[derive(Debug, Serialize, Deserialize)]
pub struct WarmProcess {
    pub id: ProcessId,
    pub space: SpaceId,
    pub carriers: Vec<CarrierId>,
    /// Where its host mappings start. [`Message::Bind`] decides which of them stay.
    pub mapped: Vec<GuestAddr>,
    /// The pages in which the last primary had patched calls.
    pub patched: Vec<u64>,
}

/// From the supervisor.
#[derive(Debug, Serialize, Deserialize)]
pub enum Mail<'a> {
    /// With the moment at which it had the journey's age.
    Packet(#[serde(with = "serde_bytes")] &'a [u8], state::Journey, Moment),
    Released {
        mark: u64,
        at: Moment,
    },
    Input(#[serde(with = "serde_bytes")] &'a [u8]),
    Signal(Signal),
    Operate(operations::Request),
    /// May be answered with a [`Message::Finding`].
    Examine(operations::health::Examination),
    /// May be answered with a [`Message::Awaited`].
    Look(state::Look),
    /// Whether no output can reach the outside.
    CutOff(bool),
    /// Whether packets have come that are kept back.
    InputDelayed(bool),
    ResetConnections,
    DropUnreadInput,
    SendOwedResets,
    ForgetStop,
    ShowRunTime,
    PidFile(#[serde(borrow)] Option<&'a [u8]>),
    Quarantine(SpaceId),
    /// Answered with [`Message::Launched`].
    Restart(Box<Launch>, FrameLayouts),
    Limits(Machine),
    /// Records are stored in this version from now on.
    Upgraded(StateVersion),
    /// The space has taken the service past its memory limit.
    OutOfMemory(SpaceId),
    /// Asks for a [`Message::Sample`] with the next save.
    Sample {
        from: RecordKey,
        budget: u64,
    },
    /// From now on, a thread that has made a call runs no further, unless that was a return from a handler and those are free.
    Step {
        returns_are_free: bool,
    },
}
