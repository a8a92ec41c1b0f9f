//! A walk through all that a program may see of the machine. Every `run` waits for one, so it takes a single `stat`
//! for each file, on several cores.

use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use rayon::prelude::*;
use rustix::fs::{AtFlags, FileType, RawDir, Stat, StatxFlags};
use rustix::io::Errno;
use xxhash_rust::xxh3::xxh3_128;

use crate::folders::{View, Visible};
use crate::manifest::LONGEST_PATH;
use crate::{About, Contents, SystemFolders};

const SYSFS_MAGIC: rustix::fs::FsWord = 0x6265_6572;

/// It changes whenever a file does, or anything in a folder.
pub(crate) type Stamp = u128;

pub(crate) struct Seen {
    pub name: Vec<u8>,
    pub about: About,
    pub stamp: Stamp,
    /// The second in which the file last changed, or any file in the folder.
    pub changed: i64,
    /// By name.
    pub inside: Vec<Seen>,
    /// A survey leaves this out.
    pub contents: Option<Contents>,
}

pub(crate) struct Survey<'a> {
    pub system: &'a SystemFolders,
    /// Stands for this boot of the machine.
    pub boot: u64,
}

impl Survey<'_> {
    pub fn take(&self, root: &Visible) -> io::Result<Seen> {
        self.folder(root, Path::new("/"), Vec::new())
    }

    /// The device's number is left out, since a reboot may change it.
    pub fn stamp(&self, name: &[u8], stat: &Stat) -> Stamp {
        let times = [stat.st_mtime as u64, stat.st_mtime_nsec, stat.st_ctime as u64, stat.st_ctime_nsec];
        // A read-only system image has made-up times, which its next version may share.
        let medium = if stat.st_ctime_nsec == 0 { self.boot ^ stat.st_dev } else { 0 };
        let rights = u64::from(stat.st_uid) << 32 | u64::from(stat.st_gid);
        let rest = [stat.st_ino, stat.st_size as u64, rights, medium ^ u64::from(stat.st_mode)];
        xxh3_128(name)
            ^ xxh3_128([times, rest].map(|it| it.map(u64::to_le_bytes)).as_flattened().as_flattened())
    }

    fn folder(&self, folder: &Visible, path: &Path, name: Vec<u8>) -> io::Result<Seen> {
        let names = names_in(folder, path).map_err(|cause| unreadable(path, cause))?;
        let look = |name| self.child(folder, path, name).transpose();
        let inside = names.into_par_iter().filter_map(look).collect::<io::Result<Vec<_>>>()?;
        let mut about = folder.describe()?;
        if folder.view != View::AllThatIsPublic {
            // Its time follows files that are out of sight, and would make each tree a new one.
            let born = rustix::fs::statx(&folder.handle, "", AtFlags::EMPTY_PATH, StatxFlags::BTIME);
            about.modified = born.map_or(0, |it| it.stx_btime.tv_sec.saturating_mul(1_000_000_000));
        }
        let mut summary = postcard::to_stdvec(&(&name, &about)).expect("plain data serializes");
        summary.extend(inside.iter().flat_map(|seen| seen.stamp.to_le_bytes()));
        let changed = inside.iter().map(|seen| seen.changed).max().unwrap_or(0);
        Ok(Seen { name, about, stamp: xxh3_128(&summary), changed, inside, contents: None })
    }

    fn child(&self, folder: &Visible, above: &Path, name: Vec<u8>) -> io::Result<Option<Seen>> {
        let path = above.join(OsStr::from_bytes(&name));
        let failed = |cause| unreadable(&path, cause);
        if self.system.hides(&path) {
            return Ok(None);
        }
        let stat = match rustix::fs::statat(&folder.handle, &name[..], AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT | Errno::ACCESS) => return Ok(None),
            stat => stat.map_err(|errno| failed(errno.into()))?,
        };
        if folder.view.of(&name, &stat).is_none() {
            return Ok(None);
        }
        if FileType::from_raw_mode(stat.st_mode) == FileType::Directory {
            let inner = folder.child(&name).map_err(failed)?.filter(|it| it.is(FileType::Directory));
            return inner.map(|inner| self.folder(&inner, &path, name)).transpose();
        }
        let about = match About::of(&stat, &folder.handle, &name) {
            Err(gone) if gone.kind() == io::ErrorKind::NotFound => return Ok(None),
            about => about.map_err(failed)?,
        };
        let stamp = self.stamp(path.as_os_str().as_bytes(), &stat);
        Ok(Some(Seen { name, about, stamp, changed: stat.st_ctime, inside: Vec::new(), contents: None }))
    }
}

fn names_in(folder: &Visible, path: &Path) -> io::Result<Vec<Vec<u8>>> {
    if path.as_os_str().len() > LONGEST_PATH {
        return Err(Errno::NAMETOOLONG.into());
    }
    // A chroot may have these mounted in it. They are the machine's state, and take no room.
    let is_the_kernels = || {
        let kinds = [rustix::fs::PROC_SUPER_MAGIC, SYSFS_MAGIC];
        rustix::fs::fstatfs(&folder.handle).is_ok_and(|found| kinds.contains(&found.f_type))
    };
    let (mut names, mut buffer) = (Vec::new(), Vec::with_capacity(32 << 10));
    if folder.view == View::Nothing || folder.stat.st_blocks == 0 && is_the_kernels() {
        return Ok(names);
    }
    let flags = rustix::fs::OFlags::DIRECTORY | rustix::fs::OFlags::CLOEXEC;
    let mut read = || {
        let opened = rustix::fs::openat(&folder.handle, ".", flags, rustix::fs::Mode::empty())?;
        let mut items = RawDir::new(opened, buffer.spare_capacity_mut());
        while let Some(item) = items.next().transpose()? {
            let name = item.file_name().to_bytes();
            names.extend(folder.view.inside(name).map(|_| name.to_vec()));
        }
        Ok(())
    };
    match read() {
        Ok(()) | Err(Errno::NOENT | Errno::ACCESS) => names.sort_unstable(),
        Err(errno) => return Err(errno.into()),
    }
    Ok(names)
}

pub(crate) fn unreadable(path: &Path, cause: io::Error) -> io::Error {
    io::Error::new(cause.kind(), format!("{}: {cause}", path.display()))
}
