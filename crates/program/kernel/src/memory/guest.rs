//! Copying to and from a program's memory, under the rules of its memory map.

use std::ops::Range;

use abi::{Errno, GuestAddr, PAGE_SIZE, Protection, USER_TOP};

use super::{Area, Backing, Memory, SpaceId};
use crate::Host;
use crate::call::require;
use crate::file::{Body, Files};
use crate::fs::FileSystem;

/// Past the end of any file and any space. A file can be mapped from further on, but no object reaches there.
const FURTHEST: u64 = USER_TOP.0;

pub(crate) struct Guest<'a> {
    pub memory: &'a mut Memory,
    pub files: &'a Files,
    pub fs: &'a mut FileSystem,
    pub host: &'a mut dyn Host,
    pub space: SpaceId,
}

impl Guest<'_> {
    pub fn read(&mut self, from: GuestAddr, into: &mut [u8]) -> Result<(), Errno> {
        if self.host.load(self.space, from, into) {
            return Ok(());
        }
        self.each_piece(from, into.len(), Protection::all(), |host, backing, offset, piece| {
            backing.read(host, offset, &mut into[piece])
        })
    }

    pub fn write(&mut self, to: GuestAddr, bytes: &[u8]) -> Result<(), Errno> {
        if self.host.store(self.space, to, bytes) {
            return Ok(());
        }
        self.each_piece(to, bytes.len(), Protection::WRITE, |host, backing, offset, piece| match backing {
            Backing::Object(object) => {
                host.write_object(object, offset, &bytes[piece]).map_err(|_| Errno::ENOMEM)
            }
            Backing::Blob(_) => Err(Errno::EFAULT),
        })
    }

    /// Replaces an aligned word if it is `expected`, atomically. Returns what it was.
    pub fn exchange(&mut self, word: GuestAddr, expected: u32, new: u32) -> Result<u32, Errno> {
        require(word.0.is_multiple_of(4), Errno::EFAULT)?;
        if let Some(was) = self.host.compare_exchange(self.space, word, expected, new) {
            return Ok(was);
        }
        let area =
            self.memory.run_at(self.space, word).filter(|area| area.protection.contains(Protection::WRITE));
        let area = area.ok_or(Errno::EFAULT)?;
        self.touch_file(&area, word..word + 4, Protection::WRITE)?;
        match self.copy_for_write(area, word..word + 4)?.locate(self.space, word) {
            (Backing::Object(object), offset) if offset < FURTHEST => {
                self.host.exchange_word(object, offset, expected, new).map_err(|_| Errno::ENOMEM)
            }
            _ => Err(Errno::EFAULT),
        }
    }

    pub fn read_string(&mut self, from: GuestAddr, limit: usize) -> Result<Vec<u8>, Errno> {
        let mut string = Vec::new();
        while string.len() < limit {
            let (have, next) = (string.len(), from + string.len() as u64);
            let step = (PAGE_SIZE - next.0 % PAGE_SIZE).min(256) as usize;
            string.resize(limit.min(have + step), 0);
            self.read(next, &mut string[have..])?;
            if let Some(end) = string[have..].iter().position(|&byte| byte == 0) {
                string.truncate(have + end);
                return Ok(string);
            }
        }
        Err(Errno::ENAMETOOLONG)
    }

    /// Does for some bytes of a mapped file what the program's own fault would. Where that gives `SIGBUS`, this fails.
    pub fn touch_file(
        &mut self,
        area: &Area,
        range: Range<GuestAddr>,
        wanted: Protection,
    ) -> Result<(), Errno> {
        let Some(view) = area.view else { return Ok(()) };
        let [start, end] = [range.start, range.end].map(|at| view.offset.saturating_add(at - area.start));
        let is_within = |size: u64| require(end <= size.next_multiple_of(PAGE_SIZE), Errno::EFAULT);
        match self.files.open[view.file].body {
            Body::SharedMemory(memory) => is_within(memory.size),
            Body::Regular(file) => {
                is_within(self.fs.tree.inodes[file.0].regular().size)?;
                if area.is_shared() && wanted == Protection::WRITE {
                    let disk_limit = self.host.machine().disk_limit;
                    self.fs.allocate_bytes(file.0, start..end, disk_limit).map_err(|_| Errno::EFAULT)?;
                }
                Ok(())
            }
            _ => Ok(()),
        }
    }

    /// Visits each area's part of a range, provided that it has any of the `wanted` rights.
    fn each_piece(
        &mut self,
        start: GuestAddr,
        len: usize,
        wanted: Protection,
        mut visit: impl FnMut(&mut dyn Host, Backing, u64, Range<usize>) -> Result<(), Errno>,
    ) -> Result<(), Errno> {
        let mut done = 0;
        while done < len {
            let addr = start + done as u64;
            let area = self.memory.run_at(self.space, addr).filter(|area| area.protection.intersects(wanted));
            let mut area = area.ok_or(Errno::EFAULT)?;
            let step = (len - done).min((area.end - addr) as usize);
            self.touch_file(&area, addr..addr + step as u64, wanted)?;
            if wanted == Protection::WRITE {
                area = self.copy_for_write(area, addr..addr + step as u64)?;
            }
            let (backing, offset) = area.locate(self.space, addr);
            require(offset + step as u64 <= FURTHEST, Errno::EFAULT)?;
            visit(self.host, backing, offset, done..done + step)?;
            done += step;
        }
        Ok(())
    }
}
