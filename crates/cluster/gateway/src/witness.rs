//! The gateway as a witness: how far a service's log is known to be committed, and who may go on from there.

use sabotage::Bug;
use serde::{Deserialize, Serialize};
use wire::Term;
use wire::traffic::Outbound;
use wire::witness::{Gap, Position, Proof, Purpose, Record};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lineage {
    /// The sender has all that was recorded here, or is of an earlier term, which is the fence's concern.
    Sound,
    /// It is a new primary, and has yet to say what it goes on from.
    Unknown,
    /// It lacks something that clients may have seen, or a recovery has replaced it.
    Forked,
}

/// From a file of release 0.1, in which a recovery went on under the old id. It ends all earlier terms.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recovery {
    committed: Position,
    proof: Proof,
}

#[derive(Default)]
pub(crate) struct Witness {
    /// Since this gateway started, and in its last run up to the last save.
    heard: Record,
    /// It says nothing of what has been let out since, so it only stands in until a later commit is heard.
    pub saved: Recovery,
}

impl Witness {
    pub fn record(&self, is_listed: bool) -> Record {
        let Recovery { committed, proof } = self.latest();
        Record { committed, proof, is_listed, ..self.heard }
    }

    /// What its next run should go on from, if it has heard anything.
    pub fn memory(&self) -> Option<Record> {
        (self.heard.committed.index > 0).then_some(Record { is_complete: false, ..self.heard })
    }

    /// It is then as a gateway that has been cut off since: it can object, but not vouch.
    pub fn recall(&mut self, memory: Record) {
        self.heard = Record { is_complete: false, ..memory };
    }

    fn latest(&self) -> Recovery {
        let Record { committed, proof, .. } = self.heard;
        if committed < self.saved.committed { self.saved } else { Recovery { committed, proof } }
    }

    pub fn is_complete(&self) -> bool {
        self.heard.is_complete
    }

    /// Whether a later term than that has committed something.
    pub fn has_ended(&self, term: Term) -> bool {
        term < self.latest().committed.term && term != Term::default()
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
        if term < self.saved.committed.term && term != Term::default() {
            return Lineage::Forked;
        }
        let Record { committed, contradiction, backs, .. } = &mut self.heard;
        if term <= committed.term || committed.index == 0 {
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
