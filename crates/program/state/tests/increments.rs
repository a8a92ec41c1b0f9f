//! Whatever is done between saves, the records load back to the same state.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use state::{MemoryRecords, Queues, Saved, Single, Table};

state::saved! {
    #[derive(Default)]
    struct Sample {
        rows: Table<(u32, i32), u64, 1>,
        total: Single<u64, 2>,
        queues: Queues<u32, 3>,
    }
}

#[test]
fn increments_rebuild_the_live_state() {
    let mut random = StdRng::seed_from_u64(1);
    let (mut live, mut records) = (Sample::default(), MemoryRecords::default());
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
                let loaded = Sample::load(&records).unwrap();
                assert_eq!((&*loaded.rows, *loaded.total), (&*live.rows, *live.total));
                let contents = |sample: &Sample, id| sample.queues.get(id).slices(0, usize::MAX).concat();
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
