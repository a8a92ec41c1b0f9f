//! The modes, owners, sizes and times of what is in `/proc` and `/sys`.

use std::hash::BuildHasher;

use abi::PAGE_SIZE;
use linux_raw_sys::general::{S_IFDIR, S_IFLNK, S_IFMT, S_IFREG};
use state::Moment;

use super::catalog::{Entry, Item};
use super::task::FILES;
use super::{Part, Place, ProcNode};
use crate::Kernel;
use crate::call::Call;
use crate::file::Stat;
use crate::fs::{InodeId, mounts};

fn mode_of(entry: &Entry) -> u32 {
    match entry.item {
        Item::Directory if entry.path.starts_with("/sys/") => S_IFDIR | 0o755,
        Item::Directory => S_IFDIR | 0o555,
        Item::Link(_) | Item::ComputedLink(_) => S_IFLNK | 0o777,
        Item::Text(_) | Item::Computed(_) | Item::Listed(_) | Item::OfCpu(_) | Item::OfInterface(_) => {
            S_IFREG | 0o444
        }
        Item::Setting | Item::Name(_) | Item::Choice(_) => S_IFREG | 0o644,
    }
}

fn mode_of_part(part: Part) -> u32 {
    match part {
        Part::Directory | Part::Descriptors | Part::Threads | Part::DescriptorInfos | Part::Namespaces => {
            S_IFDIR | 0o555
        }
        Part::File(file) => S_IFREG | FILES[file].1,
        Part::DescriptorInfo(_) => S_IFREG | 0o444,
        Part::Memory => S_IFREG | 0o600,
        _ => S_IFLNK | 0o777,
    }
}

impl ProcNode {
    /// As far as a walk needs it.
    pub(in crate::fs) fn stat(self, kernel: &Kernel) -> Stat {
        let (mode, mount, owner) = match self.place() {
            Place::Catalog(entry, _) => {
                let mount = [&mounts::CONTROL_GROUP, &mounts::SYS]
                    .into_iter()
                    .find(|it| entry.path.starts_with(it.path));
                (mode_of(entry), mount, None)
            }
            Place::Task(task, part) => (mode_of_part(part), None, task.speaker(kernel)),
            Place::Namespace(_) => (S_IFREG | 0o444, None, None),
        };
        let (uid, gid) = owner
            .map_or((0, 0), |thread| (thread.credentials.user.effective, thread.credentials.group.effective));
        Stat {
            device: mount.unwrap_or(&mounts::PROC).device,
            uid,
            gid,
            ..Stat::anonymous(self.inode(), mode)
        }
    }

    /// As a program is told. All is as old as the service, or as the process that it describes.
    pub(crate) fn full_stat(self, cx: &Call) -> Stat {
        const SIZE_OF_A_DESCRIPTORS_LINK: u64 = 64;
        let (kernel, mut status) = (&*cx.kernel, self.stat(cx.kernel));
        let mount_point = kernel.fs.tree.known_child(InodeId::ROOT, b"proc");
        let mut time = mount_point.map(|id| kernel.fs.tree.inodes[id].changed.into()).unwrap_or_default();
        if let ProcNode::Task(task, _) = self
            && let Some(process) = kernel.tasks.processes.get(&task.pid)
        {
            time = (cx.host.boot_time() + (process.started - Moment(0))).into();
        }
        (status.accessed, status.modified, status.changed) = (time, time, time);
        if status.device == mounts::PROC.device {
            status.block_size = 1024;
        }
        match (self, status.mode & S_IFMT) {
            // A process may look into its own whoever it has become, so walks go by a wider mode, and each link is guarded.
            (ProcNode::Task(_, Part::Descriptors), _) => (status.mode, status.links) = (S_IFDIR | 0o500, 2),
            (ProcNode::Task(_, Part::DescriptorInfos), _) => status.links = 2,
            (ProcNode::Task(task, Part::Descriptor(fd)), _) => {
                let flags = task.open_file(kernel, fd).map(|file| kernel.files.open[file].flags);
                let rights = flags
                    .map_or(0, |it| (0o500 * u32::from(it.readable())) | (0o300 * u32::from(it.writable())));
                (status.mode, status.size) = (S_IFLNK | rights, SIZE_OF_A_DESCRIPTORS_LINK);
            }
            // Programs count their threads by this.
            (_, S_IFDIR) => {
                let is_directory = |child: &ProcNode| child.stat(kernel).mode & S_IFMT == S_IFDIR;
                status.links = 2 + self.children(cx).into_iter().filter(is_directory).count() as u64;
            }
            (_, S_IFREG) if status.device == mounts::SYS.device => status.size = PAGE_SIZE,
            _ => {}
        }
        status
    }

    pub(super) fn inode(self) -> u64 {
        // A namespace's number is in its link's text too, where a 32-bit program must find the same.
        let unused_bits = if matches!(self, ProcNode::Namespace(_)) { 32 } else { 12 };
        rustc_hash::FxBuildHasher.hash_one(self) >> unused_bits | 1
    }
}
