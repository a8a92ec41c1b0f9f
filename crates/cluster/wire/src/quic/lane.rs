//! A link's two streams each way. Frames stay in order within a lane.

use std::collections::VecDeque;

use bytes::Bytes;
use quinn_proto::{Connection, Dir, ReadError, StreamId, WriteError};

use super::Error;
use crate::frame::{MAX_FRAME, PartialFrame};

/// A part of up to this many bytes is copied sooner than QUIC takes it as a chunk.
const HEADER: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// These overtake the others, and wait for none of theirs that was lost.
    Urgent,
    Bulk,
}

impl Lane {
    pub(super) const ALL: [Self; 2] = [Self::Urgent, Self::Bulk];
}

/// Frames that QUIC has yet to be given.
#[derive(Default)]
pub(super) struct Outgoing {
    /// Lengths and parts, shared with the caller.
    chunks: VecDeque<Bytes>,
    pub bytes: usize,
}

impl Outgoing {
    pub fn push(&mut self, parts: &[Bytes]) {
        let length: usize = parts.iter().map(Bytes::len).sum();
        assert!(length <= MAX_FRAME, "a frame of {length} bytes is too large to send");
        let (headers, rest) = parts.split_at(parts.iter().take_while(|part| part.len() <= HEADER).count());
        let mut first = Vec::with_capacity(size_of::<u32>() + headers.iter().map(Bytes::len).sum::<usize>());
        first.extend((length as u32).to_le_bytes());
        headers.iter().for_each(|header| first.extend_from_slice(header));
        self.chunks.push_back(first.into());
        self.chunks.extend(rest.iter().filter(|part| !part.is_empty()).cloned());
        self.bytes += size_of::<u32>() + length;
    }

    /// Returns how many bytes the stream took.
    pub fn write(&mut self, connection: &mut Connection, id: StreamId, limit: usize) -> Result<usize, Error> {
        let mut taken = 0;
        while let Some(chunk) = self.chunks.front_mut().filter(|_| taken < limit) {
            let allowed = chunk.slice(..chunk.len().min(limit - taken));
            match connection.send_stream(id).write_chunks(&mut [allowed]) {
                Ok(written) if written.bytes > 0 => taken += chunk.split_to(written.bytes).len(),
                Ok(_) | Err(WriteError::Blocked) => break,
                Err(_) => return Err(Error::Garbled),
            }
            self.chunks.pop_front_if(|chunk| chunk.is_empty());
        }
        self.bytes -= taken;
        Ok(taken)
    }
}

#[derive(Default)]
pub(super) struct Incoming {
    /// The peer's, with the frame that each is in the middle of.
    streams: Vec<(StreamId, PartialFrame)>,
    frames: Vec<Bytes>,
    is_garbled: bool,
}

impl Incoming {
    pub fn read(&mut self, connection: &mut Connection) {
        self.is_garbled = self.is_garbled || self.read_streams(connection).is_none();
    }

    pub fn deliver(&mut self, deliver: impl FnMut(Bytes)) -> Result<(), Error> {
        self.frames.drain(..).for_each(deliver);
        if self.is_garbled { Err(Error::Garbled) } else { Ok(()) }
    }

    fn read_streams(&mut self, connection: &mut Connection) -> Option<()> {
        while let Some(id) = connection.streams().accept(Dir::Uni) {
            self.streams.push((id, PartialFrame::default()));
        }
        for (id, frame) in &mut self.streams {
            let mut stream = connection.recv_stream(*id);
            let mut chunks = stream.read(true).ok()?;
            loop {
                let chunk = match chunks.next(usize::MAX) {
                    Err(ReadError::Blocked) => break,
                    chunk => chunk.ok()??.bytes,
                };
                let mut rest = &chunk[..];
                while let Some(whole) = frame.feed(&mut rest, MAX_FRAME).ok()? {
                    self.frames.push(whole);
                }
            }
        }
        Some(())
    }
}
