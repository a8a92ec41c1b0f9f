//! Anything that a path or a descriptor can lead to.

use abi::Errno;
use linux_raw_sys::general::{S_IFDIR, S_IFMT};
use serde::{Deserialize, Serialize};

use super::inode::Data;
use super::proc::ProcNode;
use super::{FileSystem, Inode, InodeId, Kind, Timestamp, inotify};
use crate::Kernel;
use crate::call::Call;
use crate::file::{Body, FileId, OpenFile, OpenFlags, Stat};

const MEMORY_FILE_DEVICE: u64 = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Node {
    Inode(InodeId),
    Proc(ProcNode),
    /// An open file that is in no directory, such as a pipe or a socket.
    Nameless(FileId),
}

pub(super) enum Link {
    Text(Vec<u8>),
    /// A link of `/proc` that leads straight to a file, whatever has become of its name. Some stand for an open one.
    Jump(Node, Option<FileId>),
}

impl Node {
    pub fn of(kernel: &Kernel, file: &OpenFile) -> Node {
        match file.body {
            Body::Regular(regular) => Node::Inode(regular.0),
            Body::Device(device) => Node::Inode(device.inode),
            Body::Directory(directory) => directory.0,
            Body::Path(path) => path.0,
            Body::Proc(proc) => Node::Proc(proc.0),
            _ => kernel
                .fs
                .special_files
                .get(&file.id)
                .map_or(Node::Nameless(file.id), |&inode| Node::Inode(inode)),
        }
    }

    /// The process whose directory in `/proc` this is.
    pub fn as_process(self) -> Option<crate::Pid> {
        match self {
            Node::Proc(ProcNode::Task(task, super::proc::Part::Directory)) if task.thread.is_none() => {
                Some(task.pid)
            }
            _ => None,
        }
    }

    pub fn stat(self, kernel: &Kernel) -> Stat {
        match self {
            Node::Inode(id) => kernel.fs.tree.inodes[id].stat(id),
            Node::Proc(node) => node.stat(kernel),
            Node::Nameless(file) => {
                let file = &kernel.files.open[file];
                file.body.stat(kernel, file)
            }
        }
    }

    /// What a program is told. `/dev/shm` and memory files are part of the one tree, and must not seem so:
    /// a program may take whatever is on their device for memory, and not sync it.
    pub fn shown_stat(self, kernel: &Kernel) -> Stat {
        let status = self.stat(kernel);
        Stat { device: self.memory_device(kernel).unwrap_or(status.device), ..status }
    }

    /// Whether a program is to think that it needs syncing.
    pub fn is_on_disk(self, kernel: &Kernel) -> bool {
        matches!(self, Node::Inode(_)) && self.memory_device(kernel).is_none()
    }

    fn memory_device(self, kernel: &Kernel) -> Option<u64> {
        let (Node::Inode(id), tree) = (self, &kernel.fs.tree) else { return None };
        match &tree.inodes[id].kind {
            Kind::Regular(file) if file.seals.is_some() && tree.shows_memory_devices() => {
                Some(MEMORY_FILE_DEVICE)
            }
            _ => tree.shared_memory_above(id).map(|_| super::mounts::SHARED_MEMORY.device),
        }
    }

    /// The `S_IF*` bits.
    pub fn file_type(self, kernel: &Kernel) -> u32 {
        self.stat(kernel).mode & S_IFMT
    }

    pub fn is_directory(self, kernel: &Kernel) -> bool {
        self.file_type(kernel) == S_IFDIR
    }

    /// What a link of `/proc` that leads here reads as.
    pub fn describe(self, kernel: &Kernel) -> Vec<u8> {
        match self {
            Node::Inode(id) => kernel.fs.describe(id, None),
            Node::Proc(node) => node.path().into_bytes(),
            Node::Nameless(file) => {
                let file = &kernel.files.open[file];
                file.body.name(kernel, file)
            }
        }
    }

    /// Where it leads, if it is a symbolic link.
    pub(super) fn link(self, cx: &Call) -> Result<Option<Link>, Errno> {
        match self {
            Node::Inode(id) => match &cx.kernel.fs.tree.inodes[id].kind {
                Kind::Symlink(target) => Ok(Some(Link::Text(target.clone()))),
                _ => Ok(None),
            },
            Node::Proc(node) => node.link(cx),
            Node::Nameless(_) => Ok(None),
        }
    }

    pub fn read_link(self, cx: &Call) -> Result<Option<Vec<u8>>, Errno> {
        Ok(self.link(cx)?.map(|link| match link {
            Link::Text(target) => target,
            Link::Jump(Node::Inode(id), file) => cx.kernel.fs.describe(id, file),
            Link::Jump(node, _) => node.describe(cx.kernel),
        }))
    }

    /// Keeps it in existence until [`Node::release`].
    pub(super) fn hold(self, cx: &mut Call) {
        match self {
            Node::Inode(id) => cx.kernel.fs.tree.inodes[id].holds += 1,
            Node::Nameless(file) => cx.retain_file(file),
            Node::Proc(_) => {}
        }
    }

    pub(super) fn release(self, cx: &mut Call) {
        match self {
            Node::Inode(id) => {
                cx.kernel.fs.tree.inodes[id].holds -= 1;
                free_if_unused(cx, id);
            }
            Node::Nameless(file) => cx.release_file(file),
            Node::Proc(_) => {}
        }
    }
}

/// With the removed directories that only it has kept.
pub(super) fn free_if_unused(cx: &mut Call, mut id: InodeId) {
    while !cx.kernel.fs.is_used(id) {
        let Inode { kind, parent, .. } = &cx.kernel.fs.tree.inodes[id];
        let parent = *parent;
        if let Kind::Regular(file) = kind {
            if let Data::Object(object) = file.data {
                cx.host.drop_object(object);
            }
            cx.kernel.fs.deallocate(id, 0..u64::MAX);
        }
        inotify::report_end(cx, id);
        cx.kernel.fs.tree.remove(id);
        if cx.kernel.fs.outlasting.remove(&(parent, id)).is_none() {
            return;
        }
        id = parent;
    }
}

/// A name of it in `directory` has been removed.
pub(super) fn free_or_outlast(cx: &mut Call, id: InodeId, directory: InodeId) {
    let fs = &mut cx.kernel.fs;
    let Inode { links, parent, .. } = fs.tree.inodes[id];
    // Files that go by names of their own keep those names' directories instead.
    if links == 0 && parent == directory && fs.is_used(id) && !fs.has_other_names(id) {
        fs.outlasting.insert((directory, id), ());
    }
    free_if_unused(cx, id);
}

impl FileSystem {
    fn is_used(&self, id: InodeId) -> bool {
        let inode = &self.tree.inodes[id];
        inode.links > 0
            || inode.holds > 0
            || self.has_lost_names(id)
            || self.outlasting.range((id, InodeId(0))..=(id, InodeId(u64::MAX))).next().is_some()
    }
}

/// A file was read, or a directory listed.
pub(crate) fn note_access(cx: &mut Call, file: &OpenFile, id: InodeId) {
    const DAY: i64 = 24 * 60 * 60;
    let (now, inode) = (Timestamp::from(cx.wall_time()), &cx.kernel.fs.tree.inodes[id]);
    let is_stale =
        inode.accessed <= inode.modified.max(inode.changed) || inode.accessed.seconds <= now.seconds - DAY;
    if is_stale && !file.flags.contains(OpenFlags::NO_ACCESS_TIME) {
        cx.kernel.fs.tree.inodes[id].accessed = now;
    }
}
