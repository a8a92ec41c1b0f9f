//! The files that an image comes in: a folder, or a tar of one, which may be compressed.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Take};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Component, Path, PathBuf};

use super::{ImageError, layer};

const MAX_LINKS: usize = 8;

pub(super) enum Source {
    Folder(PathBuf),
    Archive { file: File, members: HashMap<PathBuf, Member> },
}

pub(super) enum Member {
    Bytes(Range<u64>),
    /// `docker save` has these for a layer that is used twice.
    Link(PathBuf),
}

impl Source {
    pub fn open(path: &Path) -> Result<Self, ImageError> {
        if path.is_dir() {
            return Ok(Self::Folder(path.to_owned()));
        }
        let (mut file, mut members) = (File::open(path)?, HashMap::new());
        if !is_tar(&file) {
            let mut plain = tempfile::tempfile()?;
            layer::unpack_into(file, &mut plain)?;
            plain.rewind()?;
            file = Some(plain).filter(is_tar).ok_or(ImageError::NotAnImage)?;
        }
        let length = file.metadata()?.len();
        for member in tar::Archive::new(&file).entries_with_seek()? {
            // The library's words would quote what it has found in the place of a header.
            let member = member.map_err(|_| ImageError::CutOff)?;
            if member.header().entry_type().is_pax_global_extensions() || layer::is_label(member.header()) {
                continue;
            }
            let (name, start) = (tidy(&member.path()?), member.raw_file_position());
            let is_sparse = member.header().entry_type().is_gnu_sparse();
            let stored = if is_sparse { member.header().entry_size()? } else { member.size() };
            let found = match member.link_name()? {
                Some(target) if member.header().entry_type().is_hard_link() => Member::Link(tidy(&target)),
                Some(target) => Member::Link(tidy(&name.with_file_name("").join(target))),
                None if start.saturating_add(stored) > length => return Err(ImageError::CutOff),
                None => Member::Bytes(start..start + stored),
            };
            members.insert(name, found);
        }
        Ok(Self::Archive { file, members })
    }

    /// Read one to its end before asking for the next.
    pub fn member(&self, name: &str) -> Result<Take<File>, ImageError> {
        let (mut path, missing) = (tidy(name.as_ref()), || ImageError::Missing(name.to_owned()));
        match self {
            Self::Folder(folder) => match File::open(folder.join(path)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Err(missing()),
                file => Ok(file?.take(u64::MAX)),
            },
            Self::Archive { file, members } => {
                for _ in 0..MAX_LINKS {
                    match members.get(&path).ok_or_else(missing)? {
                        Member::Link(target) => path.clone_from(target),
                        Member::Bytes(bytes) => {
                            let mut file = file.try_clone()?;
                            file.seek(SeekFrom::Start(bytes.start))?;
                            return Ok(file.take(bytes.end - bytes.start));
                        }
                    }
                }
                Err(missing())
            }
        }
    }
}

/// A pipe is not, since it can't be read at an offset.
fn is_tar(file: &File) -> bool {
    let mut magic = [0; 5];
    file.read_exact_at(&mut magic, 257).is_ok() && magic == *b"ustar"
}

/// Relative, and never above the top.
fn tidy(path: &Path) -> PathBuf {
    path.components().fold(PathBuf::new(), |mut tidy, part| {
        match part {
            Component::Normal(name) => tidy.push(name),
            Component::ParentDir => _ = tidy.pop(),
            _ => {}
        }
        tidy
    })
}
