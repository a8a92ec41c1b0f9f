//! In `memory` mode, only an epoch that follows a sync waits for two disks. So each way to sync must mark one.

use std::time::{Duration, Instant};

use libtest_mimic::Trial;

use crate::embedded::{self, run_for};
use crate::programs::PATIENCE;

/// Each with its flags for `open`, what it does, and whether that is a sync.
const WAYS: [(&str, &str, &str, bool); 11] = [
    ("a_plain_write", "0", "write(file, b'x')", false),
    ("fsync", "0", "write(file, b'x'); fsync(file)", true),
    ("fdatasync", "0", "write(file, b'x'); fdatasync(file)", true),
    ("sync", "0", "write(file, b'x'); sync()", true),
    ("o_sync", "O_SYNC", "write(file, b'x')", true),
    ("o_dsync", "O_DSYNC", "pwrite(file, b'x', 0)", true),
    ("o_dsync_with_writev", "O_DSYNC", "writev(file, [b'x'])", true),
    ("o_sync_with_sendfile", "O_SYNC", "sendfile(file, open('/bin/sh', O_RDONLY), 0, 9)", true),
    ("rwf_sync", "0", "pwritev(file, [b'x'], 0, RWF_SYNC)", true),
    ("rwf_dsync", "0", "pwritev(file, [b'x'], 0, RWF_DSYNC)", true),
    ("msync", "0", "pages[0] = 1; pages.flush()", true),
];

pub fn all() -> Vec<Trial> {
    let trial = |(name, flags, action, is_a_sync)| {
        crate::trial(module_path!(), name, move || assert_eq!(marks_an_epoch(flags, action), is_a_sync))
    };
    WAYS.map(trial).into()
}

/// Among those from just before the action to the one in which the program says that it is done.
fn marks_an_epoch(flags: &str, action: &str) -> bool {
    let program = format!(
        "from os import *; import mmap; file = open('/tmp/file', O_RDWR | O_CREAT | {flags}); ftruncate(file, 4096); \
         pages = mmap.mmap(file, 0); write(1, b'ready'); read(0, 1); {action}; write(1, b'done'); read(0, 1)"
    );
    let blobs = tempfile::tempdir().unwrap();
    let mut sandbox =
        embedded::start(embedded::setup(&["/usr/bin/python3", "-BSc", &program], &[], blobs.path()));
    let (start, mut is_marked) = (Instant::now(), false);
    loop {
        assert!(start.elapsed() < PATIENCE);
        run_for(&mut sandbox, Duration::from_millis(5)).unwrap();
        let index = sandbox.image().index() + 1;
        let output = sandbox.cut(index).unwrap().output;
        sandbox.image_mut().settle(index);
        is_marked |= output.follows_fsync;
        match output.console.first().map(|(_, said)| String::from_utf8_lossy(said)).as_deref() {
            None => {}
            Some("ready") => {
                is_marked = false;
                sandbox.give_input(b"!");
            }
            Some("done") => return is_marked,
            Some(other) => panic!("{other}"),
        }
    }
}
