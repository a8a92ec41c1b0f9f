//! Signed time, since offsets between clocks and dates before this process can be negative.

use std::time::Duration;

use state::Moment;

/// A reading of some clock, or the difference between two.
pub(crate) type Nanos = i128;

/// Before any reading, and far from overflow.
pub(crate) const LONG_AGO: Nanos = -(1 << 96);

pub(crate) const fn nanos(span: Duration) -> Nanos {
    span.as_nanos() as Nanos
}

pub(crate) fn reading(moment: Moment) -> Nanos {
    moment.0.into()
}

pub(crate) fn moment(reading: Nanos) -> Moment {
    Moment(reading.clamp(0, u64::MAX.into()) as u64)
}

/// Zero for a negative difference, and [`Duration::MAX`] for one that nothing bounds.
pub(crate) fn span(difference: Nanos) -> Duration {
    u64::try_from(difference.max(0)).map_or(Duration::MAX, Duration::from_nanos)
}
