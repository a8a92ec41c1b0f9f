//! A process's limits and odd settings.

use abi::{Errno, GuestAddr, Signal, USER_TOP, UserPtr};
use linux_raw_sys::general::{RLIM_NLIMITS, RLIMIT_CPU, RLIMIT_NOFILE, RLIMIT_STACK};
use linux_raw_sys::prctl::*;
use model::Sysctl;

use super::calls;
use crate::Pid;
use crate::call::{Call, Outcome, fail, require};
use crate::task::{CapabilitySet, Limit, Personality};

calls![
    getrlimit, setrlimit, prlimit64,
    prctl: "no changes to the memory map, and of the secure bits only KEEP_CAPS",
    arch_prctl: "only the FS and GS bases",
    personality: "only Linux's own two; no MMAP_PAGE_ZERO or STICKY_TIMEOUTS; ADDR_COMPAT_LAYOUT has no effect",
];

const NAME_SIZE: usize = 16;

fn getrlimit(cx: &mut Call, resource: u32, to: UserPtr<Limit>) -> Outcome {
    require(!to.is_null(), Errno::EFAULT)?;
    prlimit64(cx, Pid(0), resource, GuestAddr(0).cast(), to)
}

fn setrlimit(cx: &mut Call, resource: u32, from: UserPtr<Limit>) -> Outcome {
    require(!from.is_null(), Errno::EFAULT)?;
    prlimit64(cx, Pid(0), resource, from, GuestAddr(0).cast())
}

fn prlimit64(cx: &mut Call, pid: Pid, resource: u32, new: UserPtr<Limit>, old: UserPtr<Limit>) -> Outcome {
    let (new, pid) = (cx.read_unless_null(new)?, cx.named_process(pid)?);
    require(resource < RLIM_NLIMITS, Errno::EINVAL)?;
    let (target, is_privileged) =
        (&cx.kernel.tasks.processes[pid], cx.credentials().has(CapabilitySet::SYS_RESOURCE));
    require(is_privileged || target.uid == cx.credentials().user.real, Errno::EPERM)?;
    let before = target.limits.0[resource as usize];
    if let Some(new) = new {
        require(new.soft <= new.hard, Errno::EINVAL)?;
        require(new.hard <= before.hard || is_privileged, Errno::EPERM)?;
        let most_files = cx.kernel.sysctl(Sysctl::HighestDescriptorLimit);
        require(resource != RLIMIT_NOFILE || new.hard <= most_files, Errno::EPERM)?;
        cx.kernel.tasks.processes[pid].limits.0[resource as usize] = new;
        match resource {
            RLIMIT_CPU => cx.kernel.enforce_cpu_limit(pid, cx.host.now()),
            RLIMIT_STACK if pid == cx.pid => crate::exec::grow_stack(cx)?,
            _ => {}
        }
    }
    cx.write_unless_null(old, &before)?;
    Ok(0)
}

fn prctl(cx: &mut Call, option: u32, argument: u64, second: u64) -> Outcome {
    const TIMER_SLACK_NANOS: u64 = 50_000;
    let pointer = GuestAddr(argument);
    match option {
        PR_SET_NAME => {
            cx.thread_mut().name = match cx.read_string(pointer, NAME_SIZE) {
                Err(Errno::ENAMETOOLONG) => cx.read_array(pointer.cast(), NAME_SIZE - 1)?,
                name => name?,
            }
        }
        PR_GET_NAME => {
            let mut name = cx.thread().name.clone();
            name.resize(NAME_SIZE, 0);
            cx.write_bytes(pointer, &name)?;
        }
        PR_SET_PDEATHSIG => {
            cx.process_mut().parent_death_signal =
                (argument != 0).then(|| Signal::new(argument as i32)).transpose()?;
        }
        PR_GET_PDEATHSIG => {
            cx.write(pointer.cast(), &cx.process().parent_death_signal.map_or(0, Signal::number))?
        }
        PR_SET_CHILD_SUBREAPER => cx.process_mut().is_subreaper = argument != 0,
        PR_GET_CHILD_SUBREAPER => cx.write(pointer.cast(), &i32::from(cx.process().is_subreaper))?,
        PR_SET_DUMPABLE if argument <= 1 => cx.process_mut().undumpable = argument == 0,
        PR_GET_DUMPABLE => return Ok((!cx.process().undumpable).into()),
        PR_SET_NO_NEW_PRIVS if argument == 1 => cx.process_mut().no_new_privileges = true,
        PR_GET_NO_NEW_PRIVS => return Ok(cx.process().no_new_privileges.into()),
        PR_SET_TIMERSLACK => cx.thread_mut().timer_slack_nanos = (argument != 0).then_some(argument),
        PR_GET_TIMERSLACK => return Ok(cx.thread().timer_slack_nanos.unwrap_or(TIMER_SLACK_NANOS)),
        PR_SET_SECCOMP => return super::seccomp::set_mode(cx, argument, GuestAddr(second)),
        PR_GET_SECCOMP => return Ok(cx.kernel.seccomp.number_of_mode(cx.tid)),
        // There are no huge pages or tracers for these to change.
        PR_SET_THP_DISABLE | PR_GET_THP_DISABLE | PR_SET_PTRACER => {}
        _ => return super::capability::prctl(cx, option, argument, second),
    }
    Ok(0)
}

fn arch_prctl(cx: &mut Call, option: u32, argument: GuestAddr) -> Outcome {
    const SET_GS: u32 = 0x1001;
    const SET_FS: u32 = 0x1002;
    const GET_FS: u32 = 0x1003;
    const GET_GS: u32 = 0x1004;
    const REQUEST_MORE_REGISTERS: u32 = 0x1023;
    let registers = *cx.kernel.registers(cx.tid);
    match option {
        SET_FS | SET_GS if argument >= USER_TOP => return fail(Errno::EPERM),
        SET_FS => cx.registers_mut().fs_base = argument.0,
        SET_GS => cx.registers_mut().gs_base = argument.0,
        GET_FS => cx.write(argument.cast(), &registers.fs_base)?,
        GET_GS => cx.write(argument.cast(), &registers.gs_base)?,
        REQUEST_MORE_REGISTERS => {
            cx.kernel.tasks.note_unsupported("arch_prctl for the CPU feature AMX".into());
            return fail(Errno::EOPNOTSUPP);
        }
        _ => return fail(Errno::EINVAL),
    }
    Ok(0)
}

fn personality(cx: &mut Call, wanted: u32) -> Outcome {
    const QUERY: u32 = u32::MAX;
    let before = cx.personality();
    if let Some(wanted) = Personality::from_bits(wanted) {
        cx.set_personality(wanted);
    } else if wanted != QUERY {
        cx.kernel.tasks.note_unsupported(format!("personality {wanted:#x}"));
        return fail(Errno::EINVAL);
    }
    Ok(before.bits().into())
}
