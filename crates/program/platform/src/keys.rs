//! A protection key on the kernel's heap, statics, mail and stacks, where the machine has such keys.
//!
//! A program starts with no right to any key but the first, so a wild pointer into those faults. The kernel takes
//! the right for itself at each entry. This stops accidents only: the program can take it too.
//! Carriers' records and the status page have no key: the entry code uses them without that right.

use std::ops::Range;
use std::sync::LazyLock;

use crate::error::{Error, Result};
use crate::fpu::XsaveLayout;
use crate::layout::{ANSWER, BOARD_KEY_RIGHTS, HEAP, INBOX, REQUEST};
use crate::platform::{Platform, ProcessId, TEMPLATE};
use crate::probe::succeeds_in_a_child;

const HEAP_KEY: i64 = 1;
const NO_ACCESS: u64 = 1;
/// Access to the first key and the heap's.
pub const KERNEL_KEY_RIGHTS: u32 = 0x5555_5550;

/// A container's filter may refuse any of these, and a call that is refused so would never come to us for approval.
fn may_take_key() -> bool {
    // SAFETY: the range is empty, so no memory gets the key.
    unsafe {
        let key = libc::syscall(libc::SYS_pkey_alloc, 0u64, NO_ACCESS);
        let may_use = libc::syscall(libc::SYS_pkey_mprotect, 0u64, 0u64, 0u64, key) == 0;
        key >= 0 && libc::syscall(libc::SYS_pkey_free, key) == 0 && may_use
    }
}

/// Where an XSAVE area has the rights to keys, if this machine gives us one.
fn place_of_rights() -> Option<usize> {
    XsaveLayout::of_machine().place_of_key_rights().filter(|_| may_take_key())
}

/// Whether a sandbox on this machine guards its kernel's heap.
pub fn has_protection_keys() -> bool {
    place_of_rights().is_some()
}

/// Whether it guards the kernel's stacks too. Linux delivers a signal on such a stack only from 6.12 on.
/// The first call forks, so make it while the process is small.
pub(crate) fn can_guard_stacks() -> bool {
    // SAFETY: it makes only system calls.
    static ANSWER: LazyLock<bool> =
        LazyLock::new(|| unsafe { succeeds_in_a_child(take_signal_on_guarded_stack) });
    has_protection_keys() && *ANSWER
}

/// Says whether the thread has its own rights again afterwards, which some releases of Linux lose.
///
/// # Safety
///
/// It leaves the process's signals changed, and the machine must have keys.
unsafe fn take_signal_on_guarded_stack() -> bool {
    const SIZE: usize = 64 << 10;
    #[unsafe(naked)]
    extern "C" fn take_all_rights() {
        std::arch::naked_asm!("xor eax, eax", "xor ecx, ecx", "xor edx, edx", "wrpkru", "ret")
    }
    // SAFETY: the stack is new memory, and the handler changes only what the return from it puts back.
    unsafe {
        let rights = || {
            let rights: u32;
            std::arch::asm!("rdpkru", in("ecx") 0, out("eax") rights, out("edx") _, options(nostack));
            rights
        };
        let start = libc::mmap(std::ptr::null_mut(), SIZE, 0, libc::MAP_PRIVATE | libc::MAP_ANONYMOUS, -1, 0);
        let key = libc::syscall(libc::SYS_pkey_alloc, 0u64, NO_ACCESS);
        let stack = libc::stack_t { ss_sp: start, ss_flags: 0, ss_size: SIZE };
        let handler = take_all_rights as *const () as usize;
        let action =
            libc::sigaction { sa_sigaction: handler, sa_flags: libc::SA_ONSTACK, ..std::mem::zeroed() };
        let before = rights();
        key > 0
            && libc::syscall(libc::SYS_pkey_mprotect, start, SIZE, libc::PROT_READ | libc::PROT_WRITE, key)
                == 0
            && libc::sigaltstack(&stack, std::ptr::null_mut()) == 0
            && libc::sigaction(libc::SIGUSR1, &action, std::ptr::null_mut()) == 0
            && libc::raise(libc::SIGUSR1) == 0
            && rights() == before
    }
}

impl Platform {
    pub(crate) fn guard_heap(&mut self) -> Result<()> {
        let Some(place) = place_of_rights() else { return Ok(()) };
        match self.demand(TEMPLATE, "take a protection key", libc::SYS_pkey_alloc, &[0, 0]) {
            Ok(HEAP_KEY) => {}
            Ok(_) | Err(Error::Host { .. }) => return Ok(()),
            Err(error) => return Err(error),
        }
        self.board.write(BOARD_KEY_RIGHTS as u64, &(place as u32));
        self.guards_stacks = can_guard_stacks();
        let (statics, thread_locals) =
            (self.executable.statics.clone(), self.executable.thread_local_pages());
        for part in [statics, thread_locals, INBOX, REQUEST.start..ANSWER.end, HEAP] {
            self.guard(TEMPLATE, part)?;
        }
        Ok(())
    }

    /// The addresses are from the base.
    pub(crate) fn guard(&mut self, process: ProcessId, part: Range<u64>) -> Result<()> {
        let access = (libc::PROT_READ | libc::PROT_WRITE) as u64;
        let arguments = [self.base + part.start, part.end - part.start, access, HEAP_KEY as u64];
        self.demand(process, "guard the kernel's memory", libc::SYS_pkey_mprotect, &arguments).map(drop)
    }
}
