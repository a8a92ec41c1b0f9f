//! The files that a [crash](crate::dump::crash) is written to.

use abi::PAGE_SIZE;
use linux_raw_sys::general::{IN_CLOSE_WRITE, IN_MODIFY, IN_OPEN};
use serde::{Deserialize, Serialize};

use super::{Follow, InodeId, Kind, Node, Via, Walk, contents, names, report};
use crate::call::Call;
use crate::dump::LAST_CORE;
use crate::file::Fd;

const PERMISSIONS: u32 = 0o600;

/// It holds its inode.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct CoreFile {
    inode: InodeId,
    largest: u64,
    /// It has no name until it is whole, and then takes that of [`LAST_CORE`].
    is_kept: bool,
}

impl CoreFile {
    /// `core` in the caller's working directory, if it may make that.
    pub fn of_program(cx: &mut Call, largest: u64) -> Option<Self> {
        let find = |cx: &mut Call| Walk::new(cx, Fd::WORKING_DIRECTORY).target(b"core", Follow::No).ok();
        (largest >= PAGE_SIZE).then_some(())?;
        if let Some(old) = find(cx).filter(|target| target.node.is_some()) {
            names::remove(cx, &old, false).ok()?;
        }
        let target = find(cx)?;
        let inode = names::create(cx, &target, Kind::empty_file(), PERMISSIONS).ok()?;
        Node::Inode(inode).hold(cx);
        report(cx, inode, &Via::Home, IN_OPEN);
        Some(Self { inode, largest, is_kept: false })
    }

    /// It leaves the program three quarters of its free disk. Only root may read it.
    pub fn of_service(cx: &mut Call, largest: u64) -> Option<Self> {
        let free = cx.host.machine().disk_limit.saturating_sub(cx.kernel.disk_use().bytes);
        let largest = Some(largest.min(free / 4)).filter(|&bytes| bytes >= PAGE_SIZE)?;
        let inode = names::create_nameless(cx, InodeId::ROOT, Kind::empty_file(), 0).ok()?;
        Node::Inode(inode).hold(cx);
        let file = &mut cx.kernel.fs.tree.inodes[inode];
        (file.uid, file.gid, file.permissions) = (0, 0, PERMISSIONS);
        Some(Self { inode, largest, is_kept: true })
    }

    /// The program's own is as long as on Linux.
    pub fn cut_if_kept(&mut self, length: u64) {
        if self.is_kept {
            self.largest = self.largest.min(length);
        }
    }

    pub fn has_room_after(&self, offset: u64) -> bool {
        offset < self.largest
    }

    /// Takes what fits. After a failure it takes no more.
    pub fn write(&mut self, cx: &mut Call, offset: u64, bytes: &[u8]) {
        let fitting = self.largest.saturating_sub(offset).min(bytes.len() as u64);
        if contents::write_at(cx, self.inode, offset, &bytes[..fitting as usize]).is_err() {
            self.largest = offset;
        }
    }

    pub fn close(self, cx: &mut Call) {
        let (folder, name) = LAST_CORE[1..].split_once('/').expect("it is in a folder of the root");
        let tree = &cx.kernel.fs.tree;
        let folder = tree.known_child(InodeId::ROOT, folder.as_bytes());
        if let Some(folder) = folder.filter(|&id| self.is_kept && tree.inodes[id].is_directory()) {
            // The program may have put a folder there.
            let _ = names::put(cx, folder, name.as_bytes(), |_| self.inode);
        }
        [IN_MODIFY, IN_CLOSE_WRITE].into_iter().for_each(|event| report(cx, self.inode, &Via::Home, event));
        Node::Inode(self.inode).release(cx);
    }
}
