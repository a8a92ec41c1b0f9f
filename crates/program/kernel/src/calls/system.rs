//! What a program can ask about its machine.

use abi::{Errno, GuestAddr, UserPtr};
use linux_raw_sys::general::{GRND_INSECURE, GRND_NONBLOCK, GRND_RANDOM};
use state::Moment;

use super::calls;
use crate::call::{Call, Outcome, fail, require};
use crate::task::{CapabilitySet, Personality};

calls![
    uname, sethostname, setdomainname, sysinfo, getrandom,
    rseq = absent: "always ENOSYS, which C libraries expect",
];

const FIELD_SIZE: usize = 65;

abi::user_struct! {
    struct SystemInfo {
        uptime: u64,
        loads: [u64; 3],
        total_memory: u64,
        free_memory: u64,
        other_memory: [u64; 4],
        threads: u64,
        high_memory: [u64; 2],
        unit: u64,
    }
}

abi::on_i386! {
    SystemInfo { word(uptime, loads, total_memory, free_memory, other_memory, threads, high_memory, unit); 8 more };
}

fn uname(cx: &mut Call, to: GuestAddr) -> Outcome {
    let system = &cx.kernel.tasks.system;
    let (hostname, domain) = (&system.hostname[..], system.domain_name.as_deref().unwrap_or(b"(none)"));
    let has = |wish| cx.personality().contains(wish);
    let release = if has(Personality::RELEASE_2_6) { crate::RELEASE_AS_2_6 } else { crate::RELEASE };
    let machine = if has(Personality::MACHINE_OF_32_BITS) { "i686" } else { "x86_64" };
    let fields = [b"Linux", hostname, release.as_bytes(), b"#1 SMP Understudy", machine.as_bytes(), domain];
    let padded = |field: &&[u8]| {
        field
            .iter()
            .copied()
            .take(FIELD_SIZE - 1)
            .chain(std::iter::repeat(0))
            .take(FIELD_SIZE)
            .collect::<Vec<_>>()
    };
    let bytes: Vec<u8> = fields.iter().flat_map(padded).collect();
    cx.write_bytes(to, &bytes)?;
    Ok(0)
}

fn sethostname(cx: &mut Call, from: UserPtr<u8>, len: usize) -> Outcome {
    cx.kernel.tasks.system.hostname = read_new_name(cx, from, len)?;
    Ok(0)
}

fn setdomainname(cx: &mut Call, from: UserPtr<u8>, len: usize) -> Outcome {
    cx.kernel.tasks.system.domain_name = Some(read_new_name(cx, from, len)?);
    Ok(0)
}

fn read_new_name(cx: &mut Call, from: UserPtr<u8>, len: usize) -> Result<Vec<u8>, Errno> {
    require(cx.credentials().has(CapabilitySet::SYS_ADMIN), Errno::EPERM)?;
    require(len < FIELD_SIZE, Errno::EINVAL)?;
    cx.read_array(from, len)
}

fn sysinfo(cx: &mut Call, to: UserPtr<SystemInfo>) -> Outcome {
    let total_memory = cx.host.machine().memory_limit;
    let unit = if cx.dialect.is_i386() && total_memory > u32::MAX.into() { abi::PAGE_SIZE } else { 1 };
    let info = SystemInfo {
        uptime: (cx.now() - Moment(0)).as_secs() + 1,
        total_memory: total_memory / unit,
        free_memory: total_memory.saturating_sub(cx.memory_used()) / unit,
        threads: cx.kernel.tasks.threads.len() as u64,
        unit,
        ..SystemInfo::default()
    };
    cx.write(to, &info)?;
    Ok(0)
}

fn getrandom(cx: &mut Call, to: GuestAddr, len: u64, flags: u32) -> Outcome {
    let exclusive = GRND_RANDOM | GRND_INSECURE;
    require(flags & !(GRND_NONBLOCK | exclusive) == 0 && flags & exclusive != exclusive, Errno::EINVAL)?;
    crate::fs::Device::Random.read(cx, &mut crate::file::Buffer::user(to, len))
}

/// For a call that every program tries and none needs, so that it isn't reported as unsupported.
fn absent(_: &mut Call) -> Outcome {
    fail(Errno::ENOSYS)
}
