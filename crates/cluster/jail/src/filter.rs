//! Turns the table of [`CALLS`] into a seccomp filter.
//!
//! Any other call raises `SIGSYS` and is not made. The filter never kills by itself, because a sandbox
//! inherits it, and the harsher of two verdicts wins: the sandbox must be able to trap whatever its program tries.

use std::io::{self, Write};

use libc::{SECCOMP_RET_ALLOW, SECCOMP_RET_ERRNO, SECCOMP_RET_TRAP, sock_filter};
use syscalls::Sysno;

use crate::calls::{CALL_OF_I386, CALLS, Rule};

const ARCH_X86_64: u32 = 0xc000_003e;
const ARCH_I386: u32 = 0x4000_0003;
// Offsets in `struct seccomp_data`.
const NUMBER: u32 = 0;
const ARCH: u32 = 4;
const ARGUMENTS: u32 = 16;
/// The offset of `si_syscall` in `siginfo_t`.
const CALL_IN_SIGNAL: usize = 24;

pub(crate) fn install(allows_modify_ldt: bool) -> io::Result<()> {
    let mut instructions = compile(allows_modify_ldt);
    let program = libc::sock_fprog { len: instructions.len() as u16, filter: instructions.as_mut_ptr() };
    rustix::thread::set_no_new_privs(true)?;
    // SAFETY: all zeros is a valid `sigaction`, the handler is fit for a signal, and `program` outlives the call.
    let failed = unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        (action.sa_sigaction, action.sa_flags) = (report_violation as *const () as usize, libc::SA_SIGINFO);
        libc::sigaction(libc::SIGSYS, &action, std::ptr::null_mut()) != 0
            || libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, 0, &program) != 0
    };
    if failed { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// Names the call in the log and ends the process, without allocating or locking.
extern "C" fn report_violation(_: libc::c_int, signal: *const libc::siginfo_t, _: *const libc::c_void) {
    // SAFETY: the host passes a whole `siginfo_t`.
    let number = unsafe { signal.byte_add(CALL_IN_SIGNAL).cast::<u32>().read() };
    let name = Sysno::new(number as usize).map_or("unknown", |call| call.name());
    let mut line = io::Cursor::new([0; 128]);
    let _ = writeln!(line, "understudy-replica: the jail forbids the system call {name} ({number})");
    // SAFETY: the line is that long, and both calls may be made in a signal handler.
    unsafe {
        libc::write(libc::STDERR_FILENO, line.get_ref().as_ptr().cast(), line.position() as usize);
        libc::_exit(128 + libc::SIGSYS)
    }
}

fn compile(allows_modify_ldt: bool) -> Vec<sock_filter> {
    let (allow, forbid) = (decide(SECCOMP_RET_ALLOW), decide(SECCOMP_RET_TRAP));
    let of_i386 = [load(NUMBER), jump(libc::BPF_JEQ, CALL_OF_I386, 0, 1), allow, forbid];
    let mut program = vec![load(ARCH), jump(libc::BPF_JEQ, ARCH_I386, 0, of_i386.len())];
    program.extend(of_i386);
    program.extend([jump(libc::BPF_JEQ, ARCH_X86_64, 1, 0), forbid, load(NUMBER)]);
    for (rule, calls) in CALLS {
        let argument = |position: u32| load(ARGUMENTS + 8 * position);
        let verdict = match *rule {
            Rule::Allow => vec![allow],
            Rule::AllowOnly(position, values) => {
                let tests = values.iter().flat_map(|&value| [jump(libc::BPF_JEQ, value as u32, 0, 1), allow]);
                [argument(position)].into_iter().chain(tests).chain([forbid]).collect()
            }
            Rule::AllowWithout(position, bits) => {
                vec![argument(position), jump(libc::BPF_JSET, bits as u32, 0, 1), forbid, allow]
            }
            Rule::AllowUnless(position, [first, second]) => {
                let unless = |value: i32, to_allow| jump(libc::BPF_JEQ, value as u32, 0, to_allow);
                vec![
                    argument(position),
                    unless(first, 3),
                    argument(position + 1),
                    unless(second, 1),
                    forbid,
                    allow,
                ]
            }
            Rule::OnRequest if allows_modify_ldt => vec![allow],
            Rule::Absent | Rule::OnRequest => vec![decide(SECCOMP_RET_ERRNO | libc::ENOSYS as u32)],
        };
        for (index, call) in calls.iter().enumerate() {
            let others = calls.len() - index - 1;
            let past_verdict = if others == 0 { verdict.len() } else { 0 };
            program.push(jump(libc::BPF_JEQ, call.id() as u32, others, past_verdict));
        }
        program.extend(verdict);
    }
    program.push(forbid);
    program
}

fn load(offset: u32) -> sock_filter {
    sock_filter { code: (libc::BPF_LD | libc::BPF_W | libc::BPF_ABS) as u16, jt: 0, jf: 0, k: offset }
}

fn jump(test: u32, value: u32, skip_if_true: usize, skip_otherwise: usize) -> sock_filter {
    let [jt, jf] = [skip_if_true, skip_otherwise].map(|skip| skip.try_into().expect("rows are short"));
    sock_filter { code: (libc::BPF_JMP | test | libc::BPF_K) as u16, jt, jf, k: value }
}

fn decide(verdict: u32) -> sock_filter {
    sock_filter { code: (libc::BPF_RET | libc::BPF_K) as u16, jt: 0, jf: 0, k: verdict }
}
