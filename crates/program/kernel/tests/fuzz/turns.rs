//! However much a call is asked to do, it does all of it, and little at a time.

use kernel::Kernel;
use state::{MemoryRecords, Saved};
use syscalls::x86_64::Sysno;

use crate::caller::{Caller, SCRATCH};

const LARGE: u64 = 3 << 20;

#[track_caller]
fn expect_turns(caller: &mut Caller, number: Sysno, arguments: &[u64], result: u64) {
    assert_eq!(caller.call(number, arguments), result);
    let Caller { turns, longest_turn, .. } = *caller;
    assert!(turns > 3 && longest_turn < 1 << 20, "{number}: {turns} turns, up to {longest_turn} bytes");
}

#[test]
fn transfers_with_files_and_devices_take_turns() {
    let caller = &mut Caller::start();
    let memory = caller.map(LARGE);
    let [file, copy, zero] = ["file", "copy", "/dev/zero"].map(|path| caller.open(path));
    expect_turns(caller, Sysno::getrandom, &[memory, LARGE], LARGE);
    expect_turns(caller, Sysno::pwrite64, &[file, memory, LARGE], LARGE);
    expect_turns(caller, Sysno::pread64, &[file, memory, LARGE], LARGE);
    expect_turns(caller, Sysno::copy_file_range, &[file, 0, copy, 0, LARGE], LARGE);
    expect_turns(caller, Sysno::read, &[zero, memory, LARGE], LARGE);
    expect_turns(caller, Sysno::sendfile, &[copy, zero, 0, LARGE], LARGE);
    expect_turns(caller, Sysno::write, &[1, memory, LARGE], LARGE);
}

#[test]
fn a_copy_that_chases_the_end_of_its_own_file_takes_turns() {
    let caller = &mut Caller::start();
    let file = caller.open("file");
    caller.call(Sysno::write, &[file, SCRATCH, 1]);
    let offset = caller.put(SCRATCH, &[0; 8]);
    expect_turns(caller, Sysno::sendfile, &[file, file, offset, 1000], 1000);
}

#[test]
fn typing_an_endless_line_takes_turns() {
    let caller = &mut Caller::start();
    let (memory, master) = (caller.map(LARGE), caller.open("/dev/ptmx"));
    expect_turns(caller, Sysno::write, &[master, memory, LARGE], LARGE);
}

#[test]
fn a_stream_is_sent_and_received_whole_in_turns() {
    let caller = &mut Caller::start();
    let (memory, [client, server]) = (caller.map(2 * LARGE), caller.connect(7000));
    expect_turns(caller, Sysno::write, &[client, memory, LARGE], LARGE);
    expect_turns(caller, Sysno::read, &[server, memory, 2 * LARGE], LARGE);
}

#[test]
fn polling_and_closing_many_descriptors_take_turns() {
    const MANY: u64 = 20_000;
    let caller = &mut Caller::start();
    let entries: Vec<_> =
        (0..MANY).map(|_| caller.call(Sysno::dup, &[1]) | 4 << 32).flat_map(u64::to_le_bytes).collect();
    let list = caller.map(8 * MANY);
    caller.put(list, &entries);
    expect_turns(caller, Sysno::poll, &[list, MANY, 0], MANY);
    expect_turns(caller, Sysno::close_range, &[3, u32::MAX.into()], 0);
    assert_eq!(caller.call(Sysno::dup, &[1]), 3);
}

#[test]
fn an_epoll_reports_tens_of_thousands_at_once() {
    const MANY: u64 = 20_000;
    const ADD: u64 = 1;
    let caller = &mut Caller::start();
    let (epoll, counter) = (caller.call(Sysno::epoll_create1, &[]), caller.call(Sysno::eventfd2, &[1]));
    let (readable, found) = (caller.put(SCRATCH, &[1, 0, 0, 0]), caller.map(16 * MANY));
    let silent = caller.call(Sysno::eventfd2, &[0]);
    for original in (0..MANY).flat_map(|_| [counter, silent]) {
        let copy = caller.call(Sysno::dup, &[original]);
        assert_eq!(caller.call(Sysno::epoll_ctl, &[epoll, ADD, copy, readable]), 0);
    }
    // A restored kernel has to look at those that aren't ready too.
    let mut records = MemoryRecords::default();
    caller.kernel.save_changes(&mut records);
    caller.kernel = Kernel::restore(&records).unwrap();
    caller.kernel.poll_runnable(&mut caller.host);
    assert_eq!(caller.call(Sysno::epoll_wait, &[epoll, found, MANY + 1]), MANY);
}
