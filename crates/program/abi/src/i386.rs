//! The addresses and segments of a 32-bit program.
//!
//! Its vDSO is a page of its own memory, and is saved with it. So none of these numbers may change.

use crate::GuestAddr;

/// Where its addresses end, and its vDSO is. The rest is empty, so that thread-local data without a base faults.
pub const TOP: GuestAddr = GuestAddr(0xff00_0000);
/// `__kernel_vsyscall`, for `AT_SYSINFO`. It is a far jump to the [`GATE`].
pub const CALL: u64 = TOP.0 + 0x400;
/// An `int 0x80` that makes the same call by a trap. Either way returns behind it.
pub const CALL_BY_TRAP: u64 = CALL + 7;
/// The 64-bit code that leads to the kernel.
pub const GATE: std::ops::Range<u64> = CALL + 0x10..CALL + 0x20;
/// Where handlers without a restorer return: without `SA_SIGINFO`, and with it.
pub const OLD_SIGNAL_RETURN: u64 = CALL + 0x30;
pub const SIGNAL_RETURN: u64 = CALL + 0x40;

pub const CODE_SEGMENT: u16 = 0x23;
pub const DATA_SEGMENT: u16 = 0x2b;
/// What the processor has in fs or gs while the program has put a segment of its own making there. The host knows
/// no such segments, so these are the data segment at its other privilege levels, and are then given a base.
pub const STAND_INS: [u16; 3] = [0x28, 0x29, 0x2a];

crate::user_struct! {
    /// A 32-bit thread's fs and gs, and what each of its [`STAND_INS`] stands for. A 64-bit thread has zeros.
    ///
    /// Programs can read a stand-in and load it again, so it keeps its meaning until a fourth segment needs it.
    #[derive(PartialEq, Eq, serde::Serialize, serde::Deserialize)]
    pub struct Segments {
        /// Seven bits each for the processor's fs and gs, a bit that is set, and from bit 16 on the three selectors.
        bits: u64,
    }
}

impl Segments {
    /// Those of a new 32-bit program.
    pub const INITIAL: Self = Self { bits: 1 << 14 };

    /// What the processor has in fs and gs.
    #[inline]
    pub fn on_host(self) -> [u16; 2] {
        [0, 7].map(|place| (self.bits >> place & 0x7f) as u16)
    }

    /// The host's table has 16 entries.
    #[inline]
    pub fn with_on_host(self, [fs, gs]: [u16; 2]) -> Self {
        Self { bits: self.bits & !0x3fff | u64::from(fs & 0x7f | (gs & 0x7f) << 7) }
    }

    /// As the program knows them.
    pub fn fs_and_gs(self) -> [u16; 2] {
        self.on_host().map(|selector| self.meaning(selector))
    }

    /// Any selector but a stand-in that is in use means itself.
    pub fn meaning(self, selector: u16) -> u16 {
        let index = STAND_INS.iter().position(|&stand_in| stand_in == selector);
        index.map(|index| self.stood_for()[index]).filter(|&meant| meant != 0).unwrap_or(selector)
    }

    /// Loads fs and gs.
    pub fn with(self, fs_and_gs: [u16; 2]) -> Self {
        let mut stood_for = self.stood_for();
        let on_host = fs_and_gs.map(|selector| {
            let reluctance = |&index: &usize| {
                (stood_for[index] != selector, stood_for[index] != 0, fs_and_gs.contains(&stood_for[index]))
            };
            let index = (0..STAND_INS.len()).min_by_key(reluctance).filter(|_| !is_flat(selector));
            index.inspect(|&index| stood_for[index] = selector).map_or(selector, |index| STAND_INS[index])
        });
        let selectors = stood_for.iter().rfold(0, |bits, &selector| (bits | u64::from(selector)) << 16);
        Self { bits: Self::INITIAL.bits | selectors }.with_on_host(on_host)
    }

    fn stood_for(self) -> [u16; 3] {
        [16, 32, 48].map(|place| (self.bits >> place) as u16)
    }
}

/// Whether a selector is null, or names one of the host's segments, which all start at zero.
pub fn is_flat(selector: u16) -> bool {
    matches!(selector & !3, 0 | 0x20 | 0x28 | 0x30)
}
