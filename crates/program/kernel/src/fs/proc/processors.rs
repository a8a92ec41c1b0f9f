//! The processor as `/proc` and `/sys` describe it: one package of plain cores. Only its features come from a host,
//! and those are fixed for life. Its caches are made up, since a program may keep their sizes through a move.

use super::catalog::Item::{Computed, Link, OfCpu, Text};
use super::catalog::{Item, Table};
use crate::call::Call;

pub(super) const DIRECTORY_OF_A_CPU: &str = "/sys/devices/system/cpu/cpu#";

const OWN_NUMBER: Item = OfCpu(|cpu, _| cpu.to_string());
const OWN_MASK: Item = OfCpu(|cpu, count| mask(count, |it| it == cpu));
pub(super) const LIST_OF_ALL: Item = OfCpu(|_, count| list(count, |_| true));
const MASK_OF_ALL: Item = OfCpu(|_, count| mask(count, |_| true));

pub(super) const FILES: Table = &[
    ("/proc/cpuinfo", Computed(cpuinfo)),
    ("/proc/interrupts", OfCpu(|_, count| counters(count, &["LOC", "RES", "CAL", "TLB"]))),
    ("/proc/softirqs", OfCpu(|_, count| counters(count, &SOFT_INTERRUPTS))),
    ("/sys/bus/cpu/devices/cpu#", Link("../../../devices/system/cpu/cpu#")),
    ("/sys/bus/node/devices/node0", Link("../../../devices/system/node/node0")),
    ("/sys/devices/system/cpu/{online,possible,present}", LIST_OF_ALL),
    ("/sys/devices/system/cpu/{isolated,offline}", OfCpu(|_, _| String::new())),
    ("/sys/devices/system/cpu/kernel_max", Text("63")),
    ("/sys/devices/system/cpu/smt/active", Text("0")),
    ("/sys/devices/system/cpu/smt/control", Text("notsupported")),
    ("/sys/devices/system/cpu/cpu#/online", Text("1")),
    ("/sys/devices/system/cpu/cpu#/cpu_capacity", Text("1024")),
    ("/sys/devices/system/cpu/cpu#/node0", Link("../../node/node0")),
    ("/sys/devices/system/cpu/cpu#/subsystem", Link("../../../../bus/cpu")),
    ("/sys/devices/system/cpu/cpu#/topology/{die,physical_package}_id", Text("0")),
    ("/sys/devices/system/cpu/cpu#/topology/{cluster,core}_id", OWN_NUMBER),
    ("/sys/devices/system/cpu/cpu#/topology/{cluster_cpus,core_cpus,thread_siblings}", OWN_MASK),
    ("/sys/devices/system/cpu/cpu#/topology/{cluster_cpus,core_cpus,thread_siblings}_list", OWN_NUMBER),
    ("/sys/devices/system/cpu/cpu#/topology/{core_siblings,die_cpus,package_cpus}", MASK_OF_ALL),
    ("/sys/devices/system/cpu/cpu#/topology/{core_siblings,die_cpus,package_cpus}_list", LIST_OF_ALL),
    ("/sys/devices/system/cpu/cpu#/cache/index{0,1,2,3}/coherency_line_size", Text("64")),
    ("/sys/devices/system/cpu/cpu#/cache/index{0,1,2,3}/physical_line_partition", Text("1")),
    ("/sys/devices/system/cpu/cpu#/cache/index{0,1,2}/{id,shared_cpu_list}", OWN_NUMBER),
    ("/sys/devices/system/cpu/cpu#/cache/index{0,1,2}/shared_cpu_map", OWN_MASK),
    ("/sys/devices/system/cpu/cpu#/cache/index0/type", Text("Data")),
    ("/sys/devices/system/cpu/cpu#/cache/index1/type", Text("Instruction")),
    ("/sys/devices/system/cpu/cpu#/cache/index{0,1}/level", Text("1")),
    ("/sys/devices/system/cpu/cpu#/cache/index{0,1}/number_of_sets", Text("64")),
    ("/sys/devices/system/cpu/cpu#/cache/index{0,1}/size", Text("32K")),
    ("/sys/devices/system/cpu/cpu#/cache/index{0,1}/ways_of_associativity", Text("8")),
    ("/sys/devices/system/cpu/cpu#/cache/index{2,3}/type", Text("Unified")),
    ("/sys/devices/system/cpu/cpu#/cache/index{2,3}/ways_of_associativity", Text("16")),
    ("/sys/devices/system/cpu/cpu#/cache/index2/level", Text("2")),
    ("/sys/devices/system/cpu/cpu#/cache/index2/number_of_sets", Text("1024")),
    ("/sys/devices/system/cpu/cpu#/cache/index2/size", Text("1024K")),
    ("/sys/devices/system/cpu/cpu#/cache/index3/id", Text("0")),
    ("/sys/devices/system/cpu/cpu#/cache/index3/level", Text("3")),
    ("/sys/devices/system/cpu/cpu#/cache/index3/number_of_sets", Text("32768")),
    ("/sys/devices/system/cpu/cpu#/cache/index3/shared_cpu_list", LIST_OF_ALL),
    ("/sys/devices/system/cpu/cpu#/cache/index3/shared_cpu_map", MASK_OF_ALL),
    ("/sys/devices/system/cpu/cpu#/cache/index3/size", Text("32768K")),
    ("/sys/devices/system/node/{has_cpu,has_memory,has_normal_memory,online,possible}", Text("0")),
    ("/sys/devices/system/node/node0/cpu#", Link("../../cpu/cpu#")),
    ("/sys/devices/system/node/node0/cpulist", LIST_OF_ALL),
    ("/sys/devices/system/node/node0/cpumap", MASK_OF_ALL),
    ("/sys/devices/system/node/node0/distance", Text("10")),
    ("/sys/devices/system/node/node0/subsystem", Link("../../../../bus/node")),
];

/// What every x86-64 processor has, and what the sandbox makes of its counter.
const COMMON_FLAGS: &str = "fpu vme de pse tsc msr pae mce cx8 apic sep mtrr pge mca cmov pat pse36 clflush mmx fxsr sse \
    sse2 syscall nx rdtscp lm constant_tsc nopl nonstop_tsc cpuid tsc_known_freq";
const SOFT_INTERRUPTS: [&str; 10] =
    ["HI", "TIMER", "NET_TX", "NET_RX", "BLOCK", "IRQ_POLL", "TASKLET", "SCHED", "HRTIMER", "RCU"];

/// Some of so many CPUs, as `0-2,5`.
pub(super) fn list(count: u32, has: impl Fn(u32) -> bool) -> String {
    let members = Vec::from_iter((0..count).filter(|&cpu| has(cpu)));
    let runs = members.chunk_by(|one, next| one + 1 == *next).map(|run| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    });
    Vec::from_iter(runs).join(",")
}

/// The same in hexadecimal, with a digit for every four CPUs and a comma after every 32.
pub(super) fn mask(count: u32, has: impl Fn(u32) -> bool) -> String {
    let words = (0..count).step_by(32).rev().map(|first| {
        let width = (count - first).min(32);
        let bits: u32 = (0..width).filter(|bit| has(first + bit)).map(|bit| 1 << bit).sum();
        format!("{bits:0digits$x}", digits = width.div_ceil(4) as usize)
    });
    Vec::from_iter(words).join(",")
}

/// No interrupt is counted.
fn counters(cpus: u32, names: &[&str]) -> String {
    let heading: String = (0..cpus).map(|cpu| format!("{:>11}", format!("CPU{cpu}"))).collect();
    let rows =
        names.iter().map(|name| format!("\n{name:>12}:{}", format!("{:>11}", 0).repeat(cpus as usize)));
    format!("{:13}{heading}{}", "", String::from_iter(rows))
}

/// The rate is that of `rdtsc`, which counts nanoseconds.
fn cpuinfo(cx: &mut Call) -> String {
    let machine = cx.host.machine();
    // Linux doesn't show that one.
    let features = machine.cpu_features.split_whitespace().filter(|name| *name != "osxsave");
    let (flags, cpus) = (Vec::from_iter([COMMON_FLAGS].into_iter().chain(features)).join(" "), machine.cpus);
    let describe = |cpu| {
        format!(
            "processor\t: {cpu}\nvendor_id\t: Understudy\ncpu family\t: 6\nmodel\t\t: 0\n\
             model name\t: Understudy virtual CPU\nstepping\t: 0\nmicrocode\t: 0x1\ncpu MHz\t\t: 1000.000\n\
             cache size\t: 32768 KB\nphysical id\t: 0\nsiblings\t: {cpus}\ncore id\t\t: {cpu}\ncpu cores\t: {cpus}\n\
             apicid\t\t: {cpu}\ninitial apicid\t: {cpu}\nfpu\t\t: yes\nfpu_exception\t: yes\ncpuid level\t: 13\n\
             wp\t\t: yes\nflags\t\t: {flags}\nbugs\t\t:\nbogomips\t: 2000.00\nclflush size\t: 64\n\
             cache_alignment\t: 64\naddress sizes\t: 46 bits physical, 48 bits virtual\npower management:\n\n"
        )
    };
    (0..cpus).map(describe).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sets_of_cpus_are_written_as_linux_does() {
        let some = |cpu| matches!(cpu, 0..=2 | 5 | 33 | 34);
        assert_eq!([list(36, some), list(1, some)], ["0-2,5,33-34", "0"]);
        assert_eq!([mask(36, some), mask(6, some), mask(32, |_| true)], ["6,00000027", "27", "ffffffff"]);
    }
}
