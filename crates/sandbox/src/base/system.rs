//! The machine's system folders, as far as any user of the machine could read them.
//!
//! Every step is one `openat2` from a directory that was already checked, and each check is made on
//! the descriptor that is then used. So neither a symbolic link nor a race can lead anywhere else.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};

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
}

impl SystemFolders {
    pub fn new(root: impl Into<std::path::PathBuf>) -> Self {
        Self { root: root.into() }
    }

    pub fn entry(&self, path: &[u8]) -> io::Result<Option<BaseEntry>> {
        self.find(path)?.map(|found| found.describe()).transpose()
    }

    pub fn list(&self, path: &[u8]) -> io::Result<Vec<(Vec<u8>, BaseEntry)>> {
        let Some(directory) = self.find(path)?.filter(|found| found.is(FileType::Directory)) else {
            return Ok(Vec::new());
        };
        let mut entries = Vec::new();
        for item in Dir::new(directory.open()?)? {
            let name = item?.file_name().to_bytes().to_vec();
            if path == b"/" && !is_system_folder(&name) {
                continue;
            }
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
        let mut names = path.split(|byte| *byte == b'/').filter(|name| !name.is_empty()).peekable();
        if names.peek().is_some_and(|first| !is_system_folder(first)) {
            return Ok(None);
        }
        let handle = rustix::fs::open(&self.root, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        let mut here = Visible { stat: rustix::fs::fstat(&handle)?, handle };
        for name in names {
            match here.child(name)? {
                Some(child) => here = child,
                None => return Ok(None),
            }
        }
        Ok(Some(here))
    }
}

fn is_system_folder(name: &[u8]) -> bool {
    matches!(name, b"usr" | b"bin" | b"sbin" | b"opt" | b"etc") || name.starts_with(b"lib")
}

impl Visible {
    fn is(&self, kind: FileType) -> bool {
        FileType::from_raw_mode(self.stat.st_mode) == kind
    }

    fn child(&self, name: &[u8]) -> io::Result<Option<Visible>> {
        if matches!(name, b"." | b"..") {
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
        let others = Mode::from_raw_mode(stat.st_mode);
        let visible = match FileType::from_raw_mode(stat.st_mode) {
            FileType::Directory => others.contains(Mode::ROTH | Mode::XOTH),
            FileType::RegularFile => others.contains(Mode::ROTH),
            FileType::Symlink => true,
            _ => false,
        };
        Ok(visible.then_some(Visible { handle, stat }))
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
