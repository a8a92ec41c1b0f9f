//! The one rule of updates: in a folder where the program has written, only executables and libraries change
//! freely. Any other change there, or to a link that leads there, takes the operator's word.
//!
//! The files of a database make sense only together, and no name tells which they are. So data that the program has
//! read is held to the same rule if it has written anywhere at all.

use model::{Override, path_text};
use operations::{Change, Content, File, FileUpdate, WAS_READ, WAS_WRITTEN, WOULD_BE_DELETED};

use super::files::Files;
use super::sorts::{is_code, is_named_as_settings, may_be_table};
use super::view::{Entry, View};
use super::written::{Written, is_pythons_cache, own_file_beneath};
use super::{abridged, folders_above, shown};
use crate::fs::{InodeId, Kind};

/// What a change would do to the program's files. The gravest comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Harm {
    /// They would go only to make way for something else. Nothing allows that.
    Displaces,
    /// Its path has one. Only that very path allows it, so that no word on a folder reaches a file which was
    /// written after the refusal, or which that had no room to name.
    Replaces,
    /// They would stay, and might no longer be found, or fit the others.
    Mixes,
}

/// A line for each change that may not be made.
pub(super) fn objections(files: &mut Files, written: &mut Written, update: &FileUpdate) -> Vec<String> {
    let deleted = files.fs.whiteouts.values().cloned().collect();
    let is_left_behind = |it: &&Change| it.file.is_none() && update.overrides.keep.contains(&it.path);
    let left_behind = update.changes.iter().filter(is_left_behind).map(|it| path_text::to_bytes(&it.path));
    let near_settings = Written::but_for(left_behind.collect());
    let but_for_logs = update.overrides.disregards_logs.then(Written::but_for_logs);
    let mut judge =
        Judge { files, written, near_settings, but_for_logs, after: View::after(update), deleted };
    let objection = |change: &Change| {
        let (harm, cause) = match update.overrides.of(&change.path) {
            Some(Override::Keep) => {
                (Harm::Displaces, judge.objection_to_keeping(&path_text::to_bytes(&change.path))?)
            }
            decision => judge.objection(update, change, decision.is_some())?,
        };
        Some((harm, format!("{}: {cause}", shown(change.path.as_bytes()))))
    };
    let mut found = Vec::from_iter(update.changes.iter().filter_map(objection));
    found.sort_by_key(|(harm, _)| *harm);
    abridged(found.into_iter().map(|(_, line)| line).collect())
}

struct Judge<'a, 'f> {
    files: &'a mut Files<'f>,
    written: &'a mut Written,
    /// The next program's settings can't be about a file that its release lacks, and that stays only by name.
    near_settings: Written,
    /// In a rollout's undo, what counts against data that was only read.
    but_for_logs: Option<Written>,
    after: View<'a>,
    /// What the program deleted from an earlier base.
    deleted: std::collections::BTreeSet<String>,
}

impl Judge<'_, '_> {
    fn objection(&mut self, update: &FileUpdate, change: &Change, may_mix: bool) -> Option<(Harm, String)> {
        let (path, new) = (&path_text::to_bytes(&change.path)[..], change.file.as_ref());
        let present = self.files.find(path);
        if new.is_some_and(|new| self.leaves_contents(path, present, new)) {
            return None;
        } else if let Some(cause) = new.and_then(|new| self.displaced(path, present, &new.content)) {
            return Some((Harm::Displaces, format!("{cause}{WOULD_BE_DELETED}")));
        } else if is_pythons_cache(path) {
            return None;
        } else if present.is_some_and(|id| self.files.is_own(id, path)) {
            let is_named = update.overrides.overwrites_by_name(&change.path);
            return (!is_named).then(|| (Harm::Replaces, WAS_WRITTEN.to_owned()));
        } else if may_mix {
            return None;
        }
        Some((Harm::Mixes, self.mixed(change, present, update.of_system.contains(&change.path))?))
    }

    /// Whether only a mode or an owner changes, or the program has made this very change.
    fn leaves_contents(&mut self, path: &[u8], present: Option<InodeId>, new: &File) -> bool {
        if !self.files.base_has(path, &new.content) {
            return present.is_some_and(|id| self.files.holds(id, &new.content));
        }
        present.is_none_or(|id| self.files.is_folder(id) || self.files.is_own(id, path))
            || matches!(self.files.source.base().entry(path), Ok(Some(old)) if old.modified == new.modified)
    }

    /// What the program has that would go, only because something of another kind needs its name.
    fn displaced(&mut self, path: &[u8], present: Option<InodeId>, new: &Content) -> Option<String> {
        let Some(id) = present else {
            let (above, id) = self.obstacle(path)?;
            return self.files.is_own(id, above).then(|| format!("in its way is {}", shown(above)));
        };
        let is_file = matches!(new, Content::File { .. });
        let what = if !self.files.is_folder(id) {
            let end = View::default().resolve(self.files, path);
            let leads_to_folder = end.is_ok_and(|(_, it)| it.is_folder(self.files));
            let is_of_other_kind = *new == Content::Directory || is_file && leads_to_folder;
            (is_of_other_kind && self.files.is_own(id, path)).then_some("a file or a link")
        } else if *new == Content::Directory {
            None
        } else if let Some(own) = own_file_beneath(self.files, path, id) {
            return Some(format!("it leads to {}", shown(&own)));
        } else {
            (is_file && self.files.kind_in_base(path).is_none()).then_some("a folder")
        };
        what.map(|what| format!("it is {what}"))
    }

    fn mixed(
        &mut self,
        Change { path: text, existed, file }: &Change,
        present: Option<InodeId>,
        is_of_system: bool,
    ) -> Option<String> {
        let (path, content) = (&path_text::to_bytes(text)[..], file.as_ref().map(|file| &file.content));
        match (present, content) {
            (None, None) => return None,
            (None, Some(_)) if *existed || self.deleted.contains(text) => {
                return Some("the program has deleted or moved it".into());
            }
            (None, Some(_)) => {
                if let Some((obstacle, _)) = self.obstacle(path) {
                    return Some(format!("{} is in its way", shown(obstacle)));
                }
            }
            (Some(id), _) => {
                if let Some(own) = self.hidden(path, id, content) {
                    return Some(format!("it leads to {}, which the program has changed", shown(&own)));
                }
            }
        }
        let written = if is_named_as_settings(path) { &mut self.near_settings } else { &mut *self.written };
        let Some(own) = written.around(self.files, path) else {
            present.filter(|id| !is_of_system && may_be_table(self.files, path, *id))?;
            let written = self.but_for_logs.as_mut().unwrap_or(self.written);
            return Some(format!("{WAS_READ}{}", shown(&written.possible_log_of(self.files, path)?)));
        };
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

    /// A file or link where a path needs a folder, unless the update has its own change for that. Another mode or owner
    /// for a folder that is gone is no such change, since it is never made.
    fn obstacle<'p>(&mut self, path: &'p [u8]) -> Option<(&'p [u8], InodeId)> {
        folders_above(path).find_map(|folder| {
            let id = self.files.find(folder).filter(|id| !self.files.is_folder(*id))?;
            let stays = self.after.brought(folder).is_none_or(|it| self.files.base_has(folder, &it.content));
            stays.then_some((folder, id))
        })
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
                } else {
                    self.written.at_end_of_link(self.files, &end, id)
                }
            }
            _ => None,
        }
    }
}
