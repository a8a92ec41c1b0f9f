//! Which of the program's processes has made this replica's sandbox fail.
//!
//! Each replica goes by what it has seen itself. It leads again only if the others have failed too, or can't lead.

use std::time::{Duration, Instant};

use sandbox::SpaceId;

/// While a process fails wherever it runs, a replica's first tries follow each other sooner than this. After a longer
/// time it has probably run well, here or elsewhere, and a process that is stopped stays so.
const MEMORY: Duration = Duration::from_secs(10);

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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_that_has_run_well_in_between_is_no_culprit() {
        let (began, space) = (Instant::now(), Some(SpaceId(7)));
        let culprit = |seconds: [u64; 3]| {
            let [first, second, next_try] = seconds.map(|it| began + Duration::from_secs(it));
            let mut suspect = Suspect::default();
            suspect.note_failure(first, space);
            suspect.note_failure(second, space);
            suspect.take_culprit(next_try)
        };
        assert_eq!(culprit([0, 1, 2]), space);
        assert_eq!(culprit([0, 30, 31]), None);
        assert_eq!(culprit([0, 1, 31]), None);
    }
}
