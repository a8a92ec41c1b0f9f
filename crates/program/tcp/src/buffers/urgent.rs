//! Urgent data as tcp(7) has it: one byte of the incoming stream is marked. A read stops at the mark, and the
//! next passes over that byte, unless the socket takes it inline.

use serde::{Deserialize, Serialize};

use super::Buffers;
use crate::{Error, Options, Result, SocketId};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Mark {
    /// The unread bytes before the urgent one, with those that have not arrived.
    ahead: usize,
    is_taken: bool,
}

impl Buffers {
    /// Marks the byte that comes after `missing` more. Returns false if that, or a later one, is marked already.
    pub fn advance_mark(&mut self, id: SocketId, missing: usize, options: &Options) -> bool {
        if self.marks.get(&id).is_some_and(|mark| mark.ahead >= self.incoming(id).len() + missing) {
            return false;
        }
        self.consume_incoming(id, self.passed_over(id, options));
        self.marks.insert(id, Mark { ahead: self.incoming(id).len() + missing, is_taken: false });
        true
    }

    pub(super) fn approach_mark(&mut self, id: SocketId, count: usize) {
        match self.marks.get(&id).filter(|_| count > 0).map(|mark| mark.ahead.checked_sub(count)) {
            Some(Some(ahead)) => self.marks[id].ahead = ahead,
            Some(None) => drop(self.marks.remove(&id)),
            None => {}
        }
    }

    pub fn is_at_mark(&self, id: SocketId) -> bool {
        self.marks.get(&id).is_some_and(|mark| mark.ahead == 0)
    }

    /// The bytes at the head of the stream that the next read leaves out.
    pub fn passed_over(&self, id: SocketId, options: &Options) -> usize {
        usize::from(self.is_at_mark(id) && !options.urgent_inline && !self.incoming(id).is_empty())
    }

    /// How many bytes the next read can have.
    pub fn readable(&self, id: SocketId, options: &Options) -> usize {
        let mark = self.marks.get(&id).map(|mark| mark.ahead).filter(|&ahead| ahead > 0);
        self.incoming(id).len().saturating_sub(self.passed_over(id, options)).min(mark.unwrap_or(usize::MAX))
    }

    pub fn urgent_byte(&self, id: SocketId) -> Result<u8> {
        let mark = self.marks.get(&id).filter(|mark| !mark.is_taken).ok_or(Error::Invalid)?;
        let mut byte = [0];
        if self.incoming(id).peek(mark.ahead, &mut byte) == 1 { Ok(byte[0]) } else { Err(Error::WouldBlock) }
    }

    pub fn take_urgent_byte(&mut self, id: SocketId) -> Result<u8> {
        self.urgent_byte(id).inspect(|_| self.marks[id].is_taken = true)
    }
}
