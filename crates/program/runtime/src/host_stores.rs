//! Instructions that store a system register, which the host's kernel may carry out for the program.
//!
//! If that store fails, the host blames its first byte, even if it was the next page that was missing.

use abi::GuestAddr;
use kernel::SpaceId;

use crate::world::World;

const LONGEST_INSTRUCTION: usize = 15;
/// That of `sgdt` and `sidt`. `sldt`, `str` and `smsw` store a word.
const LONGEST_STORE: u64 = 10;

impl World {
    /// If the instruction at `rip` is one, and its store at `address` reaches into the next page: that page.
    pub fn next_page_of_host_store(
        &mut self,
        space: SpaceId,
        rip: u64,
        address: GuestAddr,
    ) -> Option<GuestAddr> {
        let reached = |length: u64| {
            let page = GuestAddr(address.0.checked_add(length - 1)?).page_floor();
            (page > address).then_some(page)
        };
        reached(LONGEST_STORE)?;
        reached(stored_bytes(&self.code_at::<LONGEST_INSTRUCTION>(space, rip))?)
    }
}

fn stored_bytes(code: &[u8]) -> Option<u64> {
    let is_prefix =
        |byte: &u8| matches!(byte, 0x26 | 0x2e | 0x36 | 0x3e | 0x40..=0x4f | 0x64..=0x67 | 0xf2 | 0xf3);
    // From 0xc0 on, the operand is a register.
    let &[0x0f, group, operand @ ..0xc0, ..] = &code[code.iter().position(|byte| !is_prefix(byte))?..] else {
        return None;
    };
    match (group, operand >> 3 & 7) {
        (1, 0 | 1) => Some(LONGEST_STORE),
        (0, 0 | 1) | (1, 4) => Some(2),
        _ => None,
    }
}
