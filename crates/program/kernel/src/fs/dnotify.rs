//! `F_NOTIFY`, which inotify replaced: an open directory signals its owner when something in it changes.

use abi::Errno;
use linux_raw_sys::general::*;
use smallvec::SmallVec;

use super::{InodeId, Node};
use crate::call::{Call, require};
use crate::file::{FileId, OpenFile, Target};

/// What can be asked for, as inotify's events.
const EVENTS: [(u32, u32); 6] = [
    (DN_ACCESS, IN_ACCESS),
    (DN_MODIFY, IN_MODIFY),
    (DN_CREATE, IN_CREATE | IN_MOVED_TO),
    (DN_DELETE, IN_DELETE | IN_MOVED_FROM),
    (DN_RENAME, IN_MOVED_FROM),
    (DN_ATTRIB, IN_ATTRIB),
];

/// Adds to what the file is told of. Asking for nothing cancels it all.
pub(crate) fn watch_directory(cx: &mut Call, file: &OpenFile, wanted: u32) -> Result<(), Errno> {
    let node = Node::of(cx.kernel, file);
    let (Node::Inode(directory), true) = (node, wanted & !DN_MULTISHOT != 0) else {
        forget(cx, node, file.id);
        return Ok(());
    };
    require(node.is_directory(cx.kernel), Errno::ENOTDIR)?;
    let watches = &mut cx.kernel.fs.directory_watches;
    watches.insert((directory, file.id), wanted | watches.get(&(directory, file.id)).unwrap_or(&0));
    if file.owner.target == Target::Nobody {
        cx.kernel.change_file(file.id, |file| file.owner.target = Target::Process(cx.pid));
    }
    Ok(())
}

pub(super) fn forget(cx: &mut Call, node: Node, file: FileId) {
    if let Node::Inode(directory) = node {
        cx.kernel.fs.directory_watches.remove(&(directory, file));
    }
}

pub(super) fn deliver(cx: &mut Call, directory: InodeId, event: u32) {
    let watches =
        cx.kernel.fs.directory_watches.range((directory, FileId(0))..=(directory, FileId(u64::MAX)));
    let is_wanted =
        |wanted: u32| EVENTS.iter().any(|(asked, meant)| wanted & asked != 0 && event & meant != 0);
    let concerned =
        watches.filter(|(_, wanted)| is_wanted(**wanted)).map(|(&(_, file), &wanted)| (file, wanted));
    for (file, wanted) in concerned.collect::<SmallVec<[_; 1]>>() {
        if wanted & DN_MULTISHOT == 0 {
            forget(cx, Node::Inode(directory), file);
        }
        cx.kernel.signal_directory_change(file);
    }
}
