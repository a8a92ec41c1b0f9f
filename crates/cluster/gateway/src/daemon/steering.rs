//! The two small programs with which Linux gives each packet to the thread that has its service.

#![allow(unsafe_code)]

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::num::NonZeroU8;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

use libc::{BPF_ABS, BPF_ALU, BPF_AND, BPF_B, BPF_JGE, BPF_JMP, BPF_LD, BPF_MOD, BPF_RET};
use nix::sys::socket::setsockopt;
use nix::sys::socket::sockopt::AttachReusePortCbpf;
use socket2::{Domain, Socket, Type};
use wire::tunnel::ticket::FIRST_LANE;

const LANE_MASK: u32 = FIRST_LANE as u32 - 1;

/// A socket for each forwarding thread and one for handshakes, all at one address.
pub(super) fn bind(address: SocketAddr, threads: NonZeroU8) -> io::Result<(Vec<UdpSocket>, UdpSocket)> {
    // Sockets that share their address would share it with a second gateway too.
    drop(UdpSocket::bind(address)?);
    let bind = || {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.set_reuse_port(true)?;
        socket.bind(&address.into())?;
        io::Result::Ok(UdpSocket::from(socket))
    };
    let (sockets, last) = ((0..threads.get()).map(|_| bind()).collect::<io::Result<_>>()?, bind()?);
    let step = |code: u32, skip_unless, k| libc::sock_filter { code: code as u16, jt: 0, jf: skip_unless, k };
    // It returns a socket's place in the order of binding.
    let mut program = [
        step(BPF_LD | BPF_B | BPF_ABS, 0, 0),
        step(BPF_JMP | BPF_JGE, 3, FIRST_LANE.into()),
        step(BPF_ALU | BPF_AND, 0, LANE_MASK),
        step(BPF_ALU | BPF_MOD, 0, threads.get().into()),
        step(BPF_RET | libc::BPF_A, 0, 0),
        step(BPF_RET, 0, threads.get().into()),
    ];
    let program = libc::sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
    setsockopt(&last, AttachReusePortCbpf, &program)?;
    Ok((sockets, last))
}

/// Has a TUN device choose the queue by the destination's lane. It takes only the newer kind of program.
pub(super) fn steer_device(device: &impl AsRawFd) -> io::Result<()> {
    const PROG_LOAD: i32 = 5;
    const SOCKET_FILTER: u64 = 1;
    const LAST_BYTE_OF_DESTINATION: u64 = 19;
    // An opcode, two registers, an offset and a number. Linux takes the result modulo the number of queues.
    let program: [u64; 4] = [
        0xbf | 0x16 << 8,                      // r6 = r1, the packet
        0x30 | LAST_BYTE_OF_DESTINATION << 32, // r0 = that byte of it
        0x57 | u64::from(LANE_MASK) << 32,     // r0 &= the mask
        0x95,                                  // return r0
    ];
    let request =
        [SOCKET_FILTER | (program.len() as u64) << 32, program.as_ptr() as u64, c"MIT".as_ptr() as u64];
    // SAFETY: the request is the start of `union bpf_attr`, and points to data that outlives the call.
    let loaded = unsafe { libc::syscall(libc::SYS_bpf, PROG_LOAD, &request, size_of_val(&request)) } as i32;
    if loaded < 0 {
        return Err(io::Error::last_os_error());
    }
    // SAFETY: the call has just made this descriptor.
    let _loaded = unsafe { OwnedFd::from_raw_fd(loaded) };
    // SAFETY: the request reads one integer.
    match unsafe { libc::ioctl(device.as_raw_fd(), libc::TUNSETSTEERINGEBPF, &loaded) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
