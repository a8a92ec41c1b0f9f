//! A machine: it starts and ends the process around one real replica, and tells it what happens.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use ingress::Holds;
use model::{Assignment, Counters, Surviving};
use primary::Primary;
use rand::Rng;
use records::{Record, RecordState, Table};
use replica::{Config, Input, Mark, Marker, Message, Replica, ReplicaId, Saved, Status};
use state::Moment;
use wire::traffic::{Inbound, InboundBody};
use wire::{GatewayId, NodeId};

use crate::daemon::{self, Daemon};
use crate::disk::{Disk, Write};
use crate::etcd;
use crate::files::{self, FileTrouble};
use crate::host::{AtWork, PING_EVERY};
use crate::lives::Wish;
use crate::network::Datagram;
use crate::oracle::EpochId;
use crate::packets::SERVICE;
use crate::ruin::Asked;
use crate::sandbox::Sandbox;
use crate::world::{Clock, Event, World};

pub const MACHINES: usize = 5;

pub struct Machine {
    pub node: NodeId,
    pub is_on: bool,
    pub disk: Disk,
    pub file_trouble: Option<FileTrouble>,
    /// The time in which it stands still.
    pub withheld_percent: u8,
    /// Lost with the power.
    pub marker: Option<Marker>,
    /// Boxed, since it is taken out and put back for every event.
    pub process: Option<Box<Process>>,
    pub records: Table<Record>,
    pub gateways: Vec<GatewayId>,
    /// Those two, as they were when its disk was backed up.
    pub backed_up_orders: (Table<Record>, Vec<GatewayId>),
    /// Known only while it has etcd.
    pub forgotten_gateways: Vec<GatewayId>,
    /// Whether it starts a replica by itself. One that was wiped does so when a peer asks.
    pub is_assigned: bool,
    pub was_wiped: bool,
    /// Whether its latest process has yet to load its image.
    pub is_unloaded: bool,
    /// The operator's, as far as it has heard.
    pub wish: Wish,
    pub clock: Clock,
    pub daemon: Daemon,
    /// Counts processes, so that events meant for an earlier one are dropped.
    pub incarnation: u32,
}

pub struct Process {
    pub replica: Replica,
    /// The settled image. `None` is garbage, from an increment on the wrong basis, or is still being loaded.
    pub image: Option<EpochId>,
    /// The number of the copy that is under way, during which the image is torn.
    pub copy: Option<u64>,
    pub source: usize,
    pub primary: Option<Primary<Sandbox>>,
    /// That one's epochs, each with its index.
    pub unsettled: VecDeque<(u64, EpochId)>,
    pub assignment: Assignment,
    pub holds: Holds,
    pub counters: Counters,
    pub searches: u64,
    /// From gateways, until a turn takes it.
    pub tunnel: Vec<(GatewayId, Inbound)>,
    /// For each gateway, the last question that it was asked.
    pub questions: BTreeMap<GatewayId, Asked>,
    /// After a pause, its next turn finds all that has come meanwhile.
    is_thawing: bool,
    wake_at: Option<Moment>,
    status: Option<Status>,
}

/// What happens to one process.
#[expect(clippy::large_enum_variant, reason = "an event boxes all of it")]
pub enum Happening {
    Input(Input),
    /// That of its machine has changed.
    FileTrouble,
    /// So may its record have.
    Record,
    Wake,
    Ping,
    Thawed,
    SyncDone(usize),
    Loading {
        image: EpochId,
        steps: u32,
    },
    Export {
        copy: u64,
        source: usize,
        whole: bool,
    },
    Imported {
        copy: u64,
        outcome: Option<(Mark, Option<EpochId>)>,
    },
}

impl Machine {
    pub fn name(index: usize) -> NodeId {
        format!("n{index}").parse().expect("a valid name")
    }

    pub fn new(index: usize) -> Self {
        Self {
            node: Self::name(index),
            is_on: true,
            disk: Disk::default(),
            file_trouble: None,
            withheld_percent: 0,
            marker: None,
            process: None,
            records: Table::default(),
            gateways: Vec::new(),
            backed_up_orders: Default::default(),
            forgotten_gateways: Vec::new(),
            is_assigned: false,
            was_wiped: false,
            is_unloaded: false,
            wish: Wish::default(),
            clock: Clock::default(),
            daemon: Daemon::default(),
            incarnation: 0,
        }
    }

    pub fn status(&self) -> Option<Status> {
        self.process.as_ref().filter(|it| !it.replica.is_loading()).map(|process| process.replica.status())
    }
}

impl Process {
    pub fn copies_from(&self) -> Option<usize> {
        self.copy.map(|_| self.source)
    }

    pub fn has_copy(&self) -> bool {
        self.image != Some(EpochId::default())
    }

    /// What it can give to a recovery: all of its log, committed or not.
    pub fn surviving(&self) -> Option<(Surviving, EpochId)> {
        let last = Some(self.replica.last()).filter(|last| last.index > 0 && !self.replica.is_loading())?;
        let tip = self.replica.unsettled_epochs().last().map(|(_, payload)| EpochId::of(&payload));
        Some((Surviving { term: last.term, index: last.index, ..Surviving::default() }, tip.or(self.image)?))
    }

    pub fn whole_image(&self) -> Option<EpochId> {
        self.image.filter(|_| self.copy.is_none())
    }
}

/// The group has that of the machine that created it.
pub fn secret_of(index: usize) -> replica::Secret {
    replica::Secret([index as u8; 32])
}

impl World {
    pub fn index_of(&self, node: NodeId) -> Option<usize> {
        self.machines.iter().position(|machine| machine.node == node)
    }

    pub fn spawn(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        if !machine.is_on || machine.process.is_some() || self.backlogs[index].is_some() {
            return;
        }
        let (durability, limits) = (self.setup.durability, self.setup.limits);
        let id = ReplicaId::new(self.random.random());
        let secret = secret_of(index);
        let config = Config { service: self.service, node: machine.node, id, secret, durability, limits };
        let (now, contents) = (machine.clock.read(self.now), machine.disk.contents.clone());
        let Ok(mut replica) = Replica::new(now, config, Saved { marker: machine.marker, ..contents.saved })
        else {
            return self.oracle.fail("a replica can't read what it wrote");
        };
        self.summary.resumptions += u64::from(replica.is_resumed());
        let mut inputs = vec![Input::Gateways(machine.gateways.clone())];
        inputs.push(Input::ForgottenGateways(machine.forgotten_gateways.clone()));
        let record = machine.records.get(self.service);
        inputs.extend(etcd::inputs(record));
        let is_founder = record.is_some_and(|it| {
            (it.state(), it.placement.members[0].node) == (RecordState::Pending, machine.node)
                && (it.placement.standing.recovery.is_none() || replica.last().index > 0)
        });
        inputs.extend(files::inputs(machine.file_trouble));
        machine.is_assigned = true;
        machine.incarnation += 1;
        let verdicts = self.machines.iter().zip(self.machines[index].daemon.verdicts);
        let detector = &self.machines[index].daemon.detector;
        inputs.extend(
            verdicts.filter_map(|(other, verdict)| Some(daemon::input(detector, other.node, verdict?))),
        );
        inputs.into_iter().for_each(|input| replica.handle(now, input));
        if is_founder {
            // It refuses if its disk has a group already.
            let _ = replica.create(now);
        }
        let Wish { spec, intent } = self.machines[index].wish.clone();
        let (name, address) = ("service".parse().expect("a valid name"), *SERVICE.ip());
        let process = Process {
            replica,
            image: Some(contents.image),
            copy: None,
            source: index,
            primary: None,
            unsettled: VecDeque::new(),
            assignment: Assignment {
                former_standby: None,
                taken: None,
                service: self.service,
                name,
                address,
                spec,
                placement: Default::default(),
                intent,
            },
            holds: Holds::new(now),
            counters: Counters::default(),
            searches: 0,
            tunnel: Vec::new(),
            questions: BTreeMap::new(),
            is_thawing: false,
            wake_at: None,
            status: None,
        };
        self.happen_after(PING_EVERY, index, Happening::Ping);
        self.machines[index].process = Some(process.into());
        self.begin_load(index, is_founder);
        self.report(index, self.machines[index].incarnation, Some(false));
        self.drive(index);
    }

    /// Ends the process. `kept` of its pending writes reach the disk all the same.
    pub fn end_process(&mut self, index: usize, kept: usize) {
        let machine = &mut self.machines[index];
        machine.disk.persist(kept, index, &mut self.oracle);
        machine.disk.pending.clear();
        (machine.process, machine.disk.is_syncing) = (None, false);
        let incarnation = machine.incarnation;
        (machine.incarnation, machine.daemon.hang, self.backlogs[index]) = (incarnation + 1, None, None);
        self.report(index, incarnation, None);
    }

    pub fn happen_after(&mut self, delay: Duration, index: usize, happening: Happening) {
        self.after(
            delay,
            Event::Process {
                service: self.service,
                machine: index,
                incarnation: self.machines[index].incarnation,
                happening: happening.into(),
            },
        );
    }

    pub fn machine_receives(&mut self, Datagram { from, to, bytes, .. }: Datagram) {
        let input = if let Some(edge) = from.checked_sub(MACHINES) {
            let Some(message) = Inbound::decode(&bytes) else { return };
            self.trace_traffic(from, to, &message);
            if message.body == InboundBody::Stranger {
                return;
            }
            Input::Gateway { from: self.edges[edge].id, message }
        } else {
            let Ok(message) = Message::decode(bytes) else { return };
            self.trace_traffic(from, to, &message);
            if self.machines[to].was_wiped || self.machines[to].process.is_some() {
                self.pass_record(from, to);
            }
            let Machine { was_wiped, process, records, .. } = &self.machines[to];
            if *was_wiped
                && process.is_none()
                && records.get(self.service).is_some_and(|it| it.claim().is_in_force())
            {
                self.spawn(to);
                self.after(Duration::from_millis(50), Event::Placement(to));
            }
            if self.machines[to].process.is_some() {
                message.epochs().for_each(|payload| self.oracle.note_in_memory(EpochId::of(&payload), to));
            }
            Input::Peer { from: self.machines[from].node, message }
        };
        self.happen(to, Happening::Input(input));
    }

    pub fn happen(&mut self, index: usize, happening: Happening) {
        let machine = &mut self.machines[index];
        let (now, Some(process)) = (machine.clock.read(self.now), &mut machine.process) else { return };
        match happening {
            Happening::Input(Input::Gateway { from, message }) => process.tunnel.push((from, message)),
            Happening::Input(Input::Gateways(all)) => {
                process.primary.iter_mut().for_each(|it| it.set_gateways(all.iter().copied().collect()));
                process.replica.handle(now, Input::Gateways(all));
            }
            Happening::Input(input) => process.replica.handle(now, input),
            Happening::FileTrouble => {
                files::inputs(machine.file_trouble).into_iter().for_each(|it| process.replica.handle(now, it))
            }
            Happening::Record => {
                if machine.wish.intent.revision > process.assignment.intent.revision {
                    Wish { spec: process.assignment.spec, intent: process.assignment.intent } =
                        machine.wish.clone();
                }
                etcd::inputs(machine.records.get(self.service))
                    .into_iter()
                    .for_each(|it| process.replica.handle(now, it));
            }
            Happening::Wake => _ = process.wake_at.take_if(|at| self.now >= *at),
            Happening::Ping => self.happen_after(PING_EVERY, index, Happening::Ping),
            Happening::Thawed => process.is_thawing = false,
            Happening::SyncDone(count) => {
                machine.disk.is_syncing = false;
                self.sync_chain.length = self.sync_chain.length.max(machine.disk.place_in_chain);
                if let Some(id) = machine.disk.persist(count, index, &mut self.oracle) {
                    process.replica.handle(now, Input::Synced(id));
                }
            }
            Happening::Loading { image, steps } => return self.go_on_loading(index, image, steps),
            // Which sources are busy is left to the copies' numbers, so that seeds keep their course where they can.
            Happening::Export { copy, .. }
                if copy % 3 == 0 && process.copy == Some(copy) && process.replica.has_other_source() =>
            {
                process.copy = None;
                process.replica.handle(now, Input::CopyDeclined);
            }
            Happening::Export { copy, source, whole } => self.export(index, copy, source, whole),
            // No error ends a copy whose packets vanish.
            Happening::Imported { copy, .. }
                if process.copy == Some(copy)
                    && (self.network.cut[index][process.source]
                        || self.network.cut[process.source][index]) =>
            {
                self.happen_after(Duration::from_millis(200), index, happening);
            }
            Happening::Imported { copy, outcome } => {
                if process.copy.take_if(|current| *current == copy).is_some() {
                    let outcome = outcome.filter(|(mark, _)| process.replica.takes_copy(mark));
                    process.image = outcome.as_ref().map_or(process.image, |(_, image)| *image);
                    process
                        .replica
                        .handle(now, outcome.map_or(Input::CopyFailed, |(mark, _)| Input::Copied(mark)));
                }
            }
        }
        if self.machines[index].process.as_ref().is_some_and(|it| it.is_thawing) {
            return;
        }
        // Sometimes inputs come in a batch.
        if self.random.random_bool(0.1) {
            self.happen_after(Duration::from_micros(50), index, Happening::Wake);
        } else {
            self.drive(index);
        }
    }

    /// What has waited for a process that stood still has just been scheduled.
    pub fn thaw(&mut self, index: usize) {
        if let Some(process) = &mut self.machines[index].process {
            process.is_thawing = true;
            self.happen_after(Duration::ZERO, index, Happening::Thawed);
        }
    }

    fn export(&mut self, index: usize, copy: u64, source: usize, whole: bool) {
        let is_linked = !self.network.cut[index][source] && !self.network.cut[source][index];
        let is_there = is_linked && self.backlogs[source].is_none();
        self.drive(source);
        let basis = self.machines[index].process.as_ref().and_then(|process| process.image);
        let is_whole = whole || basis == Some(EpochId::default());
        let (kept, mut has_used_kept) = (self.machines[index].disk.kept.take_if(|_| is_whole), false);
        let outcome = self.machines[source].process.as_ref().filter(|_| is_there).and_then(|process| {
            let (mark, image) = (process.replica.mark()?, process.whole_image()?);
            let is_behind =
                !whole && basis.is_some_and(|basis| basis != image && self.oracle.descends(basis, image));
            let fits = whole || basis.is_some_and(|basis| self.oracle.descends(image, basis));
            let kept = kept.filter(|(earlier, _)| earlier.leads_to(&mark));
            has_used_kept = kept.is_some();
            let fits = kept.map_or(fits, |(_, earlier)| self.oracle.descends(image, earlier));
            (!is_behind).then_some((mark, fits.then_some(image)))
        });
        self.summary.kept_copies_used += u64::from(has_used_kept);
        let is_garbage = has_used_kept && outcome.as_ref().is_some_and(|(_, image)| image.is_none());
        self.oracle.require(!is_garbage, "a copy went on from a kept one of another history");
        let duration = self.up_to(self.setup.copy_time);
        self.happen_after(duration, index, Happening::Imported { copy, outcome });
    }

    /// Lets the process work until it has nothing more to do.
    pub fn drive(&mut self, index: usize) {
        if self.backlogs[index].is_some() {
            return;
        }
        let Some(mut process) = self.machines[index].process.take() else { return };
        let clock = self.machines[index].clock;
        let now = clock.read(self.now);
        let Ok(until) = (AtWork { world: self, index, process: &mut process, now }).work() else {
            self.happen_after(Duration::ZERO, index, Happening::Wake);
            return self.machines[index].process = Some(process);
        };
        if self.machines[index].daemon.has_primary != process.primary.is_some() {
            self.report(index, self.machines[index].incarnation, Some(process.primary.is_some()));
        }
        if self.random.random_bool(0.01)
            && let (Some(mark), Some(image)) = (process.replica.checkpoint_mark(), process.whole_image())
        {
            self.machines[index].disk.pending.push_back(Write::Checkpoint(mark, image));
        }
        self.start_sync(index);
        let wake = Event::Process {
            service: self.service,
            machine: index,
            incarnation: self.machines[index].incarnation,
            happening: Happening::Wake.into(),
        };
        let of_program = process.primary.as_ref().and_then(|it| it.sandbox().deadline());
        let deadline = until.map(|at| clock.when(at)).into_iter().chain(of_program).min();
        process.wake_at = self.wake_earlier(process.wake_at, deadline, wake);
        if self.options.trace && process.status.replace(process.replica.status()) != process.status {
            self.trace(format_args!(
                "n{index} of {} {:?} {:?}",
                self.service.0,
                process.replica.last(),
                process.replica.status()
            ));
        }
        self.machines[index].process = Some(process);
    }

    fn start_sync(&mut self, index: usize) {
        let disk = &mut self.machines[index].disk;
        if !disk.is_syncing && !disk.is_full && disk.due() > 0 {
            disk.is_syncing = true;
            let (count, slowness) = (disk.due(), disk.slowness);
            let flushes = u32::from(disk.pending.iter().take(count).any(|it| !matches!(it, Write::Sync(_))));
            disk.place_in_chain = self.sync_chain.length + flushes;
            let duration = slowness + self.setup.least_sync * flushes + self.up_to(self.setup.sync_time);
            self.happen_after(duration, index, Happening::SyncDone(count));
        }
    }
}
