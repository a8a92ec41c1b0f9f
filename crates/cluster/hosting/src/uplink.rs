//! Turns on the machine's link, shared by all of its replica processes.
//!
//! A queue in the link delays everyone, so replicas queue here instead. The machine has one number on
//! its [`SharedTimes`]: the time up to which its link is booked. A sender books what it has just sent, and sends
//! more when that booking has come up. So heavy senders go in rotation, and the link is never quite full.
//! A light sender may run a few turns into debt, and so waits for nobody while it keeps within its share.

use std::collections::VecDeque;
use std::io::{self, Read};
use std::time::{Duration, Instant};

use budget::settings::link::{GRACE, LIGHT_TURNS, LONGEST_QUEUE, SHARE, SMALLEST_TURN, TURN};
use wire::tls::{self, Connection};

use crate::shared_times::{SharedInstant, SharedTimes};

#[derive(Clone, Copy)]
pub struct Uplink {
    booked_until: SharedInstant,
    bytes_per_second: f64,
}

impl Uplink {
    pub fn new(shared_times: SharedTimes, link_mbit: u32) -> Self {
        let bytes_per_second = f64::from(link_mbit.max(1)) * 1e6 / 8.0 * SHARE;
        Self { booked_until: shared_times.link_booked_until(), bytes_per_second }
    }

    /// Whether senders are waiting for their turns.
    pub fn is_full(self, now: Instant) -> bool {
        self.booked_until.get() > now
    }

    fn turn_bytes(self) -> usize {
        ((self.bytes_per_second * TURN.as_secs_f64()) as usize).max(SMALLEST_TURN)
    }

    /// Books the time for these bytes, and returns how long it is until that is over.
    fn book(self, now: Instant, bytes: usize) -> Duration {
        let length = Duration::from_secs_f64(bytes as f64 / self.bytes_per_second);
        self.booked_until.update(|booked| booked.clamp(now - GRACE, now + LONGEST_QUEUE) + length) - now
    }
}

/// One connection's use of the [`Uplink`].
pub struct Turns {
    uplink: Uplink,
    /// What was sent ahead of its booking, and when each booking comes up.
    debts: VecDeque<(Instant, usize)>,
    debt: usize,
}

/// Decides how many turns a connection gets in a round.
#[derive(Clone, Copy, Default)]
pub struct Standing {
    /// It always has more to send, however short back-pressure keeps its backlog.
    pub heavy: bool,
    /// It gets twice as many, or it would never catch up with another that carries the same epochs.
    pub behind: bool,
}

impl Turns {
    pub fn new(uplink: Uplink) -> Self {
        Self { uplink, debts: VecDeque::new(), debt: 0 }
    }

    /// Has `send` take as much of a backlog as may go now: it is given a limit, and says how much it took.
    /// If the rest waits for a turn, and not for the connection, this says until when.
    pub fn take<E>(
        &mut self,
        now: Instant,
        mut backlog: usize,
        standing: Standing,
        mut send: impl FnMut(usize) -> Result<usize, E>,
    ) -> Result<Option<Instant>, E> {
        while backlog > 0 {
            let allowed = self.allowance(now, backlog, standing);
            if allowed == 0 {
                return Ok(self.next());
            }
            let sent = send(allowed)?;
            self.sent(now, sent);
            backlog = if sent < allowed { 0 } else { backlog - sent };
        }
        Ok(None)
    }

    /// Whether the turns that it owes come up at less than this many bytes a second.
    pub fn is_slower_than(&self, now: Instant, rate: f64) -> bool {
        self.debts.back().is_some_and(|(due, _)| (*due - now).as_secs_f64() * rate > self.debt as f64)
    }

    /// For a copy, on a thread of its own: waits until the socket has taken everything.
    pub fn flush_blocking(
        &mut self,
        connection: &mut Connection,
        patience: Duration,
    ) -> Result<(), tls::Error> {
        let standing = Standing { heavy: true, behind: true };
        while let Some(next) = self
            .take(Instant::now(), connection.backlog(), standing, |limit| connection.flush_at_most(limit))?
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

/// A reader whose bytes are about to be sent. It gives them only as the link has turns for a heavy sender.
pub struct InTurns<R> {
    from: R,
    turns: Turns,
}

impl<R> InTurns<R> {
    pub fn new(from: R, uplink: Uplink) -> Self {
        Self { from, turns: Turns::new(uplink) }
    }
}

impl<R: Read> Read for InTurns<R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        loop {
            let allowed =
                self.turns.allowance(Instant::now(), into.len(), Standing { heavy: true, behind: false });
            match self.turns.next().filter(|_| allowed == 0) {
                Some(next) => std::thread::sleep(next.saturating_duration_since(Instant::now())),
                None => {
                    return self
                        .from
                        .read(&mut into[..allowed])
                        .inspect(|it| self.turns.sent(Instant::now(), *it));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use super::*;

    const HEAVY: Standing = Standing { heavy: true, behind: false };
    const ENDLESS: usize = 1 << 30;

    /// Senders that share a link so slow that no booking comes up at the moment when it is made.
    fn senders<const N: usize>() -> [Turns; N] {
        let file = SharedTimes::create().unwrap();
        let open =
            || Uplink { bytes_per_second: 1e6, ..Uplink::new(SharedTimes::open(file.as_fd()).unwrap(), 1) };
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
    fn a_forged_booking_holds_nobody_up_for_long() {
        let ([mut sender], now) = (senders(), Instant::now());
        sender.uplink.booked_until.update(|_| now + 1000 * LONGEST_QUEUE);
        send_all_allowed(&mut sender, now, ENDLESS, HEAVY);
        assert!(sender.next().unwrap() < now + 2 * LONGEST_QUEUE);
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
