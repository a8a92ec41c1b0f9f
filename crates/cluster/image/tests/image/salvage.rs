//! What is salvaged of a store when one of its files is damaged.

use std::fs;
use std::path::Path;

use image::store::{Recovered, StoreError, salvage};
use image::{Image, PAGE};
use state::ObjectId;

use crate::files::{FILE, MEGABYTE, Replica, contents, random_bytes};

const HEAP: ObjectId = ObjectId(1);

#[derive(Clone, Copy, Debug)]
enum Harm {
    Flipped,
    CutShort,
    Removed,
}

const HARMS: [Harm; 3] = [Harm::Flipped, Harm::CutShort, Harm::Removed];

/// With all of its log applied. The file is put back afterwards.
fn salvaged_after(harm: Harm, file: &Path) -> Option<Image> {
    let sound = fs::read(file).unwrap();
    let mut flipped = sound.clone();
    flipped.iter_mut().skip(5).step_by(PAGE as usize).for_each(|byte| *byte ^= 4);
    match harm {
        Harm::Flipped => fs::write(file, flipped).unwrap(),
        Harm::CutShort => fs::write(file, &sound[..7]).unwrap(),
        Harm::Removed => fs::remove_file(file).unwrap(),
    }
    let outcome = salvage(file.parent().unwrap(), |entry| Some(entry.bytes));
    fs::write(file, sound).unwrap();
    let Recovered { mut image, entries, .. } = match outcome {
        Err(StoreError::Corrupt(_)) => return None,
        outcome => outcome.unwrap(),
    };
    entries.iter().for_each(|entry| image.apply(entry.index, &entry.bytes).unwrap());
    Some(image)
}

/// Each epoch writes its own index.
fn count(replica: &mut Replica) {
    replica.image.write(HEAP, 0, &(replica.image.index() + 1).to_le_bytes()).unwrap();
    replica.commit();
}

fn count_in(image: Option<Image>) -> u64 {
    let Some(image) = image.filter(|it| it.index() > 0) else { return 0 };
    let mut count = [0; 8];
    image.read(HEAP, 0, &mut count).unwrap();
    assert_eq!(u64::from_le_bytes(count), image.index());
    image.index()
}

/// Its checkpoint is of epoch 1, its increments of 2 and 3, and its log goes on to 5.
fn counted_to_five(folder: &Path) {
    let mut replica = Replica::open(folder);
    replica.image.create(HEAP).unwrap();
    replica.image.write(HEAP, 0, &random_bytes(1, MEGABYTE)).unwrap();
    for index in 1..=5 {
        count(&mut replica);
        if index <= 3 {
            replica.checkpoint();
        }
    }
}

#[test]
fn all_that_does_not_rest_on_a_damaged_file_is_salvaged() {
    let folder = tempfile::tempdir().unwrap();
    counted_to_five(folder.path());
    let (mut increments, mut losses) = (0, Vec::new());
    for file in Vec::from_iter(fs::read_dir(folder.path()).unwrap().map(|it| it.unwrap().path())) {
        let name = file.file_name().unwrap().to_str().unwrap();
        let least = match name.split('-').collect::<Vec<_>>()[..] {
            ["checkpoint"] => 0,
            ["increment", _, number] => number.parse().inspect(|_| increments += 1).unwrap(),
            ["segment", _] => 3,
            _ => 5,
        };
        let reached = HARMS.map(|harm| (harm, count_in(salvaged_after(harm, &file))));
        losses.extend(reached.iter().filter(|(_, count)| *count < least).map(|it| format!("{name} {it:?}")));
    }
    assert_eq!((increments, losses), (2, Vec::new()));
}

#[test]
fn a_flipped_bit_in_the_only_format_file_costs_nothing() {
    let folder = tempfile::tempdir().unwrap();
    counted_to_five(folder.path());
    // Release 0.2 made no copy.
    let _ = fs::remove_file(folder.path().join("format.copy"));
    assert_eq!(count_in(salvaged_after(Harm::Flipped, &folder.path().join("format"))), 5);
}

#[test]
fn damaged_pages_that_the_log_has_overwritten_cost_nothing() {
    let (folder, later) = (tempfile::tempdir().unwrap(), random_bytes(2, MEGABYTE));
    Replica::with_file(folder.path(), &random_bytes(1, MEGABYTE)).write(0, &later);
    let image = salvaged_after(Harm::Flipped, &folder.path().join("pages")).unwrap();
    assert!(image.is_file(FILE) && contents(&image, MEGABYTE).unwrap() == later);
}

#[test]
fn the_log_before_an_increment_that_does_not_fit_is_salvaged() {
    let folder = tempfile::tempdir().unwrap();
    counted_to_five(folder.path());
    let Replica { mut store, mut image } = Replica::open(folder.path());
    // The increment takes this record for granted, and the log never gets it.
    image.need_blob(state::ContentHash([1; 32]));
    for index in [6, 7] {
        image.cut(index);
        image.settle(index);
    }
    store.install(crate::store::mark(7), 6, &image);
    store.sync();
    drop(store);
    assert!(Replica::open_with(folder.path(), Default::default()).is_err());
    assert_eq!(salvage(folder.path(), |entry| Some(entry.bytes)).unwrap().entries.last().unwrap().index, 5);
}

#[test]
fn entries_without_an_epoch_do_not_stand_for_the_copy_that_they_follow() {
    let folder = tempfile::tempdir().unwrap();
    let Replica { mut store, mut image } = Replica::open(folder.path());
    image.cut(7);
    image.settle(7);
    store.install(crate::store::mark(7), 0, &image);
    store.append(image::store::Entry { index: 8, term: 2, bytes: "a membership".into() });
    store.sync();
    drop(store);
    fs::write(folder.path().join("checkpoint"), "damaged").unwrap();
    let last = salvage(folder.path(), |_| None).map(|it| it.entries.last().map(|entry| entry.index));
    assert!(matches!(last, Err(StoreError::Corrupt(_))), "{last:?}");
}

#[test]
fn an_increment_in_the_log_is_not_laid_over_a_state_before_the_one_that_it_rests_on() {
    let folder = tempfile::tempdir().unwrap();
    counted_to_five(folder.path());
    let Replica { mut store, mut image } = Replica::open(folder.path());
    // Epoch 6 stands for one that only a lost file had.
    for index in [6, 7] {
        image.write(HEAP, index * PAGE, b"written").unwrap();
        image.cut(index);
        image.settle(index);
    }
    store.install(crate::store::mark(7), 6, &image);
    store.sync();
    drop(store);
    let found = salvage(folder.path(), |entry| Some(entry.bytes)).unwrap();
    assert_eq!(found.entries.last().map_or(found.mark.index, |entry| entry.index), 5);
}
