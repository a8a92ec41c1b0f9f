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

use kernel::fs::{BaseEntry, BaseKind};
use rustix::fs::{Dir, FileType, Mode, OFlags, ResolveFlags, Stat};
use rustix::io::Errno;

pub(super) struct SystemFolders {
    root: std::path::PathBuf,
}

/// Something that the program may see, held by a descriptor that gives no access yet.
struct Visible {
    handle: OwnedFd,
    stat: Stat,
    view: View,
}

/// What the program sees inside a directory.
#[derive(Clone, Copy, PartialEq)]
enum View {
    SystemFolders,
    AllThatIsPublic,
    Directories,
    Nothing,
}

impl View {
    fn inside(self, name: &[u8]) -> Option<View> {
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
}

impl SystemFolders {
    pub fn new(root: impl Into<std::path::PathBuf>) -> Self {
        Self { root: root.into() }
    }

    pub fn entry(&self, path: &[u8]) -> io::Result<Option<BaseEntry>> {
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

    pub fn list(&self, path: &[u8]) -> io::Result<Vec<(Vec<u8>, BaseEntry)>> {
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

    fn find(&self, path: &[u8]) -> io::Result<Option<Visible>> {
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
    fn is(&self, kind: FileType) -> bool {
        FileType::from_raw_mode(self.stat.st_mode) == kind
    }

    fn child(&self, name: &[u8]) -> io::Result<Option<Visible>> {
        let Some(view) = self.view.inside(name) else { return Ok(None) };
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
        let others = Mode::from_raw_mode(stat.st_mode);
        let is_public = others.contains(Mode::ROTH | Mode::XOTH);
        let view = match (FileType::from_raw_mode(stat.st_mode), view) {
            // What is in a directory that anyone may write to is someone's scratch work.
            (FileType::Directory, View::Directories) if !is_public || others.contains(Mode::WOTH) => {
                View::Nothing
            }
            (FileType::Directory, _) if is_public => view,
            (FileType::RegularFile, View::AllThatIsPublic) if others.contains(Mode::ROTH) => view,
            (FileType::Symlink, View::AllThatIsPublic) => view,
            _ => return Ok(None),
        };
        Ok(Some(Visible { handle, stat, view }))
    }

    /// Opens the very inode that was checked, whatever its name leads to by now.
    fn open(&self) -> io::Result<File> {
        File::open(format!("/proc/self/fd/{}", self.handle.as_raw_fd()))
    }

    fn describe(&self) -> io::Result<BaseEntry> {
        let stat = &self.stat;
        let kind = match FileType::from_raw_mode(stat.st_mode) {
            FileType::Directory => BaseKind::Directory,
            FileType::Symlink => BaseKind::Symlink {
                target: rustix::fs::readlinkat(&self.handle, "", Vec::new())?.into_bytes(),
            },
            _ => BaseKind::File { size: stat.st_size as u64 },
        };
        Ok(BaseEntry {
            kind,
            permissions: stat.st_mode & 0o7777,
            uid: stat.st_uid,
            gid: stat.st_gid,
            modified: super::nanoseconds(stat.st_mtime, stat.st_mtime_nsec as i64),
        })
    }
}
