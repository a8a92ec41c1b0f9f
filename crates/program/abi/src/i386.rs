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

crate::user_struct! {
    /// A 32-bit thread's segment registers. A 64-bit thread has zeros.
    #[derive(PartialEq, Eq, serde::Serialize, serde::Deserialize)]
    pub struct Segments {
        /// A byte for each of the [selectors](Self::selectors), and one for cs.
        bits: u64,
    }
}

impl Segments {
    /// Those of a new 32-bit program.
    pub const INITIAL: Self = Self::of([DATA_SEGMENT, DATA_SEGMENT, 0, 0, DATA_SEGMENT]);
    pub const OFFSET_OF_SS: usize = 4;

    /// Each must be of the global table, which has 16 entries.
    #[inline]
    pub const fn of([ds, es, fs, gs, ss]: [u16; 5]) -> Self {
        let bytes = [ds as u8, es as u8, fs as u8, gs as u8, ss as u8, CODE_SEGMENT as u8, 0, 0];
        Self { bits: u64::from_le_bytes(bytes) }
    }

    /// ds, es, fs, gs and ss.
    #[inline]
    pub fn selectors(self) -> [u16; 5] {
        std::array::from_fn(|index| self.bits.to_le_bytes()[index].into())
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

    pub fn clears(&self) -> bool {
        self.base == 0 && self.limit == 0 && matches!(self.flags & Self::ALL_FLAGS, 0 | Self::OF_UNUSED_ENTRY)
    }

    pub fn is_plain_data(&self) -> bool {
        self.flags & (Self::HAS_32_BITS | Self::IS_CODE | Self::IS_ABSENT) == Self::HAS_32_BITS
    }
}

/// What a thread has in its [entries](THREADS_ENTRIES). An unused one is all zeros.
pub type ThreadsSegments = [SegmentDescriptor; 3];
