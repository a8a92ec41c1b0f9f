//! What lets replicas tell a gateway that repeats a primary's words from one that makes them up.
//!
//! A witness's word can hold a service until an operator gives up its connections. So a primary seals all that it
//! tells gateways about the log, with a secret that is made with the group, and that every disk of it has.

use std::fmt;

use serde::{Deserialize, Serialize};
use wire::witness::{Candidacy, Position, Proof, Record, Seal};
use wire::{ServiceId, Term};

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(pub [u8; blake3::KEY_LEN]);

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Secret")
    }
}

impl Secret {
    pub fn seal(&self, service: ServiceId, committed: Position, follows: Option<Position>) -> Seal {
        let (told, follows) = (follows.is_some().into(), follows.unwrap_or_default());
        self.on([service.0, committed.term.0, committed.index, told, follows.term.0, follows.index])
    }

    pub(crate) fn candidacy(&self, service: ServiceId, term: Term, candidate: u64) -> Candidacy {
        Candidacy { term, candidate, seal: self.on([service.0, term.0, candidate]) }
    }

    fn on<const N: usize>(&self, words: [u64; N]) -> Seal {
        let hash = blake3::keyed_hash(&self.0, words.map(u64::to_le_bytes).as_flattened());
        Seal(*hash.as_bytes().first_chunk().expect("a hash is longer"))
    }

    /// Whether primaries have said all that `record` holds against a log that ends at `last`, and that
    /// may be known to have left its position out.
    pub(crate) fn bears_out(
        &self,
        service: ServiceId,
        record: &Record,
        last: Position,
        is_left_out: bool,
    ) -> bool {
        let was_said = |committed, proof: Proof| self.seal(service, committed, proof.follows) == proof.seal;
        let Record { committed, proof, contradiction, .. } = *record;
        if is_left_out {
            return was_said(committed, proof);
        }
        let Some((later, its_proof)) = contradiction else {
            return committed <= last || was_said(committed, proof);
        };
        was_said(committed, proof)
            && was_said(later, its_proof)
            && later.term > committed.term
            && its_proof.follows.is_some_and(|follows| follows < committed || follows.index < committed.index)
    }
}
