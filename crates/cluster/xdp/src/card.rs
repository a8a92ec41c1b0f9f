//! One network card with our program on it, and a socket for each of its queues and each thread.

use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use mio::Interest;
use mio::unix::SourceFd;
use parking_lot::Mutex;

use crate::host::Link;
use crate::program::Program;
use crate::socket::{self, Socket};
use crate::{CAPACITY, Settings};

const LEAST_FRAMES: usize = 2048;
/// Linux takes some milliseconds to close each, and a gateway can't restart before that.
const MOST_SOCKETS: usize = 256;

/// By thread, and then by queue. Only its own thread takes a lock.
pub(crate) type Sockets = Arc<[Mutex<Vec<Socket>>]>;

pub(crate) struct Card {
    _attachment: OwnedFd,
    pub program: Program,
    pub sockets: Sockets,
}

impl Card {
    pub fn attach(index: u32, link: &Link, settings: &Settings) -> Result<Self> {
        let (queues, threads) = (count_queues(&link.name).unwrap_or(1), settings.threads.len());
        ensure!(
            queues * threads <= MOST_SOCKETS,
            "its {queues} queues are too many for {threads} threads: give it fewer with `ethtool --set-channels`"
        );
        let program = Program::load(queues, threads)?;
        let frames = (CAPACITY / queues).next_power_of_two().max(LEAST_FRAMES);
        let mut sockets = Vec::from_iter((0..threads).map(|_| Vec::new()));
        for queue in 0..queues {
            for (thread, socket) in
                socket::open(index, queue as u32, threads, frames)?.into_iter().enumerate()
            {
                program.set_socket(queue * threads + thread, &socket)?;
                let (registry, token) = &settings.threads[thread];
                registry.register(&mut SourceFd(&socket.as_raw_fd()), *token, Interest::READABLE)?;
                sockets[thread].push(socket);
            }
        }
        let _attachment =
            program.attach(index).context("can't attach an XDP program: it may have another")?;
        Ok(Self { _attachment, program, sockets: sockets.into_iter().map(Mutex::new).collect() })
    }
}

/// Those that receive.
fn count_queues(name: &str) -> Option<usize> {
    const GET_CHANNELS: u32 = 0x3c;
    let mut channels = [GET_CHANNELS, 0, 0, 0, 0, 0, 0, 0, 0];
    let ifr_ifru = libc::__c_anonymous_ifr_ifru { ifru_data: channels.as_mut_ptr().cast() };
    let mut request = libc::ifreq { ifr_name: Default::default(), ifr_ifru };
    request.ifr_name.iter_mut().zip(name.bytes()).for_each(|(place, byte)| *place = byte as libc::c_char);
    let socket = std::os::unix::net::UnixDatagram::unbound().ok()?;
    // SAFETY: the request points to a whole `struct ethtool_channels`.
    let result = unsafe { libc::ioctl(socket.as_raw_fd(), libc::SIOCETHTOOL, &mut request) };
    let [.., receiving, _, _, combined] = channels;
    Some((receiving + combined) as usize).filter(|count| result == 0 && *count > 0)
}
