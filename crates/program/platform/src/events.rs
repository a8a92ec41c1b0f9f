//! Waiting for host processes: their notifications, their deaths, and a deadline.
//!
//! The supervisor sleeps in `poll` on the listener itself. That way the host runs it on the core of the
//! thread that stopped, which costs a fraction of waking another core.

use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, epoll};
use rustix::process::{WaitId, WaitIdOptions};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags};

use crate::carriers::CarrierId;
use crate::counter::host_clock;
use crate::error::{Doing, Error, Result};
use crate::frame::Stop;
use crate::listener::Notification;
use crate::platform::{Control, Platform, ProcessId, Thread};
use crate::stub::LABELS;

/// How often we look at a process that is keeping us waiting.
const GLANCE: Duration = Duration::from_millis(50);
/// A carrier that was asked to stop, and is seen computing this many times, has disabled its stub.
/// Time alone proves nothing: the host may be overloaded, or the whole machine paused.
const MAX_DEFIANCE: u32 = 10;
/// A process that makes no progress for this many glances has been stopped from outside.
const MAX_GLANCES: u32 = 200;

const TIMER: u64 = u64::MAX;
/// A deadline that the next trap is expected to meet has the timer this many nanoseconds behind it, at most.
const BACKSTOP: u64 = 2_000_000;
/// A timer that nothing needs is put off when it is this close.
const IMMINENT: u64 = 300_000;
/// And before a sleep this long, which no trap or packet is likely to end first.
const LONG_SLEEP: u64 = 50_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    Stopped(CarrierId, Stop),
    /// The program interfered with the stub, and the process is dead. It must still be destroyed.
    Wrecked(ProcessId),
}

impl Event {
    pub(crate) fn process(&self) -> ProcessId {
        match *self {
            Event::Stopped(carrier, _) => carrier.process,
            Event::Wrecked(process) => process,
        }
    }
}

/// When a wait must end, by [`host_clock`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deadline {
    Never,
    Exact(u64),
    /// A thread is expected to trap by then. If none does, the wait may be up to 2 ms late.
    Loose(u64),
}

/// What ended a wait, besides any events.
#[derive(Clone, Copy, Debug, Default)]
pub struct Woken {
    /// The caller's own descriptor is readable.
    pub interrupted: bool,
}

/// The rare things to wait for, behind one descriptor.
pub(crate) struct Watcher {
    epoll: OwnedFd,
    timer: OwnedFd,
    armed_for: Option<u64>,
}

impl Watcher {
    pub fn new() -> Result<Self> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC).doing("make an epoll")?;
        let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC);
        let timer = timer.doing("make a timer")?;
        let once_for_each_expiry = epoll::EventFlags::IN | epoll::EventFlags::ET;
        epoll::add(&epoll, &timer, epoll::EventData::new_u64(TIMER), once_for_each_expiry)
            .doing("watch a timer")?;
        Ok(Self { epoll, timer, armed_for: None })
    }

    pub fn watch(&self, id: ProcessId, pidfd: BorrowedFd) -> Result<()> {
        let once = epoll::EventFlags::IN | epoll::EventFlags::ONESHOT;
        epoll::add(&self.epoll, pidfd, epoll::EventData::new_u64(id.0 as u64), once).doing("watch a process")
    }

    /// In a virtual machine, setting a timer costs as much as two traps, and being woken by it far more.
    /// So it is set only if it would otherwise be late, or is about to go off too early.
    fn wake_by(&mut self, now: u64, deadline: u64) -> Result<()> {
        let is_needless = |armed: u64| {
            armed + IMMINENT < deadline
                && (armed < now + IMMINENT || armed < now + BACKSTOP && deadline > now + LONG_SLEEP)
        };
        if self.armed_for.is_none_or(|armed| deadline < armed || is_needless(armed)) {
            let it_value = timespec(Duration::from_nanos(deadline.max(1)));
            let once = Itimerspec { it_interval: Timespec::default(), it_value };
            rustix::time::timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &once)
                .doing("set a timer")?;
            self.armed_for = Some(deadline);
        }
        Ok(())
    }
}

impl Platform {
    pub fn next_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Sleeps until there may be an event, or `interrupt` is readable, or the deadline comes. It may
    /// return early. `now` is a recent reading of [`host_clock`].
    pub fn wait(&mut self, now: u64, deadline: Deadline, interrupt: Option<BorrowedFd>) -> Result<Woken> {
        let is_due = matches!(deadline, Deadline::Exact(at) | Deadline::Loose(at) if at <= now);
        if is_due || !self.events.is_empty() {
            return self.poll(interrupt, Some(Duration::ZERO));
        }
        match deadline {
            Deadline::Never => {}
            Deadline::Exact(at) => self.watcher.wake_by(now, at)?,
            Deadline::Loose(at) => self.watcher.wake_by(now, at.max(now + BACKSTOP))?,
        }
        self.poll(interrupt, None)
    }

    /// Hears of a thread that has stopped already, if there is one.
    pub fn listen(&mut self) -> Result<()> {
        self.poll(None, Some(Duration::ZERO)).map(drop)
    }

    /// Serves notifications until a condition holds, or the process that it depends on is gone.
    pub(crate) fn wait_until(&mut self, id: ProcessId, condition: impl Fn(&Self) -> bool) -> Result<()> {
        let (mut glances, mut defiance) = (0, 0);
        let (mut next_glance, mut computed) = (None, None);
        while !condition(self) && !self.process(id).is_reaped {
            // Other threads' notifications may keep `poll` from ever timing out.
            let now = host_clock();
            if now >= *next_glance.get_or_insert(now + GLANCE.as_nanos() as u64) {
                (glances, next_glance) = (glances + 1, None);
                let now_computed = self.user_time_of_overdue_carriers(id);
                defiance +=
                    u32::from(computed.replace(now_computed).is_some_and(|before| before < now_computed));
                if defiance == MAX_DEFIANCE {
                    return self.wreck(id);
                } else if glances == MAX_GLANCES {
                    return Err(Error::Unresponsive);
                }
            }
            self.poll(None, Some(GLANCE))?;
        }
        Ok(())
    }

    fn poll(&mut self, interrupt: Option<BorrowedFd>, timeout: Option<Duration>) -> Result<Woken> {
        let third = interrupt.unwrap_or(self.listener.as_fd());
        let all = [self.listener.as_fd(), self.watcher.epoll.as_fd(), third];
        let mut all = all.map(|descriptor| PollFd::from_borrowed_fd(descriptor, PollFlags::IN));
        let count = 2 + usize::from(interrupt.is_some());
        match rustix::event::poll(&mut all[..count], timeout.map(timespec).as_ref()) {
            Err(rustix::io::Errno::INTR) => return Ok(Woken::default()),
            result => result.doing("wait")?,
        };
        let [notified, watched, interrupted] = all.map(|polled| polled.revents().contains(PollFlags::IN));
        if watched {
            self.serve_watcher()?;
        }
        if notified && let Some(heard) = self.listener.receive()? {
            self.hear(heard)?;
        }
        Ok(Woken { interrupted })
    }

    fn serve_watcher(&mut self) -> Result<()> {
        let mut room = [MaybeUninit::uninit(); 16];
        let (ready, _) =
            epoll::wait(&self.watcher.epoll, &mut room, Some(&Timespec::default())).doing("wait")?;
        for event in ready {
            match event.data.u64() {
                TIMER => self.watcher.armed_for = None,
                place => self.reap(ProcessId(place as usize))?,
            }
        }
        Ok(())
    }

    /// Waits for a process that is dead or dying, and decides whose fault that is.
    fn reap(&mut self, id: ProcessId) -> Result<()> {
        let Some(process) = self.processes[id.0].as_mut().filter(|process| !process.is_reaped) else {
            return Ok(());
        };
        let wait = || rustix::process::waitid(WaitId::PidFd(process.pidfd.as_fd()), WaitIdOptions::EXITED);
        let status = rustix::io::retry_on_intr(wait).doing("wait for a process")?;
        let _ = epoll::delete(&self.watcher.epoll, &process.pidfd);
        process.is_reaped = true;
        self.threads.remove(&process.pid.as_raw_pid());
        for carrier in &process.carriers {
            self.threads.remove(&carrier.thread.as_raw_pid());
        }
        if !std::mem::replace(&mut process.is_ended, true) {
            // The program can make its process crash or exit, but has no way to raise SIGKILL.
            if status.and_then(|status| status.terminating_signal()) == Some(libc::SIGKILL) {
                return Err(Error::Killed);
            }
            self.report_wreck(id);
        }
        self.forget_if_done(id)
    }

    pub(crate) fn wreck(&mut self, id: ProcessId) -> Result<()> {
        if !self.process(id).is_ended {
            self.kill(id);
            self.report_wreck(id);
        }
        self.reap(id)
    }

    fn report_wreck(&mut self, id: ProcessId) {
        self.events.retain(|event| event.process() != id);
        self.events.push_back(Event::Wrecked(id));
    }

    pub(crate) fn introduce(&mut self, name: i32, thread: Thread) -> Result<()> {
        self.threads.insert(name, thread);
        let spoken = self.early.drain(..).rfind(|heard| heard.thread == name);
        spoken.map_or(Ok(()), |heard| self.hear(heard))
    }

    fn hear(&mut self, heard: Notification) -> Result<()> {
        match self.threads.get(&heard.thread) {
            Some(&Thread::Carrier(id)) => self.hear_carrier(id, &heard),
            Some(&Thread::Control(id)) => self.hear_control(id, &heard),
            None => {
                self.early.push(heard);
                Ok(())
            }
        }
    }

    fn hear_control(&mut self, id: ProcessId, heard: &Notification) -> Result<()> {
        let control = &mut self.process_mut(id).control;
        match (*control, heard.address == LABELS.control_calls) {
            (Control::Asked(call) | Control::Approved(call), true) if call == heard.call => {
                *control = Control::Approved(call);
                self.listener.approve(heard.ticket)
            }
            (_, true) => self.wreck(id),
            // It missed being woken.
            (Control::Asked(_), false) => self.listener.wake(heard.ticket),
            (_, false) => {
                *control = Control::Waiting { ticket: heard.ticket, result: heard.call[1] as i64 };
                Ok(())
            }
        }
    }
}

fn timespec(span: Duration) -> Timespec {
    Timespec { tv_sec: span.as_secs() as i64, tv_nsec: span.subsec_nanos().into() }
}
