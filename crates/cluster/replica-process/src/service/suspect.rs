//! Which of the program's processes has made this replica's sandbox fail.
//!
//! Each replica goes by what it has seen itself. It leads again only if the others have failed too, or can't lead.

use std::time::{Duration, Instant};

use sandbox::SpaceId;

/// Longer than a replica ever waits between two tries.
const MEMORY: Duration = Duration::from_secs(40);

#[derive(Default)]
pub(crate) struct Suspect {
    last: Option<(SpaceId, Instant)>,
    is_repeated: bool,
}

impl Suspect {
    pub fn note_failure(&mut self, now: Instant, space: Option<SpaceId>) {
        self.is_repeated = space.is_some() && self.recent(now) == space;
        self.last = space.map(|space| (space, now));
    }

    /// The space that has failed the last two tries.
    pub fn take_culprit(&mut self, now: Instant) -> Option<SpaceId> {
        let culprit = self.recent(now).filter(|_| self.is_repeated)?;
        *self = Self::default();
        Some(culprit)
    }

    fn recent(&self, now: Instant) -> Option<SpaceId> {
        self.last.filter(|(_, at)| now < *at + MEMORY).map(|(space, _)| space)
    }
}
