//! Reading a whole file once, past the page cache.
//!
//! The cache would take as much memory again as the image, and filling it costs as long as filling the image. After
//! a failed sync it may also hold what the disk does not.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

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

    /// Reads the whole file, with zeros for blocks that can't be read, and says whether all could. It then lies in
    /// `buffer`, whose memory is used again if nothing else still shares it.
    pub fn read_all(mut self, buffer: &mut Bytes) -> io::Result<(Bytes, bool)> {
        let (size, unshared) = (self.size as usize, std::mem::take(buffer).try_into_mut().map(Vec::from));
        let needed = size + 2 * BLOCK;
        let mut memory = unshared.ok().filter(|it| it.len() == needed).unwrap_or_else(|| vec![0; needed]);
        let (start, mut is_whole) = (memory.as_ptr().align_offset(BLOCK), true);
        let pieces = blocks_for(&mut memory, size).chunks_mut(LARGEST_READ as usize);
        for (offset, blocks) in (0..).step_by(LARGEST_READ as usize).zip(pieces) {
            self.before_read.iter().for_each(|wait| wait());
            is_whole &= self.read_or_salvage(offset, blocks)?;
        }
        *buffer = memory.into();
        Ok((buffer.slice(start..start + size), is_whole))
    }

    /// Halves what can't be read. Clients may be waiting, and to read each block by itself would take seconds.
    fn read_or_salvage(&mut self, offset: u64, blocks: &mut [u8]) -> io::Result<bool> {
        self.file.seek(SeekFrom::Start(offset))?;
        match self.device.read(&self.file, blocks) {
            Ok(count) if count >= blocks.len().min((self.size - offset) as usize) => Ok(true),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => self.read_or_salvage(offset, blocks),
            Err(error) if !is_unreadable(&error) => Err(error),
            _ if blocks.len() == BLOCK => {
                blocks.fill(0);
                Ok(false)
            }
            _ => {
                let (first, second) = blocks.split_at_mut(blocks.len() / BLOCK / 2 * BLOCK);
                Ok(self.read_or_salvage(offset, first)?
                    & self.read_or_salvage(offset + first.len() as u64, second)?)
            }
        }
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
