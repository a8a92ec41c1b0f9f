//! Prints what the image's operations cost: `cargo run --release -p image --example costs [HEAP_MB]`.
//!
//! The disk figures are for the file system of `TMPDIR`.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use image::store::{Entry, Mark, Options, Store};
use image::{Encoding, Image, PAGE};
use rand::prelude::*;
use state::ObjectId;

const HEAP: ObjectId = ObjectId(1);
const MB: u64 = 1 << 20;
const HOT_PAGES: u64 = 56;
const COLD_PAGES_AN_EPOCH: u64 = 4;

struct Pair {
    primary: Image,
    backup: Image,
    size: u64,
}

fn main() {
    let size = std::env::args().nth(1).map_or(2048, |size| size.parse().expect("a size in MB")) * MB;
    let mut pair = Pair { primary: Image::new().unwrap(), backup: Image::new().unwrap(), size };
    pair.load();
    pair.epochs("deltas", Encoding::Deltas);
    let export = timed("take an export", || pair.primary.export(0));
    pair.epochs("deltas, under an export", Encoding::Deltas);
    timed("drain it", || export.for_each(drop));
    let mut third = Image::new().unwrap();
    timed("export and import", || pair.backup.export(0).for_each(|chunk| _ = third.import(&chunk).unwrap()));
    drop(third);
    disk(&pair.backup);

    timed("clone", || pair.primary.clone_object(HEAP, ObjectId(2)).unwrap());
    timed("drop the clone", || pair.primary.drop_object(ObjectId(2)).unwrap());
    timed("move by a granule", || pair.primary.move_range(HEAP, 0..size, 2 * MB).unwrap());
    timed("move by a page", || pair.primary.move_range(HEAP, 2 * MB..size + 2 * MB, PAGE).unwrap());
    timed("roll all that back", || pair.primary.roll_back());
    timed("zero everything, cut and settle", || {
        pair.primary.zero(HEAP, 0..u64::MAX).unwrap();
        pair.primary.cut(pair.primary.index() + 1);
        pair.primary.settle(u64::MAX);
    });
}

impl Pair {
    fn load(&mut self) {
        let (mut bytes, before) = (vec![0; MB as usize], heap_memory());
        rand::rng().fill_bytes(&mut bytes);
        self.primary.create(HEAP).unwrap();
        timed("write, cut and apply the heap", || {
            for offset in (0..self.size).step_by(bytes.len()) {
                self.primary.write(HEAP, offset, &bytes).unwrap();
                self.commit();
            }
        });
        let (pages, metadata) = (self.backup.resident_bytes().unwrap(), heap_memory() - before);
        println!("a backup holds {} MB of pages and {} MB of metadata", pages / MB, metadata / 2 / MB);
    }

    /// Returns how long the cut and the apply took, and the epoch's size.
    fn commit(&mut self) -> (Duration, Duration, usize) {
        let (index, start) = (self.primary.index() + 1, Instant::now());
        let epoch = self.primary.cut(index);
        self.primary.settle(index);
        let cut = start.elapsed();
        self.backup.apply(index, &epoch).unwrap();
        (cut, start.elapsed() - cut, epoch.len())
    }

    /// Like a key-value server: every epoch changes a little of each hot page, and a value in a few cold ones.
    fn epochs(&mut self, name: &str, encoding: Encoding) {
        self.primary.set_encoding(encoding);
        let (mut live, mut random) = ([0; PAGE as usize], rand::rng());
        let (mut ships, mut cuts, mut applies, mut bytes) = (Vec::new(), Vec::new(), Vec::new(), 0);
        for _ in 0..3000 {
            for page in 0..HOT_PAGES + COLD_PAGES_AN_EPOCH {
                let hot = page < HOT_PAGES;
                let offset = PAGE * if hot { page } else { random.random_range(0..self.size / PAGE) };
                self.primary.read(HEAP, offset, &mut live).unwrap();
                random.fill_bytes(&mut live[8 * rand::random_range(0..400)..][..if hot { 24 } else { 256 }]);
                let start = Instant::now();
                self.primary.ship(HEAP, offset, &live).unwrap();
                ships.push(start.elapsed());
            }
            let (cut, apply, size) = self.commit();
            cuts.push(cut);
            applies.push(apply);
            bytes += size;
        }
        println!("{name}: {} bytes an epoch", bytes / cuts.len());
        report("  ship a page", ships);
        report("  cut and settle", cuts);
        report("  apply", applies);
    }
}

/// Commits to the log, alone and then beside a checkpoint of the image.
fn disk(image: &Image) {
    let folder = tempfile::tempdir().unwrap();
    let (wake, news) = mpsc::channel();
    let (mut store, _) =
        Store::open(folder.path(), Options::default(), |_| None, move || _ = wake.send(())).unwrap();
    let mut index = 0;
    let mut commit = |store: &mut Store| {
        std::thread::sleep(Duration::from_micros(400));
        let start = Instant::now();
        index += 1;
        store.append(Entry { index, term: 1, bytes: vec![1; 3500].into() });
        let ticket = store.sync();
        while store.durable().unwrap() < ticket {
            news.recv().unwrap();
        }
        start.elapsed()
    };
    report("log commit, growing log", (0..5000).map(|_| commit(&mut store)).collect());
    for _ in 0..3 {
        store.checkpoint(Mark { index: 5000, ..Mark::default() }, image);
        let beside = || std::iter::from_fn(|| store.is_checkpointing().then(|| commit(&mut store))).collect();
        report("log commit, beside it", timed("checkpoint", beside));
    }
    report("log commit, afterwards", (0..3000).map(|_| commit(&mut store)).collect());
    drop(store);
    timed("load the folder", || Store::open(folder.path(), Options::default(), |_| None, || {}).unwrap());
}

fn heap_memory() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10
}

fn timed<T>(name: &str, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let outcome = work();
    println!("{name}: {:.2?}", start.elapsed());
    outcome
}

fn report(name: &str, mut times: Vec<Duration>) {
    times.sort();
    let [p50, p99, max] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    println!("{name}: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}");
}
