//! The seccomp filter of every host process.
//!
//! A call is trapped, and so goes to our kernel, unless it comes from one of nine instructions. Three
//! of those only ask the supervisor. The other six may each make one call that reaches nothing
//! outside the sandbox, so it does no harm that the program can jump to them.

use libc::{SECCOMP_RET_ALLOW, SECCOMP_RET_TRAP, SECCOMP_RET_USER_NOTIF};
use zerocopy::{Immutable, IntoBytes};

use crate::layout::STUB;
use crate::stub::{LABELS, SET_THREAD_AREA};

pub(crate) const ARCH_X86_64: u32 = 0xc000_003e;
const ARCH_I386: u32 = 0x4000_0003;

// Offsets in `struct seccomp_data`.
const NUMBER: u32 = 0;
const ARCH: u32 = 4;
const ADDRESS_LOW: u32 = 8;
const ADDRESS_HIGH: u32 = 12;
const FIRST_ARGUMENT: u32 = 16;
const FIRST_ARGUMENT_HIGH: u32 = 20;
const SECOND_ARGUMENT: u32 = 24;

#[derive(IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct Instruction {
    code: u16,
    skip_if_equal: u8,
    skip_otherwise: u8,
    operand: u32,
}

pub(crate) fn program(base: u64) -> Vec<Instruction> {
    let from = |address: u64| (ADDRESS_LOW, address as u32);
    let call = |number: i64| (NUMBER, number as u32);
    let monotonic = (FIRST_ARGUMENT, libc::CLOCK_MONOTONIC as u32);
    let own_cpu_time = (FIRST_ARGUMENT, libc::CLOCK_THREAD_CPUTIME_ID as u32);
    // Only on the kernel's own words: base files are mapped by other services too.
    let futex = |operation: i32| {
        let ours = (FIRST_ARGUMENT_HIGH, (base >> 32) as u32);
        [from(LABELS.futex_called), call(libc::SYS_futex), ours, (SECOND_ARGUMENT, operation as u32)]
    };
    let rules: [(&[(u32, u32)], u32); 9] = [
        (&[from(LABELS.clock_read), call(libc::SYS_clock_gettime), monotonic], SECCOMP_RET_ALLOW),
        (&futex(libc::FUTEX_WAIT), SECCOMP_RET_ALLOW),
        (&futex(libc::FUTEX_WAKE), SECCOMP_RET_ALLOW),
        (&[from(LABELS.returned), call(libc::SYS_rt_sigreturn)], SECCOMP_RET_ALLOW),
        (&[from(LABELS.asked)], SECCOMP_RET_USER_NOTIF),
        (&[from(LABELS.control_waits)], SECCOMP_RET_USER_NOTIF),
        (&[from(LABELS.control_calls)], SECCOMP_RET_USER_NOTIF),
        (&[from(LABELS.cpu_time_read), call(libc::SYS_clock_gettime), own_cpu_time], SECCOMP_RET_ALLOW),
        (&[from(LABELS.exited), call(libc::SYS_exit_group)], SECCOMP_RET_ALLOW),
    ];

    // The filter can't see the descriptor. Linux takes none but for plain 32-bit data, and only for the calling thread.
    let set_segment = [(ARCH, ARCH_I386), from(LABELS.segment_set), call(SET_THREAD_AREA)];

    let require = |field, value| [load(field), compare(value, 1, 0), decide(SECCOMP_RET_TRAP)];
    let mut program = Vec::from(require(ADDRESS_HIGH, (STUB >> 32) as u32));
    add_rule(&mut program, &set_segment, SECCOMP_RET_ALLOW);
    program.extend(require(ARCH, ARCH_X86_64));
    for (conditions, verdict) in rules {
        add_rule(&mut program, conditions, verdict);
    }
    program.push(decide(SECCOMP_RET_TRAP));
    program
}

fn add_rule(program: &mut Vec<Instruction>, conditions: &[(u32, u32)], verdict: u32) {
    for (index, &(field, value)) in conditions.iter().enumerate() {
        let rest_of_rule = 2 * (conditions.len() - index) - 1;
        program.extend([load(field), compare(value, 0, rest_of_rule as u8)]);
    }
    program.push(decide(verdict));
}

fn load(field: u32) -> Instruction {
    let code = (libc::BPF_LD | libc::BPF_W | libc::BPF_ABS) as u16;
    Instruction { code, skip_if_equal: 0, skip_otherwise: 0, operand: field }
}

fn compare(value: u32, skip_if_equal: u8, skip_otherwise: u8) -> Instruction {
    let code = (libc::BPF_JMP | libc::BPF_JEQ | libc::BPF_K) as u16;
    Instruction { code, skip_if_equal, skip_otherwise, operand: value }
}

fn decide(verdict: u32) -> Instruction {
    let code = (libc::BPF_RET | libc::BPF_K) as u16;
    Instruction { code, skip_if_equal: 0, skip_otherwise: 0, operand: verdict }
}
