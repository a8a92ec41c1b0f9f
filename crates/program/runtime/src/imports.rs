//! All of the C library that the kernel has: functions for bytes, and a heap in the shared memory.

use std::cell::Cell;
use std::ptr::null_mut;

use dlmalloc::{Allocator, Dlmalloc};
use platform::executable_base;
use platform::layout::HEAP;

use crate::link;
use crate::protocol::Message;

std::arch::global_asm!(include_str!("imports.s"));

unsafe extern "C" {
    fn understudy_move(to: *mut u8, from: *const u8, length: usize) -> *mut u8;
    fn understudy_set(to: *mut u8, byte: i32, length: usize) -> *mut u8;
    fn understudy_compare(left: *const u8, right: *const u8, length: usize) -> i32;
    fn understudy_length(string: *const u8) -> usize;
    /// These two give zero, or one more than the address at which they faulted.
    pub(crate) fn understudy_guarded_copy(to: *mut u8, from: *const u8, length: usize) -> u64;
    pub(crate) fn understudy_guarded_exchange(word: *mut u32, expected: &mut u32, new: u32) -> u64;
    /// A `ret`, which is the last instruction of those two.
    pub(crate) fn understudy_guarded_end();
}

pub(crate) fn all() -> Vec<(&'static str, u64)> {
    let functions = [
        ("memcpy", understudy_move as *const ()),
        ("memmove", understudy_move as _),
        ("memset", understudy_set as _),
        ("memcmp", understudy_compare as _),
        ("bcmp", understudy_compare as _),
        ("strlen", understudy_length as _),
        ("__xpg_strerror_r", describe_error as _),
        ("malloc", malloc as _),
        ("calloc", calloc as _),
        ("__libc_calloc", calloc as _),
        ("realloc", realloc as _),
        ("posix_memalign", posix_memalign as _),
        ("free", free as _),
    ];
    functions.map(|(name, function)| (name, function as u64)).into()
}

pub(crate) extern "C" fn missing() {
    link::fail(&Message::Failed("it ran out of memory, or called the C library"));
}

/// `strerror_r`, by which an `Errno` is shown.
unsafe extern "C" fn describe_error(errno: i32, into: *mut u8, room: usize) -> i32 {
    // SAFETY: the caller has that much room there.
    let into = unsafe { std::slice::from_raw_parts_mut(into, room) };
    into.fill(0);
    link::ask_for_bytes(&Message::DescribeError(errno), |text| {
        into.iter_mut().take(room - 1).zip(text).for_each(|(to, from)| *to = *from)
    });
    0
}

/// Hands out the heap's addresses from the bottom up.
struct Heap {
    used: Cell<u64>,
}

// SAFETY: the platform has mapped the heap, as zeros, and no part is given out twice.
unsafe impl Allocator for Heap {
    fn alloc(&self, size: usize) -> (*mut u8, usize, u32) {
        let start = HEAP.start + self.used.get();
        if size as u64 > HEAP.end - start {
            return (null_mut(), 0, 0);
        }
        self.used.set(self.used.get() + size as u64);
        ((executable_base() + start) as *mut u8, size, 0)
    }

    fn remap(&self, _: *mut u8, _: usize, _: usize, _: bool) -> *mut u8 {
        null_mut()
    }

    fn free_part(&self, _: *mut u8, _: usize, _: usize) -> bool {
        false
    }

    fn free(&self, _: *mut u8, _: usize) -> bool {
        false
    }

    fn can_release_part(&self, _: u32) -> bool {
        false
    }

    fn allocates_zeros(&self) -> bool {
        true
    }

    fn page_size(&self) -> usize {
        abi::PAGE_SIZE as usize
    }
}

/// # Safety
/// The caller holds the kernel's lock, as all code does that allocates.
unsafe fn heap() -> &'static mut Dlmalloc<Heap> {
    static mut ALLOCATOR: Dlmalloc<Heap> = Dlmalloc::new_with_allocator(Heap { used: Cell::new(0) });
    let allocator = &raw mut ALLOCATOR;
    // SAFETY: under the lock there is one caller, who keeps the reference for one call.
    unsafe { &mut *allocator }
}

unsafe extern "C" fn malloc(size: usize) -> *mut u8 {
    // SAFETY: see `heap`.
    unsafe { heap().c_malloc(size) }
}

unsafe extern "C" fn calloc(count: usize, size: usize) -> *mut u8 {
    // SAFETY: see `heap`. It gives the alignment that `malloc` does.
    unsafe { heap().calloc(count.saturating_mul(size), 16) }
}

unsafe extern "C" fn realloc(old: *mut u8, size: usize) -> *mut u8 {
    // SAFETY: see `heap`. The caller got `old` from it.
    unsafe { heap().c_realloc(old, size) }
}

unsafe extern "C" fn posix_memalign(result: &mut *mut u8, alignment: usize, size: usize) -> i32 {
    // SAFETY: see `heap`.
    *result = unsafe { heap().c_memalign(alignment, size) };
    result.is_null().into()
}

unsafe extern "C" fn free(old: *mut u8) {
    // SAFETY: see `heap`. The caller got `old` from it.
    unsafe { heap().c_free(old) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lengths() -> impl Iterator<Item = usize> {
        (0..100).chain([1023, 1024, 1500])
    }

    fn pattern() -> Vec<u8> {
        (0..1700u32).map(|index| (index * 7 + index / 256) as u8).collect()
    }

    #[test]
    fn bytes_move_however_they_overlap() {
        for (length, to) in lengths().flat_map(|length| (0..160).map(move |to| (length, to))) {
            let (mut ours, mut expected) = (pattern(), pattern());
            expected.copy_within(80..80 + length, to);
            let start = ours.as_mut_ptr();
            // SAFETY: both ranges are in `ours`.
            let returned = unsafe { understudy_move(start.add(to), start.add(80), length) };
            assert_eq!(returned, start.wrapping_add(to));
            assert!(ours == expected, "{length} bytes to {to}");
        }
    }

    #[test]
    fn bytes_are_set_and_compared() {
        for length in lengths() {
            let (mut ours, mut expected) = (pattern(), pattern());
            expected[3..3 + length].fill(0xe5);
            // SAFETY: the range is in `ours`.
            unsafe { understudy_set(ours.as_mut_ptr().add(3), 0x1e5, length) };
            assert!(ours == expected);
            for changed in 0..=length {
                ours[changed] ^= 0x80;
                // SAFETY: both are that long.
                let order = unsafe { understudy_compare(ours.as_ptr(), expected.as_ptr(), length) }.cmp(&0);
                assert_eq!(order, ours[..length].cmp(&expected[..length]));
                ours[changed] ^= 0x80;
            }
        }
    }
}
