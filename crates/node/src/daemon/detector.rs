//! Decides from heartbeats which replicas on other nodes have failed.
//!
//! Silence is counted in the observer's own ticks, each of which first reads all that has arrived. So an
//! observer that was paused or starved suspects nobody for it. A wrong verdict costs time, never safety.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use wire::{NodeId, ServiceId};

use crate::channel::Life;

pub(super) const TICK: Duration = Duration::from_millis(40);
/// Primaries beat at every tick. Nothing waits on another replica's failure, so those beat this seldom.
pub(super) const TICKS_PER_SLOW_BEAT: u64 = 5;
const PRIMARY_PATIENCE: u32 = 5;
const OTHERS_PATIENCE: u32 = 25;

/// What a node says of one of its replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Pulse {
    Primary(Life),
    Other(Life),
    Failed,
}

/// The replica of a service on another node.
pub(super) type Peer = (ServiceId, NodeId);
/// The life in which a peer is running, or `None` if it is suspected.
pub(super) type Verdict = Option<Life>;

struct Watch {
    /// `None` until the first beat, or until patience runs out.
    verdict: Option<Verdict>,
    ticks_left: u32,
}

#[derive(Default)]
pub(super) struct Detector {
    watches: BTreeMap<Peer, Watch>,
    changes: Vec<(Peer, Verdict)>,
}

impl Detector {
    pub fn hear(&mut self, peer: Peer, pulse: Pulse) {
        let Some(watch) = self.watches.get_mut(&peer) else { return };
        let (verdict, patience) = match pulse {
            Pulse::Primary(life) => (Some(life), PRIMARY_PATIENCE),
            Pulse::Other(life) => (Some(life), OTHERS_PATIENCE),
            Pulse::Failed => (None, 0),
        };
        watch.ticks_left = patience;
        if watch.verdict.replace(verdict) != Some(verdict) {
            self.changes.push((peer, verdict));
        }
    }

    /// Ends a tick in which `peers` are the ones to watch, and returns the verdicts that changed.
    pub fn tick(&mut self, peers: impl Iterator<Item = Peer>) -> Vec<(Peer, Verdict)> {
        let mut before = std::mem::take(&mut self.watches);
        for peer in peers {
            let mut watch = before.remove(&peer).unwrap_or(Watch { verdict: None, ticks_left: OTHERS_PATIENCE });
            watch.ticks_left = watch.ticks_left.saturating_sub(1);
            if watch.ticks_left == 0 && watch.verdict.replace(None) != Some(None) {
                self.changes.push((peer, None));
            }
            self.watches.insert(peer, watch);
        }
        std::mem::take(&mut self.changes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn peer() -> Peer {
        (ServiceId(1), "n2".parse().unwrap())
    }

    fn tick(detector: &mut Detector) -> Vec<Verdict> {
        detector.tick([peer()].into_iter()).into_iter().map(|(_, verdict)| verdict).collect()
    }

    fn after_hearing(pulse: Pulse) -> Detector {
        let mut detector = Detector::default();
        tick(&mut detector);
        detector.hear(peer(), pulse);
        assert_eq!(tick(&mut detector), [Some(Life(1))]);
        detector
    }

    fn time_to_suspect(detector: &mut Detector) -> Duration {
        TICK * (1..100).find(|_| tick(detector) == [None]).unwrap()
    }

    #[test]
    fn a_silent_primary_is_suspected_sooner_than_a_silent_backup() {
        assert_eq!(time_to_suspect(&mut after_hearing(Pulse::Primary(Life(1)))).as_millis(), 160);
        assert_eq!(time_to_suspect(&mut after_hearing(Pulse::Other(Life(1)))).as_millis(), 960);
    }

    #[test]
    fn a_peer_that_never_spoke_is_suspected_once() {
        let mut detector = Detector::default();
        time_to_suspect(&mut detector);
        assert!((0..100).all(|_| tick(&mut detector).is_empty()));
    }

    #[test]
    fn three_lost_beats_in_a_row_raise_no_suspicion() {
        let mut detector = after_hearing(Pulse::Primary(Life(1)));
        for count in 1..100 {
            if count % 4 == 0 {
                detector.hear(peer(), Pulse::Primary(Life(1)));
            }
            assert_eq!(tick(&mut detector), []);
        }
    }

    #[test]
    fn a_reported_failure_and_a_new_life_count_at_once() {
        let mut detector = after_hearing(Pulse::Primary(Life(1)));
        detector.hear(peer(), Pulse::Other(Life(2)));
        detector.hear(peer(), Pulse::Failed);
        assert_eq!(tick(&mut detector), [Some(Life(2)), None]);
    }
}
