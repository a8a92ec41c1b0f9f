//! The x87's state as `fsave` stored it. A 32-bit signal frame has that before the XSAVE area, and handlers know no other.

use zerocopy::{FromBytes, IntoBytes};

// What the old state says of each register.
const ORDINARY: u32 = 0;
const ZERO: u32 = 1;
const SPECIAL: u32 = 2;
const EMPTY: u32 = 3;

abi::user_struct! {
    pub(super) struct OldState {
        control: u32,
        status: u32,
        tags: u32,
        instruction: u32,
        code_segment: u16,
        opcode: u16,
        operand: u32,
        data_segment: u32,
        stack: [[u8; 10]; 8],
        status_again: u16,
        /// Zero says that the newer state follows.
        magic: u16,
    }

    /// The start of an XSAVE area.
    struct NewState {
        control: u16,
        status: u16,
        /// A bit for each register.
        in_use: u16,
        opcode: u16,
        instruction: u64,
        operand: u64,
        vector_control: u64,
        stack: [[u8; 16]; 8],
    }
}

abi::on_i386! { OldState; }

impl OldState {
    pub fn of(area: &[u8]) -> Self {
        const UNUSED: u32 = 0xffff_0000;
        let (new, _) = NewState::read_from_prefix(area).unwrap_or_default();
        let stack = new.stack.map(|register| std::array::from_fn(|index| register[index]));
        // Tags go by a register's number, and the stack starts at the one that the status names.
        let tag = |number: usize| match new.in_use >> number & 1 {
            0 => EMPTY,
            _ => tag_of(stack[number.wrapping_sub((new.status >> 11).into()) % 8]),
        };
        Self {
            control: UNUSED | u32::from(new.control),
            status: UNUSED | u32::from(new.status),
            tags: (0..8).fold(UNUSED, |tags, number| tags | tag(number) << (2 * number)),
            instruction: new.instruction as u32,
            code_segment: abi::i386::CODE_SEGMENT,
            opcode: new.opcode,
            operand: new.operand as u32,
            data_segment: UNUSED | u32::from(abi::i386::DATA_SEGMENT),
            stack,
            status_again: new.status,
            magic: 0,
        }
    }

    /// A handler may have changed it, so it counts for more than the area's own.
    pub fn put_in(self, area: &mut [u8]) {
        let (old, _) = NewState::read_from_prefix(area).unwrap_or_default();
        let new = NewState {
            control: self.control as u16,
            status: self.status as u16,
            in_use: (0..8).map(|number| u16::from(self.tags >> (2 * number) & 3 != EMPTY) << number).sum(),
            opcode: self.opcode,
            instruction: self.instruction.into(),
            operand: self.operand.into(),
            stack: self
                .stack
                .map(|register| std::array::from_fn(|at| register.get(at).copied().unwrap_or(0))),
            ..old
        };
        let _ = new.write_to_prefix(area);
    }
}

fn tag_of([digits @ .., low, high]: [u8; 10]) -> u32 {
    match (u16::from_le_bytes([low, high]) & 0x7fff, i64::from_le_bytes(digits)) {
        (0, 0) => ZERO,
        (1..0x7fff, ..0) => ORDINARY,
        _ => SPECIAL,
    }
}
