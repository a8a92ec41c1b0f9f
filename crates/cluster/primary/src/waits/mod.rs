//! What clients feel: how long their requests take, from the gateway to the answer's release.
//!
//! The primary picks a sample of the [`requests`] that it delivers, and the kernel says when the program reads and
//! answers those. At the end of each *window* it finds the [`causes`]. Nothing of this is saved, or visible to the program.

mod causes;
mod recent;
mod requests;
#[cfg(test)]
mod tests;

use std::time::Duration;

use budget::Path;
use model::{ByCause, ByStage, Cause, Counters, Durability, Waiting};
use state::{Journey, Moment, Progress, RequestNumber};

use self::causes::Conditions;
pub use self::causes::Contention;
use self::recent::History;
use self::requests::{Ended, Request, Requests};
use crate::{Order, Primary, Sandbox};

const WINDOW: Duration = Duration::from_millis(50);
/// Requests in a window.
const MANY: u32 = 10;
/// What is unread for longer is a stream that the program holds back, or has newer requests behind it.
const LONGEST_FELT: Duration = Duration::from_secs(10);
/// What the program has read and not answered for longer may be a long poll, for which nobody should be woken.
const LONGEST_WATCHED: Duration = Duration::from_secs(1);

/// How clients have fared in a window.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Felt {
    pub ended: Moment,
    pub span: Duration,
    /// About how many have been answered.
    pub requests: u64,
    /// Their mean, or the age of the oldest request that is still unread or whose answer is still held, if that is more.
    pub wait: Duration,
    /// The same, with the slowest for the mean.
    pub longest: Duration,
    /// Both divide `wait`.
    pub stages: ByStage<Duration>,
    pub causes: ByCause<Duration>,
    /// Of the time that the replica and its program have wanted a core, the share that the machine has withheld. It is
    /// zero while the service is at its own limit.
    pub starved: f64,
    /// How many cores they have had, at least.
    pub used: f64,
    /// With many requests, another window follows in this time, so that it shows if the primary has had no turn.
    pub next_within: Option<Duration>,
}

impl Felt {
    /// The part of the wait that another machine might spare the clients.
    pub fn of_machine(&self) -> Duration {
        [Cause::Cores, Cause::Disk, Cause::Link].into_iter().map(|it| self.causes[it]).sum()
    }
}

#[derive(Default)]
pub(crate) struct Waits {
    requests: Requests,
    window_began: Moment,
    /// Whether a request may need the end of this window, to show that it waits.
    is_watching: bool,
    /// No packet that is yet to be delivered was here before this, and the same from the next turn on.
    gathering_since: Moment,
    drained_at: Moment,
    conditions: Conditions,
    felt: Felt,
    history: History,
}

impl Waits {
    pub fn new(now: Moment) -> Self {
        Self { window_began: now, gathering_since: now, drained_at: now, ..Self::default() }
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.is_watching.then(|| self.window_began + WINDOW)
    }

    /// All that the gateways had sent by now has been taken.
    pub fn note_drained(&mut self, now: Moment) {
        self.drained_at = now;
    }

    pub fn pick(&mut self, now: Moment, journey: &Journey) -> Option<RequestNumber> {
        if !self.is_watching && self.requests.under_way.is_empty() && self.requests.ended.is_empty() {
            self.window_began = now;
        }
        self.is_watching = true;
        self.requests.pick(now, journey, self.gathering_since, self.conditions.totals)
    }

    pub fn note_cut(&mut self, index: u64, ended: Moment) {
        self.requests.note_cut(index, ended);
    }

    pub fn note_commit(&mut self, now: Moment, index: u64) {
        self.requests.note_commit(now, index);
    }

    fn end_window(&mut self, now: Moment, contention: Contention, path: Path, counted: &mut model::Waits) {
        let span = (now - std::mem::replace(&mut self.window_began, now)).max(WINDOW);
        let has_many = self.requests.seen_in_window() >= MANY;
        self.requests.end_window(now, WINDOW.div_duration_f64(span));
        self.conditions.note_window(contention, path);
        let starved = if contention.is_at_own_limit() { 0.0 } else { contention.lost_share() };
        let used = contention.running.div_duration_f64(contention.span.max(WINDOW));
        let mut felt = Felt { ended: now, span, starved, used, ..Felt::default() };

        for Ended { weight, stages, totals, was_abandoned } in self.requests.ended.drain(..) {
            let wait = self.conditions.explain(stages, totals);
            self.history.add(now, weight, was_abandoned, &wait);
            counted.whole.add_times(wait.whole(), weight);
            for (stage, time) in wait.stages {
                counted.stages[stage].add_times(time, weight);
                felt.stages[stage] += time * weight;
            }
            for (cause, time) in wait.causes {
                counted.causes[cause] += time * weight;
                felt.causes[cause] += time * weight;
            }
            felt.requests += u64::from(weight);
            felt.longest = felt.longest.max(wait.whole());
        }
        let count = felt.requests.max(1) as f64;
        felt.stages.values_mut().chain(felt.causes.values_mut()).for_each(|it| *it = it.div_f64(count));
        felt.wait = felt.stages.values().sum();

        let is_felt = |it: &Request| now < it.delivered + LONGEST_FELT && !it.is_with_program();
        let is_watched = |it: &Request| is_felt(it) || now < it.delivered + LONGEST_WATCHED;
        felt.next_within = has_many.then_some(WINDOW);
        self.is_watching = has_many || self.requests.under_way.values().any(is_watched);
        if let Some(Waiting { oldest, .. }) = self.waiting(now, is_felt) {
            felt.longest = felt.longest.max(oldest.whole());
            if oldest.whole() > felt.wait {
                (felt.wait, felt.stages, felt.causes) = (oldest.whole(), oldest.stages, oldest.causes);
            }
        }
        self.felt = felt;
    }

    fn waiting(&self, now: Moment, counts: impl Fn(&Request) -> bool) -> Option<Waiting> {
        let all = self.requests.under_way.values().filter(|it| !it.has_left() && counts(it));
        let oldest = all.clone().next()?;
        let (stages, stage) = oldest.stages(now);
        let requests = all.map(|it| u64::from(it.weight)).sum();
        Some(Waiting { requests, stage: stage?, oldest: self.conditions.explain(stages, oldest.totals) })
    }

    fn show(&mut self, now: Moment, counted: &mut model::Waits) {
        counted.recent = self.history.summary(now);
        counted.waiting = self.waiting(now, |_| true);
        counted.awaited = self.history.awaited();
    }
}

impl<S: Sandbox> Primary<S> {
    /// Of the last window. A service without requests has none, so it may be old.
    pub fn felt(&self) -> &Felt {
        &self.waits.felt
    }

    /// Whether its `--cpus` has lately held the service back more than its machine has.
    pub fn is_at_own_limit(&self) -> bool {
        self.waits.conditions.is_at_own_limit()
    }

    /// Whether the host is to call [`Self::end_window`] in this turn.
    pub fn is_window_over(&self, now: Moment) -> bool {
        let Waits { requests, window_began, is_watching, .. } = &self.waits;
        now >= *window_began + WINDOW
            && (*is_watching || !requests.under_way.is_empty() || !requests.ended.is_empty())
    }

    /// `contention` is since the last call, and `flush` is what this machine's disk has lately taken for one.
    pub fn end_window(
        &mut self,
        now: Moment,
        contention: Contention,
        flush: Duration,
        counters: &mut Counters,
    ) -> &Felt {
        self.hear_progress(now);
        self.note_contention(now, contention);
        let counted = counters.waits.get_or_insert_default();
        // Peers tell only of slow flushes. Short of that, their disks are taken to be like ours.
        let mut path = self.budget.path;
        if self.ledger.spec.durability == Durability::Disk {
            path.slow_flush = path.slow_flush.max(flush);
        }
        self.waits.end_window(now, contention, path, counted);
        self.sandbox.take_awaited().into_iter().for_each(|it| self.waits.history.add_look(now, it));
        if let Some(look) = self.waits.requests.draw_awaiting_program(now) {
            self.sandbox.tell(Order::Look(look));
        }
        &self.waits.felt
    }

    /// Brings the rest of [`Counters::waits`] up to date, for operators.
    pub fn show_waits(&mut self, now: Moment, counters: &mut Counters) {
        self.hear_progress(now);
        counters.waits.iter_mut().for_each(|counted| self.waits.show(now, counted));
    }

    pub(crate) fn hear_progress(&mut self, now: Moment) {
        self.sandbox.take_progress(|number, progress, at| {
            if progress == Progress::Abandoned {
                self.budget.note_abandoned();
            }
            self.waits.is_watching = true;
            self.waits.requests.hear(now, number, progress, at)
        });
    }

    /// Comes first in a turn. If input would have woken the host, it has come just now.
    pub(crate) fn note_waking(&mut self, now: Moment) {
        if self.ingress.is_idle() {
            let was_listening = self.plan.takes_input && !self.has_input_left;
            self.waits.gathering_since = if was_listening { now } else { self.waits.drained_at };
        }
    }
}
