//! The supervisor's own heap.
//!
//! A replica's threads pass large buffers to each other all the time. The C library's allocator either has them share
//! one lock, or can't give an idle replica's memory back. `mimalloc` has a heap for each thread, and can.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::ptr::NonNull;
use std::sync::LazyLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use mimalloc::{Arena, MiMalloc, ReserveOptions, sys};

use crate::recent_blocks::{RecentBlocks, kept_as};

pub(crate) const HUGE_PAGE: usize = 2 << 20;
/// The part of the heap that is used first.
const FIRST_PART: usize = 1 << 30;
/// `mimalloc` begins with this much for small blocks. Large ones are gone through in order, and gain little.
const SMALL_BLOCKS: usize = 32 << 20;
/// A huge page can take a virtual machine 5 ms, and a machine's replicas all get busy together.
const REST_FACTOR: u32 = 100;
const LONGEST_REST: Duration = Duration::from_secs(1);

/// The allocator for an executable that supervises sandboxes. Their kernels are [copies](crate::loader) of it, and
/// keep to the `malloc` that they are given, whose memory all their processes share.
pub struct Heap;

static IS_SUPERVISOR: AtomicBool = AtomicBool::new(false);
/// It must be there for the first allocation, which comes before `main`.
static FIRST: LazyLock<Option<Arena>> = LazyLock::new(|| {
    Arena::reserve_from_os(FIRST_PART, ReserveOptions { commit: true, ..Default::default() })
});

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
        IS_FIRST_THREAD.set(true);
    }
    start
};

thread_local! {
    static IS_FIRST_THREAD: Cell<bool> = const { Cell::new(false) };
}

/// Only a supervisor's first thread has them, and a kernel, which allocates under its lock.
fn with_recent<T>(work: impl FnOnce(&RecentBlocks) -> T) -> Option<T> {
    static mut RECENT: RecentBlocks = RecentBlocks::new();
    let recent = &raw const RECENT;
    // SAFETY: so one thread at a time uses them.
    (!IS_SUPERVISOR.load(Relaxed) || IS_FIRST_THREAD.get()).then(|| work(unsafe { &*recent }))
}

macro_rules! in_our_heap {
    ($($call:tt)*) => {
        // SAFETY: the caller keeps the contract, and one copy of the executable always chooses the same allocator.
        unsafe {
            if IS_SUPERVISOR.load(Relaxed) {
                LazyLock::force(&FIRST);
                shortage::Patient(MiMalloc).$($call)*
            } else {
                System.$($call)*
            }
        }
    };
}

// SAFETY: it only passes calls on.
unsafe impl GlobalAlloc for Heap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let kept = kept_as(layout);
        match kept.and_then(|kept| with_recent(|recent| recent.take(kept))?) {
            Some(block) => block.as_ptr(),
            None => in_our_heap!(alloc(kept.unwrap_or(layout))),
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        in_our_heap!(alloc_zeroed(kept_as(layout).unwrap_or(layout)))
    }

    unsafe fn realloc(&self, old: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller keeps the contract.
        let wanted = unsafe { Layout::from_size_align_unchecked(size, layout.align()) };
        // `mimalloc` would keep the whole block unless half of it went, and the log counts on getting the rest back.
        if size >= layout.size() - layout.size() / 8 && kept_as(layout).or(kept_as(wanted)).is_none() {
            return in_our_heap!(realloc(old, layout, size));
        }
        // SAFETY: the caller keeps the contract, and both blocks have the bytes that are copied.
        unsafe {
            let new = self.alloc(wanted);
            if !new.is_null() {
                old.copy_to_nonoverlapping(new, size.min(layout.size()));
                self.dealloc(old, layout);
            }
            new
        }
    }

    unsafe fn dealloc(&self, old: *mut u8, layout: Layout) {
        let kept = kept_as(layout);
        // SAFETY: the block was made with that layout, and the caller has given it up.
        if kept.and_then(|kept| with_recent(|recent| unsafe { recent.keep(old, kept) })) != Some(true) {
            in_our_heap!(dealloc(old, kept.unwrap_or(layout)))
        }
    }
}

impl Heap {
    /// On a host that gives them unasked, they would triple what an idle replica's heap takes.
    pub fn refuse_huge_pages() {
        allow_huge_pages(false);
    }

    /// Moves small blocks to huge pages, which spares a busy replica most misses of the TLB. That takes a while,
    /// and holds other threads up for a page at a time. No fault ever waits for a huge page to be found and zeroed.
    pub fn gather_in_huge_pages() {
        let Some(area) = FIRST.map(|arena| arena.area()) else { return };
        give_back_in_pieces_of(HUGE_PAGE);
        for offset in (0..SMALL_BLOCKS).step_by(HUGE_PAGE) {
            let began = Instant::now();
            collapse(area.as_ptr().cast::<u8>().wrapping_add(offset).cast(), HUGE_PAGE);
            std::thread::sleep(LONGEST_REST.min(began.elapsed() * REST_FACTOR));
        }
    }

    /// Gives the host the pages that were kept for later. Using them again costs a fault each.
    pub fn release_free_memory() {
        let free = |(block, layout): (NonNull<u8>, _)| in_our_heap!(dealloc(block.as_ptr(), layout));
        with_recent(|recent| recent.take_all().for_each(free));
        give_back_in_pieces_of(abi::PAGE_SIZE as usize);
        mimalloc::collect(true);
    }
}

pub(crate) fn collapse(start: *mut libc::c_void, length: usize) {
    allow_huge_pages(true);
    // SAFETY: this advice changes no contents. The host skips what is empty, and may have no huge pages at all.
    unsafe { libc::madvise(start, length, libc::MADV_COLLAPSE) };
    allow_huge_pages(false);
}

fn allow_huge_pages(are_allowed: bool) {
    _ = rustix::thread::disable_transparent_huge_pages(!are_allowed);
}

fn give_back_in_pieces_of(bytes: usize) {
    mimalloc::option_set(sys::mi_option_arena_purge_min_size, (bytes >> 10) as _);
}
