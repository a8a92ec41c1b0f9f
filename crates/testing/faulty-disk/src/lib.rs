//! A disk on which unsynced writes die with the process, as they would in a power cut.
//!
//! A file is its switch. While that holds `slow` (or `slow MILLISECONDS`), `full`, `failing` or `down`, the disk is so.
//! While it holds `unreadable INODE OFFSET`, so is that byte of a store's file. While it holds `unopenable INODE`,
//! so is that file or folder.

#![forbid(unsafe_code)]

use std::fs::{self, File, Permissions};
use std::io::{self, Seek};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime};

use image::store::{BLOCK, Device, DirectWrites, Writes};
use rand::prelude::*;
use rustix::fs::OFlags;
use rustix::io::Errno;

const SECTOR: usize = 512;
const DEFAULT_SLOWNESS_MS: u64 = 200;
const LOOK_AT_SWITCH: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fault {
    None,
    /// Every sync takes this much longer.
    Slow(Duration),
    /// Every write is refused.
    Full,
    /// Every sync fails, after some of its sectors have landed. That is also how a power cut looks.
    Failing,
    /// As `Failing`, and every read fails too, as on shared storage that is out of reach.
    Down,
    /// A read fails if it includes this byte.
    Unreadable {
        inode: u64,
        offset: u64,
    },
    /// The file or folder with this inode can't be opened for reading.
    Unopenable(u64),
}

pub fn device(switch: PathBuf) -> Device {
    Arc::new(move || Box::new(FaultyWrites { switch: switch.clone(), ..FaultyWrites::default() }))
}

/// Does to the blobs of an [`image::Pool`] that were never made durable what a power cut might.
pub fn lose_unsynced_blobs(pool: &Path) -> io::Result<()> {
    if !pool.join("blobs").exists() {
        return Ok(());
    }
    for entry in fs::read_dir(pool.join("blobs"))? {
        let entry = entry?;
        if !pool.join("synced").join(entry.file_name()).exists() {
            fs::set_permissions(entry.path(), Permissions::from_mode(0o755))?;
            File::create(entry.path())?;
        }
    }
    Ok(())
}

/// Leaves an [`image::Pool`] as a new boot id would: with no blob and no note that is trusted without a look.
pub fn forget_boot(pool: &Path) -> io::Result<()> {
    let entries =
        |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let folders = entries(&pool.join("portions")).chain([pool.join("blobs")]);
    for blob in folders.flat_map(|folder| entries(&folder)) {
        match File::open(blob) {
            Err(error) if image::is_unreadable(&error) => {}
            file => file?.set_modified(SystemTime::UNIX_EPOCH)?,
        }
    }
    // They keep their room, which a full disk doesn't have twice.
    let notes = Vec::from_iter(entries(&pool.join("notes")));
    notes
        .iter()
        .try_for_each(|it| fs::rename(it, it.with_file_name(format!("boot-{}", it.metadata()?.ino()))))
}

#[derive(Default)]
struct FaultyWrites {
    switch: PathBuf,
    opened: OnceLock<File>,
    unsynced: Vec<(u64, Vec<u8>)>,
    beneath: DirectWrites,
}

impl Writes for FaultyWrites {
    fn write(&mut self, _: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if self.fault() == Fault::Full {
            self.unsynced.clear();
            return Err(Errno::NOSPC.into());
        }
        self.unsynced.push((offset, bytes.to_vec()));
        Ok(())
    }

    fn sync(&mut self, file: &File) -> io::Result<()> {
        match self.fault() {
            Fault::Failing | Fault::Down => return self.tear(file).and(Err(Errno::IO.into())),
            Fault::Slow(delay) => self.dawdle(delay),
            Fault::None | Fault::Full | Fault::Unreadable { .. } | Fault::Unopenable(_) => {}
        }
        for (offset, bytes) in std::mem::take(&mut self.unsynced) {
            // Now and then the end lands first, so that a kill can leave either part without the other.
            let split = if rand::random_ratio(1, 16) { bytes.len().div_ceil(BLOCK) / 2 * BLOCK } else { 0 };
            self.beneath.write(file, offset + split as u64, &bytes[split..])?;
            self.beneath.write(file, offset, &bytes[..split])?;
        }
        self.beneath.sync(file)
    }

    fn open(&mut self, path: &Path) -> io::Result<File> {
        let file = self.beneath.open(path)?;
        if self.fault() == Fault::Unopenable(file.metadata()?.ino()) {
            Err(Errno::IO.into())
        } else {
            Ok(file)
        }
    }

    fn read(&mut self, mut file: &File, into: &mut [u8]) -> io::Result<usize> {
        self.require_readable(file, file.stream_position()?, into.len())?;
        self.beneath.read(file, into)
    }

    fn read_at(&self, file: &File, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.require_readable(file, offset, into.len())?;
        self.beneath.read_at(file, offset, into)
    }
}

impl FaultyWrites {
    fn require_readable(&self, file: &File, start: u64, len: usize) -> io::Result<()> {
        let fails = match self.fault() {
            Fault::Unreadable { inode, offset } => {
                file.metadata()?.ino() == inode && (start..start + len as u64).contains(&offset)
            }
            fault => fault == Fault::Down,
        };
        if fails { Err(Errno::IO.into()) } else { Ok(()) }
    }

    fn fault(&self) -> Fault {
        // Opening it each time would cost a benchmark as much as the write.
        let switch = self
            .opened
            .get()
            .or_else(|| File::open(&self.switch).ok().map(|it| self.opened.get_or_init(|| it)));
        let mut text = [0; 64];
        let length = switch.and_then(|it| it.read_at(&mut text, 0).ok()).unwrap_or(0);
        let mut words = str::from_utf8(&text[..length]).unwrap_or_default().split_whitespace();
        match words.next() {
            Some("slow") => {
                let delay = words.next().and_then(|delay| delay.parse().ok()).unwrap_or(DEFAULT_SLOWNESS_MS);
                Fault::Slow(Duration::from_millis(delay))
            }
            Some("unreadable") => {
                let [inode, offset] =
                    [(); 2].map(|()| words.next().and_then(|it| it.parse().ok()).unwrap_or(0));
                Fault::Unreadable { inode, offset }
            }
            Some("unopenable") => Fault::Unopenable(words.next().and_then(|it| it.parse().ok()).unwrap_or(0)),
            Some("down") => Fault::Down,
            Some("full") => Fault::Full,
            Some("failing") => Fault::Failing,
            _ => Fault::None,
        }
    }

    /// A disk that is mended lets go of the sync.
    fn dawdle(&self, delay: Duration) {
        let end = Instant::now() + delay;
        while let (Some(left), Fault::Slow(_)) = (end.checked_duration_since(Instant::now()), self.fault()) {
            std::thread::sleep(left.min(LOOK_AT_SWITCH));
        }
    }

    /// Lands none, some or all of the unsynced sectors.
    fn tear(&mut self, file: &File) -> io::Result<()> {
        rustix::fs::fcntl_setfl(file, OFlags::empty())?;
        let mut random = rand::rng();
        let chance = [0.0, 0.5, 0.95, 1.0][random.random_range(0..4)];
        for (offset, bytes) in std::mem::take(&mut self.unsynced) {
            let sectors = (offset..).step_by(SECTOR).zip(bytes.chunks(SECTOR));
            for (offset, sector) in sectors.filter(|_| random.random_bool(chance)) {
                file.write_all_at(sector, offset)?;
            }
        }
        Ok(())
    }
}
