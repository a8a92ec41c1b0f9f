//! What a program is owed comes, though an image of state version 2 has no record of the debt.

use syscalls::x86_64::Sysno;

use crate::caller::{Caller, SCRATCH};

const NONBLOCK: u64 = 0o4000;

/// Returns a sender that has been refused, and its receiver.
fn fill_receiver(caller: &mut Caller, prepare: impl Fn(&mut Caller, u64, u64)) -> [u64; 2] {
    let [sender, receiver] = [(); 2].map(|()| caller.call(Sysno::socket, &[1, 2 | NONBLOCK]));
    let name = caller.put(SCRATCH + 0x100, b"\x01\0\0sink");
    caller.call(Sysno::bind, &[receiver, name, 7]);
    prepare(caller, sender, name);
    repeat(caller, Sysno::sendto, &[sender, SCRATCH, 0x8000, 0, name, 7]);
    [sender, receiver]
}

fn repeat(caller: &mut Caller, number: Sysno, arguments: &[u64]) {
    caller.call(number, arguments);
    while caller.kernel.registers(caller.tid).rax as i64 > 0 {
        caller.trap(caller.tid, number, arguments);
    }
}

#[test]
fn a_refused_sender_gets_its_edge() {
    const OUT_BY_EDGE: u64 = 0x8000_0004;
    let caller = &mut Caller::start();
    let [sender, receiver] = fill_receiver(caller, |_, _, _| ());
    let (epoll, event) =
        (caller.call(Sysno::epoll_create1, &[0]), caller.put(SCRATCH, &OUT_BY_EDGE.to_le_bytes()));
    caller.call(Sysno::epoll_ctl, &[epoll, 1, sender, event]);
    caller.call(Sysno::epoll_wait, &[epoll, event, 1, 0]);
    caller.take_over_version_2();
    repeat(caller, Sysno::read, &[receiver, SCRATCH, 1]);
    assert_eq!(caller.call(Sysno::epoll_wait, &[epoll, event, 1, 0]), 1);
}

#[test]
fn a_refused_sender_gets_its_signal() {
    const SIGIO: u64 = 29;
    let caller = &mut Caller::start();
    let set = caller.put(SCRATCH + 0x200, &(1u64 << (SIGIO - 1)).to_le_bytes());
    caller.call(Sysno::rt_sigprocmask, &[0, set, 0, 8]);
    let [_, receiver] = fill_receiver(caller, |caller, sender, name| {
        const SET_FLAGS: u64 = 4;
        const SET_OWNER: u64 = 8;
        const ASYNC: u64 = 0o20000;
        caller.call(Sysno::connect, &[sender, name, 7]);
        caller.call(Sysno::fcntl, &[sender, SET_OWNER, caller.tid.0 as u64]);
        caller.call(Sysno::fcntl, &[sender, SET_FLAGS, NONBLOCK | ASYNC]);
    });
    caller.take_over_version_2();
    repeat(caller, Sysno::read, &[receiver, SCRATCH, 1]);
    assert_eq!(caller.call(Sysno::rt_sigtimedwait, &[set, 0, 0, 8]), SIGIO);
}
