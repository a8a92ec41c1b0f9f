//! Stacks that a program has mapped with `MAP_GROWSDOWN`.

use abi::{GuestAddr, PAGE_SIZE};
use linux_raw_sys::general::RLIMIT_STACK;

use super::{Area, Placement};
use crate::call::Call;

/// Linux's `stack_guard_gap`: what stays free between such a stack and the area below it.
const GUARD_GAP: u64 = 256 * PAGE_SIZE;

impl Call<'_> {
    /// Says whether an address that was not mapped now is.
    pub fn grow_stack_to(&mut self, address: GuestAddr) -> bool {
        let (memory, start) = (&self.kernel.memory, address.page_floor());
        let Some(&stack) = memory.areas_from(self.space, address).next() else { return false };
        if !stack.grows_down || stack.start <= address || stack.end - start > self.limit(RLIMIT_STACK) {
            return false;
        }
        let below = memory.parts(self.space, &(GuestAddr(start.0.saturating_sub(GUARD_GAP))..start));
        below.iter().all(|area| area.grows_down || area.protection.is_empty())
            && self.place(Placement::Only(start), stack.start - start).is_ok()
            && self.map(Area { start, end: stack.start, ..stack }).is_ok()
    }
}
