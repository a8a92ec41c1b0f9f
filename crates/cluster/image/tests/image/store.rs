//! The disk store under power cuts, disk faults and damage.

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use image::store::{DirectWrites, Entry, Mark, Need, Options, Recovered, Store, StoreError, Ticket, Writes};
use image::{BlobStore, Image};
use rand::prelude::*;
use state::{ContentHash, ObjectId};
use tempfile::TempDir;

use crate::model::{Model, Primary};

pub struct Machine(TempDir);

pub struct Running {
    pub store: Store,
    news: mpsc::Receiver<()>,
}

impl Machine {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    pub fn folder(&self) -> PathBuf {
        self.0.path().join("replicas/kv")
    }

    pub fn set_fault(&self, fault: &str) {
        fs::write(self.0.path().join("fault"), fault).unwrap();
    }

    pub fn start_with(&self, blobs: Option<BlobStore>) -> Result<(Running, Recovered), StoreError> {
        self.set_fault("");
        self.start_as_it_is(blobs)
    }

    fn start_as_it_is(&self, blobs: Option<BlobStore>) -> Result<(Running, Recovered), StoreError> {
        self.open(Options { blobs, ..Options::default() })
    }

    pub fn open(&self, options: Options) -> Result<(Running, Recovered), StoreError> {
        let (wake, news) = mpsc::channel();
        let device = options.device.or(Some(faulty_disk::device(self.0.path().join("fault"))));
        let options = Options { device, ..options };
        let epoch_in = |entry: Entry| Some(entry.bytes).filter(|bytes| !bytes.is_empty());
        let (store, recovered) = Store::open(&self.folder(), options, epoch_in, move || _ = wake.send(()))?;
        Ok((Running { store, news }, recovered))
    }

    pub fn start(&self) -> (Running, Recovered) {
        self.start_with(None).unwrap()
    }

    pub fn files(&self) -> Vec<PathBuf> {
        let mut files: Vec<_> =
            fs::read_dir(self.folder()).unwrap().map(|file| file.unwrap().path()).collect();
        files.sort();
        files
    }

    fn disk_use(&self) -> u64 {
        self.files().iter().filter_map(|file| fs::metadata(file).ok()).map(|file| file.blocks() * 512).sum()
    }
}

impl Running {
    pub fn sync(&mut self) -> Result<(), StoreError> {
        let ticket = self.store.sync();
        while self.store.durable()? < ticket {
            self.store.trouble().map_or(Ok(()), Err)?;
            self.news.recv().unwrap();
        }
        Ok(())
    }

    fn await_mending(&self) {
        while self.store.trouble().is_some() {
            self.news.recv().unwrap();
        }
    }

    pub fn checkpoint(&mut self, index: u64, image: &Image) {
        self.store.checkpoint(mark(index), image);
        while self.store.is_checkpointing() {
            self.store.durable().unwrap();
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

pub fn mark(index: u64) -> Mark {
    Mark { index, term: 1, note: index.to_le_bytes().to_vec() }
}

pub fn entry(index: u64, len: usize) -> Entry {
    Entry { index, term: 1, bytes: vec![index as u8 | 1; len].into() }
}

/// What a store should hold after some call: its metadata, and the state that its log leads to.
#[derive(Clone, Default)]
struct Expected {
    meta: Option<Vec<u8>>,
    index: u64,
    /// The term of an entry after `index` that will never be committed.
    doomed: Option<u64>,
    model: Model,
}

/// Makes one call of the store at random.
fn work(store: &mut Store, primary: &mut Primary, now: &mut Expected) {
    match primary.random.random_range(0..40) {
        0..4 => {
            let meta = primary.random.random::<[u8; 16]>();
            store.set_meta(&meta);
            now.meta = Some(meta.to_vec());
        }
        4..8 => {
            let term = primary.random.random_range(2..u64::MAX);
            store.append(Entry { term, ..entry(now.index + 1, 5000) });
            now.doomed = Some(term);
        }
        8..11 => store.checkpoint(mark(now.index), &primary.image),
        choice => {
            // An entry must replace the doomed one, so no index is skipped here.
            (0..4).for_each(|_| primary.act());
            now.index += 1;
            let bytes = primary.image.cut(now.index).into();
            primary.image.settle(now.index);
            (now.model, now.doomed) = (primary.model.clone(), None);
            match choice {
                11 => store.install(mark(now.index), 0, &primary.image),
                12..16 => store.install(mark(now.index), now.index - 1, &primary.image),
                _ => store.append(Entry { index: now.index, term: 1, bytes }),
            }
        }
    }
}

#[test]
fn a_power_cut_leaves_some_state_no_older_than_the_last_sync() {
    for seed in crate::seeds(6) {
        let (machine, mut random) = (Machine::new(), StdRng::seed_from_u64(seed));
        let mut possible = vec![Expected::default()];
        for cut in 0..25 {
            let (mut running, Recovered { meta, mut image, mark, mut entries }) = machine.start();
            assert!(mark.index == image.index() && (mark.index == 0 || mark == self::mark(mark.index)));
            let doomed = entries.pop_if(|entry| entry.term != 1).map(|entry| entry.term);
            entries.iter().for_each(|entry| image.apply(entry.index, &entry.bytes).unwrap());
            let found = possible
                .iter()
                .find(|state| (&state.meta, state.index, state.doomed) == (&meta, image.index(), doomed));
            let mut now =
                found.unwrap_or_else(|| panic!("seed {seed}, cut {cut}: a synced write is lost")).clone();
            now.model.assert_matches(&image);

            let mut primary = Primary::take_over(image, now.model.clone(), random.random());
            let mut history = vec![(Ticket(0), now.clone())];
            let (mut ticket, calls) = (Ticket(0), random.random_range(1..80));
            for call in 0..calls + 5 {
                if call == calls {
                    machine.set_fault("failing");
                }
                work(&mut running.store, &mut primary, &mut now);
                history.push((Ticket(ticket.0 + 1), now.clone()));
                if random.random() {
                    ticket = if random.random() { running.store.sync() } else { running.store.sync_here() };
                }
                if call < calls && random.random_ratio(1, 8) {
                    running.sync().unwrap();
                    ticket = running.store.durable().unwrap();
                    history.drain(..history.len() - 1);
                }
            }
            // Whatever the store called durable just before the cut must be there.
            let durable = running.store.durable().unwrap_or_default();
            let oldest = history.iter().rposition(|(needs, _)| *needs <= durable).unwrap_or(0);
            possible = history.drain(oldest..).map(|(_, state)| state).collect();
        }
    }
}

#[test]
fn what_a_full_or_failing_disk_refused_is_acknowledged_only_once_it_is_really_there() {
    for (fault, round) in ["full", "failing"].into_iter().flat_map(|fault| [0, 1, 2, 3].map(|it| (fault, it)))
    {
        let machine = Machine::new();
        let (mut running, _) = machine.start();
        let entries = [entry(1, 100), entry(2, 20_000 << round), entry(3, 100)];
        running.store.append(entries[0].clone());
        running.sync().unwrap();
        let before = running.store.durable().unwrap();
        machine.set_fault(fault);
        running.store.append(entries[1].clone());
        let error = running.sync().unwrap_err();
        assert_eq!(matches!(error, StoreError::Full), fault == "full", "{error}");
        running.store.append(entries[2].clone());
        assert!(running.sync().is_err() && running.store.durable().unwrap() == before);

        machine.set_fault("");
        running.await_mending();
        running.sync().unwrap();
        machine.set_fault("failing");
        drop(running);
        assert_eq!(machine.start().1.entries, entries);
    }
}

#[test]
fn a_batch_larger_than_a_segment_is_tried_again_in_the_same_place() {
    let machine = Machine::new();
    let (mut running, _) = machine.start();
    machine.set_fault("full");
    running.store.append(entry(1, 200_000));
    running.sync().unwrap_err();
    machine.set_fault("");
    running.await_mending();
    running.sync().unwrap();
    assert!(fs::metadata(machine.folder().join("segment-0")).unwrap().len() > 200_000);
}

#[test]
fn a_checkpoint_waits_for_room() {
    let machine = Machine::new();
    let (mut running, _) = machine.start();
    let mut primary = Primary::take_over(Image::new().unwrap(), Model::default(), 1);
    (0..50).for_each(|_| primary.act());
    primary.image.cut(1);
    primary.image.settle(1);
    machine.set_fault("full");
    running.store.checkpoint(mark(1), &primary.image);
    while running.store.trouble().is_none() {
        running.news.recv().unwrap();
    }
    machine.set_fault("");
    running.checkpoint(1, &primary.image);
    drop(running);
    primary.model.assert_matches(&machine.start().1.image);
}

#[test]
fn a_sync_on_the_callers_thread_is_as_durable_and_fails_as_loudly() {
    let machine = Machine::new();
    let (mut running, _) = machine.start();
    let mut last = 0;
    // A sync that is done on return, and that nothing was woken for, was done here.
    loop {
        last += 1;
        running.store.append(entry(last, 100));
        let ticket = running.store.sync_here();
        let was_done = running.store.durable().unwrap() == ticket;
        if was_done && running.news.recv_timeout(Duration::from_millis(100)).is_err() {
            break;
        }
        running.sync().unwrap();
        std::thread::sleep(Duration::from_millis(1));
        running.news.try_iter().for_each(drop);
    }
    machine.set_fault("full");
    running.store.append(entry(last + 1, 100));
    running.store.sync_here();
    assert!(running.sync().is_err());
    machine.set_fault("");
    running.await_mending();
    running.store.append(entry(last + 2, 100));
    running.store.sync_here();
    drop(running);
    assert_eq!(machine.start().1.entries.len() as u64, last + 2);
}

#[test]
fn on_the_faulty_disk_a_write_is_nowhere_until_its_sync_ends() {
    let machine = Machine::new();
    let (mut running, _) = machine.start();
    machine.set_fault("slow 1000");
    running.store.set_meta(b"a vote for n2");
    running.store.sync();
    let on_disk = || {
        let holds = |bytes: Vec<u8>| bytes.windows(13).any(|window| window == b"a vote for n2");
        machine.files().iter().any(|file| fs::read(file).is_ok_and(holds))
    };
    let start = std::time::Instant::now();
    while !on_disk() {
        std::thread::sleep(Duration::from_millis(5));
    }
    assert!(start.elapsed() > Duration::from_millis(500));
}

#[test]
fn an_entry_whose_blob_is_missing_is_never_durable() {
    let machine = Machine::new();
    let blobs = BlobStore::open(&machine.0.path().join("blobs")).unwrap();
    let (held, _) = blobs.ingest(&b"libc"[..], None).unwrap();
    let (mut running, _) = machine.start_with(Some(blobs)).unwrap();
    running.store.need_blobs(vec![held]);
    running.store.append(entry(1, 10));
    running.sync().unwrap();
    running.store.need_blobs(vec![ContentHash([1; 32])]);
    running.store.append(entry(2, 10));
    assert!(running.sync().is_err());
}

#[test]
fn damage_is_reported_unless_it_is_harmless() {
    let machine = Machine::new();
    let (mut running, _) = machine.start();
    let mut primary = Primary::new(1);
    (0..30).for_each(|_| _ = primary.epoch());
    primary.image.settle(u64::MAX);
    let entries: Vec<_> = (1..=60).map(|index| entry(index, 3000 + 100 * index as usize)).collect();
    for entry in &entries {
        running.store.append(entry.clone());
        running.sync().unwrap();
        if entry.index == 25 {
            running.checkpoint(20, &primary.image);
        }
    }
    drop(running);

    let (mut random, mut reported) = (StdRng::seed_from_u64(0), 0);
    for _ in crate::seeds(300) {
        let path = machine.files().choose(&mut random).unwrap().clone();
        let intact = fs::read(&path).unwrap();
        let Some(at) = (0..intact.len()).choose(&mut random) else { continue };
        let file = OpenOptions::new().write(true).open(&path).unwrap();
        file.write_all_at(&[intact[at] ^ 1 << random.random_range(0..8)], at as u64).unwrap();
        match machine.start_with(None) {
            Err(error) => reported += usize::from(matches!(error, StoreError::Corrupt(_))),
            Ok((_, recovered)) => {
                primary.model.assert_matches(&recovered.image);
                assert!(recovered.entries == entries[20..]);
            }
        }
        file.write_all_at(&intact[at..=at], at as u64).unwrap();
    }
    assert!(reported > 20, "only {reported} flips were reported");

    let checkpoint = machine.folder().join("checkpoint");
    let intact = fs::read(&checkpoint).unwrap();
    fs::write(&checkpoint, &intact[..intact.len() / 2]).unwrap();
    assert!(matches!(machine.start_with(None), Err(StoreError::Corrupt(_))));
    fs::write(&checkpoint, intact).unwrap();
    for segment in machine.files().iter().filter(|file| file.to_string_lossy().contains("segment")) {
        fs::write(segment, "").unwrap();
    }
    assert!(matches!(machine.start_with(None), Err(StoreError::Corrupt(_))));
}

#[test]
fn disk_use_starts_small_and_levels_off() {
    let machine = Machine::new();
    let (mut running, recovered) = machine.start();
    running.store.append(entry(1, 100));
    running.sync().unwrap();
    assert!(machine.disk_use() <= 128 << 10);

    for index in 2..=800 {
        running.store.append(entry(index, 50_000));
        running.sync().unwrap();
        if index % 20 == 0 {
            running.checkpoint(index - 3, &recovered.image);
            // Unused segments are freed on another thread.
            let start = Instant::now();
            while machine.disk_use() >= 4 << 20 {
                assert!(start.elapsed().as_secs() < 30, "{} bytes after entry {index}", machine.disk_use());
                std::thread::sleep(Duration::from_millis(1));
            }
        }
    }
    drop(running);
    assert_eq!(machine.start().1.entries, [798, 799, 800].map(|index| entry(index, 50_000)));
}

#[test]
fn installing_an_image_writes_only_what_changed_after_the_basis() {
    const HEAP: ObjectId = ObjectId(1);
    let (machine, mut image) = (Machine::new(), Image::new().unwrap());
    let (mut running, _) = machine.start();
    image.create(HEAP).unwrap();
    let mut change = |index: u64, len| {
        image.write(HEAP, index << 12, &vec![index as u8; len]).unwrap();
        let bytes = image.cut(index).into();
        image.settle(index);
        Entry { index, term: 1, bytes }
    };
    running.store.append(change(1, 32 << 20));
    running.store.append(change(2, 100));
    running.store.append(Entry { term: 2, ..entry(3, 100) });
    (3..=9).for_each(|index| drop(change(index, 100)));
    running.sync().unwrap();

    running.store.install(mark(9), 2, &image);
    running.sync().unwrap();
    assert!(!machine.folder().join("checkpoint").exists());
    drop(running);
    let Recovered { image: recovered, mark: at, entries, .. } = machine.start().1;
    assert_eq!((at, entries), (mark(9), Vec::new()));
    assert!(recovered.export(0).eq(image.export(0)));
}

#[test]
fn an_increment_is_whole_whichever_entries_around_its_basis_are_no_epochs() {
    const HEAP: ObjectId = ObjectId(1);
    let (mut primary, mut backup) = (Image::new().unwrap(), Image::new().unwrap());
    primary.create(HEAP).unwrap();
    primary.write(HEAP, 0, &[0xff; 1 << 20]).unwrap();
    let log = Vec::from_iter((1..=9).map(|index| {
        if [2, 5, 6].contains(&index) {
            return Entry { index, term: 1, bytes: Default::default() };
        }
        primary.write(HEAP, index << 12, &[index as u8]).unwrap();
        let epoch = primary.cut(index);
        primary.settle(index);
        backup.apply(index, &epoch).unwrap();
        Entry { index, term: 1, bytes: epoch.into() }
    }));
    for (image, basis) in [&primary, &backup].into_iter().flat_map(|it| (1..9).map(move |basis| (it, basis)))
    {
        let machine = Machine::new();
        let (mut running, _) = machine.start();
        log[..basis].iter().for_each(|entry| running.store.append(entry.clone()));
        running.store.install(mark(9), basis as u64, image);
        running.sync().unwrap();
        drop(running);
        assert!(machine.start().1.image.export(0).eq(image.export(0)), "on basis {basis}");
    }
}

#[test]
fn a_long_log_asks_for_a_checkpoint() {
    let machine = Machine::new();
    let (mut running, recovered) = machine.start();
    assert_eq!(running.store.checkpoint_need(), Need::None);
    (1..=65).for_each(|index| running.store.append(entry(index, 1 << 20)));
    running.sync().unwrap();
    assert!(running.store.checkpoint_need() == Need::Due && running.store.backlog() == 0);
    running.checkpoint(65, &recovered.image);
    assert_eq!(running.store.checkpoint_need(), Need::None);
}

#[test]
fn a_log_is_salvaged_as_far_as_its_damage() {
    let machine = Machine::new();
    let (mut running, _) = machine.start();
    for index in 1..=4 {
        running.store.append(entry(2 * index - 1, 100));
        running.sync().unwrap();
        running.store.append(entry(2 * index, 100));
        running.sync().unwrap();
    }
    drop(running);
    for (file, at) in places_of(&machine, &entry(6, 100).bytes) {
        OpenOptions::new().write(true).open(file).unwrap().write_all_at(&[0], at + 50).unwrap();
    }
    assert!(matches!(machine.start_with(None), Err(StoreError::Corrupt(_))));
    assert_eq!(
        image::store::salvage(&machine.folder(), |_| None).unwrap().entries,
        [1, 2, 3, 4, 5].map(|index| entry(index, 100))
    );
}

/// A replica sets damaged files aside, and must not do so to those of a later release.
#[test]
fn a_folder_of_an_unknown_format_is_not_taken_for_damaged() {
    let machine = Machine::new();
    drop(machine.start());
    let mut format = [&b"F\xff"[..], &[0; 8]].concat();
    format.extend(xxhash_rust::xxh3::xxh3_64(&format).to_le_bytes());
    fs::write(machine.folder().join("format"), format).unwrap();
    assert!(matches!(machine.start_with(None), Err(StoreError::Version(0xff))));
}

#[test]
fn entries_of_megabytes_come_back_wherever_they_lay_in_memory() {
    let folder = TempDir::new().unwrap();
    let open = || Store::open(folder.path(), Options::default(), |_| None, || {}).unwrap();
    let all = bytes::Bytes::from_iter((0..4u32 << 20).map(|number| (number % 251) as u8));
    let entry =
        |index: usize| Entry { index: index as u64, term: 1, bytes: all.slice(index * 333..index << 19) };
    let (mut store, entries) = (open().0, Vec::from_iter((1..=8).map(entry)));
    entries.iter().for_each(|entry| store.append(entry.clone()));
    store.sync();
    drop(store);
    assert!(open().1.entries == entries);
}

/// A disk that says when a flush has begun, and ends it when it is told to.
struct Gated(mpsc::Sender<()>, Arc<Mutex<mpsc::Receiver<()>>>, DirectWrites);

impl Writes for Gated {
    fn write(&mut self, file: &fs::File, offset: u64, bytes: &[u8]) -> std::io::Result<()> {
        // Only entries: a single such byte may be in any checksum.
        if bytes.windows(1000).any(|part| part == [7; 1000]) {
            let _ = self.0.send(());
            let _ = self.1.lock().unwrap().recv();
        }
        self.2.write(file, offset, bytes)
    }

    fn sync(&mut self, file: &fs::File) -> std::io::Result<()> {
        self.2.sync(file)
    }
}

#[test]
fn the_sync_of_a_large_entry_does_not_wait_for_the_flush_after_its_own() {
    let (folder, (begin, begun), (end, ends)) = (TempDir::new().unwrap(), mpsc::channel(), mpsc::channel());
    let ends = Arc::new(Mutex::new(ends));
    let device = move || Box::new(Gated(begin.clone(), ends.clone(), DirectWrites::default())) as _;
    let options = Options { device: Some(Arc::new(device)), ..Options::default() };
    let (mut store, _) = Store::open(folder.path(), options, |_| None, || {}).unwrap();
    let entry = |index, len| Entry { index, term: 1, bytes: vec![7; len].into() };

    store.append(entry(1, 1 << 20));
    begun.recv().unwrap();
    let ticket = store.sync();
    store.append(entry(2, 2000));
    store.sync();
    end.send(()).unwrap();
    begun.recv().unwrap();
    let durable = store.durable().unwrap();
    drop(end);
    assert_eq!(durable, ticket);
}

#[test]
fn the_backlog_before_a_vote_is_one_batch() {
    let (folder, (begin, begun), (end, ends)) = (TempDir::new().unwrap(), mpsc::channel(), mpsc::channel());
    let ends = Arc::new(Mutex::new(ends));
    let device = move || Box::new(Gated(begin.clone(), ends.clone(), DirectWrites::default())) as _;
    let options = Options { device: Some(Arc::new(device)), ..Options::default() };
    let (mut store, _) = Store::open(folder.path(), options, |_| None, || {}).unwrap();
    let mut save = |index, size| {
        store.append(Entry { index, term: 1, bytes: vec![7; size].into() });
        store.sync();
    };
    save(1, 2000);
    begun.recv().unwrap();
    (2..30).for_each(|index| save(index, 1 << 20));
    store.set_meta(b"a vote");
    let ticket = store.sync();
    store.await_vote(true);

    drop(end);
    let give_up = Instant::now() + Duration::from_secs(90);
    while store.durable().unwrap() < ticket {
        assert!(Instant::now() < give_up);
        std::thread::sleep(Duration::from_millis(10));
    }
    assert_eq!(begun.try_iter().count(), 1);
}

#[test]
fn a_slow_disk_rests_between_flushes_so_that_what_a_commit_draws_is_in_the_next() {
    let (folder, (begin, begun), (end, ends)) = (TempDir::new().unwrap(), mpsc::channel(), mpsc::channel());
    let ends = Arc::new(Mutex::new(ends));
    let device = move || Box::new(Gated(begin.clone(), ends.clone(), DirectWrites::default())) as _;
    let options = Options { device: Some(Arc::new(device)), ..Options::default() };
    let (mut store, _) = Store::open(folder.path(), options, |_| None, || {}).unwrap();
    let mut save = |index| {
        store.append(Entry { index, term: 1, bytes: vec![7; 2000].into() });
        store.sync();
    };

    save(1);
    begun.recv().unwrap();
    save(2);
    std::thread::sleep(Duration::from_millis(400));
    let ended = Instant::now();
    end.send(()).unwrap();
    begun.recv().unwrap();
    let rest = ended.elapsed();
    drop(end);
    assert!(rest >= Duration::from_millis(50), "{rest:?}");
}

/// The folder's files, each with the offsets at which some bytes are in it.
fn places_of(machine: &Machine, wanted: &[u8]) -> Vec<(PathBuf, u64)> {
    let places = |file: PathBuf| {
        let bytes = fs::read(&file).unwrap();
        let found = bytes.windows(wanted.len()).enumerate().filter(|(_, window)| *window == wanted);
        Vec::from_iter(found.map(|(at, _)| (file.clone(), at as u64)))
    };
    machine.files().into_iter().flat_map(places).collect()
}

#[test]
fn damage_to_the_last_synced_batch_is_mended_or_reported_and_never_taken_for_a_torn_write() {
    const NAME: &[u8] = b"the last entry";
    for (len, damages_header) in
        [100, 20_000, 2 << 20].into_iter().flat_map(|len| [(len, false), (len, true)])
    {
        let machine = Machine::new();
        let (mut running, _) = machine.start();
        let entries = [entry(1, 100), Entry { bytes: [NAME, &vec![3; len]].concat().into(), ..entry(2, 0) }];
        for entry in &entries {
            running.store.append(entry.clone());
            running.sync().unwrap();
        }
        // Nothing more reaches the disk.
        machine.set_fault("full");
        drop(running);

        for (path, at) in places_of(&machine, NAME) {
            let intact = fs::read(&path).unwrap();
            let at = if damages_header { at - at % 4096 } else { at };
            OpenOptions::new().write(true).open(&path).unwrap().write_all_at(&[0; 512], at).unwrap();
            match machine.start_with(None) {
                Ok((_, recovered)) => assert!(recovered.entries == entries, "{len} bytes are forgotten"),
                Err(error) => assert!(matches!(error, StoreError::Corrupt(_)), "{error}"),
            }
            fs::write(path, intact).unwrap();
        }
    }
}

#[test]
fn damage_to_a_synced_batch_is_mended_even_if_a_power_cut_has_torn_the_next() {
    const SYNCED: &[u8] = b"the last synced entry";
    const TORN: &[u8] = b"the torn entry";
    let named = |index, name: &[u8], len| Entry {
        bytes: [name, &vec![index as u8; len]].concat().into(),
        ..entry(index, 0)
    };
    // As far as the first segment's end, and beyond.
    for (last, restarts) in (1..=16).flat_map(|last| [(last, false), (last, true)]) {
        let machine = Machine::new();
        let (mut running, _) = machine.start();
        let entries =
            Vec::from_iter((1..last).map(|index| entry(index, 100)).chain([named(last, SYNCED, 6000)]));
        for entry in &entries {
            running.store.append(entry.clone());
            running.sync().unwrap();
        }
        if restarts {
            drop(running);
            running = machine.start().0;
        }
        let before =
            BTreeMap::from_iter(machine.files().into_iter().map(|it| (it.clone(), fs::read(it).unwrap())));
        let copies = places_of(&machine, SYNCED);
        running.store.append(named(last + 1, TORN, 10_000));
        running.sync().unwrap();
        drop(running);

        // All of that write has landed, but for the sectors with its header, and those that could mend that.
        let put = |path, at, bytes: &[u8]| {
            OpenOptions::new().write(true).open(path).unwrap().write_all_at(bytes, at).unwrap()
        };
        let (path, _) = places_of(&machine, TORN).remove(0);
        for at in (0..fs::metadata(&path).unwrap().len()).step_by(4096) {
            let path = path.clone();
            let old = before.get(&path).and_then(|bytes| bytes.get(at as usize..at as usize + 512));
            put(path, at, old.unwrap_or(&[0; 512]));
        }
        for (path, at) in copies {
            let intact = fs::read(&path).unwrap();
            put(path.clone(), at, b"damage");
            assert!(machine.start().1.entries == entries, "entry {last} is forgotten");
            fs::write(path, intact).unwrap();
        }
    }
}

#[test]
fn a_slow_disk_gets_a_large_batch_twice_and_not_a_second_flush() {
    const NAME: &[u8] = b"the last entry";
    let machine = Machine::new();
    let (mut running, _) = machine.start();
    machine.set_fault("slow 150");
    let entries = [entry(1, 100), Entry { bytes: [NAME, &vec![3; 2 << 20]].concat().into(), ..entry(2, 0) }];
    for entry in &entries {
        running.store.append(entry.clone());
        running.sync().unwrap();
    }
    machine.set_fault("full");
    drop(running);

    let places = places_of(&machine, NAME);
    assert_eq!(places.len(), 2);
    let (path, at) = &places[0];
    OpenOptions::new().write(true).open(path).unwrap().write_all_at(&[0; 512], *at).unwrap();
    assert!(machine.start().1.entries == entries);
}

#[test]
fn a_disk_that_is_somewhat_slow_gets_as_much_twice_as_a_flush_is_worth() {
    const NAME: &[u8] = b"the last entry";
    let machine = Machine::new();
    let (mut running, _) = machine.start();
    machine.set_fault("slow 30");
    let large = Entry { bytes: [NAME, &vec![3; 2 << 20]].concat().into(), ..entry(3, 0) };
    let entries = [entry(1, 100), entry(2, 100), large];
    for entry in &entries {
        running.store.append(entry.clone());
        running.sync().unwrap();
    }
    assert!(running.store.least_flush() >= Duration::from_millis(30));
    machine.set_fault("full");
    drop(running);

    let places = places_of(&machine, NAME);
    assert_eq!(places.len(), 2);
    let (path, at) = &places[0];
    OpenOptions::new().write(true).open(path).unwrap().write_all_at(&[0; 512], *at).unwrap();
    assert!(machine.start().1.entries == entries);
}

#[test]
fn a_sector_of_the_log_or_the_checkpoint_that_cannot_be_read_is_damage() {
    let machine = Machine::new();
    let (mut running, recovered) = machine.start();
    running.checkpoint(0, &recovered.image);
    running.store.append(entry(1, 100));
    running.sync().unwrap();
    drop(running);
    for name in ["segment-0", "checkpoint"] {
        let inode = fs::metadata(machine.folder().join(name)).unwrap().ino();
        machine.set_fault(&format!("unreadable {inode} 10"));
        assert!(matches!(machine.start_as_it_is(None), Err(StoreError::Corrupt(_))), "{name}");
    }
    assert_eq!(machine.start().1.entries, [entry(1, 100)]);
}

#[test]
fn a_file_or_the_folder_that_cannot_be_opened_is_damage() {
    let machine = Machine::new();
    let (mut running, recovered) = machine.start();
    running.checkpoint(0, &recovered.image);
    running.store.append(entry(1, 100));
    running.sync().unwrap();
    drop(running);
    fs::write(machine.folder().join("pages"), "").unwrap();
    let is_damage = |name: &&str| {
        let inode = fs::metadata(machine.folder().join(name)).unwrap().ino();
        machine.set_fault(&format!("unopenable {inode}"));
        matches!(machine.start_as_it_is(None), Err(StoreError::Corrupt(_)))
    };
    let names = ["segment-0", "checkpoint", "pages", "."];
    assert_eq!(Vec::from_iter(names.into_iter().filter(is_damage)), names);
    assert_eq!(machine.start().1.entries, [entry(1, 100)]);
}

#[test]
fn a_missing_blob_is_waited_for_until_it_comes_or_its_entry_is_replaced() {
    let machine = Machine::new();
    let blobs = BlobStore::open(&machine.0.path().join("blobs")).unwrap();
    let (mut running, _) = machine.start_with(Some(blobs.clone())).unwrap();
    for (index, contents) in [(1, "comes"), (2, "never comes")] {
        let blob = ContentHash(blake3::hash(contents.as_bytes()).into());
        running.store.need_blobs(vec![blob]);
        running.store.append(entry(index, 10));
        assert!(running.sync().is_err());
        match index {
            1 => drop(blobs.ingest(contents.as_bytes(), None).unwrap()),
            _ => running.store.forgo_blobs([blob].into_iter()),
        }
        running.await_mending();
        running.sync().unwrap();
    }
}

#[test]
fn a_store_opens_on_a_failing_disk_and_calls_nothing_durable_until_that_has_synced_it() {
    for is_lost in [false, true] {
        let machine = Machine::new();
        let (mut running, _) = machine.start();
        running.store.append(entry(1, 100));
        running.sync().unwrap();
        drop(running);

        machine.set_fault("failing");
        let (mut running, recovered) = machine.start_as_it_is(None).unwrap();
        assert_eq!(recovered.entries, [entry(1, 100)]);
        assert!(running.sync().is_err() && running.store.durable().unwrap() == Ticket(0));
        // As if that write had only been in the disk's cache.
        let segment = OpenOptions::new().write(true).open(machine.folder().join("segment-0")).unwrap();
        if is_lost {
            segment.set_len(0).unwrap();
        }
        machine.set_fault("");
        while matches!(running.store.durable(), Ok(Ticket(0))) {
            running.news.recv().unwrap();
        }
        assert_eq!(running.store.durable().is_err(), is_lost);
    }
}
