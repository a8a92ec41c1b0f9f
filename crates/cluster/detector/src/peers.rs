//! Decides from heartbeats which replicas on other nodes have failed.
//!
//! Silence counts only while the observer is awake, and each tick first reads all that has arrived. So an
//! observer that was paused or starved suspects nobody for it.
//!
//! A primary whose link is [slow](crate::slowness) is never silent for long, and yet its clients stall. It is
//! suspected too.
//!
//! A machine that is heard but doesn't hear is of no more use than a silent one, as a primary or to copy from.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use model::{Lack, NodeId, ServiceId};
use state::Moment;

use crate::compat::protocol6::{Shortage, Slowdown};
use crate::delay::Transit;
use crate::echo::Stamp;
use crate::link::{Arrival, Link, Quality};
use crate::pulses::Pulses;
use crate::settings::heartbeats::INTERVAL;
use crate::settings::timeout::{ABSENT, BESIDE_A_SURVIVOR, LONGEST, SHORTEST};
use crate::slowness::{Evacuations, Machine};
use crate::timeout::Timeouts;
use crate::{Health, Verdict};

/// The replica of a service on another node.
pub type Peer = (ServiceId, NodeId);

/// Why a replica is suspected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    Silent(Duration),
    Deaf,
    Lossy,
    Slow,
    Starved,
    /// By its own node.
    Reported,
}

impl Cause {
    /// What a primary that is deposed for it has lacked, if it was still heard.
    pub fn lack(self) -> Option<Lack> {
        match self {
            Self::Lossy | Self::Slow => Some(Lack::Link),
            Self::Starved => Some(Lack::Cores),
            Self::Silent(_) | Self::Deaf | Self::Reported => None,
        }
    }
}

impl fmt::Display for Cause {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Silent(span) => write!(out, "no heartbeat has spoken of it for {} ms", span.as_millis()),
            Self::Deaf => write!(out, "its node is heard, but hears nothing from this one"),
            Self::Lossy => write!(out, "its link loses heartbeats, and the other replica's doesn't"),
            Self::Slow => write!(out, "its link delays heartbeats, and the other replica's doesn't"),
            Self::Starved => write!(out, "its machine is short of cores, and it has not handed over"),
            Self::Reported => write!(out, "its node says that its process is stopped, stuck or ending"),
        }
    }
}

#[derive(Default)]
struct Watch {
    /// Of the latest suspicion.
    cause: Option<Cause>,
    /// `None` until the first heartbeat, or until its time is up.
    verdict: Option<Verdict>,
    last: Option<Health>,
    heard: Moment,
    /// Whether its clients do, by its own word.
    waits_for_network: bool,
    first_heard: Option<Moment>,
}

#[derive(Default)]
pub(crate) struct Peers {
    watches: BTreeMap<Peer, Watch>,
    links: BTreeMap<NodeId, Link>,
    pub timeouts: Timeouts,
    last_tick: Option<Moment>,
    /// A clock that runs only while ticks come.
    awake: Moment,
    evacuations: Evacuations,
    /// Whether this machine is pressed, or its own primaries' clients wait.
    pub is_overloaded: bool,
    pub pulses: Pulses,
    /// The nodes whose primaries are not all quiet, as of the last tick.
    urgent: BTreeSet<NodeId>,
    /// Verdicts that have changed, for the caller to take.
    pub changes: Vec<(Peer, Verdict)>,
}

impl Peers {
    pub fn watch_only(&mut self, peers: impl IntoIterator<Item = Peer>) {
        let mut before = std::mem::take(&mut self.watches);
        let fresh = || Watch { heard: self.awake, ..Watch::default() };
        self.watches =
            peers.into_iter().map(|peer| (peer, before.remove(&peer).unwrap_or_else(fresh))).collect();
    }

    pub fn stamp(&mut self, now: Moment, to: NodeId) -> Stamp {
        self.links.entry(to).or_default().echoes.stamp(now, self.awake)
    }

    pub fn note_stamp(&mut self, from: NodeId, stamp: Stamp, arrived: Option<Moment>) -> Option<Transit> {
        self.links.entry(from).or_default().echoes.hear(stamp, arrived)
    }

    /// Takes what a node's heartbeat shows of the link, before what it says of replicas.
    pub fn note_arrival(&mut self, node: NodeId, arrival: Arrival) {
        self.links.entry(node).or_default().note(arrival);
    }

    /// How a node's heartbeats get here.
    pub fn reception_of(&self, node: NodeId) -> Quality {
        self.links.get(&node).map(Link::inward).unwrap_or_default()
    }

    /// Whether a link should carry a heartbeat at every tick, so that its trouble, or the end of it, shows soon.
    pub fn has_doubts_about(&self, node: NodeId) -> bool {
        self.links
            .get(&node)
            .is_some_and(|link| !link.quality().is_good() || link.echoes.is_overdue(self.awake))
    }

    /// Some node, perhaps this one, is sending all that it can. Heartbeats that are lost or late meanwhile may
    /// have met its traffic, and are no evidence against anyone. Silence still is.
    pub fn note_full_link(&mut self) {
        self.links.values_mut().for_each(Link::forgive);
    }

    /// That node, or this one, is pressed.
    pub fn note_pressure(&mut self, node: NodeId) {
        self.links.entry(node).and_modify(Link::excuse_delay);
        self.pulses.note_pressure(node);
    }

    pub fn note_wait_for_network(&mut self, peer: Peer, waits: bool) {
        self.watches.entry(peer).and_modify(|watch| watch.waits_for_network = waits);
    }

    pub fn hear(&mut self, peer: Peer, mut health: Health) {
        let trouble = match self.links.get(&peer.1) {
            _ if health.verdict.incarnation().is_none() => None,
            Some(link) if link.echoes.is_deaf(self.timeouts.after(peer.1, Some(health))) => Some(Cause::Deaf),
            _ if health.primary => self.why_leave(peer, health),
            _ => None,
        };
        if let Some(cause) = trouble {
            let still_runs = cause == Cause::Starved && health.shortage == Shortage::Partial;
            let starved = health.verdict.incarnation().filter(|_| still_runs);
            health.verdict = starved.map_or(Verdict::Suspected, Verdict::Starved);
        }
        let Some(watch) = self.watches.get_mut(&peer) else { return };
        if health.verdict.is_suspicion() {
            let is_starved = matches!(health.verdict, Verdict::Starved(_));
            watch.cause = trouble.or(Some(if is_starved { Cause::Starved } else { Cause::Reported }));
        }
        if let Some(last) = watch.last.replace(health).filter(|last| last.primary && health.primary) {
            self.timeouts.note_silence(self.awake, peer.1, last, self.awake - watch.heard);
        }
        watch.heard = self.awake;
        watch.first_heard.get_or_insert(self.awake);
        if watch.verdict.replace(health.verdict) != Some(health.verdict) {
            self.changes.push((peer, health.verdict));
        }
    }

    pub fn cause(&self, peer: Peer) -> Option<Cause> {
        self.watches.get(&peer)?.cause
    }

    /// One that has never spoken may still be starting.
    pub fn absent(&self) -> Vec<Peer> {
        let is_absent = |watch: &Watch| watch.last.is_some() && self.awake >= watch.heard + ABSENT;
        self.watches.iter().filter(|(_, watch)| is_absent(watch)).map(|(peer, _)| *peer).collect()
    }

    /// Those that are alive, with what they last said.
    fn living(&self) -> impl Iterator<Item = (Peer, Health)> {
        self.watches
            .iter()
            .filter_map(|(peer, watch)| watch.verdict?.incarnation().and(Some((*peer, watch.last?))))
    }

    fn machine(&self, peer: Peer, health: Health) -> Option<Machine> {
        let (link, watch) = (self.links.get(&peer.1)?, self.watches.get(&peer)?);
        Some(Machine {
            link: link.quality(),
            is_choked: watch.waits_for_network && link.is_late_now(),
            is_just_heard: self.awake <= watch.heard + INTERVAL,
            cores: link.cores,
            shortage: if link.hands_over { Shortage::None } else { health.shortage },
        })
    }

    fn why_leave(&mut self, peer: Peer, health: Health) -> Option<Cause> {
        let machine = self.machine(peer, health)?;
        let cause = self
            .living()
            .filter(|((service, node), _)| *service == peer.0 && *node != peer.1)
            .find_map(|(other, health)| machine.is_worse_than(self.machine(other, health)?));
        self.evacuations.review(self.awake, peer, cause, self.is_overloaded)
    }

    pub fn note_cores(&mut self, node: NodeId, cores: Option<Slowdown>, hands_over: bool) {
        let link = self.links.entry(node).or_default();
        (link.cores, link.hands_over) = (cores, hands_over);
    }

    pub fn has_urgent_primary(&self, node: NodeId) -> bool {
        self.urgent.contains(&node)
    }

    /// The nodes from which pulses are expected, some of them more than once.
    pub fn pulsing(&self) -> impl Iterator<Item = NodeId> {
        self.living().filter(|(_, health)| health.has_pulses()).map(|((_, node), _)| node)
    }

    pub fn count_pulses(&mut self, now: Moment) {
        self.pulses.look(now, &Vec::from_iter(self.pulsing()), &self.timeouts.pauses);
        for (peer, watch) in &mut self.watches {
            if let Some(Verdict::Alive(incarnation) | Verdict::Busy(incarnation)) = watch.verdict
                && watch.last.is_some_and(Health::has_pulses)
                && self.pulses.is_late(peer.1)
                && self.timeouts.after(peer.1, watch.last) == SHORTEST
            {
                self.changes.push((*peer, *watch.verdict.insert(Verdict::Late(incarnation))));
            }
        }
    }

    /// After a reboot beside a lost machine, clients wait until that is suspected.
    fn services_with_survivors(&self) -> BTreeSet<ServiceId> {
        let has_survived =
            |watch: &Watch| watch.first_heard.is_some_and(|at| self.awake >= at + BESIDE_A_SURVIVOR);
        let watches = self.watches.iter().take_while(|_| self.awake < Moment(0) + LONGEST);
        watches.filter(|(_, watch)| has_survived(watch)).map(|((service, _), _)| *service).collect()
    }

    pub fn tick(&mut self, now: Moment) {
        let elapsed = self.last_tick.replace(now).map_or(INTERVAL, |last| now - last);
        self.awake = self.awake + elapsed.min(INTERVAL);
        self.timeouts.forget_old_lapses(self.awake);
        let heard = self.watches.iter().filter(|(_, watch)| self.awake < watch.heard + ABSENT);
        let heard = BTreeSet::from_iter(heard.map(|((_, node), _)| *node));
        self.timeouts.pauses.review(|node| heard.contains(&node));
        self.evacuations.forget_old(self.awake);
        let urgent = self.watches.iter().filter(|(_, watch)| watch.last.is_some_and(Health::is_urgent));
        self.urgent = urgent.map(|((_, node), _)| *node).collect();
        self.count_pulses(now);
        let with_survivors = self.services_with_survivors();
        for (peer, watch) in &mut self.watches {
            let was_lost_before = watch.last.is_none() && with_survivors.contains(&peer.0);
            if (was_lost_before || self.awake >= watch.heard + self.timeouts.after(peer.1, watch.last))
                && watch.verdict.replace(Verdict::Suspected) != Some(Verdict::Suspected)
            {
                watch.cause = Some(Cause::Silent(self.awake - watch.heard));
                self.changes.push((*peer, Verdict::Suspected));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::link::Grade;
    use crate::settings::link::SETTLING_IN;
    use crate::{Activity, Incarnation};

    const PRIMARY: Health = Health::new(Verdict::Alive(Incarnation(1)), true);
    const BACKUP: Health = Health { primary: false, ..PRIMARY };

    fn peer() -> Peer {
        (ServiceId(1), "n2".parse().unwrap())
    }

    fn arrival(serial: u8, transit_ms: u64) -> Arrival {
        let sent = INTERVAL * serial.into();
        let transit = Transit { sent, arrived: sent + Duration::from_millis(transit_ms) };
        Arrival { serial, transit: Some(transit), outward: Quality::default() }
    }

    fn after_hearing(health: Option<Health>) -> Peers {
        let mut peers = Peers::default();
        peers.watch_only([peer()]);
        health.into_iter().for_each(|health| peers.hear(peer(), health));
        peers.changes.clear();
        peers
    }

    fn tick(peers: &mut Peers) {
        peers.tick(peers.last_tick.unwrap_or_default() + INTERVAL);
    }

    fn suspects_at_next_tick(peers: &mut Peers) -> bool {
        tick(peers);
        std::mem::take(&mut peers.changes) == [(peer(), Verdict::Suspected)]
    }

    fn time_to_suspect(peers: &mut Peers) -> u128 {
        (INTERVAL * (1..100).find(|_| suspects_at_next_tick(peers)).unwrap()).as_millis()
    }

    #[test]
    fn a_silent_primary_is_suspected_sooner_than_a_silent_backup() {
        assert_eq!(time_to_suspect(&mut after_hearing(Some(PRIMARY))), 200);
        assert_eq!(
            time_to_suspect(&mut after_hearing(Some(Health { activity: Activity::Quiet, ..PRIMARY }))),
            680
        );
        assert_eq!(time_to_suspect(&mut after_hearing(Some(BACKUP))), 1000);
    }

    #[test]
    fn a_primary_that_was_suspected_in_vain_gets_longer_but_no_more_than_a_second() {
        let mut peers = after_hearing(Some(PRIMARY));
        let mut suspect_in_vain = || {
            let time = time_to_suspect(&mut peers);
            peers.hear(peer(), PRIMARY);
            peers.changes.clear();
            time
        };
        assert_eq!([(); 4].map(|()| suspect_in_vain()), [200, 600, 1000, 1000]);
    }

    #[test]
    fn a_peer_that_never_spoke_is_suspected_once() {
        let mut peers = after_hearing(None);
        time_to_suspect(&mut peers);
        assert!((0..100).all(|_| !suspects_at_next_tick(&mut peers)));
    }

    #[test]
    fn only_a_peer_that_has_spoken_is_absent_after_two_seconds_and_until_it_speaks_again() {
        let (mut peers, mut newcomer) = (after_hearing(Some(BACKUP)), after_hearing(None));
        let ticks_until_absent = |peers: &mut Peers| {
            (1..100).find(|_| {
                tick(peers);
                peers.absent() == [peer()]
            })
        };
        assert_eq!([&mut peers, &mut newcomer].map(ticks_until_absent), [Some(50), None]);
        peers.hear(peer(), BACKUP);
        assert_eq!(peers.absent(), []);
    }

    #[test]
    fn only_a_daemon_that_has_just_started_gives_up_sooner_beside_a_survivor() {
        let times = [0, 100].map(|ticks_before| {
            let (mut peers, survivor) = (Peers::default(), (ServiceId(1), "n3".parse().unwrap()));
            (0..ticks_before).for_each(|_| tick(&mut peers));
            peers.watch_only([peer(), survivor]);
            let is_suspected = |_: &u32| {
                peers.hear(survivor, BACKUP);
                peers.changes.clear();
                suspects_at_next_tick(&mut peers)
            };
            (INTERVAL * (1..100).find(is_suspected).unwrap()).as_millis()
        });
        assert_eq!(times, [480, 1000]);
    }

    #[test]
    fn three_lost_beats_in_a_row_raise_no_suspicion() {
        let mut peers = after_hearing(Some(PRIMARY));
        for count in 1..100 {
            assert!(!suspects_at_next_tick(&mut peers));
            if count % 4 == 0 {
                peers.hear(peer(), PRIMARY);
            }
        }
    }

    #[test]
    fn a_lossy_primary_is_suspected_only_if_the_other_backup_is_heard_well() {
        let backup = (ServiceId(1), "n3".parse().unwrap());
        for (backups_stride, is_suspected) in [(1, true), (2, false)] {
            let mut peers = Peers::default();
            peers.watch_only([peer(), backup]);
            for heartbeat in 0..10 {
                peers.note_arrival(backup.1, arrival(heartbeat * backups_stride, 0));
                peers.hear(backup, BACKUP);
                peers.note_arrival(peer().1, arrival(heartbeat * 2, 0));
                peers.hear(peer(), PRIMARY);
            }
            assert_eq!(peers.changes.contains(&(peer(), Verdict::Suspected)), is_suspected);
        }
    }

    #[test]
    fn a_slow_primary_is_suspected_only_if_the_other_backup_is_prompt() {
        let backup = (ServiceId(1), "n3".parse().unwrap());
        for (backups_delay, is_suspected) in [(0, true), (40, false)] {
            let mut peers = Peers::default();
            peers.watch_only([peer(), backup]);
            for heartbeat in 0..40 {
                let has_begun = u64::from(heartbeat > 0);
                peers.note_arrival(backup.1, arrival(heartbeat, has_begun * backups_delay));
                peers.hear(backup, BACKUP);
                peers.note_arrival(peer().1, arrival(heartbeat, has_begun * 40));
                peers.hear(peer(), PRIMARY);
            }
            assert_eq!(peers.changes.contains(&(peer(), Verdict::Suspected)), is_suspected);
        }
    }

    #[test]
    fn a_moment_with_a_full_link_does_not_make_a_delay_usual() {
        let mut peers = Peers::default();
        peers.note_arrival(peer().1, arrival(0, 0));
        peers.note_full_link();
        (1..20).for_each(|heartbeat| peers.note_arrival(peer().1, arrival(heartbeat, 600)));
        assert_eq!(peers.reception_of(peer().1).delay, Grade::Bad);
    }

    #[test]
    fn a_primary_that_hears_slowly_is_suspected_unless_the_slowness_came_with_the_service() {
        let (first, second) = (peer(), (ServiceId(1), "n3".parse().unwrap()));
        for (calm_ticks, is_suspected) in [(SETTLING_IN.div_duration_f64(INTERVAL) as u32, true), (10, false)]
        {
            let mut peers = Peers::default();
            peers.watch_only([first, second]);
            let mut suspects = |primary: Peer, backup: Peer, delay| {
                peers.note_arrival(backup.1, arrival(0, 0));
                peers.hear(backup, BACKUP);
                let outward = Quality { delay, ..Quality::default() };
                peers.note_arrival(primary.1, Arrival { outward, ..arrival(0, 0) });
                peers.hear(primary, PRIMARY);
                tick(&mut peers);
                std::mem::take(&mut peers.changes).contains(&(primary, Verdict::Suspected))
            };
            assert!(suspects(first, second, Grade::Bad));
            assert!((0..calm_ticks).all(|_| !suspects(second, first, Grade::Good)));
            assert_eq!((0..1000).any(|_| suspects(second, first, Grade::Bad)), is_suspected);
        }
    }

    #[test]
    fn an_observer_that_was_paused_suspects_nobody() {
        let mut peers = after_hearing(Some(PRIMARY));
        tick(&mut peers);
        peers.tick(Moment(0) + Duration::from_secs(10));
        assert_eq!(time_to_suspect(&mut peers), 120);
    }

    #[test]
    fn a_reported_failure_counts_at_once() {
        let mut peers = after_hearing(Some(PRIMARY));
        peers.hear(peer(), Health { verdict: Verdict::Gone(Incarnation(1)), ..BACKUP });
        assert_eq!(peers.changes, [(peer(), Verdict::Gone(Incarnation(1)))]);
    }
}
