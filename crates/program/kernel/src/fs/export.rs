//! Reading a service's files from outside, as `understudy cp` does.

use std::collections::BTreeMap;

use abi::Errno;

use super::tree::{Tree, join};
use super::walk::MAX_LINKS;
use super::{Base, Inode, InodeId, Kind, Timestamp};
use crate::call::require;
use crate::{Backing, Kernel};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExportedFile {
    /// Relative to the path that was asked for, which itself has an empty one.
    pub path: Vec<u8>,
    pub permissions: u32,
    pub uid: u32,
    pub gid: u32,
    /// Seconds since 1970.
    pub modified: i64,
    pub kind: ExportedKind,
    /// The path of an earlier one that is the same file.
    pub same_as: Option<Vec<u8>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ExportedKind {
    Directory,
    Symlink {
        target: Vec<u8>,
    },
    /// A file without a backing is all zeros.
    File {
        size: u64,
        backing: Option<Backing>,
    },
    Fifo,
}

impl Kernel {
    /// A file, or a directory and all that is beneath it, parents first. Sockets and devices are left out.
    ///
    /// This brings base files into the kernel, so it is meant for a copy that was loaded for the purpose.
    pub fn export_files(&mut self, base: &mut dyn Base, path: &[u8]) -> Result<Vec<ExportedFile>, Errno> {
        let tree = &mut self.fs.tree;
        let mut remaining = vec![(Vec::new(), resolve(tree, base, InodeId::ROOT, path, &mut 0)?)];
        let (mut files, mut places) = (Vec::<ExportedFile>::new(), BTreeMap::new());
        while let Some((path, id)) = remaining.pop() {
            let kind = match &tree.inodes[id].kind {
                Kind::Directory { .. } => {
                    tree.complete(base, id)?;
                    remaining.extend(
                        tree.entries_from(id, 0).map(|(_, entry)| (join(&path, &entry.name), entry.inode)),
                    );
                    ExportedKind::Directory
                }
                Kind::Regular(_) => {
                    tree.pin(base, id)?;
                    let regular = tree.inodes[id].regular();
                    ExportedKind::File { size: regular.size, backing: regular.backing() }
                }
                Kind::Symlink(target) => ExportedKind::Symlink { target: target.clone() },
                Kind::Fifo(_) if !path.is_empty() => ExportedKind::Fifo,
                _ => continue,
            };
            let Inode { permissions, uid, gid, modified, .. } = tree.inodes[id];
            let first =
                matches!(kind, ExportedKind::File { .. }).then(|| *places.entry(id).or_insert(files.len()));
            let same_as = first.and_then(|place| files.get(place)).map(|it| it.path.clone());
            files.push(ExportedFile {
                path,
                permissions,
                uid,
                gid,
                modified: modified.seconds,
                kind,
                same_as,
            });
        }
        Ok(files)
    }

    /// The first bytes of a file that has been written, and the time of that.
    pub(crate) fn head_of_file(
        &mut self,
        source: &mut (impl super::FileSource + ?Sized),
        path: &[u8],
        most: u64,
    ) -> Option<(Vec<u8>, Timestamp)> {
        let id = resolve(&mut self.fs.tree, source.base(), InodeId::ROOT, path, &mut 0).ok()?;
        let Inode { kind: Kind::Regular(regular), modified, .. } = &self.fs.tree.inodes[id] else {
            return None;
        };
        let mut bytes = vec![0; regular.size.min(most) as usize];
        source.read(regular.backing().filter(|it| matches!(it, Backing::Object(_)))?, 0, &mut bytes).ok()?;
        Some((bytes, *modified))
    }
}

/// A walk on behalf of no thread: it has no permissions to check, and no `/proc`.
fn resolve(
    tree: &mut Tree,
    base: &mut dyn Base,
    from: InodeId,
    path: &[u8],
    links: &mut u32,
) -> Result<InodeId, Errno> {
    let mut here = if path.starts_with(b"/") { InodeId::ROOT } else { from };
    for name in path.split(|byte| *byte == b'/').filter(|name| !matches!(*name, b"" | b".")) {
        require(tree.inodes[here].is_directory(), Errno::ENOTDIR)?;
        let next = if name == b".." { Some(tree.inodes[here].parent) } else { tree.child(base, here, name)? };
        let next = next.ok_or(Errno::ENOENT)?;
        here = match tree.inodes[next].kind.clone() {
            Kind::Symlink(target) => {
                *links += 1;
                require(*links <= MAX_LINKS, Errno::ELOOP)?;
                resolve(tree, base, here, &target, links)?
            }
            _ => next,
        };
    }
    Ok(here)
}
