//! The image's tests, in one binary. `IMAGE_TEST_SCALE=50` makes the random ones fifty times as long.

mod blobs;
mod costs;
mod files;
mod hostile;
mod increments;
mod last_batch;
mod mending;
mod model;
mod moved_pages;
mod read_back;
mod read_errors;
mod replication;
mod room;
mod salvage;
mod scrub;
mod shipping;
mod store;

/// The seeds for a random test that ordinarily has `count`.
fn seeds(count: u64) -> std::ops::Range<u64> {
    0..count * std::env::var("IMAGE_TEST_SCALE").map_or(1, |scale| scale.parse().expect("a number"))
}
