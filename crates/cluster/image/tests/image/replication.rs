//! Three images under random changes, failovers and copies, checked against the model.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};

use image::{Export, Image, PAGE, snapshot};
use rand::prelude::*;
use state::ObjectId;

use crate::model::{Model, Primary, copy};

struct Group {
    primary: Primary,
    backups: [Image; 2],
    /// By index: the index before, and the epoch.
    log: BTreeMap<u64, (u64, Vec<u8>)>,
    states: BTreeMap<u64, Model>,
    /// Taken earlier, and left while their images went on.
    exports: Vec<(Export, u64)>,
    random: StdRng,
}

impl Group {
    fn new(seed: u64) -> Self {
        Self {
            primary: Primary::new(seed),
            backups: [(); 2].map(|()| Image::new().unwrap()),
            log: BTreeMap::new(),
            states: [(0, Model::default())].into(),
            exports: Vec::new(),
            random: StdRng::seed_from_u64(!seed),
        }
    }

    fn step(&mut self) {
        let backup = self.random.random_range(0..2);
        match self.random.random_range(0..100) {
            0..40 => self.cut(),
            40..55 => self.primary.act(),
            55..70 => self
                .primary
                .image
                .settle(self.primary.image.index().saturating_sub(self.random.random_range(0..6))),
            70..80 => self.catch_up(backup),
            80..88 => self.start_export(backup),
            88..97 => self.finish_export(backup),
            _ => self.fail_over(backup),
        }
    }

    fn check(&self, image: &Image) {
        self.states[&image.index()].assert_matches(image);
    }

    fn cut(&mut self) {
        let before = self.primary.image.index();
        let (index, epoch) = self.primary.epoch();
        self.log.insert(index, (before, epoch));
        self.states.insert(index, self.primary.model.clone());
        self.check(&self.primary.image);
    }

    fn catch_up(&mut self, backup: usize) {
        self.backups[backup].roll_back();
        for (&index, (before, epoch)) in self.log.range(..=self.primary.image.settled_index()) {
            if *before == self.backups[backup].index() {
                self.backups[backup].apply(index, epoch).unwrap();
                self.check(&self.backups[backup]);
            }
        }
    }

    fn start_export(&mut self, backup: usize) {
        let source = if self.random.random() { &self.primary.image } else { &self.backups[1 - backup] };
        let most = self.backups[backup].index();
        let since = *[0, most, most, self.random.random_range(0..=most)].choose(&mut self.random).unwrap();
        let export = source.export(since);
        self.exports.push((export, since));
    }

    fn finish_export(&mut self, backup: usize) {
        let Some((mut export, since)) = self.exports.pop() else { return };
        let image = &mut self.backups[backup];
        if since > 0 && !(since..=export.index()).contains(&image.index()) {
            assert!(image.import(&export.next().unwrap()).is_err());
        } else if self.random.random_ratio(1, 3) {
            image.import(&export.next().unwrap()).unwrap();
        } else {
            copy(export, image);
        }
        if !self.backups[backup].is_torn() {
            self.check(&self.backups[backup]);
        }
    }

    fn fail_over(&mut self, backup: usize) {
        self.catch_up(backup);
        let committed = self.primary.image.settled_index();
        self.log.split_off(&(committed + 1));
        self.states.split_off(&(committed + 1));

        let promoted = std::mem::replace(&mut self.backups[backup], Image::new().unwrap());
        let promoted = Primary::take_over(promoted, self.states[&committed].clone(), self.random.random());
        let mut demoted = std::mem::replace(&mut self.primary, promoted).image;
        demoted.roll_back();
        assert_eq!(demoted.index(), committed);
        self.check(&demoted);
        self.backups[backup] = demoted;
    }
}

#[test]
fn every_image_is_always_some_state_of_the_primary() {
    for seed in crate::seeds(80) {
        println!("seed {seed}");
        let mut group = Group::new(seed);
        (0..600).for_each(|_| group.step());
    }
}

#[test]
fn so_it_is_while_a_few_lines_keep_changing_and_changing_back() {
    for seed in crate::seeds(20) {
        println!("seed {seed}");
        let mut group = Group::new(seed);
        for _ in 0..300 {
            group.primary.flip();
            group.step();
        }
    }
}

/// A primary with enough pages for many chunks: in memory, shared with a clone, and in a file.
fn large_primary(seed: u64) -> Primary {
    let mut primary = Primary::new(seed);
    primary.fill(3 << 20);
    primary
}

#[test]
fn a_copy_that_keeps_losing_its_source_ends_with_the_last_ones_state() {
    for seed in crate::seeds(40) {
        println!("seed {seed}");
        let (mut primary, mut receiver) = (large_primary(seed), Image::new().unwrap());
        let mut random = StdRng::seed_from_u64(!seed);
        let mut go_on = |primary: &mut Primary, since| {
            for _ in 0..random.random_range(1..20) {
                primary.scribble();
                primary.poke();
                primary.epoch();
            }
            primary.image.settle(u64::MAX);
            (primary.image.export(since), primary.model.clone())
        };
        let (mut since, mut before) = (0, Model::default());
        if seed % 2 == 1 {
            let (export, model) = go_on(&mut primary, 0);
            (since, before) = (export.index(), model);
            copy(export, &mut receiver);
            primary.fill(2 << 20);
        }
        let mut sources = Vec::from_iter((0..8).map(|_| go_on(&mut primary, since)));
        // Now and then a source is behind the one before it.
        sources.swap(seed as usize % 8, seed as usize / 5 % 8);
        for (number, (mut export, model)) in sources.into_iter().enumerate() {
            receiver.resume_point(since).into_iter().for_each(|point| export.resume(point));
            let chunks = if number == 7 { usize::MAX } else { primary.random.random_range(0..9) };
            if export.take(chunks).any(|chunk| receiver.import(&chunk).unwrap().is_some()) {
                model.assert_matches(&receiver);
                break;
            }
            receiver.suspend_import();
            before.assert_holds(&receiver);
        }
        assert!(receiver.index() > since);
    }
}

#[test]
fn an_increment_since_any_index_has_about_the_lines_that_changed_and_so_has_one_from_its_receiver() {
    let (object, mut random) = (ObjectId(1), StdRng::seed_from_u64(0));
    let (mut source, mut heap) = (Image::new().unwrap(), vec![0; 4 << 20]);
    let [mut early, mut late] = [(); 2].map(|()| Image::new().unwrap());
    random.fill_bytes(&mut heap);
    source.create(object).unwrap();
    source.write(object, 0, &heap).unwrap();
    for index in 1..=3000 {
        let at = random.random_range(0..heap.len() / 256) * 256;
        random.fill_bytes(&mut heap[at..at + 256]);
        let (pages, _) = heap.as_chunks::<{ PAGE as usize }>();
        source.ship(object, at as u64, &pages[at / PAGE as usize]).unwrap();
        source.cut(index);
        source.settle(index);
        if index == 2000 {
            [&mut early, &mut late].into_iter().for_each(|image| copy(source.export(0), image));
        }
    }
    let catch_up = |from: &Image, image: &mut Image| {
        let sent: usize = from.export(2000).map(|chunk| chunk.len()).sum();
        assert!(sent < 1000 * 256 * 3 / 2, "{sent} bytes for 1,000 writes of 256");
        copy(from.export(2000), image);
        let mut held = vec![0; heap.len()];
        image.read(object, 0, &mut held).unwrap();
        assert!(held == heap);
    };
    catch_up(&source, &mut early);
    catch_up(&early, &mut late);
}

#[test]
fn a_copy_that_goes_on_from_another_source_is_not_sent_again_what_it_has() {
    let mut primary = large_primary(0);
    primary.epoch();
    primary.image.settle(u64::MAX);
    let chunks = primary.image.export(0).count();
    for received in [chunks / 4, chunks - 2] {
        let mut receiver = Image::new().unwrap();
        primary.image.export(0).take(received).for_each(|chunk| _ = receiver.import(&chunk).unwrap());
        receiver.suspend_import();
        let resumed = || {
            let mut export = primary.image.export(0);
            export.resume(receiver.resume_point(0).unwrap());
            export
        };
        let (rest, mut stale) = (Vec::from_iter(resumed()), resumed());
        assert!(rest.len() <= chunks - received + 1, "{} after {received} of {chunks}", rest.len());
        rest.iter().for_each(|chunk| _ = receiver.import(chunk).unwrap());
        primary.model.assert_matches(&receiver);
        assert!(receiver.import(&stale.next().unwrap()).is_err());
    }
}

#[test]
fn an_export_drained_by_another_thread_is_of_one_instant() {
    let (mut image, object, size) = (Image::new().unwrap(), ObjectId(1), 16 << 20);
    image.create(object).unwrap();
    let mut random = StdRng::seed_from_u64(0);
    let mut expected = vec![0; size];
    for round in crate::seeds(20) {
        random.fill_bytes(&mut expected);
        image.write(object, 0, &expected).unwrap();
        image.cut(round + 1);
        image.settle(round + 1);
        let export = image.export(0);
        let receiver = std::thread::spawn(move || {
            let mut receiver = Image::new().unwrap();
            copy(export, &mut receiver);
            receiver
        });
        // Both ways of taking a page from under the export: overwriting it, and making it a hole.
        while !receiver.is_finished() {
            let offset = random.random_range(0..size as u64 / PAGE) * PAGE;
            image.write(object, offset, &[7; 2 * PAGE as usize]).unwrap();
            image.zero(object, offset + PAGE..offset + 9 * PAGE).unwrap();
        }
        let mut received = vec![0; size];
        receiver.join().unwrap().read(object, 0, &mut received).unwrap();
        assert!(received == expected);
    }
}

#[test]
fn a_view_read_by_another_thread_shows_none_of_the_writes_that_go_on() {
    const PAGES: u64 = 1024;
    let (mut image, object) = (Image::new().unwrap(), ObjectId(1));
    image.create(object).unwrap();
    image.write(object, 0, &vec![1; (PAGES * PAGE) as usize]).unwrap();
    for round in 1..=32 {
        image.cut(round.into());
        image.settle(round.into());
        let (view, next) = (image.export(0).into_view(), AtomicU64::new(0));
        std::thread::scope(|scope| {
            scope.spawn(|| {
                let mut read = [0; PAGE as usize];
                while let page @ ..PAGES = next.load(SeqCst) {
                    view.read(object, page * PAGE, &mut read).unwrap();
                    assert!(read == [round; PAGE as usize], "page {page} of round {round} has changed");
                }
            });
            for page in 0..PAGES {
                image.write(object, page * PAGE, &[round + 1; PAGE as usize]).unwrap();
                next.store(page + 1, SeqCst);
            }
        });
    }
}

#[test]
fn a_view_read_by_another_thread_outlasts_any_changes_to_a_primary_or_a_backup() {
    for seed in crate::seeds(10) {
        let (mut primary, mut backup) = (Primary::new(seed), Image::new().unwrap());
        let go_on = |primary: &mut Primary, backup: &mut Image| {
            for _ in 0..20 {
                let (index, epoch) = primary.epoch();
                primary.image.settle(index);
                backup.apply(index, &epoch).unwrap();
            }
        };
        go_on(&mut primary, &mut backup);
        let (views, model) =
            ([&primary.image, &backup].map(|it| it.export(0).into_view()), primary.model.clone());
        let read_all = |view: &Image| {
            let pages =
                view.objects().flat_map(|object| view.touched_pages(object).map(move |at| (object, at)));
            Vec::from_iter(pages.map(|(object, at)| {
                let mut page = [0; PAGE as usize];
                view.read(object, at, &mut page).map(|()| page).unwrap()
            }))
        };
        let (before, has_ended) = (views.each_ref().map(read_all), AtomicBool::new(false));
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while !has_ended.load(SeqCst) {
                    assert!(views.each_ref().map(read_all) == before, "seed {seed}");
                }
            });
            go_on(&mut primary, &mut backup);
            has_ended.store(true, SeqCst);
        });
        views.iter().for_each(|view| model.assert_holds(view));
    }
}

#[test]
fn a_chain_of_snapshot_files_restores_each_state() {
    let folder = tempfile::tempdir().unwrap();
    let (mut primary, mut chain) = (Primary::new(0), Vec::new());
    for number in 0..25 {
        let since = primary.image.index();
        (0..5).for_each(|_| _ = primary.epoch());
        primary.image.settle(u64::MAX);
        chain.push(folder.path().join(number.to_string()));
        snapshot::write(&chain[number], primary.image.export(since)).unwrap();
        primary = Primary::take_over(snapshot::load(&chain).unwrap(), primary.model, number as u64);
        primary.model.assert_matches(&primary.image);
    }

    let error = |chain: &[_]| snapshot::load(chain).err().unwrap().to_string();
    assert!(error(&chain[1..]).contains("but the image is at 0"));
    let whole = std::fs::read(&chain[0]).unwrap();
    std::fs::write(&chain[0], &whole[..whole.len() - 1]).unwrap();
    assert!(error(&chain).ends_with("/0: the data is damaged: it ends too soon"));
    std::fs::write(&chain[0], [0; 100]).unwrap();
    assert!(error(&chain).ends_with("it is not a snapshot"));
}

#[test]
fn only_a_large_snapshot_is_read_by_a_second_thread() {
    let read_by_this_thread = || -> u64 {
        let figures = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        figures.split_whitespace().nth(1).unwrap().parse().unwrap()
    };
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("snapshot");
    for (bytes, is_small) in [(1 << 20, true), (20 << 20, false)] {
        let mut primary = Primary::new(0);
        primary.fill(bytes);
        primary.epoch();
        primary.image.settle(u64::MAX);
        snapshot::write(&path, primary.image.export(0)).unwrap();
        let (whole, before) = (std::fs::read(&path).unwrap(), read_by_this_thread());
        let loaded = snapshot::load(&[&path]).unwrap();
        assert_eq!(read_by_this_thread() - before >= whole.len() as u64, is_small);
        primary.model.assert_matches(&loaded);

        std::fs::write(&path, &whole[..whole.len() - 1]).unwrap();
        assert!(snapshot::load(&[&path]).err().unwrap().to_string().ends_with("it ends too soon"));
    }
}
