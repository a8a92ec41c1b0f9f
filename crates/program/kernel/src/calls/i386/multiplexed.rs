//! `socketcall` and `ipc`, each of which stands for a whole family of calls.

use abi::{Dialect, Errno, GuestAddr};
use syscalls::x86_64::Sysno::{self, *};
use zerocopy::IntoBytes;

use crate::call::{Call, require};

/// In a System V command, it asks for the newer structures.
pub(super) const IPC_64: u64 = 0x100;

/// Each with the number of its arguments. They count from one.
#[rustfmt::skip]
const SOCKET_CALLS: [(Sysno, usize); 20] = [
    (socket, 3), (bind, 3), (connect, 3), (listen, 2), (accept, 3), (getsockname, 3), (getpeername, 3),
    (socketpair, 4), (sendto, 4), (recvfrom, 4), (sendto, 6), (recvfrom, 6), (shutdown, 2), (setsockopt, 5),
    (getsockopt, 5), (sendmsg, 3), (recvmsg, 3), (accept4, 4), (recvmmsg, 5), (sendmmsg, 4),
];

/// Arguments that lie in memory. The others are zero.
pub(super) fn words(cx: &mut Call, from: GuestAddr, count: usize) -> Result<[u64; 6], Errno> {
    let mut words = [0u32; 6];
    cx.guest().read(from, words[..count].as_mut_bytes())?;
    Ok(words.map(u64::from))
}

/// Gives the call that is meant, and leaves its arguments.
pub(super) fn socketcall(cx: &mut Call, arguments: &mut [u64; 6], _: &mut Dialect) -> Result<Sysno, Errno> {
    let &(call, count) = SOCKET_CALLS.get((arguments[0] as usize).wrapping_sub(1)).ok_or(Errno::EINVAL)?;
    *arguments = words(cx, GuestAddr(arguments[1]), count)?;
    Ok(call)
}

/// As [`socketcall`].
pub(super) fn ipc(cx: &mut Call, arguments: &mut [u64; 6], dialect: &mut Dialect) -> Result<Sysno, Errno> {
    let [which, first, second, third, pointer, fifth] = *arguments;
    let mut command = |command: u64| {
        dialect.set(Dialect::OLDEST | Dialect::SHORT_IDS, command & IPC_64 == 0);
        command & !IPC_64
    };
    let (call, [a, b, c, d]) = match (which as u16, which >> 16) {
        (1, _) => (semop, [pointer, second, 0, 0]),
        (2, _) => (semget, [second, third, 0, 0]),
        (3, _) => {
            require(pointer != 0, Errno::EINVAL)?;
            (semctl, [second, command(third), words(cx, GuestAddr(pointer), 1)?[0], 0])
        }
        (4, _) => (semtimedop, [pointer, second, fifth, 0]),
        (11, _) => (msgsnd, [pointer, second, third, 0]),
        (12, 0) => {
            require(pointer != 0, Errno::EINVAL)?;
            let [message, kind, ..] = words(cx, GuestAddr(pointer), 2)?;
            (msgrcv, [message, second, kind, third])
        }
        (12, _) => (msgrcv, [pointer, second, fifth, third]),
        (13, _) => (msgget, [second, 0, 0, 0]),
        (14, _) => (msgctl, [command(second), pointer, 0, 0]),
        (21, 1) => return Err(Errno::EINVAL),
        (21, _) => (shmat, [pointer, second, third, 0]),
        (22, _) => (shmdt, [0; 4]),
        (23, _) => (shmget, [second, third, 0, 0]),
        (24, _) => (shmctl, [command(second), pointer, 0, 0]),
        _ => return Err(Errno::ENOSYS),
    };
    *arguments = [if call == shmdt { pointer } else { first }, a, b, c, d, 0];
    Ok(call)
}
