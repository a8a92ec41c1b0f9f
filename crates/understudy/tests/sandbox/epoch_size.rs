//! No single call makes a large epoch, however long its replica has to wait before it may cut one.

use std::time::Duration;

use libtest_mimic::Trial;
use sandbox::ExitStatus;

use crate::counter::Counter;
use crate::embedded::{self, run_for};
use crate::hangs::HangGuard;

const DIRTY_MARK: u64 = 8 << 20;
const LARGEST_EPOCH: usize = 24 << 20;
const FILE_SIZE: usize = 96 << 20;

/// One `io_submit` that reads the whole file, a megabyte in each request.
const SUBMIT_READS: &str = r#"python3 -c "
import mmap, os, struct
from ctypes import *
syscall, context, file = CDLL(None).syscall, c_ulong(), os.open('/large', os.O_RDONLY)
into = addressof(memory := (c_char * (96 << 20)).from_buffer(mmap.mmap(-1, 96 << 20)))
requests = [struct.pack('20xiQQq16x', file, into + at, 1 << 20, at) for at in range(0, 96 << 20, 1 << 20)]
assert syscall(206, 96, byref(context)) == 0
assert syscall(209, context, c_long(96), (c_char_p * 96)(*requests)) == 96 and memory[-1] == b'a'
""#;

pub fn all() -> Vec<Trial> {
    let cases = [
        ("one_large_read_and_write", "dd if=/large of=/tmp/copy bs=96M count=1 && cmp /large /tmp/copy"),
        ("many_requests_in_one_submission", SUBMIT_READS),
        ("appending_to_a_large_base_file", "echo x >> /large && [ $(tr -d a < /large) = x ]"),
        ("shortening_a_large_base_file", "truncate -s -1 /large && [ $(tr -d a < /large | wc -c) = 0 ]"),
        (
            "a_private_mapping_of_a_large_file",
            r#"python3 -c "import mmap; f = open('/large'); mmap.mmap(f.fileno(), 0, access=mmap.ACCESS_COPY)""#,
        ),
        (
            "a_huge_sparse_reservation",
            // 0x4000 is `MAP_NORESERVE`, without which Linux refuses it.
            r#"python3 -c "import mmap; mmap.mmap(-1, 1 << 45, mmap.MAP_PRIVATE | 0x4000)[::1 << 40] = bytes(range(32))""#,
        ),
    ];
    let with_slow_backups =
        cases.map(|(name, script)| crate::trial(module_path!(), name, move || run_with_slow_backups(script)));
    with_slow_backups
        .into_iter()
        .chain(crate::trials![
            rewriting_one_page_fills_no_epoch,
            only_a_program_that_rewrites_much_and_has_no_port_churns_alone
        ])
        .collect()
}

fn run_with_slow_backups(script: &str) {
    let folder = tempfile::tempdir().unwrap();
    let large = folder.path().join("large");
    std::fs::write(&large, vec![b'a'; FILE_SIZE]).unwrap();
    let setup = embedded::setup(&["/bin/sh", "-c", script], &[(&large, "/large")], folder.path());

    let mut sandbox = embedded::start(setup);
    let mut guard = HangGuard::new();
    let exit = loop {
        guard.check().unwrap();
        sandbox.set_dirty_mark(DIRTY_MARK);
        run_for(&mut sandbox, Duration::from_millis(50)).unwrap();
        sandbox.set_paused(true);
        for _ in 0..20 {
            run_for(&mut sandbox, Duration::ZERO).unwrap();
        }
        sandbox.set_paused(false);
        let index = sandbox.image().index() + 1;
        let cut = sandbox.cut(index).unwrap();
        sandbox.image_mut().settle(index);
        assert!(cut.epoch.len() < LARGEST_EPOCH, "an epoch of {} bytes", cut.epoch.len());
        if let Some(exit) = cut.output.exit {
            break exit;
        }
    };
    assert_eq!(exit, ExitStatus::Exited(0));
}

fn rewriting_one_page_fills_no_epoch() {
    let folder = tempfile::tempdir().unwrap();
    let dirty_after_copying = |blocks: u32| {
        let count = format!("count={blocks}");
        let command = ["/bin/sh", "-c", "dd if=/dev/zero of=/dev/null bs=8192 $0 status=none", &count];
        let (mut sandbox, mut most) = (embedded::start(embedded::setup(&command, &[], folder.path())), 0);
        let mut guard = HangGuard::new();
        while sandbox.exit_status().is_none() {
            guard.check().unwrap();
            run_for(&mut sandbox, Duration::from_micros(200)).unwrap();
            most = most.max(sandbox.dirty_bytes());
        }
        most
    };
    assert!(dirty_after_copying(5000) < dirty_after_copying(1) + DIRTY_MARK);
}

/// Only such a one may be given large epochs.
fn only_a_program_that_rewrites_much_and_has_no_port_churns_alone() {
    let mut program = Counter::start("sandbox/churn.c", &["/counter"]);
    let mut churns_after = |orders: &[u8]| {
        orders.iter().for_each(|order| assert_eq!(program.ask(&[*order]), "."));
        program.sandbox.is_churning_alone()
    };
    assert!(!churns_after(b"w"), "a fill");
    assert!(churns_after(b"ww"));
    assert_eq!([b"t", b"c", b"u", b"c"].map(|order| churns_after(order)), [false, true, false, true]);
}
