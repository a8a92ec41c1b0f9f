//! Waiting for children, and what processes have used.

use std::time::Duration;

use abi::{Errno, GuestAddr, SigInfo, Signal, TimeVal, UserPtr};
use linux_raw_sys::general::*;

use super::calls;
use crate::Pid;
use crate::call::{Call, Outcome, fail, require};
use crate::clock::Clock;
use crate::file::{Body, Fd};
use crate::task::{Life, Process};
use crate::wait::{Channel, Wait};

calls![
    wait4, waitid,
    getrusage: "all run time is user time; of the rest, only the peak of memory is counted",
    times: "all run time is user time",
];

const KINDS: u32 = __WALL | __WCLONE | __WNOTHREAD;

abi::user_struct! {
    struct Usage {
        user: TimeVal,
        system: TimeVal,
        resident_kilobytes: u64,
        counters: [u64; 13],
    }
}

abi::on_i386! {
    Usage { nested(user, system), long(resident_kilobytes, counters) };
}

#[derive(Clone, Copy)]
enum Which {
    Any,
    Child(Pid),
    Group(Pid),
}

/// As of the call's start. It is the call's note.
fn own_group(cx: &mut Call) -> Which {
    if cx.progress.note == 0 {
        cx.progress.note = cx.process().group.0 as u64;
    }
    Which::Group(Pid(cx.progress.note as i32))
}

fn wait4(cx: &mut Call, pid: i32, status: UserPtr<i32>, options: u32, usage: UserPtr<Usage>) -> Outcome {
    require(options & !(WNOHANG | WUNTRACED | WCONTINUED | KINDS) == 0, Errno::EINVAL)?;
    let which = match pid {
        -1 => Which::Any,
        0 => own_group(cx),
        1.. => Which::Child(Pid(pid)),
        _ => Which::Group(Pid(pid.checked_neg().ok_or(Errno::ESRCH)?)),
    };
    let Some((child, info)) = collect(cx, which, options | WEXITED, usage)? else { return Ok(0) };
    let detail = info.fields[1] as i32;
    let encoded = match info.code as u32 {
        CLD_EXITED => detail << 8,
        CLD_STOPPED => detail << 8 | 0x7f,
        CLD_CONTINUED => 0xffff,
        CLD_DUMPED => detail | 0x80,
        _ => detail,
    };
    cx.write_unless_null(status, &encoded)?;
    Ok(child.0 as u64)
}

fn waitid(
    cx: &mut Call,
    kind: u32,
    id: i32,
    info: GuestAddr,
    options: u32,
    usage: UserPtr<Usage>,
) -> Outcome {
    let events = WEXITED | WSTOPPED | WCONTINUED;
    require(options & events != 0 && options & !(events | WNOHANG | WNOWAIT | KINDS) == 0, Errno::EINVAL)?;
    let mut nonblocking = false;
    let which = match (kind, id) {
        (P_ALL, _) => Which::Any,
        (P_PID, 1..) => Which::Child(Pid(id)),
        (P_PGID, 0) => own_group(cx),
        (P_PGID, 1..) => Which::Group(Pid(id)),
        (P_PIDFD, 0..) => {
            let file = cx.file(Fd(id))?;
            let Body::Process(process) = file.body else { return fail(Errno::EBADF) };
            nonblocking = file.is_nonblocking() && options & WNOHANG == 0;
            Which::Child(process.pid)
        }
        _ => return fail(Errno::EINVAL),
    };
    let (options, kept) =
        (if nonblocking { options | WNOHANG } else { options }, (kind == P_PIDFD).then_some(Fd(id)));
    let found = cx.keeping(kept.as_slice(), |cx| collect(cx, which, options, usage))?;
    require(found.is_some() || !nonblocking, Errno::EAGAIN)?;
    if !info.is_null() {
        // It ends with the status, and leaves the child's times alone.
        let whole = cx.dialect.encode(found.map(|(_, info)| info).unwrap_or_default());
        cx.write_bytes(info, &whole[..if cx.dialect.is_i386() { 24 } else { 28 }])?;
    }
    Ok(0)
}

/// Takes one child's news. `None` if there is none yet and the caller won't wait.
fn collect(
    cx: &mut Call,
    which: Which,
    options: u32,
    usage: UserPtr<Usage>,
) -> Outcome<Option<(Pid, SigInfo)>> {
    let tasks = &cx.kernel.tasks;
    let children = tasks.children_of(cx.pid).map(|pid| (pid, &tasks.processes[pid]));
    let mut children = children.filter(|&(pid, child)| is_wanted(pid, child, which, options)).peekable();
    require(children.peek().is_some(), Errno::ECHILD)?;

    let is_ripe =
        |&(pid, (code, _)): &(Pid, (u32, i32))| code != CLD_STOPPED || !cx.kernel.is_in_mid_transfer(pid);
    let found = children.find_map(|(pid, child)| Some((pid, news(child, options)?)).filter(is_ripe));
    let Some((pid, (code, status))) = found else {
        return if options & WNOHANG != 0 { Ok(None) } else { Wait::on(Channel::Children(cx.pid)).block() };
    };
    drop(children);
    let info = cx.kernel.child_info(pid, Signal::SIGCHLD, code, status);
    let ran = tasks.process_run_time(pid) + tasks.processes[pid].children_run_time;
    let peak = cx.kernel.peak_of(cx.host, pid).resident.max(tasks.processes[pid].children_peak);
    match code {
        _ if options & WNOWAIT != 0 => {}
        CLD_STOPPED | CLD_CONTINUED => cx.kernel.tasks.processes[pid].unreported = None,
        _ => cx.kernel.reap(pid),
    }
    write_usage(cx, usage, ran, peak)?;
    Ok(Some((pid, info)))
}

fn is_wanted(pid: Pid, child: &Process, which: Which, options: u32) -> bool {
    let is_clone = child.exit_signal != Some(Signal::SIGCHLD);
    let is_named = match which {
        Which::Any => true,
        Which::Child(wanted) => pid == wanted,
        Which::Group(group) => child.group == group,
    };
    let can_have_news = options & WEXITED != 0 || !matches!(child.life, Life::Zombie(_));
    is_named && can_have_news && (options & __WALL != 0 || is_clone == (options & __WCLONE != 0))
}

fn news(child: &Process, options: u32) -> Option<(u32, i32)> {
    let (news, option) = match (child.life, child.unreported) {
        (Life::Zombie(status), _) => (status.report(), WEXITED),
        (Life::Stopped, Some(news @ (CLD_STOPPED, _))) => (news, WSTOPPED),
        (Life::Running, Some(news @ (CLD_CONTINUED, _))) => (news, WCONTINUED),
        _ => return None,
    };
    (options & option != 0).then_some(news)
}

fn write_usage(cx: &mut Call, to: UserPtr<Usage>, ran: Duration, peak: u64) -> Result<(), Errno> {
    let resident_kilobytes = peak / 1024;
    cx.write_unless_null(to, &Usage { user: ran.into(), resident_kilobytes, ..Usage::default() })
}

fn getrusage(cx: &mut Call, who: i32, to: UserPtr<Usage>) -> Outcome {
    let ran = match who {
        RUSAGE_CHILDREN => cx.process().children_run_time,
        _ if who as u32 == RUSAGE_SELF => cx.read_clock(Clock::Process(cx.pid)),
        _ if who as u32 == RUSAGE_THREAD => cx.read_clock(Clock::Thread(cx.tid)),
        _ => return fail(Errno::EINVAL),
    };
    require(!to.is_null(), Errno::EFAULT)?;
    let peak = match who {
        RUSAGE_CHILDREN => cx.process().children_peak,
        _ => cx.kernel.peak_of(cx.host, cx.pid).resident,
    };
    write_usage(cx, to, ran, peak)?;
    Ok(0)
}

fn times(cx: &mut Call, to: UserPtr<[usize; 4]>) -> Outcome {
    let ticks = |span: Duration| span.as_millis() as u64 / 10;
    let (own, children) = (cx.read_clock(Clock::Process(cx.pid)), cx.process().children_run_time);
    cx.write_unless_null(to, &[ticks(own), 0, ticks(children), 0].map(|count| count as usize))?;
    Ok(ticks(cx.now() - state::Moment(0)))
}
