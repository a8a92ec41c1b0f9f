//! The requests that have gone in, and that the program may not be through with.
//!
//! They pile up whenever it is kept from running: in a pause, while it waits for a host process or a core, or when a
//! backlog goes in at once. If a client then hangs up on one, newer input must wait for a [step](crate::steps).
//!
//! The program is through with a request once it has slept, or has read all and then only computed for a while.

use std::collections::BTreeMap;

use state::{RecordKey, RecordSink, RecordSource};
use wire::packet::{Flow, Segment, TcpSeqNumber};

use crate::steps::{APART, Activity, Progress};
use crate::time::{LONG_AGO, Nanos};

/// It exists while the epoch has an abandoned request that the program may not be through with.
const RECORD: RecordKey = RecordKey { id: 7, ..crate::horizon::RECORD };
/// Less than [`APART`], so that a program which never sleeps, and keeps up, needs no steps.
const COMPUTING: Nanos = APART / 2;
const MOST_RECENT: usize = 1024;
const MOST_FLOWS: usize = 1 << 16;

#[derive(Clone, Copy)]
struct Request {
    came: Nanos,
    /// [`Unfinished::computed`], when it went in.
    computed: Nanos,
    /// How much of the service's stream its client had.
    ack: Option<TcpSeqNumber>,
}

impl Request {
    /// One that stands for both.
    fn and(self, other: Self) -> Self {
        Self { came: self.came.min(other.came), computed: self.computed.max(other.computed), ..other }
    }
}

pub(crate) struct Unfinished {
    /// A calm request is only pushed here, and is gone before anybody looks for it.
    recent: Vec<(Flow, Request)>,
    flows: BTreeMap<Flow, Request>,
    /// Stands for those in an earlier primary's epoch, whose flows are not known.
    inherited: Option<Request>,
    /// For all whose clients have hung up.
    abandoned: Option<Request>,
    /// For how long the program has only computed, in all, and when it was last looked at.
    computed: Nanos,
    looked: Nanos,
    /// The first of those, when it last slept.
    computed_at_sleep: Nanos,
    /// So many unread bytes don't keep it from sleeping, as in a stream that it has paused.
    ignored: u64,
    is_saved_as_abandoned: bool,
}

impl Unfinished {
    pub fn load(now: Nanos, records: &dyn RecordSource) -> Self {
        let is_abandoned = records.records(RECORD.kind).any(|(key, _)| key == RECORD);
        let inherited = Some(Request { came: LONG_AGO, computed: 0, ack: None });
        Self {
            recent: Vec::new(),
            flows: BTreeMap::new(),
            inherited,
            abandoned: inherited.filter(|_| is_abandoned),
            computed: 0,
            looked: now,
            computed_at_sleep: 0,
            ignored: 0,
            is_saved_as_abandoned: is_abandoned,
        }
    }

    pub fn save(&mut self, records: &mut dyn RecordSink, is_in_step: bool) {
        let is_abandoned = is_in_step || self.abandoned.is_some();
        match (std::mem::replace(&mut self.is_saved_as_abandoned, is_abandoned), is_abandoned) {
            (false, true) => records.put(RECORD, &[1]),
            (true, false) => records.delete(RECORD),
            _ => {}
        }
    }

    /// Says whether the program has yet to read some input.
    pub fn note_progress(
        &mut self,
        now: Nanos,
        Progress { activity, is_paused, unread, .. }: Progress,
    ) -> bool {
        let passed = (now - std::mem::replace(&mut self.looked, now)).max(0);
        self.ignored = self.ignored.min(unread);
        let is_reading = unread > self.ignored;
        if activity == Activity::Asleep {
            self.computed_at_sleep = self.computed;
            self.forget_all(unread);
        } else if activity == Activity::Computing && !is_reading && (!is_paused || self.is_restless()) {
            self.computed += passed;
            let through = self.computed - COMPUTING;
            self.inherited.take_if(|it| it.computed <= through);
            self.abandoned.take_if(|it| it.computed <= through);
        }
        is_reading
    }

    /// Whether it has computed for long since it last slept. Work that a pause interrupts is then taken for no request's.
    pub fn is_restless(&self) -> bool {
        self.computed - self.computed_at_sleep >= APART
    }

    /// The program has slept, or has had all the time that it gets, and has left so many bytes unread.
    pub fn forget_all(&mut self, unread: u64) {
        self.recent.clear();
        if !self.flows.is_empty() {
            self.flows.clear();
        }
        (self.inherited, self.abandoned, self.ignored) = (None, None, unread);
    }

    /// A segment has gone in. If it is new work for the program, it has the date when it `came`.
    pub fn note_segment(&mut self, flow: Flow, segment: &Segment, came: Option<Nanos>) {
        if self.recent.len() >= MOST_RECENT {
            self.sort_by_flow();
        }
        let request = came.map(|came| (flow, Request { came, computed: self.computed, ack: segment.ack }));
        // A bare FIN is new work only if it is reset in turn.
        let (before, after) = if segment.has_data() { (request, None) } else { (None, request) };
        self.recent.extend(before);
        if segment.reset || segment.fin {
            self.note_hang_up(flow, segment);
        }
        self.recent.extend(after);
    }

    /// A reset or a FIN. A client that closes once it has had an answer has abandoned nothing.
    pub fn note_hang_up(&mut self, flow: Flow, segment: &Segment) {
        self.sort_by_flow();
        let own = self.flows.get(&flow).copied().filter(|it| it.computed > self.computed - COMPUTING);
        let request = match segment.reset {
            true => own.or(self.inherited),
            false => own.filter(|it| it.ack == segment.ack),
        };
        self.abandoned = self.abandoned.into_iter().chain(request).reduce(Request::and);
    }

    pub fn has_abandoned(&self) -> bool {
        self.abandoned.is_some()
    }

    /// Says once that a request which may have come as late as that must wait.
    pub fn take_need_of_step(&mut self, latest: Nanos) -> bool {
        self.abandoned.take_if(|it| it.came + APART <= latest).is_some()
    }

    fn sort_by_flow(&mut self) {
        let through = self.computed - COMPUTING;
        if self.flows.len() >= MOST_FLOWS {
            self.flows.clear();
        }
        for (flow, request) in self.recent.drain(..).filter(|(_, it)| it.computed > through) {
            let known = self.flows.entry(flow).or_insert(request);
            *known = if known.computed > through { known.and(request) } else { request };
        }
    }
}
