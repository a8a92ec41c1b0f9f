//! Calls that send, mask, handle and wait for signals.

use abi::{Errno, GuestAddr, SigAction, SigInfo, SigSet, SigStack, Signal, TimeSpec, UserPtr};
use linux_raw_sys::general::*;

use super::calls;
use crate::call::{Call, Outcome, fail, require};
use crate::file::{Body, Fd};
use crate::fs::Node;
use crate::signal::{ANY_THREAD, Recipient};
use crate::task::CapabilitySet;
use crate::wait::{Channel, OnSignal, Wait};
use crate::{Pid, Tid};

calls![
    rt_sigaction,
    rt_sigprocmask,
    rt_sigpending,
    rt_sigreturn,
    rt_sigsuspend,
    rt_sigtimedwait,
    pause,
    sigaltstack,
    kill,
    tkill,
    tgkill,
    rt_sigqueueinfo,
    rt_tgsigqueueinfo,
    pidfd_send_signal,
];

const SET_SIZE: u64 = size_of::<SigSet>() as u64;
/// Those that the first `sigprocmask` could name.
const OLDEST_SIGNALS: SigSet = SigSet { bits: u32::MAX as u64 };

fn rt_sigaction(
    cx: &mut Call,
    number: i32,
    new: UserPtr<SigAction>,
    old: UserPtr<SigAction>,
    size: u64,
) -> Outcome {
    require(size == SET_SIZE, Errno::EINVAL)?;
    let new = cx.read_unless_null(new)?;
    let before = replace_action(cx, number, new)?;
    cx.write_unless_null(old, &before)?;
    Ok(0)
}

pub(super) fn replace_action(cx: &mut Call, number: i32, new: Option<SigAction>) -> Result<SigAction, Errno> {
    let signal = Signal::new(number)?;
    let before = cx.kernel.signals.action(cx.pid, signal);
    if let Some(action) = new {
        require(!SigSet::from(signal).blockable().is_empty(), Errno::EINVAL)?;
        let action = SigAction { mask: action.mask.blockable(), flags: action.flags & 0xffff_ffff, ..action };
        cx.kernel.signals.set_action(cx.pid, signal, action);
        if cx.kernel.signals.is_ignored(cx.pid, signal) {
            cx.kernel.signals.pending.discard(cx.pid, signal.into());
        }
    }
    Ok(before)
}

fn rt_sigprocmask(cx: &mut Call, how: u32, new: UserPtr<SigSet>, old: UserPtr<SigSet>, size: u64) -> Outcome {
    require(size == SET_SIZE, Errno::EINVAL)?;
    let before = cx.thread().mask;
    if let Some(set) = cx.read_unless_null(new)? {
        cx.set_mask(match how {
            SIG_BLOCK => before | set,
            SIG_UNBLOCK => before & !set,
            SIG_SETMASK if cx.dialect.contains(abi::Dialect::OLDEST) => set | before & !OLDEST_SIGNALS,
            SIG_SETMASK => set,
            _ => return fail(Errno::EINVAL),
        });
    }
    cx.write_unless_null(old, &before)?;
    Ok(0)
}

fn rt_sigpending(cx: &mut Call, to: UserPtr<SigSet>, size: u64) -> Outcome {
    require(size == SET_SIZE, Errno::EINVAL)?;
    cx.write(to, &(cx.kernel.pending_signals(cx.tid) & cx.thread().mask))?;
    Ok(0)
}

fn rt_sigreturn(cx: &mut Call) -> Outcome {
    Ok(cx.leave_handler())
}

fn rt_sigsuspend(cx: &mut Call, mask: UserPtr<SigSet>, size: u64) -> Outcome {
    require(!mask.is_null(), Errno::EFAULT)?;
    cx.mask_signals_for_call(mask, size)?;
    pause(cx)
}

pub(super) fn pause(_: &mut Call) -> Outcome {
    Wait::default().on_signal(OnSignal::Interrupt).block()
}

fn rt_sigtimedwait(
    cx: &mut Call,
    set: UserPtr<SigSet>,
    to: GuestAddr,
    timeout: UserPtr<TimeSpec>,
    size: u64,
) -> Outcome {
    require(size == SET_SIZE, Errno::EINVAL)?;
    // The call's note is the set.
    if cx.progress.note == 0 {
        cx.progress.note = cx.read(set)?.blockable().bits;
    }
    let (wanted, timeout) = (SigSet { bits: cx.progress.note }, cx.read_timeout(timeout)?);
    let awaited = if cx.progress.resumed { wanted } else { SigSet::EMPTY };
    let own = wanted & !cx.kernel.meant_for_others(cx.pid, cx.tid, awaited);
    if let Some(info) = cx.kernel.take_signal(cx.tid, own) {
        cx.kernel.offer_signals(cx.pid, awaited);
        if !to.is_null() {
            cx.write_signal_info(to, &info)?;
        }
        return Ok(info.number as u64);
    }
    let deadline = timeout.map(|timeout| cx.deadline_after(timeout));
    require(deadline.is_none_or(|deadline| cx.now() < deadline), Errno::EAGAIN)?;
    Wait::on(Channel::Signals(cx.pid)).until(deadline).on_signal(OnSignal::Interrupt).block()
}

fn sigaltstack(cx: &mut Call, new: UserPtr<SigStack>, old: UserPtr<SigStack>) -> Outcome {
    let before = cx.signal_stack();
    if let Some(stack) = cx.read_unless_null(new)? {
        cx.set_signal_stack(stack)?;
    }
    cx.write_unless_null(old, &before)?;
    Ok(0)
}

fn kill(cx: &mut Call, target: i32, number: i32) -> Outcome {
    let processes = cx.kernel.tasks.processes.iter();
    let in_group = |group: Pid| {
        processes.clone().filter(move |(_, process)| process.group == group).map(|(pid, _)| *pid)
    };
    let targets: Vec<Pid> = match target {
        1.. => vec![Pid(target)],
        0 => in_group(cx.process().group).collect(),
        -1 => processes.map(|(pid, _)| *pid).filter(|&pid| pid != cx.pid).collect(),
        _ => in_group(Pid(target.wrapping_neg())).collect(),
    };
    let info = message(cx, number, SI_USER as i32)?;
    let results = targets.into_iter().map(|pid| send(cx, (pid, ANY_THREAD), info));
    results.fold(fail(Errno::ESRCH), Result::or)
}

fn tkill(cx: &mut Call, tid: Tid, number: i32) -> Outcome {
    require(tid.0 > 0, Errno::EINVAL)?;
    tgkill(cx, cx.kernel.tasks.process_of(tid), tid, number)
}

fn tgkill(cx: &mut Call, pid: Pid, tid: Tid, number: i32) -> Outcome {
    require(pid.0 > 0 && tid.0 > 0, Errno::EINVAL)?;
    send(cx, (pid, tid), message(cx, number, SI_TKILL)?)
}

fn rt_sigqueueinfo(cx: &mut Call, pid: Pid, number: i32, info: UserPtr<SigInfo>) -> Outcome {
    queue(cx, (pid, ANY_THREAD), number, info)
}

fn rt_tgsigqueueinfo(cx: &mut Call, pid: Pid, tid: Tid, number: i32, info: UserPtr<SigInfo>) -> Outcome {
    require(pid.0 > 0 && tid.0 > 0, Errno::EINVAL)?;
    queue(cx, (pid, tid), number, info)
}

fn pidfd_send_signal(cx: &mut Call, fd: Fd, number: i32, info: UserPtr<SigInfo>, flags: u32) -> Outcome {
    require(flags == 0, Errno::EINVAL)?;
    let file = cx.file(fd)?;
    let pid = match file.body {
        Body::Process(target) => target.process(&cx.kernel.tasks).map(|_| target.pid).ok_or(Errno::ESRCH)?,
        _ => Node::of(cx.kernel, &file).as_process().ok_or(Errno::EBADF)?,
    };
    let Some(given) = cx.read_unless_null(info)? else { return kill(cx, pid.0, number) };
    require(given.number == number, Errno::EINVAL)?;
    rt_sigqueueinfo(cx, pid, number, info)
}

fn queue(cx: &mut Call, recipient: Recipient, number: i32, info: UserPtr<SigInfo>) -> Outcome {
    let info = cx.read(info)?;
    // Only to itself may a process pretend to be the kernel, or `kill`.
    require(
        info.code < 0 && info.code != SI_TKILL
            || cx.kernel.tasks.process_of(recipient.0.first_thread()) == cx.pid,
        Errno::EPERM,
    )?;
    send(cx, recipient, message(cx, number, 0)?.map(|_| SigInfo { number, ..info }))
}

/// `None` for signal 0, which only asks whether one could be sent.
fn message(cx: &Call, number: i32, code: i32) -> Result<Option<SigInfo>, Errno> {
    (number != 0).then(|| Ok(cx.signal_from_caller(Signal::new(number)?, code))).transpose()
}

/// A whole process may be named by any of its threads.
fn send(cx: &mut Call, (named, tid): Recipient, info: Option<SigInfo>) -> Outcome {
    let tasks = &cx.kernel.tasks;
    let pid = if tid == ANY_THREAD { tasks.process_of(named.first_thread()) } else { named };
    let process = tasks.visible_process(pid).ok_or(Errno::ESRCH)?;
    // A first thread that has ended can be named for as long as its process, and takes nothing.
    require(
        tid == ANY_THREAD || tid == pid.first_thread() || tasks.thread_in(pid, tid).is_some(),
        Errno::ESRCH,
    )?;

    let own = cx.credentials().user;
    let saved = tasks.leader(pid).map_or(process.uid, |thread| thread.credentials.user.saved);
    let is_same_user = [own.real, own.effective].iter().any(|uid| [process.uid, saved].contains(uid));
    let continues =
        info.is_some_and(|info| info.signal() == Signal::SIGCONT) && process.session == cx.process().session;
    require(
        pid == cx.pid || cx.credentials().has(CapabilitySet::KILL) || is_same_user || continues,
        Errno::EPERM,
    )?;

    if info.is_some_and(|info| info.signal().is_real_time() && info.code == SI_QUEUE) {
        cx.require_memory(Errno::EAGAIN)?;
    }
    match info {
        Some(info) if tid == ANY_THREAD => cx.kernel.signal_process_of(named.first_thread(), info)?,
        Some(info) => cx.kernel.send_signal((pid, tid), info)?,
        None => {}
    }
    Ok(0)
}
