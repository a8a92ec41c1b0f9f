//! What is shipped, charged and kept in memory.

use std::time::{Duration, Instant};

use image::{GRANULE, Image, PAGE};
use rand::prelude::*;
use state::{Kind, ObjectId, RecordKey, RecordSink};

use crate::model::copy;

const HEAP: ObjectId = ObjectId(1);
const MB: u64 = 1 << 20;

fn with_heap(size: u64) -> Image {
    let (mut image, mut bytes) = (Image::new().unwrap(), vec![0; size as usize]);
    rand::rng().fill_bytes(&mut bytes);
    image.create(HEAP).unwrap();
    image.write(HEAP, 0, &bytes).unwrap();
    commit(&mut image);
    image
}

/// Returns the epoch's size.
fn commit(image: &mut Image) -> u64 {
    let size = image.cut(image.index() + 1).len();
    image.settle(image.index());
    size as u64
}

fn resident(image: &Image) -> u64 {
    image.resident_bytes().unwrap()
}

fn wait_until_resident_is_at_most(image: &Image, bytes: u64) {
    let start = Instant::now();
    while resident(image) > bytes {
        assert!(start.elapsed() < Duration::from_secs(60), "{} bytes are still resident", resident(image));
        std::thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn a_small_change_makes_a_small_epoch() {
    let mut image = with_heap(MB);
    let (key, mut record) = (RecordKey { kind: Kind(1), id: 1, part: 0 }, [1; 1000]);
    image.put(key, &record);
    commit(&mut image);
    image.write(HEAP, 5000, &[2; 8]).unwrap();
    record[500] = 2;
    image.put(key, &record);
    assert!(commit(&mut image) < 100);
}

#[test]
fn no_page_stays_dirty_over_a_cut() {
    let mut image = with_heap(32 * MB);
    for value in 0..3 {
        image.write(HEAP, 0, &vec![value; 32 * MB as usize]).unwrap();
        assert_eq!(image.dirty_bytes(), 32 * MB);
        commit(&mut image);
        assert_eq!(image.dirty_bytes(), 0);
    }
}

#[test]
fn hundreds_of_clones_share_their_pages_everywhere() {
    let mut image = with_heap(8 * MB);
    for child in 2..302 {
        image.clone_object(HEAP, ObjectId(child)).unwrap();
    }
    assert!(commit(&mut image) < 2000);
    image.write(HEAP, 0, &vec![1; MB as usize]).unwrap();
    commit(&mut image);
    assert_eq!(image.touched_bytes(), 9 * MB);
    assert!(resident(&image) <= 9 * MB);

    let mut backup = Image::new().unwrap();
    copy(image.export(0), &mut backup);
    assert_eq!(backup.touched_bytes(), 9 * MB);

    // The children keep what they inherited, and it stays charged.
    image.drop_object(HEAP).unwrap();
    assert_eq!(image.touched_bytes(), 8 * MB);
}

#[test]
fn a_copy_shares_pages_with_a_relative_whatever_those_between_them_wrote() {
    let mut image = with_heap(4 * MB);
    for child in 2..12 {
        image.clone_object(HEAP, ObjectId(child)).unwrap();
        if child % 2 == 0 {
            image.zero(ObjectId(child), PAGE..4 * MB - PAGE).unwrap();
        }
    }
    commit(&mut image);
    let mut backup = Image::new().unwrap();
    copy(image.export(0), &mut backup);
    assert_eq!(backup.touched_bytes(), image.touched_bytes());
}

#[test]
fn a_granule_can_be_written_however_many_others_have_been() {
    let mut image = with_heap(MB);
    let mut expected = vec![0; MB as usize];
    image.read(HEAP, 0, &mut expected).unwrap();
    // As many as the memfd has slots. Each keeps its home, if it got one, since that is mapped.
    let (granules, mut mappings) = (1 << 19, Vec::new());
    for granule in 1..granules {
        image.write(HEAP, granule * GRANULE, &[1]).unwrap();
        mappings.push(image.lay_out(HEAP, granule * GRANULE..granule * GRANULE + 2 * PAGE).lease);
        image.zero(HEAP, granule * GRANULE..granule * GRANULE + PAGE).unwrap();
        if granule % 1000 == 0 {
            commit(&mut image);
        }
    }
    assert!(mappings[0].is_some());
    image.write(HEAP, granules * GRANULE, &expected).unwrap();
    commit(&mut image);
    wait_until_resident_is_at_most(&image, 2 * MB);
    for offset in [0, granules * GRANULE] {
        let mut found = vec![0; MB as usize];
        image.read(HEAP, offset, &mut found).unwrap();
        assert!(found == expected);
    }
}

#[test]
fn an_export_has_only_what_changed_and_charges_nothing() {
    let mut image = with_heap(8 * MB);
    let (since, pending) = (image.index(), image.export(0));
    image.write(HEAP, MB, &[1; 10 * PAGE as usize]).unwrap();
    image.write(HEAP, 2 * MB, &[0; 10 * PAGE as usize]).unwrap();
    commit(&mut image);
    assert!(image.export(since).map(|chunk| chunk.len() as u64).sum::<u64>() < 11 * PAGE);
    assert_eq!(image.touched_bytes(), 8 * MB);
    drop(pending);
}

#[test]
fn freed_pages_go_back_to_the_host() {
    let mut image = with_heap(32 * MB);
    image.clone_object(HEAP, ObjectId(2)).unwrap();
    image.zero(ObjectId(2), MB..u64::MAX).unwrap();
    image.drop_object(HEAP).unwrap();
    commit(&mut image);
    assert_eq!(image.touched_bytes(), MB);
    wait_until_resident_is_at_most(&image, MB);
}

#[test]
fn a_granule_goes_with_its_last_page() {
    let (mut image, mut backup) = (with_heap(PAGE), Image::new().unwrap());
    copy(image.export(0), &mut backup);
    let before = image.table_bytes();
    let blocks = (1..300).map(|granule| granule * GRANULE + granule * PAGE);
    let changes: [fn(&mut Image, u64); 3] = [
        |image, at| image.write(HEAP, at, &[1; 2 * PAGE as usize]).unwrap(),
        |image, at| image.move_range(HEAP, at..at + PAGE, at + (1 << 40)).unwrap(),
        |image, at| {
            [at + PAGE, at + (1 << 40)].into_iter().for_each(|at| image.zero(HEAP, at..at + PAGE).unwrap())
        },
    ];
    for change in changes {
        blocks.clone().for_each(|at| change(&mut image, at));
        backup.apply(image.index() + 1, &image.cut(image.index() + 1)).unwrap();
        image.settle(image.index());
    }
    blocks.for_each(|at| image.write(HEAP, at, b"taken back").unwrap());
    image.roll_back();
    for image in [image, backup] {
        assert_eq!((image.granules(HEAP).count(), image.table_bytes()), (1, before));
    }
}

#[test]
fn the_tables_of_sparse_pages_take_less_than_half_as_much_as_those() {
    let mut image = with_heap(0);
    (1..=1000).for_each(|granule| image.write(HEAP, granule * GRANULE - 1, &[1]).unwrap());
    assert!(image.table_bytes() < image.touched_bytes() / 2, "{} bytes", image.table_bytes());
    image.drop_object(HEAP).unwrap();
    assert_eq!(image.table_bytes(), 0);
}

#[test]
fn workers_have_small_tables_in_a_copy_too_whatever_their_parent_has_rewritten() {
    let mut image = with_heap(8 * MB);
    for worker in (2..200).map(ObjectId) {
        image.clone_object(HEAP, worker).unwrap();
        (0..8 * MB)
            .step_by(GRANULE as usize)
            .for_each(|at| image.write(worker, at + worker.0 * PAGE, &[1]).unwrap());
    }
    (0..8 * MB).step_by(8 * PAGE as usize).for_each(|at| image.write(HEAP, at, b"rewritten").unwrap());
    commit(&mut image);
    assert!(image.table_bytes() < (image.touched_bytes() - 8 * MB) / 2, "{} bytes", image.table_bytes());
    let mut backup = Image::new().unwrap();
    copy(image.export(0), &mut backup);
    assert_eq!(backup.digest(), image.digest());
    assert!(backup.table_bytes() <= image.table_bytes(), "{} bytes", backup.table_bytes());
}

#[test]
fn reading_takes_no_memory() {
    let (mut image, mut bytes) = (with_heap(MB), vec![0; 8 * MB as usize]);
    image.clone_object(HEAP, ObjectId(2)).unwrap();
    for offset in (0..400 * MB).step_by(bytes.len()) {
        image.read(ObjectId(2), offset, &mut bytes).unwrap();
        assert_eq!(resident(&image), MB);
    }
}

#[test]
fn a_small_file_takes_one_page() {
    let mut image = Image::new().unwrap();
    for file in (0..20_000).map(ObjectId) {
        image.create(file).unwrap();
        image.write(file, 0, b"hello").unwrap();
    }
    commit(&mut image);
    assert_eq!(resident(&image), 20_000 * PAGE);
}
