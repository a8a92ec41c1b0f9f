//! The file systems that a program is told of. None can be mounted or unmounted.

use linux_raw_sys::general::{
    CGROUP2_SUPER_MAGIC, EXT4_SUPER_MAGIC, PROC_SUPER_MAGIC, SYSFS_MAGIC, TMPFS_MAGIC,
};

use super::Node;
use crate::Kernel;
use crate::call::Call;

pub(crate) struct Mount {
    pub id: u32,
    parent: u32,
    pub device: u64,
    pub(super) path: &'static str,
    source: &'static str,
    kind: &'static str,
    pub magic: u32,
    options: &'static str,
}

const INERT: &str = "rw,nosuid,nodev,noexec";

/// Of the kinds that need syncing, no program mistrusts ext4.
pub(super) const ROOT: Mount = Mount {
    id: 1,
    parent: 1,
    device: 1,
    path: "/",
    source: "understudy",
    kind: "ext4",
    magic: EXT4_SUPER_MAGIC,
    options: "rw,relatime",
};
pub(super) const PROC: Mount = Mount {
    id: 2,
    parent: 1,
    device: 4,
    path: "/proc",
    source: "proc",
    kind: "proc",
    magic: PROC_SUPER_MAGIC,
    options: INERT,
};
pub(super) const SYS: Mount = Mount {
    id: 3,
    parent: 1,
    device: 7,
    path: "/sys",
    source: "sysfs",
    kind: "sysfs",
    magic: SYSFS_MAGIC,
    options: INERT,
};
pub(super) const SHARED_MEMORY: Mount = Mount {
    id: 4,
    parent: 1,
    device: 5,
    path: "/dev/shm",
    source: "shm",
    kind: "tmpfs",
    magic: TMPFS_MAGIC,
    options: "rw,nosuid,nodev",
};
pub(super) const CONTROL_GROUP: Mount = Mount {
    id: 5,
    parent: 3,
    device: 8,
    path: "/sys/fs/cgroup",
    source: "cgroup2",
    kind: "cgroup2",
    magic: CGROUP2_SUPER_MAGIC,
    options: "ro,nosuid,nodev,noexec",
};
const ALL: [&Mount; 5] = [&ROOT, &PROC, &SYS, &SHARED_MEMORY, &CONTROL_GROUP];

impl Node {
    /// Pipes, sockets and memory files are on none.
    pub fn mount(self, kernel: &Kernel) -> Option<&'static Mount> {
        let device = self.shown_stat(kernel).device;
        ALL.into_iter().find(|mount| mount.device == device)
    }
}

impl Mount {
    /// Whether its files can be seen.
    pub fn is_there(&self, cx: &Call) -> bool {
        self.id != CONTROL_GROUP.id || cx.is_upgraded()
    }
}

/// As `/proc/mounts` has them.
pub(super) fn table(cx: &Call) -> String {
    let line =
        |Mount { source, path, kind, options, .. }: &Mount| format!("{source} {path} {kind} {options} 0 0\n");
    ALL.into_iter().filter(|it| it.is_there(cx)).map(line).collect()
}

/// As `mountinfo` has them.
pub(super) fn details(cx: &Call) -> String {
    let line = |Mount { id, parent, device, path, source, kind, options, .. }: &Mount| {
        format!("{id} {parent} 0:{device} / {path} {options} - {kind} {source} rw\n")
    };
    ALL.into_iter().filter(|it| it.is_there(cx)).map(line).collect()
}
