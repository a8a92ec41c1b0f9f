//! The ring of results that Linux maps for each context, from which a program may take them with no call.
//!
//! The kernel moves its tail, and whoever takes a result moves its head. So the head is believed only as far as it
//! is a place in the ring.

use abi::{Errno, GuestAddr, PAGE_SIZE};
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use super::Completion;
use crate::call::{Call, require};

const MAGIC: u32 = 0xa10a_10a1;
const SLOT: u64 = size_of::<Completion>() as u64;

abi::user_struct! {
    /// `struct aio_ring`. It is as large as a slot.
    struct Header {
        id: u32,
        slots: u32,
        head: u32,
        tail: u32,
        magic: u32,
        compatible_features: u32,
        incompatible_features: u32,
        length: u32,
    }
}

abi::on_i386! { Header; }

const HEAD: u64 = std::mem::offset_of!(Header, head) as u64;
const TAIL: u64 = std::mem::offset_of!(Header, tail) as u64;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Ring {
    /// One is always empty.
    slots: u32,
    tail: u32,
    /// Those that are pending, each of which has been promised a slot.
    pub polls: u32,
}

impl Ring {
    /// As large as Linux makes it, since programs have come to rely on the excess.
    pub fn for_at_least(capacity: u32, cpus: u32) -> Ring {
        let size = (SLOT * (2 * u64::from(capacity.max(4 * cpus)) + 3)).next_multiple_of(PAGE_SIZE);
        Ring { slots: (size / SLOT - 1) as u32, tail: 0, polls: 0 }
    }

    pub fn size(self) -> u64 {
        SLOT * (u64::from(self.slots) + 1)
    }

    pub fn room_beside_polls(self) -> u32 {
        self.slots - 1 - self.polls
    }

    pub fn begin(self, cx: &mut Call, at: GuestAddr) -> Result<(), Errno> {
        let header = Header {
            slots: self.slots,
            magic: MAGIC,
            compatible_features: 1,
            length: SLOT as u32,
            ..Header::default()
        };
        cx.write(at.cast(), &header)
    }

    /// It fails if the program has put something else in the ring's place.
    fn header(self, cx: &mut Call, at: GuestAddr) -> Result<Header, Errno> {
        let mut header = Header::default();
        cx.guest().read(at, header.as_mut_bytes())?;
        require(header.magic == MAGIC && header.slots == self.slots, Errno::EINVAL).map(|()| header)
    }

    fn count_from(self, head: u32) -> u32 {
        (self.tail + self.slots - head % self.slots) % self.slots
    }

    pub fn waiting(self, cx: &mut Call, at: GuestAddr) -> u32 {
        self.header(cx, at).map_or(0, |header| self.count_from(header.head))
    }

    /// What it becomes with one more result. A thread that watches the tail sees that whole, and after the result.
    pub fn with(self, cx: &mut Call, at: GuestAddr, completion: &Completion) -> Result<Ring, Errno> {
        let (Header { head, tail: shown, .. }, tail) = (self.header(cx, at)?, (self.tail + 1) % self.slots);
        require(tail != head % self.slots, Errno::EAGAIN)?;
        cx.write_bytes(slot(at, self.tail), completion.as_bytes())?;
        cx.guest().exchange(at + TAIL, shown, tail)?;
        Ok(Ring { tail, ..self })
    }

    /// As [`Context::take`](super::Context::take).
    pub fn take(self, cx: &mut Call, at: GuestAddr, most: usize, to: GuestAddr) -> Result<usize, Errno> {
        const AT_ONCE: u32 = 64;
        let Ok(Header { head: shown, .. }) = self.header(cx, at) else { return Ok(0) };
        let (mut head, count) = (shown % self.slots, most.min(self.count_from(shown) as usize) as u32);
        let (mut done, mut room) = (0, [0; (AT_ONCE as u64 * SLOT) as usize]);
        while done < count {
            let step = (count - done).min(self.slots - head).min(AT_ONCE);
            let piece = &mut room[..step as usize * SLOT as usize];
            cx.guest().read(slot(at, head), piece)?;
            cx.write_bytes(to + u64::from(done) * SLOT, piece)?;
            (done, head) = (done + step, (head + step) % self.slots);
        }
        if count > 0 {
            cx.guest().exchange(at + HEAD, shown, head)?;
        }
        Ok(count as usize)
    }
}

fn slot(ring: GuestAddr, index: u32) -> GuestAddr {
    ring + SLOT * (u64::from(index) + 1)
}
