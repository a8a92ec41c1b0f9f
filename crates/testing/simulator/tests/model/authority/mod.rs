//! Who answers at one address: records, founding, staging and recovery, with the product's own merge and decisions.
//!
//! Any record that was ever signed may reach any machine at any time, or never, and an acknowledgement may reach
//! control however late. That covers partitions, restarts, and controllers that stall or crash. Raft and leases have
//! their own models, and are taken to be right here.

mod real;
mod sites;
mod tests;

use model::RecordState;
use records::founding::{self, Command, Progress};
use records::{Record, recovery};
use stateright::{Model, Property};

use self::real::{
    Circumstances, Decision, Heard, Held, IDS, LIVE, MACHINES, NODES, PENDING, REMOVED, SUSPENDED, Short,
    merged,
};

const FIRST: Short =
    Short { id: 0, generation: 1, state: LIVE, replaces: [0; IDS], origin: None, is_staged: false };
const LAST_GATEWAY: usize = MACHINES - 1;

/// Each takes one rule out.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    ReplacesEveryGeneration,
    AcknowledgesWithoutSaving,
    CopiesBeforeTheFence,
    GoesLiveAtCommit,
    SourceIsNotAwaited,
    RoutesBeforeRegistering,
    WipeForgetsGateways,
    OneLiveHolderServes,
    IgnoresGatewaysRecords,
    PendingIsRouted,
    DiscardsEveryGeneration,
    ReusesAddressAtOnce,
    DropsTombstoneWhilePending,
    EmptyEtcdIsNew,
    GivesBackAtOnce,
    SuccessorIsNotStaged,
    StagesInTheSameGeneration,
}

/// Each happens once, at any time, or never.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Run,
    /// While another machine has the address.
    RunStaged,
    /// The operator takes the address off that machine first.
    Start,
    Stage,
    /// Without a word to the service's nodes.
    Remove,
    RemoveSuccessor,
    Move,
    Recover,
    /// A command ends, or the old majority returns.
    Abort,
    RestoreEtcd,
    WipeEtcd,
    /// The operator ends a loss of etcd while a node that knows better is silent.
    ReclaimTooSoon,
    AddGateway,
    WipeGateway,
    RollBackGateway,
    ForgetLivingGateway,
    WipeNode,
    RollBackNode,
}

struct Authority {
    events: Vec<Event>,
    /// Whether the address has a service from the start.
    is_taken: bool,
    /// Whether each gateway's clients are judged by themselves.
    judges_gateways_apart: bool,
    flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct Etcd {
    /// The service, or its tombstone.
    record: Option<Short>,
    successor: Option<Short>,
    /// What the gateways' table has while the record is pending.
    tombstone: Option<Short>,
    /// With those that nodes remember.
    listed: u8,
    is_lost: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Machine {
    held: Held,
    /// A bit for each place in [`State::signed`].
    acknowledged: u32,
    /// A gateway that has yet to read a whole table.
    is_blank: bool,
    last_speaker: Option<u8>,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct State {
    etcd: Etcd,
    backup: Option<Etcd>,
    signed: Vec<Short>,
    machines: [Machine; MACHINES],
    /// A bit for each of the events.
    spent: u16,
    ids: u8,
    last_speaker: Option<u8>,
    /// These have a bit for each id: a successor, one whose copy has all that was answered, and one that was removed.
    successors: u8,
    faithful: u8,
    removed: u8,
    /// Whether a machine outside the cluster has the address.
    is_elsewhere: bool,
    /// Whether a command waits to give it back.
    is_giving_back: bool,
    is_wrong: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    /// With the machine that it strikes, if any.
    Happen(Event, usize),
    BackUp,
    Acknowledge(usize),
    Register,
    ReadTable(usize),
    Reclaim(usize, Short),
    Found(Progress),
    Recover(Circumstances),
    Finish,
    /// The command that staged it has returned.
    GiveBack,
    Announce(usize, Short),
    /// A live record's service answers through a gateway, without one of the first service's holders.
    Answer {
        record: Short,
        gateway: usize,
        without: usize,
    },
}

impl State {
    fn sign(&mut self, record: Short) -> Option<Short> {
        if !self.signed.contains(&record) {
            self.signed.push(record);
        }
        Some(record)
    }

    fn bit_of(&self, record: Short) -> u32 {
        self.signed.iter().position(|it| *it == record).map_or(0, |place| 1 << place)
    }

    /// A record arrives only when something comes of it, behind another if it needs that one to make room.
    fn deliver(&mut self, index: usize, record: Short) -> Option<()> {
        let machine = Some(&mut self.machines[index]).filter(|it| !it.is_blank)?;
        let before = machine.held;
        let prepared = [before].into_iter().chain(self.signed.iter().map(|other| merged(before, *other)));
        machine.held = prepared.map(|held| merged(held, record)).find(|held| held.contains(&Some(record)))?;
        Some(())
    }

    fn new_service(&mut self, after: Option<Short>) -> Option<Short> {
        let mut replaces = after.unwrap_or_default().replaces;
        after.inspect(|it| replaces[usize::from(it.id)] = it.generation);
        let id = Some(self.ids).filter(|id| usize::from(*id) < IDS)?;
        self.ids += 1;
        Some(Short { id, generation: 1, state: PENDING, replaces, origin: None, is_staged: false })
    }
}

impl Authority {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn unspent(&self, state: &State, event: Event) -> Option<usize> {
        (0..self.events.len()).find(|place| self.events[*place] == event && state.spent & 1 << place == 0)
    }

    fn heard(&self, state: &State, record: Short) -> Heard {
        let has_saved = |index: &usize| state.machines[*index].acknowledged & state.bit_of(record) != 0;
        let saved_by = (0..MACHINES).filter(has_saved).map(|index| 1 << index).sum();
        Heard { record, saved_by, listed: state.etcd.listed }
    }

    fn happen(&self, state: &mut State, event: Event, index: usize) -> Option<()> {
        state.spent |= 1 << self.unspent(state, event)?;
        let Etcd { record, listed, is_lost, .. } = state.etcd;
        let live = record.filter(|it| it.state == LIVE);
        match event {
            Event::Start | Event::Stage => {
                let is_staged = event == Event::Stage;
                let old = live.filter(|it| it.is_staged != is_staged)?;
                // Only this model has a service that is live in its first generation.
                let next =
                    Short { generation: old.generation.max(2), ..old }.changed(|it| it.staged(is_staged));
                let is_same = is_staged && self.has(Flaw::StagesInTheSameGeneration);
                state.etcd.record = state.sign(if is_same { Short { is_staged, ..old } } else { next });
                (state.is_elsewhere, state.is_giving_back) = (false, is_staged);
            }
            Event::Run | Event::RunStaged => {
                let is_withdrawn = |it| {
                    self.has(Flaw::ReusesAddressAtOnce) || self.heard(state, it).is_saved_by_all_gateways()
                };
                (!is_lost && record.is_none_or(|it| it.state == REMOVED && is_withdrawn(it))).then_some(())?;
                state.is_elsewhere = event == Event::RunStaged;
                let pending = Short { is_staged: state.is_elsewhere, ..state.new_service(record)? };
                self.place(state, pending);
                state.etcd.tombstone = record.filter(|_| !self.has(Flaw::DropsTombstoneWhilePending));
            }
            Event::Remove | Event::RemoveSuccessor => {
                ((state.successors & 1 << live?.id == 0) == (event == Event::Remove)).then_some(())?;
                state.removed |= 1 << live?.id;
                state.etcd.record = state.sign(live?.changed(Record::tombstone));
            }
            Event::Move => {
                (1..NODES).try_for_each(|holder| state.deliver(holder, live.filter(|it| it.id == 0)?))?;
                state.etcd.record = state.sign(live?.changed(|it| it.next(RecordState::Live)));
            }
            Event::Recover => {
                state.etcd.record = state.sign(live.filter(|it| it.id == 0)?.changed(recovery::suspend))
            }
            Event::Abort if record?.state == PENDING => self.found(state, Progress::Stuck, Command::Ended)?,
            Event::Abort => self.recover(
                state,
                Circumstances { source: 0, progress: Progress::Forming, command: Command::Ended },
            )?,
            Event::RestoreEtcd => state.etcd = state.backup.take().filter(|it| *it != state.etcd)?,
            Event::WipeEtcd => {
                let listed = if self.has(Flaw::WipeForgetsGateways) { 0 } else { listed };
                state.etcd = Etcd { listed, is_lost: !self.has(Flaw::EmptyEtcdIsNew), ..Etcd::default() };
            }
            Event::AddGateway | Event::ReclaimTooSoon => {}
            Event::WipeGateway | Event::WipeNode => {
                (state.machines[index].held, state.machines[index].is_blank) =
                    (Held::default(), index >= NODES);
            }
            Event::RollBackGateway | Event::RollBackNode => {
                state.machines[index].held = merged(Held::default(), FIRST)
            }
            Event::ForgetLivingGateway => state.etcd.listed &= !(1 << LAST_GATEWAY),
        }
        Some(())
    }

    fn place(&self, state: &mut State, pending: Short) {
        state.etcd.record = Some(pending);
        if self.has(Flaw::PendingIsRouted) {
            state.sign(Short { state: LIVE, ..pending });
        }
    }

    fn found(&self, state: &mut State, progress: Progress, command: Command) -> Option<()> {
        let pending = state.etcd.record.filter(|it| it.state == PENDING)?;
        match founding::next(progress, command) {
            founding::Step::Wait => return None,
            founding::Step::GoLive => {
                state.etcd.record = state.sign(pending.changed(|it| it.next(RecordState::Live)))
            }
            founding::Step::Discard => {
                self.discard(state, pending);
                state.etcd.record = state.etcd.tombstone;
            }
            founding::Step::StartOver => {
                self.discard(state, pending);
                let again = Short {
                    replaces: pending.replaces,
                    is_staged: pending.is_staged,
                    ..state.new_service(None)?
                };
                self.place(state, again);
            }
        }
        Some(())
    }

    fn discard(&self, state: &mut State, pending: Short) {
        let mut tombstone = pending.changed(Record::tombstone);
        if self.has(Flaw::DiscardsEveryGeneration) {
            tombstone.generation = u8::MAX;
        }
        // A restored etcd may not know that it has gone live.
        let is_ended = |it: &Short| !merged(merged(Held::default(), *it), tombstone).contains(&Some(*it));
        state.is_wrong |= state.signed.iter().any(|it| it.state == LIVE && it.generation > 1 && is_ended(it));
        state.sign(tombstone);
    }

    fn recover(&self, state: &mut State, circumstances: Circumstances) -> Option<()> {
        let old = state.etcd.record.filter(|it| (it.id, it.state) == (0, SUSPENDED))?;
        let (mut heard, successor) = (self.heard(state, old), state.etcd.successor);
        if self.has(Flaw::CopiesBeforeTheFence) {
            heard.saved_by |= heard.listed;
        } else if self.has(Flaw::SourceIsNotAwaited) && heard.is_saved_by_all_gateways() {
            heard.saved_by |= 1 << circumstances.source;
        }
        state.etcd.successor = match heard.decide(successor, circumstances)? {
            Decision::Resume(record) => {
                state.etcd.record = state.sign(record);
                successor.into_iter().for_each(|it| self.discard(state, it));
                None
            }
            Decision::Discard => {
                self.discard(state, successor?);
                None
            }
            Decision::Found(origin) => {
                let new = state.new_service(Some(old))?;
                state.successors |= 1 << new.id;
                state.faithful |= 1 << new.id;
                let is_staged = old.is_staged && !self.has(Flaw::SuccessorIsNotStaged);
                Some(Short { origin: Some(origin), is_staged, ..new })
            }
            Decision::Commit(mut record) => {
                if self.has(Flaw::ReplacesEveryGeneration) {
                    record.replaces[0] = u8::MAX;
                }
                state.sign(old.changed(Record::tombstone));
                let at_once = self.has(Flaw::GoesLiveAtCommit);
                state.etcd.record =
                    state.sign(if at_once { Short { state: LIVE, ..record } } else { record });
                None
            }
        };
        Some(())
    }

    fn answer(&self, state: &mut State, record: Short, gateway: usize, without: usize) -> Option<()> {
        state.deliver(gateway, record)?;
        // Any later service may be on nodes that have heard of no other.
        if record.id == 0 && self.is_taken {
            let needed = if self.has(Flaw::OneLiveHolderServes) { 1 } else { 2 };
            (0..NODES)
                .filter(|it| *it != without)
                .take(needed)
                .try_for_each(|it| state.deliver(it, record))?;
            state.faithful = 0;
        }
        let last = if self.judges_gateways_apart {
            &mut state.machines[gateway].last_speaker
        } else {
            &mut state.last_speaker
        };
        if let Some(last) = last.replace(record.id).filter(|last| *last != record.id) {
            let succeeds = last == 0 && state.faithful & 1 << record.id != 0;
            let follows_removal = last < record.id && state.removed & 1 << last != 0;
            state.is_wrong |=
                !if state.successors & 1 << record.id != 0 { succeeds } else { follows_removal };
        }
        Some(())
    }

    /// If all were in touch now, and no command ran: whether a gateway would be left with a suspension.
    fn stays_suspended(&self, state: &State) -> bool {
        let asked = if self.has(Flaw::IgnoresGatewaysRecords) { NODES } else { MACHINES };
        let heard = state.machines[..asked].iter().filter_map(|it| it.held[0]).chain(state.etcd.record);
        let Some(latest) = heard.max().filter(|_| state.ids == 1 && state.removed == 0) else { return false };
        let generation = latest.generation + u8::from(latest.state == SUSPENDED);
        let resumed = Short { generation, state: LIVE, ..latest };
        state.machines[NODES..]
            .iter()
            .any(|it| merged(it.held, resumed)[0].is_some_and(|it| it.state == SUSPENDED))
    }
}

impl Model for Authority {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.etcd.listed = (NODES..MACHINES).map(|index| 1 << index).sum();
        if self.is_taken {
            (state.etcd.record, state.ids, state.last_speaker) = (state.sign(FIRST), 1, Some(0));
            state.machines.iter_mut().for_each(|machine| machine.held[0] = Some(FIRST));
        }
        if self.events.contains(&Event::AddGateway) {
            state.etcd.listed &= !(1 << LAST_GATEWAY);
            state.machines[LAST_GATEWAY] = Machine { is_blank: true, ..Machine::default() };
        }
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for &event in self.events.iter().filter(|it| self.unspent(state, **it).is_some()) {
            let victims = match event {
                Event::AddGateway | Event::ReclaimTooSoon => 0..0,
                Event::WipeNode | Event::RollBackNode => 0..NODES,
                Event::WipeGateway | Event::RollBackGateway => NODES..MACHINES,
                _ => 0..1,
            };
            steps.extend(victims.map(|index| Step::Happen(event, index)));
            steps.extend((event == Event::RestoreEtcd && state.backup.is_none()).then_some(Step::BackUp));
        }
        steps.extend((state.etcd.listed & 1 << LAST_GATEWAY == 0).then_some(Step::Register));
        steps.extend((NODES..MACHINES).filter(|it| state.machines[*it].is_blank).map(Step::ReadTable));
        let outcomes = [Progress::HasCopies, Progress::Stuck];
        match state.etcd.record {
            Some(Short { state: PENDING, .. }) => steps.extend(outcomes.map(Step::Found)),
            Some(Short { state: SUSPENDED, origin, .. }) => {
                steps.extend((0..MACHINES).map(Step::Acknowledge));
                steps.extend(origin.map(|_| Step::Finish));
                // The nodes are alike, so the first source may as well be the first node.
                for source in (0..NODES).take(state.ids.into()).filter(|_| origin.is_none()) {
                    steps.extend(outcomes.map(|progress| {
                        Step::Recover(Circumstances { source, progress, command: Command::Running })
                    }));
                }
            }
            Some(Short { state: REMOVED, .. }) => steps.extend((NODES..MACHINES).map(Step::Acknowledge)),
            Some(Short { is_staged: true, .. }) if state.is_giving_back => {
                steps.extend((NODES..MACHINES).map(Step::Acknowledge).chain([Step::GiveBack]))
            }
            _ => {}
        }
        for &record in state.signed.iter().filter(|it| state.is_elsewhere && it.is_announced()) {
            steps.extend((NODES..MACHINES).map(|gateway| Step::Announce(gateway, record)));
        }
        for (index, machine) in state.machines.iter().enumerate() {
            let others = machine.held.into_iter().flatten().filter(|it| Some(*it) != state.etcd.record);
            steps.extend(others.map(|record| Step::Reclaim(index, record)));
        }
        for &record in state.signed.iter().filter(|it| it.state == LIVE && !it.is_staged) {
            for without in 0..if record.id == 0 { NODES } else { 1 } {
                steps.extend((NODES..MACHINES).map(|gateway| Step::Answer { record, gateway, without }));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let (mut next, etcd) = (state.clone(), state.etcd);
        match step {
            Step::Happen(event, index) => self.happen(&mut next, event, index)?,
            Step::BackUp => next.backup = Some(etcd),
            Step::Acknowledge(index) => {
                let is_saved = next.deliver(index, etcd.record?).is_some();
                (is_saved || self.has(Flaw::AcknowledgesWithoutSaving)).then_some(())?;
                next.machines[index].acknowledged |= state.bit_of(etcd.record?);
            }
            Step::Register => next.etcd.listed |= 1 << LAST_GATEWAY,
            Step::ReadTable(index) => {
                let is_listed = etcd.listed & 1 << index != 0 || self.has(Flaw::RoutesBeforeRegistering);
                (is_listed && !etcd.is_lost).then_some(())?;
                let table = etcd.record.filter(|it| it.state != PENDING).or(etcd.tombstone).into_iter();
                (next.machines[index].held, next.machines[index].is_blank) =
                    (table.fold(Held::default(), merged), false);
            }
            Step::Reclaim(_, record) => {
                let held = etcd.record.into_iter().chain([record]).fold(Held::default(), merged);
                (held.contains(&Some(record)) && etcd.record.is_none_or(|it| !held.contains(&Some(it))))
                    .then_some(())?;
                // The operator waits until every node has been heard, and some node has each live record.
                let is_news = |it: &Short| {
                    it.state == LIVE && !merged(merged(Held::default(), *it), record).contains(&Some(record))
                };
                let is_lost = etcd.is_lost
                    && state.signed.iter().any(is_news)
                    && !self.events.contains(&Event::ReclaimTooSoon);
                next.etcd = Etcd { record: Some(record), successor: None, is_lost, ..etcd };
            }
            Step::Found(progress) => self.found(&mut next, progress, Command::Running)?,
            Step::Recover(circumstances) => self.recover(&mut next, circumstances)?,
            Step::Finish => {
                let (mut heard, origin) = (self.heard(state, etcd.record?), etcd.record?.origin?);
                heard.saved_by |=
                    u8::from(self.has(Flaw::SourceIsNotAwaited) && origin.by_gateways) << origin.source;
                let live = heard.finish()?;
                // Both programs would run, and commands would reach either.
                next.is_wrong |=
                    state.signed.iter().any(|it| it.state == LIVE && ![0, live.id].contains(&it.id));
                next.etcd.record = next.sign(live);
            }
            Step::GiveBack => {
                (self.heard(state, etcd.record?).is_given_back() || self.has(Flaw::GivesBackAtOnce))
                    .then_some(())?;
                (next.is_elsewhere, next.is_giving_back) = (true, false);
            }
            Step::Announce(gateway, record) => {
                next.deliver(gateway, record)?;
                next.is_wrong = true;
            }
            Step::Answer { record, gateway, without } => self.answer(&mut next, record, gateway, without)?,
        }
        // Two states are one if they differ only in acknowledgements that control can never ask for again, or in
        // which of two listed gateways is which.
        if !self.events.iter().any(|it| matches!(it, Event::WipeEtcd | Event::RestoreEtcd)) {
            let asked = next.etcd.record.map_or(0, |record| next.bit_of(record));
            next.machines.iter_mut().for_each(|machine| machine.acknowledged &= asked);
        }
        if !self.events.iter().any(|it| matches!(it, Event::AddGateway | Event::ForgetLivingGateway)) {
            next.machines[NODES..].sort();
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("safe", |model: &Self, state: &State| {
                !state.is_wrong && !model.stays_suspended(state)
            }),
            Property::sometimes("a later service answers, or another machine does", |_, state: &State| {
                state.is_elsewhere
                    || state
                        .machines
                        .iter()
                        .map(|it| it.last_speaker)
                        .chain([state.last_speaker])
                        .any(|id| id > Some(0))
            }),
        ]
    }
}
