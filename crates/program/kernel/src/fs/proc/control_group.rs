//! The one control group, of version 2, that has the service's limits. As in a container, it can only be read.

use model::Sysctl;

use super::catalog::Item::{Computed, Text};
use super::catalog::Table;
use super::memory::figures;
use super::processors::LIST_OF_ALL;
use crate::call::Call;

const PERIOD_MICROS: u32 = 100_000;

pub(super) const FILES: Table = &[
    ("/proc/cgroups", Computed(controllers)),
    ("/sys/fs/cgroup/cgroup.controllers", Text("cpuset cpu io memory pids")),
    ("/sys/fs/cgroup/cgroup.events", Text("populated 1\nfrozen 0")),
    ("/sys/fs/cgroup/cgroup.procs", Computed(|cx| lines(cx.kernel.tasks.processes.keys().map(|pid| pid.0)))),
    ("/sys/fs/cgroup/cgroup.stat", Text("nr_descendants 0\nnr_dying_descendants 0")),
    ("/sys/fs/cgroup/cgroup.threads", Computed(|cx| lines(cx.kernel.tasks.threads.keys().map(|tid| tid.0)))),
    ("/sys/fs/cgroup/cgroup.type", Text("domain")),
    ("/sys/fs/cgroup/{cgroup.subtree_control,io.max,io.stat}", Text("")),
    (
        "/sys/fs/cgroup/cpu.max",
        Computed(|cx| format!("{} {PERIOD_MICROS}\n", cx.host.machine().cpus * PERIOD_MICROS)),
    ),
    ("/sys/fs/cgroup/cpu.stat", Computed(cpu_use)),
    ("/sys/fs/cgroup/cpu.weight", Text("100")),
    ("/sys/fs/cgroup/cpuset.cpus{,.effective}", LIST_OF_ALL),
    ("/sys/fs/cgroup/cpuset.mems{,.effective}", Text("0")),
    ("/sys/fs/cgroup/memory.current", Computed(|cx| format!("{}\n", cx.memory_used()))),
    ("/sys/fs/cgroup/memory.events", Text("low 0\nhigh 0\nmax 0\noom 0\noom_kill 0\noom_group_kill 0")),
    ("/sys/fs/cgroup/memory.high", Text("max")),
    ("/sys/fs/cgroup/memory.{low,min,oom.group,swap.current,swap.max}", Text("0")),
    ("/sys/fs/cgroup/memory.max", Computed(|cx| format!("{}\n", cx.host.machine().memory_limit))),
    ("/sys/fs/cgroup/memory.stat", Computed(memory_use)),
    ("/sys/fs/cgroup/pids.current", Computed(|cx| format!("{}\n", cx.kernel.tasks.threads.len()))),
    ("/sys/fs/cgroup/pids.max", Computed(|cx| format!("{}\n", cx.kernel.sysctl(Sysctl::MostThreads)))),
];

/// None is in a hierarchy of version 1, which is how a program knows to look for version 2.
fn controllers(_: &mut Call) -> String {
    let rows =
        ["cpuset", "cpu", "cpuacct", "blkio", "memory", "pids"].map(|name| format!("{name}\t0\t1\t1\n"));
    format!("#subsys_name\thierarchy\tnum_cgroups\tenabled\n{}", rows.concat())
}

fn lines(ids: impl Iterator<Item = i32>) -> String {
    let ids = std::collections::BTreeSet::from_iter(ids.chain([crate::Pid::INIT.0]));
    ids.into_iter().map(|id| format!("{id}\n")).collect()
}

fn cpu_use(cx: &mut Call) -> String {
    let busy = super::system::busy_and_idle_time(cx)[0].as_micros();
    format!(
        "usage_usec {busy}\nuser_usec {busy}\nsystem_usec 0\nnr_periods 0\nnr_throttled 0\nthrottled_usec 0\n"
    )
}

fn memory_use(cx: &mut Call) -> String {
    const NAMES: &str = "anon file kernel kernel_stack pagetables sock shmem file_mapped file_dirty file_writeback \
        swapcached anon_thp inactive_anon active_anon inactive_file active_file unevictable slab_reclaimable \
        slab_unreclaimable slab pgfault pgmajfault";
    let used = cx.memory_used();
    figures(NAMES, &[("anon", used), ("active_anon", used)], |name, bytes| format!("{name} {bytes}\n"))
}
