//! No single call makes a large epoch, however long its replica has to wait before it may cut one.

use std::net::Ipv4Addr;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use image::{BlobStore, Image};
use libtest_mimic::Trial;
use sandbox::{ExitStatus, Sandbox, Setup};
use wire::ProgramSpec;

use crate::programs::PATIENCE;

const DIRTY_MARK: u64 = 8 << 20;
const LARGEST_EPOCH: usize = 24 << 20;
const FILE_SIZE: usize = 96 << 20;

pub fn all() -> Vec<Trial> {
    let cases = [
        ("one_large_read_and_write", "dd if=/large of=/tmp/copy bs=96M count=1 && cmp /large /tmp/copy"),
        ("appending_to_a_large_base_file", "echo x >> /large && [ $(tr -d a < /large) = x ]"),
        ("shortening_a_large_base_file", "truncate -s -1 /large && [ $(tr -d a < /large | wc -c) = 0 ]"),
    ];
    cases
        .map(|(name, script)| crate::trial(module_path!(), name, move || run_with_slow_backups(script)))
        .into()
}

fn run_with_slow_backups(script: &str) {
    let folder = tempfile::tempdir().unwrap();
    let (blobs, large) = (BlobStore::open(folder.path()).unwrap(), folder.path().join("large"));
    std::fs::write(&large, vec![b'a'; FILE_SIZE]).unwrap();
    let command = ["/bin/sh", "-c", script].map(String::from).into();
    let mut program = ProgramSpec { command, memory: 1 << 30, ..ProgramSpec::default() };
    let copy = format!("{}:/large", large.display());
    sandbox::base::add_copy(&mut program, &copy.parse().unwrap(), &blobs).unwrap();
    let setup =
        Setup { program, blobs, hostname: "test".into(), address: Ipv4Addr::new(10, 0, 0, 1), mtu: 1500 };

    let mut sandbox = Sandbox::start(setup, Image::new().unwrap()).map_err(|failure| failure.error).unwrap();
    let (silent, _writer) = std::io::pipe().unwrap();
    let start = Instant::now();
    let exit = loop {
        assert!(start.elapsed() < PATIENCE);
        sandbox.set_dirty_mark(DIRTY_MARK);
        sandbox.run(Some(Instant::now() + Duration::from_millis(50)), silent.as_fd()).unwrap();
        sandbox.set_paused(true);
        for _ in 0..20 {
            sandbox.run(Some(Instant::now()), silent.as_fd()).unwrap();
        }
        sandbox.set_paused(false);
        let index = sandbox.image().index() + 1;
        let cut = sandbox.cut(index).unwrap();
        sandbox.image_mut().settle(index);
        assert!(cut.epoch.len() < LARGEST_EPOCH, "an epoch of {} bytes", cut.epoch.len());
        if let Some(exit) = cut.exit {
            break exit;
        }
    };
    assert_eq!(exit, ExitStatus::Exited(0));
}
