//! What the thread that has a request is waiting for, so that `understudy why` can name it.

use std::time::Duration;

use model::Awaited;
use state::Moment;

use crate::file::Ready;
use crate::wait::Channel;
use crate::{Kernel, Tid};

impl Kernel {
    /// `age` is that of the request. `None` if the thread has ended.
    pub fn what_holds_up(&self, now: Moment, tid: Tid, age: Duration) -> Option<Awaited> {
        self.tasks.threads.get(&tid)?;
        let Some(channels) = self.waits.channels_of(tid).filter(|_| self.waits.is_asleep(tid)) else {
            return Some(Awaited::Computation);
        };
        // A thread that has passed the request on, or that polls, leaves it to us to find the call that is out for it.
        let called = || {
            let mut calls = self.net.stack.open_calls(now.earlier_by(age));
            calls
                .find(|(id, _)| self.is_watched(*id, Ready::READ | Ready::WRITE))
                .map(|(_, to)| Awaited::Server(to))
        };
        Some(match *channels {
            [] => Awaited::Sleep,
            [(Channel::Inet(id), _)] => self.net.stack.server_of(id).map_or(Awaited::Client, Awaited::Server),
            [(Channel::Futex(..), _), ..] => called().unwrap_or(Awaited::Lock),
            [(Channel::Locks(_) | Channel::SystemV(..), _), ..] => Awaited::Lock,
            [(Channel::Object(id), _)] if !self.epolls.has_interests(id) => {
                called().unwrap_or(Awaited::Process)
            }
            [(Channel::Children(_) | Channel::Departure(_) | Channel::UnixRoom(_), _), ..] => {
                called().unwrap_or(Awaited::Process)
            }
            _ => called().unwrap_or(Awaited::Event),
        })
    }
}
