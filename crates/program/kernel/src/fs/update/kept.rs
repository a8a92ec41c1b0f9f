//! Where each `--keep` leads. An operator names data as the program does, maybe through links, and changes have no link
//! in their paths.

use model::{FileRules, path_text};

use super::files::Files;
use super::folders_above;
use super::view::View;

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
