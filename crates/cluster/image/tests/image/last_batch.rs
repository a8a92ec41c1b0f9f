//! What a small batch of the log costs, and what becomes of the last one if it is torn or damaged.

use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use image::store::{BLOCK, DirectWrites, Entry, Options, Store, StoreError, Writes};
use rand::prelude::*;
use tempfile::TempDir;

use crate::store::{Machine, Running, entry};

type Files = BTreeMap<PathBuf, Vec<u8>>;

/// Its batch has so many blocks.
fn noise(index: u64, blocks: usize) -> Entry {
    let mut bytes = vec![0; blocks * BLOCK - 1000];
    StdRng::seed_from_u64(index).fill_bytes(&mut bytes);
    Entry { index, term: 1, bytes: bytes.into() }
}

fn save(running: &mut Running, entry: &Entry) {
    running.store.append(entry.clone());
    running.sync().unwrap();
}

fn read(machine: &Machine) -> Files {
    machine.files().into_iter().map(|file| (file.clone(), fs::read(file).unwrap())).collect()
}

fn put_back(machine: &Machine, files: &Files) {
    machine.files().into_iter().for_each(|file| fs::remove_file(file).unwrap());
    files.iter().for_each(|(file, bytes)| fs::write(file, bytes).unwrap());
}

fn put((file, offset): &(PathBuf, usize), bytes: &[u8]) {
    OpenOptions::new().write(true).open(file).unwrap().write_all_at(bytes, *offset as u64).unwrap();
}

fn block_of<'a>(files: &'a Files, (file, offset): &(PathBuf, usize)) -> &'a [u8] {
    files.get(file).and_then(|bytes| bytes.get(*offset..offset + BLOCK)).unwrap_or(&[0; BLOCK])
}

fn changed_blocks(before: &Files, after: &Files) -> Vec<(PathBuf, usize)> {
    let all =
        after.iter().flat_map(|(file, bytes)| (0..bytes.len() / BLOCK).map(|at| (file.clone(), at * BLOCK)));
    all.filter(|place| block_of(before, place) != block_of(after, place)).collect()
}

/// A log whose last batch has so many blocks: its entries, and its files before and after that batch.
fn log_ending_with(machine: &Machine, earlier: u64, blocks: usize) -> (Vec<Entry>, Files, Files) {
    let (mut running, _) = machine.start();
    let mut entries = Vec::from_iter((1..=earlier).map(|index| noise(index, 2)));
    entries.iter().for_each(|entry| save(&mut running, entry));
    let before = read(machine);
    entries.push(noise(earlier + 1, blocks));
    save(&mut running, &entries[earlier as usize]);
    drop(running);
    (entries, before, read(machine))
}

/// Release 0.3 wrote two copies, and needed one whole.
fn a_double_survives(bad: &[usize], blocks: usize, written: usize) -> bool {
    bad.iter().all(|at| *at >= blocks) || bad.iter().all(|at| *at < written - blocks)
}

/// Tries each set of the blocks that were written, with each kind of damage, and at either end of a segment.
fn damage_last_batch(blocks: usize, sets: impl Fn(usize) -> Vec<Vec<usize>>) {
    for earlier in [1, 2] {
        let machine = Machine::new();
        let (entries, before, after) = log_ending_with(&machine, earlier, blocks);
        let written = changed_blocks(&before, &after);
        for (bad, kind) in sets(written.len()).iter().flat_map(|it| [0, 1, 2, 3].map(|kind| (it, kind))) {
            for place in bad.iter().map(|at| &written[*at]) {
                let mut flipped = block_of(&after, place).to_vec();
                flipped[place.1 / BLOCK % 7] ^= 0x40;
                put(place, [block_of(&before, place), &[0; BLOCK], &[0x5a; BLOCK], &flipped][kind]);
            }
            let found = image::store::read_if_sound(&machine.folder(), |_| None).unwrap().entries;
            let must_survive = a_double_survives(bad, blocks, written.len())
                || bad.len() <= 2
                || bad[bad.len() - 1] - bad[0] <= blocks;
            assert!(
                found == entries || !must_survive && found == entries[..earlier as usize],
                "{bad:?} of {blocks} blocks, {kind}"
            );
            bad.iter().for_each(|at| put(&written[*at], block_of(&after, &written[*at])));
        }
    }
}

#[test]
fn the_last_batch_survives_each_set_of_bad_blocks_that_a_double_would() {
    let all =
        |count| (0..1 << count).map(|set| (0..count).filter(|at| set >> at & 1 == 1).collect()).collect();
    (1..=3).for_each(|blocks| damage_last_batch(blocks, all));
}

#[test]
fn the_last_batch_survives_any_run_of_bad_blocks_that_is_one_longer_than_itself() {
    for blocks in [5, 17, 64] {
        let runs = |count: usize| {
            let of = |len: usize| (0..=count - len).map(move |start| Vec::from_iter(start..start + len));
            of(3).chain(of(blocks + 1)).collect()
        };
        damage_last_batch(blocks, runs);
    }
}

#[test]
fn the_last_batch_survives_any_two_bad_blocks() {
    damage_last_batch(17, |count| {
        (0..count).flat_map(|last| (0..last).map(move |it| vec![it, last])).collect()
    });
}

#[test]
fn a_last_batch_is_reported_only_if_it_is_beyond_mending() {
    for (bad, is_lost) in [(2..8, false), (2..9, true)] {
        let machine = Machine::new();
        let (entries, before, after) = log_ending_with(&machine, 2, 5);
        changed_blocks(&before, &after)[bad].iter().for_each(|place| put(place, &[0x5a; BLOCK]));
        let (running, recovered) = machine.start();
        assert!(recovered.entries == entries[..3 - usize::from(is_lost)]);
        assert_eq!(running.store.had_broken_write(), is_lost);
    }
}

#[test]
fn a_batch_that_was_mended_outlasts_later_writes_and_restarts() {
    for (earlier, bad) in [1, 2].into_iter().flat_map(|earlier| (0..7).map(move |bad| (earlier, bad))) {
        let machine = Machine::new();
        let (mut entries, before, after) = log_ending_with(&machine, earlier, 3);
        [bad, (bad + 4) % 7].iter().for_each(|at| put(&changed_blocks(&before, &after)[*at], &[0; BLOCK]));
        for _ in 0..3 {
            let (mut running, recovered) = machine.start();
            assert!(recovered.entries == entries);
            for _ in 0..3 {
                entries.push(entry(entries.len() as u64 + 1, 100));
                save(&mut running, &entries[entries.len() - 1]);
            }
        }
    }
}

#[test]
fn whichever_blocks_of_a_write_land_the_log_has_all_before_it_and_goes_on() {
    for earlier in [1, 2] {
        let machine = Machine::new();
        let (entries, before, after) = log_ending_with(&machine, earlier, 3);
        let written = changed_blocks(&before, &after);
        for missing in 0..1u32 << written.len() {
            put_back(&machine, &after);
            let lost = written.iter().enumerate().filter(|(at, _)| missing >> at & 1 == 1);
            lost.for_each(|(_, place)| put(place, block_of(&before, place)));
            let (mut running, recovered) = machine.start();
            let mut kept = recovered.entries;
            let is_lost = kept == entries[..earlier as usize];
            assert!(kept == entries || is_lost && missing.count_ones() > 2, "{missing:b}");

            kept.push(Entry { term: 2, ..noise(kept.len() as u64 + 1, 3) });
            save(&mut running, &kept[kept.len() - 1]);
            drop(running);
            assert!(machine.start().1.entries == kept, "{missing:b}");
        }
    }
}

#[test]
fn after_a_lull_damage_to_all_of_the_last_batch_is_noticed() {
    for restarts in [false, true] {
        let machine = Machine::new();
        let (mut running, _) = machine.start();
        save(&mut running, &entry(1, 100));
        let before = read(&machine);
        save(&mut running, &noise(2, 3));
        let written = changed_blocks(&before, &read(&machine));
        if restarts {
            drop(running);
            running = machine.start().0;
        }
        let now = Instant::now();
        [now, now + Duration::from_secs(5)].into_iter().for_each(|at| running.store.note_time(at));
        drop(running);
        written.iter().for_each(|place| put(place, &[0; BLOCK]));
        assert!(matches!(machine.start_with(None), Err(StoreError::Corrupt(_))));
    }
}

/// Counts all but the zeros with which segments are filled.
struct Counting(Arc<AtomicUsize>, DirectWrites);

impl Writes for Counting {
    fn write(&mut self, file: &File, offset: u64, bytes: &[u8]) -> std::io::Result<()> {
        if bytes.iter().any(|byte| *byte != 0) {
            self.0.fetch_add(bytes.len().div_ceil(BLOCK), Ordering::Relaxed);
        }
        self.1.write(file, offset, bytes)
    }

    fn sync(&mut self, file: &File) -> std::io::Result<()> {
        self.1.sync(file)
    }
}

/// How many blocks a new store writes for the sync of one batch.
fn blocks_written(size: usize, is_unhurried: bool) -> usize {
    let (folder, blocks) = (TempDir::new().unwrap(), Arc::new(AtomicUsize::new(0)));
    let counter = Arc::clone(&blocks);
    let device = move || Box::new(Counting(Arc::clone(&counter), DirectWrites::default())) as _;
    let options = Options { device: Some(Arc::new(device)), ..Options::default() };
    let (mut store, _) = Store::open(folder.path(), options, |_| None, || {}).unwrap();
    blocks.store(0, Ordering::Relaxed);
    store.set_unhurried(is_unhurried);
    store.append(noise(1, size));
    let ticket = store.sync();
    while store.durable().unwrap() < ticket {
        std::thread::sleep(Duration::from_millis(1));
    }
    blocks.load(Ordering::Relaxed)
}

#[test]
fn a_small_batch_is_written_twice_with_one_block_more() {
    assert_eq!([1, 2, 5, 40, 64].map(|size| blocks_written(size, false)), [3, 5, 11, 81, 129]);
}

#[test]
fn a_larger_batch_that_no_commit_waits_for_is_written_once_and_followed_by_an_empty_one() {
    assert_eq!([1, 8, 9, 48].map(|size| blocks_written(size, true)), [3, 17, 12, 51]);
}

#[test]
fn damage_to_a_batch_that_no_commit_waited_for_is_noticed() {
    let machine = Machine::new();
    let (mut running, _) = machine.start();
    running.store.set_unhurried(true);
    save(&mut running, &noise(1, 20));
    drop(running);
    (0..20).for_each(|at| put(&(machine.folder().join("segment-0"), at * BLOCK), &[0; BLOCK]));
    assert!(matches!(machine.start_with(None), Err(StoreError::Corrupt(_))));
}

/// Each life ends in a write of which only some sectors land, and two blocks of the batch before that may be damaged too.
#[test]
fn no_synced_batch_is_lost_through_many_torn_writes() {
    const SECTOR: usize = 512;
    for seed in crate::seeds(4) {
        let (machine, random) = (Machine::new(), &mut StdRng::seed_from_u64(seed));
        let (mut entries, mut torn) = (Vec::new(), None);
        for life in 0..20 {
            let (mut running, recovered) = machine.start();
            entries.extend(torn.take_if(|_| recovered.entries.len() > entries.len()));
            assert!(recovered.entries == entries, "seed {seed}, life {life}");

            let (mut files, synced) = (vec![read(&machine)], random.random_range(0..4));
            for _ in 0..=synced {
                let (index, term) = (entries.len() as u64 + 1, random.random_range(1..3));
                let blocks = *[1, 1, 2, 2, 3, 4, 9].choose(random).unwrap();
                // An entry may be written again, but no other has its bytes.
                entries.push(Entry {
                    index,
                    term,
                    ..noise(index * 100 + term * 10 + blocks, blocks as usize)
                });
                save(&mut running, &entries[entries.len() - 1]);
                files.push(read(&machine));
            }
            drop(running);
            torn = entries.pop();

            let share = *[0.02, 0.15, 0.4].choose(random).unwrap();
            for place in changed_blocks(&files[synced], &files[synced + 1]) {
                let sectors =
                    (place.1..).step_by(SECTOR).zip(block_of(&files[synced], &place).chunks(SECTOR));
                sectors
                    .filter(|_| random.random_bool(share))
                    .for_each(|(at, old)| put(&(place.0.clone(), at), old));
            }
            if synced > 0 && random.random() {
                let written = changed_blocks(&files[synced - 1], &files[synced]);
                (0..2).for_each(|_| put(written.choose(random).unwrap(), &[0x5a; BLOCK]));
            }
        }
    }
}
