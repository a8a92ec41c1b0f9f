//! The files that describe the machine as the program sees it, which is the same on every host.

use std::time::Duration;

use abi::PAGE_SIZE;
use state::Moment;
use tcp::{Family, Protocol};

use self::Item::{Computed, Directory, Link, OfInterface, Setting, Text};
use super::system_v;
use crate::RELEASE;
use crate::call::Call;
use crate::net::interfaces::Interface;
use crate::net::listing;

#[derive(Clone, Copy)]
pub(super) enum Item {
    Directory,
    Text(&'static str),
    Computed(fn(&mut Call) -> String),
    Link(fn(&Call) -> String),
    /// The sysctl that its path names.
    Setting,
    /// A fact about the interface that its directory is named for.
    OfInterface(fn(Interface) -> String),
}

pub(super) fn sysctl_at(path: &str) -> String {
    path.trim_start_matches("/proc/sys/").replace('/', ".")
}

pub(super) const MOUNT_TABLE: &str = "\
understudy / ext4 rw,relatime 0 0
proc /proc proc rw,nosuid,nodev,noexec 0 0
sysfs /sys sysfs ro,nosuid,nodev,noexec 0 0
shm /dev/shm tmpfs rw,nosuid,nodev 0 0
";

const HARDWARE_ADDRESS: Item = OfInterface(|it| model::MacAddress(it.hardware_address).to_string());
const HARDWARE_TYPE: Item = OfInterface(|it| it.hardware_type.to_string());
const FLAGS: Item = OfInterface(|it| format!("{:#x}", it.flags as u16));
const INDEX: Item = OfInterface(|it| it.index.to_string());
const MTU: Item = OfInterface(|it| it.mtu.to_string());

/// Saved state names these by their index, so a new one goes at the end.
pub(super) const ITEMS: &[(&str, Item)] = &[
    ("/proc", Directory),
    ("/proc/self", Link(|cx| cx.pid.0.to_string())),
    ("/proc/thread-self", Link(|cx| format!("{}/task/{}", cx.pid.0, cx.tid.0))),
    ("/proc/mounts", Link(|_| "self/mounts".to_owned())),
    ("/proc/cmdline", Text("\n")),
    ("/proc/cpuinfo", Computed(cpuinfo)),
    ("/proc/filesystems", Text("nodev\tproc\nnodev\tsysfs\nnodev\ttmpfs\n\text4\n")),
    ("/proc/loadavg", Computed(loadavg)),
    ("/proc/meminfo", Computed(meminfo)),
    ("/proc/stat", Computed(stat)),
    ("/proc/swaps", Text("Filename\tType\tSize\tUsed\tPriority\n")),
    ("/proc/uptime", Computed(|cx| format!("{:.2} 0.00\n", uptime(cx).as_secs_f64()))),
    ("/proc/version", Computed(|_| format!("Linux version {RELEASE} (understudy) #1 SMP\n"))),
    ("/proc/net", Directory),
    ("/proc/net/if_inet6", Computed(|cx| listing::v6_addresses(cx.kernel))),
    ("/proc/sys", Directory),
    ("/proc/sys/fs", Directory),
    ("/proc/sys/fs/file-max", Text("1048576\n")),
    ("/proc/sys/fs/nr_open", Text("1048576\n")),
    ("/proc/sys/fs/pipe-max-size", Text("1048576\n")),
    ("/proc/sys/kernel", Directory),
    ("/proc/sys/kernel/cap_last_cap", Text("40\n")),
    ("/proc/sys/kernel/core_pattern", Text("core\n")),
    (
        "/proc/sys/kernel/hostname",
        Computed(|cx| format!("{}\n", cx.kernel.tasks.system.hostname.escape_ascii())),
    ),
    ("/proc/sys/kernel/ngroups_max", Text("65536\n")),
    ("/proc/sys/kernel/osrelease", Computed(|_| format!("{RELEASE}\n"))),
    ("/proc/sys/kernel/ostype", Text("Linux\n")),
    ("/proc/sys/kernel/pid_max", Text("4194304\n")),
    ("/proc/sys/kernel/threads-max", Text("32768\n")),
    ("/proc/sys/kernel/random", Directory),
    ("/proc/sys/kernel/random/entropy_avail", Text("256\n")),
    ("/proc/sys/kernel/random/uuid", Computed(random_uuid)),
    ("/proc/sys/net", Directory),
    ("/proc/sys/net/core", Directory),
    ("/proc/sys/net/core/somaxconn", Setting),
    ("/proc/sys/net/ipv4", Directory),
    ("/proc/sys/net/ipv4/ip_local_port_range", Text("32768\t60999\n")),
    ("/proc/sys/vm", Directory),
    ("/proc/sys/vm/max_map_count", Text("65530\n")),
    ("/proc/sys/vm/mmap_min_addr", Text("65536\n")),
    ("/proc/sys/vm/overcommit_memory", Setting),
    ("/proc/sys/vm/swappiness", Text("0\n")),
    ("/sys", Directory),
    ("/sys/devices", Directory),
    ("/sys/devices/system", Directory),
    ("/sys/devices/system/cpu", Directory),
    ("/sys/devices/system/cpu/online", Computed(cpu_list)),
    ("/sys/devices/system/cpu/possible", Computed(cpu_list)),
    ("/sys/devices/system/cpu/present", Computed(cpu_list)),
    ("/sys/fs", Directory),
    ("/sys/fs/cgroup", Directory),
    ("/sys/kernel", Directory),
    ("/sys/kernel/mm", Directory),
    ("/sys/kernel/mm/transparent_hugepage", Directory),
    ("/sys/kernel/mm/transparent_hugepage/enabled", Text("always madvise [never]\n")),
    ("/sys/kernel/mm/transparent_hugepage/hpage_pmd_size", Text("2097152\n")),
    ("/proc/net/dev", Computed(|cx| listing::devices(cx.kernel))),
    ("/proc/net/route", Computed(|cx| listing::routes(cx.kernel))),
    ("/proc/net/tcp", Computed(|cx| listing::sockets(cx.kernel, Protocol::Tcp, Family::V4))),
    ("/proc/net/tcp6", Computed(|cx| listing::sockets(cx.kernel, Protocol::Tcp, Family::V6))),
    ("/proc/net/udp", Computed(|cx| listing::sockets(cx.kernel, Protocol::Udp, Family::V4))),
    ("/proc/net/udp6", Computed(|cx| listing::sockets(cx.kernel, Protocol::Udp, Family::V6))),
    ("/proc/sys/kernel/msgmax", Setting),
    ("/proc/sys/kernel/msgmnb", Setting),
    ("/proc/sys/kernel/msgmni", Setting),
    ("/proc/sys/kernel/sem", Setting),
    ("/proc/sys/kernel/shmall", Setting),
    ("/proc/sys/kernel/shmmax", Setting),
    ("/proc/sys/kernel/shmmni", Setting),
    ("/proc/sys/kernel/random/boot_id", Computed(|cx| uuid(cx.kernel.tasks.system.boot_id))),
    ("/proc/sys/net/core/rmem_max", Setting),
    ("/proc/sys/net/core/wmem_max", Setting),
    ("/proc/diskstats", Text("")),
    ("/proc/vmstat", Computed(vmstat)),
    ("/proc/net/snmp", Computed(|cx| listing::statistics(cx.kernel))),
    ("/proc/net/unix", Computed(|cx| listing::unix_sockets(cx.kernel))),
    ("/proc/sys/fs/file-nr", Computed(|cx| format!("{}\t0\t1048576\n", cx.kernel.files.open.len()))),
    ("/proc/sys/fs/inotify", Directory),
    ("/proc/sys/fs/inotify/max_queued_events", Text("16384\n")),
    ("/proc/sys/fs/inotify/max_user_instances", Text("128\n")),
    ("/proc/sys/fs/inotify/max_user_watches", Text("65536\n")),
    ("/proc/sys/kernel/domainname", Computed(domain_name)),
    ("/proc/sys/kernel/version", Text("#1 SMP Understudy\n")),
    ("/proc/sysvipc", Directory),
    ("/proc/sysvipc/msg", Computed(system_v::queues)),
    ("/proc/sysvipc/sem", Computed(system_v::semaphores)),
    ("/proc/sysvipc/shm", Computed(system_v::segments)),
    ("/proc/sys/fs/aio-max-nr", Text("65536\n")),
    ("/proc/sys/fs/mqueue", Directory),
    ("/proc/sys/fs/mqueue/msg_max", Text("10\n")),
    ("/proc/sys/fs/mqueue/msgsize_max", Text("8192\n")),
    ("/proc/sys/fs/mqueue/queues_max", Text("256\n")),
    ("/proc/sys/kernel/randomize_va_space", Text("2\n")),
    ("/proc/sys/kernel/tainted", Text("0\n")),
    ("/proc/sys/net/ipv4/tcp_keepalive_intvl", Setting),
    ("/proc/sys/net/ipv4/tcp_keepalive_probes", Setting),
    ("/proc/sys/net/ipv4/tcp_keepalive_time", Setting),
    ("/proc/locks", Computed(|cx| crate::fs::locks::list_locks(cx.kernel))),
    ("/sys/class", Directory),
    ("/sys/class/net", Directory),
    ("/sys/class/net/lo", Directory),
    ("/sys/class/net/lo/address", HARDWARE_ADDRESS),
    ("/sys/class/net/lo/addr_len", Text("6\n")),
    ("/sys/class/net/lo/carrier", Text("1\n")),
    ("/sys/class/net/lo/flags", FLAGS),
    ("/sys/class/net/lo/ifindex", INDEX),
    ("/sys/class/net/lo/mtu", MTU),
    ("/sys/class/net/lo/operstate", Text("up\n")),
    ("/sys/class/net/lo/type", HARDWARE_TYPE),
    ("/sys/class/net/eth0", Directory),
    ("/sys/class/net/eth0/address", HARDWARE_ADDRESS),
    ("/sys/class/net/eth0/addr_len", Text("6\n")),
    ("/sys/class/net/eth0/carrier", Text("1\n")),
    ("/sys/class/net/eth0/flags", FLAGS),
    ("/sys/class/net/eth0/ifindex", INDEX),
    ("/sys/class/net/eth0/mtu", MTU),
    ("/sys/class/net/eth0/operstate", Text("up\n")),
    ("/sys/class/net/eth0/type", HARDWARE_TYPE),
    ("/proc/sys/kernel/modify_ldt", Setting),
];

/// A time in the unit of `USER_HZ`.
pub(super) fn ticks(time: Duration) -> u128 {
    time.as_millis() / 10
}

fn uptime(cx: &Call) -> Duration {
    cx.now() - Moment(0)
}

pub(super) fn cpu_list(cx: &mut Call) -> String {
    match cx.host.machine().cpus {
        0 | 1 => "0\n".to_owned(),
        cpus => format!("0-{}\n", cpus - 1),
    }
}

/// The flags are those that every x86-64 machine has. Programs learn of the rest from `cpuid`.
/// The rate is that of `rdtsc`, which counts nanoseconds.
fn cpuinfo(cx: &mut Call) -> String {
    let cpus = cx.host.machine().cpus;
    let describe = |cpu| {
        format!(
            "processor\t: {cpu}\nvendor_id\t: Understudy\ncpu family\t: 6\nmodel\t\t: 0\n\
             model name\t: Understudy virtual CPU\ncpu MHz\t\t: 1000.000\nphysical id\t: 0\nsiblings\t: {cpus}\n\
             core id\t\t: {cpu}\ncpu cores\t: {cpus}\nfpu\t\t: yes\n\
             flags\t\t: fpu tsc cx8 cmov clflush mmx fxsr sse sse2 syscall nx lm constant_tsc nonstop_tsc\n\
             bogomips\t: 2000.00\ncache_alignment\t: 64\n\n"
        )
    };
    (0..cpus).map(describe).collect()
}

fn loadavg(cx: &mut Call) -> String {
    let tasks = &cx.kernel.tasks;
    format!("0.00 0.00 0.00 {}/{} {}\n", running_threads(cx), tasks.threads.len(), tasks.system.last_pid)
}

fn running_threads(cx: &Call) -> usize {
    cx.kernel.tasks.threads.keys().filter(|&&tid| !cx.kernel.waits.is_asleep(tid)).count()
}

fn meminfo(cx: &mut Call) -> String {
    let (total, used) = (cx.host.machine().memory_limit, cx.memory_used());
    let free = total.saturating_sub(used);
    let rows = [
        ("MemTotal:", total),
        ("MemFree:", free),
        ("MemAvailable:", free),
        ("Buffers:", 0),
        ("Cached:", 0),
        ("SwapCached:", 0),
        ("Active:", used),
        ("Inactive:", 0),
        ("SwapTotal:", 0),
        ("SwapFree:", 0),
        ("AnonPages:", used),
        ("Shmem:", 0),
        ("CommitLimit:", cx.commit_limit()),
        ("Hugepagesize:", 2 << 20),
    ];
    rows.map(|(name, bytes)| format!("{name:<15} {:>8} kB\n", bytes >> 10)).concat()
}

fn domain_name(cx: &mut Call) -> String {
    format!("{}\n", cx.kernel.tasks.system.domain_name.as_deref().unwrap_or(b"(none)").escape_ascii())
}

/// Nothing is ever paged in or out, as far as the program is concerned.
fn vmstat(cx: &mut Call) -> String {
    let used = cx.memory_used() / PAGE_SIZE;
    let free = (cx.host.machine().memory_limit / PAGE_SIZE).saturating_sub(used);
    format!(
        "nr_free_pages {free}\nnr_anon_pages {used}\npgpgin 0\npgpgout 0\npswpin 0\npswpout 0\npgfault 0\npgmajfault 0\n"
    )
}

fn stat(cx: &mut Call) -> String {
    cx.kernel.update_run_times(cx.host, |_, _| true);
    let (tasks, cpus) = (&cx.kernel.tasks, cx.host.machine().cpus.max(1));
    let run_time =
        |(&pid, process): (_, &crate::task::Process)| tasks.process_run_time(pid) + process.children_run_time;
    let busy: Duration = tasks.processes.iter().map(run_time).sum();
    let idle = (uptime(cx) * cpus).saturating_sub(busy);
    let line = |name: String, share| {
        format!("{name} {} 0 0 {} 0 0 0 0 0 0\n", ticks(busy / share), ticks(idle / share))
    };
    let each_cpu: String = (0..cpus).map(|cpu| line(format!("cpu{cpu}"), cpus)).collect();
    format!(
        "{}{each_cpu}intr 0\nctxt 0\nbtime {}\nprocesses {}\nprocs_running {}\nprocs_blocked 0\n",
        line("cpu ".to_owned(), 1),
        cx.host.boot_time().as_secs(),
        tasks.system.last_pid,
        running_threads(cx),
    )
}

fn random_uuid(cx: &mut Call) -> String {
    let mut bytes = [0; 16];
    cx.host.fill_random(&mut bytes);
    uuid(bytes)
}

fn uuid(mut bytes: [u8; 16]) -> String {
    // Version 4, variant 1.
    (bytes[6], bytes[8]) = (bytes[6] & 0x0f | 0x40, bytes[8] & 0x3f | 0x80);
    let hex = format!("{:032x}", u128::from_be_bytes(bytes));
    format!("{}-{}-{}-{}-{}\n", &hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..])
}
