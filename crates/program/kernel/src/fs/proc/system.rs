//! The files that describe the machine as a whole: its kernel, its uptime, its devices and its mounts.

use std::time::Duration;

use state::Moment;

use super::catalog::Item::{Computed, ComputedLink, Directory, Link, Listed, Name, Text};
use super::catalog::Table;
use super::system_v;
use crate::RELEASE;
use crate::call::Call;

pub(super) const FILES: Table = &[
    ("/proc/self", ComputedLink(|cx| cx.pid.0.to_string())),
    ("/proc/thread-self", ComputedLink(|cx| format!("{}/task/{}", cx.pid.0, cx.tid.0))),
    ("/proc/mounts", Link("self/mounts")),
    ("/proc/cmdline", Computed(|_| "\n".to_owned())),
    (
        "/proc/devices",
        Text("Character devices:\n  1 mem\n  5 /dev/tty\n  5 /dev/ptmx\n136 pts\n\nBlock devices:"),
    ),
    ("/proc/{diskstats,misc,modules}", Text("")),
    (
        "/proc/filesystems",
        Text("nodev\tproc\nnodev\tsysfs\nnodev\ttmpfs\nnodev\tcgroup2\nnodev\tdevpts\n\text4"),
    ),
    ("/proc/loadavg", Computed(loadavg)),
    ("/proc/locks", Listed(|cx, out| crate::fs::locks::list_locks(cx.kernel, out))),
    ("/proc/partitions", Text("major minor  #blocks  name\n")),
    ("/proc/stat", Computed(stat)),
    ("/proc/sysvipc/msg", Listed(system_v::queues)),
    ("/proc/sysvipc/sem", Listed(system_v::semaphores)),
    ("/proc/sysvipc/shm", Listed(system_v::segments)),
    ("/proc/tty/drivers", Text(TERMINAL_DRIVERS)),
    ("/proc/uptime", Computed(uptime_and_idle_time)),
    ("/proc/version", Computed(|_| format!("Linux version {RELEASE} (understudy) #1 SMP\n"))),
    ("/proc/sys/fs/aio-nr", Computed(|cx| format!("{}\n", cx.kernel.memory.aio.total_capacity()))),
    (
        "/proc/sys/fs/dentry-state",
        Computed(|cx| format!("{}\t0\t45\t0\t0\t0\n", cx.kernel.fs.tree.inode_count())),
    ),
    ("/proc/sys/fs/file-nr", Computed(open_files)),
    ("/proc/sys/fs/inode-nr", Computed(|cx| format!("{}\t0\n", cx.kernel.fs.tree.inode_count()))),
    (
        "/proc/sys/fs/inode-state",
        Computed(|cx| format!("{}\t0\t0\t0\t0\t0\t0\n", cx.kernel.fs.tree.inode_count())),
    ),
    ("/proc/sys/kernel/arch", Text("x86_64")),
    ("/proc/sys/kernel/cap_last_cap", Text("40")),
    (
        "/proc/sys/kernel/domainname",
        Name(|system| system.domain_name.get_or_insert_with(|| b"(none)".into())),
    ),
    ("/proc/sys/kernel/hostname", Name(|system| &mut system.hostname)),
    ("/proc/sys/kernel/ngroups_max", Text("65536")),
    ("/proc/sys/kernel/ns_last_pid", Computed(|cx| format!("{}\n", cx.kernel.tasks.system.last_pid))),
    ("/proc/sys/kernel/osrelease", Text(RELEASE)),
    ("/proc/sys/kernel/ostype", Text("Linux")),
    ("/proc/sys/kernel/random/boot_id", Computed(|cx| uuid(cx.kernel.tasks.system.boot_id))),
    ("/proc/sys/kernel/random/{entropy_avail,poolsize}", Text("256")),
    ("/proc/sys/kernel/random/uuid", Computed(random_uuid)),
    ("/proc/sys/kernel/seccomp/actions_avail", Text("kill_process kill_thread trap errno trace log allow")),
    ("/proc/sys/kernel/seccomp/actions_logged", Text("")),
    ("/proc/sys/kernel/version", Text("#1 SMP Understudy")),
    ("/proc/sys/crypto/fips_enabled", Text("0")),
    ("/sys/{block,class/block,dev/block,dev/char,devices/virtual,firmware,module}", Directory),
    ("/sys/devices/system/clocksource/clocksource0/{available,current}_clocksource", Text("tsc")),
];

const TERMINAL_DRIVERS: &str = "\
/dev/tty             /dev/tty        5       0 system:/dev/tty
/dev/ptmx            /dev/ptmx       5       2 system
pty_slave            /dev/pts      136 0-1048575 pty:slave
pty_master           /dev/ptm      128 0-1048575 pty:master";

/// A time in the unit of `USER_HZ`.
pub(super) fn ticks(time: Duration) -> u128 {
    time.as_millis() / 10
}

fn uptime(cx: &Call) -> Duration {
    cx.now() - Moment(0)
}

/// The CPU time of all processes, and the rest of what the CPUs have had.
pub(super) fn busy_and_idle_time(cx: &mut Call) -> [Duration; 2] {
    cx.kernel.update_run_times(cx.host, |_, _| true);
    let tasks = &cx.kernel.tasks;
    let run_time =
        |(&pid, process): (_, &crate::task::Process)| tasks.process_run_time(pid) + process.children_run_time;
    let busy: Duration = tasks.processes.iter().map(run_time).sum();
    [busy, (uptime(cx) * cx.host.machine().cpus).saturating_sub(busy)]
}

fn uptime_and_idle_time(cx: &mut Call) -> String {
    let [_, idle] = busy_and_idle_time(cx);
    format!("{:.2} {:.2}\n", uptime(cx).as_secs_f64(), idle.as_secs_f64())
}

fn open_files(cx: &mut Call) -> String {
    format!("{}\t0\t{}", cx.kernel.files.open.len(), cx.kernel.show_sysctl("fs.file-max"))
}

fn loadavg(cx: &mut Call) -> String {
    let tasks = &cx.kernel.tasks;
    format!("0.00 0.00 0.00 {}/{} {}\n", running_threads(cx), tasks.threads.len(), tasks.system.last_pid)
}

fn running_threads(cx: &Call) -> usize {
    cx.kernel.tasks.threads.keys().filter(|&&tid| !cx.kernel.waits.is_asleep(tid)).count()
}

fn stat(cx: &mut Call) -> String {
    let [busy, idle] = busy_and_idle_time(cx);
    let (tasks, cpus) = (&cx.kernel.tasks, cx.host.machine().cpus.max(1));
    let line = |name: String, share| {
        format!("{name} {} 0 0 {} 0 0 0 0 0 0\n", ticks(busy / share), ticks(idle / share))
    };
    let each_cpu: String = (0..cpus).map(|cpu| line(format!("cpu{cpu}"), cpus)).collect();
    format!(
        "{}{each_cpu}intr 0\nctxt 0\nbtime {}\nprocesses {}\nprocs_running {}\nprocs_blocked 0\n\
         softirq 0 0 0 0 0 0 0 0 0 0 0\n",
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
