//! timerfd. A timer rings once and then stays silent until it is read, when the periods that have
//! passed are counted. So one that nobody reads costs nothing.

use std::time::Duration;

use abi::Errno;
use serde::{Deserialize, Serialize};
use state::Moment;

use crate::Kernel;
use crate::alarm::Alarm;
use crate::call::{Call, Outcome, require};
use crate::file::{Buffer, FileOps, OpenFile, Ready, Transfer};
use crate::task::Tid;
use crate::wait::{Channel, Wait};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct TimerFile {
    id: u64,
    /// Absolute settings count from 1970.
    on_wall_clock: bool,
}

/// A zero `value` means that the timer is off, and a zero `interval` that it expires once.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TimerSetting {
    pub value: Duration,
    pub interval: Duration,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Timer {
    /// The first expiry that has not been read, as a reading of the timer's clock.
    due: Option<Duration>,
    interval: Duration,
    follows_wall_clock: bool,
}

impl Timer {
    fn clock(&self, cx: &Call) -> Duration {
        if self.follows_wall_clock { cx.wall_time() } else { cx.now() - Moment(0) }
    }

    /// How often it has expired unread, and when it next will.
    fn expiries(&self, now: Duration) -> (u64, Option<Duration>) {
        let Some(late) = self.due.and_then(|due| now.checked_sub(due)) else { return (0, self.due) };
        let Some(periods) = late.as_nanos().checked_div(self.interval.as_nanos()) else { return (1, None) };
        let into_period = Duration::from_nanos((late.as_nanos() % self.interval.as_nanos()) as u64);
        (periods as u64 + 1, Some(now.saturating_add(self.interval - into_period)))
    }
}

impl Kernel {
    /// The wall clock has jumped ahead by `step`.
    pub(crate) fn step_timer_file(&mut self, id: u64, step: Duration) {
        if self.events.timers[id].follows_wall_clock {
            self.alarms.bring_forward(Alarm::TimerFile(id), step);
        }
    }
}

impl TimerFile {
    pub fn create(kernel: &mut Kernel, on_wall_clock: bool) -> TimerFile {
        let id = kernel.fresh_id();
        kernel.events.timers.insert(id, Timer::default());
        TimerFile { id, on_wall_clock }
    }

    /// The time that is left, and the interval.
    pub fn setting(self, cx: &Call) -> TimerSetting {
        let timer = &cx.kernel.events.timers[self.id];
        let now = timer.clock(cx);
        let value = timer.expiries(now).1.map_or(Duration::ZERO, |due| due - now);
        TimerSetting { value, interval: timer.interval }
    }

    pub fn set(self, cx: &mut Call, TimerSetting { value, interval }: TimerSetting, absolute: bool) {
        let timer = Timer { due: None, interval, follows_wall_clock: absolute && self.on_wall_clock };
        let origin = if absolute { Duration::ZERO } else { timer.clock(cx) };
        self.arm(cx, Timer { due: (!value.is_zero()).then(|| origin.saturating_add(value)), ..timer });
    }

    fn arm(self, cx: &mut Call, timer: Timer) {
        let now = timer.clock(cx);
        let left = timer.due.and_then(|due| due.checked_sub(now));
        cx.kernel.alarms.set(Alarm::TimerFile(self.id), left.map(|left| cx.now() + left));
        cx.kernel.events.timers[self.id] = timer;
        if timer.due.is_some() && left.is_none() {
            cx.kernel.notify(Channel::Object(self.id), Ready::READ);
        }
    }
}

impl FileOps for TimerFile {
    fn name(&self, _: &Kernel, _: &OpenFile) -> Vec<u8> {
        b"anon_inode:[timerfd]".to_vec()
    }

    fn read(&self, cx: &mut Call, _: &OpenFile, buffer: &mut Buffer, how: Transfer) -> Outcome {
        require(buffer.remaining() >= size_of::<u64>(), Errno::EINVAL)?;
        let timer = cx.kernel.events.timers[self.id];
        let (count, due) = timer.expiries(timer.clock(cx));
        if count == 0 {
            require(!how.nonblocking, Errno::EAGAIN)?;
            return Wait::on(Channel::Object(self.id)).block();
        }
        buffer.put(&mut cx.guest(), &count.to_le_bytes())?;
        self.arm(cx, Timer { due, ..timer });
        Ok(buffer.done())
    }

    fn readiness(&self, kernel: &Kernel, _: &OpenFile, _: Tid) -> Ready {
        let is_set = kernel.events.timers[self.id].due.is_some();
        let has_rung = is_set && kernel.alarms.get(Alarm::TimerFile(self.id)).is_none();
        if has_rung { Ready::READ } else { Ready::empty() }
    }

    fn channel(&self, _: &Kernel, _: Tid) -> Option<Channel> {
        Some(Channel::Object(self.id))
    }

    fn close(&self, cx: &mut Call, _: &OpenFile) {
        cx.kernel.alarms.set(Alarm::TimerFile(self.id), None);
        cx.kernel.events.timers.remove(&self.id);
    }
}
