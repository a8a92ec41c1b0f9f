//! Copying a program's files out of an image, without running it.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::io::{self, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use image::{BlobStore, Image};
use kernel::fs::{ExportedFile, ExportedKind};
use kernel::{Backing, Core, CorePiece, Kernel, LAST_CORE};
use model::ProgramSpec;
use state::{Format, ObjectId, Saved};
use tar::{EntryType, Header};

use crate::Setup;
use crate::base::{BaseFiles, FirstFiles};
use crate::records::Records;

/// The name that the members of an archive of `path` start with, unless it asks for a folder's contents.
pub fn top_of_archive(path: &str) -> Option<&OsStr> {
    Path::new(path).file_name().filter(|_| !path.ends_with("/."))
}

/// A copy of the kernel that an image has, which runs nothing, and its base.
pub(crate) fn load_files(
    program: &ProgramSpec,
    blobs: &BlobStore,
    image: &Image,
) -> io::Result<(Kernel, BaseFiles)> {
    let kernel =
        Format::of(image).and_then(|format| format.read(image, Kernel::restore)).map_err(io::Error::other)?;
    image.use_blobs(blobs.clone());
    let records = Format::of(image).and_then(|format| format.read(image, Records::load));
    let first = records.map_err(io::Error::other)?.first_files();
    let base = BaseFiles::new(program, blobs.clone()).beginning_with(first);
    Ok((kernel, base))
}

/// A file or folder that has been found in an image.
pub struct Archive {
    top: PathBuf,
    files: Vec<ExportedFile>,
    /// In place of any files.
    core: Option<Core>,
    base: BaseFiles,
}

impl Archive {
    pub fn find(setup: &Setup, image: &Image, path: &str) -> io::Result<Self> {
        let (mut kernel, mut base) = load_files(&setup.program, &setup.blobs, image)?;
        let top = Path::new(top_of_archive(path).unwrap_or(".".as_ref()));
        let path = Path::new(setup.program.workdir.as_deref().unwrap_or("/")).join(path);
        if let core @ Some(_) = crate::dump::core_at(&path, &kernel, image)? {
            return Ok(Self { top: top.to_owned(), files: Vec::new(), core, base });
        }
        let mut files = kernel.export_files(&mut base, path.as_os_str().as_bytes());
        if path == Path::new(LAST_CORE) {
            // The program may have put anything there.
            match files.as_deref_mut() {
                Ok([core]) if matches!(core.kind, ExportedKind::File { .. }) => core.permissions = 0o600,
                _ => return Err(io::Error::other("it has kept no core of a crash")),
            }
        }
        let files = files.map_err(|errno| io::Error::other(format!("{}: {errno}", path.display())))?;
        let is_folder = files.first().is_none_or(|it| matches!(it.kind, ExportedKind::Directory));
        if top == Path::new(".") && !is_folder {
            return Err(io::Error::other(format!("{}: it is not a folder", path.display())));
        }
        Ok(Self { top: top.to_owned(), files, core: None, base })
    }

    /// All that `write` needs of the image.
    pub fn objects(&self) -> BTreeSet<ObjectId> {
        let of_files = self.files.iter().filter_map(|file| match file.kind {
            ExportedKind::File { backing, .. } => backing,
            _ => None,
        });
        let of_core = self.core.iter().flat_map(|core| &core.pieces).map(|piece| piece.backing);
        let object = |backing| if let Backing::Object(object) = backing { Some(object) } else { None };
        of_files.chain(of_core).filter_map(object).collect()
    }

    /// Writes it as a tar archive.
    pub fn write(self, image: &Image, into: &mut dyn Write) -> io::Result<()> {
        let Self { top, files, core, mut base } = self;
        let mut archive = tar::Builder::new(into);
        if let Some(core) = core {
            append_core(&mut archive, &top, core, image, &mut base)?;
        }
        let name_of =
            |path: &[u8]| if path.is_empty() { top.clone() } else { top.join(OsStr::from_bytes(path)) };
        for ExportedFile { path, permissions, uid, gid, modified, kind, same_as } in files {
            let name = name_of(&path);
            let mut header = Header::new_gnu();
            header.set_mode(permissions);
            header.set_mtime(modified.try_into().unwrap_or(0));
            header.set_uid(uid.into());
            header.set_gid(gid.into());
            header.set_size(0);
            if let Some(first) = same_as {
                header.set_entry_type(EntryType::Link);
                set_target(&mut archive, &mut header, name_of(&first).as_os_str().as_bytes())?;
                archive.append_data(&mut header, name, io::empty())?;
                continue;
            }
            match kind {
                ExportedKind::Directory | ExportedKind::Fifo => {
                    let is_fifo = kind == ExportedKind::Fifo;
                    header.set_entry_type(if is_fifo { EntryType::Fifo } else { EntryType::Directory });
                    archive.append_data(&mut header, name, io::empty())?;
                }
                ExportedKind::Symlink { target } => {
                    header.set_entry_type(EntryType::Symlink);
                    set_target(&mut archive, &mut header, &target)?;
                    archive.append_data(&mut header, name, io::empty())?;
                }
                ExportedKind::File { size, backing } => {
                    header.set_size(size);
                    let contents = Contents { image, base: &mut base, backing, offset: 0 };
                    archive.append_data(&mut header, name, contents.take(size))?;
                }
            }
        }
        archive.finish()
    }
}

fn append_core(
    archive: &mut tar::Builder<impl Write>,
    name: &Path,
    Core { head, pieces }: Core,
    image: &Image,
    base: &mut BaseFiles,
) -> io::Result<()> {
    let mut header = Header::new_gnu();
    header.set_mode(0o600);
    header.set_mtime(std::time::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs()));
    header.set_uid(0);
    header.set_gid(0);
    header.set_size(head.len() as u64 + pieces.iter().map(|piece| piece.len).sum::<u64>());
    // Every part is whole pages, so the archive pads none.
    archive.append_data(&mut header, name, &head[..])?;
    pieces.into_iter().try_for_each(|CorePiece { len, backing, offset, .. }| {
        io::copy(&mut Contents { image, base, backing: Some(backing), offset }.take(len), archive.get_mut())
            .map(drop)
    })
}

/// The library's own way would tidy it, as if it were a path. One that is too long goes in an entry before `header`.
fn set_target(archive: &mut tar::Builder<impl Write>, header: &mut Header, target: &[u8]) -> io::Result<()> {
    let room = header.as_old().linkname.len();
    if target.len() > room {
        let mut long = Header::new_gnu();
        long.set_entry_type(EntryType::GNULongLink);
        long.set_size(target.len() as u64 + 1);
        archive.append_data(&mut long, "@LongLink", target.chain(&[0][..]))?;
    }
    header.set_link_name_literal(&target[..target.len().min(room)])
}

/// A file's bytes, and then zeros without end.
struct Contents<'a> {
    image: &'a Image,
    base: &'a mut BaseFiles,
    backing: Option<Backing>,
    offset: u64,
}

impl Read for Contents<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        match self.backing {
            Some(Backing::Object(object)) => {
                self.image.read(object, self.offset, into).map_err(io::Error::other)?
            }
            Some(Backing::Blob(blob)) => self.base.read(blob, self.offset, into)?,
            None => into.fill(0),
        }
        self.offset += into.len() as u64;
        Ok(into.len())
    }
}

/// The blobs that an image's kernel names, and those that say which system files it sees.
pub fn blobs_in_use(image: &Image, blobs: &BlobStore) -> io::Result<BTreeSet<state::ContentHash>> {
    let (kernel, base) = load_files(&ProgramSpec::default(), blobs, image)?;
    let FirstFiles { tree, settings } = base.first_files();
    Ok(kernel.blobs_in_use().into_iter().chain(tree).chain(settings).collect())
}
