//! The machine code of `stub.s`, and the addresses inside it.

use crate::layout;

/// The number of the call with which a thread waits for the supervisor. It is never made, but a jail must allow it.
pub(crate) const WAIT: i64 = libc::SYS_gettid;
/// Among the calls of i386.
pub(crate) const SET_THREAD_AREA: i64 = 243;

std::arch::global_asm!(
    include_str!("stub.s"),
    WAIT = const WAIT,
    SET_THREAD_AREA = const SET_THREAD_AREA,
    STUB = const layout::STUB,
    VDSO = const layout::VDSO,
    BOOT_SCRIPT = const layout::BOOT_SCRIPT,
    BOARD_CALL = const layout::BOARD + layout::BOARD_CALL as u64,
    BOARD_MONOTONIC = const layout::BOARD + layout::BOARD_MONOTONIC as u64,
    WALL_AFTER_MONOTONIC = const layout::BOARD_WALL - layout::BOARD_MONOTONIC,
    CLOCK_MONOTONIC = const libc::CLOCK_MONOTONIC,
    CLOCK_OF_THREAD = const libc::CLOCK_THREAD_CPUTIME_ID,
    SYS_CLOCK_GETTIME = const libc::SYS_clock_gettime,
    SYS_EXIT_GROUP = const libc::SYS_exit_group,
    SYS_FUTEX = const libc::SYS_futex,
    SYS_RT_SIGRETURN = const libc::SYS_rt_sigreturn,
    SYS_WRITE = const libc::SYS_write,
);

#[repr(C)]
pub struct Labels {
    stub_end: usize,
    vdso: usize,
    vdso_end: usize,
    boot: usize,
    boot_end: usize,
    // Entry points of the stub.
    pub ask: u64,
    pub futex: u64,
    pub cpu_time: u64,
    pub set_segment: u64,
    pub(crate) signal_return: u64,
    pub exit: u64,
    pub(crate) control: u64,
    // Those of the vDSO.
    pub clock_gettime: u64,
    pub gettimeofday: u64,
    pub time: u64,
    pub getcpu: u64,
    /// From here to `clock_read`, the vDSO can start its reading of the clock again.
    pub clock_retry: u64,
    // The addresses just after `syscall` instructions, which is what seccomp sees.
    pub(crate) asked: u64,
    pub(crate) futex_called: u64,
    pub(crate) cpu_time_read: u64,
    pub(crate) segment_set: u64,
    pub(crate) returned: u64,
    pub(crate) control_waits: u64,
    pub(crate) control_calls: u64,
    pub(crate) exited: u64,
    pub clock_read: u64,
}

pub fn is_in_stub(address: u64) -> bool {
    (layout::STUB..layout::VDSO).contains(&address)
}

// SAFETY: `stub.s` defines both as read-only data, and lists the labels in the order of `Labels`.
unsafe extern "C" {
    #[link_name = "understudy_stub"]
    static CODE: [u8; 0];
    #[link_name = "understudy_stub_labels"]
    pub safe static LABELS: Labels;
}

fn all_code() -> &'static [u8] {
    // SAFETY: the assembler measured `boot_end` from `CODE`, within one read-only section.
    unsafe { std::slice::from_raw_parts((&raw const CODE).cast(), LABELS.boot_end) }
}

pub(crate) fn code() -> &'static [u8] {
    &all_code()[..LABELS.stub_end]
}

pub(crate) fn vdso() -> &'static [u8] {
    &all_code()[LABELS.vdso..LABELS.vdso_end]
}

pub(crate) fn boot() -> &'static [u8] {
    &all_code()[LABELS.boot..]
}
