//! Checkpoints that write only what has changed.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use image::store::{Entry, Options, Recovered, StoreError};
use image::{Image, PAGE};
use rand::prelude::*;

use crate::model::{Model, Primary, copy};
use crate::store::{Machine, Running, mark};

const MEGABYTE: u64 = 1 << 20;

fn increments(machine: &Machine) -> Vec<PathBuf> {
    let is_increment = |file: &PathBuf| file.file_name().unwrap().to_string_lossy().starts_with("increment-");
    machine.files().into_iter().filter(is_increment).collect()
}

fn cut(primary: &mut Primary) -> Entry {
    let index = primary.image.index() + 1;
    Entry { index, term: 1, bytes: primary.image.cut(index).into() }
}

fn commit(primary: &mut Primary, running: &mut Running) -> Entry {
    let entry = cut(primary);
    primary.image.settle(entry.index);
    running.store.append(entry.clone());
    entry
}

/// A store with a whole image, and then so many increments.
fn chain_of(machine: &Machine, count: usize) -> (Running, Primary) {
    let ((mut running, _), mut primary) = (machine.start(), Primary::new(1));
    primary.fill(4 * MEGABYTE);
    for _ in 0..=count {
        let index = commit(&mut primary, &mut running).index;
        running.checkpoint(index, &primary.image);
        primary.poke();
    }
    commit(&mut primary, &mut running);
    running.sync().unwrap();
    (running, primary)
}

fn replayed(recovered: Recovered) -> Image {
    let Recovered { mut image, entries, .. } = recovered;
    entries.iter().for_each(|entry| image.apply(entry.index, &entry.bytes).unwrap());
    image
}

#[test]
fn a_checkpoint_has_only_the_lines_that_changed_and_a_restart_goes_on_with_the_chain() {
    let machine = Machine::new();
    let (running, primary) = chain_of(&machine, 3);
    drop(running);
    let (mut running, recovered) = machine.start();
    let image = replayed(recovered);
    primary.model.assert_matches(&image);
    running.checkpoint(image.index(), &image);
    drop(running);

    // The names of the file's 1,024 pages take most of that, and the six pages of memory would take more than all.
    let sizes = Vec::from_iter(increments(&machine).iter().map(|it| fs::metadata(it).unwrap().len()));
    assert!(sizes.len() == 4 && sizes.iter().all(|size| *size <= 4 * PAGE), "{sizes:?}");
    let (_running, recovered) = machine.start();
    assert!(recovered.entries.is_empty());
    primary.model.assert_matches(&recovered.image);
}

fn start_without_image(machine: &Machine) -> (Running, Recovered) {
    machine.open(Options { puts_off_image_from: Some(0), ..Options::default() }).unwrap()
}

#[test]
fn a_store_takes_entries_before_its_image_is_loaded_and_then_goes_on_with_its_chain() {
    let machine = Machine::new();
    let (running, mut primary) = chain_of(&machine, 3);
    drop(running);
    let (mut running, mut recovered) = start_without_image(&machine);
    assert_eq!((recovered.image.index(), recovered.mark.index, recovered.entries.len()), (0, 4, 1));
    primary.poke();
    recovered.entries.push(commit(&mut primary, &mut running));
    running.sync().unwrap();

    let loaded = running.store.take_loader().unwrap().load(recovered.image).unwrap();
    let image = replayed(Recovered { image: running.store.take_loaded(loaded), ..recovered });
    primary.model.assert_matches(&image);
    running.checkpoint(image.index(), &image);
    drop(running);
    assert_eq!(increments(&machine).len(), 4);
    primary.model.assert_matches(&machine.start().1.image);
}

#[test]
fn a_store_whose_log_has_an_increment_loads_its_image_at_once() {
    let machine = Machine::new();
    let (mut running, mut primary) = chain_of(&machine, 0);
    let basis = primary.image.index();
    primary.poke();
    let index = cut(&mut primary).index;
    primary.image.settle(index);
    running.store.install(mark(index), basis, &primary.image);
    running.sync().unwrap();
    drop(running);
    let (mut running, recovered) = start_without_image(&machine);
    assert!(running.store.take_loader().is_none() && recovered.mark.index == index);
    primary.model.assert_matches(&recovered.image);
}

#[test]
fn a_chain_that_has_grown_long_or_large_is_replaced_by_a_whole_image() {
    let machine = Machine::new();
    let (mut running, mut primary) = chain_of(&machine, 32);
    let assert_replaced = |running: &mut Running, image: &Image| {
        assert!(!increments(&machine).is_empty());
        running.checkpoint(image.index(), image);
        let start = Instant::now();
        while !increments(&machine).is_empty() {
            assert!(start.elapsed() < Duration::from_secs(60));
            std::thread::sleep(Duration::from_millis(1));
        }
    };
    assert_replaced(&mut running, &primary.image);

    primary.poke();
    let index = commit(&mut primary, &mut running).index;
    running.checkpoint(index, &primary.image);
    Vec::from_iter(primary.image.objects()).into_iter().for_each(|it| primary.image.drop_object(it).unwrap());
    primary.model = Model::default();
    primary.fill(4 * MEGABYTE);
    commit(&mut primary, &mut running);
    assert_replaced(&mut running, &primary.image);
    drop(running);
    primary.model.assert_matches(&machine.start().1.image);
}

#[test]
fn an_increment_that_is_damaged_or_missing_is_reported() {
    let machine = Machine::new();
    let (running, primary) = chain_of(&machine, 3);
    drop(running);
    let is_reported = || matches!(machine.start_with(None), Err(StoreError::Corrupt(_)));
    let files = increments(&machine);
    for (number, file) in files.iter().enumerate() {
        let intact = fs::read(file).unwrap();
        for at in [10, 500] {
            fs::OpenOptions::new()
                .write(true)
                .open(file)
                .unwrap()
                .write_all_at(&[!intact[at]], at as u64)
                .unwrap();
            assert!(is_reported());
            fs::write(file, &intact).unwrap();
        }
        fs::copy(&files[(number + 1) % 3], file).unwrap();
        assert!(is_reported());
        fs::remove_file(file).unwrap();
        // Without the last, the log may still reach back far enough.
        match machine.start_with(None) {
            Ok((_running, recovered)) if number == 2 => primary.model.assert_matches(&replayed(recovered)),
            other => assert!(matches!(other, Err(StoreError::Corrupt(_)))),
        }
        fs::write(file, &intact).unwrap();
    }
    primary.model.assert_matches(&replayed(machine.start().1));
}

#[test]
fn a_power_cut_at_any_point_of_a_chain_loses_nothing_on_a_primary_or_a_backup() {
    let mut most_increments = 0;
    for seed in crate::seeds(4) {
        let (machine, mut random) = (Machine::new(), StdRng::seed_from_u64(seed));
        let (mut model, mut index) = (Model::default(), 0);
        for _ in 0..12 {
            let (mut running, recovered) = machine.start();
            let loaded = replayed(recovered);
            assert_eq!(loaded.index(), index, "seed {seed}");
            model.assert_matches(&loaded);
            let (own, mut backup) = if random.random() {
                (loaded, None)
            } else {
                let mut elsewhere = Image::new().unwrap();
                copy(loaded.export(0), &mut elsewhere);
                (elsewhere, Some(loaded))
            };
            let mut primary = Primary::take_over(own, model.clone(), random.random());
            if primary.image.touched_bytes() < MEGABYTE / 2 {
                primary.fill(MEGABYTE);
            }
            for rounds_left in (0..random.random_range(1..6)).rev() {
                (0..random.random_range(0..4)).for_each(|_| primary.act());
                primary.poke();
                let entry = commit(&mut primary, &mut running);
                backup.iter_mut().for_each(|image| image.apply(entry.index, &entry.bytes).unwrap());
                running.sync().unwrap();
                (model, index) = (primary.model.clone(), entry.index);

                // A primary's image is ahead of what is saved, and may go back.
                primary.poke();
                let ahead = random.random::<bool>().then(|| cut(&mut primary));
                let image = backup.as_ref().unwrap_or(&primary.image);
                if rounds_left > 0 {
                    running.checkpoint(index, image);
                } else {
                    running.store.checkpoint(mark(index), image);
                    std::thread::sleep(Duration::from_micros(random.random_range(0..3000)));
                    machine.set_fault("failing");
                }
                match ahead.filter(|_| rounds_left > 0 && random.random()) {
                    Some(entry) => {
                        primary.image.settle(entry.index);
                        backup.iter_mut().for_each(|image| image.apply(entry.index, &entry.bytes).unwrap());
                        running.store.append(entry);
                    }
                    None => {
                        primary.image.roll_back();
                        primary.model = model.clone();
                    }
                }
                most_increments = most_increments.max(increments(&machine).len());
            }
        }
    }
    assert!(most_increments >= 4, "{most_increments}");
}

/// Imports as a replica does, and returns whether it came to the end. `goes_on` is asked before each chunk.
fn import(
    source: &Image,
    image: &mut Image,
    running: &mut Running,
    mut goes_on: impl FnMut() -> bool,
) -> bool {
    for chunk in source.export(0) {
        if !goes_on() {
            image.roll_back();
            running.store.note_image(image);
            return false;
        }
        while !running.store.has_room_for_imported() {
            std::thread::sleep(Duration::from_millis(1));
        }
        image.import(&chunk).unwrap();
        running.store.save_imported(chunk.into(), u64::MAX, image);
    }
    true
}

#[test]
fn a_copy_is_saved_as_it_arrives_and_its_files_only_once() {
    let (machine, mut primary) = (Machine::new(), Primary::new(1));
    primary.fill(40 * MEGABYTE);
    let first = cut(&mut primary);
    primary.image.settle(first.index);
    let (mut running, Recovered { mut image, .. }) = machine.start();
    assert!(import(&primary.image, &mut image, &mut running, || true));
    let size = |name: &str| fs::metadata(machine.folder().join(name)).map_or(0, |it| it.len());
    assert!(size("checkpoint.spare") >= 8 * MEGABYTE && size("checkpoint") == 0);

    // The install may have to wait for a sync, and the image goes on meanwhile.
    primary.poke();
    let next = cut(&mut primary);
    image.apply(next.index, &next.bytes).unwrap();
    running.store.install(mark(next.index), 0, &image);
    running.sync().unwrap();
    machine.set_fault("failing");
    drop(running);
    let [increment] = &increments(&machine)[..] else { panic!("it was written out whole") };
    assert!(size("checkpoint") < 41 * MEGABYTE && fs::metadata(increment).unwrap().len() < MEGABYTE);
    let Recovered { image, mark: at, .. } = machine.start().1;
    assert_eq!(at, mark(next.index));
    primary.model.assert_matches(&image);

    fs::remove_file(increment).unwrap();
    assert!(matches!(machine.start_with(None), Err(StoreError::Corrupt(_))));
}

#[test]
fn a_copy_that_is_cut_short_or_meets_a_bad_disk_or_a_power_cut_leaves_the_old_state_or_the_new() {
    for seed in crate::seeds(40) {
        let (machine, mut random) = (Machine::new(), StdRng::seed_from_u64(seed));
        let (mut running, mut primary) = chain_of(&machine, 1);
        let old = primary.model.clone();
        drop(running);
        let recovered;
        (running, recovered) = machine.start();
        let mut image = replayed(recovered);
        primary.poke();
        primary.scribble();
        let index = cut(&mut primary).index;
        primary.image.settle(index);

        let (trouble, mut chunks_left) = (seed % 4, random.random_range(0..30));
        let goes_on = || {
            chunks_left -= 1;
            if trouble == 1 && chunks_left == -1 {
                machine.set_fault("full");
            }
            trouble != 0 || chunks_left >= 0
        };
        let has_ended = import(&primary.image, &mut image, &mut running, goes_on);
        machine.set_fault("");
        if !has_ended && random.random() {
            running.checkpoint(image.index(), &image);
            drop(running);
            old.assert_matches(&replayed(machine.start().1));
            continue;
        }
        assert!(has_ended || import(&primary.image, &mut image, &mut running, || true));
        running.store.install(mark(index), 0, &image);
        let ticket = running.store.sync();
        let start = Instant::now();
        let patience =
            if trouble < 2 { Duration::MAX } else { Duration::from_millis(random.random_range(0..40)) };
        while running.store.durable().unwrap() < ticket && start.elapsed() < patience {
            std::thread::sleep(Duration::from_micros(100));
        }
        machine.set_fault("failing");
        let is_saved = running.store.durable().unwrap() >= ticket;
        drop(running);
        let image = replayed(machine.start().1);
        if is_saved || image.index() == index { &primary.model } else { &old }.assert_matches(&image);
    }
}
