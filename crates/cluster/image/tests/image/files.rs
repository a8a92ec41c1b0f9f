//! File objects that are larger than their cache: on a store's disk, over a base file, and when the disk fails.

use std::fs;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::time::{Duration, Instant};

use image::store::{Entry, Mark, Need, Options, Store, StoreError};
use image::{BlobStore, Error, Image, PAGE};
use rand::prelude::*;
use state::ObjectId;

use crate::model::copy;

pub const FILE: ObjectId = ObjectId(9);
pub const MEGABYTE: usize = 1 << 20;

pub fn random_bytes(seed: u64, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    StdRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

pub fn contents(image: &Image, len: usize) -> Result<Vec<u8>, Error> {
    let mut bytes = vec![0xff; len];
    image.read(FILE, 0, &mut bytes).map(|()| bytes)
}

#[track_caller]
pub fn await_that(mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < Duration::from_secs(120));
        std::thread::sleep(Duration::from_millis(2));
    }
}

/// A primary that is alone, and so commits whatever its disk has.
pub struct Replica {
    pub store: Store,
    pub image: Image,
}

impl Replica {
    pub fn open(folder: &Path) -> Self {
        Self::open_with(folder, Options::default()).unwrap()
    }

    pub fn open_with(folder: &Path, options: Options) -> Result<Self, StoreError> {
        let (store, found) = Store::open(folder, options, |entry| Some(entry.bytes), || {})?;
        let mut image = found.image;
        found.entries.iter().for_each(|entry| image.apply(entry.index, &entry.bytes).unwrap());
        Ok(Self { store, image })
    }

    /// With a file of these bytes, all of them in a checkpoint.
    pub fn with_file(folder: &Path, bytes: &[u8]) -> Self {
        let mut replica = Self::open(folder);
        replica.image.create_file(FILE, None).unwrap();
        replica.write(0, bytes);
        replica.checkpoint();
        replica
    }

    pub fn write(&mut self, offset: usize, bytes: &[u8]) {
        for (offset, piece) in (offset..).step_by(4 * MEGABYTE).zip(bytes.chunks(4 * MEGABYTE)) {
            self.image.write(FILE, offset as u64, piece).unwrap();
            self.commit();
        }
    }

    pub fn commit(&mut self) {
        let index = self.image.index() + 1;
        self.store.append(Entry { index, term: 1, bytes: self.image.cut(index).into() });
        let ticket = self.store.sync();
        await_that(|| self.store.durable().unwrap() == ticket);
        self.image.settle(index);
    }

    pub fn checkpoint(&mut self) {
        self.store.checkpoint(Mark { index: self.image.index(), term: 1, note: Vec::new() }, &self.image);
        await_that(|| !self.store.is_checkpointing());
    }
}

fn room_taken(file: &Path) -> usize {
    fs::metadata(file).unwrap().blocks() as usize * 512
}

#[test]
fn a_file_leaves_memory_and_a_checkpoint_only_names_its_pages() {
    let (folder, mut bytes) = (tempfile::tempdir().unwrap(), random_bytes(1, 80 * MEGABYTE));
    let mut replica = Replica::with_file(folder.path(), &bytes);
    assert_eq!((replica.image.touched_bytes(), replica.image.file_bytes()), (0, bytes.len() as u64));
    assert!(replica.image.file_overhead() < bytes.len() as u64 / 32);

    for (offset, same) in [(0, &bytes[..PAGE as usize]), (1 << 40, &[0; PAGE as usize])] {
        assert!(!replica.image.ship(FILE, offset, same.try_into().unwrap()).unwrap());
    }
    let pages_before = fs::read(folder.path().join("pages")).unwrap();
    bytes[5_000_000] ^= 1;
    replica.write(5_000_000, &bytes[5_000_000..][..1]);
    replica.checkpoint();
    let pages = fs::read(folder.path().join("pages")).unwrap();
    assert!(pages.starts_with(&pages_before) && pages.len() == pages_before.len() + PAGE as usize);
    assert!(room_taken(&folder.path().join("checkpoint")) < bytes.len() / 256);

    drop(replica);
    assert!(contents(&Replica::open(folder.path()).image, bytes.len()).unwrap() == bytes);
}

#[test]
fn what_a_checkpoint_names_is_not_overwritten_until_the_next_and_then_its_room_is_given_back() {
    let (folder, bytes) = (tempfile::tempdir().unwrap(), random_bytes(1, 40 * MEGABYTE));
    let mut replica = Replica::with_file(folder.path(), &bytes);
    // These epochs never reach the log, though their pages are written back.
    for round in 2..5 {
        replica.image.write(FILE, 0, &random_bytes(round, bytes.len())).unwrap();
        let index = replica.image.index() + 1;
        replica.image.cut(index);
        replica.image.settle(index);
        replica.image.await_disk().unwrap();
    }
    drop(replica);
    let mut replica = Replica::open(folder.path());
    assert!(contents(&replica.image, bytes.len()).unwrap() == bytes);

    (1..4).for_each(|more| replica.write(more * bytes.len(), &bytes));
    replica.checkpoint();
    replica.image.drop_object(FILE).unwrap();
    replica.commit();
    await_that(|| replica.store.checkpoint_need() == Need::Due);
    replica.checkpoint();
    await_that(|| room_taken(&folder.path().join("pages")) <= 65 * MEGABYTE);
}

#[test]
fn a_copy_and_an_image_from_elsewhere_reach_the_disk() {
    let (bytes, mut source) = (random_bytes(1, 24 * MEGABYTE), Image::new().unwrap());
    source.create_file(FILE, None).unwrap();
    source.write(FILE, 0, &bytes).unwrap();
    source.cut(1);
    source.settle(1);
    for is_imported in [true, false] {
        let folder = tempfile::tempdir().unwrap();
        let Replica { mut store, mut image } = Replica::open(folder.path());
        copy(source.export(0), &mut image);
        store.install(
            Mark { index: 1, term: 1, note: Vec::new() },
            0,
            if is_imported { &image } else { &source },
        );
        let ticket = store.sync();
        await_that(|| store.durable().unwrap() == ticket);
        drop(store);
        assert!(contents(&Replica::open(folder.path()).image, bytes.len()).unwrap() == bytes);
    }
    assert!(contents(&source.export(0).into_image().unwrap(), bytes.len()).unwrap() == bytes);
}

#[test]
fn a_damaged_page_is_never_read_or_copied_and_the_scrub_finds_it_unasked() {
    let (folder, bytes) = (tempfile::tempdir().unwrap(), random_bytes(1, 20 * MEGABYTE));
    drop(Replica::with_file(folder.path(), &bytes));
    let pages = fs::OpenOptions::new().write(true).open(folder.path().join("pages")).unwrap();
    pages.write_all_at(&[!bytes[20_000_000]], 20_000_000).and_then(|()| pages.sync_all()).unwrap();

    let replica = Replica::open(folder.path());
    assert!(matches!(contents(&replica.image, bytes.len()), Err(Error::Disk(_))));
    let (mut export, mut receiver) = (replica.image.export(0), Image::new().unwrap());
    assert!(export.all(|chunk| receiver.import(&chunk).unwrap().is_none()) && export.finish().is_err());
    drop(replica);

    let Replica { store, mut image } = Replica::open(folder.path());
    assert!(store.durable().is_ok());
    image.scrub(u64::MAX);
    image.cut(image.index() + 1);
    await_that(|| matches!(store.durable(), Err(StoreError::Corrupt(_))));
}

#[test]
fn a_folder_with_a_damaged_page_is_not_offered_for_salvage() {
    let (folder, bytes) = (tempfile::tempdir().unwrap(), random_bytes(1, 20 * MEGABYTE));
    drop(Replica::with_file(folder.path(), &bytes));
    let salvage = || image::store::salvage(folder.path(), |entry| Some(entry.bytes));
    assert!(contents(&salvage().unwrap().image, bytes.len()).unwrap() == bytes);

    let pages = fs::OpenOptions::new().write(true).open(folder.path().join("pages")).unwrap();
    pages.write_all_at(&[!bytes[20_000_000]], 20_000_000).and_then(|()| pages.sync_all()).unwrap();
    // Until it is used again, the log still has the page as it was written.
    let mut found = salvage().unwrap();
    found.entries.iter().for_each(|entry| found.image.apply(entry.index, &entry.bytes).unwrap());
    assert!(contents(&found.image, bytes.len()).unwrap() == bytes);
    drop(found);
    let files = fs::read_dir(folder.path()).unwrap().map(|it| it.unwrap());
    let segments = files.filter(|it| it.file_name().to_string_lossy().starts_with("segment-"));
    segments.for_each(|it| fs::remove_file(it.path()).unwrap());
    assert!(matches!(salvage(), Err(StoreError::Corrupt(_))));
}

#[test]
fn writing_over_a_base_file_ships_only_the_pages_written() {
    let (folder, mut bytes) = (tempfile::tempdir().unwrap(), random_bytes(1, 8 * MEGABYTE + 100));
    let blobs = BlobStore::open(folder.path()).unwrap();
    let [mut primary, mut backup, mut learner] = [(); 3].map(|()| Image::new().unwrap());
    [&primary, &backup, &learner].iter().for_each(|image| image.use_blobs(blobs.clone()));
    primary.create_file(FILE, Some(blobs.ingest(&bytes[..], None).unwrap())).unwrap();
    bytes.resize(9 * MEGABYTE, 0);

    let mut random = StdRng::seed_from_u64(2);
    for index in 1..200 {
        let start = if index == 1 { 8 * MEGABYTE + 50 } else { random.random_range(0..bytes.len() - 30_000) };
        let range = start..start + *[1, PAGE as usize, 30_000].choose(&mut random).unwrap();
        bytes[range.clone()].fill(random.random_range(0..3));
        match bytes[start] {
            0 if random.random() => primary.zero(FILE, range.start as u64..range.end as u64).unwrap(),
            _ => primary.write(FILE, start as u64, &bytes[range.clone()]).unwrap(),
        }
        primary.scrub(u64::MAX);
        let epoch = primary.cut(index);
        assert!(epoch.len() < range.len() + 3 * PAGE as usize);
        backup.apply(index, &epoch).unwrap();
        assert_eq!(backup.take_differences(), []);
        primary.settle(index);
        if index % 50 == 0 {
            copy(primary.export(learner.index()), &mut learner);
            assert!(contents(&learner, bytes.len()).unwrap() == bytes);
        }
    }
    assert!([primary, backup].iter().all(|image| contents(image, bytes.len()).unwrap() == bytes));
}

#[test]
fn the_scrub_repairs_a_file() {
    let [mut primary, mut backup] = [(); 2].map(|()| Image::new().unwrap());
    for (seed, image) in [(1, &mut primary), (2, &mut backup)] {
        image.create_file(FILE, None).unwrap();
        image.write(FILE, 0, &random_bytes(seed, seed as usize * MEGABYTE)).unwrap();
        image.cut(1);
        image.settle(1);
    }
    for index in 2..4 {
        primary.scrub(u64::MAX);
        backup.apply(index, &primary.cut(index)).unwrap();
        backup.take_differences().into_iter().for_each(|region| primary.repair(region));
    }
    assert!(contents(&backup, 2 * MEGABYTE).unwrap() == contents(&primary, 2 * MEGABYTE).unwrap());
}

#[test]
fn a_short_log_that_stands_for_more_files_than_memory_holds_is_loaded_and_asks_for_a_checkpoint() {
    const MEGABYTES: usize = 850;
    let folder = tempfile::tempdir().unwrap();
    let mut replica = Replica::open(folder.path());
    replica.image.create_file(FILE, None).unwrap();
    (0..MEGABYTES).step_by(10).for_each(|at| replica.write(at * MEGABYTE, &vec![7; 10 * MEGABYTE]));
    let need = replica.store.checkpoint_need();
    // An increment is replayed with all that is before it, before the store has opened.
    let basis = replica.image.index();
    replica.image.write(FILE, 0, b"last").unwrap();
    replica.image.cut(basis + 1);
    replica.image.settle(basis + 1);
    replica.store.install(Mark { index: basis + 1, term: 1, note: Vec::new() }, basis, &replica.image);
    let ticket = replica.store.sync();
    await_that(|| replica.store.durable().unwrap() == ticket);
    drop(replica);

    let Replica { image, .. } = &Replica::open(folder.path());
    assert_eq!(image.file_bytes(), (MEGABYTES * MEGABYTE) as u64);
    assert_eq!(contents(image, 5).unwrap(), b"last\x07");
    assert_ne!(need, Need::None);
}

#[test]
fn a_load_in_the_background_waits_for_a_disk_that_takes_none_of_its_logs_files() {
    let (scratch, bytes) = (tempfile::tempdir().unwrap(), random_bytes(1, 80 * MEGABYTE));
    let (folder, switch) = (scratch.path().join("store"), scratch.path().join("fault"));
    Replica::with_file(&folder, &[1; 10]).write(0, &bytes);

    fs::write(&switch, "full").unwrap();
    let settling = image::store::Settling {
        outline: |_| Default::default(),
        settle: |_, log, _| Some(Mark { index: log.last()?.index, term: 1, note: Vec::new() }),
    };
    let (device, settling) = (Some(faulty_disk::device(switch.clone())), Some(settling));
    let options = Options { device, settling, puts_off_image_from: Some(1), ..Options::default() };
    let (mut store, found) = Store::open(&folder, options, |entry| Some(entry.bytes), || {}).unwrap();
    let loader = store.take_loader().unwrap();
    let load = std::thread::spawn(move || loader.load(found.image));
    await_that(|| store.trouble().is_some());
    // Twice as long as an opening store would wait.
    std::thread::sleep(Duration::from_secs(2));
    assert!(!load.is_finished());
    fs::write(&switch, "").unwrap();
    let image = store.take_loaded(load.join().unwrap().unwrap());
    assert!(contents(&image, bytes.len()).unwrap() == bytes);
}
