//! What sockets and terminals tell a program, in cases that can't be compared with Linux.

use kernel::Kernel;
use state::{Kind, MemoryRecords, Saved};
use syscalls::x86_64::Sysno;

use crate::caller::{Caller, SCRATCH};

fn word_at(caller: &mut Caller, address: u64) -> u32 {
    let (mut bytes, space) = ([0; 4], caller.kernel.space_of(caller.tid));
    kernel::Objects::read_object(&mut caller.host, space.object(), address, &mut bytes);
    u32::from_le_bytes(bytes)
}

#[test]
fn a_socket_of_state_version_1_still_gets_the_reports_that_it_asked_for() {
    const IP_PKTINFO: u64 = 8;
    const ADDED_IN_VERSION_2: [Kind; 2] = [Kind(117), Kind(118)];
    let caller = &mut Caller::start();
    let socket = caller.call(Sysno::socket, &[2, 2]);
    let address = caller.put(SCRATCH, &[2, 0, 0, 53, 127, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0]);
    caller.call(Sysno::bind, &[socket, address, 16]);
    caller.call(Sysno::setsockopt, &[socket, 0, IP_PKTINFO, address, 4]);
    caller.call(Sysno::sendto, &[socket, address, 1, 0, address, 16]);

    let mut records = MemoryRecords::default();
    caller.kernel.save_changes(&mut records);
    records.0.retain(|key, _| !ADDED_IN_VERSION_2.contains(&key.kind));
    caller.kernel = Kernel::restore(&records).unwrap();
    caller.kernel.resume_after_takeover(caller.host.now);

    caller.call(Sysno::sendto, &[socket, address, 1, 0, address, 16]);
    for _ in 0..2 {
        let header = [0, 0, 0, 0, SCRATCH + 256, 64, 0].map(u64::to_le_bytes);
        let header = caller.put(SCRATCH + 64, header.as_flattened());
        caller.call(Sysno::recvmsg, &[socket, header]);
        assert_eq!(word_at(caller, header + 40), 32, "the length of its control messages");
    }
}

#[test]
fn a_long_line_that_is_shown_again_and_again_fills_no_memory() {
    const FIONREAD: u64 = 0x541b;
    const REPRINT: u8 = 0x12;
    let caller = &mut Caller::start();
    let master = caller.open("/dev/ptmx");
    for key in [b'x', REPRINT] {
        let keys = caller.put(SCRATCH, &[key; 4000]);
        caller.call(Sysno::write, &[master, keys, 4000]);
    }
    caller.call(Sysno::ioctl, &[master, FIONREAD, SCRATCH]);
    assert!(word_at(caller, SCRATCH) < 200_000);
}
