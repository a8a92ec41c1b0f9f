//! The supervisor's own heap.
//!
//! A replica's threads pass large buffers to each other all the time. The C library's allocator either has them share
//! one lock, or can't give an idle replica's memory back. `mimalloc` has a heap for each thread, and can.

use std::alloc::{GlobalAlloc, Layout, System};
use std::ops::Range;
use std::sync::LazyLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use mimalloc::{Arena, MiMalloc, ReserveOptions, sys};

const HUGE_PAGE: usize = 2 << 20;
/// The part of the heap that is used first, and that may get huge pages.
const FIRST_PART: usize = 1 << 30;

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
        IS_MAIN.set(true);
    }
    start
};

use std::cell::Cell;
const SMALL: usize = 1536;
thread_local! { static IS_MAIN: Cell<bool> = const { Cell::new(false) }; }
static mut RECENT: [(Cell<*mut u8>, Cell<usize>); SMALL / 16 + 1] = [const { (Cell::new(std::ptr::null_mut()), Cell::new(0)) }; _];
fn rounded(layout: Layout) -> Layout { unsafe { Layout::from_size_align_unchecked(layout.size().wrapping_add(15) & !15, layout.align()) } }
#[inline]
fn recent(layout: Layout) -> Option<&'static (Cell<*mut u8>, Cell<usize>)> {
    (layout.size() <= SMALL && layout.align() <= 16 && (!IS_SUPERVISOR.load(Relaxed) || IS_MAIN.get())).then(|| unsafe { &*&raw const RECENT[layout.size().div_ceil(16)] })
}
macro_rules! in_our_heap {
    ($($call:tt)*) => {
        // SAFETY: the caller keeps the contract, and one copy of the executable always chooses the same allocator.
        unsafe {
            if IS_SUPERVISOR.load(Relaxed) {
                LazyLock::force(&FIRST);
                MiMalloc.$($call)*
            } else {
                System.$($call)*
            }
        }
    };
}

// SAFETY: it only passes calls on.
unsafe impl GlobalAlloc for Heap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if let Some(first) = recent(layout) && !first.0.get().is_null() {
            let block = first.0.get();
            first.0.set(unsafe { *block.cast() });
            first.1.set(first.1.get() - 1);
            return block;
        }
        let layout = rounded(layout);
        in_our_heap!(alloc(layout))
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let layout = rounded(layout);
        in_our_heap!(alloc_zeroed(layout))
    }

    unsafe fn realloc(&self, old: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        if size > SMALL && size >= layout.size() - layout.size() / 8 {
            return in_our_heap!(realloc(old, layout, size));
        }
        // `mimalloc` would keep the whole block unless half of it went, and the log counts on getting the rest back.
        // SAFETY: the caller keeps the contract, and both blocks have at least `size` bytes.
        unsafe {
            let new = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !new.is_null() {
                old.copy_to_nonoverlapping(new, size.min(layout.size()));
                self.dealloc(old, layout);
            }
            new
        }
    }

    unsafe fn dealloc(&self, old: *mut u8, layout: Layout) {
        if let Some(first) = recent(layout) && first.1.get() < crate::knobs::knob(3) as usize {
            unsafe { *old.cast() = first.0.replace(old) };
            first.1.set(first.1.get() + 1);
            return;
        }
        in_our_heap!(dealloc(old, layout))
    }
}

impl Heap {
    /// It stays mapped.
    pub(crate) fn first_part() -> Option<Range<u64>> {
        let area = IS_SUPERVISOR.load(Relaxed).then(|| *FIRST)??.area();
        Some(area.addr().get() as u64..(area.addr().get() + area.len()) as u64)
    }

    /// On a host that gives them unasked, they would triple what an idle replica's heap takes.
    pub fn refuse_huge_pages() {
        allow_huge_pages(false);
    }

    /// Moves what is in use to huge pages, which spares a busy replica most misses of the TLB. That takes a while,
    /// and holds other threads up for a page at a time. No fault ever waits for a huge page to be found and zeroed.
    pub fn gather_in_huge_pages() {
        let Some(area) = FIRST.map(|arena| arena.area()) else { return };
        give_back_in_pieces_of(HUGE_PAGE);
        for offset in (0..area.len().min(128 << 20)).step_by(HUGE_PAGE) {
            let began = std::time::Instant::now();
            allow_huge_pages(true);
            unsafe { libc::madvise(area.as_ptr().cast::<u8>().add(offset).cast(), HUGE_PAGE, libc::MADV_COLLAPSE) };
            allow_huge_pages(false);
            std::thread::sleep(began.elapsed() * crate::knobs::knob(11));
        }
    }

    /// Gives the host the pages that were kept for later. Using them again costs a fault each.
    pub fn release_free_memory() {
        give_back_in_pieces_of(abi::PAGE_SIZE as usize);
        mimalloc::collect(true);
    }
}

fn allow_huge_pages(are_allowed: bool) {
    _ = rustix::thread::disable_transparent_huge_pages(!are_allowed);
}

fn give_back_in_pieces_of(bytes: usize) {
    mimalloc::option_set(sys::mi_option_arena_purge_min_size, (bytes >> 10) as _);
}
