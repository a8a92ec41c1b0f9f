//! The one rule of updates: once the program has written a file, only paths that the operator has named change.
//!
//! The files of a database make sense only together, and nothing tells them from pages or settings. So the operator
//! says what is the release's, and a folder that is may hold no written file but those that are kept.

use std::collections::{BTreeMap, BTreeSet};

use model::{FileRule, path_text};
use operations::{
    Change, Content, File, FileUpdate, RELEASE_HOLDS, TAKES_KEEP, TAKES_RELEASE, WAS_WRITTEN,
    WOULD_BE_DELETED,
};

use super::files::Files;
use super::kept::{KeptLinks, end_of, linked_keeps};
use super::proposals::data_in;
use super::view::{Entry, View};
use super::written::{Written, find_in_folders, is_pythons_cache, own_file_beneath, written_in};
use super::{folders_above, lies_in, shown};
use crate::dump::LAST_CORE;
use crate::fs::{InodeId, Kind};

/// What a change would do to the program's files. The gravest comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Harm {
    /// They would go only to make way for something else. Nothing allows that.
    Displaces,
    /// Its path has one. Only that very path allows it, so that no word on a folder reaches a file which was
    /// written after the refusal, or which that had no room to name.
    Replaces,
    /// They would no longer be found as the program left them. `--overwrite` allows that, and `--release` doesn't.
    Hides,
}

/// One update, and where the program has written.
pub(super) struct Rule<'a> {
    update: &'a FileUpdate,
    /// The first such file that was found, even if it is kept.
    written: Option<Vec<u8>>,
    /// One for each `--keep` that would be needed to cover all, by that option's path.
    unkept: BTreeMap<Vec<u8>, Vec<u8>>,
    /// One of those for each folder that has any, at whatever depth.
    holding: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl<'a> Rule<'a> {
    pub fn new(files: &mut Files, update: &'a FileUpdate) -> Self {
        let mut rule = Self { update, written: None, unkept: BTreeMap::new(), holding: BTreeMap::new() };
        find_in_folders(files, b"/", InodeId::ROOT, |files, folder, id| -> Option<()> {
            written_in(files, folder, id).into_iter().for_each(|path| rule.note_written(folder, path));
            None
        });
        rule
    }

    fn note_written(&mut self, folder: &[u8], path: Vec<u8>) {
        // That one is the kernel's.
        if path == LAST_CORE.as_bytes() {
            return;
        }
        self.written.get_or_insert_with(|| path.clone());
        let (FileUpdate { changes, rules, .. }, text) = (self.update, &path_text::from_bytes(&path));
        let is_changed = || changes.binary_search_by(|it| it.path.cmp(text)).is_ok();
        if rules.keeps(text) || rules.overwrites_by_name(text) && is_changed() {
            return;
        }
        if !self.holding.contains_key(folder) {
            self.holding.extend(folders_above(&path).map(|it| (it.to_vec(), path.clone())));
        }
        // What lies beside it is likely to belong with it, and its successor may have another name.
        let is_top =
            [&path_text::from_bytes(folder), text].iter().any(|it| rules.named.release.contains(*it));
        self.unkept.entry(if is_top { path.clone() } else { folder.to_vec() }).or_insert(path);
    }

    /// Whether a path that the program has not touched may change.
    pub fn allows(&self, path: &str) -> bool {
        match self.update.rules.of(path) {
            None => self.written.is_none(),
            Some(FileRule::Release(top)) => !self.holding.contains_key(&path_text::to_bytes(top)),
            Some(FileRule::Overwrite) => true,
            Some(FileRule::Keep) => false,
        }
    }

    /// A line for each change that may not be made.
    pub fn objections(&self, files: &mut Files) -> Vec<String> {
        let (update, deleted) = (self.update, files.fs.whiteouts.values().cloned().collect());
        let (after, mut diverted) = (View::after(update), linked_keeps(files, &update.rules));
        // A file that is named by its own path, as a secret is, needs no look through all that is kept.
        let is_named = |it: &Change| {
            update.rules.of(&it.path) == Some(FileRule::Release(&it.path))
                && matches!(it.file, Some(File { content: Content::File { .. }, .. }))
        };
        let links = match update.changes.iter().all(is_named) {
            true => KeptLinks::default(),
            false => KeptLinks::find(files, &update.rules),
        };
        diverted.extend(links.found.iter().cloned());
        diverted.retain(|(path, end)| end_of(files, &after, path) != *end);
        let mut judge = Judge { files, written: Written::default(), after, deleted, diverted, links };
        let (mut harms, mut unnamed) = (Vec::new(), Vec::new());
        for change in &update.changes {
            match judge.judge(update, change) {
                Finding::Harmful(harm, cause) => harms.push((harm, line(change.path.as_bytes(), &cause))),
                Finding::Plain if !self.allows(&change.path) => unnamed.push(change.path.as_str()),
                Finding::Plain | Finding::Free => {}
            }
        }
        harms.sort_by_key(|(harm, _)| *harm);
        harms.into_iter().map(|(_, line)| line).chain(self.ask_for_names(files, &unnamed)).collect()
    }

    /// Each option that is needed comes before the lines that only repeat one, which may be cut off.
    fn ask_for_names(&self, files: &mut Files, paths: &[&str]) -> Vec<String> {
        let (mut groups, mut tops, mut rest) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new(), Vec::new());
        for text in paths {
            let path = path_text::to_bytes(text);
            if let Some(FileRule::Release(top)) = self.update.rules.of(text) {
                let top = path_text::to_bytes(top);
                let cause =
                    format!("{RELEASE_HOLDS}{}, which the program has changed", shown(&self.holding[&top]));
                rest.push(line(text.as_bytes(), &cause));
                tops.insert(top);
            } else {
                let is_clear = |it: &&[u8]| *it != b"/" && !self.holding.contains_key(*it);
                let widest = folders_above(&path).take_while(is_clear).last().unwrap_or(&path).to_vec();
                groups.entry(widest).or_default().push(path);
            }
        }
        let mut first = Vec::new();
        for (kept, own) in &self.unkept {
            let mut above = folders_above(kept);
            if above
                .find(|it| tops.contains(*it) || self.unkept.contains_key(*it))
                .is_some_and(|it| tops.contains(it))
            {
                first.extend(data_in(files, self.update, kept).iter().map(|part| {
                    let (path, cause) = match lies_in(own, part) {
                        true => (own, "the program has changed it within a release".to_owned()),
                        false => (part, format!("it is no code, and may belong with {}", shown(own))),
                    };
                    line(path, &format!("{cause}{TAKES_KEEP}{}", shown(part)))
                }));
            }
        }
        if let Some(written) = self.written.as_ref().filter(|_| !groups.is_empty()) {
            first.push(format!(
                "the program has changed {}, so only paths that are named may change",
                shown(written)
            ));
        }
        for paths in groups.values() {
            let covers_all = |top: &&[u8]| paths.iter().all(|it| lies_in(it, top));
            let top = [&paths[0][..]].into_iter().chain(folders_above(&paths[0])).find(covers_all);
            let cause = format!("it would change{TAKES_RELEASE}{}", shown(top.unwrap_or_default()));
            first.push(line(&paths[0], &cause));
            rest.extend(paths[1..].iter().map(|path| line(path, &cause)));
        }
        first.into_iter().chain(rest).collect()
    }
}

fn line(path: &[u8], cause: &str) -> String {
    format!("{}: {cause}", shown(path))
}

enum Finding {
    /// It changes no contents.
    Free,
    /// It touches nothing of the program's, but what it brings may not fit that.
    Plain,
    Harmful(Harm, String),
}

struct Judge<'a, 'f> {
    files: &'a mut Files<'f>,
    written: Written,
    after: View<'a>,
    /// What the program deleted from an earlier base.
    deleted: BTreeSet<String>,
    /// The kept paths that would lead elsewhere, and where they lead now.
    diverted: Vec<(Vec<u8>, Vec<u8>)>,
    links: KeptLinks,
}

impl Judge<'_, '_> {
    fn judge(&mut self, FileUpdate { rules, of_system, .. }: &FileUpdate, change: &Change) -> Finding {
        let (path, new) = (&path_text::to_bytes(&change.path)[..], change.file.as_ref());
        if rules.keeps(&change.path) {
            return self
                .objection_to_keeping(path)
                .map_or(Finding::Free, |it| Finding::Harmful(Harm::Displaces, it));
        }
        let (present, content) = (self.files.find(path), new.map(|it| &it.content));
        if new.is_some_and(|new| self.leaves_contents(path, present, new)) {
            return Finding::Free;
        } else if let Some(cause) = content.and_then(|new| self.displaced(path, present, new)) {
            return Finding::Harmful(Harm::Displaces, format!("{cause}{WOULD_BE_DELETED}"));
        } else if is_pythons_cache(path) || rules.overwrites_by_name(&change.path) {
            return Finding::Free;
        } else if present.is_some_and(|id| self.files.is_own(id, path)) {
            return Finding::Harmful(Harm::Replaces, WAS_WRITTEN.to_owned());
        } else if rules.of(&change.path) == Some(FileRule::Overwrite) || present.is_none() && new.is_none() {
            return Finding::Free;
        } else if let Some(cause) = self.conflict(change, path, present) {
            return Finding::Harmful(Harm::Hides, cause);
        }
        let is_only_folder = present.is_none_or(|id| self.files.is_folder(id))
            && content.is_none_or(|it| *it == Content::Directory);
        // A folder comes and goes with its files, which are judged by themselves. Machines differ in their empty ones.
        let is_free = is_only_folder
            && (self.after.changes_beneath(path).next().is_some() || of_system.contains(&change.path));
        if is_free {
            return Finding::Free;
        }
        self.links.objection(rules, path).map_or(Finding::Plain, |it| Finding::Harmful(Harm::Hides, it))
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

    /// What the program has done that the change would take back, or put out of its reach.
    fn conflict(&mut self, change: &Change, path: &[u8], present: Option<InodeId>) -> Option<String> {
        match present {
            None if change.existed || self.deleted.contains(&change.path) => {
                Some("the program has deleted or moved it".into())
            }
            None => Some(format!("{} is in its way", shown(self.obstacle(path)?.0))),
            Some(id) => {
                if let Some(kept) = self.diverted_by(path, id) {
                    return Some(format!("it leads to {}, which is kept", shown(&kept)));
                }
                let own = self.hidden(path, id, change.file.as_ref().map(|file| &file.content))?;
                Some(format!("it leads to {}, which the program has changed", shown(&own)))
            }
        }
    }

    /// A kept path that goes through this link, and would no longer lead to the same files.
    fn diverted_by(&mut self, path: &[u8], id: InodeId) -> Option<Vec<u8>> {
        if self.diverted.is_empty() || !matches!(self.files.kind(id), Kind::Symlink(_)) {
            return None;
        }
        let target = end_of(self.files, &View::default(), path);
        let found = self.diverted.iter().find(|(kept, end)| lies_in(kept, path) || lies_in(end, &target));
        found.map(|(kept, _)| kept.clone())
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
