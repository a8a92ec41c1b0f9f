//! The programs with which Linux gives each client's packet to the thread that has its service.
//!
//! That on a card takes only whole TCP segments that a known client has sent to the card's own hardware address, for a
//! service. So it takes nothing that is for the machine itself, and a flood from forged addresses fills no ring.
//! It writes the time over the hardware addresses of each frame that it takes, so that a card's queues can be merged.

use std::collections::BTreeSet;
use std::io;
use std::net::Ipv4Addr;
use std::os::fd::{AsRawFd, OwnedFd};

use anyhow::{Context, Result};
use state::Moment;

use crate::bpf::Operation::*;
use crate::bpf::Test::*;
use crate::bpf::Width::*;
use crate::bpf::{self, Instruction as Do, Map, MapKind, ProgramKind, Register};
use crate::host::Hardware;

/// More than there are services and known clients.
const MOST_KEYS: usize = 1 << 18;

/// An IP address and a hardware address, which for a service is zeros.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key([u8; 10]);

impl Key {
    pub fn service(address: Ipv4Addr) -> Self {
        Self::client(address, Hardware::default())
    }

    pub fn client(address: Ipv4Addr, card: Hardware) -> Self {
        let mut key = [0; 10];
        key[..4].copy_from_slice(&address.octets());
        key[4..].copy_from_slice(&card);
        Self(key)
    }
}

pub(crate) struct Program {
    code: OwnedFd,
    known: Map<10>,
    in_known: BTreeSet<Key>,
    /// By the card's queue, and then by thread.
    sockets: Map<4>,
}

impl Program {
    pub fn load(queues: usize, threads: usize) -> Result<Self> {
        let load = || {
            let (known, sockets) =
                (Map::new(MapKind::Hash, MOST_KEYS)?, Map::new(MapKind::Sockets, queues * threads)?);
            let code = bpf::load(ProgramKind::Xdp, &code(&known, &sockets, threads))?;
            io::Result::Ok(Self { code, known, in_known: BTreeSet::new(), sockets })
        };
        load().context("can't load an XDP program, which takes CAP_BPF and CAP_NET_ADMIN")
    }

    pub fn set_socket(&self, place: usize, socket: &impl AsRawFd) -> io::Result<()> {
        self.sockets.insert(&(place as u32).to_ne_bytes(), socket.as_raw_fd())
    }

    pub fn attach(&self, device: u32) -> io::Result<OwnedFd> {
        bpf::attach(&self.code, device)
    }

    pub fn knows_any(&self) -> bool {
        !self.in_known.is_empty()
    }

    pub fn set_known(&mut self, wanted: &BTreeSet<Key>) -> io::Result<()> {
        for gone in &self.in_known - wanted {
            self.known.remove(&gone.0)?;
            self.in_known.remove(&gone);
        }
        for new in wanted - &self.in_known {
            self.known.insert(&new.0, 0)?;
            self.in_known.insert(new);
        }
        Ok(())
    }
}

fn code(known: &Map<10>, sockets: &Map<4>, threads: usize) -> Vec<Do> {
    const CONTEXT: Register = 6;
    const FRAME: Register = 7;
    const STACK: Register = 10;
    const LOOK_UP: i32 = 1;
    const READ_CLOCK: i32 = 5;
    const REDIRECT: i32 = 51;
    const PASS: i32 = 2;
    const TAKE: i32 = 4;
    const IP: i16 = 14;
    const KEY: i16 = -16;
    let as_read = |number: u16| i32::from(number.to_be());
    let require =
        |width, offset, wanted| [Do::read(width, 1, (FRAME, offset)), Do::leave_if(1, Unequal, wanted)];
    let copy = |width, from, to| [Do::read(width, 1, (FRAME, from)), Do::write(width, (STACK, KEY + to), 1)];
    let require_known = [
        &known.load_into(1)[..],
        &[Do::with_register(Set, 2, STACK), Do::with_number(Add, 2, KEY.into())],
        &[Do::call(LOOK_UP), Do::leave_if(0, Equal, 0)],
    ]
    .concat();

    let mut code = [
        // The context has the frame's start at 0, its end at 4, and the queue at 16.
        &[Do::with_register(Set, CONTEXT, 1), Do::read(Word, FRAME, (CONTEXT, 0))][..],
        &[Do::with_register(Set, 1, FRAME), Do::with_number(Add, 1, i32::from(IP) + 20)],
        &[Do::read(Word, 2, (CONTEXT, 4)), Do::leave_if_register(1, Greater, 2)],
        // IPv4 with no options, TCP, no fragment, and a hop to spare.
        &require(Half, IP - 2, as_read(libc::ETH_P_IP as u16)),
        &require(Byte, IP, 0x45),
        &require(Byte, IP + 9, libc::IPPROTO_TCP),
        &[Do::read(Half, 1, (FRAME, IP + 6)), Do::with_number(And, 1, as_read(0x3fff))],
        &[Do::leave_if(1, Unequal, 0), Do::read(Byte, 1, (FRAME, IP + 8)), Do::leave_if(1, Less, 2)],
        // To a service.
        &copy(Word, IP + 16, 0),
        &[
            Do::with_number(Set, 1, 0),
            Do::write(Word, (STACK, KEY + 4), 1),
            Do::write(Half, (STACK, KEY + 8), 1),
        ],
        &require_known,
        // From a client, to this card.
        [copy(Word, IP + 12, 0), copy(Word, 0, 4), copy(Half, 4, 8)].as_flattened(),
        &require_known,
        // The socket's place. A queue that has none leaves the frame to Linux.
        &[Do::read(Byte, 1, (FRAME, IP + 19))],
        &find_thread(1, threads),
        &[Do::read(Word, 2, (CONTEXT, 16))],
        &[Do::with_number(Multiply, 2, threads as i32), Do::with_register(Add, 2, 1)],
        &sockets.load_into(1),
        &[Do::with_number(Set, 3, PASS), Do::call(REDIRECT), Do::leave_if(0, Unequal, TAKE)],
        &[Do::call(READ_CLOCK), Do::write(Double, (FRAME, 0), 0)],
        &[Do::with_number(Set, 0, TAKE), Do::RETURN],
    ]
    .concat();
    Do::lead_jumps_to_end(&mut code);
    code.extend([Do::with_number(Set, 0, PASS), Do::RETURN]);
    code
}

/// When the program has taken a frame, by a clock that is the same for all cards.
pub(crate) fn date(frame: &[u8]) -> Moment {
    Moment(frame.first_chunk().copied().map_or(0, u64::from_ne_bytes))
}

fn find_thread(register: Register, threads: usize) -> [Do; 4] {
    crate::steps_to_thread(threads)
        .map(|(operation, number)| Do::with_number(operation, register, number as i32))
}

/// Has a TUN device choose among its queues in the same way. It has two for each thread: first all those for TCP,
/// and then those for anything else.
pub fn steer_tun(device: &impl AsRawFd, threads: usize) -> io::Result<()> {
    let mut code = [
        &[Do::with_register(Set, 6, 1), Do::read_packet_byte(9), Do::with_register(Set, 7, 0)][..],
        &[Do::read_packet_byte(19)],
        &find_thread(0, threads),
        &[Do::leave_if(7, Equal, libc::IPPROTO_TCP), Do::with_number(Add, 0, threads as i32)],
    ]
    .concat();
    Do::lead_jumps_to_end(&mut code);
    code.push(Do::RETURN);
    let loaded = bpf::load(ProgramKind::SocketFilter, &code)?;
    // SAFETY: the request reads one integer.
    match unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNSETSTEERINGEBPF, &loaded.as_raw_fd()) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
