//! What 32-bit programs need of the platform: a host that lets them run, a vDSO, and local tables of segments.

use std::sync::LazyLock;

use abi::i386::{self, SegmentDescriptor};

use crate::error::{Error, Result};
use crate::layout::{BOARD, BOARD_SEGMENT};
use crate::platform::{Platform, ProcessId};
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

/// Whether this process may use `modify_ldt`. Linux may be built without it, and a jail or a container may refuse it.
pub fn has_local_tables() -> bool {
    // SAFETY: it reads no bytes of the table.
    unsafe { libc::syscall(libc::SYS_modify_ldt, 0u64, 0u64, 0u64) == 0 }
}

impl Platform {
    /// The descriptor may come from the sandbox. The host would also take code and 16-bit stacks, which have been
    /// behind escalations of privilege, so only this check keeps those from it.
    pub fn set_local_segment(&mut self, id: ProcessId, descriptor: SegmentDescriptor) -> Result<()> {
        const WRITE: u64 = 0x11;
        let SegmentDescriptor { entry, flags, .. } = descriptor;
        let is_harmless = descriptor == SegmentDescriptor::unused(entry)
            || descriptor.is_plain_data() && flags <= SegmentDescriptor::ALL_FLAGS;
        if !is_harmless || entry >= i386::LOCAL_ENTRIES || id == crate::platform::TEMPLATE {
            return Err(Error::Corrupt("it wants a segment that is not plain data"));
        }
        // A call that a filter refuses would never come to us for approval.
        if !has_local_tables() {
            return Err(Error::NoLocalTables);
        }
        self.board.write(BOARD_SEGMENT as u64, &descriptor);
        let (action, arguments) =
            ("set a local segment", [WRITE, BOARD + BOARD_SEGMENT as u64, size_of_val(&descriptor) as u64]);
        // Its errors have only 32 bits.
        match self.demand(id, action, libc::SYS_modify_ldt, &arguments)? as i32 {
            0 => Ok(()),
            errno => Err(Error::Host { action, cause: std::io::Error::from_raw_os_error(-errno) }),
        }
    }
}
