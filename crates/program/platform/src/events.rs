//! Waiting for host processes: their notifications, their deaths, and a deadline.
//!
//! The supervisor sleeps in `poll` on the listener itself. That way the host runs it on the core of the
//! thread that asks, which costs a fraction of waking another core.

use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, epoll};
use rustix::process::{WaitId, WaitIdOptions};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags};

use crate::clock::host_clock;
use crate::error::{Doing, Error, Result};
use crate::listener::Notification;
use crate::platform::{Control, Platform, Process, ProcessId};
use crate::stub::LABELS;

/// A sandbox that keeps us waiting is looked at this often, and given up after so many looks. Time alone
/// proves nothing, since the whole machine may have been paused.
pub const GLANCE: Duration = Duration::from_millis(50);
pub const MAX_GLANCES: u32 = 200;

const TIMER: u64 = u64::MAX;
/// A deadline that the kernel is expected to meet has the timer this many nanoseconds behind it, at most.
const BACKSTOP: u64 = 2_000_000;
/// A timer that nothing needs is put off when it is this close.
const IMMINENT: u64 = 300_000;
/// And before a sleep this long, which no request or packet is likely to end first.
const LONG_SLEEP: u64 = 50_000_000;

/// When a wait must end, by [`host_clock`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deadline {
    Never,
    Exact(u64),
    /// The kernel is expected to speak by then. If it doesn't, the wait may be up to 2 ms late.
    Loose(u64),
}

/// What ended a wait, besides a request.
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
        epoll::add(&self.epoll, pidfd, epoll::EventData::new_u64(id.0.into()), once).doing("watch a process")
    }

    /// In a virtual machine, setting a timer costs 15 µs, and being woken by it far more.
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
    /// Sleeps until there may be a request, or `interrupt` is readable, or the deadline comes. It may
    /// return early. `now` is a recent reading of [`host_clock`].
    pub fn wait(&mut self, now: u64, deadline: Deadline, interrupt: Option<BorrowedFd>) -> Result<Woken> {
        let is_due = matches!(deadline, Deadline::Exact(at) | Deadline::Loose(at) if at <= now);
        if is_due || self.has_request() {
            return self.poll(interrupt, Some(Duration::ZERO));
        }
        match deadline {
            Deadline::Never => {}
            Deadline::Exact(at) => self.watcher.wake_by(now, at)?,
            Deadline::Loose(at) => self.watcher.wake_by(now, at.max(now + BACKSTOP + 1000 * u64::from(crate::knobs::knob(7))))?,
        }
        self.poll(interrupt, None)
    }

    /// Serves notifications until a condition holds.
    pub(crate) fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) -> Result<()> {
        let (mut glances, mut next_glance) = (0, None);
        while !condition(self) {
            // Other threads' notifications may keep `poll` from ever timing out.
            let now = host_clock();
            if now >= *next_glance.get_or_insert(now + GLANCE.as_nanos() as u64) {
                (glances, next_glance) = (glances + 1, None);
                self.require_motion()?;
                if glances == MAX_GLANCES {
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
                place => self.reap(ProcessId(place as u16))?,
            }
        }
        Ok(())
    }

    /// Any death that we didn't order is the end of the sandbox, since the process may have been in the kernel.
    fn reap(&mut self, id: ProcessId) -> Result<()> {
        let Some(process) = &self.processes[usize::from(id.0)] else { return Ok(()) };
        let wait = || rustix::process::waitid(WaitId::PidFd(process.pidfd.as_fd()), WaitIdOptions::EXITED);
        let status = rustix::io::retry_on_intr(wait).doing("wait for a process")?;
        let _ = epoll::delete(&self.watcher.epoll, &process.pidfd);
        let was_ordered = process.is_destroyed;
        self.forget(id)?;
        match status.and_then(|status| status.terminating_signal()) {
            _ if was_ordered => Ok(()),
            // The program can make its process crash or exit, but has no way to raise SIGKILL.
            Some(libc::SIGKILL) => Err(Error::Killed),
            _ => {
                self.wrecked = Some(id);
                Err(Error::Corrupt("one of its host processes ended"))
            }
        }
    }

    pub(crate) fn hear(&mut self, heard: Notification) -> Result<()> {
        self.stillness.glances = 0;
        match self.controls.get(&heard.thread) {
            Some(&id) => self.hear_control(id, &heard),
            None if heard.address == LABELS.asked => self.hear_request(&heard),
            None if heard.address == LABELS.control_waits && !self.is_carrier(heard.thread) => {
                self.early = Some(heard);
                Ok(())
            }
            None => Err(Error::Corrupt("it posed as a control thread")),
        }
    }

    fn is_carrier(&self, thread: i32) -> bool {
        let mut carriers = self.processes.iter().flatten().flat_map(|process| &process.carriers);
        carriers.any(|carrier| carrier.id.as_raw_pid() == thread)
    }

    fn hear_control(&mut self, id: ProcessId, heard: &Notification) -> Result<()> {
        let Ok(Process { control, .. }) = self.process_mut(id) else { return Ok(()) };
        match (*control, heard.address == LABELS.control_calls) {
            (Control::Asked(call) | Control::Approved(call), true) if call == heard.call => {
                *control = Control::Approved(call);
                self.listener.approve(heard.ticket)
            }
            (_, true) => Err(Error::Corrupt("a control thread made a call of its own")),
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
