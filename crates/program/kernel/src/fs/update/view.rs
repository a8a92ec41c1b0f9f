//! Where paths lead, before an update or after it, without making it.

use std::collections::BTreeMap;
use std::ops::Bound::Excluded;

use abi::Errno;
use model::path_text;
use operations::{Content, File, FileUpdate};

use super::files::{Bytes, Files};
use super::folders_above;
use crate::Backing;
use crate::call::require;
use crate::fs::tree::join;
use crate::fs::walk::MAX_LINKS;
use crate::fs::{InodeId, Kind};

/// What lies over the tree, by path. The default is nothing.
#[derive(Default)]
pub(super) struct View<'a>(BTreeMap<Vec<u8>, Option<&'a File>>);

pub(super) enum Entry {
    Present(InodeId),
    Brought(File),
    /// A folder that is made only for what is brought beneath it.
    Implied,
}

impl Entry {
    pub fn is_folder(&self, files: &Files) -> bool {
        match self {
            Self::Present(id) => files.is_folder(*id),
            Self::Brought(file) => file.content == Content::Directory,
            Self::Implied => true,
        }
    }

    /// Fails unless it is a regular file.
    pub fn bytes(&self, files: &mut Files) -> Result<Bytes, Errno> {
        match self {
            Self::Present(id) => files.bytes(*id),
            &Self::Brought(File { content: Content::File { hash, size }, .. }) => {
                Ok(Bytes { backing: Some(Backing::Blob(hash)), size })
            }
            _ => Err(Errno::EACCES),
        }
    }

    fn target(&self, files: &Files) -> Option<Vec<u8>> {
        match self {
            Self::Present(id) => match files.kind(*id) {
                Kind::Symlink(target) => Some(target.clone()),
                _ => None,
            },
            Self::Brought(File { content: Content::Symlink { target }, .. }) => {
                Some(path_text::to_bytes(target))
            }
            _ => None,
        }
    }
}

impl<'a> View<'a> {
    pub fn after(FileUpdate { changes, rules, .. }: &'a FileUpdate) -> Self {
        let made = changes.iter().filter(|change| !rules.keeps(&change.path));
        Self(made.map(|change| (path_text::to_bytes(&change.path), change.file.as_ref())).collect())
    }

    /// What is put at a path, if anything is.
    pub fn brought(&self, path: &[u8]) -> Option<&'a File> {
        *self.0.get(path)?
    }

    pub fn changes_beneath(&self, folder: &[u8]) -> impl Iterator<Item = Option<&'a File>> {
        // The second follows the first in ASCII.
        let [from, to] = [b"/", b"0"].map(|end| [folder, end].concat());
        self.0.range::<[u8], _>((Excluded(&from[..]), Excluded(&to[..]))).map(|(_, file)| *file)
    }

    /// It follows no link.
    pub fn entry(&self, files: &mut Files, path: &[u8]) -> Option<Entry> {
        match self.0.get(path) {
            Some(Some(file)) => Some(Entry::Brought(files.with_own_rights(path, file))),
            // A folder stays for the sake of the program's files in it.
            Some(None) => files.find(path).filter(|id| files.is_folder(*id)).map(Entry::Present),
            None => files
                .find(path)
                .map(Entry::Present)
                .or_else(|| self.changes_beneath(path).any(|file| file.is_some()).then_some(Entry::Implied)),
        }
    }

    /// What an absolute path leads to, and the path of that which has no link in it.
    pub fn resolve(&self, files: &mut Files, path: &[u8]) -> Result<(Vec<u8>, Entry), Errno> {
        let reversed = |path: &[u8]| Vec::from_iter(path.rsplit(|byte| *byte == b'/').map(<[u8]>::to_vec));
        let (mut remaining, mut folder, mut links) = (reversed(path), b"/".to_vec(), 0);
        while let Some(name) = remaining.pop() {
            let next = match &name[..] {
                b"" | b"." => continue,
                b".." => folders_above(&folder).next().unwrap_or(b"/").to_vec(),
                _ => join(&folder, &name),
            };
            let entry = self.entry(files, &next).ok_or(Errno::ENOENT)?;
            if let Some(target) = entry.target(files) {
                links += 1;
                require(links <= MAX_LINKS, Errno::ELOOP)?;
                if target.starts_with(b"/") {
                    folder.truncate(1);
                }
                remaining.extend(reversed(&target));
            } else if entry.is_folder(files) {
                folder = next;
            } else {
                return require(remaining.is_empty(), Errno::ENOTDIR).map(|()| (next, entry));
            }
        }
        let entry = self.entry(files, &folder).ok_or(Errno::ENOENT)?;
        Ok((folder, entry))
    }
}
