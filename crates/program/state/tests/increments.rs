//! Whatever is done between saves, the records load back to the same state.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use state::{
    Buckets, Fetch, Kind, MemoryRecords, Queues, RecordKey, RecordSource, Sample, Saved, Single, Table,
    Weighed,
};

state::saved! {
    #[derive(Default)]
    struct Live {
        rows: Table<(u32, i32), u64, 1>,
        total: Single<u64, 2>,
        queues: Queues<u32, 3>,
    }
}

/// A whole pass of a scrub.
fn sampled(live: &Live, budget: u64) -> MemoryRecords {
    let (mut records, mut from) = (MemoryRecords::default(), RecordKey::first(Kind(0)));
    loop {
        let sample = Sample::take(from, budget, |sampler| live.sample(sampler));
        assert!(sample.keys.start == from && sample.records.iter().all(|(key, _)| sample.keys.contains(key)));
        records.0.extend(sample.records);
        from = sample.keys.end;
        if sample.is_last {
            return records;
        }
    }
}

#[test]
fn increments_rebuild_the_live_state() {
    let mut random = StdRng::seed_from_u64(1);
    let (mut live, mut records) = (Live::default(), MemoryRecords::default());
    for _ in 0..20_000 {
        let (id, size) = (random.random_range(0..3), random.random_range(0..5000));
        match random.random_range(0..8) {
            0 => drop(live.rows.insert((id, size as i32 % 7 - 3), random.random())),
            1 => drop(live.rows.remove_range((id, -1)..(id, 2))),
            2 => *live.total += 1,
            3 => live.queues.get_mut(id).push(&(0..size).map(|_| random.random()).collect::<Vec<u8>>()),
            4 => live.queues.get_mut(id).consume(size),
            5 if size < 500 => live.queues.clear(id),
            _ => {
                live.save_changes(&mut records);
                assert_eq!(sampled(&live, size as u64), records);
                let loaded = Live::load(&records).unwrap();
                assert_eq!((&*loaded.rows, *loaded.total), (&*live.rows, *live.total));
                let contents = |live: &Live, id| live.queues.get(id).slices(0, usize::MAX).concat();
                assert!((0..3).all(|id| contents(&loaded, id) == contents(&live, id)));
                if size < 1000 {
                    live = loaded;
                }
            }
        }
    }
}

#[test]
fn a_long_queue_saves_only_its_ends() {
    let mut queues = Queues::<u32, 3>::default();
    queues.get_mut(0).push(&vec![7; 1 << 20]);
    queues.save_changes(&mut MemoryRecords::default());
    queues.get_mut(0).push(b"more");
    queues.get_mut(0).consume(10);
    let mut increment = MemoryRecords::default();
    queues.save_changes(&mut increment);
    assert_eq!(increment.0.len(), 2);
}

#[test]
fn buckets_behave_as_a_map_through_saves_and_loads() {
    let mut random = StdRng::seed_from_u64(2);
    let (mut live, mut records) = (Buckets::<(u64, u64), u32, 32>::default(), MemoryRecords::default());
    let mut model = BTreeMap::new();
    for step in 0..200_000 {
        let (key, value) = ((random.random_range(0..3), random.random_range(0..300)), random.random());
        // Buckets fill and split, and then empty.
        let is_growing = step / 10_000 % 2 == 0;
        match random.random_range(0..20) {
            0..10 if is_growing => assert_eq!(live.insert(key, value), model.insert(key, value)),
            0..12 => assert_eq!(live.remove(&key), model.remove(&key)),
            12..14 => {
                let change = |row: &mut u32| std::mem::replace(row, value);
                assert_eq!(live.get_mut(&key).map(change), model.get_mut(&key).map(change));
            }
            14..16 => assert_eq!(live.get(&key), model.get(&key)),
            16..18 => {
                let last = (key.0, key.1 + 50);
                assert!(live.between(key, last).eq(model.range(key..=last).map(|(key, row)| (*key, row))));
            }
            18 => live.save_changes(&mut records),
            _ => {
                live.save_changes(&mut records);
                live = Buckets::load(&records).unwrap();
                assert_eq!(live.is_empty(), model.is_empty());
            }
        }
    }
}

#[test]
fn loaded_buckets_fetch_only_what_is_used() {
    struct Counting<Inner>(Inner, Rc<Cell<usize>>);

    impl RecordSource for Counting<MemoryRecords> {
        fn records(&self, _: Kind) -> Box<dyn Iterator<Item = (RecordKey, &[u8])> + '_> {
            panic!("every record was asked for")
        }

        fn defer(&self, kind: Kind) -> (Vec<RecordKey>, Box<dyn Fetch>) {
            let (keys, stored) = self.0.defer(kind);
            (keys, Box::new(Counting(stored, self.1.clone())))
        }
    }

    impl Fetch for Counting<Box<dyn Fetch>> {
        fn fetch(&self, key: RecordKey) -> Vec<u8> {
            self.1.update(|count| count + 1);
            self.0.fetch(key)
        }
    }

    let (mut table, mut source) =
        (Buckets::<u64, u64, 32>::default(), Counting(MemoryRecords::default(), Rc::default()));
    (0..100_000).for_each(|key| _ = table.insert(key, key));
    table.save_changes(&mut source.0);
    assert!(source.0.0.len() < 100_000 / 30);

    let mut table = Buckets::<u64, u64, 32>::load(&source).unwrap();
    table[50_000] += table[50_001];
    assert_eq!(table.between(70_000, u64::MAX).next(), Some((70_000, &70_000)));
    let mut increment = MemoryRecords::default();
    table.save_changes(&mut increment);
    assert_eq!((source.1.get(), increment.0.len()), (2, 1));
}

#[test]
fn rows_weigh_the_same_however_they_came_to_be() {
    let (mut table, mut records) = (Weighed::<u32, Vec<u8>, 1>::default(), MemoryRecords::default());
    (0..4).for_each(|key| _ = table.insert(key, vec![0; 1000]));
    table[0].extend([0; 5000]);
    table[1].clear();
    table.remove(&1);
    table.insert(2, vec![0; 10]);
    table[3].push(0);
    let footprint = table.footprint();
    table.save_changes(&mut records);
    assert_eq!(Weighed::<u32, Vec<u8>, 1>::load(&records).unwrap().footprint(), footprint);
    assert!(footprint > 7011);
}
