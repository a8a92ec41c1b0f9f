//! Priorities and CPUs. The host schedules, so settings are kept and reported but steer nothing.

use abi::{Errno, GuestAddr, TimeSpec, UserPtr};
use linux_raw_sys::general::*;

use super::calls;
use crate::call::{Call, Outcome, fail, require};
use crate::task::{CapabilitySet, Thread};
use crate::wait::{OnSignal, Wait};
use crate::{Pid, Tid};

calls![
    sched_yield, sched_getaffinity, sched_getscheduler, sched_getparam, sched_getattr, sched_get_priority_max,
    sched_get_priority_min, sched_rr_get_interval, getpriority, ioprio_get,
    sched_setaffinity: "has no effect",
    sched_setscheduler: "has no effect",
    sched_setparam: "has no effect",
    sched_setattr: "has no effect; no SCHED_DEADLINE",
    membarrier: "needs no registration; nothing for rseq",
    setpriority: "has no effect",
    ioprio_set: "has no effect",
    getcpu: "always the first CPU that the thread may use",
];

/// Goes to the back of the line, by way of a wait that is already over.
fn sched_yield(cx: &mut Call) -> Outcome {
    if cx.progress.resumed || cx.kernel.scheduler.is_alone() {
        return Ok(0);
    }
    Wait::default().until(Some(cx.now())).on_signal(OnSignal::Defer).block()
}

fn all_cpus(cx: &Call) -> u64 {
    u64::MAX >> (64 - cx.host.machine().cpus.clamp(1, 64))
}

/// As in a cpuset that has shrunk, a thread that has lost all of its CPUs may use any that is left.
fn allowed_cpus(cx: &Call, thread: &Thread) -> u64 {
    match all_cpus(cx) & !thread.shunned_cpus {
        0 => all_cpus(cx),
        allowed => allowed,
    }
}

fn sched_getaffinity(cx: &mut Call, tid: Tid, size: u32, to: GuestAddr) -> Outcome {
    require(size > 0 && size.is_multiple_of(cx.dialect.word_size() as u32), Errno::EINVAL)?;
    let allowed = allowed_cpus(cx, cx.inspected_thread(tid)?).to_le_bytes();
    let allowed = &allowed[..allowed.len().min(size as usize)];
    cx.write_bytes(to, allowed)?;
    Ok(allowed.len() as u64)
}

fn sched_setaffinity(cx: &mut Call, tid: Tid, size: u32, from: GuestAddr) -> Outcome {
    let mut wanted = [0; 8];
    cx.guest().read(from, &mut wanted[..size.min(8) as usize])?;
    let (tid, wanted) = (cx.named_thread(tid)?, u64::from_le_bytes(wanted));
    require(wanted & all_cpus(cx) != 0, Errno::EINVAL)?;
    cx.kernel.tasks.threads[tid].shunned_cpus = !wanted;
    Ok(0)
}

fn getcpu(cx: &mut Call, cpu: UserPtr<u32>, node: UserPtr<u32>) -> Outcome {
    cx.write_unless_null(cpu, &allowed_cpus(cx, cx.thread()).trailing_zeros())?;
    cx.write_unless_null(node, &0)?;
    Ok(0)
}

fn sched_getscheduler(cx: &mut Call, tid: Tid) -> Outcome {
    require(tid.0 >= 0, Errno::EINVAL)?;
    Ok(cx.inspected_thread(tid)?.policy.into())
}

fn sched_setscheduler(cx: &mut Call, tid: Tid, policy: u32, priority: UserPtr<u32>) -> Outcome {
    let priority = cx.read_unless_null(priority)?.ok_or(Errno::EINVAL)?;
    set_policy(cx, tid, policy & !SCHED_RESET_ON_FORK, priority)
}

fn set_policy(cx: &mut Call, tid: Tid, policy: u32, priority: u32) -> Outcome {
    sched_getscheduler(cx, tid)?;
    let priorities = sched_get_priority_min(cx, policy)?..=sched_get_priority_max(cx, policy)?;
    require(policy != SCHED_DEADLINE && priorities.contains(&priority.into()), Errno::EINVAL)?;
    let (target, caller) = (cx.inspected_thread(tid)?, cx.credentials());
    let is_own =
        [target.credentials.user.real, target.credentials.user.effective].contains(&caller.user.effective);
    let is_modest = u64::from(priority) <= cx.limit(RLIMIT_RTPRIO).max(target.priority.into());
    require(is_own && is_modest || caller.has(CapabilitySet::SYS_NICE), Errno::EPERM)?;
    let tid = cx.named_thread(tid).map_err(|_| Errno::EPERM)?;
    let thread = &mut cx.kernel.tasks.threads[tid];
    (thread.policy, thread.priority) = (policy, priority);
    Ok(0)
}

fn sched_setparam(cx: &mut Call, tid: Tid, priority: UserPtr<u32>) -> Outcome {
    let policy = sched_getscheduler(cx, tid)?;
    sched_setscheduler(cx, tid, policy as u32, priority)
}

fn sched_getparam(cx: &mut Call, tid: Tid, priority: UserPtr<u32>) -> Outcome {
    require(tid.0 >= 0 && !priority.is_null(), Errno::EINVAL)?;
    cx.write(priority, &{ cx.inspected_thread(tid)?.priority })?;
    Ok(0)
}

abi::user_struct! {
    /// `struct sched_attr`, in its first version.
    struct Attributes {
        size: u32,
        policy: u32,
        flags: u64,
        nice: i32,
        priority: u32,
        deadline_parameters: [u64; 3],
    }
}

abi::on_i386! { Attributes; }

fn sched_getattr(cx: &mut Call, tid: Tid, to: UserPtr<Attributes>, room: u32, flags: u32) -> Outcome {
    let size = size_of::<Attributes>() as u32;
    require(tid.0 >= 0 && room >= size && flags == 0, Errno::EINVAL)?;
    let &Thread { policy, nice, priority, .. } = cx.inspected_thread(tid)?;
    cx.write(to, &Attributes { size, policy, nice, priority, ..Attributes::default() })?;
    Ok(0)
}

fn sched_setattr(cx: &mut Call, tid: Tid, from: UserPtr<Attributes>, flags: u32) -> Outcome {
    require(flags == 0, Errno::EINVAL)?;
    let Attributes { policy, nice, priority, .. } = cx.read_unless_null(from)?.ok_or(Errno::EINVAL)?;
    set_policy(cx, tid, policy, priority)?;
    if priority == 0 { setpriority(cx, PRIO_PROCESS, tid.0, nice) } else { Ok(0) }
}

fn membarrier(cx: &mut Call, command: u32, flags: u32) -> Outcome {
    /// The bits of `MEMBARRIER_CMD_*`, of which each but the first is followed by the one that registers for it.
    const BARRIERS: [u32; 4] = [1, 1 << 1, 1 << 3, 1 << 5];
    const SUPPORTED: u32 = (1 << 7) - 1;
    const QUERY: u32 = 0;
    require(flags == 0 && command & !SUPPORTED == 0 && command.count_ones() <= 1, Errno::EINVAL)?;
    if BARRIERS.contains(&command) {
        cx.host.fence();
    }
    Ok(if command == QUERY { SUPPORTED.into() } else { 0 })
}

fn sched_get_priority_max(_: &mut Call, policy: u32) -> Outcome {
    match policy {
        SCHED_FIFO | SCHED_RR => Ok(99),
        SCHED_NORMAL | SCHED_BATCH | SCHED_IDLE | SCHED_DEADLINE => Ok(0),
        _ => fail(Errno::EINVAL),
    }
}

fn sched_get_priority_min(cx: &mut Call, policy: u32) -> Outcome {
    Ok(sched_get_priority_max(cx, policy)?.min(1))
}

fn sched_rr_get_interval(cx: &mut Call, tid: Tid, to: UserPtr<TimeSpec>) -> Outcome {
    sched_getscheduler(cx, tid)?;
    cx.write(to, &std::time::Duration::from_millis(4).into())?;
    Ok(0)
}

/// `IOPRIO_WHO_*` count from 1, in the order of `PRIO_*`.
fn ioprio_get(cx: &mut Call, which: u32, who: i32) -> Outcome {
    let threads = chosen_threads(cx, which.wrapping_sub(1), who)?;
    Ok(threads.into_iter().map(|tid| cx.kernel.tasks.threads[tid].io_priority).min().unwrap_or(0).into())
}

fn ioprio_set(cx: &mut Call, which: u32, who: i32, priority: u32) -> Outcome {
    const REAL_TIME: u32 = 1;
    let (class, level) = (priority >> 13, priority & 0x1fff);
    require(matches!((class, level), (0, 0) | (1 | 2, 0..8) | (3, _)), Errno::EINVAL)?;
    require(class != REAL_TIME || cx.credentials().has(CapabilitySet::SYS_NICE), Errno::EPERM)?;
    for tid in chosen_threads(cx, which.wrapping_sub(1), who)? {
        cx.kernel.tasks.threads[tid].io_priority = priority as u16;
    }
    Ok(0)
}

fn chosen_threads(cx: &Call, which: u32, who: i32) -> Result<Vec<Tid>, Errno> {
    let tasks = &cx.kernel.tasks;
    let group = if who == 0 { cx.process().group } else { Pid(who) };
    let user = if who == 0 { cx.credentials().user.real } else { who as u32 };
    let all = tasks.threads.iter();
    let chosen: Vec<Tid> = match which {
        PRIO_PROCESS => vec![cx.named_thread(Tid(who))?],
        PRIO_PGRP => all
            .filter(|(_, thread)| tasks.processes[thread.pid].group == group)
            .map(|(tid, _)| *tid)
            .collect(),
        PRIO_USER => {
            all.filter(|(_, thread)| thread.credentials.user.real == user).map(|(tid, _)| *tid).collect()
        }
        _ => return Err(Errno::EINVAL),
    };
    require(!chosen.is_empty(), Errno::ESRCH)?;
    Ok(chosen)
}

/// getpriority(2) returns 20 minus the nice value, so that it is never negative.
fn getpriority(cx: &mut Call, which: u32, who: i32) -> Outcome {
    let nicest =
        chosen_threads(cx, which, who)?.into_iter().map(|tid| cx.kernel.tasks.threads[tid].nice).min();
    Ok((20 - nicest.unwrap_or(0)) as u64)
}

pub(super) fn setpriority(cx: &mut Call, which: u32, who: i32, nice: i32) -> Outcome {
    for tid in chosen_threads(cx, which, who)? {
        require(
            nice >= cx.kernel.tasks.threads[tid].nice || cx.credentials().has(CapabilitySet::SYS_NICE),
            Errno::EACCES,
        )?;
        cx.kernel.tasks.threads[tid].nice = nice.clamp(-20, 19);
    }
    Ok(0)
}
