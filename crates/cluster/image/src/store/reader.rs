//! Reading a whole file once, past the page cache.
//!
//! The cache would take as much memory again as the image, and filling it costs as long as filling the image. After
//! a failed sync it may also hold what the disk does not.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::sync::Arc;

use super::disk::{BLOCK, Disk, Writes, blocks_for, bypass_cache, forget_cached};
use crate::error::is_unreadable;

const LARGEST_READ: u64 = 4 << 20;

pub struct Reader {
    file: File,
    device: Box<dyn Writes>,
    before_read: Option<Arc<dyn Fn() + Send + Sync>>,
    size: u64,
    /// What is left on the disk.
    left: u64,
    aligned: Vec<u8>,
    unread: Range<usize>,
}

impl Reader {
    pub fn open(disk: &Disk, name: &str) -> io::Result<Self> {
        let mut device = disk.writes();
        let file = device.open(&disk.path(name))?;
        forget_cached(&file)?;
        bypass_cache(&file)?;
        let size = file.metadata()?.len();
        let before_read = disk.options.before_read.clone();
        Ok(Self { file, device, before_read, size, left: size, aligned: Vec::new(), unread: 0..0 })
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    /// Reads the whole file, with zeros for blocks that can't be read. Says whether all could.
    pub fn read_all(mut self, bytes: &mut Vec<u8>) -> io::Result<bool> {
        bytes.resize(self.size as usize, 0);
        match self.read_exact(bytes) {
            Err(error) if is_unreadable(&error) => {}
            read => return read.map(|()| true),
        }
        let piece = LARGEST_READ as usize;
        (0..)
            .step_by(piece)
            .zip(bytes.chunks_mut(piece))
            .try_for_each(|(at, into)| self.salvage(at, into))?;
        Ok(false)
    }

    /// Halves what can't be read. Clients may be waiting, and to read each block by itself would take seconds.
    fn salvage(&mut self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.file.seek(SeekFrom::Start(offset))?;
        let blocks = blocks_for(&mut self.aligned, into.len());
        match self.device.read(&self.file, blocks) {
            Ok(count) if count >= into.len() => into.copy_from_slice(&blocks[..into.len()]),
            Err(error) if !is_unreadable(&error) => return Err(error),
            _ if into.len() <= BLOCK => into.fill(0),
            _ => {
                let (first, second) = into.split_at_mut(into.len().div_ceil(BLOCK) / 2 * BLOCK);
                self.salvage(offset, first)?;
                self.salvage(offset + first.len() as u64, second)?;
            }
        }
        Ok(())
    }
}

impl Read for Reader {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let blocks = blocks_for(&mut self.aligned, (self.size.min(LARGEST_READ) as usize).max(BLOCK));
        if self.unread.is_empty() && self.left > 0 {
            self.before_read.iter().for_each(|wait| wait());
            self.unread = 0..self.device.read(&self.file, blocks)?;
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
