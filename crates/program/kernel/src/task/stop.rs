//! An operator's stop: its signal goes to the [main process](super::main_process), and when that has ended, to those
//! that are left. The replica keeps the grace, and kills whatever outlasts it.
//!
//! With a script, the signal waits for that to end, and goes only to those that the script has not told.
//!
//! A daemon that an operator's command has started may have data to save too, and is stopped like the program's own.
//!
//! No process is told twice, since many take a second signal for an order to give up saving.

use std::cell::LazyCell;
use std::collections::BTreeSet;

use abi::Signal;
use serde::{Deserialize, Serialize};
use state::Table;

use super::{ExitStatus, Life, Pid};
use crate::file::{Body, Fd};
use crate::pipe::Pipe;
use crate::signal::{ANY_THREAD, DEFAULT_HANDLER};
use crate::{Host, Kernel};

state::saved! {
    #[derive(Default)]
    pub(super) struct Stop {
        /// The living processes that know of the stop. While there is one, [`Pid::INIT`] has a row too.
        told: Table<Pid, Told, 125>,
        /// It has a row while a script runs.
        script: Table<u8, Script, 144>,
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Script {
    pid: Pid,
    /// Whether the signal still waits for it.
    is_awaited: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Told {
    signal: Signal,
    is_main: bool,
}

impl Stop {
    pub fn is_under_way(&self) -> bool {
        !self.told.is_empty()
    }

    fn signal(&self) -> Option<Signal> {
        Some(self.told.get(&Pid::INIT)?.signal)
    }
}

impl Kernel {
    /// One that is under way already goes on, whoever began it.
    pub(crate) fn begin_stop(&mut self, host: &mut dyn Host, signal: Signal) {
        if self.tasks.stop.is_under_way() {
            return;
        }
        self.tasks.stop.told.insert(Pid::INIT, Told { signal, is_main: false });
        self.tell_main_processes(host, signal);
    }

    /// For a script that has just been started.
    pub(crate) fn begin_stop_behind(&mut self, pid: Pid, signal: Signal) {
        self.tasks.stop.told.insert(Pid::INIT, Told { signal, is_main: false });
        self.tasks.stop.script.insert(0, Script { pid, is_awaited: true });
    }

    pub(crate) fn is_stopping(&self) -> bool {
        self.tasks.stop.is_under_way()
    }

    pub(crate) fn runs_stop_script(&self) -> bool {
        !self.tasks.stop.script.is_empty()
    }

    pub(crate) fn has_any_to_stop(&self) -> bool {
        self.tasks.threads.values().any(|thread| self.is_to_stop(thread.pid))
    }

    /// Whether a process gets the signal and the grace. A check does not, nor does the script or a command that is still
    /// running, such as a shell, but for any server that those have started.
    fn is_to_stop(&self, pid: Pid) -> bool {
        let script = self.tasks.stop.script.get(&0).map(|it| it.pid);
        let serves = |pid| {
            let leader = self.tasks.threads_of(pid).next();
            leader.is_some_and(|tid| self.files_of(tid).any(|file| self.listens(file)))
        };
        // A detached shell would only use up the grace.
        let is_deaf = |signal| self.signals.is_ignored(pid, signal) && !self.is_blocked(pid, signal);
        if self.is_outsider(pid) && is_deaf(Signal::SIGTERM) && !serves(pid) {
            return false;
        }
        let line = std::iter::successors(Some(pid), |&it| Some(self.tasks.processes.get(&it)?.parent));
        let mut line = line
            .take_while(|&it| it != Pid::INIT)
            .filter_map(|it| Some((it, self.tasks.processes.get(&it)?)));
        let verdict = |(pid, process): (Pid, &super::Process)| match () {
            () if self.tasks.checkers.contains_key(&pid) => Some(false),
            () if !self.is_outsider(pid) || serves(pid) => Some(true),
            () => (script == Some(process.session) || self.runs_command(process.session)).then_some(false),
        };
        line.find_map(verdict).unwrap_or(true)
    }

    fn tell_main_processes(&mut self, host: &mut dyn Host, signal: Signal) {
        let mut main = self.main_processes(host);
        if self.is_left_to_daemons() {
            let is_operators_daemon = |&pid: &Pid| {
                let parent = self.tasks.processes[pid].parent;
                self.is_outsider(pid)
                    && self.is_to_stop(pid)
                    && (parent == Pid::INIT || !self.is_to_stop(parent))
            };
            main.extend(self.tasks.processes.keys().copied().filter(is_operators_daemon));
        }
        main.retain(|pid| self.tasks.leader(*pid).is_some());
        let known = BTreeSet::from_iter(self.tasks.stop.told.keys().copied());
        for pid in if main.len() > 1 { self.without_filters(main, signal) } else { main } {
            self.tasks.stop.told.insert(pid, Told { signal, is_main: true });
            if !known.contains(&pid) {
                self.tell_to_stop(pid, signal);
            }
        }
    }

    /// The script has ended, or has had its time.
    fn go_on_after_script(&mut self, host: &mut dyn Host, failure: Option<String>, signal: Signal) {
        failure.into_iter().for_each(|what| self.operator.note_failed_stop_script(what));
        self.tell_main_processes(host, signal);
    }

    /// For a stop that is on its way to `SIGKILL`. A shell puts its trap off until its server has ended, which has
    /// heard of nothing. Those that the signal would only kill may be at work for the main process, and are left.
    pub(crate) fn widen_stop(&mut self, host: &mut dyn Host) {
        let Some(signal) = self.tasks.stop.signal() else { return };
        if self.tasks.stop.script.get(&0).is_some_and(|it| it.is_awaited) {
            self.tasks.stop.script[0].is_awaited = false;
            self.go_on_after_script(host, Some("took over half of the grace".to_owned()), signal);
        }
        let is_due = |&pid: &Pid| {
            !self.tasks.stop.told.contains_key(&pid) && self.is_to_stop(pid) && self.expects(pid, signal)
        };
        for pid in Vec::from_iter(self.tasks.processes.keys().copied().filter(is_due)) {
            self.tell_to_stop(pid, signal);
        }
    }

    pub(super) fn expects(&self, pid: Pid, signal: Signal) -> bool {
        self.signals.action(pid, signal).handler != DEFAULT_HANDLER && !self.signals.is_ignored(pid, signal)
            || self.is_blocked(pid, signal) && !self.only_puts_off(pid, signal)
    }

    /// Nothing is going to kill what an earlier stop has left.
    pub fn forget_stop(&mut self) {
        self.tasks.stop.told.remove_range(Pid(0)..=Pid(i32::MAX));
        self.tasks.stop.script.remove(&0);
    }

    /// A script may pass the signal on.
    pub(super) fn note_signal_in_stop(&mut self, pid: Pid, signal: Signal) {
        let stop = &mut self.tasks.stop;
        if stop.signal().is_some_and(|own| signal == own || signal == Signal::SIGTERM)
            && !stop.told.contains_key(&pid)
            && !self.signals.is_ignored(pid, signal)
        {
            stop.told.insert(pid, Told { signal, is_main: false });
        }
    }

    /// What a process starts once it has taken the signal is a part of its way to stop, such as a child that saves.
    pub(super) fn note_child_in_stop(&mut self, parent: Pid, child: Pid) {
        if let Some(&Told { signal, .. }) = self.tasks.stop.told.get(&parent)
            && !self.signals.pending.signals((parent, ANY_THREAD)).contains(signal)
            && !self.signals.is_ignored(parent, signal)
        {
            self.tasks.stop.told.insert(child, Told { signal, is_main: false });
        }
    }

    pub(super) fn note_end_in_stop(&mut self, host: &mut dyn Host, pid: Pid, status: ExitStatus) {
        let Some(signal) = self.tasks.stop.signal() else { return };
        let was_main = self.tasks.stop.told.remove(&pid).is_some_and(|it| it.is_main);
        match self.tasks.stop.script.get(&0).copied() {
            Some(script) if script.pid == pid => {
                self.tasks.stop.script.remove(&0);
                if script.is_awaited {
                    let failure =
                        (status.code() != 0).then(|| format!("ended with status {}", status.code()));
                    self.go_on_after_script(host, failure, signal);
                }
            }
            Some(script) if script.is_awaited => return,
            _ => {}
        }
        if was_main || !self.tasks.stop.told.values().any(|it| it.is_main) {
            self.left_to_tell(signal).into_iter().for_each(|pid| self.tell_to_stop(pid, signal));
        }
    }

    /// A shell has what it starts in the background ignore `SIGINT` and `SIGQUIT`.
    fn tell_to_stop(&mut self, pid: Pid, signal: Signal) {
        let is_lost = self.signals.is_ignored(pid, signal) && !self.is_blocked(pid, signal);
        let signal = if is_lost { Signal::SIGTERM } else { signal };
        let is_main = self.tasks.stop.told.get(&pid).is_some_and(|it| it.is_main);
        self.tasks.stop.told.insert(pid, Told { signal, is_main });
        self.signal_from_outside(pid, signal);
        let is_stopped = self.tasks.processes.get(&pid).is_some_and(|it| it.life == Life::Stopped);
        if is_stopped && !self.tasks.quarantined.contains_key(&pid) {
            self.signal_from_outside(pid, Signal::SIGCONT);
        }
    }

    /// Of several daemons, each that still runs is left to end its own workers.
    fn left_to_tell(&mut self, signal: Signal) -> Vec<Pid> {
        let told = &self.tasks.stop.told;
        let (mut left, mut remaining) = (Vec::new(), Vec::from_iter(self.tasks.children_of(Pid::INIT)));
        while let Some(pid) = remaining.pop() {
            if !told.get(&pid).is_some_and(|it| it.is_main) {
                let is_due =
                    !told.contains_key(&pid) && self.tasks.leader(pid).is_some() && self.is_to_stop(pid);
                left.extend(is_due.then_some(pid));
                remaining.extend(self.tasks.children_of(pid));
            }
        }
        self.without_filters(left, signal)
    }

    /// In `server | tee log`, the end of the second would have `SIGPIPE` end the first at its next word. So one that
    /// reads another's output, and that the signal would only kill, is told by the end of its input instead.
    fn without_filters(&mut self, processes: Vec<Pid>, signal: Signal) -> Vec<Pid> {
        let (filters, others): (Vec<_>, _) = {
            let outputs = LazyCell::new(|| {
                let outputs =
                    self.tasks.processes.keys().flat_map(|&pid| [1, 2].map(|fd| self.pipe_at(pid, Fd(fd))));
                BTreeSet::from_iter(outputs.flatten())
            });
            processes.into_iter().partition(|&pid| {
                self.signals.action(pid, signal).handler == DEFAULT_HANDLER
                    && !self.is_blocked(pid, signal)
                    && self.pipe_at(pid, Fd(0)).is_some_and(|input| outputs.contains(&input))
            })
        };
        for pid in filters {
            self.tasks.stop.told.insert(pid, Told { signal, is_main: false });
        }
        others
    }

    /// Whether no thread would take the signal's action. A helper that blocks all signals protects no other thread.
    pub(super) fn is_blocked(&self, pid: Pid, signal: Signal) -> bool {
        let blocks = |tid| (self.tasks.threads[tid].mask | self.awaited_by(tid)).contains(signal);
        self.tasks.leader(pid).is_some() && self.tasks.threads_of(pid).all(blocks)
    }

    /// A shell blocks every signal for a moment as it starts a child, and would die of this one afterwards.
    fn only_puts_off(&self, pid: Pid, signal: Signal) -> bool {
        let reads_it =
            |file| matches!(self.files.open[file].body, Body::Signals(it) if it.mask(self).contains(signal));
        self.tasks.threads_of(pid).all(|tid| {
            self.tasks.threads[tid].mask.contains(Signal::SIGSEGV)
                && !self.awaited_by(tid).contains(signal)
                && !self.files_of(tid).any(reads_it)
        })
    }

    fn pipe_at(&self, pid: Pid, fd: Fd) -> Option<Pipe> {
        let descriptor = self.files.descriptors.get(self.tasks.leader(pid)?.files, fd)?;
        if let Body::Pipe(pipe) = self.files.open[descriptor.file].body { Some(pipe) } else { None }
    }
}
