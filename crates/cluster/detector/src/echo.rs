//! Each heartbeat repeats the time on the last one that came the other way, and says how long ago that came.
//!
//! So each end times round trips by its own clock alone, and finds out when it is not being heard.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use state::Moment;

use crate::delay::Transit;
use crate::settings::heartbeats::{INTERVAL, SLOW_EVERY};
use crate::settings::link::{LATE, LONGEST_HOLD};
use crate::settings::timeout;

/// The time between slow heartbeats, and two ticks for the echo.
const OVERDUE: Duration = INTERVAL.saturating_mul(SLOW_EVERY + 2);

/// In microseconds, by the sender's clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Stamp {
    sent: u64,
    echo: Option<Echo>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Echo {
    of: u64,
    /// `None` if it is not known, or too long to be of use.
    held: Option<u32>,
}

#[derive(Default)]
pub(crate) struct Echoes {
    /// The time on the other node's last heartbeat, and when that came.
    to_repeat: Option<(u64, Option<Moment>)>,
    last_echoed: Option<u64>,
    /// For how long heartbeats have gone out and come in, with no new echo.
    unanswered: Duration,
    counted_until: Moment,
    is_heard: bool,
}

impl Echoes {
    /// For a heartbeat that leaves now. `awake` runs only while this node does.
    pub fn stamp(&mut self, now: Moment, awake: Moment) -> Stamp {
        if std::mem::take(&mut self.is_heard) {
            let span = awake - std::mem::replace(&mut self.counted_until, awake);
            self.unanswered += span.min(INTERVAL * SLOW_EVERY);
        }
        let echo = self.to_repeat.map(|(of, arrived)| {
            let held = arrived.map(|arrived| now - arrived).filter(|held| *held <= LONGEST_HOLD);
            Echo { of, held: held.map(|held| held.as_micros() as u32) }
        });
        Stamp { sent: now.0 / 1000, echo }
    }

    /// Returns the round trip that this heartbeat ends.
    pub fn hear(&mut self, Stamp { sent, echo }: Stamp, arrived: Option<Moment>) -> Option<Transit> {
        (self.to_repeat, self.is_heard) = (Some((sent, arrived)), true);
        let Echo { of, held } = echo?;
        if self.last_echoed.replace(of) != Some(of) {
            self.unanswered = Duration::ZERO;
        }
        let (sent, arrived) = (Duration::from_micros(of.checked_add(held?.into())?), arrived? - Moment(0));
        // An echo from the future is of this machine's last boot, or was timed by a clock that jumped.
        (sent < arrived + LATE).then(|| Transit { sent: sent.min(arrived), arrived })
    }

    /// Whether the other node is heard, and even the slow kind of heartbeat should have drawn a new echo by now.
    pub fn is_overdue(&self, awake: Moment) -> bool {
        self.is_heard && self.unanswered + (awake - self.counted_until) >= OVERDUE
    }

    /// Whether it has then heard nothing from this one for longer than it may be silent.
    pub fn is_deaf(&self, allowed_silence: Duration) -> bool {
        self.unanswered > timeout::LONGEST.min(OVERDUE + allowed_silence)
    }
}
