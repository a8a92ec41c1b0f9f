//! The jail's file system: an empty root, with the machine's system folders and the jail's own shares in it.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::fs::{CWD, Mode};
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, MountPropagationFlags, MoveMountFlags, OpenTreeFlags,
    UnmountFlags, fsconfig_create, fsconfig_set_string, fsmount, fsopen,
};
use serde::{Deserialize, Serialize};

/// A program without an image runs from these. The jail's user can read in them what any user can.
const SYSTEM_FOLDERS: &[&str] = &["usr", "bin", "sbin", "opt", "etc", "var", "run"];
const TOPOLOGY: &str = "/sys/devices/system/cpu";

/// A file or folder of the machine that is seen inside.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Share {
    pub outside: PathBuf,
    pub inside: PathBuf,
    pub writable: bool,
}

enum Entry {
    Mount(OwnedFd),
    Symlink(PathBuf),
}

/// Call it in a new mount namespace.
pub(crate) fn replace(shares: &[Share]) -> Result<()> {
    let mut entries = system_folders()?;
    for Share { outside, inside, writable } in shares {
        let access = if *writable { 0 } else { libc::MOUNT_ATTR_RDONLY };
        entries.push((inside.clone(), clone_tree(outside, access | libc::MOUNT_ATTR_NODEV)?));
    }
    entries.push(("/proc".into(), Entry::Mount(new_file_system("proc", &[])?)));
    let root = new_file_system("tmpfs", &[("mode", "755")])?;

    // In a chroot, `/` may be no mount. This leads to the namespace's own root, which is one.
    rustix::thread::move_into_link_name_space(File::open("/proc/self/ns/mnt")?.as_fd(), None)?;
    rustix::mount::mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?;
    attach(&root, Path::new("/"))?;
    rustix::process::fchdir(&root)?;
    rustix::process::pivot_root(".", ".").context("can't change the root")?;
    rustix::mount::unmount(".", UnmountFlags::DETACH)?;

    let usual_mask = rustix::process::umask(Mode::WGRP | Mode::WOTH);
    for (path, entry) in entries {
        add(&path, entry).with_context(|| path.display().to_string())?;
    }
    rustix::process::umask(usual_mask);
    fs::create_dir("/tmp")?;
    Ok(fs::set_permissions("/tmp", Permissions::from_mode(0o1777))?)
}

fn system_folders() -> Result<Vec<(PathBuf, Entry)>> {
    let is_system = |name: &str| SYSTEM_FOLDERS.contains(&name) || name.starts_with("lib");
    let mut paths = vec![PathBuf::from(TOPOLOGY)];
    for entry in fs::read_dir("/")? {
        let entry = entry?;
        paths.extend(entry.file_name().to_str().is_some_and(is_system).then(|| entry.path()));
    }
    let mut entries = Vec::new();
    for path in paths {
        let entry = match fs::read_link(&path) {
            Ok(target) => Entry::Symlink(target),
            Err(_) if !path.exists() => continue,
            Err(_) => clone_tree(&path, libc::MOUNT_ATTR_RDONLY | libc::MOUNT_ATTR_NODEV)?,
        };
        entries.push((path, entry));
    }
    Ok(entries)
}

/// A copy of what is mounted at and beneath `path`, attached nowhere. It follows the machine's later unmounts,
/// and so keeps no disk busy.
fn clone_tree(path: &Path, attributes: u64) -> Result<Entry> {
    let clone = || -> io::Result<OwnedFd> {
        let flags =
            OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC | OpenTreeFlags::AT_RECURSIVE;
        let tree = rustix::mount::open_tree(CWD, path, flags)?;
        let attr_set = attributes | libc::MOUNT_ATTR_NOSUID;
        let change = libc::mount_attr { attr_set, attr_clr: 0, propagation: libc::MS_SLAVE, userns_fd: 0 };
        let (scope, size) = (libc::AT_EMPTY_PATH | libc::AT_RECURSIVE, size_of_val(&change));
        // SAFETY: the call only reads the empty path and `change`, whose size it is told.
        match unsafe {
            libc::syscall(libc::SYS_mount_setattr, tree.as_raw_fd(), c"".as_ptr(), scope, &change, size)
        } {
            0 => Ok(tree),
            _ => Err(io::Error::last_os_error()),
        }
    };
    clone().map(Entry::Mount).with_context(|| format!("can't bind {}", path.display()))
}

/// A mount that is attached nowhere.
pub(crate) fn new_file_system(kind: &str, options: &[(&str, &str)]) -> Result<OwnedFd> {
    let mount = || -> io::Result<OwnedFd> {
        let context = fsopen(kind, FsOpenFlags::FSOPEN_CLOEXEC)?;
        for &(key, value) in options {
            match value {
                "" => rustix::mount::fsconfig_set_flag(&context, key)?,
                _ => fsconfig_set_string(&context, key, value)?,
            }
        }
        fsconfig_create(&context)?;
        let harmless = MountAttrFlags::MOUNT_ATTR_NOSUID
            | MountAttrFlags::MOUNT_ATTR_NODEV
            | MountAttrFlags::MOUNT_ATTR_NOEXEC;
        Ok(fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, harmless)?)
    };
    mount().with_context(|| format!("can't mount {kind}"))
}

fn add(path: &Path, entry: Entry) -> io::Result<()> {
    path.parent().into_iter().try_for_each(fs::create_dir_all)?;
    match entry {
        Entry::Symlink(target) => symlink(target, path),
        Entry::Mount(tree) => {
            let is_folder = rustix::fs::fstat(&tree)?.st_mode & libc::S_IFMT == libc::S_IFDIR;
            if is_folder { fs::create_dir_all(path) } else { fs::write(path, "") }?;
            attach(&tree, path)
        }
    }
}

fn attach(tree: &OwnedFd, at: &Path) -> io::Result<()> {
    Ok(rustix::mount::move_mount(tree, "", CWD, at, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)?)
}
