//! A stopped carrier's signal frame: why it stopped, and the registers that it will go on with.
//!
//! The program's other threads can write to the frame at any time. It is read as hostile input, and
//! whatever they put there can only become the program's own registers.

use abi::Registers;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use crate::filter::ARCH_X86_64;
use crate::fpu::{self, Fpu};
use crate::layout::{STACK_SIZE, STACKS};
use crate::shared::SharedMemory;
use crate::stub::LABELS;

/// Stops a thread that makes no system calls.
pub(crate) const KICK: i32 = libc::SIGUSR1;
pub(crate) const CAUGHT: [i32; 7] =
    [libc::SIGSYS, libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE, libc::SIGTRAP, KICK];

/// Where the stub keeps the two bases: in words that Linux reserves and never uses.
pub(crate) const FS_BASE: usize = std::mem::offset_of!(Context, fs_base);
pub(crate) const GS_BASE: usize = std::mem::offset_of!(Context, gs_base);

/// The code and stack segments of a 64-bit program.
const SEGMENTS: [u16; 4] = [0x33, 0, 0, 0x2b];

/// `struct ucontext`.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Context {
    flags: u64,
    link: u64,
    stack: [u64; 3],
    general: [u64; 18],
    segments: [u16; 4],
    error_code: u64,
    exception: u64,
    old_mask: u64,
    last_fault: u64,
    fpu: u64,
    fs_base: u64,
    gs_base: u64,
    reserved: [u64; 6],
    blocked: u64,
}

/// The start of `siginfo_t`, which follows the context.
#[derive(FromBytes)]
#[repr(C)]
struct Information {
    signal: i32,
    _errno: i32,
    code: i32,
    _padding: i32,
    address: u64,
    _number: i32,
    arch: u32,
}

/// Why a thread stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// A system call, whose number is in rax.
    Call,
    /// A system call of the 32-bit interface.
    Call32,
    Fault(Fault),
    /// It was asked to. This may also come late, after it has stopped for another reason and resumed.
    Kicked,
}

/// A processor exception, as Linux reported it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fault {
    pub signal: i32,
    pub code: i32,
    pub address: u64,
    pub exception: u64,
    pub error_code: u64,
}

impl Fault {
    pub fn is_page_fault(&self) -> bool {
        self.exception == 14
    }

    /// The hardware found that a page has lost its contents. A program can forge that, so the host must agree.
    pub fn is_memory_error(&self) -> bool {
        self.signal == libc::SIGBUS
            && [libc::BUS_MCEERR_AR, libc::BUS_MCEERR_AO].contains(&self.code)
            && may_have_lost_pages()
    }

    /// What a privileged instruction raises, and so a trapped `cpuid` or `rdtsc`.
    pub fn is_general_protection(&self) -> bool {
        self.exception == 13
    }

    pub fn is_write(&self) -> bool {
        self.error_code & 2 != 0
    }

    pub fn is_instruction_fetch(&self) -> bool {
        self.error_code & 16 != 0
    }
}

/// Linux counts a corrupted page before it sends the signal.
fn may_have_lost_pages() -> bool {
    let Ok(figures) = std::fs::read_to_string("/proc/meminfo") else { return true };
    let corrupted = figures.lines().find_map(|line| line.strip_prefix("HardwareCorrupted:"));
    corrupted.is_some_and(|amount| amount.trim() != "0 kB")
}

/// One carrier's signal stack.
#[derive(Clone, Copy)]
pub(crate) struct Stack {
    /// In the host process.
    address: u64,
    /// In the supervisor's mapping of all stacks.
    offset: usize,
}

impl Stack {
    pub fn new(stacks_of_process: usize, carrier: usize) -> Self {
        let within = carrier * STACK_SIZE;
        Self { address: STACKS + within as u64, offset: stacks_of_process + within }
    }

    fn locate(self, address: u64, length: usize) -> Option<usize> {
        let within = usize::try_from(address.checked_sub(self.address)?).ok()?;
        (within.is_multiple_of(8) && within <= STACK_SIZE - length).then_some(self.offset + within)
    }

    /// Writes a frame whose return gives a new thread this stack, and stops it. Gives its address.
    pub fn prepare(self, memory: &SharedMemory) -> u64 {
        let mut context = Context::new_zeroed();
        context.stack = [self.address, 0, STACK_SIZE as u64];
        context.general = general_registers(&Registers { rip: LABELS.first_stop, ..Registers::default() });
        context.segments = SEGMENTS;
        context.blocked = !CAUGHT.iter().map(|signal| 1 << (signal - 1)).sum::<u64>();
        // In the page that the real frames will use.
        let within = STACK_SIZE - 1024;
        memory.write(self.offset + within, &context);
        self.address + within as u64
    }

    /// Gives nothing if what the carrier claims to be its frame is not on this stack.
    pub fn frame_at(self, memory: &SharedMemory, address: u64) -> Option<Frame> {
        let context = self.locate(address, size_of::<Context>() + size_of::<Information>())?;
        let fpu = memory.read(context + std::mem::offset_of!(Context, fpu));
        Some(Frame { context, fpu: self.locate(fpu, fpu::extent_on_host())? })
    }
}

/// Checked offsets in the supervisor's mapping of all stacks.
#[derive(Clone, Copy)]
pub(crate) struct Frame {
    context: usize,
    fpu: usize,
}

impl Frame {
    /// Says why the carrier stopped, once: if the host restarts its wait, its call must not be made twice.
    pub fn take_stop(self, memory: &SharedMemory) -> Stop {
        let information_at = self.context + size_of::<Context>();
        let Information { signal, code, address, arch, .. } = memory.read(information_at);
        memory.write(information_at, &0i32);
        let sent_by_a_process = code <= 0;
        match signal {
            _ if signal == KICK || sent_by_a_process || !CAUGHT.contains(&signal) => Stop::Kicked,
            libc::SIGSYS if arch == ARCH_X86_64 => Stop::Call,
            libc::SIGSYS => Stop::Call32,
            _ => {
                let Context { exception, error_code, .. } = memory.read(self.context);
                Stop::Fault(Fault { signal, code, address, exception, error_code })
            }
        }
    }

    pub fn registers(self, memory: &SharedMemory) -> Registers {
        let Context { general, fs_base, gs_base, .. } = memory.read(self.context);
        let [r8, r9, r10, r11, r12, r13, r14, r15, rdi, rsi, rbp, rbx, rdx, rax, rcx, rsp, rip, rflags] =
            general;
        #[rustfmt::skip]
        let registers = Registers {
            r8, r9, r10, r11, r12, r13, r14, r15, rdi, rsi, rbp, rbx, rdx, rax, rcx, rsp, rip, rflags,
            fs_base, gs_base,
        };
        registers
    }

    pub fn set_registers(self, memory: &SharedMemory, registers: &Registers) {
        memory.write(self.context + std::mem::offset_of!(Context, general), &general_registers(registers));
        memory.write(self.context + std::mem::offset_of!(Context, segments), &SEGMENTS);
        memory.write(self.context + FS_BASE, &[registers.fs_base, registers.gs_base]);
    }

    pub fn fpu(self, memory: &SharedMemory) -> Fpu {
        Fpu::read(memory, self.fpu)
    }

    pub fn set_fpu(self, memory: &SharedMemory, fpu: &Fpu) {
        fpu.write(memory, self.fpu);
    }
}

#[rustfmt::skip]
fn general_registers(from: &Registers) -> [u64; 18] {
    [
        from.r8, from.r9, from.r10, from.r11, from.r12, from.r13, from.r14, from.r15, from.rdi, from.rsi,
        from.rbp, from.rbx, from.rdx, from.rax, from.rcx, from.rsp, from.rip, from.rflags,
    ]
}
