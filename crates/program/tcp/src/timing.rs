//! Follows [timed](state::Journey::timed) requests from their socket to their answer. It reads no protocol.
//!
//! A *request* is what a client sends in one go, and its *answer* is the program's next write to that client. Of
//! several that are read together, each gets one write in turn. If there are fewer writes before the program reads on,
//! the last has answered the rest.
//!
//! Some programs read on before they answer. That is believed only of a connection that shows it again and again
//! (see [`Exchange`]). Elsewhere, a request that gets no write before the next is read is taken to need none.

use std::net::SocketAddr;
use std::time::Duration;

use rustc_hash::FxHashMap;
use state::{Moment, Progress, RequestNumber};

use crate::connection::Stream;
use crate::packet::{Control, Segment};
use crate::{SocketId, Stack};

/// The bounds on what is followed: in all, and on one socket, whose reads and writes look at each.
const MOST_FOLLOWED: usize = 2048;
const MOST_ON_A_SOCKET: usize = 256;
/// With no room left, those that are older make way.
const LONGEST_FOLLOWED: Duration = Duration::from_secs(60);
/// Its sender has no connection to end, and may never be heard from again.
const DATAGRAM_ANSWERED_WITHIN: Duration = Duration::from_secs(5);
/// Reads within this time belong together, as a header's and its body's.
const TOGETHER: Duration = Duration::from_millis(10);
/// A write that follows another by this much, with no read between them, is of another answer.
const APART: Duration = Duration::from_millis(1);
/// Each such write adds so much to a connection's evidence, and any other takes one away.
const EVIDENCE: u8 = 8;
const ENOUGH_EVIDENCE: u8 = 12;
const MOST_EVIDENCE: u8 = 32;
/// More owed answers than this mean that writes don't match requests.
const MOST_OWED: u16 = 256;

/// A connection's count of requests and writes, timed or not.
#[derive(Debug, Default)]
pub(crate) struct Exchange {
    unread: u16,
    /// Requests that have been read, less the writes since.
    owed: u16,
    is_miscounted: bool,
    /// That the program reads ahead of its answers.
    evidence: u8,
    writes_without_evidence: u8,
    /// Unless there has been a read since.
    last_write: Option<Moment>,
}

/// What a read has taken.
#[derive(Clone, Copy, Default)]
pub(crate) struct Intake {
    pub bytes: usize,
    pub requests: u16,
    /// How many answers are owed to earlier reads, if the program is known to read ahead.
    pub owed: Option<u16>,
    /// The sender of a datagram.
    pub from: Option<SocketAddr>,
}

impl Exchange {
    /// Returns how many are unread ahead of it.
    pub fn note_request(&mut self) -> u16 {
        let ahead = self.unread;
        self.unread = ahead.saturating_add(1);
        ahead
    }

    /// The socket has `left` bytes after it.
    pub fn note_read(&mut self, bytes: usize, left: usize) -> Intake {
        let requests = match left {
            0 => self.unread,
            _ => ((usize::from(self.unread) * bytes + (bytes + left) / 2) / (bytes + left)) as u16,
        };
        let owed = (self.evidence >= ENOUGH_EVIDENCE && !self.is_miscounted).then_some(self.owed);
        self.unread -= requests;
        self.owed = self.owed.saturating_add(requests);
        self.last_write = None;
        Intake { bytes, requests, owed, from: None }
    }

    pub fn note_write(&mut self, now: Moment) {
        if self.last_write.replace(now).is_some_and(|last| now >= last + APART) && self.owed > 0 {
            self.evidence = (self.evidence + EVIDENCE).min(MOST_EVIDENCE);
            self.writes_without_evidence = 0;
            self.is_miscounted |= self.owed > MOST_OWED;
        } else {
            self.evidence = self.evidence.saturating_sub(1);
            self.writes_without_evidence = self.writes_without_evidence.saturating_add(1);
        }
        let is_up_to_date = self.writes_without_evidence >= MOST_EVIDENCE;
        self.owed = if is_up_to_date { 0 } else { self.owed.saturating_sub(1) };
    }
}

enum Phase {
    /// Behind so many bytes and requests.
    Unread { bytes: usize, requests: u16 },
    /// So many writes are for others.
    Read { writes: u16, has_write: bool },
}

struct Followed {
    number: RequestNumber,
    /// The sender of a datagram.
    from: Option<SocketAddr>,
    phase: Phase,
    since: Moment,
}

#[derive(Default)]
pub(crate) struct Timing {
    /// That of the packet which is being received, until a socket has taken it.
    pub arriving: Option<RequestNumber>,
    /// In the order of their arrival.
    followed: FxHashMap<SocketId, Vec<Followed>>,
    count: usize,
    news: Vec<(RequestNumber, Progress)>,
}

impl Timing {
    /// The packet that is being received has brought a request, behind so many bytes and requests.
    pub fn note_request(&mut self, now: Moment, id: SocketId, from: Option<SocketAddr>, ahead: (usize, u16)) {
        let Some(number) = self.arriving else { return };
        if self.count == MOST_FOLLOWED {
            self.followed.retain(|_, all| {
                self.count -= all.extract_if(.., |it| now >= it.since + LONGEST_FOLLOWED).count();
                !all.is_empty()
            });
        }
        let here = self.followed.get(&id).map_or(0, Vec::len);
        if self.count < MOST_FOLLOWED && here < MOST_ON_A_SOCKET {
            let phase = Phase::Unread { bytes: ahead.0, requests: ahead.1 };
            self.followed.entry(id).or_default().push(Followed { number, from, phase, since: now });
            (self.count, self.arriving) = (self.count + 1, None);
            self.news.push((number, Progress::Queued));
        }
    }

    pub fn end_packet(&mut self) {
        self.news.extend(self.arriving.take().map(|number| (number, Progress::Void)));
    }

    pub fn note_read(&mut self, now: Moment, id: SocketId, intake: Intake) {
        self.review(id, |it, tell| match &mut it.phase {
            Phase::Unread { bytes, requests } if *bytes >= intake.bytes => {
                (*bytes, *requests) = (*bytes - intake.bytes, requests.saturating_sub(intake.requests));
            }
            Phase::Unread { requests, .. } => {
                let writes = requests.saturating_add(intake.owed.unwrap_or(0));
                (it.phase, it.since) = (Phase::Read { writes, has_write: false }, now);
                tell(Progress::Read);
            }
            Phase::Read { .. } if it.from.is_some() && now >= it.since + DATAGRAM_ANSWERED_WITHIN => {
                tell(Progress::Void)
            }
            Phase::Read { .. } if intake.owed.is_some() || it.from != intake.from => {}
            Phase::Read { has_write: true, .. } => tell(Progress::Answered),
            Phase::Read { .. } if now >= it.since + TOGETHER => tell(Progress::Void),
            Phase::Read { .. } => {}
        });
    }

    pub fn note_write(&mut self, id: SocketId, to: Option<SocketAddr>) {
        self.review(id, |it, tell| {
            if let Phase::Read { writes, has_write } = &mut it.phase
                && it.from == to
            {
                tell(Progress::Written);
                *has_write = true;
                match writes.checked_sub(1) {
                    Some(fewer) => *writes = fewer,
                    None => tell(Progress::Answered),
                }
            }
        });
    }

    /// The program has written in vain.
    pub fn note_failed_write(&mut self, id: SocketId) {
        self.review(id, |_, tell| tell(Progress::Abandoned));
    }

    /// Nothing more is read or written. `has_failed` is whether the connection had, before that.
    pub fn note_end(&mut self, id: SocketId, has_failed: bool) {
        self.review(id, |it, tell| match it.phase {
            Phase::Read { has_write: true, .. } => tell(Progress::Answered),
            Phase::Unread { .. } if has_failed => tell(Progress::Abandoned),
            _ => tell(Progress::Void),
        });
    }

    /// Has `look` tell the news of each request on a socket, and drops those for which that is the last.
    fn review(&mut self, id: SocketId, mut look: impl FnMut(&mut Followed, &mut dyn FnMut(Progress))) {
        let Some(all) = self.followed.get_mut(&id) else { return };
        all.retain_mut(|it| {
            let (number, mut is_over) = (it.number, false);
            look(it, &mut |progress| {
                is_over = matches!(progress, Progress::Answered | Progress::Abandoned | Progress::Void);
                self.news.push((number, progress));
            });
            self.count -= usize::from(is_over);
            !is_over
        });
        if all.is_empty() {
            self.followed.remove(&id);
        }
    }
}

impl Stream<'_> {
    /// For a segment before which `expected` was the next byte. If it has ended a client's request, gives the length of
    /// what it has brought, and the number of requests ahead of it.
    pub(crate) fn note_request(&mut self, segment: &Segment, expected: u32) -> Option<(usize, u16)> {
        let length = (self.connection.next_ack().wrapping_sub(expected) as usize).min(segment.payload.len());
        let is_last = segment.control != Control::None || length < self.connection.segment_size.into();
        let is_from_client = !self.socket.holds_port && !self.socket.read_shut;
        (length > 0 && is_last && is_from_client).then(|| (length, self.unsaved.exchange.note_request()))
    }
}

impl Stack {
    #[inline]
    pub fn has_progress(&self) -> bool {
        !self.timing.news.is_empty()
    }

    /// What has become of timed requests. It has no times, so take it after each call and packet.
    pub fn take_progress(&mut self) -> std::vec::Drain<'_, (RequestNumber, Progress)> {
        self.timing.news.drain(..)
    }
}
