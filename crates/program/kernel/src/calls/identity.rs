//! Who a thread is: its ids, process group, session and users.

use abi::{Errno, OwnerId, UserPtr};

use super::calls;
use crate::Pid;
use crate::call::{Call, Outcome, require};
use crate::task::{CapabilitySet, Credentials, Ids};

calls![
    getpid,
    gettid,
    getppid,
    getpgid,
    getpgrp,
    setpgid,
    getsid,
    setsid,
    getgroups,
    setgroups,
    getuid = real::<User>,
    geteuid = effective::<User>,
    getresuid = get_all::<User>,
    getgid = real::<Group>,
    getegid = effective::<Group>,
    getresgid = get_all::<Group>,
    setuid = set::<User>,
    setreuid = set_two::<User>,
    setresuid = set_three::<User>,
    setfsuid = set_file_system::<User>,
    setgid = set::<Group>,
    setregid = set_two::<Group>,
    setresgid = set_three::<Group>,
    setfsgid = set_file_system::<Group>,
];

/// In place of an id, it leaves that id alone.
const UNCHANGED: u32 = u32::MAX;
const MAX_GROUPS: usize = 65536;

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
    Ok(cx.inspected_process(pid)?.group.0 as u64)
}

fn getpgrp(cx: &mut Call) -> Outcome {
    getpgid(cx, Pid(0))
}

fn getsid(cx: &mut Call, pid: Pid) -> Outcome {
    Ok(cx.inspected_process(pid)?.session.0 as u64)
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
    require(
        group == pid || processes.values().any(|other| (other.group, other.session) == (group, session)),
        Errno::EPERM,
    )?;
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
    /// Lets a thread take any id of this kind.
    const CAPABILITY: CapabilitySet;

    fn ids(credentials: &mut Credentials) -> &mut Ids;

    fn is_free(cx: &Call) -> bool {
        cx.credentials().has(Self::CAPABILITY)
    }

    fn get(cx: &Call) -> Ids {
        *Self::ids(&mut Credentials { groups: Vec::new(), ..*cx.credentials() })
    }

    fn put(cx: &mut Call, ids: Ids) -> Outcome {
        let credentials = &mut cx.thread_mut().credentials;
        let old_user = credentials.user;
        let old = std::mem::replace(Self::ids(credentials), ids);
        credentials.capabilities.follow_user(old_user, credentials.user);
        cx.process_mut().uid = cx.credentials().user.real;
        // Its memory may hold what the new user must not read: see PR_SET_DUMPABLE in prctl(2).
        cx.process_mut().undumpable |= (old.effective, old.file_system) != (ids.effective, ids.file_system);
        Ok(0)
    }
}

struct User;
struct Group;

impl Kind for User {
    const CAPABILITY: CapabilitySet = CapabilitySet::SETUID;

    fn ids(credentials: &mut Credentials) -> &mut Ids {
        &mut credentials.user
    }
}

impl Kind for Group {
    const CAPABILITY: CapabilitySet = CapabilitySet::SETGID;

    fn ids(credentials: &mut Credentials) -> &mut Ids {
        &mut credentials.group
    }
}

fn real<K: Kind>(cx: &mut Call) -> Outcome {
    Ok(cx.dialect.shown_id(K::get(cx).real).into())
}

fn effective<K: Kind>(cx: &mut Call) -> Outcome {
    Ok(cx.dialect.shown_id(K::get(cx).effective).into())
}

fn get_all<K: Kind>(
    cx: &mut Call,
    real: UserPtr<OwnerId>,
    effective: UserPtr<OwnerId>,
    saved: UserPtr<OwnerId>,
) -> Outcome {
    let ids = K::get(cx);
    for (to, number) in [(real, ids.real), (effective, ids.effective), (saved, ids.saved)] {
        cx.write(to, &OwnerId { number })?;
    }
    Ok(0)
}

fn set<K: Kind>(cx: &mut Call, id: u32) -> Outcome {
    require(id != UNCHANGED, Errno::EINVAL)?;
    if K::is_free(cx) {
        return K::put(cx, Ids::all(id));
    }
    require([K::get(cx).real, K::get(cx).saved].contains(&id), Errno::EPERM)?;
    set_three::<K>(cx, UNCHANGED, id, UNCHANGED)
}

fn set_two<K: Kind>(cx: &mut Call, real: u32, effective: u32) -> Outcome {
    let old = K::get(cx);
    require(K::is_free(cx) || [UNCHANGED, old.real, old.effective].contains(&real), Errno::EPERM)?;
    let saved = match (real, effective) {
        (UNCHANGED, _) if [UNCHANGED, old.real].contains(&effective) => UNCHANGED,
        (_, UNCHANGED) => old.effective,
        _ => effective,
    };
    set_three::<K>(cx, real, effective, saved)
}

fn set_three<K: Kind>(cx: &mut Call, real: u32, effective: u32, saved: u32) -> Outcome {
    let old = K::get(cx);
    let is_allowed = |&id: &u32| id == UNCHANGED || old.includes(id) || K::is_free(cx);
    require([real, effective, saved].iter().all(is_allowed), Errno::EPERM)?;
    let [real, effective, saved] = [(real, old.real), (effective, old.effective), (saved, old.saved)]
        .map(|(new, old)| if new == UNCHANGED { old } else { new });
    K::put(cx, Ids { real, effective, saved, file_system: effective })
}

/// setfsuid(2) returns the old id whether or not it succeeds.
fn set_file_system<K: Kind>(cx: &mut Call, id: u32) -> Outcome {
    let old = K::get(cx);
    if id != UNCHANGED && (old.includes(id) || K::is_free(cx)) {
        K::put(cx, Ids { file_system: id, ..old })?;
    }
    Ok(old.file_system.into())
}

fn getgroups(cx: &mut Call, room: i32, to: UserPtr<OwnerId>) -> Outcome {
    let groups = cx.credentials().groups.clone();
    if room != 0 {
        require(room >= groups.len() as i32, Errno::EINVAL)?;
        let shown = Vec::from_iter(groups.iter().flat_map(|&number| cx.dialect.encode(OwnerId { number })));
        cx.write_bytes(to.addr, &shown)?;
    }
    Ok(groups.len() as u64)
}

fn setgroups(cx: &mut Call, count: u32, from: UserPtr<OwnerId>) -> Outcome {
    require(Group::is_free(cx), Errno::EPERM)?;
    require(count as usize <= MAX_GROUPS, Errno::EINVAL)?;
    cx.require_memory(Errno::ENOMEM)?;
    let mut groups = Vec::from_iter(cx.read_array(from, count as usize)?.into_iter().map(|id| id.number));
    groups.sort_unstable();
    cx.thread_mut().credentials.groups = groups;
    Ok(0)
}
