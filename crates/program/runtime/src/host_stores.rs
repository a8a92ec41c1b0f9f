//! Instructions that store a system register, which the host's kernel may carry out for the program.
//!
//! If that store fails, the host blames its first byte, even if it was the next page that was missing. And if it can't
//! read the instruction, it reports a general protection fault.

use abi::{GuestAddr, Protection};
use kernel::{Processor as _, SpaceId};

use crate::carrier::Carrier;
use crate::world::World;

const LONGEST_INSTRUCTION: usize = 15;
/// That of `sgdt` and `sidt`. `sldt`, `str` and `smsw` store a word.
const LONGEST_STORE: u64 = 10;
const LONGEST_STORE_OF_I386: u64 = 6;

impl World {
    /// If the thread's next instruction is one, and its store at `address` reaches into the next page: that page.
    pub fn next_page_of_host_store(
        &mut self,
        space: SpaceId,
        registers: &abi::Registers,
        address: GuestAddr,
    ) -> Option<GuestAddr> {
        let reached = |length: u64| {
            let page = GuestAddr(address.0.checked_add(length - 1)?).page_floor();
            (page > address).then_some(page)
        };
        reached(LONGEST_STORE)?;
        let bytes = stored_bytes(&self.code_at::<LONGEST_INSTRUCTION>(space, registers.rip));
        let most = if registers.is_i386() { LONGEST_STORE_OF_I386 } else { LONGEST_STORE };
        reached(bytes.filter(|&bytes| bytes > 0)?.min(most))
    }

    /// Whether the instruction at `rip` is one, and its window may have been closed when the host came to read it.
    pub fn may_be_unread_by_host(&mut self, space: SpaceId, rip: u64) -> bool {
        if stored_bytes(&self.code_at::<LONGEST_INSTRUCTION>(space, rip)).is_none() {
            return false;
        }
        let Self { kernel, host, .. } = self;
        let may_be_open_again =
            Carrier::of(host.scheduler.own_carrier()).page_ins_before.get() != host.page_ins;
        let is_closed = |at: GuestAddr| {
            kernel.mapping_at(space, at).is_some_and(|it| it.protection.contains(Protection::EXECUTE))
                && !host.load(space, at, &mut [0])
        };
        may_be_open_again
            || [0, LONGEST_INSTRUCTION as u64 - 1]
                .map(|after| GuestAddr(rip) + after)
                .into_iter()
                .any(is_closed)
    }
}

/// How much the instruction stores in memory, if it is one.
fn stored_bytes(code: &[u8]) -> Option<u64> {
    let is_prefix =
        |byte: &u8| matches!(byte, 0x26 | 0x2e | 0x36 | 0x3e | 0x40..=0x4f | 0x64..=0x67 | 0xf2 | 0xf3);
    let &[0x0f, group, operand, ..] = &code[code.iter().position(|byte| !is_prefix(byte))?..] else {
        return None;
    };
    let is_in_memory = operand < 0xc0;
    match (group, operand >> 3 & 7) {
        (1, 0 | 1) if is_in_memory => Some(LONGEST_STORE),
        (0, 0 | 1) | (1, 4) => Some(if is_in_memory { 2 } else { 0 }),
        _ => None,
    }
}
