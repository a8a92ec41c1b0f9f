//! Every system call that a replica process, or its sandbox, may make of the host.
//!
//! A sandbox adds a much shorter list of its own. Nothing here makes a link, a device or a mount, changes an
//! owner, or opens a local socket by name. Calls that name a process reach only the jail's PID namespace.

use syscalls::Sysno::{self, *};

pub(crate) enum Rule {
    Allow,
    /// If the argument at this position, as 32 bits, is one of these.
    AllowOnly(u32, &'static [i32]),
    /// If the argument at this position has none of these bits.
    AllowWithout(u32, i32),
    /// Unless the two arguments from this position on, as 32 bits each, are these.
    AllowUnless(u32, [i32; 2]),
    /// It fails as on an old kernel, and the library does without.
    Absent,
    /// [`Allow`](Rule::Allow) in a jail that [is to have it](crate::Jail::allows_modify_ldt), and else [`Absent`](Rule::Absent).
    OnRequest,
}

const NAMESPACES: i32 = libc::CLONE_NEWNS
    | libc::CLONE_NEWCGROUP
    | libc::CLONE_NEWUTS
    | libc::CLONE_NEWIPC
    | libc::CLONE_NEWUSER
    | libc::CLONE_NEWPID
    | libc::CLONE_NEWNET;

/// The only 32-bit call, `set_thread_area`, which gives the calling thread a segment. Linux takes nothing but plain
/// 32-bit data there.
pub(crate) const CALL_OF_I386: u32 = 243;

#[rustfmt::skip]
pub(crate) const CALLS: &[(Rule, &[Sysno])] = &[
    // Waiting, and descriptors. The filter tries these first.
    (Rule::Allow, &[gettid, futex, ioctl, rt_sigreturn, clock_gettime, sched_yield, read, write, readv, writev, close,
        poll, ppoll, epoll_wait, epoll_pwait, epoll_pwait2, epoll_ctl, epoll_create1, eventfd2, timerfd_create,
        timerfd_settime, clock_nanosleep, restart_syscall, fcntl, dup, dup2, pipe2, close_range, getrandom]),
    // Memory, its own and its sandbox's.
    (Rule::Allow, &[mmap, munmap, mprotect, mremap, madvise, brk, memfd_create, userfaultfd, process_vm_readv,
        process_vm_writev, perf_event_open, pkey_alloc, pkey_free, pkey_mprotect]),
    // Files.
    (Rule::Allow, &[openat, openat2, open, pread64, pwrite64, preadv, pwritev, lseek, fsync, fdatasync, fallocate,
        ftruncate, fadvise64, flock, statx, fstat, fstatfs, newfstatat, getdents64, readlink, readlinkat, mkdir, rmdir, unlink,
        unlinkat, rename, renameat, renameat2, getcwd, copy_file_range]),
    // Peers and gateways.
    (Rule::AllowOnly(0, &[libc::AF_INET, libc::AF_INET6]), &[socket]),
    // A datagram socket could send to any name.
    (Rule::AllowOnly(1, &[libc::SOCK_SEQPACKET | libc::SOCK_CLOEXEC]), &[socketpair]),
    (Rule::Allow, &[connect, shutdown, sendto, sendmsg, sendmmsg, recvfrom, recvmsg, recvmmsg, getsockopt,
        getsockname, getpeername]),
    // Whoever closes such a socket last waits, and that could be the daemon.
    (Rule::AllowUnless(1, [libc::SOL_SOCKET, libc::SO_LINGER]), &[setsockopt]),
    // Threads, and the sandbox's processes.
    (Rule::AllowWithout(0, NAMESPACES), &[clone]),
    (Rule::Absent, &[clone3, splice, sendfile]),
    (Rule::Allow, &[execve, execveat, exit, exit_group, wait4, waitid, kill, tgkill, pidfd_open, pidfd_getfd,
        pidfd_send_signal, rt_sigaction, rt_sigprocmask, sigaltstack, set_robust_list, rseq, getpid,
        geteuid, uname, prlimit64, sched_getaffinity, sched_setaffinity, setpriority]),
    // Without a capability, it only reads.
    (Rule::Allow, &[adjtimex]),
    // It also takes code and 16-bit stacks, which a filter can't tell from the plain data that a sandbox needs.
    (Rule::OnRequest, &[modify_ldt]),
    // A sandbox confines itself further.
    (Rule::AllowOnly(0, &[libc::CLONE_NEWUSER]), &[unshare]),
    (Rule::Allow, &[chdir, fchdir, chroot, capset, setpgid, setrlimit, prctl, arch_prctl, seccomp]),
];
