//! Threads that must not wait for a core, nor for another thread that does.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use mimalloc::{MiMalloc, sys};

/// Until there is one, nothing looks at a thread's own variables, which a kernel's [copy](crate::loader) lacks.
static HAS_URGENT_THREAD: AtomicBool = AtomicBool::new(false);

thread_local! {
    static IS_URGENT: Cell<bool> = const { Cell::new(false) };
}

/// From now on the calling thread runs whenever it is ready, ahead of every ordinary thread. Unlike a nice
/// value, this holds against other control groups and sessions too. It takes privilege.
///
/// With or without that, it gets a [heap of its own](UrgentApart).
pub fn run_in_real_time() -> io::Result<()> {
    keep_apart();
    let lowest = libc::sched_param { sched_priority: 1 };
    // SAFETY: it only reads `lowest`.
    match unsafe { libc::sched_setscheduler(0, libc::SCHED_RR | libc::SCHED_RESET_ON_FORK, &lowest) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

fn keep_apart() {
    HAS_URGENT_THREAD.store(true, Relaxed);
    IS_URGENT.set(true);
}

/// The allocator for an executable with threads that [run in real time](run_in_real_time).
///
/// The C library's has locks, and on a full machine a thread that holds one may get no core for half a second. So
/// those threads take their blocks from `mimalloc`, which has a heap for each. All others use `A`, which must not be
/// `mimalloc` too. A block goes back to where it came from, whoever frees it.
pub struct UrgentApart<A>(pub A);

impl<A: GlobalAlloc> UrgentApart<A> {
    fn of_this_thread(&self) -> &dyn GlobalAlloc {
        if is_urgent() { &MiMalloc } else { &self.0 }
    }
}

fn is_urgent() -> bool {
    HAS_URGENT_THREAD.load(Relaxed) && IS_URGENT.get()
}

fn is_apart(block: *mut u8) -> bool {
    // SAFETY: it takes any address, and reads only `mimalloc`'s own map.
    HAS_URGENT_THREAD.load(Relaxed) && unsafe { sys::mi_any_heap_contains(block.cast()) }
}

// SAFETY: it only passes calls on, and each block to the allocator that made it.
unsafe impl<A: GlobalAlloc> GlobalAlloc for UrgentApart<A> {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller keeps the contract.
        unsafe { self.of_this_thread().alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller keeps the contract.
        unsafe { self.of_this_thread().alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, old: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller keeps the contract, and both blocks have the bytes that are copied.
        unsafe {
            if is_apart(old) == is_urgent() {
                return self.of_this_thread().realloc(old, layout, size);
            }
            let new = self.alloc(Layout::from_size_align_unchecked(size, layout.align()));
            if !new.is_null() {
                old.copy_to_nonoverlapping(new, size.min(layout.size()));
                self.dealloc(old, layout);
            }
            new
        }
    }

    unsafe fn dealloc(&self, old: *mut u8, layout: Layout) {
        // SAFETY: the caller keeps the contract.
        unsafe { if is_apart(old) { MiMalloc.dealloc(old, layout) } else { self.0.dealloc(old, layout) } }
    }
}

#[cfg(test)]
mod tests {
    use std::alloc::System;
    use std::sync::atomic::AtomicPtr;
    use std::sync::{Mutex, mpsc};
    use std::thread;
    use std::time::Duration;

    use super::*;

    /// Like the C library's. It counts its blocks under the lock.
    #[derive(Default)]
    struct Locking(Mutex<isize>);

    // SAFETY: it only passes calls on.
    unsafe impl GlobalAlloc for Locking {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            *self.0.lock().unwrap() += 1;
            // SAFETY: the caller keeps the contract.
            unsafe { System.alloc(layout) }
        }

        unsafe fn dealloc(&self, old: *mut u8, layout: Layout) {
            *self.0.lock().unwrap() -= 1;
            // SAFETY: the caller keeps the contract.
            unsafe { System.dealloc(old, layout) }
        }
    }

    const SMALL: Layout = Layout::new::<u64>();
    const LARGE: Layout = Layout::new::<[u64; 1000]>();

    #[test]
    fn a_thread_in_real_time_allocates_while_another_holds_the_heaps_lock() {
        let (heap, (done, is_done)) = (UrgentApart(Locking::default()), mpsc::channel());
        let outcome = thread::scope(|scope| {
            let _held = heap.0.0.lock().unwrap();
            scope.spawn(|| {
                _ = run_in_real_time();
                // SAFETY: each block is freed once, with its layout.
                unsafe {
                    heap.dealloc(heap.realloc(heap.alloc(SMALL), SMALL, LARGE.size()), LARGE);
                    heap.dealloc(heap.alloc_zeroed(LARGE), LARGE);
                }
                done.send(()).unwrap();
            });
            is_done.recv_timeout(Duration::from_secs(10))
        });
        assert_eq!(outcome, Ok(()));
    }

    #[test]
    fn a_block_that_changes_threads_keeps_its_bytes_and_goes_back_to_its_own_heap() {
        let (heap, block) = (UrgentApart(Locking::default()), AtomicPtr::new(std::ptr::null_mut()));
        let shared_blocks = || *heap.0.0.lock().unwrap();
        // SAFETY: one thread at a time has the block, and gives its latest layout.
        unsafe {
            block.store(heap.alloc(SMALL), Relaxed);
            block.load(Relaxed).cast::<u64>().write(7);
            let grow = || {
                keep_apart();
                block.store(heap.realloc(block.load(Relaxed), SMALL, LARGE.size()), Relaxed);
            };
            thread::scope(|scope| drop(scope.spawn(grow)));
            assert_eq!(shared_blocks(), 0);
            let back = heap.realloc(block.load(Relaxed), LARGE, SMALL.size());
            assert_eq!((back.cast::<u64>().read(), shared_blocks()), (7, 1));
            heap.dealloc(back, SMALL);
        }
        assert_eq!(shared_blocks(), 0);
    }
}
