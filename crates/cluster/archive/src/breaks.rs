//! When the backups are left alone, since points keep breaking off and each try costs one of them a copy of its state.

use std::collections::BTreeSet;
use std::time::Duration;

use model::{NodeId, Term};

/// The rest is so many times as long as the last point was under way.
const REST: u32 = 4;

/// The points that have broken off since the last whole one.
#[derive(Default)]
pub struct Breaks(BTreeSet<(Term, NodeId)>);

impl Breaks {
    /// A failover or a backup's death explains one break, and the next try may well succeed. So only a backup's second
    /// in one term earns a rest.
    pub fn rest_after(&mut self, term: Term, backup: NodeId, took: Duration) -> Duration {
        self.0.retain(|(earlier, _)| *earlier == term);
        if self.0.insert((term, backup)) { Duration::ZERO } else { REST * took }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn faults_in_a_row_delay_no_point_but_tries_that_keep_failing_without_one_do() {
        let mut breaks = Breaks::default();
        let tries = [(1, "n1"), (2, "n1"), (2, "n2"), (2, "n1"), (2, "n2"), (3, "n2")];
        let rests = tries.map(|(term, backup)| {
            breaks.rest_after(Term(term), backup.parse().unwrap(), Duration::from_secs(10)).as_secs()
        });
        assert_eq!(rests, [0, 0, 0, 40, 40, 0]);
    }
}
