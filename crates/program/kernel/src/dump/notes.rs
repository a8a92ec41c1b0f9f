//! What a core file says besides memory: each thread's registers, the signal, and the files that were mapped.

use abi::{Dialect, GuestAddr, OwnerId, PAGE_SIZE, Registers, SigInfo, i386};
use object::elf;
use zerocopy::IntoBytes;

use super::CoreSource;
use crate::signal::WholeInfo;
use crate::{Kernel, Tid};

/// The part of an XSAVE area that has the x87's and SSE's registers.
const FLOATS_SIZE: usize = 512;

pub(super) fn all(kernel: &Kernel, threads: &[Tid], signal: SigInfo, source: &mut dyn CoreSource) -> Vec<u8> {
    let first = &kernel.tasks.threads[threads[0]];
    let (space, process) = (&kernel.memory.spaces[first.space], &kernel.tasks.processes[first.pid]);
    let dialect = space.dialect();
    let family = |own: i32| [own, process.parent.0, process.group.0, process.session.0];
    let name_of = |file| kernel.files.open[file].body.name(kernel, &kernel.files.open[file]);
    let padded =
        |text: &[u8], size| Vec::from_iter(text.iter().copied().take(size - 1).chain([0; 80]).take(size));
    let mut notes = Vec::new();
    let mut add = |owner: &[u8], kind: u32, parts: &[&[u8]]| {
        let contents = parts.concat();
        notes.extend([owner.len() as u32, contents.len() as u32, kind].as_bytes());
        for part in [owner, &contents] {
            notes.extend(part);
            notes.resize(notes.len().next_multiple_of(4), 0);
        }
    };

    let owner = [first.credentials.user.real, first.credentials.group.real].map(|number| OwnerId { number });
    let owner = (if dialect.is_i386() { dialect | Dialect::SHORT_IDS } else { dialect }).encode(owner);
    let names =
        [padded(&first.name, 16), padded(&space.executable.map(name_of).unwrap_or_default(), 80)].concat();
    add(
        b"CORE\0",
        elf::NT_PRPSINFO,
        &[&space.words(&[0; 2]), &owner, family(first.pid.0).as_bytes(), &names],
    );
    add(b"CORE\0", elf::NT_AUXV, &[&space.words(space.auxiliary_vector.as_flattened())]);

    let (mut places, mut paths) = (Vec::new(), Vec::new());
    for area in kernel.memory.areas_from(first.space, GuestAddr(0)) {
        if let Some(view) = area.view.filter(|_| kernel.stored_bytes(area).is_some()) {
            places.push([area.start.0, area.end.0, view.offset / PAGE_SIZE]);
            paths.extend(name_of(view.file).into_iter().chain([0]));
        }
    }
    let sizes = space.words(&[places.len() as u64, PAGE_SIZE]);
    add(b"CORE\0", elf::NT_FILE, &[&sizes, &space.words(places.as_flattened()), &paths]);

    for &tid in threads {
        let (cause, masks) = ([signal.number, 0, 0, signal.number], [0, kernel.tasks.threads[tid].mask.bits]);
        // Four times come before the registers, and after them that the floating-point ones follow.
        let state = space.words(&[&[0; 8][..], &in_order_of_ptrace(kernel.registers(tid)), &[1]].concat());
        add(
            b"CORE\0",
            elf::NT_PRSTATUS,
            &[cause.as_bytes(), &space.words(&masks), family(tid.0).as_bytes(), &state],
        );
        if tid == threads[0] {
            add(b"CORE\0", elf::NT_SIGINFO, &[&dialect.encode(WholeInfo::from(signal))]);
        }
        let mut floats = source.floats_of(tid);
        floats.resize(FLOATS_SIZE, 0);
        if dialect.is_i386() {
            add(b"LINUX\0", elf::NT_PRXFPREG, &[&floats]);
            add(b"LINUX\0", elf::NT_386_TLS, &[kernel.tasks.segments.all_of_thread(tid).as_bytes()]);
        } else {
            add(b"CORE\0", elf::NT_FPREGSET, &[&floats]);
        }
    }
    notes
}

/// `struct user_regs_struct`.
fn in_order_of_ptrace(registers: &Registers) -> Vec<u64> {
    const NO_CALL: u64 = u64::MAX;
    const WIDE_CODE: u64 = 0x33;
    let &Registers { rdi, rsi, rbp, rbx, rdx, rax, rcx, rsp, rip, rflags, .. } = registers;
    let &Registers { r8, r9, r10, r11, r12, r13, r14, r15, fs_base, gs_base, segments, .. } = registers;
    let [ds, es, fs, gs, ss] = segments.selectors().map(u64::from);
    let [code, data] = [i386::CODE_SEGMENT, i386::DATA_SEGMENT].map(u64::from);
    if registers.is_i386() {
        return vec![rbx, rcx, rdx, rsi, rdi, rbp, rax, ds, es, fs, gs, NO_CALL, rip, code, rflags, rsp, ss];
    }
    let general = [r15, r14, r13, r12, rbp, rbx, r11, r10, r9, r8, rax, rcx, rdx, rsi, rdi];
    [&general[..], &[NO_CALL, rip, WIDE_CODE, rflags, rsp, data, fs_base, gs_base], &[0; 4]].concat()
}
