//! When a primary makes way because an operator's files don't reach it, as with a full disk. Two others have them.

use std::time::{Duration, Instant};

use operations::OperationId;

/// A primary that has only missed the files is sent them before it is asked again this much later.
const TIME_TO_GET_THEM: Duration = Duration::from_secs(1);
const TIME_TO_HAND_OVER: Duration = Duration::from_secs(2);
const MOST_REMEMBERED: usize = 64;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Need {
    Copy(OperationId),
    /// Of this revision.
    Update(u64),
}

#[derive(Default)]
pub(crate) struct MissingFiles {
    /// Since when each has failed, until the primary makes way for it. It does so once, since no node may have them.
    unmet: Vec<(Need, Option<Instant>)>,
    makes_way_until: Option<Instant>,
}

impl MissingFiles {
    pub(super) fn note(&mut self, now: Instant, need: Need) {
        let Some((_, since)) = self.unmet.iter_mut().find(|(known, _)| *known == need) else {
            self.unmet.insert(0, (need, Some(now)));
            return self.unmet.truncate(MOST_REMEMBERED);
        };
        if since.take_if(|since| now >= *since + TIME_TO_GET_THEM).is_some() {
            self.makes_way_until = Some(now + TIME_TO_HAND_OVER);
        }
    }

    pub(super) fn has_lacked_update_after(&self, revision: u64) -> bool {
        self.unmet.iter().any(|(need, _)| matches!(need, Need::Update(it) if *it > revision))
    }

    pub fn should_make_way(&self, now: Instant) -> bool {
        self.makes_way_until.is_some_and(|until| now < until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_primary_makes_way_once_for_files_that_stay_away() {
        let (mut missing, start) = (MissingFiles::default(), Instant::now());
        let makes_way = [0, 500, 1000, 2500, 3000, 9000].map(|millis| {
            let now = start + Duration::from_millis(millis);
            missing.note(now, Need::Update(1));
            missing.should_make_way(now)
        });
        assert_eq!(makes_way, [false, false, true, true, false, false]);
    }
}
