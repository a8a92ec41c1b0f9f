//! A record of state version 1 becomes one of version 2, with no way back.

use crate::{Kind, RecordKey};

type Step = fn(&[u8]) -> Vec<u8>;

/// The kinds whose encoding has changed, each with its steps in order. Fields are encoded one after
/// another, so the step for a new last field appends that field's bytes.
const STEPS: &[(Kind, Step)] = &[
    // A thread's registers end with its segments, which are zero for a 64-bit thread.
    (Kind(10), |registers| [registers, &[0]].concat()),
];

pub(crate) fn read(key: RecordKey, value: &[u8]) -> Vec<u8> {
    let steps = STEPS.iter().filter(|(kind, _)| *kind == key.kind);
    steps.fold(value.to_vec(), |value, (_, step)| step(&value))
}

pub(crate) fn changes(kind: Kind) -> bool {
    STEPS.iter().any(|(changed, _)| *changed == kind)
}
