//! What connects a lone sandbox to its caller: standard streams, signals, and perhaps a TUN device.

use std::io::{self, ErrorKind, Read, Write};
use std::net::Ipv4Addr;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

use anyhow::{Context, Result};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token, Waker};
use sandbox::{INPUT_PIECE, Output, Sandbox, Signal, Stream};
use signal_hook::consts::{SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2};
use signal_hook_mio::v1_0::Signals;
use tun_rs::{DeviceBuilder, SyncDevice};

pub const MTU: u16 = 1500;
/// Every source is looked at whenever any is ready.
const ANY: Token = Token(0);

pub struct Outside {
    poll: Poll,
    events: Events,
    signals: Signals,
    tun: Option<SyncDevice>,
    /// Pieces of standard input. An empty one is its end.
    input: Receiver<Vec<u8>>,
    _waker: Arc<Waker>,
}

impl Outside {
    pub fn new(tun: Option<&str>, address: Ipv4Addr) -> Result<Self> {
        let poll = Poll::new()?;
        let mut signals = Signals::new([SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2])?;
        poll.registry().register(&mut signals, ANY, Interest::READABLE)?;
        let open = |name| {
            open_tun(name, address).with_context(|| format!("can't make the device {name} (try as root)"))
        };
        let tun = tun.map(open).transpose()?;
        if let Some(tun) = &tun {
            poll.registry().register(&mut SourceFd(&tun.as_raw_fd()), ANY, Interest::READABLE)?;
        }
        let (pieces, input) = sync_channel(1);
        let waker = Arc::new(Waker::new(poll.registry(), ANY)?);
        let its_waker = Arc::clone(&waker);
        // Standard input may be a file, which can't be polled, and isn't ours to make non-blocking.
        std::thread::spawn(move || read_input(&pieces, &its_waker));
        Ok(Self { poll, events: Events::with_capacity(4), signals, tun, input, _waker: waker })
    }

    /// Readable when there is something to receive.
    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.poll.registry().as_fd()
    }

    /// Passes on as much standard input as the program has room for.
    pub fn feed(&mut self, sandbox: &mut Sandbox) {
        while sandbox.room_for_input() >= INPUT_PIECE
            && let Ok(piece) = self.input.try_recv()
        {
            sandbox.give_input(&piece);
        }
    }

    /// Passes on the packets and signals that have come.
    pub fn receive(&mut self, sandbox: &mut Sandbox) -> Result<()> {
        match self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
            Err(error) if error.kind() != ErrorKind::Interrupted => return Err(error.into()),
            _ => {}
        }
        self.signals.pending().flat_map(Signal::new).for_each(|signal| sandbox.signal(signal));
        let mut packet = [0; MTU as usize];
        while let Some(tun) = &self.tun {
            match tun.recv(&mut packet) {
                Ok(length) => sandbox.deliver(&packet[..length]),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error).context("can't read from the TUN device"),
            }
        }
        Ok(())
    }

    /// Lets out an epoch's output. Says whether the standard streams still have a reader.
    pub fn release(&mut self, output: &Output, sandbox: &mut Sandbox) -> Result<bool> {
        if let Some(tun) = &self.tun {
            // A packet that the device refuses is lost, as on any network.
            output.packets.iter().for_each(|packet| drop(tun.send(packet)));
        } else {
            output
                .packets
                .iter()
                .filter_map(|it| wire::refusal::of_name_query(it))
                .for_each(|it| sandbox.deliver(&it));
        }
        let written = output.console.iter().try_for_each(|(stream, bytes)| match stream {
            Stream::Output => io::stdout().write_all(bytes).and_then(|()| io::stdout().flush()),
            Stream::Error => io::stderr().write_all(bytes),
        });
        match written {
            Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(false),
            written => written.map(|()| true).context("can't pass on the program's output"),
        }
    }
}

/// Makes a point-to-point link, whose near end has an address next to the program's.
fn open_tun(name: &str, address: Ipv4Addr) -> io::Result<SyncDevice> {
    let [a, b, c, d] = address.octets();
    let near_end = Ipv4Addr::new(a, b, c, if d == 254 { 253 } else { 254 });
    let tun = DeviceBuilder::new().name(name).mtu(MTU).ipv4(near_end, 32, Some(address)).build_sync()?;
    tun.set_nonblocking(true)?;
    Ok(tun)
}

fn read_input(pieces: &SyncSender<Vec<u8>>, waker: &Waker) {
    // Reading a terminal from the background would stop this process.
    let in_background =
        rustix::termios::tcgetpgrp(io::stdin()).is_ok_and(|group| group != rustix::process::getpgrp());
    loop {
        let mut piece = vec![0; INPUT_PIECE];
        let length = if in_background { 0 } else { io::stdin().read(&mut piece).unwrap_or(0) };
        piece.truncate(length);
        if pieces.send(piece).is_err() || waker.wake().is_err() || length == 0 {
            return;
        }
    }
}
