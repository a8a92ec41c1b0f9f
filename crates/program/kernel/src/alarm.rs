//! Every deadline of a thread or timer, in one table.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use state::{Deadlines, Key, Leaf, Map, Moment};

use crate::file::Ready;
use crate::task::{Pid, Tid};
use crate::wait::Channel;
use crate::{Host, Kernel};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Alarm {
    /// A blocked call's timeout.
    Wake(Tid),
    /// One of a process's interval or POSIX timers.
    Timer(Pid, i32),
    /// A timerfd, by its id.
    TimerFile(u64),
}

impl Key for Alarm {
    fn pack(self) -> (u64, u64) {
        match self {
            Alarm::Wake(tid) => (0, tid.pack().0),
            Alarm::Timer(pid, timer) => (1, pid.pack().0 << 32 | timer.pack().0),
            Alarm::TimerFile(id) => (2, id),
        }
    }

    fn unpack(tag: u64, id: u64) -> Alarm {
        match tag {
            0 => Alarm::Wake(Tid::unpack(id, 0)),
            1 => Alarm::Timer(Pid::unpack(id >> 32, 0), i32::unpack(id, 0)),
            _ => Alarm::TimerFile(id),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Setting {
    due: Moment,
    #[serde(skip)]
    leaf: Leaf,
}

state::saved! {
    #[derive(Default)]
    pub(crate) struct Alarms {
        settings: Map<Alarm, Setting, 3>,
    }
    derived {
        in_order: Deadlines<Alarm>,
    }
}

impl Alarms {
    pub fn rebuild_index(&mut self) {
        self.listed().into_iter().for_each(|(due, alarm)| self.set(alarm, Some(due)));
    }

    /// The earliest first.
    fn listed(&self) -> Vec<(Moment, Alarm)> {
        let mut all = Vec::from_iter(self.settings.iter().map(|(&alarm, setting)| (setting.due, alarm)));
        all.sort_unstable();
        all
    }

    pub fn get(&self, alarm: Alarm) -> Option<Moment> {
        self.settings.get(&alarm).map(|setting| setting.due)
    }

    pub fn set(&mut self, alarm: Alarm, due: Option<Moment>) {
        let mut leaf = self.settings.remove(&alarm).map(|old| old.leaf).unwrap_or_default();
        self.in_order.set(alarm, &mut leaf, due);
        if let Some(due) = due {
            self.settings.insert(alarm, Setting { due, leaf });
        }
    }

    pub fn bring_forward(&mut self, alarm: Alarm, by: Duration) {
        self.set(alarm, self.get(alarm).map(|due| Moment(0) + (due - Moment(0)).saturating_sub(by)));
    }

    pub fn earliest(&self) -> Option<Moment> {
        self.in_order.earliest()
    }
}

impl Kernel {
    /// [`Host::boot_time`] has grown by `step`, as if someone had set the wall clock.
    /// Deadlines that are times of day come that much sooner, and the others stay.
    pub fn step_wall_clock(&mut self, step: Duration, now: Moment) {
        for (_, alarm) in self.alarms.listed() {
            match alarm {
                // A call that is made again works out its deadline anew.
                Alarm::Wake(tid) => drop(self.wake(tid, false)),
                Alarm::Timer(pid, timer) => self.step_timer(pid, timer, step, now),
                Alarm::TimerFile(id) => self.step_timer_file(id, step),
            }
        }
    }

    /// A timer that sets itself again must choose a time after `now`.
    pub(crate) fn ring_alarms(&mut self, host: &mut dyn Host, now: Moment) {
        while let Some(alarm) = self.alarms.in_order.first_due(now) {
            self.alarms.set(alarm, None);
            match alarm {
                Alarm::Wake(tid) => drop(self.wake(tid, false)),
                Alarm::Timer(pid, timer) => self.expire_timer(host, pid, timer),
                Alarm::TimerFile(id) => self.notify(Channel::Object(id), Ready::READ),
            }
        }
    }
}
