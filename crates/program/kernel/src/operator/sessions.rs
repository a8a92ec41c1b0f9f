//! Commands that operators run beside the program. The kernel holds the far ends of their streams.
//!
//! Output stays in its pipe or terminal until the operator says that it has arrived, and input is counted as
//! it is taken. So a session goes on after a failover with no byte lost or repeated.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use abi::{Errno, SigInfo, Signal};
use operations::{Command, Event, MAX_PIECE, OperationId, Outcome, SessionCall, Ticket};
use serde::{Deserialize, Serialize};
use state::{Moment, Table};

use super::refusal;
use crate::call::Call;
use crate::file::{Body, Fd, FileId, OpenFlags};
use crate::pipe::Pipe;
use crate::task::Credentials;
use crate::terminal::TerminalFile;
use crate::{ExitStatus, Host, Kernel, Pid, fs, launch};

const MAX_SESSIONS: usize = 64;
/// A call that has nothing to report is answered after this long, so that silence means a failed primary.
const LONGEST_WAIT: Duration = Duration::from_millis(500);
/// An operator who stays away for this long has gone.
const ABANDONED_AFTER: Duration = Duration::from_secs(120);
/// What a command has left with its output is waited for until so many calls have waited in vain, and
/// found it asleep. It is then taken for a daemon.
const IDLE_LOOKS: u8 = 4;
/// The same for a filter whose input has ended. It is then cut off, and the command has failed.
const IDLE_LOOKS_AT_A_FILTER: u8 = 120;
/// What is no such filter is waited for no longer than this, however busy it is.
const WAIT_FOR_A_DAEMON: Duration = Duration::from_secs(10);
const LEFT_OPEN: &[u8] =
    b"understudy: the command has left a process that has its output open, and no more of that is read\n";

#[derive(Debug, Serialize, Deserialize)]
struct Session {
    /// Of the command, and of its session and process group.
    pid: Pid,
    exit: Option<u8>,
    input: Option<FileId>,
    outputs: [Option<FileId>; 2],
    taken: u64,
    freed: [u64; 2],
    signals: u64,
}

/// A `Read` or a `Write` that has yet to be answered.
struct Waiting {
    ticket: Ticket,
    id: OperationId,
    call: SessionCall,
    until: Moment,
}

/// When to stop waiting for what a command has left.
struct Cutoff {
    at: Moment,
    /// How far the outputs must have been read by then, so that a slow reader loses none of the command's own.
    owed: [u64; 2],
}

state::saved! {
    #[derive(Default)]
    pub(super) struct Sessions {
        open: Table<OperationId, Session, 121>,
    }
    derived {
        waiting: Vec<Waiting>,
        /// When each session is to be taken for abandoned. A new primary starts counting again.
        expiry: BTreeMap<OperationId, Moment>,
        is_overdue: bool,
        idle_looks: BTreeMap<OperationId, u8>,
        cutoffs: BTreeMap<OperationId, Cutoff>,
        /// The pipes that a command has opened by name for writing, as for `>(sort)`, or could write to as it exited.
        /// A new primary has no entry, and takes any pipe for one of those.
        fed: BTreeMap<OperationId, BTreeSet<Pipe>>,
    }
}

impl Kernel {
    pub(super) fn open_session(&mut self, host: &mut dyn Host, id: OperationId, command: Command) -> Outcome {
        if self.operator.sessions.open.contains_key(&id) {
            return Outcome::Done;
        } else if self.operator.sessions.open.len() >= MAX_SESSIONS {
            return refusal(format!("{MAX_SESSIONS} commands are running in it already"));
        }
        let credentials =
            Credentials { groups: command.groups.clone(), ..Credentials::of(command.uid, command.gid) };
        let mut cx = self.create_outsider(host, credentials);
        let (pid, outputs) = (cx.pid, [None; 2]);
        let mut session =
            Session { pid, exit: None, input: None, outputs, taken: 0, freed: [0; 2], signals: 0 };
        let failure =
            |status, what: String, errno| Outcome::NotRun { status, reason: format!("{what}: {errno}") };
        let bytes = |texts: &[String]| Vec::from_iter(texts.iter().map(|text| text.clone().into_bytes()));
        let started = (fs::Walk::new(&mut cx, Fd::WORKING_DIRECTORY).find(command.workdir.as_bytes(), 0))
            .and_then(|directory| cx.change_working_directory(directory))
            .map_err(|errno| failure(126, format!("can't work in {}", command.workdir), errno))
            .and_then(|()| {
                connect(&mut cx, &command, &mut session)
                    .map_err(|errno| failure(126, "can't open its streams".into(), errno))
            })
            .and_then(|()| {
                launch::execute(&mut cx, &bytes(&command.arguments), &bytes(&command.environment)).map_err(
                    |errno| {
                        let name = launch::first_word(command.arguments.first().map_or("", String::as_str));
                        failure(126 + u8::from(errno == Errno::ENOENT), format!("can't run {name}"), errno)
                    },
                )
            });
        if let Err(outcome) = started {
            session.release(&mut cx);
            cx.end_process(ExitStatus::Exited(127));
            return outcome;
        }
        self.operator.sessions.open.insert(id, session);
        self.operator.sessions.fed.insert(id, BTreeSet::new());
        self.operator.sessions.expiry.insert(id, host.now() + ABANDONED_AFTER);
        Outcome::Done
    }

    pub(super) fn call_session(
        &mut self,
        host: &mut dyn Host,
        ticket: Ticket,
        id: OperationId,
        call: SessionCall,
    ) {
        let sessions = &mut self.operator.sessions;
        if let Some(session) = sessions.open.get(&id) {
            sessions.expiry.insert(id, host.now() + ABANDONED_AFTER);
            let (pid, is_running) = (session.pid, session.exit.is_none());
            match call {
                SessionCall::Read { received } => {
                    self.free_output(id, received);
                    self.limit_wait(host.now(), id);
                }
                SessionCall::Write { .. } => {}
                SessionCall::Resize(window) => {
                    if let Some(Body::Terminal(master)) =
                        self.body(self.operator.sessions.open[id].outputs[0])
                    {
                        master.resize(self, [window.rows, window.columns, 0, 0]);
                    }
                }
                SessionCall::Signal { count, signal } if is_running && count >= session.signals => {
                    sessions.open[id].signals = count.saturating_add(1);
                    let signal = Signal::new(signal.into());
                    signal.into_iter().for_each(|it| self.signal_group(pid, SigInfo::from_kernel(it)));
                }
                SessionCall::Signal { .. } if is_running => {}
                SessionCall::Signal { .. } => _ = sessions.idle_looks.insert(id, IDLE_LOOKS_AT_A_FILTER),
                SessionCall::Close => self.close_session(host, id),
            }
        }
        let waiting = Waiting { ticket, id, call, until: host.now() + LONGEST_WAIT };
        // Input is taken now, so that its echo can leave with the same epoch as the answer.
        match self.answer(host, &waiting, false) {
            Some(outcome) => self.operator.events.push(Event::Answer(ticket, outcome)),
            None => self.operator.sessions.waiting.push(waiting),
        }
    }

    pub(super) fn sessions_have_news(&self) -> bool {
        let sessions = &self.operator.sessions;
        sessions.is_overdue || sessions.waiting.iter().any(|waiting| self.has_news(waiting))
    }

    pub(super) fn serve_sessions(&mut self, host: &mut dyn Host) {
        let (sessions, now) = (&mut self.operator.sessions, host.now());
        sessions.is_overdue = false;
        let expiry = |id: &OperationId| *sessions.expiry.entry(*id).or_insert(now + ABANDONED_AFTER) <= now;
        for id in Vec::from_iter(sessions.open.keys().copied().filter(expiry)) {
            self.close_session(host, id);
        }
        for waiting in std::mem::take(&mut self.operator.sessions.waiting) {
            match self.answer(host, &waiting, waiting.until <= now) {
                Some(outcome) => self.operator.events.push(Event::Answer(waiting.ticket, outcome)),
                None => self.operator.sessions.waiting.push(waiting),
            }
        }
    }

    pub(crate) fn sessions_deadline(&self) -> Option<Moment> {
        let sessions = &self.operator.sessions;
        let times = sessions.waiting.iter().map(|it| it.until).chain(sessions.expiry.values().copied());
        times.min().filter(|_| !sessions.is_overdue)
    }

    pub(crate) fn advance_sessions(&mut self, now: Moment) {
        self.operator.sessions.is_overdue |= self.sessions_deadline().is_some_and(|deadline| deadline <= now);
    }

    pub(super) fn close_sessions(&mut self, host: &mut dyn Host) {
        for id in Vec::from_iter(self.operator.sessions.open.keys().copied()) {
            self.close_session(host, id);
        }
    }

    /// A program that starts again is given the same ids again.
    pub(crate) fn forget_sessions_pids(&mut self) {
        for id in Vec::from_iter(self.operator.sessions.open.keys().copied()) {
            self.operator.sessions.open[id].pid = Pid(0);
        }
    }

    /// Whether a process is one of an operator's, and so not the program's. Release 0.1 marked none.
    pub(crate) fn is_outsider(&self, pid: Pid) -> bool {
        let leader = self.tasks.processes[pid].session;
        self.tasks.outsiders.contains_key(&pid)
            || self.operator.sessions.open.values().any(|session| session.pid == leader)
    }

    /// Whether the command that leads this session is still running.
    pub(crate) fn runs_command(&self, leader: Pid) -> bool {
        self.operator.sessions.open.values().any(|it| it.pid == leader && it.exit.is_none())
    }

    /// Notes the end of a process, which may be a command's. Only in a stop does any outlive the program.
    pub(crate) fn note_end_for_sessions(&mut self, pid: Pid, status: ExitStatus) {
        let open = &mut self.operator.sessions.open;
        if let Some((&id, _)) = open.iter().find(|(_, session)| session.pid == pid && session.exit.is_none())
        {
            open[id].exit = Some(status.code());
        }
        if !(open.is_empty() && self.tasks.outsiders.is_empty())
            && self.tasks.system.first_exit.is_some()
            && !(self.runs_stop_script() || self.is_staged())
            && self.tasks.threads.values().all(|thread| self.is_outsider(thread.pid))
            && !(self.is_stopping() && self.has_any_to_stop())
        {
            self.kill_all();
        }
    }

    /// For a session of the kernel's own: takes its output, and gives its status if it has ended.
    pub(super) fn drain_session(
        &mut self,
        now: Moment,
        id: OperationId,
        mut take: impl FnMut(&[u8]),
    ) -> Option<u8> {
        let &Session { outputs, exit, .. } = self.operator.sessions.open.get(&id)?;
        self.operator.sessions.expiry.insert(id, now + ABANDONED_AFTER);
        for pipe in Vec::from_iter(outputs.into_iter().filter_map(|end| self.body(end)?.as_pipe())) {
            let bytes = pipe.peek(self, usize::MAX);
            take(&bytes);
            pipe.consume(self, bytes.len());
        }
        exit
    }

    /// The session, which has just been opened, is a health check's.
    pub(super) fn note_check(&mut self, id: OperationId) {
        self.tasks.checkers.insert(self.operator.sessions.open[id].pid, ());
    }

    /// Ends a check's session, with all that its command has started. An earlier release marked none of that.
    pub(super) fn kill_check(&mut self, host: &mut dyn Host, id: OperationId) {
        let leader = self.operator.sessions.open.get(&id).map(|session| session.pid);
        let is_its_own = |pid: &Pid| {
            self.tasks.checkers.contains_key(pid)
                || self.tasks.processes.get(pid).is_some_and(|it| Some(it.session) == leader)
        };
        for pid in Vec::from_iter(self.tasks.outsiders.keys().copied().filter(is_its_own)) {
            self.signal_process(pid, SigInfo::from_kernel(Signal::SIGKILL));
        }
        self.close_session(host, id);
    }

    fn close_session(&mut self, host: &mut dyn Host, id: OperationId) {
        self.operator.sessions.expiry.remove(&id);
        self.operator.sessions.idle_looks.remove(&id);
        self.operator.sessions.cutoffs.remove(&id);
        self.operator.sessions.fed.remove(&id);
        let Some(mut session) = self.operator.sessions.open.remove(&id) else { return };
        if session.exit.is_none() {
            self.signal_group(session.pid, SigInfo::from_kernel(Signal::SIGHUP));
        }
        self.as_root(host, |cx| session.release(cx));
    }

    fn has_news(&self, Waiting { id, call, .. }: &Waiting) -> bool {
        let Some(session) = self.operator.sessions.open.get(id) else { return true };
        match call {
            SessionCall::Read { .. } => {
                self.is_over(*id) || session.outputs.iter().any(|end| !self.peek(*end, 1).is_empty())
            }
            SessionCall::Write { offset, bytes, .. } => {
                session.taken != *offset || bytes.is_empty() || self.room(session.input) != Some(0)
            }
            _ => true,
        }
    }

    fn has_writer(&self, session: &Session) -> bool {
        session.outputs.iter().filter_map(|end| self.body(*end)?.as_pipe()).any(|pipe| pipe.has_writer(self))
    }

    fn is_over(&self, id: OperationId) -> bool {
        let Sessions { open, idle_looks, .. } = &self.operator.sessions;
        open[id].exit.is_some()
            && (!self.has_writer(&open[id]) || idle_looks.get(&id) >= Some(&IDLE_LOOKS_AT_A_FILTER))
    }

    /// The standard inputs that are pipes of the command's own making, and whether their readers write to the session.
    fn piped_inputs(&self, id: OperationId) -> impl Iterator<Item = (Pipe, bool)> {
        let pipe_at = |file| self.body(file)?.as_pipe();
        let own = self.operator.sessions.open[id].outputs.map(pipe_at);
        self.tasks.threads.values().filter_map(move |thread| {
            let [input, output] =
                [0, 1].map(|fd| pipe_at(self.files.descriptors.get(thread.files, Fd(fd)).map(|it| it.file)));
            // Pipes are ordered by age, and the session's input, which may be closed by now, is the oldest of its three.
            Some((input.filter(|_| input > own[0])?, output.is_some() && own.contains(&output)))
        })
    }

    /// Those of them that the command itself has fed, unlike the one in `daemon | tee log &`.
    fn fed_inputs(&self, id: OperationId) -> impl Iterator<Item = Pipe> {
        let fed = self.operator.sessions.fed.get(&id);
        self.piped_inputs(id).map(|(pipe, _)| pipe).filter(move |pipe| fed.is_none_or(|it| it.contains(pipe)))
    }

    /// A filter passes on to the session what the command has fed it, or has fed an earlier stage.
    fn inputs_of_filters(&self, id: OperationId) -> impl Iterator<Item = Pipe> {
        let is_fed = self.fed_inputs(id).next().is_some();
        self.piped_inputs(id).filter_map(move |(pipe, is_heard)| (is_fed && is_heard).then_some(pipe))
    }

    /// Whether there is a filter whose input has ended.
    fn has_last_words(&self, id: OperationId) -> bool {
        self.inputs_of_filters(id).next().is_some()
            && self.inputs_of_filters(id).chain(self.fed_inputs(id)).any(|pipe| !pipe.has_writer(self))
    }

    fn limit_wait(&mut self, now: Moment, id: OperationId) {
        let Session { exit, outputs, freed, .. } = self.operator.sessions.open[id];
        if exit.is_none() || self.has_last_words(id) {
            self.operator.sessions.cutoffs.remove(&id);
        } else if let Some(Cutoff { at, owed }) = self.operator.sessions.cutoffs.get(&id) {
            if *at <= now && freed.iter().zip(owed).all(|(freed, owed)| freed >= owed) {
                self.operator.sessions.idle_looks.insert(id, IDLE_LOOKS_AT_A_FILTER);
            }
        } else {
            let owed = [0, 1].map(|it| freed[it] + self.peek(outputs[it], usize::MAX).len() as u64);
            self.operator.sessions.cutoffs.insert(id, Cutoff { at: now + WAIT_FOR_A_DAEMON, owed });
        }
    }

    fn look_at_leftovers(&mut self, id: OperationId) {
        let Some(&Session { pid: leader, exit: Some(_), .. }) = self.operator.sessions.open.get(&id) else {
            return;
        };
        let is_at_work = self.tasks.threads.iter().any(|(tid, thread)| {
            self.tasks.processes[thread.pid].session == leader && !self.waits.is_asleep(*tid)
        });
        let has_last_words = self.has_last_words(id);
        let looks = self.operator.sessions.idle_looks.entry(id).or_default();
        *looks = match *looks {
            IDLE_LOOKS_AT_A_FILTER => return,
            _ if is_at_work => 0,
            so_far if so_far + 1 < IDLE_LOOKS || has_last_words => so_far + 1,
            _ => IDLE_LOOKS_AT_A_FILTER,
        };
    }

    fn answer(&mut self, host: &mut dyn Host, waiting: &Waiting, is_due: bool) -> Option<Outcome> {
        let has_news = self.has_news(waiting);
        if !is_due && !has_news {
            return None;
        } else if !has_news && matches!(waiting.call, SessionCall::Read { .. }) {
            self.look_at_leftovers(waiting.id);
        }
        Some(match (&waiting.call, self.operator.sessions.open.get(&waiting.id)) {
            (SessionCall::Close, _) => Outcome::Done,
            (_, None) => {
                refusal("the session has ended: it was out of touch for too long, or its state was lost")
            }
            // A repeat has overtaken this call, or the service was recovered from an older copy.
            (SessionCall::Read { received }, Some(session)) if *received != session.freed => {
                refusal("the session has lost its place in the command's output")
            }
            (SessionCall::Read { .. }, Some(session)) => {
                let mut streams = session.outputs.map(|end| self.peek(end, MAX_PIECE));
                let is_all = self.has_writer(session) || streams.iter().all(|bytes| bytes.len() < MAX_PIECE);
                let is_last = self.is_over(waiting.id) && is_all;
                if is_last && self.has_writer(session) {
                    streams[1].truncate(MAX_PIECE - LEFT_OPEN.len());
                    streams[1].extend(LEFT_OPEN);
                }
                let exit = session.exit.filter(|_| is_last).map(|status| match status {
                    0 if self.inputs_of_filters(waiting.id).next().is_some() => {
                        128 + Signal::SIGPIPE.number() as u8
                    }
                    status => status,
                });
                Outcome::Output { streams, exit }
            }
            (SessionCall::Write { offset, .. }, Some(session)) if *offset > session.taken => {
                refusal("the session has lost its place in the command's input")
            }
            (SessionCall::Write { offset, bytes, is_last }, Some(session)) => {
                let new = bytes.get((session.taken - offset) as usize..).unwrap_or_default();
                Outcome::Taken(self.take_input(host, waiting.id, new, *is_last))
            }
            _ => Outcome::Done,
        })
    }

    fn take_input(
        &mut self,
        host: &mut dyn Host,
        id: OperationId,
        bytes: &[u8],
        is_last: bool,
    ) -> Option<u64> {
        let input = self.operator.sessions.open[id].input;
        let piece = &bytes[..self.room(input)?.min(bytes.len())];
        match self.body(input)? {
            _ if piece.is_empty() => {}
            Body::Terminal(master) => master.transfer(self, piece),
            body => body.as_pipe()?.push(self, piece),
        }
        let session = &mut self.operator.sessions.open[id];
        session.taken += piece.len() as u64;
        if !is_last || piece.len() < bytes.len() {
            return Some(session.taken);
        }
        let file = session.input.take()?;
        if let Some(Body::Terminal(master)) = self.body(input) {
            master.type_end_of_file(self);
        }
        self.as_root(host, |cx| cx.release_file(file));
        None
    }

    fn free_output(&mut self, id: OperationId, received: [u64; 2]) {
        for (stream, end) in self.operator.sessions.open[id].outputs.into_iter().enumerate() {
            let count = received[stream].saturating_sub(self.operator.sessions.open[id].freed[stream]);
            if count == 0 || count > MAX_PIECE as u64 || self.peek(end, count as usize).len() < count as usize
            {
                continue;
            }
            self.operator.sessions.open[id].freed[stream] += count;
            self.operator
                .sessions
                .idle_looks
                .retain(|of, looks| *of != id || *looks == IDLE_LOOKS_AT_A_FILTER);
            match self.body(end) {
                Some(Body::Terminal(master)) => master.consume_screen(self, count as usize),
                Some(Body::Pipe(pipe)) => pipe.consume(self, count as usize),
                _ => {}
            }
        }
    }

    fn body(&self, end: Option<FileId>) -> Option<Body> {
        Some(self.files.open[end?].body)
    }

    fn peek(&self, end: Option<FileId>, most: usize) -> Vec<u8> {
        match self.body(end) {
            Some(Body::Terminal(master)) => master.peek_screen(self, most),
            Some(Body::Pipe(pipe)) => pipe.peek(self, most),
            _ => Vec::new(),
        }
    }

    /// `None` if nobody will read.
    fn room(&self, end: Option<FileId>) -> Option<usize> {
        match self.body(end)? {
            Body::Terminal(master) => Some(master.room(self)),
            body => body.as_pipe().filter(|pipe| pipe.has_reader(self)).map(|pipe| pipe.room(self)),
        }
    }
}

impl Call<'_> {
    /// The session whose command is still running, and has the caller among its processes.
    fn running_session(&self) -> Option<OperationId> {
        let leader = self.kernel.tasks.processes[self.pid].session;
        let mut open = self.kernel.operator.sessions.open.iter();
        open.find(|(_, it)| it.pid == leader && it.exit.is_none()).map(|(id, _)| *id)
    }

    pub(crate) fn note_fed_pipe(&mut self, pipe: Pipe) {
        let Some(id) = self.running_session() else { return };
        let Some(mut fed) = self.kernel.operator.sessions.fed.remove(&id) else { return };
        fed.retain(|it| it.is_open(self.kernel));
        fed.insert(pipe);
        self.kernel.operator.sessions.fed.insert(id, fed);
    }

    /// For a process that is about to end, which may be a command's first.
    pub(crate) fn note_pipes_held_to_the_end(&mut self) {
        if !self.kernel.operator.sessions.open.values().any(|it| it.pid == self.pid) {
            return;
        }
        for (_, descriptor) in self.descriptors(Fd(0)..=Fd(i32::MAX)) {
            let file = &self.kernel.files.open[descriptor.file];
            if let Some(pipe) = file.body.as_pipe().filter(|_| file.flags.writable()) {
                self.note_fed_pipe(pipe);
            }
        }
    }
}

impl Session {
    fn release(&mut self, cx: &mut Call) {
        let ends = self.outputs.iter_mut().chain([&mut self.input]);
        ends.filter_map(Option::take).for_each(|file| cx.release_file(file));
    }
}

/// Gives the caller its standard streams, and the session their far ends.
fn connect(cx: &mut Call, command: &Command, session: &mut Session) -> Result<(), Errno> {
    if let Some(window) = command.terminal {
        let master = TerminalFile::create_unlocked(cx, [window.rows, window.columns, 0, 0])?;
        let file = cx.open_file(Body::Terminal(master), OpenFlags::READ_WRITE);
        cx.retain_file(file);
        (session.input, session.outputs[0]) = (Some(file), Some(file));
        for _ in 0..3 {
            let (path, anywhere) = (master.slave_path(), fs::Restrictions::empty());
            fs::open(cx, Fd::WORKING_DIRECTORY, &path, OpenFlags::READ_WRITE, 0, anywhere)
                .map_err(|_| Errno::ENXIO)?;
        }
        return Ok(());
    }
    let (read, write) = (OpenFlags::empty(), OpenFlags::WRITE_ONLY);
    let [output, error] = &mut session.outputs;
    for (end, ours, theirs) in
        [(&mut session.input, write, read), (output, read, write), (error, read, write)]
    {
        let pipe = Pipe::create(cx, ours);
        *end = Some(cx.open_file(Body::Pipe(pipe), ours));
        let body = Body::Pipe(pipe.reopen(cx, theirs));
        cx.install(body, theirs)?;
    }
    Ok(())
}
