//! The replicas that have been told to leave this machine, and that [go first](hosting::favour) until that is due.

use std::collections::VecDeque;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Instant;

use detector::settings::moves::HANDOVER;
use hosting::favour;

use super::hosted::Line;

#[derive(Default)]
pub(super) struct Favoured(VecDeque<(Instant, Arc<Line>)>);

impl Favoured {
    pub fn add(&mut self, line: Arc<Line>) {
        // Without the right to that, the handover takes longer, or its backups depose it.
        let _ = favour::grant(line.pidfd.as_fd());
        self.0.push_back((Instant::now() + HANDOVER, line));
    }

    /// Waits for a message, and meanwhile ends the favours whose time is up.
    pub fn next_of<T>(&mut self, messages: &Receiver<T>) -> Option<T> {
        loop {
            while let Some((_, line)) = self.0.pop_front_if(|(ends, _)| Instant::now() >= *ends) {
                // It may have ended, or never have had one.
                let _ = favour::withdraw(line.pidfd.as_fd());
            }
            let Some((ends, _)) = self.0.front() else { return messages.recv().ok() };
            match messages.recv_timeout(ends.saturating_duration_since(Instant::now())) {
                Err(RecvTimeoutError::Timeout) => {}
                outcome => return outcome.ok(),
            }
        }
    }
}
