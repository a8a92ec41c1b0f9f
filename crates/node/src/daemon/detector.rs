//! Decides from heartbeats which replicas on other nodes have failed.
//!
//! Silence is counted in the observer's own ticks, each of which first reads all that has arrived. So an
//! observer that was paused or starved suspects nobody for it. A wrong verdict costs time, never safety.
//!
//! A primary whose machine loses or delays many packets is never silent for long, and yet its clients stall.
//! It is suspected too, if the service's other replica is heard well: else the fault may be here, or everywhere.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use wire::{NodeId, ServiceId};

use super::lateness::{Lateness, Passage};
use super::patience::Patience;
use super::reception::Reception;
use crate::channel::Verdict;

pub(super) const TICK: Duration = Duration::from_millis(40);
/// Primaries beat at every tick. Nothing waits on another replica's failure, so those beat this seldom.
pub(super) const TICKS_PER_SLOW_BEAT: u64 = 5;
const OTHERS_PATIENCE: u32 = 25;

/// What a node says of one of its replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Pulse {
    pub verdict: Verdict,
    pub primary: bool,
}

/// The replica of a service on another node.
pub(super) type Peer = (ServiceId, NodeId);

#[derive(Default)]
struct Watch {
    /// `None` until the first beat, or until patience runs out.
    verdict: Option<Verdict>,
    is_primary: bool,
    silent_ticks: u32,
}

/// The way from another node to this one.
#[derive(Default)]
struct Link {
    reception: Reception,
    lateness: Lateness,
}

impl Link {
    fn is_clearly_worse_than(&self, other: &Self) -> bool {
        other.reception.is_flawless()
            && (self.reception.is_lossy() || (self.lateness.is_slow() && other.lateness.is_prompt()))
    }
}

#[derive(Default)]
pub(super) struct Detector {
    watches: BTreeMap<Peer, Watch>,
    links: BTreeMap<NodeId, Link>,
    patience: Patience,
    /// Verdicts that have changed, for the caller to take.
    pub changes: Vec<(Peer, Verdict)>,
}

impl Detector {
    pub fn watch_only(&mut self, peers: impl IntoIterator<Item = Peer>) {
        let mut before = std::mem::take(&mut self.watches);
        self.watches =
            peers.into_iter().map(|peer| (peer, before.remove(&peer).unwrap_or_default())).collect();
    }

    /// Takes the serial and the times of a node's beat, before its pulses.
    pub fn count(&mut self, node: NodeId, serial: u8, passage: Passage) {
        let link = self.links.entry(node).or_default();
        link.reception.note(serial);
        link.lateness.note(passage);
    }

    /// Some node, perhaps this one, is sending all that it can. Beats that are lost or late meanwhile may
    /// have met its traffic, and are no evidence against anyone. Silence still is.
    pub fn note_full_link(&mut self) {
        self.links.clear();
    }

    pub fn hear(&mut self, peer: Peer, mut pulse: Pulse) {
        if pulse.primary && matches!(pulse.verdict, Verdict::Alive(_)) && self.is_alone_in_trouble(peer) {
            pulse.verdict = Verdict::Suspected;
        }
        let Some(watch) = self.watches.get_mut(&peer) else { return };
        if watch.is_primary && pulse.primary {
            self.patience.note_silence(peer.1, watch.silent_ticks);
        }
        (watch.is_primary, watch.silent_ticks) = (pulse.primary, 0);
        if watch.verdict.replace(pulse.verdict) != Some(pulse.verdict) {
            self.changes.push((peer, pulse.verdict));
        }
    }

    fn is_alone_in_trouble(&self, (service, node): Peer) -> bool {
        let is_troubled = |link: &&Link| link.reception.is_lossy() || link.lateness.is_slow();
        let Some(link) = self.links.get(&node).filter(is_troubled) else { return false };
        self.watches.iter().any(|(&(of, other), watch)| {
            of == service
                && matches!(watch.verdict, Some(Verdict::Alive(_)))
                && self.links.get(&other).is_some_and(|other| link.is_clearly_worse_than(other))
        })
    }

    pub fn tick(&mut self) {
        self.patience.tick();
        for (peer, watch) in &mut self.watches {
            watch.silent_ticks = watch.silent_ticks.saturating_add(1);
            let patience = if watch.is_primary { self.patience.ticks_for(peer.1) } else { OTHERS_PATIENCE };
            if watch.silent_ticks >= patience
                && watch.verdict.replace(Verdict::Suspected) != Some(Verdict::Suspected)
            {
                self.changes.push((*peer, Verdict::Suspected));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::channel::Life;

    const PRIMARY: Pulse = Pulse { verdict: Verdict::Alive(Life(1)), primary: true };
    const BACKUP: Pulse = Pulse { primary: false, ..PRIMARY };

    fn peer() -> Peer {
        (ServiceId(1), "n2".parse().unwrap())
    }

    fn passage(beat: u8, transit_ms: u64) -> Passage {
        let sent = TICK * beat.into();
        Passage { sent, arrived: sent + Duration::from_millis(transit_ms) }
    }

    fn after_hearing(pulse: Option<Pulse>) -> Detector {
        let mut detector = Detector::default();
        detector.watch_only([peer()]);
        pulse.into_iter().for_each(|pulse| detector.hear(peer(), pulse));
        detector.changes.clear();
        detector
    }

    fn suspects_at_next_tick(detector: &mut Detector) -> bool {
        detector.tick();
        std::mem::take(&mut detector.changes) == [(peer(), Verdict::Suspected)]
    }

    fn time_to_suspect(detector: &mut Detector) -> u128 {
        (TICK * (1..100).find(|_| suspects_at_next_tick(detector)).unwrap()).as_millis()
    }

    #[test]
    fn a_silent_primary_is_suspected_sooner_than_a_silent_backup() {
        assert_eq!(time_to_suspect(&mut after_hearing(Some(PRIMARY))), 200);
        assert_eq!(time_to_suspect(&mut after_hearing(Some(BACKUP))), 1000);
    }

    #[test]
    fn a_primary_that_was_suspected_in_vain_gets_longer_but_no_more_than_a_second() {
        let mut detector = after_hearing(Some(PRIMARY));
        let mut suspect_in_vain = || {
            let time = time_to_suspect(&mut detector);
            detector.hear(peer(), PRIMARY);
            detector.changes.clear();
            time
        };
        assert_eq!([(); 4].map(|()| suspect_in_vain()), [200, 600, 1000, 1000]);
    }

    #[test]
    fn a_peer_that_never_spoke_is_suspected_once() {
        let mut detector = after_hearing(None);
        time_to_suspect(&mut detector);
        assert!((0..100).all(|_| !suspects_at_next_tick(&mut detector)));
    }

    #[test]
    fn three_lost_beats_in_a_row_raise_no_suspicion() {
        let mut detector = after_hearing(Some(PRIMARY));
        for count in 1..100 {
            assert!(!suspects_at_next_tick(&mut detector));
            if count % 4 == 0 {
                detector.hear(peer(), PRIMARY);
            }
        }
    }

    #[test]
    fn a_lossy_primary_is_suspected_only_if_the_other_backup_is_heard_well() {
        let backup = (ServiceId(1), "n3".parse().unwrap());
        for (backups_stride, is_suspected) in [(1, true), (2, false)] {
            let mut detector = Detector::default();
            detector.watch_only([peer(), backup]);
            for beat in 0..10 {
                detector.count(backup.1, beat * backups_stride, passage(beat, 0));
                detector.hear(backup, BACKUP);
                detector.count(peer().1, beat * 2, passage(beat, 0));
                detector.hear(peer(), PRIMARY);
            }
            assert_eq!(detector.changes.contains(&(peer(), Verdict::Suspected)), is_suspected);
        }
    }

    #[test]
    fn a_slow_primary_is_suspected_only_if_the_other_backup_is_prompt() {
        let backup = (ServiceId(1), "n3".parse().unwrap());
        for (backups_delay, is_suspected) in [(0, true), (40, false)] {
            let mut detector = Detector::default();
            detector.watch_only([peer(), backup]);
            for beat in 0..40 {
                let has_begun = u64::from(beat > 0);
                detector.count(backup.1, beat, passage(beat, has_begun * backups_delay));
                detector.hear(backup, BACKUP);
                detector.count(peer().1, beat, passage(beat, has_begun * 40));
                detector.hear(peer(), PRIMARY);
            }
            assert_eq!(detector.changes.contains(&(peer(), Verdict::Suspected)), is_suspected);
        }
    }

    #[test]
    fn a_reported_failure_counts_at_once() {
        let mut detector = after_hearing(Some(PRIMARY));
        detector.hear(peer(), Pulse { verdict: Verdict::Gone(Life(1)), primary: false });
        assert_eq!(detector.changes, [(peer(), Verdict::Gone(Life(1)))]);
    }
}
