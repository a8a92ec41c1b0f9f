//! The frame that the host builds for a signal: why a carrier stopped, and its registers.

use abi::Registers;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use crate::filter::ARCH_X86_64;

/// Stops a thread that makes no system calls.
pub(crate) const KICK: i32 = libc::SIGUSR1;
pub(crate) const CAUGHT: [i32; 7] =
    [libc::SIGSYS, libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE, libc::SIGTRAP, KICK];

/// The segments of a 64-bit program.
pub const CODE_SEGMENT: u16 = 0x33;
pub const STACK_SEGMENT: u16 = 0x2b;

/// `struct ucontext`.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Context {
    flags: u64,
    link: u64,
    stack: [u64; 3],
    /// The fields of [`Registers`] up to `rflags`.
    general: [u64; 18],
    segments: [u16; 4],
    error_code: u64,
    exception: u64,
    old_mask: u64,
    last_fault: u64,
    /// The address of the XSAVE area.
    pub fpu: u64,
    reserved: [u64; 8],
    blocked: u64,
}

/// The start of `siginfo_t`.
#[repr(C)]
pub struct Information {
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
    /// A call to this address in the vsyscall page. The host has already returned from it.
    Vsyscall(u64),
    Fault(Fault),
    /// It was asked to. This may also come late, after it has stopped for another reason and resumed.
    Kicked,
    /// It has had another [tick or several](crate::ticks) of page faults that the host resolved by itself.
    Tick,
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
    /// What a privileged instruction raises, and so a trapped `cpuid` or `rdtsc`.
    pub const GENERAL_PROTECTION: Fault =
        Fault { signal: libc::SIGSEGV, code: libc::SI_KERNEL, address: 0, exception: 13, error_code: 0 };

    pub const INVALID_INSTRUCTION: Fault =
        Fault { signal: libc::SIGILL, code: libc::SI_KERNEL, address: 0, exception: 6, error_code: 0 };

    /// What a store raises where nothing is mapped.
    pub fn of_write_at(address: u64) -> Self {
        Fault { signal: libc::SIGSEGV, code: 1, address, exception: 14, error_code: 6 }
    }

    pub fn is_page_fault(&self) -> bool {
        self.exception == 14
    }

    /// The hardware found that a page has lost its contents.
    pub fn is_memory_error(&self) -> bool {
        self.signal == libc::SIGBUS && [libc::BUS_MCEERR_AR, libc::BUS_MCEERR_AO].contains(&self.code)
    }

    pub fn is_general_protection(&self) -> bool {
        self.exception == Self::GENERAL_PROTECTION.exception
    }

    pub fn is_write(&self) -> bool {
        self.error_code & 2 != 0
    }
}

/// Whether a memory error can be believed: Linux counts a corrupted page before it sends the signal.
pub fn may_have_lost_pages() -> bool {
    let Ok(figures) = std::fs::read_to_string("/proc/meminfo") else { return true };
    let corrupted = figures.lines().find_map(|line| line.strip_prefix("HardwareCorrupted:"));
    corrupted.is_some_and(|amount| amount.trim() != "0 kB")
}

impl Context {
    /// One whose return gives a new thread its signal stack, and lets our signals through.
    pub(crate) fn for_new_thread(stack: std::ops::Range<u64>, registers: &Registers) -> Self {
        let mut context = Self::new_zeroed();
        context.stack = [stack.start, 0, stack.end - stack.start];
        context.set_registers(registers);
        context.segments = [CODE_SEGMENT, 0, 0, STACK_SEGMENT];
        context.blocked = !CAUGHT.iter().map(|signal| 1 << (signal - 1)).sum::<u64>();
        context
    }

    pub fn stop(&self, information: &Information) -> Stop {
        let Information { signal, code, address, arch, .. } = *information;
        let sent_by_a_process = code <= 0;
        match signal {
            _ if signal == KICK || sent_by_a_process => Stop::Kicked,
            libc::SIGTRAP if code == libc::TRAP_PERF => Stop::Tick,
            libc::SIGSYS if arch != ARCH_X86_64 => Stop::Call32,
            libc::SIGSYS if (address as i64) < 0 => Stop::Vsyscall(address),
            libc::SIGSYS => Stop::Call,
            _ => {
                let Self { exception, error_code, .. } = *self;
                Stop::Fault(Fault { signal, code, address, exception, error_code })
            }
        }
    }

    pub fn is_in_64_bit_code(&self) -> bool {
        self.segments[0] != abi::i386::CODE_SEGMENT
    }

    /// The frame has no fs and gs bases: they are given as zero.
    pub fn registers(&self) -> Registers {
        let mut registers = Registers::default();
        registers.as_mut_bytes()[..size_of_val(&self.general)].copy_from_slice(self.general.as_bytes());
        registers
    }

    pub fn set_registers(&mut self, registers: &Registers) {
        let general = self.general.as_mut_bytes();
        general.copy_from_slice(&registers.as_bytes()[..general.len()]);
    }
}
