//! The machine's memory, which is the service's limit, on one node. Nothing is cached, swapped or paged, as far as
//! the program is concerned.

use abi::PAGE_SIZE;

use super::catalog::Item::{Choice, Computed, Text};
use super::catalog::Table;
use crate::call::Call;

pub(super) const FILES: Table = &[
    ("/proc/buddyinfo", Computed(free_blocks)),
    ("/proc/meminfo", Computed(meminfo)),
    ("/proc/swaps", Text("Filename\tType\tSize\tUsed\tPriority")),
    ("/proc/vmstat", Computed(vmstat)),
    ("/proc/zoneinfo", Computed(zoneinfo)),
    ("/sys/devices/system/node/node0/meminfo", Computed(meminfo_of_node)),
    (
        "/sys/devices/system/node/node0/numastat",
        Text("numa_hit 0\nnuma_miss 0\nnuma_foreign 0\ninterleave_hit 0\nlocal_node 0\nother_node 0"),
    ),
    ("/sys/devices/system/node/node0/vmstat", Computed(vmstat)),
    (
        "/sys/{devices/system/node/node0,kernel/mm}/hugepages/hugepages-2048kB/{free,nr,surplus}_hugepages",
        Text("0"),
    ),
    ("/sys/kernel/mm/hugepages/hugepages-2048kB/{nr_overcommit,resv}_hugepages", Text("0")),
    (
        "/sys/kernel/mm/transparent_hugepage/defrag",
        Choice(&["always", "defer", "defer+madvise", "madvise", "never"]),
    ),
    ("/sys/kernel/mm/transparent_hugepage/enabled", Choice(&["always", "madvise", "never"])),
    ("/sys/kernel/mm/transparent_hugepage/hpage_pmd_size", Text("2097152")),
    (
        "/sys/kernel/mm/transparent_hugepage/shmem_enabled",
        Choice(&["always", "within_size", "advise", "never"]),
    ),
    (
        "/sys/kernel/mm/transparent_hugepage/{khugepaged/defrag,khugepaged/max_ptes_none,use_zero_page}",
        Text("0"),
    ),
];

struct Use {
    total: u64,
    used: u64,
    free: u64,
}

fn use_of_memory(cx: &Call) -> Use {
    let (total, used) = (cx.host.machine().memory_limit, cx.memory_used());
    Use { total, used, free: total.saturating_sub(used) }
}

/// A line for each name, of which only some have a figure.
pub(super) fn figures(names: &str, known: &[(&str, u64)], line: impl Fn(&str, u64) -> String) -> String {
    let figure = |name| known.iter().find(|it| it.0 == name).map_or(0, |it| it.1);
    names.split_whitespace().map(|name| line(name, figure(name))).collect()
}

pub(super) fn in_kilobytes(name: &str, bytes: u64) -> String {
    let unit = if name.starts_with("HugePages_") { "" } else { " kB" };
    format!("{:<15} {:>8}{unit}\n", format!("{name}:"), bytes >> 10)
}

fn sizes(cx: &Call, names: &str, prefix: &str) -> String {
    let Use { total, used, free } = use_of_memory(cx);
    let known = [
        ("MemTotal", total),
        ("MemFree", free),
        ("MemAvailable", free),
        ("MemUsed", used),
        ("Active", used),
        ("Active(anon)", used),
        ("AnonPages", used),
        ("CommitLimit", cx.commit_limit()),
        ("Committed_AS", used),
        ("VmallocTotal", (1 << 45) - 1),
        ("Hugepagesize", 2 << 20),
        ("DirectMap4k", total),
    ];
    figures(names, &known, |name, bytes| prefix.to_owned() + &in_kilobytes(name, bytes))
}

fn meminfo(cx: &mut Call) -> String {
    const NAMES: &str = "MemTotal MemFree MemAvailable Buffers Cached SwapCached Active Inactive Active(anon) \
        Inactive(anon) Active(file) Inactive(file) Unevictable Mlocked SwapTotal SwapFree Dirty Writeback AnonPages Mapped \
        Shmem KReclaimable Slab SReclaimable SUnreclaim KernelStack PageTables NFS_Unstable Bounce WritebackTmp CommitLimit \
        Committed_AS VmallocTotal VmallocUsed VmallocChunk Percpu AnonHugePages ShmemHugePages ShmemPmdMapped FileHugePages \
        FilePmdMapped HugePages_Total HugePages_Free HugePages_Rsvd HugePages_Surp Hugepagesize Hugetlb DirectMap4k DirectMap2M";
    sizes(cx, NAMES, "")
}

fn meminfo_of_node(cx: &mut Call) -> String {
    const NAMES: &str = "MemTotal MemFree MemUsed SwapCached Active Inactive Active(anon) Inactive(anon) Active(file) \
        Inactive(file) Unevictable Mlocked Dirty Writeback FilePages Mapped AnonPages Shmem KernelStack PageTables \
        KReclaimable Slab SReclaimable SUnreclaim AnonHugePages HugePages_Total HugePages_Free HugePages_Surp";
    sizes(cx, NAMES, "Node 0 ")
}

fn vmstat(cx: &mut Call) -> String {
    const NAMES: &str = "nr_free_pages nr_inactive_anon nr_active_anon nr_inactive_file nr_active_file nr_unevictable \
        nr_mlock nr_slab_reclaimable nr_slab_unreclaimable nr_anon_pages nr_mapped nr_file_pages nr_dirty nr_writeback \
        nr_shmem nr_kernel_stack nr_page_table_pages pgpgin pgpgout pswpin pswpout pgalloc_normal pgfree pgactivate \
        pgdeactivate pgfault pgmajfault pgsteal_kswapd pgsteal_direct pgscan_kswapd pgscan_direct oom_kill \
        thp_fault_alloc thp_collapse_alloc";
    let Use { used, free, .. } = use_of_memory(cx);
    let known = [("nr_free_pages", free), ("nr_active_anon", used), ("nr_anon_pages", used)];
    figures(NAMES, &known, |name, bytes| format!("{name} {}\n", bytes / PAGE_SIZE))
}

/// By their sizes, from one page to 1,024.
fn free_blocks(cx: &mut Call) -> String {
    let pages = use_of_memory(cx).free / PAGE_SIZE;
    let counts = (0..10).map(|order| pages >> order & 1).chain([pages >> 10]);
    format!("Node 0, zone   Normal{} \n", String::from_iter(counts.map(|count| format!(" {count:6}"))))
}

fn zoneinfo(cx: &mut Call) -> String {
    let Use { total, free, .. } = use_of_memory(cx);
    let known = [("spanned", total), ("present", total), ("managed", total)];
    let rest = figures("min low high spanned present managed", &known, |name, bytes| {
        format!("        {name:<8} {}\n", bytes / PAGE_SIZE)
    });
    format!(
        "Node 0, zone   Normal\n  pages free     {}\n{rest}        protection: (0, 0, 0, 0)\n",
        free / PAGE_SIZE
    )
}
