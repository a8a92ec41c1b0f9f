//! Input that waits for a gateway which steadily runs late, or whose way keeps reordering its messages.
//!
//! All that such a gateway brings would be [overtaken](super), and so would its clients' answers to probes.
//! They would never be served. So the other gateways' input is made as late, and all goes in by its date.
//! Nothing is safe only because of this wait, so it may end at any time.

use std::collections::BTreeMap;
use std::time::Duration;

use state::Journey;

use super::{Nanos, nanos};

/// A queue that is gone sooner, as after a freeze, holds nobody up. A client's first repeat comes later than this.
const LASTING: Nanos = nanos(Duration::from_millis(150));
/// A gateway that is later still is not waited for, or every client would stall for longer than is promised.
const LATEST: Nanos = nanos(Duration::from_millis(2200));
/// A queue's length varies.
const MARGIN: Nanos = nanos(Journey::PROMPT_WITHIN);
const FORGOTTEN_AFTER: Nanos = nanos(Journey::STALE_AFTER);
/// From the last message that came out of order. One that is later still is not waited for.
const DISORDER_LASTS: Nanos = nanos(Duration::from_secs(1));
/// Fewer than one packet in this many are left to probes, whose answers then nearly all come in time.
const RARE: u32 = 5;
/// The share is that among about so many of the latest packets.
const COUNTED: u32 = 256;
const MOST_WAITING: usize = 1 << 16;

/// A packet's date, and when it came here.
#[derive(Clone, Copy)]
struct Passage {
    date: Nanos,
    came: Nanos,
}

/// A gateway that has been overtaken, and has brought nothing promptly since.
struct Straggler {
    first: Passage,
    newest: Passage,
}

impl Straggler {
    /// Until when it may yet bring something from before `date`, if that is worth waiting for.
    fn awaited_until(&self, date: Nanos) -> Option<Nanos> {
        let Self { first, newest } = self;
        let lasts = (newest.date - first.date).min(newest.came - first.came) >= LASTING;
        let lateness = newest.came - newest.date;
        (lasts && lateness <= LATEST && newest.date < date)
            .then(|| (date + lateness + MARGIN).min(newest.came + FORGOTTEN_AFTER))
    }
}

/// Messages that have come late and out of order. A prompt one then doesn't show that all before it is here.
#[derive(Clone, Copy)]
struct Disorder {
    first: Passage,
    last_came: Nanos,
    lasts: bool,
    lateness: Nanos,
    packets: u32,
    reordered: u32,
}

impl Disorder {
    fn awaited_until(&self, date: Nanos) -> Option<Nanos> {
        (self.lasts && self.reordered * RARE >= self.packets).then(|| date + self.lateness)
    }
}

/// Gateways go by their sessions.
pub(super) struct Stragglers<T> {
    gateways: BTreeMap<u64, Straggler>,
    disorders: BTreeMap<u64, Disorder>,
    /// By its turn, which is a date, and then by its arrival.
    waiting: BTreeMap<(Nanos, u64), T>,
    /// The last turn of each gateway, whose packets keep their order.
    turns: BTreeMap<u64, Nanos>,
    arrivals: u64,
}

impl<T> Stragglers<T> {
    pub fn new() -> Self {
        Self {
            gateways: BTreeMap::new(),
            disorders: BTreeMap::new(),
            waiting: BTreeMap::new(),
            turns: BTreeMap::new(),
            arrivals: 0,
        }
    }

    pub fn note_overtaken(&mut self, now: Nanos, session: u64, date: Nanos) {
        let first = Passage { date, came: now };
        self.gateways.entry(session).or_insert(Straggler { first, newest: first });
    }

    pub fn note_reordered(&mut self, now: Nanos, session: u64, date: Nanos) {
        let lateness = now - date;
        if (MARGIN..DISORDER_LASTS).contains(&lateness) {
            let new = Disorder {
                first: Passage { date, came: now },
                last_came: now,
                lasts: false,
                lateness,
                packets: 1,
                reordered: 0,
            };
            let disorder = self.disorders.entry(session).or_insert(new);
            disorder.reordered += 1;
            disorder.lasts |= (date - disorder.first.date).min(now - disorder.first.came) >= LASTING;
            (disorder.last_came, disorder.lateness) = (now, disorder.lateness.max(lateness));
        }
    }

    pub fn note_packet(&mut self, now: Nanos, session: u64, date: Nanos, is_late: bool) {
        self.disorders.retain(|_, it| now < it.last_came + DISORDER_LASTS);
        if let Some(it) = self.disorders.get_mut(&session) {
            it.packets += 1;
            if it.packets > COUNTED {
                (it.packets, it.reordered) = (it.packets / 2, it.reordered / 2);
            }
        }
        self.gateways.retain(|id, it| (is_late || *id != session) && now < it.newest.came + FORGOTTEN_AFTER);
        if let Some(straggler) = self.gateways.get_mut(&session).filter(|it| date > it.newest.date) {
            straggler.newest = Passage { date, came: now };
        }
    }

    /// Returns the packet, unless it has to wait or others do.
    pub fn admit(&mut self, session: u64, date: Nanos, is_reordered: bool, packet: T) -> Option<T> {
        if self.waiting.is_empty() && self.awaited_until(date).is_none() {
            self.turns.clear();
            return Some(packet);
        }
        let turn = self.turns.entry(session).or_insert(date);
        (*turn, self.arrivals) = (date.max(*turn), self.arrivals + 1);
        self.waiting.insert(
            (if is_reordered && self.disorders.contains_key(&session) { date } else { *turn }, self.arrivals),
            packet,
        );
        None
    }

    /// Until when input of that date waits, if it does.
    pub fn awaited_until(&self, date: Nanos) -> Option<Nanos> {
        let disorder = self.disorders.values().filter_map(|it| it.awaited_until(date));
        self.gateways.values().filter_map(|it| it.awaited_until(date)).chain(disorder).max()
    }

    /// `None` if nothing waits.
    pub fn deadline(&self) -> Option<Nanos> {
        self.waiting.first_key_value().map(|((turn, _), _)| self.awaited_until(*turn).unwrap_or(0))
    }

    pub fn take_due(&mut self, now: Nanos) -> Option<T> {
        self.deadline().filter(|due| now >= *due || self.waiting.len() > MOST_WAITING)?;
        self.waiting.pop_first().map(|(_, packet)| packet)
    }
}
