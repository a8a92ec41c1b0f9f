//! The addresses and segments of a 32-bit program.
//!
//! Its vDSO is a page of its own memory, and is saved with it. So none of these numbers may change.

use crate::GuestAddr;

/// Where its addresses end, and its vDSO is. The rest is empty, so that thread-local data without a base faults.
pub const TOP: GuestAddr = GuestAddr(0xff00_0000);
/// `__kernel_vsyscall`, for `AT_SYSINFO`. It is a far jump to the [`GATE`].
pub const CALL: u64 = TOP.0 + 0x400;
/// An `int 0x80` that makes the same call by a trap. Either way returns behind it.
pub const CALL_BY_TRAP: u64 = CALL + 7;
/// The 64-bit code that leads to the kernel.
pub const GATE: std::ops::Range<u64> = CALL + 0x10..CALL + 0x20;
/// Where handlers without a restorer return: without `SA_SIGINFO`, and with it.
pub const OLD_SIGNAL_RETURN: u64 = CALL + 0x30;
pub const SIGNAL_RETURN: u64 = CALL + 0x40;

pub const CODE_SEGMENT: u16 = 0x23;
pub const DATA_SEGMENT: u16 = 0x2b;
/// What the processor has in fs or gs while the program has put a segment of its own making there. The host knows
/// no such segments, so this is the data segment, at another privilege level, and is then given the base.
pub const STAND_IN: u16 = 0x2a;

/// Whether a selector is null, or names one of the host's segments, which all start at zero.
pub fn is_flat(selector: u16) -> bool {
    matches!(selector & !3, 0 | 0x20 | 0x28 | 0x30)
}
