//! Changes after which a path would lead elsewhere: a link of the base that makes way for a folder or a file,
//! and a folder that does for a link or a file.
//! They reach beyond their own paths, so they are judged before any change is made.

use std::collections::BTreeSet;

use abi::Errno;
use operations::{Change, Content};

use super::import::{find, is_as_in_base, shortened};
use super::tree::join;
use super::{Follow, InodeId, Kind, Node, Target, Walk, is_standard_directory};
use crate::call::Call;
use crate::file::Fd;

/// Python writes this beside any code that it runs, and makes it again if it is missing.
const PYTHONS_CACHE: &[u8] = b"__pycache__";

/// Refuses an update that would hide what the program has done, or empty a folder by half. `stays` says which
/// changes are not to be made.
pub(super) fn check(cx: &mut Call, changes: &[Change], stays: &[bool]) -> Result<(), String> {
    let failed = |errno: Errno| errno.to_string();
    // Many links may lead to one folder, which is looked through only once.
    let mut seen = BTreeSet::new();
    for (change, _) in changes.iter().zip(stays).filter(|(it, stays)| it.existed && !**stays) {
        if let Some(own) = hidden_by(cx, change, &mut seen).map_err(failed)? {
            return Err(refusal(&change.path, &own));
        }
    }
    for (index, change) in changes.iter().enumerate() {
        if let Some(own) = in_the_way_of(cx, changes, stays, index).map_err(failed)? {
            return Err(refusal(&change.path, &own));
        }
    }
    Ok(())
}

fn refusal(path: &str, own: &[u8]) -> String {
    let (path, own) = (shortened(path), String::from_utf8_lossy(own));
    let own = shortened(&own);
    format!(
        "{path} would lead elsewhere, and hide the program's change to {own}: \
         go back, use `exec` to take that change back or to change {path} yourself, and try again"
    )
}

/// Something that the program has done behind a link of the base, which the link would no longer lead to.
fn hidden_by(
    cx: &mut Call,
    Change { path, file, .. }: &Change,
    seen: &mut BTreeSet<InodeId>,
) -> Result<Option<Vec<u8>>, Errno> {
    // To drop a link or give it another target is how releases are switched, and one log behind it must not stop that.
    if file.as_ref().is_none_or(|file| matches!(file.content, Content::Symlink { .. })) {
        return Ok(None);
    }
    let Some(link) = find(cx, path) else { return Ok(None) };
    if !matches!(cx.kernel.fs.tree.inodes[link].kind, Kind::Symlink(_))
        || !is_as_in_base(cx, link, path.as_bytes())
    {
        return Ok(None);
    }
    first_deed(cx, path.as_bytes(), link, seen)
}

/// A path that the program has made, written or deleted, of all that a link leads to. It can't be told by which way
/// the program went there. What it has never named is not in the tree, and is as the base has it.
fn first_deed(
    cx: &mut Call,
    path: &[u8],
    link: InodeId,
    seen: &mut BTreeSet<InodeId>,
) -> Result<Option<Vec<u8>>, Errno> {
    let mut remaining = vec![(path.to_vec(), link)];
    while let Some((path, id)) = remaining.pop() {
        let kind = cx.kernel.fs.tree.inodes[id].kind.clone();
        if !matches!(kind, Kind::Directory { .. } | Kind::Regular(_) | Kind::Symlink(_)) {
            continue;
        }
        let is_standard =
            matches!(kind, Kind::Directory { .. }) && str::from_utf8(&path).is_ok_and(is_standard_directory);
        if !is_standard && !is_as_in_base(cx, id, &path) {
            return Ok(Some(path));
        }
        match kind {
            Kind::Directory { origin } if seen.insert(id) => {
                let tree = &cx.kernel.fs.tree;
                if origin.is_none() {
                    let names = cx.host.base().list(&path).map_err(|_| Errno::EIO)?;
                    if let Some((name, _)) = names.iter().find(|it| tree.known_child(id, &it.0).is_none()) {
                        return Ok(Some(join(&path, name)));
                    }
                }
                let entries = tree.entries_from(id, 0).filter(|(_, it)| it.name != PYTHONS_CACHE);
                remaining.extend(entries.map(|(_, it)| (join(&path, &it.name), it.inode)));
            }
            Kind::Symlink(_) => match follow(cx, &path) {
                Some(Target { node: Some(Node::Inode(end)), .. }) => {
                    remaining.push((cx.kernel.fs.tree.path(end, InodeId::ROOT), end));
                }
                Some(Target { node: None, directory: Node::Inode(above), name, .. }) => {
                    let end = join(&cx.kernel.fs.tree.path(above, InodeId::ROOT), &name);
                    if let Ok(Some(_)) = cx.host.base().entry(&end) {
                        return Ok(Some(end));
                    }
                }
                _ => {}
            },
            _ => {}
        }
    }
    Ok(None)
}

fn follow(cx: &mut Call, path: &[u8]) -> Option<Target> {
    Walk::new(cx, Fd::WORKING_DIRECTORY).target(path, Follow::Yes).ok()
}

/// What keeps a folder from making way, though some of its files would go; or else a file that the program has deleted
/// from it, which a link might bring back. A folder from which nothing goes simply stays.
fn in_the_way_of(
    cx: &mut Call,
    changes: &[Change],
    stays: &[bool],
    index: usize,
) -> Result<Option<Vec<u8>>, Errno> {
    let Change { path, existed: true, file: Some(file) } = &changes[index] else { return Ok(None) };
    let Some(top) = find(cx, path) else { return Ok(None) };
    if file.content == Content::Directory || !cx.kernel.fs.tree.inodes[top].is_directory() {
        return Ok(None);
    }
    let prefix = format!("{path}/");
    let beneath = changes.iter().zip(stays).skip(changes.partition_point(|it| it.path < prefix));
    let (mut folders, mut leaving, mut deleted) = (vec![(path, top)], BTreeSet::new(), None);
    for (Change { path, existed, file }, stays) in beneath.take_while(|(it, _)| it.path.starts_with(&prefix))
    {
        let may_go = file.is_none() && !stays && !is_standard_directory(path);
        match find(cx, path) {
            Some(id) if may_go && is_as_in_base(cx, id, path.as_bytes()) => {
                leaving.insert(path.as_bytes());
                folders.extend(cx.kernel.fs.tree.inodes[id].is_directory().then_some((path, id)));
            }
            None if *existed => deleted = Some(path.as_bytes().to_vec()),
            _ => {}
        }
    }
    let mut obstacle = stays[index].then(|| path.as_bytes().to_vec());
    for (path, id) in folders {
        cx.kernel.fs.tree.complete(cx.host.base(), id)?;
        let mut paths = cx.kernel.fs.tree.entries_from(id, 0).map(|(_, it)| join(path.as_bytes(), &it.name));
        obstacle = obstacle.or_else(|| paths.find(|it| !leaving.contains(&it[..])));
    }
    Ok(match obstacle {
        Some(_) => obstacle.filter(|_| !leaving.is_empty()),
        None => deleted.filter(|_| matches!(file.content, Content::Symlink { .. })),
    })
}
