//! The supervisor's own heap.
//!
//! A replica's threads pass large buffers to each other all the time. The C library's allocator either has them share
//! one lock, or can't give an idle replica's memory back. `mimalloc` has a heap for each thread, and can.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use mimalloc::{MiMalloc, sys};

/// The allocator for an executable that supervises sandboxes. Their kernels are [copies](crate::loader) of it, and
/// keep to the `malloc` that they are given, whose memory all their processes share.
pub struct Heap;

static IS_SUPERVISOR: AtomicBool = AtomicBool::new(false);

/// The host runs this before anything is allocated. Nothing runs it in a kernel's copy.
#[used]
#[unsafe(link_section = ".init_array.00100")]
static AT_START: extern "C" fn() = {
    extern "C" fn start() {
        // Telling memory nodes apart takes calls that a replica's jail forbids.
        mimalloc::option_set(sys::mi_option_use_numa_nodes, 1);
        // Otherwise it would refuse huge pages for all children of any executable that links this.
        mimalloc::option_set(sys::mi_option_allow_thp, 1);
        IS_SUPERVISOR.store(true, Relaxed);
    }
    start
};

macro_rules! in_our_heap {
    ($($call:tt)*) => {
        // SAFETY: the caller keeps the contract, and one copy of the executable always chooses the same allocator.
        unsafe { if IS_SUPERVISOR.load(Relaxed) { MiMalloc.$($call)* } else { System.$($call)* } }
    };
}

// SAFETY: it only passes calls on.
unsafe impl GlobalAlloc for Heap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        in_our_heap!(alloc(layout))
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        in_our_heap!(alloc_zeroed(layout))
    }

    unsafe fn realloc(&self, old: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        in_our_heap!(realloc(old, layout, size))
    }

    unsafe fn dealloc(&self, old: *mut u8, layout: Layout) {
        in_our_heap!(dealloc(old, layout))
    }
}

impl Heap {
    /// On a host that gives them unasked, they would triple what an idle replica's heap takes.
    pub fn refuse_huge_pages() {
        _ = rustix::thread::disable_transparent_huge_pages(true);
    }

    /// Gives the host the pages that were kept for later. Using them again costs a fault each.
    pub fn release_free_memory() {
        mimalloc::collect(true);
    }
}
