//! Call sites that trap often become jumps into the kernel.
//!
//! `syscall` takes two bytes and a jump five, so the jump's last three are whatever follows the site. Those stay
//! as they are, and decide to within 256 bytes where the jump leads. If the program has mapped nothing there, a
//! *trampoline* is put there. So only the `syscall` instruction itself changes, and nothing has to be decoded:
//! a thread may be anywhere, and code may jump anywhere.
//!
//! A 32-bit program's `int 0x80` is as long, and is patched in the same way.
//!
//! Patches are overlays in one host process. No object holds them, and no saved register points at one.

use std::collections::BTreeMap;
use std::mem::offset_of;
use std::ops::Range;

use abi::{GuestAddr, PAGE_SIZE, Protection, Registers, Signal, USER_BOTTOM, USER_TOP};
use kernel::{Backing, Processor as _, SpaceId, Tid};
use platform::{ProcessId, Stop, executable_base};
use rustc_hash::FxHashMap;

use crate::carrier::{ABOVE_GS_BASE, Carrier};
use crate::host::Host;
use crate::protocol::{Message, Writes};
use crate::world::World;

const SYSCALL: [u8; 2] = [0x0f, 0x05];
const INT_0X80: [u8; 2] = [0xcd, 0x80];
const JUMP: u8 = 0xe9;
const JUMP_LENGTH: u64 = 5;
const TRAMPOLINE_LENGTH: u64 = 73;
/// By then, traps have cost as much as the patch will.
const TRAPS_BEFORE_PATCH: u32 = 64;
const MAX_COUNTED: usize = 4096;
const MAX_PATCHES: usize = 256;

/// Those of one host process.
#[derive(Default)]
pub(crate) struct Patches {
    /// How often each site has trapped.
    traps: FxHashMap<u64, u32>,
    /// The pages that had patches before a restore, in order. A site there is patched at its first trap.
    expected: Vec<u64>,
    /// The site of each trampoline.
    sites: BTreeMap<u64, u64>,
    /// The program uses the gs base, takes single steps, or has threads that share an fs base.
    is_off: bool,
}

impl Patches {
    pub fn expected_in(pages: Vec<u64>) -> Self {
        Self { expected: pages, ..Self::default() }
    }

    fn site_of(&self, address: u64) -> Option<u64> {
        let (trampoline, site) = self.sites.range(..=address).next_back()?;
        (address < trampoline + TRAMPOLINE_LENGTH).then_some(*site)
    }

    /// Those that have overlays.
    fn pages(&self) -> impl Iterator<Item = u64> {
        self.sites.iter().flat_map(|(trampoline, site)| [page_of(*trampoline), page_of(*site)])
    }

    fn has_room_at(&self, address: u64) -> bool {
        let near = address.saturating_sub(TRAMPOLINE_LENGTH - 1)..address + TRAMPOLINE_LENGTH;
        page_of(address) == page_of(address + TRAMPOLINE_LENGTH - 1)
            && self.sites.range(near).next().is_none()
    }

    /// A page of trampolines, with `int3` between them.
    fn trampolines_in(&self, process: ProcessId, page: u64, is_i386: bool) -> Vec<u8> {
        let mut bytes = vec![0xcc; PAGE_SIZE as usize];
        for (&address, &site) in self.sites.range(page..page + PAGE_SIZE) {
            let code = match is_i386 {
                true => crate::i386::trampoline(address, site + INT_0X80.len() as u64),
                false => trampoline(process, address, site),
            };
            bytes[(address - page) as usize..][..code.len()].copy_from_slice(&code);
        }
        bytes
    }
}

fn page_of(address: u64) -> u64 {
    GuestAddr(address).page_floor().0
}

/// It changes only rcx and r11, as `syscall` would too, so a thread that is stopped in it can go back to the site.
/// The program may have set the gs base itself. So that is checked, in a way that keeps the flags: it must lead to
/// a carrier, and to the one that runs this thread.
fn trampoline(process: ProcessId, address: u64, site: u64) -> Vec<u8> {
    const AFTER_RETURN_ADDRESS: u64 = 65;
    const CALL_ENTRY: u32 = (ABOVE_GS_BASE + offset_of!(Carrier, call_entry)) as u32;
    const THREAD_MARK: u32 = (ABOVE_GS_BASE + offset_of!(Carrier, thread_mark)) as u32;
    let our_half = ((executable_base() >> 32) as u32).swap_bytes();
    let back = (site + SYSCALL.len() as u64).wrapping_sub(address + AFTER_RETURN_ADDRESS) as u32;
    let to_zero = 1 + u32::from(process.0);
    let instructions: [(&[u8], Option<u32>); 17] = [
        (&[0xf3, 0x48, 0x0f, 0xae, 0xc9], None),              // rdgsbase rcx
        (&[0x48, 0x0f, 0xc9], None),                          // bswap rcx
        (&[0x8d, 0x89], Some(our_half.wrapping_neg())),       // lea ecx, [rcx - our_half]
        (&[0xe3, 0x02], None),                                // jrcxz, over the next
        (&[0x0f, 0x0b], None),                                // ud2
        (&[0x65, 0x4c, 0x8b, 0x1c, 0x25], Some(THREAD_MARK)), // mov r11, gs:[thread_mark]
        (&[0x8c, 0xc1], None),                                // mov ecx, es
        (&[0x0f, 0xc9], None),                                // bswap ecx
        (&[0x66, 0x8c, 0xd9], None),                          // mov cx, ds
        (&[0x48, 0x0f, 0xc9], None),                          // bswap rcx
        (&[0x4d, 0x8d, 0x1c, 0x0b], None),                    // lea r11, [r11 + rcx]
        (&[0xf3, 0x48, 0x0f, 0xae, 0xc1], None),              // rdfsbase rcx
        (&[0x4a, 0x8d, 0x8c, 0x19], Some(to_zero)),           // lea rcx, [rcx + r11 + to_zero]
        (&[0xe3, 0x02], None),                                // jrcxz, over the next
        (&[0x0f, 0x0b], None),                                // ud2
        (&[0x48, 0x8d, 0x0d], Some(back)),                    // lea rcx, [rip + back]
        (&[0x65, 0xff, 0x24, 0x25], Some(CALL_ENTRY)),        // jmp gs:[call_entry]
    ];
    let bytes = instructions.into_iter().flat_map(|(code, operand)| {
        code.iter().copied().chain(operand.into_iter().flat_map(u32::to_le_bytes))
    });
    bytes.collect()
}

impl World {
    /// Notes a call that came by a trap, and patches its site if that happens often.
    pub fn count_trap(&mut self, space: SpaceId, registers: &Registers) {
        let (site, is_wanted) = (registers.rip.wrapping_sub(SYSCALL.len() as u64), self.host.patches_calls);
        let patches = self.host.own_patches();
        // Unwinders know a signal frame by the code that returns from it.
        if !is_wanted || patches.is_off || registers.returns_from_handler() || takes_our_gs_base(registers) {
            return;
        }
        if patches.traps.len() == MAX_COUNTED {
            patches.traps.clear();
        }
        let head_start =
            || patches.expected.binary_search(&page_of(site)).map_or(0, |_| TRAPS_BEFORE_PATCH - 1);
        let traps = patches.traps.entry(site).or_insert_with(head_start);
        *traps = traps.saturating_add(1);
        if *traps == TRAPS_BEFORE_PATCH && patches.sites.len() < MAX_PATCHES {
            self.patch(space, site, registers.is_i386());
        }
    }

    /// Call as a thread's turn begins. Threads that run with one fs base would pass for each other in a trampoline.
    pub fn end_patching_for_twins(&mut self, tid: Tid) {
        let Self { kernel, host, .. } = self;
        let (space, fs_base) = (kernel.space_of(tid), kernel.registers(tid).fs_base);
        let has_twin = |host: &Host| {
            host.scheduler
                .others()
                .any(|(_, other, its)| its == space && kernel.registers(other).fs_base == fs_base)
        };
        if !host.own_patches().is_off && has_twin(host) && !kernel.registers(tid).is_i386() {
            host.end_patching();
        }
    }

    fn patch(&mut self, space: SpaceId, site: u64, is_i386: bool) -> Option<()> {
        let (instruction, top, all_addresses) =
            if is_i386 { (INT_0X80, abi::i386::TOP, u32::MAX.into()) } else { (SYSCALL, USER_TOP, u64::MAX) };
        let mapping = self.kernel.mapping_at(space, GuestAddr(site))?;
        let is_fixed = matches!(mapping.backing, Backing::Blob(_))
            && mapping.protection.contains(Protection::EXECUTE)
            && !self.kernel.is_writable(space, GuestAddr(site));
        let (page, mut code) = (page_of(site), vec![0; PAGE_SIZE as usize]);
        (is_fixed && self.host.load(space, GuestAddr(page), &mut code)).then_some(())?;
        let jump: &mut [u8; JUMP_LENGTH as usize] = code[(site - page) as usize..].first_chunk_mut()?;
        (jump[..2] == instruction).then_some(())?;

        let distance = |low: u8| i32::from_le_bytes([low, jump[2], jump[3], jump[4]]);
        let target = |low: u8| (site + JUMP_LENGTH).wrapping_add_signed(distance(low).into()) & all_addresses;
        let process = self.host.scheduler.own_carrier().process();
        let patches = self.host.own_patches();
        // One jump's distance must not be made of another's bytes.
        patches.sites.values().all(|other| other.abs_diff(site) >= JUMP_LENGTH).then_some(())?;
        let low = (0..=u8::MAX).find(|&low| {
            let address = GuestAddr(target(low));
            // The way back must fit in 32 bits too.
            distance(low).unsigned_abs() < i32::MAX as u32 - PAGE_SIZE as u32
                && (USER_BOTTOM..top - PAGE_SIZE).contains(&address)
                && !self.kernel.is_mapped(space, address)
                && patches.has_room_at(address.0)
        })?;
        let trampoline = target(low);
        patches.sites.insert(trampoline, site);
        let trampolines = patches.trampolines_in(process, page_of(trampoline), is_i386);
        jump[..2].copy_from_slice(&[JUMP, low]);
        self.host.tell_before_running(&Message::Overlay(space, page_of(trampoline), &trampolines));
        self.host.tell_before_running(&Message::Overlay(space, page, &code));
        Some(())
    }
}

impl Host {
    fn own_patches(&mut self) -> &mut Patches {
        &mut self.processes.get_mut(self.scheduler.own_carrier().process()).patches
    }

    pub fn has_patches(&mut self) -> bool {
        !self.own_patches().sites.is_empty()
    }

    /// Takes a thread that has stopped in a trampoline back to its site, and ends patching if the program can't have it.
    pub fn leave_trampoline(&mut self, carrier: &Carrier) {
        let (stop, has_gs_base) = (carrier.stop(), takes_our_gs_base(&carrier.registers.get()));
        // A thread that was running when the first patch was made has yet to get its gs base.
        let is_stuck = rewind(self.own_patches(), carrier)
            && matches!(stop, Stop::Fault(fault) if fault.signal != Signal::SIGILL.number());
        if is_stuck || has_gs_base && !self.own_patches().is_off {
            self.end_patching();
        }
    }

    fn end_patching(&mut self) {
        if let Some(space) = self.scheduler.own_space() {
            self.unpatch(space, 0..USER_TOP.0);
            self.own_patches().is_off = true;
        }
    }

    /// Removes all of a space's patches, if any has a part in the range.
    pub fn unpatch(&mut self, space: SpaceId, range: Range<u64>) {
        let Some(&process) = self.processes.of_space.get(&space) else { return };
        let patches = &mut self.processes.get_mut(process).patches;
        if !patches.pages().any(|page| range.contains(&page)) {
            return;
        }
        let patches = std::mem::take(patches);
        for carrier in self.halt(|_, other| other == space) {
            rewind(&patches, carrier);
        }
        patches.pages().for_each(|page| {
            self.tell_before_running(&Message::Unmap(space, page..page + PAGE_SIZE, Writes::Kept))
        });
    }
}

/// Only a 64-bit thread's trampolines need it.
fn takes_our_gs_base(registers: &Registers) -> bool {
    registers.gs_base != 0 && !registers.is_i386()
}

/// Says whether the carrier's thread was in a trampoline.
fn rewind(patches: &Patches, carrier: &Carrier) -> bool {
    let registers = carrier.registers.get();
    let Some(rip) = patches.site_of(registers.rip) else { return false };
    let rcx = if registers.is_i386() { registers.rcx } else { 0 };
    carrier.registers.set(Registers { rip, rcx, ..registers });
    carrier.set_stop(Stop::Kicked);
    true
}
