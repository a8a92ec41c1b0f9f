//! The way of a thread: from the kernel's run queue to a carrier, and back when it stops.

use std::time::Duration;

use abi::{GuestAddr, Registers, Signal};
use kernel::{Backing, Host as _, Next, Objects as _, SpaceId, Tid, Trap};
use platform::{CarrierId, Event, Fault, Stop};
use state::Moment;

use crate::host::Resolution;
use crate::priority::Rank;
use crate::run_queue::{FIRST_TIME_SLICE, TIME_SLICE, Turn};
use crate::{Error, Sandbox};

/// `si_code` for an access that the program's own protection keys forbid.
const SEGV_PKUERR: i32 = 4;
const BUS_ADRERR: i32 = 2;

impl Sandbox {
    /// Carries out what the kernel wants of threads, and fills the free CPUs.
    pub(crate) fn schedule(&mut self, now: Moment) -> Result<(), Error> {
        self.enforce_memory_limit();
        loop {
            // Making a woken call again can dirty memory too: a long transfer would go on to its end.
            while !self.is_paused
                && let Some(tid) = self.kernel.poll_runnable(&mut self.host)
            {
                self.host.queue.admit(tid, now);
            }
            let Some(tid) = self.kernel.poll_interrupt() else { break };
            self.interrupt(tid);
        }
        self.host.check()?;
        while !self.is_held()
            && let Some(tid) = self.host.queue.next(now)
        {
            let registers = *self.kernel.registers(tid);
            let is_cold = !self.host.has_process(self.kernel.space_of(tid));
            self.resume(tid, &registers, now + if is_cold { FIRST_TIME_SLICE } else { TIME_SLICE }, now)?;
        }
        while let Some(carrier) = self.host.queue.take_overdue(now) {
            self.host.platform.kick(carrier);
        }
        Ok(())
    }

    /// Stops every thread, and tells the kernel where each is.
    pub(crate) fn stop_threads(&mut self) -> Result<(), Error> {
        self.is_cutting = true;
        // A thread that shares our core has usually stopped by the time that we run.
        if !self.host.queue.running.is_empty() {
            self.host.platform.listen()?;
            self.serve_events()?;
        }
        self.kick_all();
        while let Some(&Turn { carrier, .. }) = self.host.queue.running.first() {
            self.host.platform.halt_carrier(carrier)?;
            self.serve_events()?;
        }
        self.is_cutting = false;
        Ok(())
    }

    pub(crate) fn kick_all(&mut self) {
        for turn in &self.host.queue.running {
            self.host.platform.kick(turn.carrier);
        }
    }

    /// Says whether there were any.
    pub(crate) fn serve_events(&mut self) -> Result<bool, Error> {
        let mut any = false;
        while let Some(event) = self.host.platform.next_event() {
            any = true;
            match event {
                Event::Stopped(carrier, stop) => self.serve_stop(carrier, stop)?,
                Event::Wrecked(process) => {
                    tracing::warn!(
                        "a process of the program interfered with the sandbox's stub, and was killed"
                    );
                    let space = self.host.take_wreck(process)?;
                    self.end_users_of(space, Trap::Wrecked);
                }
            }
            self.host.check()?;
        }
        Ok(any)
    }

    /// Ends the processes whose drafts have taken the service past its memory limit, until it is within it.
    pub(crate) fn enforce_memory_limit(&mut self) {
        self.host.page_limit = self.kernel.page_limit(self.host.machine.memory_limit);
        while let Some(space) = self.host.take_greediest() {
            self.end_users_of(space, Trap::OutOfMemory);
        }
    }

    fn end_users_of(&mut self, space: SpaceId, cause: Trap) {
        while let Some(tid) = self.kernel.user_of(space) {
            self.report_in_place(tid, cause);
        }
    }

    fn is_held(&self) -> bool {
        self.is_paused || self.is_cutting
    }

    fn interrupt(&mut self, tid: Tid) {
        let queue = &mut self.host.queue;
        if let Some(turn) = queue.running.iter_mut().find(|turn| turn.tid == tid) {
            turn.is_kicked = true;
            self.host.platform.kick(turn.carrier);
        } else if queue.waiting.contains(&tid) {
            queue.forget(tid);
            self.report_in_place(tid, Trap::Interrupted);
        }
    }

    /// Reports a trap of a thread whose registers the kernel has already.
    fn report_in_place(&mut self, tid: Tid, trap: Trap) {
        let registers = *self.kernel.registers(tid);
        if self.kernel.trap(&mut self.host, tid, &registers, Duration::ZERO, trap) == Next::Resume {
            self.host.queue.waiting.push_back(tid);
        }
    }

    fn resume(
        &mut self,
        tid: Tid,
        registers: &Registers,
        ends: Moment,
        unreported_since: Moment,
    ) -> Result<(), Error> {
        let space = self.kernel.space_of(tid);
        match self.host.run_thread(tid, space, registers)? {
            Some(carrier) => {
                self.host.queue.running.push(Turn { tid, carrier, ends, unreported_since, is_kicked: false })
            }
            None => self.report_in_place(tid, Trap::Wrecked),
        }
        self.was_busy |= self.host.queue.runs_foreground();
        Ok(())
    }

    fn serve_stop(&mut self, carrier: CarrierId, stop: Stop) -> Result<(), Error> {
        let now = self.host.read_clock();
        let Some((tid, space)) = self.host.take_stop(carrier, now) else { return Ok(()) };
        let turn = self.host.queue.end_turn(tid).expect("a thread on a busy carrier has a turn");
        let is_charged = stop != Stop::Kicked && self.host.queue.ranks.of(tid) == Rank::Background;
        self.serve_turn(turn, space, stop, now)?;
        if is_charged {
            self.host.queue.allowance.spend(now, self.host.clock.now());
        }
        Ok(())
    }

    /// Deals with what has interrupted a turn, and goes on with it if it can.
    fn serve_turn(&mut self, turn: Turn, space: SpaceId, stop: Stop, now: Moment) -> Result<(), Error> {
        let Turn { tid, carrier, .. } = turn;
        let mut registers = self.host.platform.registers(carrier);
        let trap = match stop {
            Stop::Call => Some(Trap::Call),
            Stop::Call32 => Some(Trap::Call32),
            Stop::Fault(fault) if fault.is_memory_error() => return Err(Error::MemoryError(fault.address)),
            Stop::Fault(fault) => self.serve_fault(tid, space, &fault, &mut registers)?,
            Stop::Kicked => Some(Trap::Interrupted),
        };
        if stop != Stop::Kicked {
            self.host.queue.note_trap(tid, now);
        }
        let has_time = self.host.queue.end_of(&turn).is_none_or(|end| now < end);
        let keeps_turn = !self.is_held() && has_time && self.host.queue.permits(tid, now) == now;
        if trap.is_none() && keeps_turn && !turn.is_kicked {
            return self.resume(tid, &registers, turn.ends, turn.unreported_since);
        }

        let ran = now - turn.unreported_since;
        if self.is_stepping && stop == Stop::Call {
            self.host.queue.benched.push(tid);
        }
        let transfers = self.kernel.network_transfers();
        let next = self.kernel.trap(&mut self.host, tid, &registers, ran, trap.unwrap_or(Trap::Interrupted));
        self.host.check()?;
        if self.kernel.network_transfers() != transfers {
            self.host.queue.ranks.note_network(tid);
        }
        let contenders = &mut self.host.queue.contenders;
        if stop == Stop::Call {
            contenders.note_call(tid, now, next == Next::Leave && self.kernel.waits_on_futex(tid));
        }
        let gives_way = self.kernel.woken().any(|woken| contenders.is_overdue(woken, now));
        match next {
            Next::Resume if keeps_turn && !gives_way && !self.host.queue.benched.contains(&tid) => {
                let registers = *self.kernel.registers(tid);
                self.resume(tid, &registers, turn.ends, now)?;
            }
            Next::Resume => self.host.queue.waiting.push_back(tid),
            Next::Leave => self.host.queue.ranks.note_blocking(tid),
        }
        Ok(())
    }

    /// Deals with the faults that are our own doing. Gives the others for the kernel.
    fn serve_fault(
        &mut self,
        tid: Tid,
        space: SpaceId,
        fault: &Fault,
        registers: &mut Registers,
    ) -> Result<Option<Trap>, Error> {
        let address = GuestAddr(fault.address);
        if fault.is_page_fault()
            && (fault.signal, fault.code) != (Signal::SIGSEGV.number(), SEGV_PKUERR)
            && let Some(mapping) = self.kernel.mapping_at(space, address)
        {
            let may_write = fault.is_write() && mapping.protection.contains(abi::Protection::WRITE);
            if may_write && !self.kernel.charge_mapped_write(self.host.machine.disk_limit, space, address) {
                let (signal, trap_number, error) = (Signal::SIGBUS, fault.exception, fault.error_code);
                let code = BUS_ADRERR;
                return Ok(Some(Trap::Fault { signal, code, address, trap_number, error }));
            }
            match self.host.resolve(space, self.host.queue.ranks.of(tid), fault, &mapping) {
                Ok(Resolution::Resolved) => return Ok(None),
                Ok(Resolution::OutOfMemory) => return Ok(Some(Trap::OutOfMemory)),
                Ok(Resolution::Forbidden) => {}
                Err(error) => return Err(error),
            }
        } else if fault.is_general_protection() && self.emulate(space, registers) {
            return Ok(None);
        }
        // A page that the program may not touch is refused to us in two ways, and to it in only one.
        let signal =
            Signal::new(fault.signal).ok().filter(|_| !fault.is_page_fault()).unwrap_or(Signal::SIGSEGV);
        Ok(Some(Trap::Fault {
            signal,
            code: fault.code,
            address,
            trap_number: fault.exception,
            error: fault.error_code,
        }))
    }

    /// Carries out the instruction at `rip`, if it is one that would show the host's processor or clock.
    fn emulate(&mut self, space: SpaceId, registers: &mut Registers) -> bool {
        let code = [0, 1, 2].map(|index| self.code_byte(space, GuestAddr(registers.rip) + index));
        // The time-stamp counter counts the nanoseconds of the service's clock.
        let counter = self.host.now().0;
        let counter = (counter & 0xffff_ffff, counter >> 32);
        match code {
            [0x0f, 0xa2, _] => {
                let answer =
                    self.host.records.processor.features.cpuid(registers.rax as u32, registers.rcx as u32);
                [registers.rax, registers.rbx, registers.rcx, registers.rdx] = answer.map(u64::from);
                registers.rip += 2;
            }
            [0x0f, 0x31, _] => {
                (registers.rax, registers.rdx) = counter;
                registers.rip += 2;
            }
            [0x0f, 0x01, 0xf9] => {
                ((registers.rax, registers.rdx), registers.rcx) = (counter, 0);
                registers.rip += 3;
            }
            _ => return false,
        }
        true
    }

    /// Zero where nothing is mapped.
    fn code_byte(&mut self, space: SpaceId, address: GuestAddr) -> u8 {
        let mut byte = [0];
        if let Some(mapping) = self.kernel.mapping_at(space, address) {
            let offset = mapping.offset + (address - mapping.range.start);
            match mapping.backing {
                Backing::Object(object) => self.host.read_object(object, offset, &mut byte),
                Backing::Blob(blob) => self.host.read_blob(blob, offset, &mut byte).unwrap_or_default(),
            }
        }
        byte[0]
    }
}
