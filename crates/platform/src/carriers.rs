//! Carriers: the host threads that run the program's threads.

use abi::Registers;

use crate::error::Result;
use crate::events::Event;
use crate::fpu::Fpu;
use crate::frame::{Frame, KICK, Stack};
use crate::layout::{MAX_CARRIERS, STACKS_SIZE};
use crate::listener::{Notification, Ticket};
use crate::platform::{Platform, ProcessId, Thread};
use crate::stub::{LABELS, WAIT};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CarrierId {
    pub process: ProcessId,
    index: usize,
}

pub(crate) struct Carrier {
    pub thread: i32,
    stack: Stack,
    state: State,
}

#[derive(Clone, Copy)]
enum State {
    Starting,
    Running { is_kicked: bool },
    Stopped { ticket: Ticket, frame: Frame },
}

impl Carrier {
    pub fn is_running(&self) -> bool {
        !matches!(self.state, State::Stopped { .. })
    }
}

impl Platform {
    /// Gives a stopped carrier, or nothing if the process has been wrecked.
    ///
    /// # Panics
    /// If the process has [`MAX_CARRIERS`] already.
    pub fn add_carrier(&mut self, process: ProcessId) -> Result<Option<CarrierId>> {
        let id = CarrierId { process, index: self.process(process).carriers.len() };
        assert!(id.index < MAX_CARRIERS);
        let stack = Stack::new(process.0 * STACKS_SIZE, id.index);
        let flags =
            libc::CLONE_VM | libc::CLONE_FS | libc::CLONE_FILES | libc::CLONE_SIGHAND | libc::CLONE_THREAD;
        let arguments = [flags as u64, stack.prepare(&self.stacks)];
        let Some(thread) = self.demand(process, "start a thread", libc::SYS_clone, &arguments)? else {
            return Ok(None);
        };
        let thread = thread as i32;
        self.process_mut(process).carriers.push(Carrier { thread, stack, state: State::Starting });
        self.introduce(thread, Thread::Carrier(id))?;
        self.wait_until(process, |platform| !platform.carrier(id).is_running())?;
        Ok((!self.process(process).is_ended).then_some(id))
    }

    /// The registers of a stopped carrier.
    pub fn registers(&self, id: CarrierId) -> Registers {
        self.stopped(id).1.registers(&self.stacks)
    }

    /// The vector registers of a stopped carrier.
    pub fn fpu(&self, id: CarrierId) -> Fpu {
        self.stopped(id).1.fpu(&self.stacks)
    }

    pub fn set_fpu(&mut self, id: CarrierId, fpu: &Fpu) {
        self.stopped(id).1.set_fpu(&self.stacks, fpu);
    }

    /// Lets a stopped carrier run, until an [`Event::Stopped`] names it.
    pub fn resume(&mut self, id: CarrierId, registers: &Registers) -> Result<()> {
        let (ticket, frame) = self.stopped(id);
        if self.process(id.process).is_ended {
            return Ok(());
        }
        frame.set_registers(&self.stacks, registers);
        self.carrier_mut(id).state = State::Running { is_kicked: false };
        self.listener.wake(ticket)
    }

    /// Asks a carrier to stop soon, if it is running.
    pub fn kick(&mut self, id: CarrierId) {
        let process = self.process_mut(id.process);
        let carrier = &mut process.carriers[id.index];
        if matches!(carrier.state, State::Running { is_kicked: false }) && !process.is_ended {
            carrier.state = State::Running { is_kicked: true };
            // SAFETY: no memory is involved. The process is our unreaped child, so its id is still its own.
            unsafe { libc::syscall(libc::SYS_tgkill, process.pid.as_raw_pid(), carrier.thread, KICK) };
        }
    }

    /// Returns when no carrier of the process is running. Their stops are queued as usual.
    pub fn halt(&mut self, process: ProcessId) -> Result<()> {
        for index in 0..self.process(process).carriers.len() {
            self.kick(CarrierId { process, index });
        }
        self.wait_until(process, |platform| {
            !platform.process(process).carriers.iter().any(Carrier::is_running)
        })
    }

    /// Returns when the carrier is not running. Its stop is queued as usual.
    pub fn halt_carrier(&mut self, id: CarrierId) -> Result<()> {
        self.kick(id);
        self.wait_until(id.process, |platform| !platform.carrier(id).is_running())
    }

    /// Whether the carrier has stopped, so that its registers can be read.
    pub fn is_stopped(&self, id: CarrierId) -> bool {
        !self.carrier(id).is_running()
    }

    pub(crate) fn hear_carrier(&mut self, id: CarrierId, heard: &Notification) -> Result<()> {
        let carrier = self.carrier(id);
        let is_waiting = heard.address == LABELS.carrier_waits && heard.call[0] == WAIT as u64;
        let Some(frame) = carrier.stack.frame_at(&self.stacks, heard.call[1]).filter(|_| is_waiting) else {
            return self.wreck(id.process);
        };
        let stop = frame.take_stop(&self.stacks);
        if let State::Running { .. } = carrier.state {
            self.events.push_back(Event::Stopped(id, stop));
        }
        self.carrier_mut(id).state = State::Stopped { ticket: heard.ticket, frame };
        Ok(())
    }

    fn carrier(&self, id: CarrierId) -> &Carrier {
        &self.process(id.process).carriers[id.index]
    }

    fn carrier_mut(&mut self, id: CarrierId) -> &mut Carrier {
        &mut self.process_mut(id.process).carriers[id.index]
    }

    fn stopped(&self, id: CarrierId) -> (Ticket, Frame) {
        let State::Stopped { ticket, frame } = self.carrier(id).state else { panic!("{id:?} is running") };
        (ticket, frame)
    }
}
