//! A restored program is no nearer to any limit than it was before.

use std::time::{Duration, Instant};

use image::Image;
use libtest_mimic::Trial;
use sandbox::{ExitStatus, Sandbox};

use crate::embedded::{self, run_for};
use crate::programs::PATIENCE;

/// Parent and child share 40 MB at different addresses, which a copy of the image holds twice.
const SHARE_AND_GROW: &str = r#"
import mmap, os
heap = mmap.mmap(-1, 40 << 20, mmap.MAP_PRIVATE)
heap[::4096] = bytes([1]) * (10 << 10)
if os.fork():
    exit(os.wait()[1])
heap.resize(1 << 30)
print("moved", flush=True)
os.read(0, 1)
more = bytes([2]) * (4 << 20)
"#;

pub fn all() -> Vec<Trial> {
    crate::trials![pages_that_only_a_copy_has_twice_do_not_count]
}

fn pages_that_only_a_copy_has_twice_do_not_count() {
    const LIMIT: u64 = 64 << 20;
    let blobs = tempfile::tempdir().unwrap();
    let mut setup = embedded::setup(&["python3", "-c", SHARE_AND_GROW], &[], blobs.path());
    setup.program.memory = LIMIT;
    let mut sandbox = embedded::start(setup.clone());
    run_until(&mut sandbox, |cut| !cut.output.console.is_empty());

    let mut copy = Image::new().unwrap();
    sandbox.image().export(0).for_each(|chunk| _ = copy.import(&chunk).unwrap());
    assert!(copy.touched_bytes() > LIMIT, "the copy shares these pages, so the test needs another way");
    let mut sandbox = Sandbox::restore(setup, copy).map_err(|failure| failure.error).unwrap();
    sandbox.give_input(b"x");
    run_until(&mut sandbox, |cut| cut.output.exit.is_some());
    assert_eq!(sandbox.exit_status(), Some(ExitStatus::Exited(0)));
}

fn run_until(sandbox: &mut Sandbox, is_done: impl Fn(&sandbox::Cut) -> bool) {
    let start = Instant::now();
    loop {
        assert!(start.elapsed() < PATIENCE);
        run_for(sandbox, Duration::from_millis(20)).unwrap();
        let index = sandbox.image().index() + 1;
        let cut = sandbox.cut(index).unwrap();
        sandbox.image_mut().settle(index);
        if is_done(&cut) {
            return;
        }
    }
}
