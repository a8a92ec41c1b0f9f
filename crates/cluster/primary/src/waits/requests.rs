//! The timed requests that have yet to be answered, and the choice of them.

use std::collections::BTreeMap;
use std::time::Duration;

use model::{ByStage, Stage};
use state::{Journey, Look, Moment, Progress, RequestNumber};
use xxhash_rust::xxh3::xxh3_64;

use super::causes::Totals;

/// About so many are timed in a window. Fewer requests than that are all timed.
const IN_A_WINDOW: u32 = 20;
/// With each so many under way, half as many more are timed.
const CROWD: usize = 256;
const MOST_UNDER_WAY: usize = 8 * CROWD;
/// A request that has been read, and not answered for this long, may need no answer.
const LONGEST_UNANSWERED: Duration = Duration::from_secs(60);
/// A write was the answer once no other has followed it for this long, and twice the time that it took.
const NO_MORE_WRITES: Duration = Duration::from_millis(50);
/// The program has had no time to get stuck with a request that is younger.
const WORTH_A_LOOK: Duration = Duration::from_millis(2);

pub(super) struct Request {
    /// How many requests it stands for.
    pub weight: u32,
    /// The stages before it was delivered.
    early: [Duration; 3],
    pub delivered: Moment,
    /// As of then.
    pub totals: Totals,
    is_queued: bool,
    read: Option<Moment>,
    written: Option<Moment>,
    /// The epoch with that write, and when its cut ended.
    cut: Option<(u64, Moment)>,
    released: Option<Moment>,
    is_answered: bool,
}

impl Request {
    /// Its time in each stage so far, and the stage that it is in, unless its answer has left.
    pub fn stages(&self, now: Moment) -> (ByStage<Duration>, Option<Stage>) {
        let mut stages = ByStage::default();
        [stages[Stage::Gateway], stages[Stage::Arriving], stages[Stage::Gathering]] = self.early;
        let ends = [
            (Stage::Unread, self.read),
            (Stage::Program, self.written),
            (Stage::Cut, self.cut.map(|(_, at)| at)),
            (Stage::Commit, self.released),
        ];
        let mut began = self.delivered;
        for (stage, end) in ends {
            stages[stage] = end.unwrap_or(now) - began;
            let Some(end) = end else { return (stages, Some(stage)) };
            began = end.max(began);
        }
        (stages, None)
    }

    pub fn has_left(&self) -> bool {
        self.released.is_some()
    }

    /// Whether it has been read, and nothing shows that its client expects an answer.
    pub fn is_with_program(&self) -> bool {
        self.read.is_some() && self.written.is_none()
    }
}

/// A request whose answer has left, or whose client has.
pub(super) struct Ended {
    pub weight: u32,
    pub stages: ByStage<Duration>,
    pub totals: Totals,
    pub was_abandoned: bool,
}

#[derive(Default)]
pub(super) struct Requests {
    pub under_way: BTreeMap<RequestNumber, Request>,
    /// Those of them with a write that has not left.
    held: Vec<RequestNumber>,
    pub ended: Vec<Ended>,
    last: RequestNumber,
    last_queued: RequestNumber,

    /// One in about so many is timed. Zero stands for one.
    stride: u32,
    /// How many are passed over before the next, and have been since the last.
    to_pass: u32,
    passed: u32,
    seen_in_window: u32,
    timed_in_window: u32,
    draws: u64,
}

impl Requests {
    /// For each packet that may be a request. It can have been at this primary since `gathering_since`.
    pub fn pick(
        &mut self,
        now: Moment,
        journey: &Journey,
        gathering_since: Moment,
        totals: Totals,
    ) -> Option<RequestNumber> {
        self.seen_in_window = self.seen_in_window.saturating_add(1);
        if self.passed < self.to_pass {
            self.passed += 1;
            return None;
        }
        let weight = std::mem::take(&mut self.passed) + 1;
        self.last = self.last.next();
        self.timed_in_window += 1;
        if self.timed_in_window.is_multiple_of(2 * IN_A_WINDOW) {
            self.stride = self.stride.max(1).saturating_mul(4);
        }
        // Even gaps could keep step with the clients.
        let stride = u64::from(self.stride.max(1)) << (self.under_way.len() / CROWD);
        self.to_pass = self.draw(2 * stride - 1).min(1 << 20) as u32;
        if self.under_way.len() == MOST_UNDER_WAY {
            return None;
        }

        // A gateway that keeps up dates a packet by its last look, which says nothing.
        let was_kept = journey.is_repeat || journey.waited >= Journey::PROMPT_WITHIN;
        let since_gateway = journey.elapsed.saturating_sub(journey.waited);
        let gathering = since_gateway.min(now - gathering_since);
        let early =
            [if was_kept { journey.waited } else { Duration::ZERO }, since_gateway - gathering, gathering];
        let (is_queued, read, written, cut, released, is_answered) = Default::default();
        let request = Request {
            weight,
            early,
            delivered: now,
            totals,
            is_queued,
            read,
            written,
            cut,
            released,
            is_answered,
        };
        self.under_way.insert(self.last, request);
        Some(self.last)
    }

    pub fn seen_in_window(&self) -> u32 {
        self.seen_in_window
    }

    fn draw(&mut self, below: u64) -> u64 {
        self.draws += 1;
        xxh3_64(&self.draws.to_le_bytes()) % below
    }

    /// One of those that wait for the program, at random.
    pub fn draw_awaiting_program(&mut self, now: Moment) -> Option<Look> {
        let draw = self.draw(u64::MAX) as usize;
        let waits = |(_, it): &(_, &Request)| it.written.is_none() && now >= it.delivered + WORTH_A_LOOK;
        let waiting = self.under_way.iter().filter(waits);
        let (&number, request) = waiting.clone().nth(draw.checked_rem(waiting.count())?)?;
        Some(Look { number, age: now - request.delivered })
    }

    /// The sandbox may have made all of this up.
    pub fn hear(&mut self, now: Moment, number: RequestNumber, progress: Progress, at: Moment) {
        if number > self.last_queued {
            // Packets reach the kernel in order, so the earlier ones were dropped on the way.
            let passed = std::mem::replace(&mut self.last_queued, number)..number;
            self.under_way.extract_if(passed, |_, it| !it.is_queued).for_each(drop);
        }
        let Some(request) = self.under_way.get_mut(&number) else { return };
        let at = at.min(now).max(request.delivered);
        match progress {
            Progress::Queued => request.is_queued = true,
            Progress::Read => request.read = Some(at),
            Progress::Written => {
                if request.written.is_none() || request.released.is_some() {
                    self.held.push(number);
                }
                request.read.get_or_insert(at);
                (request.written, request.cut, request.released) = (Some(at), None, None);
            }
            Progress::Answered if request.released.is_some() => self.end(at, number),
            Progress::Answered => request.is_answered = true,
            Progress::Abandoned => self.end(at, number),
            Progress::Void => _ = self.under_way.remove(&number),
        }
    }

    /// The epoch has every write that has been heard of.
    pub fn note_cut(&mut self, index: u64, ended: Moment) {
        for number in &self.held {
            self.under_way.entry(*number).and_modify(|it| _ = it.cut.get_or_insert((index, ended)));
        }
    }

    pub fn note_commit(&mut self, now: Moment, committed: u64) {
        let mut held = std::mem::take(&mut self.held);
        held.retain(|number| {
            let Some(request) = self.under_way.get_mut(number) else { return false };
            let has_left = request.cut.is_some_and(|(index, _)| index <= committed);
            request.released = has_left.then_some(now);
            if has_left && request.is_answered {
                self.end(now, *number);
            }
            !has_left
        });
        self.held = held;
    }

    fn end(&mut self, now: Moment, number: RequestNumber) {
        if let Some(request) = self.under_way.remove(&number) {
            let (stages, stage) = request.stages(now);
            self.ended.push(Ended {
                weight: request.weight,
                stages,
                totals: request.totals,
                was_abandoned: stage.is_some(),
            });
        }
    }

    /// `share` is the length that a window should have, over the one that this has had.
    pub fn end_window(&mut self, now: Moment, share: f64) {
        let seen = f64::from(std::mem::take(&mut self.seen_in_window)) * share;
        (self.stride, self.timed_in_window) = ((seen / f64::from(IN_A_WINDOW)).round() as u32, 0);
        self.to_pass = self.to_pass.min(self.passed + 2 * self.stride);

        self.under_way
            .retain(|_, it| it.is_queued && !it.is_with_program() || now < it.delivered + LONGEST_UNANSWERED);
        let has_had_last_write = |it: &Request| {
            let took = it.written.zip(it.read).map(|(written, read)| written - read);
            it.released.zip(took).is_some_and(|(at, took)| now >= at + NO_MORE_WRITES + 2 * took)
        };
        let answered = self.under_way.iter().filter(|(_, it)| has_had_last_write(it));
        Vec::from_iter(answered.map(|(number, _)| *number)).into_iter().for_each(|it| self.end(now, it));
    }
}
