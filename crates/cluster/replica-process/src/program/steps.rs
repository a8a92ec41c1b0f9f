//! Giving the program a replay in steps, so that it is through with an abandoned request before it sees a newer one.
//!
//! A server that uses `poll` or `select`, or has a thread for each connection, takes what comes together in an order of
//! its own. So what came clearly later than a request whose client has since hung up waits until the program sleeps.
//! The same goes for a backlog, as after a standstill that was too brief for a replay.
//! No epoch may be cut meanwhile: it would count what waits here as input that the program has had.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use state::Journey;
use wire::packet::{Flow, Headers};

/// Requests that are 0.1 s apart seem at least so far apart, however roughly their gateways have dated them.
const APART: Duration = Duration::from_millis(30);
/// For all steps of a replay. A failover must still fit in the promised stall.
const LONGEST: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_micros(250);
/// The steps end once so many packets have come behind the replay.
const MOST_BEHIND: usize = 1 << 16;
/// A request that went in longer ago is not part of the same backlog.
const RECENT: Duration = Duration::from_millis(100);
const MOST_LATE: usize = 1 << 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Activity {
    Asleep,
    Computing,
    Serving,
}

struct Waiting {
    packet: Bytes,
    journey: Journey,
    since: Instant,
    /// It is the last of its step.
    ends_step: bool,
}

/// Late requests that have just gone in, each with when it did and how late it was.
#[derive(Default)]
struct Backlog {
    requests: BTreeMap<Flow, (Instant, Duration)>,
    last: Option<Instant>,
    /// The latest of those whose resets have followed.
    aborted: Option<(Instant, Duration)>,
}

impl Backlog {
    /// Says whether the packet is a request that has caught up with an aborted one.
    fn note(&mut self, now: Instant, packet: &[u8], journey: Journey) -> bool {
        if self.last.is_some_and(|last| now >= last + RECENT) || self.requests.len() > MOST_LATE {
            *self = Self::default();
        }
        if self.last.is_none() && journey.is_prompt() {
            return false;
        }
        let Some(headers) = Headers::of(packet) else { return false };
        let is_recent = |(at, _): &(Instant, Duration)| now < *at + RECENT;
        let is_ahead = |(_, late): &mut (Instant, Duration)| journey.elapsed + APART <= *late;
        self.aborted = self.aborted.filter(is_recent);
        let has_caught_up = is_request(&headers) && self.aborted.take_if(is_ahead).is_some();
        match headers.tcp {
            Some(segment) if segment.reset => {
                let request = self.requests.remove(&headers.inbound_flow()).filter(is_recent);
                self.aborted = self.aborted.into_iter().chain(request).max_by_key(|(_, late)| *late);
            }
            Some(segment) if segment.has_data() && !journey.is_prompt() => {
                self.requests.insert(headers.inbound_flow(), (now, journey.elapsed));
                self.last = Some(now);
            }
            _ => {}
        }
        has_caught_up
    }
}

fn is_request(headers: &Headers) -> bool {
    headers.tcp.is_none_or(|segment| segment.has_data())
}

#[derive(Default)]
pub(super) struct Steps {
    backlog: Backlog,
    waiting: VecDeque<Waiting>,
    /// How many of those end a step.
    steps_left: u32,
    behind: usize,
    /// When all of them are over. `None` unless there are any.
    end: Option<Instant>,
    /// The last such end since a cut. More backlog gets no more time, or it could keep all epochs off.
    limit: Option<Instant>,
    /// Until when the present one waits for a program that only computes, and may never sleep.
    share_end: Option<Instant>,
}

impl Steps {
    fn are_under_way(&self) -> bool {
        self.end.is_some()
    }

    pub fn deadline(&self, now: impl FnOnce() -> Instant) -> Option<Instant> {
        self.end.map(|end| end.min(now() + LOOK_EVERY))
    }

    pub fn note_cut(&mut self) {
        self.limit = None;
    }

    /// Its packets then come from `take_due`.
    pub fn add_replay(&mut self, now: Instant, packets: Vec<(Bytes, Journey)>) {
        let headers = || packets.iter().map(|(packet, _)| Headers::of(packet));
        let ends =
            headers().flatten().filter(|it| it.tcp.is_some_and(|segment| segment.reset || segment.fin));
        let hung_up = BTreeSet::from_iter(ends.map(|it| it.inbound_flow()));
        if !packets.is_empty() {
            self.limit = None;
        }
        // Of the oldest abandoned request in the step.
        let mut age = None;
        for (packet, journey) in packets {
            let request = Headers::of(&packet).filter(is_request);
            if request.is_some() && age.take_if(|age| journey.elapsed + APART <= *age).is_some() {
                self.end_step(now);
            }
            if request.is_some_and(|it| it.tcp.is_some() && hung_up.contains(&it.inbound_flow())) {
                age = age.max(Some(journey.elapsed));
            }
            self.waiting.push_back(Waiting { packet, journey, since: now, ends_step: false });
        }
        // The newer request may come just after the replay.
        if age.is_some() {
            self.end_step(now);
        }
    }

    fn end_step(&mut self, now: Instant) {
        let end = *self.end.insert(*self.limit.get_or_insert(now + LONGEST));
        match self.waiting.back_mut() {
            Some(last) => self.steps_left += u32::from(!std::mem::replace(&mut last.ends_step, true)),
            // It has gone in already, and others may follow.
            None => _ = self.share_end.get_or_insert(end.min(now + LONGEST / 2)),
        }
    }

    /// Returns the packet, unless it has to wait.
    pub fn admit(&mut self, now: Instant, packet: Bytes, journey: Journey) -> Option<(Bytes, Journey)> {
        if self.backlog.note(now, &packet, journey) && self.limit.is_none_or(|limit| now < limit) {
            self.end_step(now);
        }
        if !self.are_under_way() {
            return Some((packet, journey));
        }
        self.waiting.push_back(Waiting { packet, journey, since: now, ends_step: false });
        self.behind += 1;
        None
    }

    /// `activity` must have been seen since the last step was delivered.
    pub fn take_due(&mut self, now: Instant, activity: Activity) -> Vec<(Bytes, Journey)> {
        let time_left = self.end.filter(|end| now < *end && self.behind <= MOST_BEHIND).map(|end| end - now);
        let is_at_work = self.share_end.is_some_and(|share_end| match activity {
            Activity::Asleep => false,
            Activity::Computing => now < share_end,
            Activity::Serving => true,
        });
        let mut due = Vec::new();
        if is_at_work && time_left.is_some() {
            return due;
        }
        while let Some(Waiting { packet, journey, since, ends_step }) = self.waiting.pop_front() {
            due.push((packet, journey.after(now.saturating_duration_since(since))));
            if let Some(time_left) = time_left.filter(|_| ends_step) {
                self.share_end = Some(now + time_left / self.steps_left);
                self.steps_left -= 1;
                return due;
            }
        }
        *self = Self { backlog: std::mem::take(&mut self.backlog), limit: self.limit, ..Self::default() };
        due
    }
}

#[cfg(test)]
mod tests {
    use super::Activity::*;
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// A segment from that port, so many milliseconds old. It has the one byte, unless that stands for a reset.
    fn segment((port, name, millis): (u8, u8, u32)) -> (Bytes, Journey) {
        let (flags, data) = if name == b'!' { (0x14, &[][..]) } else { (0x10, &[name][..]) };
        let ip = [0x45, 0, 0, 40 + data.len() as u8, 0, 0, 0, 0, 64, 6, 0, 0, 10, 1, 0, 1, 10, 200, 0, 1];
        let tcp = [0, port, 0, 80, 0, 0, 0, 1, 0, 0, 0, 1, 0x50, flags, 0, 0, 0, 0, 0, 0];
        ([&ip[..], &tcp, data].concat().into(), Journey { elapsed: MS * millis, ..Journey::default() })
    }

    fn take(steps: &mut Steps, now: Instant, activity: Activity) -> String {
        let name = |(packet, _): &(Bytes, _)| char::from(packet.get(40).copied().unwrap_or(b'!'));
        steps.take_due(now, activity).iter().map(name).collect()
    }

    fn with_two_abandoned(now: Instant) -> Steps {
        let replay =
            [(1, b'a', 900), (2, b'b', 890), (3, b'c', 700), (4, b'd', 300), (1, b'!', 700), (4, b'!', 100)];
        let mut steps = Steps::default();
        steps.add_replay(now, replay.map(segment).into());
        steps
    }

    #[test]
    fn a_replay_that_nobody_has_abandoned_goes_in_at_once() {
        let (mut steps, now) = (Steps::default(), Instant::now());
        steps.add_replay(now, [(1, b'a', 900), (2, b'b', 500), (3, b'!', 100)].map(segment).into());
        assert_eq!(take(&mut steps, now, Serving), "ab!");
        assert!(!steps.are_under_way());
    }

    #[test]
    fn what_came_after_an_abandoned_request_waits_until_the_program_sleeps() {
        let now = Instant::now();
        let mut steps = with_two_abandoned(now);
        assert_eq!([Serving, Serving, Computing].map(|it| take(&mut steps, now, it)), ["ab", "", ""]);
        let (packet, journey) = segment((5, b'e', 0));
        assert!(steps.admit(now, packet, journey).is_none());
        assert_eq!([Asleep, Serving, Asleep].map(|it| take(&mut steps, now, it)), ["cd!!", "", "e"]);
        assert!(!steps.are_under_way());
    }

    /// Returns how many of them go in at once.
    fn admit(steps: &mut Steps, now: Instant, segments: &[(u8, u8, u32)]) -> usize {
        segments.iter().map(|it| segment(*it)).filter_map(|it| steps.admit(now, it.0, it.1)).count()
    }

    #[test]
    fn so_it_does_in_a_backlog() {
        let (mut steps, now) = (Steps::default(), Instant::now());
        let backlog =
            [(1, b'a', 900), (1, b'!', 700), (2, b'b', 700), (3, b'c', 690), (3, b'!', 500), (4, b'd', 0)];
        assert_eq!(admit(&mut steps, now, &backlog), 2);
        assert_eq!(
            [Serving, Asleep, Serving, Asleep].map(|it| take(&mut steps, now, it)),
            ["", "bc!", "", "d"]
        );
        assert!(!steps.are_under_way());
    }

    #[test]
    fn backlogs_leave_room_for_a_cut() {
        let (mut steps, now) = (Steps::default(), Instant::now());
        let backlog = [(1, b'a', 900), (1, b'!', 700), (2, b'b', 0)];
        assert_eq!(admit(&mut steps, now, &backlog), 2);
        assert_eq!(take(&mut steps, now + LONGEST, Serving), "b");
        assert_eq!(admit(&mut steps, now + LONGEST, &backlog), 3);
        steps.note_cut();
        assert_eq!(admit(&mut steps, now + LONGEST, &backlog), 2);
    }

    #[test]
    fn input_that_is_steadily_late_or_prompt_waits_for_nothing() {
        let (mut steps, now) = (Steps::default(), Instant::now());
        for late in [0, 900] {
            assert_eq!(admit(&mut steps, now, &[(1, b'a', late), (1, b'!', late), (2, b'b', late)]), 3);
        }
        assert_eq!(admit(&mut steps, now + RECENT, &[(2, b'!', 0), (3, b'c', 0)]), 2);
    }

    #[test]
    fn a_program_that_takes_long_over_an_abandoned_request_sees_no_newer_one() {
        let now = Instant::now();
        let mut steps = with_two_abandoned(now);
        let [_, newer] = [0, 600].map(|at| take(&mut steps, now + MS * at, Serving));
        known_bug::shows("replay-at-once", newer.is_empty().then_some(()).ok_or(format!("it got {newer}")));
    }

    #[test]
    fn a_program_that_never_sleeps_gets_all_in_time() {
        let now = Instant::now();
        let mut steps = with_two_abandoned(now);
        assert_eq!([0, 249, 250].map(|at| take(&mut steps, now + MS * at, Computing)), ["ab", "", "cd!!"]);
        let mut steps = with_two_abandoned(now);
        assert_eq!([0, 499, 500].map(|at| take(&mut steps, now + MS * at, Serving)), ["ab", "", "cd!!"]);
        assert!(!steps.are_under_way());
    }
}
