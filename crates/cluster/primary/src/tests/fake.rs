//! A sandbox whose program does nothing but start and end. Like the real kernel, it keeps all of its state in the image.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use anyhow::Result;
use budget::Open;
use ingress::Judged;
use model::{Exit, ServiceSpec};
use operations::{Event, Listing, Operation, OperationId, Outcome, Request};
use serde::{Deserialize, Serialize};
use state::{ContentHash, Kind, MemoryRecords, Moment, RecordKey, RecordSink, StateVersion};

use crate::{Cut, Launch, Order, Output, Purpose, Run, Sandbox, Woken};

const KERNEL: RecordKey = RecordKey::first(Kind(1));

/// Commands that behave in their own way. Any other ends at its stop signal.
pub const MISSING: &str = "missing";
pub const DEAF: &str = "deaf";
pub const CRASHING: &str = "crashing";
/// Its files can't be replaced.
pub const WRITER: &str = "writer";
/// A stop command.
pub const FAILING: &str = "failing";

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Kernel {
    /// What has happened to the program, in order.
    pub history: Vec<String>,
    command: String,
    exit: Option<i32>,
    done: BTreeSet<OperationId>,
    /// A client that learns of the program's end only from a reset.
    pub has_client: bool,
}

impl Kernel {
    pub fn load(records: &MemoryRecords) -> Option<Self> {
        records.0.get(&KERNEL).map(|bytes| postcard::from_bytes(bytes).unwrap())
    }
}

#[derive(Default)]
pub struct Fake {
    records: MemoryRecords,
    pub committed: MemoryRecords,
    uncommitted: VecDeque<(u64, MemoryRecords)>,
    pub kernel: Option<Kernel>,
    pub is_input_delayed: bool,
    pub purpose: Option<Purpose>,
    next_command: String,
    mail: Vec<Order>,
    events: Vec<Event>,
    /// Whether the next cut tells of the exit.
    owes_exit: bool,
}

impl Fake {
    pub fn on(image: MemoryRecords) -> Self {
        Self { records: image.clone(), committed: image, ..Self::default() }
    }

    fn start(&mut self) -> Launch {
        if self.next_command == MISSING {
            return Err("no such file".to_owned());
        }
        let kernel = self.kernel.get_or_insert_default();
        assert!(kernel.exit.take().is_some() || kernel.history.is_empty(), "two programs run at once");
        kernel.command.clone_from(&self.next_command);
        kernel.history.push(format!("start {}", kernel.command));
        Ok(())
    }

    fn end(&mut self, status: i32) {
        self.kernel.as_mut().unwrap().exit.get_or_insert(status);
        self.owes_exit = true;
    }

    fn operate(&mut self, Request { ticket, id, operation }: Request) {
        let kernel = self.kernel.as_mut().unwrap();
        let (name, status, outcome) = match operation {
            Operation::Terminate(_) => ("terminate", (kernel.command != DEAF).then_some(0), Outcome::Done),
            Operation::TerminateAfter { command, .. } => {
                if command.arguments == [FAILING] && !kernel.done.contains(&id) {
                    self.events.push(Event::StopCommandFailed("failed".to_owned()));
                }
                ("script", (kernel.command != DEAF).then_some(0), Outcome::Done)
            }
            Operation::WidenStop => ("widen", None, Outcome::Done),
            Operation::KillAll => ("kill", Some(137), Outcome::Done),
            Operation::Rebase { .. } => {
                assert!(kernel.exit.is_some(), "files change under a program that runs");
                match kernel.command.as_str() {
                    WRITER => ("refuse files", None, Outcome::Refused("it has written them".to_owned())),
                    _ => ("rebase", None, Outcome::Kept(Vec::new())),
                }
            }
            Operation::Reload { .. } if kernel.command == WRITER => {
                ("refuse files", None, Outcome::Refused("no".to_owned()))
            }
            Operation::Reload { signal, .. } => {
                (if signal.is_some() { "reload" } else { "bring" }, None, Outcome::Kept(Vec::new()))
            }
            _ => ("command", None, Outcome::Done),
        };
        if kernel.done.insert(id) {
            kernel.history.push(name.to_owned());
            status.into_iter().for_each(|status| self.end(status));
        }
        self.events.push(Event::Answer(ticket, outcome));
    }
}

impl Sandbox for Fake {
    type Records = MemoryRecords;
    /// The command.
    type Setup = String;
    type Interrupt<'a> = ();

    fn records(&self) -> &MemoryRecords {
        &self.records
    }

    fn records_mut(&mut self) -> &mut MemoryRecords {
        &mut self.records
    }

    fn wall_clock() -> Duration {
        Duration::ZERO
    }

    fn can_restore(&self) -> bool {
        self.records.0.contains_key(&KERNEL)
    }

    fn restore(&mut self, command: String, purpose: Purpose) -> Result<()> {
        (self.kernel, self.next_command, self.purpose) =
            (Kernel::load(&self.records), command, Some(purpose));
        self.owes_exit = self.kernel.as_ref().unwrap().exit.is_some();
        Ok(())
    }

    fn launch(&mut self, command: String, _: StateVersion) -> Result<Launch> {
        self.next_command = command;
        Ok(self.start())
    }

    fn has_program(&self) -> bool {
        self.kernel.is_some()
    }

    fn restart(&mut self) -> Result<Launch> {
        self.owes_exit = false;
        Ok(self.start())
    }

    fn reconfigure(&mut self, command: String) {
        self.next_command = command;
    }

    fn deliver(&mut self, _: Moment, _: Judged) {}

    fn tell(&mut self, order: Order) {
        match order {
            Order::Operate(_) | Order::SendOwedResets => self.mail.push(order),
            Order::InputDelayed(is_delayed) => self.is_input_delayed = is_delayed,
            _ => {}
        }
    }

    fn run(&mut self, _: Moment, run: Run, (): ()) -> Result<Woken> {
        let kernel = self.kernel.as_mut().unwrap();
        if kernel.command == CRASHING && kernel.exit.is_none() {
            self.end(1);
            return Ok(Woken::ByProgram);
        }
        let woken = if self.mail.is_empty() { Woken::Sleep(run.until) } else { Woken::ByProgram };
        for order in std::mem::take(&mut self.mail) {
            let kernel = self.kernel.as_mut().unwrap();
            match order {
                Order::Operate(request) => self.operate(request),
                _ => {
                    kernel.history.extend(std::mem::take(&mut kernel.has_client).then(|| "reset".to_owned()))
                }
            }
        }
        Ok(woken)
    }

    fn open(&self) -> Open {
        Open { has_output: self.owes_exit || !self.events.is_empty(), ..Open::default() }
    }

    fn is_asleep(&self) -> bool {
        true
    }

    fn gains_from_merging(&self) -> bool {
        true
    }

    fn since_last_cut(&self) -> Duration {
        Duration::ZERO
    }

    fn may_have_last_readers(&self) -> bool {
        false
    }

    fn may_have_untold_peers(&self) -> bool {
        self.kernel.as_ref().is_some_and(|it| it.has_client)
    }

    fn prepare_cut(&mut self) -> bool {
        self.mail.is_empty()
    }

    fn cut(
        &mut self,
        now: Moment,
        index: u64,
        finish: impl FnOnce(&mut MemoryRecords, Output),
    ) -> Result<Cut> {
        self.kernel.iter().for_each(|it| self.records.put(KERNEL, &postcard::to_stdvec(it).unwrap()));
        let status =
            self.kernel.as_ref().and_then(|it| it.exit).filter(|_| std::mem::take(&mut self.owes_exit));
        let exit = status.map(|status| Exit { status, reason: format!("exited with status {status}") });
        let (console, events) = (&mut std::iter::empty(), &std::mem::take(&mut self.events));
        finish(&mut self.records, Output { packets: &[], console, events, exit });
        self.uncommitted.push_back((index, self.records.clone()));
        Ok(Cut { payload: vec![0], ended: now, ..Cut::default() })
    }

    fn settle(&mut self, index: u64) {
        while let Some((_, records)) = self.uncommitted.pop_front_if(|it| it.0 <= index) {
            self.committed = records;
        }
    }

    fn prepare_rebase(&mut self, _: &ServiceSpec, _: &ServiceSpec, _: &String) -> Result<Listing> {
        Ok(Listing { hash: ContentHash([0; 32]), size: 0 })
    }
}
