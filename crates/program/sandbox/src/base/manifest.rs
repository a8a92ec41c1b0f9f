//! The files that a service brings with it, as a tree: its copies, and its image if it has one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use kernel::fs::{BaseEntry, BaseKind};
use model::{CopiedContent, CopiedFile};

/// As many as Linux follows.
const MAX_LINKS: usize = 40;

/// By absolute path. A directory that only leads to other entries needs none of its own.
#[derive(Default)]
pub(super) struct Manifest(BTreeMap<String, CopiedFile>);

impl Manifest {
    pub fn new(files: &[CopiedFile]) -> Self {
        let mut manifest = Self::default();
        files.iter().for_each(|file| manifest.insert(file.clone()));
        manifest
    }

    /// Much quicker than `new`, for what [`Self::into_files`] gave.
    pub fn again(files: Vec<CopiedFile>) -> Self {
        Self(files.into_iter().map(|file| (file.path.clone(), file)).collect())
    }

    pub fn into_files(self) -> Vec<CopiedFile> {
        self.0.into_values().collect()
    }

    pub fn get(&self, path: &str) -> Option<&CopiedFile> {
        self.0.get(path)
    }

    /// Puts a file in the place of whatever was there. Two directories merge.
    pub fn insert(&mut self, file: CopiedFile) {
        if file.content != CopiedContent::Directory {
            self.empty(&file.path);
        }
        self.0.insert(file.path.clone(), file);
    }

    /// Adds copies that lay over the image `old`, parents first. Where a link has taken the place of a folder with files
    /// of that image, they go where a new service would have them. Otherwise the folder would stay, without those files.
    pub fn carry_over(&mut self, copies: &[CopiedFile], old: &Manifest) {
        let is_link = |file: &&CopiedFile| matches!(file.content, CopiedContent::Symlink { .. });
        let links = self.0.values().filter(is_link).map(|link| link.path.clone());
        let links = BTreeSet::from_iter(links.filter(|path| old.has_files_beneath(path)));
        let paths = BTreeSet::from_iter(copies.iter().map(|copy| copy.path.trim_end_matches('/')));
        for copy in copies {
            let (parent, name) = copy.path.rsplit_once('/').unwrap_or_default();
            let mut above = copy.path.match_indices('/').map(|(end, _)| &copy.path[..end]);
            let moves = links.contains(&copy.path) || above.any(|folder| links.contains(folder));
            let path = match copy.content == CopiedContent::Directory && !paths.contains(parent) {
                _ if !moves => None,
                true => self.resolve(&copy.path, |_| None),
                false => self.resolve(parent, |_| None).map(|parent| join(&parent, name)),
            };
            self.insert(CopiedFile { path: path.unwrap_or_else(|| copy.path.clone()), ..copy.clone() });
        }
    }

    pub fn remove(&mut self, path: &str) {
        self.empty(path);
        self.0.remove(path);
    }

    /// Removes everything beneath a directory.
    pub fn empty(&mut self, directory: &str) {
        self.0.extract_if(beneath(directory), |_, _| true).for_each(drop);
    }

    pub fn has_files_beneath(&self, directory: &str) -> bool {
        self.0.range(beneath(directory)).next().is_some()
    }

    /// The names in a directory.
    pub fn names(&self, directory: &str) -> BTreeSet<&str> {
        let skipped = directory.trim_end_matches('/').len() + 1;
        self.0.range(beneath(directory)).filter_map(|(path, _)| path[skipped..].split('/').next()).collect()
    }

    /// The path that a name leads to inside the base, with `..` and symbolic links resolved.
    /// `link_beneath` reads the links that the manifest doesn't cover. `None` means a loop.
    pub fn resolve(&self, path: &str, link_beneath: impl Fn(&str) -> Option<String>) -> Option<String> {
        let reversed = |path: &str| path.rsplit('/').map(str::to_owned).collect::<Vec<_>>();
        let (mut remaining, mut resolved, mut links) = (reversed(path), String::new(), 0);
        while let Some(name) = remaining.pop() {
            match name.as_str() {
                "" | "." => continue,
                ".." => {
                    resolved.truncate(resolved.rfind('/').unwrap_or(0));
                    continue;
                }
                _ => {}
            }
            let next = format!("{resolved}/{name}");
            let target = match self.get(&next).map(|file| &file.content) {
                Some(CopiedContent::Symlink { target }) => Some(target.clone()),
                Some(_) => None,
                None => link_beneath(&next),
            };
            match target {
                None => resolved = next,
                Some(_) if links == MAX_LINKS => return None,
                Some(target) => {
                    links += 1;
                    if target.starts_with('/') {
                        resolved.clear();
                    }
                    remaining.extend(reversed(&target));
                }
            }
        }
        Some(if resolved.is_empty() { "/".to_owned() } else { resolved })
    }
}

pub(super) fn join(directory: &str, name: &str) -> String {
    format!("{}/{name}", directory.trim_end_matches('/'))
}

/// The range of all paths beneath a directory: `0` is the character after `/`.
fn beneath(directory: &str) -> (Bound<String>, Bound<String>) {
    let directory = directory.trim_end_matches('/');
    (Bound::Excluded(format!("{directory}/")), Bound::Excluded(format!("{directory}0")))
}

pub(super) fn describe(file: &CopiedFile) -> BaseEntry {
    let kind = match &file.content {
        CopiedContent::Directory => BaseKind::Directory,
        CopiedContent::File { size, .. } => BaseKind::File { size: *size },
        CopiedContent::Symlink { target } => BaseKind::Symlink { target: model::path_text::to_bytes(target) },
    };
    BaseEntry { kind, permissions: file.mode & 0o7777, uid: file.uid, gid: file.gid, modified: file.modified }
}
