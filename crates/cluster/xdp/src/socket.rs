//! The AF_XDP sockets on one of a card's queues. Each thread has one, and Linux makes them share their frames.
//!
//! They copy. So Linux takes frames only during a call of their thread's, and what it has taken is with the driver when
//! that call returns, as after a write to the TUN device. The fence rests on this: [`Socket::flush`] leaves nothing
//! behind that could still go out later.

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::sync::Arc;

use anyhow::{Context, Result};
use libc::{xdp_desc, xdp_mmap_offsets, xdp_statistics};
use parking_lot::Mutex;
use rustix::net::xdp::{SocketAddrXdp, SocketAddrXdpFlags, SocketAddrXdpWithSharedUmem};
use rustix::net::{self, AddressFamily, SendFlags, SocketFlags, SocketType};
use state::Moment;

use crate::program::date;
use crate::ring::{Mapping, Ring};

const FRAME: usize = 2048;
/// For sending, on each queue.
const SPARE_FRAMES: usize = 2048;
/// As many as Linux takes in one call. A gateway that is paused has no more than these in hand.
const AT_ONCE: usize = 32;
const SEND_BUFFER: usize = 8 << 20;
/// A card whose queue is full gets this many more calls.
const RETRIES: usize = 8;

/// The frames, and the rings in which they return. A frame is with Linux, in `spare`, or with one socket.
struct Pool {
    frames: Mapping,
    to_fill: Mutex<Ring<u64>>,
    /// What Linux has sent, and what has been taken from there. The last to be used is the first to be used again.
    spare: Mutex<(Ring<u64>, Vec<u64>)>,
}

pub(crate) struct Socket {
    descriptor: OwnedFd,
    pool: Arc<Pool>,
    received: Ring<xdp_desc>,
    to_send: Ring<xdp_desc>,
    /// The first pieces of a packet that is longer than a frame.
    pieces: Vec<u8>,
    spare: Vec<u64>,
    /// Pushed and not published, each with the end of its lease.
    staged: Vec<(xdp_desc, Moment)>,
}

fn set_option<T>(socket: &OwnedFd, option: i32, value: T) -> io::Result<()> {
    let (socket, length) = (socket.as_raw_fd(), size_of::<T>() as u32);
    // SAFETY: the value has that length.
    match unsafe { libc::setsockopt(socket, libc::SOL_XDP, option, (&raw const value).cast(), length) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// # Safety
/// `T` must be plain numbers.
unsafe fn option<T>(socket: &OwnedFd, option: i32) -> io::Result<T> {
    // SAFETY: any bytes are a `T`, and Linux writes no more than `length` of them.
    unsafe {
        let (mut value, mut length) = (std::mem::zeroed::<T>(), size_of::<T>() as u32);
        match libc::getsockopt(
            socket.as_raw_fd(),
            libc::SOL_XDP,
            option,
            (&raw mut value).cast(),
            &mut length,
        ) {
            0 => Ok(value),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

fn create() -> Result<OwnedFd> {
    net::socket_with(AddressFamily::XDP, SocketType::RAW, SocketFlags::CLOEXEC, None)
        .context("can't make an AF_XDP socket, which takes CAP_NET_RAW")
}

fn register(socket: &OwnedFd, to_receive: usize) -> Result<Mapping> {
    let frames = Mapping::anonymous((to_receive + SPARE_FRAMES) * FRAME)?;
    set_option(socket, libc::XDP_UMEM_REG, [frames.at(0, 0) as u64, frames.length() as u64, FRAME as u64])
        .context("can't lock memory for frames, which takes CAP_IPC_LOCK")?;
    Ok(frames)
}

pub(crate) fn check(to_receive: usize) -> Result<()> {
    register(&create()?, to_receive).map(drop)
}

/// Returns a socket for each thread. `to_receive` is a power of two.
pub(crate) fn open(device: u32, queue: u32, threads: usize, to_receive: usize) -> Result<Vec<Socket>> {
    let first = create()?;
    let frames = register(&first, to_receive)?;
    let (receiving, sending) = (to_receive as u32, SPARE_FRAMES as u32);
    set_option(&first, libc::XDP_UMEM_FILL_RING, receiving)?;
    set_option(&first, libc::XDP_UMEM_COMPLETION_RING, sending)?;
    // SAFETY: it is plain numbers.
    let layout: xdp_mmap_offsets = unsafe { option(&first, libc::XDP_MMAP_OFFSETS)? };
    let mut to_fill = Ring::map(&first, libc::XDP_UMEM_PGOFF_FILL_RING, layout.fr, receiving)?;
    let sent = Ring::map(&first, libc::XDP_UMEM_PGOFF_COMPLETION_RING, layout.cr, sending)?;
    let mut addresses = (0..frames.length() as u64).step_by(FRAME);
    addresses.by_ref().take(to_receive).for_each(|address| to_fill.push(address));
    to_fill.publish();
    let pool = Arc::new(Pool { frames, to_fill: to_fill.into(), spare: (sent, addresses.collect()).into() });

    // A thread that is behind must leave frames for the others.
    let share = if threads == 1 { receiving } else { receiving / 2 };
    let (mut first, mut sockets) = (Some(first), Vec::<Socket>::new());
    while sockets.len() < threads {
        let descriptor = first.take().map_or_else(create, Ok)?;
        set_option(&descriptor, libc::XDP_RX_RING, share)?;
        set_option(&descriptor, libc::XDP_TX_RING, sending)?;
        let _ = net::sockopt::set_socket_send_buffer_size_force(&descriptor, SEND_BUFFER);
        let received = Ring::map(&descriptor, libc::XDP_PGOFF_RX_RING as u64, layout.rx, share)?;
        let to_send = Ring::map(&descriptor, libc::XDP_PGOFF_TX_RING as u64, layout.tx, sending)?;
        let address = |flags| SocketAddrXdp::new(SocketAddrXdpFlags::from_bits_retain(flags), device, queue);
        match sockets.first().map(|first| first.descriptor.as_fd()) {
            None => net::bind(&descriptor, &address(libc::XDP_COPY | libc::XDP_USE_SG)),
            Some(shared_umem_fd) => net::bind(
                &descriptor,
                &SocketAddrXdpWithSharedUmem { addr: address(libc::XDP_SHARED_UMEM), shared_umem_fd },
            ),
        }
        .context("can't bind an AF_XDP socket, which takes Linux 6.6 and a queue that has no other")?;
        let (pool, (pieces, spare, staged)) = (pool.clone(), Default::default());
        sockets.push(Socket { descriptor, pool, received, to_send, pieces, spare, staged });
    }
    Ok(sockets)
}

impl Pool {
    /// # Safety
    /// The frame must be the caller's for as long as it uses the result.
    #[allow(clippy::mut_from_ref)]
    unsafe fn bytes(&self, frame: xdp_desc) -> &mut [u8] {
        let length = frame.len as usize;
        // SAFETY: `at` checks the bounds, and the caller answers for the rest.
        unsafe { std::slice::from_raw_parts_mut(self.frames.at(frame.addr as usize, length), length) }
    }
}

impl Socket {
    pub fn capacity(&self) -> usize {
        self.received.size as usize
    }

    /// When the first of the waiting frames came.
    pub fn oldest(&self) -> Option<Moment> {
        // SAFETY: Linux has given it to this socket, and gets it back only in `receive`.
        let bytes = unsafe { self.pool.bytes(self.received.waiting().next()?) };
        Some(date(if self.pieces.is_empty() { bytes } else { &self.pieces }))
    }

    /// Hands over the frames that came `until` then, from up to `most` entries of the ring. Returns whether there are more.
    pub fn receive(&mut self, most: usize, until: Moment, mut deliver: impl FnMut(&mut [u8])) -> bool {
        let (waiting, mut count) = (self.received.waiting(), 0);
        for frame in waiting.clone().take(most) {
            // SAFETY: Linux has given it to this socket, and gets it back only below.
            let bytes = unsafe { self.pool.bytes(frame) };
            if self.pieces.is_empty() && date(bytes) > until {
                break;
            }
            count += 1;
            let is_last = frame.options & libc::XDP_PKT_CONTD == 0;
            if is_last && self.pieces.is_empty() {
                deliver(bytes);
                continue;
            }
            self.pieces.extend_from_slice(bytes);
            if is_last {
                deliver(&mut self.pieces);
                self.pieces.clear();
            }
        }
        let has_more = waiting.len() > count;
        if count == 0 {
            return has_more;
        }
        let mut to_fill = self.pool.to_fill.lock();
        waiting.take(count).for_each(|frame| to_fill.push(frame.addr));
        to_fill.publish();
        self.received.pop(count);
        has_more
    }

    pub fn is_full(&self) -> bool {
        self.staged.len() >= AT_ONCE
    }

    /// Makes a frame of `parts`, which may leave before `until`. Returns `false` if there is none to spare.
    pub fn stage(&mut self, parts: &[&[u8]], until: Moment) -> bool {
        let length = parts.iter().map(|part| part.len()).sum::<usize>();
        let Some(addr) = (length <= FRAME).then(|| self.take_spare()).flatten() else { return false };
        let frame = xdp_desc { addr, len: length as u32, options: 0 };
        // SAFETY: a spare frame is this socket's until it is published.
        let mut rest = unsafe { self.pool.bytes(frame) };
        for part in parts {
            rest.split_off_mut(..part.len()).expect("the frame has room for all").copy_from_slice(part);
        }
        self.to_send.push(frame);
        self.staged.push((frame, until));
        true
    }

    fn take_spare(&mut self) -> Option<u64> {
        if self.spare.is_empty() {
            let (sent, spare) = &mut *self.pool.spare.lock();
            let before = spare.len();
            spare.extend(sent.waiting());
            sent.pop(spare.len() - before);
            self.spare.extend(spare.drain(spare.len().saturating_sub(AT_ONCE)..));
        }
        self.spare.pop()
    }

    /// Sends what is staged and still has its lease. Whatever it has not sent by its return is never sent.
    /// Returns how many had no lease, and how many the card had no room for.
    pub fn flush(&mut self, clock: impl Fn() -> Moment) -> (u64, u64) {
        let (mut expired, mut retries, mut untaken) = (0, 0, self.to_send.untaken());
        while untaken > 0 && retries <= RETRIES {
            let now = clock();
            for (frame, until) in
                self.staged.iter_mut().rev().take(untaken).filter(|(_, until)| now >= *until)
            {
                // SAFETY: Linux has not taken it, and can't before this thread's next call.
                blank(unsafe { self.pool.bytes(*frame) });
                (*until, expired) = (Moment(u64::MAX), expired + 1);
            }
            self.to_send.publish();
            let _ = net::send(&self.descriptor, &[], SendFlags::DONTWAIT);
            let before = std::mem::replace(&mut untaken, self.to_send.untaken());
            retries += usize::from(untaken == before);
        }
        let left = self.staged.drain(..).rev().take(untaken);
        // SAFETY: as above.
        (expired, left.map(|(frame, _)| blank(unsafe { self.pool.bytes(frame) })).count() as u64)
    }

    /// How many frames have found no room.
    pub fn dropped(&self) -> u64 {
        // SAFETY: it is plain numbers.
        let counts = unsafe { option::<xdp_statistics>(&self.descriptor, libc::XDP_STATISTICS) };
        counts.map_or(0, |it| it.rx_dropped + it.rx_ring_full)
    }
}

/// An entry can't be taken out of a ring. So its frame becomes an empty one to the card itself, which switches drop.
fn blank(frame: &mut [u8]) {
    frame.copy_within(6..12, 0);
    frame[12..].fill(0);
}

impl AsRawFd for Socket {
    fn as_raw_fd(&self) -> RawFd {
        self.descriptor.as_raw_fd()
    }
}
