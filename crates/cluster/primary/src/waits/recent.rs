//! The last few seconds' timed requests, which operators are shown.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use model::{Awaited, Breakdown, ByCause, ByStage, Recent};
use state::Moment;

const REMEMBERED_FOR: Duration = Duration::from_secs(10);
const MOST_KEPT: usize = 4096;
/// Sorting them is not worth doing more often.
const FRESH_FOR: Duration = Duration::from_millis(500);

/// Its times are in seconds, and take a quarter of the room that durations would.
struct Kept {
    ended: Moment,
    weight: u32,
    was_abandoned: bool,
    whole: f32,
    stages: ByStage<f32>,
    causes: ByCause<f32>,
}

#[derive(Default)]
pub(super) struct History {
    kept: VecDeque<Kept>,
    looks: VecDeque<(Moment, Awaited)>,
    /// With when it was made, and when the last request in it ended.
    summary: Option<(Moment, Moment, Recent)>,
}

impl History {
    pub fn add(&mut self, ended: Moment, weight: u32, was_abandoned: bool, wait: &Breakdown) {
        let is_full = |kept: &VecDeque<Kept>| kept.len() == MOST_KEPT;
        while is_full(&self.kept) || self.kept.front().is_some_and(|it| ended > it.ended + REMEMBERED_FOR) {
            self.kept.pop_front();
        }
        let (stages, causes) =
            (wait.stages.map(|_, it| it.as_secs_f32()), wait.causes.map(|_, it| it.as_secs_f32()));
        self.kept.push_back(Kept {
            ended,
            weight,
            was_abandoned,
            whole: wait.whole().as_secs_f32(),
            stages,
            causes,
        });
    }

    pub fn add_look(&mut self, now: Moment, awaited: Awaited) {
        while self.looks.pop_front_if(|(at, _)| now > *at + REMEMBERED_FOR).is_some() {}
        self.looks.push_back((now, awaited));
    }

    /// Over the time of the kept requests, and since.
    pub fn awaited(&self) -> Vec<(Awaited, f32)> {
        let since = self.kept.back().map_or(Moment(0), |it| it.ended.earlier_by(REMEMBERED_FOR));
        let mut counts = BTreeMap::<_, u32>::new();
        self.looks
            .iter()
            .filter(|(at, _)| *at >= since)
            .for_each(|(_, it)| *counts.entry(*it).or_default() += 1);
        let all = counts.values().sum::<u32>() as f32;
        let mut shares = Vec::from_iter(counts.into_iter().map(|(it, count)| (it, count as f32 / all)));
        shares.sort_by(|one, other| other.1.total_cmp(&one.1));
        shares.truncate(model::Waits::MOST_AWAITED);
        shares
    }

    pub fn summary(&mut self, now: Moment) -> Option<Recent> {
        let last = self.kept.back()?.ended;
        self.summary.take_if(|(made, until, _)| *until < last && now >= *made + FRESH_FOR);
        let (_, until, recent) = self.summary.get_or_insert_with(|| (now, last, summarize(&self.kept)));
        Some(Recent { age: now - *until, ..recent.clone() })
    }
}

/// Of at least one request.
fn summarize(kept: &VecDeque<Kept>) -> Recent {
    let mut sorted = Vec::from_iter(kept);
    sorted.sort_unstable_by(|one, other| one.whole.total_cmp(&other.whole));
    let weight = |it: &&Kept| u64::from(it.weight);
    let ranks = Vec::from_iter(sorted.iter().scan(0, |sum, it| {
        *sum += weight(it);
        Some(*sum)
    }));
    let requests = ranks[ranks.len() - 1];
    let place = |share: f64| ranks.partition_point(|rank| (*rank as f64) < share * requests as f64);
    let quantile = |share| Duration::from_secs_f32(sorted[place(share)].whole);
    let (first, last) = (&kept[0], &kept[kept.len() - 1]);
    Recent {
        span: (last.ended - first.ended + Duration::from_secs_f32(first.whole)).max(super::WINDOW),
        age: Duration::ZERO,
        requests,
        timed: kept.len() as u64,
        abandoned: sorted.iter().filter(|it| it.was_abandoned).map(weight).sum(),
        p50: quantile(0.5),
        p99: quantile(0.99),
        longest: quantile(1.0),
        typical: mean(&sorted[place(0.45)..=place(0.55)]),
        slowest: mean(&sorted[place(0.99)..]),
    }
}

fn mean(some: &[&Kept]) -> Breakdown {
    let count: f64 = some.iter().map(|it| f64::from(it.weight)).sum();
    let mean_of = |time: &dyn Fn(&Kept) -> f32| {
        let sum: f64 = some.iter().map(|it| f64::from(time(it)) * f64::from(it.weight)).sum();
        Duration::from_secs_f64(sum / count)
    };
    Breakdown {
        stages: ByStage::from_fn(|stage| mean_of(&|it| it.stages[stage])),
        causes: ByCause::from_fn(|cause| mean_of(&|it| it.causes[cause])),
    }
}
