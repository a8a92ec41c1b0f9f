//! Guesses how much to map and copy at a fault, which memory to make live at a cut, and which copies to drop.
//!
//! It only plans: it changes nothing but its own predictors, and is told the time. Any [legal](Plan::is_legal) plan
//! gives the program the same bytes, so a bad guess costs only time. Tests prove that with plans drawn from a seed.

#[cfg(feature = "test-hooks")]
pub mod hooks;
mod plan;
mod predictors;
mod stats;
mod sweep;
mod tuning;

use std::ops::Range;
use std::time::Duration;

use image::{GRANULE, PAGE};
use kernel::SpaceId;
use rustc_hash::FxHashMap;
use state::{Moment, ObjectId};

pub use self::plan::{Fault, LivePlan, Outcome, Plan, PrivatePlan, ReusePlan};
use self::predictors::{ColdFaults, Readahead, Scan, Throttle};
pub use self::stats::Stats;
pub use self::sweep::Copies;
use self::sweep::Sweep;
pub use self::tuning::Tuning;
use super::live::{GranuleName, granule_start};

/// What is known of a space that has a process.
#[derive(Default)]
struct History {
    scan: Scan,
    /// How many of its private copies have been read out of its process, in all and by granule.
    copies_read: u64,
    copies_read_in: FxHashMap<u64, u64>,
}

pub struct FaultPolicy {
    tuning: Tuning,
    histories: FxHashMap<SpaceId, History>,
    readahead: Readahead,
    cold_faults: ColdFaults,
    /// For faults that copy many pages.
    copying: Throttle,
    /// For moves to live pages, and the granule that is to move next.
    moving: Throttle,
    next_move: Option<(SpaceId, u64)>,
    sweep: Sweep,
    #[cfg(feature = "test-hooks")]
    dice: Option<hooks::Dice>,
}

impl FaultPolicy {
    pub fn new() -> Self {
        Self {
            #[cfg(not(feature = "test-hooks"))]
            tuning: Tuning::DEFAULT,
            #[cfg(feature = "test-hooks")]
            tuning: hooks::tuning(),
            histories: FxHashMap::default(),
            readahead: Readahead::default(),
            cold_faults: ColdFaults::default(),
            copying: Throttle::default(),
            moving: Throttle::default(),
            next_move: None,
            sweep: Sweep::default(),
            #[cfg(feature = "test-hooks")]
            dice: hooks::Dice::for_this_thread(),
        }
    }

    pub fn tuning(&self) -> &Tuning {
        &self.tuning
    }

    /// Only in tests. Those also have the invariants checked at each cut.
    pub fn draws_plans(&self) -> bool {
        #[cfg(feature = "test-hooks")]
        if self.dice.is_some() {
            return true;
        }
        false
    }

    /// For every fault, even one on a base file, which has no plan.
    #[cfg(feature = "test-hooks")]
    pub fn perhaps_retune(&mut self) {
        self.dice.iter_mut().for_each(|dice| dice.perhaps_retune(&mut self.tuning));
    }

    pub fn plan(&mut self, fault: &Fault, stats: &Stats, now: Moment) -> Plan {
        #[cfg(feature = "test-hooks")]
        if let Some(plan) = self.dice.as_mut().and_then(|dice| dice.plan(fault, stats)) {
            return plan;
        }
        match self.new_granules(fault, stats) {
            0 if !stats.must_be_live(fault) => Plan::Private(self.plan_private(fault, stats, now)),
            new_granules => Plan::Live(self.plan_live(fault, new_granules, stats, now)),
        }
    }

    /// `took` is from the plan until now.
    pub fn learn(&mut self, fault: &Fault, outcome: Outcome, took: Range<Moment>) {
        if let Some(mapped) = outcome.mapped {
            self.histories.entry(fault.space).or_default().scan.extend(fault.page, mapped, &self.tuning);
        }
        if let Some(pages) = outcome.read_ahead {
            self.readahead.note(fault.page, pages);
        }
        if outcome.was_cold {
            self.cold_faults = self.cold_faults.with_one_more(took.start, &self.tuning);
        }
        if outcome.copied_pages > self.tuning.few_copies {
            self.copying.note_work(took, self.tuning.copying_pace);
        }
    }

    /// A space's private copies have been dropped for lack of room.
    pub fn note_eviction(&mut self, now: Moment) {
        self.copying.pause(now, self.tuning.pause_after_eviction);
    }

    /// The space has lost its process.
    pub fn forget(&mut self, space: SpaceId) {
        self.histories.remove(&space);
    }

    /// A heavy writer's new memory is live from the start. If it is filling its heap, it gets as much again as it has
    /// filled just below, since it waits at each fault while an epoch is sent.
    fn new_granules(&self, fault: &Fault, stats: &Stats) -> u64 {
        let start = granule_start(fault.page);
        let is_heavy = |history: &History| history.copies_read >= self.tuning.copies_of_a_heavy_writer;
        let is_wanted = fault.is_write
            && fault.is_in_own_memory()
            && self.histories.get(&fault.space).is_some_and(is_heavy)
            && self.has_room_for_live_pages(stats);
        if !is_wanted || !stats.is_unused(fault.space, start) {
            return 0;
        }
        let below = (start.saturating_sub(self.tuning.most_new_ahead)..start).step_by(GRANULE as usize);
        let below = below.filter_map(|start| stats.live.get(fault.object, start));
        1 + below.filter(|granule| granule.filled_pages() as u64 * PAGE > GRANULE / 2).count() as u64
    }

    fn has_room_for_live_pages(&self, stats: &Stats) -> bool {
        stats.live.len() < self.tuning.most_granules / 2
    }

    fn has_many_copies(&self, stats: &Stats) -> bool {
        stats.copied_bytes() > self.tuning.many_copies
    }

    fn is_saving_child(&self, space: SpaceId, stats: &Stats) -> bool {
        stats.mappings.count(space) > self.tuning.mappings_of_a_saving_child
    }

    /// The copies of many relatives may take many times what the image does. Faults that each copied a granule to read
    /// one page would stall them for seconds, and for good if the copies don't all fit. So those are throttled.
    fn plan_private(&self, fault: &Fault, stats: &Stats, now: Moment) -> PrivatePlan {
        let (tuning, has_many_copies) = (&self.tuning, self.has_many_copies(stats));
        let is_scanning = |it: &History| it.scan.length_with(fault.page, tuning) >= tuning.faults_in_a_scan;
        // The copies of a parent and one child are no more than the image.
        let may_copy_much = stats.mappings.spaces().len() <= 2
            || !has_many_copies
            || self.copying.not_before() <= now
            || self.histories.get(&fault.space).is_some_and(is_scanning);
        let shares = has_many_copies && may_copy_much && tuning.shares_copies;
        PrivatePlan {
            run: tuning.private_run,
            wide: if self.is_crowd(stats) { tuning.wide_private } else { 0 },
            maps_sparse_slots: has_many_copies && tuning.maps_sparse_slots,
            shared_copies: if shares { stats.image.touched_bytes() + tuning.allowance / 2 } else { 0 },
            too_many_copies: if may_copy_much { usize::MAX } else { tuning.few_copies + 1 },
            populates: self.is_saving_child(fault.space, stats),
            unprotect: self.readahead.pages_for(fault.page, tuning),
        }
    }

    fn plan_live(&self, fault: &Fault, new_granules: u64, stats: &Stats, now: Moment) -> LivePlan {
        let tuning = &self.tuning;
        let has_many =
            stats.mappings.overlapping(fault.space, &fault.area).nth(tuning.few_mappings).is_some();
        let fill = self.readahead.pages_for(fault.page, tuning);
        // A file can't be brought in bulk, since it may be far larger than memory, and scattered on a slow disk.
        let filled = stats.live.get(fault.object, fault.offset).map_or(0, |granule| granule.filled_pages());
        let wants_more = filled >= tuning.wanted_file_pages && !stats.accounting.has_evicted_live_pages();
        let is_hurried = self.cold_faults.with_one_more(now, tuning).are_many(tuning)
            && stats.live.len() + tuning.bulk_granules < tuning.most_granules;
        LivePlan {
            new_granules,
            run: if has_many { tuning.live_run } else { GRANULE },
            takes_a_stretch: fault.offset_of(fault.area.end) >= tuning.large_object
                || stats.is_shared_heap(fault) && stats.live.stretches().len() < tuning.few_stretches,
            wide: if self.wants_wide_live(fault, stats) { tuning.wide_live } else { 0 },
            fill,
            file_block: if wants_more { tuning.file_readahead } else { PAGE },
            bulk_granules: if is_hurried { tuning.bulk_granules } else { 0 },
        }
    }

    fn is_crowd(&self, stats: &Stats) -> bool {
        stats.mappings.spaces().len() > self.tuning.few_spaces
    }

    /// A wide mapping costs a comparison for each page that its process reads, which for a file may take the disk. It
    /// pays once several processes would each have to map and protect the same pages.
    fn wants_wide_live(&self, fault: &Fault, stats: &Stats) -> bool {
        stats.live.stretches().is_anothers(fault.object, fault.offset, fault.space)
            && (stats.is_shared_heap(fault) || self.is_crowd(stats))
            && self.has_room_for_live_pages(stats)
            && !stats.accounting.has_evicted_live_pages()
    }

    /// `is_unused` says that a backup made the mapping for this very space.
    pub fn plan_reuse(&mut self, space: SpaceId, is_unused: bool, stats: &Stats) -> ReusePlan {
        #[cfg(feature = "test-hooks")]
        if let Some(dice) = &mut self.dice {
            return dice.plan_reuse();
        }
        // In a crowd, each would copy what all can share after a fault.
        let most = self.tuning.most_copied_at_a_restore / if self.has_many_copies(stats) { 16 } else { 1 };
        let room = if is_unused { most.saturating_sub(stats.accounting.uncharged_in(space)) } else { 0 };
        ReusePlan {
            too_many_copies: self.tuning.few_copies.max((room / PAGE) as usize) + 1,
            populates: self.is_saving_child(space, stats),
        }
    }

    /// For private copies that have just been read out of their process, in order. That costs twice what comparing
    /// them does. So a granule is to move once they have cost about as much as the move would.
    pub fn note_copies_read(&mut self, space: SpaceId, pages: &[u64], stats: &Stats) {
        let (history, tuning) = (self.histories.entry(space).or_default(), &self.tuning);
        history.copies_read += pages.len() as u64;
        for near in pages.chunk_by(|page, next| page / GRANULE == next / GRANULE) {
            let start = granule_start(near[0]);
            let read = history.copies_read_in.entry(start).or_default();
            *read += near.len() as u64;
            let for_pages = || tuning.cost_of_moving_a_page * stats.image.count_pages(space.object(), start);
            if self.next_move.is_none()
                && read.checked_sub(tuning.cost_of_a_move).is_some_and(|it| it >= for_pages())
            {
                self.next_move = Some((space, start));
            }
        }
        if history.copies_read_in.len() > tuning.most_granules {
            history.copies_read_in.clear();
        }
    }

    /// From when on [`plan_move`](Self::plan_move) is worth asking at a cut. That needs the image to be patched.
    pub fn next_move_at(&self) -> Option<Moment> {
        if self.draws_plans() { Some(Moment(0)) } else { self.next_move.map(|_| self.moving.not_before()) }
    }

    /// A granule of a space's own memory to make live. Any that [may become so](Stats::may_become_live) is legal, if the
    /// space has a process.
    pub fn plan_move(&mut self, stats: &Stats) -> Option<(SpaceId, u64)> {
        #[cfg(feature = "test-hooks")]
        if let Some(drawn) = self.dice.as_mut().and_then(|dice| dice.plan_move(stats, &mut self.tuning)) {
            return Some(drawn);
        }
        let (space, start) = self.next_move.take()?;
        self.histories.get_mut(&space)?.copies_read_in.remove(&start)?;
        let holes = GRANULE - stats.image.count_pages(space.object(), start) * PAGE;
        let growth = stats.image.growth_from_writing(space.object(), start..start + GRANULE);
        let is_worth_it = growth.saturating_sub(holes) <= self.tuning.most_inherited_in_a_move
            && self.has_room_for_live_pages(stats);
        (is_worth_it && stats.may_become_live(space, start)).then_some((space, start))
    }

    pub fn note_move(&mut self, took: Range<Moment>) {
        self.moving.note_work(took, self.tuning.moving_pace);
    }

    pub fn set_short_of_memory(&mut self, is_short: bool) {
        self.sweep.is_short_of_memory = is_short;
    }

    pub fn copies(&self) -> Copies {
        self.sweep.copies()
    }

    /// For rising pages that have been compared, because they may have been written.
    pub fn note_written(&mut self, object: ObjectId, pages: &[u64]) {
        self.sweep.note_written(object, pages, &self.tuning);
    }

    /// A granule whose copies are to be dropped. Any is legal, even one that no longer exists.
    pub fn plan_drop(&mut self, stats: &Stats, now: Moment) -> Option<GranuleName> {
        if now >= self.sweep.period_ends() {
            for (space, history) in &mut self.histories {
                history.copies_read_in.retain(|start, _| stats.image.count_pages(space.object(), *start) > 0);
            }
            let (own, shared) = self.count_copies(stats);
            self.sweep.end_period(now, own, (shared, stats.image.touched_bytes()), &self.tuning);
        }
        let drawn = None;
        #[cfg(feature = "test-hooks")]
        let drawn = drawn.or(self.dice.as_mut().and_then(|dice| dice.plan_drop(stats)));
        let (object, start) = drawn.or_else(|| self.sweep.take_next(&self.tuning))?;
        if let Some(history) = self.histories.get_mut(&SpaceId::owning(object)) {
            history.copies_read_in.remove(&start);
        }
        Some((object, start))
    }

    /// The granules of spaces' own memory that have copies, with about how many, and the bytes of all other live pages.
    fn count_copies(&self, stats: &Stats) -> (Vec<(GranuleName, u64)>, u64) {
        let (mut own, mut shared) = (Vec::new(), 0);
        for (name, granule) in stats.live.all() {
            let pages = granule.filled_pages() as u64;
            if granule.is_own_memory() { own.push((name, pages)) } else { shared += pages * PAGE }
        }
        for (object, history) in self.histories.iter().map(|(space, it)| (space.object(), it)) {
            let private = history.copies_read_in.iter().filter(|it| stats.live.get(object, *it.0).is_none());
            own.extend(
                private.map(|(&at, &read)| ((object, at), read.min(stats.image.count_pages(object, at)))),
            );
        }
        (own, shared)
    }

    /// Until [`plan_drop`](Self::plan_drop) is worth asking again, after a drop that `began` then, or after none.
    pub fn pause_of_sweep(&mut self, began: Option<Moment>, now: Moment) -> Duration {
        #[cfg(feature = "test-hooks")]
        if let Some(dice) = &mut self.dice {
            return dice.pause_of_sweep();
        }
        match began {
            Some(began) => ((now - began) * self.tuning.sweeping_pace).min(self.tuning.sweep_period),
            None => self.sweep.period_ends() - now,
        }
    }
}
