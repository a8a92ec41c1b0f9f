//! The product's own records and decisions, behind values that are small enough for millions of states.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::net::Ipv4Addr;

use model::{
    Fence, NodeAddress, NodeId, Placement, RecordState, Recovery, ServiceId, Standing, Surviving, Term,
};
use records::founding::{Command, Progress};
use records::{Acknowledgements, Machine, Record, Table, recovery};

/// Machines are numbered: the first service's holders, and then the gateways.
pub const NODES: usize = 3;
pub const MACHINES: usize = NODES + 2;
pub const IDS: usize = 3;

pub const PENDING: u8 = 0;
pub const LIVE: u8 = 1;
pub const SUSPENDED: u8 = 2;
pub const REMOVED: u8 = 3;
const STATES: [RecordState; 4] =
    [RecordState::Pending, RecordState::Live, RecordState::Suspended, RecordState::Removed];

/// A record at the one address.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub struct Short {
    pub id: u8,
    pub generation: u8,
    pub state: u8,
    /// By id. Generations begin at 1.
    pub replaces: [u8; IDS],
    pub origin: Option<Origin>,
    pub is_staged: bool,
}

/// Only service 0 is ever recovered.
#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub struct Origin {
    pub source: u8,
    pub by_gateways: bool,
}

/// A machine's records, by id.
pub type Held = [Option<Short>; IDS];

fn node(index: usize) -> NodeId {
    format!("n{index}").parse().unwrap()
}

fn machine(index: usize) -> Machine {
    if index < NODES { Machine::Node(node(index)) } else { Machine::Gateway(gateway(index)) }
}

fn gateway(index: usize) -> model::GatewayId {
    format!("g{index}").parse().unwrap()
}

fn members_of(set: u8) -> impl Iterator<Item = usize> {
    (0..MACHINES).filter(move |index| set & 1 << index != 0)
}

const COPY: Surviving = Surviving { term: Term(1), index: 1, was_set_aside: false, keeps_failing: false };

impl Origin {
    fn of(recovery: &Recovery) -> Self {
        let source = (0..NODES).find(|index| Some(node(*index)) == recovery.source).unwrap();
        Self { source: source as u8, by_gateways: recovery.fence == Fence::Gateways }
    }

    fn in_full(self) -> Recovery {
        let fence =
            if self.by_gateways { Fence::Gateways } else { Fence::Holders((0..NODES).map(node).collect()) };
        Recovery { of: ServiceId(0), source: Some(node(self.source.into())), fence, copy: COPY }
    }
}

impl Short {
    fn of(record: &Record) -> Self {
        let standing = &record.placement.standing;
        Self {
            id: record.id.0 as u8,
            generation: record.generation() as u8,
            state: STATES.iter().position(|state| *state == standing.state).unwrap() as u8,
            replaces: std::array::from_fn(|id| {
                standing.replaces.get(&ServiceId(id as u64)).map_or(0, |it| *it as u8)
            }),
            origin: standing.recovery.as_deref().map(Origin::of),
            is_staged: standing.is_staged,
        }
    }

    fn in_full(self) -> Record {
        let replaced = (0..).map(ServiceId).zip(self.replaces.map(u64::from)).filter(|(_, up_to)| *up_to > 0);
        let standing = Standing {
            state: STATES[usize::from(self.state)],
            is_staged: self.is_staged,
            replaces: replaced.collect(),
            recovery: self.origin.map(|origin| origin.in_full().into()),
            ..Standing::default()
        };
        let member = |index| NodeAddress { node: node(index), address: (Ipv4Addr::LOCALHOST, 1).into() };
        let (generation, members) = (self.generation.into(), (0..NODES).map(member).collect());
        Record {
            id: ServiceId(self.id.into()),
            name: "service".parse().unwrap(),
            address: Ipv4Addr::new(10, 0, 0, 1),
            placement: Placement { generation, members, standing, ..Placement::default() },
        }
    }

    pub fn is_announced(self) -> bool {
        self.in_full().is_announced()
    }

    pub fn changed(self, change: impl Fn(&Record) -> Record) -> Self {
        Self::of(&change(&self.in_full()))
    }
}

/// [`Table::merge`].
pub fn merged(held: Held, new: Short) -> Held {
    thread_local!(static KNOWN: RefCell<HashMap<(Held, Short), Held>> = RefCell::default());
    let merge = || {
        let mut table = Table::from_iter(held.into_iter().flatten().map(Short::in_full));
        table.merge(new.in_full());
        std::array::from_fn(|id| table.get(ServiceId(id as u64)).map(Short::of))
    };
    KNOWN.with_borrow_mut(|known| *known.entry((held, new)).or_insert_with(merge))
}

/// What control has heard of one record. Sets of machines have a bit for each.
#[derive(Clone, Copy, Hash, PartialEq, Eq)]
pub struct Heard {
    pub record: Short,
    pub saved_by: u8,
    pub listed: u8,
}

#[derive(Clone, Copy)]
pub enum Decision {
    Resume(Short),
    Found(Origin),
    Discard,
    Commit(Short),
}

/// What else a recovery's next step depends on. The source has the best copy that control knows of.
#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq)]
pub struct Circumstances {
    pub source: usize,
    pub progress: Progress,
    pub command: Command,
}

impl Heard {
    fn acknowledgements(self) -> Acknowledgements {
        let digest = self.record.in_full().digest();
        Acknowledgements {
            gateways: members_of(self.listed).map(gateway).collect(),
            saved: members_of(self.saved_by).map(|index| (machine(index), [digest].into())).collect(),
        }
    }

    pub fn is_saved_by_all_gateways(self) -> bool {
        self.acknowledgements().awaited(&Fence::Gateways, self.record.in_full().digest()).is_empty()
    }

    pub fn is_given_back(self) -> bool {
        self.acknowledgements().may_announce(&self.record.in_full()).is_empty()
    }

    /// [`recovery::finish`].
    pub fn finish(self) -> Option<Short> {
        thread_local!(static KNOWN: RefCell<HashMap<Heard, Option<Short>>> = RefCell::default());
        let finish =
            || Some(Short::of(&recovery::finish(&self.record.in_full(), &self.acknowledgements()).ok()?));
        KNOWN.with_borrow_mut(|known| *known.entry(self).or_insert_with(finish))
    }

    /// [`recovery::next`].
    pub fn decide(self, successor: Option<Short>, circumstances: Circumstances) -> Option<Decision> {
        type Question = (Heard, Option<Short>, Circumstances);
        thread_local!(static KNOWN: RefCell<HashMap<Question, Option<Decision>>> = RefCell::default());
        let decide = || self.decide_afresh(successor.map(Short::in_full), circumstances);
        KNOWN.with_borrow_mut(|known| *known.entry((self, successor, circumstances)).or_insert_with(decide))
    }

    fn decide_afresh(self, successor: Option<Record>, circumstances: Circumstances) -> Option<Decision> {
        let Circumstances { source, progress, command } = circumstances;
        let reporting = members_of(self.saved_by).filter(|index| *index < NODES);
        let copies =
            BTreeMap::from_iter(reporting.map(|index| (node(index), (index == source).then_some(COPY))));
        let case = recovery::Case {
            old: &self.record.in_full(),
            successor: successor.as_ref().map(|it| (it, progress)),
            command,
            could_serve: false,
            acknowledgements: &self.acknowledgements(),
            failing: Default::default(),
            in_touch: [node(source)].into(),
            copies,
        };
        match recovery::next(&case) {
            recovery::Step::Wait(_) => None,
            recovery::Step::Resume(record) => Some(Decision::Resume(Short::of(&record))),
            recovery::Step::Found(recovery) => Some(Decision::Found(Origin::of(&recovery))),
            recovery::Step::DiscardSuccessor => Some(Decision::Discard),
            recovery::Step::Commit(record) => Some(Decision::Commit(Short::of(&record))),
        }
    }
}
