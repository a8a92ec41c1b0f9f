//! The ways into the kernel: a signal, a patched call site, a 32-bit thread's far jump, and a carrier's start.
//!
//! On entry the stack, the fs base and the vector registers are the program's. They are saved in the
//! [`Carrier`] before the lock is taken, so that the lock's holder can wait for a thread to stop.

use std::arch::asm;
use std::mem::offset_of;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicUsize};

use abi::{Registers, Signal};
use platform::layout::{ABOVE_STACK, EXECUTABLE, STACK_SLOT, THREAD_POINTER};
use platform::{Context, Information, Stop, XsaveLayout, executable_base, is_in_stub};

use crate::carrier::{ABOVE_GS_BASE, Carrier, ReturnFrame};
use crate::imports::{understudy_guarded_copy, understudy_guarded_end};
use crate::protocol::Message;
use crate::traps::{CPUID, answer_cpuid};
use crate::{i386, link, world};

/// Interrupts on, and the bit that is always set.
pub(crate) const PLAIN_FLAGS: u64 = 0x202;
/// Single steps, copying downwards, nested task and alignment checks.
const UNUSUAL_FLAGS: u64 = 0x4_4500;
/// The ID flag. The host's `sigreturn` leaves it as the handler has it, so the handler must not clear it.
const UNRESTORED_FLAGS: u64 = 0x20_0000;

static XSAVE_MASK: AtomicU32 = AtomicU32::new(0);
static XSAVE_EXTENT: AtomicUsize = AtomicUsize::new(0);

std::arch::global_asm!(
    include_str!("entry.s"),
    REGISTERS = const offset_of!(Carrier, registers),
    OWN_ADDRESS = const ABOVE_GS_BASE + offset_of!(Carrier, own_address),
    STACK_TOP = const offset_of!(Carrier, stack_top),
    FLOATS = const offset_of!(Carrier, floats),
    ATTENTION = const offset_of!(Carrier, attention),
    IS_KICKED = const offset_of!(Carrier, shared.is_kicked),
    GS_BASE_ON_HOST = const offset_of!(Carrier, gs_base_on_host),
    FAR_POINTER = const offset_of!(Carrier, far_pointer),
    END_OF_RETURN_FRAME = const offset_of!(Carrier, return_frame) + size_of::<ReturnFrame>(),
    CODE_SEGMENT_OF_I386 = const abi::i386::CODE_SEGMENT,
    OFFSET_OF_SS = const abi::i386::Segments::OFFSET_OF_SS,
    OFFSET_OF_CS = const abi::i386::Segments::OFFSET_OF_CS,
    ABOVE_STACK = const ABOVE_STACK,
    STACK_SLOT = const STACK_SLOT,
    PLACE_OF_KEY_RIGHTS = const platform::layout::PLACE_OF_KEY_RIGHTS,
    KERNEL_KEY_RIGHTS = const platform::KERNEL_KEY_RIGHTS,
    PLAIN_FLAGS = const PLAIN_FLAGS,
    UNRESTORED_FLAGS = const UNRESTORED_FLAGS,
    UNUSUAL_FLAGS = const UNUSUAL_FLAGS,
    CODE_SEGMENT = const platform::CODE_SEGMENT,
    STACK_SEGMENT = const platform::STACK_SEGMENT,
    XSAVE_MASK = sym XSAVE_MASK,
    carrier_starts = sym carrier_starts,
    on_signal = sym on_signal,
    enter = sym enter,
    enter_by_call = sym enter_by_call,
    enter_by_far_jump = sym enter_by_far_jump,
    enter_by_kick = sym enter_by_kick,
);

unsafe extern "C" {
    pub(crate) fn understudy_carrier_starts();
    pub(crate) fn understudy_signal_handler();
    fn understudy_call_entry();
    fn understudy_leave();
    fn understudy_turn_back();
}

pub(crate) fn use_layout(layout: XsaveLayout) {
    XSAVE_MASK.store(layout.mask() as u32, Relaxed);
    XSAVE_EXTENT.store(layout.extent(), Relaxed);
}

pub(crate) fn is_in_kernel(address: u64) -> bool {
    EXECUTABLE.contains(&address.wrapping_sub(executable_base()))
}

fn address_of(label: unsafe extern "C" fn()) -> u64 {
    label as usize as u64
}

extern "C" fn carrier_starts(carrier: &'static Carrier, stack_top: u64) {
    carrier.set_stop(Stop::Kicked);
    carrier.call_entry.set(address_of(understudy_call_entry));
    carrier.own_address.set(carrier.address());
    carrier.stack_top.set(stack_top);
    carrier.attention.set(&link::status().to_kernel.attention);
    carrier.sleep(false);
    enter(carrier);
}

/// Says whether the program has stopped, and its registers are saved. If not, the handler returns.
extern "C" fn on_signal(carrier: &Carrier, information: &Information, context: &mut Context) -> bool {
    let (mut stop, mut registers) = (context.stop(information), context.registers());
    if stop == Stop::Tick {
        // Threads that fault side by side would otherwise queue for the lock, only to find that they may go on.
        let more = link::status().to_kernel.ticks_in_a_signal.load(Relaxed).max(1);
        let ticks = link::status().from_kernel.ticks.fetch_add(more, Relaxed);
        if ticks.wrapping_add(more) <= link::status().to_kernel.tick_limit.load(Relaxed) {
            return false;
        }
        stop = Stop::Kicked;
    }
    let is_on_its_way = is_in_kernel(registers.rip) || is_in_stub(registers.rip) && stop == Stop::Kicked;
    if is_on_its_way && context.is_in_64_bit_code() || !carrier.is_in(platform::Carrier::IN_PROGRAM) {
        redirect_kernel(carrier, stop, &mut registers);
        context.set_registers(&registers);
        return false;
    }
    // SAFETY: the platform has checked that these instructions exist.
    unsafe { asm!("rdfsbase {}", "rdgsbase {}", out(reg) registers.fs_base, out(reg) registers.gs_base) };
    if carrier.registers.get().is_i386() {
        stop = i386::note_signal(&mut registers, stop, context.is_in_64_bit_code());
    } else if registers.gs_base == carrier.gs_base() {
        registers.gs_base = 0;
    }
    carrier.registers.set(registers);
    carrier.set_stop(stop);
    carrier.was_trapped.set(stop == Stop::Call);
    // SAFETY: the host has put an XSAVE area in the frame. The thread's own stays while it is in the program.
    unsafe {
        let floats = &mut *carrier.floats.get();
        (context.fpu as *const u8).copy_to_nonoverlapping(floats.0.as_mut_ptr(), XSAVE_EXTENT.load(Relaxed));
        floats.limit_to(XSAVE_MASK.load(Relaxed).into());
    }
    true
}

/// Deals with a signal that has interrupted the kernel itself.
fn redirect_kernel(carrier: &Carrier, stop: Stop, registers: &mut Registers) {
    let leaving = address_of(understudy_leave)..address_of(understudy_turn_back);
    let guarded = understudy_guarded_copy as *const () as u64..address_of(understudy_guarded_end);
    match stop {
        Stop::Kicked if leaving.contains(&registers.rip) => {
            (registers.rip, registers.rbx, registers.rflags) = (leaving.end, carrier.address(), PLAIN_FLAGS);
        }
        // Whoever kicked has left word, which is looked at on the way out. A tick's handler looks at none, so the
        // supervisor kicks again until the carrier has come.
        Stop::Kicked => {}
        Stop::Fault(fault) if fault.is_memory_error() => link::fail(&Message::MemoryError(fault.address)),
        // Some hosts send a tick before the signal of the fault that it counts. The instruction will fault again.
        Stop::Fault(fault)
            if fault.is_page_fault() && registers.rip == address_of(understudy_signal_handler) => {}
        // The program was taking single steps.
        Stop::Fault(fault) if fault.signal == Signal::SIGTRAP.number() && fault.exception == 1 => {}
        Stop::Fault(fault) if guarded.contains(&registers.rip) && fault.address < abi::USER_TOP.0 => {
            (registers.rip, registers.rax) = (guarded.end, fault.address + 1);
        }
        // Libraries ask what the processor can do. They get the program's answer.
        Stop::Fault(fault) if fault.is_general_protection() && is_cpuid(registers.rip) => {
            answer_cpuid(registers)
        }
        _ => report(stop, registers.rip),
    }
}

fn is_cpuid(rip: u64) -> bool {
    // SAFETY: an instruction of the kernel's code is there, and that is readable.
    is_in_kernel(rip) && unsafe { *(rip as *const [u8; 2]) } == CPUID
}

fn report(stop: Stop, rip: u64) -> ! {
    use std::io::Write;
    let mut text = [b' '; 256];
    let _ =
        write!(&mut text[..], "{stop:x?} at {:#x} of the executable", rip.wrapping_sub(executable_base()));
    link::fail(&Message::Failed(str::from_utf8(&text).unwrap_or_default().trim_end()))
}

extern "C" fn enter_by_call(carrier: &'static Carrier) {
    carrier.set_stop(Stop::Call);
    enter(carrier);
}

extern "C" fn enter_by_far_jump(carrier: &'static Carrier) {
    carrier.registers.update(|mut registers| {
        i386::note_arrival(&mut registers);
        registers
    });
    enter_by_call(carrier);
}

extern "C" fn enter_by_kick(carrier: &'static Carrier) {
    carrier.set_stop(Stop::Kicked);
    enter(carrier);
}

/// Returns when the carrier has a thread to run.
extern "C" fn enter(carrier: &'static Carrier) {
    carrier.arrive();
    // SAFETY: the program's base has been saved, and the platform has set up thread-local variables there.
    unsafe { asm!("wrfsbase {}", in(reg) executable_base() + THREAD_POINTER) };
    world::serve(carrier);
}
