//! The server's state: the values, the chain of answers and the journal.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::Ordering;

use rustix::rand::{GetRandomFlags, getrandom};
use rustix::time::{ClockId, clock_gettime};
use zerocopy::IntoBytes;

use crate::churn::DIRTIED;
use crate::protocol::{Answer, Operation, Request, VALUE_SIZE};
use crate::values::Values;

pub struct Ledger {
    keys: u64,
    values: Values,
    journal: Option<Mutex<File>>,
}

pub fn invalid(reason: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason)
}

fn nanoseconds(clock: ClockId) -> u64 {
    let time = clock_gettime(clock);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

impl Ledger {
    pub fn new(heap: u64, journal: Option<&Path>, is_forked: bool) -> io::Result<Self> {
        let keys = (heap / VALUE_SIZE as u64).max(1);
        let journal = journal
            .map(|path| File::options().read(true).append(true).create(true).open(path))
            .transpose()?;
        let values = if is_forked { Values::shared(keys)? } else { Values::private(keys) };
        Ok(Self { keys, values, journal: journal.map(Mutex::new) })
    }

    pub fn keys(&self) -> u64 {
        self.keys
    }

    /// Carries out a request, and appends its answer to `out`.
    pub fn answer(&self, request: &Request, payload: &[u8], out: &mut Vec<u8>) -> io::Result<()> {
        let operation = request.operation().ok_or_else(|| invalid("unknown operation"))?;
        let from_journal = match operation {
            Operation::Save | Operation::ReadJournal => self.use_journal(operation, payload)?,
            _ => Vec::new(),
        };
        let mut random = [0; 8];
        getrandom(&mut random, GetRandomFlags::empty())?;
        let digest = request.digest(payload);

        self.values.locked(|last, values| {
            let value = values.get_mut(request.key.get() as usize).ok_or_else(|| invalid("no such key"))?;
            let result: &[u8] = match operation {
                Operation::Count => &self.keys.to_le_bytes(),
                Operation::Dirtied => &DIRTIED.load(Ordering::Relaxed).to_le_bytes(),
                Operation::Get => value,
                Operation::Set => {
                    &std::mem::replace(value, payload.try_into().map_err(|_| invalid("not a value"))?)
                }
                Operation::Echo => payload,
                Operation::Save | Operation::ReadJournal => &from_journal,
            };
            // The clocks are read under the lock, so that they are in the order of the sequence.
            let mut answer = Answer {
                sequence: last.sequence + 1,
                random: random.into(),
                monotonic_ns: nanoseconds(ClockId::Monotonic).into(),
                wall_ns: nanoseconds(ClockId::Realtime).into(),
                previous: last.hash,
                hash: 0.into(),
                length: (result.len() as u64).into(),
            };
            answer.hash = answer.due_hash(digest, result).into();
            *last = answer;
            out.extend_from_slice(answer.as_bytes());
            out.extend_from_slice(result);
            Ok(())
        })
    }

    fn use_journal(&self, operation: Operation, record: &[u8]) -> io::Result<Vec<u8>> {
        let journal = self.journal.as_ref().ok_or_else(|| invalid("started without --journal"))?;
        let mut file = journal.lock().expect("no thread panics");
        if operation == Operation::Save {
            file.write_all(record)?;
            file.sync_data()?;
            return Ok(Vec::new());
        }
        let mut contents = vec![0; file.metadata()?.len() as usize];
        file.read_exact_at(&mut contents, 0)?;
        Ok(contents)
    }
}
