//! The segments by which 32-bit threads find their own data.
//!
//! The host has those of a thread's three entries in the global table for as long as the thread runs. It has no local
//! table, so loading a selector of that faults. The kernel then copies the segment to one of the thread's free entries,
//! and loads that **stand-in**. The thread can read it and load it again, so it never gets another meaning.
//! It has the same in all of a space's threads, until they have loaded more segments than there are free entries.

use abi::i386::{self, SegmentDescriptor, Segments, THREADS_ENTRIES, ThreadsSegments};
use abi::{Errno, GuestAddr, Registers};
use state::Table;

use super::Tid;
use crate::Kernel;
use crate::call::{Call, require};
use crate::memory::SpaceId;

const LOCAL_ENTRIES: u32 = 8192;
/// In a selector, it names the local table.
const IS_LOCAL: u16 = 4;
const USERS_PRIVILEGE: u16 = 3;
/// A stand-in's descriptor names its entry of the local table, plus this.
const STANDS_IN: u32 = 1 << 16;
const TOO_MANY: &str = "more than three segments in one thread";

state::saved! {
    #[derive(Default)]
    pub(crate) struct SegmentTables {
        of_threads: Table<(Tid, i32), SegmentDescriptor, 94>,
        local: Table<(SpaceId, u16), SegmentDescriptor, 95>,
        /// For each of the three entries, the local one for which it first stood in, in any thread of a space.
        meanings: Table<(SpaceId, i32), u16, 242>,
    }
}

impl SegmentTables {
    /// The entries that a thread uses, stand-ins too.
    fn in_use(&self, tid: Tid) -> impl Iterator<Item = (u32, SegmentDescriptor)> {
        self.of_threads.range((tid, 0)..=(tid, i32::MAX)).map(|(&(_, entry), &it)| (entry as u32, it))
    }

    fn free_entries(&self, tid: Tid) -> impl DoubleEndedIterator<Item = u32> {
        THREADS_ENTRIES.filter(move |&entry| !self.of_threads.contains_key(&(tid, entry as i32)))
    }

    pub fn free_entry(&self, tid: Tid) -> Result<u32, Errno> {
        self.free_entries(tid).next().ok_or(Errno::ESRCH)
    }

    /// The entry of the local table for which one of a thread's stands in.
    fn stood_for(&self, tid: Tid, entry: u32) -> Option<u32> {
        self.of_threads.get(&(tid, entry as i32))?.entry.checked_sub(STANDS_IN)
    }

    /// A free entry of the thread's for a new stand-in, and whether it means nothing else in the space.
    fn entry_for(&self, tid: Tid, (space, local): (SpaceId, u16)) -> Option<(u32, bool)> {
        let free = || self.free_entries(tid).rev();
        let meaning = |it| free().find(|&entry| self.meanings.get(&(space, entry as i32)).copied() == it);
        let own = meaning(Some(local)).or_else(|| meaning(None));
        Some((own.or_else(|| free().next())?, own.is_some()))
    }

    /// A local selector, or the one that another thread's stand-in means.
    fn as_local(&self, (tid, space): (Tid, SpaceId), selector: u16) -> Option<u16> {
        if selector & IS_LOCAL != 0 {
            return Some(selector);
        }
        let entry = self.free_entries(tid).find(|&entry| entry == u32::from(selector >> 3))?;
        Some(self.meanings.get(&(space, entry as i32))? << 3 | IS_LOCAL | selector & USERS_PRIVILEGE)
    }

    /// As the program has set it.
    pub fn of_thread(&self, tid: Tid, entry: u32) -> Result<SegmentDescriptor, Errno> {
        require(THREADS_ENTRIES.contains(&entry), Errno::EINVAL)?;
        let unused =
            SegmentDescriptor { entry, flags: SegmentDescriptor::OF_UNUSED_ENTRY, ..Default::default() };
        Ok(self
            .of_threads
            .get(&(tid, entry as i32))
            .copied()
            .filter(|it| it.entry == entry)
            .unwrap_or(unused))
    }

    pub fn all_of_thread(&self, tid: Tid) -> Vec<SegmentDescriptor> {
        THREADS_ENTRIES.filter_map(|entry| self.of_thread(tid, entry).ok()).collect()
    }

    /// Gives a new thread its parent's segments, and its space too, if that is new.
    ///
    /// In the same space it gets only the stand-ins that are `loaded`: with LinuxThreads, each generation adds one.
    pub(super) fn inherit(
        &mut self,
        (parent, old): (Tid, SpaceId),
        (child, new): (Tid, SpaceId),
        loaded: Segments,
    ) {
        for (entry, descriptor) in Vec::from_iter(self.in_use(parent)) {
            let is_loaded = loaded.selectors().iter().any(|&selector| u32::from(selector >> 3) == entry);
            if descriptor.entry == entry || is_loaded || old != new {
                self.of_threads.insert((child, entry as i32), descriptor);
            }
        }
        if old != new {
            for descriptor in Vec::from_iter(self.local.range((old, 0)..=(old, u16::MAX)).map(|(_, &it)| it))
            {
                self.local.insert((new, descriptor.entry as u16), descriptor);
            }
            let meanings = self.meanings.range((old, 0)..=(old, i32::MAX));
            for (entry, local) in Vec::from_iter(meanings.map(|(&(_, entry), &local)| (entry, local))) {
                self.meanings.insert((new, entry), local);
            }
        }
    }

    /// Brings a stand-in up to date. One whose segment is gone can't be loaded, and keeps its entry.
    fn copy_to_stand_in(&mut self, (space, local): (SpaceId, u16), (tid, entry): (Tid, u32)) {
        let descriptor = self.local.get(&(space, local)).copied().unwrap_or_default();
        let stand_in = SegmentDescriptor { entry: STANDS_IN + u32::from(local), ..descriptor };
        self.of_threads.insert((tid, entry as i32), stand_in);
    }

    pub(super) fn forget_thread(&mut self, tid: Tid) {
        self.of_threads.remove_range((tid, 0)..=(tid, i32::MAX));
    }

    pub fn forget_space(&mut self, space: SpaceId) {
        self.local.remove_range((space, 0)..=(space, u16::MAX));
        self.meanings.remove_range((space, 0)..=(space, i32::MAX));
    }
}

impl Kernel {
    /// What the host must have while a 32-bit thread runs. A selector that names none of it is then null.
    pub fn segments_of(&self, tid: Tid) -> ThreadsSegments {
        let mut all = ThreadsSegments::default();
        for (entry, descriptor) in self.tasks.segments.in_use(tid).filter(|(_, it)| it.is_plain_data()) {
            all[(entry - THREADS_ENTRIES.start) as usize] = SegmentDescriptor { entry, ..descriptor };
        }
        all
    }

    /// The descriptor has been [checked](Call::check_thread_segment).
    pub(crate) fn set_thread_segment(&mut self, tid: Tid, descriptor: SegmentDescriptor) {
        let (table, key) = (&mut self.tasks.segments.of_threads, (tid, descriptor.entry as i32));
        match descriptor.clears() {
            true => table.remove(&key),
            false => table.insert(key, descriptor),
        };
    }

    /// A thread's [selectors](Segments::selectors) as its program knows them.
    pub(crate) fn programs_selectors(&self, tid: Tid, segments: Segments) -> [u16; 5] {
        segments.selectors().map(|selector| {
            let local = self.tasks.segments.stood_for(tid, (selector >> 3).into());
            local.map_or(selector, |entry| (entry as u16) << 3 | IS_LOCAL | selector & USERS_PRIVILEGE)
        })
    }

    /// Loads what a signal's frame has. As on Linux, a selector that names nothing becomes null.
    pub(crate) fn restore_selectors(&mut self, tid: Tid, selectors: [u16; 5]) {
        let selectors = selectors.map(|selector| match selector {
            0..=USERS_PRIVILEGE => selector,
            _ => self.hosts_selector(tid, selector | USERS_PRIVILEGE).unwrap_or(0),
        });
        self.tasks.registers[tid].segments = Segments::of(selectors);
    }

    /// The selector itself, or its stand-in, which is made if need be.
    fn hosts_selector(&mut self, tid: Tid, selector: u16) -> Option<u16> {
        if selector & IS_LOCAL == 0 {
            return (u32::from(selector >> 3) < THREADS_ENTRIES.end).then_some(selector);
        }
        let local = (self.space_of(tid), selector >> 3);
        let tables = &mut self.tasks.segments;
        tables.local.get(&local)?;
        let old =
            THREADS_ENTRIES.into_iter().find(|&entry| tables.stood_for(tid, entry) == Some(local.1.into()));
        let Some((entry, is_exact)) = old.map(|it| (it, true)).or_else(|| tables.entry_for(tid, local))
        else {
            self.tasks.note_unsupported(TOO_MANY.into());
            return None;
        };
        tables.copy_to_stand_in(local, (tid, entry));
        if !tables.meanings.contains_key(&(local.0, entry as i32)) {
            tables.meanings.insert((local.0, entry as i32), local.1);
        }
        if !is_exact && self.tasks.threads_of(self.tasks.threads[tid].pid).nth(1).is_some() {
            self.tasks.note_unsupported(
                "modify_ldt with threads and many segments (they can't pass on selectors that they have read)".into(),
            );
        }
        Some((entry as u16) << 3 | selector & USERS_PRIVILEGE)
    }
}

impl Call<'_> {
    /// Checks that the thread, or a child of it, may have this.
    pub fn check_thread_segment(&mut self, it: SegmentDescriptor) -> Result<SegmentDescriptor, Errno> {
        require(THREADS_ENTRIES.contains(&it.entry) && (it.clears() || it.is_plain_data()), Errno::EINVAL)?;
        if self.kernel.tasks.segments.stood_for(self.tid, it.entry).is_some() {
            self.kernel.tasks.note_unsupported(TOO_MANY.into());
            return Err(Errno::EINVAL);
        }
        Ok(SegmentDescriptor { flags: it.flags & SegmentDescriptor::ALL_FLAGS, ..it })
    }

    pub fn set_local_segment(&mut self, descriptor: SegmentDescriptor) -> Result<(), Errno> {
        let SegmentDescriptor { entry, base, limit, flags } = descriptor;
        require(entry < LOCAL_ENTRIES, Errno::EINVAL)?;
        let key = (self.space, entry as u16);
        if base == 0 && limit == 0 || flags & SegmentDescriptor::IS_ABSENT != 0 {
            self.kernel.tasks.segments.local.remove(&key);
        } else if descriptor.is_plain_data() {
            self.require_memory(Errno::ENOMEM)?;
            let flags = flags & SegmentDescriptor::ALL_FLAGS;
            self.kernel.tasks.segments.local.insert(key, SegmentDescriptor { flags, ..descriptor });
        } else {
            self.kernel.tasks.note_unsupported("modify_ldt for code or 16-bit data".into());
            return Err(Errno::EINVAL);
        }
        let stand_ins = (self.kernel.tasks.segments.of_threads.iter()).filter(|&(&(tid, _), it)| {
            it.entry == STANDS_IN + entry && self.kernel.space_of(tid) == self.space
        });
        for (tid, entry) in Vec::from_iter(stand_ins.map(|(&key, _)| key)) {
            self.kernel.tasks.segments.copy_to_stand_in(key, (tid, entry as u32));
            // It must not load the old segment once this call has returned.
            self.host.halt_thread(tid);
        }
        Ok(())
    }

    /// Carries out the instruction at which a 32-bit thread has faulted, if that loads a local segment into fs or gs.
    pub fn load_segment(&mut self) -> Option<()> {
        const OPERAND_SIZE: u8 = 0x66;
        let registers = Some(*self.kernel.registers(self.tid)).filter(Registers::is_i386)?;
        let [ds, es, fs, gs, ss] = registers.segments.selectors();
        let is_flat = [ds, ss] == [i386::DATA_SEGMENT; 2];
        let (mut next, mut popped) = (registers.rip as u32, 0);
        let first: u8 = self.fetch(&mut next)?;
        let opcode = if first == OPERAND_SIZE { self.fetch(&mut next)? } else { first };
        let (place, selector): (u8, u16) = match (opcode, self.fetch(&mut next)?) {
            // mov fs, operand; mov gs, operand
            (0x8e, form @ 0xe0..0xf0_u8) => (form, numbered(&registers, form) as u16),
            (0x8e, form) if form & 0x30 == 0x20 && is_flat => {
                let mut address = self.operand_address(&registers, form, &mut next)?;
                (form, self.fetch(&mut address)?)
            }
            // pop fs; pop gs
            (0x0f, which @ (0xa1 | 0xa9)) if is_flat => {
                popped = if first == OPERAND_SIZE { 2 } else { 4 };
                (which, self.fetch(&mut (registers.rsp as u32))?)
            }
            _ => return None,
        };
        let local = self.kernel.tasks.segments.as_local((self.tid, self.space), selector)?;
        let stand_in = self.kernel.hosts_selector(self.tid, local)?;
        let [fs, gs] = if place >> 3 & 1 == 0 { [stand_in, gs] } else { [fs, stand_in] };
        let (rsp, segments) =
            ((registers.rsp as u32).wrapping_add(popped).into(), Segments::of([ds, es, fs, gs, ss]));
        *self.registers_mut() = Registers { rip: next.into(), rsp, segments, ..registers };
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
