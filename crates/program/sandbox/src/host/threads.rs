//! Putting the program's threads on carriers, and its address spaces in host processes.
//!
//! Both are made only when a thread is about to run. After a thread stops, its vector registers stay
//! in the carrier until a cut or another thread needs them, since it usually comes straight back.

use std::ops::Range;

use abi::{GuestAddr, Registers};
use kernel::{Processor, SpaceId, Tid};
use platform::{CarrierId, Fpu, ProcessId};
use state::Moment;

use super::Host;
use super::paging::EVERYWHERE;
use crate::Error;

pub(super) struct Space {
    pub process: ProcessId,
    carriers: Vec<Carrier>,
    last_used: Moment,
}

struct Carrier {
    id: CarrierId,
    /// Whose vector registers it holds.
    thread: Option<Tid>,
    /// From being resumed until its stop has been taken from the platform's queue.
    is_busy: bool,
}

/// A thread whose vector registers are in a carrier.
#[derive(Clone, Copy)]
pub(super) struct Thread {
    space: SpaceId,
    carrier: CarrierId,
}

impl Host {
    /// Sets a thread running. If its process has just been wrecked, an event will say so.
    pub fn run_thread(
        &mut self,
        tid: Tid,
        space: SpaceId,
        registers: &Registers,
    ) -> Result<Option<CarrierId>, Error> {
        let carrier = match self.threads.get(&tid) {
            Some(thread) if thread.space == space => Some(thread.carrier),
            _ => self.board(tid, space)?,
        };
        if let Some(id) = carrier {
            self.carrier_mut(space, id).is_busy = true;
            self.ran_since_collected.insert(tid);
            self.platform.resume(id, registers, self.queue.is_beside_clients(tid))?;
        }
        Ok(carrier)
    }

    /// Notes that a carrier has stopped, and says which thread it ran, unless that has been dropped.
    pub fn take_stop(&mut self, id: CarrierId, now: Moment) -> Option<(Tid, SpaceId)> {
        let space = self.space_in(id.process);
        self.space_mut(space).last_used = now;
        let carrier = self.carrier_mut(space, id);
        carrier.is_busy = false;
        Some((carrier.thread?, space))
    }

    /// Destroys a wrecked process, and says which space has lost its drafts with it.
    pub fn take_wreck(&mut self, process: ProcessId) -> Result<SpaceId, Error> {
        let space = self.space_in(process);
        self.destroy_space(space).map(|()| space)
    }

    fn board(&mut self, tid: Tid, space: SpaceId) -> Result<Option<CarrierId>, Error> {
        self.alight(tid);
        let process = self.process_for(space)?;
        let idle = self.spaces[&space].carriers.iter().filter(|carrier| !carrier.is_busy);
        let id = match idle.min_by_key(|carrier| carrier.thread.is_some()).map(|idle| (idle.id, idle.thread))
        {
            Some((id, previous)) => {
                previous.inspect(|&previous| self.alight(previous));
                id
            }
            None => {
                let Some(id) = self.platform.add_carrier(process)? else { return Ok(None) };
                self.space_mut(space).carriers.push(Carrier { id, thread: None, is_busy: false });
                id
            }
        };
        self.platform.set_fpu(id, self.records.floats.get(tid));
        self.carrier_mut(space, id).thread = Some(tid);
        self.threads.insert(tid, Thread { space, carrier: id });
        Ok(Some(id))
    }

    /// Takes a thread's vector registers out of its carrier, and frees that.
    fn alight(&mut self, tid: Tid) {
        self.collect_floats_of(tid);
        if let Some(Thread { space, carrier }) = self.threads.remove(&tid) {
            self.carrier_mut(space, carrier).thread = None;
        }
    }

    fn collect_floats_of(&mut self, tid: Tid) {
        // A carrier that never stopped belongs to a wrecked process.
        if self.ran_since_collected.remove(&tid) && self.platform.is_stopped(self.threads[&tid].carrier) {
            self.records.floats.set(tid, &self.platform.fpu(self.threads[&tid].carrier));
        }
    }

    pub(super) fn collect_floats(&mut self) {
        while let Some(&tid) = self.ran_since_collected.iter().next() {
            self.collect_floats_of(tid);
        }
    }

    pub fn has_process(&self, space: SpaceId) -> bool {
        self.spaces.contains_key(&space)
    }

    fn process_for(&mut self, space: SpaceId) -> Result<ProcessId, Error> {
        if let Some(space) = self.spaces.get(&space) {
            return Ok(space.process);
        }
        // But for its drafts, a host process holds nothing that can't be made again, so an idle one can give way.
        if self.spaces.len() >= self.platform.most_processes() {
            let idle =
                self.spaces.iter().filter(|(_, space)| space.carriers.iter().all(|carrier| !carrier.is_busy));
            if let Some((&oldest, _)) = idle.min_by_key(|(_, space)| space.last_used) {
                self.collect_drafts_in(oldest, EVERYWHERE)?;
                self.destroy_space(oldest)?;
            }
        }
        let process = self.platform.create_process()?;
        self.spaces.insert(space, Space { process, carriers: Vec::new(), last_used: self.now });
        self.spaces_by_process.insert(process, space);
        Ok(process)
    }

    pub(super) fn destroy_space(&mut self, id: SpaceId) -> Result<(), Error> {
        let Some(space) = self.spaces.get(&id) else { return Ok(()) };
        let process = space.process;
        for tid in space.carriers.iter().filter_map(|carrier| carrier.thread).collect::<Vec<_>>() {
            self.alight(tid);
        }
        self.paging.windows.remove(id, &EVERYWHERE);
        self.paging.drafts.forget_space(id);
        self.spaces.remove(&id);
        self.spaces_by_process.remove(&process);
        Ok(self.platform.destroy_process(process)?)
    }

    pub(super) fn space_in(&self, process: ProcessId) -> SpaceId {
        self.spaces_by_process[&process]
    }

    fn space_mut(&mut self, space: SpaceId) -> &mut Space {
        self.spaces.get_mut(&space).expect("the space has a process")
    }

    fn carrier_mut(&mut self, space: SpaceId, id: CarrierId) -> &mut Carrier {
        let carriers = &mut self.space_mut(space).carriers;
        carriers.iter_mut().find(|carrier| carrier.id == id).expect("the carrier is in this space")
    }
}

impl Processor for Host {
    fn unmap(&mut self, space: SpaceId, range: Range<GuestAddr>) {
        let range = range.start.0..range.end.0.min(EVERYWHERE.end);
        self.attempt(|host| {
            host.collect_drafts_in(space, range.clone())?;
            host.close_windows(space, range)
        });
    }

    fn drop_space(&mut self, space: SpaceId) {
        self.over_limit.remove(&space);
        self.attempt(|host| host.destroy_space(space));
    }

    fn drop_thread(&mut self, tid: Tid) {
        if let Some(&Thread { carrier, .. }) = self.threads.get(&tid) {
            self.attempt(|host| Ok(host.platform.halt_carrier(carrier)?));
        }
        self.queue.forget(tid);
        self.queue.ranks.forget(tid);
        self.queue.contenders.forget(tid);
        self.set_float_state(tid, None);
    }

    fn fence(&mut self) {
        self.attempt(|host| {
            Ok(host.queue.running.iter().try_for_each(|turn| host.platform.halt_carrier(turn.carrier))?)
        });
    }

    fn float_state(&mut self, tid: Tid) -> Vec<u8> {
        self.collect_floats_of(tid);
        self.records.floats.get(tid).to_signal_frame()
    }

    fn set_float_state(&mut self, tid: Tid, state: Option<&[u8]>) {
        self.ran_since_collected.remove(&tid);
        self.alight(tid);
        match state {
            Some(frame) => self.records.floats.set(tid, &Fpu::from_signal_frame(frame)),
            None => self.records.floats.reset(tid),
        }
    }
}
