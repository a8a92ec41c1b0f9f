//! Plays faults on a local cluster, and watches it mend.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use control::client::Cluster;
use control::fleet::{FEWEST_COPIES, Scope};
use control::health::State;
use control::status::ServiceStatus;
use rand::prelude::*;
use rustix::process::{Pid, Signal, kill_process};
use tokio::runtime::Runtime;
use wire::{NodeId, ServiceName};

use super::draw::Step;
use super::record::{Micros, Refusal, now};
use super::{Comeback, Fault, Strike};
use crate::dev::{Action, Lagging, Machine, Target, TemporaryLab};
use crate::load::Load;
use crate::parallel::at_once;

/// Each look opens a connection to every node.
const POLL: Duration = Duration::from_millis(250);
/// How much an old disk misses, at least.
const AGEING: Duration = Duration::from_secs(1);
/// `status` mentions `recover` while machines are still starting, too. A hold is for good once it has lasted so long.
const LASTING_HOLD: Duration = Duration::from_secs(6);

/// Each service's address, and the load on it.
pub type Loads = BTreeMap<ServiceName, (SocketAddrV4, Load)>;

/// Must be made and used in the clients' network.
pub struct Stage<'a> {
    lab: &'a TemporaryLab,
    loads: &'a Loads,
    cluster: Cluster,
    runtime: Runtime,
    /// How long a cluster with no fault in it may take to protect every service, or to finish a drain.
    patience: Duration,
    seed: u64,
    /// Since when each service has seemed to wait for an operator.
    holding_since: BTreeMap<ServiceName, Instant>,
    pub strikes: Vec<Strike>,
    pub stuck_drains: Vec<Machine>,
    pub refusals: Mutex<Vec<Refusal>>,
}

/// What is needed to undo a fault, beyond the fault itself.
enum Grip {
    None,
    Lag(Lagging),
    Stopped(Pid),
}

impl<'a> Stage<'a> {
    pub fn new(lab: &'a TemporaryLab, loads: &'a Loads, patience: Duration, seed: u64) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let (holding_since, strikes, stuck_drains, refusals) = Default::default();
        Ok(Self {
            lab,
            loads,
            cluster: Cluster::open(lab.home())?,
            runtime,
            patience,
            seed,
            holding_since,
            strikes,
            stuck_drains,
            refusals,
        })
    }

    /// Returns when every fault has been undone. Steps that find nothing to strike are left out.
    pub fn play(&mut self, steps: &[Step]) -> Result<()> {
        for step in steps {
            if let Fault::Kill { machines, comeback: Comeback::OldDisk } = &step.fault {
                // The machine stands still while its disk is copied, and that is a fault too.
                let began = now();
                machines.iter().try_for_each(|machine| self.lab.save_disk(*machine))?;
                self.strikes.push(Strike {
                    fault: Fault::Pause { machines: machines.clone() },
                    micros: began..now(),
                });
                thread::sleep(AGEING);
            }
        }
        let played = at_once(steps, |step| self.play_step(step))?;
        for (strike, is_stuck) in played.into_iter().flatten() {
            self.stuck_drains.extend(strike.fault.machines().iter().filter(|_| is_stuck));
            self.strikes.push(strike);
        }
        Ok(())
    }

    pub fn gone(&self) -> Option<Machine> {
        self.strikes.iter().find_map(|strike| match &strike.fault {
            Fault::Kill { machines, comeback: Comeback::Never } => machines.first().copied(),
            _ => None,
        })
    }

    /// Waits until each service is protected or past mending, and says whether that came about.
    pub fn await_mending(&mut self) -> Result<(Vec<ServiceStatus>, bool)> {
        let deadline = Instant::now() + self.patience;
        loop {
            let late = Instant::now() > deadline;
            match self.services() {
                Ok(services) if self.are_settled(&services) => return Ok((services, true)),
                outcome if late => return Ok((outcome?, false)),
                _ => thread::sleep(POLL),
            }
        }
    }

    fn are_settled(&mut self, services: &[ServiceStatus]) -> bool {
        let holding = services.iter().filter(|it| it.state == State::Holding && is_past_mending(it));
        let since = |name| (name, self.holding_since.get(&name).copied().unwrap_or_else(Instant::now));
        self.holding_since = holding.map(|it| since(it.name)).collect();
        let lasting = LASTING_HOLD.min(self.patience / 2);
        services.iter().all(is_settled) && self.holding_since.values().all(|since| since.elapsed() >= lasting)
    }

    fn services(&self) -> Result<Vec<ServiceStatus>> {
        let survey = self.runtime.block_on(self.cluster.survey(Scope::All))?;
        match survey.control_plane_trouble {
            None => Ok(ServiceStatus::all(&survey.fleet)),
            Some(trouble) => anyhow::bail!("the control plane has not come back: {trouble}"),
        }
    }

    /// Also says whether it was a drain that never ended.
    fn play_step(&self, Step { fault, after, lasts }: &Step) -> Result<Option<(Strike, bool)>> {
        thread::sleep(*after);
        let began = now();
        let Some(grip) = self.inflict(fault)? else { return Ok(None) };
        match fault {
            Fault::Harass { service, with } => with.inflict(self.loads[service].0, *lasts)?,
            _ => thread::sleep(*lasts),
        }
        let is_stuck = matches!(fault, Fault::Drain { machine } if !self.await_drain(*machine));
        self.undo(fault, grip)?;
        Ok(Some((Strike { fault: fault.clone(), micros: began..now() }, is_stuck)))
    }

    fn inflict(&self, fault: &Fault) -> Result<Option<Grip>> {
        let (lab, began) = (self.lab, now());
        let mut random = StdRng::seed_from_u64(self.seed ^ self.strikes.len() as u64);
        let signal = |pid: Option<Pid>, signal| pid.filter(|pid| kill_process(*pid, signal).is_ok());
        match *fault {
            Fault::Kill { ref machines, .. } => lab.fault(Action::Kill, &targets(machines))?,
            Fault::Pause { ref machines } => lab.fault(Action::Pause, &targets(machines))?,
            Fault::Cut { ref from, ref to, both_ways, percent } => {
                ways(from, to, both_ways).try_for_each(|(from, to)| lab.drop_packets(&from, &to, percent))?;
            }
            Fault::Lag { machine, ref to, lag } => {
                return match lab.lag(machine, to, lag) {
                    Err(_) if !lab.is_running(machine) => Ok(None),
                    lagging => Ok(Some(Grip::Lag(lagging?))),
                };
            }
            Fault::Disk { machine, fault } => lab.set_disk_fault(machine, Some(fault))?,
            Fault::Clock { machine, error_ms } => lab.set_clock_error(machine, error_ms)?,
            Fault::KillSupervisor { machine, service } => {
                return Ok(signal(lab.supervisor(machine, service), Signal::KILL).map(|_| Grip::None));
            }
            Fault::StopSupervisor { machine, service } => {
                return Ok(signal(lab.supervisor(machine, service), Signal::STOP).map(Grip::Stopped));
            }
            Fault::KillProgram { machine, service } => {
                let victim = lab.program_processes(machine, service).choose(&mut random).copied();
                return Ok(signal(victim, Signal::KILL).map(|_| Grip::None));
            }
            Fault::Harass { .. } => {}
            Fault::Overload { service, rate } => self.loads[&service].1.set_rate(rate),
            Fault::Command { ref words } => {
                if let Err(error) = lab.order(&Vec::from_iter(words.split(' '))) {
                    self.note_refusal(fault, began, &error);
                }
            }
            // With no node to spare, the right answer is a refusal.
            Fault::Drain { .. }
                if usize::from(lab.layout().nodes) <= FEWEST_COPIES + self.gone().iter().count() =>
            {
                return Ok(None);
            }
            Fault::Drain { machine } => {
                if let Err(error) = self.runtime.block_on(self.cluster.drain(&[node_on(machine)])) {
                    self.note_refusal(fault, began, &error);
                    return self.undo(fault, Grip::None).map(|()| None);
                }
            }
        }
        Ok(Some(Grip::None))
    }

    /// The checker judges whether other faults gave cause for it.
    fn note_refusal(&self, fault: &Fault, began: Micros, error: &anyhow::Error) {
        let strike = Strike { fault: fault.clone(), micros: began..now() };
        self.refusals
            .lock()
            .expect("no step has panicked")
            .push(Refusal { strike, error: format!("{error:#}") });
    }

    fn undo(&self, fault: &Fault, grip: Grip) -> Result<()> {
        let lab = self.lab;
        match grip {
            Grip::None => {}
            Grip::Lag(lagging) => drop(lagging),
            // Its machine may have been killed meanwhile.
            Grip::Stopped(supervisor) => drop(kill_process(supervisor, Signal::CONT)),
        }
        match *fault {
            Fault::Kill { ref machines, comeback } => match comeback {
                Comeback::OwnDisk => lab.fault(Action::Restart, &targets(machines)),
                Comeback::EmptyDisk => lab.fault(Action::Wipe, &targets(machines)),
                Comeback::DamagedDisk => {
                    machines.iter().try_for_each(|machine| lab.damage_disk(*machine))?;
                    lab.fault(Action::Restart, &targets(machines))
                }
                Comeback::Never => Ok(()),
                Comeback::OldDisk => {
                    machines.iter().try_for_each(|machine| lab.restart_from_old_disk(*machine))
                }
            },
            Fault::Pause { ref machines } => lab.fault(Action::Resume, &targets(machines)),
            Fault::Cut { ref from, ref to, both_ways, .. } => {
                ways(from, to, both_ways).try_for_each(|(from, to)| lab.stop_dropping_packets(&from, &to))
            }
            Fault::Disk { machine, .. } => lab.set_disk_fault(machine, None),
            Fault::Clock { machine, .. } => lab.set_clock_error(machine, 0),
            Fault::Drain { machine } => {
                let undrain = || self.runtime.block_on(self.cluster.undrain(&[node_on(machine)]));
                undrain().or_else(|_| undrain())
            }
            Fault::Overload { service, .. } => {
                self.loads[&service].1.set_rate(0);
                Ok(())
            }
            Fault::Lag { .. }
            | Fault::Harass { .. }
            | Fault::Command { .. }
            | Fault::KillSupervisor { .. }
            | Fault::StopSupervisor { .. }
            | Fault::KillProgram { .. } => Ok(()),
        }
    }

    /// A service that has lost its state can't be moved, and keeps its copies for `recover`.
    fn await_drain(&self, machine: Machine) -> bool {
        let (node, deadline) = (node_on(machine), Instant::now() + self.patience);
        let has_left = |service: &ServiceStatus| {
            is_past_mending(service) || !(service.members.contains(&node) || service.leaving.contains(&node))
        };
        while !self.services().is_ok_and(|services| services.iter().all(has_left)) {
            if Instant::now() > deadline {
                return false;
            }
            thread::sleep(POLL);
        }
        true
    }
}

fn is_settled(service: &ServiceStatus) -> bool {
    (service.state == State::Protected && service.leaving.is_empty()) || is_past_mending(service)
}

/// Whether it waits for an operator. The checker judges whether it has a right to.
pub fn is_past_mending(service: &ServiceStatus) -> bool {
    let asks_for_recovery = service.reason.as_ref().is_some_and(|reason| reason.contains("recover"));
    service.state == State::Exited || (service.state == State::Holding && asks_for_recovery)
}

fn targets(machines: &[Machine]) -> Vec<Target> {
    machines.iter().copied().map(Target::from).collect()
}

fn ways(from: &[Machine], to: &[Machine], both: bool) -> impl Iterator<Item = (Vec<Target>, Vec<Target>)> {
    [(targets(from), targets(to))].into_iter().chain(both.then(|| (targets(to), targets(from))))
}

fn node_on(machine: Machine) -> NodeId {
    machine.to_string().parse().expect("a machine's name is a label")
}
