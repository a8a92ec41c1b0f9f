//! What speaks against a `cp` into a service.
//!
//! The operator has named what is to be replaced, so it is refused only for what it would do beside that.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use operations::Content;

use super::files::Files;
use super::sorts::{has_code, is_code, is_named_as_library, is_named_as_settings, may_be_table};
use super::view::{Entry, View};
use super::written::{PYTHONS_CACHE, may_be_database};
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

pub(in crate::fs) fn check_copy(cx: &mut Call, replaced: &[Replaced]) -> Result<(), String> {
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
    Files::of(cx, |files| link_to_data(files, replaced).or_else(|| part_of_a_database(files, replaced)))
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

/// A file of data that would change, and why that may not fit the rest.
fn part_of_a_database<'a>(files: &mut Files, replaced: &'a [Replaced]) -> Option<(&'a [u8], String)> {
    let going = BTreeSet::from_iter(replaced.iter().map(|it| it.id));
    let (mut left, mut with_code) = (BTreeMap::new(), BTreeMap::new());
    let written = replaced.iter().filter(|it| files.fs.tree.inodes[it.id].has_own_bytes());
    let with_new_log = BTreeSet::from_iter(written.flat_map(|it| folders_above(&it.path)));
    replaced.iter().find_map(|Replaced { path, id, by }| {
        if files.holds(*id, by) || is_named_as_settings(path) || is_named_as_library(path) {
            return None;
        }
        let is_written = files.fs.tree.inodes[*id].has_own_bytes();
        let mut is_table = !is_written && may_be_table(files, path, *id);
        let mut folders = folders_above(path).enumerate().filter(|(_, folder)| may_be_database(folder));
        let cause = folders.find_map(|(depth, folder)| {
            let cause = left.entry(folder).or_insert_with(|| left_in(&files.fs.tree, folder, &going)).clone();
            // The copy replaces the tables together with all that was written nearest to them.
            is_table &= cause.is_some() || !with_new_log.contains(folder);
            let cause = cause?;
            let is_database = depth == 0 && is_written
                || is_table
                || !*with_code.entry(folder).or_insert_with(|| has_code(files, folder, MOST_NAMES));
            is_database.then_some(cause)
        })?;
        // That pins it, so only then are its contents known.
        let is_harmless = is_code(files, &View::default(), path) || files.holds(*id, by);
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
