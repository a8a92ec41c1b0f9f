//! Which of a machine's replicas read their disks first, when it has restarted.
//!
//! Together they may take twenty seconds. Most services go on meanwhile without this machine, so their replicas
//! pause while one is loading that clients wait for. A replica that [takes part](crate::loading) meanwhile knows its
//! own precedence. One that doesn't goes by what its daemon has heard.

use std::collections::{BTreeSet, VecDeque};
use std::os::fd::OwnedFd;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use hosting::channel::{Channel, Order};
use hosting::shared_times::SharedInstant;
use replica::Precedence;
use wire::NodeId;
use wire::traffic::{Inbound, InboundBody};

/// By then heartbeats have told of peers that kept running. Later ones have restarted too, and may need this disk.
const HEAD_START: Duration = Duration::from_secs(1);
/// A gateway that has clients and no primary asks every node several times in this.
const ASKED_WITHIN: Duration = Duration::from_secs(1);
/// An awaited replica books the disk for this long with each read.
const BOOKING: Duration = Duration::from_millis(200);
const PAUSE: Duration = Duration::from_millis(20);
/// Any replica can write that booking, so none pauses after this.
const LATEST_PAUSE: Duration = Duration::from_secs(15);
/// Of what gateways and dialling peers repeat anyway, only this many of the latest are kept.
const MOST_KEPT: usize = 64;

pub(super) type Orders = VecDeque<(Order, Option<OwnedFd>)>;

pub(super) struct LoadTurns {
    machine_booked_until: SharedInstant,
    began: Instant,
    members: usize,
    /// Peers that have been alive all along.
    running: BTreeSet<NodeId>,
    asked_at: Option<Instant>,
    orders: Orders,
    precedence: Option<Precedence>,
    /// When a thread last came for its turn, or had checked a base file.
    last_call: Instant,
}

pub(super) fn lock(turns: &Mutex<LoadTurns>) -> MutexGuard<'_, LoadTurns> {
    turns.lock().expect("nothing panics with the turns locked")
}

/// Returns what the threads that load call before each read.
pub(super) fn gate(turns: Arc<Mutex<LoadTurns>>, daemon: Arc<Channel>) -> impl Fn() {
    move || {
        loop {
            let mut turns = lock(&turns);
            // If the daemon is gone, the event loop will find that.
            while turns.precedence.is_none()
                && let Ok(Some((order, file))) = daemon.next_order()
            {
                turns.hear(Instant::now(), order, file);
            }
            turns.last_call = Instant::now();
            if turns.has_come(turns.last_call) {
                return;
            }
            drop(turns);
            std::thread::sleep(PAUSE);
        }
    }
}

/// Those that came meanwhile, and have yet to be obeyed.
pub(super) fn take_orders(turns: &Mutex<LoadTurns>) -> Orders {
    std::mem::take(&mut lock(turns).orders)
}

impl LoadTurns {
    pub fn new(machine_booked_until: SharedInstant, began: Instant, members: usize) -> Self {
        let (running, asked_at, orders, precedence) = Default::default();
        Self { machine_booked_until, began, members, running, asked_at, orders, precedence, last_call: began }
    }

    pub fn set_precedence(&mut self, precedence: Precedence) {
        self.precedence = Some(precedence);
    }

    pub fn note_progress(&mut self, now: Instant) {
        self.last_call = now;
    }

    pub fn stood_still_for(&self, now: Instant) -> Duration {
        now - self.last_call
    }

    fn hear(&mut self, now: Instant, order: Order, file: Option<OwnedFd>) {
        match &order {
            Order::Peer { node, verdict, .. } if verdict.incarnation().is_none() => {
                _ = self.running.remove(node)
            }
            Order::Peer { node, .. } if now < self.began + HEAD_START => _ = self.running.insert(*node),
            Order::FromGateway(_, bytes)
                if Inbound::decode(bytes).is_some_and(|it| it.body == InboundBody::Ask) =>
            {
                self.asked_at = Some(now)
            }
            _ => {}
        }
        self.orders.push_back((order, file));
        let is_repeated = |(order, _): &(Order, _)| matches!(order, Order::FromGateway(..) | Order::Accept);
        if self.orders.iter().filter(|it| is_repeated(it)).count() > MOST_KEPT {
            self.orders.remove(self.orders.iter().position(is_repeated).expect("there are many"));
        }
    }

    fn guess_precedence(&self, now: Instant) -> Precedence {
        let is_needed =
            2 * self.running.len() <= self.members || self.asked_at.is_some_and(|at| now < at + ASKED_WITHIN);
        if is_needed { Precedence::Awaited } else { Precedence::Spare }
    }

    fn has_come(&self, now: Instant) -> bool {
        match self.precedence.unwrap_or_else(|| self.guess_precedence(now)) {
            Precedence::Awaited => {
                self.machine_booked_until.update(|_| now + BOOKING);
                true
            }
            _ if now >= self.began + LATEST_PAUSE => true,
            Precedence::Spare => now >= self.machine_booked_until.get() || now < self.began + HEAD_START,
            // Machines may share their storage, and this one's other replicas may be about to learn that they lead.
            Precedence::Behind => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use hosting::channel::{Incarnation, Verdict};
    use hosting::shared_times::SharedTimes;

    use super::*;

    const ALIVE: Verdict = Verdict::Alive(Incarnation(1));

    /// Whether a replica that has heard this reads on, at a time, beside one that has heard of no peer.
    fn reads(heard: &[(u64, &str, Verdict)], millis: u64, neighbour_read_at: u64) -> bool {
        let machine = SharedTimes::open(SharedTimes::create().unwrap().as_fd()).unwrap().loads_booked_until();
        let began = Instant::now();
        let at = |millis| began + Duration::from_millis(millis);
        let [mut turns, neighbour] = [(); 2].map(|()| LoadTurns::new(machine, began, 3));
        for &(millis, node, verdict) in heard {
            turns.hear(
                at(millis),
                Order::Peer { node: node.parse().unwrap(), verdict, grace: Duration::ZERO },
                None,
            );
        }
        assert!(neighbour.has_come(at(neighbour_read_at)) && turns.orders.len() == heard.len());
        turns.has_come(at(millis))
    }

    #[test]
    fn a_replica_that_is_not_needed_pauses_while_one_that_is_reads_but_not_for_ever() {
        let both = [(10, "n2", ALIVE), (300, "n3", ALIVE)];
        let reads = [(500, 500), (2000, 1900), (2200, 1900), (16_000, 16_000)]
            .map(|(at, other)| reads(&both, at, other));
        assert_eq!(reads, [true, false, true, true]);
    }

    #[test]
    fn a_replica_is_needed_if_a_peer_is_missing_or_has_restarted_too() {
        for later in [&[][..], &[(20, "n3", ALIVE), (1500, "n3", Verdict::Suspected)], &[(1500, "n3", ALIVE)]]
        {
            assert!(reads(&[&[(10, "n2", ALIVE)], later].concat(), 2000, 2000));
        }
    }
}
