//! A thread that runs the load on some services. It sleeps on a timer descriptor, since epoll's own
//! timeout is in whole milliseconds.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token, Waker};
use rustix::process::setpriority_process;
use rustix::thread::gettid;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};

use super::Progress;
use super::report::Tally;
use super::service::{Io, SIP, Service};

/// A client's token is its service's index, shifted by this, plus its own.
const SERVICE_SHIFT: u32 = 32;
const HIGHEST_PRIORITY: i32 = -20;
const WAKE: Token = Token(usize::MAX);

pub(super) struct Worker {
    waker: Waker,
    thread: JoinHandle<Result<Vec<Tally>>>,
}

impl Worker {
    pub fn start(services: Vec<Service>, progress: Arc<Progress>, punctual: bool) -> Result<Self> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), WAKE)?;
        let thread = thread::Builder::new().name("load".into()).spawn(move || {
            if punctual {
                // Waiting for a core would pass for the service's latency. Only root may do this.
                setpriority_process(Some(gettid()), HIGHEST_PRIORITY).ok();
            }
            run(poll, services, &progress)
        })?;
        Ok(Self { waker, thread })
    }

    pub fn wake(&self) {
        self.waker.wake().expect("an event descriptor takes a write");
    }

    pub fn has_ended(&self) -> bool {
        self.thread.is_finished()
    }

    pub fn join(self) -> Result<Vec<Tally>> {
        self.thread.join().ok().context("a load thread failed")?
    }
}

struct Schedule {
    services: Vec<(Service, Option<Instant>)>,
    deadlines: BTreeSet<(Instant, usize)>,
    unfinished: usize,
    registry: Registry,
    buffer: Vec<u8>,
}

impl Schedule {
    fn drive(&mut self, index: usize, act: impl FnOnce(&mut Service, &mut Io)) {
        let (service, deadline) = &mut self.services[index];
        if service.is_done() {
            return;
        }
        act(
            service,
            &mut Io {
                registry: &self.registry,
                buffer: &mut self.buffer,
                first_token: index << SERVICE_SHIFT,
            },
        );
        if let Some(old) = deadline.take() {
            self.deadlines.remove(&(old, index));
        }
        if service.is_done() {
            self.unfinished -= 1;
        } else {
            *deadline = service.next_deadline();
            self.deadlines.extend(deadline.map(|deadline| (deadline, index)));
        }
    }
}

fn run(mut poll: Poll, services: Vec<Service>, progress: &Progress) -> Result<Vec<Tally>> {
    let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
    poll.registry().register(&mut SourceFd(&timer.as_raw_fd()), WAKE, Interest::READABLE)?;
    let count = services.len();
    let mut schedule = Schedule {
        services: services.into_iter().map(|service| (service, None)).collect(),
        deadlines: BTreeSet::new(),
        unfinished: count,
        registry: poll.registry().try_clone()?,
        buffer: vec![0; SIP],
    };
    (0..count).for_each(|index| schedule.drive(index, Service::start));

    let (mut events, mut armed, mut stopped) = (Events::with_capacity(1024), None, false);
    while schedule.unfinished > 0 {
        let deadline = schedule.deadlines.first().map(|(deadline, _)| *deadline);
        if let Some(deadline) = deadline.filter(|deadline| armed != Some(*deadline)) {
            // Zero would disarm it.
            let wait = deadline.saturating_duration_since(Instant::now()).max(Duration::from_nanos(1));
            let setting = Itimerspec { it_interval: Duration::ZERO.try_into()?, it_value: wait.try_into()? };
            timerfd_settime(&timer, TimerfdTimerFlags::empty(), &setting)?;
            armed = Some(deadline);
        }
        match poll.poll(&mut events, None) {
            Err(error) if error.kind() == ErrorKind::Interrupted => continue,
            polled => polled?,
        }
        for Token(token) in events.iter().map(|event| event.token()).filter(|token| *token != WAKE) {
            let client = token & ((1 << SERVICE_SHIFT) - 1);
            schedule.drive(token >> SERVICE_SHIFT, |service, io| service.serve(client, io));
        }
        let now = Instant::now();
        armed.take_if(|armed| *armed <= now);
        while let Some(&(_, index)) = schedule.deadlines.first().filter(|(deadline, _)| *deadline <= now) {
            schedule.drive(index, |service, io| service.tick(now, io));
        }
        if !stopped && progress.stop.load(Ordering::Relaxed) {
            stopped = true;
            (0..count).for_each(|index| schedule.drive(index, Service::stop));
        }
    }
    Ok(schedule.services.into_iter().map(|(service, _)| service.into_tally()).collect())
}
