//! What bounds a store's folder, also when its disk is saturated.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use image::Image;
use image::store::{DirectWrites, Entry, Need, Options, Store, Writes};
use state::ObjectId;
use tempfile::TempDir;

use crate::model::{Model, Primary};
use crate::store::{Machine, Running, entry, mark};

pub fn await_that(mut condition: impl FnMut() -> bool) {
    let give_up = Instant::now() + Duration::from_secs(90);
    while !condition() {
        assert!(Instant::now() < give_up);
        std::thread::sleep(Duration::from_millis(1));
    }
}

fn settled_epoch(primary: &mut Primary, index: u64) -> Entry {
    (0..20).for_each(|_| primary.act());
    let bytes = primary.image.cut(index).into();
    primary.image.settle(index);
    Entry { index, term: 1, bytes }
}

#[test]
fn a_log_that_stays_behind_its_image_is_checkpointed_all_the_same() {
    const LAG: usize = 4;
    for (logged, checkpointed) in [(7, 0), (8, 8), (15, 8), (18, 16)] {
        let machine = Machine::new();
        let (mut running, recovered) = machine.start();
        let mut primary = Primary::take_over(recovered.image, Model::default(), logged);
        let mut past = Vec::new();
        for index in 1..=logged + LAG as u64 {
            past.push((settled_epoch(&mut primary, index), primary.model.clone()));
            past.iter().nth_back(LAG).into_iter().for_each(|(entry, _)| running.store.append(entry.clone()));
            if index % 8 == 0 {
                running.store.checkpoint_ahead(mark(index), &primary.image);
                assert_eq!(running.store.checkpoint_need(), Need::BeingMet);
            }
            running.sync().unwrap();
            await_that(|| !running.store.is_checkpointing());
        }
        drop((running, primary));

        let mut recovered = machine.start().1;
        assert_eq!(
            (recovered.mark.index, recovered.entries.len() as u64),
            (checkpointed, logged - checkpointed)
        );
        recovered.entries.iter().for_each(|entry| recovered.image.apply(entry.index, &entry.bytes).unwrap());
        past[logged as usize - 1].1.assert_matches(&recovered.image);
    }
}

#[test]
fn an_installed_image_ends_a_checkpoint_that_waits_for_the_log() {
    let machine = Machine::new();
    let (mut running, recovered) = machine.start();
    let mut primary = Primary::take_over(recovered.image, Model::default(), 1);
    running.store.append(settled_epoch(&mut primary, 1));
    running.checkpoint(1, &primary.image);
    settled_epoch(&mut primary, 2);
    running.store.checkpoint_ahead(mark(2), &primary.image);
    settled_epoch(&mut primary, 3);
    running.store.install(mark(3), 1, &primary.image);
    running.store.append(settled_epoch(&mut primary, 4));
    running.sync().unwrap();
    assert_eq!(running.store.checkpoint_need(), Need::None);
    running.checkpoint(4, &primary.image);
    drop(running);
    primary.model.assert_matches(&machine.start().1.image);
}

/// A disk on which a checkpoint's writes wait until the sender is dropped.
struct Starving(Arc<Mutex<mpsc::Receiver<()>>>, DirectWrites);

impl Writes for Starving {
    fn write(&mut self, file: &File, offset: u64, bytes: &[u8]) -> std::io::Result<()> {
        if fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))?.ends_with("checkpoint.spare") {
            let _ = self.0.lock().unwrap().recv();
        }
        self.1.write(file, offset, bytes)
    }

    fn sync(&mut self, file: &File) -> std::io::Result<()> {
        self.1.sync(file)
    }
}

#[test]
fn a_log_waits_for_a_checkpoint_that_it_has_outrun_but_a_vote_does_not() {
    let (folder, (feed, fed)) = (TempDir::new_in("/dev/shm").unwrap(), mpsc::channel());
    let fed = Arc::new(Mutex::new(fed));
    let device = move || Box::new(Starving(fed.clone(), DirectWrites::default())) as _;
    let options = Options { device: Some(Arc::new(device)), ..Options::default() };
    let (mut store, recovered) = Store::open(folder.path(), options, |_| None, || {}).unwrap();
    // After a failure it must go before the store, which waits for its threads.
    let feed = feed;
    let megabyte = entry(0, 1 << 20);
    let save = |store: &mut Store, index| {
        store.append(Entry { index, ..megabyte.clone() });
        store.sync()
    };

    store.checkpoint(mark(0), &recovered.image);
    let tickets = Vec::from_iter((1..=120).map(|index| save(&mut store, index)));
    // Slow flushes would leave parts of segments empty, which count too.
    await_that(|| store.durable().unwrap() >= tickets[16]);
    std::thread::sleep(Duration::from_millis(200));
    assert!(store.durable().unwrap() < tickets[105]);

    store.await_vote(true);
    await_that(|| store.durable().unwrap() == tickets[119]);
    store.await_vote(false);
    let last = save(&mut store, 121);
    drop(feed);
    await_that(|| store.durable().unwrap() == last);
}

pub const HEAP: ObjectId = ObjectId(1);
const MEGABYTE: u64 = 1 << 20;

/// Writes so many megabytes of the heap anew, each in an epoch.
pub fn rewrite(image: &mut Image, running: &mut Running, megabytes: u64) {
    let mut noise = vec![0; MEGABYTE as usize];
    for megabyte in 0..megabytes {
        rand::fill(&mut noise[..]);
        image.write(HEAP, megabyte * MEGABYTE, &noise).unwrap();
        let index = image.index() + 1;
        running.store.append(Entry { index, term: 1, bytes: image.cut(index).into() });
        image.settle(index);
        running.store.note_image(image);
    }
    running.sync().unwrap();
}

fn megabytes_in(machine: &Machine, is_counted: impl Fn(&str) -> bool) -> u64 {
    let files =
        machine.files().into_iter().filter(|it| is_counted(it.file_name().unwrap().to_str().unwrap()));
    files.flat_map(fs::metadata).map(|about| about.len()).sum::<u64>() / MEGABYTE
}

#[test]
fn a_fill_is_saved_once_it_is_over_and_the_room_of_its_log_is_given_back() {
    let machine = Machine::new();
    let (mut running, recovered) = machine.start();
    let mut image = recovered.image;
    image.create(HEAP).unwrap();
    rewrite(&mut image, &mut running, 128);
    let now = Instant::now();
    let needs = [0, 1, 5].map(|seconds| {
        running.store.note_time(now + Duration::from_secs(seconds));
        running.store.checkpoint_need()
    });
    assert_eq!(needs, [Need::None, Need::None, Need::Due]);

    // The log is busy again, so it keeps what its next round will take.
    for _ in 0..100 {
        running.store.set_meta(b"a vote");
        running.sync().unwrap();
    }
    running.checkpoint(image.index(), &image);
    await_that(|| megabytes_in(&machine, |name| name.starts_with("segment")) < 128);
}

#[test]
fn an_old_whole_image_is_kept_only_while_each_checkpoint_is_whole() {
    const SIZE: u64 = 17;
    let machine = Machine::new();
    let (mut running, recovered) = machine.start();
    let mut image = recovered.image;
    image.create(HEAP).unwrap();
    let images = || megabytes_in(&machine, |name| !name.starts_with("segment")) / SIZE;
    for (changed, kept) in [(SIZE, 1), (SIZE, 2), (1, 1), (SIZE, 1), (SIZE, 2)] {
        rewrite(&mut image, &mut running, changed);
        running.checkpoint(image.index(), &image);
        await_that(|| images() == kept);
    }
    let now = Instant::now();
    [now, now + Duration::from_secs(5)].into_iter().for_each(|at| running.store.note_time(at));
    await_that(|| images() == 1);
    drop(running);
    assert!(machine.start().1.image.export(0).eq(image.export(0)));
}

/// A disk of some size, with one folder on it.
#[derive(Clone)]
struct SmallDisk {
    folder: PathBuf,
    size: Arc<AtomicU64>,
}

impl SmallDisk {
    fn used(&self) -> u64 {
        let files = fs::read_dir(&self.folder).unwrap().flatten();
        files.flat_map(|file| file.metadata()).map(|about| about.len()).sum()
    }

    fn leave_free(&self, megabytes: u64) {
        self.size.store(self.used() + megabytes * MEGABYTE, Ordering::Relaxed);
    }

    fn free(&self) -> u64 {
        self.size.load(Ordering::Relaxed).saturating_sub(self.used())
    }
}

impl Writes for SmallDisk {
    fn write(&mut self, file: &File, offset: u64, bytes: &[u8]) -> std::io::Result<()> {
        if (offset + bytes.len() as u64).saturating_sub(file.metadata()?.len()) > self.free() {
            return Err(std::io::ErrorKind::StorageFull.into());
        }
        DirectWrites::default().write(file, offset, bytes)
    }

    fn sync(&mut self, file: &File) -> std::io::Result<()> {
        file.sync_data()
    }

    fn free_bytes(&self, _: &File) -> Option<u64> {
        Some(self.free())
    }
}

fn on_a_small_disk(machine: &Machine) -> (SmallDisk, Running, Image) {
    let disk = SmallDisk { folder: machine.folder(), size: Arc::new(u64::MAX.into()) };
    let device = disk.clone();
    let options = Options { device: Some(Arc::new(move || Box::new(device.clone()))), ..Options::default() };
    let (running, recovered) = machine.open(options).unwrap();
    let mut image = recovered.image;
    image.create(HEAP).unwrap();
    (disk, running, image)
}

#[test]
fn a_checkpoint_that_finds_the_disk_full_gets_the_room_of_the_spare_files() {
    let machine = Machine::new();
    let (disk, mut running, mut image) = on_a_small_disk(&machine);
    for _ in 0..2 {
        rewrite(&mut image, &mut running, 17);
        running.checkpoint(image.index(), &image);
    }
    rewrite(&mut image, &mut running, 3);
    assert_eq!(megabytes_in(&machine, |name| name == "checkpoint.spare"), 17);
    // Whatever else goes meanwhile, the increment fits only in that file's place.
    let needed = megabytes_in(&machine, |name| name == "checkpoint" || name.starts_with("segment")) + 8;
    disk.size.store(needed * MEGABYTE, Ordering::Relaxed);
    running.store.checkpoint(mark(image.index()), &image);
    await_that(|| !running.store.is_checkpointing());
    disk.leave_free(100);
    rewrite(&mut image, &mut running, 17);
    running.checkpoint(image.index(), &image);
    drop(running);
    assert!(machine.start().1.image.export(0).eq(image.export(0)));
}

#[test]
fn after_a_full_disk_the_backlog_leaves_the_checkpoint_its_room() {
    let machine = Machine::new();
    let (disk, mut running, mut image) = on_a_small_disk(&machine);
    rewrite(&mut image, &mut running, 64);
    disk.size.store(0, Ordering::Relaxed);
    running.store.checkpoint(mark(image.index()), &image);
    await_that(|| running.store.trouble().is_some());
    assert_eq!(running.store.room_for_log(), 0);
    let backlog = Vec::from_iter((1..=40).map(|number| entry(image.index() + number, MEGABYTE as usize)));
    backlog.iter().for_each(|entry| running.store.append(entry.clone()));
    let ticket = running.store.sync();

    disk.leave_free(76);
    await_that(|| running.store.durable().unwrap() == ticket && !running.store.is_checkpointing());
    drop(running);
    assert!(machine.start().1.entries == backlog);
}
