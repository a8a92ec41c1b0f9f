//! SYN cookies: handshakes that keep no state, for when a flood has taken a listener's room.
//!
//! The SYN-ACK's sequence number holds the client's options and a keyed hash. The key is saved, so a new
//! primary honours it, and gives the same to the same SYN. Unlike Linux's, a cookie is good only once, since
//! gateways replay whole connections. Its time starts at its release, and again at a takeover or after an outage.
//!
//! A client that waits to be greeted never repeats its last ACK. So the latest cookies are sent again until they are
//! spent, by a new primary too. A flood only shortens the list.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use state::{Moment, Table};

use crate::Mark;
use crate::connection::DEFAULT_SEGMENT;
use crate::packet::{Control, Route, Segment};

/// Cookies go on for this long after there is room again: a repeated SYN must get the number that the first got.
const GIVEN_FOR: Duration = Duration::from_secs(10);
/// As long as a half-open connection lasts.
const TAKEN_FOR: Duration = Duration::from_secs(120);
/// A generation ends when this many are spent in it. Its cookies are good until the next one ends.
const SPENT_IN_A_GENERATION: u32 = 16_384;

/// By then a client's route has left a gateway that has died.
const REPEAT_AFTER: Duration = Duration::from_secs(1);
const REPEATS: u8 = 2;
/// As many as a gateway keeps last ACKs.
const MOST_TO_REPEAT: usize = 65_536;
/// A new primary spaces them out, so that their gateway can queue them.
const BETWEEN_INHERITED: Duration = Duration::from_micros(10);

/// A cookie's low byte has three bits for one of these, four for the window scale, and one for SACK.
const SEGMENT_SIZES: [u16; 8] = [64, 256, 536, 1000, 1200, 1260, 1308, 1460];
const NO_SCALE: u8 = 15;

/// When some output last left.
#[derive(Clone, Copy, Debug, Default)]
struct Departure {
    /// The mark before that of its cut, while it is held.
    held_after: Option<Mark>,
    at: Moment,
}

impl Departure {
    fn is_within(self, span: Duration, now: Moment) -> bool {
        self.held_after.is_some() || now - self.at < span
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Given {
    route: Route,
    peer_isn: u32,
    generation: u64,
    options: u8,
}

/// When a cookie is to be sent again.
struct Repeat {
    serial: u64,
    /// The mark before that of its cut, unless an earlier primary gave it.
    after: Option<Mark>,
    repeats: u8,
    due: Moment,
}

state::saved! {
    #[derive(Default)]
    pub(crate) struct Cookies {
        /// Those whose cookies are good, with how many were spent while each was the latest. Empty in calm times.
        generations: Table<u64, u32, 105>,
        /// By generation and whole hash.
        spent: Table<(u64, u64), (), 106>,
        /// Those that may yet be repeated, by serial.
        given: Table<u64, Given, 240>,
    }
    derived {
        last_overflow: Departure,
        last_cookie: Departure,
        repeats: VecDeque<Repeat>,
        released: Option<Mark>,
    }
}

impl Cookies {
    pub fn len(&self) -> usize {
        self.spent.len() + self.given.len()
    }

    pub fn rebuild(&mut self) {
        let repeat = |&serial| Repeat { serial, after: None, repeats: 0, due: Moment(0) };
        self.repeats = self.given.keys().map(repeat).collect();
    }

    /// Whether a SYN gets a cookie. If so, it goes with the cut after `last_mark`.
    pub fn are_given(&mut self, now: Moment, is_full: bool, last_mark: Mark) -> bool {
        let is_open = self.are_taken(now);
        if is_full {
            self.last_overflow.held_after = Some(last_mark);
            if !is_open {
                // Numbered from the time, so that no cookie of an earlier flood becomes good again.
                self.generations.insert(now.0, 0);
            }
        }
        let are_given = (is_open || is_full) && self.last_overflow.is_within(GIVEN_FOR, now);
        if are_given {
            self.last_cookie.held_after = Some(last_mark);
        }
        are_given
    }

    pub fn are_taken(&mut self, now: Moment) -> bool {
        if !self.generations.is_empty() && !self.last_cookie.is_within(TAKEN_FOR, now) {
            self.void_all();
        }
        !self.generations.is_empty()
    }

    fn latest(&self) -> u64 {
        self.generations.keys().next_back().copied().unwrap_or_default()
    }

    pub fn void_all(&mut self) {
        self.generations.remove_range(..);
        self.spent.remove_range(..);
        self.given.remove_range(..);
        self.repeats = VecDeque::new();
    }

    pub fn released(&mut self, mark: Mark, now: Moment) {
        self.released = Some(mark);
        for departure in [&mut self.last_overflow, &mut self.last_cookie] {
            if departure.held_after.take_if(|before| *before < mark).is_some() {
                departure.at = now;
            }
        }
    }

    /// Those that are still good have their whole time again.
    pub fn prolong(&mut self, now: Moment) {
        self.last_cookie.at = now;
    }

    pub fn resume(&mut self, now: Moment) {
        (self.last_overflow.at, self.last_cookie.at) = (now, now);
        for (place, repeat) in (0..).zip(&mut self.repeats) {
            repeat.due = now + REPEAT_AFTER / 2 + BETWEEN_INHERITED * place;
        }
    }

    /// The cookie for a SYN, and as much of the SYN as the cookie tells.
    pub fn make(
        &mut self,
        now: Moment,
        secret: &[u8; 32],
        route: Route,
        syn: &Segment,
    ) -> (u32, Segment<'static>) {
        let offered = syn.max_segment.unwrap_or(DEFAULT_SEGMENT);
        let size = SEGMENT_SIZES.iter().rposition(|size| *size <= offered).unwrap_or(0) as u8;
        let scale = syn.window_shift.map_or(NO_SCALE, |shift| shift.min(NO_SCALE - 1));
        let options = size << 5 | scale << 1 | u8::from(syn.sack_permitted);
        let hash = hash(secret, self.latest(), route, syn.seq, options);
        if self.repeats.len() >= MOST_TO_REPEAT
            && let Some(oldest) = self.repeats.pop_front()
        {
            self.given.remove(&oldest.serial);
        }
        let serial = self.given.keys().next_back().map_or(0, |last| last + 1);
        self.given.insert(serial, Given { route, peer_isn: syn.seq, generation: self.latest(), options });
        let after = self.last_cookie.held_after;
        self.repeats.push_back(Repeat { serial, after, repeats: 0, due: now + REPEAT_AFTER });
        (cookie(hash, options), syn_with(syn.seq, options))
    }

    pub fn next_repeat(&self) -> Option<Moment> {
        self.repeats.front().map(|it| it.due)
    }

    /// The next that is due and still unspent, as `make` gave it.
    pub fn take_repeat(
        &mut self,
        now: Moment,
        secret: &[u8; 32],
        is_cut_off: bool,
    ) -> Option<(Route, u32, Segment<'static>)> {
        loop {
            let repeat = self.repeats.pop_front_if(|it| it.due <= now)?;
            let Given { route, peer_isn, generation, options } = self.given[repeat.serial];
            let hash = hash(secret, generation, route, peer_isn, options);
            let is_good =
                self.generations.contains_key(&generation) && !self.spent.contains_key(&(generation, hash));
            let has_left = repeat.after.is_none() || repeat.after < self.released;
            let is_unanswered = is_good && has_left && !is_cut_off;
            let repeats = repeat.repeats + u8::from(is_unanswered);
            if is_good && repeats < REPEATS {
                self.repeats.push_back(Repeat { repeats, due: now + REPEAT_AFTER, ..repeat });
            } else {
                self.given.remove(&repeat.serial);
            }
            if is_unanswered {
                return Some((route, cookie(hash, options), syn_with(peer_isn, options)));
            }
        }
    }

    /// If the segment acknowledges a cookie that is good: that, and the SYN that it answered.
    pub fn spend(
        &mut self,
        secret: &[u8; 32],
        route: Route,
        ack: &Segment,
    ) -> Option<(u32, Segment<'static>)> {
        let (shown, peer_isn) = (ack.ack?.wrapping_sub(1), ack.seq.wrapping_sub(1));
        let (options, latest) = (shown as u8, self.latest());
        let key = (self.generations.keys())
            .map(|&number| (number, hash(secret, number, route, peer_isn, options)))
            .find(|(_, hash)| cookie(*hash, options) == shown)
            .filter(|key| !self.spent.contains_key(key))?;
        self.spent.insert(key, ());
        let spent = self.generations.get_mut(&latest)?;
        *spent += 1;
        if *spent >= SPENT_IN_A_GENERATION {
            self.generations.insert(latest + 1, 0);
            self.generations.remove_range(..latest);
            self.spent.remove_range(..(latest, 0));
        }
        Some((shown, syn_with(peer_isn, options)))
    }
}

fn hash(secret: &[u8; 32], generation: u64, route: Route, peer_isn: u32, options: u8) -> u64 {
    let peer = u64::from(route.ipv4().1.to_bits()) << 32 | u64::from(route.peer.port()) << 16;
    let input =
        [generation, peer | u64::from(route.local.port()), u64::from(peer_isn) << 8 | u64::from(options)];
    let hash = blake3::keyed_hash(secret, input.map(u64::to_le_bytes).as_flattened());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

fn cookie(hash: u64, options: u8) -> u32 {
    (hash as u32) << 8 | u32::from(options)
}

fn syn_with(seq: u32, options: u8) -> Segment<'static> {
    Segment {
        max_segment: Some(SEGMENT_SIZES[usize::from(options >> 5)]),
        window_shift: Some(options >> 1 & NO_SCALE).filter(|scale| *scale != NO_SCALE),
        sack_permitted: options & 1 == 1,
        ..Segment::bare(Control::Syn, seq, None)
    }
}
