//! Reading a whole file once, past the page cache.
//!
//! The cache would take as much memory again as the image, and filling it costs as long as filling the image. After
//! a failed sync it may also hold what the disk does not.

use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::path::Path;

use super::disk::{BLOCK, blocks_for, bypass_cache, forget_cached};

const LARGEST_READ: u64 = 4 << 20;

pub struct Reader {
    file: File,
    size: u64,
    /// What is left on the disk.
    left: u64,
    aligned: Vec<u8>,
    unread: Range<usize>,
}

impl Reader {
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        forget_cached(&file)?;
        bypass_cache(&file)?;
        let size = file.metadata()?.len();
        Ok(Self { file, size, left: size, aligned: Vec::new(), unread: 0..0 })
    }

    pub fn size(&self) -> u64 {
        self.size
    }
}

impl Read for Reader {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let blocks = blocks_for(&mut self.aligned, (self.size.min(LARGEST_READ) as usize).max(BLOCK));
        if self.unread.is_empty() && self.left > 0 {
            self.unread = 0..self.file.read(blocks)?;
            self.left = self.left.saturating_sub(self.unread.len() as u64);
        }
        let count = (&blocks[self.unread.clone()]).read(into)?;
        self.unread.start += count;
        Ok(count)
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        // For a file system that has only cached reads.
        let _ = forget_cached(&self.file);
    }
}
