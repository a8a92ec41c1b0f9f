//! A machine's root folder. It may be in use, so a file that goes meanwhile is no error.

use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::thread;

use image::BlobStore;
use model::{CopiedContent, CopiedFile, path_text};
use rustix::fs::{Mode, OFlags, SeekFrom, seek};

use super::{Machine, Omission};
use crate::base::attributes;
use crate::base::manifest::join;
use crate::base::oci::ImageError;
use crate::base::oci::layer::Addition;

const MOST_READERS: usize = 8;

/// A regular file, whose contents are read once the walk has found nothing to refuse.
struct Unread {
    host: PathBuf,
    file: CopiedFile,
    other_names: Vec<String>,
    outcome: io::Result<()>,
}

#[derive(Default)]
struct Walk {
    /// By device and inode.
    files: BTreeMap<(u64, u64), Unread>,
    folders: Vec<(PathBuf, String)>,
}

impl Machine {
    pub(super) fn read_folder(&mut self, root: &Path, blobs: &BlobStore) -> Result<(), ImageError> {
        let folders = vec![(root.to_owned(), "/".to_owned())];
        let mut walk = Walk { folders, ..Walk::default() };
        while let Some((host, path)) = walk.folders.pop() {
            let Some(children) = self.unless_unreadable(&path, fs::read_dir(&host))? else { continue };
            for child in children {
                let Some(child) = self.unless_unreadable(&path, child)? else { break };
                let path = join(&path, &path_text::from_bytes(child.file_name().as_bytes()));
                if let Some(metadata) = self.unless_unreadable(&path, child.metadata())? {
                    self.visit(&mut walk, child.path(), path, &metadata)?;
                }
            }
        }
        let queue = Mutex::new(walk.files.values_mut());
        let work = || {
            while let Some(unread) = queue.lock().ok().and_then(|mut queue| queue.next()) {
                unread.outcome =
                    open(&unread.host).and_then(|file| blobs.ingest(file, None)).map(|(hash, size)| {
                        unread.file.content = CopiedContent::File { hash, size };
                    });
            }
        };
        let readers = thread::available_parallelism().map_or(1, |cores| cores.get().min(MOST_READERS));
        thread::scope(|scope| (0..readers).for_each(|_| drop(scope.spawn(work))));
        for Unread { file, other_names, outcome, .. } in walk.files.into_values() {
            let target = file.path.clone();
            let is_there = !outcome.as_ref().is_err_and(|it| it.kind() == ErrorKind::NotFound);
            if self.unless_unreadable(&target, outcome)?.is_none() {
                other_names
                    .iter()
                    .filter(|_| is_there)
                    .for_each(|path| self.omit(Omission::Unreadable, path));
                continue;
            }
            self.layers.add(Addition::File(file))?;
            for path in other_names {
                self.layers.add(Addition::HardLink { path, target: target.clone() })?;
            }
        }
        Ok(())
    }

    fn visit(
        &mut self,
        walk: &mut Walk,
        host: PathBuf,
        path: String,
        metadata: &Metadata,
    ) -> Result<(), ImageError> {
        let kind = metadata.file_type();
        if kind.is_block_device() || kind.is_char_device() || kind.is_socket() {
            self.omit(if kind.is_socket() { Omission::Socket } else { Omission::Device }, &path);
            return Ok(());
        } else if self.omits_as_transient(&path, kind.is_dir()) {
            return Ok(());
        }
        let mut file = CopiedFile {
            path: path.clone(),
            mode: metadata.mode() & 0o7777,
            uid: metadata.uid(),
            gid: metadata.gid(),
            modified: crate::base::nanoseconds(metadata.mtime(), metadata.mtime_nsec()),
            content: CopiedContent::Directory,
            is_from_image: true,
        };
        attributes::drop_all(&host, &mut file.mode).into_iter().for_each(|it| self.omit(it, &path));
        if kind.is_dir() {
            walk.folders.push((host, path));
            self.layers.add(Addition::File(file))?;
        } else if kind.is_symlink() {
            if let Some(target) = self.unless_unreadable(&path, fs::read_link(&host))? {
                let target = path_text::from_bytes(target.as_os_str().as_bytes());
                self.layers
                    .add(Addition::File(CopiedFile { content: CopiedContent::Symlink { target }, ..file }))?;
            }
        } else if kind.is_fifo() {
            self.layers.add(Addition::Fifo(file))?;
        } else if let Some(first) = walk.files.get_mut(&(metadata.dev(), metadata.ino())) {
            first.other_names.push(path);
        } else if self.takes_holes(&path, holes(&host, metadata))? {
            let unread = Unread { host, file, other_names: Vec::new(), outcome: Ok(()) };
            walk.files.insert((metadata.dev(), metadata.ino()), unread);
        }
        Ok(())
    }

    /// Any other error may be this machine's own, such as a full disk, and must not pass for a file that is left out.
    fn unless_unreadable<T>(&mut self, path: &str, outcome: io::Result<T>) -> Result<Option<T>, ImageError> {
        match outcome {
            Ok(value) => return Ok(Some(value)),
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                self.omit(Omission::Unreadable, path)
            }
            Err(error) => return Err(io::Error::new(error.kind(), format!("{path}: {error}")).into()),
        }
        Ok(None)
    }
}

/// Neither a link nor a FIFO that has taken its place since is followed or waited for.
fn open(host: &Path) -> io::Result<File> {
    let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NOFOLLOW | OFlags::NONBLOCK;
    Ok(rustix::fs::open(host, flags, Mode::empty())?.into())
}

/// A file system that compresses has fewer blocks than bytes too, so they are sought.
fn holes(host: &Path, metadata: &Metadata) -> u64 {
    let Some(Ok(file)) = (metadata.blocks() * 512 < metadata.len()).then(|| open(host)) else { return 0 };
    let (mut data, mut end) = (0, 0);
    while let Ok(start) = seek(&file, SeekFrom::Data(end)) {
        end = seek(&file, SeekFrom::Hole(start)).unwrap_or(metadata.len()).max(start + 1);
        data += end - start;
    }
    metadata.len().saturating_sub(data)
}
