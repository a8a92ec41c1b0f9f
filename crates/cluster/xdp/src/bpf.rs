//! The few requests that we make of `bpf(2)`, and the instructions of our programs.

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

/// Makes a request that is the start of `union bpf_attr`.
///
/// # Safety
/// Each address in it must point to as much memory as the command reads there.
unsafe fn request(command: i32, words: &[u64]) -> io::Result<i32> {
    // SAFETY: the caller answers for the addresses.
    match unsafe { libc::syscall(libc::SYS_bpf, command, words.as_ptr(), size_of_val(words)) } {
        ..0 => Err(io::Error::last_os_error()),
        result => Ok(result as i32),
    }
}

/// # Safety
/// As for [`request`], and the command must return a new descriptor.
unsafe fn create(command: i32, words: &[u64]) -> io::Result<OwnedFd> {
    // SAFETY: the caller answers for both.
    unsafe { Ok(OwnedFd::from_raw_fd(request(command, words)?)) }
}

fn pair(low: u32, high: u32) -> u64 {
    u64::from(low) | u64::from(high) << 32
}

pub(crate) enum MapKind {
    Hash = 1,
    Sockets = 17,
}

/// A table that a program reads. Its keys have `KEY` bytes, and its values four.
pub(crate) struct Map<const KEY: usize>(OwnedFd);

impl<const KEY: usize> Map<KEY> {
    pub fn new(kind: MapKind, capacity: usize) -> io::Result<Self> {
        const MAP_CREATE: i32 = 0;
        let grows = matches!(kind, MapKind::Hash);
        let words = [pair(kind as u32, KEY as u32), pair(4, capacity as u32), grows.into()];
        // SAFETY: it has no addresses.
        unsafe { create(MAP_CREATE, &words) }.map(Self)
    }

    pub fn insert(&self, key: &[u8; KEY], value: i32) -> io::Result<()> {
        const MAP_UPDATE_ELEM: i32 = 2;
        let words = [self.0.as_raw_fd() as u64, key.as_ptr() as u64, &raw const value as u64];
        // SAFETY: the key and the value have the sizes that the map was made with.
        unsafe { request(MAP_UPDATE_ELEM, &words) }.map(drop)
    }

    pub fn remove(&self, key: &[u8; KEY]) -> io::Result<()> {
        const MAP_DELETE_ELEM: i32 = 3;
        // SAFETY: the key has the size that the map was made with.
        unsafe { request(MAP_DELETE_ELEM, &[self.0.as_raw_fd() as u64, key.as_ptr() as u64]) }.map(drop)
    }

    /// The two instructions that put it in a register.
    pub fn load_into(&self, register: Register) -> [Instruction; 2] {
        const IS_A_MAP: Register = 1;
        [Instruction::new(0x18, register, IS_A_MAP, 0, self.0.as_raw_fd()), Instruction::new(0, 0, 0, 0, 0)]
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ProgramKind {
    SocketFilter = 1,
    Xdp = 6,
}

pub(crate) fn load(kind: ProgramKind, code: &[Instruction]) -> io::Result<OwnedFd> {
    const PROG_LOAD: i32 = 5;
    // Or Linux would need one piece of memory for each large packet.
    const TAKES_PIECES: u32 = 1 << 5;
    let flags = if kind == ProgramKind::Xdp { TAKES_PIECES } else { 0 };
    let (code, length, licence) = (code.as_ptr() as u64, code.len() as u32, c"MIT".as_ptr() as u64);
    // SAFETY: the code has that length, and the licence ends with a zero.
    unsafe { create(PROG_LOAD, &[pair(kind as u32, length), code, licence, 0, 0, pair(0, flags)]) }
}

/// The program stays on the device until the result is closed, as it is when this process ends.
///
/// It runs after the driver, and not in it. Many drivers would drop their link for each start and end of a gateway.
pub(crate) fn attach(program: &OwnedFd, device: u32) -> io::Result<OwnedFd> {
    const LINK_CREATE: i32 = 28;
    const XDP: u32 = 37;
    const AFTER_THE_DRIVER: u32 = 1 << 1;
    // SAFETY: it has no addresses.
    unsafe { create(LINK_CREATE, &[pair(program.as_raw_fd() as u32, device), pair(XDP, AFTER_THE_DRIVER)]) }
}

pub(crate) type Register = u8;

#[derive(Clone, Copy)]
pub(crate) enum Width {
    Word = 0x00,
    Half = 0x08,
    Byte = 0x10,
    Double = 0x18,
}

pub enum Operation {
    Add = 0x00,
    Multiply = 0x20,
    And = 0x50,
    ShiftRight = 0x70,
    Set = 0xb0,
}

pub(crate) enum Test {
    Equal = 0x10,
    Greater = 0x20,
    Unequal = 0x50,
    Less = 0xa0,
}

/// `struct bpf_insn`
#[derive(Clone, Copy)]
#[repr(C)]
pub(crate) struct Instruction {
    code: u8,
    registers: u8,
    offset: i16,
    number: i32,
}

impl Instruction {
    pub const RETURN: Self = Self::new(0x95, 0, 0, 0, 0);
    /// Stands for the distance of a jump until [`Self::lead_jumps_to_end`].
    const UNKNOWN: i16 = i16::MIN;

    const fn new(code: u8, to: Register, from: Register, offset: i16, number: i32) -> Self {
        Self { code, registers: to | from << 4, offset, number }
    }

    pub fn with_number(operation: Operation, to: Register, number: i32) -> Self {
        Self::new(0x07 | operation as u8, to, 0, 0, number)
    }

    pub fn with_register(operation: Operation, to: Register, from: Register) -> Self {
        Self::new(0x0f | operation as u8, to, from, 0, 0)
    }

    pub fn read(width: Width, to: Register, (base, offset): (Register, i16)) -> Self {
        Self::new(0x61 | width as u8, to, base, offset, 0)
    }

    pub fn write(width: Width, (base, offset): (Register, i16), from: Register) -> Self {
        Self::new(0x63 | width as u8, base, from, offset, 0)
    }

    /// Into register 0, from the packet that a socket's filter has in register 6.
    pub fn read_packet_byte(offset: i32) -> Self {
        Self::new(0x30, 0, 0, 0, offset)
    }

    pub fn call(helper: i32) -> Self {
        Self::new(0x85, 0, 0, 0, helper)
    }

    pub fn leave_if(register: Register, test: Test, number: i32) -> Self {
        Self::new(0x05 | test as u8, register, 0, Self::UNKNOWN, number)
    }

    pub fn leave_if_register(register: Register, test: Test, other: Register) -> Self {
        Self::new(0x0d | test as u8, register, other, Self::UNKNOWN, 0)
    }

    /// Has each `leave_if` go to whatever is appended next.
    pub fn lead_jumps_to_end(code: &mut [Self]) {
        for (distance, jump) in (0..).zip(code.iter_mut().rev()).filter(|(_, it)| it.offset == Self::UNKNOWN)
        {
            jump.offset = distance;
        }
    }
}
