//! An open directory, and its listing.

use abi::Errno;
use linux_raw_sys::general::{S_IFMT, SEEK_CUR, SEEK_SET};
use serde::{Deserialize, Serialize};

use super::Node;
use crate::Kernel;
use crate::call::{Call, Outcome, fail, require};
use crate::file::{Buffer, FileOps, OpenFile, Stat, Transfer};

/// `.` and `..` have the positions before this.
const FIRST_NAME: u64 = 2;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct DirectoryFile(pub Node);

pub(crate) struct Listed<'a> {
    pub name: &'a [u8],
    pub inode: u64,
    pub file_type: u32,
    /// The position that the listing goes on from.
    pub next: u64,
}

/// A 32-bit program's positions have 31 bits. Those from here on are the upper halves of names' hashes.
const FIRST_SHORT_HASH: u64 = super::tree::COOKIE_MARK >> 32;

/// The first short position that is not before this one.
pub(crate) fn short_position(position: u64) -> u64 {
    if position < FIRST_SHORT_HASH { position } else { position.div_ceil(1 << 32).max(FIRST_SHORT_HASH) }
}

pub(crate) fn long_position(short: i64) -> i64 {
    if (FIRST_SHORT_HASH as i64..1 << 31).contains(&short) { short << 32 } else { short }
}

/// Shows a directory's entries from a position on, until `take` refuses one.
pub(crate) fn list(
    cx: &mut Call,
    directory: Node,
    position: u64,
    mut take: impl FnMut(Listed) -> bool,
) -> Result<(), Errno> {
    let parent = match directory {
        Node::Inode(id) => {
            require(cx.kernel.fs.tree.inodes[id].links > 0, Errno::ENOENT)?;
            cx.kernel.fs.tree.complete(cx.host.base(), id)?;
            Node::Inode(cx.kernel.fs.tree.inodes[id].parent)
        }
        Node::Proc(node) => node.parent(),
        Node::Nameless(_) => return Err(Errno::ENOTDIR),
    };
    let kernel = &*cx.kernel;
    let mut show = |at: u64, name: &[u8], (inode, file_type)| {
        at < position || take(Listed { name, inode, file_type, next: at + 1 })
    };
    let identify = |node: Node| {
        let Stat { inode, mode, .. } = node.stat(kernel);
        (inode, mode & S_IFMT)
    };
    let _finished = show(0, b".", identify(directory))
        && show(1, b"..", identify(parent))
        && match directory {
            Node::Inode(id) => {
                let mut entries = kernel.fs.tree.entries_from(id, position);
                entries
                    .all(|(cookie, entry)| show(cookie, &entry.name, (entry.inode.0, entry.file_type.into())))
            }
            Node::Proc(node) => {
                let mut children = node.children(cx).into_iter();
                children.all(|child| {
                    show(FIRST_NAME + child.rank(), child.name().as_bytes(), identify(Node::Proc(child)))
                })
            }
            Node::Nameless(_) => true,
        };
    Ok(())
}

impl FileOps for DirectoryFile {
    fn name(&self, kernel: &Kernel, _: &OpenFile) -> Vec<u8> {
        self.0.describe(kernel)
    }

    fn read(&self, _: &mut Call, _: &OpenFile, _: &mut Buffer, _: Transfer) -> Outcome {
        fail(Errno::EISDIR)
    }

    fn can_seek(&self) -> bool {
        true
    }

    fn seek(&self, cx: &mut Call, file: &OpenFile, offset: i64, whence: u32) -> Outcome {
        seek_without_end(cx, file, offset, whence)
    }

    fn stat(&self, kernel: &Kernel, _: &OpenFile) -> Stat {
        self.0.stat(kernel)
    }
}

/// Seeks in a file whose length is not known.
pub(super) fn seek_without_end(cx: &mut Call, file: &OpenFile, offset: i64, whence: u32) -> Outcome {
    let position = match whence {
        SEEK_SET => Some(offset),
        SEEK_CUR => (file.position as i64).checked_add(offset),
        _ => None,
    };
    let position = position.filter(|position| *position >= 0).ok_or(Errno::EINVAL)? as u64;
    cx.kernel.files.open[file.id].position = position;
    Ok(position)
}
