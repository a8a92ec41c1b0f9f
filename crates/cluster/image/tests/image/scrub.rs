//! The comparison of a backup's image with the primary's, and its repair.

use image::{Image, PAGE};
use rand::prelude::*;
use sabotage::Bug;
use state::{Kind, ObjectId, RecordKey, RecordSink, RecordSource};

use crate::model::Primary;

/// Cuts an epoch with a slice of the scrub, and has what the backup finds repaired in the next.
fn step(primary: &mut Image, backup: &mut Image, budget: u64) -> usize {
    let index = primary.index() + 1;
    primary.scrub(budget);
    backup.apply(index, &primary.cut(index)).unwrap();
    primary.settle(index);
    backup.take_differences().into_iter().map(|region| primary.repair(region)).count()
}

#[test]
fn images_that_are_alike_never_seem_to_differ() {
    for seed in crate::seeds(40) {
        let (mut primary, mut backup) = (Primary::new(seed), Image::new().unwrap());
        for _ in 0..200 {
            primary.image.scrub(primary.random.random_range(0..20 * PAGE));
            let (index, epoch) = primary.epoch();
            backup.apply(index, &epoch).unwrap();
            assert_eq!(backup.take_differences(), [], "seed {seed}");
        }
    }
}

#[test]
fn one_pass_finds_and_repairs_whatever_epochs_left_out() {
    for bug in [Bug::SkipDirtyPage, Bug::SkipRecord] {
        let (mut primary, mut backup, object) = (Image::new().unwrap(), Image::new().unwrap(), ObjectId(3));
        let mut bytes = vec![0; 2 << 20];
        StdRng::seed_from_u64(1).fill_bytes(&mut bytes);
        sabotage::choose(bug);
        primary.create(object).unwrap();
        primary.write(object, 1 << 30, &bytes).unwrap();
        for (id, value) in (0..).zip(bytes.chunks(1000)) {
            primary.put(RecordKey { kind: Kind(7), id, part: 0 }, value);
        }
        step(&mut primary, &mut backup, 0);
        sabotage::choose(Bug::ClockGoesBack);

        let slices = primary.scrub_cost() / (64 << 10) * 2;
        let mut pass = || (0..slices).map(|_| step(&mut primary, &mut backup, 64 << 10)).sum::<usize>();
        assert!(pass() > 0, "{bug:?} went unnoticed");
        assert_eq!(pass(), 0);
        let mut repaired = vec![0; bytes.len()];
        backup.read(object, 1 << 30, &mut repaired).unwrap();
        assert!(repaired == bytes && backup.records(Kind(7)).eq(primary.records(Kind(7))));
    }
}
