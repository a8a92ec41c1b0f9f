//! Where each `--keep` leads. An operator names data as the program does, maybe through links, and changes have no link
//! in their paths.

use std::collections::BTreeSet;

use model::{FileRule, FileRules, path_text};

use super::files::Files;
use super::neighbours::is_code;
use super::view::View;
use super::written::{find_in_folders, known_in};
use super::{folders_above, lies_in, shown};
use crate::fs::tree::join;
use crate::fs::{BaseKind, Kind};

/// Keeps what each kept path leads to as well, unless that very path is to be overwritten.
pub(super) fn keep_behind_links(files: &mut Files, rules: &mut FileRules) {
    let ends = linked_keeps(files, rules).into_iter().map(|(_, end)| path_text::from_bytes(&end));
    let ends = Vec::from_iter(ends.filter(|end| !rules.overwrites_by_name(end)));
    rules.named.keep.extend(ends);
}

/// Each kept path that has a link in it, and where it leads.
pub(super) fn linked_keeps(files: &mut Files, rules: &FileRules) -> Vec<(Vec<u8>, Vec<u8>)> {
    let kept = rules.named.keep.iter().map(|it| path_text::to_bytes(it));
    let with_ends = kept.map(|path| (end_of(files, &View::default(), &path), path));
    with_ends.filter(|(end, path)| end != path).map(|(end, path)| (path, end)).collect()
}

/// Follows the links in as much of a path as exists.
pub(super) fn end_of(files: &mut Files, view: &View, path: &[u8]) -> Vec<u8> {
    let mut parts = [path].into_iter().chain(folders_above(path)).filter(|it| *it != b"/");
    let found = parts.find_map(|part| Some((view.resolve(files, part).ok()?.0, &path[part.len()..])));
    match found {
        Some((end, rest)) if end != b"/" || rest.is_empty() => [&end, rest].concat(),
        Some((_, rest)) => rest.to_vec(),
        None => path.to_vec(),
    }
}

/// The links beneath kept paths that lead out of them, each with its end. That may be tables or code, so it is neither
/// kept nor changed until the operator has said which.
#[derive(Default)]
pub(super) struct KeptLinks {
    pub found: Vec<(Vec<u8>, Vec<u8>)>,
    /// There are more than [`MOST_LINKS`], so one may lead anywhere.
    are_too_many: bool,
}

/// The program stands still while they are followed, at about 60 µs each.
const MOST_LINKS: usize = 5000;

impl KeptLinks {
    pub fn find(files: &mut Files, rules: &FileRules) -> Self {
        let (mut found, mut ends) = (Vec::new(), BTreeSet::new());
        let mut remaining = Vec::from_iter(rules.named.keep.iter().map(|it| path_text::to_bytes(it)));
        let mut followed = 0;
        while let Some(top) = remaining.pop() {
            for link in links_beneath(files, &top) {
                followed += 1;
                if followed > MOST_LINKS {
                    return Self { found, are_too_many: true };
                }
                let end = end_of(files, &View::default(), &link);
                let is_known = ends.contains(&end);
                let is_settled =
                    rules.keeps(&path_text::from_bytes(&end)) || is_released_within(rules, &end, &end);
                if !(is_known || is_settled || is_released_within(rules, &link, &top) || is_code(files, &end))
                {
                    remaining.extend((!lies_in(&link, &end)).then(|| end.clone()));
                    ends.insert(end.clone());
                    found.push((link, end));
                }
            }
        }
        Self { found, are_too_many: false }
    }

    /// To a change of this path.
    pub fn objection(&self, rules: &FileRules, path: &[u8]) -> Option<String> {
        if self.are_too_many && !is_released_within(rules, path, b"/") {
            return Some(format!(
                "one of over {MOST_LINKS} kept links may lead there: --release it if none does"
            ));
        }
        let (link, end) =
            self.found.iter().find(|(_, end)| lies_in(path, end) && !is_released_within(rules, path, end))?;
        let [link, end] = [link, end].map(|it| shown(it));
        Some(format!(
            "the kept link {link} leads there: --keep {end} if that is data, and --release it if not"
        ))
    }
}

/// Whether the `--release` that decides on a path names `top`, or something beneath that.
fn is_released_within(rules: &FileRules, path: &[u8], top: &[u8]) -> bool {
    matches!(rules.of(&path_text::from_bytes(path)), Some(FileRule::Release(it)) if lies_in(&path_text::to_bytes(it), top))
}

/// This brings no name beneath `top` into the tree.
fn links_beneath(files: &mut Files, top: &[u8]) -> Vec<Vec<u8>> {
    let Some(id) = files.find(top).filter(|id| files.is_folder(*id)) else { return Vec::new() };
    let (mut links, mut unread) = (Vec::new(), Vec::new());
    find_in_folders(files, top, id, |files, folder, id| -> Option<()> {
        let known = known_in(files, folder, id).into_iter();
        links.extend(known.filter(|(_, id)| matches!(files.kind(*id), Kind::Symlink(_))).map(|it| it.0));
        if let Kind::Directory { origin: Some(origin) } = files.kind(id) {
            unread.push((folder.to_vec(), origin.clone(), Some(id)));
        }
        None
    });
    while let Some((folder, origin, id)) = unread.pop() {
        for (name, entry) in files.source.base().list(&origin).unwrap_or_default() {
            match entry.kind {
                _ if id.is_some_and(|id| files.fs.tree.known_child(id, &name).is_some()) => {}
                BaseKind::Symlink { .. } => links.push(join(&folder, &name)),
                BaseKind::Directory => unread.push((join(&folder, &name), join(&origin, &name), None)),
                _ => {}
            }
        }
    }
    links
}
