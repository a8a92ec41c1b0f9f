//! Whether output has any way out. While it has none, a client's silence says nothing about that client.

use std::time::Duration;

use state::Moment;

/// Gateways that reach none of the clients who are sought say nothing, so after this long they are asked to.
const ASK_AFTER: Duration = Duration::from_millis(100);
/// As long as it takes to give one gateway up.
const OUT_AFTER: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Outage {
    /// When the first packet was released since any gateway last showed that it hears this primary.
    unanswered_since: Option<Moment>,
}

impl Outage {
    pub fn note_output(&mut self, now: Moment) {
        self.unanswered_since.get_or_insert(now);
    }

    pub fn note_answer(&mut self) {
        self.unanswered_since = None;
    }

    pub fn is_suspected(&self, now: Moment) -> bool {
        self.unanswered_since.is_some_and(|since| now >= since + ASK_AFTER)
    }

    pub fn is_on(&self, now: Moment) -> bool {
        self.unanswered_since.is_some_and(|since| now >= since + OUT_AFTER)
    }
}
