//! Moving primaries off a machine that lacks cores, by what their clients feel.
//!
//! A primary whose clients wait says so in its node's heartbeats. Its machine and its backups' then measure their
//! [`room`]. If the clients fall further behind and a backup's machine [would do better](choice), the node asks that one.
//! Where none has idle time, a [`trial`] on each shows what a thread would get there.
//! That machine sets the cores aside, so that it takes no more than it has from all who ask, and welcomes the primary,
//! which hands over. Only one that fails to is deposed.

mod choice;
mod room;
mod trial;

use std::collections::BTreeMap;
use std::time::Duration;

use model::{NodeId, ServiceId};
use serde::{Deserialize, Serialize};
use state::Moment;

pub use self::choice::Waiting;
use self::choice::{Case, Need};
use self::room::Gauge;
pub use self::room::Reading;
pub(crate) use self::room::Room;
use self::trial::{Calls, Trial};
use crate::Peer;
use crate::settings::moves::{
    CHRONIC, CROWDING_COUNTS_FOR, FIRST_REST, FRESH_FOR, GIVEN_UP_AFTER, HANDOVER, HOPELESS, LEAST_ROOM,
    LINGER, LONG, MOST_AT_ONCE, MOST_DOUBLINGS, NOTICEABLE, SETTLING, SHUT_OUT, SLOW_FOR, STAYED,
    TRIAL_HOLDS_FOR, URGENT, USUAL_OVER,
};

/// What a node says of one of its replicas, beyond its health.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Note {
    /// Its clients do.
    Waits,
    /// And for long, though it has little to send.
    WaitsForNetwork,
    /// And it calls for a trial.
    Starves,
    Leaves {
        is_for_receiver: bool,
        needs: Need,
        /// The cores to set aside.
        uses: f32,
        /// How often it has moved in quick succession, with this time.
        flights: u8,
    },
    /// From a backup: its primary may hand over to it.
    Welcomes,
}

/// One of this node's primaries.
#[derive(Default)]
struct Led {
    since: Moment,
    /// Those that brought it here.
    flights: u8,
    rests_until: Moment,
    /// The latest word, and when it came.
    waiting: Option<(Moment, Waiting)>,
    /// Any earlier one is from before its promotion, or from before another's.
    words_from: Moment,
    /// When it last named each backup as fit. One that hardly runs takes its own delays for theirs.
    heirs: BTreeMap<NodeId, Moment>,
    is_falling_behind: bool,
    /// The cores that it has used while its clients did not wait, and the time of the last such word.
    usually_used: (f32, Moment),
    behind_since: Option<Moment>,
    starved_since: Option<Moment>,
    crowded_until: Moment,
    is_worth_trials: bool,
    departure: Option<Departure>,
}

#[derive(Clone, Copy)]
struct Departure {
    heir: NodeId,
    needs: Need,
    uses: f32,
    flights: u8,
    /// When the heir was asked, or had answered.
    since: Moment,
    is_welcome: bool,
}

/// A service's last word of leaving a machine. It holds for any next primary, since control may send it back.
#[derive(Clone, Copy, Default)]
struct Unrest {
    flights: u8,
    rests_until: Moment,
}

/// A primary that has been welcomed.
struct Arrival {
    from: Peer,
    uses: f32,
    at: Moment,
}

#[derive(Default)]
pub(crate) struct Moves {
    pub now: Moment,
    led: BTreeMap<ServiceId, Led>,
    /// The primaries on other nodes whose clients have lately waited, and when that was last heard.
    followed: BTreeMap<ServiceId, Moment>,
    unrest: BTreeMap<ServiceId, Unrest>,
    arrivals: Vec<Arrival>,
    gauge: Gauge,
    gauges_until: Moment,
    trial: Trial,
    calls: Calls,
    /// Whether this node is to lead nothing.
    pub welcomes_none: bool,
    rooms: BTreeMap<NodeId, (Moment, Room)>,
    last_departure: Moment,
    /// When clients of a primary here have last waited long, if that is recent.
    behind_at: Option<Moment>,
    /// Since a primary has left it: when it was last seen to be slow or full.
    slow_at: Option<Moment>,
    /// For the caller to take: each primary that should hand over now, and to whom.
    pub handovers: Vec<Peer>,
}

fn rest_after(flights: u8) -> Duration {
    flights.checked_sub(1).map_or(Duration::ZERO, |more| FIRST_REST * (1 << more.min(MOST_DOUBLINGS)))
}

impl Unrest {
    fn after(flights: u8, now: Moment) -> Self {
        Self { flights, rests_until: now + rest_after(flights) }
    }
}

impl Moves {
    pub fn note_role(&mut self, service: ServiceId, is_primary: bool) {
        if is_primary && !self.led.contains_key(&service) {
            self.followed.remove(&service);
            let Unrest { flights, rests_until } = self.unrest.remove(&service).unwrap_or_default();
            self.led.insert(
                service,
                Led { since: self.now, words_from: self.now, flights, rests_until, ..Led::default() },
            );
        } else if !is_primary {
            self.note_successor(service);
            if let Some(Led { flights, rests_until, .. }) = self.led.remove(&service) {
                self.unrest.entry(service).or_insert(Unrest { flights, rests_until });
            }
        }
    }

    /// Another replica leads, or is about to. On a starved machine, its node's word of that comes first.
    pub fn note_successor(&mut self, service: ServiceId) {
        let Some(led) = self.led.get_mut(&service) else { return };
        if led.has_welcome().is_some() || led.waiting.as_ref().is_some_and(|(_, it)| it.is_silent) {
            (led.words_from, led.waiting) = (self.now, None);
        }
        if led.has_welcome().is_some() {
            self.unrest.extend(led.departure.map(|it| (service, Unrest::after(it.flights, self.now))));
            (led.departure, led.rests_until) = (None, self.now + GIVEN_UP_AFTER);
            (self.last_departure, self.slow_at) = (self.now, Some(self.now));
        }
    }

    pub fn host_only(&mut self, is_hosted: impl Fn(ServiceId) -> bool) {
        self.led.retain(|service, _| is_hosted(*service));
    }

    /// The same word may be given again.
    pub fn note_waiting(&mut self, service: ServiceId, word: Option<&(Moment, Waiting)>) {
        let Some(led) = self.led.get_mut(&service) else { return };
        let word = word.filter(|(at, _)| *at >= led.words_from);
        if let Some((at, waiting)) = word {
            led.heirs.retain(|_, named| *at < *named + LINGER);
            led.heirs.extend(waiting.heirs.iter().map(|heir| (*heir, *at)));
        }
        if let Some((at, calm)) = word.filter(|(at, it)| *at > led.usually_used.1 && it.wait < NOTICEABLE) {
            let (used, since) = led.usually_used;
            led.usually_used =
                (used + (calm.used - used) * (*at - since).div_duration_f32(USUAL_OVER).min(1.0), *at);
        }
        let word = word.and_then(|(at, waiting)| {
            let waiting = waiting.after(self.now - *at)?;
            Some((if waiting.is_silent { self.now } else { *at }, waiting))
        });
        if led.waiting.as_ref().map(|it| it.0) != word.as_ref().map(|it| it.0) {
            let wait = |word: Option<&(Moment, Waiting)>| word.map_or(Duration::ZERO, |(_, it)| it.wait);
            let before = wait(led.waiting.as_ref().filter(|(_, it)| !it.is_silent));
            led.is_falling_behind = wait(word.as_ref()) >= before.max(LONG);
            let starved = word.as_ref().filter(|(_, it)| it.starved >= SHUT_OUT.0);
            led.starved_since = starved.map(|(at, _)| led.starved_since.unwrap_or(*at));
            let behind = word.as_ref().filter(|(_, it)| it.wait >= LONG);
            led.behind_since = behind.map(|(at, _)| led.behind_since.unwrap_or(*at));
            led.waiting = word;
        }
    }

    /// For a process that has had no core for so long, and so can't tell of its clients.
    pub fn note_starved(&mut self, service: ServiceId, wait: Duration, heirs: Vec<NodeId>) {
        let waiting = Waiting { wait, starved: 1.0, used_by_all: Some(0.0), ..Waiting::default() };
        self.led.entry(service).and_modify(|led| {
            led.heirs = heirs.into_iter().map(|heir| (heir, self.now)).collect();
            (led.waiting, led.is_falling_behind) = (Some((self.now, waiting)), true);
            led.starved_since = Some(led.since);
        });
    }

    pub fn wants_readings(&self) -> bool {
        self.now < self.gauges_until
    }

    pub fn wants_trial(&self) -> bool {
        self.trial.is_under_way()
    }

    pub fn note_reading(&mut self, reading: Reading) {
        self.gauge.note(self.now, reading);
        reading.share.into_iter().for_each(|share| self.trial.note(self.now, share));
    }

    /// Whether no clients of its own primaries have lately waited long.
    pub fn keeps_up(&self) -> bool {
        self.behind_at.is_none()
    }

    pub fn is_robbed(&self) -> bool {
        self.gauge.is_robbed()
    }

    pub fn is_slow(&self) -> bool {
        self.slow_at.is_some()
    }

    /// Whether that service's primary, here or elsewhere, has clients that wait.
    pub fn has_waiting_clients(&self, service: ServiceId) -> bool {
        self.followed.contains_key(&service) || self.led.get(&service).is_some_and(|it| it.waiting.is_some())
    }

    /// What this machine has for a further primary.
    pub fn room(&self) -> Option<Room> {
        // What is set aside shrinks as the usual idle time comes to show it.
        let set_aside = |it: &Arrival| it.uses * (-(self.now - it.at).div_duration_f32(USUAL_OVER)).exp();
        let room = self.gauge.at_worst().filter(|_| !self.welcomes_none)?;
        let taken = self.arrivals.iter().map(set_aside).sum::<f32>();
        let arrivals = u8::try_from(self.arrivals.len()).unwrap_or(u8::MAX);
        // Each that the trial may have missed is a further thread among the cores' runnable ones.
        let unseen = self.arrivals.iter().filter(|it| self.now < it.at + TRIAL_HOLDS_FOR + GIVEN_UP_AFTER);
        let further = unseen.count() as f32 / self.gauge.cores();
        let share = self.trial.at_worst(self.now).map(|share| share / (1.0 + share * further));
        let (spare, usually_spare) = (room.spare - taken, room.usually_spare - taken);
        // One that its primaries have fled from has no clients left to show that.
        let keeps_up = self.keeps_up() && !self.is_slow();
        Some(Room { spare, usually_spare, share, arrivals, keeps_up, ..room })
    }

    pub fn hear_room(&mut self, node: NodeId, room: Option<Room>) {
        match room {
            Some(room) => self.rooms.insert(node, (self.now, room)),
            None => self.rooms.remove(&node),
        };
    }

    /// What to tell that node of the replica here.
    pub fn note_for(&self, (service, node): Peer) -> Option<Note> {
        let Some(led) = self.led.get(&service) else {
            let is_expected = |it: &Arrival| it.from == (service, node) && self.now < it.at + HANDOVER;
            return self.arrivals.iter().any(is_expected).then_some(Note::Welcomes);
        };
        if let Some(Departure { heir, needs, uses, flights, .. }) = led.departure {
            return Some(Note::Leaves { is_for_receiver: heir == node, needs, uses, flights });
        }
        let (_, waiting) = led.waiting.as_ref()?;
        if led.is_worth_trials && self.calls.is_calling(self.now) {
            return Some(Note::Starves);
        }
        let is_for_network = waiting.is_for_network && !waiting.is_bulky && waiting.wait >= LONG;
        Some(if is_for_network { Note::WaitsForNetwork } else { Note::Waits })
    }

    pub fn hear_note(&mut self, (service, node): Peer, note: Note) {
        let now = self.now;
        if let Some(led) = self.led.get_mut(&service) {
            let is_answer = |it: &&mut Departure| note == Note::Welcomes && it.heir == node && !it.is_welcome;
            if let Some(departure) = led.departure.as_mut().filter(is_answer) {
                (departure.is_welcome, departure.since) = (true, now);
                self.handovers.push((service, node));
            }
        } else if let Note::Leaves { is_for_receiver, needs, uses, flights } = note {
            self.followed.insert(service, now);
            self.unrest.insert(service, Unrest::after(flights, now));
            let is_known = self.note_for((service, node)).is_some();
            if is_for_receiver && !is_known {
                self.arrivals.retain(|it| it.from.0 != service);
                if self.room().is_some_and(|room| needs.is_met_by(room)) {
                    self.arrivals.push(Arrival { from: (service, node), uses: uses.max(0.0), at: now });
                }
            }
        } else if note != Note::Welcomes {
            self.followed.insert(service, now);
            if note == Note::Starves && !self.welcomes_none {
                self.trial.begin_if_due(now);
            }
        }
    }

    /// Whether that primary should have handed over by now, and is for its backups to depose.
    pub fn is_overdue(&self, service: ServiceId) -> bool {
        self.led.get(&service).is_some_and(|led| {
            let is_silent = led.waiting.as_ref().is_some_and(|(_, it)| it.is_silent);
            let time = if is_silent { HANDOVER / 2 } else { HANDOVER };
            led.has_welcome().is_some_and(|since| self.now >= since + time)
        })
    }

    /// The primary here that is denied the greatest share of what it wants, of those whose clients wait long.
    pub fn most_starved(&self) -> Option<(ServiceId, f32)> {
        let withheld = self.gauge.at_best()?.surely_withheld();
        let denied = self.led.iter().filter_map(|(service, led)| {
            let (_, waiting) = led.waiting.as_ref().filter(|(_, it)| it.wait >= LONG)?;
            Some((*service, waiting.starved.max(withheld)))
        });
        denied.max_by(|one, other| one.1.total_cmp(&other.1))
    }

    /// Comes before all else that happens at that time.
    pub fn set_time(&mut self, now: Moment) {
        self.now = self.now.max(now);
    }

    pub fn review(&mut self) {
        let now = self.now;
        self.followed.retain(|_, heard| now < *heard + LINGER);
        self.unrest.retain(|_, it| now < it.rests_until + STAYED);
        self.arrivals.retain(|it| now < it.at + 3 * USUAL_OVER);
        self.rooms.retain(|_, (heard, _)| now < *heard + FRESH_FOR);
        self.led.values_mut().for_each(|led| led.give_up_if_in_vain(now));

        let is_behind = |led: &Led| led.waiting.as_ref().is_some_and(|(_, it)| it.wait >= URGENT);
        self.behind_at = self.led.values().any(is_behind).then_some(now).or(self.behind_at);
        self.behind_at.take_if(|at| now >= *at + CHRONIC);

        let is_ill = |it: Room| it.is_slower_than(Room::FULL) || it.spare < LEAST_ROOM;
        if self.is_slow() && self.gauge.at_best().is_some_and(is_ill) {
            self.slow_at = Some(now);
        }
        self.slow_at.take_if(|at| now >= *at + SLOW_FOR);
        if self.is_slow() || !self.followed.is_empty() || self.led.values().any(|it| it.waiting.is_some()) {
            self.gauges_until = now + LINGER;
        } else if !self.wants_readings() {
            self.gauge.pause();
            self.trial = Trial::default();
        }
        if let Some((service, departure)) = self.next_departure() {
            // Until it has answered, its room is not known.
            self.rooms.remove(&departure.heir);
            self.led.entry(service).and_modify(|led| led.departure = Some(departure));
            self.calls.note_departure();
            // It may be enough for the others.
            self.led.values_mut().for_each(|led| led.behind_since = None);
        }
        self.call_for_trials();
    }

    /// With the mean share of several trials.
    fn here(&self) -> Option<(Room, Option<f32>)> {
        let room = Room { share: self.trial.latest(self.now), ..self.gauge.at_best()? };
        Some((room, self.trial.mean(self.now)))
    }

    fn call_for_trials(&mut self) {
        let (now, here) = (self.now, self.here());
        for led in self.led.values_mut() {
            let is_stranded = led.departure.is_none() && now >= led.rests_until;
            let case = here.and_then(|here| led.case(now, here)).filter(|it| it.waiting.wait >= LONG);
            let (is_worth_trials, is_crowded) =
                case.map_or_else(Default::default, |it| (it.is_worth_trials(), it.shows_crowding()));
            led.is_worth_trials = is_stranded && is_worth_trials;
            led.crowded_until = if is_crowded { now + CROWDING_COUNTS_FOR } else { led.crowded_until };
        }
        if self.led.values().any(|led| led.is_worth_trials) {
            self.calls.call_if_due(now);
            if self.calls.is_calling(now) {
                self.trial.begin_if_due(now);
            }
        }
    }

    /// Each that goes leaves more for the rest, so they wait to see that, for as long as their clients can.
    fn next_departure(&self) -> Option<(ServiceId, Departure)> {
        let (now, here) = (self.now, self.here()?);
        let under_way = self.led.values().filter(|it| it.departure.is_some()).count();
        let is_ready = |led: &Led| led.is_falling_behind && led.departure.is_none() && now >= led.rests_until;
        let departures = self.led.iter().filter(|(_, led)| is_ready(led)).filter_map(|(service, led)| {
            let (told, waiting) = led.waiting.as_ref()?;
            let has_turn = under_way == 0 && *told >= self.last_departure + FRESH_FOR;
            let is_urgent = waiting.wait >= URGENT || here.0.surely_withheld() >= HOPELESS;
            (has_turn || is_urgent && under_way < MOST_AT_ONCE).then_some(())?;
            let rooms = led.heirs.keys().filter_map(|node| Some((*node, self.rooms.get(node)?.1)));
            let (heir, needs) = led.case(now, here)?.best_of(rooms.clone())?;
            // The first trial to end need not be the best.
            let awaits_trials = self.calls.is_calling(now) && rooms.clone().any(|(_, it)| it.share.is_none());
            (matches!(needs, Need::Spare(_)) || !awaits_trials).then_some(())?;
            let has_stayed = now >= led.rests_until + STAYED;
            let flights = if has_stayed { 1 } else { led.flights.saturating_add(1) };
            // What it gets on a slow machine is less than it will take.
            let uses = waiting.used.max(waiting.used_by_all.unwrap_or(0.0)).max(led.usually_used.0);
            let departure = Departure { heir, needs, uses, flights, since: now, is_welcome: false };
            Some((waiting.wait, (*service, departure)))
        });
        departures.max_by_key(|(wait, _)| *wait).map(|(_, it)| it)
    }
}

impl Led {
    fn case(&self, now: Moment, (here, usual_share): (Room, Option<f32>)) -> Option<Case<'_>> {
        let (told, waiting) = self.waiting.as_ref()?;
        let is_shut_out = self.starved_since.is_some_and(|since| *told >= since + SHUT_OUT.1);
        let behind_for = self.behind_since.map_or(Duration::ZERO, |since| *told - since);
        Some(Case {
            waiting,
            here,
            usual_share,
            has_settled: now >= self.since + SETTLING,
            is_shut_out,
            has_shown_crowding: now < self.crowded_until,
            behind_for,
        })
    }

    /// Since when.
    fn has_welcome(&self) -> Option<Moment> {
        self.departure.filter(|it| it.is_welcome).map(|it| it.since)
    }

    fn give_up_if_in_vain(&mut self, now: Moment) {
        let lasts = if self.has_welcome().is_some() { GIVEN_UP_AFTER } else { FRESH_FOR };
        // A try stalls clients, so one that fails counts as a move.
        if self.departure.take_if(|it| now >= it.since + lasts).is_some_and(|it| it.is_welcome) {
            self.flights = self.flights.saturating_add(1);
            self.rests_until = now + rest_after(self.flights);
        }
    }
}
