//! Tables of plain data that know what changed.
//!
//! Everything that a sandbox keeps outside the program's memory is saved as small *records*. An
//! epoch carries only the records that changed, so its cost follows activity and not size.

#![forbid(unsafe_code)]

mod buckets;
mod compat;
mod deadlines;
mod format;
mod fragments;
mod journey;
mod names;
mod queues;
mod record;
mod rows;
mod sample;
mod sum;
mod table;
mod time;
mod timing;
mod weighed;

pub use buckets::Buckets;
pub use deadlines::{Deadlines, Leaf};
#[cfg(feature = "rehearsal")]
pub use format::rehearsed;
pub use format::{Format, StateVersion};
pub use fragments::{BadFragment, Fragment, Fragments, Joined};
pub use journey::{Journey, Postmark, Realm, TAKES_BACK};
pub use names::{ContentHash, ObjectId};
pub use queues::{ByteQueue, Queues};
pub use record::{
    DEFERRED_KINDS, Fetch, Key, Kind, LONGEST_RECORD, LoadError, MemoryRecords, RecordKey, RecordSink,
    RecordSource, Saved, is_deferred,
};
pub use rows::Rows;
pub use sample::{Sample, Sampler};
pub use sum::sum_at;
pub use table::{Map, Single, Table};
pub use time::Moment;
pub use timing::{Look, Progress, RequestNumber};
pub use weighed::{Weighed, WeighedMap, Weight};
