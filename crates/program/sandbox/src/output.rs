//! What the program has said in the open epoch.

use bytes::{Bytes, BytesMut};
use kernel::fs::DiskUse;
use kernel::{ExitStatus, Stream};
use tcp::Mark;

/// What keeping an item takes, besides its bytes.
const ITEM: u64 = 64;
/// Packets share allocations of this size. One that is kept for long keeps the whole of its own.
const PACKET_ROOM: usize = 16 << 10;

/// It must be held until the state that it came from is committed.
#[derive(Default)]
pub struct Output {
    pub packets: Vec<Bytes>,
    /// For [`Sandbox::released`](crate::Sandbox::released), even if there are no packets.
    pub mark: Mark,
    pub console: Vec<(Stream, Vec<u8>)>,
    /// Answers to [`Sandbox::operate`](crate::Sandbox::operate), and news for operators.
    pub events: Vec<operations::Event>,
    /// Set in the first cut after the program has ended, and again after a restore.
    pub exit: Option<ExitStatus>,
    /// The program was told during this epoch that data is on disk.
    pub follows_fsync: bool,
    /// What the files take of their limit.
    pub disk: DiskUse,
    /// About how much memory all this takes, and how much of that the console's part.
    pub(crate) bytes: u64,
    pub(crate) console_bytes: u64,
    /// For the next packets.
    room: BytesMut,
}

impl Output {
    pub(crate) fn is_empty(&self) -> bool {
        self.bytes == 0 && self.exit.is_none()
    }

    pub(crate) fn add_packet(&mut self, packet: &[u8]) {
        self.bytes += ITEM + packet.len() as u64;
        if self.room.capacity() < packet.len() {
            self.room = BytesMut::with_capacity(PACKET_ROOM);
        }
        self.room.extend_from_slice(packet);
        self.packets.push(self.room.split().freeze());
    }

    pub(crate) fn add_console(&mut self, stream: Stream, bytes: &[u8]) {
        self.bytes += ITEM + bytes.len() as u64;
        self.console_bytes += bytes.len() as u64;
        match self.console.last_mut() {
            Some((last, text)) if *last == stream => text.extend_from_slice(bytes),
            _ => self.console.push((stream, bytes.to_vec())),
        }
    }

    pub(crate) fn add_event(&mut self, event: operations::Event) {
        let encoded = postcard::experimental::serialized_size(&event).unwrap_or_default();
        self.bytes += (size_of_val(&event) + encoded) as u64;
        self.events.push(event);
    }

    /// The mark stays, since it is right for a cut that has no new packets.
    pub(crate) fn take(&mut self) -> Self {
        let room = std::mem::take(&mut self.room);
        std::mem::replace(self, Self { mark: self.mark, disk: self.disk, room, ..Self::default() })
    }
}
