//! Writes the committed output of every replica here to the machine's journal, an entry for each line.
//!
//! Backups write as primaries do. So a line is lost with no machine, and nobody needs to know how far another has come.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::os::unix::net::UnixDatagram;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::{Duration, Instant};

use control::time::Time;
use hosting::folder;
use wire::ServiceId;

use super::hosted::Hosted;
use super::{Daemon, Node};
use crate::{Logs, ReplicaRole};

const LOOK_EVERY: Duration = Duration::from_millis(500);
/// After a restart, the lines of so long may be written again.
const SAVE_EVERY: Duration = Duration::from_secs(10);
/// A longer line takes several entries.
const LONGEST_LINE: usize = 32 << 10;

/// A handle on the thread that writes. It is sent those who wait for it to catch up, and drops them when it has.
pub(super) struct Journal(Sender<Sender<()>>);

impl Journal {
    pub fn start(daemon: Arc<Daemon>, path: PathBuf) -> io::Result<Self> {
        let saved: BTreeMap<ServiceId, u64> =
            folder::load(&daemon.folder.journal_offsets()).unwrap_or_default();
        let cursors =
            saved.iter().map(|(&service, &next)| (service, Cursor { next, ..Cursor::default() })).collect();
        let (socket, (sender, waiters)) = (UnixDatagram::unbound()?, mpsc::channel());
        let writer = Writer { node: Node(daemon), socket, path, cursors, saved, is_failing: false };
        thread::Builder::new().name("journal".into()).spawn(move || writer.run(&waiters))?;
        Ok(Self(sender))
    }

    /// For a replica that is about to go. A journal that takes nothing holds the caller up only briefly.
    pub fn catch_up(&self) {
        let (waiter, done) = mpsc::channel();
        if self.0.send(waiter).is_ok() {
            let _ = done.recv_timeout(2 * LOOK_EVERY);
        }
    }
}

struct Writer {
    node: Node,
    socket: UnixDatagram,
    path: PathBuf,
    cursors: BTreeMap<ServiceId, Cursor>,
    saved: BTreeMap<ServiceId, u64>,
    is_failing: bool,
}

impl Writer {
    fn run(mut self, waiters: &Receiver<Sender<()>>) {
        let (mut waiting, mut saved_at) = (Vec::new(), Instant::now());
        loop {
            waiting.extend(waiters.try_iter());
            let all = self.node.0.all_hosted();
            self.cursors.retain(|service, _| all.iter().any(|hosted| hosted.service == *service));
            // A page of each in turn, so that no service starves the others.
            let outcome = all
                .iter()
                .try_fold(false, |more, hosted| Ok(more | self.write_page(hosted, !waiting.is_empty())?));
            self.note_failure(outcome.as_ref().err());
            if saved_at.elapsed() >= SAVE_EVERY {
                saved_at = Instant::now();
                self.save();
            }
            if !outcome.unwrap_or(false) {
                waiting.clear();
                waiting.extend(waiters.recv_timeout(LOOK_EVERY));
            }
        }
    }

    /// Says whether the replica has more. It waits while the journal's queue is full.
    fn write_page(&mut self, hosted: &Hosted, is_last_chance: bool) -> io::Result<bool> {
        let cursor = self.cursors.entry(hosted.service).or_default();
        let role = match hosted.status().report.role {
            ReplicaRole::Primary => "primary",
            ReplicaRole::Backup => "backup",
            ReplicaRole::Waiting | ReplicaRole::Learner => return Ok(false),
        };
        let Ok(logs) = self.node.logs(hosted.service, cursor.next) else { return Ok(false) };
        let (name, id, node) = (hosted.original.name, hosted.service, self.node.name());
        // No service can pass for another program of the machine.
        let common = format!(
            "SYSLOG_IDENTIFIER=understudy/{name}\nUNDERSTUDY_SERVICE={name}\nUNDERSTUDY_SERVICE_ID={id}\n\
             UNDERSTUDY_NODE={node}\nUNDERSTUDY_ROLE={role}\n"
        );
        let before = cursor.next;
        cursor.advance(&logs, is_last_chance, |entry| {
            self.socket.send_to(&[common.as_bytes(), entry].concat(), &self.path).map(drop)
        })?;
        Ok(cursor.next > before && logs.next < logs.end)
    }

    fn note_failure(&mut self, error: Option<&io::Error>) {
        if let (false, Some(error)) = (std::mem::replace(&mut self.is_failing, error.is_some()), error) {
            tracing::warn!("can't write services' logs to {}: {error}; trying again", self.path.display());
        }
    }

    fn save(&mut self) {
        let offsets = self.cursors.iter().map(|(&service, cursor)| (service, cursor.next)).collect();
        if offsets != self.saved && folder::save(&self.node.0.folder.journal_offsets(), &offsets).is_ok() {
            self.saved = offsets;
        }
    }
}

/// How far a service's log has been written.
#[derive(Default)]
struct Cursor {
    next: u64,
    /// Where it ended at the last look. A line without an end is written once nothing has been added to it.
    last_end: u64,
}

impl Cursor {
    /// Gives `send` the fields of each entry that is due, in the journal's native format.
    fn advance(
        &mut self,
        logs: &Logs,
        is_last_chance: bool,
        mut send: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let is_at_rest = std::mem::replace(&mut self.last_end, logs.end) == logs.end || is_last_chance;
        let start = logs.next.saturating_sub(logs.bytes.len() as u64);
        if start > self.next {
            let lost = start - self.next;
            let message = format!("{lost} bytes of the log were dropped before this node could write them");
            send(format!("PRIORITY=4\nUNDERSTUDY_DROPPED={lost}\nMESSAGE={message}\n").as_bytes())?;
        }
        // A power cut takes a log back if its durability is `memory`.
        self.next = start.min(logs.end);
        for line in logs.bytes.split_inclusive(|byte| *byte == b'\n').flat_map(|it| it.chunks(LONGEST_LINE)) {
            let (offset, end, text) = (self.next, self.next + line.len() as u64, line.strip_suffix(b"\n"));
            if text.is_none() && line.len() < LONGEST_LINE && !(is_at_rest && end == logs.end) {
                break;
            }
            let earlier = &logs.times[..logs.times.partition_point(|(from, _)| *from <= offset)];
            let mut entry = Vec::new();
            writeln!(entry, "PRIORITY=6\nUNDERSTUDY_OFFSET={offset}\nUNDERSTUDY_END={end}")?;
            earlier
                .last()
                .into_iter()
                .try_for_each(|it| writeln!(entry, "UNDERSTUDY_TIME={}", Time(it.1)))?;
            send(&[&entry[..], b"MESSAGE=", text.unwrap_or(line), b"\n"].concat())?;
            self.next = end;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A log that is kept from `first` on, as read from the cursor.
    fn read(cursor: &Cursor, first: u64, log: &str) -> Logs {
        let (from, end) = (cursor.next.max(first), log.len() as u64);
        let bytes = log.as_bytes().get(from as usize..).unwrap_or_default().to_vec();
        Logs { bytes, next: end.max(from), end, times: vec![(0, 1000), (4, 2000)] }
    }

    fn entries(cursor: &mut Cursor, first: u64, log: &str) -> Vec<String> {
        let mut all = Vec::new();
        let keep = |entry: &[u8]| {
            all.push(String::from_utf8_lossy(entry).into_owned());
            Ok(())
        };
        cursor.advance(&read(cursor, first, log), false, keep).unwrap();
        all
    }

    fn messages(cursor: &mut Cursor, first: u64, log: &str) -> Vec<String> {
        let message = |entry: &String| entry.split_once("MESSAGE=").unwrap().1.trim_end().to_owned();
        entries(cursor, first, log).iter().map(message).collect()
    }

    #[test]
    fn each_line_has_its_offsets_and_its_time() {
        let fields = "UNDERSTUDY_OFFSET=4\nUNDERSTUDY_END=10\nUNDERSTUDY_TIME=1970-01-01T00:00:02.000Z";
        let found = entries(&mut Cursor::default(), 0, "one\nA=\0\x1b\r\n");
        assert_eq!(found[1..], [format!("PRIORITY=6\n{fields}\nMESSAGE=A=\0\x1b\r\n")]);
    }

    #[test]
    fn a_line_waits_for_its_end_only_while_it_grows() {
        let cursor = &mut Cursor::default();
        assert_eq!(messages(cursor, 0, "a\nb"), ["a"]);
        assert_eq!(messages(cursor, 0, "a\nbc\nd"), ["bc"]);
        assert_eq!(messages(cursor, 0, "a\nbc\nd"), ["d"]);
        let long = "x".repeat(2 * LONGEST_LINE + 1);
        assert_eq!(messages(&mut Cursor::default(), 0, &long), [&long[..LONGEST_LINE]; 2]);
    }

    #[test]
    fn what_the_journal_refuses_is_offered_again() {
        let (cursor, log) = (&mut Cursor::default(), "a\nb\nc\n");
        let refuse_b =
            |entry: &[u8]| if entry.ends_with(b"=b\n") { Err(io::Error::other("gone")) } else { Ok(()) };
        assert!(cursor.advance(&read(cursor, 0, log), false, refuse_b).is_err());
        assert_eq!(messages(cursor, 0, log), ["b", "c"]);
    }

    #[test]
    fn a_gap_is_told_and_a_log_that_goes_back_is_followed() {
        let cursor = &mut Cursor::default();
        let found = messages(cursor, 2, "a\nb\nc\n");
        assert!(found[0].starts_with("2 bytes of the log were dropped") && found[1..] == ["b", "c"]);
        assert!(messages(cursor, 2, "a\nb\n").is_empty());
        assert_eq!(messages(cursor, 2, "a\nb\nd\n"), ["d"]);
    }
}
