//! Pages that clones share at different addresses, as after `fork` and `mremap`.

use image::{Image, PAGE};
use state::{Kind, ObjectId, RecordKey, RecordSink};

use crate::files::{MEGABYTE, Replica, random_bytes};
use crate::model::copy;

const PARENT: ObjectId = ObjectId(0);
const WORKERS: u64 = 96;
const TABLE: usize = 4 * MEGABYTE;

fn address_in(worker: u64) -> u64 {
    worker * (TABLE as u64 / 2 + PAGE)
}

/// Each worker has its parent's table at an address of its own, and has written its own number into it.
fn fork_workers(image: &mut Image, state_version: u32, table: &[u8]) {
    image.put(RecordKey::first(Kind(0)), &state_version.to_le_bytes());
    image.create(PARENT).unwrap();
    image.write(PARENT, 0, table).unwrap();
    for worker in 1..=WORKERS {
        image.clone_object(PARENT, ObjectId(worker)).unwrap();
        image.move_range(ObjectId(worker), 0..TABLE as u64, address_in(worker)).unwrap();
        image.write(ObjectId(worker), address_in(worker) + worker * PAGE, &[worker as u8]).unwrap();
    }
}

#[track_caller]
fn assert_small_and_right(image: &Image, table: &[u8]) {
    assert!(image.touched_bytes() <= TABLE as u64 + WORKERS * PAGE, "{} bytes", image.touched_bytes());
    for worker in 1..=WORKERS {
        let (mut expected, mut found) = (table.to_vec(), vec![0; TABLE]);
        expected[(worker * PAGE) as usize] = worker as u8;
        image.read(ObjectId(worker), address_in(worker), &mut found).unwrap();
        assert!(found == expected, "worker {worker}");
    }
}

/// An export of state version 2 has such a page once for each address.
#[test]
fn a_copy_takes_no_more_memory_than_its_source() {
    for (version, table) in [(2, random_bytes(1, TABLE)), (2, vec![7; TABLE]), (3, random_bytes(1, TABLE))] {
        let [mut primary, mut learner] = [(); 2].map(|()| Image::new().unwrap());
        fork_workers(&mut primary, version, &table);
        primary.cut(1);
        primary.settle(1);
        copy(primary.export(0), &mut learner);
        assert_small_and_right(&learner, &table);

        // What they share must come apart again.
        primary.write(PARENT, 0, &random_bytes(2, TABLE)).unwrap();
        learner.apply(2, &primary.cut(2)).unwrap();
        primary.drop_object(PARENT).unwrap();
        learner.apply(3, &primary.cut(3)).unwrap();
        assert_small_and_right(&learner, &table);
    }
}

#[test]
fn a_checkpoint_has_each_page_once() {
    let (folder, table) = (tempfile::tempdir().unwrap(), random_bytes(1, TABLE));
    let mut replica = Replica::open(folder.path());
    fork_workers(&mut replica.image, 3, &table);
    replica.commit();
    replica.checkpoint();
    drop(replica);
    assert!(folder.path().join("checkpoint").metadata().unwrap().len() < 2 * TABLE as u64);
    assert_small_and_right(&Replica::open(folder.path()).image, &table);
}
