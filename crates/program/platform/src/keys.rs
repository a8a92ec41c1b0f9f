//! A protection key on the kernel's heap, statics and mail, where the machine has such keys.
//!
//! A program starts with no right to any key but the first, so a wild pointer into those faults. The kernel takes
//! the right for itself at each entry. This stops accidents only: the program can take it too.
//! Carriers' stacks and records, and the status page, have no key: the host or the entry code uses them without that right.

use crate::error::{Error, Result};
use crate::fpu::XsaveLayout;
use crate::layout::{ANSWER, BOARD_KEY_RIGHTS, HEAP, INBOX, REQUEST};
use crate::platform::{Platform, TEMPLATE};

const HEAP_KEY: i64 = 1;
/// Access to the first key and the heap's.
pub const KERNEL_KEY_RIGHTS: u32 = 0x5555_5550;

/// A container's filter may refuse any of these, and a call that is refused so would never come to us for approval.
fn may_take_key() -> bool {
    const NO_ACCESS: u64 = 1;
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

impl Platform {
    pub(crate) fn guard_heap(&mut self) -> Result<()> {
        let Some(place) = place_of_rights() else { return Ok(()) };
        match self.demand(TEMPLATE, "take a protection key", libc::SYS_pkey_alloc, &[0, 0]) {
            Ok(HEAP_KEY) => {}
            Ok(_) | Err(Error::Host { .. }) => return Ok(()),
            Err(error) => return Err(error),
        }
        self.board.write(BOARD_KEY_RIGHTS as u64, &(place as u32));
        let access = (libc::PROT_READ | libc::PROT_WRITE) as u64;
        let (statics, thread_locals) =
            (self.executable.statics.clone(), self.executable.thread_local_pages());
        for part in [statics, thread_locals, INBOX, REQUEST.start..ANSWER.end, HEAP] {
            let arguments = [self.base + part.start, part.end - part.start, access, HEAP_KEY as u64];
            self.demand(TEMPLATE, "guard the kernel's memory", libc::SYS_pkey_mprotect, &arguments)?;
        }
        Ok(())
    }
}
