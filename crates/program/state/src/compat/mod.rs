//! What each state version has changed. Versions 3 to 5 only add kinds of record.
//!
//! A new kind needs no translation, if having no records of it means what the version before did.

pub(crate) mod v1;

use std::ops::Range;

/// A version adds only kinds that the kernel of the version before doesn't take for its own.
const ADDED_IN_3: Range<u8> = 192..255;
const ADDED_IN_4: Range<u8> = 144..160;
/// The sandbox's, and from 138 on the kernel's.
const ADDED_IN_5: Range<u8> = 136..144;

pub(crate) const ADDED_SINCE_2: &[Range<u8>] = &[ADDED_IN_3, ADDED_IN_4, ADDED_IN_5];
pub(crate) const ADDED_SINCE_3: &[Range<u8>] = &[ADDED_IN_4, ADDED_IN_5];
pub(crate) const ADDED_SINCE_4: &[Range<u8>] = &[ADDED_IN_5];
