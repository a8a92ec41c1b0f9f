//! What this machine has to offer.

use std::collections::BTreeSet;
use std::fs;

use control::placement::REPLICA_OVERHEAD;
use model::Counters;

pub(super) fn memory_bytes() -> u64 {
    let info = rustix::system::sysinfo();
    info.totalram * u64::from(info.mem_unit)
}

/// Whether replicas take over nine tenths of what is `offered` to them, or the machine has under an eighth left.
pub(super) fn is_short_of_memory(offered: u64, replicas: impl Iterator<Item = Counters>) -> bool {
    is_short(offered, replicas, &fs::read_to_string("/proc/meminfo").unwrap_or_default())
}

fn is_short(offered: u64, replicas: impl Iterator<Item = Counters>, meminfo: &str) -> bool {
    let size = |name: &str| {
        let line = meminfo.lines().find_map(|line| line.strip_prefix(name))?;
        line.split_whitespace().next()?.parse::<u64>().ok()
    };
    let taken: u64 = replicas.map(|it| it.memory_bytes + it.duplicate_bytes + REPLICA_OVERHEAD).sum();
    let left = size("MemAvailable:").zip(size("MemTotal:"));
    taken > offered / 10 * 9 || left.is_some_and(|(available, all)| available < all / 8)
}

/// Whether a program here can be shown fewer CPU features than the machine has.
pub fn can_hide_cpu_features() -> bool {
    platform::CpuFeatures::can_be_hidden()
}

/// The names of this machine's CPU features. A replica can go only where all of its service's are.
pub fn cpu_features() -> BTreeSet<String> {
    let keys = platform::has_protection_keys().then_some(control::fleet::PROTECTION_KEYS);
    let i386 = platform::can_run_i386().then_some(model::ProgramSpec::I386_FEATURE);
    platform::CpuFeatures::of_machine()
        .names()
        .into_iter()
        .chain(keys)
        .chain(i386)
        .map(String::from)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_is_short_if_replicas_nearly_fill_what_is_offered_or_others_the_machine() {
        let is_short_with = |duplicate_bytes: u64, available: u64| {
            let replica = Counters { memory_bytes: 2 << 30, duplicate_bytes, ..Counters::default() };
            let meminfo = format!("MemTotal:  8000 kB\nMemFree:  1 kB\nMemAvailable:  {available} kB\n");
            is_short(4 << 30, [replica].into_iter(), &meminfo)
        };
        assert!(!is_short_with(1 << 30, 1000));
        assert!(is_short_with(2 << 30, 1000) && is_short_with(0, 999));
    }
}
