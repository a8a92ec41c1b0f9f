//! Many sleepers that wait for one thing, of which few can have it.
//!
//! Waking a process costs as much as a hundred looks at whether it could go on. So news *picks* the first of such
//! sleepers that can, and the next is picked once that one has made its call again, or is kept from making it.
//! Semaphores have [their own way](crate::system_v::semaphores).

use syscalls::x86_64::Sysno;

use super::{Channel, Wait};
use crate::file::Ready;
use crate::{Kernel, Tid, fs};

/// Among the events of a sleeper that is woken only by being picked.
pub(super) const IN_TURN: u32 = 1 << 31;

/// What a sleeping call needs.
#[derive(Clone, Copy)]
enum Need {
    /// Something to take from the file that it was given.
    Input,
    /// Any of its events on a socket.
    Events,
    Lock,
    Message,
    RoomForMessage,
}

impl Need {
    fn of(number: u32, channel: Channel) -> Option<Need> {
        use Sysno::*;
        match (Sysno::new(number as usize)?, channel) {
            (
                accept | accept4 | read | readv | recvfrom | recvmsg | mq_timedreceive,
                Channel::Inet(_) | Channel::Object(_),
            )
            | (epoll_wait | epoll_pwait | epoll_pwait2, Channel::Object(_)) => Some(Need::Input),
            (poll | ppoll | select | pselect6, Channel::Inet(_)) => Some(Need::Events),
            (flock | fcntl, Channel::Locks(_)) => Some(Need::Lock),
            (msgrcv, Channel::Object(_)) => Some(Need::Message),
            (msgsnd, Channel::Object(_)) => Some(Need::RoomForMessage),
            _ => None,
        }
    }
}

impl Kernel {
    /// Marks the channels on which a thread that is about to sleep can wait to be picked.
    pub(super) fn mark_turns(&self, tid: Tid, wait: &mut Wait) {
        let number = self.tasks.registers[tid].call_number();
        for (channel, events) in &mut wait.channels {
            if Need::of(number, *channel).is_some() {
                *events |= IN_TURN;
            }
        }
    }

    /// In doubt it can.
    fn can_go_on(&self, tid: Tid, channel: Channel, events: u32) -> bool {
        let registers = &self.tasks.registers[tid];
        match (Need::of(registers.call_number(), channel), channel) {
            (Some(Need::Input), _) => self.files.kept_by(tid).is_none_or(|file| {
                let ends_wait = Ready::READ | Ready::ERROR | Ready::HANG_UP;
                file.body.channel(self, tid) != Some(channel)
                    || file.body.readiness(self, file, tid).intersects(ends_wait)
            }),
            (Some(Need::Events), Channel::Inet(socket)) => self.may_have_events(socket, events),
            (Some(Need::Lock), _) => fs::is_wanted_lock_free(self, tid),
            (Some(Need::Message), _) => self.system_v.messages.can_receive(registers),
            (Some(Need::RoomForMessage), _) => self.system_v.messages.can_send(registers),
            _ => true,
        }
    }

    pub(super) fn pick_from_herd(&mut self, channel: Channel) {
        let is_able = |&(tid, events): &_| !self.is_stopped(tid) && self.can_go_on(tid, channel, events);
        let first = self.waits.lines.sleepers(channel, IN_TURN).find(is_able);
        if let Some((tid, _)) = first {
            self.wake(tid, true);
            self.waits.picked.insert(tid, channel);
        }
    }

    /// The thread has made its call again, or will not do so soon.
    pub(crate) fn hand_on_pick(&mut self, tid: Tid) {
        let Some(channel) = self.waits.picked.remove(&tid) else { return };
        let waits_again = self.waits.channels_of(tid).filter(|_| self.waits.is_asleep(tid));
        let waits_again = waits_again.into_iter().flatten().find(|(other, _)| *other == channel);
        if waits_again.is_some_and(|&(_, events)| self.can_go_on(tid, channel, events)) {
            // It needs more than can be seen from here, and would be picked for ever.
            for other in Vec::from_iter(self.waits.waiters(channel, IN_TURN).filter(|&other| other != tid)) {
                self.wake(other, true);
            }
        } else {
            self.pick_from_herd(channel);
        }
    }
}
