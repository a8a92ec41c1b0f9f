//! Operators' requests on their way into the program's kernel, and its answers until they are committed.

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Result, anyhow, ensure};
use operations::{Event, MAX_LISTED, Operation, OperationId, Outcome, Request, Ticket};
use state::{Moment, RecordSink};

use crate::ledger::Ledger;
use crate::{Order, Primary, Sandbox};

/// Whatever a sandbox answers or fails to, no command is taken while it has this many.
const MAX_UNDER_WAY: usize = 256;

pub(crate) struct Command {
    question: u64,
    id: OperationId,
    operation: Operation,
}

pub(crate) struct Requests {
    last_ticket: u64,
    last_own_id: u64,
    /// The host's questions that the kernel has.
    unanswered: BTreeMap<Ticket, u64>,
    /// Answers, each after the index of the epoch that it came with and the question that it is for.
    held: VecDeque<(u64, u64, Outcome)>,
}

impl Requests {
    pub fn new(seed: u64) -> Self {
        Self { last_ticket: 0, last_own_id: seed, unanswered: BTreeMap::new(), held: VecDeque::new() }
    }

    pub fn are_under_way(&self) -> bool {
        !self.unanswered.is_empty() || !self.held.is_empty()
    }
}

impl<S: Sandbox> Primary<S> {
    /// A command takes its place among the clients' packets. The answer goes to [`Host::answer`](crate::Host::answer).
    pub fn operate(
        &mut self,
        now: Moment,
        question: u64,
        id: OperationId,
        mut operation: Operation,
    ) -> Result<()> {
        let Requests { unanswered, held, .. } = &self.requests;
        ensure!(unanswered.len() + held.len() < MAX_UNDER_WAY, "too many commands are under way");
        ensure!(self.sandbox.has_program(), "its program has never started");
        if let Operation::Exec(command) = &mut operation {
            // Of two entries for one name, some programs take the first and others the last.
            let name = |pair: &str| pair.split('=').next().map(str::to_owned);
            let given = std::mem::take(&mut command.environment);
            let own = self.ledger.spec.program.environment();
            let inherited =
                own.into_iter().filter(|pair| given.iter().all(|other| name(other) != name(pair)));
            command.environment = inherited.chain(given.iter().cloned()).collect();
        }
        let command = Command { question, id, operation };
        // A session asks for its output all the time, which is no input.
        if let Operation::Session(_) = command.operation {
            self.carry_out(command);
            return Ok(());
        }
        self.ingress.push_command(now, command).map_err(|_| anyhow!("too many commands are waiting"))
    }

    /// Whether the program may have stopped using a blob since the last call, as after a change of its files.
    pub fn take_letting_go(&mut self) -> bool {
        std::mem::take(&mut self.ledger.has_let_go_of_blob)
    }

    pub(crate) fn carry_out(&mut self, Command { question, id, operation }: Command) {
        let ticket = self.submit(id, operation);
        self.requests.unanswered.insert(ticket, question);
    }

    /// For an operation that is to happen again whenever it is asked for.
    pub(crate) fn submit_with_new_id(&mut self, operation: Operation) {
        self.requests.last_own_id = self.requests.last_own_id.wrapping_add(1);
        self.submit(OperationId(self.requests.last_own_id), operation);
    }

    pub(crate) fn submit(&mut self, id: OperationId, operation: Operation) -> Ticket {
        self.requests.last_ticket += 1;
        let ticket = Ticket(self.requests.last_ticket);
        self.sandbox.tell(Order::Operate(Request { ticket, id, operation }));
        ticket
    }

    /// An answer whose epoch is committed, and the question that it is for.
    pub(crate) fn next_answer(&mut self) -> Option<(u64, Outcome)> {
        let (_, question, outcome) = self.requests.held.pop_front_if(|it| it.0 <= self.committed_index)?;
        Some((question, outcome))
    }
}

impl<F> Ledger<F> {
    /// Takes an event of the epoch that is being cut. The sandbox may have made it up.
    pub(crate) fn note_event(
        &mut self,
        records: &mut dyn RecordSink,
        requests: &mut Requests,
        index: u64,
        event: &Event,
    ) {
        match event {
            Event::OutsidersListening(ports) => self.health.ports().note_outsiders(ports),
            Event::Listening(ports) => {
                let ports = self.health.ports().with_stand_ins(ports);
                self.record.ports = ports.into_iter().take(MAX_LISTED).collect();
                self.health.note_ports(&self.record.ports);
                self.changed = true;
            }
            // A program that has been told to stop closes them, and the next is still to have them.
            Event::Named(ports) => {
                self.changed |= self.life.stop().is_none() && self.health.note_named(ports)
            }
            Event::BlobLetGo => self.has_let_go_of_blob = true,
            Event::StopCommandFailed(what) => self.note_failed_stop_command(records, what),
            Event::Answer(ticket, outcome) => {
                let outcome = match outcome.is_bounded() {
                    true => outcome.clone(),
                    false => Outcome::Refused("its sandbox gave too long an answer".to_owned()),
                };
                match requests.unanswered.remove(ticket) {
                    Some(question) => requests.held.push_back((index, question, outcome)),
                    None if self.awaits_reload(*ticket) => self.note_reload(records, outcome),
                    None => self.note_answer(records, *ticket, outcome),
                }
            }
        }
    }
}
