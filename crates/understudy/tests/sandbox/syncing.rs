//! In `memory` mode, only an epoch that follows a sync waits for two disks. So each way to sync must mark one.

use std::time::Duration;

use libtest_mimic::Trial;

use crate::embedded::{self, run_for};
use crate::hangs::HangGuard;

/// Each with its flags for `open`, what it does, and whether that is a sync.
const WAYS: [(&str, &str, &str, bool); 26] = [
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
    ("syncfs", "0", "write(file, b'x'); call(306, file)", true),
    ("fsync_of_a_folder", "0", "rename('/tmp/file', '/tmp/new'); fsync(open('/tmp', O_RDONLY))", true),
    ("o_sync_with_splice", "O_SYNC", "ends = pipe(); write(ends[1], b'x'); splice(ends[0], file, 1)", true),
    ("o_sync_with_copy_file_range", "O_SYNC", "copy_file_range(open('/bin/sh', O_RDONLY), file, 9)", true),
    ("o_sync_with_a_long_write", "O_SYNC", "write(file, bytes(9 << 20))", true),
    ("o_sync_with_fallocate", "O_SYNC", "call(285, file, 3, 0, 4096)", true),
    ("o_direct", "O_DIRECT", "write(file, pages)", true),
    ("o_direct_from_fcntl", "0", "call(72, file, 4, O_DIRECT); write(file, pages)", true),
    ("sync_file_range_that_waits", "0", "write(file, b'x'); call(277, file, 0, 0, 7)", true),
    (
        "sync_file_range_that_waits_later",
        "0",
        "write(file, b'x'); call(277, file, 0, 0, 2); call(277, file, 0, 0, 1)",
        true,
    ),
    ("sync_file_range_that_only_starts", "0", "write(file, b'x'); call(277, file, 0, 0, 2)", false),
    ("aio_write", "0", "submit(1, 0)", false),
    ("aio_write_with_o_dsync", "O_DSYNC", "submit(1, 0)", true),
    ("aio_write_with_rwf_dsync", "0", "submit(1, RWF_DSYNC)", true),
    ("aio_fdatasync", "0", "submit(1, 0); submit(3, 0)", true),
];

/// For what Python has no function for.
const RAW_CALLS: &str = "import ctypes, struct
libc, word = ctypes.CDLL(None), ctypes.c_long
def call(*words): assert libc.syscall(*map(word, words)) >= 0
def submit(operation, flags):
    context, request = word(), ctypes.create_string_buffer(64)
    piece = (ctypes.addressof(context), 1) if operation == 1 else (0, 0)
    struct.pack_into('QIIHHIQQ', request, 0, 0, 0, flags, operation, 0, file, *piece)
    entry = word(ctypes.addressof(request))
    call(206, 1, ctypes.addressof(context)); call(209, context.value, 1, ctypes.addressof(entry))
";

pub fn all() -> Vec<Trial> {
    let trial = |(name, flags, action, is_a_sync)| {
        crate::trial(module_path!(), name, move || assert_eq!(marks_an_epoch(flags, action), is_a_sync))
    };
    WAYS.map(trial).into()
}

/// Among those from just before the action to the one in which the program says that it is done.
fn marks_an_epoch(flags: &str, action: &str) -> bool {
    let program = format!(
        "{RAW_CALLS}from os import *; import mmap; file = open('/tmp/file', O_RDWR | O_CREAT | {flags}); ftruncate(file, 4096); \
         pages = mmap.mmap(file, 0); write(1, b'ready'); read(0, 1); {action}; write(1, b'done'); read(0, 1)"
    );
    let blobs = tempfile::tempdir().unwrap();
    let mut sandbox =
        embedded::start(embedded::setup(&["/usr/bin/python3", "-BSc", &program], &[], blobs.path()));
    let (mut guard, mut is_marked) = (HangGuard::new(), false);
    loop {
        guard.check().unwrap();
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
