//! Everything that is simulated, and the queue of events that moves it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{Arguments, Debug};
use std::time::Duration;

use bytes::Bytes;
use detector::Activity;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use records::founding::Command;
use replica::{Desired, Limits};
use state::Moment;
use wire::{Durability, GatewayId, NodeId, ServiceId};

use crate::clients::{Client, Manner};
use crate::control::{Controller, REVIEW_INTERVAL};
use crate::daemon;
use crate::edge::{Edge, GATEWAYS};
use crate::etcd::Etcd;
use crate::faults::{Damage, Fault};
use crate::groups::Group;
use crate::lives::{Traps, Wish};
use crate::machine::{Happening, MACHINES, Machine};
use crate::network::{Datagram, HOSTS, Network};
use crate::oracle::Oracle;
use crate::program::{Step, Temper};
use crate::requests::{RequestId, Requests};
use crate::ruin::Ruin;
use crate::slow_syncs::SyncChain;
use crate::{Failure, Mix, Options, Summary};

/// Later services count up from this.
pub const FIRST_ID: ServiceId = ServiceId(7);
/// What a paused host's buffers hold.
pub const MAX_BACKLOG: usize = 2000;
/// Many times what the busiest run needs.
const MAX_EVENTS: u64 = 1_000_000;

/// What a seed fixes for its whole run.
#[derive(Clone, Copy, Debug)]
pub struct Setup {
    pub durability: Durability,
    pub fsync_share: f64,
    /// Of the epochs, those that an operator sees.
    pub reported_share: f64,
    /// Small, so that short faults reach the bounds.
    pub limits: Limits,
    /// A pair behind one route, or else each client has only one.
    pub shared_gateways: bool,
    pub latency: Duration,
    /// A sync takes the first of these, and up to the second more.
    pub least_sync: Duration,
    pub sync_time: Duration,
    pub copy_time: Duration,
    pub think_time: Duration,
    /// What the daemons make of their primaries.
    pub activity: Activity,
    pub temper: Temper,
}

impl Setup {
    fn draw(has_pulses: bool, random: &mut StdRng) -> Self {
        let mut pick = |choices: &[u64]| *choices.choose(random).expect("there are choices");
        Self {
            durability: if pick(&[0, 1]) == 0 { Durability::Disk } else { Durability::Memory },
            fsync_share: pick(&[0, 5, 50]) as f64 / 100.0,
            reported_share: pick(&[0, 10, 100]) as f64 / 100.0,
            limits: Limits {
                uncommitted: pick(&[1_000, 1 << 20]),
                window: pick(&[500, 1 << 20]),
                log: pick(&[0, 2_000, 1 << 20]),
                log_for_catch_up: pick(&[8_000, 1 << 20]),
                disk_backlog: pick(&[4_000, 1 << 20]),
            },
            shared_gateways: pick(&[0, 1]) == 0,
            latency: Duration::from_micros(pick(&[50, 300, 1_500])),
            least_sync: Duration::ZERO,
            sync_time: Duration::from_micros(pick(&[500, 5_000])),
            copy_time: Duration::from_millis(pick(&[20, 600])),
            think_time: Duration::from_millis(pick(&[40, 100, 300])),
            activity: if has_pulses { Activity::Brisk } else { Activity::Usual },
            temper: Temper::Prompt,
        }
    }
}

/// A host's monotonic clock, which starts anywhere and runs fast or slow.
#[derive(Clone, Copy, Default)]
pub struct Clock {
    booted: Moment,
    first_reading: u64,
    /// In parts of [`Self::PARTS`].
    drift: i64,
}

impl Clock {
    const PARTS: u64 = 10_000;

    /// The order of input is promised for clocks within 0.1% of each other. Other mixes have ten times that.
    pub fn boot(now: Moment, mix: Mix, random: &mut StdRng) -> Self {
        let drift = random.random_range(-5..=5) * if mix == Mix::OldBytes { 1 } else { 10 };
        Self { booted: now, first_reading: random.random_range(0..1 << 36), drift }
    }

    pub fn read(self, now: Moment) -> Moment {
        Moment(self.first_reading + (now.0 - self.booted.0) * self.rate() / Self::PARTS)
    }

    /// The true time at which the clock shows `reading`.
    pub fn when(self, reading: Moment) -> Moment {
        Moment(
            self.booted.0
                + (reading.0.saturating_sub(self.first_reading) * Self::PARTS).div_ceil(self.rate()),
        )
    }

    fn rate(self) -> u64 {
        Self::PARTS.saturating_add_signed(self.drift)
    }
}

pub enum Event {
    Arrival(Datagram),
    Process {
        service: ServiceId,
        machine: usize,
        incarnation: u32,
        happening: Box<Happening>,
    },
    FromClient(usize, Bytes),
    WakeGateway(usize),
    /// A gateway that has stood still goes on.
    Thaw(usize),
    ToClient(usize, Bytes),
    WakeClient(usize),
    ClientTurn(usize),
    Heartbeats,
    /// Control's news reaches a host.
    Placement(usize),
    /// The controller looks at the service.
    Review,
    /// It lasts a while.
    Strike(Fault),
    Repair(Damage),
    /// This machine is in the middle of something.
    Ambush(usize),
}

impl Event {
    /// The host that must be awake for it.
    fn host(&self) -> Option<usize> {
        match self {
            // A gateway has queues of its own.
            Self::Arrival(Datagram { to: MACHINES.., .. }) | Self::FromClient(..) | Self::Thaw(_) => None,
            Self::Arrival(Datagram { to: host, .. })
            | Self::Process { machine: host, .. }
            | Self::Placement(host) => Some(*host),
            Self::WakeGateway(gateway) => Some(MACHINES + gateway),
            Self::ToClient(..)
            | Self::WakeClient(_)
            | Self::ClientTurn(_)
            | Self::Heartbeats
            | Self::Repair(_) => None,
            Self::Review | Self::Strike(_) | Self::Ambush(_) => None,
        }
    }
}

pub struct World {
    pub options: Options,
    pub setup: Setup,
    pub random: StdRng,
    pub now: Moment,
    events: BTreeMap<(Moment, u64), Event>,
    scheduled: u64,

    /// The id whose replicas the machines show.
    pub service: ServiceId,
    pub other_groups: BTreeMap<ServiceId, Group>,
    pub machines: [Machine; MACHINES],
    pub edges: [Edge; GATEWAYS],
    pub clients: Vec<Client>,
    pub requests: Requests,
    /// Those that were sent together with a reset, and that no check has looked for yet.
    pub last_requests: Vec<RequestId>,
    pub network: Network,
    /// What waits for each host that is paused.
    pub backlogs: [Option<Vec<Event>>; HOSTS],
    /// For which a new primary works, and answers nobody.
    pub restore_time: Duration,
    pub is_loaded: bool,
    /// Every packet makes the sandbox fail.
    pub is_poisoned: bool,

    pub wish: Wish,
    /// All that is to have happened to the program once the latest change is made.
    pub due_steps: Vec<Step>,
    pub traps: Traps,
    pub controller: Controller,
    pub etcd: Etcd,
    pub etcd_backup: Etcd,
    /// From a wipe or a restore until the operator reclaims the service.
    pub etcd_has_forgotten: bool,
    pub lacks_etcd: [bool; HOSTS],
    pub last_id: ServiceId,
    pub pending_since: Moment,
    /// The operator's `recover --accept-loss`.
    pub command: Command,
    /// As etcd's last record has it.
    pub desired: Desired,
    /// Nodes that are no longer members, and keep their replicas for now.
    pub leaving: BTreeSet<NodeId>,
    pub last_drained: Option<usize>,
    /// Machines that control has given up.
    pub gone: Vec<usize>,
    pub etcd_is_down: bool,
    /// Every gateway that etcd has ever listed.
    pub known_gateways: BTreeSet<GatewayId>,
    pub ruin: Ruin,
    /// How many more faults may come at delicate moments.
    pub ambushes: u32,
    /// When the last fault so far will be over.
    pub calm_at: Moment,
    /// When a gateway last started or took up a new service, unless all have since had time to become witnesses.
    pub gateway_started: Option<Moment>,
    pub lost_memory: bool,
    pub pulses_since_tick: u32,
    pub lost_a_gateway: bool,

    pub oracle: Oracle,
    pub heeds_oracle: bool,
    pub sync_chain: SyncChain,
    pub summary: Summary,
}

impl World {
    pub fn new(seed: u64, options: Options) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let setup = Setup::draw(!seed.is_multiple_of(2), &mut random);
        let setup = match options.mix {
            Mix::SlowSyncs => setup.with_slow_syncs(&mut random),
            Mix::OldBytes => Setup { limits: Limits::default(), ..setup },
            _ => setup,
        };
        let mut world = Self {
            options,
            setup,
            random,
            now: Moment::default(),
            events: BTreeMap::new(),
            scheduled: 0,
            service: FIRST_ID,
            other_groups: BTreeMap::new(),
            wish: Wish::default(),
            due_steps: vec![Step::Started(0)],
            traps: Traps::default(),
            controller: Controller::new(),
            etcd: Etcd::default(),
            etcd_backup: Etcd::default(),
            etcd_has_forgotten: false,
            lacks_etcd: [false; HOSTS],
            last_id: ServiceId(FIRST_ID.0 - 1),
            pending_since: Moment::default(),
            command: Command::Ended,
            machines: std::array::from_fn(Machine::new),
            edges: std::array::from_fn(Edge::new),
            clients: Vec::new(),
            requests: Requests::default(),
            last_requests: Vec::new(),
            network: Network::default(),
            backlogs: Default::default(),
            restore_time: Duration::ZERO,
            is_loaded: false,
            is_poisoned: false,
            desired: Desired { generation: 0, members: Vec::new(), preferred_primary: None },
            etcd_is_down: false,
            known_gateways: BTreeSet::new(),
            leaving: BTreeSet::new(),
            last_drained: None,
            gone: Vec::new(),
            ruin: Ruin::default(),
            ambushes: 0,
            calm_at: Moment::default(),
            gateway_started: None,
            lost_memory: false,
            pulses_since_tick: 0,
            lost_a_gateway: false,
            oracle: Oracle::new(setup.durability, options.replicas),
            heeds_oracle: !options.garble,
            sync_chain: SyncChain::default(),
            summary: Summary::default(),
        };
        world.trace(format_args!("{setup:?}"));
        world.machines.iter_mut().for_each(|machine| {
            machine.clock = Clock::boot(Moment::default(), options.mix, &mut world.random)
        });
        (0..GATEWAYS).for_each(|index| world.start_gateway(index));
        for manner in [Manner::Patient, Manner::Patient, Manner::Listening] {
            world.add_client(manner, Duration::ZERO);
        }
        world.after(daemon::TICK, Event::Heartbeats);
        world.after(Duration::ZERO, Event::Review);
        world
    }

    pub fn after(&mut self, delay: Duration, event: Event) {
        self.scheduled += 1;
        self.events.insert((self.now + delay, self.scheduled), event);
    }

    /// Schedules `wake` for `deadline`, unless one is due before it. Returns when the next is due.
    pub fn wake_earlier(
        &mut self,
        due: Option<Moment>,
        deadline: Option<Moment>,
        wake: Event,
    ) -> Option<Moment> {
        let Some(deadline) = deadline.filter(|deadline| due.is_none_or(|due| *deadline < due)) else {
            return due;
        };
        self.oracle.require(deadline > self.now, "a deadline is in the past, so the host would spin");
        self.after((deadline - self.now).max(Duration::from_micros(1)), wake);
        Some(deadline)
    }

    pub fn up_to(&mut self, longest: Duration) -> Duration {
        Duration::from_nanos(self.random.random_range(0..=longest.as_nanos() as u64))
    }

    /// Lets time pass, unless a promise is broken first.
    pub fn run_for(&mut self, span: Duration) -> Result<(), Failure> {
        let end = self.now + span;
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end) {
            let ((at, _), event) = next.remove_entry();
            self.now = at;
            self.dispatch(event);
            if self.scheduled > MAX_EVENTS {
                return Err(self.failure("messages are multiplying"));
            }
            if let Some(failure) = self.oracle.failure.take().filter(|_| self.heeds_oracle) {
                return Err(self.failure(&failure.0));
            }
        }
        self.now = end;
        Ok(())
    }

    fn dispatch(&mut self, event: Event) {
        if let Some(backlog) = event.host().and_then(|host| self.backlogs[host].as_mut()) {
            if backlog.len() < MAX_BACKLOG || !matches!(event, Event::Arrival(_)) {
                backlog.push(event);
            }
            return;
        }
        let machine = event.host().filter(|host| *host < MACHINES);
        if let Some(stop) = machine.map(|it| self.stands_still_for(it)).filter(|it| !it.is_zero()) {
            return self.after(stop, event);
        }
        match event {
            Event::Arrival(datagram) => self.arrive(datagram),
            Event::Process { service, machine, incarnation, happening } => self.in_group(service, |world| {
                if incarnation == world.machines[machine].incarnation {
                    world.happen(machine, *happening);
                }
            }),
            Event::FromClient(gateway, packet) => self.gateway_hears_client(gateway, packet),
            Event::Thaw(gateway) => self.drive_gateway(gateway, |_, _| {}),
            Event::WakeGateway(gateway) => self.wake_gateway(gateway),
            Event::ToClient(client, packet) => self.client_receives(client, packet),
            Event::WakeClient(client) => self.wake_client(client),
            Event::ClientTurn(client) => self.client_turn(client),
            Event::Heartbeats => {
                self.tick_groups();
                let pause = self.count_daemons_turn();
                self.after(pause, Event::Heartbeats);
            }
            Event::Placement(host) => self.learn_placement(host),
            Event::Review => {
                self.confirm_listings();
                self.review_record();
                self.after(REVIEW_INTERVAL, Event::Review);
            }
            Event::Strike(fault) => self.inflict_for_a_while(fault),
            Event::Repair(damage) => self.repair(damage),
            Event::Ambush(machine) => self.ambush(machine),
        }
    }

    pub fn failure(&self, what: &str) -> Failure {
        Failure(format!("{what}, at {:.3} s", self.now.0 as f64 / 1e9))
    }

    pub fn trace(&self, what: Arguments) {
        if self.options.trace {
            trace(self.now, what);
        }
    }

    pub fn trace_traffic(&self, from: usize, to: usize, message: &impl Debug) {
        self.trace(format_args!("    {from} > {to} {message:?}"));
    }
}

pub fn trace(now: Moment, what: Arguments) {
    println!("{:9.4} {what}", now.0 as f64 / 1e9);
}
