//! A restart holds little of a long log in memory. This is a process of its own, since it measures that.

use std::fs;
use std::path::Path;
use std::time::Duration;

use hosting::damage::{SETTLING, entry, epoch_in, stored_mark};
use image::Image;
use image::store::{Entry, Options, Store};
use replica::Mark;
use state::ObjectId;
use wire::Term;

const HEAP: ObjectId = ObjectId(1);
const MEGABYTE: usize = 1 << 20;
/// Of a megabyte each.
const EPOCHS: u64 = 200;

/// The most that this process has had since the last call, in megabytes.
fn peak_memory() -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    fs::write("/proc/self/clear_refs", "5").unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
}

/// The last `uncommitted` entries are not known to be committed. Returns the image after all, and the first mark.
fn write_log(folder: &Path, uncommitted: u64) -> (Image, Mark) {
    let (mut store, recovered) = Store::open(folder, Options::default(), epoch_in, || {}).unwrap();
    let (mut image, mut noise) = (recovered.image, vec![0; MEGABYTE]);
    image.create(HEAP).unwrap();
    image.cut(1);
    image.settle(1);
    let first = Mark::of_import(1, Term(1), ["n1", "n2"].map(|it| it.parse().unwrap()).into_iter());
    store.install(stored_mark(first.clone()), 0, &image);
    for index in 2..=EPOCHS {
        rand::fill(&mut noise[..]);
        image.write(HEAP, index % 2 * MEGABYTE as u64, &noise).unwrap();
        let committed = (index - 1).min(EPOCHS - uncommitted).to_le_bytes();
        store.append(Entry {
            index,
            term: 2,
            bytes: [&image.cut(index)[..], &committed, &[0]].concat().into(),
        });
        image.settle(index);
        let ticket = store.sync();
        while store.durable().unwrap() < ticket {
            std::thread::sleep(Duration::from_micros(200));
        }
    }
    (image, first)
}

#[test]
fn a_long_log_is_applied_while_it_is_read_as_far_as_it_is_committed() {
    for (uncommitted, puts_off_image_from) in [(1, None), (1, Some(1)), (20, None)] {
        let folder = tempfile::tempdir_in("/dev/shm").unwrap();
        let (expected, first) = write_log(folder.path(), uncommitted);
        let options = Options { settling: Some(SETTLING), puts_off_image_from, ..Options::default() };
        let before = [peak_memory(), peak_memory()][1];
        let (mut store, mut found) = Store::open(folder.path(), options, epoch_in, || {}).unwrap();
        let loader = store.take_loader();
        assert_eq!(loader.is_some(), puts_off_image_from.is_some());
        if let Some(loader) = loader {
            found.image = store.take_loaded(loader.load(found.image).unwrap());
        }
        let taken = peak_memory() - before;
        assert!(taken < 64, "it took {taken} MB");

        // A peer may yet want the last few.
        assert!(found.mark.index <= EPOCHS - uncommitted.max(3));
        let any_epoch = entry(Entry { index: 2, term: 2, bytes: vec![0; 9].into() });
        assert_eq!(found.mark.note, first.after(&[any_epoch]).unwrap().note);
        assert!(found.entries.iter().map(|it| it.index).eq(found.mark.index + 1..=EPOCHS));
        for entry in found.entries {
            found.image.apply(entry.index, &epoch_in(entry).unwrap()).unwrap();
        }
        assert!(found.image.export(0).eq(expected.export(0)));
    }
}
