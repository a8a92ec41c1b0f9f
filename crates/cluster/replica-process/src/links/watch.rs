//! Keeps a link's TCP from living in the past.
//!
//! After loss or an outage, TCP backs off for as long again. After a path has grown longer, BBR keeps to
//! a window that suited the short one for ten seconds. Either would outlast the stall that is promised.
//! So a link that has bytes on their way is looked at, and one that is late with them starts afresh.
//!
//! A path that reorders packets is another matter: TCP takes that for loss, again and again, however it starts.

use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::time::{Duration, Instant};

use rustix::net::sockopt;

/// The time between looks. A link is late if it takes longer than this to have a byte acknowledged.
const LOOK: Duration = Duration::from_millis(100);
/// Two retransmissions have failed by then, and the third is far off.
const STUCK_AFTER: Duration = Duration::from_millis(700);
/// How long a link goes on hurrying after it was last late.
const HURRY_FOR: Duration = Duration::from_secs(5);
/// What a quiet service has on its way.
const LITTLE: u64 = 8 << 10;
/// A link counts as scrambled for this long after a packet was last overtaken.
const SCRAMBLED_FOR: Duration = Duration::from_secs(1);
/// On a shorter path, a link is late because of loss, which Reno would make far worse.
const LONG_PATH: Duration = Duration::from_millis(20);
/// A round trip that grows at a stroke makes TCP send a few segments again for nothing.
const FEW_RESENT: u32 = 8;
const HURRIED_BUFFER: usize = 4 << 20;
const UNACKNOWLEDGED_LIMIT_MS: u32 = 3000;
const PROBE_AFTER: Duration = Duration::from_secs(2);

pub(super) struct Watch {
    /// `None` while every byte is acknowledged, so an idle link has no timer.
    next_look: Option<Instant>,
    last: Progress,
    moved_at: Instant,
    scrambled_until: Option<Instant>,
    /// While it hurries: when it was last late.
    late_at: Option<Instant>,
    /// How many segments had been sent again when it began to hurry.
    resent_before: u32,
    /// The machine's own congestion control, while Reno stands in for it.
    usual: Option<String>,
}

impl Watch {
    /// Also has Linux end a dead connection that heartbeats don't show. A machine that was paused suspects
    /// nobody, and would never learn that its peer has given up on an idle link.
    pub fn new(now: Instant, socket: impl AsFd) -> io::Result<Self> {
        sockopt::set_tcp_user_timeout(&socket, UNACKNOWLEDGED_LIMIT_MS)?;
        sockopt::set_tcp_keepidle(&socket, PROBE_AFTER)?;
        sockopt::set_tcp_keepintvl(&socket, Duration::from_secs(1))?;
        sockopt::set_socket_keepalive(&socket, true)?;
        Ok(Self {
            next_look: Some(now),
            last: Progress::default(),
            moved_at: now,
            scrambled_until: None,
            late_at: None,
            resent_before: 0,
            usual: None,
        })
    }

    pub fn note_sending(&mut self, now: Instant) {
        if self.next_look.is_none() {
            (self.next_look, self.moved_at) = (Some(now), now);
        }
    }

    /// A look that is about little is not worth waking for until the link could be stuck. Usually something
    /// else brings a turn before then.
    pub fn deadline(&self) -> Option<Instant> {
        let may_wait =
            !self.is_held_up() && self.last.written.saturating_sub(self.last.acknowledged) <= LITTLE;
        self.next_look.map(|at| if may_wait { at + STUCK_AFTER } else { at })
    }

    /// Whether it has lately been late.
    pub fn is_held_up(&self) -> bool {
        self.late_at.is_some()
    }

    /// Whether its packets have lately been overtaking each other.
    pub fn is_scrambled(&self) -> bool {
        self.scrambled_until.is_some()
    }

    /// Whether it is late although it loses next to nothing, so that the path is long and not full.
    pub fn is_merely_far(&self) -> bool {
        self.is_held_up() && self.last.resent.wrapping_sub(self.resent_before) <= FEW_RESENT
    }

    /// Its round trip if it is held up, and otherwise too little to matter.
    pub fn delay(&self) -> Duration {
        if self.is_held_up() { self.last.round_trip } else { Duration::ZERO }
    }

    /// Fails if the connection should be replaced.
    pub fn look(&mut self, now: Instant, socket: impl AsFd) -> io::Result<()> {
        if self.next_look.is_none_or(|at| now < at) {
            return Ok(());
        }
        let seen = Progress::of(&socket)?;
        let before = std::mem::replace(&mut self.last, seen);
        self.scrambled_until.take_if(|until| now >= *until);
        if seen.reorderings > before.reorderings {
            self.scrambled_until = Some(now + SCRAMBLED_FOR);
        }
        self.next_look =
            (seen.acknowledged < seen.written || seen.written > before.written).then_some(now + LOOK);
        // A peer that doesn't read is not the connection's fault.
        if seen.acknowledged >= before.written || seen.is_shut_out {
            self.moved_at = now;
            return self.calm_down(now, socket);
        }
        if seen.acknowledged > before.acknowledged {
            self.moved_at = now;
        }
        if now > self.moved_at + STUCK_AFTER + seen.round_trip {
            return Err(Self::give_up(socket));
        }
        let is_short = seen.acknowledged > before.acknowledged && seen.round_trip < LONG_PATH;
        self.use_reno(!is_short, &socket)?;
        self.hurry(now, socket)
    }

    /// Dropping the connection will now reset its other end.
    pub fn give_up(socket: impl AsFd) -> io::Error {
        let lingers = sockopt::set_socket_linger(socket, Some(Duration::ZERO));
        lingers.map_or_else(io::Error::from, |()| io::ErrorKind::TimedOut.into())
    }

    fn hurry(&mut self, now: Instant, socket: impl AsFd) -> io::Result<()> {
        if self.late_at.replace(now).is_some() {
            return Ok(());
        }
        self.resent_before = self.last.resent;
        // These take privilege. Without it, Linux grows the buffers by itself, more slowly.
        let _ = sockopt::set_socket_send_buffer_size_force(&socket, HURRIED_BUFFER);
        match sockopt::set_socket_recv_buffer_size_force(&socket, HURRIED_BUFFER) {
            Ok(()) => unclamp_window(socket),
            Err(_) => Ok(()),
        }
    }

    /// Reno would keep a queue in the network, for everyone to wait in.
    fn calm_down(&mut self, now: Instant, socket: impl AsFd) -> io::Result<()> {
        self.late_at.take_if(|late_at| now > *late_at + HURRY_FOR);
        let is_long = self.last.round_trip >= LONG_PATH;
        self.use_reno(self.is_held_up() && is_long && self.usual.is_some(), socket)
    }

    /// Reno goes back to slow start, which doubles the window in each round trip until something is lost.
    fn use_reno(&mut self, is_wanted: bool, socket: impl AsFd) -> io::Result<()> {
        if let Some(usual) = self.usual.take_if(|_| !is_wanted) {
            sockopt::set_tcp_congestion(&socket, &usual)?;
        } else if is_wanted && self.usual.is_none() {
            self.usual = Some(sockopt::tcp_congestion(&socket)?);
            // Reno believes nothing but loss. Starting BBR, where there is one, forgets where slow start ended.
            for algorithm in ["reno", "bbr", "reno"] {
                let _ = sockopt::set_tcp_congestion(&socket, algorithm);
            }
        }
        Ok(())
    }
}

/// Once a buffer's size has been set, Linux no longer raises its limit on the window, even to suit that size.
#[expect(unsafe_code)]
fn unclamp_window(socket: impl AsFd) -> io::Result<()> {
    let (socket, limit) = (socket.as_fd().as_raw_fd(), 2 * HURRIED_BUFFER as libc::c_int);
    let len = size_of_val(&limit) as libc::socklen_t;
    // SAFETY: Linux reads one integer.
    match unsafe {
        libc::setsockopt(socket, libc::SOL_TCP, libc::TCP_WINDOW_CLAMP, (&raw const limit).cast(), len)
    } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Bytes since the connection began, of which its SYN may be one.
#[derive(Clone, Copy, Default)]
struct Progress {
    written: u64,
    acknowledged: u64,
    /// In segments.
    resent: u32,
    /// Whether the peer's window is closed.
    is_shut_out: bool,
    round_trip: Duration,
    /// Packets that were overtaken, or taken for lost and were not.
    reorderings: u32,
}

impl Progress {
    #[expect(unsafe_code)]
    fn of(socket: impl AsFd) -> io::Result<Self> {
        let (socket, mut len) = (socket.as_fd().as_raw_fd(), size_of::<libc::tcp_info>() as libc::socklen_t);
        // SAFETY: the structure is all integers, and Linux fills at most `len` bytes of it.
        let (failed, info) = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            (libc::getsockopt(socket, libc::SOL_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut len), info)
        };
        if failed != 0 {
            return Err(io::Error::last_os_error());
        }
        let sent = info.tcpi_bytes_sent - info.tcpi_bytes_retrans;
        let sent = sent.max(info.tcpi_bytes_acked + u64::from(info.tcpi_unacked > 0));
        Ok(Self {
            written: sent + u64::from(info.tcpi_notsent_bytes),
            acknowledged: info.tcpi_bytes_acked,
            resent: info.tcpi_total_retrans,
            is_shut_out: info.tcpi_unacked == 0
                && info.tcpi_notsent_bytes > 0
                && info.tcpi_snd_wnd < info.tcpi_snd_mss,
            reorderings: info.tcpi_reord_seen.wrapping_add(info.tcpi_dsack_dups),
            round_trip: Duration::from_micros(info.tcpi_rtt.into()).min(STUCK_AFTER),
        })
    }
}
