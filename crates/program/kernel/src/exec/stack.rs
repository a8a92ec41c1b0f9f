//! A new program's stack: its arguments, environment and auxiliary vector.

use abi::{Errno, GuestAddr, PAGE_SIZE, Protection, USER_TOP, i386};
use linux_raw_sys::auxvec::*;
use linux_raw_sys::general::RLIMIT_STACK;
use zerocopy::IntoBytes;

use super::Program;
use super::elf::Loaded;
use crate::call::{Call, require};
use crate::memory::Area;
use crate::task::Credentials;

/// A stack is mapped whole, and costs only what is touched. It grows only when its limit is raised.
const STACK_SIZES: std::ops::RangeInclusive<u64> = 256 << 10..=1 << 30;
/// Like `stack_guard_gap`.
const LEAST_GUARD: u64 = 1 << 20;
/// What a signal frame takes besides the floating-point state.
const SIGNAL_FRAME: u64 = 1024;
const TICKS_PER_SECOND: u64 = 100;
/// Where a 32-bit program is to make its system calls.
const AT_SYSINFO: u32 = 32;

/// A random multiple of 2 MiB: below 128 GiB, or 32 MiB if addresses end before [`USER_TOP`].
pub(super) fn random_slide(cx: &mut Call, top: GuestAddr) -> u64 {
    let mut slide = 0u16;
    if !cx.process().has_fixed_layout {
        cx.host.fill_random(slide.as_mut_bytes());
    }
    u64::from(if top < USER_TOP { slide % 16 } else { slide }) << 21
}

/// `top` is where the space's addresses are to end.
pub(super) fn create(cx: &mut Call, top: GuestAddr) -> Result<(), Errno> {
    let size = cx.limit(RLIMIT_STACK).clamp(*STACK_SIZES.start(), *STACK_SIZES.end());
    let top = top - (1 << 21) - random_slide(cx, top);
    let stack = (top - size).page_floor()..top;
    cx.kernel.memory.spaces[cx.space].stack = stack.clone();
    cx.map(Area::anonymous(stack, Protection::READ | Protection::WRITE))
}

/// Extends the caller's first stack to its limit, or as far towards that as there is room.
pub(crate) fn grow_stack(cx: &mut Call) -> Result<(), Errno> {
    let stack = cx.kernel.memory.spaces[cx.space].stack.clone();
    let wanted = (stack.end - cx.limit(RLIMIT_STACK).min(*STACK_SIZES.end())).page_floor();
    let in_the_way = cx.kernel.memory.parts(cx.space, &(wanted - LEAST_GUARD..stack.start)).pop();
    let start = in_the_way.map_or(wanted, |area| wanted.max(area.end + LEAST_GUARD));
    if let Some(&bottom) = cx.kernel.memory.area_at(cx.space, stack.start).filter(|_| start < stack.start) {
        cx.kernel.memory.spaces[cx.space].stack.start = start;
        cx.host.claim(cx.space, start..stack.start);
        cx.map(Area::anonymous(start..stack.start, bottom.protection))?;
    }
    Ok(())
}

/// Returns the stack pointer.
pub(super) fn fill(
    cx: &mut Call,
    program: &Program,
    name: &[u8],
    loaded: &Loaded,
    credentials: &Credentials,
) -> Result<GuestAddr, Errno> {
    let stack = cx.kernel.memory.spaces[cx.space].stack.clone();
    let mut top =
        Top { next: stack.end - 8, lowest: stack.end - ((stack.end - stack.start) / 4).max(128 << 10) };
    let name = top.push(cx, &[name, &[0]].concat())?;
    let (environment, environment_start) = top.push_strings(cx, &program.environment)?;
    let (arguments, arguments_start) = top.push_strings(cx, &program.arguments)?;
    let platform = top.push(cx, if loaded.is_i386 { b"i686\0" } else { b"x86_64\0" })?;
    let mut seed = [0; 16];
    cx.host.fill_random(&mut seed);
    let seed = top.push(cx, &seed)?;

    let machine = cx.host.machine();
    let vdso = match machine.vdso {
        _ if loaded.is_i386 => vec![(AT_SYSINFO, i386::CALL), (AT_SYSINFO_EHDR, i386::TOP.0)],
        GuestAddr(0) => Vec::new(),
        GuestAddr(vdso) => vec![(AT_SYSINFO_EHDR, vdso)],
    };
    let facts = vdso.into_iter().chain([
        (AT_MINSIGSTKSZ, machine.float_state_size as u64 + SIGNAL_FRAME),
        (AT_HWCAP, machine.capabilities[0]),
        (AT_HWCAP2, machine.capabilities[1]),
        (AT_PAGESZ, PAGE_SIZE),
        (AT_CLKTCK, TICKS_PER_SECOND),
        (AT_PHDR, loaded.headers.0),
        (AT_PHENT, loaded.header_size),
        (AT_PHNUM, loaded.header_count),
        (AT_BASE, loaded.linker_base.0),
        (AT_FLAGS, 0),
        (AT_ENTRY, loaded.entry.0),
        (AT_UID, credentials.user.real.into()),
        (AT_EUID, credentials.user.effective.into()),
        (AT_GID, credentials.group.real.into()),
        (AT_EGID, credentials.group.effective.into()),
        (AT_SECURE, credentials.is_borrowed().into()),
        (AT_RANDOM, seed.0),
        (AT_EXECFN, name.0),
        (AT_PLATFORM, platform.0),
        (AT_NULL, 0),
    ]);
    let facts: Vec<[u64; 2]> = facts.map(|(key, value)| [key.into(), value]).collect();

    let words =
        [&[arguments.len() as u64][..], &arguments, &[0], &environment, &[0], facts.as_flattened()].concat();
    let words = cx.kernel.memory.spaces[cx.space].words(&words);
    top.next = GuestAddr((top.next - words.len() as u64).0 & !15) + words.len() as u64;
    let pointer = top.push(cx, &words)?;

    let space = &mut cx.kernel.memory.spaces[cx.space];
    space.arguments = arguments_start..environment_start;
    space.environment = environment_start..name;
    space.auxiliary_vector = facts;
    Ok(pointer)
}

struct Top {
    next: GuestAddr,
    lowest: GuestAddr,
}

impl Top {
    fn push(&mut self, cx: &mut Call, bytes: &[u8]) -> Result<GuestAddr, Errno> {
        self.next = self.next - bytes.len() as u64;
        require(self.next >= self.lowest, Errno::E2BIG)?;
        cx.write_bytes(self.next, bytes)?;
        Ok(self.next)
    }

    /// Returns where each string is, and where they all start.
    fn push_strings(&mut self, cx: &mut Call, strings: &[Vec<u8>]) -> Result<(Vec<u64>, GuestAddr), Errno> {
        let block: Vec<u8> = strings.iter().flat_map(|string| string.iter().copied().chain([0])).collect();
        let start = self.push(cx, &block)?;
        let places = strings
            .iter()
            .scan(start.0, |next, string| Some(std::mem::replace(next, *next + string.len() as u64 + 1)));
        Ok((places.collect(), start))
    }
}
