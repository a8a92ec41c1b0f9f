//! When a service had to answer, worked out from the faults.
//!
//! The replicas are believed only about where the service's copies are, and about when one that had forgotten
//! has a vote again. Only a fault takes a vote away: a replica that ends itself, or that its primary stops
//! listing, still counts.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use control::fleet::FEWEST_COPIES;
use wire::{Durability, ServiceName};

use super::testimony::{Grant, Testimony};
use crate::campaign::record::{Micros, SECOND};
use crate::campaign::{Fault, Run, Strike};
use crate::dev::{DiskFault, Machine};

/// Links and disks that are no worse than this count as working. Two such links and such a disk keep the
/// round trips of a request within the 1.2 s that `docs/reference/promises.md` allows.
const SOUND_LOSS_PERCENT: u8 = 5;
const SOUND_DELAY_MS: u32 = 250;
const SOUND_SYNC_MS: u32 = 400;
/// How long after its end a fault can still be the cause of something.
pub const AFTERMATH: Micros = 2 * SECOND;
/// By then a service must have granted a lease to a gateway that has restarted.
const WITNESS_AGAIN: Micros = 12 * SECOND;
/// By then etcd must have another leader.
const ETCD_FAILOVER: Micros = 4 * SECOND;

pub struct Circumstances<'a> {
    pub run: &'a Run,
    pub service: ServiceName,
    testimony: &'a Testimony,
    /// Whenever they changed, the machines that the service's copies were on.
    seats: BTreeMap<Micros, BTreeSet<Machine>>,
    outages: Vec<Range<Micros>>,
}

impl<'a> Circumstances<'a> {
    pub fn new(run: &'a Run, service: ServiceName, testimony: &'a Testimony) -> Self {
        let (mut seats, mut last) = (BTreeMap::new(), BTreeSet::new());
        for (at, voters) in testimony.reigns.values().flat_map(|reign| &reign.voters) {
            // A seat is given up only when there are three without it.
            last = if voters.len() >= FEWEST_COPIES { voters.clone() } else { &last | voters };
            seats.insert(*at, last.clone());
        }
        let mut new = Self { run, service, testimony, seats, outages: Vec::new() };
        new.outages = new.times_when(|at| !new.is_servable(at));
        new
    }

    /// The times when the service was not servable, in order.
    pub fn outages(&self) -> Vec<Range<Micros>> {
        self.outages.clone()
    }

    /// When what some clients sent could reach no gateway, in order.
    pub fn times_with_no_gateway(&self) -> Vec<Range<Micros>> {
        self.times_when(|at| self.routed_gateways(at).is_empty())
    }

    /// Whether the faults left it unable to go on, even when all that could be undone had been.
    pub fn may_hold(&self) -> bool {
        self.outages.last().is_some_and(|outage| outage.end == Micros::MAX)
    }

    /// Whether a fault gave cause to replace `primary` at a moment.
    pub fn explains(&self, primary: Machine, at: Micros) -> bool {
        let partners = Vec::from_iter(self.seats(at).into_iter().chain(self.run.gateways.iter().copied()));
        let parts = |from: &[Machine], to: &[Machine]| {
            partners.iter().any(|partner| *partner != primary && separates(from, to, primary, *partner))
        };
        // A primary that has lost its majority may have to stand again.
        self.outages.iter().any(|outage| (outage.start..outage.end.saturating_add(AFTERMATH)).contains(&at))
            || self.recent_faults(at).any(|fault| match fault {
                Fault::Clock { .. } | Fault::Drain { .. } => false,
                Fault::Cut { from, to, .. } => parts(from, to),
                _ => self.strikes(fault, primary),
            })
    }

    /// The replicas that failed with no cause. A killed program is a cause only for the process that ran
    /// it, and only as soon as that could notice.
    pub fn unexplained_failures(&self) -> impl Iterator<Item = &(Machine, Micros, String)> {
        self.testimony.failures.iter().filter(|(on, at, _)| {
            let strikes = || self.run.strikes.iter().filter(|strike| self.strikes(&strike.fault, *on));
            let noticed = |killed: Micros| {
                let stops = strikes()
                    .filter(|it| matches!(it.fault, Fault::Pause { .. } | Fault::StopSupervisor { .. }));
                stops
                    .filter(|stop| stop.micros.contains(&killed))
                    .map(|stop| stop.micros.end)
                    .fold(killed, Micros::max)
            };
            !strikes().any(|Strike { fault, micros }| match fault {
                Fault::KillProgram { .. } => {
                    self.started(*on, *at) < micros.end
                        && (micros.start..noticed(micros.start) + AFTERMATH).contains(at)
                }
                _ => false,
            })
        })
    }

    /// From the first primary on.
    fn times_when(&self, holds: impl Fn(Micros) -> bool) -> Vec<Range<Micros>> {
        let faults = self.run.strikes.iter().flat_map(|Strike { micros, .. }| {
            [micros.start, micros.start + ETCD_FAILOVER, micros.end, micros.end.saturating_add(ETCD_FAILOVER)]
        });
        let faults = faults.chain(self.run.etcd_silences.iter().flat_map(|it| [it.start, it.end]));
        let votes = self.testimony.witnesses.values().flat_map(|witness| &witness.votes);
        let changes: BTreeSet<_> =
            faults.chain(self.seats.keys().chain(votes).copied()).chain([Micros::MAX]).collect();
        let first = self.seats.keys().next().copied().unwrap_or(0);
        let mut spans: Vec<Range<Micros>> = Vec::new();
        for (&start, &end) in
            changes.range(first..).zip(changes.range(first..).skip(1)).filter(|(at, _)| holds(**at))
        {
            match spans.last_mut() {
                Some(last) if last.end == start => last.end = end,
                _ => spans.push(start..end),
            }
        }
        spans
    }

    /// The clients' route uses every gateway that answers them at all.
    fn routed_gateways(&self, at: Micros) -> Vec<Machine> {
        let is_routed = |gateway: &Machine| self.is_running(*gateway, at) && !self.is_severed(*gateway, at);
        self.run.gateways.iter().copied().filter(is_routed).collect()
    }

    fn is_servable(&self, at: Micros) -> bool {
        let gateways = self.routed_gateways(at);
        if gateways.is_empty()
            || gateways.iter().any(|gateway| !self.are_linked(*gateway, Machine::Clients, at))
        {
            return false;
        }
        let seats = self.seats(at);
        let is_fit = |seat: &Machine| {
            self.is_running(*seat, at)
                && self.has_working_disk(*seat, at)
                && gateways.iter().all(|gateway| self.are_linked(*seat, *gateway, at))
        };
        let fit = Vec::from_iter(seats.iter().copied().filter(is_fit));
        let reach = |one: Machine, others: &[Machine]| {
            others.iter().filter(|it| **it == one || self.are_linked(one, **it, at)).count()
        };
        let voters =
            Vec::from_iter(fit.iter().copied().filter(|seat| self.losses(*seat, at).next().is_none()));
        if voters.iter().any(|voter| reach(*voter, &voters) > (seats.len() / 2).max(1)) {
            return true;
        }
        fit.iter().all(|seat| reach(*seat, &fit) == seats.len())
            && !fit.is_empty()
            && self.can_regroup(&seats, at)
    }

    /// Whether copies that have mostly forgotten can prove, once all are together, what was committed.
    fn can_regroup(&self, seats: &BTreeSet<Machine>, at: Micros) -> bool {
        let lost_its_disk = |seat: &&Machine| {
            self.losses(**seat, at)
                .any(|fault| matches!(fault, Fault::Kill { comeback, .. } if comeback.loses_data()))
        };
        let last_primary = self.testimony.reigns.values().rfind(|reign| reign.began <= at);
        let remembers = last_primary.is_some_and(|reign| self.losses(reign.machine, at).next().is_none());
        seats.iter().filter(lost_its_disk).count() <= usize::from(self.can_gateways_vouch(seats, at))
            && (self.testimony.durability == Durability::Disk || remembers)
    }

    /// Whether every gateway runs, has etcd, and was a witness before the last of these copies forgot.
    fn can_gateways_vouch(&self, seats: &BTreeSet<Machine>, at: Micros) -> bool {
        let last_kill_of = |machine: &Machine| {
            let kills = self.run.strikes.iter().filter(|it| matches!(it.fault, Fault::Kill { .. }));
            kills
                .filter(|it| it.micros.start <= at && self.strikes(&it.fault, *machine))
                .max_by_key(|it| it.micros.start)
        };
        let forgot = seats.iter().filter_map(last_kill_of).map(|it| it.micros.start).max().unwrap_or(at);
        let is_witness = |gateway: Machine, Strike { micros: down, .. }: &Strike| {
            down.end.saturating_add(WITNESS_AGAIN) <= forgot || self.had_a_lease(gateway, down.start..forgot)
        };
        self.has_etcd(at)
            && self.run.gateways.iter().all(|gateway| {
                self.is_running(*gateway, at)
                    && last_kill_of(gateway).is_none_or(|it| is_witness(*gateway, it))
            })
    }

    /// Whether a run of the gateway that began in this span was sent a lease in it, by a way that worked.
    fn had_a_lease(&self, gateway: Machine, span: Range<Micros>) -> bool {
        let grants = || self.testimony.grants.iter().filter(|it| it.gateway == gateway);
        let is_new = |grant: &Grant| grants().all(|it| it.session != grant.session || it.at >= span.start);
        grants().any(|it| span.contains(&it.at) && is_new(it) && self.are_linked(it.primary, gateway, it.at))
    }

    /// With a majority, etcd lacks a leader only just after a member has failed or that majority is back, and only if that was seen.
    fn has_etcd(&self, at: Micros) -> bool {
        let is_member = |machine: &Machine| matches!(machine, Machine::Etcd(_));
        let has_majority = |at| {
            BTreeSet::from_iter(self.faults(at).flat_map(Fault::machines).filter(|it| is_member(it))).len()
                < 2
        };
        let may_elect = self.run.strikes.iter().any(|Strike { fault, micros }| {
            let is_recent = |change: Micros| (change..change.saturating_add(ETCD_FAILOVER)).contains(&at);
            let has_regained = is_recent(micros.end) && !has_majority(micros.end.saturating_sub(1));
            fault.machines().iter().any(is_member) && (is_recent(micros.start) || has_regained)
        });
        has_majority(at) && !(may_elect && self.run.etcd_silences.iter().any(|it| it.contains(&at)))
    }

    fn seats(&self, at: Micros) -> BTreeSet<Machine> {
        self.seats.range(..=at).next_back().map(|(_, seats)| seats.clone()).unwrap_or_default()
    }

    /// The faults that have made a copy forget, since it last earned a vote.
    fn losses(&self, machine: Machine, at: Micros) -> impl Iterator<Item = &Fault> {
        // On disk, a process's vote outlives it for as long as its machine stays on.
        let is_in_memory = self.testimony.durability == Durability::Memory;
        let forgets = move |fault: &Fault| {
            matches!(fault, Fault::Kill { .. })
                || (is_in_memory && matches!(fault, Fault::KillSupervisor { .. }))
        };
        let losses = self.run.strikes.iter().filter(move |Strike { fault, micros }| {
            forgets(fault)
                && self.strikes(fault, machine)
                && micros.start <= at
                && !self.has_voted_anew(machine, micros.start..at)
        });
        losses.map(|strike| &strike.fault)
    }

    /// Whether a process that started in this span said in it that it had a vote, and a primary then agreed.
    fn has_voted_anew(&self, machine: Machine, span: Range<Micros>) -> bool {
        let Some(witness) = self.testimony.witnesses.get(&machine) else { return false };
        let Some(started) = witness.starts.iter().copied().find(|start| span.contains(start)) else {
            return false;
        };
        let since = started..=span.end;
        let mut rosters = self.testimony.reigns.values().flat_map(|reign| &reign.voters);
        witness.votes.iter().any(|vote| since.contains(vote))
            && rosters.any(|(at, voters)| since.contains(at) && voters.contains(&machine))
    }

    /// When the process that a machine had at a moment started.
    fn started(&self, machine: Machine, at: Micros) -> Micros {
        let starts = self.testimony.witnesses.get(&machine).into_iter().flat_map(|witness| &witness.starts);
        starts.copied().rfind(|start| *start <= at).unwrap_or(0)
    }

    fn is_running(&self, machine: Machine, at: Micros) -> bool {
        !self.faults(at).filter(|fault| self.strikes(fault, machine)).any(|fault| {
            matches!(fault, Fault::Kill { .. } | Fault::Pause { .. } | Fault::StopSupervisor { .. })
        })
    }

    fn has_working_disk(&self, machine: Machine, at: Micros) -> bool {
        !self.faults(at).filter(|fault| self.strikes(fault, machine)).any(|fault| {
            matches!(fault, Fault::Disk { fault, .. } if !matches!(fault, DiskFault::Slow(..=SOUND_SYNC_MS)))
        })
    }

    fn are_linked(&self, one: Machine, other: Machine, at: Micros) -> bool {
        !self.faults(at).any(|fault| match fault {
            Fault::Cut { from, to, percent, .. } => {
                *percent > SOUND_LOSS_PERCENT && separates(from, to, one, other)
            }
            Fault::Lag { machine, to, lag } => {
                lag.delay_ms + lag.jitter_ms > SOUND_DELAY_MS && separates(&[*machine], to, one, other)
            }
            _ => false,
        })
    }

    /// Whether no packet at all passes between a gateway and the clients.
    fn is_severed(&self, gateway: Machine, at: Micros) -> bool {
        self.faults(at).any(|fault| {
            matches!(fault, Fault::Cut { from, to, percent: 100, .. } if separates(from, to, gateway, Machine::Clients))
        })
    }

    fn faults(&self, at: Micros) -> impl Iterator<Item = &Fault> {
        self.run.strikes.iter().filter(move |strike| strike.is_in_force(at)).map(|strike| &strike.fault)
    }

    fn recent_faults(&self, at: Micros) -> impl Iterator<Item = &Fault> {
        let is_recent =
            move |strike: &&Strike| (strike.micros.start..strike.micros.end + AFTERMATH).contains(&at);
        self.run.strikes.iter().filter(is_recent).map(|strike| &strike.fault)
    }

    fn strikes(&self, fault: &Fault, machine: Machine) -> bool {
        fault.machines().contains(&machine) && self.concerns_service(fault)
    }

    fn concerns_service(&self, fault: &Fault) -> bool {
        match fault {
            Fault::KillSupervisor { service, .. }
            | Fault::StopSupervisor { service, .. }
            | Fault::KillProgram { service, .. } => *service == self.service,
            _ => true,
        }
    }
}

fn separates(from: &[Machine], to: &[Machine], one: Machine, other: Machine) -> bool {
    (from.contains(&one) && to.contains(&other)) || (from.contains(&other) && to.contains(&one))
}

/// `outages` must be in order.
pub fn longest_part_outside(span: &Range<Micros>, outages: &[Range<Micros>]) -> Range<Micros> {
    let starts = [0].into_iter().chain(outages.iter().map(|outage| outage.end));
    let ends = outages.iter().map(|outage| outage.start).chain([Micros::MAX]);
    let within = |moment: Micros| moment.clamp(span.start, span.end);
    let parts = starts.zip(ends).map(|(start, end)| within(start)..within(end));
    parts.max_by_key(|part| part.end - part.start).expect("there is one more part than outages")
}
