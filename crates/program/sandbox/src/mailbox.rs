//! Mail for the kernel, and how soon it must be read.

use std::collections::VecDeque;
use std::time::Duration;

use platform::{MAX_MAIL, Platform};
use runtime::protocol::Mail;
use state::Moment;

/// Packets are dropped, as by any network, while this much waits for room in the ring.
const MAX_WAITING: usize = 8 << 20;
/// News of a release only starts retransmission timers, none of which is nearly so short. It usually
/// goes with the next packet.
const LONGEST_DELAY: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    Later,
    Now,
    /// It must take effect in the open epoch.
    BeforeCut,
}

#[derive(Default)]
pub(crate) struct Mailbox {
    /// What the ring has no room for yet.
    waiting: VecDeque<(Vec<u8>, Urgency)>,
    waiting_bytes: usize,
    /// For each urgency, the position in the ring after the last mail that is at least so urgent.
    ends: [u64; 3],
    /// When the oldest mail that can wait was posted.
    posted_at: Moment,
    encoded: Vec<u8>,
}

impl Mailbox {
    pub fn post(&mut self, platform: &mut Platform, mail: &Mail, now: impl FnOnce() -> Moment) {
        let urgency = match mail {
            Mail::Sample { budget: u64::MAX, .. } => Urgency::BeforeCut,
            Mail::Released { .. } | Mail::Sample { .. } => Urgency::Later,
            Mail::Packet(..) => Urgency::Now,
            _ => Urgency::BeforeCut,
        };
        if urgency == Urgency::Later && !self.has_unread(platform, Urgency::Later) {
            self.posted_at = now();
        }
        self.encoded.clear();
        self.encoded =
            postcard::to_extend(mail, std::mem::take(&mut self.encoded)).expect("mail is plain data");
        if self.encoded.len() > MAX_MAIL {
            return tracing::warn!("a request is too long for the sandbox, and was dropped");
        }
        match self.waiting.is_empty().then(|| platform.post(&self.encoded)).flatten() {
            Some(end) => self.ends[..=urgency as usize].fill(end),
            None if urgency == Urgency::Now && self.waiting_bytes > MAX_WAITING => {}
            None => {
                self.waiting_bytes += self.encoded.len();
                self.waiting.push_back((self.encoded.clone(), urgency));
            }
        }
    }

    /// Moves what it can into the ring.
    pub fn top_up(&mut self, platform: &mut Platform) {
        while let Some((mail, urgency)) = self.waiting.front()
            && let Some(end) = platform.post(mail)
        {
            self.ends[..=*urgency as usize].fill(end);
            self.waiting_bytes -= mail.len();
            self.waiting.pop_front();
        }
    }

    fn has_unread(&self, platform: &Platform, urgency: Urgency) -> bool {
        !self.waiting.is_empty() || platform.collected() < self.ends[urgency as usize]
    }

    /// Whether the kernel has yet to read something that the next cut must show.
    pub fn holds_up_cut(&self, platform: &Platform) -> bool {
        platform.collected() < self.ends[Urgency::BeforeCut as usize]
            || self.waiting.iter().any(|(_, urgency)| *urgency == Urgency::BeforeCut)
    }

    /// When the kernel should read its mail, if it has any.
    pub fn deadline(&self, platform: &Platform) -> Option<Moment> {
        match self.has_unread(platform, Urgency::Now) {
            true => Some(Moment(0)),
            false => self.has_unread(platform, Urgency::Later).then(|| self.posted_at + LONGEST_DELAY),
        }
    }
}
