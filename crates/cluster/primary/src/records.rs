//! The node's own part of a service's replicated state: the program's spec and log, and how it is doing.

use std::time::Duration;

use model::bounds::MOST_LETTERS;
use model::{FailedStop, InForce, Logs, ProgramState};
use model::{ServiceId, ServiceSpec};
use serde::{Deserialize, Serialize};
use state::{Kind, RecordKey, RecordSink, RecordSource};

use crate::updates::SavedStop;

/// A log record holds the bytes from a multiple of this on. Only the last record ever grows.
const CHUNK: u64 = 1024;
const CHUNKS_KEPT: u64 = Logs::KEPT / CHUNK + 1;

const PROGRAM: RecordKey = RecordKey { kind: Kind(160), id: 0, part: 0 };
const LOG: Kind = Kind(161);
const SPEC: RecordKey = RecordKey { kind: Kind(162), id: 0, part: 0 };
const RECORD: RecordKey = RecordKey { kind: Kind(163), id: 0, part: 0 };
/// For each record of the log: some offsets in it, and when what follows them was written.
const TIMES: Kind = Kind(164);
/// It is empty, and is written with the first packet that says anything.
const SPOKEN: RecordKey = RecordKey { kind: Kind(165), id: 0, part: 0 };
const STOP: RecordKey = RecordKey { kind: Kind(170), id: 0, part: 0 };
const KILLED_BY: RecordKey = RecordKey { kind: Kind(171), id: 0, part: 0 };
const FAILED_STOP: RecordKey = RecordKey { kind: Kind(172), id: 0, part: 0 };
const REFUSED_FILES: RecordKey = RecordKey { kind: Kind(173), id: 0, part: 0 };
/// A recovery's successor, and the id by which the other records know the service.
const SUCCESSION: RecordKey = RecordKey { kind: Kind(175), id: 0, part: 0 };
/// It is empty, and is there if the last recovery found that the program fails on every try.
const KEPT_FAILING: RecordKey = RecordKey { kind: Kind(176), id: 0, part: 0 };
/// A service, and a revision of it that had a standby.
const LAST_BOND: RecordKey = RecordKey { kind: Kind(190), id: 0, part: 0 };
const MAX_TIMES_IN_A_CHUNK: usize = 128;
const TIME_GRAIN_MS: u64 = 10;

#[derive(Default, Serialize, Deserialize)]
pub struct Record {
    /// Another than the replica's own in an image that has just been imported.
    pub service: Option<ServiceId>,
    /// Of the latest intent that has been carried out.
    pub revision: u64,
    pub run: u64,
    /// In seconds since 1970.
    pub started: u64,
    pub ports: Vec<u16>,
}

impl Record {
    pub fn is_of_another(&self, service: ServiceId) -> bool {
        self.service.is_some_and(|own| own != service)
    }

    pub fn revision_for(&self, service: ServiceId) -> u64 {
        if self.service == Some(service) { self.revision } else { 0 }
    }
}

/// The readers below take a record that they can't decode for none. A primary must not act on that: it would restart
/// the program, or forget a stop.
pub(crate) fn require_readable(records: &dyn RecordSource) -> anyhow::Result<()> {
    type Decodes = fn(&[u8]) -> bool;
    let all: [(RecordKey, Decodes); 5] = [
        (SUCCESSION, |bytes| postcard::from_bytes::<(ServiceId, ServiceId)>(bytes).is_ok()),
        (RECORD, |bytes| postcard::from_bytes::<Record>(bytes).is_ok()),
        (PROGRAM, |bytes| postcard::from_bytes::<ProgramState>(bytes).is_ok()),
        (SPEC, |bytes| serde_json::from_slice::<ServiceSpec>(bytes).is_ok()),
        (STOP, |bytes| serde_json::from_slice::<SavedStop>(bytes).is_ok()),
    ];
    for (RecordKey { kind, .. }, decodes) in all {
        anyhow::ensure!(
            records.records(kind).all(|(_, bytes)| decodes(bytes)),
            "this release can't read the service's record of kind {}: install the one that wrote it",
            kind.0
        );
    }
    Ok(())
}

/// The id by which the records know `service`. A recovery gives it a new one, and it goes on with its revisions and any
/// stop that is under way, where an import begins anew.
pub fn identity(records: &dyn RecordSource, service: ServiceId) -> ServiceId {
    let saved = records.records(SUCCESSION.kind).next();
    let ids: Option<(ServiceId, ServiceId)> = saved.and_then(|(_, bytes)| postcard::from_bytes(bytes).ok());
    ids.filter(|(successor, _)| *successor == service).map_or(service, |(_, first)| first)
}

pub fn set_identity(records: &mut dyn RecordSink, successor: ServiceId, first: ServiceId) {
    records.put(SUCCESSION, &postcard::to_stdvec(&(successor, first)).expect("plain data serializes"));
}

pub(crate) fn kept_failing(records: &dyn RecordSource) -> bool {
    records.records(KEPT_FAILING.kind).next().is_some()
}

pub fn set_kept_failing(records: &mut dyn RecordSink, kept_failing: bool) {
    if kept_failing { records.put(KEPT_FAILING, &[]) } else { records.delete(KEPT_FAILING) }
}

pub fn record(records: &dyn RecordSource) -> Record {
    let saved = records.records(RECORD.kind).next();
    saved.and_then(|(_, bytes)| postcard::from_bytes(bytes).ok()).unwrap_or_default()
}

pub(crate) fn set_record(records: &mut dyn RecordSink, record: &Record) {
    records.put(RECORD, &postcard::to_stdvec(record).expect("plain data serializes"));
}

/// What the program runs. It is JSON, as everywhere else, so that a spec can gain fields.
pub fn spec(records: &dyn RecordSource) -> Option<ServiceSpec> {
    serde_json::from_slice(records.records(SPEC.kind).next()?.1).ok()
}

pub(crate) fn set_spec(records: &mut dyn RecordSink, spec: &ServiceSpec) {
    records.put(SPEC, &serde_json::to_vec(spec).expect("plain data serializes"));
}

/// The last revision of `service` that had a standby, if any had. A node that knows of no such revision knows of no bond.
pub fn last_bound(records: &dyn RecordSource, service: ServiceId) -> Option<u64> {
    let own = identity(records, service);
    let saved =
        records.records(LAST_BOND.kind).next().and_then(|(_, bytes)| postcard::from_bytes(bytes).ok());
    let earlier =
        saved.filter(|(of, _): &(Option<ServiceId>, u64)| *of == Some(own)).map(|(_, revision)| revision);
    spec(records).and_then(|it| it.standby).map(|_| record(records).revision_for(own)).or(earlier)
}

/// Comes before a spec without a standby takes the place of the saved one.
pub(crate) fn note_end_of_bond(records: &mut (impl RecordSource + RecordSink)) {
    if spec(records).is_some_and(|it| it.standby.is_some()) {
        let Record { service, revision, .. } = record(records);
        records.put(LAST_BOND, &postcard::to_stdvec(&(service, revision)).expect("plain data serializes"));
    }
}

/// It has a spec in it, and so is JSON too.
pub(crate) fn stop(records: &dyn RecordSource) -> Option<SavedStop> {
    serde_json::from_slice(records.records(STOP.kind).next()?.1).ok()
}

/// None until a primary has launched the program, or adopted an imported one.
pub fn in_force(records: &dyn RecordSource, service: ServiceId) -> Option<InForce> {
    let service = identity(records, service);
    let Record { revision, run, .. } = Some(record(records)).filter(|it| it.service == Some(service))?;
    let has_ended = matches!(program_state(records), ProgramState::Exited(_));
    Some(match stop(records).filter(|it| it.is_owed(service, revision)) {
        Some(SavedStop { intent, spec, .. }) => {
            InForce { revision: intent.revision, run: intent.run, has_ended, spec }
        }
        None => InForce { revision, run, has_ended, spec: spec(records)? },
    })
}

/// Whether an operator has had the program told to end, and what is to follow has yet to be done.
pub fn is_stopping(records: &dyn RecordSource) -> bool {
    records.records(STOP.kind).next().is_some()
}

pub(crate) fn set_stop(records: &mut dyn RecordSink, stop: Option<&SavedStop>) {
    match stop {
        Some(stop) => records.put(STOP, &serde_json::to_vec(stop).expect("plain data serializes")),
        None => records.delete(STOP),
    }
}

/// See [`model::Report::killed_by`].
pub fn killed_by(records: &dyn RecordSource) -> Option<u64> {
    Some(u64::from_le_bytes(*records.records(KILLED_BY.kind).next()?.1.first_chunk()?))
}

pub(crate) fn set_killed_by(records: &mut (impl RecordSource + RecordSink), revision: Option<u64>) {
    match revision {
        _ if revision == killed_by(records) => {}
        Some(revision) => records.put(KILLED_BY, &revision.to_le_bytes()),
        None => records.delete(KILLED_BY),
    }
}

pub fn failed_stop(records: &dyn RecordSource) -> Option<FailedStop> {
    postcard::from_bytes(records.records(FAILED_STOP.kind).next()?.1).ok()
}

pub(crate) fn set_failed_stop(records: &mut (impl RecordSource + RecordSink), failure: Option<&FailedStop>) {
    match failure {
        _ if failure == failed_stop(records).as_ref() => {}
        Some(failure) => {
            records.put(FAILED_STOP, &postcard::to_stdvec(failure).expect("plain data serializes"))
        }
        None => records.delete(FAILED_STOP),
    }
}

/// See [`model::Report::refused_files`].
pub fn refused_files(records: &dyn RecordSource) -> Option<String> {
    Some(String::from_utf8_lossy(records.records(REFUSED_FILES.kind).next()?.1).into_owned())
}

pub(crate) fn set_refused_files(records: &mut (impl RecordSource + RecordSink), reason: Option<&str>) {
    match reason {
        _ if reason == refused_files(records).as_deref() => {}
        Some(reason) => records.put(REFUSED_FILES, reason.as_bytes()),
        None => records.delete(REFUSED_FILES),
    }
}

pub fn program_state(records: &dyn RecordSource) -> ProgramState {
    let saved = records.records(PROGRAM.kind).next();
    let mut state = saved.and_then(|(_, bytes)| postcard::from_bytes(bytes).ok()).unwrap_or_default();
    if let ProgramState::Exited(exit) = &mut state {
        shorten(&mut exit.reason);
    }
    state
}

/// A reason may quote a path of any length, and has to fit in a report. What went wrong is at its end.
pub(crate) fn shorten(reason: &mut String) {
    const KEPT_AT_EACH_END: usize = MOST_LETTERS / 3;
    if reason.len() > 3 * KEPT_AT_EACH_END {
        let middle = reason.floor_char_boundary(KEPT_AT_EACH_END)
            ..reason.floor_char_boundary(reason.len() - KEPT_AT_EACH_END);
        reason.replace_range(middle, "...");
    }
}

pub(crate) fn set_program_state(records: &mut dyn RecordSink, state: &ProgramState) {
    records.put(PROGRAM, &postcard::to_stdvec(state).expect("plain data serializes"));
}

pub fn has_spoken(records: &dyn RecordSource) -> bool {
    records.records(SPOKEN.kind).next().is_some()
}

pub(crate) fn set_spoken(records: &mut dyn RecordSink) {
    records.put(SPOKEN, &[]);
}

/// The end of the log, where a primary writes.
pub(crate) struct LogTail {
    chunk: u64,
    bytes: Vec<u8>,
    times: Vec<(u64, u64)>,
}

impl LogTail {
    pub fn load(records: &dyn RecordSource) -> Self {
        let (chunk, bytes) =
            records.records(LOG).last().map(|(key, bytes)| (key.id, bytes.to_vec())).unwrap_or_default();
        let times = records.records(TIMES).last().filter(|(key, _)| key.id == chunk);
        let times = times.and_then(|(_, bytes)| postcard::from_bytes(bytes).ok()).unwrap_or_default();
        Self { chunk, bytes, times }
    }

    /// The offset of the next byte.
    pub fn end(&self) -> u64 {
        self.chunk * CHUNK + self.bytes.len() as u64
    }

    pub fn append(&mut self, records: &mut dyn RecordSink, since_1970: Duration, mut text: &[u8]) {
        let key = |kind, id| RecordKey { kind, id, part: 0 };
        let now = since_1970.as_millis() as u64;
        while !text.is_empty() {
            if self.bytes.len() >= CHUNK as usize {
                self.chunk += 1;
                self.bytes.clear();
                self.times.clear();
                if let Some(oldest) = self.chunk.checked_sub(CHUNKS_KEPT) {
                    records.delete(key(LOG, oldest));
                    records.delete(key(TIMES, oldest));
                }
            }
            if self.times.len() < MAX_TIMES_IN_A_CHUNK
                && self.times.last().is_none_or(|(_, last)| now.abs_diff(*last) >= TIME_GRAIN_MS)
            {
                self.times.push((self.end(), now));
                records.put(
                    key(TIMES, self.chunk),
                    &postcard::to_stdvec(&self.times).expect("it is plain data"),
                );
            }
            let (piece, rest) = text.split_at(text.len().min(CHUNK as usize - self.bytes.len()));
            self.bytes.extend_from_slice(piece);
            records.put(key(LOG, self.chunk), &self.bytes);
            text = rest;
        }
    }
}

/// At most `limit` bytes of the log that lie in `from..end`, starting later if `from` is no longer kept.
pub fn read_log(records: &dyn RecordSource, from: u64, end: u64, limit: usize) -> Logs {
    let mut logs = Logs { next: from, ..Logs::default() };
    for (key, bytes) in records.records(LOG) {
        let start = key.id * CHUNK;
        let first = from.max(start);
        logs.end = end.min(start + bytes.len() as u64);
        let last = logs.end.min(first.saturating_add((limit - logs.bytes.len()) as u64));
        if first < last {
            logs.bytes.extend_from_slice(&bytes[(first - start) as usize..(last - start) as usize]);
            logs.next = last;
        }
    }
    let chunks = (logs.next - logs.bytes.len() as u64) / CHUNK..logs.next.div_ceil(CHUNK);
    for (_, bytes) in records.records(TIMES).filter(|(key, _)| chunks.contains(&key.id)) {
        logs.times.extend(postcard::from_bytes::<Vec<(u64, u64)>>(bytes).unwrap_or_default());
    }
    logs
}

#[cfg(test)]
mod tests {
    use state::MemoryRecords;

    use super::*;

    #[test]
    fn a_record_that_does_not_decode_is_not_taken_for_none() {
        for key in [SUCCESSION, RECORD, PROGRAM, SPEC, STOP] {
            let mut records = state::MemoryRecords::default();
            set_record(&mut records, &Record::default());
            require_readable(&records).unwrap();
            records.put(key, &[0xff]);
            assert!(require_readable(&records).is_err(), "{key:?}");
        }
    }

    #[test]
    fn the_log_keeps_its_end_and_continues_after_a_takeover() {
        let (mut records, mut written) = (MemoryRecords::default(), Vec::new());
        for line in 0..1000 {
            let text = format!("{line}\n").repeat(line % 400 * 32);
            LogTail::load(&records).append(&mut records, Duration::ZERO, text.as_bytes());
            written.extend(text.bytes());
        }
        let logs = read_log(&records, 0, u64::MAX, usize::MAX);
        assert_eq!(logs.next, written.len() as u64);
        assert!(written.ends_with(&logs.bytes));
        assert!((Logs::KEPT..Logs::KEPT + 2 * CHUNK).contains(&(logs.bytes.len() as u64)));
    }

    #[test]
    fn nothing_past_the_committed_end_is_read() {
        let mut records = MemoryRecords::default();
        LogTail::load(&records).append(&mut records, Duration::ZERO, b"committed, not yet");
        let read = |limit| read_log(&records, 3, 9, limit);
        assert_eq!((read(100).bytes, read(100).next), (b"mitted".to_vec(), 9));
        assert_eq!((read(2).bytes, read(2).next), (b"mi".to_vec(), 5));
    }
}
