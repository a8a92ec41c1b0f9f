//! The one rule of updates: in a folder where the program has written, only executables and libraries change
//! freely. Any other change there, or to a link that leads there, takes the operator's word.
//!
//! The files of a database make sense only together, and no name tells which they are.

use model::{Override, path_text};
use operations::{Change, Content, FileUpdate};

use super::files::Files;
use super::view::{Entry, View};
use super::written::Written;
use super::{abridged, folders_above, shown};
use crate::fs::{InodeId, Kind};

/// Of code that does not begin as an executable does. A mode says nothing: many a copy makes every file executable.
const LIBRARIES: [&str; 18] = [
    "beam", "cjs", "class", "dll", "ear", "jar", "js", "jsa", "lua", "mjs", "php", "pl", "pm", "py", "pyc",
    "rb", "sh", "war",
];

pub(super) fn is_named_as_library(path: &[u8]) -> bool {
    path.rsplit(|byte| *byte == b'.').next().is_some_and(|end| LIBRARIES.map(str::as_bytes).contains(&end))
}

/// A line for each change that may not be made.
pub(super) fn objections(files: &mut Files, written: &mut Written, update: &FileUpdate) -> Vec<String> {
    let deleted = files.fs.whiteouts.values().cloned().collect();
    let mut judge = Judge { files, written, after: View::after(update), deleted };
    let objection = |change: &Change| {
        let cause = match update.overrides.of(&change.path) {
            None => judge.objection(change, update.of_system.contains(&change.path))?,
            Some(Override::Keep) => judge.objection_to_keeping(&path_text::to_bytes(&change.path))?,
            Some(Override::Overwrite) => return None,
        };
        Some(format!("{}: {cause}", shown(change.path.as_bytes())))
    };
    abridged(update.changes.iter().filter_map(objection).collect())
}

struct Judge<'a, 'f> {
    files: &'a mut Files<'f>,
    written: &'a mut Written,
    after: View<'a>,
    /// What the program deleted from an earlier base.
    deleted: std::collections::BTreeSet<String>,
}

impl Judge<'_, '_> {
    fn objection(
        &mut self,
        Change { path: text, existed, file }: &Change,
        is_of_system: bool,
    ) -> Option<String> {
        let (path, content) = (&path_text::to_bytes(text)[..], file.as_ref().map(|file| &file.content));
        let present = self.files.find(path);
        match (present, content) {
            (None, None) => return None,
            (None, Some(_)) if *existed || self.deleted.contains(text) => {
                return Some("the program has deleted or moved it".into());
            }
            (None, Some(_)) => {
                if let Some(obstacle) = folders_above(path).find(|folder| self.is_in_the_way(folder)) {
                    return Some(format!("{} is in its way", shown(obstacle)));
                }
            }
            // The program has made this very change.
            (Some(id), Some(new)) if self.files.holds(id, new) && !self.files.base_has(path, new) => {
                return None;
            }
            (Some(id), _) if self.files.is_own(id, path) => return Some("the program has written it".into()),
            (Some(id), _) => {
                if let Some(own) = self.hidden(path, id, content) {
                    return Some(format!("it leads to {}, which the program has changed", shown(&own)));
                }
            }
        }
        let own = self.written.around(self.files, path)?;
        let is_free = match (present, content) {
            // Machines differ in their empty folders, under `/run` above all.
            _ if is_of_system
                && present.is_none_or(|id| self.files.is_folder(id))
                && content.is_none_or(|it| *it == Content::Directory) =>
            {
                true
            }
            // A folder comes and goes with its files, which are judged by themselves.
            (None, Some(Content::Directory)) => self.after.changes_beneath(path).next().is_some(),
            (Some(id), None) if self.files.is_folder(id) => self.after.changes_beneath(path).next().is_some(),
            _ => {
                (present.is_none() || is_code(self.files, &View::default(), path))
                    && (content.is_none() || is_code(self.files, &self.after, path))
            }
        };
        (!is_free).then(|| format!("it shares a folder with {}, which the program has changed", shown(&own)))
    }

    fn objection_to_keeping(&mut self, path: &[u8]) -> Option<String> {
        self.files.find(path)?;
        let is_replaced =
            |it: &&[u8]| self.after.brought(it).is_some_and(|it| it.content != Content::Directory);
        folders_above(path)
            .find(is_replaced)
            .map(|it| format!("it can be kept only with all of {}", shown(it)))
    }

    fn is_in_the_way(&mut self, folder: &[u8]) -> bool {
        self.after.brought(folder).is_none()
            && self.files.find(folder).is_some_and(|id| !self.files.is_folder(id))
    }

    /// Something of the program's that this link or folder would no longer lead to.
    fn hidden(&mut self, path: &[u8], id: InodeId, new: Option<&Content>) -> Option<Vec<u8>> {
        match (self.files.kind(id), new) {
            // It stays for as long as anything is in it.
            (Kind::Directory { .. }, None | Some(Content::Directory)) => None,
            (Kind::Directory { .. }, _) => self.written.beneath(self.files, path, id),
            (Kind::Symlink(_), _) => {
                let Ok((end, Entry::Present(id))) = View::default().resolve(self.files, path) else {
                    return None;
                };
                if self.after.resolve(self.files, path).is_ok_and(|(new_end, _)| new_end == end) {
                    None
                } else if self.files.is_folder(id) {
                    let inside = [&end[..], b"/."].concat();
                    self.written
                        .behind(self.files, &end, id)
                        .or_else(|| self.written.around(self.files, &inside))
                } else if self.files.is_own(id, &end) {
                    Some(end)
                } else if self.files.bytes(id).is_ok() && !is_code(self.files, &View::default(), &end) {
                    self.written.around(self.files, &end)
                } else {
                    None
                }
            }
            _ => None,
        }
    }
}

/// Whether a path leads to an executable or a library.
fn is_code(files: &mut Files, view: &View, path: &[u8]) -> bool {
    let Ok((end, entry)) = view.resolve(files, path) else { return false };
    let Ok(bytes) = entry.bytes(files) else { return false };
    is_named_as_library(&end)
        || files.read(bytes, 0, 4).is_ok_and(|head| head == b"\x7fELF" || head.starts_with(b"#!"))
}
