//! What speaks against a `cp` into a service.
//!
//! The operator has named what is to be replaced, so it is refused only for what it would do beside that.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use model::{FileRule, FileRules, path_text};
use operations::Content;

use super::files::Files;
use super::kept::keep_behind_links;
use super::neighbours::{is_code, may_be_one_programs};
use super::view::{Entry, View};
use super::written::PYTHONS_CACHE;
use super::{folders_above, shown};
use crate::call::Call;
use crate::fs::open::is_being_written;
use crate::fs::tree::Tree;
use crate::fs::{InodeId, Kind};

/// How many are looked at in one folder and beneath it. Clients wait meanwhile.
const MOST_NAMES: usize = 30_000;

/// A file that a copy would take the place of.
pub(in crate::fs) struct Replaced<'a> {
    pub path: Vec<u8>,
    pub id: InodeId,
    pub by: &'a Content,
}

pub(in crate::fs) fn check_copy(
    cx: &mut Call,
    replaced: &[Replaced],
    rules: &FileRules,
) -> Result<(), String> {
    let refusal = |path: &[u8], cause: &str| {
        Err(format!(
            "nothing is copied, since {} {cause}. With --overwrite, each file that the copy has is replaced all the \
             same, with whatever the program has written to it",
            shown(path)
        ))
    };
    if let Some(Replaced { path, .. }) = replaced.iter().find(|it| is_being_written(cx.kernel, it.id)) {
        return refusal(path, "is open for writing, and later writes would be lost: stop the service first");
    }
    let rules = &mut rules.clone();
    Files::of(cx, |files| keep_behind_links(files, rules));
    Files::of(cx, |files| link_to_data(files, replaced).or_else(|| part_of_a_whole(files, replaced, rules)))
        .map_or(Ok(()), |(path, cause)| refusal(path, &cause))
}

/// A link that would no longer lead to what the program has written, or to the folder in which it may.
fn link_to_data<'a>(files: &mut Files, replaced: &'a [Replaced]) -> Option<(&'a [u8], String)> {
    replaced.iter().find_map(|Replaced { path, id, by }| {
        if !matches!(files.kind(*id), Kind::Symlink(_)) || files.holds(*id, by) {
            return None;
        }
        let Ok((end, Entry::Present(id))) = View::default().resolve(files, path) else { return None };
        let is_needed = if files.is_folder(id) {
            matches!(by, Content::File { .. }) || left_in(&files.fs.tree, &end, &BTreeSet::new()).is_some()
        } else {
            files.fs.tree.inodes[id].has_own_bytes()
        };
        is_needed
            .then(|| (&path[..], format!("is a link to {}, which may hold the program's data", shown(&end))))
    })
}

/// A file that would change, and is neither code nor the release's, while a written one stays in a folder above it.
fn part_of_a_whole<'a>(
    files: &mut Files,
    replaced: &'a [Replaced],
    rules: &FileRules,
) -> Option<(&'a [u8], String)> {
    let (going, mut left) = (BTreeSet::from_iter(replaced.iter().map(|it| it.id)), BTreeMap::new());
    let written = replaced.iter().filter(|it| files.fs.tree.inodes[it.id].has_own_bytes());
    let with_written = BTreeSet::from_iter(written.flat_map(|it| folders_above(&it.path)));
    replaced.iter().find_map(|Replaced { path, id, by }| {
        let is_released = matches!(rules.of(&path_text::from_bytes(path)), Some(FileRule::Release(_)));
        if files.holds(*id, by) || is_released && !files.fs.tree.inodes[*id].has_own_bytes() {
            return None;
        }
        // A copy that brings a folder's written files too is whole, whatever is written further up.
        let top = folders_above(path).find(|it| with_written.contains(it)).unwrap_or_default();
        let folders = folders_above(path).filter(|it| it.len() >= top.len() && may_be_one_programs(it));
        let cause = folders.into_iter().find_map(|folder| {
            left.entry(folder).or_insert_with(|| left_in(&files.fs.tree, folder, &going)).clone()
        })?;
        // That pins it, so only then are its contents known.
        let is_harmless = is_code(files, path) || files.holds(*id, by);
        (!is_harmless).then_some((&path[..], cause))
    })
}

/// Tells of a written file that would stay in a folder, or beneath it.
fn left_in(tree: &Tree, top: &[u8], going: &BTreeSet<InodeId>) -> Option<String> {
    let (mut remaining, mut names) = (VecDeque::from([tree.known(top)?]), 0);
    while let Some(folder) = remaining.pop_front() {
        for (_, entry) in tree.entries_from(folder, 0).filter(|(_, entry)| entry.name != PYTHONS_CACHE) {
            let inode = &tree.inodes[entry.inode];
            names += 1;
            if inode.has_own_bytes() && !going.contains(&entry.inode) {
                let other = shown(&tree.path(entry.inode, InodeId::ROOT));
                return Some(format!(
                    "may belong with {other}, which the program has written and the copy would leave"
                ));
            } else if names > MOST_NAMES {
                return Some(format!(
                    "may be a part of the program's data: {} has too many files to tell",
                    shown(top)
                ));
            }
            remaining.extend(inode.is_directory().then_some(entry.inode));
        }
    }
    None
}
