//! The calling thread's memory and vector registers, threads' CPU time, and the ends of threads and mappings.

use std::ops::Range;
use std::time::Duration;

use abi::i386::SegmentDescriptor;
use abi::{GuestAddr, Registers, USER_TOP};
use kernel::{Processor, SpaceId, Tid};
use platform::{Fpu, XsaveArea};

use super::Host;
use crate::carrier::Carrier;
use crate::imports::{understudy_guarded_copy, understudy_guarded_exchange};
use crate::meter::own_cpu_time;
use crate::prefetch::prefetch;
use crate::protocol::{Message, Writes};

/// How old the CPU time of a thread that runs on another carrier may be. On Linux that is a tick.
const STALEST_RUN_TIME: Duration = Duration::from_millis(4);
/// How far up its stack a thread usually returns from a call.
const STACK_IN_USE: usize = 512;

impl Host {
    /// Lets `access` touch some bytes of a space, if that is the carrier's own. Says whether it met no fault.
    ///
    /// The host has nothing mapped there but what the memory map allows, so no look at that is needed.
    fn reach(
        &mut self,
        space: SpaceId,
        (start, length): (GuestAddr, usize),
        is_write: bool,
        access: impl FnOnce() -> u64,
    ) -> bool {
        if self.scheduler.own_space() != Some(space) || start > USER_TOP || length as u64 > USER_TOP - start {
            return false;
        }
        self.announce_running();
        self.settle();
        let fault = access().checked_sub(1);
        self.missed = fault.map(|address| (GuestAddr(address), is_write)).or(self.missed);
        fault.is_none()
    }

    fn close(&mut self, space: SpaceId, range: Range<GuestAddr>, writes: Writes) {
        if self.processes.of_space.contains_key(&space) {
            let range = range.start.0..range.end.0.min(USER_TOP.0);
            self.unpatch(space, range.clone());
            self.tell_before_running(&Message::Unmap(space, range, writes));
        }
    }

    /// The CPU time that the carrier's thread has used since this was last asked.
    pub fn measure_own_turn(&mut self) -> Duration {
        let (carrier, now) = (self.scheduler.own_carrier(), self.clock.now());
        let span = self.scheduler.take_unmeasured(carrier, now);
        let ran = Carrier::of(carrier).measure(span, now, own_cpu_time);
        self.scheduler.note_withheld(span - ran, now);
        ran
    }

    pub fn take_missed(&mut self) -> Option<(GuestAddr, bool)> {
        self.missed.take()
    }

    /// Where a thread's vector registers are taken from and put back. That stays so while it runs.
    pub fn floats_to_run(&mut self, tid: Tid) -> *mut XsaveArea {
        if let Some((_, area)) = self.last_area.filter(|(last, _)| *last == tid) {
            return area;
        }
        self.newer_areas.insert(tid);
        let area =
            self.areas.entry(tid).or_insert_with(|| Box::new(self.floats.get(tid).to_area(self.xsave)));
        self.last_area.insert((tid, &raw mut **area)).1
    }

    /// For a thread whose turn is near: its vector registers, the top of its stack and its thread-local variables.
    pub fn prefetch_thread(&self, tid: Tid, registers: &Registers) {
        if let Some(area) = self.areas.get(&tid) {
            prefetch(&raw const **area as u64, self.xsave_extent);
        }
        prefetch(registers.rsp, STACK_IN_USE);
        prefetch(registers.fs_base.wrapping_sub(64), 128);
    }

    /// Brings `floats` up to date. No thread may be running.
    pub fn collect_floats(&mut self) {
        self.last_area = None;
        for tid in self.newer_areas.drain() {
            self.floats.change(tid, |fpu| fpu.update_from_area(&self.areas[&tid], self.xsave));
        }
    }
}

impl Processor for Host {
    fn load(&mut self, space: SpaceId, from: GuestAddr, into: &mut [u8]) -> bool {
        // SAFETY: `reach` has checked that the source is the program's, and a fault there is caught.
        self.reach(space, (from, into.len()), false, || unsafe {
            understudy_guarded_copy(into.as_mut_ptr(), from.0 as *const u8, into.len())
        })
    }

    fn store(&mut self, space: SpaceId, to: GuestAddr, bytes: &[u8]) -> bool {
        // SAFETY: as for `load`.
        self.reach(space, (to, bytes.len()), true, || unsafe {
            understudy_guarded_copy(to.0 as *mut u8, bytes.as_ptr(), bytes.len())
        })
    }

    fn compare_exchange(
        &mut self,
        space: SpaceId,
        word: GuestAddr,
        mut expected: u32,
        new: u32,
    ) -> Option<u32> {
        // SAFETY: as for `load`.
        let exchange = || unsafe { understudy_guarded_exchange(word.0 as *mut u32, &mut expected, new) };
        self.reach(space, (word, size_of::<u32>()), true, exchange).then_some(expected)
    }

    fn claim(&mut self, space: SpaceId, range: Range<GuestAddr>) {
        self.unpatch(space, range.start.0..range.end.0);
    }

    fn unmap(&mut self, space: SpaceId, range: Range<GuestAddr>) {
        self.close(space, range, Writes::Kept);
    }

    fn discard(&mut self, space: SpaceId, range: Range<GuestAddr>) {
        self.close(space, range, Writes::Lost);
    }

    fn drop_space(&mut self, space: SpaceId) {
        self.scheduler.forget_space(space);
        self.unbind(space, false);
    }

    fn has_local_tables(&self) -> bool {
        self.has_local_tables
    }

    fn set_local_segment(&mut self, space: SpaceId, descriptor: SegmentDescriptor) {
        if let Some(&process) = self.processes.of_space.get(&space) {
            // One that is on its way to the program may yet load the old segment.
            self.halt(|_, other| other == space);
            self.change_local_table(process, vec![descriptor]);
        }
    }

    fn halt_thread(&mut self, tid: Tid) -> Option<Registers> {
        self.halt(|other, _| other == tid);
        let (carrier, ..) = self.scheduler.others().find(|&(_, other, _)| other == tid)?;
        Some(Carrier::of(carrier).registers.get())
    }

    fn drop_thread(&mut self, tid: Tid) {
        self.halt(|other, _| other == tid);
        self.scheduler.forget_thread(tid);
        self.set_float_state(tid, None);
    }

    fn take_run_times(&mut self, wanted: &dyn Fn(Tid) -> bool) -> Vec<(Tid, Duration)> {
        let (now, own) = (self.clock.now(), self.scheduler.own_thread().filter(|&tid| wanted(tid)));
        let mut times = Vec::from_iter(own.map(|tid| (tid, self.measure_own_turn())));
        let stale = self.scheduler.unmeasured_for(STALEST_RUN_TIME, now).filter(|&(_, tid)| wanted(tid));
        let stale = Vec::from_iter(stale);
        if !self.halt(|tid, _| stale.iter().any(|&(_, other)| other == tid)).is_empty() {
            self.clock.forget();
        }
        let now = self.clock.now();
        for (id, tid) in stale {
            let (carrier, span) = (Carrier::of(id), self.scheduler.take_unmeasured(id, now));
            times.push((tid, carrier.measure(span, now, || carrier.await_cpu_time())));
        }
        times
    }

    fn fence(&mut self) {
        self.halt(|_, _| true);
    }

    fn float_state(&mut self, tid: Tid) -> Vec<u8> {
        match self.areas.get(&tid) {
            Some(area) => Fpu::from_area(area, self.xsave).to_signal_frame(self.signal_frames),
            None => self.floats.get(tid).to_signal_frame(self.signal_frames),
        }
    }

    fn set_float_state(&mut self, tid: Tid, state: Option<&[u8]>) {
        self.last_area = None;
        self.areas.remove(&tid);
        self.newer_areas.remove(&tid);
        match state {
            Some(frame) => self.floats.set(tid, &Fpu::from_signal_frame(frame, self.signal_frames)),
            None => self.floats.reset(tid),
        }
    }
}
