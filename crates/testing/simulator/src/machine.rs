//! A machine: the host's part around one real replica.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use budget::{Budget, Cut, Group, Open, Plan};
use detector::ThreadState;
use model::Surviving;
use rand::Rng;
use records::{Record, RecordState, Table};
use replica::{
    Action, Config, Epoch, Input, Mark, Marker, Message, Replica, ReplicaId, Saved, Start, Status,
};
use state::Moment;
use wire::packet::Headers;
use wire::traffic::{Inbound, InboundBody, OutboundBody};
use wire::witness::TERMS_SKIPPED;
use wire::{GatewayId, NodeId, Term};

use crate::daemon::{self, Daemon};
use crate::disk::{Disk, Write};
use crate::etcd;
use crate::faults::Fault;
use crate::files::{self, FileTrouble};
use crate::network::Datagram;
use crate::oracle::{EpochId, Reign};
use crate::packets;
use crate::program::{Program, TICK};
use crate::ruin::Asked;
use crate::world::{Clock, Event, World};

pub const MACHINES: usize = 5;

pub struct Machine {
    pub node: NodeId,
    pub is_on: bool,
    pub disk: Disk,
    pub file_trouble: Option<FileTrouble>,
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
    pub clock: Clock,
    pub daemon: Daemon,
    /// Counts processes, so that events meant for an earlier one are dropped.
    pub incarnation: u32,
}

pub struct Process {
    pub replica: Replica,
    /// The settled image. `None` is garbage, from an increment on the wrong basis.
    image: Option<EpochId>,
    /// The number of the copy that is under way, during which the image is torn.
    pub copy: Option<u64>,
    source: usize,
    running: Option<Running>,
    /// From gateways, until the budget lets it in.
    gathered: Vec<Input>,
    /// For each gateway, the last question that it was asked.
    pub questions: BTreeMap<GatewayId, Asked>,
    wake_at: Option<Moment>,
    status: Option<Status>,
}

struct Running {
    term: Term,
    program: Program,
    budget: Budget,
    unsettled: VecDeque<(u64, EpochId, tcp::Mark)>,
    /// The index of the first epoch that has a request.
    first_request: Option<u64>,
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
    Tick(Term),
    SyncDone(usize),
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
            marker: None,
            process: None,
            records: Table::default(),
            gateways: Vec::new(),
            backed_up_orders: Default::default(),
            forgotten_gateways: Vec::new(),
            is_assigned: false,
            was_wiped: false,
            clock: Clock::default(),
            daemon: Daemon::default(),
            incarnation: 0,
        }
    }

    pub fn status(&self) -> Option<Status> {
        self.process.as_ref().map(|process| process.replica.status())
    }
}

impl Process {
    pub fn copies_from(&self) -> Option<usize> {
        self.copy.map(|_| self.source)
    }

    pub fn has_copy(&self) -> bool {
        self.image != Some(EpochId::default())
    }

    fn plan(&mut self, now: Moment) -> Option<Plan> {
        let Running { program, budget, .. } = self.running.as_mut()?;
        let group = Group {
            takes_epochs: self.replica.next_epoch().is_some(),
            interval: self.replica.epoch_spacing(),
        };
        Some(budget.plan(now, Open { has_output: program.has_output(), ..Open::default() }, group))
    }

    /// Returns whether there was any, and the budget let it in.
    fn take_input(&mut self, now: Moment) -> bool {
        if self.plan(now).is_some_and(|plan| !plan.takes_input) && !self.replica.awaits_gateways() {
            return false;
        }
        self.running.iter_mut().for_each(|running| running.budget.note_intake(now));
        for input in &self.gathered {
            if let Input::Gateway { from, message } = input
                && let InboundBody::Witness { question: Some(number), .. } = message.body
                && let Some(asked) = self.questions.get_mut(from)
            {
                asked.note_answer(number);
            }
        }
        self.gathered.drain(..).map(|input| self.replica.handle(now, input)).count() > 0
    }

    /// What it can give to a recovery: all of its log, committed or not.
    pub fn surviving(&self) -> Option<(Surviving, EpochId)> {
        let last = Some(self.replica.last()).filter(|last| last.index > 0)?;
        let tip = self.replica.unsettled_epochs().last().map(|(_, payload)| EpochId::of(&payload));
        Some((Surviving { term: last.term, index: last.index, ..Surviving::default() }, tip.or(self.image)?))
    }

    fn whole_image(&self) -> Option<EpochId> {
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
        inputs.extend(verdicts.filter_map(|(other, verdict)| Some(daemon::input(other.node, verdict?))));
        inputs.into_iter().for_each(|input| replica.handle(now, input));
        if is_founder {
            // It refuses if its disk has a group already.
            let _ = replica.create(now);
        }
        let process = Process {
            replica,
            image: Some(contents.image),
            copy: None,
            source: index,
            running: None,
            gathered: Vec::new(),
            questions: BTreeMap::new(),
            wake_at: None,
            status: None,
        };
        self.machines[index].process = Some(process.into());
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
            Happening::Input(input @ Input::Gateway { .. }) => process.gathered.push(input),
            Happening::Input(input) => process.replica.handle(now, input),
            Happening::FileTrouble => {
                files::inputs(machine.file_trouble).into_iter().for_each(|it| process.replica.handle(now, it))
            }
            Happening::Record => etcd::inputs(machine.records.get(self.service))
                .into_iter()
                .for_each(|it| process.replica.handle(now, it)),
            Happening::Wake => _ = process.wake_at.take_if(|at| self.now >= *at),
            Happening::Tick(term) => {
                let Some(running) = process.running.as_mut().filter(|running| running.term == term) else {
                    return;
                };
                if self.is_loaded {
                    running.program.tick(self.now, &mut self.random);
                }
                self.happen_after(TICK, index, Happening::Tick(term));
            }
            Happening::SyncDone(count) => {
                machine.disk.is_syncing = false;
                self.sync_chain.length = self.sync_chain.length.max(machine.disk.place_in_chain);
                if let Some(id) = machine.disk.persist(count, index, &mut self.oracle) {
                    process.replica.handle(now, Input::Synced(id));
                }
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
        // Sometimes inputs come in a batch.
        if self.random.random_bool(0.1) {
            self.happen_after(Duration::from_micros(50), index, Happening::Wake);
        } else {
            self.drive(index);
        }
    }

    fn export(&mut self, index: usize, copy: u64, source: usize, whole: bool) {
        let is_linked = !self.network.cut[index][source] && !self.network.cut[source][index];
        let is_there = is_linked && self.backlogs[source].is_none();
        self.drive(source);
        let basis = self.machines[index].process.as_ref().and_then(|process| process.image);
        let outcome = self.machines[source].process.as_ref().filter(|_| is_there).and_then(|process| {
            let (mark, image) = (process.replica.mark()?, process.whole_image()?);
            let is_behind =
                !whole && basis.is_some_and(|basis| basis != image && self.oracle.descends(basis, image));
            let fits = whole || basis.is_some_and(|basis| self.oracle.descends(image, basis));
            (!is_behind).then_some((mark, fits.then_some(image)))
        });
        let duration = self.up_to(self.setup.copy_time);
        self.happen_after(duration, index, Happening::Imported { copy, outcome });
    }

    /// Carries out the replica's actions, and cuts epochs, until there is nothing more to do.
    pub fn drive(&mut self, index: usize) {
        if self.backlogs[index].is_some() {
            return;
        }
        let Some(mut process) = self.machines[index].process.take() else { return };
        let clock = self.machines[index].clock;
        let now = clock.read(self.now);
        if let Some(running) = &mut process.running {
            running.program.run(self.now, &self.requests, &mut self.random);
        }
        while self.backlogs[index].is_none() {
            match process.replica.poll(now) {
                Some(action) => self.perform(index, &mut process, action),
                None if process.take_input(now) || self.cut_epoch(index, &mut process) => {}
                None => break,
            }
        }
        if self.backlogs[index].is_some() {
            self.happen_after(Duration::ZERO, index, Happening::Wake);
            return self.machines[index].process = Some(process);
        }
        if self.machines[index].daemon.has_primary != process.running.is_some() {
            self.report(index, self.machines[index].incarnation, Some(process.running.is_some()));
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
        let review_at = process.plan(now).and_then(|plan| plan.review_at);
        let deadline = process.replica.deadline().into_iter().chain(review_at).min();
        let of_tcp = process.running.as_ref().and_then(|it| it.program.stack.next_deadline());
        let of_tcp = of_tcp.map(|at| at.max(self.now + Duration::from_micros(1)));
        let deadline = deadline.map(|at| clock.when(at)).into_iter().chain(of_tcp).min();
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

    fn perform(&mut self, index: usize, process: &mut Process, action: Action) {
        let now = self.machines[index].clock.read(self.now);
        self.lie_in_wait(index, &action);
        if let Action::Append(entry) = &action
            && self.oracle.is_opening(Reign(self.service.0, entry.term), entry.index)
        {
            self.note_opening(index, process, entry);
        }
        let pending = &mut self.machines[index].disk.pending;
        match action {
            Action::Append(entry) => pending.push_back(Write::Append(entry)),
            Action::SetMeta(meta) => pending.push_back(Write::Meta(meta)),
            Action::Sync(id) => pending.push_back(Write::Sync(id)),
            Action::SetMarker(marker) => self.machines[index].marker = marker,
            Action::Install { mark, basis } => match process.whole_image() {
                Some(image) => pending.push_back(Write::Install { mark, image, basis }),
                None => self.oracle.fail("a half-copied replica was saved as whole"),
            },
            Action::Send { to, message } => {
                if let Some(to) = self.index_of(to) {
                    self.transmit(self.service, index, to, message.encode().concat());
                }
            }
            Action::ToGateway { to, message } => {
                for epoch in message.body.packets().filter_map(packets::epoch_of) {
                    let before = self.oracle.releasing;
                    self.oracle.check_release(epoch);
                    if self.oracle.releasing > before {
                        self.haunt_gateways();
                    }
                }
                if let OutboundBody::Question(question) = message.body {
                    process.questions.entry(to).or_default().note_question(now, question.number);
                }
                if let Some(edge) = self.edges.iter().position(|edge| edge.id == to) {
                    let mut bytes = Vec::new();
                    message.encode(&mut bytes);
                    self.transmit(self.service, index, MACHINES + edge, bytes);
                }
            }
            // Its clients never give a request up, so it asks for no replay.
            Action::Heard { .. } | Action::Missed(_) | Action::Replayed(..) => {}
            Action::Resettled { .. } => self.oracle.fail("a writer was resettled, though none was inherited"),
            Action::Deliver(..) if self.is_poisoned => process.replica.handle(now, Input::ProgramFailed),
            Action::Deliver(packet, journey) => match &mut process.running {
                Some(running) => {
                    if let Some(headers) = Headers::of(&packet).filter(Headers::matters) {
                        running.budget.note_request(now, headers.source);
                    }
                    running.program.deliver(self.now, &packet, journey);
                    running.program.run(self.now, &self.requests, &mut self.random);
                    if !packets::payload(&packet).is_empty() {
                        running.first_request.get_or_insert(process.replica.last().index + 1);
                    }
                }
                None => self.oracle.fail("a packet was delivered to no program"),
            },
            Action::Apply { epoch, .. } => {
                self.oracle.require(process.running.is_none(), "an epoch was applied to a primary");
                self.oracle.check_apply(process.whole_image(), EpochId::of(&epoch));
                self.oracle.check_report(EpochId::of(&epoch));
                process.image = Some(EpochId::of(&epoch));
            }
            Action::Promote { term, start } => self.promote(index, process, term, start),
            Action::Settle(settled) => {
                let Running { program, unsettled, budget, first_request, .. } =
                    process.running.as_mut().expect("only a primary settles");
                budget.note_commit(now, settled);
                if first_request.is_some_and(|index| index <= settled) {
                    self.sync_chain.at_first_answer.get_or_insert(self.sync_chain.length);
                }
                while let Some((_, epoch, mark)) = unsettled.pop_front_if(|(index, ..)| *index <= settled) {
                    program.stack.released(mark, self.now);
                    self.oracle.check_report(epoch);
                    process.image = Some(epoch);
                }
            }
            Action::Demote => process.running = None,
            Action::Copy { source, whole } => {
                self.summary.copies += 1;
                let copy = *process.copy.insert(self.summary.copies);
                let source = self.index_of(source).unwrap_or(index);
                process.source = source;
                self.happen_after(self.setup.latency, index, Happening::Export { copy, source, whole });
            }
            Action::AbortCopy => process.copy = None,
            // Only control deletes a replica.
            Action::Retire => {}
        }
    }

    fn promote(&mut self, index: usize, process: &mut Process, term: Term, start: Start) {
        self.summary.promotions += 1;
        let (reign, Reign(latest_id, latest)) = (Reign(self.service.0, term), self.oracle.releasing);
        self.summary.partial_rallies +=
            u64::from(self.service.0 == latest_id && term.0 >= latest.0 + TERMS_SKIPPED);
        self.note_promotion(reign);
        self.oracle.check_promotion(reign, start, process.whole_image());
        if start != Start::Resume {
            self.reconnect_clients();
        }
        let (now, image) =
            (self.machines[index].clock.read(self.now), self.oracle.image(process.image.unwrap_or_default()));
        let program = Program::start(self.now, &image, start == Start::Recovered, &mut self.random);
        process.running = Some(Running {
            term,
            program,
            budget: Budget::new(now, None),
            unsettled: VecDeque::new(),
            first_request: None,
        });
        self.happen_after(TICK, index, Happening::Tick(term));
        if !self.restore_time.is_zero() {
            let restored = self.inflict(Fault::Hang(index, ThreadState::Runnable)).expect("a hang ends");
            self.after(self.restore_time, Event::Repair(restored));
        }
    }

    /// Returns whether there was an epoch to cut, and room for it.
    fn cut_epoch(&mut self, machine: usize, process: &mut Process) -> bool {
        let now = self.machines[machine].clock.read(self.now);
        let index = process.plan(now).filter(|plan| plan.cuts).and(process.replica.next_epoch());
        let (Some(running), Some(index)) = (&mut process.running, index) else { return false };
        let parent =
            running.unsettled.back().map(|(_, epoch, _)| *epoch).or(process.image).unwrap_or_default();
        let synced = self.random.random_bool(self.setup.fsync_share);
        let (changes, output, mark) = running.program.cut(self.now, self.oracle.next_id());
        let id = self.oracle.cut(machine, Reign(self.service.0, running.term), parent, changes, synced);
        let is_reported = self.random.random_bool(self.setup.reported_share);
        self.oracle.reported.extend(is_reported.then_some(id));
        running.unsettled.push_back((index, id, mark));
        running.budget.note_cut(Cut { index, began: now, packets: output.len(), ..Cut::default() });
        process.replica.propose(Epoch { payload: id.0.to_le_bytes().into(), synced, is_reported, output });
        true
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
