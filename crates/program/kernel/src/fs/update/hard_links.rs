//! Names that an image or a copy gives to one file. Each brings one path at a time, so the names are
//! joined afterwards, before the program can have changed any.

use super::files::Files;
use crate::call::Call;
use crate::fs::names::put_link;
use crate::fs::{InodeId, Kind};

pub(in crate::fs) fn join_hard_links(cx: &mut Call, paths: Vec<Vec<u8>>) {
    let mut first = None;
    for path in paths {
        let Some((directory, name, id)) = Files::of(cx, |files| find_file(files, &path)) else { continue };
        let first = *first.get_or_insert(id);
        let tree = &mut cx.kernel.fs.tree;
        // Until it is pinned, it stands for only one path of the base.
        if id != first && tree.pin(cx.host.base(), first).is_ok() {
            let _ = put_link(cx, directory, name, id, first);
        }
    }
}

fn find_file<'a>(files: &mut Files, path: &'a [u8]) -> Option<(InodeId, &'a [u8], InodeId)> {
    let (slash, id) = (path.iter().rposition(|byte| *byte == b'/')?, files.find(path)?);
    matches!(files.kind(id), Kind::Regular(_)).then_some((
        files.find(&path[..slash])?,
        &path[slash + 1..],
        id,
    ))
}
