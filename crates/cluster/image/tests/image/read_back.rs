//! A store reads its checkpoint and its log back while it runs, and repairs them from memory.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::{Duration, Instant};

use image::Image;
use image::store::{Need, StoreError};

use crate::room::{HEAP, await_that, rewrite};
use crate::store::{Machine, Running};

/// It has a whole image, an increment, and a log.
fn running_on(machine: &Machine) -> (Running, Image) {
    let (mut running, recovered) = machine.start();
    let mut image = recovered.image;
    image.create(HEAP).unwrap();
    for megabytes in [5, 1] {
        rewrite(&mut image, &mut running, megabytes);
        running.checkpoint(image.index(), &image);
    }
    rewrite(&mut image, &mut running, 1);
    (running, image)
}

fn begin_pass(running: &mut Running, number: u64) {
    running.store.note_time(Instant::now() + Duration::from_secs(3600 * number));
}

fn assert_repaired_after(prefix: &str, damage: fn(&Machine, &fs::File)) {
    let machine = Machine::new();
    let (mut running, image) = running_on(&machine);
    let is_hit = |it: &&std::path::PathBuf| it.file_name().unwrap().to_str().unwrap().starts_with(prefix);
    for path in machine.files().iter().filter(is_hit).filter(|it| it.extension().is_none()) {
        OpenOptions::new().write(true).open(path).iter().for_each(|file| damage(&machine, file));
    }
    begin_pass(&mut running, 1);
    await_that(|| matches!(running.store.trouble(), Some(StoreError::Corrupt(_))));
    assert_eq!(running.store.checkpoint_need(), Need::Overdue);
    running.checkpoint(image.index(), &image);
    assert!(running.store.trouble().is_none());
    drop(running);
    assert!(machine.open(Default::default()).unwrap().1.image.export(0).eq(image.export(0)));
}

/// In a segment that covers a batch and any copy of it.
fn overwrite(_: &Machine, file: &fs::File) {
    let offsets = (100..file.metadata().unwrap().len()).step_by(4096);
    offsets.for_each(|offset| file.write_all_at(b"damage", offset).unwrap());
}

#[test]
fn a_damaged_checkpoint_is_written_anew() {
    assert_repaired_after("checkpoint", overwrite);
}

#[test]
fn a_damaged_increment_is_replaced_by_a_whole_checkpoint() {
    assert_repaired_after("increment", overwrite);
}

#[test]
fn a_damaged_log_is_replaced_by_a_checkpoint() {
    assert_repaired_after("segment", overwrite);
}

#[test]
fn a_checkpoint_with_a_sector_that_cannot_be_read_is_written_anew() {
    assert_repaired_after("checkpoint", |machine, file| {
        machine.set_fault(&format!("unreadable {} 4500000", file.metadata().unwrap().ino()));
    });
}

#[test]
fn checkpoints_that_replace_what_a_pass_is_reading_are_no_damage() {
    let machine = Machine::new();
    let (mut running, mut image) = running_on(&machine);
    let began = Instant::now();
    for round in (1..).take_while(|_| began.elapsed() < Duration::from_secs(6)) {
        begin_pass(&mut running, round);
        rewrite(&mut image, &mut running, 1 + round % 5);
        assert!(running.store.trouble().is_none());
        running.checkpoint(image.index(), &image);
        std::thread::sleep(Duration::from_millis(100));
    }
}
