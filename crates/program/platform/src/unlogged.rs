//! Page faults that no [`FaultLog`](crate::FaultLog) shows.
//!
//! The host sometimes stores to the program's memory itself, as when it carries out `sidt`. That lifts a page's
//! protection like any write, but only a privileged process may log such a fault. Anyone may read how many faults a
//! process has had in all, though. When that grows by more than its logs do, any of its pages may have been written.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use rustix::process::Pid;

use crate::error::Result;
use crate::platform::{Platform, ProcessId};

/// The counts can't be read at one instant, so they are read again if a thread has faulted in between.
const ATTEMPTS: usize = 3;

pub(crate) struct FaultCount {
    statistics: File,
    /// How many faults were in no log when the process was last scanned whole, if that is known.
    covered: Option<u64>,
}

impl FaultCount {
    pub fn of(process: Pid) -> io::Result<Self> {
        Ok(Self { statistics: File::open(format!("/proc/{}/stat", process.as_raw_pid()))?, covered: None })
    }

    fn read(&self) -> io::Result<u64> {
        let mut line = [0; 512];
        let length = self.statistics.read_at(&mut line, 0)?;
        faults_in(&line[..length]).ok_or_else(|| io::ErrorKind::InvalidData.into())
    }
}

/// The sum of `minflt` and `majflt`: see proc_pid_stat(5).
fn faults_in(line: &[u8]) -> Option<u64> {
    let after_name = line.rsplit(|&byte| byte == b')').next()?;
    let mut fields = str::from_utf8(after_name).ok()?.split_ascii_whitespace();
    let (minor, major) = (fields.nth(7)?, fields.nth(1)?);
    minor.parse::<u64>().ok()?.checked_add(major.parse().ok()?)
}

impl Platform {
    /// Whether a process may have written pages that neither its logs nor its last whole scan have shown.
    pub fn has_unlogged_faults(&mut self, id: ProcessId) -> Result<bool> {
        let unlogged = self.count_unlogged(id)?;
        Ok(unlogged.is_none() || unlogged != self.tracker(id)?.faults.covered)
    }

    /// As `has_unlogged_faults`, for a caller that scans the whole process if so. No thread may be running there.
    pub fn take_unlogged_faults(&mut self, id: ProcessId) -> Result<bool> {
        let unlogged = self.count_unlogged(id)?;
        let tracker = self.process_mut(id)?.tracker.as_mut();
        let covered = tracker.and_then(|it| std::mem::replace(&mut it.faults.covered, unlogged));
        Ok(unlogged.is_none() || unlogged != covered)
    }

    fn count_unlogged(&mut self, id: ProcessId) -> Result<Option<u64>> {
        for _ in 0..ATTEMPTS {
            let logged = self.count_logged(id)?;
            let all = self.tracker(id)?.faults.read();
            let all = self.unless_dead(id, "count page faults", all)?;
            if self.count_logged(id)? == logged {
                return Ok(Some(all.wrapping_sub(logged)));
            }
        }
        Ok(None)
    }

    fn count_logged(&self, id: ProcessId) -> Result<u64> {
        Ok(self.process(id)?.carriers.iter().flat_map(|it| &it.fault_log).map(|log| log.count()).sum())
    }
}

#[cfg(test)]
mod tests {
    use super::faults_in;

    #[test]
    fn both_kinds_of_fault_count_whatever_the_process_is_called() {
        assert_eq!(faults_in(b"7 (a) 1 (b) S 1 7 7 0 -1 4194560 500 9000 3 80 0 0"), Some(503));
        assert_eq!(faults_in(b"7 (a) S 1"), None);
    }
}
