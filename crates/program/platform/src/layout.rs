//! What a host process holds besides the program's memory, and where.
//!
//! These addresses lie above [`abi::USER_TOP`], and are the same in every sandbox: a program keeps
//! pointers to the vDSO, and may be stopped inside it.

pub(crate) const PAGE: u64 = 4096;

/// The stub's code.
pub(crate) const STUB: u64 = 0x7fff_ff00_0000;
/// Our vDSO, for `AT_SYSINFO_EHDR`.
pub const VDSO: u64 = STUB + PAGE;
/// A page that only the supervisor can write, common to all processes of a sandbox.
pub(crate) const BOARD: u64 = STUB + 2 * PAGE;
/// The carriers' signal stacks, which the supervisor maps too.
pub(crate) const STACKS: u64 = STUB + 16 * PAGE;

/// On the board: the number and six arguments of the next host call.
pub(crate) const BOARD_CALL: usize = 0;
/// On the board: the service's monotonic clock less the host's, in nanoseconds.
pub(crate) const BOARD_MONOTONIC: usize = 64;
/// On the board: the service's wall clock less its monotonic one, in nanoseconds.
pub(crate) const BOARD_WALL: usize = 72;

/// Room for one signal frame, even on a processor with AMX.
pub(crate) const STACK_SIZE: usize = 16 << 10;
/// How many threads of one process can run at once.
pub const MAX_CARRIERS: usize = 8;
pub(crate) const STACKS_SIZE: usize = MAX_CARRIERS * STACK_SIZE;
/// How many host processes a sandbox can have, dying ones included.
pub(crate) const MAX_PROCESSES: usize = 1024;

/// Where the template process starts. It is unmapped before any program runs.
pub(crate) const BOOT: u64 = 0x40_0000;
/// The host calls that the template makes on its own, to confine itself.
pub(crate) const BOOT_SCRIPT: u64 = BOOT + PAGE;
/// The end of what a host process can map.
pub(crate) const HOST_TOP: u64 = 0x7fff_ffff_f000;

const _: () = assert!(abi::USER_TOP.0 <= STUB);
