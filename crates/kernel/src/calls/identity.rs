//! Who a thread is: its ids, process group, session, users and capabilities.

use abi::{Errno, UserPtr};
use zerocopy::IntoBytes;

use super::calls;
use crate::call::{Call, Outcome, fail, require};
use crate::task::{Credentials, Ids};
use crate::{Pid, Tid};

calls![
    getpid, gettid, getppid, getpgid, getpgrp, setpgid, getsid, setsid, getgroups, setgroups,
    getuid = real::<User>, geteuid = effective::<User>, getresuid = get_all::<User>,
    getgid = real::<Group>, getegid = effective::<Group>, getresgid = get_all::<Group>,
    setuid = set::<User>, setreuid = set_two::<User>, setresuid = set_three::<User>, setfsuid = set_file_system::<User>,
    setgid = set::<Group>, setregid = set_two::<Group>, setresgid = set_three::<Group>, setfsgid = set_file_system::<Group>,
    capget: "root has every capability, and others have none",
    capset: "changes nothing",
];

/// In place of an id, it leaves that id alone.
const UNCHANGED: u32 = u32::MAX;
const MOST_GROUPS: usize = 65536;

fn getpid(cx: &mut Call) -> Outcome {
    Ok(cx.pid.0 as u64)
}

fn gettid(cx: &mut Call) -> Outcome {
    Ok(cx.tid.0 as u64)
}

fn getppid(cx: &mut Call) -> Outcome {
    Ok(cx.process().parent.0 as u64)
}

fn getpgid(cx: &mut Call, pid: Pid) -> Outcome {
    Ok(cx.kernel.tasks.processes[cx.named_process(pid)?].group.0 as u64)
}

fn getpgrp(cx: &mut Call) -> Outcome {
    getpgid(cx, Pid(0))
}

fn getsid(cx: &mut Call, pid: Pid) -> Outcome {
    Ok(cx.kernel.tasks.processes[cx.named_process(pid)?].session.0 as u64)
}

fn setpgid(cx: &mut Call, pid: Pid, group: Pid) -> Outcome {
    require(group.0 >= 0, Errno::EINVAL)?;
    let pid = cx.named_process(pid)?;
    let group = if group == Pid(0) { pid } else { group };
    let (processes, session) = (&cx.kernel.tasks.processes, cx.process().session);
    let target = &processes[pid];
    require(pid == cx.pid || target.parent == cx.pid, Errno::ESRCH)?;
    require(target.session == session && session != pid, Errno::EPERM)?;
    require(pid == cx.pid || !target.has_executed, Errno::EACCES)?;
    require(group == pid || processes.values().any(|other| (other.group, other.session) == (group, session)), Errno::EPERM)?;
    cx.kernel.tasks.processes[pid].group = group;
    Ok(0)
}

fn setsid(cx: &mut Call) -> Outcome {
    let pid = cx.pid;
    require(cx.kernel.tasks.processes.values().all(|process| process.group != pid), Errno::EPERM)?;
    let process = cx.process_mut();
    (process.group, process.session) = (pid, pid);
    Ok(pid.0 as u64)
}

/// Users and groups follow the same rules.
trait Kind {
    fn ids(credentials: &mut Credentials) -> &mut Ids;

    fn get(cx: &Call) -> Ids {
        *Self::ids(&mut Credentials { groups: Vec::new(), ..*cx.credentials() })
    }

    fn put(cx: &mut Call, ids: Ids) -> Outcome {
        *Self::ids(&mut cx.thread_mut().credentials) = ids;
        cx.process_mut().uid = cx.credentials().user.real;
        Ok(0)
    }
}

struct User;
struct Group;

impl Kind for User {
    fn ids(credentials: &mut Credentials) -> &mut Ids {
        &mut credentials.user
    }
}

impl Kind for Group {
    fn ids(credentials: &mut Credentials) -> &mut Ids {
        &mut credentials.group
    }
}

fn real<K: Kind>(cx: &mut Call) -> Outcome {
    Ok(K::get(cx).real.into())
}

fn effective<K: Kind>(cx: &mut Call) -> Outcome {
    Ok(K::get(cx).effective.into())
}

fn get_all<K: Kind>(cx: &mut Call, real: UserPtr<u32>, effective: UserPtr<u32>, saved: UserPtr<u32>) -> Outcome {
    let ids = K::get(cx);
    cx.write(real, &ids.real)?;
    cx.write(effective, &ids.effective)?;
    cx.write(saved, &ids.saved)?;
    Ok(0)
}

fn set<K: Kind>(cx: &mut Call, id: u32) -> Outcome {
    require(id != UNCHANGED, Errno::EINVAL)?;
    if cx.credentials().is_privileged() {
        return K::put(cx, Ids::all(id));
    }
    require([K::get(cx).real, K::get(cx).saved].contains(&id), Errno::EPERM)?;
    set_three::<K>(cx, UNCHANGED, id, UNCHANGED)
}

fn set_two<K: Kind>(cx: &mut Call, real: u32, effective: u32) -> Outcome {
    let old = K::get(cx);
    require(cx.credentials().is_privileged() || [UNCHANGED, old.real, old.effective].contains(&real), Errno::EPERM)?;
    let saved = match (real, effective) {
        (UNCHANGED, _) if [UNCHANGED, old.real].contains(&effective) => UNCHANGED,
        (_, UNCHANGED) => old.effective,
        _ => effective,
    };
    set_three::<K>(cx, real, effective, saved)
}

fn set_three<K: Kind>(cx: &mut Call, real: u32, effective: u32, saved: u32) -> Outcome {
    let old = K::get(cx);
    let is_allowed = |&id: &u32| id == UNCHANGED || old.includes(id) || cx.credentials().is_privileged();
    require([real, effective, saved].iter().all(is_allowed), Errno::EPERM)?;
    let [real, effective, saved] = [(real, old.real), (effective, old.effective), (saved, old.saved)]
        .map(|(new, old)| if new == UNCHANGED { old } else { new });
    K::put(cx, Ids { real, effective, saved, file_system: effective })
}

/// setfsuid(2) returns the old id whether or not it succeeds.
fn set_file_system<K: Kind>(cx: &mut Call, id: u32) -> Outcome {
    let old = K::get(cx);
    if id != UNCHANGED && (old.includes(id) || cx.credentials().is_privileged()) {
        K::put(cx, Ids { file_system: id, ..old })?;
    }
    Ok(old.file_system.into())
}

fn getgroups(cx: &mut Call, room: i32, to: UserPtr<u32>) -> Outcome {
    let groups = cx.credentials().groups.clone();
    if room != 0 {
        require(room >= groups.len() as i32, Errno::EINVAL)?;
        cx.write_bytes(to.addr, groups.as_bytes())?;
    }
    Ok(groups.len() as u64)
}

fn setgroups(cx: &mut Call, count: u32, from: UserPtr<u32>) -> Outcome {
    require(cx.credentials().is_privileged(), Errno::EPERM)?;
    require(count as usize <= MOST_GROUPS, Errno::EINVAL)?;
    let mut groups = cx.read_array(from, count as usize)?;
    groups.sort_unstable();
    cx.thread_mut().credentials.groups = groups;
    Ok(0)
}

abi::user_struct! {
    struct CapabilityHeader {
        version: u32,
        thread: i32,
    }

    /// One word of each set.
    struct Capabilities {
        effective: u32,
        permitted: u32,
        inheritable: u32,
    }
}

/// The words that make up all of Linux's capabilities.
const ALL_CAPABILITIES: [u32; 2] = [u32::MAX, 0x1ff];

/// Returns the thread that a header names, and how many words its version has.
fn read_header(cx: &mut Call, at: UserPtr<CapabilityHeader>) -> Outcome<(Tid, usize)> {
    const VERSIONS: [u32; 3] = [0x1998_0330, 0x2007_1026, 0x2008_0522];
    let header = cx.read(at)?;
    let Some(version) = VERSIONS.iter().position(|&version| version == header.version) else {
        cx.write(at.addr.cast(), &VERSIONS[2])?;
        return fail(Errno::EINVAL);
    };
    Ok((cx.named_thread(Tid(header.thread))?, if version == 0 { 1 } else { 2 }))
}

fn capget(cx: &mut Call, header: UserPtr<CapabilityHeader>, to: UserPtr<Capabilities>) -> Outcome {
    let named = read_header(cx, header);
    // With nowhere to put them, the caller is only asking for the version.
    if to.is_null() {
        return Ok(0);
    }
    let (tid, words) = named?;
    let user = cx.kernel.tasks.threads[tid].credentials.user;
    let sets = ALL_CAPABILITIES.map(|all| Capabilities {
        effective: if user.effective == 0 { all } else { 0 },
        permitted: if user.includes(0) { all } else { 0 },
        inheritable: 0,
    });
    cx.write_bytes(to.addr, sets[..words].as_bytes())?;
    Ok(0)
}

fn capset(cx: &mut Call, header: UserPtr<CapabilityHeader>, from: UserPtr<Capabilities>) -> Outcome {
    let (tid, words) = read_header(cx, header)?;
    cx.read_array(from, words)?;
    require(tid == cx.tid, Errno::EPERM)?;
    Ok(0)
}
