//! What 32-bit programs need of the platform: a host that lets them run, and a vDSO.

use std::sync::LazyLock;

use abi::i386;

use crate::probe::succeeds_in_a_child;

std::arch::global_asm!(
    include_str!("i386_vdso.s"),
    VDSO = const i386::TOP.0,
    CALL = const i386::CALL - i386::TOP.0,
    CALL_BY_TRAP = const i386::CALL_BY_TRAP - i386::TOP.0,
    GATE = const i386::GATE.start - i386::TOP.0,
    OLD_SIGNAL_RETURN = const i386::OLD_SIGNAL_RETURN - i386::TOP.0,
    SIGNAL_RETURN = const i386::SIGNAL_RETURN - i386::TOP.0,
    WIDE_CODE_SEGMENT = const crate::CODE_SEGMENT,
    SIZE = const VDSO_SIZE,
);

const VDSO_SIZE: usize = 0x500;

// SAFETY: `i386_vdso.s` defines it as read-only data of that size.
unsafe extern "C" {
    #[link_name = "understudy_i386_vdso"]
    pub safe static VDSO_OF_I386: [u8; VDSO_SIZE];
}

/// Whether this machine's Linux takes the calls of 32-bit programs. It forks, so don't ask in a jail.
pub fn can_run_i386() -> bool {
    // SAFETY: it is only instructions.
    static ANSWER: LazyLock<bool> = LazyLock::new(|| unsafe { succeeds_in_a_child(exit_as_i386) });
    *ANSWER
}

/// Without support for 32-bit calls, the instruction faults.
fn exit_as_i386() -> bool {
    const EXIT_GROUP: u32 = 252;
    // SAFETY: it never returns, so it may lose rbx.
    unsafe { std::arch::asm!("xor ebx, ebx", "int 0x80", "hlt", in("eax") EXIT_GROUP, options(noreturn)) }
}
