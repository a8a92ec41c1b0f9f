//! What each state version has changed. A record of version 1 becomes one of version 2, with no way back.
//! Versions 3 and 4 only add kinds.
//!
//! A new kind needs no step here, if having no records of it means what the version before did.

use std::ops::Range;

use crate::{Kind, RecordKey};

/// A version adds only kinds that the kernel of the version before doesn't take for its own.
const ADDED_IN_3: Range<u8> = 192..255;
/// The sandbox's, and from 144 on the kernel's.
const ADDED_IN_4: Range<u8> = 136..160;

pub(crate) const ADDED_SINCE_2: &[Range<u8>] = &[ADDED_IN_3, ADDED_IN_4];
pub(crate) const ADDED_SINCE_3: &[Range<u8>] = &[ADDED_IN_4];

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
