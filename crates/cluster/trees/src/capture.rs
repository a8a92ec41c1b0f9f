//! Taking the machine's tree: a survey, a copy of each file that the store has not seen, and a manifest.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rayon::prelude::*;
use rustix::fs::FileType;
use rustix::time::ClockId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use state::ContentHash;
use xxhash_rust::xxh3::xxh3_64;

use crate::folders::Visible;
use crate::manifest::{Place, Writer};
use crate::survey::{Seen, Stamp, Survey, unreadable};
use crate::{Batch, Contents, Entry, Shape, Store, SystemFolders};

const MOST_THREADS: usize = 8;
/// For folders that are nested as deeply as a path allows.
const STACK: usize = 64 << 20;
/// A file that has changed within this many seconds could change again without its times showing it.
const TIME_GRAIN: u64 = 2;
/// Even machines with the same packages differ in `/etc`. So its files go into the manifest itself, as far as they
/// fit, and an export has them.
const INLINE_FOLDER: &str = "/etc";
const MOST_INLINE_BYTES: u64 = 8 << 20;
/// A file of up to this size is read at once.
const SMALL: u64 = 1 << 20;
const TRIES_OF_A_CHANGING_FILE: usize = 3;
const MOST_CAPTURES_NOTED: usize = 64;

const TURN: &str = "notes/turn";
const CAPTURES: &str = "notes/captures";
const HASHES: &str = "notes/hashes";
const LOOK_EVERY: Duration = Duration::from_millis(10);
const SIGN_OF_LIFE_EVERY: Duration = Duration::from_millis(100);
/// Taking turns only saves work, so a daemon that has been paused in its turn is not waited for.
const SILENCE: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct Capture {
    /// Stands for the boot, and the folders as one daemon has them mounted.
    viewpoint: u64,
    /// By the time since that boot.
    began: Duration,
    /// None if some file was too fresh for its stamp to be trusted.
    stamp: Option<Stamp>,
    tree: ContentHash,
}

impl Store {
    /// A whole tree of the machine, as it was at some time after `since`. So one survey serves all who have asked
    /// before it began. While files are being copied, `progress` is told how many percent of them are done.
    pub fn capture(
        &self,
        system: &SystemFolders,
        since: Instant,
        mut progress: impl FnMut(u8),
    ) -> io::Result<ContentHash> {
        let (batch, root) = (self.batch()?, system.find(b"/")?.ok_or(io::ErrorKind::NotFound)?);
        let survey = Survey { system, boot: xxh3_64(&fs::read("/proc/sys/kernel/random/boot_id")?) };
        let viewpoint = (&survey.boot, fs::read_link("/proc/self/ns/mnt")?, root.stat.st_ino, system);
        let (viewpoint, ago) = (xxh3_64(format!("{viewpoint:?}").as_bytes()), since.elapsed());
        let since = uptime().saturating_sub(ago);
        let fresh = || self.noted(|it| it.viewpoint == viewpoint && it.began >= since);
        if let Some(tree) = fresh()? {
            return Ok(tree);
        }
        let turn = self.await_turn(&mut progress)?;
        if let Some(tree) = fresh()? {
            return Ok(tree);
        }
        let (began, counts) = (uptime(), Counts::default());
        let threads = thread::available_parallelism().map_or(1, |cores| cores.get().min(MOST_THREADS));
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).stack_size(STACK);
        let pool = pool.thread_name(|_| "system-files".into()).build().map_err(io::Error::other)?;
        let (sender, outcome) = mpsc::channel();
        let (stamp, tree) = pool.in_place_scope(|scope| {
            let work = || self.take(&survey, &root, &batch, &counts);
            scope.spawn(move |_| drop(sender.send(work())));
            for beat in (0..=u8::MAX).cycle() {
                let percent = counts.percent();
                let _ = turn.write_all_at(&[beat, percent.is_some().into(), percent.unwrap_or(0)], 0);
                percent.into_iter().for_each(&mut progress);
                match outcome.recv_timeout(SIGN_OF_LIFE_EVERY) {
                    Err(mpsc::RecvTimeoutError::Timeout) => {}
                    outcome => return outcome.map_err(io::Error::other)?,
                }
            }
            unreachable!("the beats have no end")
        })?;
        let mut captures: Vec<Capture> = self.read_note(CAPTURES);
        captures.retain(|earlier| earlier.viewpoint != viewpoint);
        captures.truncate(MOST_CAPTURES_NOTED - 1);
        captures.insert(0, Capture { viewpoint, began, stamp, tree });
        self.write_note(CAPTURES, &captures);
        Ok(tree)
    }

    /// The tree that was last captured here.
    pub fn latest(&self) -> Option<ContentHash> {
        self.read_note::<Vec<Capture>>(CAPTURES).first().map(|capture| capture.tree)
    }

    fn noted(&self, fits: impl Fn(&Capture) -> bool) -> io::Result<Option<ContentHash>> {
        match self.read_note::<Vec<Capture>>(CAPTURES).into_iter().find(fits) {
            Some(Capture { tree, .. }) if self.has(tree) && self.keep(tree)? => Ok(Some(tree)),
            _ => Ok(None),
        }
    }

    /// Whoever has the turn keeps writing its progress in the file.
    fn await_turn(&self, progress: &mut impl FnMut(u8)) -> io::Result<File> {
        let turn = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(self.folder.join(TURN))?;
        let (mut last, mut heard) = ([0; 3], Instant::now());
        while turn.try_lock().is_err() && heard.elapsed() < SILENCE {
            thread::sleep(LOOK_EVERY);
            let mut sign = [0; 3];
            turn.read_at(&mut sign, 0)?;
            if std::mem::replace(&mut last, sign) != sign {
                heard = Instant::now();
                if let [_, 1, percent] = sign {
                    progress(percent);
                }
            }
        }
        Ok(turn)
    }

    fn take(
        &self,
        survey: &Survey,
        root: &Visible,
        batch: &Batch,
        counts: &Counts,
    ) -> io::Result<(Option<Stamp>, ContentHash)> {
        let now = rustix::time::clock_gettime(ClockId::Realtime).tv_sec;
        let mut top = survey.take(root)?;
        if let Some(tree) = self.noted(|it| it.stamp == Some(top.stamp))? {
            return Ok((Some(top.stamp), tree));
        }
        let mut plan = Plan { store: self, known: self.read_note(HASHES), inline_room: MOST_INLINE_BYTES };
        let (mut hashes, top_path) = (HashMap::new(), Path::new("/"));
        let unread = plan.make(&mut top, top_path, &mut hashes);
        // Otherwise it may have most of them, under other stamps.
        if self.is_empty() {
            self.require_room(unread)?;
        }
        counts.all.store(unread, Relaxed);
        let copier = Copier { survey, batch, counts, now, hashes: hashes.into() };
        copier.fill_folder(root, top_path, &mut top)?;
        batch.finish()?;
        self.write_note(HASHES, &copier.hashes.into_inner());

        let (stamp, mut writer) = (is_settled(top.changed, now).then_some(top.stamp), Writer::default());
        let root = write(top, &mut writer);
        match self.adopt(&writer.finish(root))? {
            (tree, lacking) if lacking.is_empty() => Ok((stamp, tree)),
            _ => Err(io::Error::other("files have vanished from the store while it was being filled")),
        }
    }

    /// One that is lost or damaged is empty.
    fn read_note<T: DeserializeOwned + Default>(&self, name: &str) -> T {
        let bytes = fs::read(self.folder.join(name)).unwrap_or_default();
        let sound = bytes.split_first_chunk().filter(|(sum, rest)| **sum == xxh3_64(rest).to_le_bytes());
        sound.and_then(|(_, rest)| postcard::from_bytes(rest).ok()).unwrap_or_default()
    }

    fn write_note(&self, name: &str, note: &impl Serialize) {
        let bytes = postcard::to_stdvec(note).expect("plain data serializes");
        let _ = tempfile::NamedTempFile::new_in(self.folder.join("incoming")).and_then(|mut file| {
            file.write_all(&[&xxh3_64(&bytes).to_le_bytes()[..], &bytes].concat())?;
            Ok(file.persist(self.folder.join(name))?)
        });
    }
}

/// The bytes that are to be read.
#[derive(Default)]
struct Counts {
    done: AtomicU64,
    all: AtomicU64,
}

impl Counts {
    fn percent(&self) -> Option<u8> {
        (self.done.load(Relaxed) * 100).checked_div(self.all.load(Relaxed)).map(|it| it.min(100) as u8)
    }
}

struct Plan<'a> {
    store: &'a Store,
    known: HashMap<Stamp, ContentHash>,
    inline_room: u64,
}

impl Plan<'_> {
    /// Fills in the files that the store has, and gives empty contents to those that are to be inline. Returns the
    /// size of the others.
    fn make(&mut self, folder: &mut Seen, path: &Path, hashes: &mut HashMap<Stamp, ContentHash>) -> u64 {
        let (may_be_inline, mut unread) = (path.starts_with(INLINE_FOLDER), 0u64);
        for seen in &mut folder.inside {
            let Shape::File { size } = seen.about.shape else { continue };
            if may_be_inline && size <= SMALL.min(self.inline_room) {
                self.inline_room -= size;
                seen.contents = Some(Contents::Inline(Vec::new()));
            } else if let Some(&hash) = self.known.get(&seen.stamp).filter(|hash| self.store.has(**hash)) {
                hashes.insert(seen.stamp, hash);
                seen.contents = Some(Contents::Stored(hash));
            } else {
                unread = unread.saturating_add(size);
            }
        }
        for inner in folder.inside.iter_mut().filter(|seen| seen.about.shape == Shape::Folder) {
            let path = path.join(OsStr::from_bytes(&inner.name));
            unread = unread.saturating_add(self.make(inner, &path, hashes));
        }
        unread
    }
}

struct Copier<'a> {
    survey: &'a Survey<'a>,
    batch: &'a Batch<'a>,
    counts: &'a Counts,
    /// The second in which the survey began.
    now: i64,
    hashes: Mutex<HashMap<Stamp, ContentHash>>,
}

impl Copier<'_> {
    /// What has gone since the survey is left out.
    fn fill_folder(&self, folder: &Visible, path: &Path, seen: &mut Seen) -> io::Result<()> {
        let fill = |mut seen: Seen| {
            let path = path.join(OsStr::from_bytes(&seen.name));
            let failed = |cause| unreadable(&path, cause);
            let is_there = match (&seen.about.shape, &seen.contents) {
                (Shape::Link { .. }, _) | (_, Some(Contents::Stored(_))) => true,
                (Shape::File { .. }, _) => self.fill_file(folder, &path, &mut seen).map_err(failed)?,
                (Shape::Folder, _) => {
                    let inner =
                        folder.child(&seen.name).map_err(failed)?.filter(|it| it.is(FileType::Directory));
                    inner.map(|inner| self.fill_folder(&inner, &path, &mut seen)).transpose()?.is_some()
                }
            };
            Ok(is_there.then_some(seen))
        };
        let inside = std::mem::take(&mut seen.inside).into_par_iter();
        seen.inside = inside.map(fill).filter_map(Result::transpose).collect::<io::Result<_>>()?;
        Ok(())
    }

    /// One that never stands still, such as a log, is taken as it was read.
    fn fill_file(&self, folder: &Visible, path: &Path, seen: &mut Seen) -> io::Result<bool> {
        let is_inline = seen.contents.is_some();
        let stamp = |stat: &_| self.survey.stamp(path.as_os_str().as_bytes(), stat);
        for _ in 0..TRIES_OF_A_CHANGING_FILE {
            let found = folder.child(&seen.name)?.filter(|it| it.is(FileType::RegularFile));
            let Some(found) = found else { return Ok(false) };
            let (file, size) = (found.open()?, found.stat.st_size as u64);
            let (contents, length) = self.read(&file, size, is_inline)?;
            let is_steady = length == size && stamp(&rustix::fs::fstat(&file)?) == stamp(&found.stat);
            if let Contents::Stored(hash) = contents {
                self.counts.done.fetch_add(length, Relaxed);
                if is_steady && is_settled(found.stat.st_ctime, self.now) {
                    self.hashes.lock().insert(stamp(&found.stat), hash);
                }
            }
            seen.about = found.describe()?;
            (seen.about.shape, seen.contents) = (Shape::File { size: length }, Some(contents));
            if is_steady {
                break;
            }
        }
        Ok(true)
    }

    fn read(&self, file: &File, size: u64, is_inline: bool) -> io::Result<(Contents, u64)> {
        if size > SMALL {
            return self.batch.add_file(file, size).map(|(hash, length)| (Contents::Stored(hash), length));
        }
        let mut bytes = Vec::with_capacity(size as usize);
        let length = file.take(size).read_to_end(&mut bytes)? as u64;
        match is_inline {
            true => Ok((Contents::Inline(bytes), length)),
            false => Ok((Contents::Stored(self.batch.add_bytes(&bytes)?), length)),
        }
    }
}

fn is_settled(changed: i64, now: i64) -> bool {
    changed.saturating_add_unsigned(TIME_GRAIN) < now
}

fn write(Seen { about, inside, contents, .. }: Seen, writer: &mut Writer) -> Entry {
    let place = match contents {
        Some(contents) => writer.add_file(&contents),
        None if inside.is_empty() => Place::Nowhere,
        None => {
            let named = |mut seen: Seen| (std::mem::take(&mut seen.name).into(), write(seen, writer));
            let names = inside.into_iter().map(named).collect();
            Place::Body(writer.add_folder(&names))
        }
    };
    Entry { about, place }
}

fn uptime() -> Duration {
    rustix::time::clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default()
}
