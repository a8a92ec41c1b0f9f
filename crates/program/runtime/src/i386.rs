//! Running a 32-bit thread on a 64-bit carrier.
//!
//! The thread runs in the host's 32-bit code segment. It comes back by a far jump to two 64-bit instructions, in its vDSO or a
//! trampoline, which find the kernel in r14 and the carrier in r15. Both segment bases are so left to the program.
//!
//! The carrier's host thread has the thread's segments in its own entries of the global table, and its process has the
//! local table, so the processor treats them as on Linux.

use std::arch::asm;

use abi::Registers;
use abi::i386::{
    CALL_BY_TRAP, CODE_SEGMENT, DATA_SEGMENT, DESCRIPTOR_PAGE, GATE, IS_LOCAL, SegmentDescriptor, Segments,
    THREADS_ENTRIES, ThreadsSegments,
};
use kernel::{Processor as _, SpaceId};
use platform::{Fault, LABELS, Stop};
use zerocopy::IntoBytes;

use crate::carrier::Carrier;
use crate::host::Host;

impl Host {
    /// Gives the carrier's own host thread these segments. It fails if the [`DESCRIPTOR_PAGE`] is not open.
    pub fn install_segments(&mut self, space: SpaceId, carrier: &Carrier, wanted: ThreadsSegments) -> bool {
        // SAFETY: the stub has such a function there.
        let set_segment =
            unsafe { std::mem::transmute::<u64, extern "C" fn(u64) -> i32>(LABELS.set_segment) };
        let on_host = carrier.segments_on_host.as_array_of_cells();
        for ((entry, wanted), on_host) in THREADS_ENTRIES.zip(wanted).zip(on_host) {
            if on_host.get() == wanted {
                continue;
            }
            // A register would keep the old limit, or else the host would load it anew, and so change the kernel's fs base.
            load_selectors([0; 4]);
            let is_set = self.store(space, DESCRIPTOR_PAGE, SegmentDescriptor { entry, ..wanted }.as_bytes())
                && set_segment(DESCRIPTOR_PAGE.0) == 0;
            if !is_set {
                return false;
            }
            on_host.set(wanted);
            // So that the page adds nothing to an epoch.
            self.store(space, DESCRIPTOR_PAGE, SegmentDescriptor::default().as_bytes());
        }
        true
    }
}

/// Loads a thread's selectors, once its segments are installed. The bases of fs and gs follow as it leaves, and so does ss.
pub(crate) fn prepare(
    carrier: &Carrier,
    registers: &mut Registers,
    local: impl Fn(u16) -> Option<SegmentDescriptor>,
) {
    let own = carrier.segments_on_host.get();
    let own = |selector: u16| match selector & IS_LOCAL {
        0 => own.into_iter().find(|it| it.is_plain_data() && it.entry == u32::from(selector >> 3)),
        _ => local(selector >> 3),
    };
    // The entry may have been cleared since, and a signal's frame may name anything.
    let checked = |selector: u16| match selector & !3 {
        0 | 0x20 | 0x28 | 0x30 => (selector, 0),
        _ => own(selector).map_or((0, 0), |it| (selector, it.base.into())),
    };
    let [ds, es, fs, gs, ss] = registers.segments.selectors();
    let [(ds, _), (es, _), (fs, fs_base), (gs, gs_base)] = [ds, es, fs, gs].map(checked);
    let is_stack = ss & 3 == 3 && own(ss).is_some_and(|it| it.flags & SegmentDescriptor::IS_READ_ONLY == 0);
    let segments = Segments::of([ds, es, fs, gs, if is_stack { ss } else { DATA_SEGMENT }]);
    *registers = Registers { fs_base, gs_base, segments, ..*registers };
    registers.keep_32_bits();
    carrier.far_pointer.set(registers.rip | u64::from(CODE_SEGMENT) << 32);
    carrier.gs_base_on_host.set(gs_base);
    load_selectors([ds, es, fs, gs]);
}

/// Each must be null, or name a segment that the host thread has.
fn load_selectors([ds, es, fs, gs]: [u16; 4]) {
    Carrier::set_ds_and_es((ds, es));
    let [_, _, old_fs, old_gs, _] = selectors();
    // An entry of the local table may have changed since it was loaded.
    if (old_fs, old_gs) != (fs, gs) || (fs | gs) & IS_LOCAL != 0 {
        // SAFETY: they can be loaded. That changes the fs base, which is the kernel's, and is put back.
        unsafe {
            asm!("rdfsbase {base}", "mov fs, {fs:x}", "wrfsbase {base}", "mov gs, {gs:x}",
                base = out(reg) _, fs = in(reg) fs, gs = in(reg) gs, options(nostack));
        }
    }
}

fn selectors() -> [u16; 5] {
    let (ds, es, fs, gs, ss);
    // SAFETY: any code may read them.
    unsafe {
        asm!("mov {:x}, ds", "mov {:x}, es", "mov {:x}, fs", "mov {:x}, gs", "mov {:x}, ss",
            out(reg) ds, out(reg) es, out(reg) fs, out(reg) gs, out(reg) ss, options(nomem, nostack));
    }
    [ds, es, fs, gs, ss]
}

/// For a thread that has just stopped. Its bases follow from its selectors, so they are not kept.
pub(crate) fn note_arrival(registers: &mut Registers) {
    let selectors @ [.., ss] = selectors();
    *registers = Registers { fs_base: 0, gs_base: 0, segments: Segments::of(selectors), ..*registers };
    registers.keep_32_bits();
    if ss != DATA_SEGMENT {
        // SAFETY: that is the usual stack segment. The thread's own may be taken from the host while the kernel runs.
        unsafe { asm!("mov ss, {:x}", in(reg) DATA_SEGMENT, options(nomem, nostack)) };
    }
}

/// Makes what a signal's frame and the processor show into the thread's registers, and gives the reason for its stop.
pub(crate) fn note_signal(registers: &mut Registers, stop: Stop, was_in_64_bits: bool) -> Stop {
    let is_in_gate = was_in_64_bits && GATE.contains(&registers.rip);
    note_arrival(registers);
    match stop {
        // Going back to the far jump would get no further if the thread is taking single steps.
        Stop::Kicked | Stop::Fault(_) if is_in_gate => {
            registers.rip = CALL_BY_TRAP;
            stop
        }
        // No 64-bit code of its own can be saved. In a trampoline, this fault takes it back to the call site.
        _ if was_in_64_bits => Stop::Fault(Fault { address: registers.rip, ..Fault::INVALID_INSTRUCTION }),
        Stop::Call32 => Stop::Call,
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
