//! The files of all the trees that a machine holds, each once.
//!
//! ```text
//! files/HA/HASH   a file, or a manifest. It gets this name only once it is on the disk
//! kept/HASH       for each tree, an empty file whose time says when the tree was last wanted
//! whole/HASH      an empty file for each tree whose files were all there, until any file is found lost
//! incoming/       what is being written
//! notes/          what saves a capture time, and may be lost
//! ```
//!
//! They are copies, and not links to the machine's files, which a patch may overwrite in place. Several daemons may
//! share a store. Whoever reads a file checks its hash.

use std::collections::{BTreeSet, HashSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use bytesize::ByteSize;
use image::create_private;
use parking_lot::Mutex;
use rustix::fs::Advice;
use state::ContentHash;
use tempfile::{NamedTempFile, TempPath};

use crate::manifest::stored_files;

/// Replicas' logs may be on the same disk. They must not run out of room, nor wait for one sync of gigabytes.
const SPARE_ROOM: u64 = 512 << 20;
const SYNCED_AT_ONCE: u64 = 128 << 20;
/// Up to this many files are synced one by one, and not with all else on their file system.
const FEW: usize = 32;
const PIECE: usize = 256 << 10;
const BLOCK: u64 = 4096;

pub struct Store {
    pub(crate) folder: PathBuf,
}

impl Store {
    /// The folder is made when it is first written to.
    pub fn at(folder: impl Into<PathBuf>) -> Self {
        Self { folder: folder.into() }
    }

    pub fn has(&self, file: ContentHash) -> bool {
        self.path(file).exists()
    }

    /// If the bytes turn out to have another hash, call [`verify`](Self::verify).
    pub fn open(&self, file: ContentHash) -> io::Result<File> {
        File::open(self.path(file))
    }

    /// Reads a file that a tree has named. Unless it is sound, it is removed and no tree counts as whole.
    pub fn verify(&self, file: ContentHash) -> io::Result<bool> {
        match self.open(file).and_then(|opened| hash_of(&opened)) {
            Ok((hash, _)) if hash == file => return Ok(true),
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            Err(error) if !image::is_unreadable(&error) => return Err(error),
            _ => remove(&self.path(file))?,
        }
        self.doubt_all().map(|()| false)
    }

    pub fn is_whole(&self, tree: ContentHash) -> bool {
        self.marker("whole", tree).exists()
    }

    /// Starts a tree's time as garbage afresh, and says whether it is whole.
    pub fn keep(&self, tree: ContentHash) -> io::Result<bool> {
        let _no_collection = self.lock(File::lock_shared)?;
        File::create(self.marker("kept", tree))?.set_modified(SystemTime::now())?;
        Ok(self.is_whole(tree))
    }

    /// Keeps a tree, and returns the files that it lacks. If there are none, it is whole from now on.
    pub fn adopt(&self, manifest: &[u8]) -> io::Result<(ContentHash, Vec<ContentHash>)> {
        let (files, batch) = (stored_files(manifest)?, self.batch()?);
        let tree = batch.add_bytes(manifest)?;
        self.keep(tree)?;
        batch.finish()?;
        let lacking = Vec::from_iter(files.filter(|file| !self.has(*file)));
        if lacking.is_empty() {
            File::create(self.marker("whole", tree))?;
        }
        Ok((tree, lacking))
    }

    /// Nothing is collected while a batch exists.
    pub fn batch(&self) -> io::Result<Batch<'_>> {
        let lock = self.lock(File::lock_shared)?;
        Ok(Batch { store: self, lock, syncs: Ok(()).into(), state: Mutex::default() })
    }

    /// Forgets the trees that have not been kept `since`, but for the `wanted` and the machine's latest, and removes
    /// the files that no other has. Returns how many bytes that freed.
    pub fn collect_garbage(&self, since: SystemTime, wanted: &BTreeSet<ContentHash>) -> io::Result<u64> {
        let is_stale = |tree: &ContentHash| {
            let kept = fs::metadata(self.marker("kept", *tree)).and_then(|found| found.modified());
            kept.is_ok_and(|time| time < since) && !wanted.contains(tree) && self.latest() != Some(*tree)
        };
        // What a capture that was cut short has copied stays for the next.
        if !self.hashes_in("kept")?.iter().any(is_stale) {
            return Ok(0);
        }
        let Ok(_alone) = self.lock(|lock| Ok(lock.try_lock()?)) else { return Ok(0) };
        let (stale, live): (Vec<_>, Vec<_>) = self.hashes_in("kept")?.into_iter().partition(is_stale);
        let mut needed = HashSet::<_>::from_iter(live.iter().copied());
        for tree in live {
            if !self.verify(tree)? {
                return Err(io::Error::other(format!("the manifest {tree} has to be fetched again first")));
            }
            needed.extend(stored_files(&fs::read(self.path(tree))?)?);
        }
        stale.iter().try_for_each(|tree| remove(&self.marker("whole", *tree)))?;
        File::open(self.folder.join("whole"))?.sync_all()?;
        let mut freed = 0;
        for garbage in self.files()?.into_iter().filter(|file| !needed.contains(file)) {
            freed += fs::metadata(self.path(garbage)).map_or(0, |found| found.len());
            remove(&self.path(garbage))?;
        }
        fs::remove_dir_all(self.folder.join("incoming"))?;
        stale.iter().try_for_each(|tree| remove(&self.marker("kept", *tree))).map(|()| freed)
    }

    /// Reads every file, unless another daemon is at it, and returns how many were damaged. `pace` is told each one's
    /// size. Afterwards every tree has to be adopted again, which finds the files that have vanished.
    pub fn scrub(&self, mut pace: impl FnMut(u64)) -> io::Result<usize> {
        let turn = File::open(self.folder.join("files")).ok().filter(|files| files.try_lock().is_ok());
        let (Some(_turn), mut damaged) = (turn, 0) else { return Ok(0) };
        for file in self.files()? {
            let Ok(found) = fs::metadata(self.path(file)) else { continue };
            damaged += usize::from(!self.verify(file)?);
            pace(found.len());
        }
        self.doubt_all().map(|()| damaged)
    }

    pub(crate) fn require_room(&self, bytes: u64) -> io::Result<()> {
        let disk = rustix::fs::statvfs(&self.folder)?;
        let (free, needed) = (disk.f_bavail.saturating_mul(disk.f_frsize), bytes.saturating_add(SPARE_ROOM));
        if free >= needed {
            return Ok(());
        }
        let (folder, free, needed) = (self.folder.display(), ByteSize(free), ByteSize(needed));
        Err(io::Error::new(ErrorKind::StorageFull, format!("{folder} needs {needed} free, and has {free}")))
    }

    pub(crate) fn is_empty(&self) -> bool {
        !has_names(&self.folder.join("files"))
    }

    fn doubt_all(&self) -> io::Result<()> {
        names_in(&self.folder.join("whole"))?.iter().try_for_each(|marker| remove(marker))
    }

    fn files(&self) -> io::Result<Vec<ContentHash>> {
        let shelves = names_in(&self.folder.join("files"))?.into_iter().map(|shelf| hashes_at(&shelf));
        Ok(shelves.collect::<io::Result<Vec<_>>>()?.concat())
    }

    fn hashes_in(&self, folder: &str) -> io::Result<Vec<ContentHash>> {
        hashes_at(&self.folder.join(folder))
    }

    /// Also makes the folders.
    fn lock(&self, take: impl FnOnce(&File) -> io::Result<()>) -> io::Result<File> {
        create_private(&self.folder)?;
        let lock = File::open(&self.folder)?;
        take(&lock)?;
        let folders = ["files", "kept", "whole", "incoming", "notes"];
        folders.iter().try_for_each(|name| create_private(&self.folder.join(name))).map(|()| lock)
    }

    fn marker(&self, kind: &str, tree: ContentHash) -> PathBuf {
        self.folder.join(format!("{kind}/{tree}"))
    }

    fn path(&self, file: ContentHash) -> PathBuf {
        let name = blake3::Hash::from_bytes(file.0).to_hex();
        self.folder.join(format!("files/{}/{name}", &name[..2]))
    }
}

/// Files on their way into the store, from any number of threads.
pub struct Batch<'a> {
    store: &'a Store,
    /// The store's folder. It is open from the start, so that a sync reports every write that has failed since.
    lock: File,
    syncs: Mutex<rustix::io::Result<()>>,
    state: Mutex<Unsynced>,
}

#[derive(Default)]
struct Unsynced {
    files: Vec<(ContentHash, TempPath)>,
    bytes: u64,
    /// The folders that have new names.
    shelves: HashSet<PathBuf>,
}

impl Batch<'_> {
    /// Returns the hash and length of what was read. Zeros become holes.
    pub fn add(&self, mut from: impl Read) -> io::Result<(ContentHash, u64)> {
        let (copy, mut hasher, mut piece) =
            (self.new_file()?, blake3::Hasher::new(), Vec::with_capacity(PIECE));
        while from.by_ref().take(PIECE as u64).read_to_end(&mut piece)? > 0 {
            if piece.chunks(BLOCK as usize).any(|block| block.iter().fold(0, |all, byte| all | byte) != 0) {
                copy.as_file().write_all_at(&piece, hasher.count())?;
            }
            hasher.update(&piece);
            piece.clear();
        }
        copy.as_file().set_len(hasher.count())?;
        self.queue((ContentHash(hasher.finalize().into()), hasher.count()), copy)
    }

    /// The same for a file of about `size` bytes, which takes no room if the file system can clone it.
    pub(crate) fn add_file(&self, file: &File, size: u64) -> io::Result<(ContentHash, u64)> {
        let clone = self.new_file()?;
        match rustix::fs::ioctl_ficlone(clone.as_file(), file) {
            Ok(()) => self.queue(hash_of(clone.as_file())?, clone),
            Err(_) => self.store.require_room(size).and_then(|()| self.add(file.take(size))),
        }
    }

    pub fn add_bytes(&self, bytes: &[u8]) -> io::Result<ContentHash> {
        let hash = ContentHash(blake3::hash(bytes).into());
        if !self.store.has(hash) {
            let mut copy = self.new_file()?;
            io::Write::write_all(&mut copy, bytes)?;
            self.queue((hash, bytes.len() as u64), copy)?;
        }
        Ok(hash)
    }

    /// Returns once all that was added is in the store, and on the disk.
    pub fn finish(&self) -> io::Result<()> {
        let files = std::mem::take(&mut self.state.lock().files);
        self.shelve(files)?;
        let shelves = std::mem::take(&mut self.state.lock().shelves);
        self.sync(&Vec::from_iter(shelves))
    }

    /// Threads that make files in one folder would take turns.
    fn new_file(&self) -> io::Result<NamedTempFile> {
        let folder =
            self.store.folder.join(format!("incoming/{}", rayon::current_thread_index().unwrap_or(0)));
        NamedTempFile::new_in(&folder)
            .or_else(|_| create_private(&folder).and(NamedTempFile::new_in(&folder)))
    }

    fn queue(
        &self,
        added @ (hash, length): (ContentHash, u64),
        copy: NamedTempFile,
    ) -> io::Result<(ContentHash, u64)> {
        if self.store.has(hash) {
            return Ok(added);
        }
        let mut state = self.state.lock();
        state.files.push((hash, copy.into_temp_path()));
        state.bytes += length.next_multiple_of(BLOCK);
        if state.bytes < SYNCED_AT_ONCE {
            return Ok(added);
        }
        state.bytes = 0;
        let files = std::mem::take(&mut state.files);
        drop(state);
        self.store.require_room(0).and_then(|()| self.shelve(files)).map(|()| added)
    }

    fn shelve(&self, files: Vec<(ContentHash, TempPath)>) -> io::Result<()> {
        self.sync(&Vec::from_iter(files.iter().map(|(_, path)| path)))?;
        for (hash, copy) in files {
            let path = self.store.path(hash);
            let shelf = path.parent().expect("it is in the store");
            if !self.state.lock().shelves.contains(shelf) {
                create_private(shelf)?;
                self.state.lock().shelves.extend(shelf.ancestors().take(3).map(Path::to_owned));
            }
            copy.persist(&path)?;
        }
        Ok(())
    }

    fn sync(&self, paths: &[impl AsRef<Path>]) -> io::Result<()> {
        if paths.len() <= FEW {
            return paths.iter().try_for_each(|path| File::open(path)?.sync_all());
        }
        // Linux reports a failed write only once, and it may have been any thread's.
        let mut outcome = self.syncs.lock();
        *outcome = outcome.and_then(|()| rustix::fs::syncfs(&self.lock));
        Ok((*outcome)?)
    }
}

/// The file is seldom read again, so it leaves the cache.
fn hash_of(file: &File) -> io::Result<(ContentHash, u64)> {
    let mut hasher = blake3::Hasher::new();
    hasher.update_reader(file)?;
    let _ = rustix::fs::fadvise(file, 0, None, Advice::DontNeed);
    Ok((ContentHash(hasher.finalize().into()), hasher.count()))
}

fn remove(path: &Path) -> io::Result<()> {
    fs::remove_file(path)
        .or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

fn has_names(folder: &Path) -> bool {
    fs::read_dir(folder).is_ok_and(|mut names| names.next().is_some())
}

fn names_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        names => names?.map(|name| Ok(name?.path())).collect(),
    }
}

fn hashes_at(folder: &Path) -> io::Result<Vec<ContentHash>> {
    Ok(names_in(folder)?.iter().filter_map(|path| image::parse_hash(path.file_name()?.to_str()?)).collect())
}
