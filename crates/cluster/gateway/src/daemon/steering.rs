//! The small program with which Linux gives each of the tunnel's datagrams to the thread that has its service.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::num::NonZeroU8;

use libc::{BPF_ABS, BPF_ALU, BPF_B, BPF_JGE, BPF_JMP, BPF_LD, BPF_RET};
use nix::sys::socket::setsockopt;
use nix::sys::socket::sockopt::AttachReusePortCbpf;
use socket2::{Domain, Socket, Type};
use wire::tunnel::ticket::FIRST_LANE;

const _: () = assert!(xdp::LANES == FIRST_LANE as u32);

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
    let find_thread =
        xdp::steps_to_thread(threads.get().into()).map(|(it, number)| step(BPF_ALU | it as u32, 0, number));
    let mut program = [
        &[step(BPF_LD | BPF_B | BPF_ABS, 0, 0)][..],
        &[step(BPF_JMP | BPF_JGE, find_thread.len() as u8 + 1, FIRST_LANE.into())],
        &find_thread,
        &[step(BPF_RET | libc::BPF_A, 0, 0), step(BPF_RET, 0, threads.get().into())],
    ]
    .concat();
    let program = libc::sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
    setsockopt(&last, AttachReusePortCbpf, &program)?;
    Ok((sockets, last))
}
