//! Whether output has any way out. While it has none, a client's silence says nothing about that client.

use std::time::Duration;

use state::Moment;

/// Gateways that reach none of the clients who are sought say nothing, so after this long they are asked to.
const ASK_AFTER: Duration = Duration::from_millis(100);
/// From that question. With the half second in which a carrier is given up, that is less than any of TCP's limits.
const OUT_AFTER: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct Outage {
    /// When the first packet was released since any gateway last showed that it hears this primary.
    unanswered_since: Option<Moment>,
    /// When all gateways were first asked after that.
    asked: Option<Moment>,
}

impl Outage {
    pub fn note_output(&mut self, now: Moment) {
        self.unanswered_since.get_or_insert(now);
    }

    pub fn note_answer(&mut self) {
        *self = Self::default();
    }

    /// Whether all gateways are to be asked, along with a search that goes to them anyway.
    pub fn take_question(&mut self, now: Moment) -> bool {
        let is_due = self.unanswered_since.is_some_and(|since| now >= since + ASK_AFTER);
        self.asked = self.asked.or(is_due.then_some(now));
        is_due
    }

    pub fn is_on(&self, now: Moment) -> bool {
        self.asked.is_some_and(|asked| now >= asked + OUT_AFTER)
    }
}
