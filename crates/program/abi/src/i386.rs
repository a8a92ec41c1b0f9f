//! The addresses and segments of a 32-bit program.
//!
//! Its vDSO is a page of its own memory, and is saved with it. So none of these numbers may change.

use std::ops::Range;

use crate::{GuestAddr, PAGE_SIZE};

/// Where its addresses end, and its vDSO is.
pub const TOP: GuestAddr = GuestAddr(0xff00_0000);
/// A page through which the host is told of segments. The call for that takes only a 32-bit address.
pub const DESCRIPTOR_PAGE: GuestAddr = GuestAddr(TOP.0 + PAGE_SIZE);
/// `__kernel_vsyscall`, for `AT_SYSINFO`. It is a far jump to the [`GATE`].
pub const CALL: u64 = TOP.0 + 0x400;
/// An `int 0x80` that makes the same call by a trap. Either way returns behind it.
pub const CALL_BY_TRAP: u64 = CALL + 7;
/// The 64-bit code that leads to the kernel.
pub const GATE: Range<u64> = CALL + 0x10..CALL + 0x20;
/// Where handlers without a restorer return: without `SA_SIGINFO`, and with it.
pub const OLD_SIGNAL_RETURN: u64 = CALL + 0x30;
pub const SIGNAL_RETURN: u64 = CALL + 0x40;

pub const CODE_SEGMENT: u16 = 0x23;
pub const DATA_SEGMENT: u16 = 0x2b;
/// The entries of the global table that each thread has to itself.
pub const THREADS_ENTRIES: Range<u32> = 12..15;

/// How many entries a process's local table can have.
pub const LOCAL_ENTRIES: u32 = 8192;
/// In a selector, it names the local table.
pub const IS_LOCAL: u16 = 4;

crate::user_struct! {
    /// A 32-bit thread's segment registers. A 64-bit thread has zeros.
    #[derive(PartialEq, Eq, serde::Serialize, serde::Deserialize)]
    #[serde(from = "u128", into = "u128")]
    pub struct Segments {
        selectors: [u16; 5],
        code: u16,
        padding: u32,
    }
}

impl Segments {
    /// Those of a new 32-bit program.
    pub const INITIAL: Self = Self::of([DATA_SEGMENT, DATA_SEGMENT, 0, 0, DATA_SEGMENT]);
    pub const OFFSET_OF_SS: usize = 4 * size_of::<u16>();
    pub const OFFSET_OF_CS: usize = std::mem::offset_of!(Self, code);

    #[inline]
    pub const fn of(selectors: [u16; 5]) -> Self {
        Self { selectors, code: CODE_SEGMENT, padding: 0 }
    }

    /// ds, es, fs, gs and ss.
    #[inline]
    pub fn selectors(self) -> [u16; 5] {
        self.selectors
    }

    #[inline]
    pub(crate) fn is_in_use(&self) -> bool {
        self.code != 0
    }
}

/// The selectors' lower bytes and cs are the lower half, which is all that state versions before 4 have.
impl From<Segments> for u128 {
    fn from(Segments { selectors, code, .. }: Segments) -> u128 {
        let mut bytes = [0; 16];
        for (index, selector) in selectors.into_iter().chain([code]).enumerate() {
            [bytes[index], bytes[8 + index]] = selector.to_le_bytes();
        }
        u128::from_le_bytes(bytes)
    }
}

impl From<u128> for Segments {
    fn from(saved: u128) -> Segments {
        let bytes = saved.to_le_bytes();
        let [selectors @ .., code] =
            std::array::from_fn::<_, 6, _>(|index| u16::from_le_bytes([bytes[index], bytes[8 + index]]));
        Segments { selectors, code, padding: 0 }
    }
}

crate::user_struct! {
    /// `struct user_desc`.
    #[derive(PartialEq, Eq, serde::Serialize, serde::Deserialize)]
    pub struct SegmentDescriptor {
        pub entry: u32,
        pub base: u32,
        pub limit: u32,
        pub flags: u32,
    }
}

crate::on_i386! { SegmentDescriptor; }

impl SegmentDescriptor {
    pub const HAS_32_BITS: u32 = 1;
    pub const IS_CODE: u32 = 1 << 2;
    pub const IS_READ_ONLY: u32 = 1 << 3;
    pub const IS_ABSENT: u32 = 1 << 5;
    pub const ALL_FLAGS: u32 = (1 << 7) - 1;
    pub const OF_UNUSED_ENTRY: u32 = Self::IS_READ_ONLY | Self::IS_ABSENT;

    pub fn unused(entry: u32) -> Self {
        Self { entry, flags: Self::OF_UNUSED_ENTRY, ..Self::default() }
    }

    pub fn clears(&self) -> bool {
        self.base == 0 && self.limit == 0 && matches!(self.flags & Self::ALL_FLAGS, 0 | Self::OF_UNUSED_ENTRY)
    }

    pub fn is_plain_data(&self) -> bool {
        self.flags & (Self::HAS_32_BITS | Self::IS_CODE | Self::IS_ABSENT) == Self::HAS_32_BITS
    }
}

/// What a thread has in its [entries](THREADS_ENTRIES). An unused one is all zeros.
pub type ThreadsSegments = [SegmentDescriptor; 3];
