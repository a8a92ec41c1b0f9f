//! A thread that has a link's [`Flow`] for as long as much goes through it.
//!
//! Encrypting and sending a large epoch takes longer than cutting it, and the event loop must serve the program and
//! answer peers meanwhile. A small one is sent sooner than a thread could be woken, so the flow comes back when
//! the rush is over. All frames go through the one flow, wherever it is, and so stay in order.

use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::Waker;
use wire::quic::{self, Datagrams, Lane, Socket};

use super::flow::{Flow, ROUND, Readings, Share};

/// A flow is lent when it has this much to send, or receives as much in `RUSH`.
const MUCH: usize = 384 << 10;
const RUSH: Duration = Duration::from_millis(3);
/// It comes back when it has had no such rush for this long.
const LINGER: Duration = Duration::from_millis(30);
/// Datagrams beyond this are dropped, as a full socket would drop them.
const MOST_UNREAD: usize = 16 << 20;

/// Tells when a flow is worth a thread.
#[derive(Default)]
pub(super) struct Meter {
    since: Option<Instant>,
    received: usize,
}

impl Meter {
    pub fn note_received(&mut self, now: Instant, bytes: usize) {
        if self.since.is_none_or(|since| now >= since + RUSH) {
            (self.since, self.received) = (Some(now), 0);
        }
        self.received += bytes;
    }

    pub fn take_rush(&mut self, backlog: usize) -> bool {
        let is_rush = backlog.max(self.received) >= MUCH;
        self.received = if is_rush { 0 } else { self.received };
        is_rush
    }
}

pub(super) enum Order {
    Send(Lane, Vec<Bytes>),
    Handle(Datagrams),
    Hurry,
}

impl Order {
    pub fn carry_out(self, now: Instant, flow: &mut Flow, meter: &mut Meter) {
        match self {
            Self::Send(lane, parts) => flow.quic.send(lane, &parts),
            Self::Handle(datagrams) => {
                meter.note_received(now, datagrams.size());
                flow.quic.handle(now, datagrams);
            }
            Self::Hurry => flow.quic.hurry(),
        }
    }

    fn unread_bytes(&self) -> usize {
        if let Self::Handle(datagrams) = self { datagrams.size() } else { 0 }
    }
}

/// The flow, and why it has ended, if it has.
pub(super) type Returned = (Box<Flow>, Result<(), quic::Error>);

struct Desk {
    orders: Vec<Order>,
    unread_bytes: usize,
    share: Share,
    is_closed: bool,
    frames: Vec<Bytes>,
    readings: Readings,
    /// Here until the thread has started, and once it has ended.
    flow: Option<Returned>,
    has_ended: bool,
}

struct Shared {
    desk: Mutex<Desk>,
    has_orders: Condvar,
}

/// Dropping it closes the flow.
pub(super) struct Pump(Arc<Shared>);

impl Pump {
    /// If there is no thread to be had, the first exchange brings the flow back.
    pub fn start(flow: Box<Flow>, share: Share, socket: Socket, waker: Arc<Waker>) -> Self {
        let (orders, unread_bytes, is_closed, frames, has_ended) = Default::default();
        let (readings, flow) = (flow.readings(), Some((flow, Ok(()))));
        let desk = Desk { orders, unread_bytes, share, is_closed, frames, readings, flow, has_ended };
        let shared = Arc::new(Shared { desk: Mutex::new(desk), has_orders: Condvar::new() });
        let own = Arc::clone(&shared);
        if image::spawn_on_spare_cores("link", move || own.pump(&socket, &waker)).is_err() {
            shared.desk().has_ended = true;
        }
        Self(shared)
    }

    /// Takes the frames that have come. Leaves the orders, unless it gives the flow back.
    pub fn exchange(
        &self,
        orders: &mut Vec<Order>,
        share: Share,
        frames: &mut Vec<Bytes>,
    ) -> Result<Readings, Returned> {
        let mut desk = self.0.desk();
        frames.append(&mut desk.frames);
        if desk.has_ended {
            return Err(desk.flow.take().expect("it is given back once"));
        }
        let (has_orders, readings) = (!orders.is_empty(), desk.readings);
        for order in orders.drain(..) {
            if desk.unread_bytes + order.unread_bytes() <= MOST_UNREAD {
                desk.unread_bytes += order.unread_bytes();
                desk.orders.push(order);
            }
        }
        desk.share = share;
        drop(desk);
        if has_orders {
            self.0.has_orders.notify_one();
        }
        Ok(readings)
    }
}

impl Drop for Pump {
    fn drop(&mut self) {
        self.0.desk().is_closed = true;
        self.0.has_orders.notify_one();
    }
}

const NO_PANIC: &str = "nothing panics with the desk locked";

impl Shared {
    fn desk(&self) -> MutexGuard<'_, Desk> {
        self.desk.lock().expect(NO_PANIC)
    }

    fn pump(&self, socket: &Socket, waker: &Waker) {
        let Some((mut flow, _)) = self.desk().flow.take() else { return };
        let (mut meter, mut orders, mut frames) = (Meter::default(), Vec::new(), Vec::new());
        let (mut due, mut stays_until) = (Instant::now(), Instant::now() + LINGER);
        let (mut desk, outcome) = loop {
            let (readings, mut desk) = (flow.readings(), self.desk());
            desk.readings = readings;
            let is_idle = |desk: &mut Desk| desk.orders.is_empty() && !desk.is_closed;
            let patience = due.min(stays_until).saturating_duration_since(Instant::now());
            if !patience.is_zero() {
                desk = self.has_orders.wait_timeout_while(desk, patience, is_idle).expect(NO_PANIC).0;
            }
            let now = Instant::now();
            if desk.is_closed {
                drop(desk);
                return flow.quic.close(now, socket);
            }
            if now >= stays_until && desk.orders.is_empty() {
                break (desk, Ok(()));
            }
            std::mem::swap(&mut desk.orders, &mut orders);
            desk.unread_bytes = 0;
            let share = desk.share;
            drop(desk);

            orders.drain(..).for_each(|order| order.carry_out(now, &mut flow, &mut meter));
            if meter.take_rush(flow.quic.backlog()) {
                stays_until = now + LINGER;
            }
            let received = flow.quic.receive(now, |frame| frames.push(frame));
            if !frames.is_empty() {
                self.desk().frames.append(&mut frames);
                // Were that to fail, the loop would find them at its next turn.
                let _ = waker.wake();
            }
            match received.and_then(|()| flow.take_turns(now, share)) {
                Ok(taken) => {
                    flow.quic.transmit(now, socket, false);
                    due = if taken == ROUND { now } else { flow.deadline().unwrap_or(stays_until) };
                }
                Err(cause) => break (self.desk(), Err(cause)),
            }
        };
        (desk.flow, desk.has_ended) = (Some((flow, outcome)), true);
        drop(desk);
        let _ = waker.wake();
    }
}
