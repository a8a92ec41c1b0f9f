//! Spans of time as programs pass them.

use std::time::Duration;

use crate::Errno;

crate::user_struct! {
    pub struct TimeSpec {
        pub seconds: i64,
        pub nanos: i64,
    }

    pub struct TimeVal {
        pub seconds: i64,
        pub micros: i64,
    }
}

crate::on_i386! {
    TimeSpec { time(seconds), nanos(nanos) };
    TimeVal { time(seconds, micros) };
}

impl TimeSpec {
    pub fn to_duration(self) -> Result<Duration, Errno> {
        if self.seconds < 0 || !(0..1_000_000_000).contains(&self.nanos) {
            return Err(Errno::EINVAL);
        }
        Ok(Duration::new(self.seconds as u64, self.nanos as u32))
    }
}

impl TimeVal {
    pub fn to_duration(self) -> Result<Duration, Errno> {
        TimeSpec { seconds: self.seconds, nanos: self.micros.saturating_mul(1000) }.to_duration()
    }
}

impl From<Duration> for TimeSpec {
    fn from(span: Duration) -> Self {
        Self { seconds: span.as_secs().try_into().unwrap_or(i64::MAX), nanos: span.subsec_nanos().into() }
    }
}

impl From<Duration> for TimeVal {
    fn from(span: Duration) -> Self {
        Self { seconds: TimeSpec::from(span).seconds, micros: span.subsec_micros().into() }
    }
}
