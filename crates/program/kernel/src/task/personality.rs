//! personality(2): a process's wishes to see an older or a smaller machine. Children and new programs keep them.

use abi::Protection;

use crate::call::Call;

bitflags::bitflags! {
    #[derive(Clone, Copy)]
    pub(crate) struct Personality: u32 {
        const MACHINE_OF_32_BITS = 0x8;
        const RELEASE_2_6 = 0x2_0000;
        const FIXED_LAYOUT = 0x4_0000;
        /// Only remembered: it is about the order in which mappings are placed, which no program is promised.
        const OLD_LAYOUT = 0x20_0000;
        const READ_IMPLIES_EXECUTE = 0x40_0000;
        /// These three mean nothing to Linux on x86-64 either.
        const ADDRESSES_OF_32_BITS = 0x80_0000;
        const SHORT_INODES = 0x100_0000;
        const WHOLE_SECONDS = 0x200_0000;
        /// For 32-bit programs.
        const THREE_GIGABYTES = 0x800_0000;
    }
}

impl Personality {
    /// What a set-user-ID program is not given.
    pub const UNSAFE: Self = Self::FIXED_LAYOUT.union(Self::OLD_LAYOUT).union(Self::READ_IMPLIES_EXECUTE);
}

impl Call<'_> {
    pub fn personality(&self) -> Personality {
        let others = self.kernel.tasks.personalities.get(&self.pid).copied().unwrap_or(0);
        let mut personality = Personality::from_bits_truncate(others);
        personality.set(Personality::FIXED_LAYOUT, self.process().has_fixed_layout);
        personality
    }

    pub fn set_personality(&mut self, personality: Personality) {
        self.process_mut().has_fixed_layout = personality.contains(Personality::FIXED_LAYOUT);
        match (personality - Personality::FIXED_LAYOUT).bits() {
            0 => self.kernel.tasks.personalities.remove(&self.pid),
            others => self.kernel.tasks.personalities.insert(self.pid, others),
        };
    }

    /// What memory gets for which the caller asks this.
    pub fn granted(&self, asked: Protection) -> Protection {
        let executes = self.personality().contains(Personality::READ_IMPLIES_EXECUTE);
        if executes && asked.contains(Protection::READ) { asked | Protection::EXECUTE } else { asked }
    }
}
