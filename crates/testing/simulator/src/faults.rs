//! What can go wrong, and how it is put right.

use std::time::Duration;

use detector::ThreadState;
use rand::Rng;
use rand::seq::IndexedRandom;
use records::founding::Command;
use replica::{Input, Role};

use crate::Mix;
use crate::daemon::Daemon;
use crate::edge::GATEWAYS;
use crate::files::FileTrouble;
use crate::machine::{Happening, MACHINES};
use crate::network::{HOSTS, Weather};
use crate::world::{Clock, Event, World};

/// Numbers are hosts: machines, and then gateways.
#[derive(Clone, Debug)]
pub enum Fault {
    PowerCut(usize),
    /// A power cut after which the disk is empty.
    Wipe(usize),
    /// A power cut after which the disk is an old copy of itself.
    RollBack(usize),
    KillProcess(usize),
    /// The process is killed, and the next finds an old copy of the disk, on a machine that stayed on.
    RollBackUnderProcess(usize),
    /// The sandbox fails, and its replica lives.
    KillProgram(usize),
    /// Any host. Its clock jumps when it wakes.
    Pause(usize),
    /// The replica's process answers nobody, and its machine goes on.
    Hang(usize, ThreadState),
    SlowDisk(usize, Duration),
    /// It stands still for this percentage of the time.
    SlowCores(usize, u8),
    FullDisk(usize),
    Files(usize, FileTrouble),
    /// One way each.
    Cut(Vec<(usize, usize)>),
    Weather(Weather),
    /// All that this gateway sends to the machines takes so much longer.
    Queue(usize, Duration),
    FalseAlarm {
        observer: usize,
        about: usize,
        gone: bool,
    },
    KillGateway(usize),
    /// It is killed, and its disk is empty.
    WipeGateway(usize),
    /// It is killed and forgotten, and one of another name takes its place.
    ReplaceGateway(usize),
    EtcdOutage,
    /// Any host is cut off from etcd and the controller.
    LoseEtcd(usize),
    WipeEtcd,
    RestoreEtcd,
    /// An operator runs `recover --accept-loss`, and no gateway puts that off.
    Recover,
    /// Control moves the replica on this machine elsewhere.
    Drain(usize),
    Prefer(usize),
}

/// What a fault leaves to be put right.
#[derive(Clone, Debug)]
pub enum Damage {
    Down(usize),
    Paused(usize),
    SlowDisk(usize),
    SlowCores(usize),
    FullDisk(usize),
    Files(usize),
    Cut(Vec<(usize, usize)>),
    Weather,
    Queue(usize),
    GatewayDown(usize),
    EtcdDown,
    EtcdLost(usize),
    CommandRuns,
}

pub fn isolation(host: usize, inbound: bool, outbound: bool) -> Fault {
    let links = |other| [inbound.then_some((other, host)), outbound.then_some((host, other))];
    Fault::Cut((0..HOSTS).flat_map(links).flatten().collect())
}

/// Those between these machines and the others. The gateways still reach both sides.
pub fn links_around(island: &[usize]) -> Vec<(usize, usize)> {
    let outside = (0..MACHINES).filter(|it| !island.contains(it));
    outside.flat_map(|far| island.iter().flat_map(move |near| [(*near, far), (far, *near)])).collect()
}

impl World {
    pub fn inflict(&mut self, fault: Fault) -> Option<Damage> {
        self.trace(format_args!("FAULT {fault:?}"));
        match fault {
            Fault::PowerCut(index) => Some(self.cut_power(index)),
            Fault::Wipe(index) => self.ruin_disk(index, true, Self::cut_power),
            Fault::RollBack(index) => self.ruin_disk(index, false, Self::cut_power),
            Fault::RollBackUnderProcess(index) => self.ruin_disk(index, false, Self::kill_process),
            Fault::KillProcess(index) => Some(self.kill_process(index)),
            Fault::KillProgram(index) => {
                self.happen_after(Duration::ZERO, index, Happening::Input(Input::ProgramFailed));
                None
            }
            Fault::FullDisk(index) => {
                self.machines[index].disk.is_full = true;
                Some(Damage::FullDisk(index))
            }
            Fault::Files(index, trouble) => {
                self.set_file_trouble(index, Some(trouble));
                Some(Damage::Files(index))
            }
            Fault::Pause(host) => Some(self.pause(host, None)),
            Fault::Hang(index, state) => Some(self.pause(index, Some(state))),
            Fault::SlowDisk(index, slowness) => {
                self.machines[index].disk.slowness = slowness;
                Some(Damage::SlowDisk(index))
            }
            Fault::SlowCores(index, percent) => {
                self.machines[index].withheld_percent = percent;
                Some(Damage::SlowCores(index))
            }
            Fault::Cut(links) => {
                links.iter().for_each(|(from, to)| self.network.cut[*from][*to] = true);
                Some(Damage::Cut(links))
            }
            Fault::Weather(weather) => {
                self.network.weather = weather;
                Some(Damage::Weather)
            }
            Fault::Queue(gateway, length) => {
                self.network.queues[gateway] = length;
                Some(Damage::Queue(gateway))
            }
            Fault::FalseAlarm { observer, about, gone } => {
                let node = self.machines[about].node;
                self.machines[observer].daemon.is_misinformed[about] |= !gone && observer != about;
                let input =
                    if gone || observer == about { Input::Gone(node) } else { Input::Suspected(node) };
                self.happen_after(Duration::ZERO, observer, Happening::Input(input));
                None
            }
            Fault::KillGateway(index) => {
                self.resume(MACHINES + index);
                self.lost_a_gateway = true;
                self.edges[index].gateway = None;
                self.edges[index].stopped_since.get_or_insert(self.now);
                Some(Damage::GatewayDown(index))
            }
            Fault::WipeGateway(index) => {
                self.edges[index].records = Default::default();
                self.inflict(Fault::KillGateway(index))
            }
            Fault::ReplaceGateway(index) => {
                self.known_gateways.insert(self.edges[index].id);
                self.edges[index].id = format!("g{index}-{}", self.now.0).parse().expect("a valid name");
                self.edges[index].is_replacement = true;
                self.spread_placement();
                self.inflict(Fault::WipeGateway(index))
            }
            Fault::EtcdOutage => {
                self.etcd_is_down = true;
                (0..MACHINES).for_each(|index| self.set_forgotten_gateways(index, Vec::new()));
                Some(Damage::EtcdDown)
            }
            Fault::LoseEtcd(host) => {
                self.lacks_etcd[host] = true;
                Some(Damage::EtcdLost(host))
            }
            Fault::WipeEtcd | Fault::RestoreEtcd => {
                let is_wiped = matches!(fault, Fault::WipeEtcd);
                self.replace_etcd(if is_wiped { Default::default() } else { self.etcd_backup.clone() });
                None
            }
            Fault::Recover => {
                self.order_recovery();
                Some(Damage::CommandRuns)
            }
            Fault::Drain(index) => {
                self.drain(index);
                None
            }
            Fault::Prefer(index) => {
                let node = Some(self.machines[index].node).filter(|node| self.desired.members.contains(node));
                self.place(self.desired.members.clone(), node);
                None
            }
        }
    }

    pub fn strike(&mut self, faults: impl IntoIterator<Item = Fault>) -> Vec<Damage> {
        faults.into_iter().filter_map(|fault| self.inflict(fault)).collect()
    }

    pub fn inflict_for_a_while(&mut self, fault: Fault) {
        let longest = *[50, 500, 2_000, 2_000, 10_000].choose(&mut self.random).expect("five choices");
        // A recovery takes seconds, and what it meets must last as long.
        let is_recovering = self.command == Command::Running || matches!(fault, Fault::Recover);
        let duration = self.up_to(Duration::from_millis(if is_recovering { 8_000 } else { longest }));
        self.inflict_for(fault, duration);
    }

    pub fn inflict_for(&mut self, fault: Fault, duration: Duration) {
        if let Some(damage) = self.inflict(fault) {
            // Some faults go on having effects after their repair.
            let aftermath = match damage {
                Damage::SlowDisk(index) => self.machines[index].disk.slowness,
                Damage::Weather => self.network.weather.delay,
                _ => Duration::ZERO,
            };
            self.calm_at = self.calm_at.max(self.now + duration + aftermath);
            self.after(duration, Event::Repair(damage));
        }
    }

    pub fn repair(&mut self, damage: Damage) {
        self.trace(format_args!("REPAIR {damage:?}"));
        match damage {
            Damage::Down(index) => self.boot(index),
            Damage::Paused(host) => self.resume(host),
            Damage::SlowDisk(index) => self.machines[index].disk.slowness = Duration::ZERO,
            Damage::SlowCores(index) => self.machines[index].withheld_percent = 0,
            Damage::FullDisk(index) => {
                self.machines[index].disk.is_full = false;
                self.in_each_group(|it| it.happen_after(Duration::ZERO, index, Happening::Wake));
            }
            Damage::Files(index) => self.set_file_trouble(index, None),
            Damage::Cut(links) => links.iter().for_each(|(from, to)| self.network.cut[*from][*to] = false),
            Damage::Weather => self.network.weather = Weather::default(),
            Damage::Queue(gateway) => self.network.queues[gateway] = Duration::ZERO,
            Damage::GatewayDown(index) if self.edges[index].gateway.is_none() => {
                self.resume(MACHINES + index);
                self.start_gateway(index);
            }
            Damage::GatewayDown(_) => {}
            Damage::EtcdLost(host) => {
                self.lacks_etcd[host] = false;
                self.after(Duration::ZERO, Event::Placement(host));
            }
            Damage::CommandRuns => self.command = Command::Ended,
            Damage::EtcdDown => {
                self.etcd_is_down = false;
                self.spread_placement();
            }
        }
    }

    /// Any fault at all, more often than not at the primary.
    pub fn draw_fault(&mut self) -> Vec<Fault> {
        let any = self.random.random_range(0..MACHINES);
        let member = self.members().choose(&mut self.random).copied().unwrap_or(any);
        let victim =
            *[self.primary().unwrap_or(member), member, any].choose(&mut self.random).expect("three choices");
        let gateway = self.random.random_range(0..GATEWAYS);
        let fault = match self.random.random_range(0..29) {
            0 | 1 => Fault::PowerCut(victim),
            2 => {
                return (0..MACHINES).filter(|_| self.random.random_bool(0.8)).map(Fault::PowerCut).collect();
            }
            3 => Fault::Wipe(victim),
            4 => Fault::RollBack(victim),
            5 => Fault::KillProcess(victim),
            6 | 7 => Fault::Pause(victim),
            8 => Fault::Hang(
                victim,
                [ThreadState::Asleep, ThreadState::Stopped, ThreadState::Runnable][any % 3],
            ),
            9 => Fault::SlowDisk(victim, self.up_to(Duration::from_millis(900))),
            10 | 11 => isolation(victim, true, true),
            12 => isolation(victim, any % 2 == 0, any % 2 == 1),
            13 | 14 => Fault::Cut(self.draw_links(0.3)),
            15 | 16 => Fault::Weather(Weather {
                loss: self.random.random_range(0.0..0.3),
                duplication: self.random.random_range(0.0..0.3),
                lateness: self.random.random_range(0.0..0.5),
                delay: Duration::from_millis([20, 300, 3000][any % 3]),
            }),
            17 => {
                let (gone, observers) = (self.random.random(), 0..MACHINES);
                return observers
                    .map(|observer| Fault::FalseAlarm { observer, about: victim, gone })
                    .collect();
            }
            18 => Fault::KillGateway(gateway),
            19 => Fault::Pause(MACHINES + gateway),
            20 => Fault::EtcdOutage,
            21 | 22 => Fault::Drain(victim),
            23 => Fault::RollBackUnderProcess(victim),
            24 => Fault::KillProgram(victim),
            25 => {
                return (0..MACHINES).filter(|_| self.random.random_bool(0.6)).map(Fault::FullDisk).collect();
            }
            26 => {
                return (0..MACHINES)
                    .filter(|_| self.random.random_bool(0.7))
                    .map(Fault::KillProcess)
                    .collect();
            }
            // With the only other copy of the last epochs out of reach, this disk's word is all there is.
            27 => {
                let other = self.members().into_iter().find(|other| *other != victim).unwrap_or(any);
                return vec![Fault::RollBackUnderProcess(other), isolation(victim, true, true)];
            }
            _ => Fault::Prefer(member),
        };
        vec![fault]
    }

    /// Half of them concern the control plane.
    pub fn draw_fault_of_control(&mut self) -> Vec<Fault> {
        let most = &self.shuffled_members()[1..=self.majority()];
        let each = |fault: fn(usize) -> Fault| Vec::from_iter(most.iter().copied().map(fault));
        let (gateway, is_etcd_frail) =
            (self.random.random_range(0..GATEWAYS), self.options.mix == Mix::LostEtcd);
        match self.random.random_range(0..20) {
            0..3 => [vec![Fault::Recover, Fault::Cut(links_around(most))], each(Fault::LoseEtcd)].concat(),
            3 => [vec![Fault::Recover], each(Fault::PowerCut)].concat(),
            // Only the holders can be the fence.
            4 => vec![
                Fault::Recover,
                Fault::Cut(most.iter().flat_map(|it| links_around(&[*it])).collect()),
                Fault::LoseEtcd(MACHINES + gateway),
            ],
            5 => vec![Fault::LoseEtcd(self.random.random_range(0..HOSTS))],
            6..9 if is_etcd_frail => vec![Fault::RestoreEtcd],
            9 if is_etcd_frail => vec![Fault::WipeEtcd],
            6 => vec![Fault::WipeGateway(gateway)],
            7 => vec![Fault::ReplaceGateway(gateway)],
            _ => self.draw_fault(),
        }
    }

    pub fn draw_links(&mut self, share: f64) -> Vec<(usize, usize)> {
        let links = (0..HOSTS).flat_map(|from| (0..HOSTS).map(move |to| (from, to)));
        links.filter(|_| self.random.random_bool(share)).collect()
    }

    /// The machine with the primary of the latest term.
    pub fn primary(&self) -> Option<usize> {
        let primaries = (0..MACHINES).filter_map(|index| Some((self.machines[index].status()?, index)));
        primaries
            .filter(|(status, _)| status.role == Role::Primary)
            .max_by_key(|(status, _)| status.term)
            .map(|(_, index)| index)
    }

    fn cut_power(&mut self, index: usize) -> Damage {
        self.ruin.note_power_cut(index);
        self.machines[index].is_on = false;
        self.in_each_group(|it| it.machines[index].marker = None);
        self.machines[index].forgotten_gateways.clear();
        self.kill_process(index)
    }

    fn kill_process(&mut self, index: usize) -> Damage {
        self.in_each_group(|world| {
            let kept = world.random.random_range(0..=world.machines[index].disk.pending.len());
            world.end_process(index, kept);
        });
        self.lost_memory = true;
        Damage::Down(index)
    }

    fn boot(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        if !std::mem::replace(&mut machine.is_on, true) {
            machine.clock = Clock::boot(self.now, self.options.mix, &mut self.random);
            self.in_each_group(|it| it.machines[index].daemon = Daemon::default());
        }
        self.in_each_group(|world| {
            if world.machines[index].is_assigned && world.machines[index].process.is_none() {
                world.resume(index);
                world.spawn(index);
            }
        });
        self.after(Duration::from_millis(50), Event::Placement(index));
    }

    fn pause(&mut self, host: usize, hang: Option<ThreadState>) -> Damage {
        self.backlogs[host].get_or_insert_default();
        match host.checked_sub(MACHINES) {
            Some(gateway) => self.edges[gateway].freeze(self.now),
            None => self.machines[host].daemon.hang = hang,
        }
        Damage::Paused(host)
    }

    fn resume(&mut self, host: usize) {
        self.backlogs[host].take().into_iter().flatten().for_each(|event| self.after(Duration::ZERO, event));
        match host.checked_sub(MACHINES) {
            Some(gateway) => {
                let edge = &mut self.edges[gateway];
                edge.stopped_since.take_if(|_| edge.gateway.is_some());
                self.after(Duration::ZERO, Event::Thaw(gateway));
            }
            None => {
                self.machines[host].daemon.hang = None;
                self.in_each_group(|it| it.thaw(host));
            }
        }
    }
}
