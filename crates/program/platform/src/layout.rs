//! What a host process holds besides the program's memory, and where. All of it lies above [`abi::USER_TOP`].
//!
//! The stub, the vDSO and the board are at the same addresses in every sandbox, since a program keeps pointers
//! to the vDSO and may be stopped inside it. The kernel is at a random *base*, which is the same in all
//! processes of one sandbox, and has nothing mapped on either side.

use std::ops::Range;

pub(crate) const PAGE: u64 = 4096;

/// The stub's code.
pub(crate) const STUB: u64 = 0x7fff_ff00_0000;
/// Our vDSO, for `AT_SYSINFO_EHDR`.
pub const VDSO: u64 = STUB + PAGE;
/// Pages that only the supervisor can write, common to all processes of a sandbox.
pub(crate) const BOARD: u64 = STUB + 2 * PAGE;
pub(crate) const BOARD_SIZE: u64 = PAGE + (MAX_PROCESSES * size_of::<u32>()) as u64;

/// On the board: the number and six arguments of the next host call.
pub(crate) const BOARD_CALL: usize = 0;
/// On the board: the service's monotonic clock less the host's, in nanoseconds.
pub(crate) const BOARD_MONOTONIC: usize = 64;
/// On the board: the service's wall clock less its monotonic one, in nanoseconds.
pub(crate) const BOARD_WALL: usize = 72;
/// On the board: where an XSAVE area has the rights to protection keys, if the kernel's heap has a key, and else zero.
pub(crate) const BOARD_KEY_RIGHTS: usize = 80;
pub const PLACE_OF_KEY_RIGHTS: u64 = BOARD + BOARD_KEY_RIGHTS as u64;
/// On the board: the descriptor for a `modify_ldt`.
pub(crate) const BOARD_SEGMENT: usize = 96;
/// On the board: for each process, the futex on which its control thread sleeps.
pub(crate) const BOARD_FUTEXES: usize = PAGE as usize;

/// How many of a program's threads can run at once.
pub const MAX_CPUS: usize = 64;
/// How many host processes a sandbox can have, dying ones included.
pub const MAX_PROCESSES: usize = 4096;

// ---- From the base --------------------------------------------------------------------------------------

/// So much below it is in the same block of 4 GiB, and empty. Carriers' gs bases point there.
pub const BELOW_BASE: u64 = 288 << 20;
/// The kernel's code and statics.
pub const EXECUTABLE: Range<u64> = 0..256 << 20;
/// The kernel's thread-local variables end here. It runs under one lock, so there is one set.
pub const THREAD_POINTER: u64 = EXECUTABLE.end + (1 << 20);
/// Each carrier of a process has a slot, aligned to its size, with its stack at the top.
pub const STACKS: u64 = 384 << 20;
pub const STACK_SLOT: u64 = 1 << 20;
pub(crate) const STACK_SIZE: u64 = 512 << 10;
/// Above each stack is the address of its [`Carrier`](crate::Carrier).
pub const ABOVE_STACK: u64 = 64;

// What the supervisor maps too. The offsets in the sandbox's memfd are those from the base.
pub const STATUS: u64 = 512 << 20;
pub const INBOX: Range<u64> = STATUS + (1 << 20)..STATUS + (3 << 20);
pub const CARRIERS: u64 = STATUS + (64 << 20);
pub const CARRIER_SIZE: u64 = 1024;
pub const REQUEST: Range<u64> = STATUS + (320 << 20)..STATUS + (384 << 20);
pub const ANSWER: Range<u64> = REQUEST.end..REQUEST.end + (64 << 20);
pub(crate) const CHANNEL: Range<u64> = STATUS..ANSWER.end;

pub const HEAP: Range<u64> = 1 << 30..64 << 30;

const _: () = assert!(CARRIERS + (MAX_PROCESSES * MAX_CPUS) as u64 * CARRIER_SIZE <= REQUEST.start);

/// All but the heap lies in one aligned block of 4 GiB, so that half of an address tells that it is ours.
pub(crate) fn base_from(random: u64) -> u64 {
    const BLOCK: u64 = 1 << 32;
    // No wild 32-bit index into an array of 16-byte items reaches across this, from any address of the program's.
    const LOWEST: u64 = abi::USER_TOP.0 + 16 * BLOCK;
    let blocks = (STUB - LOWEST - HEAP.end) / BLOCK - 1;
    let within = BELOW_BASE + (random >> 32) % ((BLOCK - BELOW_BASE - HEAP.start) / STACK_SLOT) * STACK_SLOT;
    LOWEST + random % blocks * BLOCK + within
}

/// Where the template process starts. It is unmapped before any program runs.
pub(crate) const BOOT: u64 = 0x40_0000;
/// The host calls that the template makes on its own, to confine itself.
pub(crate) const BOOT_SCRIPT: u64 = BOOT + PAGE;
/// The end of what a host process can map.
pub(crate) const HOST_TOP: u64 = 0x7fff_ffff_f000;

const _: () = assert!(abi::USER_TOP.0 <= STUB);
