//! Blocked calls, as records of what each waits for.
//!
//! Waking a thread only makes its call run again, so a needless wake-up is harmless.

mod herds;
mod lines;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use state::{Map, Moment, ObjectId};

use crate::Kernel;
use crate::alarm::Alarm;
use crate::call::{Outcome, Progress, Stop};
use crate::file::Ready;
use crate::task::{Pid, Tid};

/// The note of a call that waits on a futex, once its process has been stopped.
pub(crate) const WAS_STOPPED: u64 = 1;

/// Something that can be waited for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Channel {
    /// A word of memory. The waiter's mask is its futex bitset.
    Futex(ObjectId, u64),
    /// A child of this process changed state.
    Children(Pid),
    /// This process called `execve` or ended.
    Departure(Pid),
    /// A signal became pending for this process or one of its threads.
    Signals(Pid),
    /// Any kernel object, by the id that it got from [`Kernel::fresh_id`].
    Object(u64),
    /// A lock on this file was released.
    Locks(crate::fs::Lockable),

    /// Input arrived for the console.
    Console,
    /// The FIFO with this id is being opened. The events say for which direction.
    FifoOpening(u64),
    /// A TCP or UDP socket.
    Inet(tcp::SocketId),
    /// The unix socket with this id can take another message or connection.
    UnixRoom(u64),
    /// One side of a pseudo-terminal.
    Terminal(crate::terminal::TerminalFile),

    /// Nothing is announced on these two. A thread also waits on one in order to be counted: as held up by one
    /// semaphore of a set, or as receiving from a message queue, System V's or POSIX's.
    SystemV(crate::system_v::IpcId, u16),
    Receiving(crate::posix_queue::QueueId),
    /// Any notification, for a call with more channels than it could join in a turn.
    Everything,
}

/// What a signal handler does to a blocked call. See signal(7).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum OnSignal {
    /// It starts again if the handler has `SA_RESTART`, and else fails with `EINTR`.
    #[default]
    Restart,
    /// It starts again after any handler.
    AlwaysRestart,
    /// It fails with `EINTR`.
    Interrupt,
    /// The signal stays pending until the call ends, unless it is fatal.
    Defer,
}

impl OnSignal {
    pub fn restarts(self, has_restart_flag: bool) -> bool {
        self == Self::AlwaysRestart || self == Self::Restart && has_restart_flag
    }
}

#[derive(Debug, Default)]
pub(crate) struct Wait {
    /// Each channel, with a mask of the events on it that matter.
    pub channels: SmallVec<[(Channel, u32); 2]>,
    pub deadline: Option<Moment>,
    pub on_signal: OnSignal,
}

impl Wait {
    pub fn on(channel: Channel) -> Wait {
        Wait::default().or(channel, Ready::all())
    }

    /// Also ends on these events. Errors and hang-ups always count.
    pub fn or(mut self, channel: Channel, events: Ready) -> Wait {
        self.add(channel, events);
        self
    }

    pub fn add(&mut self, channel: Channel, events: Ready) {
        self.channels.push((channel, (events | Ready::ERROR | Ready::HANG_UP).bits()));
    }

    pub fn until(self, deadline: Option<Moment>) -> Wait {
        Wait { deadline, ..self }
    }

    pub fn on_signal(self, on_signal: OnSignal) -> Wait {
        Wait { on_signal, ..self }
    }

    pub fn block<T>(self) -> Outcome<T> {
        Err(Stop::Block(self))
    }
}

/// A call that has begun and not ended. Its number and arguments are still in the thread's registers.
#[derive(Debug, Deserialize)]
struct Unfinished {
    progress: Progress,
    /// Its place in line while it sleeps; `None` once it is due to run again.
    ticket: Option<u64>,
    channels: SmallVec<[(Channel, u32); 2]>,
}

/// A `poll` of many descriptors is saved as due to run again, which finds its channels anew. Otherwise a
/// server that polls all of its connections would ship the list of them in every epoch.
impl Serialize for Unfinished {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        const MAX_SAVED_CHANNELS: usize = 4;
        let is_kept = self.channels.len() <= MAX_SAVED_CHANNELS;
        let (ticket, channels) = if is_kept { (self.ticket, &self.channels[..]) } else { (None, &[][..]) };
        (self.progress, ticket, channels).serialize(to)
    }
}

state::saved! {
    #[derive(Default)]
    pub(crate) struct Waits {
        calls: Map<Tid, Unfinished, 2>,
        /// Woken threads behind which a [herd](herds) still sleeps on this channel.
        picked: Map<Tid, Channel, 92>,
    }
    derived {
        lines: lines::Lines,
        last_ticket: u64,
        /// Those that a restore or a signal has taken from their lines, and that may go back to them.
        astray: BTreeSet<Tid>,
        /// The threads that [watch everything](Waits::watch_everything), and have had no news since.
        watchful: Vec<Tid>,
        /// The threads that wait for an inheriting lock, and some that have.
        pub heirs: BTreeSet<Tid>,
    }
}

impl Waits {
    /// Those of these threads that sleep, each after its ticket, longest first.
    pub fn in_order(&self, threads: impl Iterator<Item = Tid>) -> Vec<(u64, Tid)> {
        let mut sleepers =
            Vec::from_iter(threads.filter_map(|tid| Some((self.calls.get(&tid)?.ticket?, tid))));
        sleepers.sort_unstable();
        sleepers
    }

    pub fn rebuild_index(&mut self) {
        for (ticket, tid) in self.in_order(self.calls.keys().copied()) {
            self.last_ticket = ticket;
            self.lines.join(tid, ticket, &self.calls[tid].channels);
        }
        let astray = self.calls.iter().filter(|(_, call)| call.ticket.is_none() && !call.progress.woken);
        self.astray = astray.map(|(&tid, _)| tid).collect();
        self.watchful = self.waiters(Channel::Everything, u32::MAX).collect();
    }

    /// Begins a look over many files. If it [saw nothing](Waits::saw_nothing) by its end, the thread can
    /// wait on [`Channel::Everything`], and miss no change.
    pub fn watch_everything(&mut self, tid: Tid) {
        if !self.saw_nothing(tid) {
            self.watchful.push(tid);
        }
    }

    pub fn saw_nothing(&self, tid: Tid) -> bool {
        self.watchful.contains(&tid)
    }

    pub fn is_asleep(&self, tid: Tid) -> bool {
        self.calls.get(&tid).is_some_and(|call| call.ticket.is_some())
    }

    pub fn channels_of(&self, tid: Tid) -> Option<&[(Channel, u32)]> {
        self.calls.get(&tid).map(|call| &call.channels[..])
    }

    pub fn progress_of(&self, tid: Tid) -> Option<Progress> {
        self.calls.get(&tid).map(|call| call.progress)
    }

    pub fn has_timed_out(&self, tid: Tid) -> bool {
        self.calls.get(&tid).is_some_and(|call| !call.progress.woken)
    }

    pub fn is_at_rendezvous(&self, tid: Tid) -> bool {
        let is_one = |channel| {
            matches!(channel, Channel::FifoOpening(_) | Channel::SystemV(..) | Channel::Receiving(_))
        };
        self.calls.get(&tid).is_some_and(|call| call.channels.iter().any(|&(channel, _)| is_one(channel)))
    }

    pub fn note_stop(&mut self, tid: Tid) {
        if let Some([(Channel::Futex(..), _)]) = self.channels_of(tid)
            && self.calls[tid].progress.note == 0
        {
            self.calls[tid].progress.note = WAS_STOPPED;
        }
    }

    /// Takes the call that a woken thread has to make again.
    pub fn take_unfinished(&mut self, tid: Tid) -> Option<Progress> {
        self.leave_lines(tid);
        self.astray.remove(&tid);
        self.calls.remove(&tid).map(|call| call.progress)
    }

    /// Who waits on a channel for any of these events, longest first.
    pub fn waiters(&self, channel: Channel, events: u32) -> impl Iterator<Item = Tid> + '_ {
        self.lines.sleepers(channel, events).map(|(tid, _)| tid)
    }

    pub fn is_astray(&self, tid: Tid) -> bool {
        self.astray.contains(&tid)
    }

    pub fn note_astray(&mut self, tid: Tid) {
        self.astray.insert(tid);
    }

    /// Also those that have left its line for a moment, and some others.
    pub fn possible_waiters(&self, channel: Channel) -> impl Iterator<Item = Tid> + '_ {
        self.waiters(channel, u32::MAX).chain(self.astray.iter().copied())
    }

    /// Moves a sleeper to the back of another channel's line.
    pub fn requeue(&mut self, tid: Tid, channel: Channel) {
        self.leave_lines(tid);
        let call = &self.calls[tid];
        let channels = call.channels.iter().map(|&(_, mask)| (channel, mask)).collect();
        self.enter(tid, call.progress, channels);
    }

    fn enter(&mut self, tid: Tid, progress: Progress, channels: SmallVec<[(Channel, u32); 2]>) {
        self.last_ticket += 1;
        self.lines.join(tid, self.last_ticket, &channels);
        self.calls.insert(tid, Unfinished { progress, ticket: Some(self.last_ticket), channels });
    }

    fn leave_lines(&mut self, tid: Tid) -> Option<&mut Unfinished> {
        let call = self.calls.get_mut(&tid)?;
        let ticket = call.ticket.take()?;
        for &(channel, _) in &call.channels {
            self.lines.leave(channel, ticket);
        }
        Some(call)
    }
}

impl Kernel {
    /// Tells the threads and pollers that wait on a channel, and its files' owners, that these events happened.
    pub(crate) fn notify(&mut self, channel: Channel, events: Ready) {
        self.notify_with_signal(channel, events, events);
    }

    /// The owners hear of `signalled` instead.
    pub(crate) fn notify_with_signal(&mut self, channel: Channel, events: Ready, signalled: Ready) {
        let is_herd =
            self.waits.lines.has_several(channel) && !events.intersects(Ready::ERROR | Ready::HANG_UP);
        let mut has_turns = false;
        let at_once = self.waits.lines.sleepers(channel, events.bits()).filter_map(|(tid, wanted)| {
            let waits_its_turn = is_herd && wanted & herds::IN_TURN != 0;
            has_turns |= waits_its_turn;
            (!waits_its_turn).then_some(tid)
        });
        for tid in SmallVec::<[Tid; 4]>::from_iter(at_once) {
            self.wake(tid, true);
        }
        if has_turns {
            self.pick_from_herd(channel);
        }
        if !self.waits.watchful.is_empty() {
            self.waits.watchful.clear();
            self.notify(Channel::Everything, Ready::READ);
        }
        self.signal_owners(channel, signalled);
        self.memory.aio.polls.note(channel);
        for epoll in self.epolls.note(channel, events) {
            self.notify(epoll.changes(), Ready::READ);
        }
    }

    pub(crate) fn put_to_sleep(&mut self, tid: Tid, mut wait: Wait, progress: Progress) {
        self.mark_turns(tid, &mut wait);
        self.waits.enter(tid, Progress { resumed: true, woken: false, ..progress }, wait.channels);
        self.alarms.set(Alarm::Wake(tid), wait.deadline);
    }

    /// Wakes a thread whose call has been carried out for it, with a note that says so.
    pub(crate) fn wake_with_note(&mut self, tid: Tid, note: u64) {
        self.wake(tid, true);
        self.waits.calls[tid].progress.note = note;
    }

    /// Has a sleeping thread make its call again. Returns whether it was asleep.
    pub(crate) fn wake(&mut self, tid: Tid, by_channel: bool) -> bool {
        let Some(call) = self.waits.leave_lines(tid) else { return false };
        call.progress.woken = by_channel;
        self.alarms.set(Alarm::Wake(tid), None);
        self.scheduler.make_ready(tid);
        true
    }
}
