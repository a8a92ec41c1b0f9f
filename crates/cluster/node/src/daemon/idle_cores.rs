//! Tells the replicas how much of the machine is idle, so that they can spend that on shorter epochs.
//! And tells control how many cores it can count on, where a host withholds some.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use budget::settings::rounds::IDLE_MEASURED_OVER;
use detector::settings::moves::USUAL_OVER;
use hosting::family::TICK;
use hosting::shared_times::SharedTimes;
use hosting::topology::light_half;
use rustix::thread::{CpuSet, sched_getaffinity};

/// About how long withheld time is held against a machine.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);

/// It is kept current.
pub(super) struct Usual {
    dependable_percent: AtomicU32,
    idle_millicores: AtomicU32,
}

impl Usual {
    /// Of the cores, those that can be counted on.
    pub fn dependable_percent(&self) -> u32 {
        self.dependable_percent.load(Ordering::Relaxed)
    }

    pub fn idle_cores(&self) -> f32 {
        self.idle_millicores.load(Ordering::Relaxed) as f32 / 1e3
    }
}

pub(super) fn start(shared: SharedTimes) -> io::Result<Arc<Usual>> {
    let usual = Arc::new(Usual { dependable_percent: 100.into(), idle_millicores: 0.into() });
    let told = usual.clone();
    let watch = move || {
        let (mut before, mut withheld, mut usually_idle) = (Ticks::table(), Withheld::default(), None);
        loop {
            thread::sleep(IDLE_MEASURED_OVER);
            let (now, cores) = (Ticks::table(), sched_getaffinity(None).unwrap_or_default());
            let shares_of = |cores: &CpuSet| Ticks::between(&before, &now, cores).shares();
            let shares = shares_of(&cores);
            // Heavy replicas fill their half of the cores however long the others' epochs are.
            let is_halved = Instant::now() < shared.giving_way_until().get();
            let light = if is_halved { shares_of(&light_half(&cores)) } else { shares };
            shared.set_idle_share(light.idle);
            shared.set_room(shared.room().after(light.idle, light.stolen));
            shared.set_stolen_share(shares.withheld());
            told.dependable_percent.store(withheld.dependable_percent(shares), Ordering::Relaxed);
            let idle = shares.idle * f64::from(cores.count());
            let usually_idle = usually_idle.get_or_insert(idle);
            *usually_idle += (idle - *usually_idle) * IDLE_MEASURED_OVER.div_duration_f64(USUAL_OVER);
            told.idle_millicores.store((*usually_idle * 1e3) as u32, Ordering::Relaxed);
            before = now;
        }
    };
    thread::Builder::new().name("idle-cores".into()).spawn(watch).map(|_| usual)
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Shares {
    idle: f64,
    stolen: f64,
}

impl Shares {
    /// Each waking of an idle machine counts as a little stolen time, which says nothing of a busy one.
    fn withheld(self) -> f64 {
        self.stolen / (1.0 - self.idle).max(0.25)
    }
}

/// Of the time that the machine has lately wanted to run, the share that it was refused.
#[derive(Default)]
struct Withheld(f64);

impl Withheld {
    /// Withheld time counts twice, since it comes in long pieces, behind which requests queue.
    fn dependable_percent(&mut self, shares: Shares) -> u32 {
        self.0 += (shares.withheld() - self.0) * IDLE_MEASURED_OVER.div_duration_f64(REMEMBERED_FOR);
        (100.0 - 200.0 * self.0).round() as u32
    }
}

/// Of the cores that this node may use.
#[derive(Clone, Copy, Default)]
pub(super) struct Ticks {
    idle: u64,
    stolen: u64,
    all: u64,
}

impl Ticks {
    pub fn table() -> String {
        fs::read_to_string("/proc/stat").unwrap_or_default()
    }

    /// Those that have passed from one table to another.
    pub fn between(before: &str, now: &str, cores: &CpuSet) -> Self {
        let since = |(now, before): (Self, Self)| Self {
            idle: now.idle.saturating_sub(before.idle),
            stolen: now.stolen.saturating_sub(before.stolen),
            all: now.all.saturating_sub(before.all),
        };
        Self::parse(now, cores).zip(Self::parse(before, cores)).map(since).unwrap_or_default()
    }

    /// Of the time that the cores have wanted to run. A reading has too few ticks to tell that of a nearly idle machine.
    pub fn stolen_share(self) -> f32 {
        let Shares { idle, stolen } = self.shares();
        (stolen / (1.0 - idle).max(0.5)) as f32
    }

    pub fn stolen_time(self) -> Duration {
        TICK.mul_f64(self.stolen as f64)
    }

    pub fn idle_time(self) -> Duration {
        TICK.mul_f64(self.idle as f64)
    }

    fn parse(table: &str, cores: &CpuSet) -> Option<Self> {
        let mut sum = Self::default();
        for row in table.lines().filter_map(|line| line.strip_prefix("cpu")).skip(1) {
            let row = Vec::from_iter(row.split(' ').flat_map(str::parse::<u64>));
            // Later columns count guests, whose time is in these already.
            let [core, times @ ..] = row.first_chunk::<9>()?;
            let [_, _, _, idle, waiting_for_disk, .., stolen] = times;
            if (*core as usize) < CpuSet::MAX_CPU && cores.is_set(*core as usize) {
                sum.idle += idle + waiting_for_disk;
                sum.stolen += stolen;
                sum.all += times.iter().sum::<u64>();
            }
        }
        Some(sum)
    }

    fn shares(self) -> Shares {
        let share = |ticks: u64| ticks as f64 / self.all.max(1) as f64;
        Shares { idle: share(self.idle), stolen: share(self.stolen) }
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
        let shares = Ticks::parse(table, &cores).unwrap().shares();
        assert_eq!(shares, Shares { idle: 0.25, stolen: 0.125 });
    }

    #[test]
    fn only_a_host_that_keeps_withholding_time_lowers_what_can_be_counted_on() {
        let mut withheld = Withheld::default();
        let mut after = |seconds: u64, idle, stolen| {
            let looks = Duration::from_secs(seconds).div_duration_f64(IDLE_MEASURED_OVER) as u32;
            (0..looks).fold(0, |_, _| withheld.dependable_percent(Shares { idle, stolen }))
        };
        assert!(after(600, 0.99, 0.005) > 95, "it is nearly idle");
        assert!(after(2, 0.1, 0.45) > 90, "a short spell");
        assert!(after(60, 0.1, 0.45) < 40);
        assert!(after(180, 0.5, 0.0) > 95);
    }
}
