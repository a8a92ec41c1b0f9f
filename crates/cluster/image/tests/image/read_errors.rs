//! A failed read is damage only if it lasts while the disk gives other reads.

use std::cell::Cell;
use std::fs;
use std::os::unix::fs::MetadataExt;

use image::store::{self, Mark, Options, StoreError};
use image::{Image, PAGE};
use state::ObjectId;
use tempfile::TempDir;

use crate::files::{FILE, MEGABYTE, Replica, await_that, contents, random_bytes};

/// It has a store with one file, all of which is on the disk.
struct Machine {
    folder: TempDir,
    bytes: Vec<u8>,
}

impl Machine {
    fn new() -> Self {
        let machine = Self { folder: tempfile::tempdir().unwrap(), bytes: random_bytes(1, MEGABYTE) };
        drop(Replica::with_file(&machine.folder.path().join("store"), &machine.bytes));
        machine.set_fault("");
        machine
    }

    fn set_fault(&self, fault: &str) {
        fs::write(self.folder.path().join("fault"), fault).unwrap();
    }

    fn options(&self) -> Options {
        Options { device: Some(faulty_disk::device(self.folder.path().join("fault"))), ..Options::default() }
    }

    fn start(&self) -> Result<Replica, StoreError> {
        Replica::open_with(&self.folder.path().join("store"), self.options())
    }

    fn becomes_readable(&self) -> bool {
        let (folder, pauses) = (self.folder.path().join("store"), Cell::new(0));
        store::await_readable(&folder, &self.options(), || pauses.replace(pauses.get() + 1) < 3);
        store::is_readable_again(&folder)
    }

    /// The store must say that it is in trouble, and be as good as before once the disk is back.
    #[track_caller]
    fn assert_outlasts_the_fault(&self, Replica { store, image }: &Replica) {
        await_that(|| store.durable().map(|_| store.trouble().is_some()).unwrap());
        self.set_fault("");
        await_that(|| store.trouble().is_none());
        assert!(store.durable().is_ok() && contents(image, MEGABYTE).unwrap() == self.bytes);
    }
}

fn scrub(image: &mut Image) {
    image.scrub(u64::MAX);
    image.cut(image.index() + 1);
}

#[test]
fn the_scrub_waits_for_a_disk_that_is_down() {
    let machine = Machine::new();
    let mut replica = machine.start().unwrap();
    machine.set_fault("down");
    scrub(&mut replica.image);
    machine.assert_outlasts_the_fault(&replica);
}

#[test]
fn a_programs_failed_read_leaves_the_store_sound() {
    let machine = Machine::new();
    let replica = machine.start().unwrap();
    machine.set_fault("down");
    assert!(contents(&replica.image, MEGABYTE).is_err());
    machine.assert_outlasts_the_fault(&replica);
}

#[test]
fn a_store_is_not_taken_for_damaged_if_it_is_opened_while_its_disk_is_down() {
    let machine = Machine::new();
    machine.set_fault("down");
    assert!(matches!(machine.start(), Err(StoreError::Disk(_))));
    machine.set_fault("");
    assert!(contents(&machine.start().unwrap().image, MEGABYTE).unwrap() == machine.bytes);
}

#[test]
fn a_page_that_stays_unreadable_among_readable_ones_is_damage_until_it_is_read() {
    let machine = Machine::new();
    let Replica { store, mut image } = machine.start().unwrap();
    let pages = fs::metadata(machine.folder.path().join("store/pages")).unwrap();
    machine.set_fault(&format!("unreadable {} {}", pages.ino(), 3 * PAGE));
    scrub(&mut image);
    await_that(|| matches!(store.durable(), Err(StoreError::Corrupt(_))));
    assert!(image.read(FILE, 3 * PAGE, &mut [0]).is_err());

    drop((store, image));
    assert!(!machine.becomes_readable());
    machine.set_fault("");
    assert!(machine.becomes_readable());
    assert!(contents(&machine.start().unwrap().image, MEGABYTE).unwrap() == machine.bytes);
}

#[test]
fn a_backup_that_needs_a_page_for_an_epoch_can_wait_for_it() {
    let (machine, mut primary) = (Machine::new(), Image::new().unwrap());
    primary.create_file(FILE, None).unwrap();
    primary.write(FILE, 0, &machine.bytes).unwrap();
    primary.cut(1);
    primary.write(FILE, 9, b"patch").unwrap();

    let (mut backup, mut waits) = (machine.start().unwrap(), 0);
    machine.set_fault("down");
    let wait = |_: &str| {
        waits += 1;
        if waits == 3 {
            machine.set_fault("");
        }
        true
    };
    backup.image.apply_checked(2, &primary.cut(2), wait).unwrap();
    assert!(waits == 3 && backup.store.durable().is_ok());
    assert!(contents(&backup.image, MEGABYTE).unwrap() == contents(&primary, MEGABYTE).unwrap());
}

#[test]
fn an_increment_goes_into_the_log_whole_though_its_pages_could_not_be_read_at_first() {
    let (machine, later) = (Machine::new(), random_bytes(2, 20 * MEGABYTE));
    let mut replica = machine.start().unwrap();
    replica.image.create(ObjectId(1)).unwrap();
    replica.image.write(ObjectId(1), 0, &vec![1; 3 * later.len()]).unwrap();
    replica.commit();
    let Replica { mut store, mut image } = replica;
    image.write(FILE, 0, &later).unwrap();
    image.cut(3);
    image.settle(3);
    await_that(|| image.file_overhead() < 18 * MEGABYTE as u64);

    machine.set_fault("down");
    store.install(Mark { index: 3, term: 1, note: Vec::new() }, 2, &image);
    let ticket = store.sync();
    await_that(|| store.fails_reads());
    machine.set_fault("");
    await_that(|| store.durable().unwrap() == ticket);
    drop(store);
    assert!(contents(&machine.start().unwrap().image, later.len()).unwrap() == later);
}

#[test]
fn a_base_file_that_cannot_be_read_stays_until_a_sound_copy_takes_its_place() {
    let folder = tempfile::tempdir().unwrap();
    let blobs = image::BlobStore::open(folder.path()).unwrap();
    let (blob, _) = blobs.ingest(&b"program"[..], None).unwrap();
    let path = folder.path().join("blobs").join(blob.to_string());
    // Nothing is mapped at address 0, so reading this gives EIO.
    fs::remove_file(&path).and_then(|()| std::os::unix::fs::symlink("/proc/self/mem", &path)).unwrap();
    assert!(!blobs.verify(blob).unwrap() && !blobs.contains(blob) && path.is_symlink());
    blobs.ingest(&b"program"[..], Some(blob)).unwrap();
    assert!(blobs.verify(blob).unwrap());
}

#[test]
fn a_store_that_a_start_gave_up_is_worth_another_only_once_the_error_has_passed() {
    let machine = Machine::new();
    let folder = machine.folder.path().join("store");
    let checkpoint = fs::metadata(folder.join("checkpoint")).unwrap();
    machine.set_fault(&format!("unreadable {} 0", checkpoint.ino()));
    assert!(matches!(machine.start(), Err(StoreError::Corrupt(_))));
    assert!(!machine.becomes_readable());
    machine.set_fault("");
    assert!(machine.becomes_readable());
    assert!(contents(&machine.start().unwrap().image, MEGABYTE).unwrap() == machine.bytes);

    fs::write(folder.join("checkpoint"), "wrong bytes").unwrap();
    assert!(matches!(machine.start(), Err(StoreError::Corrupt(_))) && !machine.becomes_readable());
}
