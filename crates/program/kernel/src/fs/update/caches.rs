//! Keeping a program from taking what it has derived from one version of a file for the next one's.
//!
//! A reproducible build gives every version the same time, and Python's `.pyc` and Java's class-data archives go by
//! little else. Such a version gets the time at which it arrives.

use operations::{Content, File, is_jar};

use super::files::Files;
use super::rebase::take_away;
use super::written::PYTHONS_CACHE;
use crate::call::Call;
use crate::fs::{InodeId, Timestamp};

/// Whether Python or Java keeps what it derives from such a file.
pub(super) fn is_cached_by_time(path: &[u8]) -> bool {
    path.ends_with(b".py") || is_jar(path)
}

/// For a new version of the file `id`, which comes with the time `new`.
pub(super) fn distinct_time(cx: &mut Call, id: InodeId, path: &[u8], new: i64) -> i64 {
    let seconds = |nanos| Timestamp::from_nanos(nanos).seconds;
    let shown = cx.kernel.fs.tree.inodes[id].modified.seconds;
    let in_base = cx.host.base().entry(path).ok().flatten().map(|entry| seconds(entry.modified));
    // A `.pyc` or a class-data archive may be that of any earlier version.
    let looks_old = path.ends_with(b".py")
        || is_jar(path) && seconds(new) < shown
        || seconds(new) == shown
        || Some(seconds(new)) == in_base;
    if looks_old { now_or_after(cx, shown) } else { new }
}

/// For a file that an update adds. An earlier one may have taken another version away.
pub(super) fn time_of_addition(cx: &mut Call, path: &[u8], new: i64) -> i64 {
    if is_cached_by_time(path) { now_or_after(cx, 0) } else { new }
}

/// For a file that `cp` puts in the place of whatever is `present`.
pub(in crate::fs) fn time_of_copy(cx: &mut Call, present: Option<InodeId>, path: &[u8], new: &File) -> i64 {
    match present {
        _ if !matches!(new.content, Content::File { .. }) => new.modified,
        // The same jar may have been given a time of its own before, and must not go back to an older version's.
        Some(id) if is_jar(path) && Files::of(cx, |files| files.holds(id, &new.content)) => {
            new.modified.max(cx.kernel.fs.tree.inodes[id].modified.seconds.saturating_mul(1_000_000_000))
        }
        Some(id) if path.ends_with(b".py") || !Files::of(cx, |files| files.holds(id, &new.content)) => {
            distinct_time(cx, id, path, new.modified)
        }
        None if path.ends_with(b".py") => now_or_after(cx, 0),
        _ => new.modified,
    }
}

fn now_or_after(cx: &mut Call, seconds: i64) -> i64 {
    (cx.wall_time().as_secs() as i64).max(seconds.saturating_add(1)).saturating_mul(1_000_000_000)
}

/// Deletes what Python has compiled from a file of this name. No time tells two versions of one second apart, or
/// two of a system file, which always shows its tree's.
pub(in crate::fs) fn forget_compiled(cx: &mut Call, directory: InodeId, name: &[u8]) {
    let tree = &cx.kernel.fs.tree;
    let Some(stem) = name.strip_suffix(b"py").filter(|stem| stem.ends_with(b".")) else { return };
    let Some(cache) = tree.known_child(directory, PYTHONS_CACHE) else { return };
    let compiled = tree.entries_from(cache, 0).map(|(_, entry)| entry).filter(|entry| {
        entry.name.starts_with(stem)
            && entry.name.ends_with(b".pyc")
            && tree.inodes[entry.inode].has_own_bytes()
    });
    for (name, id) in Vec::from_iter(compiled.map(|entry| (entry.name.clone(), entry.inode))) {
        let _ = take_away(cx, cache, &name, id);
    }
}
