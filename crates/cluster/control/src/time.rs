//! The time of day, as records and events give it.

use std::fmt;
use std::time::{Duration, Instant, SystemTime};

use serde::{Deserialize, Serialize};

/// How often whoever waits for something looks again.
pub const POLL: Duration = Duration::from_millis(100);
/// Bounds a node's writes to etcd while a rack's failovers and rebuilds are going on.
pub const BETWEEN_REPORTS: Duration = Duration::from_millis(100);

/// For a pause between two runs of work that grows with the fleet, so that its share of a core, or of etcd, does not.
pub fn stretched(pause: Duration, services: usize) -> Duration {
    const SERVICES_AT_FULL_PACE: f64 = 2000.0;
    pause.max(pause.mul_f64(services as f64 / SERVICES_AT_FULL_PACE))
}

/// Milliseconds since 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Time(pub u64);

impl Time {
    /// The end of the year 9999. No later one can be shown.
    pub const LAST: Self = Self(253_402_300_799_999);

    pub fn now() -> Self {
        SystemTime::now().into()
    }

    /// Zero if that is later.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }
}

/// A moment that an operator names.
#[derive(Clone, Copy, Debug)]
pub enum When {
    At(Time),
    /// So long before the command began.
    Ago(Duration, Instant),
}

impl When {
    /// By a clock that shows `now`, or has shown it a moment ago.
    pub fn by_clock(self, now: Time) -> Time {
        match self {
            Self::At(time) => time,
            Self::Ago(age, began) => {
                let millis = age.saturating_add(began.elapsed()).as_millis();
                Time(now.0.saturating_sub(millis.try_into().unwrap_or(u64::MAX)))
            }
        }
    }
}

impl fmt::Display for Time {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        humantime::format_rfc3339_millis((*self).into()).fmt(out)
    }
}

impl From<SystemTime> for Time {
    fn from(time: SystemTime) -> Self {
        Self(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64)
    }
}

impl From<Time> for SystemTime {
    fn from(Time(millis): Time) -> Self {
        Self::UNIX_EPOCH + Duration::from_millis(millis)
    }
}
