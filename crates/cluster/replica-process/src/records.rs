//! The node's own part of a service's replicated state: the program's log, and how it is doing.

use hosting::channel::LOG_BYTES;
use model::{Logs, ProgramState};
use state::{Kind, RecordKey, RecordSink, RecordSource};

/// A log record holds the bytes from a multiple of this on. Only the last record ever grows.
const CHUNK: u64 = 1024;
const CHUNKS_KEPT: u64 = LOG_BYTES as u64 / CHUNK + 1;

const PROGRAM: RecordKey = RecordKey { kind: Kind(160), id: 0, part: 0 };
const LOG: Kind = Kind(161);

pub(super) fn program_state(records: &dyn RecordSource) -> ProgramState {
    let saved = records.records(PROGRAM.kind).next();
    saved.and_then(|(_, bytes)| postcard::from_bytes(bytes).ok()).unwrap_or_default()
}

pub(super) fn set_program_state(records: &mut dyn RecordSink, state: &ProgramState) {
    records.put(PROGRAM, &postcard::to_stdvec(state).expect("plain data serializes"));
}

/// The end of the log, where a primary writes.
pub(super) struct LogTail {
    chunk: u64,
    bytes: Vec<u8>,
}

impl LogTail {
    pub fn load(records: &dyn RecordSource) -> Self {
        let (chunk, bytes) =
            records.records(LOG).last().map(|(key, bytes)| (key.id, bytes.to_vec())).unwrap_or_default();
        Self { chunk, bytes }
    }

    /// The offset of the next byte.
    pub fn end(&self) -> u64 {
        self.chunk * CHUNK + self.bytes.len() as u64
    }

    pub fn append(&mut self, records: &mut dyn RecordSink, mut text: &[u8]) {
        let key = |id| RecordKey { kind: LOG, id, part: 0 };
        while !text.is_empty() {
            if self.bytes.len() >= CHUNK as usize {
                self.chunk += 1;
                self.bytes.clear();
                if let Some(oldest) = self.chunk.checked_sub(CHUNKS_KEPT) {
                    records.delete(key(oldest));
                }
            }
            let (piece, rest) = text.split_at(text.len().min(CHUNK as usize - self.bytes.len()));
            self.bytes.extend_from_slice(piece);
            records.put(key(self.chunk), &self.bytes);
            text = rest;
        }
    }
}

/// At most `limit` bytes of the log that lie in `from..end`, starting later if `from` is no longer kept.
pub(super) fn read_log(records: &dyn RecordSource, from: u64, end: u64, limit: usize) -> Logs {
    let mut logs = Logs { bytes: Vec::new(), next: from };
    for (key, bytes) in records.records(LOG) {
        let start = key.id * CHUNK;
        let first = from.max(start);
        let last =
            end.min(start + bytes.len() as u64).min(first.saturating_add((limit - logs.bytes.len()) as u64));
        if first < last {
            logs.bytes.extend_from_slice(&bytes[(first - start) as usize..(last - start) as usize]);
            logs.next = last;
        }
    }
    logs
}

#[cfg(test)]
mod tests {
    use state::MemoryRecords;

    use super::*;

    #[test]
    fn the_log_keeps_its_end_and_continues_after_a_takeover() {
        let (mut records, mut written) = (MemoryRecords::default(), Vec::new());
        for line in 0..1000 {
            let text = format!("{line}\n").repeat(line % 400);
            LogTail::load(&records).append(&mut records, text.as_bytes());
            written.extend(text.bytes());
        }
        let logs = read_log(&records, 0, u64::MAX, usize::MAX);
        assert_eq!(logs.next, written.len() as u64);
        assert!(written.ends_with(&logs.bytes));
        assert!((LOG_BYTES..LOG_BYTES + 2 * CHUNK as usize).contains(&logs.bytes.len()));
    }

    #[test]
    fn nothing_past_the_committed_end_is_read() {
        let mut records = MemoryRecords::default();
        LogTail::load(&records).append(&mut records, b"committed, not yet");
        assert_eq!(read_log(&records, 3, 9, 100), Logs { bytes: b"mitted".to_vec(), next: 9 });
        assert_eq!(read_log(&records, 3, 9, 2), Logs { bytes: b"mi".to_vec(), next: 5 });
    }
}
