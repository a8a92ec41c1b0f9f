//! The machine's cores, and the half of them that heavy replicas keep to while they give way.

use std::fs;

use rustix::thread::CpuSet;

pub const TOPOLOGY: &str = "/sys/devices/system/cpu";

pub fn heavy_half(usual: &CpuSet) -> CpuSet {
    last_half(usual, first_sibling)
}

/// The rest, unless there is only one core.
pub fn light_half(usual: &CpuSet) -> CpuSet {
    let mut rest = *usual;
    list_of(&heavy_half(usual)).into_iter().for_each(|cpu| rest.unset(cpu));
    if rest.count() > 0 { rest } else { *usual }
}

/// Threads of one physical core stay together, or heavy replicas would have a part of every core.
fn last_half(usual: &CpuSet, first_sibling: impl Fn(usize) -> Option<usize>) -> CpuSet {
    let mut cpus = list_of(usual);
    cpus.sort_by_cached_key(|&cpu| first_sibling(cpu).unwrap_or(cpu));
    set_of(&cpus[cpus.len() / 2..])
}

pub fn first_sibling(cpu: usize) -> Option<usize> {
    let list = fs::read_to_string(format!("{TOPOLOGY}/cpu{cpu}/topology/thread_siblings_list"));
    list.ok()?.trim().split([',', '-']).next()?.parse().ok()
}

pub fn list_of(set: &CpuSet) -> Vec<usize> {
    (0..CpuSet::MAX_CPU).filter(|cpu| set.is_set(*cpu)).collect()
}

pub fn set_of(cpus: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cpus.iter().for_each(|cpu| set.set(*cpu));
    set
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_half_is_of_whole_physical_cores_and_never_empty() {
        let with_siblings = last_half(&set_of(&[0, 1, 2, 3, 4, 5, 6, 7]), |cpu| Some(cpu % 4));
        assert_eq!(with_siblings, set_of(&[2, 3, 6, 7]));
        assert_eq!(last_half(&set_of(&[5]), |_| None), set_of(&[5]));
    }
}
