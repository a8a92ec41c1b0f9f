//! For test builds: plans and thresholds that are drawn from a seed, and a switch for each predictor.

use std::cell::RefCell;
use std::ops::Range;
use std::time::Duration;

use image::{GRANULE, PAGE};
use kernel::SpaceId;
use rand::prelude::*;

use super::{Fault, LivePlan, Plan, PrivatePlan, ReusePlan, Stats, Tuning};
use crate::memory::live::{GranuleName, granule_start};

// A seed, from which every sandbox draws its plans. It shows that no plan is wrong, and makes programs several
// times slower. Set it for the sandbox's tests after any change to memory. See journal/decisions/memory-parts.md.
const SEED: &str = "UNDERSTUDY_MEMORY_PLANS";
// The name of a predictor to do without. It shows what that one gains, and only `benches/faults.rs` should set it.
// See journal/decisions/memory-parts.md.
const WITHOUT: &str = "UNDERSTUDY_MEMORY_WITHOUT";

thread_local! {
    static SEEDS: RefCell<Option<SmallRng>> = RefCell::new(
        std::env::var(SEED).ok().map(|seed| SmallRng::seed_from_u64(seed.parse().expect("a seed is a number"))),
    );
}

/// Sandboxes that this thread starts or restores draw their plans for faults, and check their invariants at each cut.
pub fn draw_memory_plans(seed: u64) {
    SEEDS.set(Some(SmallRng::seed_from_u64(seed)));
}

pub(super) fn tuning() -> Tuning {
    let mut tuning = Tuning::DEFAULT;
    match std::env::var(WITHOUT).unwrap_or_default().as_str() {
        "" => {}
        "hot-pages" => tuning.most_hot_pages = 0,
        "private-runs" => tuning.private_run = GRANULE,
        "live-runs" => tuning.live_run = GRANULE,
        "wide-private" => tuning.wide_private = 0,
        "wide-live" => tuning.wide_live = 0,
        "readahead" => tuning.most_readahead = PAGE,
        "file-readahead" => tuning.file_readahead = PAGE,
        "bulk-fill" => tuning.bulk_granules = 0,
        "sparse-slots" => tuning.maps_sparse_slots = false,
        "shared-copies" => tuning.shares_copies = false,
        "copy-throttle" => tuning.faults_in_a_scan = 0,
        "scans" => tuning.faults_in_a_scan = u32::MAX,
        "saving-child" => tuning.mappings_of_a_saving_child = usize::MAX,
        "moves" => tuning.cost_of_a_move = u64::MAX,
        "new-live" => tuning.copies_of_a_heavy_writer = u64::MAX,
        "new-ahead" => tuning.most_new_ahead = 0,
        "sweeps" => tuning.copies_worth_a_drop = u64::MAX,
        "map-at-restore" => tuning.most_mappings_at_a_restore = 0,
        other => panic!("{WITHOUT} names no predictor: {other}"),
    }
    tuning
}

pub(super) struct Dice(SmallRng);

impl Dice {
    pub fn for_this_thread() -> Option<Self> {
        SEEDS.with_borrow_mut(|seeds| seeds.as_mut().map(|seeds| Self(SmallRng::from_rng(seeds))))
    }

    fn one_in(&mut self, chances: u32) -> bool {
        self.0.random_ratio(1, chances)
    }

    fn one_of<T: Copy, const N: usize>(&mut self, choices: [T; N]) -> T {
        choices[self.0.random_range(0..N)]
    }

    fn pages_around(&mut self, page: u64) -> Range<u64> {
        let [below, above] = [(); 2].map(|()| self.one_of([0, 0, 1, 7, 100, 600]) * PAGE);
        page.saturating_sub(below)..page + PAGE + above
    }

    fn run(&mut self) -> u64 {
        self.one_of([1, 1, 2, 3, 16, 64]) * GRANULE
    }

    fn wide(&mut self) -> u64 {
        self.one_of([0, 0, 1, 3, 16, 512]) * GRANULE
    }

    fn too_many_copies(&mut self) -> usize {
        self.one_of([0, 1, 17, usize::MAX, usize::MAX, usize::MAX])
    }

    /// A bound that is tiny has much unmapped at once. One that stayed so would let no instruction finish.
    fn tuning(&mut self) -> Tuning {
        let mut bound = |usual: u64, tiny: [u64; 3]| if self.one_in(48) { self.one_of(tiny) } else { usual };
        let usual = Tuning::DEFAULT;
        Tuning {
            most_mappings: bound(usual.most_mappings as u64, [2, 12, 60]) as usize,
            most_granules: bound(usual.most_granules as u64, [1, 4, 20]) as usize,
            most_overlay_bytes: bound(usual.most_overlay_bytes, [PAGE, 2 * PAGE, 8 * PAGE]),
            most_blob_bytes: bound(usual.most_blob_bytes, [0, 1 << 20, 4 << 20]),
            allowance: bound(usual.allowance, [0, 16 * PAGE, GRANULE]),
            most_emptied: self.one_of([0, 0, 2, 64]),
            hot_epochs: self.one_of([1, 2, 4]),
            most_hot_pages: self.one_of([0, 3, 1024, 1024]),
            few_mappings: self.one_of([0, 2]),
            large_object: 0,
            few_spaces: 0,
            wanted_file_pages: 0,
            many_cold_faults: 2,
            bulk_granules: self.one_of([1, 3]),
            many_copies: 0,
            few_copies: self.one_of([0, 2]),
            faults_in_a_scan: 2,
            mappings_of_a_saving_child: 2,
            cost_of_a_move: self.one_of([4, 64]),
            copies_of_a_heavy_writer: self.one_of([0, 2048]),
            most_mappings_at_a_restore: self.one_of([0, 5, 1280]),
            ..usual
        }
    }

    pub fn perhaps_retune(&mut self, tuning: &mut Tuning) {
        if self.one_in(8) {
            *tuning = self.tuning();
        }
    }

    /// Now and then it leaves the plan to the predictors, with their tiny thresholds.
    pub fn plan(&mut self, fault: &Fault, stats: &Stats) -> Option<Plan> {
        (!self.one_in(4)).then_some(())?;
        let may_be_new = fault.is_in_own_memory() && stats.is_unused(fault.space, granule_start(fault.page));
        let new_granules = if may_be_new { self.one_of([0, 0, 0, 1, 5]) } else { 0 };
        Some(if new_granules > 0 || stats.must_be_live(fault) {
            Plan::Live(LivePlan {
                new_granules,
                run: self.run(),
                takes_a_stretch: !self.one_in(4),
                wide: self.wide(),
                fill: self.pages_around(fault.page),
                file_block: self.one_of([1, 3, 64, 1024]) * PAGE,
                bulk_granules: self.one_of([0, 0, 1, 20]),
            })
        } else {
            Plan::Private(PrivatePlan {
                run: self.run(),
                wide: self.wide(),
                maps_sparse_slots: self.0.random(),
                shared_copies: self.one_of([0, 2 * GRANULE, 64 * GRANULE]),
                too_many_copies: self.too_many_copies(),
                populates: self.0.random(),
                unprotect: self.pages_around(fault.page),
            })
        })
    }

    pub fn plan_reuse(&mut self) -> ReusePlan {
        ReusePlan { too_many_copies: self.too_many_copies(), populates: self.0.random() }
    }

    /// Mostly one that a thread can write now, hot or not.
    pub fn plan_drop(&mut self, stats: &Stats) -> Option<GranuleName> {
        let mapped = stats.mappings.all().filter(|(_, it)| it.is_writable);
        let mapped = mapped.map(|(space, it)| (space.object(), granule_start(it.range.start)));
        mapped.chain(stats.live.all().map(|(name, _)| name)).choose(&mut self.0)
    }

    pub fn pause_of_sweep(&mut self) -> Duration {
        Duration::from_micros(self.one_of([0, 100, 1000, 5000]))
    }

    /// It is asked at every cut.
    pub fn plan_move(&mut self, stats: &Stats, tuning: &mut Tuning) -> Option<(SpaceId, u64)> {
        *tuning = self.tuning();
        self.one_in(8).then_some(())?;
        let mut spaces = Vec::from_iter(stats.mappings.spaces());
        spaces.sort_unstable();
        let space = *spaces.choose(&mut self.0)?;
        let mapped = stats.mappings.all().filter(|(owner, it)| *owner == space && it.is_private());
        let granules =
            mapped.map(|(_, it)| granule_start(it.range.start)).chain(stats.image.granules(space.object()));
        let start = granules.filter(|&start| stats.may_become_live(space, start)).choose(&mut self.0)?;
        Some((space, start))
    }
}
