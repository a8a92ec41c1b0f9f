//! Writing a large blob in synced steps, with holes for its zeros.
//!
//! Left to the page cache, gigabytes would reach the disk at once, and each flush of a log would queue behind them.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use crate::ZERO_PAGE;

/// Nearly all blobs are smaller, and are simply written.
const SMALL: u64 = 32 << 20;
const SHORTEST_STEP: usize = 2 << 20;
const LONGEST_STEP: usize = 16 << 20;
/// A disk that takes this long over a step is slow for its flushes, and so gets fewer.
const SLOW: Duration = Duration::from_millis(200);

pub(super) struct InSteps<'a> {
    file: &'a File,
    len: u64,
    step: usize,
    unsynced: usize,
}

impl<'a> InSteps<'a> {
    pub fn new(file: &'a File) -> Self {
        Self { file, len: 0, step: SHORTEST_STEP, unsynced: 0 }
    }

    /// After an error the file is of no use, since a failed sync is reported only once.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        let offset = self.len;
        self.len += bytes.len() as u64;
        let is_large = self.len > SMALL;
        if is_large && bytes.chunks(ZERO_PAGE.len()).all(|page| ZERO_PAGE.starts_with(page)) {
            return self.file.set_len(self.len);
        }
        self.file.write_all_at(bytes, offset)?;
        self.unsynced += bytes.len();
        if is_large && self.unsynced >= self.step {
            let began = Instant::now();
            self.file.sync_data()?;
            let step = if began.elapsed() < SLOW { self.step / 2 } else { self.step * 2 };
            self.step = step.clamp(SHORTEST_STEP, LONGEST_STEP);
            self.unsynced = 0;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn a_large_blob_is_whole_though_its_zeros_take_no_room() {
        const PIECE: usize = 1 << 20;
        let mut bytes = vec![0; 100 * PIECE + 7];
        [5, 40 * PIECE, 42 * PIECE - 1, 60 * PIECE + 4097].into_iter().for_each(|at| bytes[at] = 1);
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut steps = InSteps::new(file.as_file());
        bytes.chunks(PIECE).for_each(|piece| steps.write(piece).unwrap());
        assert!(std::fs::read(file.path()).unwrap() == bytes);
        assert!(file.as_file().metadata().unwrap().blocks() * 512 < SMALL + 8 * PIECE as u64);
    }
}
