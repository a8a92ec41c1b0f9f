//! Whether a TCP connection's packets overtake each other, as Linux counts them at the receiving end.

use std::os::fd::{AsRawFd, BorrowedFd};

/// Places in `struct tcp_info`, in words. `libc` knows only its first fields.
const DATA_SEGMENTS_IN: usize = 38;
const RECEIVED_OUT_OF_ORDER: usize = 56;

/// The packets that a connection has received so far. The counts wrap.
#[derive(Clone, Copy, Debug, Default)]
pub struct Arrivals {
    pub all: u32,
    pub out_of_order: u32,
}

impl Arrivals {
    /// None are counted if Linux doesn't tell.
    #[expect(unsafe_code)]
    pub fn of(socket: BorrowedFd) -> Self {
        let mut info = [0u32; RECEIVED_OUT_OF_ORDER + 1];
        let (into, mut size) = (info.as_mut_ptr().cast(), size_of_val(&info) as libc::socklen_t);
        // SAFETY: Linux writes at most `size` bytes, and any bytes are a `u32`.
        unsafe { libc::getsockopt(socket.as_raw_fd(), libc::SOL_TCP, libc::TCP_INFO, into, &mut size) };
        Self { all: info[DATA_SEGMENTS_IN], out_of_order: info[RECEIVED_OUT_OF_ORDER] }
    }

    pub fn since(self, earlier: Self) -> Self {
        Self {
            all: self.all.wrapping_sub(earlier.all),
            out_of_order: self.out_of_order.wrapping_sub(earlier.out_of_order),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::os::fd::AsFd;

    use super::*;

    #[test]
    fn packets_that_come_in_order_are_counted_as_such() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut receiver, _) = listener.accept().unwrap();
        for _ in 0..5 {
            sender.write_all(b"x").unwrap();
            receiver.read_exact(&mut [0]).unwrap();
        }
        let Arrivals { all, out_of_order } = Arrivals::of(receiver.as_fd());
        assert!((5..20).contains(&all) && out_of_order == 0, "{all}, {out_of_order}");
    }
}
