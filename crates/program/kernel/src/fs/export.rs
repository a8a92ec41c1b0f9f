//! Reading a service's files from outside, as `understudy cp` does.

use abi::Errno;

use super::inode::Data;
use super::tree::{Tree, join};
use super::walk::MAX_LINKS;
use super::{Base, Inode, InodeId, Kind};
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
}

impl Kernel {
    /// A file, or a directory and all that is beneath it, parents first. Special files are left out.
    ///
    /// This brings base files into the kernel, so it is meant for a copy that was loaded for the purpose.
    pub fn export_files(&mut self, base: &mut dyn Base, path: &[u8]) -> Result<Vec<ExportedFile>, Errno> {
        let tree = &mut self.fs.tree;
        let mut remaining = vec![(Vec::new(), resolve(tree, base, InodeId::ROOT, path, &mut 0)?)];
        let mut files = Vec::new();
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
                    let backing = match regular.data {
                        Data::Object(object) => Some(Backing::Object(object)),
                        Data::Blob(blob) => Some(Backing::Blob(blob)),
                        Data::Zeros | Data::Unpinned(_) => None,
                    };
                    ExportedKind::File { size: regular.size, backing }
                }
                Kind::Symlink(target) => ExportedKind::Symlink { target: target.clone() },
                _ => continue,
            };
            let Inode { permissions, uid, gid, modified, .. } = tree.inodes[id];
            files.push(ExportedFile { path, permissions, uid, gid, modified: modified.seconds, kind });
        }
        Ok(files)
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
