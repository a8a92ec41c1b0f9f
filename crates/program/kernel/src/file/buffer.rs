//! The bytes of one read or write, wherever they are, with a cursor.

use abi::{Errno, GuestAddr, IoVec, PAGE_SIZE, UserPtr};
use smallvec::{SmallVec, smallvec};

use crate::call::{Call, require};
use crate::memory::Guest;

/// Linux's `MAX_RW_COUNT` and `UIO_MAXIOV`.
const LONGEST_TRANSFER: u64 = 0x7fff_f000;
const MAX_PIECES: u64 = 1024;

pub(crate) struct Buffer {
    place: Place,
    len: usize,
    done: usize,
    /// Else a piece that has a bad page fails as a whole.
    goes_up_to_fault: bool,
}

enum Place {
    /// The pieces that remain, last first.
    User(SmallVec<[IoVec; 2]>),
    Kernel(Vec<u8>),
}

impl Buffer {
    fn new(place: Place, len: usize) -> Buffer {
        Buffer { place, len, done: 0, goes_up_to_fault: false }
    }

    pub fn user(base: GuestAddr, len: u64) -> Buffer {
        let len = len.min(LONGEST_TRANSFER);
        Buffer::new(Place::User(smallvec![IoVec { base, len }]), len as usize)
    }

    pub fn vectored(cx: &mut Call, vector: UserPtr<IoVec>, count: u64) -> Result<Buffer, Errno> {
        require(count <= MAX_PIECES, Errno::EINVAL)?;
        let mut pieces = cx.once(|cx| cx.read_array(vector, count as usize))?;
        let mut total = 0;
        for piece in &mut pieces {
            require(piece.len as i64 >= 0, Errno::EINVAL)?;
            piece.len = piece.len.min(LONGEST_TRANSFER - total);
            total += piece.len;
        }
        Ok(Buffer::new(Place::User(pieces.into_iter().rev().collect()), total as usize))
    }

    /// Bytes to be written, or room to be read into, on the kernel's own behalf.
    pub fn kernel(bytes: Vec<u8>) -> Buffer {
        let len = bytes.len();
        Buffer::new(Place::Kernel(bytes), len)
    }

    /// Has it move every byte before a bad page, as Linux does for files.
    pub fn go_up_to_fault(&mut self) {
        self.goes_up_to_fault = true;
    }

    /// What was read into a kernel buffer.
    pub fn into_bytes(self) -> Vec<u8> {
        let Place::Kernel(mut bytes) = self.place else { return Vec::new() };
        bytes.truncate(self.done);
        bytes
    }

    pub fn is_the_kernels(&self) -> bool {
        matches!(self.place, Place::Kernel(_))
    }

    /// Leaves no more than this many bytes remaining.
    pub fn shorten(&mut self, most: usize) {
        self.len = self.done + self.remaining().min(most);
    }

    pub fn remaining(&self) -> usize {
        self.len - self.done
    }

    pub fn done(&self) -> u64 {
        self.done as u64
    }

    pub fn skip(&mut self, count: usize) {
        let _ = self.advance(count, |_, _, _| Ok(()));
    }

    /// Stores as much of `bytes` as fits, and returns how much. Fails only if it could store nothing.
    pub fn put(&mut self, guest: &mut Guest, bytes: &[u8]) -> Result<usize, Errno> {
        let count = bytes.len().min(self.remaining());
        if let Place::Kernel(own) = &mut self.place {
            own[self.done..][..count].copy_from_slice(&bytes[..count]);
        }
        self.advance(count, |to, at, len| guest.write(to, &bytes[at..][..len]))
    }

    /// As `put`, for the two pieces of a queue.
    pub fn put_both(&mut self, guest: &mut Guest, [front, back]: [&[u8]; 2]) -> Result<usize, Errno> {
        match self.put(guest, front)? {
            0 if front.is_empty() => self.put(guest, back),
            count if count < front.len() => Ok(count),
            count => Ok(count + self.put(guest, back).unwrap_or(0)),
        }
    }

    /// Fills as much of `into` as it can, and returns how much. Fails only if it could fetch nothing.
    pub fn take(&mut self, guest: &mut Guest, into: &mut [u8]) -> Result<usize, Errno> {
        let count = into.len().min(self.remaining());
        if let Place::Kernel(own) = &self.place {
            into[..count].copy_from_slice(&own[self.done..][..count]);
        }
        self.advance(count, |from, at, len| guest.read(from, &mut into[at..][..len]))
    }

    /// Moves the cursor, calling `copy` with the address, offset and length of each piece of user memory.
    fn advance(
        &mut self,
        count: usize,
        mut copy: impl FnMut(GuestAddr, usize, usize) -> Result<(), Errno>,
    ) -> Result<usize, Errno> {
        let count = count.min(self.remaining());
        let Place::User(pieces) = &mut self.place else {
            self.done += count;
            return Ok(count);
        };
        let (mut moved, mut by_pages) = (0, false);
        while let Some(piece) = pieces.last_mut().filter(|_| moved < count) {
            let most = if by_pages { piece.len.min(PAGE_SIZE - piece.base.0 % PAGE_SIZE) } else { piece.len };
            let len = (count - moved).min(most as usize);
            match copy(piece.base, moved, len) {
                Ok(()) => moved += len,
                Err(_) if self.goes_up_to_fault && !by_pages => {
                    by_pages = true;
                    continue;
                }
                Err(errno) if moved == 0 => return Err(errno),
                Err(_) => break,
            }
            *piece = IoVec { base: piece.base + len as u64, len: piece.len - len as u64 };
            if piece.len == 0 {
                pieces.pop();
            }
        }
        self.done += moved;
        Ok(moved)
    }
}
