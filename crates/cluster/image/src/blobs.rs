//! Base files by content hash, in a folder that the processes of a node share.
//!
//! A blob appears under its name by a rename, so any number of processes may add the same one. It is
//! not synced then: a power cut can leave a short file under a good name. So a blob is trusted only if
//! a note says that it was written or checked since the machine started, and is otherwise hashed again.
//!
//! Each user *claims* a blob before it looks for it. A blob that nobody claims is garbage.

use std::collections::HashSet;
use std::ffi::OsString;
use std::fs::{self, DirBuilder, File, Metadata, Permissions};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use state::ContentHash;

/// A file changed more recently than this could change again without its times showing it.
const TIME_GRAIN: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub struct BlobStore {
    folders: Arc<Folders>,
    /// Where this handle's claims go. A store that is never collected needs none.
    claims: Option<Arc<Path>>,
}

#[derive(Debug)]
struct Folders {
    blobs: PathBuf,
    incoming: PathBuf,
    /// Symbolic links from a file's identity and times to its hash. They hold until the machine restarts.
    notes: PathBuf,
    /// A folder for each user, with an empty file for each blob that it has looked for. Claiming takes a
    /// shared lock on this, and collecting an exclusive one.
    claims: PathBuf,
    /// An empty file for each blob that has been made durable.
    synced: PathBuf,
}

impl BlobStore {
    pub fn open(folder: &Path) -> io::Result<Self> {
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let notes = folder.join("notes").join(boot.trim());
        let [blobs, incoming, claims, synced] =
            ["blobs", "incoming", "claims", "synced"].map(|name| folder.join(name));
        [&blobs, &incoming, &notes, &claims, &synced].into_iter().try_for_each(|it| create_private(it))?;
        Ok(Self { folders: Arc::new(Folders { blobs, incoming, notes, claims, synced }), claims: None })
    }

    /// A handle that claims for `user` every blob that it is asked about.
    pub fn used_by(self, user: &str) -> Self {
        Self { claims: Some(self.folders.claims.join(user).into()), ..self }
    }

    /// Copies a host file in, unless a file with its identity and times is known. Returns hash and length.
    pub fn ingest_file(&self, file: &File) -> io::Result<(ContentHash, u64)> {
        let before = file.metadata()?;
        if let Some(blob) = self.noted(&before).filter(|blob| self.contains(*blob)) {
            return Ok((blob, before.len()));
        }
        let (blob, len) = self.ingest(FromStart { file, offset: 0 }, None)?;
        let settled = age(&before) > TIME_GRAIN && len == before.len();
        if settled && self.note_path(&before) == self.note_path(&file.metadata()?) {
            self.note(&before, blob);
        }
        Ok((blob, len))
    }

    /// Copies a stream in. Fails with `InvalidData` if it doesn't have the expected hash.
    pub fn ingest(
        &self,
        mut from: impl Read,
        expected: Option<ContentHash>,
    ) -> io::Result<(ContentHash, u64)> {
        let mut copy = tempfile::NamedTempFile::new_in(&self.folders.incoming)?;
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

        copy.as_file().set_permissions(Permissions::from_mode(0o555))?;
        // An intact blob is never replaced, since it may be durable and this copy is not.
        self.claim(blob)?;
        if !self.contains(blob) {
            match copy.persist_noclobber(self.path(blob)) {
                Ok(file) => self.note(&file.metadata()?, blob),
                Err(raced) if raced.error.kind() == ErrorKind::AlreadyExists => {}
                Err(failed) => return Err(failed.error),
            }
        }
        Ok((blob, hasher.count()))
    }

    /// Whether the blob is there and intact. The first time after the machine starts, this reads it all.
    pub fn contains(&self, blob: ContentHash) -> bool {
        let trusted =
            |found: Metadata| self.noted(&found) == Some(blob) || self.verify(blob).unwrap_or(false);
        self.claim(blob).is_ok() && fs::metadata(self.path(blob)).is_ok_and(trusted)
    }

    /// Read-only, and fit for executable mappings.
    pub fn open_blob(&self, blob: ContentHash) -> io::Result<File> {
        if !self.contains(blob) {
            return Err(io::Error::new(
                ErrorKind::NotFound,
                format!("base file {blob} is missing or damaged"),
            ));
        }
        File::open(self.path(blob))
    }

    pub fn make_durable(&self, blob: ContentHash) -> io::Result<()> {
        self.open_blob(blob)?.sync_all()?;
        let mut folders = self.folders.blobs.ancestors().take(2).chain(self.claims.as_deref());
        folders.try_for_each(|folder| File::open(folder)?.sync_all())?;
        File::create(self.folders.synced.join(blob.to_string())).map(drop)
    }

    /// For the faulty disk: does to the blobs that were never made durable what a power cut might.
    pub fn lose_unsynced(&self) -> io::Result<()> {
        for entry in fs::read_dir(&self.folders.blobs)? {
            let entry = entry?;
            if !self.folders.synced.join(entry.file_name()).exists() {
                fs::remove_file(entry.path())?;
                File::create(entry.path())?;
            }
        }
        Ok(())
    }

    /// Reads the blob to see whether it is there and intact. A damaged one is removed.
    pub fn verify(&self, blob: ContentHash) -> io::Result<bool> {
        self.claim(blob)?;
        let Some(file) = unless_missing(File::open(self.path(blob)))? else { return Ok(false) };
        let before = file.metadata()?;
        let intact = blake3::Hasher::new().update_reader(&file)?.finalize() == blob.0;
        if intact {
            self.note(&before, blob);
        } else {
            unless_missing(fs::remove_file(self.folders.synced.join(blob.to_string())))?;
            unless_missing(fs::remove_file(self.path(blob)))?;
        }
        Ok(intact)
    }

    /// Removes the blobs that nobody claims, and returns how many bytes that freed. The claims of `users`
    /// stand, and anyone else's lapse after `grace`.
    pub fn collect_garbage(&self, users: &HashSet<String>, grace: Duration) -> io::Result<u64> {
        let bin = tempfile::tempdir_in(&self.folders.incoming)?;
        // Deleting is slow, and replicas wait for this lock, so under it garbage is only moved.
        let lock = File::open(&self.folders.claims)?;
        lock.lock()?;
        let (claimed, mut freed) = (self.standing_claims(users, grace)?, 0);
        for entry in fs::read_dir(&self.folders.blobs)? {
            let name = entry?.file_name();
            if !claimed.contains(&name) {
                unless_missing(fs::remove_file(self.folders.synced.join(&name)))?;
                fs::rename(self.folders.blobs.join(&name), bin.path().join(&name))?;
                freed += fs::metadata(bin.path().join(&name))?.len();
            }
        }
        drop(lock);
        bin.close()?;
        self.remove_leftovers(grace)?;
        Ok(freed)
    }

    fn claim(&self, blob: ContentHash) -> io::Result<()> {
        let Some(claims) = &self.claims else { return Ok(()) };
        let lock = File::open(&self.folders.claims)?;
        lock.lock_shared()?;
        create_private(claims)?;
        File::create(claims.join(blob.to_string())).map(drop)
    }

    fn standing_claims(&self, users: &HashSet<String>, grace: Duration) -> io::Result<HashSet<OsString>> {
        let mut claimed = HashSet::new();
        for user in fs::read_dir(&self.folders.claims)? {
            let user = user?;
            let (mut stands, is_user) = (false, users.contains(&*user.file_name().to_string_lossy()));
            for claim in fs::read_dir(user.path())? {
                let claim = claim?;
                if is_user || age(&claim.metadata()?) < grace {
                    claimed.insert(claim.file_name());
                    stands = true;
                } else {
                    fs::remove_file(claim.path())?;
                }
            }
            if !stands {
                fs::remove_dir(user.path())?;
            }
        }
        Ok(claimed)
    }

    /// Removes what dead processes were writing, and the notes that no longer say anything.
    fn remove_leftovers(&self, grace: Duration) -> io::Result<()> {
        for entry in fs::read_dir(&self.folders.incoming)? {
            let path = entry?.path();
            if let Some(found) = unless_missing(fs::metadata(&path))?.filter(|found| age(found) >= grace) {
                unless_missing(if found.is_dir() {
                    fs::remove_dir_all(path)
                } else {
                    fs::remove_file(path)
                })?;
            }
        }
        for entry in fs::read_dir(&self.folders.notes)? {
            let note = entry?.path();
            if read_note(&note).is_none_or(|blob| !self.path(blob).exists()) {
                unless_missing(fs::remove_file(note))?;
            }
        }
        for entry in fs::read_dir(self.folders.notes.parent().expect("notes are kept by boot"))? {
            let notes = entry?.path();
            if notes != self.folders.notes {
                unless_missing(fs::remove_dir_all(notes))?;
            }
        }
        Ok(())
    }

    fn path(&self, blob: ContentHash) -> PathBuf {
        self.folders.blobs.join(blob.to_string())
    }

    fn note_path(&self, file: &Metadata) -> PathBuf {
        let times = [file.mtime(), file.mtime_nsec(), file.ctime(), file.ctime_nsec()];
        let times = times.map(|time| format!("{time:x}")).join("-");
        self.folders.notes.join(format!("{:x}-{:x}-{:x}-{times}", file.dev(), file.ino(), file.len()))
    }

    fn noted(&self, file: &Metadata) -> Option<ContentHash> {
        read_note(&self.note_path(file))
    }

    /// A note that can't be made costs only hashing the file again.
    fn note(&self, file: &Metadata, blob: ContentHash) {
        let _ = symlink(blob.to_string(), self.note_path(file));
    }
}

fn create_private(folder: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)
}

fn read_note(note: &Path) -> Option<ContentHash> {
    parse_hash(fs::read_link(note).ok()?.to_str()?)
}

fn parse_hash(hex: &str) -> Option<ContentHash> {
    blake3::Hash::from_hex(hex).ok().map(|hash| ContentHash(hash.into()))
}

/// How long ago anything about the file changed.
fn age(file: &Metadata) -> Duration {
    let changed = Duration::new(file.ctime().max(0) as u64, file.ctime_nsec() as u32);
    (SystemTime::UNIX_EPOCH + changed).elapsed().unwrap_or_default()
}

fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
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
