//! Running a 32-bit thread on a 64-bit carrier.
//!
//! The thread runs in the host's 32-bit code segment. It comes back by a far jump to two 64-bit instructions, in its vDSO or a
//! trampoline, which find the kernel in r14 and the carrier in r15. Both segment bases are so left to the program.

use std::arch::asm;

use abi::Registers;
use abi::i386::{CALL_BY_TRAP, CODE_SEGMENT, DATA_SEGMENT, GATE};
use platform::{Fault, Stop};

use crate::carrier::Carrier;

/// Gives the carrier's own host thread the segments with which this thread is to run. Their bases follow as it leaves.
pub(crate) fn prepare(carrier: &Carrier, registers: &mut Registers) {
    registers.keep_32_bits();
    carrier.far_pointer.set(registers.rip | u64::from(CODE_SEGMENT) << 32);
    carrier.gs_base_on_host.set(registers.gs_base);
    Carrier::set_ds_and_es((DATA_SEGMENT, DATA_SEGMENT));
    let wanted = registers.segments.on_host();
    if fs_and_gs() != wanted {
        // SAFETY: every process may load these selectors. That clears the fs base, which is the kernel's, and is put back.
        unsafe {
            asm!("rdfsbase {base}", "mov fs, {fs:x}", "wrfsbase {base}", "mov gs, {gs:x}",
                base = out(reg) _, fs = in(reg) wanted[0], gs = in(reg) wanted[1], options(nostack));
        }
    }
}

fn fs_and_gs() -> [u16; 2] {
    let (fs, gs);
    // SAFETY: any code may read them.
    unsafe { asm!("mov {:x}, fs", "mov {:x}, gs", out(reg) fs, out(reg) gs, options(nomem, nostack)) };
    [fs, gs]
}

/// For a thread that has just stopped. It keeps the bases that it left with: if its selectors have changed, the kernel finds new ones.
pub(crate) fn note_arrival(registers: &mut Registers) {
    registers.keep_32_bits();
    registers.segments = registers.segments.with_on_host(fs_and_gs());
}

/// Makes what a signal's frame and the processor show into the thread's registers, and gives the reason for its stop.
pub(crate) fn note_signal(
    departed: &Registers,
    registers: &mut Registers,
    stop: Stop,
    was_in_64_bits: bool,
) -> Stop {
    let is_in_gate = was_in_64_bits && GATE.contains(&registers.rip);
    let bases_on_host = (registers.fs_base, registers.gs_base);
    let &Registers { fs_base, gs_base, segments, .. } = departed;
    *registers = Registers { fs_base, gs_base, segments, ..*registers };
    note_arrival(registers);
    let has_loaded_segment = registers.segments != segments || bases_on_host != (fs_base, gs_base);
    match stop {
        // Going back to the far jump would get no further if the thread is taking single steps.
        Stop::Kicked | Stop::Fault(_) if is_in_gate => {
            registers.rip = CALL_BY_TRAP;
            stop
        }
        // No 64-bit code of its own can be saved. In a trampoline, this fault takes it back to the call site.
        _ if was_in_64_bits => Stop::Fault(Fault { address: registers.rip, ..Fault::INVALID_INSTRUCTION }),
        Stop::Call32 => Stop::Call,
        // Loading a stand-in has cleared its base. The thread gets that back, and tries again.
        Stop::Fault(fault) if fault.is_page_fault() && has_loaded_segment => Stop::Kicked,
        _ => stop,
    }
}

/// For a patched `int 0x80`. It changes nothing that the thread can see.
pub(crate) fn trampoline(address: u64, return_address: u64) -> Vec<u8> {
    const FAR_JUMP_LENGTH: u64 = 7;
    let [next, back] = [address + FAR_JUMP_LENGTH, return_address].map(|it| (it as u32).to_le_bytes());
    let instructions: [&[u8]; _] = [
        &[0xea], // a far jump, to the next instruction
        &next,
        &platform::CODE_SEGMENT.to_le_bytes(),
        &[0x41, 0xbd], // mov r13d, return_address
        &back,
        &[0x41, 0xff, 0xe6], // jmp r14
    ];
    instructions.concat()
}
