//! Tells the replicas how much of the machine is idle, so that they can spend that on shorter epochs.

use std::{fs, io, thread};

use budget::settings::rounds::IDLE_MEASURED_OVER;
use hosting::shared_times::SharedTimes;
use rustix::thread::{CpuSet, sched_getaffinity};

pub(super) fn start(shared: SharedTimes) -> io::Result<()> {
    let watch = move || {
        let mut before = Ticks::now();
        loop {
            thread::sleep(IDLE_MEASURED_OVER);
            let now = Ticks::now();
            shared.set_idle_share(now.zip(before).map_or(0.0, |(now, before)| now.idle_share_since(before)));
            before = now;
        }
    };
    thread::Builder::new().name("idle-cores".into()).spawn(watch).map(drop)
}

/// Of the cores that this node may use.
#[derive(Clone, Copy, Default)]
struct Ticks {
    idle: u64,
    all: u64,
}

impl Ticks {
    fn now() -> Option<Self> {
        Self::parse(&fs::read_to_string("/proc/stat").ok()?, &sched_getaffinity(None).ok()?)
    }

    fn parse(table: &str, cores: &CpuSet) -> Option<Self> {
        let mut sum = Self::default();
        for row in table.lines().filter_map(|line| line.strip_prefix("cpu")).skip(1) {
            let row = Vec::from_iter(row.split(' ').flat_map(str::parse::<u64>));
            // Later columns count guests, whose time is in these already.
            let [core, times @ ..] = row.first_chunk::<9>()?;
            let [_, _, _, idle, waiting_for_disk, ..] = times;
            if (*core as usize) < CpuSet::MAX_CPU && cores.is_set(*core as usize) {
                sum.idle += idle + waiting_for_disk;
                sum.all += times.iter().sum::<u64>();
            }
        }
        Some(sum)
    }

    fn idle_share_since(self, before: Self) -> f64 {
        self.idle.saturating_sub(before.idle) as f64 / self.all.saturating_sub(before.all).max(1) as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_nodes_own_cores_count_and_stolen_time_is_not_idle() {
        let table = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 0 0 0 99 0 0 0 0 0 0\ncpu1 4 0 1 1 1 0 0 1 4 0\nintr 5";
        let mut cores = CpuSet::new();
        cores.set(1);
        assert_eq!(Ticks::parse(table, &cores).unwrap().idle_share_since(Ticks::default()), 0.25);
    }
}
