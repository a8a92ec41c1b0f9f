//! Timers that send signals: those of `timer_create`, and, under negative ids, those of `setitimer` and
//! `RLIMIT_CPU`.

use std::time::Duration;

use abi::{SigInfo, Signal};
use linux_raw_sys::general::{RLIMIT_CPU, SI_TIMER};
use serde::{Deserialize, Serialize};
use state::Moment;

use super::Signals;
use crate::alarm::Alarm;
use crate::clock::{CPU_TICK, Clock};
use crate::task::Limit;
use crate::{Host, Kernel, Pid, Tid};

/// A shorter interval is still counted in overruns, but doesn't get to keep the kernel busy.
const SHORTEST_SLEEP: Duration = Duration::from_micros(50);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Timer {
    pub clock: Clock,
    pub expiry: Option<Expiry>,
    interval: Duration,
    /// When it next expires: on its CPU clock, or else on the monotonic one.
    due: Option<Duration>,
    /// Expirations since its pending signal was sent, and before the last one was taken.
    missed: u32,
    pub overrun: u32,
}

/// Whom a timer tells, and how.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Expiry {
    pub signal: Signal,
    pub thread: Tid,
    pub value: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Setting {
    /// Until the next expiration; `None` if disarmed.
    pub remaining: Option<Duration>,
    pub interval: Duration,
}

impl Timer {
    pub fn new(clock: Clock, expiry: Option<Expiry>) -> Timer {
        Timer { clock, expiry, interval: Duration::ZERO, due: None, missed: 0, overrun: 0 }
    }
}

fn is_from(timer: i32, info: &SigInfo) -> bool {
    info.code == SI_TIMER && info.fields[0] == timer as u64
}

impl Kernel {
    /// As on Linux they rise, so that no timer is taken for one that has been deleted.
    pub(crate) fn fresh_timer_id(&mut self, pid: Pid) -> Option<i32> {
        let Signals { timers, pending, next_timer, .. } = &mut self.signals;
        // State version 2 has no such record, and may have the signals of deleted timers.
        let signalled = pending.all_of(pid).filter(|(_, info)| info.code == SI_TIMER);
        let beyond = signalled.map(|(_, info)| (info.fields[0] as i32).saturating_add(1).max(0));
        let first = next_timer.get(&pid).copied().or_else(|| beyond.max());
        let id = (first.unwrap_or(0)..=i32::MAX)
            .chain(0..i32::MAX)
            .find(|&id| !timers.contains_key(&(pid, id)))?;
        next_timer.insert(pid, id.checked_add(1).unwrap_or(0));
        Some(id)
    }

    fn timer_reading(&self, timer: &Timer, now: Moment) -> Duration {
        if timer.clock.is_cpu() {
            timer.clock.run_time(&self.tasks).unwrap_or_default()
        } else {
            now - Moment(0)
        }
    }

    pub(crate) fn timer_setting(&self, pid: Pid, id: i32, now: Moment) -> Option<Setting> {
        let timer = self.signals.timers.get(&(pid, id))?;
        // An armed timer never reads as zero, which would mean disarmed.
        let left =
            |due: Duration| due.saturating_sub(self.timer_reading(timer, now)).max(Duration::from_micros(1));
        Some(Setting { remaining: timer.due.map(left), interval: timer.interval })
    }

    pub(crate) fn set_timer(&mut self, pid: Pid, id: i32, setting: Setting, now: Moment) {
        let reading = self.timer_reading(&self.signals.timers[(pid, id)], now);
        let timer = &mut self.signals.timers[(pid, id)];
        timer.due = setting.remaining.map(|remaining| reading.saturating_add(remaining));
        timer.interval = if timer.due.is_some() { setting.interval } else { Duration::ZERO };
        (timer.missed, timer.overrun) = (0, 0);
        // The first look at a CPU clock finds when the next is due.
        let longest = if timer.clock.is_cpu() { CPU_TICK } else { Duration::MAX };
        self.alarms.set(Alarm::Timer(pid, id), setting.remaining.map(|left| now + left.min(longest)));
    }

    /// getrlimit(2): `SIGXCPU` each second from the soft limit on, and `SIGKILL` at the hard one.
    pub(crate) fn enforce_cpu_limit(&mut self, pid: Pid, now: Moment) {
        let Limit { soft, hard } = self.tasks.processes[pid].limits.0[RLIMIT_CPU as usize];
        for (id, seconds, signal) in
            [(i32::MIN, soft, Signal::SIGXCPU), (i32::MIN + 1, hard, Signal::SIGKILL)]
        {
            self.delete_timers(pid, id..=id);
            if seconds != Limit::NONE {
                let expiry = Expiry { signal, thread: super::ANY_THREAD, value: 0 };
                self.signals.timers.insert((pid, id), Timer::new(Clock::Process(pid), Some(expiry)));
                let remaining = Duration::from_secs(seconds).saturating_sub(self.tasks.process_run_time(pid));
                self.set_timer(
                    pid,
                    id,
                    Setting { remaining: Some(remaining), interval: Duration::from_secs(1) },
                    now,
                );
            }
        }
    }

    pub(crate) fn delete_timers(&mut self, pid: Pid, ids: std::ops::RangeInclusive<i32>) {
        for ((_, id), _) in self.signals.timers.remove_range((pid, *ids.start())..=(pid, *ids.end())) {
            self.alarms.set(Alarm::Timer(pid, id), None);
            self.signals.times_of_day.remove(&(pid, id));
        }
    }

    pub(crate) fn expire_timer(&mut self, host: &mut dyn Host, pid: Pid, id: i32) {
        self.update_clock(host, self.signals.timers[(pid, id)].clock);
        self.expire_timer_as_of(pid, id, Duration::ZERO, host.now(), host.machine().cpus);
    }

    /// As if it had been due so much `earlier`, which may be before its clock began.
    pub(crate) fn expire_timer_as_of(
        &mut self,
        pid: Pid,
        id: i32,
        earlier: Duration,
        now: Moment,
        cpus: u32,
    ) {
        let mut timer = self.signals.timers[(pid, id)];
        let Some(due) = timer.due else { return };
        let reading = self.timer_reading(&timer, now);
        if let Some(late) = reading.saturating_add(earlier).checked_sub(due) {
            let (late, interval) = (late.as_nanos(), timer.interval.as_nanos());
            let missed = late.checked_div(interval).map(|missed| u32::try_from(missed).unwrap_or(u32::MAX));
            let into_period = late.checked_rem(interval).map(|nanos| Duration::from_nanos(nanos as u64));
            timer.due = into_period.map(|passed| reading.saturating_add(timer.interval - passed));
            let merged = !self.signal_expiry(pid, id, &timer);
            timer.missed = timer.missed.saturating_add(missed.unwrap_or(0)).saturating_add(merged.into());
        }
        let left = timer.due.map(|due| due.saturating_sub(reading).max(SHORTEST_SLEEP));
        let span = left.map(|left| timer.clock.soonest(left, cpus));
        self.alarms.set(Alarm::Timer(pid, id), span.map(|span| now + span));
        self.signals.timers[(pid, id)] = timer;
    }

    /// For a timer that was set for a time of day, `step` has passed besides what the monotonic clock shows.
    pub(crate) fn step_timer(&mut self, pid: Pid, id: i32, step: Duration, now: Moment) {
        if self.signals.times_of_day.contains_key(&(pid, id)) {
            self.expire_timer_as_of(pid, id, Duration::ZERO, now + step, 1);
            let due = &mut self.signals.timers[(pid, id)].due;
            *due = due.map(|due| due.saturating_sub(step));
            self.alarms.bring_forward(Alarm::Timer(pid, id), step);
        }
    }

    /// Returns false if the timer's last signal is still pending.
    fn signal_expiry(&mut self, pid: Pid, id: i32, timer: &Timer) -> bool {
        let Some(Expiry { signal, thread, value }) = timer.expiry else { return true };
        let info = if id < 0 {
            SigInfo::from_kernel(signal)
        } else {
            SigInfo::new(signal, SI_TIMER, id as u64, value)
        };
        if self.signals.pending.of((pid, thread), signal).any(|other| is_from(id, other)) {
            return false;
        }
        match self.thread_on_clock(pid, timer.clock).filter(|_| thread == super::ANY_THREAD) {
            Some(tid) => _ = self.signal_process_of(tid, info),
            None => self.post_signal((pid, thread), info),
        }
        true
    }

    /// A CPU timer's signal is for the thread that made it expire, as profilers expect. Of several that run, the
    /// clock's last digits pick one. If all sleep by now, it is the one that has run most.
    fn thread_on_clock(&self, pid: Pid, clock: Clock) -> Option<Tid> {
        match clock {
            Clock::Thread(tid) => self.tasks.thread_in(pid, tid).map(|_| tid),
            Clock::Process(owner) if owner == pid => {
                let awake = Vec::from_iter(
                    self.tasks.threads_of(pid).filter(|&tid| self.waits.progress_of(tid).is_none()),
                );
                let lot = (self.tasks.process_run_time(pid).as_micros() as usize).checked_rem(awake.len());
                let busiest = || self.tasks.threads_of(pid).max_by_key(|&tid| self.tasks.run_time[tid]);
                lot.map(|index| awake[index]).or_else(busiest)
            }
            _ => None,
        }
    }

    /// Completes a timer's signal as it is taken.
    pub(super) fn collect_overrun(&mut self, pid: Pid, info: &mut SigInfo) {
        if info.code == SI_TIMER
            && let Some(timer) = self.signals.timers.get_mut(&(pid, info.fields[0] as i32))
        {
            timer.overrun = std::mem::take(&mut timer.missed).min(i32::MAX as u32);
            info.fields[0] |= u64::from(timer.overrun) << 32;
        }
    }
}
