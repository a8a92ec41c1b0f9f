//! A peer's reset asks for a cut, though it makes no output.

use std::time::Duration;

use libtest_mimic::Trial;
use sandbox::{Output, Sandbox};

use crate::embedded::{self, run_for};
use crate::hangs::HangGuard;
use crate::programs::{compile, folder};

const SYN: u8 = 0x02;
const RST: u8 = 0x04;
const ACK: u8 = 0x10;

pub fn all() -> Vec<Trial> {
    crate::trials![a_sandbox_that_has_fallen_asleep_after_a_reset_still_wants_a_cut]
}

fn checksum(bytes: &[u8]) -> [u8; 2] {
    let sum: u32 = bytes.chunks(2).map(|pair| u32::from(u16::from_be_bytes([pair[0], pair[1]]))).sum();
    (0xffff - (sum % 0xffff) as u16).to_be_bytes()
}

/// From 10.0.0.2:40000 to the server.
fn segment(flags: u8, seq: u32, ack: u32) -> Vec<u8> {
    let mut ip = [0x45, 0, 0, 40, 0, 0, 0, 0, 64, 6, 0, 0, 10, 0, 0, 2, 10, 0, 0, 1];
    let words = [40_000 << 16 | 7000, seq, ack, 0x5000_ffff | u32::from(flags) << 16, 0];
    let mut tcp = words.map(u32::to_be_bytes).concat();
    let sums = (checksum(&ip), checksum(&[&ip[12..], &[0, 6, 0, 20], &tcp].concat()));
    ip[10..12].copy_from_slice(&sums.0);
    tcp[16..18].copy_from_slice(&sums.1);
    [&ip[..], &tcp].concat()
}

fn commit_once_asleep(sandbox: &mut Sandbox) -> Output {
    let mut guard = HangGuard::new();
    while !(sandbox.is_asleep() && sandbox.has_output()) {
        assert_eq!(guard.check(), Ok(()), "it wants no cut");
        run_for(sandbox, Duration::from_millis(1)).unwrap();
    }
    let index = sandbox.image().index() + 1;
    let cut = sandbox.cut(index).unwrap();
    sandbox.image_mut().settle(index);
    cut.output
}

fn a_sandbox_that_has_fallen_asleep_after_a_reset_still_wants_a_cut() {
    let (blobs, program) = (tempfile::tempdir().unwrap(), compile(&folder("sandbox/silent_server.c")));
    let mut sandbox = embedded::start(embedded::setup(&["/server"], &[(&program, "/server")], blobs.path()));
    while commit_once_asleep(&mut sandbox).console.is_empty() {}
    sandbox.deliver(&segment(SYN, 0, 0));
    let answer = commit_once_asleep(&mut sandbox).packets.remove(0);
    let ack = u32::from_be_bytes(answer[24..28].try_into().unwrap()).wrapping_add(1);
    sandbox.deliver(&segment(ACK, 1, ack));
    while commit_once_asleep(&mut sandbox).console.is_empty() {}
    assert!(!sandbox.has_output());

    sandbox.deliver(&segment(RST | ACK, 1, ack));
    assert!(commit_once_asleep(&mut sandbox).packets.is_empty());
    assert!(!sandbox.has_output(), "one cut is enough");
}
