//! Asking for memory ahead of its use. Between two epochs nearly all of it has left the processor's caches.

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};

const LINE: usize = 64;

/// Any address will do.
pub(crate) fn prefetch(start: u64, length: usize) {
    for offset in (0..length as u64).step_by(LINE) {
        // SAFETY: it never faults, and changes nothing.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(start.wrapping_add(offset) as *const i8) };
    }
}
