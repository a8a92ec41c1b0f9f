//! One check: a connection that the kernel itself opens to the program, or a command that it runs beside it.

use std::net::Shutdown;

use operations::OperationId;
use operations::Outcome;
use operations::health::{Failure, Probe, Wanted};
use state::{Moment, Table};
use tcp::{Family, Protocol, SocketId};

use crate::{Host, Kernel};

/// Operators choose theirs at random.
const SESSION: OperationId = OperationId(u64::MAX);
const MOST_SOCKETS: usize = 16;
const PIECE: usize = 16 << 10;
/// How much of an answer, or of a command's output, is quoted.
const QUOTED: usize = 120;

state::saved! {
    #[derive(Default)]
    pub(super) struct Probes {
        /// Each stays open until the program has closed its end. A reset could kill it, with `SIGPIPE`.
        sockets: Table<SocketId, (), 119>,
    }
    derived {
        under_way: Option<(u64, UnderWay)>,
    }
}

enum UnderWay {
    Connection(SocketId, Answer),
    /// With the start of its output.
    Command(Vec<u8>),
}

impl Kernel {
    pub(super) fn begin_probe(
        &mut self,
        host: &mut dyn Host,
        check: u64,
        probe: Probe,
    ) -> Result<(), String> {
        let under_way = match probe {
            Probe::Connect { port, send, wanted } => {
                UnderWay::Connection(self.call_program(host.now(), port, &send)?, Answer::new(wanted))
            }
            Probe::Run { command, otherwise } => {
                let second = otherwise.map(|arguments| operations::Command { arguments, ..command.clone() });
                let mut outcome = self.open_session(host, SESSION, command);
                if let (Outcome::NotRun { .. }, Some(command)) = (&outcome, second) {
                    outcome = self.open_session(host, SESSION, command);
                }
                match outcome {
                    Outcome::NotRun { reason, .. } => return Err(reason),
                    Outcome::Done => {
                        self.note_check(SESSION);
                        UnderWay::Command(Vec::new())
                    }
                    // Operators have taken all the sessions, which says nothing of the program.
                    _ => return Ok(()),
                }
            }
        };
        self.operator.health.probes.under_way = Some((check, under_way));
        Ok(())
    }

    fn call_program(&mut self, now: Moment, port: u16, request: &[u8]) -> Result<SocketId, String> {
        let socket = self.net.stack.open(Protocol::Tcp, Family::V4);
        self.operator.health.probes.sockets.insert(socket, ());
        self.with_stack(|stack| {
            let to = (stack.address(), port).into();
            // The stack answers itself at once, so the second call tells how the first went.
            stack.connect(now, socket, to).or_else(|_| stack.connect(now, socket, to))?;
            stack.send(now, socket, request, None).map(|_| socket)
        })
        .map_err(|error| match error {
            tcp::Error::ConnectionRefused => format!("nothing listens for clients at port {port}"),
            tcp::Error::Already => "its queue of connections is full".to_owned(),
            error => error.to_string(),
        })
    }

    pub(super) fn poll_probe(
        &mut self,
        host: &mut dyn Host,
        check: u64,
        is_time_up: bool,
    ) -> Option<Result<(), Failure>> {
        let (_, mut under_way) = self.operator.health.probes.under_way.take_if(|it| it.0 == check)?;
        let outcome = match &mut under_way {
            UnderWay::Connection(socket, answer) => {
                let before = answer.length;
                let end = self.drain(host.now(), *socket, |bytes| answer.add(bytes));
                let is_accepted = !self.net.stack.awaits_accept(*socket);
                // A program that is in the middle of a long answer would stand still until the next look.
                let is_flowing = answer.length - before >= PIECE;
                let is_over = end.is_some() || is_time_up;
                answer
                    .verdict(is_accepted)
                    .filter(|_| is_over || !is_flowing)
                    .or(is_over.then_some(false))
                    .map(|has_passed| if has_passed { Ok(()) } else { Err(answer.complaint(end)) })
            }
            UnderWay::Command(output) => {
                let exit = self.drain_session(host.now(), SESSION, |bytes| keep_start(output, bytes));
                match exit {
                    Some(0) => Some(Ok(())),
                    Some(status) => {
                        Some(Err(failure(format!("the command exited with status {status}"), output)))
                    }
                    None => {
                        is_time_up.then(|| Err(failure("the command did not end in time".to_owned(), output)))
                    }
                }
            }
        };
        self.operator.health.probes.under_way = Some((check, under_way));
        outcome
    }

    /// Reads all that has come, and gives how the stream has ended, if it has.
    fn drain(
        &mut self,
        now: Moment,
        socket: SocketId,
        mut take: impl FnMut(&[u8]),
    ) -> Option<tcp::Result<()>> {
        self.with_stack(|stack| {
            loop {
                let pieces = stack.unread(socket, PIECE);
                pieces.into_iter().for_each(&mut take);
                match pieces[0].len() + pieces[1].len() {
                    0 => {
                        break Some(stack.peek(socket, &mut []).map(drop))
                            .filter(|it| *it != Err(tcp::Error::WouldBlock));
                    }
                    count => stack.consume(now, socket, count),
                }
            }
        })
    }

    pub(super) fn end_probe(&mut self, host: &mut dyn Host) {
        self.operator.health.probes.under_way = None;
        self.kill_check(host, SESSION);
        let (now, sockets) =
            (host.now(), Vec::from_iter(self.operator.health.probes.sockets.keys().copied()));
        for (newer, socket) in sockets.into_iter().rev().enumerate() {
            // It fails only if the connection is over.
            let is_over = self.with_stack(|stack| stack.shutdown(now, socket, Shutdown::Write)).is_err();
            if self.drain(now, socket, |_| {}).is_some() || is_over || newer >= MOST_SOCKETS {
                self.operator.health.probes.sockets.remove(&socket);
                self.with_stack(|stack| stack.close(now, socket));
            }
        }
    }
}

fn failure(reason: String, said: &[u8]) -> Failure {
    Failure { reason, quote: String::from_utf8_lossy(said.trim_ascii()).into_owned() }
}

fn keep_start(kept: &mut Vec<u8>, bytes: &[u8]) {
    kept.extend(bytes.iter().take(QUOTED - kept.len()));
}

/// What matters of the bytes that the program has sent so far.
struct Answer {
    wanted: Wanted,
    length: usize,
    start: Vec<u8>,
    /// The wanted text may have begun in these.
    end: Vec<u8>,
    has_text: bool,
}

impl Answer {
    fn new(wanted: Wanted) -> Self {
        Self { wanted, length: 0, start: Vec::new(), end: Vec::new(), has_text: false }
    }

    fn add(&mut self, bytes: &[u8]) {
        self.length += bytes.len();
        keep_start(&mut self.start, bytes);
        if let (Wanted::Text(text), false) = (&self.wanted, self.has_text) {
            self.end.extend(bytes);
            self.has_text = text.is_empty() || self.end.windows(text.len()).any(|window| window == text);
            self.end.drain(..self.end.len().saturating_sub(text.len()));
        }
    }

    /// Whether the check has passed, if that is known.
    fn verdict(&self, is_accepted: bool) -> Option<bool> {
        match self.wanted {
            Wanted::Acceptance => is_accepted.then_some(true),
            Wanted::Text(_) => self.has_text.then_some(true),
            Wanted::HttpStatus => {
                Some(self.http_status()?.is_some_and(|status| (200..400).contains(&status)))
            }
        }
    }

    /// Once enough has come to tell whether it has one.
    fn http_status(&self) -> Option<Option<u16>> {
        let (version, status) = self.start.get(.."HTTP/1.1 200".len())?.split_at("HTTP/1.1 ".len());
        Some(String::from_utf8_lossy(status).parse().ok().filter(|_| version.starts_with(b"HTTP/")))
    }

    fn complaint(&self, end: Option<tcp::Result<()>>) -> Failure {
        let reason = match (self.http_status().flatten(), end) {
            (Some(status), _) if matches!(self.wanted, Wanted::HttpStatus) => {
                format!("it answered with status {status}")
            }
            _ if self.length > 0 => "its answer was not the one expected".to_owned(),
            (_, Some(Ok(()))) => "it closed the connection with no answer".to_owned(),
            (_, Some(Err(error))) => error.to_string(),
            (_, None) => "no answer came in time".to_owned(),
        };
        failure(reason, &self.start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn verdict(wanted: Wanted, pieces: &[&str]) -> Option<bool> {
        let mut answer = Answer::new(wanted);
        pieces.iter().for_each(|piece| answer.add(piece.as_bytes()));
        answer.verdict(true)
    }

    #[test]
    fn an_answer_is_judged_however_it_comes_in_pieces() {
        let (text, long) = (|| Wanted::Text(b"PONG".into()), "x".repeat(100_000));
        assert_eq!(verdict(text(), &[&long, "P", "", "ON", "G\n", &long]), Some(true));
        assert_eq!(verdict(text(), &["PON", "xG"]), None);
        assert_eq!(verdict(Wanted::HttpStatus, &["HTTP/1.", "0 30"]), None);
        assert_eq!(verdict(Wanted::HttpStatus, &["HTTP/1.", "0 302\r\n"]), Some(true));
        assert_eq!(verdict(Wanted::HttpStatus, &["HTTP/1.1 503 200"]), Some(false));
        assert_eq!(verdict(Wanted::HttpStatus, &["-ERR bad 200"]), Some(false));
    }
}
