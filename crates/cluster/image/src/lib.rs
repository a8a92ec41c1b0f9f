//! A replica's copy of a service: pages, records, epochs and their place on disk.
//!
//! An [`Image`] holds *objects*, which are sparse arrays of pages in memory or on disk, and *records*. The
//! primary changes its image and cuts the changes into *epochs*, which backups apply. A replica that
//! is too far behind for epochs imports an [`Export`] instead; snapshot files and the checkpoints of
//! the disk [`store`] are exports too.
//!
//! From the bottom up:
//!
//! - `arena`: the memfd, and the *frames* in it that hold one page's bytes each.
//! - `table`, `granule`, `contents`: which frame each page has. Frames are shared copy-on-write, and that one
//!   mechanism serves `fork`, `mremap`, undo and exports.
//! - `lines`, `changes`: which parts of a page have changed since any index, so that an export has only those.
//! - `open`, `diff`, `page_diff`, `epoch`, `packing`, `patching`, `undo`: what changed, how it travels and is applied,
//!   and how it is taken back.
//! - `files`: the second kind of object, whose pages live on disk.
//! - `image`: the operations of a primary, a backup and an importer, and the scrub that compares them.

mod arena;
mod bitmap;
mod blobs;
pub mod bundle;
mod changes;
mod checksum;
mod contents;
mod cores;
mod diff;
mod envelope;
mod epoch;
mod error;
mod export;
mod files;
mod granule;
mod image;
mod lines;
pub mod listing;
mod mending;
mod open;
mod packing;
mod page_diff;
mod patching;
mod records;
mod relatives;
mod resume;
pub mod snapshot;
pub mod store;
mod table;
mod undo;

pub use bitmap::Bitmap;
pub use blobs::{Blob, BlobStore, BlobWriter, OpenBlobs, Pool, Portion, failing_blobs, parse_hash};
pub use cores::{beside, on_cores, set_spare_cores, spare_cores, spawn_on_spare_cores};
pub use epoch::{Encoding, blobs_needed, check_epoch};
pub use error::{Error, is_unreadable};
pub use export::{Export, is_last as is_last_chunk};
pub use image::{Hold, Image, Layout, Region};
pub use mending::{create_private, damaged_beside, finish_mending, mend_folder, name_before_mending};
pub use page_diff::SharedPage;
pub use resume::ResumePoint;

pub const PAGE: u64 = 4096;
/// Objects get their place in the memfd in aligned pieces of this size.
pub const GRANULE: u64 = 2 << 20;
/// Offsets in an object are below this.
pub const OBJECT_LIMIT: u64 = 1 << 47;

const GRANULE_PAGES: u64 = GRANULE / PAGE;
const ALL_PAGES: Pages = 0..OBJECT_LIMIT / PAGE;
static ZERO_PAGE: Page = [0; PAGE as usize];

type Page = [u8; PAGE as usize];
/// A range of an object's page numbers.
type Pages = std::ops::Range<u64>;
