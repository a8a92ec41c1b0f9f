//! The gateway as a witness: how far a service's log is known to be committed, and who may go on from there.

use sabotage::Bug;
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

#[derive(Default)]
pub(crate) struct Witness(Record);

impl Witness {
    pub fn record(&self, is_leased: bool, is_listed: bool) -> Record {
        Record { is_leased, is_complete: self.0.is_complete && is_listed, ..self.0 }
    }

    pub fn is_complete(&self) -> bool {
        self.0.is_complete
    }

    /// Whether a recovery has replaced the group of that term.
    pub fn has_ended(&self, term: Term) -> bool {
        term.timeline() < self.0.committed.term.timeline() && term != Term::default()
    }

    /// Whether a recovery asks for its first entry to be recorded, which ends the old group.
    pub fn would_end_group(&self, message: &Outbound) -> bool {
        let OutboundBody::Record { follows, .. } = message.body else { return false };
        let is_later = |other: Position| other.term.timeline() < message.term.timeline();
        // An import begins the second timeline, and has no old group.
        (self.0.committed.index > 0 || message.term.timeline() > 1)
            && is_later(self.0.committed)
            && is_later(follows)
            && follows.index.checked_add(1) == Some(message.committed)
    }

    /// Records what a primary's message says is committed, before any packet of it can leave.
    pub fn hear(&mut self, message: &Outbound) -> Lineage {
        let (committed, proof) = message.statement();
        let lineage = self.judge(committed, proof, message.gaps());
        let is_news = committed.index > 0 && committed > self.0.committed;
        if lineage == Lineage::Sound && is_news && !sabotage::is(Bug::GatewayForgetsCommits) {
            (self.0.committed, self.0.proof) = (committed, proof);
        }
        lineage
    }

    fn judge(&mut self, said: Position, proof: Proof, gaps: &[Gap]) -> Lineage {
        let (term, follows) = (said.term, proof.follows);
        // A recovery's primary may have failed as soon as its first entry was recorded, before the fence knew its term.
        if self.has_ended(term) {
            return Lineage::Forked;
        }
        let Record { committed, contradiction, backs, .. } = &mut self.0;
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
        self.0.is_complete = true;
    }

    /// Other gateways may have let things out in this one's place.
    pub fn note_forgotten(&mut self) {
        self.0.is_complete = false;
    }

    pub fn consider(&mut self, purpose: Purpose) {
        if let Purpose::Rally { candidacy, last } = purpose
            && last >= self.0.committed
            && candidacy.term >= self.0.backs.next_for(candidacy.candidate)
        {
            self.0.backs = candidacy;
        }
    }
}
