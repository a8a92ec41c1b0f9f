//! Decides from heartbeats which replicas on other nodes have failed.
//!
//! Silence is counted in the observer's own ticks, each of which first reads all that has arrived. So an
//! observer that was paused or starved suspects nobody for it. A wrong verdict costs time, never safety.
//!
//! A primary whose machine loses or delays many packets, coming or going, is never silent for long, and yet its
//! clients stall. It is suspected too, if the link to the service's other replica is good: else the fault may be
//! here, or everywhere.

use std::collections::BTreeMap;
use std::time::Duration;

use hosting::channel::Verdict;
use serde::{Deserialize, Serialize};
use wire::{NodeId, ServiceId};

use super::link::{Grade, Link, Quality, Sounding};
use super::patience::Patience;

pub(super) const TICK: Duration = Duration::from_millis(40);
/// Busy primaries beat at every tick. Few clients or none wait on another replica's failure, so those beat this seldom.
pub(super) const TICKS_PER_SLOW_BEAT: u64 = 5;
/// What a quiet primary gets on top of a busy one's patience: it too may then lose two beats in a row.
const QUIET_ALLOWANCE: u32 = 12;
const OTHERS_PATIENCE: u32 = 25;
/// A link that turns slow within this many ticks of a service's arrival has been filled by that service.
const SETTLING_IN: u32 = 75;

/// What a node says of one of its replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Pulse {
    pub verdict: Verdict,
    pub primary: bool,
    /// Whether it has little to do, on a node with many replicas to speak for.
    pub quiet: bool,
}

impl Pulse {
    pub fn beats_fast(self) -> bool {
        self.primary && !self.quiet
    }
}

/// The replica of a service on another node.
pub(super) type Peer = (ServiceId, NodeId);

#[derive(Default)]
struct Watch {
    /// `None` until the first beat, or until patience runs out.
    verdict: Option<Verdict>,
    last_pulse: Option<Pulse>,
    silent_ticks: u32,
}

/// A service that is leaving a slow machine, or has just left it.
struct Flight {
    from: NodeId,
    ticks: u32,
}

#[derive(Default)]
pub(super) struct Detector {
    watches: BTreeMap<Peer, Watch>,
    links: BTreeMap<NodeId, Link>,
    patience: Patience,
    flights: BTreeMap<ServiceId, Flight>,
    /// Verdicts that have changed, for the caller to take.
    pub changes: Vec<(Peer, Verdict)>,
}

impl Detector {
    pub fn watch_only(&mut self, peers: impl IntoIterator<Item = Peer>) {
        let mut before = std::mem::take(&mut self.watches);
        self.watches =
            peers.into_iter().map(|peer| (peer, before.remove(&peer).unwrap_or_default())).collect();
    }

    /// Takes what a node's beat shows of the link, before its pulses.
    pub fn sound(&mut self, node: NodeId, sounding: Sounding) {
        self.links.entry(node).or_default().note(sounding);
    }

    /// How a node's beats get here.
    pub fn reception_of(&self, node: NodeId) -> Quality {
        self.links.get(&node).map(Link::inward).unwrap_or_default()
    }

    /// Whether a link should carry a beat at every tick, so that its trouble, or the end of it, shows soon.
    pub fn has_doubts_about(&self, node: NodeId) -> bool {
        self.links.get(&node).is_some_and(|link| !link.quality().is_good())
    }

    /// Some node, perhaps this one, is sending all that it can. Beats that are lost or late meanwhile may
    /// have met its traffic, and are no evidence against anyone. Silence still is.
    pub fn note_full_link(&mut self) {
        self.links.values_mut().for_each(Link::forgive);
    }

    pub fn hear(&mut self, peer: Peer, mut pulse: Pulse) {
        if pulse.primary && matches!(pulse.verdict, Verdict::Alive(_)) && self.is_alone_in_trouble(peer) {
            pulse.verdict = Verdict::Suspected;
        }
        let Some(watch) = self.watches.get_mut(&peer) else { return };
        if let Some(last) = watch.last_pulse.replace(pulse).filter(|last| last.primary && pulse.primary) {
            let skipped = if last.quiet { TICKS_PER_SLOW_BEAT as u32 - 1 } else { 0 };
            self.patience.note_silence(peer.1, watch.silent_ticks.saturating_sub(skipped));
        }
        watch.silent_ticks = 0;
        if watch.verdict.replace(pulse.verdict) != Some(pulse.verdict) {
            self.changes.push((peer, pulse.verdict));
        }
    }

    fn is_alone_in_trouble(&mut self, (service, node): Peer) -> bool {
        let Some(link) = self.links.get(&node).map(Link::quality) else { return false };
        let mut others = self
            .watches
            .iter()
            .filter(|((of, _), watch)| *of == service && matches!(watch.verdict, Some(Verdict::Alive(_))))
            .filter_map(|((_, other), _)| self.links.get(other).map(Link::quality));
        if link.loss == Grade::Bad {
            return others.any(|other| other.loss == Grade::Good);
        }
        link.delay == Grade::Bad && others.any(Quality::is_good) && self.may_flee((service, node))
    }

    /// A service that fills its primary's link will fill the next one's too, and must not be chased around.
    /// So one that has brought its slowness along stays, for as long as that lasts.
    fn may_flee(&mut self, (service, node): Peer) -> bool {
        let flight = self.flights.entry(service).or_insert(Flight { from: node, ticks: 0 });
        flight.ticks = 0;
        flight.from == node
    }

    pub fn tick(&mut self) {
        self.patience.tick();
        self.flights.retain(|_, flight| {
            flight.ticks += 1;
            flight.ticks < SETTLING_IN
        });
        for (peer, watch) in &mut self.watches {
            watch.silent_ticks = watch.silent_ticks.saturating_add(1);
            let patience = match watch.last_pulse.filter(|pulse| pulse.primary) {
                Some(Pulse { quiet: false, .. }) => self.patience.ticks_for(peer.1),
                Some(Pulse { quiet: true, .. }) => self.patience.ticks_for(peer.1) + QUIET_ALLOWANCE,
                None => OTHERS_PATIENCE,
            };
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
    use crate::daemon::lateness::Passage;
    use hosting::channel::Life;

    const PRIMARY: Pulse = Pulse { verdict: Verdict::Alive(Life(1)), primary: true, quiet: false };
    const BACKUP: Pulse = Pulse { primary: false, ..PRIMARY };

    fn peer() -> Peer {
        (ServiceId(1), "n2".parse().unwrap())
    }

    fn sounding(serial: u8, transit_ms: u64) -> Sounding {
        let sent = TICK * serial.into();
        let passage = Passage { sent, arrived: sent + Duration::from_millis(transit_ms) };
        Sounding { serial, passage: Some(passage), outward: Quality::default() }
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
        assert_eq!(time_to_suspect(&mut after_hearing(Some(Pulse { quiet: true, ..PRIMARY }))), 680);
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
                detector.sound(backup.1, sounding(beat * backups_stride, 0));
                detector.hear(backup, BACKUP);
                detector.sound(peer().1, sounding(beat * 2, 0));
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
                detector.sound(backup.1, sounding(beat, has_begun * backups_delay));
                detector.hear(backup, BACKUP);
                detector.sound(peer().1, sounding(beat, has_begun * 40));
                detector.hear(peer(), PRIMARY);
            }
            assert_eq!(detector.changes.contains(&(peer(), Verdict::Suspected)), is_suspected);
        }
    }

    #[test]
    fn a_moment_with_a_full_link_does_not_make_a_delay_usual() {
        let mut detector = Detector::default();
        detector.sound(peer().1, sounding(0, 0));
        detector.note_full_link();
        (1..20).for_each(|beat| detector.sound(peer().1, sounding(beat, 600)));
        assert_eq!(detector.reception_of(peer().1).delay, Grade::Bad);
    }

    #[test]
    fn a_primary_that_hears_slowly_is_suspected_unless_the_slowness_came_with_the_service() {
        let (first, second) = (peer(), (ServiceId(1), "n3".parse().unwrap()));
        for (calm_ticks, is_suspected) in [(SETTLING_IN, true), (10, false)] {
            let mut detector = Detector::default();
            detector.watch_only([first, second]);
            let mut suspects = |primary: Peer, backup: Peer, delay| {
                detector.sound(backup.1, sounding(0, 0));
                detector.hear(backup, BACKUP);
                let outward = Quality { delay, ..Quality::default() };
                detector.sound(primary.1, Sounding { outward, ..sounding(0, 0) });
                detector.hear(primary, PRIMARY);
                detector.tick();
                std::mem::take(&mut detector.changes).contains(&(primary, Verdict::Suspected))
            };
            assert!(suspects(first, second, Grade::Bad));
            assert!((0..calm_ticks).all(|_| !suspects(second, first, Grade::Good)));
            assert_eq!((0..1000).any(|_| suspects(second, first, Grade::Bad)), is_suspected);
        }
    }

    #[test]
    fn a_reported_failure_counts_at_once() {
        let mut detector = after_hearing(Some(PRIMARY));
        detector.hear(peer(), Pulse { verdict: Verdict::Gone(Life(1)), ..BACKUP });
        assert_eq!(detector.changes, [(peer(), Verdict::Gone(Life(1)))]);
    }
}
