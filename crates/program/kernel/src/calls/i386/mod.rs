//! The calls of 32-bit programs.
//!
//! Each is translated once, when it is made, into the call of x86-64 that does the same, with a [`Dialect`] for its
//! structures. From then on it sleeps, is saved and is made again like any other.

mod multiplexed;
mod own;

use std::sync::LazyLock;

use abi::{Dialect, Errno, GuestAddr, PAGE_SIZE, Registers};
use linux_raw_sys::general::{F_GETLK, F_OFD_GETLK, F_OFD_SETLKW};
use linux_raw_sys::net::{SO_RCVTIMEO_NEW, SO_SNDTIMEO_NEW, SOL_SOCKET};
use syscalls::x86::Sysno as Narrow;
use syscalls::x86_64::Sysno as Wide;

use super::table::{Entry, entry_of};
use super::trace::Form;
use crate::call::{Call, require};

/// What a call comes to, as far as its number tells.
#[derive(Clone, Copy)]
struct Meaning {
    call: Narrow,
    entry: &'static Entry,
    dialect: Dialect,
}

const USUAL: Dialect = Dialect::I386.union(Dialect::SHORT_TIMES);

static BY_NUMBER: LazyLock<Vec<Option<Meaning>>> = LazyLock::new(|| {
    (0..=Narrow::last().id() as usize).map(|number| meaning(Narrow::new(number)?)).collect()
});

fn meaning(call: Narrow) -> Option<Meaning> {
    use Narrow::*;
    let name = call.name();
    let (name, dialect) = match call {
        clock_gettime64 | clock_settime64 | clock_adjtime64 | timer_gettime64 | timer_settime64
        | timerfd_gettime64 | timerfd_settime64 => (name.strip_suffix("64")?, Dialect::I386),
        epoll_pwait2 => (name, Dialect::I386),
        _ if let Some(name) = name.strip_suffix("_time64") => (name, Dialect::I386),
        _ if let Some(name) = name.strip_suffix("32") => (name, USUAL),
        _ if format!("{name}32").parse::<Narrow>().is_ok() => (name, USUAL | Dialect::SHORT_IDS),
        stat | lstat | fstat => (name, USUAL | Dialect::SHORT_SIZES | Dialect::SHORT_IDS),
        open | openat | sendfile | statfs | fstatfs | setrlimit => (name, USUAL | Dialect::SHORT_SIZES),
        ugetrlimit => ("getrlimit", USUAL | Dialect::SHORT_SIZES),
        getrlimit => (name, USUAL | Dialect::SHORT_SIZES | Dialect::OLDEST),
        stat64 | lstat64 | fstat64 | truncate64 | ftruncate64 | sendfile64 | statfs64 | fstatfs64
        | fcntl64 => (name.strip_suffix("64")?, USUAL),
        sigaction => ("rt_sigaction", USUAL | Dialect::OLDEST),
        sigprocmask => ("rt_sigprocmask", USUAL | Dialect::OLDEST),
        sigpending => ("rt_sigpending", USUAL | Dialect::OLDEST),
        sigreturn => ("rt_sigreturn", USUAL | Dialect::OLDEST),
        fstatat64 => ("newfstatat", USUAL),
        fadvise64_64 => ("fadvise64", USUAL),
        mmap2 => ("mmap", USUAL),
        _newselect => ("select", USUAL),
        waitpid => ("wait4", USUAL),
        // Their first argument says which of their kin is meant.
        socketcall => ("socket", USUAL),
        ipc => ("semop", USUAL),
        _ => (name, USUAL),
    };
    let entry = own::entry_of(call).or_else(|| entry_of(name.parse::<Wide>().ok()?.id() as u32))?;
    Some(Meaning { call, entry, dialect })
}

/// The calls that only i386 has, or that only it can make, and whether each is supported.
pub fn support_on_i386() -> impl Iterator<Item = (&'static str, bool)> {
    let is_its_own = |call: &Narrow| call.name().parse::<Wide>().is_err() || own::entry_of(*call).is_some();
    Narrow::iter().filter(is_its_own).map(|call| (call.name(), BY_NUMBER[call.id() as usize].is_some()))
}

/// The handler of a call that has been translated, and the name by which its program knows it.
pub(super) fn handler(registers: &Registers) -> Option<(&'static Entry, Option<Narrow>)> {
    let Meaning { call, entry, .. } = (*BY_NUMBER.get(registers.rax as usize)?)?;
    Some(match call {
        Narrow::ipc if registers.call_number() == Wide::shmat.id() as u32 => (&own::SHMAT, None),
        Narrow::ipc | Narrow::socketcall => (entry_of(registers.call_number())?, None),
        _ => (entry, Some(call)),
    })
}

/// Works out the call that a 32-bit thread has just made, and notes it in its registers.
pub(crate) fn translate(cx: &mut Call, registers: &Registers) -> Result<(), Errno> {
    let &Registers { rax, rbx, rcx, rdx, rsi, rdi, rbp, .. } = registers;
    let Some(&Some(Meaning { call, mut entry, mut dialect })) = BY_NUMBER.get(rax as usize) else {
        let name = Narrow::new(rax as usize)
            .map_or(format!("32-bit call {rax}"), |call| call.name().replace("r#", ""));
        return Err(cx.refuse_call(name));
    };
    let mut arguments = [rbx, rcx, rdx, rsi, rdi, rbp];
    if let Narrow::socketcall | Narrow::ipc = call {
        let unpack = if call == Narrow::ipc { multiplexed::ipc } else { multiplexed::socketcall };
        entry = entry_of(unpack(cx, &mut arguments, &mut dialect)?.id() as u32).ok_or(Errno::ENOSYS)?;
    }
    let arguments = match rearranged(cx, call, arguments, &mut dialect)? {
        Some(arguments) => arguments,
        None => with_signs(entry, arguments),
    };
    if let (Wide::getsockopt | Wide::setsockopt, SOL_SOCKET, SO_RCVTIMEO_NEW | SO_SNDTIMEO_NEW) =
        (entry.number, arguments[1] as u32, arguments[2] as u32)
    {
        dialect -= Dialect::SHORT_TIMES;
    }
    cx.registers_mut().set_translated_call(entry.number.id() as u32, arguments, dialect);
    Ok(())
}

/// Extends those arguments that the handler takes as `long`s.
fn with_signs(entry: &Entry, mut arguments: [u64; 6]) -> [u64; 6] {
    for (form, argument) in (entry.forms)().iter().zip(&mut arguments) {
        if matches!(form, Form::Long) {
            *argument = *argument as i32 as u64;
        }
    }
    arguments
}

/// The arguments as x86-64 has them, if that is in other places.
fn rearranged(
    cx: &mut Call,
    call: Narrow,
    [a, b, c, d, e, f]: [u64; 6],
    dialect: &mut Dialect,
) -> Result<Option<[u64; 6]>, Errno> {
    use Narrow::*;
    const SET_SIZE: u64 = size_of::<abi::SigSet>() as u64;
    const STATFS64_SIZE: u64 = 84;
    const F_GETLK64: u32 = 12;
    const F_SETLKW64: u32 = 14;
    let joined = |low: u64, high: u64| low | high << 32;
    let id = |id: u64| dialect.meant_id(id as u32).into();
    Ok(Some(match call {
        pread64 | pwrite64 | preadv | pwritev | preadv2 | pwritev2 => [a, b, c, joined(d, e), 0, f],
        truncate64 | ftruncate64 | readahead | fadvise64 => [a, joined(b, c), d, e, 0, 0],
        fadvise64_64 | sync_file_range => [a, joined(b, c), joined(d, e), f, 0, 0],
        fallocate => [a, b, joined(c, d), joined(e, f), 0, 0],
        _llseek => [a, joined(c, b), e, d, 0, 0],
        mmap2 => [a, b, c, d, e, f * PAGE_SIZE],
        mmap => multiplexed::words(cx, GuestAddr(a), 6)?,
        select => multiplexed::words(cx, GuestAddr(a), 5)?,
        clone => [a, b, c, e, d, 0],
        waitpid => [a, b, c, 0, 0, 0],
        sigaction | sigprocmask => [a, b, c, SET_SIZE, 0, 0],
        sigpending => [a, SET_SIZE, 0, 0, 0, 0],
        statfs64 | fstatfs64 => require(b == STATFS64_SIZE, Errno::EINVAL).map(|()| [a, c, 0, 0, 0, 0])?,
        chown | lchown | fchown => [a, id(b), id(c), 0, 0, 0],
        setuid | setgid | setreuid | setregid | setresuid | setresgid | setfsuid | setfsgid => {
            [id(a), id(b), id(c), 0, 0, 0]
        }
        semctl => [a, b, c & !multiplexed::IPC_64, d, 0, 0],
        msgctl | shmctl => [a, b & !multiplexed::IPC_64, c, 0, 0, 0],
        fcntl | fcntl64 => match b as u32 {
            F_GETLK64..=F_SETLKW64 | F_OFD_GETLK..=F_OFD_SETLKW if call == fcntl => {
                return Err(Errno::EINVAL);
            }
            command @ F_GETLK64..=F_SETLKW64 => [a, (command - F_GETLK64 + F_GETLK).into(), c, 0, 0, 0],
            command => {
                dialect.set(Dialect::SHORT_SIZES, command < F_OFD_GETLK);
                [a, b, c, 0, 0, 0]
            }
        },
        _ => return Ok(None),
    }))
}
