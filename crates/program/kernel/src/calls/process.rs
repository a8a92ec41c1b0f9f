//! Calls that make, replace and end threads and processes.

use abi::{Errno, GuestAddr, Signal, USER_TOP, UserPtr};
use linux_raw_sys::general::*;
use zerocopy::IntoBytes;

use super::calls;
use crate::call::{Call, Outcome, Stop, require};
use crate::exec::Program;
use crate::file::Descriptors;
use crate::file::{Body, Fd, OpenFlags};
use crate::task::{Life, ProcessFile, Spawn};
use crate::turn::{TURN, cost};
use crate::wait::{Channel, OnSignal, Wait};
use crate::{ExitStatus, Pid, fs};

calls![
    fork, vfork, execve, execveat, exit, exit_group, set_tid_address, pidfd_open,
    clone: "no namespaces",
    clone3: "as clone; no set_tid or cgroup",
    unshare: "no namespaces",
];

const NAMESPACES: u32 =
    CLONE_NEWNS | CLONE_NEWCGROUP | CLONE_NEWUTS | CLONE_NEWIPC | CLONE_NEWUSER | CLONE_NEWPID | CLONE_NEWNET;
/// Linux's `MAX_ARG_STRLEN`, and the most that it takes for all strings whatever the stack's size.
const LONGEST_ARGUMENT: usize = 128 << 10;
const ALL_ARGUMENTS: usize = 6 << 20;

abi::user_struct! {
    struct CloneArguments {
        flags: u64,
        pidfd: GuestAddr,
        child_tid: GuestAddr,
        parent_tid: GuestAddr,
        exit_signal: u64,
        stack: GuestAddr,
        stack_size: u64,
        thread_pointer: u64,
        set_tid: u64,
        set_tid_size: u64,
        cgroup: u64,
    }
}

fn fork(cx: &mut Call) -> Outcome {
    start(cx, CloneArguments { exit_signal: SIGCHLD.into(), ..CloneArguments::default() })
}

fn vfork(cx: &mut Call) -> Outcome {
    let flags = (CLONE_VM | CLONE_VFORK).into();
    start(cx, CloneArguments { flags, exit_signal: SIGCHLD.into(), ..CloneArguments::default() })
}

fn clone(
    cx: &mut Call,
    flags: u32,
    stack: GuestAddr,
    parent_tid: GuestAddr,
    child_tid: GuestAddr,
    thread_pointer: u64,
) -> Outcome {
    let (flags, exit_signal) = ((flags & !CSIGNAL).into(), (flags & CSIGNAL).into());
    let pidfd = parent_tid;
    start(
        cx,
        CloneArguments {
            flags,
            pidfd,
            child_tid,
            parent_tid,
            exit_signal,
            stack,
            thread_pointer,
            ..Default::default()
        },
    )
}

fn clone3(cx: &mut Call, from: GuestAddr, size: usize) -> Outcome {
    let mut arguments = CloneArguments::default();
    // A child that shares the caller's memory may have overwritten them by now.
    if cx.progress.note == 0 {
        require(size >= CLONE_ARGS_SIZE_VER0 as usize, Errno::EINVAL)?;
        require(size <= abi::PAGE_SIZE as usize, Errno::E2BIG)?;
        cx.guest().read(from, &mut arguments.as_mut_bytes()[..size.min(size_of::<CloneArguments>())])?;
        let known = size_of::<CloneArguments>();
        let newer_fields = cx.read_array((from + known as u64).cast::<u8>(), size.saturating_sub(known))?;
        require(newer_fields.iter().all(|byte| *byte == 0), Errno::E2BIG)?;
        let is_plain =
            arguments.set_tid_size == 0 && arguments.flags & !(0xffff_ff00 | CLONE_CLEAR_SIGHAND) == 0;
        require(is_plain && arguments.stack.is_null() == (arguments.stack_size == 0), Errno::EINVAL)?;
    }
    start(cx, arguments)
}

/// Timers, children and runtimes send these to one process, and so often that a long fork could start over for ever.
fn comes_in_streams(signal: Signal) -> bool {
    use Signal as S;
    signal.is_real_time()
        || [S::SIGALRM, S::SIGVTALRM, S::SIGPROF, S::SIGCHLD, S::SIGURG, S::SIGIO].contains(&signal)
}

fn start(cx: &mut Call, arguments: CloneArguments) -> Outcome {
    if cx.progress.note != 0 {
        return await_departure(cx, Pid(cx.progress.note as i32));
    }
    // Whoever has killed the caller's group, or the whole program, would miss the child.
    require(!cx.kernel.pending_signals(cx.tid).contains(Signal::SIGKILL), Errno::EINTR)?;
    // So would any other signal to the group, unless its handler runs first.
    if cx.is_interrupted_by(|signal| !comes_in_streams(signal)) {
        return Wait::default().until(Some(cx.now())).on_signal(OnSignal::AlwaysRestart).block();
    }
    let signal = i32::try_from(arguments.exit_signal).map_err(|_| Errno::EINVAL)?;
    let sets_segment = cx.dialect.is_i386() && arguments.flags & u64::from(CLONE_SETTLS) != 0;
    let segment =
        || cx.read(GuestAddr(arguments.thread_pointer).cast()).and_then(|it| cx.check_thread_segment(it));
    let how = Spawn {
        segment: sets_segment.then(segment).transpose()?,
        flags: arguments.flags,
        exit_signal: (signal != 0).then(|| Signal::new(signal)).transpose()?,
        stack_pointer: arguments.stack + arguments.stack_size,
        thread_pointer: arguments.thread_pointer,
        child_tid: arguments.child_tid,
    };
    require(!how.has(CLONE_THREAD) || how.has(CLONE_SIGHAND) && !how.has(CLONE_PIDFD), Errno::EINVAL)?;
    require(!how.has(CLONE_SIGHAND) || how.has(CLONE_VM), Errno::EINVAL)?;
    require(
        !how.has(NAMESPACES) && (!how.has(CLONE_SETTLS) || how.thread_pointer < USER_TOP.0),
        Errno::EPERM,
    )?;
    if !how.has(CLONE_VM) {
        cx.check_room_for(&how)?;
        cx.draft_space()?;
    }
    if how.has(CLONE_PIDFD) {
        cx.free_descriptor(Fd(0))?;
        cx.write(arguments.pidfd.cast(), &-1)?;
    }

    let child = cx.spawn(&how)?.0;
    if how.has(CLONE_PIDFD) {
        let fd = pidfd_open(cx, Pid(child), OpenFlags::empty())?;
        cx.write(arguments.pidfd.cast(), &(fd as i32))?;
    }
    if how.has(CLONE_PARENT_SETTID) {
        // clone(2) reports no error from this.
        let _ = cx.write(arguments.parent_tid.cast(), &child);
    }
    if how.has(CLONE_VFORK) { await_departure(cx, Pid(child)) } else { Ok(child as u64) }
}

fn await_departure(cx: &mut Call, child: Pid) -> Outcome {
    let process = cx.kernel.tasks.processes.get(&child);
    if process.is_none_or(|process| process.has_executed || matches!(process.life, Life::Zombie(_))) {
        return Ok(child.0 as u64);
    }
    cx.progress.note = child.0 as u64;
    Wait::on(Channel::Departure(child)).on_signal(OnSignal::Defer).block()
}

fn unshare(cx: &mut Call, flags: u32) -> Outcome {
    require(flags & NAMESPACES == 0, Errno::EPERM)?;
    require(flags & !(CLONE_FILES | CLONE_FS | CLONE_SYSVSEM) == 0, Errno::EINVAL)?;
    if flags & CLONE_FILES != 0 {
        cx.unshare_table();
    }
    if flags & CLONE_FS != 0 {
        let old = cx.thread().fs;
        cx.thread_mut().fs = fs::inherit_context(cx, old, false);
        fs::release_context(cx, old);
    }
    Ok(0)
}

fn execve(
    cx: &mut Call,
    path: GuestAddr,
    arguments: UserPtr<GuestAddr>,
    environment: UserPtr<GuestAddr>,
) -> Outcome {
    execveat(cx, AT_FDCWD, path, arguments, environment, 0)
}

fn execveat(
    cx: &mut Call,
    directory: i32,
    path: GuestAddr,
    arguments: UserPtr<GuestAddr>,
    environment: UserPtr<GuestAddr>,
    flags: u32,
) -> Outcome {
    require(flags & !(AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW) == 0, Errno::EINVAL)?;
    let path = cx.read_path(path)?;
    let (arguments, environment) = (read_strings(cx, arguments)?, read_strings(cx, environment)?);
    match cx.execute(Program { directory, path, flags, arguments, environment, may_wait: true }) {
        Ok(()) => Err(Stop::Diverted),
        Err(Errno::EAGAIN) => fs::wait_for_base_file(cx),
        Err(errno) => Err(errno.into()),
    }
}

fn read_strings(cx: &mut Call, list: UserPtr<GuestAddr>) -> Result<Vec<Vec<u8>>, Errno> {
    let (mut strings, mut total) = (Vec::new(), 0);
    while !list.is_null() {
        let next = cx.read(list.at(strings.len(), cx.dialect))?;
        if next.is_null() {
            break;
        }
        let too_long = |errno| if errno == Errno::ENAMETOOLONG { Errno::E2BIG } else { errno };
        let string = cx.read_string(next, LONGEST_ARGUMENT).map_err(too_long)?;
        total += string.len() + 1 + size_of::<GuestAddr>();
        require(total <= ALL_ARGUMENTS, Errno::E2BIG)?;
        strings.push(string);
    }
    Ok(strings)
}

fn exit(cx: &mut Call, code: i32) -> Outcome {
    cx.end_thread(ExitStatus::Exited(code as u8));
    Err(Stop::Diverted)
}

fn exit_group(cx: &mut Call, code: i32) -> Outcome {
    cx.end_other_threads();
    if cx.owns_table() && cx.highest_descriptor().is_some_and(|fd| u64::from(fd) * cost::CLOSE > TURN) {
        // What it closes may send it a signal, which must not change how it ends.
        cx.set_mask(!abi::SigSet::EMPTY);
        cx.in_turns(Descriptors::ALL, |cx, fds| cx.close_range(fds, false))?;
    }
    cx.end_process(ExitStatus::Exited(code as u8));
    Err(Stop::Diverted)
}

fn set_tid_address(cx: &mut Call, word: GuestAddr) -> Outcome {
    cx.thread_mut().clear_on_exit = word;
    Ok(cx.tid.0 as u64)
}

fn pidfd_open(cx: &mut Call, pid: Pid, flags: OpenFlags) -> Outcome {
    require(pid.0 > 0 && OpenFlags::NONBLOCK.contains(flags), Errno::EINVAL)?;
    let started = cx.kernel.tasks.processes.get(&pid).ok_or(Errno::ESRCH)?.started;
    let flags = flags | OpenFlags::READ_WRITE | OpenFlags::CLOSE_ON_EXEC;
    Ok(cx.install(Body::Process(ProcessFile { pid, started }), flags)?.into())
}
