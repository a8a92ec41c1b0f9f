//! The machine's system folders, as far as any user of the machine could read them.
//!
//! Of `/var` and `/run` there are only the directories, since a package's server expects those that the
//! package made. Their files are the machine's own state, and stay out of sight.
//!
//! Every step is one `openat2` from a directory that was already checked, and each check is made on
//! the descriptor that is then used. So neither a symbolic link nor a race can lead anywhere else.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Dir, FileType, Mode, OFlags, ResolveFlags, Stat};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

#[derive(Debug)]
pub struct SystemFolders {
    root: PathBuf,
    hidden: Vec<PathBuf>,
}

/// What `lstat` and `readlink` tell of a name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct About {
    pub shape: Shape,
    /// The low twelve bits of the mode.
    pub permissions: u32,
    pub uid: u32,
    pub gid: u32,
    /// Nanoseconds since 1970.
    pub modified: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shape {
    Folder,
    File { size: u64 },
    Link { target: Vec<u8> },
}

/// Something that the program may see, held by a descriptor that gives no access yet.
pub(crate) struct Visible {
    pub handle: OwnedFd,
    pub stat: Stat,
    pub view: View,
}

/// What the program sees inside a directory.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum View {
    SystemFolders,
    AllThatIsPublic,
    Directories,
    Nothing,
}

impl View {
    pub fn inside(self, name: &[u8]) -> Option<View> {
        match (self, name) {
            (View::Nothing, _) | (_, b"." | b"..") => None,
            (View::SystemFolders, b"var" | b"run") => Some(View::Directories),
            (View::SystemFolders, b"usr" | b"bin" | b"sbin" | b"opt" | b"etc" | [b'l', b'i', b'b', ..]) => {
                Some(View::AllThatIsPublic)
            }
            (View::SystemFolders, _) => None,
            _ => Some(self),
        }
    }

    /// The view inside one of the names in this view, if that can be seen at all.
    pub fn of(self, name: &[u8], stat: &Stat) -> Option<View> {
        let (view, others) = (self.inside(name)?, Mode::from_raw_mode(stat.st_mode));
        // Its group may be denied what all others may do.
        let is_readable = others.contains(Mode::ROTH | Mode::RGRP);
        let is_public = is_readable && others.contains(Mode::XOTH | Mode::XGRP);
        match (FileType::from_raw_mode(stat.st_mode), view) {
            // What is in a directory that anyone may write to is someone's scratch work.
            (FileType::Directory, View::Directories) if !is_public || others.contains(Mode::WOTH) => {
                Some(View::Nothing)
            }
            (FileType::Directory, _) if is_public => Some(view),
            (FileType::RegularFile, View::AllThatIsPublic) if is_readable => Some(view),
            (FileType::Symlink, View::AllThatIsPublic) => Some(view),
            _ => None,
        }
    }
}

impl SystemFolders {
    pub fn new(root: impl Into<PathBuf>) -> Self {
        Self { root: root.into(), hidden: Vec::new() }
    }

    /// Leaves these paths out of every tree that is taken.
    pub fn hiding(self, hidden: Vec<PathBuf>) -> Self {
        Self { hidden, ..self }
    }

    pub(crate) fn hides(&self, path: &Path) -> bool {
        self.hidden.iter().any(|hidden| hidden == path)
    }

    pub fn entry(&self, path: &[u8]) -> io::Result<Option<About>> {
        self.find(path)?.map(|found| found.describe()).transpose()
    }

    /// Whether the machine has something in `/etc` that is out of sight because not everyone may read it.
    pub fn is_private(&self, path: &[u8]) -> bool {
        let inside = path.strip_prefix(b"/").unwrap_or(path);
        let path = self.root.join(OsStr::from_bytes(inside));
        let is_setting =
            path.starts_with(self.root.join("etc")) && !path.as_os_str().as_bytes().ends_with(b"shadow");
        is_setting
            && path.symlink_metadata().is_ok_and(|found| found.is_file() || found.is_dir())
            && matches!(self.find(inside), Ok(None))
    }

    pub fn list(&self, path: &[u8]) -> io::Result<Vec<(Vec<u8>, About)>> {
        let can_be_listed = |found: &Visible| found.is(FileType::Directory) && found.view != View::Nothing;
        let Some(directory) = self.find(path)?.filter(can_be_listed) else {
            return Ok(Vec::new());
        };
        let mut entries = Vec::new();
        for item in Dir::new(directory.open()?)? {
            let name = item?.file_name().to_bytes().to_vec();
            if let Some(child) = directory.child(&name)? {
                entries.push((name, child.describe()?));
            }
        }
        Ok(entries)
    }

    pub fn open(&self, path: &[u8]) -> io::Result<File> {
        self.find(path)?
            .filter(|found| found.is(FileType::RegularFile))
            .ok_or(io::ErrorKind::NotFound)?
            .open()
    }

    pub(crate) fn find(&self, path: &[u8]) -> io::Result<Option<Visible>> {
        let handle = rustix::fs::open(&self.root, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        let mut here = Visible { stat: rustix::fs::fstat(&handle)?, handle, view: View::SystemFolders };
        for name in path.split(|byte| *byte == b'/').filter(|name| !name.is_empty()) {
            match here.child(name)? {
                Some(child) => here = child,
                None => return Ok(None),
            }
        }
        Ok(Some(here))
    }
}

impl Visible {
    pub fn is(&self, kind: FileType) -> bool {
        FileType::from_raw_mode(self.stat.st_mode) == kind
    }

    pub fn child(&self, name: &[u8]) -> io::Result<Option<Visible>> {
        if self.view.inside(name).is_none() {
            return Ok(None);
        }
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let resolve = ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS;
        let handle = match rustix::fs::openat2(self.handle.as_fd(), name, flags, Mode::empty(), resolve) {
            Ok(handle) => handle,
            Err(Errno::NOENT | Errno::NOTDIR | Errno::ACCESS | Errno::LOOP | Errno::NAMETOOLONG) => {
                return Ok(None);
            }
            Err(other) => return Err(other.into()),
        };
        let stat = rustix::fs::fstat(&handle)?;
        Ok(self.view.of(name, &stat).map(|view| Visible { handle, stat, view }))
    }

    /// Opens the very inode that was checked, whatever its name leads to by now.
    pub fn open(&self) -> io::Result<File> {
        File::open(format!("/proc/self/fd/{}", self.handle.as_raw_fd()))
    }

    pub fn describe(&self) -> io::Result<About> {
        About::of(&self.stat, &self.handle, b"")
    }
}

impl About {
    /// `stat` is that of `name` in `folder`.
    pub(crate) fn of(stat: &Stat, folder: &OwnedFd, name: &[u8]) -> io::Result<Self> {
        let shape = match FileType::from_raw_mode(stat.st_mode) {
            FileType::Directory => Shape::Folder,
            FileType::Symlink => {
                Shape::Link { target: rustix::fs::readlinkat(folder, name, Vec::new())?.into_bytes() }
            }
            _ => Shape::File { size: stat.st_size as u64 },
        };
        let modified = stat.st_mtime.saturating_mul(1_000_000_000).saturating_add(stat.st_mtime_nsec as i64);
        Ok(Self { shape, permissions: stat.st_mode & 0o7777, uid: stat.st_uid, gid: stat.st_gid, modified })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_its_group_may_not_read_is_not_public() {
        let file = tempfile::tempfile().unwrap();
        let is_public = |mode| {
            rustix::fs::fchmod(&file, Mode::from_raw_mode(mode)).unwrap();
            View::AllThatIsPublic.of(b"file", &rustix::fs::fstat(&file).unwrap()).is_some()
        };
        assert_eq!([0o644, 0o604, 0o640].map(is_public), [true, false, false]);
    }
}
