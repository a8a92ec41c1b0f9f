//! The segments by which 32-bit threads find their own data.
//!
//! The host is told of none of them. So loading one into fs or gs faults, and the kernel carries that out: it notes
//! the selector and its base in the thread's registers. A segment's limit and rights are kept, and not enforced.

use std::ops::Range;

use abi::{Errno, GuestAddr, Registers, i386};
use serde::{Deserialize, Serialize};
use state::Table;

use super::Tid;
use crate::Kernel;
use crate::call::{Call, require};
use crate::memory::SpaceId;

/// The entries of the global table that each thread has to itself.
const THREADS_ENTRIES: Range<u32> = 12..15;
const LOCAL_ENTRIES: u32 = 8192;
/// In a selector, it names the local table.
const IS_LOCAL: u16 = 4;

// A descriptor's flags.
const HAS_32_BITS: u32 = 1;
const IS_CODE: u32 = 1 << 2;
const IS_READ_ONLY: u32 = 1 << 3;
const IS_ABSENT: u32 = 1 << 5;
const ALL_FLAGS: u32 = (1 << 7) - 1;
const OF_UNUSED_ENTRY: u32 = IS_READ_ONLY | IS_ABSENT;

abi::user_struct! {
    /// `struct user_desc`.
    #[derive(Serialize, Deserialize)]
    pub(crate) struct SegmentDescriptor {
        pub entry: u32,
        base: u32,
        limit: u32,
        flags: u32,
    }
}

abi::on_i386! { SegmentDescriptor; }

state::saved! {
    #[derive(Default)]
    pub(crate) struct SegmentTables {
        of_threads: Table<(Tid, i32), SegmentDescriptor, 94>,
        /// The bases of the segments in each space's local table.
        local: Table<(SpaceId, u16), u32, 95>,
    }
}

impl SegmentDescriptor {
    fn clears(&self) -> bool {
        self.base == 0 && self.limit == 0 && matches!(self.flags & ALL_FLAGS, 0 | OF_UNUSED_ENTRY)
    }

    fn is_plain_data(&self) -> bool {
        self.flags & (HAS_32_BITS | IS_CODE | IS_ABSENT) == HAS_32_BITS
    }

    /// Checks that a thread may have it.
    pub fn for_thread(self) -> Result<Self, Errno> {
        require(
            THREADS_ENTRIES.contains(&self.entry) && (self.clears() || self.is_plain_data()),
            Errno::EINVAL,
        )?;
        Ok(Self { flags: self.flags & ALL_FLAGS, ..self })
    }
}

impl SegmentTables {
    pub fn free_entry(&self, tid: Tid) -> Result<u32, Errno> {
        let is_free = |&entry: &u32| !self.of_threads.contains_key(&(tid, entry as i32));
        THREADS_ENTRIES.into_iter().find(is_free).ok_or(Errno::ESRCH)
    }

    pub fn of_thread(&self, tid: Tid, entry: u32) -> Result<SegmentDescriptor, Errno> {
        let unused = SegmentDescriptor { entry, flags: OF_UNUSED_ENTRY, ..SegmentDescriptor::default() };
        self.of_threads.get(&(tid, entry as i32)).copied().unwrap_or(unused).for_thread()
    }

    pub fn all_of_thread(&self, tid: Tid) -> Vec<SegmentDescriptor> {
        THREADS_ENTRIES.filter_map(|entry| self.of_thread(tid, entry).ok()).collect()
    }

    /// Gives a new thread its parent's segments, and its space too, if that is new.
    pub(super) fn inherit(&mut self, (parent, old): (Tid, SpaceId), (child, new): (Tid, SpaceId)) {
        for entry in THREADS_ENTRIES {
            if let Some(&descriptor) = self.of_threads.get(&(parent, entry as i32)) {
                self.of_threads.insert((child, entry as i32), descriptor);
            }
        }
        if old != new {
            let local = self.local.range((old, 0)..=(old, u16::MAX));
            for (entry, base) in Vec::from_iter(local.map(|(&(_, entry), &base)| (entry, base))) {
                self.local.insert((new, entry), base);
            }
        }
    }

    pub(super) fn forget_thread(&mut self, tid: Tid) {
        self.of_threads.remove_range((tid, 0)..=(tid, i32::MAX));
    }

    pub fn forget_space(&mut self, space: SpaceId) {
        self.local.remove_range((space, 0)..=(space, u16::MAX));
    }
}

impl Kernel {
    /// The descriptor has been [checked](SegmentDescriptor::for_thread).
    pub(crate) fn set_thread_segment(&mut self, tid: Tid, descriptor: SegmentDescriptor) {
        let (table, key) = (&mut self.tasks.segments.of_threads, (tid, descriptor.entry as i32));
        match descriptor.clears() {
            true => table.remove(&key),
            false => table.insert(key, descriptor),
        };
        self.set_selectors(tid, self.tasks.registers[tid].segments.fs_and_gs());
    }

    /// Loads a thread's fs and gs. A selector that names nothing becomes null.
    pub(crate) fn set_selectors(&mut self, tid: Tid, fs_and_gs: [u16; 2]) {
        let fs_and_gs = fs_and_gs.map(|selector| self.registers(tid).segments.meaning(selector));
        let [fs, gs] =
            fs_and_gs.map(|selector| self.base_of(tid, selector).map_or((0, 0), |base| (selector, base)));
        let registers = &mut self.tasks.registers[tid];
        registers.segments = registers.segments.with([fs.0, gs.0]);
        (registers.fs_base, registers.gs_base) = (fs.1.into(), gs.1.into());
    }

    fn base_of(&self, tid: Tid, selector: u16) -> Option<u32> {
        let (tables, entry) = (&self.tasks.segments, selector >> 3);
        match selector & IS_LOCAL {
            _ if i386::is_flat(selector) => Some(0),
            0 => tables.of_threads.get(&(tid, entry.into())).map(|descriptor| descriptor.base),
            _ => tables.local.get(&(self.space_of(tid), entry)).copied(),
        }
    }
}

impl Call<'_> {
    /// C libraries read the entry's number from gs, and so name that of the stand-ins.
    pub fn read_thread_segment(&mut self, from: GuestAddr) -> Result<SegmentDescriptor, Errno> {
        let mut descriptor: SegmentDescriptor = self.read(from.cast())?;
        if descriptor.entry == u32::from(i386::STAND_INS[0] >> 3) {
            let [fs, gs] = self.kernel.registers(self.tid).segments.fs_and_gs();
            descriptor.entry = u32::from(if i386::is_flat(gs) { fs } else { gs }) >> 3;
        }
        Ok(descriptor)
    }

    /// Threads that have the entry loaded already, other than the caller, keep its old base.
    pub fn set_local_segment(&mut self, descriptor: SegmentDescriptor) -> Result<(), Errno> {
        require(descriptor.entry < LOCAL_ENTRIES, Errno::EINVAL)?;
        let key = (self.space, descriptor.entry as u16);
        if descriptor.base == 0 && descriptor.limit == 0 || descriptor.flags & IS_ABSENT != 0 {
            self.kernel.tasks.segments.local.remove(&key);
        } else if descriptor.is_plain_data() {
            self.require_memory(Errno::ENOMEM)?;
            self.kernel.tasks.segments.local.insert(key, descriptor.base);
        } else {
            self.kernel.tasks.note_unsupported("modify_ldt for code or 16-bit data".into());
            return Err(Errno::EINVAL);
        }
        self.kernel.set_selectors(self.tid, self.kernel.registers(self.tid).segments.fs_and_gs());
        Ok(())
    }

    /// Carries out the instruction at which a 32-bit thread has faulted, if that loads one of its segments.
    pub fn load_segment(&mut self) -> Option<()> {
        const OPERAND_SIZE: u8 = 0x66;
        let registers = Some(*self.kernel.registers(self.tid)).filter(Registers::is_i386)?;
        let (mut next, mut popped) = (registers.rip as u32, 0);
        let first: u8 = self.fetch(&mut next)?;
        let opcode = if first == OPERAND_SIZE { self.fetch(&mut next)? } else { first };
        let (place, selector): (u8, u16) = match (opcode, self.fetch(&mut next)?) {
            // mov fs, operand; mov gs, operand
            (0x8e, form @ 0xe0..0xf0_u8) => (form, numbered(&registers, form) as u16),
            (0x8e, form) if form & 0x30 == 0x20 => {
                let mut address = self.operand_address(&registers, form, &mut next)?;
                (form, self.fetch(&mut address)?)
            }
            // pop fs; pop gs
            (0x0f, which @ (0xa1 | 0xa9)) => {
                popped = if first == OPERAND_SIZE { 2 } else { 4 };
                (which, self.fetch(&mut (registers.rsp as u32))?)
            }
            _ => return None,
        };
        self.kernel.base_of(self.tid, selector)?;
        let mut selectors = registers.segments.fs_and_gs();
        selectors[usize::from(place >> 3 & 1)] = selector;
        let rsp = (registers.rsp as u32).wrapping_add(popped).into();
        *self.registers_mut() = Registers { rip: next.into(), rsp, ..registers };
        self.kernel.set_selectors(self.tid, selectors);
        Some(())
    }

    fn fetch<T: abi::UserData>(&mut self, next: &mut u32) -> Option<T> {
        let at = std::mem::replace(next, next.wrapping_add(size_of::<T>() as u32));
        self.read(GuestAddr(at.into()).cast()).ok()
    }

    /// Where an operand in memory is, from its ModR/M byte and what follows that.
    fn operand_address(&mut self, registers: &Registers, form: u8, next: &mut u32) -> Option<u32> {
        const ESP: u8 = 4;
        const EBP: u8 = 5;
        let (mut base, mut scaled) = (form & 7, 0);
        if base == ESP {
            let parts: u8 = self.fetch(next)?;
            base = parts & 7;
            if parts >> 3 & 7 != ESP {
                scaled = numbered(registers, parts >> 3) << (parts >> 6);
            }
        }
        let start = match form >> 6 {
            0 if base == EBP => self.fetch(next)?,
            0 => numbered(registers, base),
            1 => numbered(registers, base).wrapping_add(self.fetch::<u8>(next)? as i8 as u32),
            _ => numbered(registers, base).wrapping_add(self.fetch(next)?),
        };
        Some(start.wrapping_add(scaled))
    }
}

/// The register that the lowest three bits name in an instruction.
fn numbered(registers: &Registers, bits: u8) -> u32 {
    let &Registers { rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, .. } = registers;
    [rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi][usize::from(bits & 7)] as u32
}
