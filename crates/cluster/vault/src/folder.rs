//! Opening the folder, and putting a file in it.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use files::create_private_folder;
pub use files::sync_folder as sync;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::sealing::{Key, KeyCheck, Sealer};

const VERSION: u32 = 1;
const FORMAT: &str = "format";
const LOCK: &str = "lock";
pub const CHUNKS: &str = "chunks";
pub const SERVICES: &str = "services";
pub const INCOMING: &str = "incoming";
/// The folder may have had other files before.
pub const UNFINISHED: &str = "understudy-";

#[derive(Serialize, Deserialize)]
struct Format {
    version: u32,
    key: Option<KeyCheck>,
}

pub struct Folder {
    pub path: PathBuf,
    pub sealer: Sealer,
    /// There is none if the file system has no locks, or is read-only and lacks the file.
    pub lock: io::Result<File>,
    /// Stands for all who are sure to share that lock.
    pub machine: String,
}

impl Folder {
    /// Of two that do so at once, one's format counts.
    pub fn create(path: &Path, key: Option<&Key>) -> io::Result<()> {
        create_private_folder(&path.join(INCOMING))?;
        if !has_chunks(path) && !path.join(FORMAT).exists() {
            let format = serde_json::to_vec(&Format { version: VERSION, key: key.map(KeyCheck::new) })?;
            match unnamed(&path.join(INCOMING), &Sealer::Plain.seal(&format))?
                .persist_noclobber(path.join(FORMAT))
            {
                Err(failure) if !path.join(FORMAT).exists() => return Err(failure.error),
                _ => sync(path)?,
            }
        }
        Ok(())
    }

    pub fn open(path: &Path, key: Option<&Key>) -> Result<Self> {
        Self::open_with(path, key, share_lock)
    }

    pub fn open_alone(path: &Path, key: Option<&Key>) -> Result<Self> {
        let folder = Self::open_with(path, key, open_lock)?;
        let lock = folder.lock.as_ref().map_err(|cause| anyhow!("can't open its file `{LOCK}`: {cause}"))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another process has it open"),
            outcome => outcome?,
        }
        Ok(folder)
    }

    fn open_with(path: &Path, key: Option<&Key>, lock: fn(&Path) -> io::Result<File>) -> Result<Self> {
        let format = match fs::read(path.join(FORMAT)) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
            Err(_) if has_chunks(path) => bail!("it is damaged, since its file `{FORMAT}` is missing"),
            Err(_) => bail!("it has no backups: name a folder that `understudy backup` has written to"),
            Ok(bytes) => {
                Sealer::Plain.unseal(bytes).with_context(|| format!("its file `{FORMAT}` is damaged"))?
            }
        };
        let format: Format = serde_json::from_slice(&format)?;
        ensure!(format.version == VERSION, "it is from a later release");
        let sealer = Sealer::new(format.key, key)?;
        Ok(Self {
            path: path.into(),
            sealer,
            machine: crate::turns::this_machine(),
            lock: lock(&path.join(LOCK)),
        })
    }

    /// Returns the file's size. Its name is durable once its folder has been [synced](sync).
    pub fn write(&self, path: &Path, contents: &[u8]) -> Result<u64> {
        let (file, size) = self.stage(&self.path.join(INCOMING), path, contents)?;
        file.persist(path).map_err(io::Error::from).with_context(|| self.unwritable())?;
        Ok(size)
    }

    /// The same, or nothing if the name is taken. Until it is whole, the file is in the folder `staging`.
    pub fn write_new(&self, staging: &Path, path: &Path, contents: &[u8]) -> Result<Option<u64>> {
        let (file, size) = self.stage(staging, path, contents)?;
        match file.persist_noclobber(path).map_err(io::Error::from) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(None),
            outcome => outcome.map(|_| Some(size)).with_context(|| self.unwritable()),
        }
    }

    fn stage(&self, staging: &Path, path: &Path, contents: &[u8]) -> Result<(NamedTempFile, u64)> {
        let sealed = self.sealer.seal(contents);
        let file = create_private_folder(path.parent().expect("it is in the folder"))
            .and_then(|()| unnamed(staging, &sealed));
        Ok((file.with_context(|| self.unwritable())?, sealed.len() as u64))
    }

    pub fn unwritable(&self) -> String {
        format!("can't write in {}", self.path.display())
    }

    pub fn read(&self, path: &Path) -> Result<Vec<u8>> {
        let sealed = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => bail!("{} is missing", path.display()),
            sealed => sealed.with_context(|| format!("can't read {}", path.display()))?,
        };
        self.sealer.unseal(sealed).with_context(|| damaged(path))
    }
}

/// Whoever can open the file can hold it, so it is private. Release 0.2 left it open to all.
fn open_lock(path: &Path) -> io::Result<File> {
    let lock = File::options().read(true).append(true).create(true).mode(files::PRIVATE).open(path);
    let lock = lock.or_else(|_| File::open(path))?;
    let (opened, named) = (lock.metadata()?, path.symlink_metadata()?);
    // It may be a link to any other file, and the folder may be read-only.
    if (opened.dev(), opened.ino()) == (named.dev(), named.ino()) && opened.mode() & 0o077 != 0 {
        let _ = lock.set_permissions(PermissionsExt::from_mode(files::PRIVATE));
    }
    Ok(lock)
}

fn share_lock(path: &Path) -> io::Result<File> {
    let lock = open_lock(path)?;
    match lock.try_lock_shared() {
        Err(TryLockError::WouldBlock) => {
            _ = writeln!(
                io::stderr(),
                "waiting for {}, which is held while old backups are deleted",
                path.display()
            );
            lock.lock_shared()?;
        }
        outcome => outcome?,
    }
    Ok(lock)
}

pub fn damaged(path: &Path) -> String {
    format!("{} is damaged or cut off", path.display())
}

/// Those that `parse` makes sense of. A folder that is missing has none.
pub fn names_in<T>(folder: &Path, parse: impl Fn(&str) -> Option<T>) -> Result<Vec<T>> {
    let entries = match fs::read_dir(folder).and_then(Iterator::collect::<io::Result<Vec<_>>>) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Vec::new(),
        entries => entries.with_context(|| format!("can't read {}", folder.display()))?,
    };
    Ok(entries.iter().filter_map(|entry| parse(entry.file_name().to_str()?)).collect())
}

fn has_chunks(path: &Path) -> bool {
    path.join(CHUNKS).exists()
}

fn unnamed(staging: &Path, bytes: &[u8]) -> io::Result<NamedTempFile> {
    let mut file = NamedTempFile::with_prefix_in(UNFINISHED, staging)?;
    file.write_all(bytes)?;
    file.as_file().sync_all().map(|()| file)
}
