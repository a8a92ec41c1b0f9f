//! The clocks that a program can name. All but the CPU clocks are the host's one clock, or a
//! distance from it that only a restore changes.

use std::time::Duration;

use abi::Errno;
use linux_raw_sys::general::*;
use serde::{Deserialize, Serialize};
use state::Moment;

use crate::call::Call;
use crate::task::Tasks;
use crate::{Host, Kernel, Pid, Tid};

/// How often, at most, a CPU clock is looked at for a timer or a sleeper.
pub(crate) const CPU_TICK: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Clock {
    Monotonic,
    Wall,
    Process(Pid),
    Thread(Tid),
}

impl Clock {
    /// What a CPU clock reads, unless its owner is gone.
    pub fn run_time(self, tasks: &Tasks) -> Option<Duration> {
        match self {
            Clock::Process(pid) => tasks.processes.contains_key(&pid).then(|| tasks.process_run_time(pid)),
            Clock::Thread(tid) => tasks.run_time.get(&tid).copied(),
            Clock::Monotonic | Clock::Wall => None,
        }
    }

    pub fn is_cpu(self) -> bool {
        matches!(self, Clock::Process(_) | Clock::Thread(_))
    }

    /// How long it takes at least to gain `left`. A process's clock goes fastest when that has every CPU.
    pub fn soonest(self, left: Duration, cpus: u32) -> Duration {
        match self {
            Clock::Process(_) => (left / cpus.max(1)).max(CPU_TICK),
            Clock::Thread(_) => left.max(CPU_TICK),
            Clock::Monotonic | Clock::Wall => left,
        }
    }
}

impl Kernel {
    /// Adds to a CPU clock what running threads have used since they last trapped.
    pub(crate) fn update_clock(&mut self, host: &mut dyn Host, clock: Clock) {
        match clock {
            Clock::Process(owner) => self.update_run_times(host, |pid, _| pid == owner),
            Clock::Thread(owner) => self.update_run_times(host, |_, tid| tid == owner),
            Clock::Monotonic | Clock::Wall => {}
        }
    }

    /// The CPU time of all threads, since the kernel was started or restored.
    pub fn total_run_time(&mut self, host: &mut dyn Host) -> Duration {
        self.update_run_times(host, |_, _| true);
        self.tasks.total_run_time
    }

    pub(crate) fn update_run_times(&mut self, host: &mut dyn Host, wanted: impl Fn(Pid, Tid) -> bool) {
        let is_wanted = |tid| self.tasks.threads.get(&tid).is_some_and(|thread| wanted(thread.pid, tid));
        for (tid, ran) in host.take_run_times(&is_wanted) {
            self.tasks.add_run_time(tid, ran);
        }
    }
}

impl Call<'_> {
    pub fn clock(&self, id: i32) -> Result<Clock, Errno> {
        let clock = match id as u32 {
            CLOCK_REALTIME | CLOCK_REALTIME_COARSE | CLOCK_REALTIME_ALARM | CLOCK_TAI => Clock::Wall,
            CLOCK_MONOTONIC | CLOCK_MONOTONIC_RAW | CLOCK_MONOTONIC_COARSE => Clock::Monotonic,
            CLOCK_BOOTTIME | CLOCK_BOOTTIME_ALARM => Clock::Monotonic,
            CLOCK_PROCESS_CPUTIME_ID => Clock::Process(self.pid),
            CLOCK_THREAD_CPUTIME_ID => Clock::Thread(self.tid),
            _ if id >= 0 || id & 3 == 3 => return Err(Errno::EINVAL),
            // A negative id holds its owner's id, inverted, and a bit that says whether that is a thread.
            _ => match (!(id >> 3), id & 4 != 0) {
                (0, true) => Clock::Thread(self.tid),
                (0, false) => Clock::Process(self.pid),
                (owner, true) => Clock::Thread(Tid(owner)),
                (owner, false) => Clock::Process(Pid(owner)),
            },
        };
        if clock.is_cpu() && clock.run_time(&self.kernel.tasks).is_none() {
            Err(Errno::EINVAL)
        } else {
            Ok(clock)
        }
    }

    pub fn read_clock(&mut self, clock: Clock) -> Duration {
        self.kernel.update_clock(self.host, clock);
        match clock {
            Clock::Monotonic => self.now() - Moment(0),
            Clock::Wall => self.wall_time(),
            Clock::Process(_) | Clock::Thread(_) => clock.run_time(&self.kernel.tasks).unwrap_or_default(),
        }
    }

    /// When a clock will read `reading`. For a CPU clock this assumes one busy CPU.
    pub fn moment_at(&mut self, clock: Clock, reading: Duration) -> Moment {
        match clock {
            Clock::Monotonic => Moment(0) + reading,
            Clock::Wall => Moment(0) + reading.saturating_sub(self.host.boot_time()),
            Clock::Process(_) | Clock::Thread(_) => {
                self.now() + reading.saturating_sub(self.read_clock(clock))
            }
        }
    }
}
