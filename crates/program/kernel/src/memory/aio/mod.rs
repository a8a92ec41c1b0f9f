//! Contexts of asynchronous I/O, which belong to an address space, and the results that wait in them.
//!
//! A result goes to its context's [`ring`], in the program's memory. It waits in a table instead if that can't be
//! written, or if there is none because the context is of state version 3.

mod polls;
mod ring;

use std::ops::RangeInclusive;

use abi::{Errno, GuestAddr, PAGE_SIZE, Protection, UserPtr};
use serde::{Deserialize, Serialize};
use state::Table;
use zerocopy::IntoBytes;

use self::ring::Ring;
use super::{Area, Placement, SpaceId};
use crate::call::Call;
use crate::file::{Buffer, FileId, Ready, Transfer};
use crate::wait::Channel;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Record {
    id: u64,
    /// What the program asked for.
    capacity: u32,
    /// The results in the table.
    completed: u32,
}

/// One of the caller's space.
#[derive(Clone, Copy)]
pub(crate) struct Context {
    /// Where its ring is.
    name: GuestAddr,
    id: u64,
}

abi::user_struct! {
    /// `struct io_event`.
    #[derive(Serialize, Deserialize)]
    pub(crate) struct Completion {
        pub data: u64,
        pub request: u64,
        pub result: u64,
        pub unused: u64,
    }
}

/// What is needed to report a request's end.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub data: u64,
    pub request: GuestAddr,
    /// An eventfd that is to count it.
    pub counter: Option<FileId>,
}

state::saved! {
    #[derive(Default)]
    pub(crate) struct Contexts {
        /// By their space and name.
        contexts: Table<(SpaceId, u64), Record, 46>,
        /// By their context's id and a serial number.
        completions: Table<(u64, u64), Completion, 47>,
        /// By their context's id.
        rings: Table<u64, Ring, 151>,
        pub polls: polls::Polls,
    }
}

impl Contexts {
    /// What counts against `fs.aio-max-nr`.
    pub fn total_capacity(&self) -> u64 {
        self.contexts.values().map(|context| u64::from(context.capacity)).sum()
    }
}

impl Context {
    pub fn named(cx: &Call, name: GuestAddr) -> Result<Context, Errno> {
        let record = cx.kernel.memory.aio.contexts.get(&(cx.space, name.0)).ok_or(Errno::EINVAL)?;
        Ok(Context { name, id: record.id })
    }

    /// Tells the program its name. libaio looks there for a ring, and makes the call when it finds zeros.
    pub fn create(cx: &mut Call, capacity: u32, to: UserPtr<GuestAddr>) -> Result<(), Errno> {
        let ring = cx.is_upgraded().then(|| Ring::for_at_least(capacity, cx.host.machine().cpus));
        let pages = cx.place(Placement::Near(GuestAddr(0)), ring.map_or(PAGE_SIZE, Ring::size))?;
        let name = pages.start;
        // The program may have unmapped an earlier one.
        cx.forget_contexts(cx.space, name.0..=name.0);
        cx.map(Area::anonymous(pages.clone(), Protection::READ | Protection::WRITE))?;
        let shown = ring.map_or(Ok(()), |ring| ring.begin(cx, name)).and_then(|()| cx.write(to, &name));
        shown.inspect_err(|_| cx.unmap(&pages))?;
        let (id, aio) = (cx.kernel.fresh_id(), &mut cx.kernel.memory.aio);
        aio.contexts.insert((cx.space, name.0), Record { id, capacity, completed: 0 });
        ring.map(|ring| aio.rings.insert(id, ring));
        Ok(())
    }

    pub fn destroy(self, cx: &mut Call) {
        self.cancel_polls(cx);
        let size = self.ring(cx).map_or(PAGE_SIZE, Ring::size);
        cx.forget_contexts(cx.space, self.name.0..=self.name.0);
        cx.unmap(&(self.name..self.name + size));
        cx.kernel.notify(self.changes(), Ready::HANG_UP);
    }

    pub fn changes(self) -> Channel {
        Channel::Object(self.id)
    }

    fn record(self, cx: &Call) -> Record {
        cx.kernel.memory.aio.contexts[(cx.space, self.name.0)]
    }

    fn ring(self, cx: &Call) -> Option<Ring> {
        cx.kernel.memory.aio.rings.get(&self.id).copied()
    }

    /// Whether it takes only what state version 3 did: reads, writes and syncs of regular files.
    pub fn is_old(self, cx: &Call) -> bool {
        self.ring(cx).is_none()
    }

    /// The results that wait to be taken.
    pub fn waiting(self, cx: &mut Call) -> u32 {
        self.ring(cx).map_or(0, |ring| ring.waiting(cx, self.name)) + self.record(cx).completed
    }

    /// Whether the result of one more request would fit.
    pub fn has_room(self, cx: &mut Call) -> bool {
        self.waiting(cx) < self.ring(cx).map_or(self.record(cx).capacity, Ring::room_beside_polls)
    }

    pub fn complete(self, cx: &mut Call, Receipt { data, request, counter }: Receipt, result: u64) {
        let completion = Completion { data, request: request.0, result, unused: 0 };
        let ring = self.ring(cx).filter(|_| self.record(cx).completed == 0);
        match ring.map(|ring| ring.with(cx, self.name, &completion)) {
            Some(Ok(ring)) => cx.kernel.memory.aio.rings[self.id] = ring,
            _ => {
                let (serial, aio) = (cx.kernel.fresh_id(), &mut cx.kernel.memory.aio);
                aio.contexts[(cx.space, self.name.0)].completed += 1;
                aio.completions.insert((self.id, serial), completion);
            }
        }
        cx.kernel.notify(self.changes(), Ready::READ);
        if let Some(file) = counter.map(|file| cx.kernel.files.open[file]) {
            let (mut one, how) =
                (Buffer::kernel(1u64.as_bytes().into()), Transfer { offset: None, nonblocking: true });
            // A counter that is full wakes its reader anyway.
            let _ = file.body.write(cx, &file, &mut one, how);
        }
    }

    /// Gives the program the oldest results, and says how many. Those that it can't be given stay.
    pub fn take(self, cx: &mut Call, most: usize, to: GuestAddr) -> Result<usize, Errno> {
        let from_ring = self.ring(cx).map_or(Ok(0), |ring| ring.take(cx, self.name, most, to))?;
        let kept = cx.kernel.memory.aio.completions.range((self.id, 0)..=(self.id, u64::MAX));
        let (keys, completions): (Vec<(u64, u64)>, Vec<Completion>) =
            kept.take(most - from_ring).map(|(key, it)| (*key, *it)).unzip();
        if keys.is_empty() {
            return Ok(from_ring);
        }
        if let Err(errno) =
            cx.write_bytes(to + (from_ring * size_of::<Completion>()) as u64, completions.as_bytes())
        {
            return if from_ring > 0 { Ok(from_ring) } else { Err(errno) };
        }
        let aio = &mut cx.kernel.memory.aio;
        keys.iter().for_each(|key| _ = aio.completions.remove(key));
        aio.contexts[(cx.space, self.name.0)].completed -= keys.len() as u32;
        Ok(from_ring + keys.len())
    }
}

impl Call<'_> {
    /// Their polls end unreported.
    pub(super) fn forget_contexts(&mut self, space: SpaceId, names: RangeInclusive<u64>) {
        let names = (space, *names.start())..=(space, *names.end());
        for (_, Record { id, .. }) in self.kernel.memory.aio.contexts.remove_range(names) {
            self.forget_polls(id);
            self.kernel.memory.aio.completions.remove_range((id, 0)..=(id, u64::MAX));
            self.kernel.memory.aio.rings.remove(&id);
        }
    }
}
