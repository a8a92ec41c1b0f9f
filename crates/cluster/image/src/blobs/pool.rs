//! All of a node's blobs, and who has which.
//!
//! ```text
//! blobs/HASH           each blob. One with no other link is garbage
//! portions/USER/HASH   hard links to those that a user has
//! incoming/            what is being written or deleted
//! notes/BOOT/          symbolic links from a host file's identity and times to its hash
//! synced/HASH          an empty file for each blob that has been made durable
//! ```
//!
//! Knowing a hash gives no right to a blob. A user gets one by bringing its bytes, or from the pool's owner.

use std::collections::HashSet;
use std::fs::{self, DirBuilder, File, Metadata, Permissions};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use state::ContentHash;

use super::{BlobStore, BlobWriter, boot_id, has_hash, stamp_of, unless_missing};

/// A file changed more recently than this could change again without its times showing it.
const TIME_GRAIN: Duration = Duration::from_secs(2);
/// Folders keep others out, since all the links to a file have one mode.
const MODE: u32 = 0o555;
/// The sticky bit means nothing on a file. Here it marks a copy of a file that any user of some machine could read.
const PUBLIC_MODE: u32 = MODE | 0o1000;

#[derive(Clone, Debug)]
pub struct Pool(Arc<Folders>);

#[derive(Debug)]
struct Folders {
    stamp: SystemTime,
    blobs: PathBuf,
    portions: PathBuf,
    incoming: PathBuf,
    notes: PathBuf,
    synced: PathBuf,
}

/// The blobs that one user has, or all of them.
#[derive(Clone, Debug)]
pub struct Portion {
    pool: Pool,
    folder: Arc<Path>,
}

impl Pool {
    pub fn open(folder: &Path) -> io::Result<Self> {
        let boot = boot_id()?;
        let notes = folder.join("notes").join(&boot);
        let [blobs, incoming, portions, synced] =
            ["blobs", "incoming", "portions", "synced"].map(|name| folder.join(name));
        for folder in [&blobs, &incoming, &notes, &portions, &synced] {
            DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        }
        Ok(Self(Arc::new(Folders { stamp: stamp_of(&boot), blobs, portions, incoming, notes, synced })))
    }

    pub fn whole(&self) -> Portion {
        Portion { pool: self.clone(), folder: self.0.blobs.as_path().into() }
    }

    pub fn portion(&self, user: &str) -> io::Result<Portion> {
        let folder = self.0.portions.join(user);
        fs::create_dir_all(&folder)?;
        fs::set_permissions(&folder, Permissions::from_mode(0o755))?;
        Ok(Portion { pool: self.clone(), folder: folder.into() })
    }

    /// Whether the pool has the blob. If so, its time as garbage starts afresh.
    pub fn hold(&self, blob: ContentHash) -> bool {
        let store = self.whole().store();
        store.open_blob(blob).and_then(|file| file.set_modified(self.0.stamp)).is_ok()
    }

    pub fn is_public(&self, blob: ContentHash) -> bool {
        fs::metadata(self.whole().path(blob)).is_ok_and(|found| found.mode() & 0o7777 == PUBLIC_MODE)
    }

    /// Says that the blob is nobody's secret.
    pub fn publish(&self, blob: ContentHash) -> io::Result<()> {
        fs::set_permissions(self.whole().path(blob), Permissions::from_mode(PUBLIC_MODE))
    }

    /// Takes away the portions of all others, at once.
    pub fn keep_only(&self, users: &HashSet<String>) -> io::Result<()> {
        for entry in fs::read_dir(&self.0.portions)? {
            let entry = entry?;
            if !users.contains(&*entry.file_name().to_string_lossy()) {
                fs::rename(entry.path(), self.0.incoming.join(format!("{:x}", rand::random::<u64>())))?;
            }
        }
        Ok(())
    }

    /// Removes the blobs that nobody has had or asked for within `grace`, and returns how many bytes that freed.
    pub fn collect_garbage(&self, grace: Duration) -> io::Result<u64> {
        for entry in fs::read_dir(&self.0.incoming)? {
            let path = entry?.path();
            match unless_missing(fs::metadata(&path))? {
                Some(found) if found.is_dir() => fs::remove_dir_all(path)?,
                Some(found) if age(&found) >= grace => unless_missing(fs::remove_file(path)).map(drop)?,
                _ => {}
            }
        }
        let mut freed = 0;
        for entry in fs::read_dir(&self.0.blobs)? {
            let entry = entry?;
            let is_garbage = |found: &Metadata| found.nlink() == 1 && age(found) >= grace;
            if let Some(found) = unless_missing(entry.metadata())?.filter(is_garbage) {
                unless_missing(fs::remove_file(self.0.synced.join(entry.file_name())))?;
                unless_missing(fs::remove_file(entry.path()))?;
                freed += found.len();
            }
        }
        self.remove_stale_notes().map(|()| freed)
    }

    fn remove_stale_notes(&self) -> io::Result<()> {
        for entry in fs::read_dir(&self.0.notes)? {
            let note = entry?.path();
            if read_note(&note).is_none_or(|blob| !self.whole().path(blob).exists()) {
                unless_missing(fs::remove_file(note))?;
            }
        }
        for entry in fs::read_dir(self.0.notes.parent().expect("notes are kept by boot"))? {
            let notes = entry?.path();
            if notes != self.0.notes {
                unless_missing(fs::remove_dir_all(notes))?;
            }
        }
        Ok(())
    }

    fn note_path(&self, file: &Metadata) -> PathBuf {
        let times = [file.mtime(), file.mtime_nsec(), file.ctime(), file.ctime_nsec()];
        let times = times.map(|time| format!("{time:x}")).join("-");
        self.0.notes.join(format!("{:x}-{:x}-{:x}-{times}", file.dev(), file.ino(), file.len()))
    }
}

impl Portion {
    pub fn folder(&self) -> &Path {
        &self.folder
    }

    pub fn store(&self) -> BlobStore {
        BlobStore { folder: self.folder.clone(), stamp: self.pool.0.stamp, writer: Arc::new(self.clone()) }
    }

    /// Gives this user a blob of the pool, and says whether it now has it intact.
    pub fn grant(&self, blob: ContentHash) -> bool {
        self.link(blob).unwrap_or(false)
    }

    fn link(&self, blob: ContentHash) -> io::Result<bool> {
        let whole = self.pool.whole();
        if !self.store().contains(blob) && whole.store().contains(blob) {
            match fs::hard_link(whole.path(blob), self.path(blob)) {
                Err(raced) if matches!(raced.kind(), ErrorKind::AlreadyExists | ErrorKind::NotFound) => {}
                linked => linked?,
            }
        }
        Ok(self.store().contains(blob))
    }

    fn path(&self, blob: ContentHash) -> PathBuf {
        self.folder.join(blob.to_string())
    }
}

impl BlobWriter for Portion {
    fn ingest(&self, from: &mut dyn Read, expected: Option<ContentHash>) -> io::Result<(ContentHash, u64)> {
        let mut copy = tempfile::NamedTempFile::new_in(&self.pool.0.incoming)?;
        let (mut hasher, mut buffer) = (blake3::Hasher::new(), vec![0; 128 << 10]);
        loop {
            let count = match from.read(&mut buffer) {
                Ok(0) => break,
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                read => read?,
            };
            hasher.update(&buffer[..count]);
            copy.write_all(&buffer[..count])?;
        }
        let blob = ContentHash(hasher.finalize().into());
        if let Some(expected) = expected.filter(|expected| *expected != blob) {
            return Err(io::Error::new(
                ErrorKind::InvalidData,
                format!("expected blob {expected}, got {blob}"),
            ));
        }

        copy.as_file().set_permissions(Permissions::from_mode(MODE))?;
        copy.as_file().set_modified(self.pool.0.stamp)?;
        // An intact blob is never replaced, since it may be durable and this copy is not.
        if !self.pool.hold(blob) {
            match copy.persist_noclobber(self.pool.whole().path(blob)) {
                Err(failed) if failed.error.kind() != ErrorKind::AlreadyExists => return Err(failed.error),
                _ => {}
            }
        }
        self.link(blob)?.then_some((blob, hasher.count())).ok_or(ErrorKind::NotFound.into())
    }

    fn ingest_file(&self, file: &File) -> io::Result<(ContentHash, u64)> {
        let before = file.metadata()?;
        // A descriptor that only names a file is no proof of having its bytes.
        file.read_at(&mut [0], 0)?;
        let note = self.pool.note_path(&before);
        if let Some(blob) = read_note(&note).filter(|blob| self.grant(*blob)) {
            return Ok((blob, before.len()));
        }
        let (blob, len) = self.ingest(&mut FromStart { file, offset: 0 }, None)?;
        self.pool.publish(blob)?;
        let settled = age(&before) > TIME_GRAIN && len == before.len();
        if settled && note == self.pool.note_path(&file.metadata()?) {
            // A note that can't be made costs only hashing the file again.
            let _ = symlink(blob.to_string(), note);
        }
        Ok((blob, len))
    }

    fn verify(&self, blob: ContentHash) -> io::Result<bool> {
        let Some(file) = unless_missing(File::open(self.path(blob)))? else { return Ok(false) };
        let intact = has_hash(&file, blob)?;
        // Whoever else has a link to a damaged blob will look for itself.
        file.set_modified(if intact { self.pool.0.stamp } else { SystemTime::now() })?;
        if !intact {
            unless_missing(fs::remove_file(self.path(blob)))?;
            if *self.folder == self.pool.0.blobs {
                unless_missing(fs::remove_file(self.pool.0.synced.join(blob.to_string())))?;
            }
        }
        Ok(intact)
    }

    fn make_durable(&self, blob: ContentHash) -> io::Result<()> {
        self.store().open_blob(blob)?.sync_all()?;
        let above = self.pool.0.portions.ancestors().take(2);
        above.chain([&*self.folder]).try_for_each(|folder| File::open(folder)?.sync_all())?;
        File::create(self.pool.0.synced.join(blob.to_string())).map(drop)
    }
}

fn read_note(note: &Path) -> Option<ContentHash> {
    blake3::Hash::from_hex(fs::read_link(note).ok()?.to_str()?).ok().map(|hash| ContentHash(hash.into()))
}

/// How long ago anything about the file changed, its links included.
fn age(file: &Metadata) -> Duration {
    let changed = Duration::new(file.ctime().max(0) as u64, file.ctime_nsec() as u32);
    (SystemTime::UNIX_EPOCH + changed).elapsed().unwrap_or_default()
}

/// Reads a file from its start, whatever its own position.
struct FromStart<'a> {
    file: &'a File,
    offset: u64,
}

impl Read for FromStart<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let count = self.file.read_at(into, self.offset)?;
        self.offset += count as u64;
        Ok(count)
    }
}
