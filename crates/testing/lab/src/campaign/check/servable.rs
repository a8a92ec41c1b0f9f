//! When a service had to answer, worked out from the faults.
//!
//! The replicas are believed only about who had a vote. Whether a voter was current is not asked: one that
//! was merely paused or cut off counts again from the moment that the fault ends.

use std::collections::BTreeSet;
use std::ops::Range;

use wire::{Durability, ServiceName};

use super::testimony::Testimony;
use crate::campaign::record::{Micros, SECOND};
use crate::campaign::{Comeback, Fault, Run, Strike};
use crate::dev::{DiskFault, Machine};

/// Links and disks that are no worse than this count as working.
const SOUND_LOSS_PERCENT: u8 = 1;
const SOUND_DELAY_MS: u32 = 50;
const SOUND_SYNC_MS: u32 = 50;
/// How long after its end a fault can still be the cause of something.
const AFTERMATH: Micros = 2 * SECOND;

pub struct Circumstances<'a> {
    pub run: &'a Run,
    pub service: ServiceName,
    pub testimony: &'a Testimony,
}

impl Circumstances<'_> {
    /// The times when the service was not servable, in order.
    pub fn outages(&self) -> Vec<Range<Micros>> {
        let mut outages: Vec<Range<Micros>> = Vec::new();
        for span in self.steady_spans().into_iter().filter(|span| !self.is_servable(span.start)) {
            match outages.last_mut() {
                Some(last) if last.end == span.start => last.end = span.end,
                _ => outages.push(span),
            }
        }
        outages
    }

    /// Whether it was left with too few voters that still had their memory, and if its durability is
    /// `disk`, also lost a disk that might have had the last epoch.
    pub fn lost_its_majority(&self) -> bool {
        let has_majority = |at| {
            let voters = self.voters(at);
            is_majority(voters.iter().filter(|voter| self.has_vote(**voter, at)).count(), &voters)
        };
        let spans = self.steady_spans();
        let Some(lost) = spans.iter().rev().take_while(|span| !has_majority(span.start)).last() else {
            return false;
        };
        let lost_a_disk = |strike: &Strike| {
            let destroys = matches!(
                strike.fault,
                Fault::Kill { comeback: Comeback::EmptyDisk | Comeback::OldDisk, .. }
                    | Fault::Disk { fault: DiskFault::Failing, .. }
            );
            let voters = self.voters(strike.micros.start);
            let strikes_a_voter = strike.fault.machines().iter().any(|machine| voters.contains(machine));
            destroys && strikes_a_voter && strike.micros.end + AFTERMATH > lost.start
        };
        self.testimony.durability == Durability::Memory || self.run.strikes.iter().any(lost_a_disk)
    }

    /// Whether a fault gave cause to replace `primary` at a moment.
    pub fn explains(&self, primary: Machine, at: Micros) -> bool {
        let voters = self.voters(at);
        self.recent_faults(at).any(|fault| match fault {
            Fault::Clock { .. } | Fault::Drain { .. } => false,
            Fault::Cut { from, to, .. } => from.contains(&primary) || to.contains(&primary),
            _ if !self.concerns_service(fault) => false,
            // A primary that has lost both its backups may have to stand again.
            _ => fault.machines().iter().any(|machine| *machine == primary || voters.contains(machine)),
        })
    }

    /// Whether a fault gave the replica on a machine cause to end itself.
    pub fn explains_failure(&self, on: Machine, at: Micros) -> bool {
        let mut faults =
            self.recent_faults(at).filter(|it| it.machines() == [on] && self.concerns_service(it));
        let has_recent_cause = faults.any(|fault| {
            matches!(
                fault,
                Fault::KillProgram { .. } | Fault::Disk { fault: DiskFault::Full | DiskFault::Failing, .. }
            )
        });
        has_recent_cause || self.woke_to_a_killed_program(on, at)
    }

    /// Whether the replica has just been let go on, and its program was killed while it was stopped.
    fn woke_to_a_killed_program(&self, on: Machine, at: Micros) -> bool {
        let strikes = || self.run.strikes.iter().filter(|strike| self.strikes(&strike.fault, on));
        let kills = || strikes().filter(|strike| matches!(strike.fault, Fault::KillProgram { .. }));
        strikes()
            .filter(|stop| matches!(stop.fault, Fault::Pause { .. } | Fault::StopSupervisor { .. }))
            .filter(|stop| (stop.micros.start..stop.micros.end + AFTERMATH).contains(&at))
            .any(|stop| {
                kills().any(|kill| stop.micros.contains(&kill.micros.start) && kill.micros.start <= at)
            })
    }

    /// All time from the first primary on, in spans during which nothing changed.
    fn steady_spans(&self) -> Vec<Range<Micros>> {
        let Testimony { reigns, witnesses, .. } = self.testimony;
        let faults = self.run.strikes.iter().flat_map(|strike| [strike.micros.start, strike.micros.end]);
        let rosters = reigns.values().flat_map(|reign| &reign.voters).map(|(at, _)| *at);
        let votes = witnesses.values().flat_map(|witness| &witness.votes).map(|(at, _)| *at);
        let changes: BTreeSet<_> = faults.chain(rosters).chain(votes).chain([Micros::MAX]).collect();
        let first = reigns.values().next().map_or(0, |reign| reign.began);
        changes.range(first..).zip(changes.range(first..).skip(1)).map(|(start, end)| *start..*end).collect()
    }

    fn is_servable(&self, at: Micros) -> bool {
        // The clients' route uses every gateway that answers them at all.
        let is_routed = |gateway: &Machine| self.is_running(*gateway, at) && !self.is_severed(*gateway, at);
        let gateways: Vec<_> = self.run.gateways.iter().copied().filter(is_routed).collect();
        if gateways.is_empty()
            || gateways.iter().any(|gateway| !self.are_linked(*gateway, Machine::Clients, at))
        {
            return false;
        }
        let voters = self.voters(at);
        let is_fit = |voter: &Machine| {
            self.has_vote(*voter, at)
                && self.is_running(*voter, at)
                && self.has_working_disk(*voter, at)
                && gateways.iter().all(|gateway| self.are_linked(*voter, *gateway, at))
        };
        let fit: Vec<_> = voters.iter().copied().filter(is_fit).collect();
        let following = |primary: Machine| {
            fit.iter().filter(|it| **it == primary || self.are_linked(primary, **it, at)).count()
        };
        fit.iter().any(|primary| is_majority(following(*primary), &voters))
    }

    /// As the latest primary had them.
    fn voters(&self, at: Micros) -> BTreeSet<Machine> {
        let rosters = self.testimony.reigns.values().flat_map(|reign| &reign.voters);
        rosters.rev().find(|(since, _)| *since <= at).map(|(_, voters)| voters.clone()).unwrap_or_default()
    }

    /// By its own word, unless it has been killed since its process started.
    fn has_vote(&self, machine: Machine, at: Micros) -> bool {
        let Some(witness) = self.testimony.witnesses.get(&machine) else { return false };
        let started = witness.starts.iter().copied().rfind(|start| *start <= at).unwrap_or(0);
        let was_killed = self.run.strikes.iter().any(|Strike { fault, micros }| {
            matches!(fault, Fault::Kill { .. } | Fault::KillSupervisor { .. })
                && self.strikes(fault, machine)
                && (started..=at).contains(&micros.start)
        });
        !was_killed && witness.votes.iter().rfind(|(since, _)| *since <= at).is_some_and(|(_, vote)| *vote)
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
        self.run.strikes.iter().filter(move |strike| strike.micros.contains(&at)).map(|strike| &strike.fault)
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

/// A primary stops listing a voter that has restarted, but one alone is never a majority.
fn is_majority(count: usize, voters: &BTreeSet<Machine>) -> bool {
    count >= 2 && 2 * count > voters.len()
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
