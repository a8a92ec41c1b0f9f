//! `--copy`: files of the caller's machine, laid over the base.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use image::BlobStore;
use model::{CopiedContent, CopiedFile, ProgramSpec, User, path_text};
use trees::{Shape, SystemFolders};

use super::attributes;
use super::manifest::{Manifest, join};

/// `HOST_PATH[:GUEST_PATH]`. A relative guest path starts at the program's working directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopySpec {
    pub host: PathBuf,
    pub guest: String,
}

impl FromStr for CopySpec {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.rsplit_once(':').unwrap_or((text, text)) {
            ("", _) | (_, "") => Err("expected HOST_PATH or HOST_PATH:GUEST_PATH"),
            (host, guest) => Ok(Self { host: host.into(), guest: guest.to_owned() }),
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("can't copy {}: {cause}", path.display())]
pub struct CopyError {
    path: PathBuf,
    cause: io::Error,
}

/// Whom copies belong to.
#[derive(Clone, Copy)]
pub enum Owners {
    /// The program's user. A program that starts as root and sees the machine's accounts is likely to become
    /// one of them, so what belongs to a system account stays its own.
    Program,
    /// Whoever has the same numbers as the originals' owners.
    Kept,
}

/// Debian's and most other systems' accounts for servers.
const SYSTEM_ACCOUNTS: std::ops::Range<u32> = 1..1000;

/// A machine's root has these too, and they may be brought while they are empty.
const KERNELS_FOLDERS: [&str; 5] = ["/proc", "/sys", "/dev", "/dev/pts", "/dev/shm"];
const NO_FILE: &str = "it is not a file, a folder or a symbolic link";

impl Owners {
    fn assign(self, program: &ProgramSpec, file: &mut CopiedFile) {
        let is_a_servers =
            program.user.uid == 0 && !program.whole_base && SYSTEM_ACCOUNTS.contains(&file.uid);
        if matches!(self, Self::Program) && !is_a_servers {
            (file.uid, file.gid) = (program.user.uid, program.user.gid);
        }
    }
}

/// Adds a file or folder to what a program starts with, and puts the contents in `blobs`.
///
/// As with `cp`, a file whose destination is a folder goes inside it.
pub fn add_copy(program: &mut ProgramSpec, copy: &CopySpec, blobs: &BlobStore) -> Result<(), CopyError> {
    Originals::default().add_copies(Owners::Program, program, std::slice::from_ref(copy), blobs)
}

/// Where a file of this name would go, if it were copied to `guest`.
pub fn place_of_copy(program: &ProgramSpec, name: &str, guest: &str) -> io::Result<String> {
    let copy = CopySpec { host: name.into(), guest: guest.to_owned() };
    destination(program, &Manifest::again(program.copies.clone()), &copy, false)
}

/// A file there would be hidden, or take the place of a device.
pub fn require_outside_kernels(path: &str) -> io::Result<()> {
    if KERNELS_FOLDERS.iter().any(|it| Path::new(path).starts_with(it)) && !path.starts_with("/dev/shm/") {
        return Err(io::Error::other(format!(
            "it can't go to {path}, since that folder is the kernel's: choose another, such as /run"
        )));
    }
    Ok(())
}

/// Gives the program's user the copies that were made for a `former` one.
pub fn hand_over_copies(program: &mut ProgramSpec, former: User) {
    let was_theirs =
        |file: &&mut CopiedFile| !file.is_from_image && User { uid: file.uid, gid: file.gid } == former;
    for file in program.copies.iter_mut().filter(was_theirs).filter(|_| !program.origins.keeps_owners) {
        (file.uid, file.gid) = (program.user.uid, program.user.gid);
    }
}

/// The files and folders that a command has read into one store. A fleet file names the same few on thousands of lines.
#[derive(Default)]
pub struct Originals(BTreeMap<PathBuf, Original>);

/// A file, or a folder and all that is in it, parents first, with paths relative to itself.
#[derive(Default)]
pub struct Original {
    pub files: Vec<CopiedFile>,
    /// Those of each file that has several, by its device and inode.
    pub names: BTreeMap<(u64, u64), BTreeSet<String>>,
    /// `files` has each as an empty folder.
    pub fifos: BTreeSet<String>,
}

impl Original {
    fn read(host: &Path, blobs: &BlobStore) -> Result<Self, CopyError> {
        let metadata = fs::metadata(host).map_err(|cause| CopyError { path: host.to_owned(), cause })?;
        let mut original = Self::default();
        add_tree(&mut original, host, &metadata, String::new(), blobs).map(|()| original)
    }
}

impl Originals {
    /// As [`add_copy`], for each in turn.
    pub fn add_copies(
        &mut self,
        owners: Owners,
        program: &mut ProgramSpec,
        copies: &[CopySpec],
        blobs: &BlobStore,
    ) -> Result<(), CopyError> {
        let mut manifest = Manifest::again(std::mem::take(&mut program.copies));
        let outcome = copies.iter().try_for_each(|copy| {
            let guest = destination(program, &manifest, copy, copy.host.is_dir());
            let failed = |cause| CopyError { path: copy.host.clone(), cause };
            let guest = guest.map_err(failed)?;
            let mut above = guest.match_indices('/').filter_map(|(end, _)| manifest.get(&guest[..end]));
            if above.any(|it| it.content != CopiedContent::Directory) {
                return Err(failed(io::Error::other(format!(
                    "it can't go to {guest}, which lies beneath a file"
                ))));
            }
            if !self.0.contains_key(&copy.host) {
                self.0.insert(copy.host.clone(), Original::read(&copy.host, blobs)?);
            }
            let (Original { files, names, fifos }, mut brought) = (&self.0[&copy.host], BTreeSet::new());
            if let Some(fifo) = fifos.first() {
                return Err(CopyError { path: copy.host.join(fifo), cause: io::Error::other(NO_FILE) });
            }
            let is_of_image = |manifest: &Manifest, names: &[String]| {
                names.iter().any(|it| manifest.get(it).is_some_and(|file| file.is_from_image))
            };
            let (mut of_image, mut copied): (Vec<_>, Vec<_>) =
                program.hard_links.drain(..).partition(|names| is_of_image(&manifest, names));
            for mut file in files.iter().cloned() {
                owners.assign(program, &mut file);
                let path = if file.path.is_empty() { guest.clone() } else { join(&guest, &file.path) };
                if file.content != CopiedContent::Directory || !KERNELS_FOLDERS.contains(&path.as_str()) {
                    require_outside_kernels(&path).map_err(failed)?;
                }
                brought.insert(path.clone());
                manifest.insert(CopiedFile { path, ..file });
            }
            of_image.retain(|names| is_of_image(&manifest, names));
            let stays = |path: &String| !brought.contains(path) && manifest.get(path).is_some();
            copied.iter_mut().for_each(|names| names.retain(stays));
            copied.extend(names.values().map(|names| names.iter().map(|it| join(&guest, it)).collect()));
            copied.retain(|names| names.len() > 1);
            copied.sort();
            program.hard_links = [of_image, copied].concat();
            Ok(())
        });
        program.copies = manifest.into_files();
        outcome
    }
}

/// Contents go in `blobs`.
pub fn list_files(
    owners: Owners,
    program: &ProgramSpec,
    host: &Path,
    blobs: &BlobStore,
) -> Result<Original, CopyError> {
    let mut original = Original::read(host, blobs)?;
    original.files.iter_mut().for_each(|file| owners.assign(program, file));
    original.names.retain(|_, names| names.len() > 1);
    Ok(original)
}

fn destination(
    program: &ProgramSpec,
    manifest: &Manifest,
    copy: &CopySpec,
    is_folder: bool,
) -> io::Result<String> {
    let system = (!program.whole_base).then(|| SystemFolders::new("/"));
    let system_kind = |path: &str| Some(system.as_ref()?.entry(path.as_bytes()).ok()??.shape);
    let link_beneath = |path: &str| match system_kind(path)? {
        Shape::Link { target } => String::from_utf8(target).ok(),
        _ => None,
    };
    let written = match copy.guest.starts_with('/') {
        true => copy.guest.clone(),
        false => join(program.workdir.as_deref().unwrap_or("/"), &copy.guest),
    };
    let guest = manifest
        .resolve(&written, link_beneath)
        .ok_or_else(|| io::Error::other(format!("{written} is a loop of symbolic links")))?;
    let is_made_at_start = || {
        let made = program.image.iter().flat_map(|image| &image.volumes).chain(&program.workdir);
        made.filter_map(|path| manifest.resolve(path, link_beneath))
            .any(|it| Path::new(&it).starts_with(&guest))
    };
    let names_folder = written.ends_with('/')
        || kernel::fs::is_standard_directory(&guest)
        || manifest.has_files_beneath(&guest)
        || match manifest.get(&guest) {
            Some(file) => file.content == CopiedContent::Directory,
            None => system_kind(&guest).map_or_else(is_made_at_start, |shape| shape == Shape::Folder),
        };
    match copy.host.file_name() {
        Some(name) if names_folder && !is_folder => Ok(join(&guest, &text(name.as_ref()))),
        _ => Ok(guest),
    }
}

fn add_tree(
    original: &mut Original,
    host: &Path,
    metadata: &Metadata,
    guest: String,
    blobs: &BlobStore,
) -> Result<(), CopyError> {
    let failed = |cause| CopyError { path: host.to_owned(), cause };
    // One that is named itself is likely to be `<(command)`, whose output is meant.
    let is_fifo = metadata.file_type().is_fifo() && !guest.is_empty();
    let Some(content) =
        content(host, metadata, blobs).map_err(failed)?.or(is_fifo.then_some(CopiedContent::Directory))
    else {
        return Err(failed(io::Error::other(NO_FILE)));
    };
    let modified = super::nanoseconds(metadata.mtime(), metadata.mtime_nsec());
    let mut mode = metadata.mode() & 0o7777;
    // The top may have been named by a link.
    let real = guest.is_empty().then(|| host.canonicalize().ok()).flatten();
    attributes::drop_all(real.as_deref().unwrap_or(host), &mut mode);
    original.fifos.extend(is_fifo.then(|| guest.clone()));
    let (uid, gid) = (metadata.uid(), metadata.gid());
    if metadata.is_file() && metadata.nlink() > 1 {
        original.names.entry((metadata.dev(), metadata.ino())).or_default().insert(guest.clone());
    }
    original.files.push(CopiedFile {
        path: guest.clone(),
        mode,
        uid,
        gid,
        modified,
        content,
        is_from_image: false,
    });
    if metadata.is_dir() {
        for child in fs::read_dir(host).map_err(failed)? {
            let child = child.map_err(failed)?;
            let (name, metadata) = (child.file_name(), child.metadata().map_err(failed)?);
            let guest = Path::new(&guest).join(text(name.as_ref())).display().to_string();
            // What a server that ran here has left behind means nothing anywhere else.
            if !metadata.file_type().is_socket() {
                add_tree(original, &child.path(), &metadata, guest, blobs)?;
            }
        }
    }
    Ok(())
}

fn content(host: &Path, metadata: &Metadata, blobs: &BlobStore) -> io::Result<Option<CopiedContent>> {
    Ok(Some(if metadata.is_dir() {
        CopiedContent::Directory
    } else if metadata.is_symlink() {
        CopiedContent::Symlink { target: text(&fs::read_link(host)?) }
    } else if metadata.is_file() {
        let (hash, size) = blobs.ingest_file(&File::open(host)?)?;
        CopiedContent::File { hash, size }
    } else {
        return Ok(None);
    }))
}

fn text(name: &Path) -> String {
    path_text::from_bytes(name.as_os_str().as_bytes())
}
