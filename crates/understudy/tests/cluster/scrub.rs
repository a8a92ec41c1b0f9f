//! The scrub finds a change that missed an epoch, while nothing fails. Every other test shows that it raises no
//! false alarm: the harness looks for one.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::FileExt;

use control::health::State;
use lab::dev::Layout;
use rustix::fs::{SeekFrom, seek};
use rustix::process::Pid;
use sabotage::Bug;

use crate::harness::{TestCluster, assert_unharmed, await_value, light_load};

#[track_caller]
fn assert_found_with_no_failover(bug: Bug, by_primary: bool) {
    let cluster = TestCluster::sabotaged(bug);
    let load = cluster.load(&[cluster.run_redis("kv", "")], light_load());
    let before = cluster.status("kv");
    let finder = if by_primary { before.primary.unwrap() } else { before.backups[0] };
    let after = await_value(|| cluster.status("kv"), |status| status.differences.contains_key(&finder));
    await_value(
        || cluster.ok("events kv"),
        |events| events.contains(&format!("the copy on {finder} was wrong")),
    );
    assert_eq!((after.term, after.state), (before.term, before.state));
    assert_unharmed(load);
}

#[test]
fn a_dirty_page_left_out_of_an_epoch_is_found_by_the_backups() {
    assert_found_with_no_failover(Bug::SkipDirtyPage, false);
}

#[test]
fn a_write_that_tracking_missed_is_found_by_the_primary() {
    assert_found_with_no_failover(Bug::MissWrite, true);
}

#[test]
fn a_failover_to_a_repaired_copy_finds_it_right() {
    // It spells the word into place, so that no other page has it.
    let program = "import mmap, socket; page = mmap.mmap(-1, 4096); client = socket.create_server(('', 9)).accept()[0]; \
                   [page.write_byte(97 + n * n % 26) for n in range(32)]; \
                   [client.send(memoryview(page)[:1]) for _ in iter(lambda: client.recv(1), b'')]";
    let word = Vec::from_iter((0..32_u32).map(|n| 97 + (n * n % 26) as u8));
    let mut cluster = TestCluster::with(Layout { nodes: 3, ..Layout::default() });
    cluster.is_sabotaged = true;
    cluster.ok(&format!("run speller -- /usr/bin/python3 -BSc \"{program}\""));
    let mut client = cluster.connect("speller", 9);
    let mut assert_right = || {
        let mut letter = [0];
        client.write_all(b"?").and_then(|()| client.read_exact(&mut letter)).unwrap();
        assert_eq!(letter[0], word[0]);
    };
    assert_right();

    let before = cluster.await_state("speller", State::Protected);
    let find = |node: &_| page_that_starts_with(cluster.supervisor("speller", *node), &word);
    for (image, offset) in
        Vec::from_iter(before.backups.iter().map(|it| await_value(|| find(it), Option::is_some).unwrap()))
    {
        image.write_all_at(b"!", offset).unwrap();
    }
    let ask_and_look = || {
        assert_right();
        cluster.status("speller").differences
    };
    await_value(ask_and_look, |differences| !differences.is_empty());
    let are_repaired = || {
        assert_right();
        before.backups.iter().all(|node| find(node).is_some())
    };
    await_value(are_repaired, |are| *are);
    cluster.ok(&format!("dev fault kill {}", before.primary.unwrap()));
    assert_right();
}

/// The file in memory that holds a replica's image, and the place in it.
fn page_that_starts_with(replica: Pid, word: &[u8]) -> Option<(File, u64)> {
    let open = fs::read_dir(format!("/proc/{replica}/fd")).unwrap().map(|it| it.unwrap().path());
    let mut images =
        open.filter(|it| fs::read_link(it).is_ok_and(|it| it.to_string_lossy().contains("understudy-image")));
    images.find_map(|path| {
        let (image, mut from, mut start) =
            (File::options().read(true).write(true).open(path).ok()?, 0, word.to_vec());
        loop {
            let offset = seek(&image, SeekFrom::Data(from)).ok()?;
            image.read_exact_at(&mut start, offset).unwrap();
            if start == word {
                return Some((image, offset));
            }
            from = offset + 4096;
        }
    })
}
