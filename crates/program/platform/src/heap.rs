//! The supervisor's own heap.

/// Gives the host the pages that the allocator has kept for later. Using them again costs a fault each.
pub fn release_free_memory() {
    // SAFETY: it takes the allocator's locks, and touches only memory that is free.
    unsafe { libc::malloc_trim(0) };
}
