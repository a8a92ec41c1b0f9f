//! Passes on what becomes of timed requests, and remembers which thread has read each.

use std::collections::BTreeMap;

use kernel::{Awaited, Host as _, Tid};
use state::{Look, Progress, RequestNumber};

use crate::link;
use crate::protocol::Message;
use crate::world::World;

/// TCP forgets old requests without a word.
const MOST_REMEMBERED: usize = 2048;

#[derive(Default)]
pub(crate) struct Readers {
    /// `None` for those that are unread.
    of_unanswered: BTreeMap<RequestNumber, Option<Tid>>,
    last: Option<Tid>,
}

impl World {
    /// It goes with the next request to the supervisor, which comes before any cut.
    #[inline]
    pub fn tell_progress(&mut self) {
        if self.kernel.has_progress() {
            self.pass_on_progress();
        }
    }

    fn pass_on_progress(&mut self) {
        let Readers { of_unanswered, last } = &mut self.readers;
        for (number, progress) in self.kernel.take_progress() {
            link::tell(&Message::Progress(number, progress, self.host.clock.now()));
            match progress {
                Progress::Written => {}
                Progress::Queued => {
                    of_unanswered.insert(number, None);
                    if of_unanswered.len() > MOST_REMEMBERED {
                        of_unanswered.pop_first();
                    }
                }
                Progress::Read => {
                    *last = self.host.scheduler.own_thread().or(*last);
                    of_unanswered.entry(number).and_modify(|reader| *reader = *last);
                }
                Progress::Answered | Progress::Abandoned | Progress::Void => {
                    _ = of_unanswered.remove(&number)
                }
            }
        }
    }

    /// One that is unread waits for its reader's turn, or else for whatever keeps the last reader.
    pub fn tell_awaited(&mut self, Look { number, age }: Look) {
        let Some(&reader) = self.readers.of_unanswered.get(&number) else { return };
        let holding_up = |tid| self.kernel.what_holds_up(self.host.now(), tid, age);
        let awaited = match reader {
            None if self.host.scheduler.ready_count() > 0 || self.kernel.has_woken() => {
                Some(Awaited::Computation)
            }
            _ => reader.or(self.readers.last).and_then(holding_up),
        };
        if let Some(awaited) = awaited {
            link::tell(&Message::Awaited(awaited));
            // A program that loops would never give the kernel another reason to.
            self.host.flush();
        }
    }
}
