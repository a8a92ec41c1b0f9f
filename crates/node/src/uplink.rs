//! Turns on the machine's link, shared by all of its replica processes.
//!
//! A queue in the link delays everyone, so replicas queue here instead. The machine has one number in
//! shared memory: the time up to which its link is booked. A sender books what it has just sent, and sends
//! more when that booking has come up. So heavy senders go in rotation, and the link is never quite full.
//! A light sender may run a few turns into debt, and so waits for nobody while it keeps within its share.

use std::collections::VecDeque;
use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use rustix::fs::MemfdFlags;
use rustix::mm::{Advice, MapFlags, ProtFlags};
use rustix::time::ClockId;
use wire::tls::{self, Connection};

/// The rest is for packet headers, client traffic and heartbeats.
const SHARE_OF_LINK: f64 = 0.8;
/// How long a turn occupies the link, and so about how long a light sender can find it busy.
const TURN: Duration = Duration::from_micros(200);
const SMALLEST_TURN: usize = 8 << 10;
/// How many turns a light sender gets in a round, and may take in advance.
const LIGHT_TURNS: usize = 8;
/// Time that the link stood idle can be booked for this long, which makes up for senders that wake late.
const GRACE: Duration = Duration::from_micros(800);

#[derive(Clone, Copy)]
pub(crate) struct Uplink {
    /// In nanoseconds since `boot`.
    booked_until: &'static AtomicU64,
    /// The zero of the monotonic clock, which all processes agree on.
    boot: Instant,
    bytes_per_second: f64,
}

impl Uplink {
    /// Makes the memory that a machine's replicas share.
    pub fn create() -> io::Result<OwnedFd> {
        let file = rustix::fs::memfd_create("uplink", MemfdFlags::CLOEXEC)?;
        rustix::fs::ftruncate(&file, size_of::<u64>() as u64)?;
        Ok(file)
    }

    /// Maps what [`create`](Self::create) made, for the rest of the process's life.
    #[expect(unsafe_code)]
    pub fn open(file: BorrowedFd, link_mbit: u32) -> io::Result<Self> {
        let (size, access) = (size_of::<u64>(), ProtFlags::READ | ProtFlags::WRITE);
        // SAFETY: the mapping is new, aligned to a page and never removed, and all who share it use it atomically.
        let booked_until = unsafe {
            let memory = rustix::mm::mmap(std::ptr::null_mut(), size, access, MapFlags::SHARED, file, 0)?;
            rustix::mm::madvise(memory, size, Advice::LinuxDontFork)?;
            AtomicU64::from_ptr(memory.cast())
        };
        let reckon_boot = |_| {
            let uptime = rustix::time::clock_gettime(ClockId::Monotonic);
            Instant::now() - Duration::new(uptime.tv_sec as u64, uptime.tv_nsec as u32)
        };
        // Being preempted between the two readings makes it seem later.
        let boot = (0..3).map(reckon_boot).min().expect("there are three");
        Ok(Self {
            booked_until,
            boot,
            bytes_per_second: f64::from(link_mbit.max(1)) * 1e6 / 8.0 * SHARE_OF_LINK,
        })
    }

    /// Whether senders are waiting for their turns.
    pub fn is_full(self, now: Instant) -> bool {
        u128::from(self.booked_until.load(Ordering::Relaxed)) > (now - self.boot).as_nanos()
    }

    fn turn_bytes(self) -> usize {
        ((self.bytes_per_second * TURN.as_secs_f64()) as usize).max(SMALLEST_TURN)
    }

    /// Books the time for these bytes, and returns how long it is until that is over.
    fn book(self, now: Instant, bytes: usize) -> Duration {
        let now = (now - self.boot).as_nanos() as u64;
        let length = (bytes as f64 / self.bytes_per_second * 1e9) as u64;
        let end = |booked: u64| booked.max(now.saturating_sub(GRACE.as_nanos() as u64)) + length;
        let (Ok(before) | Err(before)) =
            self.booked_until.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |booked| Some(end(booked)));
        Duration::from_nanos(end(before).saturating_sub(now))
    }
}

/// One connection's use of the [`Uplink`].
pub(crate) struct Turns {
    uplink: Uplink,
    /// What was sent ahead of its booking, and when each booking comes up.
    debts: VecDeque<(Instant, usize)>,
    debt: usize,
}

/// Decides how many turns a connection gets in a round.
#[derive(Clone, Copy, Default)]
pub(crate) struct Standing {
    /// It always has more to send, however short back-pressure keeps its backlog.
    pub heavy: bool,
    /// It gets twice as many, or it would never catch up with another that carries the same epochs.
    pub behind: bool,
}

impl Turns {
    pub fn new(uplink: Uplink) -> Self {
        Self { uplink, debts: VecDeque::new(), debt: 0 }
    }

    /// Sends what may be sent now. If the rest waits for a turn, and not for the socket, says until when.
    pub fn flush(
        &mut self,
        connection: &mut Connection,
        now: Instant,
        standing: Standing,
    ) -> Result<Option<Instant>, tls::Error> {
        loop {
            let allowed = self.allowance(now, connection.backlog(), standing);
            let sent = connection.flush_at_most(allowed)?;
            if sent > 0 {
                self.sent(now, sent);
            }
            if connection.backlog() == 0 || sent < allowed {
                return Ok(None);
            } else if allowed == 0 {
                return Ok(self.next());
            }
        }
    }

    /// For a copy, on a thread of its own: waits until the socket has taken everything.
    pub fn flush_blocking(
        &mut self,
        connection: &mut Connection,
        patience: Duration,
    ) -> Result<(), tls::Error> {
        while let Some(next) =
            self.flush(connection, Instant::now(), Standing { heavy: true, behind: true })?
        {
            std::thread::sleep(next.saturating_duration_since(Instant::now()));
        }
        connection.flush_blocking(patience)
    }

    fn allowance(&mut self, now: Instant, backlog: usize, standing: Standing) -> usize {
        while let Some((_, bytes)) = self.debts.pop_front_if(|(due, _)| *due <= now) {
            self.debt -= bytes;
        }
        let turn = self.uplink.turn_bytes();
        let turns = if standing.heavy { 1 } else { LIGHT_TURNS } * if standing.behind { 2 } else { 1 };
        if self.debt < turns * turn { turn.min(backlog) } else { 0 }
    }

    fn sent(&mut self, now: Instant, bytes: usize) {
        let wait = self.uplink.book(now, bytes);
        if !wait.is_zero() {
            self.debts.push_back((now + wait, bytes));
            self.debt += bytes;
        }
    }

    fn next(&self) -> Option<Instant> {
        self.debts.front().map(|(due, _)| *due)
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use super::*;

    const HEAVY: Standing = Standing { heavy: true, behind: false };
    const ENDLESS: usize = 1 << 30;

    /// Senders that share a link so slow that no booking comes up during a test.
    fn senders<const N: usize>() -> [Turns; N] {
        let file = Uplink::create().unwrap();
        let open = || Uplink { bytes_per_second: 1.0, ..Uplink::open(file.as_fd(), 1).unwrap() };
        std::array::from_fn(|_| Turns::new(open()))
    }

    fn send_all_allowed(turns: &mut Turns, now: Instant, mut backlog: usize, standing: Standing) -> usize {
        let offered = backlog;
        while let bytes @ 1.. = turns.allowance(now, backlog, standing) {
            turns.sent(now, bytes);
            backlog -= bytes;
        }
        offered - backlog
    }

    #[test]
    fn heavy_senders_go_in_rotation() {
        let ([mut first, mut second], now) = (senders(), Instant::now());
        assert_eq!(send_all_allowed(&mut first, now, ENDLESS, HEAVY), SMALLEST_TURN);
        assert_eq!(send_all_allowed(&mut second, now, ENDLESS, HEAVY), SMALLEST_TURN);
        let next = first.next().unwrap();
        assert_eq!(send_all_allowed(&mut second, next, ENDLESS, HEAVY), 0);
        assert_eq!(send_all_allowed(&mut first, next, ENDLESS, HEAVY), SMALLEST_TURN);
        assert!(first.next() > second.next());
    }

    #[test]
    fn a_light_sender_does_not_wait_until_it_has_had_several_turns() {
        let ([mut heavy, mut light], now) = (senders(), Instant::now());
        send_all_allowed(&mut heavy, now, ENDLESS, HEAVY);
        let sent: usize =
            (0..1000).map(|_| send_all_allowed(&mut light, now, 1024, Standing::default())).sum();
        assert_eq!(sent, LIGHT_TURNS * SMALLEST_TURN);
    }

    #[test]
    fn a_sender_that_is_behind_gets_more() {
        let ([mut behind], now) = (senders(), Instant::now());
        assert_eq!(
            send_all_allowed(&mut behind, now, ENDLESS, Standing { behind: true, ..HEAVY }),
            2 * SMALLEST_TURN
        );
    }
}
