//! Names that an image gives to one file. The base is asked about one path at a time, so they are joined before the
//! program starts.

use super::files::Files;
use crate::call::Call;
use crate::fs::names::put_link;
use crate::fs::{InodeId, Kind};

/// An update puts in each changed name by itself, so this is done at every start. What the program has changed stays apart.
pub(in crate::fs) fn join_hard_links(cx: &mut Call) {
    for names in cx.host.base().hard_links() {
        let mut first = None;
        for path in names {
            let Some((directory, name, id)) = Files::of(cx, |files| find_unchanged(files, &path)) else {
                continue;
            };
            let first = *first.get_or_insert(id);
            let tree = &mut cx.kernel.fs.tree;
            let rights = |id| (tree.inodes[id].permissions, tree.inodes[id].uid, tree.inodes[id].gid);
            // Until it is pinned, it stands for only one path of the base.
            if id != first && rights(id) == rights(first) && tree.pin(cx.host.base(), first).is_ok() {
                let _ = put_link(cx, directory, name, id, first);
            }
        }
    }
}

fn find_unchanged<'a>(files: &mut Files, path: &'a [u8]) -> Option<(InodeId, &'a [u8], InodeId)> {
    let (slash, id) = (path.iter().rposition(|byte| *byte == b'/')?, files.find(path)?);
    let is_unchanged = matches!(files.kind(id), Kind::Regular(_)) && !files.is_own(id, path);
    is_unchanged.then_some((files.find(&path[..slash])?, &path[slash + 1..], id))
}
