//! Draws faults at random. They are aimed by role, such as "the primary of this service", so a seed gives
//! the same kinds and timings on each run, though not always the same machines.

use std::time::Duration;

use control::status::ServiceStatus;
use rand::prelude::*;

use super::clients::Harassment;
use super::{Comeback, Fault};
use crate::dev::{DiskFault, Lag, Layout, Machine, Target};

/// Long enough for a failover to begin and end.
const SETTLING: Duration = Duration::from_millis(1500);

/// Several times what any service has been seen to answer while it is traced.
const OVERLOAD_RATE: u32 = 100_000;

/// What a fault, or a set piece of several, is drawn from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Kind {
    Kill,
    EmptyDisk,
    OldDisk,
    Pause,
    Isolate,
    OneWay,
    Partial,
    Loss,
    Delay,
    Duplicate,
    SlowDisk,
    BadDisk,
    Clock,
    Supervisor,
    Program,
    Gateway,
    ControlPlane,
    Rack,
    Drain,
    /// A primary's committed output reaches the gateways only when it has been replaced
    Zombie,
    /// A backup is left behind, and is back just as the primary dies
    Straggler,
    /// A machine never returns. A round has at most one
    Gone,
    /// Of all three of a service's machines
    PowerCut,
    DamagedDisk,
    HostilePackets,
    /// Of SYNs, or of whole connections
    Flood,
    Overload,
    /// An operator's `exec`, `cp`, `export`, `update` or reload
    Command,
}

/// A fault that begins some time into an episode.
#[derive(Clone, Debug)]
pub struct Step {
    pub fault: Fault,
    pub after: Duration,
    pub lasts: Duration,
}

/// The faults that strike together before the cluster is left to mend. Half of all episodes have a second
/// fault, aimed at the same service: during the failover or drain, or during the resync.
pub fn episode(
    seed: u64,
    kinds: &[Kind],
    layout: &Layout,
    services: &[ServiceStatus],
    gone: Option<Machine>,
) -> Vec<Step> {
    let mut random = StdRng::seed_from_u64(seed);
    let service = services.choose(&mut random).expect("a campaign has services");
    let mut draw = Draw { random, layout, service, gone };
    let first = draw.one_of(kinds);
    let mut steps = draw.steps(first);
    if steps.len() == 1 && draw.random.random() {
        let resync = steps[0].lasts * draw.random.random_ratio(1, 3).into();
        let after = resync + draw.millis(0..700);
        let second = draw.one_of(kinds);
        let later = draw.steps(second).into_iter().map(|step| Step { after: after + step.after, ..step });
        let later: Vec<_> = later.filter(|step| !clash(&steps[0], step)).collect();
        steps.extend(later);
    }
    steps
}

fn clash(first: &Step, second: &Step) -> bool {
    let is_rollback = |step: &Step| {
        matches!(step.fault, Fault::Kill { comeback: Comeback::OldDisk | Comeback::DamagedDisk, .. })
    };
    let is_for_good = |step: &Step| matches!(step.fault, Fault::Kill { comeback: Comeback::Never, .. });
    let share_a_machine = first.fault.machines().iter().any(|it| second.fault.machines().contains(it));
    let are_alike = std::mem::discriminant(&first.fault) == std::mem::discriminant(&second.fault);
    // A machine that is going down or coming up has no network to delay.
    let lags_the_dead = matches!((&first.fault, &second.fault), (Fault::Kill { .. }, Fault::Lag { .. }));
    let overlap = second.after < first.lasts;
    // If both copies of an epoch are rolled back, nothing is left that could tell.
    (is_rollback(first) && is_rollback(second))
        || (share_a_machine
            && (lags_the_dead || is_for_good(first) || is_for_good(second) || (overlap && are_alike)))
}

struct Draw<'a> {
    random: StdRng,
    layout: &'a Layout,
    service: &'a ServiceStatus,
    /// The machine that will never return.
    gone: Option<Machine>,
}

impl Draw<'_> {
    fn steps(&mut self, kind: Kind) -> Vec<Step> {
        let lasts = match self.random.random_range(0..10) {
            0 => Duration::from_secs(10),
            1..5 => self.millis(3500..5000),
            _ => self.millis(50..1500),
        };
        let step = |fault, after, lasts| Step { fault, after, lasts };
        let at_once = |fault| vec![step(fault, Duration::ZERO, lasts)];
        let instant = |fault| vec![step(fault, Duration::ZERO, Duration::ZERO)];
        let kill = |machines, comeback| Fault::Kill { machines, comeback };
        let cut = |from, to, both_ways, percent| Fault::Cut { from, to, both_ways, percent };
        let (primary, backup, service) = (self.replica(0), self.backup(), self.service.name);
        let machine = self.one_of(&[primary, primary, backup]);
        let gateway = Machine::Gateway(self.random.random_range(1..=self.layout.gateways));
        let linked = self.one_of(&[machine, machine, machine, gateway]);
        match kind {
            Kind::Kill => at_once(kill(vec![machine], Comeback::OwnDisk)),
            Kind::EmptyDisk => at_once(kill(vec![machine], Comeback::EmptyDisk)),
            Kind::OldDisk => at_once(kill(vec![machine], Comeback::OldDisk)),
            Kind::Pause => at_once(Fault::Pause { machines: vec![machine] }),
            Kind::Isolate => at_once(cut(vec![machine], self.all_but(&[machine]), true, 100)),
            Kind::OneWay => {
                let others = self.one_of(&[self.all_but(&[machine]), vec![gateway], self.partners(machine)]);
                let (from, to) = self.one_of(&[(vec![machine], others.clone()), (others, vec![machine])]);
                at_once(cut(from, to, false, 100))
            }
            Kind::Partial => {
                let gateways = self.resolve(Target::Gateways);
                let others = self.one_of(&[vec![backup], self.partners(primary), vec![gateway], gateways]);
                at_once(cut(vec![primary], others, true, 100))
            }
            Kind::Loss => at_once(cut(vec![linked], self.all_but(&[linked]), true, self.one_of(&[1, 5, 30]))),
            Kind::Delay => {
                let delay_ms = self.one_of(&[5, 40, 200, 600]);
                let lag = Lag { delay_ms, jitter_ms: self.one_of(&[0, delay_ms / 4]), duplicate_percent: 0 };
                at_once(Fault::Lag { machine: linked, to: self.all_but(&[linked]), lag })
            }
            Kind::Duplicate => {
                let lag = Lag { delay_ms: 0, jitter_ms: self.one_of(&[0, 5, 30]), duplicate_percent: 30 };
                at_once(Fault::Lag { machine: linked, to: self.all_but(&[linked]), lag })
            }
            Kind::SlowDisk => {
                // Long enough for at least one sync to take its whole time.
                let millis = self.one_of(&[50, 400, 4000]);
                let lasts = lasts + Duration::from_millis(millis.into());
                vec![step(Fault::Disk { machine, fault: DiskFault::Slow(millis) }, Duration::ZERO, lasts)]
            }
            Kind::BadDisk => {
                at_once(Fault::Disk { machine, fault: self.one_of(&[DiskFault::Full, DiskFault::Failing]) })
            }
            Kind::Clock => {
                let error_ms = self.one_of(&[-1, 1]) * self.one_of(&[300, 20_000, 3_600_000, 40_000_000]);
                let jump =
                    |machine| step(Fault::Clock { machine, error_ms }, Duration::ZERO, lasts.max(SETTLING));
                // A wrong clock matters most on a new primary.
                let failover =
                    step(Fault::KillSupervisor { machine: primary, service }, SETTLING / 2, Duration::ZERO);
                self.one_of(&[
                    vec![jump(machine)],
                    vec![jump(self.replica(1)), jump(self.replica(2)), failover],
                ])
            }
            Kind::Supervisor => self.one_of(&[
                instant(Fault::KillSupervisor { machine, service }),
                at_once(Fault::StopSupervisor { machine, service }),
            ]),
            Kind::Program => instant(Fault::KillProgram { machine: primary, service }),
            Kind::Gateway => at_once(self.outage(vec![gateway])),
            Kind::ControlPlane => {
                let number = self.random.random_range(1..=3);
                let one = [Machine::Etcd(number), Machine::Control(number)].map(Target::from);
                let target = self.one_of(&[one[0], one[1], Target::Etcd, Target::Control]);
                at_once(self.outage(self.resolve(target)))
            }
            Kind::Rack => {
                let rack = self.layout.rack_of(machine).expect("a node is in a rack");
                at_once(self.outage(self.resolve(Target::Rack(rack))))
            }
            Kind::Drain => instant(Fault::Drain { machine }),
            Kind::Zombie => {
                let lag = Lag { delay_ms: self.one_of(&[1000, 2000]), jitter_ms: 0, duplicate_percent: 0 };
                let late = Fault::Lag { machine: primary, to: self.resolve(Target::Gateways), lag };
                let ousted = cut(vec![primary], self.partners(primary), true, 100);
                vec![step(late, Duration::ZERO, 2 * SETTLING), step(ousted, self.millis(100..300), SETTLING)]
            }
            Kind::Straggler => vec![
                step(cut(vec![primary], vec![backup], true, 100), Duration::ZERO, SETTLING),
                step(kill(vec![primary], Comeback::OwnDisk), SETTLING / 2, lasts.min(SETTLING)),
            ],
            Kind::Gone if self.gone.is_some() => at_once(kill(vec![machine], Comeback::EmptyDisk)),
            Kind::Gone => {
                self.gone = Some(machine);
                at_once(kill(vec![machine], Comeback::Never))
            }
            Kind::PowerCut => {
                at_once(kill((0..3).map(|rank| self.replica(rank)).collect(), Comeback::OwnDisk))
            }
            Kind::DamagedDisk => at_once(kill(vec![machine], Comeback::DamagedDisk)),
            Kind::HostilePackets => at_once(Fault::Harass { service, with: Harassment::Garbage }),
            Kind::Flood => at_once(Fault::Harass {
                service,
                with: self.one_of(&[Harassment::Syns, Harassment::Connections]),
            }),
            Kind::Overload => vec![step(
                Fault::Overload { service, rate: OVERLOAD_RATE },
                Duration::ZERO,
                self.millis(100..400),
            )],
            Kind::Command => {
                let words = [
                    format!("cp {service}:/tmp -"),
                    format!("cp /usr/bin/bash {service}:/tmp/copied"),
                    format!("exec {service} -- sha256sum /usr/bin/bash"),
                    format!("export {service} exported"),
                    format!("update {service} --memory {}G", self.random.random_range(4..8)),
                    format!(
                        "update {service} --copy /usr/bin/{}:/etc/reloaded --reload-path /etc/reloaded",
                        self.one_of(&["true", "false", "env", "sleep"])
                    ),
                ];
                instant(Fault::Command { words: self.one_of(&words) })
            }
        }
    }

    fn outage(&mut self, machines: Vec<Machine>) -> Fault {
        let others = self.all_but(&machines);
        let clients_too = others.into_iter().chain([Machine::Clients]).collect();
        self.one_of(&[
            Fault::Kill { machines: machines.clone(), comeback: Comeback::OwnDisk },
            Fault::Pause { machines: machines.clone() },
            Fault::Cut { from: machines, to: clients_too, both_ways: true, percent: 100 },
        ])
    }

    /// The primary is the first.
    fn replica(&self, rank: usize) -> Machine {
        let mut members = self.service.members;
        members.sort_by_key(|member| Some(*member) != self.service.primary);
        Machine::of(members[rank]).expect("a local cluster's nodes are named as its machines")
    }

    fn backup(&mut self) -> Machine {
        self.one_of(&[self.replica(1), self.replica(2)])
    }

    fn partners(&self, machine: Machine) -> Vec<Machine> {
        (0..3).map(|rank| self.replica(rank)).filter(|member| *member != machine).collect()
    }

    fn all_but(&self, machines: &[Machine]) -> Vec<Machine> {
        self.layout.machines().into_iter().filter(|machine| !machines.contains(machine)).collect()
    }

    fn resolve(&self, target: Target) -> Vec<Machine> {
        let machines = self.layout.resolve(target).expect("every cluster has these");
        machines.into_iter().filter(|machine| Some(*machine) != self.gone).collect()
    }

    fn one_of<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.random).expect("there is a choice").clone()
    }

    fn millis(&mut self, range: std::ops::Range<u64>) -> Duration {
        Duration::from_millis(self.random.random_range(range))
    }
}
