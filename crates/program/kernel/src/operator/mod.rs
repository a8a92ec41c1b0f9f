//! What operators do to the program from outside: see the `operations` crate.

mod awaited;
mod health;
mod ports;
mod sessions;
mod stop_script;

use abi::{SigInfo, Signal};
use operations::{Event, Listing, Operation, OperationId, Outcome, Request};
use state::Table;

use crate::call::Call;
use crate::task::Credentials;
use crate::{ExitStatus, Host, Kernel, Pid, fs};

/// Far more operations than can finish while one of them is still being repeated.
const REMEMBERED: usize = 4096;

state::saved! {
    #[derive(Default)]
    pub(crate) struct Operator {
        /// How each of the latest operations went, and its place among them.
        outcomes: Table<OperationId, (u64, Outcome), 120>,
        sessions: sessions::Sessions,
        health: health::Health,
    }
    derived {
        events: Vec<Event>,
        listeners_changed: bool,
    }
}

impl Operator {
    pub fn note_listener_change(&mut self) {
        self.listeners_changed = true;
    }

    pub fn note_failed_stop_script(&mut self, what: String) {
        self.events.push(Event::StopCommandFailed(what));
    }

    fn remember(&mut self, id: OperationId, outcome: Outcome) {
        if self.outcomes.len() >= REMEMBERED
            && let Some((&oldest, _)) = self.outcomes.iter().min_by_key(|(_, (place, _))| *place)
        {
            self.outcomes.remove(&oldest);
        }
        let place = self.outcomes.values().map(|(place, _)| place + 1).max().unwrap_or(0);
        self.outcomes.insert(id, (place, outcome));
    }
}

impl Kernel {
    /// The answer comes from [`Kernel::take_events`].
    pub fn operate(&mut self, host: &mut dyn Host, Request { ticket, id, operation }: Request) {
        let outcome = match (operation, self.operator.outcomes.get(&id)) {
            (Operation::Session(call), _) => return self.call_session(host, ticket, id, call),
            (_, Some((_, earlier))) => earlier.clone(),
            (operation, None) => {
                let outcome = self.carry_out(host, id, operation);
                self.operator.remember(id, outcome.clone());
                outcome
            }
        };
        self.operator.events.push(Event::Answer(ticket, outcome));
    }

    /// Whether an epoch should be cut for the sake of [`Kernel::take_events`].
    pub fn has_events(&self) -> bool {
        !self.operator.events.is_empty() || self.operator.listeners_changed || self.sessions_have_news()
    }

    /// Call it just before saving, and hold the events.
    pub fn take_events(&mut self, host: &mut dyn Host) -> Vec<Event> {
        self.serve_sessions(host);
        if std::mem::take(&mut self.operator.listeners_changed) {
            let events = self.port_events();
            self.operator.events.extend(events);
        }
        self.operator.events.extend(self.fs.tree.take_letting_go().then_some(Event::BlobLetGo));
        std::mem::take(&mut self.operator.events)
    }

    fn carry_out(&mut self, host: &mut dyn Host, id: OperationId, operation: Operation) -> Outcome {
        let is_running = self.exit_status().is_none();
        match operation {
            Operation::Signal(_)
            | Operation::Terminate(_)
            | Operation::TerminateAfter { .. }
            | Operation::Exec(_)
                if !is_running =>
            {
                refusal("its program is not running")
            }
            Operation::Signal(_) if self.is_staged() => {
                refusal("it is staged, and so has no program to signal")
            }
            // A daemon that was tried there must neither save over the data that came since, nor answer a client.
            Operation::Terminate(_) | Operation::TerminateAfter { .. } | Operation::KillAll
                if self.is_staged() =>
            {
                self.set_staged(false);
                self.kill_all();
                Outcome::Done
            }
            Operation::Signal(number) => with_signal(number, |signal| self.signal_program(host, signal)),
            Operation::Terminate(number) => with_signal(number, |signal| self.begin_stop(host, signal)),
            Operation::TerminateAfter { command, otherwise, signal } => {
                with_signal(signal, |signal| self.begin_stop_with_script(host, command, otherwise, signal))
            }
            Operation::WidenStop => {
                self.widen_stop(host);
                Outcome::Done
            }
            Operation::KillAll => {
                self.kill_all();
                Outcome::Done
            }
            Operation::Exec(command) => self.open_session(host, id, command),
            Operation::Session(_) => refusal("that is not an operation of its own"),
            Operation::CopyIn { listing, name, destination } => self
                .as_root(host, |cx| fs::copy_in(cx, listing, name.as_deref(), &destination))
                .map_or_else(refusal, |()| Outcome::Done),
            Operation::Rebase { .. } if is_running => refusal("its program is running"),
            Operation::Rebase { listing } => {
                self.as_root(host, |cx| fs::rebase(cx, listing)).unwrap_or_else(refusal)
            }
            Operation::Reload { listing, signal } => self.reload(host, listing, signal),
            Operation::Adopt { address, hostname } => {
                self.close_sessions(host);
                self.forget_stop();
                let (before, now) = (self.net.stack.address(), host.now());
                self.with_stack(|stack| stack.move_to(now, address));
                // The program may have put anything in the place of /etc/hosts.
                let _ = self.as_root(host, |cx| fs::change_own_name(cx, before, address, &hostname));
                self.tasks.system.hostname = hostname.into_bytes();
                Outcome::Done
            }
        }
    }

    fn reload(&mut self, host: &mut dyn Host, listing: Listing, signal: Option<u8>) -> Outcome {
        let reloaded = self.signals_of_reload(host, signal).and_then(|signals| {
            let outcome = self.as_root(host, |cx| fs::rebase(cx, listing))?;
            if matches!(outcome, Outcome::Kept(_)) {
                signals.into_iter().for_each(|(pid, signal)| self.signal_from_outside(pid, signal));
            }
            Ok(outcome)
        });
        reloaded.unwrap_or_else(refusal)
    }

    /// Who is told of new files. It fails if the signal would only end the program, or be ignored.
    pub(crate) fn signals_of_reload(
        &mut self,
        source: &mut (impl fs::FileSource + ?Sized),
        signal: Option<u8>,
    ) -> Result<Vec<(Pid, Signal)>, String> {
        let is_running = self.exit_status().is_none() && !self.is_staged() && !self.is_stopping();
        let signal = signal.filter(|_| is_running).and_then(|number| Signal::new(number.into()).ok());
        let Some(signal) = signal else { return Ok(Vec::new()) };
        match self.main_processes_that_expect(source, signal) {
            none if none.is_empty() => Err(format!(
                "its main process does not handle {signal:?}: if it is still starting, try again. If it is only a \
                 wrapper, name the server with --pid-file. Otherwise give another --reload"
            )),
            processes => Ok(processes.into_iter().map(|pid| (pid, signal)).collect()),
        }
    }

    pub(crate) fn kill_all(&mut self) {
        for pid in self.tasks.processes.keys().copied().collect::<Vec<_>>() {
            self.signal_process(pid, SigInfo::from_kernel(Signal::SIGKILL));
        }
    }

    /// Lends `work` a process of root's, which never runs.
    fn as_root<T>(&mut self, host: &mut dyn Host, work: impl FnOnce(&mut Call) -> T) -> T {
        let mut cx = self.create_outsider(host, Credentials::of(0, 0));
        let result = work(&mut cx);
        cx.end_process(ExitStatus::Exited(0));
        result
    }
}

fn with_signal(number: u8, send: impl FnOnce(Signal)) -> Outcome {
    match Signal::new(number.into()).map(send) {
        Ok(()) => Outcome::Done,
        Err(_) => refusal(format!("there is no signal {number}")),
    }
}

fn refusal(reason: impl Into<String>) -> Outcome {
    Outcome::Refused(reason.into())
}
