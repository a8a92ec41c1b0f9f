//! A program's limits on its own calls.

use abi::{Errno, GuestAddr, UserPtr};

use super::calls;
use crate::call::{Call, Outcome, fail, require};
use crate::seccomp::{FilterId, Instruction, Mode, Program, action};
use crate::task::CapabilitySet;

calls![seccomp: "no listeners; nothing is logged; strict mode leaves rdtsc alone"];

const SET_STRICT: u32 = 0;
const SET_FILTER: u32 = 1;
const ASK_FOR_ACTION: u32 = 2;
const LONGEST_FILTER: usize = 4096;

bitflags::bitflags! {
    #[derive(Clone, Copy)]
    struct Flags: u32 {
        const ALL_THREADS = 0x1;
        const LOG = 0x2;
        const ALLOW_SPECULATION = 0x4;
        const NEW_LISTENER = 0x8;
        const NAME_NO_THREAD = 0x10;
    }
}

abi::user_struct! {
    /// `struct sock_fprog`.
    struct Source {
        length: u16,
        padding: u16,
        more_padding: u32,
        instructions: GuestAddr,
    }
}

abi::on_i386! {
    Source { same(length, padding), word(instructions) };
}

fn seccomp(cx: &mut Call, operation: u32, flags: u32, argument: GuestAddr) -> Outcome {
    cx.require_upgrade("seccomp", Errno::ENOSYS)?;
    match (operation, flags) {
        (SET_STRICT, 0) if argument.is_null() && cx.kernel.seccomp.mode_of(cx.tid).is_none() => {
            cx.kernel.seccomp.set_mode(cx.tid, Some(Mode::Strict));
            Ok(0)
        }
        (SET_FILTER, _) => add_filter(cx, Flags::from_bits(flags).ok_or(Errno::EINVAL)?, argument.cast()),
        (ASK_FOR_ACTION, 0) => {
            use action::*;
            let known = [KILL_PROCESS, KILL_THREAD, TRAP, ERRNO, TRACE, LOG, ALLOW];
            require(known.contains(&cx.read(argument.cast())?), Errno::EOPNOTSUPP)?;
            Ok(0)
        }
        _ => fail(Errno::EINVAL),
    }
}

/// For `PR_SET_SECCOMP`.
pub(super) fn set_mode(cx: &mut Call, mode: u64, filter: GuestAddr) -> Outcome {
    cx.require_upgrade("seccomp", Errno::EINVAL)?;
    match mode {
        1 => seccomp(cx, SET_STRICT, 0, GuestAddr(0)),
        2 => seccomp(cx, SET_FILTER, 0, filter),
        _ => fail(Errno::EINVAL),
    }
}

fn add_filter(cx: &mut Call, flags: Flags, source: UserPtr<Source>) -> Outcome {
    if flags.contains(Flags::NEW_LISTENER) {
        // With no filter, a library only asks which flags there are.
        if !source.is_null() {
            cx.kernel.tasks.note_unsupported("seccomp with a listener".into());
        }
        return fail(Errno::EINVAL);
    }
    let Source { length, instructions, .. } = cx.read(source)?;
    require((1..=LONGEST_FILTER).contains(&length.into()), Errno::EINVAL)?;
    require(cx.process().no_new_privileges || cx.credentials().has(CapabilitySet::SYS_ADMIN), Errno::EACCES)?;
    require(!instructions.is_null(), Errno::EINVAL)?;
    let program = Program::check(&cx.read_array(instructions.cast::<Instruction>(), length.into())?)?;
    cx.require_memory(Errno::ENOMEM)?;

    let (tid, id) = (cx.tid, FilterId(cx.kernel.fresh_id()));
    let followers =
        Vec::from_iter(cx.kernel.tasks.threads_of(cx.pid).filter(|_| flags.contains(Flags::ALL_THREADS)));
    let seccomp = &mut cx.kernel.seccomp;
    if let Some(apart) = followers.iter().find(|&&other| !seccomp.includes(tid, other)) {
        return if flags.contains(Flags::NAME_NO_THREAD) { fail(Errno::ESRCH) } else { Ok(apart.0 as u64) };
    }
    seccomp.add_filter(tid, id, program)?;
    followers.into_iter().for_each(|other| seccomp.inherit(tid, other));
    Ok(0)
}
