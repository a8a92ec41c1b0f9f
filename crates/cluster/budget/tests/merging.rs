//! The epochs of a program that rewrites its memory while nobody waits for it.

use std::time::Duration;

use budget::settings::merging::{COMMIT_TIME, LARGEST, LONGEST};
use budget::{Bottleneck, Budget, Cut, Group, Open, Plan, Reading};
use state::Moment;

const MS: Duration = Duration::from_millis(1);
const MB: u64 = 1 << 20;
const WILLING: Group = Group { takes_epochs: true, interval: Duration::ZERO };

/// It always has a line for its log.
struct Compiler {
    budget: Budget,
    now: Moment,
    index: u64,
    dirty_bytes: u64,
}

impl Compiler {
    fn new() -> Self {
        let mut budget = Budget::new(Moment(0), None);
        budget.may_merge = true;
        Self { budget, now: Moment(0), index: 0, dirty_bytes: 0 }
    }

    fn plan(&mut self, is_awake: bool, group: Group) -> Plan {
        let reading = Reading { is_awake, ..Reading::default() };
        let open = Open { has_output: true, dirty_bytes: self.dirty_bytes, reading, ..Open::default() };
        self.budget.plan(self.now, open, group)
    }

    /// Given the MB a second that it writes and that are committed: the next epoch's size, its length and its commit's.
    fn epoch(&mut self, written: u64, committed: u64) -> (u64, Duration, Duration) {
        let opened = self.now;
        while !self.plan(true, WILLING).cuts {
            (self.now, self.dirty_bytes) = (self.now + MS, self.dirty_bytes + written * MB / 1000);
        }
        let (began, bytes) = (self.now, std::mem::take(&mut self.dirty_bytes));
        self.index += 1;
        let index = self.index;
        self.budget.note_cut(Cut {
            index,
            began,
            dirty_bytes: bytes,
            shipped_bytes: bytes,
            ..Cut::default()
        });
        self.now = began + MS + Duration::from_secs_f64(bytes as f64 / (committed * MB) as f64);
        self.budget.note_commit(self.now, index);
        (bytes, began - opened, self.now - began)
    }
}

#[test]
fn epochs_grow_to_what_is_committed_in_time_and_no_further() {
    for committed in [2, 100, 5000] {
        let mut compiler = Compiler::new();
        let epochs = [(); 8].map(|()| compiler.epoch(500, committed));
        let fitting = LARGEST.min(((committed * MB) as f64 * COMMIT_TIME.as_secs_f64()) as u64);
        assert!(epochs[7].0.abs_diff(fitting) <= MB, "{committed}: {epochs:?}");
        assert!(epochs.iter().all(|it| it.0 <= fitting + MB), "{committed}: {epochs:?}");
    }
}

#[test]
fn one_slow_commit_shrinks_the_next_epoch() {
    let mut compiler = Compiler::new();
    let commits = [300, 300, 300, 300, 300, 300, 30, 30].map(|committed| compiler.epoch(500, committed).2);
    assert!(commits[6] > 5 * COMMIT_TIME && commits[7] < COMMIT_TIME + 50 * MS, "{commits:?}");
}

#[test]
fn a_slow_writers_log_waits_only_so_long() {
    let mut compiler = Compiler::new();
    let lengths = [(); 6].map(|()| compiler.epoch(1, 100).1);
    assert!(lengths.iter().all(|it| *it <= LONGEST) && lengths[5] > LONGEST / 2, "{lengths:?}");
}

#[test]
fn what_has_merged_is_cut_at_once_when_the_program_listens_or_sleeps_or_its_path_is_wanted() {
    let with_much_merged = || {
        let mut compiler = Compiler::new();
        (0..6).for_each(|_| _ = compiler.epoch(500, 300));
        compiler.dirty_bytes = 50 * MB;
        assert!(!compiler.plan(true, WILLING).cuts);
        compiler
    };
    let [mut listens, mut sleeps, mut lags, mut shares] = [(); 4].map(|()| with_much_merged());
    listens.budget.may_merge = false;
    shares.budget.path.bottleneck = Bottleneck::Link;
    assert!(listens.plan(true, WILLING).cuts && shares.plan(true, WILLING).cuts);
    assert!(sleeps.plan(false, WILLING).cuts);
    assert!(lags.plan(true, Group { interval: MS, ..WILLING }).cuts);
}
