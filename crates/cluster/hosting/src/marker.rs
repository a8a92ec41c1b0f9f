//! Where a replica's [`Marker`] is kept: in a file that is only ever in the machine's memory.
//!
//! So it outlives the replica's process and the daemon, ends with the machine, and is in no copy of a disk.
//! The daemon opens the file, and the replica maps it, so that keeping it current costs no system call.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, ensure};
use model::{NodeId, ServiceId};
use replica::Marker;
use rustix::fs::FallocateFlags;
use rustix::mm::{Advice, MapFlags, ProtFlags};

const TMPFS_MAGIC: i64 = 0x0102_1994;

/// A node's folder of markers.
pub struct Markers(PathBuf);

impl Markers {
    pub fn open(chosen: Option<&Path>, node: NodeId) -> Result<Self> {
        let is_in_memory = |path: &Path| rustix::fs::statfs(path).is_ok_and(|it| it.f_type == TMPFS_MAGIC);
        let usual = if is_in_memory("/run".as_ref()) { "/run" } else { "/dev/shm" };
        let folder =
            chosen.map_or_else(|| format!("{usual}/understudy-markers-{node}").into(), Path::to_owned);
        let check = || {
            DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
            ensure!(is_in_memory(&folder), "it is not on a tmpfs");
            let about = fs::symlink_metadata(&folder)?;
            let is_private = about.uid() == rustix::process::geteuid().as_raw() && about.mode() & 0o077 == 0;
            ensure!(about.is_dir() && is_private, "others have access to it");
            Ok(())
        };
        check().with_context(|| format!("can't keep markers in {}: see --markers", folder.display()))?;
        Ok(Self(folder))
    }

    /// For one process. Waits until no earlier one can speak for the marker any more.
    pub fn lend(&self, service: ServiceId) -> io::Result<Lent> {
        let mut options = OpenOptions::new();
        let file = options.read(true).write(true).create(true).mode(0o600).open(self.path(service))?;
        let lock = File::open(self.path(service))?;
        lock.lock()?;
        // A store to a mapping has no way to say that there is no room.
        rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, size_of::<Slots>() as u64)?;
        Ok(Lent { contents: file, lock })
    }

    pub fn remove(&self, service: ServiceId) {
        // One that is left over vouches for no other disk.
        let _ = fs::remove_file(self.path(service));
    }

    fn path(&self, service: ServiceId) -> PathBuf {
        self.0.join(service.to_string())
    }
}

/// A replica maps the contents and closes them before it hears anyone, so it can never make the file grow.
/// It keeps the lock, which is open only for reading.
pub struct Lent {
    contents: File,
    lock: File,
}

impl Lent {
    pub fn files(&self) -> [BorrowedFd<'_>; 2] {
        [self.contents.as_fd(), self.lock.as_fd()]
    }

    /// Only once the process has been reaped. It may have left a copy of the lock behind, as in a socket.
    pub fn take_back(self) {
        // Unlocking a file that is open can't fail.
        let _ = self.lock.unlock();
    }
}

/// Two, so that a process that is killed in the middle of a change leaves the last marker whole.
#[repr(C)]
struct Slots {
    current: AtomicU64,
    words: [[AtomicU64; Marker::WORDS]; 2],
}

pub struct MarkerFile {
    slots: &'static Slots,
    _locked: File,
}

impl MarkerFile {
    /// Maps what [`Markers::lend`] gave, for the rest of the process's life.
    #[expect(unsafe_code)]
    pub fn map([file, lock]: [File; 2]) -> io::Result<Self> {
        let (size, access) = (size_of::<Slots>(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the mapping is new, aligned to a page, never removed, and only used atomically.
        let slots = unsafe {
            let memory = rustix::mm::mmap(std::ptr::null_mut(), size, access, MapFlags::SHARED, &file, 0)?;
            rustix::mm::madvise(memory, size, Advice::LinuxDontFork)?;
            &*memory.cast()
        };
        Ok(Self { slots, _locked: lock })
    }

    pub fn get(&self) -> Option<Marker> {
        let words = &self.slots.words[self.slots.current.load(Ordering::Acquire) as usize % 2];
        Marker::from_words(words.each_ref().map(|word| word.load(Ordering::Relaxed)))
    }

    pub fn set(&self, marker: Option<Marker>) {
        let other = !self.slots.current.load(Ordering::Relaxed) % 2;
        for (word, value) in self.slots.words[other as usize].iter().zip(Marker::to_words(marker)) {
            word.store(value, Ordering::Relaxed);
        }
        self.slots.current.store(other, Ordering::SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn map(lent: &Lent) -> MarkerFile {
        MarkerFile::map(lent.files().map(|file| file.try_clone_to_owned().unwrap().into())).unwrap()
    }

    #[test]
    fn what_a_replica_keeps_of_its_marker_can_neither_grow_it_nor_lock_out_the_next() {
        let scratch = tempfile::tempdir_in("/dev/shm").unwrap();
        let markers = Markers::open(Some(&scratch.path().join("markers")), "n1".parse().unwrap()).unwrap();
        let is_free = || File::open(markers.path(ServiceId(1))).unwrap().try_lock().is_ok();
        let lent = markers.lend(ServiceId(1)).unwrap();
        let kept = map(&lent);
        assert!(rustix::fs::fallocate(&kept._locked, FallocateFlags::empty(), 0, 1 << 20).is_err());
        assert!(!is_free());
        lent.take_back();
        assert!(is_free());
    }

    #[test]
    fn markers_are_kept_only_in_memory_that_is_private() {
        let node = "n1".parse().unwrap();
        let scratch = tempfile::tempdir_in("/dev/shm").unwrap();
        let markers = Markers::open(Some(&scratch.path().join("markers")), node).unwrap();
        let file = map(&markers.lend(ServiceId(1)).unwrap());
        assert_eq!(file.get(), None);
        for marker in [[1, 2, 3, 2, 5], [1, 3, 0, 2, 6], [0; 5]].map(Marker::from_words) {
            file.set(marker);
            assert_eq!(file.get(), marker);
        }
        assert!(Markers::open(Some("/dev/shm".as_ref()), node).is_err());
        assert!(Markers::open(Some("/proc".as_ref()), node).is_err());
    }
}
