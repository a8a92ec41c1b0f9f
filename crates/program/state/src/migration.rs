//! What each state version has changed. A record of version 1 becomes one of version 2, with no way back.
//! Version 3 only adds kinds.
//!
//! A new kind needs no step here, if having no records of it means what the version before did.

use std::ops::Range;

use crate::{Kind, RecordKey};

const KERNELS_SECOND_STRETCH: Range<u8> = 192..255;
/// None may be under 128: version 2's kernel would take those records for its own.
pub(crate) const ADDED_IN_3: &[Range<u8>] = &[KERNELS_SECOND_STRETCH];

type Step = fn(&[u8]) -> Vec<u8>;

/// The kinds whose encoding has changed, each with its steps in order. Fields are encoded one after
/// another, so the step for a new last field appends that field's bytes.
const STEPS: &[(Kind, Step)] = &[
    // A thread's registers end with its segments, which are zero for a 64-bit thread.
    (Kind(10), |registers| [registers, &[0]].concat()),
];

pub(crate) fn from_version_1(key: RecordKey, value: &[u8]) -> Vec<u8> {
    let steps = STEPS.iter().filter(|(kind, _)| *kind == key.kind);
    steps.fold(value.to_vec(), |value, (_, step)| step(&value))
}

pub(crate) fn changes(kind: Kind) -> bool {
    STEPS.iter().any(|(changed, _)| *changed == kind)
}
