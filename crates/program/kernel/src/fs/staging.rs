//! What `cp FOLDER NAME:PATH` means in a staged service that has a folder at that path.
//!
//! Elsewhere the copy goes inside. Here it is as likely to be the last data of a machine whose root has brought older
//! data, and a program that started on that would show nothing amiss.

use std::collections::BTreeSet;

use model::path_text;
use operations::Change;

use super::tree::join;
use super::{Follow, Node, Walk, is_standard_directory};
use crate::call::Call;
use crate::file::Fd;

/// Whether the folder is an earlier state of the copy, which has a file for each of its files. It fails if the operator
/// has to say what is meant.
pub(super) fn is_meant_in_place(cx: &mut Call, destination: &str, copy: &[Change]) -> Result<bool, String> {
    if !cx.kernel.is_staged() || destination.ends_with('/') || destination.ends_with("/.") {
        return Ok(false);
    }
    let target = Walk::new(cx, Fd::WORKING_DIRECTORY).target(destination.as_bytes(), Follow::Yes);
    let Some(Node::Inode(top)) = target.ok().and_then(|it| it.node).filter(|it| it.is_directory(cx.kernel))
    else {
        return Ok(false);
    };
    let brought = BTreeSet::from_iter(copy.iter().map(|it| path_text::to_bytes(&format!("/{}", it.path))));
    let (tree, mut remaining) = (&mut cx.kernel.fs.tree, vec![(b"/".to_vec(), top)]);
    let (mut shares_a_name, mut shares_a_file, mut has_more) = (false, false, false);
    while let Some((folder, id)) = remaining.pop().filter(|_| !has_more) {
        tree.complete(cx.host.base(), id).map_err(|errno| format!("{destination}: {errno}"))?;
        for (_, entry) in tree.entries_from(id, 0) {
            let (path, is_folder) = (join(&folder, &entry.name), tree.inodes[entry.inode].is_directory());
            let is_shared = brought.contains(&path);
            (shares_a_name, has_more) = (shares_a_name || is_shared, has_more || !is_shared);
            shares_a_file |= is_shared && !is_folder;
            remaining.extend(is_folder.then_some((path, entry.inode)));
        }
    }
    match () {
        () if shares_a_file && !has_more => Ok(true),
        () if !shares_a_name && is_standard_directory(destination) => Ok(false),
        () => Err(format!(
            "nothing is copied, since the staged service has a folder there already, which may hold older data. For \
             the copy to take its place, first remove it: `understudy exec NAME -- rm -rf {destination}`. For the copy \
             to go inside it, end its path with /"
        )),
    }
}
