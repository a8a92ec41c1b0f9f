//! The order of records.

use std::cmp::Ordering;

use model::RecordState;

use crate::Claim;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The new record is the one that is held, or is beaten by it.
    Keep,
    /// It beats the one that is held.
    Take,
    /// Both can't be right, and neither beats the other. Keep what you have, and show it.
    Conflict,
    /// Both can be held.
    Unrelated,
}

/// What one who holds a record does on hearing of another.
pub fn merge(held: &Claim, new: &Claim) -> Verdict {
    if held.id == new.id {
        let rank = |it: &Claim| (it.generation, it.state == RecordState::Removed);
        return match rank(new).cmp(&rank(held)) {
            Ordering::Greater => Verdict::Take,
            Ordering::Equal if new.digest != held.digest && new.state != RecordState::Removed => {
                Verdict::Conflict
            }
            _ => Verdict::Keep,
        };
    }
    match (replaces(held, new), replaces(new, held)) {
        (true, false) => Verdict::Keep,
        (false, true) => Verdict::Take,
        _ if held.is_in_force() && new.is_in_force() && held.clashes_with(new) => Verdict::Conflict,
        _ if is_outrun(new, held) => Verdict::Conflict,
        _ => Verdict::Unrelated,
    }
}

/// Whether the service that a successor was copied from has gone on since, even if it has ended by now.
fn is_outrun(successor: &Claim, old: &Claim) -> bool {
    successor.is_in_force() && successor.copied_from == Some(old.id) && !replaces(successor, old)
}

fn replaces(later: &Claim, earlier: &Claim) -> bool {
    later.state != RecordState::Pending
        && later.replaces.get(&earlier.id).is_some_and(|up_to| earlier.generation <= *up_to)
}
