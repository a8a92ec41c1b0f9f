//! Every threshold of the policy, and the bounds that `accounting` keeps. None of them bears on what a program reads.

use std::time::Duration;

use image::{GRANULE, PAGE};

use crate::memory::live::OVERLAYS;
use crate::memory::stretches::STRETCH;

/// Sizes are in bytes. journal/decisions/memory-parts.md has what each predictor gains.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// For one space: half of what the host allows a process by default.
    pub most_mappings: usize,
    pub most_granules: usize,
    /// So many live granules stay though all of their pages have been freed, since the program may use them again.
    pub most_emptied: usize,
    pub most_overlay_bytes: u64,
    /// The sizes of all base files that have been mapped. Beyond it their copies start afresh.
    pub most_blob_bytes: u64,
    /// Each kind of memory that doesn't count against the limit may take what the image does, and this much more.
    pub allowance: u64,

    /// A page is left unprotected once it has been written in so many of the last eight epochs.
    pub hot_epochs: u32,
    /// In one space. They don't count towards the size of an epoch.
    pub most_hot_pages: usize,

    /// The most that one host mapping covers, of the image and of live pages.
    pub private_run: u64,
    pub live_run: u64,
    /// A process with no more mappings than this in an area may want only the granule that it touches.
    pub few_mappings: usize,
    /// The same for wide mappings, or zero.
    pub wide_private: u64,
    pub wide_live: u64,
    /// An object that is mapped up to this offset gets stretches, and so does any shared heap while there are few.
    pub large_object: u64,
    pub few_stretches: usize,
    /// Among more spaces than this, inherited memory and files get wide mappings.
    pub few_spaces: usize,

    /// Sequential faults get twice as much each time, up to this.
    pub most_readahead: u64,
    /// Once a granule of a file has so many live pages, a fault brings up to `file_readahead`.
    pub wanted_file_pages: usize,
    pub file_readahead: u64,
    /// After so many faults for a single page within `cold_period`, each brings `bulk_granules` for `bulk_period`.
    pub many_cold_faults: u64,
    pub cold_period: Duration,
    pub bulk_period: Duration,
    pub bulk_granules: usize,

    /// Beyond this much in copies, sparse pages are mapped with their holes, and relatives share their copies.
    pub many_copies: u64,
    pub maps_sparse_slots: bool,
    pub shares_copies: bool,
    /// Copying so many pages costs about as much as a host mapping.
    pub few_copies: usize,
    /// Faults that copy more may take one part in this many of the time.
    pub copying_pace: u32,
    /// After copies have been dropped for lack of room, more would only push out others.
    pub pause_after_eviction: Duration,
    /// So many faults in a row, each this near the last one's mapping, are a scan, which uses all that it gets.
    pub faults_in_a_scan: u32,
    pub scan_gap: u64,
    /// A child with more mappings is going through its parent's heap, as a save does, and gets their page tables filled.
    pub mappings_of_a_saving_child: usize,

    /// What it costs to make a granule live, in private copies read: for its mappings, and for each of its pages.
    pub cost_of_a_move: u64,
    pub cost_of_moving_a_page: u64,
    /// Pages that a parent or child has too would take memory again.
    pub most_inherited_in_a_move: u64,
    /// The program stands still for moves, but only for one part in this many of its time.
    pub moving_pace: u32,
    /// A space that has had this many private copies read is no brief child, and its new memory is live from the start.
    pub copies_of_a_heavy_writer: u64,
    /// One that is filling its heap gets up to this much more in one fault.
    pub most_new_ahead: u64,

    /// Granules are judged by what is written in this time.
    pub sweep_period: Duration,
    /// An image of this size that has grown by one part in so many has been filled. A busy server rewrites a smaller
    /// one so soon that dropping its copies would only cost time.
    pub large_heap: u64,
    pub part_that_is_a_fill: u64,
    /// A fill goes on for as long as each period adds this much.
    pub rest_of_a_fill: u64,
    /// Fewer pages don't pay for the fault that maps their granule again.
    pub copies_worth_a_drop: u64,
    /// After each drop the supervisor does other things for this many times as long.
    pub sweeping_pace: u32,

    /// A restored program's first answer waits for these, at 20 to 50 µs a mapping. The rest is mapped by its faults.
    pub most_mappings_at_a_restore: usize,
    /// Of pages that lie too thinly to be mapped, as a stack's do.
    pub most_copied_at_a_restore: u64,
}

impl Tuning {
    pub const DEFAULT: Self = Self {
        most_mappings: 32_000,
        most_granules: 128_000,
        most_emptied: 64,
        most_overlay_bytes: OVERLAYS.end,
        most_blob_bytes: 1 << 39,
        allowance: 256 << 20,

        hot_epochs: 4,
        most_hot_pages: 1024,

        private_run: 16 * GRANULE,
        live_run: 16 * GRANULE,
        few_mappings: 2,
        wide_private: STRETCH,
        wide_live: STRETCH,
        large_object: 2 * GRANULE,
        few_stretches: 64,
        few_spaces: 8,

        most_readahead: 64 * PAGE,
        wanted_file_pages: 4,
        file_readahead: 64 * PAGE,
        many_cold_faults: 48,
        cold_period: Duration::from_millis(250),
        bulk_period: Duration::from_secs(5),
        bulk_granules: 128,

        many_copies: 32 << 20,
        maps_sparse_slots: true,
        shares_copies: true,
        few_copies: 16,
        copying_pace: 3,
        pause_after_eviction: Duration::from_secs(2),
        faults_in_a_scan: 8,
        scan_gap: 32 * PAGE,
        mappings_of_a_saving_child: 48,

        cost_of_a_move: 64,
        cost_of_moving_a_page: 2,
        most_inherited_in_a_move: 8 * PAGE,
        moving_pace: 32,
        copies_of_a_heavy_writer: 2048,
        most_new_ahead: 16 * GRANULE,

        sweep_period: Duration::from_secs(5),
        large_heap: 256 << 20,
        part_that_is_a_fill: 8,
        rest_of_a_fill: 8 << 20,
        copies_worth_a_drop: 32,
        sweeping_pace: 24,

        most_mappings_at_a_restore: 1280,
        most_copied_at_a_restore: 16 << 20,
    };

    pub fn most_hot_pages_in_all(&self) -> usize {
        16 * self.most_hot_pages
    }

    /// Each may take a page of the host's page tables, and those must follow from the memory limit too.
    pub fn most_mappings_in_all(&self, page_limit: u64) -> usize {
        (4 * self.most_mappings + (page_limit / (2 * PAGE)) as usize).min(16 * self.most_mappings)
    }
}
