//! Small blocks of the heap that were just freed, for the next allocations of their sizes.
//!
//! `mimalloc` goes through all free blocks of a page before it uses one again. After a sleep, each of an epoch's
//! hundreds of brief allocations would thus wait for another cold line.

use std::alloc::Layout;
use std::cell::Cell;
use std::ptr::NonNull;

const WORD: usize = size_of::<usize>();
/// A packet fits.
const LARGEST: usize = 1536;
/// Of each size.
const MOST_BYTES: usize = 6 << 10;

pub(crate) struct RecentBlocks([Stack; LARGEST / WORD + 1]);

/// Each block begins with the address of the next.
struct Stack {
    top: Cell<Option<NonNull<u8>>>,
    bytes: Cell<usize>,
}

/// The layout that a block must be made with, if it is of a kind that is kept.
pub(crate) fn kept_as(layout: Layout) -> Option<Layout> {
    let is_kept = layout.size() <= LARGEST && layout.align() <= WORD;
    is_kept.then(|| Layout::array::<usize>(layout.size().div_ceil(WORD)).ok())?
}

impl RecentBlocks {
    pub const fn new() -> Self {
        Self([const { Stack { top: Cell::new(None), bytes: Cell::new(0) } }; _])
    }

    /// For a layout from [`kept_as`].
    pub fn take(&self, layout: Layout) -> Option<NonNull<u8>> {
        let stack = &self.0[layout.size() / WORD];
        let block = stack.top.get()?;
        // SAFETY: `keep` wrote this, and the block has been ours since.
        stack.top.set(unsafe { block.cast().read() });
        stack.bytes.update(|bytes| bytes - layout.size());
        Some(block)
    }

    /// Says whether there was room.
    ///
    /// # Safety
    /// The block must be free, and have a layout from [`kept_as`].
    pub unsafe fn keep(&self, block: *mut u8, layout: Layout) -> bool {
        let stack = &self.0[layout.size() / WORD];
        let has_room = stack.bytes.get() + layout.size() <= MOST_BYTES;
        if has_room {
            // SAFETY: it has at least one aligned word.
            unsafe { block.cast::<Option<NonNull<u8>>>().write(stack.top.replace(NonNull::new(block))) };
            stack.bytes.update(|bytes| bytes + layout.size());
        }
        has_room
    }

    pub fn take_all(&self) -> impl Iterator<Item = (NonNull<u8>, Layout)> {
        let layouts = (1..self.0.len()).flat_map(Layout::array::<usize>);
        layouts.flat_map(move |layout| std::iter::from_fn(move || Some((self.take(layout)?, layout))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_block_of_a_size_is_given_first_and_only_a_few_are_kept() {
        let (recent, mut blocks) = (RecentBlocks::new(), [[0usize; 128]; 8]);
        let [layout, smaller] = [1021, 1016].map(|size| kept_as(Layout::array::<u8>(size).unwrap()).unwrap());
        let places = blocks.each_mut().map(|block| block.as_mut_ptr().cast::<u8>());
        // SAFETY: they have that layout, and nothing else uses them.
        let kept = places.iter().take_while(|&&block| unsafe { recent.keep(block, layout) }).count();
        assert_eq!((kept, recent.take(smaller)), (MOST_BYTES / 1024, None));
        let given = recent.take_all().map(|(block, _)| block.as_ptr());
        assert!(given.eq(places[..kept].iter().rev().copied()));
        assert_eq!(kept_as(Layout::new::<u128>()), None);
    }
}
