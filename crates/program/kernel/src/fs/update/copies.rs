//! What speaks against a `cp` into a service.
//!
//! The operator has named what is to be replaced, so it is refused only for what it would do beside that.

use std::collections::{BTreeSet, VecDeque};

use model::{FileRule, FileRules, path_text};
use operations::Content;

use super::files::Files;
use super::kept::{KeptLinks, keep_behind_links};
use super::neighbours::is_code;
use super::shown;
use super::view::{Entry, View};
use super::written::{PYTHONS_CACHE, is_pythons_cache};
use crate::call::Call;
use crate::dump::LAST_CORE;
use crate::fs::open::is_being_written;
use crate::fs::tree::Tree;
use crate::fs::{InodeId, Kind};

/// How many are looked at in one folder and beneath it. Clients wait meanwhile.
const MOST_NAMES: usize = 30_000;
/// Among so many written files a refusal looks for the nearest, to name it.
const MOST_COMPARED: usize = 100;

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
            matches!(by, Content::File { .. }) || may_hold_written(&files.fs.tree, &end)
        } else {
            files.fs.tree.inodes[id].has_own_bytes()
        };
        is_needed
            .then(|| (&path[..], format!("is a link to {}, which may hold the program's data", shown(&end))))
    })
}

/// A file that would change, and is neither code nor the release's, while a written one stays. Nothing tells where the
/// log of a table is, so that may be anywhere.
fn part_of_a_whole<'a>(
    files: &mut Files,
    replaced: &'a [Replaced],
    rules: &FileRules,
) -> Option<(&'a [u8], String)> {
    let changed = Vec::from_iter(replaced.iter().filter(|it| !files.holds(it.id, it.by)));
    if changed.is_empty() {
        return None;
    }
    let left = written_beside(files, &replaced.iter().map(|it| it.id).collect());
    left.first()?;
    let links = KeptLinks::find(files, rules);
    changed.into_iter().find_map(|Replaced { path, id, by }| {
        let is_written = files.fs.tree.inodes[*id].has_own_bytes();
        let is_released = matches!(rules.of(&path_text::from_bytes(path)), Some(FileRule::Release(_)));
        // The look for code pins it, so only then are its contents known.
        if is_released && !is_written && links.objection(rules, path).is_none()
            || is_code(files, path)
            || files.holds(*id, by)
        {
            return None;
        }
        let nearest =
            left.iter().max_by_key(|other| other.iter().zip(path).take_while(|(a, b)| a == b).count())?;
        let advice = if is_written {
            ""
        } else {
            ". If it is no data, say so once with `understudy update --release`"
        };
        let cause = format!(
            "may belong with {}, which the program has written and the copy would leave{advice}",
            shown(nearest)
        );
        Some((&path[..], cause))
    })
}

/// Some of the written files that would stay.
fn written_beside(files: &mut Files, going: &BTreeSet<InodeId>) -> Vec<Vec<u8>> {
    let tree = &files.fs.tree;
    let staying = tree
        .inodes
        .keys_where(|it| it.has_own_bytes() && it.links > 0)
        .into_iter()
        .filter(|id| !going.contains(id));
    let paths = staying.map(|id| (id, tree.path(id, InodeId::ROOT)));
    let paths = paths.filter(|(_, path)| !is_pythons_cache(path) && path != LAST_CORE.as_bytes());
    let paths = Vec::from_iter(paths.take(MOST_COMPARED));
    paths.into_iter().filter(|(id, path)| files.is_own(*id, path)).map(|(_, path)| path).collect()
}

/// Whether a folder may have a written file, at any depth.
fn may_hold_written(tree: &Tree, top: &[u8]) -> bool {
    let (mut remaining, mut names) = (VecDeque::from_iter(tree.known(top)), 0);
    while let Some(folder) = remaining.pop_front() {
        for (_, entry) in tree.entries_from(folder, 0).filter(|(_, entry)| entry.name != PYTHONS_CACHE) {
            let inode = &tree.inodes[entry.inode];
            names += 1;
            if inode.has_own_bytes() || names > MOST_NAMES {
                return true;
            }
            remaining.extend(inode.is_directory().then_some(entry.inode));
        }
    }
    false
}
