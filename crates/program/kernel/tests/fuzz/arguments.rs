//! Calls and arguments that are random, but likely to get past the first check.

use fuzzing::Dice;
use rand::Rng;
use rand::seq::IndexedRandom;
use syscalls::x86::Sysno as Narrow;
use syscalls::x86_64::Sysno;

use crate::caller::{SCRATCH, SCRATCH_SIZE};

const SLOT: u64 = 128;
const SLOTS: u64 = 96;

const PATHS: &[&str] = &[
    "",
    "/",
    ".",
    "..",
    "a",
    "b",
    "d",
    "d/a",
    "d/d",
    "/tmp",
    "/tmp/d/",
    "/program",
    "/dev/null",
    "/dev/zero",
    "/dev/stdin",
    "/dev/shm/a",
    "/proc/self",
    "/proc/self/fd",
    "/proc/self/fd/3",
    "/proc/self/maps",
    "/proc/self/stat",
    "/proc/self/status",
    "/proc/self/exe",
    "/proc/self/cwd",
    "/proc/3/task",
    "/proc/3/cmdline",
    "/proc/net/tcp",
    "user.a",
];
const EXTREMES: &[u64] = &[
    u64::MAX,
    -100i64 as u64,
    -4096i64 as u64,
    i64::MAX as u64,
    1 << 63,
    i32::MAX as u64,
    1 << 31,
    u32::MAX as u64,
    1 << 47,
    abi::USER_TOP.0 - 4096,
    SCRATCH + SCRATCH_SIZE - 3,
];

pub fn number(random: &mut Dice) -> u64 {
    match random.random_range(0..16) {
        0..3 => 0,
        3..7 => random.random_range(0..12),
        7 => random.random_range(0..130),
        8 => (0..random.random_range(1..4)).fold(0, |flags, _| flags | 1 << random.random_range(0..24)),
        9 => *EXTREMES.choose(random).unwrap(),
        10 => random.random_range(1..8) * 4096,
        11 => SCRATCH + random.random_range(4..48) * 4096,
        _ => slot(random),
    }
}

fn slot(random: &mut Dice) -> u64 {
    SCRATCH + random.random_range(0..SLOTS) * SLOT
}

/// Paths, socket addresses and structures of numbers, each at an address that [`number`] gives.
pub fn scratch(random: &mut Dice, word_size: usize) -> Vec<u8> {
    // It takes thousands of choices, which would use up a fuzzer's input.
    let random = &mut Dice::seeded(random.random());
    let mut fill = |index: u64| -> Vec<u8> {
        let mut bytes = match index % 6 {
            0 | 1 => PATHS.choose(random).unwrap().as_bytes().to_vec(),
            2 => {
                [&b"\x02\0\0\x50\x7f\0\0\x01"[..], b"\x02\0\0\x50", b"\x01\0a", b"\x01\0\0b", b"\x0a\0\0\x50"]
                    .choose(random)
                    .unwrap()
                    .to_vec()
            }
            3 => (0..32).flat_map(|_| random.random_range(0..6u32).to_le_bytes()).collect(),
            _ => (0..SLOT as usize / word_size)
                .flat_map(|_| number(random).to_le_bytes().into_iter().take(word_size))
                .collect(),
        };
        bytes.resize(SLOT as usize, 0);
        bytes
    };
    (0..SLOTS).flat_map(&mut fill).collect()
}

/// A call that chance alone would seldom get right, and that leaves something for others to work on.
pub fn useful_call(random: &mut Dice) -> (Sysno, [u64; 6]) {
    let mut pick = |choices: &[u64]| *choices.choose(random).unwrap();
    let (fd, other, small) = (pick(&[3, 4, 5, 6, 7, 8]), pick(&[3, 4, 5, 6, 7, 8]), pick(&[1, 2, 3]));
    let (path, address) = (SCRATCH + pick(&[0, 1, 6, 7, 12, 13]) * SLOT, SCRATCH + pick(&[2, 8, 14]) * SLOT);
    let (page, pages) = (SCRATCH + pick(&[8, 9, 12, 31, 32, 40]) * 4096, pick(&[1, 2, 9, 600]) * 4096);
    let output = SCRATCH + SLOTS * SLOT;
    let calls = [
        (Sysno::open, [path, pick(&[0, 0o102, 0o4002]), 0o755, 0, 0, 0]),
        (Sysno::socket, [pick(&[1, 2, 10, 16]), pick(&[1, 2, 5]) | 0o4000, 0, 0, 0, 0]),
        (Sysno::socketpair, [1, pick(&[1, 2, 5]), 0, output, 0, 0]),
        (Sysno::bind, [fd, address, pick(&[4, 16, 28]), 0, 0, 0]),
        (Sysno::connect, [fd, address, pick(&[4, 16, 28]), 0, 0, 0]),
        (Sysno::listen, [fd, small, 0, 0, 0, 0]),
        (Sysno::accept, [fd, 0, 0, 0, 0, 0]),
        (Sysno::write, [fd, SCRATCH, pages, 0, 0, 0]),
        (Sysno::close, [fd, 0, 0, 0, 0, 0]),
        (Sysno::epoll_ctl, [fd, small, other, SCRATCH + 3 * SLOT, 0, 0]),
        (Sysno::mmap, [page, pages, small, pick(&[0x11, 0x12, 0x31, 0x32]), fd, pick(&[0, 4096])]),
        (Sysno::mremap, [page, pick(&[0, 4096, 8192]), pages, pick(&[0, 1, 3]), SCRATCH + 0x80_0000, 0]),
        (Sysno::clone, [pick(&[17, 0x1_0f00, 0x4111, 0x611]), 0, 0, 0, 0, 0]),
        (Sysno::shmat, [small, pick(&[0, page]), 0o40000, 0, 0, 0]),
    ];
    *calls.choose(random).unwrap()
}

/// The call of the same name on i386, or any other there, since many have no namesake.
pub fn for_i386(random: &mut Dice, call: Sysno, mut arguments: [u64; 6]) -> (Narrow, [u64; 6]) {
    let any = |random: &mut Dice| Narrow::iter().nth(random.random_range(0..Narrow::iter().count())).unwrap();
    let call = match random.random_range(0..8) {
        0 => {
            arguments[0] = random.random_range(0..26);
            *[Narrow::socketcall, Narrow::ipc].choose(random).unwrap()
        }
        1..4 => any(random),
        _ if call == Sysno::mmap => Narrow::mmap2,
        _ => call.name().parse().unwrap_or_else(|()| any(random)),
    };
    (call, arguments)
}
