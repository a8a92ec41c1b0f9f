//! All of a node's blobs, and who has which.
//!
//! ```text
//! blobs/HASH           each blob. One with no other link is garbage
//! blobs/HASH.sums      the checksums of a large one, which are linked and collected in the same way
//! portions/USER/HASH   hard links to those that a user has
//! incoming/            what is being written or deleted
//! notes/BOOT/          symbolic links from a host file's identity and times to its hash
//! synced/HASH          an empty file for each blob that has been made durable
//! ```
//!
//! Knowing a hash gives no right to a blob. A user gets one by bringing its bytes, or from the pool's owner.

use std::collections::{HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant, SystemTime};

use state::ContentHash;

use super::steps::InSteps;
use super::sums::{SMALL, Sums};
use super::{BlobStore, BlobWriter, boot_id, failing_blobs, stamp_of, unless_missing};
use crate::is_unreadable;
use crate::mending::{create_private, finish_mending, mend_folder, unless_damaged};

/// A file changed more recently than this could change again without its times showing it.
const TIME_GRAIN: Duration = Duration::from_secs(2);
/// Folders keep others out, since all the links to a file have one mode.
const MODE: u32 = 0o555;
/// The sticky bit means nothing on a file. Here it marks a copy of a file that any user of some machine could read.
const PUBLIC_MODE: u32 = MODE | 0o1000;
const PORTION_MODE: u32 = 0o755;

#[derive(Clone, Debug)]
pub struct Pool(pub(super) Arc<Folders>);

#[derive(Debug)]
pub(super) struct Folders {
    stamp: SystemTime,
    blobs: PathBuf,
    pub portions: PathBuf,
    incoming: PathBuf,
    notes: PathBuf,
    synced: PathBuf,
    pub flush: Flush,
    /// The blobs that this process has written and never tried to sync, each with its inode.
    never_synced: Mutex<HashMap<ContentHash, u64>>,
    /// When an operator last asked whether each is here, and so is about to use it.
    offered: Mutex<HashMap<ContentHash, Instant>>,
}

/// Syncs a blob's file.
type Flush = fn(&File) -> io::Result<()>;

/// The blobs that one user has, or all of them.
#[derive(Clone, Debug)]
pub struct Portion {
    pub(super) pool: Pool,
    pub(super) folder: Arc<Path>,
}

impl Pool {
    pub fn open(folder: &Path) -> io::Result<Self> {
        Self::flushed_by(folder, File::sync_all)
    }

    /// With something that stands in for the disk.
    pub fn flushed_by(folder: &Path, flush: Flush) -> io::Result<Self> {
        // That takes room, and may not be needed.
        let _ = mend_folder(folder);
        let boot = boot_id()?;
        let notes = folder.join("notes").join(&boot);
        let [blobs, incoming, portions, synced] =
            ["blobs", "incoming", "portions", "synced"].map(|name| folder.join(name));
        for shared in [&blobs, &incoming, &portions, &synced] {
            create_private(shared)?;
            let _ = finish_mending(shared);
        }
        // A full disk must not keep a node from starting.
        let _ = create_private(&notes);
        let (stamp, never_synced, offered) = (stamp_of(&boot), Mutex::default(), Mutex::default());
        Ok(Self(Arc::new(Folders {
            stamp,
            blobs,
            portions,
            incoming,
            notes,
            synced,
            flush,
            never_synced,
            offered,
        })))
    }

    pub fn whole(&self) -> Portion {
        Portion { pool: self.clone(), folder: self.0.blobs.as_path().into() }
    }

    /// One that exists is not written to, so that a disk which takes no writes can still be read.
    pub fn portion(&self, user: &str) -> io::Result<Portion> {
        let folder = self.0.portions.join(user);
        if !fs::metadata(&folder).is_ok_and(|found| found.is_dir() && found.mode() & 0o7777 == PORTION_MODE) {
            fs::create_dir_all(&folder)?;
            fs::set_permissions(&folder, Permissions::from_mode(PORTION_MODE))?;
        }
        Ok(Portion { pool: self.clone(), folder: folder.into() })
    }

    /// [Mends](mend_folder) the folders that all users share. What is damaged is then lost like any other blob.
    pub fn mend(&self) -> io::Result<()> {
        let Folders { blobs, portions, incoming, synced, .. } = &*self.0;
        blobs.parent().map(mend_folder).transpose()?;
        [blobs, portions, incoming, synced]
            .into_iter()
            .try_for_each(|it| create_private(it).and(mend_folder(it)))
    }

    /// No process may be working in it.
    pub fn mend_portion(&self, user: &str) -> io::Result<()> {
        mend_folder(&self.0.portions.join(user))
    }

    pub fn inode_of_portion(&self, user: &str) -> Option<u64> {
        fs::metadata(self.0.portions.join(user)).ok().map(|it| it.ino())
    }

    /// Whether the pool has the blob. If so, its time as garbage starts afresh.
    pub fn hold(&self, blob: ContentHash) -> bool {
        let whole = self.whole();
        self.offered().insert(blob, Instant::now());
        let refresh = || File::open(whole.path(blob))?.set_modified(self.0.stamp);
        whole.store().contains(blob) && refresh().is_ok()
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
            // One that is being mended has a longer name.
            if !users.contains(&*entry.path().file_stem().unwrap_or_default().to_string_lossy()) {
                unless_damaged(fs::rename(entry.path(), self.new_incoming()))?;
            }
        }
        Ok(())
    }

    /// Takes away one user's portion, and returns the names that it had. That frees no room yet, and so is quick.
    pub fn take_away(&self, user: &str) -> io::Result<Vec<OsString>> {
        let folder = self.0.portions.join(user);
        let entries = unless_missing(fs::read_dir(&folder))?.into_iter().flatten();
        let names = entries.map(|entry| Ok(entry?.file_name())).collect::<io::Result<_>>()?;
        unless_missing(fs::remove_dir_all(folder)).map(|_| names)
    }

    /// Removes those of the `names` that no user has, with no grace, unless an operator is about to use them.
    pub fn collect_now(&self, names: &[OsString], unless_offered_within: Duration) -> io::Result<u64> {
        let is_offered = |name: &OsStr| {
            let blob = Path::new(name).file_stem().and_then(OsStr::to_str).and_then(parse_hash);
            blob.is_some_and(|it| {
                self.offered().get(&it).is_some_and(|at| at.elapsed() < unless_offered_within)
            })
        };
        names.iter().map(|name| self.remove_if_unused(name, |_| !is_offered(name))).sum()
    }

    /// Returns how many bytes that freed.
    fn remove_if_unused(&self, name: &OsStr, is_due: impl Fn(&Metadata) -> bool) -> io::Result<u64> {
        let path = self.0.blobs.join(name);
        let found = unless_missing(fs::symlink_metadata(&path))?;
        let Some(garbage) = found.filter(|found| found.nlink() == 1 && is_due(found)) else { return Ok(0) };
        unless_missing(fs::remove_file(self.0.synced.join(name)))?;
        unless_missing(fs::remove_file(path)).map(|_| garbage.len())
    }

    /// Removes the blobs that nobody has had or asked for within `grace`, and returns how many bytes that freed.
    pub fn collect_garbage(&self, grace: Duration) -> io::Result<u64> {
        for entry in fs::read_dir(&self.0.incoming)? {
            let path = entry?.path();
            match unless_missing(fs::metadata(&path))? {
                Some(found) if found.is_dir() => unless_damaged(fs::remove_dir_all(path))?,
                Some(found) if age(&found) >= grace => unless_missing(fs::remove_file(path)).map(drop)?,
                _ => {}
            }
        }
        self.offered().retain(|_, at| at.elapsed() < grace);
        let mut freed = 0;
        for entry in fs::read_dir(&self.0.blobs)? {
            freed += self.remove_if_unused(&entry?.file_name(), |found| age(found) >= grace)?;
        }
        let unsynced = Vec::from_iter(self.never_synced().keys().copied());
        for gone in unsynced.into_iter().filter(|blob| !self.whole().path(*blob).exists()) {
            self.never_synced().remove(&gone);
        }
        self.remove_stale_notes().map(|()| freed)
    }

    fn new_incoming(&self) -> PathBuf {
        self.0.incoming.join(format!("{:x}", rand::random::<u64>()))
    }

    fn remove_stale_notes(&self) -> io::Result<()> {
        for entry in fs::read_dir(self.0.notes.parent().expect("notes are kept by boot"))? {
            let notes = entry?.path();
            if notes != self.0.notes {
                unless_missing(fs::remove_dir_all(notes))?;
            }
        }
        create_private(&self.0.notes)?;
        for entry in fs::read_dir(&self.0.notes)? {
            let note = entry?.path();
            if read_note(&note).is_none_or(|blob| !self.whole().path(blob).exists()) {
                unless_missing(fs::remove_file(note))?;
            }
        }
        Ok(())
    }

    pub(super) fn synced_note(&self, blob: ContentHash) -> PathBuf {
        self.0.synced.join(blob.to_string())
    }

    pub(super) fn never_synced(&self) -> MutexGuard<'_, HashMap<ContentHash, u64>> {
        self.0.never_synced.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn offered(&self) -> MutexGuard<'_, HashMap<ContentHash, Instant>> {
        self.0.offered.lock().unwrap_or_else(PoisonError::into_inner)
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
        let (folder, writer) = (self.folder.clone(), Arc::new(self.clone()));
        BlobStore { folder, stamp: self.pool.0.stamp, writer, has_missed: Arc::default() }
    }

    /// Gives this user a blob of the pool, and says whether it now has it intact.
    pub fn grant(&self, blob: ContentHash) -> bool {
        self.link(blob).unwrap_or(false)
    }

    /// All that it has been given.
    pub fn blobs(&self) -> io::Result<Vec<ContentHash>> {
        let names = fs::read_dir(&self.folder)?
            .map(|entry| Ok(entry?.file_name()))
            .collect::<io::Result<Vec<_>>>()?;
        let hashes = names.iter().filter_map(|name| blake3::Hash::from_hex(name.as_encoded_bytes()).ok());
        Ok(hashes.map(|hash| ContentHash(hash.into())).collect())
    }

    /// Grants many. After a reboot each has to be hashed.
    pub fn grant_all(&self, blobs: &[ContentHash]) {
        let _ = failing_blobs(blobs, |blob| Ok(self.grant(blob)));
    }

    fn link(&self, blob: ContentHash) -> io::Result<bool> {
        let whole = self.pool.whole();
        if !self.store().contains(blob) && whole.store().contains(blob) {
            if self.path(blob).exists() && !self.has_the_pools(blob) {
                unless_missing(fs::remove_file(self.path(blob)))?;
            }
            match fs::hard_link(whole.path(blob), self.path(blob)) {
                Err(raced) if matches!(raced.kind(), ErrorKind::AlreadyExists | ErrorKind::NotFound) => {}
                linked => linked?,
            }
            let _ = self.link_sums(blob);
        }
        Ok(self.store().contains(blob))
    }

    fn link_sums(&self, blob: ContentHash) -> io::Result<()> {
        let [pools, own] = [&self.pool.whole(), self].map(|portion| Sums::path_beside(&portion.path(blob)));
        if pools != own && pools.exists() {
            unless_missing(fs::remove_file(&own))?;
            fs::hard_link(pools, own)?;
        }
        Ok(())
    }

    /// If this fails, a reader makes them for itself.
    fn keep_sums(&self, blob: ContentHash, sums: &Sums) -> io::Result<()> {
        if sums.len <= SMALL || Sums::load(&self.path(blob), blob).is_some() {
            return Ok(());
        }
        let mut file = tempfile::NamedTempFile::new_in(&self.pool.0.incoming)?;
        file.write_all(&sums.encode(blob))?;
        file.as_file().set_permissions(Permissions::from_mode(MODE))?;
        file.persist(Sums::path_beside(&self.pool.whole().path(blob)))?;
        self.link_sums(blob)
    }

    /// Hashes the blob, and says whether it is there and intact. One with wrong bytes is removed. One that the
    /// disk doesn't give stays until a sound copy takes its place: the error may pass, and every node may have it.
    pub(super) fn check(&self, blob: ContentHash) -> io::Result<bool> {
        let found = match unless_missing(File::open(self.path(blob))) {
            Ok(None) => return Ok(false),
            Ok(Some(file)) => match Sums::of_blob(&file, blob) {
                Err(error) if is_unreadable(&error) => {
                    self.distrust(blob);
                    return Ok(false);
                }
                sums => sums?.map(|sums| (file, sums)),
            },
            Err(error) if is_unreadable(&error) => None,
            Err(error) => return Err(error),
        };
        let Some((file, sums)) = found else { return self.condemn(blob).map(|()| false) };
        file.set_modified(self.pool.0.stamp)?;
        let _ = self.keep_sums(blob, &sums);
        Ok(true)
    }

    /// Whoever has a link to it will look for itself.
    fn distrust(&self, blob: ContentHash) {
        let _ = File::open(self.path(blob)).and_then(|file| file.set_modified(SystemTime::now()));
    }

    pub(super) fn condemn(&self, blob: ContentHash) -> io::Result<()> {
        self.distrust(blob);
        if self.has_the_pools(blob) {
            unless_missing(fs::remove_file(self.pool.synced_note(blob)))?;
            unless_missing(fs::remove_file(self.pool.whole().path(blob)))?;
        }
        unless_missing(fs::remove_file(self.path(blob))).map(drop)
    }

    pub(super) fn path(&self, blob: ContentHash) -> PathBuf {
        self.folder.join(blob.to_string())
    }
}

impl BlobWriter for Portion {
    fn ingest(&self, from: &mut dyn Read, expected: Option<ContentHash>) -> io::Result<(ContentHash, u64)> {
        let copy = tempfile::NamedTempFile::new_in(&self.pool.0.incoming)?;
        let mut steps = InSteps::new(copy.as_file());
        let (blob, sums) = Sums::of_stream(from, |bytes| steps.write(bytes))?;
        if let Some(expected) = expected.filter(|expected| *expected != blob) {
            return Err(io::Error::new(
                ErrorKind::InvalidData,
                format!("expected blob {expected}, got {blob}"),
            ));
        }

        copy.as_file().set_permissions(Permissions::from_mode(MODE))?;
        copy.as_file().set_modified(self.pool.0.stamp)?;
        // An intact blob is never replaced, since it may be durable and this copy is not.
        let whole = self.pool.whole();
        let inode = || unless_missing(fs::metadata(whole.path(blob))).map(|found| found.map(|it| it.ino()));
        let checked = inode()?;
        if !whole.check(blob)? {
            unless_missing(fs::remove_file(self.pool.synced_note(blob)))?;
            if checked.is_some() && inode()? == checked {
                unless_missing(fs::remove_file(whole.path(blob)))?;
            }
            let _ = whole.keep_sums(blob, &sums);
            match copy.persist_noclobber(whole.path(blob)) {
                Ok(file) => drop(self.pool.never_synced().insert(blob, file.metadata()?.ino())),
                Err(raced) if raced.error.kind() == ErrorKind::AlreadyExists => {}
                Err(failed) => return Err(failed.error),
            }
        }
        self.link(blob)?.then_some((blob, sums.len)).ok_or(ErrorKind::NotFound.into())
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
        self.check(blob)
    }

    fn make_durable(&self, blobs: &[ContentHash]) -> io::Result<()> {
        self.sync(blobs)
    }

    /// The pool keeps each for its grace, and for as long as another user has it.
    fn give_up(
        &self,
        blobs: &[ContentHash],
        unless_offered_within: Duration,
    ) -> io::Result<Vec<ContentHash>> {
        let mut staying = Vec::new();
        for &blob in blobs {
            let offered = self.pool.offered();
            if offered.get(&blob).is_some_and(|at| at.elapsed() < unless_offered_within) {
                staying.push(blob);
                continue;
            }
            unless_missing(fs::remove_file(self.path(blob)))?;
            unless_missing(fs::remove_file(Sums::path_beside(&self.path(blob))))?;
        }
        Ok(staying)
    }
}

fn read_note(note: &Path) -> Option<ContentHash> {
    parse_hash(fs::read_link(note).ok()?.to_str()?)
}

pub fn parse_hash(text: &str) -> Option<ContentHash> {
    blake3::Hash::from_hex(text).ok().map(|hash| ContentHash(hash.into()))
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
