//! The gateway as a witness: how far a service's log is known to be committed, and who may go on from there.

use sabotage::Bug;
use serde::{Deserialize, Serialize};
use wire::Term;
use wire::traffic::{Outbound, OutboundBody};
use wire::witness::{Gap, Position, Proof, Purpose, Record};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lineage {
    /// The sender has all that was recorded here, or is of an earlier term of its timeline, which is the fence's concern.
    Sound,
    /// It is a new primary, and has yet to say what it goes on from.
    Unknown,
    /// It lacks something that clients may have seen, or a recovery has replaced it.
    Forked,
}

/// The first that a gateway has heard of a recovery's timeline, which ends all earlier ones. It is kept on disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    committed: Position,
    proof: Proof,
}

impl Recovery {
    pub fn or_later(self, other: Self) -> Self {
        if other.timeline() > self.timeline() { other } else { self }
    }

    fn timeline(self) -> u64 {
        self.committed.term.timeline()
    }
}

#[derive(Default)]
pub(crate) struct Witness {
    /// Since this gateway started.
    heard: Record,
    /// It says nothing of what has been let out since, so it only stands in until its timeline is heard again.
    saved: Recovery,
    /// The latest timeline that has been given out to be saved.
    saving: u64,
}

impl Witness {
    pub fn record(&self, is_leased: bool, is_listed: bool) -> Record {
        let Recovery { committed, proof } = self.latest();
        Record { committed, proof, is_leased, is_complete: self.heard.is_complete && is_listed, ..self.heard }
    }

    fn latest(&self) -> Recovery {
        Recovery { committed: self.heard.committed, proof: self.heard.proof }.or_later(self.saved)
    }

    /// An import begins the second timeline, and has no old group.
    fn unsaved(&self) -> Option<Recovery> {
        Some(self.latest()).filter(|it| it.timeline() > self.saved.timeline().max(1))
    }

    /// Gives each once.
    pub fn take_unsaved(&mut self) -> Option<Recovery> {
        self.unsaved().filter(|it| it.timeline() > self.saving).inspect(|it| self.saving = it.timeline())
    }

    pub fn note_saved(&mut self, recovery: Recovery) {
        self.saved = self.saved.or_later(recovery);
    }

    /// Whether the record is a recovery's first entry, which a restart would forget. Its founder must not count on it.
    pub fn awaits_disk(&self) -> bool {
        self.unsaved().is_some_and(|Recovery { committed, proof }| {
            proof.follows.is_some_and(|follows| begins_timeline(committed, follows))
        })
    }

    pub fn is_complete(&self) -> bool {
        self.heard.is_complete
    }

    /// Whether a recovery has replaced the group of that term.
    pub fn has_ended(&self, term: Term) -> bool {
        term.timeline() < self.latest().timeline() && term != Term::default()
    }

    /// Whether a recovery asks for its first entry to be recorded, which ends the old group.
    pub fn would_end_group(&self, message: &Outbound) -> bool {
        let OutboundBody::Record { follows, .. } = message.body else { return false };
        // An import begins the second timeline, and has no old group.
        (self.heard.committed.index > 0 || message.term.timeline() > 1)
            && self.latest().timeline() < message.term.timeline()
            && begins_timeline(message.statement().0, follows)
    }

    /// Records what a primary's message says is committed, before any packet of it can leave.
    pub fn hear(&mut self, message: &Outbound) -> Lineage {
        let (committed, proof) = message.statement();
        let lineage = self.judge(committed, proof, message.gaps());
        let is_news = committed.index > 0 && committed > self.heard.committed;
        if lineage == Lineage::Sound && is_news && !sabotage::is(Bug::GatewayForgetsCommits) {
            (self.heard.committed, self.heard.proof) = (committed, proof);
        }
        lineage
    }

    fn judge(&mut self, said: Position, proof: Proof, gaps: &[Gap]) -> Lineage {
        let (term, follows) = (said.term, proof.follows);
        // A recovery's primary may have failed as soon as its first entry was recorded, before the fence knew its term.
        if self.has_ended(term) {
            return Lineage::Forked;
        }
        let Record { committed, contradiction, backs, .. } = &mut self.heard;
        if term <= committed.term || committed.index == 0 {
            return Lineage::Sound;
        }
        if term.timeline() > committed.term.timeline() {
            *contradiction = None;
            return Lineage::Sound;
        }
        // What was recorded after a rally was backed can have reached nobody: its primary had lost its majority.
        let is_earlier = |follows: Position| follows < *committed && term != backs.term;
        // A successor of the primary that lacked it follows a later term, and may still have too short a log.
        let is_shorter = |follows: Position| follows.index < committed.index && backs.term <= committed.term;
        let is_left_out = gaps.iter().any(|gap| gap.contains(*committed));
        if is_left_out || follows.is_some_and(|follows| is_earlier(follows) || is_shorter(follows)) {
            *contradiction = Some((said, proof));
        }
        match follows {
            _ if contradiction.is_some() => Lineage::Forked,
            Some(_) => Lineage::Sound,
            None => Lineage::Unknown,
        }
    }

    /// A grant comes from a primary that had a majority after this record began, and so has told of all before it.
    pub fn note_granted(&mut self) {
        self.heard.is_complete = true;
    }

    /// Other gateways may have let things out in this one's place.
    pub fn note_forgotten(&mut self) {
        self.heard.is_complete = false;
    }

    pub fn consider(&mut self, purpose: Purpose) {
        if let Purpose::Rally { candidacy, last } = purpose
            && last >= self.latest().committed
            && candidacy.term >= self.heard.backs.next_for(candidacy.candidate)
        {
            self.heard.backs = candidacy;
        }
    }
}

fn begins_timeline(entry: Position, follows: Position) -> bool {
    follows.term.timeline() < entry.term.timeline() && follows.index.checked_add(1) == Some(entry.index)
}
